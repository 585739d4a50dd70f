//! Checks of a replica's host. They work before the replica starts and while it runs.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use qlease_client::DiskForecast;
use qlease_config::ReplicaConfig;
use qlease_core::TrustBundle;

use super::health::check_disk;
use super::host::{
    PortProbe, check_clock_synchronization, check_readiness, describe_round_trip,
    get_local_destination, probe_replicas,
};
use super::{Diagnosis, Severity, create_outcome};

/// A decision waits for four sequential syncs.
const SYNC_DURATION_MAX: Duration = Duration::from_millis(20);
const SYNC_SAMPLE_COUNT: usize = 21;

pub(super) async fn check_replica(
    config: &ReplicaConfig,
    bundle: TrustBundle,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    check_clock_synchronization(timeout, diagnosis).await;
    check_data_directory(&config.data_directory, diagnosis);
    if let Ok(usage) = qlease_replica::read_disk_usage(&config.data_directory) {
        check_disk(&DiskForecast::new(config.id, usage), diagnosis);
    }
    let ports = PortProbe::bind_ports(
        [config.listen_address]
            .into_iter()
            .chain(config.monitoring_address),
        None,
    );
    let own_index = usize::from(config.id.0);
    let mut addresses = config.replica_addresses.clone();
    addresses[own_index] = get_local_destination(config.listen_address).into();
    let mut health = probe_replicas(bundle, addresses, timeout).await?;
    // Only the holder of this replica's identity key can have answered.
    let is_running = health.replicas.remove(own_index).round_trip_ms.is_some();
    ports.report_results("replica", is_running, diagnosis);
    if is_running && let Some(address) = config.monitoring_address {
        check_readiness(address, timeout, diagnosis).await;
    }
    for peer in &health.replicas {
        diagnosis.add_check(
            format!("replica {}", peer.id),
            describe_round_trip(peer),
            Severity::Warning,
            "Check that it runs, and the route and firewall to it.",
        );
    }
    Ok(())
}

fn check_data_directory(data_directory: &Path, diagnosis: &mut Diagnosis) {
    let directory = data_directory
        .ancestors()
        .find(|path| path.exists())
        .unwrap_or(Path::new("."));
    match measure_sync_durations(directory) {
        Ok(durations) => {
            let (median, maximum) = (
                durations[SYNC_SAMPLE_COUNT / 2],
                durations[SYNC_SAMPLE_COUNT - 1],
            );
            let details = format!(
                "median {median:.1?}, maximum {maximum:.1?} in {}",
                directory.display()
            );
            diagnosis.add_check(
                "fsync",
                create_outcome(median <= SYNC_DURATION_MAX, details),
                Severity::Warning,
                "Use a local solid-state disk.",
            );
        }
        Err(error) => {
            diagnosis.add_check(
                "fsync",
                Err(format!("{}: {error}", directory.display())),
                Severity::Failure,
                "Check the directory's owner and free space.",
            );
        }
    }
}

/// Returns the sorted durations of synced 4 KiB appends to an unnamed file.
fn measure_sync_durations(directory: &Path) -> io::Result<[Duration; SYNC_SAMPLE_COUNT]> {
    let mut file = tempfile::tempfile_in(directory)?;
    let mut durations = [Duration::ZERO; SYNC_SAMPLE_COUNT];
    for duration in &mut durations {
        let start_time = Instant::now();
        file.write_all(&[0; 4096])?;
        file.sync_data()?;
        *duration = start_time.elapsed();
    }
    durations.sort_unstable();
    Ok(durations)
}
