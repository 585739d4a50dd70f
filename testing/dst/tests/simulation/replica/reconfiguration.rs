//! R11: key rotation and replica replacement.

use std::time::Duration;

use qlease_core::{Epoch, ReplicaId, ReplicaKeys, SignatureSuite, SigningKey};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{Command, ConfigurationChange};
use qlease_replica::keys::{KeyStore, MemoryKeyStore};
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::MemoryStorage;

use super::create_revocation;

pub(super) fn create_rotation(expected_version: u64) -> Command {
    Command::Configure {
        expected_version,
        change: ConfigurationChange::RotateAttestationKeys,
    }
}

fn withhold_two_closings(sender: usize, _: usize, message: &mut PeerMessage) -> bool {
    sender > 1
        || !matches!(
            message,
            PeerMessage::Closing(..) | PeerMessage::EpochChange(_)
        )
}

#[test]
fn r11_rotation_erases_old_keys_and_hardly_interrupts_attestation() {
    let mut cluster = ReplicaCluster::start();
    let old_bundle = cluster.bundle.clone();
    cluster.decide_command(create_rotation(0));
    assert_eq!(cluster.bundle.epoch, Epoch(1));
    for ((replica, output), old_keys) in cluster
        .replicas
        .iter()
        .zip(&cluster.outputs)
        .zip(&old_bundle.replicas)
    {
        assert!(
            replica
                .key_store
                .list_keys()
                .iter()
                .all(|key| *key.get_public_key() != old_keys.attestation_key)
        );
        assert!(
            output
                .attestations
                .windows(2)
                .all(|pair| pair[1].0 <= pair[0].0 + Duration::from_millis(60))
        );
        assert_eq!(
            output.attestations.last().unwrap().1.get_statement().epoch,
            Epoch(1)
        );
    }
}

#[test]
fn r11_replica_that_receives_the_change_before_the_block_sends_gateways_its_closing() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 6 || matches!(message, PeerMessage::EpochChange(_))
    });
    cluster.decide_command(create_rotation(0));
    cluster.run_millis(1000);
    assert_eq!(cluster.outputs[6].closing_epochs, [Epoch(1)]);

    cluster.remove_filter();
    cluster.wait_until_attesting(&[6]);
    for output in &cluster.outputs {
        assert_eq!(output.closing_epochs, [Epoch(1)]);
    }
}

#[test]
fn r11_receipt_delay_starts_after_five_closings_even_across_a_restart() {
    let mut cluster = ReplicaCluster::start();
    // Each replica has its own closing and those of three peers.
    cluster.filter = Box::new(|sender, receiver, message| {
        !matches!(message, PeerMessage::Closing(..)) || (receiver + 7 - sender) % 7 <= 3
    });
    let request = qlease_registry::Request::Submit(cluster.sign_command(create_rotation(0)));
    let id = cluster.send_request(&ALL, request.clone());
    cluster.wait_until(|cluster| cluster.list_responses(id).count() == 7);
    let committed_at = cluster.get_time();
    cluster.run_millis(2000);
    assert_eq!(cluster.list_receipt_times(id), []);

    cluster.start_nodes(&ALL);
    let id = cluster.send_request(&ALL, request);
    cluster.run_millis(2000);
    assert_eq!(
        (
            cluster.bundle.epoch,
            cluster.list_attestations(0, committed_at)
        ),
        (Epoch(0), vec![])
    );
    cluster.remove_filter();
    cluster.wait_until(|cluster| cluster.bundle.epoch == Epoch(1));
    assert!(
        cluster.wait_until(|cluster| !cluster.list_receipt_times(id).is_empty())
            >= Duration::from_millis(700)
    );
}

#[test]
fn r11_replicas_that_missed_three_epochs_recover_with_an_old_or_empty_disk() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[5, 6]);
    for version in 0..3 {
        cluster.decide_command(create_rotation(version));
    }
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    let restarted_at = cluster.get_time();
    cluster.start_nodes(&[5, 6]);
    cluster.wait_until_attesting(&[5, 6]);
    for index in [5, 6] {
        assert_eq!(
            cluster.list_attestations(index, restarted_at)[0]
                .get_statement()
                .epoch,
            Epoch(3)
        );
    }
}

#[test]
fn r11_replaced_replica_closes_its_epoch_and_its_successor_joins() {
    let mut cluster = ReplicaCluster::start();
    let [identity_key, attestation_key] =
        [1, 2].map(|byte| SigningKey::from_seed(SignatureSuite::default(), [byte; 32]));
    let keys = ReplicaKeys {
        identity_key: identity_key.get_public_key().clone(),
        attestation_key: attestation_key.get_public_key().clone(),
    };
    // Two replicas withhold their closings, so the quorum needs that of the replaced one.
    cluster.filter = Box::new(withhold_two_closings);
    cluster.decide_command(Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ReplaceReplica {
            replica_id: ReplicaId(6),
            keys,
        },
    });
    assert!(
        cluster
            .get_status(6)
            .attestation_stop_reason
            .unwrap()
            .contains("identity key is not in the trust bundle")
    );

    let replica = &mut cluster.replicas[6];
    replica.options.identity_key = identity_key;
    replica.options.trust_bundle = cluster.bundle.clone();
    replica.key_store = MemoryKeyStore::new(attestation_key);
    replica.disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.wait_until_attesting(&[6]);
    cluster.kill_nodes(&[0, 1]);
    cluster.decide_command(create_revocation(0));
}

#[test]
fn r11_replica_that_crosses_the_change_by_snapshot_supplies_the_fifth_closing() {
    for loses_disk in [false, true] {
        let mut cluster = ReplicaCluster::with_options(|options| options.retained_block_count = 1);
        cluster.kill_nodes(&[6]);
        cluster.decide_command(create_revocation(0));
        cluster.filter = Box::new(withhold_two_closings);
        cluster.submit_command(&ALL, create_rotation(0));
        cluster.run_millis(1000);
        assert!(cluster.get_status(3).attestation_stop_reason.is_some());
        if loses_disk {
            cluster.replicas[6].disk.contents = MemoryStorage::default();
        }
        cluster.start_nodes(&[6]);
        cluster.wait_until_attesting(&ALL);
    }
}

#[test]
fn r11_replaced_replica_reports_its_replacement_without_a_quorum_of_closings() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 6
            || !matches!(
                message,
                PeerMessage::Closing(..) | PeerMessage::EpochChange(_)
            )
    });
    cluster.decide_command(Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ReplaceReplica {
            replica_id: ReplicaId(6),
            keys: qlease_fixtures::TestCluster::new(2)
                .bundle
                .replicas
                .remove(0),
        },
    });
    let reason = cluster.get_status(6).attestation_stop_reason.unwrap();
    assert!(
        reason.contains("identity key is not in the trust bundle"),
        "{reason}"
    );
}
