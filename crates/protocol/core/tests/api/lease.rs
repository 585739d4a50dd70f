//! Offline lease verification (R4), with and without hash chains.

use std::time::Duration;

use proptest::prelude::*;
use qlease_core::codec::DecodeError;
use qlease_core::lease::LEASE_SIZE_MAX;
use qlease_core::*;
use qlease_fixtures::TestCluster;

const EXPIRY: WallTime = WallTime::from_millis(1_003_000);

fn create_reading(wall_ms: u64) -> ClockReading {
    ClockReading {
        monotonic: MonotonicTime::from_millis(500),
        wall: WallTime::from_millis(wall_ms),
    }
}

fn verify_modified_lease(modify_lease: impl FnOnce(&mut Lease)) -> VerifyError {
    let cluster = TestCluster::new(1);
    let mut lease = cluster.create_lease(EXPIRY);
    modify_lease(&mut lease);
    lease
        .verify(&cluster.bundle, create_reading(1_000_000))
        .unwrap_err()
}

fn create_chained_attestation(cluster: &TestCluster, seed: u8) -> (VerifiedAttestation, HashChain) {
    let mut statement =
        AttestationStatement::new(&cluster.bundle, ReplicaId(0), Digest::ZERO, EXPIRY);
    let chain = statement.attach_chain([seed; 32], 50, 100);
    let attestation = statement.sign(&cluster.attestation_keys[0]);
    (
        attestation.verify(&cluster.bundle, Digest::ZERO).unwrap(),
        chain,
    )
}

#[test]
fn deadline_is_the_expiry_minus_the_drift_allowance() {
    let cluster = TestCluster::new(1);
    let lease = Lease::decode(&cluster.create_lease(EXPIRY).encode()).unwrap();
    let verify_at = |wall_ms| {
        lease
            .verify(&cluster.bundle, create_reading(wall_ms))
            .map(|lease| lease.valid_until)
    };
    assert_eq!(
        verify_at(1_000_000),
        Ok(MonotonicTime::from_millis(500 + 2750))
    );
    assert_eq!(verify_at(1_002_749), Ok(MonotonicTime::from_millis(501)));
    assert_eq!(
        verify_at(1_002_750),
        Err(VerifyError::Expired { expired_ms: 0 })
    );
}

#[test]
fn lease_from_the_future_of_a_slow_clock_is_refused() {
    let cluster = TestCluster::new(1);
    let lease = cluster.create_lease(EXPIRY);
    let verify_at = |wall_ms| lease.verify(&cluster.bundle, create_reading(wall_ms)).err();
    assert_eq!(verify_at(999_700), None);
    assert_eq!(
        verify_at(999_699),
        Some(VerifyError::IssuedInFuture { lead_ms: 301 })
    );
    assert_eq!(
        verify_at(0),
        Some(VerifyError::IssuedInFuture { lead_ms: 1_000_000 })
    );
}

#[test]
fn two_future_expiries_do_not_extend_a_certificate() {
    let cluster = TestCluster::new(1);
    let mut certificate = cluster.create_lease(EXPIRY).certificate;
    for index in [5, 6] {
        let header_hash = certificate.header.compute_hash();
        let statement = AttestationStatement::new(
            &cluster.bundle,
            ReplicaId(index),
            header_hash,
            WallTime::MAX,
        );
        let attestation = statement.sign(&cluster.attestation_keys[usize::from(index)]);
        certificate.entries.push(CertificateEntry {
            attestation,
            extension: None,
        });
    }
    assert_eq!(
        certificate.verify(&cluster.bundle).unwrap().get_expiry(),
        EXPIRY
    );
    certificate.entries.drain(..2);
    assert_eq!(
        certificate.verify(&cluster.bundle).unwrap().get_expiry(),
        EXPIRY
    );
}

#[test]
fn lease_needs_five_distinct_members() {
    assert_eq!(
        verify_modified_lease(|lease| lease.certificate.entries.truncate(4)),
        VerifyError::NoQuorum {
            signer_count: 4,
            quorum_size: 5
        }
    );
    assert_eq!(
        verify_modified_lease(
            |lease| lease.certificate.entries[4] = lease.certificate.entries[0].clone()
        ),
        VerifyError::DuplicateSigner(ReplicaId(0))
    );
    assert_eq!(
        verify_modified_lease(
            |lease| lease.certificate.entries[4].attestation.replica = ReplicaId(7)
        ),
        VerifyError::UnknownReplica(ReplicaId(7))
    );
}

#[test]
fn grant_cannot_gain_a_zone() {
    let error = verify_modified_lease(|lease| lease.grant.zones.insert(ZoneId(2)));
    assert!(
        matches!(error, VerifyError::InvalidGrantProof { .. }),
        "{error}"
    );
}

