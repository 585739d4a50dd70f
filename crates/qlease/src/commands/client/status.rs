//! `qlease status`: the replicas' own reports.

use qlease_client::{ClusterHealth, DiskForecast};

use super::fleet_session::{FleetSession, Section};
use super::session::OperatorSession;
use crate::commands::doctor::health::{
    KEY_REFUSED_MESSAGE, check_availability, find_reconciliation_warning, format_margin,
    list_alerts, list_disk_forecasts, list_feed_warnings, list_replica_problems,
};
use crate::exit_code::CommandError;
use crate::terminal::{format_optional, format_table};

#[derive(serde::Serialize)]
struct ClusterStatus<'a> {
    #[serde(flatten)]
    health: &'a ClusterHealth,
    feed_warnings: Vec<String>,
    alerts: Vec<String>,
    disks: Vec<DiskForecast>,
}

pub async fn show_status(session: &FleetSession) -> anyhow::Result<()> {
    session.print_outcome(session.create_sections(read_status).await)
}

async fn read_status(session: &OperatorSession) -> anyhow::Result<Section> {
    let health = session.client.probe_all_replicas().await;
    if health.is_key_refused() {
        return Err(CommandError::Rejected(KEY_REFUSED_MESSAGE.into()).into());
    }
    let (feed_warnings, mut alerts, reconciliation_warning) = tokio::join!(
        list_feed_warnings(&session.client, &health),
        list_alerts(&session.client, &health),
        find_reconciliation_warning(&session.client, &health)
    );
    alerts.extend(reconciliation_warning);
    session.print_warnings(&alerts);
    session.print_warnings(&feed_warnings);
    let disks = list_disk_forecasts(&session.client, &health).await;
    for disk in disks.iter().filter(|disk| disk.is_low) {
        let replica_id = disk.replica_id;
        session.print_warnings(&[format!("enlarge the disk of replica {replica_id}: {disk}")]);
    }
    let status = ClusterStatus {
        health: &health,
        feed_warnings,
        alerts,
        disks,
    };
    Ok(Section {
        result: check_availability(&health).map_err(|cause| CommandError::NoQuorum(cause).into()),
        ..Section::new(&status, format_health(&health, &status.disks))
    })
}

fn format_health(health: &ClusterHealth, disks: &[DiskForecast]) -> String {
    let header = [
        "REPLICA",
        "ADDRESS",
        "STATE",
        "LAG",
        "ROUND TRIP",
        "CLOCK OFFSET",
        "DISK",
        "NOTES",
    ];
    let rows = health.replicas.iter().map(|replica| {
        [
            replica.id.to_string(),
            replica.address.clone(),
            format!("{:?}", replica.state).to_lowercase(),
            format_optional(replica.lag),
            format_optional(replica.round_trip_ms.map(|value| format!("{value:.1} ms"))),
            format_optional(
                replica
                    .clock_offset_ms
                    .map(|value| format!("{value:+.1} ms")),
            ),
            format_optional(disks.iter().find(|disk| disk.replica_id == replica.id)),
            list_replica_problems(health, replica).join("; "),
        ]
    });
    format!(
        "Cluster {}, epoch {}, height {}\n{}.\n\n{}",
        health.cluster_id,
        health.epoch,
        format_optional(health.height),
        format_margin(health),
        format_table(header, rows)
    )
}
