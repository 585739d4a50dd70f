//! The challenge with which equipment that has no network and no wall clock admits a robot.
//!
//! The equipment encapsulates a fresh secret to the presented public key. The response has a lease for
//! that key, quorum time for a nonce that derives from the ciphertext, and the robot's pose, under a MAC
//! with the secret. Only the key's holder can compute the MAC, so a copied lease fails. The nonce did
//! not exist before the challenge, so quorum time plus the equipment's own timer bounds true time (R7),
//! and an old lease fails. A relayed challenge gives a pose that is not at the door, or from which the
//! robot can have left it before the verification.

use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use qlease_core::codec::{self, DecodeError};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::lease::LEASE_SIZE_MAX;
use qlease_core::pose::{
    GATE_SIGMA_COUNT, MapTag, POSITION_ROUNDING_M, Pose, VELOCITY_ROUNDING_M_S,
};
use qlease_core::{
    Digest, Lease, MonotonicTime, TimeCertificate, TimeNonce, TrustBundle, VerifiedLease,
    VerifyError,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::RobotKey;

/// The size of a robot's public key in bytes.
pub const PUBLIC_KEY_SIZE: usize = 800;
/// The size of a challenge's message in bytes.
pub const MESSAGE_SIZE: usize = 768;
/// The largest response in bytes. The time certificate is no larger than the lease.
pub const RESPONSE_SIZE_MAX: usize = 2 * LEASE_SIZE_MAX;

/// The equipment's timer may lose one part in this many, as an uncalibrated oscillator does.
const RATE_ERROR_DIVISOR: u32 = 50;

/// The area in which the centre of an admitted robot must be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Door {
    /// The coordinate frame.
    pub map: MapTag,
    /// Where the centre of a waiting robot is.
    pub position_m: [f64; 2],
    /// Up to the separation of two robots, it leaves no room for another at `position_m`.
    pub radius_m: f64,
}

/// Why a holder is not admitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum HolderError {
    #[error("public key is not a valid ML-KEM-512 key")]
    InvalidPublicKey,
    #[error("cannot decode response: {0}")]
    Malformed(#[from] DecodeError),
    #[error("response does not come from the holder of the lease's key")]
    NotHolder,
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("response has no pose; the robot must be calling check_detections")]
    NoPose,
    #[error("the robot's pose, with its error bound, is not within the radius of the door")]
    NotAtDoor,
    #[error("the robot can have left the radius of the door in the {age_ms} ms since its pose")]
    PoseTooOld { age_ms: u128 },
}

/// A robot's pose, and its age when the robot responded.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AgedPose {
    pose: Pose,
    age_ms: u32,
}

impl AgedPose {
    /// Dates the `pose` of `sample_time` for a response at `now`.
    pub fn new(now: MonotonicTime, sample_time: MonotonicTime, pose: Pose) -> Self {
        let age_us = now.saturating_duration_since(sample_time).as_micros();
        let age_ms = age_us.div_ceil(1000).try_into().unwrap_or(u32::MAX);
        Self { pose, age_ms }
    }
}

/// What a robot shows for one challenge.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HolderEvidence {
    /// The robot's newest lease.
    pub lease: Lease,
    /// The answer to [`compute_time_nonce`].
    pub time: TimeCertificate,
    /// The robot's newest pose.
    pub pose: Option<AgedPose>,
}

impl HolderEvidence {
    /// Encodes the response of the holder of `key` to `message`.
    pub fn encode_response(&self, key: &RobotKey, message: &[u8; MESSAGE_SIZE]) -> Vec<u8> {
        let mut response = codec::encode(self);
        let mac = create_mac(&Zeroizing::new(key.decapsulate_secret(message)), &response);
        response.extend(mac.finalize().into_bytes());
        response
    }
}

/// Computes the nonce for which the robot fetches quorum time.
pub fn compute_time_nonce(message: &[u8; MESSAGE_SIZE]) -> TimeNonce {
    TimeNonce(Digest::compute("qlease/holder-nonce", message).get_prefix())
}

/// One challenge, on the equipment.
pub struct HolderChallenge {
    key_hash: Digest,
    message: [u8; MESSAGE_SIZE],
    secret: Zeroizing<[u8; 32]>,
    created_at: MonotonicTime,
}

impl HolderChallenge {
    /// Challenges whoever presents `public_key`. `seed` must be secret and new. `now` is from any timer
    /// that keeps running until the response.
    pub fn new(
        public_key: &[u8; PUBLIC_KEY_SIZE],
        seed: [u8; 32],
        now: MonotonicTime,
    ) -> Result<Self, HolderError> {
        let key =
            EncapsulationKey::new(public_key.into()).or(Err(HolderError::InvalidPublicKey))?;
        let (ciphertext, secret) = key.encapsulate_with_rng(&mut ChaCha20Rng::from_seed(seed));
        Ok(Self {
            key_hash: compute_robot_key_hash(public_key),
            message: ciphertext.into(),
            secret: Zeroizing::new(secret.into()),
            created_at: now,
        })
    }

