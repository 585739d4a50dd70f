//! The operator actions that start a new epoch (R11).

use std::fs;

use anyhow::{Result, bail};
use qlease_cluster::Node;
use qlease_config::keys::generate_replica_keys;
use qlease_config::write_trust_bundle;
use qlease_core::ReplicaId;
use qlease_registry::{Command, ConfigurationChange, Outcome};

use super::FaultRun;
use super::decisions::DECISION_TIMEOUT;

impl FaultRun<'_> {
    pub(super) async fn rotate_keys(&self) -> Result<()> {
        self.change_configuration(ConfigurationChange::RotateAttestationKeys)
            .await
    }

    /// Destroys each replica, and gives its ID to a process with new keys and an empty disk.
    pub(super) async fn replace_replicas(&self) -> Result<()> {
        let (cluster, client) = (&self.context.cluster, self.context.operator.get_client());
        for &replica in &self.replicas {
            let node = Node::Replica(replica);
            let directory = cluster.get_layout().get_node_directory(node);
            cluster.kill_nodes(&[node]);
            fs::rename(
                &directory,
                directory.with_extension(format!("replaced-{}", self.fault_index)),
            )?;
            let keys = generate_replica_keys(&directory, cluster.get_trust_bundle().suite)?;
            let replica_id = ReplicaId(replica);
            self.change_configuration(ConfigurationChange::ReplaceReplica { replica_id, keys })
                .await?;
            write_trust_bundle(
                &cluster.get_layout().get_node_bundle_file(node),
                &client.get_trust_bundle(),
            )?;
        }
        self.restart_replicas().await
    }

    pub(super) async fn change_configuration(&self, change: ConfigurationChange) -> Result<()> {
        let client = self
            .context
            .operator
            .get_client()
            .with_timeout(DECISION_TIMEOUT);
        let expected_version = client.get_configuration().await?.version;
        let acknowledgement = client
            .submit_command(
                Command::Configure {
                    expected_version,
                    change,
                },
                "fault injection",
            )
            .await?;
        if let [Outcome::Rejected(cause)] = acknowledgement.record.outcomes[..] {
            bail!("the cluster rejected the configuration change: {cause}");
        }
        self.evidence.add_count("acknowledged_decisions", 1);
        Ok(())
    }
}
