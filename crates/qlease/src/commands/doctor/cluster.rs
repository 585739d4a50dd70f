//! Checks of a running cluster, made with an operator's key.

use std::time::Duration;

use futures::future::join_all;
use qlease_client::{Client, ClientOptions, ClusterHealth, ReplicaState};
use qlease_config::OperatorConfig;

use super::host::ROUND_TRIP_MAX;
use super::{Diagnosis, Severity, create_outcome};

/// Timeout of a gateway's status response, which holds the reports of a whole site.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn check_cluster(
    config: &OperatorConfig,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    let client = Client::connect(ClientOptions::from_config(config)?)?;
    let health = client.get_cluster_health().await;
    check_replicas(&health, diagnosis);
    check_clocks(
        &health,
        client.get_trust_bundle().timing.drift_allowance_ms,
        diagnosis,
    );
    if health.has_quorum {
        let fingerprint = client.compute_key_fingerprint();
        let configuration = client
            .get_configuration()
            .await
            .map_err(|error| error.to_string());
        let outcome = configuration.and_then(|configuration| {
            let operator = configuration
                .operators
                .get(&fingerprint)
                .ok_or("key is not registered")?;
            Ok(format!("registered as {}", operator.name))
        });
        diagnosis.add_check(
            "operator key",
            outcome,
            Severity::Failure,
            "Ask an administrator to run `qlease operator add`.",
        );
    }
    check_gateways(&client, config, diagnosis).await;
    Ok(())
}

fn check_replicas(health: &ClusterHealth, diagnosis: &mut Diagnosis) {
    let details = format!(
        "{} of {} replicas are ready; {} more may fail",
        health.ready_count,
        health.replicas.len(),
        health.tolerable_failure_count
    );
    let severity = if health.has_quorum {
        Severity::Warning
    } else {
        Severity::Failure
    };
    diagnosis.add_check(
        "quorum",
        create_outcome(health.tolerable_failure_count > 0, details),
        severity,
        "Repair or replace the failed replicas.",
    );
    for replica in &health.replicas {
        let outcome = match (replica.state, replica.round_trip_ms) {
            (ReplicaState::Ready, Some(round_trip_ms)) => create_outcome(
                round_trip_ms <= ROUND_TRIP_MAX.as_millis() as f64,
                format!("round trip is {round_trip_ms:.1} ms"),
            ),
            _ => Err(replica
                .problem
                .clone()
                .unwrap_or_else(|| "recovering".into())),
        };
        diagnosis.add_check(
            format!("replica {}", replica.id),
            outcome,
            Severity::Warning,
            "Run `qlease doctor` on its host.",
        );
    }
}

fn check_clocks(health: &ClusterHealth, drift_allowance_ms: u32, diagnosis: &mut Diagnosis) {
    let Some(median_ms) = health.compute_median_clock_offset_ms() else {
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
        median_ms.abs() <= f64::from(drift_allowance_ms),
        format!("{:+.1} ms from the replicas' median", -median_ms),
    );
    diagnosis.add_check(
        "local clock",
        outcome,
        Severity::Warning,
        "Synchronize it; the audit log records its time.",
    );
}

async fn check_gateways(client: &Client, config: &OperatorConfig, diagnosis: &mut Diagnosis) {
    let statuses = config
        .gateways
        .values()
        .map(|addresses| client.fetch_site_status(addresses, None, GATEWAY_TIMEOUT));
    for (site, status) in config.gateways.keys().zip(join_all(statuses).await) {
        let is_served = status
            .gateways
            .iter()
            .any(|gateway| gateway.site_version.is_some());
        let severity = if is_served {
            Severity::Warning
        } else {
            Severity::Failure
        };
        for gateway in status.gateways {
            let outcome = match (gateway.error, gateway.site_version) {
                (Some(error), _) => Err(error),
                (None, Some(version)) => Ok(format!("serves version {version} of site {site}")),
                (None, None) => Err(format!("has no fresh certificate of site {site}")),
            };
            diagnosis.add_check(
                format!("gateway {}", gateway.address),
                outcome,
                severity,
                "Check that the site exists, and run `qlease doctor` on the gateway's host.",
            );
        }
    }
}