    /// Returns the bytes to send to the robot.
    pub fn get_message(&self) -> &[u8; MESSAGE_SIZE] {
        &self.message
    }

    /// Verifies that `response` comes from a robot that holds an unexpired lease and is at `door`.
    /// Without a door, a relayed challenge passes. The caller checks the site and the zone.
    pub fn verify_response(
        self,
        bundle: &TrustBundle,
        now: MonotonicTime,
        response: &[u8],
        door: Option<&Door>,
    ) -> Result<VerifiedLease, HolderError> {
        let (body, tag) = response
            .split_last_chunk::<32>()
            .ok_or(HolderError::NotHolder)?;
        let evidence: HolderEvidence = codec::decode(body, RESPONSE_SIZE_MAX)?;
        if evidence.lease.grant.key_hash != self.key_hash
            || create_mac(&self.secret, body).verify_slice(tag).is_err()
        {
            return Err(HolderError::NotHolder);
        }
        let creation_time = evidence
            .time
            .verify(bundle, compute_time_nonce(&self.message))?;
        let elapsed = now.saturating_duration_since(self.created_at);
        let elapsed = elapsed + elapsed / RATE_ERROR_DIVISOR;
        let mut lease = evidence
            .lease
            .verify_at(bundle, creation_time + elapsed, now)?;
        let remaining = lease.valid_until.saturating_duration_since(now);
        lease.valid_until = lease.valid_until - remaining / RATE_ERROR_DIVISOR;
        if let Some(door) = door {
            let AgedPose { pose, age_ms } = evidence.pose.ok_or(HolderError::NoPose)?;
            // The robot responded after the challenge, so the sum bounds the pose's age now.
            door.check_pose(&pose, elapsed + Duration::from_millis(age_ms.into()))?;
        }
        Ok(lease)
    }
}

impl Door {
    /// Checks that the robot was inside from the sample of `pose` for `age_max`. The bound on its
    /// distance is convex in the age, so both ends suffice.
    fn check_pose(&self, pose: &Pose, age_max: Duration) -> Result<(), HolderError> {
        if !self.contains_robot(pose, 0.0) {
            return Err(HolderError::NotAtDoor);
        }
        let age_ms = age_max.as_millis();
        self.contains_robot(pose, age_max.as_secs_f64())
            .then_some(())
            .ok_or(HolderError::PoseTooOld { age_ms })
    }

    /// Returns whether the robot is provably inside `age_s` after the sample of `pose`.
    fn contains_robot(&self, pose: &Pose, age_s: f64) -> bool {
        let values = pose.decode();
        let distance_max_m = self.radius_m
            - (GATE_SIGMA_COUNT * values.position_sigma_m + POSITION_ROUNDING_M)
            - (GATE_SIGMA_COUNT * values.velocity_sigma_m_s + VELOCITY_ROUNDING_M_S) * age_s
            - values.acceleration_max_m_s2 * age_s * age_s / 2.0;
        let [x, y] = [0, 1].map(|axis| {
            values.position_m[axis] + values.velocity_m_s[axis] * age_s - self.position_m[axis]
        });
        values.map == self.map
            && distance_max_m > 0.0
            && distance_max_m.is_finite()
            && x * x + y * y < distance_max_m * distance_max_m
    }
}

fn create_mac(secret: &[u8; 32], body: &[u8]) -> Hmac<Sha256> {
    // The requester chooses the ciphertext, so no other protocol may use this key.
    let key = Zeroizing::new(Digest::compute("qlease/holder-key", secret).0);
    Hmac::new_from_slice(&*key)
        .expect("HMAC accepts a key of any length")
        .chain_update(body)
}

#[cfg(test)]
mod tests {
    use qlease_core::pose::PoseValues;
    use qlease_core::{MerkleProof, TimeStatement, WallTime};
    use qlease_fixtures::TestCluster;

    use super::*;

    const DOOR: Door = Door {
        map: MapTag(1),
        position_m: [4.0, 2.0],
        radius_m: 0.5,
    };

    /// An exchange at the true time 1,000 s, which each case changes in one respect.
    struct Exchange {
        presented_key: u8,
        responding_key: u8,
        challenge_seed: u8,
        time_seed: u8,
        expiry_ms: u64,
        delay_ms: u64,
        pose: Option<(MapTag, f64, f64)>,
        pose_age_ms: u64,
        speed_m_s: f64,
    }