#[test]
fn signatures_are_bound_to_cluster_and_epoch() {
    let cluster = TestCluster::new(1);
    let other_cluster = TrustBundle {
        cluster: ClusterId([9; 16]),
        ..cluster.bundle.clone()
    };
    let other_epoch = TrustBundle {
        epoch: Epoch(1),
        ..cluster.bundle.clone()
    };
    for bundle in [other_cluster, other_epoch] {
        let mut lease = cluster.create_lease(EXPIRY);
        (lease.cluster, lease.certificate.epoch) = (bundle.cluster, bundle.epoch);
        assert_eq!(
            lease.verify(&bundle, create_reading(1_000_000)),
            Err(VerifyError::InvalidSignature(ReplicaId(0)))
        );
    }
}

#[test]
fn decoder_names_the_cause() {
    assert_eq!(Lease::decode(&[]), Err(DecodeError::Empty));
    assert_eq!(Lease::decode(&[2]), Err(DecodeError::UnsupportedVersion(2)));
    assert!(matches!(
        Lease::decode(&vec![1; LEASE_SIZE_MAX + 1]),
        Err(DecodeError::TooLarge { .. })
    ));
    let mut bytes = TestCluster::new(1).create_lease(EXPIRY).encode();
    bytes.push(0);
    assert!(matches!(
        Lease::decode(&bytes),
        Err(DecodeError::Malformed(_))
    ));
}

#[test]
fn chain_value_extends_the_expiry_and_an_older_one_is_ignored() {
    let (mut attestation, chain) = create_chained_attestation(&TestCluster::new(1), 1);
    for (index, expected_ms) in [(1, 50), (40, 2000), (7, 2000), (100, 5000)] {
        attestation
            .apply_extension(chain.get_extension(index).unwrap())
            .unwrap();
        assert_eq!(
            attestation.get_expiry(),
            EXPIRY + Duration::from_millis(expected_ms)
        );
    }
    assert_eq!(chain.get_extension(101), None);
}

#[test]
fn chain_value_is_valid_only_at_its_index_in_its_chain() {
    let cluster = TestCluster::new(1);
    let (mut attestation, chain) = create_chained_attestation(&cluster, 1);
    let (_, other_chain) = create_chained_attestation(&cluster, 2);
    let (replica, released) = (ReplicaId(0), chain.get_extension(3).unwrap());
    let cases = [
        (
            ChainExtension {
                index: 4,
                ..released
            },
            VerifyError::InvalidPreimage { replica, index: 4 },
        ),
        (
            other_chain.get_extension(3).unwrap(),
            VerifyError::InvalidPreimage { replica, index: 3 },
        ),
        (
            ChainExtension {
                index: 101,
                ..released
            },
            VerifyError::ChainIndexOutOfRange {
                replica,
                index: 101,
                length: 100,
            },
        ),
    ];
    for (extension, expected) in cases {
        assert_eq!(attestation.apply_extension(extension), Err(expected));
        assert_eq!(attestation.get_expiry(), EXPIRY);
    }
}

#[test]
fn lease_with_a_flipped_bit_is_rejected() {
    let cluster = TestCluster::new(1);
    let bytes = cluster.create_lease(EXPIRY).encode();
    // The first 400 bytes hold every field except the signatures, so they are sampled separately.
    proptest!(|(index in prop_oneof![0..400usize, 0..bytes.len()], bit in 0..8u8)| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 1 << bit;
        let is_accepted = Lease::decode(&bytes).is_ok_and(|lease| lease.verify(&cluster.bundle, create_reading(1_000_000)).is_ok());
        prop_assert!(!is_accepted);
    });
}

#[test]
fn chains_of_unequal_lengths_are_each_verified() {
    let cluster = TestCluster::new(1);
    for invalid_chain in [None, Some(0), Some(1), Some(2)] {
        let mut pairs = [(1, 90), (2, 1), (3, 40)].map(|(seed, index)| {
            let (attestation, chain) = create_chained_attestation(&cluster, seed);
            (attestation, chain.get_extension(index).unwrap())
        });
        if let Some(index) = invalid_chain {
            let (_, extension): &mut (_, ChainExtension) = &mut pairs[index];
            extension.preimage.0[0] ^= 1;
        }
        let result = pairs
            .iter_mut()
            .try_for_each(|(attestation, extension)| attestation.apply_extension(*extension));
        assert_eq!(result.is_ok(), invalid_chain.is_none());
        let first_unextended = pairs
            .iter()
            .position(|(attestation, extension)| attestation.get_extension() != Some(*extension));
        assert_eq!(first_unextended, invalid_chain);
    }
}
