//! A seven-member etcd cluster on loopback.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};
use qlease_cluster::ChildProcess;
use tempfile::TempDir;

use super::grpc::Connection;

const MEMBER_COUNT: usize = 7;
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ELECTION_POLL_COUNT_MAX: usize = 300;

/// Dropping it kills the members and removes their data.
pub struct EtcdCluster {
    pub client_addresses: Vec<SocketAddr>,
    members: Vec<ChildProcess>,
    _directory: TempDir,
}

impl EtcdCluster {
    pub fn start(program: &Path, core_count: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut client_addresses = find_free_addresses(2 * MEMBER_COUNT)?;
        let peer_addresses = client_addresses.split_off(MEMBER_COUNT);
        let peers: Vec<_> = peer_addresses
            .iter()
            .enumerate()
            .map(|(index, address)| format!("member-{index}=http://{address}"))
            .collect();
        let mut members = Vec::new();
        for (index, (client_address, peer_address)) in
            client_addresses.iter().zip(&peer_addresses).enumerate()
        {
            let mut command = Command::new(program);
            command.env("GOMAXPROCS", core_count.to_string()).args([
                format!("--name=member-{index}"),
                format!("--data-dir={}/member-{index}", directory.path().display()),
                format!("--initial-cluster={}", peers.join(",")),
                format!("--listen-peer-urls=http://{peer_address}"),
                format!("--initial-advertise-peer-urls=http://{peer_address}"),
                format!("--listen-client-urls=http://{client_address}"),
                format!("--advertise-client-urls=http://{client_address}"),
            ]);
            members.push(ChildProcess::spawn(
                command,
                &directory.path().join(format!("member-{index}.log")),
            )?);
        }
        Ok(Self {
            client_addresses,
            members,
            _directory: directory,
        })
    }

    pub fn get_pids(&self) -> Vec<u32> {
        self.members.iter().map(ChildProcess::get_pid).collect()
    }

    /// Returns the client address of the leader.
    pub async fn wait_for_leader(&self) -> Result<SocketAddr> {
        for &address in self
            .client_addresses
            .iter()
            .cycle()
            .take(ELECTION_POLL_COUNT_MAX)
        {
            tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
            let query = async {
                Connection::open(Ipv4Addr::LOCALHOST, address)
                    .await?
                    .is_leader()
                    .await
            };
            if let Ok(Ok(true)) = tokio::time::timeout(ELECTION_POLL_INTERVAL, query).await {
                return Ok(address);
            }
        }
        bail!("etcd elected no leader in {ELECTION_POLL_COUNT_MAX} polls")
    }
}

fn find_free_addresses(count: usize) -> std::io::Result<Vec<SocketAddr>> {
    let listeners = (0..count)
        .map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))
        .collect::<Result<Vec<_>, _>>()?;
    listeners.iter().map(TcpListener::local_addr).collect()
}
