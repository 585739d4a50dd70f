//! Catch-up and imports with one replica behind a link of limited capacity.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use qlease_core::ReplicaId;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_registry::{Request, SignedDecision};
use qlease_replica::LinkId;
use qlease_replica::message::{PeerMessage, Segment};
use qlease_replica::storage::{MemoryStorage, Storage, Table, Write};

use super::create_revocation;
use super::reconfiguration::create_rotation;

const SLOW: usize = 6;
const QUORUM: [usize; 5] = [0, 1, 2, 3, SLOW];
const SNAPSHOT_TABLES: [Table; 4] = [Table::State, Table::Decisions, Table::Chain, Table::Audit];

/// Rates in Mbit/s with round trips in milliseconds.
const LINKS: [(u64, u64); 5] = [(20, 0), (20, 70), (20, 200), (5, 0), (5, 200)];

fn sign_import(cluster: &mut ReplicaCluster, decision_count: u32) -> Vec<SignedDecision> {
    let batches = (1..=decision_count).map(|index| index * 10_000..(index + 1) * 10_000);
    Vec::from_iter(
        batches.map(|robots| cluster.sign_command(create_site_enrolment("south", robots))),
    )
}

/// Starts a cluster whose snapshot and audit log have 16 MB each, in records that nothing decodes.
fn create_cluster_with_history() -> ReplicaCluster {
    let mut cluster = ReplicaCluster::start();
    let records = (0..4000).flat_map(|index: u32| {
        let key = [&[0; 16][..], &index.to_be_bytes()].concat();
        [Table::Decisions, Table::Audit].map(|table| Write::Put(table, key.clone(), vec![7; 4000]))
    });
    for replica in &mut cluster.replicas {
        replica
            .disk
            .contents
            .commit(records.clone().collect())
            .unwrap();
    }
    cluster
}

fn measure_tables(cluster: &ReplicaCluster, index: usize, tables: &[Table]) -> usize {
    let (view, mut size) = (
        cluster.replicas[index].disk.contents.open_view().unwrap(),
        0,
    );
    for table in tables {
        view.scan(*table, &[], &mut |key, value| {
            size += key.len() + value.len();
            ControlFlow::Continue(())
        })
        .unwrap();
    }
    size
}

fn restart_with_empty_disk(cluster: &mut ReplicaCluster, (rate, round_trip_ms): (u64, u64)) {
    cluster.replicas[SLOW].disk.contents = MemoryStorage::default();
    cluster.limit_link(SLOW, rate, round_trip_ms);
    cluster.start_nodes(&[SLOW]);
}

/// Calls `on_step` four times a second until [`SLOW`] has `size` bytes in `tables`, and returns the
/// seconds that this took.
fn wait_for_size(
    cluster: &mut ReplicaCluster,
    tables: &[Table],
    size: usize,
    mut on_step: impl FnMut(&mut ReplicaCluster),
) -> f64 {
    let step_count = (0..600).position(|_| {
        on_step(cluster);
        cluster.run_millis(250);
        measure_tables(cluster, SLOW, tables) >= size
    });
    (step_count.expect("the transfer ends within 150 s") + 1) as f64 / 4.0
}

/// Asserts the limits for a catch-up of `size` bytes that took `seconds`.
#[track_caller]
fn assert_efficient(cluster: &ReplicaCluster, size: usize, seconds: f64) {
    let link = cluster.get_link(SLOW);
    let byte_ratio = link.received_byte_count as f64 / size as f64;
    let utilization = size as f64 * 8e-6 / seconds / link.megabits_per_second as f64;
    println!(
        "{size} bytes in {seconds} s: ratio {byte_ratio:.2}, utilization {utilization:.2}, {link:?}"
    );
    // On this link, sequential round trips take a third of a transfer of this size.
    let utilization_min = if (link.megabits_per_second, link.one_way_delay.as_millis()) == (20, 100)
    {
        0.6
    } else {
        0.7
    };
    assert!(byte_ratio <= 1.2 && utilization >= utilization_min);
    assert!(link.queue_delay_max < Duration::from_millis(300) + 2 * link.one_way_delay);
}

#[test]
#[ignore = "takes over 10 s"]
fn snapshot_and_audit_log_fill_the_link_once_and_leave_its_queue_short() {
    let mut cluster = create_cluster_with_history();
    let size = measure_tables(&cluster, 0, &SNAPSHOT_TABLES);
    for link in LINKS {
        restart_with_empty_disk(&mut cluster, link);
        let seconds = wait_for_size(&mut cluster, &SNAPSHOT_TABLES, size, |_| ());
        assert_efficient(&cluster, size, seconds);
        cluster.wait_until_tables_match(0, SLOW);
    }
}

