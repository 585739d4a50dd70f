//! Faults of replica processes and their data directories.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use qlease_cluster::{ChildProcess, Node};
use qlease_config::{ConfigFile, FileAccess, ReplicaConfig, write_toml};
use tokio::time::sleep;

use super::FaultRun;
use crate::control::Effect;
use crate::scenario::{Crash, DiskState};

/// Evidence key: replicas that were restarted but never returned to service.
pub(super) const UNRECOVERED_KEY: &str = "unrecovered_replicas";

/// How long after every fault is lifted a restarted replica may still be recovering.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

/// A replica that does not sync within this time of a power loss is killed between writes.
const POWER_LOSS_TIMEOUT: Duration = Duration::from_secs(1);

/// A throttled process runs for its share of each such period, as under a cgroup CPU quota.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

/// Long enough for a replica that delays its messages.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl FaultRun<'_> {
    pub(super) async fn crash_replicas(&mut self, fault: &Crash) -> Result<()> {
        let layout = self.context.cluster.get_layout();
        let copy_name = format!("data-copy-{}", self.fault_index);
        let get_copy_directory = |replica| {
            layout
                .get_data_directory(replica)
                .with_file_name(&copy_name)
        };
        let needs_copy = matches!(fault.disk, DiskState::Old | DiskState::Cloned);
        if needs_copy {
            for &replica in &self.replicas {
                let source = (replica + u8::from(fault.disk == DiskState::Cloned))
                    % self.context.world.get_scenario().cluster.replica_count;
                self.copy_data_directory(source, &get_copy_directory(replica))?;
            }
            let disk_age = Duration::from_millis(fault.disk_age_ms.into());
            self.context
                .clock
                .sleep_until(
                    (self.context.clock.now() + disk_age).min(self.context.world.get_end_time()),
                )
                .await;
            self.postpone_fault(disk_age);
        }
        self.evidence
            .add_count("killed_processes", self.count_running_replicas());
        self.context.cluster.kill_nodes(&self.list_nodes());
        for &replica in self
            .replicas
            .iter()
            .filter(|_| fault.disk != DiskState::Intact)
        {
            fs::remove_dir_all(layout.get_data_directory(replica))?;
            if needs_copy {
                fs::rename(
                    get_copy_directory(replica),
                    layout.get_data_directory(replica),
                )?;
            }
            self.evidence.add_count("replaced_disks", 1);
        }
        self.wait_for_end().await;
        self.restart_replicas().await
    }

    pub(super) async fn cut_power(&self, sync_count: u32) -> Result<()> {
        let seed = self.context.world.get_scenario().seed ^ (self.fault_index as u64) << 32;
        self.activate_effect(|replica| Effect::PowerLoss {
            sync_count,
            seed: seed ^ u64::from(replica) << 56,
        });
        let deadline = Instant::now() + POWER_LOSS_TIMEOUT;
        while self.count_running_replicas() > 0 && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        self.context.cluster.kill_nodes(&self.list_nodes());
        self.controller
            .deactivate_fault(&self.replicas, self.fault_index);
        self.wait_for_end().await;
        self.restart_replicas().await
    }

    pub(super) async fn fill_disks(&self) -> Result<()> {
        self.hold_effect(Effect::FullDisk).await;
        self.evidence.add_count(
            "stopped_processes",
            self.replicas.len() as u64 - self.count_running_replicas(),
        );
        self.context.cluster.kill_nodes(&self.list_nodes());
        self.restart_replicas().await
    }

    pub(super) async fn throttle_replicas(&self, cpu_percent: u8) {
        let (cluster, nodes) = (&self.context.cluster, self.list_nodes());
        let running_time = THROTTLE_PERIOD * cpu_percent.into() / 100;
        let paused_time = THROTTLE_PERIOD - running_time;
        while self.context.clock.now() < self.get_end_time() {
            cluster.pause_nodes(&nodes);
            self.evidence.add_count(
                "paused_ms",
                paused_time.as_millis() as u64 * self.count_running_replicas(),
            );
            sleep(paused_time).await;
            if !running_time.is_zero() {
                cluster.resume_nodes(&nodes);
                sleep(running_time).await;
            }
        }
        cluster.resume_nodes(&nodes);
    }

    /// Starts a second process for each replica, with its keys and a copy of its data.
    pub(super) async fn duplicate_replicas(&self) -> Result<()> {
        self.controller
            .faulty_replicas
            .lock()
            .extend(&self.replicas);
        let layout = self.context.cluster.get_layout();
        let mut processes = Vec::new();
        for &replica in &self.replicas {
            let mut config = ReplicaConfig::load(&layout.get_config_file(Node::Replica(replica)))?;
            config
                .data_directory
                .set_file_name(format!("duplicate-{}", self.fault_index));
            config.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
            config.monitoring_address = None;
            self.copy_data_directory(replica, &config.data_directory)?;
            let config_file = config.data_directory.with_extension("toml");
            write_toml(&config_file, &config, FileAccess::Public)?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["replica", "--config"]).arg(&config_file);
            processes.push(ChildProcess::spawn(
                command,
                &config_file.with_extension("log"),
            )?);
        }
        self.wait_for_end().await;
        processes.retain_mut(|process| process.poll_exit().is_none());
        self.evidence
            .add_count("duplicate_processes", processes.len() as u64);
        drop(processes);
        let reports = self
            .query_statuses(STATUS_TIMEOUT)
            .await
            .into_iter()
            .flatten()
            .flat_map(|status| status.evidence);
        self.evidence.add_count(
            "peer_reports",
            reports
                .filter(|report| self.replicas.contains(&report.replica_id.0))
                .count() as u64,
        );
        Ok(())
    }

    /// Starts the replicas, and records how long the last one takes to finish recovery (R6).
    pub(super) async fn restart_replicas(&self) -> Result<()> {
        self.context.cluster.start_nodes(&self.list_nodes())?;
        let (clock, mut pending) = (&self.context.clock, self.replicas.clone());
        let restarted_at = clock.now();
        while !pending.is_empty()
            && clock.now() < self.context.world.get_drain_end() + RECOVERY_TIMEOUT
        {
            sleep(POLL_INTERVAL).await;
            let statuses = self.query_statuses(STATUS_TIMEOUT).await;
            pending.retain(|&replica| {
                statuses[usize::from(replica)]
                    .as_ref()
                    .is_none_or(|status| status.is_recovering)
            });
        }
        self.evidence.add_count(
            "replica_recovery_ms",
            clock.now().duration_since(restarted_at).as_millis() as u64,
        );
        self.evidence
            .add_count(UNRECOVERED_KEY, pending.len() as u64);
        Ok(())
    }

    /// Copies the files while `replica` is paused, as a disk snapshot would.
    fn copy_data_directory(&self, replica: u8, output_directory: &Path) -> Result<()> {
        let cluster = &self.context.cluster;
        fs::create_dir(output_directory)?;
        cluster.pause_nodes(&[Node::Replica(replica)]);
        // SIGSTOP does not interrupt a write that is in progress.
        std::thread::sleep(POLL_INTERVAL);
        for entry in fs::read_dir(cluster.get_layout().get_data_directory(replica))? {
            let entry = entry?;
            fs::copy(entry.path(), output_directory.join(entry.file_name()))?;
        }
        cluster.resume_nodes(&[Node::Replica(replica)]);
        Ok(())
    }

    fn list_nodes(&self) -> Vec<Node> {
        self.replicas.iter().copied().map(Node::Replica).collect()
    }

    fn count_running_replicas(&self) -> u64 {
        self.list_nodes()
            .into_iter()
            .filter_map(|node| self.context.cluster.get_pid(node))
            .count() as u64
    }
}
