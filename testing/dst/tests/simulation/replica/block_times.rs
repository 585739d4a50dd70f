//! R13: the times of blocks, with lying proposers and wrong clocks.

use std::time::Duration;

use qlease_core::WallTime;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{BlockTime, Response};

use super::create_enrolment;
use super::overload::rewrite_payloads;

const HOUR: Duration = Duration::from_hours(1);

/// Commits an enrolment. Returns its block's time, and the true times of submission and commit.
fn commit_enrolment(cluster: &mut ReplicaCluster, index: u32) -> (BlockTime, WallTime, WallTime) {
    let submitted_at = cluster.get_time();
    let id = cluster.submit_command(&ALL, create_enrolment(1000 + index));
    let find_time = |cluster: &ReplicaCluster| {
        cluster
            .list_responses(id)
            .find_map(|(_, response)| match response {
                Response::Committed(record) => record.time,
                _ => None,
            })
    };
    cluster.wait_until(|cluster| find_time(cluster).is_some());
    (
        find_time(cluster).unwrap(),
        submitted_at,
        cluster.get_time(),
    )
}

#[test]
fn r13_proposer_cannot_misdate_a_block_or_omit_its_time() {
    let changes: [fn(WallTime) -> Option<WallTime>; 4] = [
        |time| Some(time - Duration::from_millis(1100)),
        |time| Some(time + Duration::from_millis(1100)),
        |_| Some(WallTime::MAX),
        |_| None,
    ];
    for change_time in changes {
        let mut cluster = ReplicaCluster::start();
        cluster.run_millis(2000);
        rewrite_payloads(&mut cluster, move |_, payload| {
            payload.clock_reading = payload.clock_reading.and_then(change_time);
        });
        let (time, submitted_at, committed_at) = commit_enrolment(&mut cluster, 0);
        assert!((submitted_at..=committed_at).contains(&time.clock_reading));
        assert_eq!(time.log_time, time.clock_reading);
    }
}

#[test]
fn r13_three_wrong_clocks_neither_stall_nor_misdate_blocks() {
    for delay_ms in [0, 3000] {
        let mut cluster = ReplicaCluster::start();
        let proposer = usize::from(cluster.get_status(6).proposer.unwrap().0);
        for index in proposer..proposer + 3 {
            cluster.set_clock_offset(index % 7, HOUR);
        }
        cluster.run_millis(delay_ms);
        let (time, submitted_at, committed_at) = commit_enrolment(&mut cluster, 0);
        assert!(time.log_time + Duration::from_millis(50) >= submitted_at);
        assert!(time.log_time <= committed_at);
        assert!(committed_at < submitted_at + Duration::from_secs(1));
    }
}

#[test]
fn r13_blocks_commit_although_no_two_replicas_agree_on_the_time() {
    let mut cluster = ReplicaCluster::start();
    // Without replies to its probes, each replica has only its own clock.
    cluster.filter = Box::new(|_, _, message| {
        !matches!(
            message,
            qlease_replica::message::PeerMessage::ClockReply { .. }
        )
    });
    for index in ALL {
        cluster.set_clock_offset(index, HOUR * index as u32);
    }
    let (time, _, committed_at) = commit_enrolment(&mut cluster, 0);
    assert!(time.log_time <= committed_at + HOUR * 2);
}

#[test]
fn r13_log_time_does_not_decrease_when_all_clocks_step_back() {
    let mut cluster = ReplicaCluster::start();
    ALL.into_iter()
        .for_each(|index| cluster.set_clock_offset(index, HOUR));
    cluster.run_millis(500);
    let (first_time, ..) = commit_enrolment(&mut cluster, 0);
    ALL.into_iter()
        .for_each(|index| cluster.set_clock_offset(index, Duration::ZERO));
    cluster.kill_nodes(&ALL);
    cluster.start_nodes(&ALL);
    cluster.wait_until_attesting(&ALL);
    let (time, submitted_at, committed_at) = commit_enrolment(&mut cluster, 1);
    assert_eq!(time.log_time, first_time.log_time);
    assert!((submitted_at..=committed_at).contains(&time.clock_reading));
}
