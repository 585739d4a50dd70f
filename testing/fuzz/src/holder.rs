//! Property: a door admits no response that a robot without a lease can make, although that robot
//! holds the key that it presents and so computes a valid MAC.

use std::sync::LazyLock;

use qlease_core::{MerkleProof, MonotonicTime, TimeCertificate, TimeStatement, WallTime, codec};
use qlease_fixtures::TestCluster;
use qlease_robot::RobotKey;
use qlease_robot::holder::{HolderChallenge, HolderEvidence, compute_time_nonce};

static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(1));
static ROBOT_KEY: LazyLock<RobotKey> = LazyLock::new(|| RobotKey::from_seed(&[1; 32]));

/// An input is the evidence, to which the robot adds its MAC.
pub(crate) fn check_evidence(input: &[u8]) -> bool {
    let challenge = create_challenge();
    let evidence = codec::decode::<HolderEvidence>(input, input.len()).ok();
    let response = (evidence.as_ref()).map_or(input.to_vec(), |evidence| {
        evidence.encode_response(&ROBOT_KEY, challenge.get_message())
    });
    let result = challenge.verify_response(&CLUSTER.bundle, MonotonicTime::ZERO, &response, None);
    assert!(result.is_err(), "the door admits a key that has no grant");
    evidence.is_some()
}

/// Creates true quorum time, and another robot's lease with this robot's key hash.
pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let nonce_root = compute_time_nonce(create_challenge().get_message()).compute_leaf_hash();
    let signers = (CLUSTER.bundle.iter_replica_ids()).zip(&CLUSTER.attestation_keys);
    let times = signers.map(|(replica, key)| {
        TimeStatement::new(
            &CLUSTER.bundle,
            replica,
            nonce_root,
            WallTime::from_millis(1000),
        )
        .sign(key)
    });
    let mut lease = CLUSTER.create_lease(WallTime::from_millis(3000));
    lease.grant.key_hash = ROBOT_KEY.get_key_hash();
    let time = TimeCertificate {
        nonce_index: 0,
        proof: MerkleProof::default(),
        times: times.collect(),
    };
    vec![codec::encode(&HolderEvidence {
        lease,
        time,
        pose: None,
    })]
}

fn create_challenge() -> HolderChallenge {
    HolderChallenge::new(&ROBOT_KEY.derive_public_key(), [2; 32], MonotonicTime::ZERO)
        .expect("a derived public key is valid")
}
