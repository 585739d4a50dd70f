//! The conclusions that `status` and `doctor` both draw from the replicas' reports.

use qlease_client::{Client, ClusterHealth, DiskForecast, ReplicaReport, ReplicaState};

use super::{Diagnosis, Severity, create_outcome};
use crate::terminal::format_count;

pub const KEY_REFUSED_MESSAGE: &str =
    "key_file does not belong to an operator, so the replicas do not report their state";

pub fn format_margin(health: &ClusterHealth) -> String {
    let (ready_count, replica_count) = (health.ready_count, health.replicas.len());
    if health.has_quorum {
        let margin = health.tolerable_failure_count;
        format!("{ready_count} of {replica_count} replicas are ready; {margin} more may fail")
    } else {
        format!("{ready_count} of {replica_count} replicas are known to be ready")
    }
}

/// Lists the problems with access to the sites' feeds. Without a quorum, none can be read.
pub async fn list_feed_warnings(client: &Client, health: &ClusterHealth) -> Vec<String> {
    if !health.has_quorum {
        return Vec::new();
    }
    match client.get_feed_access().await {
        Ok(access) => access.list_warnings(),
        Err(error) => vec![format!("cannot read the gateway keys: {error}")],
    }
}

/// Lists the near ends and the refusals of hourly limits. Without a quorum, none can be read.
pub async fn list_alerts(client: &Client, health: &ClusterHealth) -> Vec<String> {
    if !health.has_quorum {
        return Vec::new();
    }
    (client.list_alert_messages().await)
        .unwrap_or_else(|error| vec![format!("cannot read the alerts: {error}")])
}

/// Describes a restored cell that is not reconciled yet. Without a quorum, that cannot be read.
pub async fn find_reconciliation_warning(
    client: &Client,
    health: &ClusterHealth,
) -> Option<String> {
    if !health.has_quorum {
        return None;
    }
    let name = client.get_cell_name().map_or("NAME", |name| name.as_str());
    match client.get_lineage().await {
        Ok(lineage) if lineage.is_reconciled() => None,
        Ok(_) => Some(format!(
            "cell is restored and not reconciled, so no robot can be reinstated; an administrator of all cells must run `qlease cell reconcile --cell {name}`"
        )),
        Err(error) => Some(format!("cannot read the cluster's restores: {error}")),
    }
}

/// Asks only the replicas that have just answered, so that no timeout is added.
pub async fn list_disk_forecasts(client: &Client, health: &ClusterHealth) -> Vec<DiskForecast> {
    let replicas = health
        .replicas
        .iter()
        .filter(|replica| replica.is_attesting() || replica.state == ReplicaState::Stopped);
    client
        .list_disk_forecasts(replicas.map(|replica| replica.id).collect())
        .await
}

pub(super) fn check_disk(disk: &DiskForecast, diagnosis: &mut Diagnosis) {
    diagnosis.add_check(
        format!("disk of replica {}", disk.replica_id),
        create_outcome(!disk.is_low, disk.to_string()),
        Severity::Warning,
        "Enlarge the disk, or free space. A replica stops when its disk is full.",
    );
}

/// Fails unless a quorum is known to attest every site.
pub fn check_availability(health: &ClusterHealth) -> Result<(), String> {
    if let Some(cause) = &health.data_loss {
        return Err(format!("no quorum: {cause}"));
    }
    if !health.has_quorum && health.has_attesting_quorum() {
        let exception = match health.count_stalled_sites() {
            0 => String::new(),
            site_count => format!(
                ", except in {} with an overdue revocation",
                format_count(site_count, "site")
            ),
        };
        return Err(format!(
            "no quorum: {}, {} needed; decisions are not acknowledged, but enough replicas attest, so leases and peer trust can continue{exception}",
            format_margin(health),
            health.quorum_size
        ));
    }
    if !health.has_quorum {
        let replicas = health.replicas.iter();
        let unknown_count = replicas.filter(|replica| replica.status.is_none()).count();
        let condition = if health.ready_count + unknown_count >= health.quorum_size {
            "unless the fault is in this host's connections or configuration, "
        } else {
            ""
        };
        return Err(format!(
            "no quorum: {}, {} needed; {condition}robots slow down and decisions are not acknowledged",
            format_margin(health),
            health.quorum_size
        ));
    }
    match health.count_stalled_sites() {
        0 => Ok(()),
        site_count => Err(format!(
            "no quorum for {}: consensus has not committed a revocation in time, so the robots there slow down",
            format_count(site_count, "site")
        )),
    }
}

pub fn list_replica_problems(health: &ClusterHealth, replica: &ReplicaReport) -> Vec<String> {
    let mut problems = Vec::from_iter(replica.problem.clone());
    if problems.is_empty() && replica.state == ReplicaState::Recovering {
        problems.push("recovering".into());
    }
    if !replica.accused_by.is_empty() {
        let accusers = format_count(replica.accused_by.len(), "replica");
        problems.push(format!("misbehaviour reported by {accusers}"));
    }
    if let Some(status) = &replica.status
        && !status.overdue_sites.is_empty()
    {
        let sites = format_count(status.overdue_sites.len(), "site");
        problems.push(format!("overdue revocations in {sites}"));
    }
    let peers = health.find_disconnected_peers(replica);
    if !peers.is_empty() {
        let peers: Vec<_> = peers.iter().map(ToString::to_string).collect();
        problems.push(format!("no connection to replica {}", peers.join(", ")));
    }
    problems
}
