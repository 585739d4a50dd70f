//! The checks that the hosts of replicas, gateways and agents share.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::process::Command;
use std::time::Duration;

use qlease_client::{Client, ClientOptions, ClusterHealth, ReplicaReport};
use qlease_config::HostAddress;
use qlease_core::{SignatureSuite, SigningKey, TrustBundle};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Diagnosis, Outcome, Severity, create_outcome};

/// Half of a round trip adds to the age of every lease, out of a renewal budget of 300 ms.
const ROUND_TRIP_MS_MAX: f64 = 150.0;
/// The most bytes that are read of a response to `/readyz`, which has one line of text.
const READINESS_RESPONSE_SIZE_MAX: u64 = 4096;

pub(super) async fn check_clock_synchronization(timeout: Duration, diagnosis: &mut Diagnosis) {
    let query = tokio::task::spawn_blocking(|| {
        let output = Command::new("timedatectl")
            .args(["show", "--property=NTPSynchronized", "--value"])
            .output();
        match output.as_ref().map(|output| output.stdout.trim_ascii()) {
            Ok(b"yes") => Ok("synchronized".into()),
            Ok(b"no") => Err("not synchronized".into()),
            _ => Err("timedatectl gives no synchronization state".into()),
        }
    });
    diagnosis.add_check(
        "clock",
        run_with_timeout(timeout, query).await.unwrap_or_else(Err),
        Severity::Warning,
        "Run an NTP client such as chrony.",
    );
}

/// Returns the result of `operation`, with its error or the expiry of `timeout` as text.
pub(super) async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, impl ToString>>,
) -> Result<T, String> {
    tokio::time::timeout(timeout, operation)
        .await
        .map_err(|_| format!("no response within {timeout:?}"))?
        .map_err(|error| error.to_string())
}

/// The name of each port of a process, with the result of binding it.
pub(super) struct PortProbe(Vec<(String, io::Result<()>)>);

impl PortProbe {
    /// Holds all TCP ports at once, as the process does, so that a conflict between them appears.
    pub(super) fn bind_ports(
        tcp_addresses: impl IntoIterator<Item = SocketAddr>,
        udp_address: Option<SocketAddr>,
    ) -> Self {
        let mut listeners = Vec::new();
        let tcp_results = tcp_addresses.into_iter().map(|address| {
            let result = TcpListener::bind(address).map(|listener| listeners.push(listener));
            (format!("TCP {address}"), result)
        });
        let udp_result = udp_address
            .map(|address| (format!("UDP {address}"), UdpSocket::bind(address).map(drop)));
        Self(tcp_results.chain(udp_result).collect())
    }

    pub(super) fn has_port_in_use(&self) -> bool {
        let mut errors = self
            .0
            .iter()
            .filter_map(|(_, result)| result.as_ref().err());
        errors.any(|error| error.kind() == io::ErrorKind::AddrInUse)
    }

    /// A port in use prevents the start of `program`, unless that `is_running` already.
    pub(super) fn report_results(self, program: &str, is_running: bool, diagnosis: &mut Diagnosis) {
        for (name, result) in self.0 {
            let outcome = match result {
                Ok(()) => Ok("free".into()),
                Err(error) if is_running && error.kind() == io::ErrorKind::AddrInUse => {
                    Ok(format!("in use while the {program} runs"))
                }
                Err(error) => Err(error.to_string()),
            };
            diagnosis.add_check(
                name,
                outcome,
                Severity::Failure,
                "Choose an address of this host with a port that nothing else uses.",
            );
        }
        let state = if is_running {
            "answers"
        } else {
            "does not run or does not answer"
        };
        diagnosis.add_check(
            "process",
            create_outcome(is_running, format!("the {program} {state}")),
            Severity::Warning,
            "Start its service, or read its log.",
        );
    }
}

/// Returns the address at which this host reaches a socket that is bound to `listen_address`.
pub(super) fn get_local_destination(mut listen_address: SocketAddr) -> SocketAddr {
    if listen_address.ip().is_unspecified() {
        listen_address.set_ip(match listen_address {
            SocketAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            SocketAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        });
    }
    listen_address
}

/// Records what a running server says about itself at `/readyz`.
pub(super) async fn check_readiness(
    monitoring_address: SocketAddr,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) {
    let request = async {
        let mut stream = TcpStream::connect(get_local_destination(monitoring_address)).await?;
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await?;
        let mut response = String::new();
        stream
            .take(READINESS_RESPONSE_SIZE_MAX)
            .read_to_string(&mut response)
            .await?;
        io::Result::Ok(response)
    };
    let outcome = run_with_timeout(timeout, request)
        .await
        .and_then(|response| {
            let (header, body) = response
                .split_once("\r\n\r\n")
                .ok_or("the response is not HTTP")?;
            create_outcome(
                header.split(' ').nth(1) == Some("200"),
                body.trim().replace(char::is_control, " "),
            )
        });
    diagnosis.add_check(
        "readiness",
        outcome,
        Severity::Warning,
        "If this lasts, follow the runbook.",
    );
}

/// Connects to the replicas as a client does. They refuse its temporary key, but the refusal proves
/// their identity and measures the round trip without the name lookup and the handshake.
pub(super) async fn probe_replicas(
    bundle: TrustBundle,
    addresses: Vec<HostAddress>,
    timeout: Duration,
) -> anyhow::Result<ClusterHealth> {
    let key = SigningKey::generate(SignatureSuite::MlDsa44);
    let client = Client::connect(ClientOptions::new(bundle, key, addresses))?;
    Ok(client.with_timeout(timeout).probe_all_replicas().await)
}

pub(super) fn describe_round_trip(replica: &ReplicaReport) -> Outcome {
    let round_trip_ms = replica
        .round_trip_ms
        .ok_or_else(|| replica.problem.clone().unwrap_or_default())?;
    create_outcome(
        round_trip_ms <= ROUND_TRIP_MS_MAX,
        format!("round trip to {} is {round_trip_ms:.1} ms", replica.address),
    )
}
