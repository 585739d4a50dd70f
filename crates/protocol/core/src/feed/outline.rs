//! A trust bundle by the hashes of its keys, so that a gateway downloads only those that it lacks.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::{Epoch, PublicKey, ReplicaKeys, SignatureSuite, TrustBundle};

/// Names a public key. Nothing is trusted for it, because closings sign the hash of the whole bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyTag([u8; 16]);

impl KeyTag {
    /// Computes the tag of `key`.
    pub fn compute(key: &PublicKey) -> Self {
        Self(key.compute_fingerprint().get_prefix())
    }
}

/// What an epoch change can alter in a [`TrustBundle`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleOutline {
    /// The bundle's epoch.
    pub epoch: Epoch,
    /// The bundle's suite.
    pub suite: SignatureSuite,
    /// Each replica's identity key and attestation key.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub key_tags: Vec<[KeyTag; 2]>,
}

impl BundleOutline {
    /// Creates the outline of `bundle`.
    pub fn new(bundle: &TrustBundle) -> Self {
        let replicas = bundle.replicas.iter();
        Self {
            epoch: bundle.epoch,
            suite: bundle.suite,
            key_tags: Vec::from_iter(
                replicas
                    .map(|keys| [&keys.identity_key, &keys.attestation_key].map(KeyTag::compute)),
            ),
        }
    }

    /// Restores the unverified successor of `previous`, if `find_key` has every key.
    pub fn restore_bundle(
        &self,
        previous: &TrustBundle,
        find_key: impl Fn(&KeyTag) -> Option<PublicKey>,
    ) -> Option<TrustBundle> {
        let replicas = self.key_tags.iter().map(|[identity, attestation]| {
            Some(ReplicaKeys {
                identity_key: find_key(identity)?,
                attestation_key: find_key(attestation)?,
            })
        });
        Some(TrustBundle {
            epoch: self.epoch,
            suite: self.suite,
            replicas: replicas.collect::<Option<_>>()?,
            ..*previous
        })
    }
}

/// Iterates over the keys of `bundle` with their tags.
pub fn iter_tagged_keys(bundle: &TrustBundle) -> impl Iterator<Item = (KeyTag, PublicKey)> {
    let keys =
        (bundle.replicas.iter()).flat_map(|keys| [&keys.identity_key, &keys.attestation_key]);
    keys.map(|key| (KeyTag::compute(key), key.clone()))
}
