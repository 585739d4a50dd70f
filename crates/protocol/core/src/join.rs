//! Requests for enrolment with a join token, described in `docs/protocol/join.md`.
//!
//! A robot authenticates its ID and key hash with the token's secret. Gateways store the request
//! without being able to verify or alter it, and the approving operator verifies it.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::codec::read_bounded_vec;
use crate::{Digest, RobotId, Statement};

/// The most requests that one gateway stores.
pub const JOIN_REQUEST_COUNT_MAX: usize = 100_000;

/// The secret of a join token. No replica or gateway learns it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct JoinSecret(pub Digest);

impl JoinSecret {
    /// Computes the token's public identifier.
    pub fn compute_token_id(&self) -> Digest {
        Digest::compute("qlease/join-token-id", self)
    }

    /// Creates the request to enrol `robot` with the key that has `key_hash`.
    pub fn create_request(&self, robot: RobotId, key_hash: Digest) -> JoinRequest {
        let claim = JoinClaim {
            token_id: self.compute_token_id(),
            robot,
            key_hash,
        };
        let digest = self.create_mac(&claim).finalize().into_bytes();
        JoinRequest {
            tag: core::array::from_fn(|index| digest[index]),
            claim,
        }
    }

    /// Returns whether a holder of this secret created `request`.
    pub fn verify_request(&self, request: &JoinRequest) -> bool {
        let mac = self.create_mac(&request.claim);
        mac.verify_truncated_left(&request.tag).is_ok()
    }

    fn create_mac(&self, claim: &JoinClaim) -> Hmac<Sha256> {
        Hmac::<Sha256>::new_from_slice(&self.0.0)
            .expect("HMAC accepts a key of any length")
            .chain_update(claim.to_signed_bytes())
    }
}

impl core::fmt::Debug for JoinSecret {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.write_str("JoinSecret")
    }
}

/// The authenticated fields of a [`JoinRequest`].
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct JoinClaim {
    /// The result of [`JoinSecret::compute_token_id`].
    pub token_id: Digest,
    /// The requested ID.
    pub robot: RobotId,
    /// The hash of the robot's public key.
    pub key_hash: Digest,
}

impl Statement for JoinClaim {
    const DOMAIN: &'static str = "qlease/join-request";
}

/// An unverified request for enrolment. It holds no secret.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct JoinRequest {
    /// What the robot asks for.
    pub claim: JoinClaim,
    /// HMAC-SHA-256 of `claim` under the token's secret, truncated to 128 bits.
    #[serde(with = "hex")]
    pub tag: [u8; 16],
}

/// A message from an operator to a gateway. Its tag differs from those with which a
/// [`SiteStatusRequest`](crate::status::SiteStatusRequest) starts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum JoinQuery {
    /// Asks for the [`JoinRequestList`] of the token with this ID.
    ListRequests(Digest) = 0x10,
}

/// A gateway's answer to a [`JoinQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JoinRequestList {
    /// The replicas have not confirmed that the client's key is an operator's.
    Withheld,
    /// Each request with the number of seconds since it last arrived.
    Requests(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, JOIN_REQUEST_COUNT_MAX>")]
        Vec<(JoinRequest, u32)>,
    ),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_covers_the_token_the_id_and_the_key() {
        let secret = JoinSecret(Digest([1; 32]));
        let request = secret.create_request("amr-1".parse().unwrap(), Digest([2; 32]));
        assert!(secret.verify_request(&request));
        assert!(!JoinSecret(request.claim.token_id).verify_request(&request));
        let alterations: [fn(&mut JoinClaim); 3] = [
            |claim| claim.token_id = Digest::ZERO,
            |claim| claim.robot = "amr-2".parse().unwrap(),
            |claim| claim.key_hash = Digest::ZERO,
        ];
        for alter_claim in alterations {
            let mut altered = request.clone();
            alter_claim(&mut altered.claim);
            assert!(!secret.verify_request(&altered));
        }
    }
}
