//! The choice of signers when replicas lag, churn or forge.

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{ChainExtension, Digest, ReplicaId, VerifyError};
use qlease_fixtures::TestCluster;
use qlease_gateway::{FeedError, NotReady};

use crate::harness::{Harness, STEP_MS, TestRobot};

/// Renews and returns the replicas whose attestations were downloaded.
fn renew_and_list_downloads(harness: &mut Harness, robot: &mut TestRobot) -> Vec<u8> {
    harness
        .renew_lease(robot)
        .unwrap()
        .attestations
        .iter()
        .map(|attestation| attestation.replica.0)
        .collect()
}

#[test]
fn held_signers_are_kept_while_fresh_and_replaced_once() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    assert_eq!(
        renew_and_list_downloads(&mut harness, &mut robot),
        [0, 1, 2, 3, 4]
    );
    // Each case has the replicas that release first, those 1 ms later, and the expected downloads.
    for (early, late, expected) in [
        (2..7, 0..2, &[][..]),
        (2..7, 0..0, &[5, 6]),
        (0..5, 0..0, &[]),
        (2..7, 0..0, &[]),
    ] {
        harness.advance_time(2000);
        let expected_expiry = harness.compute_expiry();
        harness.send_extensions(early);
        harness.advance_time(1);
        harness.send_extensions(late);
        assert_eq!(renew_and_list_downloads(&mut harness, &mut robot), expected);
        assert_eq!(robot.query.expiry, expected_expiry);
        harness.advance_time(STEP_MS - 1);
    }
}

/// Renews at every step while `send_churn` sends the messages of replicas 0 and 1.
fn assert_no_downloads(send_churn: impl Fn(&mut Harness, u32)) -> (Harness, TestRobot) {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    let mut downloads = Vec::new();
    for step in 0..40 {
        harness.advance_time(STEP_MS);
        // Together with the three fastest correct replicas, the churning ones are the freshest quorum.
        send_churn(&mut harness, step);
        harness.send_extensions(2..5);
        if step > 0 {
            downloads.extend(renew_and_list_downloads(&mut harness, &mut robot));
            assert_eq!(
                harness.compute_expiry().0 - robot.query.expiry.0,
                STEP_MS * 1000
            );
        }
        harness.send_extensions(5..7);
    }
    assert_eq!(downloads, [2, 3, 4, 5, 6]);
    (harness, robot)
}

#[test]
fn replicas_that_sign_at_every_step_cause_no_downloads() {
    // The message that causes a suspension returns an error.
    let (mut harness, mut robot) = assert_no_downloads(|harness, _| {
        (0..2).for_each(|replica| drop(harness.send_attestation(replica)))
    });

    // Without a stable quorum, the suspensions end after 2 s, and freshness outranks the download.
    for _ in 0..2000 / STEP_MS {
        harness.advance_time(STEP_MS);
        harness.send_extensions(2..5);
    }
    (0..2).for_each(|replica| harness.gateway.handle_connected(ReplicaId(replica)));
    harness.send_attestations(0..2);
    assert_eq!(renew_and_list_downloads(&mut harness, &mut robot), [0, 1]);
    assert_eq!(robot.query.expiry, harness.compute_expiry());
}

#[test]
fn replicas_that_sign_as_often_as_their_budget_allows_cause_no_downloads() {
    let (mut harness, mut robot) = assert_no_downloads(|harness, step| {
        if [0, 1, 21].contains(&step) {
            harness.send_attestations(0..2);
        } else {
            harness.send_extensions(0..2);
        }
    });

    // Without a stable quorum, freshness outranks the download.
    harness.advance_time(3 * STEP_MS);
    harness.send_attestations(0..2);
    harness.send_extensions(2..5);
    assert_eq!(renew_and_list_downloads(&mut harness, &mut robot), [0, 1]);
}

#[test]
fn r4_forged_repeated_and_relayed_attestations_make_no_quorum() {
    let mut harness = Harness::new(TestCluster::new(1));
    harness.send_attestations(0..4);
    harness.send_attestations(0..4);
    let relayed = harness.sign_attestation(0);
    let expected = FeedError::WrongSigner {
        expected: ReplicaId(4),
        actual: ReplicaId(0),
    };
    assert_eq!(harness.send_feed_message(4, relayed), Err(expected));
    let forged = Harness::new(TestCluster::new(2)).sign_attestation(4);
    assert_eq!(
        harness.send_feed_message(4, forged),
        Err(VerifyError::InvalidSignature(ReplicaId(4)).into())
    );
    assert_eq!(
        harness.gateway.check_readiness(harness.now),
        Err(NotReady::NoCertificate)
    );
    harness.send_attestations(4..5);
    assert_eq!(harness.gateway.check_readiness(harness.now), Ok(()));
}

#[test]
fn invalid_extensions_cause_one_new_subscription() {
    let mut harness = Harness::with_grants();
    for index in 1..10 {
        let message = FeedMessage::Extension(ChainExtension {
            index,
            preimage: Digest::ZERO,
        });
        let expected = VerifyError::InvalidPreimage {
            replica: ReplicaId(2),
            index,
        };
        assert_eq!(harness.send_feed_message(2, message), Err(expected.into()));
    }
    assert!(matches!(
        harness.take_feed_requests()[..],
        [(2, FeedRequest::Subscribe { .. })]
    ));
}
