//! R6: restarts with a current, old, foreign or empty disk.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qlease_core::{Height, WallTime};
use qlease_dst::{ALL, PeerFilter, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_registry::{Query, Request, Response};
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Table};

use super::{create_enrolment, create_revocation};

fn commit_enrolments(cluster: &mut ReplicaCluster, count: u32) {
    for robot_index in 1..=count {
        let id = cluster.submit_command(&ALL, create_enrolment(robot_index));
        cluster.wait_until(|cluster| cluster.list_responses(id).count() >= 5);
    }
}

/// Waits until node 6 attests, and checks that it never attested an old header after `since`.
fn check_first_attestation_is_current(cluster: &mut ReplicaCluster, since: WallTime) {
    cluster.wait_until_attesting(&[6]);
    assert_eq!(
        cluster.list_attestations(6, since)[0]
            .get_statement()
            .header_hash,
        cluster.get_attested_header(3)
    );
}

/// Restarts node 6 with `storage`, and checks that status replies alone do not let it sign.
fn check_rejoining_needs_a_block(mut cluster: ReplicaCluster, storage: MemoryStorage) {
    let vote_count = Rc::new(Cell::new(0));
    let counter = vote_count.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let is_consensus = matches!(message, PeerMessage::Consensus(_));
        counter.update(|count| count + u32::from(is_consensus && sender == 6));
        !is_consensus
    });
    let restarted_at = cluster.get_time();
    cluster.replicas[6].disk.contents = storage;
    cluster.start_nodes(&[6]);
    cluster.wait_until(|cluster| cluster.get_status(6).height == cluster.get_status(0).height);
    cluster.run_millis(2000);
    assert_eq!(
        (cluster.list_attestations(6, restarted_at), vote_count.get()),
        (vec![], 0)
    );

    cluster.remove_filter();
    check_first_attestation_is_current(&mut cluster, restarted_at);
    cluster.wait_until_tables_match(0, 6);
    cluster.kill_nodes(&[1, 2]);
    cluster.decide_command(create_enrolment(77));
}

#[test]
fn r6_empty_disk_signs_nothing_before_its_nonce_commits() {
    check_rejoining_needs_a_block(ReplicaCluster::start(), MemoryStorage::default());
}

#[test]
fn r6_rolled_back_disk_is_detected() {
    let mut cluster = ReplicaCluster::start();
    let old_storage = cluster.replicas[6].disk.contents.copy_contents();
    cluster.decide_command(create_revocation(0));
    check_rejoining_needs_a_block(cluster, old_storage);
}

#[test]
fn r6_copy_of_another_replicas_disk_is_detected() {
    let cluster = ReplicaCluster::start();
    let foreign_storage = cluster.replicas[2].disk.contents.copy_contents();
    check_rejoining_needs_a_block(cluster, foreign_storage);
}

#[test]
fn r6_three_replies_do_not_end_recovery() {
    let mut cluster = ReplicaCluster::start();
    let restarted_at = cluster.get_time();
    cluster.kill_nodes(&ALL);
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.run_millis(2000);
    assert!(cluster.get_status(0).is_recovering);
    assert_eq!(cluster.list_attestations(0, restarted_at), []);
    let id = cluster.send_request(&[0], Request::Query(Query::LogHead));
    assert!(matches!(
        cluster.list_responses(id).next(),
        Some((_, Response::Unavailable(_)))
    ));

    cluster.start_nodes(&[4]);
    assert!(cluster.wait_until_attesting(&[0, 1, 2, 3, 4]) < Duration::from_millis(100));
}

#[test]
fn r6_three_empty_disks_never_form_a_quorum() {
    const ERASED: [usize; 3] = [4, 5, 6];
    for restarted in [&ERASED[..], &ALL] {
        let mut cluster = ReplicaCluster::start();
        cluster.wait_until_tables_match(0, 6);
        let (erased_at, height) = (cluster.get_time(), cluster.get_status(0).height);
        let [.., intact_storage] =
            ERASED.map(|index| std::mem::take(&mut cluster.replicas[index].disk.contents));
        cluster.start_nodes(restarted);
        let id = cluster.submit_command(&ALL, create_enrolment(1));
        cluster.run_millis(60_000);
        assert_eq!(cluster.list_receipt_times(id), []);
        assert_eq!(cluster.get_status(0).height, height);
        for index in ERASED {
            assert!(cluster.get_status(index).is_recovering);
            assert_eq!(cluster.list_attestations(index, erased_at), []);
        }

        // With two empty disks, the same cluster recovers.
        cluster.replicas[6].disk.contents = intact_storage;
        cluster.start_nodes(&[6]);
        cluster.wait_until_attesting(&ALL);
    }
}

#[test]
fn restart_of_all_at_any_point_of_a_height_loses_nothing() {
    let mut cluster = ReplicaCluster::start();
    for delay_ms in 0..12 {
        let request = Request::Submit(cluster.sign_command(create_enrolment(1 + delay_ms as u32)));
        cluster.send_request(&ALL, request.clone());
        cluster.run_millis(delay_ms);
        cluster.start_nodes(&ALL);
        let id = cluster.send_request(&ALL, request);
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
        assert_eq!(cluster.get_status(0).evidence, []);
    }
    assert_eq!(cluster.read_table(6, Table::Results).len(), 13);
    cluster.wait_until_tables_match(0, 6);
}

