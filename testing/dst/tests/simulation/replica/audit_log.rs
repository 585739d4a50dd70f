//! A replica is recovering until it holds the whole audit log, and repairs that log from its peers.

use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{Query, Request, Response, encode_log_key};
use qlease_replica::message::{AUDIT_ENTRIES_FLAG, PeerMessage};
use qlease_replica::storage::{MemoryStorage, Storage, Table, Write};

use super::create_enrolment;

const ENTRY_COUNT: u64 = 8;

fn create_cluster_with_log() -> ReplicaCluster {
    let mut cluster = ReplicaCluster::start();
    for robot_index in 1..ENTRY_COUNT as u32 {
        cluster.decide_command(create_enrolment(robot_index));
    }
    cluster.run_millis(1000);
    cluster
}

fn wait_until_recovered(cluster: &mut ReplicaCluster, indexes: &[usize]) {
    cluster.wait_until(|cluster| {
        indexes
            .iter()
            .all(|index| !cluster.get_status(*index).is_recovering)
    });
}

/// Flips one bit of the entry with `sequence` on the disk of the replica `index`, and restarts it.
fn damage_entry(cluster: &mut ReplicaCluster, index: usize, sequence: u64) {
    let view = cluster.replicas[index].disk.contents.open_view().unwrap();
    let value = &view
        .get(Table::Audit, &encode_log_key(sequence))
        .unwrap()
        .unwrap();
    let mut files = cluster.replicas[index].disk.contents.read_files().unwrap();
    let segments = files
        .iter_mut()
        .filter(|(name, _)| name.starts_with("audit-"));
    for (_, bytes) in segments {
        if let Some(offset) = bytes
            .windows(value.len())
            .position(|window| window == value)
        {
            bytes[offset + 50] ^= 1;
        }
    }
    cluster.replicas[index].disk.contents = MemoryStorage::from_files(&files).unwrap();
    cluster.start_nodes(&[index]);
}

#[test]
fn replica_attests_but_is_recovering_until_it_has_the_audit_log() {
    let mut cluster = create_cluster_with_log();
    cluster.filter = Box::new(
        |_, _, message| !matches!(message, PeerMessage::Chunk(chunk) if chunk.table == Table::Audit),
    );
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.wait_until_attesting(&[6]);
    cluster.run_millis(3000);
    let status = cluster.get_status(6);
    assert_eq!(
        (status.is_recovering, status.attestation_stop_reason),
        (true, None)
    );

    cluster.remove_filter();
    wait_until_recovered(&mut cluster, &[6]);
    assert_eq!(
        cluster.read_table(6, Table::Audit),
        cluster.read_table(0, Table::Audit)
    );
}

#[test]
fn missing_or_false_entry_of_a_complete_log_is_fetched_again() {
    for sequence in 1..ENTRY_COUNT {
        let mut cluster = create_cluster_with_log();
        let expected = cluster.read_table(0, Table::Audit);
        let key = encode_log_key(sequence).to_vec();
        let other_value = expected[&encode_log_key(sequence + 1)[..]].clone();
        let writes = [
            Write::Delete(Table::Audit, key.clone()),
            Write::Put(Table::Audit, key, other_value),
        ];
        for (index, write) in [5, 6].into_iter().zip(writes) {
            cluster.replicas[index]
                .disk
                .contents
                .commit(vec![write])
                .unwrap();
        }
        cluster.start_nodes(&[5, 6]);
        cluster.run_millis(1);
        wait_until_recovered(&mut cluster, &[5, 6]);
        for index in [5, 6] {
            assert!(
                cluster.read_table(index, Table::Audit) == expected,
                "sequence {sequence}"
            );
        }
    }
}

#[test]
fn damaged_entries_stop_no_replica_and_are_repaired() {
    let mut cluster = create_cluster_with_log();
    let expected = cluster.read_table(0, Table::Audit);
    for (index, sequence) in [1, 2, ENTRY_COUNT].into_iter().enumerate() {
        damage_entry(&mut cluster, index, sequence);
    }
    cluster.wait_until_attesting(&ALL);
    let query = Query::LogEntries {
        first_sequence: 1,
        last_sequence: ENTRY_COUNT,
    };
    let id = cluster.send_request(&ALL, Request::Query(query));
    let responses = cluster.list_responses(id);
    assert!(
        responses
            .filter(|(_, response)| matches!(response, Response::Answer(_)))
            .count()
            >= 4
    );
    wait_until_recovered(&mut cluster, &ALL);
    for index in ALL {
        assert!(
            cluster.read_table(index, Table::Audit) == expected,
            "replica {index}"
        );
    }
}

#[test]
fn replica_that_stays_behind_its_peers_is_recovering() {
    let mut cluster = create_cluster_with_log();
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 6
            || matches!(
                message,
                PeerMessage::Heartbeat(_) | PeerMessage::ClockReply { .. }
            )
    });
    let height = cluster.get_status(6).height;
    let id = cluster.submit_command(&ALL[..6], create_enrolment(99));
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 6);
    assert!(!cluster.get_status(6).is_recovering);
    cluster.run_millis(3000);
    assert!(cluster.get_status(6).is_recovering && cluster.get_status(6).height == height);
    cluster.remove_filter();
    wait_until_recovered(&mut cluster, &[6]);
}

#[test]
fn one_intact_copy_of_each_entry_repairs_all_replicas_despite_false_copies() {
    let mut cluster = create_cluster_with_log();
    let expected = cluster.read_table(0, Table::Audit);
    for index in ALL {
        for sequence in (1..ENTRY_COUNT).filter(|sequence| *sequence as usize % 5 + 2 != index) {
            damage_entry(&mut cluster, index, sequence);
        }
    }
    let other_value = expected[&encode_log_key(ENTRY_COUNT)[..]].clone();
    cluster.filter = Box::new(move |sender, _, message| {
        match (sender, message) {
            (0, PeerMessage::Chunk(chunk)) => chunk.records[0].1[50] ^= 1,
            (1, PeerMessage::Chunk(chunk)) => chunk.records[0].1.clone_from(&other_value),
            _ => {}
        }
        true
    });
    cluster.run_millis(1);
    wait_until_recovered(&mut cluster, &ALL);
    for index in ALL {
        assert!(
            cluster.read_table(index, Table::Audit) == expected,
            "replica {index}"
        );
    }
}

#[test]
fn empty_disk_gets_the_audit_log_from_a_single_peer_and_a_snapshot_repairs_damage_if_requests_for_entries_fail()
 {
    for drops_entry_requests in [false, true] {
        let mut cluster = create_cluster_with_log();
        cluster.filter = Box::new(move |sender, _, message| match message {
            PeerMessage::GetChunk { index } if drops_entry_requests => *index < AUDIT_ENTRIES_FLAG,
            PeerMessage::Manifest(manifest) if !drops_entry_requests => {
                sender == 0 || manifest.chunk_hashes.len() > 1
            }
            PeerMessage::Chunk(chunk) if !drops_entry_requests => {
                sender == 0 || chunk.table != Table::Audit
            }
            _ => true,
        });
        if drops_entry_requests {
            damage_entry(&mut cluster, 6, 2);
        } else {
            cluster.replicas[6].disk.contents = MemoryStorage::default();
            cluster.start_nodes(&[6]);
        }
        cluster.run_millis(1);
        wait_until_recovered(&mut cluster, &[6]);
        assert!(cluster.read_table(6, Table::Audit) == cluster.read_table(0, Table::Audit));
    }
}
