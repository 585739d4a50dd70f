//! R6, R11: the key of a replaced replica has no part in another replica's recovery.

use std::cell::Cell;
use std::rc::Rc;

use qlease_core::{Epoch, Height, ReplicaId, ReplicaKeys, SignatureSuite, SigningKey};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{Command, ConfigurationChange, Response};
use qlease_replica::keys::{KeyStore, MemoryKeyStore};
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Table};

use super::create_enrolment;

/// Gives the ID `index` to a replica with new keys, and waits until that attests.
fn replace_replica(cluster: &mut ReplicaCluster, index: usize) {
    let [identity_key, attestation_key] = [100, 200]
        .map(|byte| SigningKey::from_seed(SignatureSuite::default(), [byte + index as u8; 32]));
    cluster.decide_command(Command::Configure {
        expected_version: cluster.bundle.epoch.0.into(),
        change: ConfigurationChange::ReplaceReplica {
            replica_id: ReplicaId(index as u8),
            keys: ReplicaKeys {
                identity_key: identity_key.get_public_key().clone(),
                attestation_key: attestation_key.get_public_key().clone(),
            },
        },
    });
    let replica = &mut cluster.replicas[index];
    replica.options.identity_key = identity_key;
    replica.options.trust_bundle = cluster.bundle.clone();
    replica.key_store = MemoryKeyStore::new(attestation_key);
    restart_with_empty_disk(cluster, index);
    cluster.wait_until_attesting(&[index]);
}

fn restart_with_empty_disk(cluster: &mut ReplicaCluster, index: usize) {
    cluster.replicas[index].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[index]);
}

/// Empties replica 5 and lets it reach only holders of first-epoch keys, which offer a false state.
/// Then requires that it recovers the true state from `cluster`.
fn check_false_state_is_refused(cluster: &mut ReplicaCluster, unreachable_indexes: &[usize]) {
    let mut fork = ReplicaCluster::start();
    fork.decide_command(create_enrolment(666));
    fork.kill_nodes(unreachable_indexes);
    std::mem::swap(&mut fork.replicas[5], &mut cluster.replicas[5]);
    restart_with_empty_disk(&mut fork, 5);
    fork.run_millis(4000);
    assert!(
        fork.read_table(5, Table::State).is_empty(),
        "replica 5 installed the false state"
    );

    std::mem::swap(&mut fork.replicas[5], &mut cluster.replicas[5]);
    cluster.start_nodes(&[5]);
    cluster.wait_until_tables_match(5, 2);
}

#[test]
fn r6_empty_disk_rejoins_after_all_peers_were_replaced() {
    let mut cluster = ReplicaCluster::start();
    (1..7).for_each(|index| replace_replica(&mut cluster, index));
    restart_with_empty_disk(&mut cluster, 0);
    cluster.wait_until_attesting(&[0]);
    cluster.wait_until_tables_match(0, 1);
}

#[test]
fn r6_empty_disk_does_not_trust_two_replaced_keys_again() {
    let mut cluster = ReplicaCluster::start();
    replace_replica(&mut cluster, 4);
    replace_replica(&mut cluster, 6);
    check_false_state_is_refused(&mut cluster, &[2, 3]);
}

#[test]
fn r6_replica_that_missed_a_replacement_refuses_a_snapshot_of_three_peers() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[5]);
    replace_replica(&mut cluster, 6);
    check_false_state_is_refused(&mut cluster, &[2, 3, 4]);
}

/// The successor detects a rollback only from an echo of its own mark.
#[test]
fn r6_huge_mark_of_a_replaced_key_is_not_echoed_to_its_successor() {
    for is_bundle_installed in [false, true] {
        let mut cluster = ReplicaCluster::start();
        cluster.filter = Box::new(|sender, _, message| {
            if let (6, PeerMessage::Heartbeat(heartbeat)) = (sender, message) {
                heartbeat.progress.progress.height = Height(u64::MAX);
            }
            true
        });
        cluster.run_millis(1000);
        cluster.remove_filter();
        if is_bundle_installed {
            cluster.kill_nodes(&[0]);
        }
        replace_replica(&mut cluster, 6);
        if is_bundle_installed {
            cluster.replicas[0].options.trust_bundle = cluster.bundle.clone();
            cluster.start_nodes(&[0]);
        }
        cluster.run_millis(1000);
        let echoed_height = Rc::new(Cell::new(None));
        let recorder = echoed_height.clone();
        cluster.filter = Box::new(move |sender, receiver, message| {
            if let (0, 6, PeerMessage::Heartbeat(heartbeat)) = (sender, receiver, message) {
                recorder.set(heartbeat.echo.map(|(_, mark)| mark.progress.height));
            }
            true
        });
        cluster.run_millis(1000);
        let expected = cluster.get_status(6).height.next();
        assert_eq!(
            echoed_height.get(),
            Some(expected),
            "is_bundle_installed: {is_bundle_installed}"
        );
    }
}

#[test]
fn r6_manifests_from_before_a_replacement_are_discarded() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 5 || !matches!(message, PeerMessage::Chunk(_) | PeerMessage::Segment(_))
    });
    restart_with_empty_disk(&mut cluster, 5);
    cluster.run_millis(1000);
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 5
            || !matches!(
                message,
                PeerMessage::Chunk(_) | PeerMessage::Segment(_) | PeerMessage::Manifest(_)
            )
    });
    replace_replica(&mut cluster, 6);
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 5 || !matches!(message, PeerMessage::Manifest(_))
    });
    cluster.run_millis(3000);
    assert!(cluster.read_table(5, Table::State).is_empty());
    cluster.remove_filter();
    cluster.wait_until_attesting(&[5]);
}

#[test]
fn r11_bundle_that_is_only_in_the_database_is_stored_with_the_keys_at_start() {
    let mut cluster = ReplicaCluster::start();
    replace_replica(&mut cluster, 6);
    let key = cluster.replicas[0]
        .key_store
        .find_key(&cluster.bundle, ReplicaId(0));
    cluster.replicas[0].key_store = MemoryKeyStore::new(key.unwrap());
    cluster.start_nodes(&[0]);
    assert_eq!(
        cluster.replicas[0].key_store.get_bundle().unwrap().epoch,
        Epoch(1)
    );
}

#[test]
fn r11_no_replica_accepts_a_replacement_with_a_key_of_an_earlier_epoch() {
    let mut cluster = ReplicaCluster::start();
    let first_keys = cluster.bundle.replicas.clone();
    replace_replica(&mut cluster, 3);
    cluster.run_millis(1000);
    let new_key = qlease_fixtures::create_key(77).get_public_key().clone();
    for (identity_key, attestation_key) in [
        (&first_keys[3].identity_key, &new_key),
        (&new_key, &first_keys[3].attestation_key),
        (&first_keys[0].attestation_key, &new_key),
    ] {
        let keys = ReplicaKeys {
            identity_key: identity_key.clone(),
            attestation_key: attestation_key.clone(),
        };
        let change = ConfigurationChange::ReplaceReplica {
            replica_id: ReplicaId(5),
            keys,
        };
        let id = cluster.submit_command(
            &ALL,
            Command::Configure {
                expected_version: 1,
                change,
            },
        );
        cluster.run_millis(1000);
        let refusals = cluster.list_responses(id).filter(|(_, response)| {
            matches!(response, Response::Unavailable(cause) if cause.contains("until epoch 0"))
        });
        assert_eq!(
            (refusals.count(), cluster.get_status(0).epoch),
            (ALL.len(), Epoch(1))
        );
    }
}
