//! P1: all replicas lose power together, at each file operation of votes, commits and checkpoints.

use std::cell::RefCell;
use std::rc::Rc;

use qlease_consensus::Message;
use qlease_core::Height;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{Request, Response};
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Storage, Table};

use super::create_enrolment;

/// With this many blocks, every replica finishes a checkpoint and starts a second audit segment.
const BLOCK_COUNT: u32 = 12;

/// Submits one decision for each block until a quorum is lost, then restarts all replicas and checks
/// that every result that any of them reported is unchanged. Returns whether a replica lost power.
fn check_power_loss(first_operation_count: usize) -> bool {
    let mut cluster = ReplicaCluster::start();
    for index in ALL {
        let operation_count = first_operation_count + index;
        cluster.replicas[index].schedule_power_loss(operation_count, operation_count as u64);
    }
    let reported_heights = Rc::new(RefCell::new([Height(0); ALL.len()]));
    let heights = reported_heights.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        if let PeerMessage::Heartbeat(heartbeat) = message {
            heights.borrow_mut()[sender] = heartbeat.height;
        }
        true
    });
    let mut reported = Vec::new();
    for robot_index in 1..=BLOCK_COUNT {
        // The first block is so large that its votes are synced before it.
        let entry_count = if robot_index == 1 { 6000 } else { 1 };
        let signed = cluster.sign_command(qlease_fixtures::create_site_enrolment(
            "north",
            vec![robot_index; entry_count],
        ));
        reported.push((
            cluster.send_request(&ALL, Request::Submit(signed.clone())),
            signed,
        ));
        cluster.run_millis(300);
    }
    cluster.run_millis(1000);
    let has_lost_power = cluster
        .replicas
        .iter()
        .any(|replica| replica.has_lost_power());
    let heights = *reported_heights.borrow();
    for replica in &cluster.replicas {
        replica
            .disk
            .contents
            .lose_power(first_operation_count as u64);
    }
    cluster.start_nodes(&ALL);
    for index in ALL {
        assert!(
            cluster.get_status(index).height >= heights[index],
            "replica {index}"
        );
    }
    cluster.wait_until_attesting(&ALL);

    let list_records = |cluster: &ReplicaCluster, id| {
        Vec::from_iter(
            cluster
                .list_responses(id)
                .filter_map(|(_, response)| match response {
                    Response::Receipt(receipt) => Some(receipt.record.clone()),
                    _ => None,
                }),
        )
    };
    let ids = reported
        .into_iter()
        .map(|(id, signed)| (id, cluster.send_request(&ALL, Request::Submit(signed))));
    for (first_id, second_id) in Vec::from_iter(ids) {
        cluster.wait_until(|cluster| list_records(cluster, second_id).len() == ALL.len());
        let mut records = [first_id, second_id]
            .map(|id| list_records(&cluster, id))
            .concat();
        records.dedup();
        assert_eq!(records.len(), 1);
    }
    for index in ALL {
        cluster.wait_until_tables_match(0, index);
        let files = cluster.replicas[index].disk.contents.read_files().unwrap();
        assert!(
            has_lost_power
                || !files.contains_key("commits-00000000.log")
                    && files.contains_key("audit-00000001.log")
        );
    }
    assert_eq!(
        cluster.read_table(0, Table::Audit).len(),
        BLOCK_COUNT as usize + 1
    );
    has_lost_power
}

#[test]
#[ignore = "takes over 10 s"]
fn p1_power_loss_at_every_file_operation_loses_no_reported_block() {
    let mut operation_counts = (0..).step_by(ALL.len());
    let last_count = operation_counts.find(|count| {
        println!("first_operation_count {count}");
        !check_power_loss(*count)
    });
    assert!(last_count > Some(8 * BLOCK_COUNT as usize));
}

#[test]
fn r6_a_heartbeat_counts_no_vote_record_that_a_power_loss_can_remove() {
    let mut cluster = ReplicaCluster::start();
    let last_progress = Rc::new(RefCell::new(None));
    let progress = last_progress.clone();
    // Without its peers' votes, a replica has no reason to wait for the block's record.
    cluster.filter = Box::new(move |sender, _, message| {
        if let (3, PeerMessage::Heartbeat(heartbeat)) = (sender, &*message) {
            progress.replace(Some(heartbeat.progress.progress));
        }
        !matches!(message, PeerMessage::Consensus(Message::Vote(_)))
    });
    let signed = cluster.sign_command(qlease_fixtures::create_site_enrolment(
        "north",
        vec![1; 6000],
    ));
    cluster.send_request(&ALL, Request::Submit(signed));
    let mut record_count = 0;
    for seed in 0..100 {
        cluster.run_millis(10);
        if let Some(progress) = last_progress.take() {
            let mut disk = cluster.replicas[3].disk.contents.copy_contents();
            disk.lose_power(seed);
            record_count = progress.vote_record_count;
            assert!(disk.read_vote_log().unwrap().records.len() as u64 >= record_count);
        }
    }
    assert!(record_count >= 2);
}

#[test]
#[ignore = "takes over 10 s"]
fn r6_power_loss_at_every_file_operation_of_a_snapshot_leaves_a_replica_that_rejoins() {
    let mut cluster = ReplicaCluster::start();
    (1..=3).for_each(|robot_index| cluster.decide_command(create_enrolment(robot_index)));
    for operation_count in 0.. {
        cluster.replicas[6].disk.contents = MemoryStorage::default();
        cluster.start_nodes(&[6]);
        cluster.replicas[6].schedule_power_loss(operation_count, operation_count as u64);
        cluster.wait_until(|cluster| {
            cluster.replicas[6].has_lost_power() || cluster.read_table(6, Table::Audit).len() == 4
        });
        let has_lost_power = cluster.replicas[6].has_lost_power();
        cluster.start_nodes(&[6]);
        cluster.wait_until_attesting(&[6]);
        cluster.wait_until_tables_match(0, 6);
        if !has_lost_power {
            return assert!(operation_count > 10);
        }
    }
}

#[test]
fn a_decision_is_stored_once_also_after_a_second_download_of_the_audit_log() {
    let mut cluster = ReplicaCluster::with_options(|options| options.retained_block_count = 5);
    let signed = cluster.sign_command(create_enrolment(1));
    let signature = borsh::to_vec(&signed.approvals).unwrap();
    let count_copies = |cluster: &ReplicaCluster| {
        let mut files = cluster.replicas[6].disk.contents.read_files().unwrap();
        files.retain(|name, _| !name.starts_with("votes."));
        let windows = files.values().flat_map(|bytes| bytes.windows(100));
        windows
            .filter(|window| **window == signature[1000..1100])
            .count()
    };
    cluster.send_request(&ALL, Request::Submit(signed));
    cluster.run_millis(1000);
    assert_eq!(count_copies(&cluster), 1);
    cluster.kill_nodes(&[6]);
    (2..10).for_each(|robot_index| cluster.decide_command(create_enrolment(robot_index)));
    cluster.start_nodes(&[6]);
    cluster.wait_until_tables_match(0, 6);
    assert_eq!(count_copies(&cluster), 1);
}
