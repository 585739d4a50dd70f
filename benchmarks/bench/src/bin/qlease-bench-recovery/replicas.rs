//! The replica processes, and what can be observed of them from outside.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use qlease_cluster::{ChildProcess, LocalCluster, Node};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

pub(crate) const REPLICA_COUNT: u8 = 7;
const BYZANTINE_INDEXES: [u8; 2] = [1, 4];

pub(crate) struct Replicas<'a> {
    cluster: &'a LocalCluster,
    byzantine_processes: BTreeMap<u8, ChildProcess>,
}

impl<'a> Replicas<'a> {
    /// Starts `cluster`. With `behaviours`, two of its replicas run `chaos_program` instead.
    pub(crate) fn start(
        cluster: &'a LocalCluster,
        chaos_program: &Path,
        behaviours: Option<&str>,
    ) -> Result<Self> {
        cluster.start_all()?;
        let mut byzantine_processes = BTreeMap::new();
        if let Some(behaviours) = behaviours {
            for index in BYZANTINE_INDEXES {
                let (node, layout) = (Node::Replica(index), cluster.get_layout());
                cluster.kill_nodes(&[node]);
                let mut command = Command::new(chaos_program);
                command
                    .args(["replica", "--behaviours", behaviours, "--config"])
                    .arg(layout.get_config_file(node));
                byzantine_processes.insert(
                    index,
                    ChildProcess::spawn(command, &layout.get_log_file(node))?,
                );
            }
        }
        Ok(Self {
            cluster,
            byzantine_processes,
        })
    }

    /// Waits until the gauge `name` of the replica `index` is 1.
    pub(crate) async fn wait_for_metric(&self, index: u8, name: &str) -> Result<()> {
        let fetch_metrics = async || -> Result<String> {
            let address = self.cluster.get_monitoring_address(Node::Replica(index));
            let mut stream = TcpStream::connect(address).await?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await?;
            Ok(response)
        };
        let expected = format!("\nqlease_replica_{name} 1\n");
        while !fetch_metrics()
            .await
            .is_ok_and(|metrics| metrics.contains(&expected))
        {
            self.get_pid(index)?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Returns the peak resident memory of each replica since its last start, in MiB.
    pub(crate) fn read_peak_memory(&self) -> Result<Vec<u64>> {
        let read_peak = |index| {
            let status = fs::read_to_string(format!("/proc/{}/status", self.get_pid(index)?))?;
            let mut fields = status
                .split_whitespace()
                .skip_while(|field| *field != "VmHWM:");
            let peak_kib = fields
                .nth(1)
                .with_context(|| format!("replica {index} has no VmHWM"))?;
            Ok(peak_kib.parse::<u64>()? / 1024)
        };
        (0..REPLICA_COUNT).map(read_peak).collect()
    }

    fn get_pid(&self, index: u8) -> Result<u32> {
        let byzantine_pid = self
            .byzantine_processes
            .get(&index)
            .map(ChildProcess::get_pid);
        byzantine_pid
            .or_else(|| self.cluster.get_pid(Node::Replica(index)))
            .with_context(|| format!("replica {index} has exited"))
    }
}
