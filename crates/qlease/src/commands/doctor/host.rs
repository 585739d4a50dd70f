//! Checks of a server's host. They work before the server starts and while it runs.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::join_all;
use qlease_config::{GatewayConfig, HostAddress, ReplicaConfig};
use qlease_gateway::runtime::{bind_sockets, check_buffer_sizes};
use tokio::net::TcpStream;

use super::{Diagnosis, Severity, create_outcome};

/// Half of a round trip adds to the age of every lease, out of a renewal budget of 300 ms.
pub(super) const ROUND_TRIP_MAX: Duration = Duration::from_millis(150);
/// A decision waits for four sequential syncs.
const SYNC_DURATION_MAX: Duration = Duration::from_millis(20);
const SYNC_SAMPLE_COUNT: usize = 21;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn check_replica_host(config: &ReplicaConfig, diagnosis: &mut Diagnosis) {
    check_clock_synchronization(diagnosis);
    check_data_directory(&config.data_directory, diagnosis);
    let key_directory = config
        .attestation_key_file
        .parent()
        .unwrap_or(Path::new("."));
    let outcome = tempfile::tempfile_in(key_directory).map(|_| "writable".into());
    diagnosis.add_check(
        "key directory",
        outcome.map_err(|error| format!("{}: {error}", key_directory.display())),
        Severity::Failure,
        "Make it writable; the replica stores its next attestation key there.",
    );
    check_tcp_ports(config.listen_address, config.monitoring_address, diagnosis);
    let peers = config.replica_addresses.iter().enumerate();
    check_round_trips(
        peers.filter(|(index, _)| *index != usize::from(config.id.0)),
        diagnosis,
    )
    .await;
}

pub(super) async fn check_gateway_host(config: &GatewayConfig, diagnosis: &mut Diagnosis) {
    check_clock_synchronization(diagnosis);
    let outcome = bind_sockets((Ipv4Addr::LOCALHOST, 0).into(), 1)
        .and_then(|sockets| check_buffer_sizes(&sockets[0]))
        .map(|()| "large enough".into());
    diagnosis.add_check(
        "socket buffers",
        outcome.map_err(|error| error.to_string()),
        Severity::Warning,
        "Raise the limit with sysctl.",
    );
    check_port(
        "UDP",
        config.listen_address,
        UdpSocket::bind(config.listen_address).map(drop),
        diagnosis,
    );
    check_tcp_ports(config.listen_address, config.monitoring_address, diagnosis);
    check_round_trips(config.replica_addresses.iter().enumerate(), diagnosis).await;
}

pub(super) fn check_clock_synchronization(diagnosis: &mut Diagnosis) {
    let output = Command::new("timedatectl")
        .args(["show", "--property=NTPSynchronized", "--value"])
        .output();
    let outcome = match output.as_ref().map(|output| output.stdout.trim_ascii()) {
        Ok(b"yes") => Ok("synchronized".into()),
        Ok(b"no") => Err("not synchronized".into()),
        _ => Err("timedatectl gives no synchronization state".into()),
    };
    diagnosis.add_check(
        "clock",
        outcome,
        Severity::Warning,
        "Run an NTP client such as chrony.",
    );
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

fn check_tcp_ports(
    listen_address: SocketAddr,
    monitoring_address: Option<SocketAddr>,
    diagnosis: &mut Diagnosis,
) {
    for address in [listen_address].into_iter().chain(monitoring_address) {
        check_port(
            "TCP",
            address,
            TcpListener::bind(address).map(drop),
            diagnosis,
        );
    }
}

fn check_port(
    protocol: &str,
    address: SocketAddr,
    result: io::Result<()>,
    diagnosis: &mut Diagnosis,
) {
    let (severity, remedy) = match &result {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => (
            Severity::Warning,
            "This is expected only while the server runs.",
        ),
        _ => (Severity::Failure, "Choose an address of this host."),
    };
    let outcome = result
        .map(|()| "free".into())
        .map_err(|error| error.to_string());
    diagnosis.add_check(format!("{protocol} {address}"), outcome, severity, remedy);
}

async fn check_round_trips(
    replicas: impl Iterator<Item = (usize, &HostAddress)>,
    diagnosis: &mut Diagnosis,
) {
    let measurements = replicas.map(|(index, address)| async move {
        let start_time = Instant::now();
        let result =
            tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address.as_str())).await;
        let duration = start_time.elapsed();
        let outcome = match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(_) => create_outcome(
                duration <= ROUND_TRIP_MAX,
                format!("connected to {address} in {duration:.1?}"),
            ),
            Err(error) => Err(format!("cannot connect to {address}: {error}")),
        };
        (index, outcome)
    });
    for (index, outcome) in join_all(measurements).await {
        diagnosis.add_check(
            format!("replica {index}"),
            outcome,
            Severity::Warning,
            "Check that it runs, and the route and firewall to it.",
        );
    }
}
