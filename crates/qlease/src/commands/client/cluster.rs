//! `qlease cluster`: the changes that start a new epoch (R11).

use std::path::PathBuf;

use qlease_client::ReplicaState;
use qlease_config::{export_trust_bundle, read_replica_keys};
use qlease_core::{ReplicaId, SignatureSuite};
use qlease_registry::{ConfigurationChange, check_retired_replica_keys};
use serde_json::json;

use super::proposal::{ProposalArguments, propose_change};
use super::session::OperatorSession;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Give a replica ID to a machine with new keys, and rotate the other attestation keys
    ReplaceReplica {
        /// The ID of the replica to replace
        id: u8,
        /// The replica.pub file from `qlease keygen replica` on the new machine
        #[arg(long = "public-key", value_name = "FILE")]
        public_key_file: PathBuf,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Switch to the attestation keys that the replicas have registered, and erase the old ones
    RotateKeys {
        /// Also change the suite: ml-dsa-44+fn-dsa-512 for the least airtime, or ml-dsa-44 for published standards only
        #[arg(long)]
        suite: Option<SignatureSuite>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Write the trust bundle of the current epoch
    ExportBundle {
        /// The file to write
        #[arg(long = "out", value_name = "FILE")]
        output_file: PathBuf,
    },
}

pub async fn run_command(command: ClusterCommand, session: &OperatorSession) -> anyhow::Result<()> {
    let configuration = session.client.get_configuration().await?;
    let (change, proposal) = match command {
        ClusterCommand::ReplaceReplica {
            id,
            public_key_file,
            proposal,
        } => {
            let (replica_id, mut keys) = (ReplicaId(id), read_replica_keys(&public_key_file)?);
            // Rules before version 5 accept no delegated key.
            if configuration.trust_bundle.suite != SignatureSuite::Delegated {
                keys.attestation_key = keys.attestation_key.get_root_key();
            }
            (
                ConfigurationChange::ReplaceReplica { replica_id, keys },
                proposal,
            )
        }
        ClusterCommand::RotateKeys { suite, proposal } => {
            let current_suite = configuration.trust_bundle.suite;
            let suite = suite.unwrap_or(current_suite);
            anyhow::ensure!(
                suite.get_root_suite() == current_suite.get_root_suite(),
                "--suite is {suite}, but a cluster with {current_suite} cannot change to it; restore a backup into a new cluster with that suite"
            );
            if suite == current_suite {
                (ConfigurationChange::RotateAttestationKeys, proposal)
            } else {
                (ConfigurationChange::ChangeSuite(suite), proposal)
            }
        }
        ClusterCommand::ExportBundle { output_file } => {
            let bundle = &configuration.trust_bundle;
            let stored_epoch = export_trust_bundle(&output_file, bundle)?;
            anyhow::ensure!(
                stored_epoch == bundle.epoch,
                "{} holds epoch {stored_epoch}, and is not overwritten with epoch {}",
                output_file.display(),
                bundle.epoch
            );
            let (epoch, hash) = (bundle.epoch, bundle.compute_hash());
            session
                .output
                .print_outcome(&json!({ "epoch": epoch, "hash": hash }), || {
                    format!(
                        "Wrote {}: epoch {epoch}, hash {hash}",
                        output_file.display()
                    )
                });
            return Ok(());
        }
    };
    check_epoch_change(&change, session).await?;
    propose_change(change, &configuration, &proposal, session).await
}

/// Fails unless the replicas can complete the epoch `change`, and it brings back no replaced key.
pub async fn check_epoch_change(
    change: &ConfigurationChange,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let health = session.client.get_cluster_health().await;
    let quorum_size = health.quorum_size;
    // A new replica votes only after the others have committed its recovery nonce (R6), so they
    // must form a quorum without it.
    if let ConfigurationChange::ReplaceReplica { replica_id, .. } = change {
        let others = health
            .replicas
            .iter()
            .filter(|replica| replica.id != *replica_id);
        let ready_count = others
            .clone()
            .filter(|replica| replica.state == ReplicaState::Ready)
            .count();
        let attesting_count = others.filter(|replica| replica.is_attesting()).count();
        anyhow::ensure!(
            health.can_replace_replica(*replica_id),
            "{ready_count} other replicas are ready and {attesting_count} attest, expected at least {quorum_size} that reach each other; replacing replica {replica_id} now would stop the cluster or risk losing audit log entries; see `qlease status`"
        );
    }
    // R11: only a replica that holds its attestation key can sign a closing.
    anyhow::ensure!(
        health.has_quorum,
        "fewer than {quorum_size} replicas attest and reach each other, so the epoch could not be closed; starting a new one now would stop the cluster; repair the replicas and put missing attestation keys back, or restore a backup into a new cluster"
    );
    if matches!(change, ConfigurationChange::ReplaceReplica { .. }) {
        let current = session.client.get_configuration().await?.trust_bundle;
        let bundles = session.client.list_trust_bundles(current.epoch).await?;
        check_retired_replica_keys(change, &current, bundles.iter())?;
    }
    Ok(())
}
