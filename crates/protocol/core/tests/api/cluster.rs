//! Timing parameters, trust bundles, quorum time (R7) and epoch changes (R11).

use std::time::Duration;

use qlease_core::bundle::BundleError;
use qlease_core::*;
use qlease_fixtures::TestCluster;

#[test]
fn receipt_delay_follows_from_the_lease_duration() {
    let short_lease = Timing {
        lease_duration_ms: 2400,
        renewal_interval_ms: 1000,
        ..Timing::default()
    };
    for (timing, expected_ms) in [(Timing::default(), 700), (short_lease, 100)] {
        assert_eq!(timing.validate(), Ok(()));
        assert_eq!(
            timing.get_receipt_delay(),
            Duration::from_millis(expected_ms)
        );
    }
}

#[test]
fn timing_that_lapses_between_renewals_is_refused() {
    let error = Timing {
        lease_duration_ms: 2450,
        ..Timing::default()
    }
    .validate()
    .unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with("lease_duration_ms is 2450, expected at least 2850"),
        "{error}"
    );
}

#[test]
fn bundle_needs_3f_plus_1_distinct_replicas() {
    let mut bundle = TestCluster::new(1).bundle;
    assert_eq!(
        (
            bundle.validate(),
            bundle.get_fault_count_max(),
            bundle.get_quorum_size()
        ),
        (Ok(()), 2, 5)
    );
    bundle.replicas[6] = bundle.replicas[0].clone();
    assert_eq!(
        bundle.validate(),
        Err(BundleError::DuplicateKey(ReplicaId(6)))
    );
    bundle.replicas.pop();
    assert_eq!(bundle.validate(), Err(BundleError::InvalidReplicaCount(6)));
}

#[test]
fn two_byzantine_replicas_cannot_move_quorum_time_outside_the_correct_readings() {
    let cluster = TestCluster::new(1);
    let nonces = [1, 2, 3].map(|byte| TimeNonce([byte; 16]));
    let batch = MerkleTree::from_leaves(nonces.iter().map(TimeNonce::compute_leaf_hash));
    for (false_time_ms, expected_ms) in [(0, 1050), (u64::MAX, 1070)] {
        let readings = [false_time_ms, 1000, 1010, false_time_ms, 1020].map(WallTime::from_millis);
        let signers = cluster
            .bundle
            .iter_replica_ids()
            .zip(&cluster.attestation_keys)
            .zip(readings);
        let times = signers.map(|((replica, key), time)| {
            TimeStatement::new(&cluster.bundle, replica, batch.get_root(), time).sign(key)
        });
        let certificate = TimeCertificate {
            nonce_index: 2,
            proof: batch.create_proof(2),
            times: times.collect(),
        };
        assert_eq!(
            certificate.verify(&cluster.bundle, nonces[2]),
            Ok(WallTime::from_millis(expected_ms))
        );
        assert_eq!(
            certificate.verify(&cluster.bundle, TimeNonce([4; 16])),
            Err(VerifyError::InvalidSignature(ReplicaId(0)))
        );
    }
}

#[test]
fn epoch_change_needs_five_closings_of_the_previous_epoch() {
    let mut cluster = TestCluster::new(1);
    let initial_bundle = cluster.bundle.clone();
    let (mut first_change, second_change) = (cluster.advance_epoch(), cluster.advance_epoch());
    assert_eq!(
        second_change.verify(first_change.verify(&initial_bundle).unwrap()),
        Ok(&cluster.bundle)
    );
    assert_eq!(
        second_change.verify(&initial_bundle),
        Err(VerifyError::WrongEpoch {
            expected: Epoch(1),
            actual: Epoch(2)
        })
    );

    let mut forged_change = first_change.clone();
    forged_change.next_bundle.replicas.swap(0, 1);
    assert_eq!(
        forged_change.verify(&initial_bundle),
        Err(VerifyError::InvalidSignature(ReplicaId(0)))
    );

    first_change.closings.pop();
    assert_eq!(
        first_change.verify(&initial_bundle),
        Err(VerifyError::NoQuorum {
            signer_count: 4,
            quorum_size: 5
        })
    );
}

#[test]
fn r11_sealed_closings_certify_nothing() {
    use qlease_core::codec::{decode, encode};
    use qlease_core::epoch_preview::SealedClosing;

    let cluster = TestCluster::new(1);
    let change = cluster.clone().advance_epoch();
    assert_eq!(change, cluster.clone().advance_epoch());
    for closing in &change.closings {
        let sealed: qlease_core::Closing =
            decode(&encode(&SealedClosing::new(closing)), usize::MAX).unwrap();
        assert!(
            sealed
                .verify(&cluster.bundle, change.next_bundle.compute_hash())
                .is_err()
        );
        let pairs = sealed
            .signature
            .as_bytes()
            .iter()
            .zip(closing.signature.as_bytes());
        // About one byte in 256 is equal by chance.
        assert!(pairs.filter(|(sealed, plain)| sealed == plain).count() < 40);
    }
}

#[test]
fn r11_root_key_alone_verifies_a_closing() {
    let cluster = TestCluster::with_suite(1, 7, Epoch(0), SignatureSuite::Delegated);
    let change = cluster.clone().advance_epoch();
    let next_hash = change.next_bundle.compute_hash();
    for (closing, key) in change.closings.iter().zip(&cluster.attestation_keys) {
        let statement = ClosingStatement::new(&cluster.bundle, closing.replica, next_hash);
        let root_key = key.get_public_key().get_root_key();
        assert!(root_key.verify(&statement, &closing.signature).is_ok());
    }
}