    fn run_exchange(
        cluster: &TestCluster,
        exchange: &Exchange,
    ) -> Result<MonotonicTime, HolderError> {
        let create_key = |seed| RobotKey::from_seed(&[seed; 32]);
        let public_key = create_key(exchange.presented_key).derive_public_key();
        let create_challenge =
            |seed| HolderChallenge::new(&public_key, [seed; 32], MonotonicTime::ZERO).unwrap();
        let mut lease = cluster.create_lease(WallTime::ZERO);
        lease.grant.key_hash = create_key(1).get_key_hash();
        let mut header = lease.certificate.header;
        header.grant_root = lease
            .proof
            .compute_root(lease.grant.index.0, lease.grant.compute_leaf_hash())
            .unwrap();
        lease.certificate =
            cluster.certify_header(&header, WallTime::from_millis(exchange.expiry_ms));
        let nonce_root = compute_time_nonce(create_challenge(exchange.time_seed).get_message())
            .compute_leaf_hash();
        let times = cluster
            .bundle
            .iter_replica_ids()
            .zip(&cluster.attestation_keys)
            .map(|(replica, key)| {
                TimeStatement::new(
                    &cluster.bundle,
                    replica,
                    nonce_root,
                    WallTime::from_millis(1_000_000),
                )
                .sign(key)
            });
        let time = TimeCertificate {
            nonce_index: 0,
            proof: MerkleProof::default(),
            times: times.collect(),
        };
        let pose = exchange.pose.map(|(map, x, position_sigma_m)| {
            let pose = Pose::encode(&PoseValues {
                map,
                position_m: [x, 2.0],
                velocity_m_s: [0.0, exchange.speed_m_s],
                position_sigma_m,
                velocity_sigma_m_s: 0.0,
                acceleration_max_m_s2: 2.0,
                neighbour_radius_m: 5.0,
            });
            let now = MonotonicTime::from_millis(exchange.pose_age_ms);
            AgedPose::new(now, MonotonicTime::ZERO, pose.unwrap())
        });
        let message = *create_challenge(exchange.challenge_seed).get_message();
        let response = HolderEvidence { lease, time, pose }
            .encode_response(&create_key(exchange.responding_key), &message);
        let now = MonotonicTime::from_millis(exchange.delay_ms);
        Ok(create_challenge(1)
            .verify_response(&cluster.bundle, now, &response, Some(&DOOR))?
            .valid_until)
    }

    const VALID_EXCHANGE: Exchange = Exchange {
        presented_key: 1,
        responding_key: 1,
        challenge_seed: 1,
        time_seed: 1,
        expiry_ms: 1_002_050,
        delay_ms: 0,
        pose: Some((MapTag(1), 4.3, 0.03)),
        pose_age_ms: 0,
        speed_m_s: 0.0,
    };

    #[test]
    fn robot_that_can_have_left_the_door_is_refused() {
        let cluster = TestCluster::new(1);
        // From the door's centre, 0.347 m remain for the velocity and the acceleration.
        for (pose_age_ms, delay_ms, speed_m_s, is_inside) in [
            (100, 450, 0.0, true),
            (100, 500, 0.0, false),
            (70, 0, 4.0, true),
            (90, 0, 4.0, false),
            (0, 90, -4.0, false),
        ] {
            let exchange = Exchange {
                pose: Some((MapTag(1), 4.0, 0.03)),
                pose_age_ms,
                delay_ms,
                speed_m_s,
                ..VALID_EXCHANGE
            };
            let result = run_exchange(&cluster, &exchange);
            assert_eq!(
                result.is_ok(),
                is_inside,
                "{pose_age_ms} ms, {delay_ms} ms: {result:?}"
            );
        }
    }

    #[test]
    fn only_the_current_holder_at_the_door_is_admitted() {
        let cluster = TestCluster::new(1);
        let valid = VALID_EXCHANGE;
        assert_eq!(
            run_exchange(&cluster, &valid),
            Ok(MonotonicTime::from_millis(1960))
        );
        let cases = [
            (
                Exchange {
                    responding_key: 2,
                    ..valid
                },
                "holder",
            ),
            (
                Exchange {
                    presented_key: 2,
                    responding_key: 2,
                    ..valid
                },
                "holder",
            ),
            (
                Exchange {
                    challenge_seed: 2,
                    ..valid
                },
                "holder",
            ),
            (
                Exchange {
                    time_seed: 2,
                    ..valid
                },
                "signature",
            ),
            (
                Exchange {
                    expiry_ms: 1_000_050,
                    ..valid
                },
                "expired",
            ),
            (
                Exchange {
                    delay_ms: 1970,
                    ..valid
                },
                "expired",
            ),
            (
                Exchange {
                    pose: None,
                    ..valid
                },
                "no pose",
            ),
            (
                Exchange {
                    pose: Some((MapTag(1), 4.4, 0.03)),
                    ..valid
                },
                "door",
            ),
            (
                Exchange {
                    pose: Some((MapTag(1), 4.0, 0.2)),
                    ..valid
                },
                "door",
            ),
            (
                Exchange {
                    pose: Some((MapTag(2), 4.0, 0.03)),
                    ..valid
                },
                "door",
            ),
        ];
        for (exchange, expected) in cases {
            let error = run_exchange(&cluster, &exchange).unwrap_err().to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