#[test]
fn r6_false_heights_marks_and_blocks_do_not_stall_recovery() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[6]);
    commit_enrolments(&mut cluster, 100);
    cluster.filter = Box::new(|sender, receiver, message| {
        match message {
            // The Byzantine replicas answer with whole messages, which this filter can alter.
            PeerMessage::OpenTransfer { .. } if receiver < 2 => return false,
            _ if sender > 1 || receiver != 6 => {}
            PeerMessage::Heartbeat(heartbeat) => {
                heartbeat.height = Height(u64::MAX);
                heartbeat
                    .echo
                    .iter_mut()
                    .for_each(|(_, mark)| mark.progress.height = Height(u64::MAX));
            }
            PeerMessage::Blocks(blocks) => blocks[0].block.payload.push(0),
            _ => {}
        }
        true
    });
    cluster.run_millis(100);
    let (restarted_at, height) = (cluster.get_time(), cluster.get_status(3).height);
    cluster.start_nodes(&[6]);
    check_first_attestation_is_current(&mut cluster, restarted_at);
    assert!(cluster.get_time() < restarted_at + Duration::from_millis(300));
    let status = cluster.get_status(6);
    assert_eq!(
        status.height, height,
        "an intact disk needs no recovery block"
    );
    assert_eq!(status.evidence[0].kind, "invalid_block");
}

#[test]
fn pruned_blocks_are_replaced_by_a_snapshot_that_two_byzantine_replicas_cannot_falsify() {
    for corrupts_manifest in [false, true] {
        let mut cluster = ReplicaCluster::with_options(|options| options.retained_block_count = 5);
        cluster.kill_nodes(&[6]);
        cluster.decide_command(create_site_enrolment("north", 100..10_100));
        commit_enrolments(&mut cluster, 10);
        assert_eq!(cluster.read_table(3, Table::Blocks).len(), 5);
        cluster.filter = Box::new(move |sender, receiver, message| {
            match message {
                PeerMessage::OpenTransfer { .. } if receiver < 2 => return false,
                PeerMessage::Manifest(manifest) if sender < 2 && corrupts_manifest => {
                    manifest.chunk_hashes.truncate(1)
                }
                PeerMessage::Chunk(chunk) if sender < 2 => drop(chunk.records.pop()),
                _ => {}
            }
            true
        });
        let restarted_at = cluster.get_time();
        cluster.start_nodes(&[6]);
        check_first_attestation_is_current(&mut cluster, restarted_at);
        cluster.run_millis(1500);
        cluster.wait_until_tables_match(3, 6);
    }
}

#[test]
fn replica_behind_the_pruned_log_restores_a_lost_quorum() {
    let mut cluster = ReplicaCluster::with_options(|options| options.retained_block_count = 2);
    cluster.kill_nodes(&[6]);
    commit_enrolments(&mut cluster, 5);
    cluster.run_millis(100);
    cluster.kill_nodes(&[4, 5]);
    cluster.start_nodes(&[6]);
    cluster.wait_until_attesting(&[6]);
    cluster.decide_command(create_revocation(0));
}

#[test]
fn crash_during_a_snapshot_transfer_only_restarts_it() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(
        |_, _, message| !matches!(message, PeerMessage::Chunk(chunk) if chunk.table == Table::Results),
    );
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.wait_until(|cluster| !cluster.read_table(6, Table::Chain).is_empty());
    cluster.start_nodes(&[6]);
    cluster.remove_filter();
    cluster.wait_until_attesting(&[6]);
    cluster.wait_until_tables_match(0, 6);
}

#[test]
fn peer_that_serves_one_block_at_a_time_does_not_slow_catch_up() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[6]);
    commit_enrolments(&mut cluster, 100);
    cluster.run_millis(100);
    cluster.filter = Box::new(|sender, receiver, message| {
        if let (0 | 1, PeerMessage::Blocks(blocks)) = (sender, &mut *message) {
            blocks.truncate(1);
        }
        receiver > 1 || !matches!(message, PeerMessage::OpenTransfer { .. })
    });
    cluster.start_nodes(&[6]);
    let duration = cluster.wait_until_attesting(&[6]);
    assert!(duration < Duration::from_millis(100), "{duration:?}");
}

#[test]
fn two_byzantine_replicas_and_an_empty_replica_do_not_make_a_current_replica_request_a_snapshot() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|sender, _, message| {
        match (sender, message) {
            (0 | 1, PeerMessage::Heartbeat(heartbeat)) => {
                heartbeat.height = Height(1_000_000);
                heartbeat.first_block_height = Height(990_000);
            }
            (2..=5, PeerMessage::Heartbeat(heartbeat)) => {
                assert_eq!(heartbeat.snapshot_request, None)
            }
            (_, PeerMessage::Chunk(_) | PeerMessage::Segment(_)) => return false,
            _ => {}
        }
        true
    });
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.run_millis(4000);
    cluster.wait_until_attesting(&[2, 3, 4, 5]);
}

