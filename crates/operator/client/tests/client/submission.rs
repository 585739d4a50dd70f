//! The submission state machine in virtual time.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use qlease_client::{Progress, Submission, SubmissionEvent, SubmissionResult};
use qlease_core::{MonotonicTime, ReplicaId, WallTime};
use qlease_fixtures::{TestCluster, create_robot_command};
use qlease_registry::{Decision, Rejection, Request, Response, RobotAction};

use crate::mock_cluster::hash_key;

const TIMEOUT: Duration = Duration::from_secs(10);

fn start_submission(is_key_confirmed: bool) -> Submission {
    let keys = TestCluster::new(1);
    let decision = Decision {
        cluster_id: keys.bundle.cluster,
        request_id: [0; 16],
        created_at: WallTime::ZERO,
        author: hash_key("ana"),
        reason: String::new(),
        command: create_robot_command("a", RobotAction::Revoke),
    };
    let signed = decision.sign(&keys.identity_keys[0]);
    Submission::new(
        MonotonicTime::ZERO,
        signed,
        Arc::new(keys.bundle),
        TIMEOUT,
        is_key_confirmed,
    )
}

/// Completes every due send with `is_sent`, and returns the replicas that are given the decision.
fn send_requests(submission: &mut Submission, time_ms: u64, is_sent: bool) -> Vec<u8> {
    let now = MonotonicTime::from_millis(time_ms);
    let mut replica_ids = Vec::new();
    while let Some((replica_id, request)) = submission.poll_transmit(now) {
        submission.handle_send_result(now, replica_id, is_sent);
        replica_ids.extend(matches!(*request, Request::Submit(_)).then_some(replica_id.0));
    }
    replica_ids
}

#[test]
fn a_timeout_is_an_unknown_outcome_only_after_the_decision_was_written_to_a_connection() {
    for (is_key_confirmed, is_connected, expected) in [
        (true, false, SubmissionResult::NotSent),
        (false, true, SubmissionResult::NotSent),
        (true, true, SubmissionResult::OutcomeUnknown),
    ] {
        let mut submission = start_submission(is_key_confirmed);
        send_requests(&mut submission, 0, is_connected);
        submission.handle_timeout(MonotonicTime::ZERO + TIMEOUT);
        let events: Vec<_> = iter::from_fn(|| submission.poll_event()).collect();
        assert_eq!(events, [SubmissionEvent::Finished(expected)]);
    }
}

#[test]
fn a_decision_is_submitted_once_three_replicas_have_received_it_without_refusing_it() {
    let mut submission = start_submission(true);
    assert_eq!(send_requests(&mut submission, 0, true).len(), 7);
    assert_eq!(send_requests(&mut submission, 250, true), [0; 0]);
    let now = MonotonicTime::from_millis(260);
    submission.handle_response(now, ReplicaId(0), Response::Unavailable("full".into()));
    for index in [0, 1, 1, 2, 3] {
        assert_eq!(submission.poll_event(), None);
        submission.handle_response(now, ReplicaId(index), Response::EpochChanges(Vec::new()));
    }
    assert_eq!(
        submission.poll_event(),
        Some(SubmissionEvent::Progress(Progress::Submitted))
    );
}

#[test]
fn a_decision_is_repeated_only_to_a_replica_that_may_lack_it() {
    let mut submission = start_submission(true);
    send_requests(&mut submission, 0, true);
    send_requests(&mut submission, 250, true);
    let now = MonotonicTime::from_millis(300);
    submission.handle_connection(now, ReplicaId(1));
    submission.handle_response(now, ReplicaId(0), Response::Unavailable("full".into()));
    assert_eq!(send_requests(&mut submission, 300, true), [1]);
    assert_eq!(submission.poll_timeout(), MonotonicTime::from_millis(400));
    assert_eq!(send_requests(&mut submission, 400, true), [0]);
    assert_eq!(send_requests(&mut submission, 3249, true), [0; 0]);
    assert_eq!(submission.poll_timeout(), MonotonicTime::from_millis(3250));
    // Silence causes only a request for the receipt.
    assert_eq!(send_requests(&mut submission, 3250, true), [0; 0]);
    let now = MonotonicTime::from_millis(3260);
    submission.handle_response(now, ReplicaId(4), Response::UnknownDecision);
    assert_eq!(send_requests(&mut submission, 3360, true), [4]);
}

#[test]
fn r3_refused_requests_for_the_receipt_do_not_refuse_the_decision() {
    let mut submission = start_submission(true).with_delivery_probes(false);
    let rejection = Rejection::RemovedOperator(hash_key("ana"));
    let reject_requests = |submission: &mut Submission, time_ms| {
        for index in 0..7 {
            let response = Response::Rejected(rejection.clone());
            submission.handle_response(
                MonotonicTime::from_millis(time_ms),
                ReplicaId(index),
                response,
            );
        }
        submission.poll_event()
    };
    for time_ms in [0, 3000, 6000] {
        send_requests(&mut submission, time_ms, true);
    }
    for time_ms in [6100, 6600] {
        assert_eq!(reject_requests(&mut submission, time_ms), None);
        assert_eq!(send_requests(&mut submission, time_ms + 400, true).len(), 7);
    }
    let expected = SubmissionEvent::Finished(SubmissionResult::Refused(rejection.clone()));
    assert_eq!(reject_requests(&mut submission, 7100), Some(expected));
}
