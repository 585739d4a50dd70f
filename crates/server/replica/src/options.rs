//! The parameters of one replica.

use std::time::Duration;

use qlease_consensus::Timeouts;
use qlease_core::{Digest, ReplicaId, ReplicaKeys, SigningKey, TrustBundle};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{AttestationSchedule, ReplicaError};

/// The default of [`ReplicaOptions::retained_block_count`]. Their certificates take 121 MB.
const RETAINED_BLOCK_COUNT: u64 = 10_000;

/// The default of [`ReplicaOptions::pruning_delay`]. A peer is not ready once it is 3 s behind.
const PRUNING_DELAY: Duration = Duration::from_secs(10);

/// The parameters of one replica.
#[derive(Clone)]
pub struct ReplicaOptions {
    /// The replica's index in the trust bundle.
    pub id: ReplicaId,
    /// The key that signs votes and receipts.
    pub identity_key: SigningKey,
    /// The installed trust bundle. The replica follows later epochs by itself.
    pub trust_bundle: TrustBundle,
    /// Seeds nonces and hash chains. It must be secret, and differ at every start.
    pub seed: [u8; 32],
    /// When to attest.
    pub schedule: AttestationSchedule,
    /// The consensus timeouts.
    pub timeouts: Timeouts,
    /// How many blocks to keep, at least 1. A peer that is further behind needs a snapshot.
    pub retained_block_count: u64,
    /// How long to keep the blocks of a pruned log for a peer that has not reported them.
    pub pruning_delay: Duration,
}

impl ReplicaOptions {
    /// Creates options with the default schedule, timeouts and retention.
    pub fn new(
        id: ReplicaId,
        identity_key: SigningKey,
        trust_bundle: TrustBundle,
        seed: [u8; 32],
    ) -> Self {
        let attestation = qlease_config::AttestationConfig::default();
        Self {
            id,
            identity_key,
            trust_bundle,
            seed,
            schedule: AttestationSchedule::new(
                attestation.interval_ms,
                attestation.chain_duration_ms,
            ),
            timeouts: Timeouts::default(),
            retained_block_count: RETAINED_BLOCK_COUNT,
            pruning_delay: PRUNING_DELAY,
        }
    }

    /// Returns this replica's entry in the trust bundle, if `identity_key` matches it.
    pub(crate) fn check_identity(&self) -> Result<&ReplicaKeys, ReplicaError> {
        let (id, replica_count) = (self.id, self.trust_bundle.replicas.len());
        let keys = self
            .trust_bundle
            .get_replica_keys(id)
            .map_err(|_| ReplicaError::UnknownReplica { id, replica_count })?;
        if keys.identity_key != *self.identity_key.get_public_key() {
            return Err(ReplicaError::WrongIdentityKey(id));
        }
        Ok(keys)
    }

    pub(crate) fn create_rng(&self, purpose: &str) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(Digest::compute("qlease/replica-rng", &(self.seed, purpose)).0)
    }
}