#[test]
fn replica_that_repeatedly_loses_its_disk_recovers_equally_fast_each_time() {
    for is_disk_empty in [false, true] {
        let mut cluster = ReplicaCluster::start();
        let storage = if is_disk_empty {
            MemoryStorage::default()
        } else {
            cluster.replicas[6].disk.contents.copy_contents()
        };
        cluster.decide_command(create_site_enrolment("north", 100..10_100));
        commit_enrolments(&mut cluster, 30);
        let durations = Vec::from_iter((0..6).map(|_| {
            cluster.run_millis(2000);
            cluster.replicas[6].disk.contents = storage.copy_contents();
            cluster.start_nodes(&[6]);
            cluster.wait_until(|cluster| !cluster.get_status(6).is_recovering)
        }));
        let duration_max = durations[0] + Duration::from_millis(300);
        assert!(
            durations.iter().all(|duration| *duration <= duration_max),
            "{durations:?}"
        );
    }
}

#[test]
fn replica_that_crashes_in_ten_downloads_catches_up_less_than_a_second_later() {
    let [undisturbed, repeated] = [0, 10].map(|crash_count| {
        let mut cluster = ReplicaCluster::start();
        cluster.run_millis(1000);
        cluster.kill_nodes(&[6]);
        cluster.decide_command(create_site_enrolment("north", 100..10_100));
        commit_enrolments(&mut cluster, 30);
        cluster.limit_link(6, 5, 40);
        cluster.start_nodes(&[6]);
        for _ in 0..crash_count {
            cluster.run_millis(1000);
            assert!(cluster.get_status(6).is_recovering);
            cluster.start_nodes(&[6]);
        }
        cluster.wait_until(|cluster| !cluster.get_status(6).is_recovering)
    });
    assert!(
        repeated < undisturbed + Duration::from_secs(1),
        "{repeated:?} instead of {undisturbed:?}"
    );
}

#[test]
fn block_that_was_lost_many_times_is_fetched_without_delay() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, receiver, message| {
        receiver != 6 || !matches!(message, PeerMessage::Consensus(_) | PeerMessage::Blocks(_))
    });
    cluster.decide_command(create_revocation(0));
    cluster.run_millis(3000);
    assert!(cluster.get_status(6).height < cluster.get_status(0).height);
    cluster.remove_filter();
    let duration =
        cluster.wait_until(|cluster| cluster.get_status(6).height == cluster.get_status(0).height);
    // The longest timeout of a request.
    assert!(duration <= Duration::from_millis(2100), "{duration:?}");
}

/// Replica 6 receives what it would if 0 and 1 were correct, and 2 and 3 had crashed. That is why it
/// cannot rejoin then (`journal/bugs/empty-replica-cannot-rejoin-beside-two-faulty.md`).
#[test]
fn r6_empty_disk_attests_nothing_although_four_peers_agree_on_a_state_without_a_revocation() {
    let mut cluster = ReplicaCluster::start();
    cluster.run_millis(1000);
    let stale_header = cluster.get_attested_header(4);
    let [first_copy, second_copy] =
        [0, 1].map(|index| cluster.replicas[index].disk.contents.copy_contents());
    let isolate_nodes = |indexes: [usize; 2]| -> PeerFilter {
        Box::new(move |sender, receiver, _| {
            indexes.contains(&sender) == indexes.contains(&receiver)
        })
    };
    cluster.filter = isolate_nodes([4, 5]);
    cluster.decide_command(create_revocation(0));

    // The Byzantine replicas 0 and 1 return to their earlier state.
    cluster.filter = isolate_nodes([2, 3]);
    cluster.kill_nodes(&[0, 1, 6]);
    cluster.run_millis(10);
    for (index, storage) in [
        (0, first_copy),
        (1, second_copy),
        (6, MemoryStorage::default()),
    ] {
        cluster.replicas[index].disk.contents = storage;
    }
    let restarted_at = cluster.get_time();
    cluster.start_nodes(&[0, 1, 6]);
    cluster.run_millis(60_000);
    assert_eq!(cluster.get_attested_header(4), stale_header);
    for index in [0, 1, 5, 6] {
        assert_eq!(
            cluster.get_status(index).height,
            cluster.get_status(4).height
        );
    }
    assert_eq!(cluster.list_attestations(6, restarted_at), []);
}

/// The documented target for a replica with an empty disk is 60 s.
#[test]
#[should_panic(expected = "known bug empty-replica-cannot-rejoin-beside-two-faulty")]
fn r6_empty_disk_rejoins_although_two_replicas_withhold_their_votes() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter =
        Box::new(|sender, _, message| sender > 1 || !matches!(message, PeerMessage::Consensus(_)));
    cluster.decide_command(create_enrolment(1));
    let restarted_at = cluster.get_time();
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.run_millis(60_000);
    assert!(
        !cluster.list_attestations(6, restarted_at).is_empty(),
        "known bug empty-replica-cannot-rejoin-beside-two-faulty: replica 6 attests nothing"
    );
}