#[test]
fn snapshot_and_audit_log_resume_after_a_restart_and_an_outage() {
    let mut cluster = create_cluster_with_history();
    let size = measure_tables(&cluster, 0, &SNAPSHOT_TABLES);
    for (table, is_restart) in [
        (Table::Decisions, true),
        (Table::Decisions, false),
        (Table::Audit, true),
        (Table::Audit, false),
    ] {
        restart_with_empty_disk(&mut cluster, LINKS[0]);
        let mut seconds = wait_for_size(&mut cluster, &[table], 10_000_000, |_| ());
        cluster.filter = Box::new(|sender, receiver, _| sender != SLOW && receiver != SLOW);
        // A new snapshot would differ from the interrupted one.
        cluster.decide_command(create_revocation(0));
        cluster.run_millis(20_000);
        if is_restart {
            cluster.start_nodes(&[SLOW]);
        }
        cluster.remove_filter();
        let final_size = measure_tables(&cluster, 0, &SNAPSHOT_TABLES);
        seconds += wait_for_size(&mut cluster, &SNAPSHOT_TABLES, final_size, |_| ());
        assert_efficient(&cluster, size, seconds);
        cluster.wait_until_tables_match(0, SLOW);
    }
}

/// Commits an import without [`SLOW`], and returns the size of the blocks that it lacks.
fn commit_missed_import(cluster: &mut ReplicaCluster) -> usize {
    cluster.run_millis(1000);
    cluster.kill_nodes(&[SLOW]);
    // Repeated enrolments are rejected, which costs little time and as much space.
    for _ in 0..30 {
        cluster.decide_command(create_site_enrolment("south", [0; 10_000]));
    }
    measure_blocks(cluster, 0) - measure_blocks(cluster, SLOW)
}

/// Returns the size of the stored blocks together with the decisions that they refer to.
fn measure_blocks(cluster: &ReplicaCluster, index: usize) -> usize {
    let view = cluster.replicas[index].disk.contents.open_view().unwrap();
    let (mut height, mut size) = (qlease_core::Height(0), 0);
    while let [committed, ..] = &qlease_replica::read_blocks(&*view, height).unwrap()[..] {
        size += borsh::object_length(committed).unwrap();
        height = committed.block.height.next();
    }
    size
}

fn sync_blocks(
    cluster: &mut ReplicaCluster,
    (rate, round_trip_ms): (u64, u64),
    on_step: impl FnMut(&mut ReplicaCluster),
) -> f64 {
    cluster.limit_link(SLOW, rate, round_trip_ms);
    cluster.start_nodes(&[SLOW]);
    let final_size = measure_tables(cluster, 3, &[Table::Blocks]);
    wait_for_size(cluster, &[Table::Blocks], final_size, on_step)
}

#[test]
#[ignore = "takes over 10 s"]
fn block_sync_fills_the_link_once_and_leaves_its_queue_short() {
    for link in LINKS {
        let mut cluster = ReplicaCluster::start();
        let size = commit_missed_import(&mut cluster);
        let seconds = sync_blocks(&mut cluster, link, |_| ());
        assert_efficient(&cluster, size, seconds);
    }
}

