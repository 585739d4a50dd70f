//! Checks of a running cluster, made with an operator's key.

use std::time::Duration;

use anyhow::Context;
use qlease_client::{Client, ClusterHealth};
use qlease_config::OperatorConfig;

use super::health::{
    KEY_REFUSED_MESSAGE, check_availability, check_disk, find_reconciliation_warning,
    format_margin, list_disk_forecasts, list_feed_warnings, list_replica_problems,
};
use super::host::describe_round_trip;
use super::operators::{find_lockout_warning, list_token_warnings};
use super::sites::{check_published_gateways, check_sites};
use super::{Diagnosis, Severity, create_outcome};

pub(super) async fn check_cluster(
    client: &Client,
    config: &OperatorConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) {
    let health = client.probe_all_replicas().await;
    if health.is_key_refused() {
        diagnosis.add_check(
            "operator key",
            Err(KEY_REFUSED_MESSAGE.into()),
            Severity::Failure,
            "Ask an administrator to run `qlease operator add`.",
        );
        return;
    }
    check_replicas(&health, diagnosis);
    for disk in list_disk_forecasts(client, &health).await {
        check_disk(&disk, diagnosis);
    }
    check_clocks(
        &health,
        client.get_trust_bundle().timing.drift_allowance_ms,
        diagnosis,
    );
    if health.has_quorum {
        let outcome = describe_operator(client).await;
        diagnosis.add_check(
            "operator key",
            outcome.map_err(|error| error.to_string()),
            Severity::Failure,
            "Run `qlease status` and `qlease operator list`.",
        );
        let warnings = list_operator_warnings(client).await;
        for warning in warnings.unwrap_or_else(|error| vec![error.to_string()]) {
            diagnosis.add_check(
                "operators",
                Err(warning),
                Severity::Warning,
                "Run `qlease operator list`.",
            );
        }
    }
    if let Some(warning) = find_reconciliation_warning(client, &health).await {
        diagnosis.add_check(
            "reconciliation",
            Err(warning),
            Severity::Warning,
            "Run the command that is named above.",
        );
    }
    for alert in super::health::list_alerts(client, &health).await {
        diagnosis.add_check(
            "ends and limits",
            Err(alert),
            Severity::Warning,
            "Run the command that is named above.",
        );
    }
    for warning in list_feed_warnings(client, &health).await {
        diagnosis.add_check(
            "gateway keys",
            Err(warning),
            Severity::Warning,
            "Run `qlease gateway-key list`.",
        );
    }
    check_sites(client, config, health.has_quorum, timeout, diagnosis).await;
    if health.has_quorum {
        check_published_gateways(client, config, diagnosis).await;
    }
}

fn check_replicas(health: &ClusterHealth, diagnosis: &mut Diagnosis) {
    let availability = check_availability(health);
    let severity = Severity::from_tolerance(availability.is_ok());
    diagnosis.add_check(
        "quorum",
        availability.and_then(|()| {
            create_outcome(health.tolerable_failure_count > 0, format_margin(health))
        }),
        severity,
        "Repair the replicas or connections that are named below.",
    );
    for replica in &health.replicas {
        let problems = list_replica_problems(health, replica);
        let outcome = if problems.is_empty() {
            describe_round_trip(replica)
        } else {
            Err(problems.join("; "))
        };
        diagnosis.add_check(
            format!("replica {}", replica.id),
            outcome,
            Severity::Warning,
            "Run `qlease doctor` on its host.",
        );
    }
}

async fn list_operator_warnings(client: &Client) -> anyhow::Result<Vec<String>> {
    let configuration = client.get_configuration().await?;
    let is_removed = |author: Option<&_>| match author {
        Some(fingerprint) => !configuration.operators.contains_key(fingerprint),
        None => !configuration.removed_operator_keys.is_empty(),
    };
    let mut warnings = list_token_warnings(client, is_removed).await?;
    warnings.extend(find_lockout_warning(&configuration));
    Ok(warnings)
}

async fn describe_operator(client: &Client) -> anyhow::Result<String> {
    let configuration = client.get_configuration().await?;
    let operator = configuration
        .operators
        .get(&client.compute_key_fingerprint());
    Ok(format!(
        "registered as {}",
        operator.context("key is not registered")?.name
    ))
}

fn check_clocks(health: &ClusterHealth, drift_allowance_ms: u32, diagnosis: &mut Diagnosis) {
    let Some((median_ms, (lower_ms, upper_ms))) = health
        .compute_median_clock_offset_ms()
        .zip(health.compute_median_clock_bounds_ms())
    else {
        return;
    };
    let outliers = health.find_clock_outliers().into_iter();
    let outliers: Vec<_> = outliers
        .map(|(replica_id, offset_ms)| {
            format!("replica {replica_id} is {offset_ms:+.0} ms from the median")
        })
        .collect();
    let outcome = if outliers.is_empty() {
        Ok("reachable replicas agree".into())
    } else {
        Err(outliers.join("; "))
    };
    diagnosis.add_check(
        "replica clocks",
        outcome,
        Severity::Failure,
        "Synchronize the named clocks.",
    );
    let outcome = create_outcome(
        lower_ms.max(-upper_ms) <= f64::from(drift_allowance_ms),
        format!(
            "{:+.1} ms from the replicas' median, measured to {:.1} ms",
            -median_ms,
            (upper_ms - lower_ms) / 2.0
        ),
    );
    diagnosis.add_check(
        "local clock",
        outcome,
        Severity::Warning,
        "Synchronize it; the audit log records its time.",
    );
}
