//! Checks of a running cluster, made with an operator's key.

use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use qlease_client::{Client, ClientOptions, ClusterHealth};
use qlease_config::{HostAddress, OperatorConfig};

use super::health::{
    KEY_REFUSED_MESSAGE, check_availability, format_margin, list_replica_problems,
};
use super::host::describe_round_trip;
use super::{Diagnosis, Outcome, Severity, create_outcome};

pub(super) async fn check_cluster(
    config: &OperatorConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    let client = Client::connect(ClientOptions::from_config(config)?)?.with_timeout(timeout);
    let sites = config.gateways.values();
    let (health, gateway_outcomes) = tokio::join!(
        client.probe_all_replicas(),
        join_all(sites.map(|addresses| probe_gateways(&client, addresses, timeout)))
    );
    if health.is_key_refused() {
        diagnosis.add_check(
            "operator key",
            Err(KEY_REFUSED_MESSAGE.into()),
            Severity::Failure,
            "Ask an administrator to run `qlease operator add`.",
        );
        return Ok(());
    }
    check_replicas(&health, diagnosis);
    check_clocks(
        &health,
        client.get_trust_bundle().timing.drift_allowance_ms,
        diagnosis,
    );
    if health.has_quorum {
        let outcome = check_registry(&client, config, diagnosis).await;
        diagnosis.add_check(
            "operator key",
            outcome.map_err(|error| error.to_string()),
            Severity::Failure,
            "Run `qlease status` and `qlease operator list`.",
        );
    }
    for (site, outcomes) in config.gateways.keys().zip(gateway_outcomes) {
        let is_served = outcomes.iter().any(|(_, is_serving, _)| *is_serving);
        for (address, _, outcome) in outcomes {
            diagnosis.add_check(
                format!("gateway {address}"),
                outcome.map_err(|problem| format!("site {site}: {problem}")),
                Severity::from_tolerance(is_served),
                "Check that the site exists, and run `qlease doctor` on the gateway's host.",
            );
        }
    }
    Ok(())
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

/// Makes the checks that need a read, and describes the operator.
async fn check_registry(
    client: &Client,
    config: &OperatorConfig,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<String> {
    let (configuration, sites) = tokio::try_join!(client.get_configuration(), client.list_sites())?;
    for site in sites {
        if !config.gateways.contains_key(&site.name) {
            diagnosis.add_check(
                format!("site {}", site.name),
                Err(
                    "no gateway is configured, so it is unknown whether the site gets leases"
                        .into(),
                ),
                Severity::Warning,
                "Add the site to [gateways].",
            );
        }
    }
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

/// Returns each gateway's address, whether it has a fresh certificate, and what it answered.
async fn probe_gateways(
    client: &Client,
    addresses: &[HostAddress],
    timeout: Duration,
) -> Vec<(HostAddress, bool, Outcome)> {
    // The reports of a whole site would not cross a slow link within `timeout`.
    let robot_id = super::gateway::create_probe_robot_id();
    let status = client
        .fetch_site_status(addresses, Some(&robot_id), timeout)
        .await;
    let outcomes = status.gateways.into_iter().map(|gateway| {
        let outcome = match (gateway.error, gateway.site_version) {
            (Some(error), _) => Err(error),
            (None, Some(version)) => Ok(format!("serves site version {version}")),
            (None, None) => Err("no fresh certificate".into()),
        };
        (gateway.address, gateway.site_version.is_some(), outcome)
    });
    outcomes.collect()
}