/// Makes `sources` send only one byte of their newest response at each call of the result.
fn trickle_segments(
    cluster: &mut ReplicaCluster,
    sources: [usize; 2],
) -> impl FnMut(&mut ReplicaCluster) + use<> {
    let first_segments = Rc::new(RefCell::new([None, None]));
    let captured = first_segments.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let (Some(index), PeerMessage::Segment(segment)) =
            (sources.iter().position(|source| *source == sender), message)
        else {
            return true;
        };
        if segment.offset == 0 {
            captured.borrow_mut()[index] = Some(segment.clone());
        }
        false
    });
    move |cluster| {
        for (index, source) in sources.into_iter().enumerate() {
            let next = first_segments.borrow_mut()[index]
                .as_mut()
                .map(|segment: &mut Segment| {
                    segment.offset += 1;
                    Segment {
                        offset: segment.offset - 1,
                        bytes: vec![segment.bytes.remove(0)],
                        ..*segment
                    }
                });
            if let Some(segment) = next {
                cluster.deliver_message(
                    SLOW,
                    LinkId::Replica(ReplicaId(source as u8)),
                    &PeerMessage::Segment(segment),
                );
            }
        }
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn two_sources_that_send_four_bytes_a_second_do_not_slow_catch_up() {
    let mut cluster = create_cluster_with_history();
    let size = measure_tables(&cluster, 3, &SNAPSHOT_TABLES);
    let send_bytes = trickle_segments(&mut cluster, [0, 1]);
    restart_with_empty_disk(&mut cluster, LINKS[0]);
    let seconds = wait_for_size(&mut cluster, &SNAPSHOT_TABLES, size, send_bytes);
    assert_efficient(&cluster, size, seconds);

    let mut cluster = ReplicaCluster::start();
    let size = commit_missed_import(&mut cluster);
    let send_bytes = trickle_segments(&mut cluster, [0, 1]);
    let seconds = sync_blocks(&mut cluster, LINKS[0], send_bytes);
    assert_efficient(&cluster, size, seconds);
}

#[test]
fn invalid_segments_are_reported_and_change_no_state() {
    type Alteration = fn(&mut Segment);
    let alterations: [(Alteration, bool); 4] = [
        (|segment| segment.size = u32::MAX, true),
        (|segment| segment.bytes.resize(2 << 20, 0), true),
        (|segment| segment.bytes.fill(0xff), true),
        // The chunk still decodes, and only its hash is wrong.
        (
            |segment| {
                if let [.., 7, 7, 7, last @ 7] = &mut segment.bytes[..] {
                    *last = 8;
                }
            },
            false,
        ),
    ];
    let mut cluster = create_cluster_with_history();
    let size = measure_tables(&cluster, 3, &SNAPSHOT_TABLES);
    for (alter_segment, is_reported) in alterations {
        cluster.filter = Box::new(move |sender, _, message| {
            if let (0 | 1, PeerMessage::Segment(segment)) = (sender, message) {
                alter_segment(segment);
            }
            true
        });
        restart_with_empty_disk(&mut cluster, (1000, 0));
        let seconds = wait_for_size(&mut cluster, &SNAPSHOT_TABLES, size, |_| ());
        assert!(seconds <= 3.0, "{seconds} s");
        cluster.wait_until_tables_match(3, SLOW);
        assert_eq!(
            cluster.get_status(SLOW).evidence.len(),
            2 * usize::from(is_reported)
        );
    }
}

/// Uploads an import to [`SLOW`] at 20 Mbit/s or not at all, with a revocation after every batch.
/// Returns the longest acknowledgement time of those, and the size of the import.
fn revoke_during_import(cluster: &mut ReplicaCluster, is_uploaded: bool) -> (Duration, usize) {
    let mut uploads = VecDeque::from(sign_import(cluster, 8));
    let size = borsh::object_length(&uploads).unwrap();
    for signed in &uploads {
        cluster.send_request(&ALL[..SLOW], Request::Submit(signed.clone()));
    }
    let mut revocations = Vec::new();
    while cluster.get_status(0).pending_decision_count > 0 {
        assert!(revocations.len() < 100, "the import does not end");
        revocations.push((
            cluster.get_time(),
            cluster.submit_command(&QUORUM, create_revocation(0)),
        ));
        cluster.run_millis(280);
        if let Some(signed) = uploads.pop_front().filter(|_| is_uploaded) {
            cluster.send_request(&[SLOW], Request::Submit(signed));
        }
    }
    cluster.run_millis(2000);
    let latencies = revocations.into_iter().map(|(start, id)| {
        let times = cluster.list_receipt_times(id);
        assert_eq!(times.len(), QUORUM.len());
        times
            .into_iter()
            .max()
            .unwrap()
            .saturating_duration_since(start)
    });
    let latency = latencies.max().unwrap();
    println!(
        "{latency:?} during an import of {size} bytes, {:?}",
        cluster.get_link(SLOW)
    );
    (latency, size)
}

#[test]
#[ignore = "takes over 10 s"]
fn r8_import_that_the_fifth_replica_receives_slowly_delays_no_revocation() {
    for (rate, is_uploaded, byte_ratio_max) in [(20, true, 0.2), (20, false, 1.3), (5, false, 1.5)]
    {
        let mut cluster = ReplicaCluster::start();
        cluster.kill_nodes(&[4, 5]);
        cluster.limit_link(SLOW, rate, 0);
        let (latency, size) = revoke_during_import(&mut cluster, is_uploaded);
        assert!(latency < Duration::from_millis(1500));
        assert!(cluster.get_link(SLOW).received_byte_count as f64 <= size as f64 * byte_ratio_max);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn r8_replicas_that_announce_an_import_and_do_not_vote_block_no_revocation() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|sender, _, message| {
        QUORUM.contains(&sender)
            || matches!(
                message,
                PeerMessage::Heartbeat(_) | PeerMessage::BulkDecisions(_)
            )
    });
    cluster.limit_link(SLOW, 5, 0);
    assert!(revoke_during_import(&mut cluster, false).0 < Duration::from_secs(3));
}

#[test]
fn bulk_decision_that_no_peer_fetches_still_commits() {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::BulkDecisions(_)));
    let signed = sign_import(&mut cluster, 1).remove(0);
    let id = cluster.send_request(&[0, 1, 2], Request::Submit(signed));
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 3);
}

#[test]
fn r11_replica_that_missed_many_epochs_receives_each_change_about_once() {
    const EPOCH_COUNT: u64 = 40;
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[SLOW]);
    for expected_version in 0..EPOCH_COUNT {
        cluster.run_millis(300);
        cluster.decide_command(create_rotation(expected_version));
    }
    assert_eq!(u64::from(cluster.bundle.epoch.0), EPOCH_COUNT);
    let change_count = Rc::new(Cell::new(0));
    let counter = change_count.clone();
    cluster.filter = Box::new(move |_, _, message| {
        counter.update(|count| count + u64::from(matches!(message, PeerMessage::EpochChange(_))));
        true
    });
    cluster.limit_link(SLOW, 5, 0);
    cluster.start_nodes(&[SLOW]);
    cluster.wait_until_attesting(&[SLOW]);
    assert!(
        change_count.get() <= EPOCH_COUNT * 6 / 5,
        "{change_count:?}"
    );
}
