//! Authentication of the application's own messages, such as positions and intents.
//!
//! An authenticator covers the receiver's latest nonce, so a message cannot be delayed past that
//! nonce's 3 s or replayed after a restart, and no clocks are compared. The response to a challenge
//! has the same format, but the single-use nonce in its payload shows that it is fresh.

use alloc::collections::VecDeque;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::timing::RENEWAL_BUDGET;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use super::cache::GrantState;
use super::proof::{KEY_PROOF_LIFETIME, Nonce};
use super::{DistrustReason, MessageError, PeerHandle, PeerSet};

/// Length of the truncated HMAC-SHA-256: 128 bits, the strength of ML-KEM-512.
const TAG_BYTES: usize = 16;
type Tag = [u8; TAG_BYTES];

const MESSAGE_DOMAIN: &[u8] = b"qlease/message\0";

/// How long after a challenge its response is accepted.
pub const CHALLENGE_TIMEOUT: Duration = Duration::from_mins(1);
/// A response may cover a nonce that was issued before its challenge.
const CHALLENGE_NONCE_LIFETIME: Duration = CHALLENGE_TIMEOUT.saturating_add(KEY_PROOF_LIFETIME);

/// What the application sends with a message: a sequence number and a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageAuthenticator(pub [u8; Self::SIZE]);

impl MessageAuthenticator {
    /// The length in bytes.
    pub const SIZE: usize = size_of::<u64>() + TAG_BYTES;

    fn from_parts(sequence: [u8; 8], tag: &Tag) -> Self {
        let mut bytes = [0; Self::SIZE];
        bytes[..8].copy_from_slice(&sequence);
        bytes[8..].copy_from_slice(tag);
        Self(bytes)
    }

    fn to_parts(self) -> ([u8; 8], Tag) {
        (
            core::array::from_fn(|index| self.0[index]),
            core::array::from_fn(|index| self.0[8 + index]),
        )
    }
}

/// The robot's unexpired nonces.
#[derive(Default)]
pub(super) struct IssuedNonces {
    /// With their creation times, newest first.
    entries: VecDeque<(MonotonicTime, Nonce)>,
    /// Whether nonces are stored for [`CHALLENGE_NONCE_LIFETIME`].
    pub(super) supports_challenges: bool,
}

impl IssuedNonces {
    /// Returns the random bits of the nonce for the interval of true time with `interval_number`. They
    /// change only if an interval may repeat, so that gateways can omit them.
    pub(super) fn issue_nonce(
        &mut self,
        now: MonotonicTime,
        interval_number: u64,
        rng: &mut ChaCha20Rng,
    ) -> [u8; 4] {
        let newest = self.entries.front();
        if newest.is_none_or(|&(_, (number, _))| number != interval_number) {
            let held_bits = newest
                .filter(|(_, (number, _))| *number < interval_number)
                .map(|(_, (_, bits))| *bits);
            let lifetime = if self.supports_challenges {
                CHALLENGE_NONCE_LIFETIME
            } else {
                KEY_PROOF_LIFETIME
            };
            self.entries
                .truncate(self.iter_unexpired(now, lifetime).count());
            self.entries.push_front((
                now,
                (interval_number, held_bits.unwrap_or_else(|| rng.random())),
            ));
        }
        self.entries[0].1.1
    }

    fn iter_unexpired(
        &self,
        now: MonotonicTime,
        lifetime: Duration,
    ) -> impl Iterator<Item = (MonotonicTime, Nonce)> {
        let nonces = self.entries.iter().copied();
        nonces.take_while(move |&(created_at, _)| now < created_at + lifetime)
    }
}

/// The last message that was verified from one peer.
#[derive(Default)]
pub(super) struct ReplayWindow {
    sequence: u64,
    verified_at: MonotonicTime,
    /// Messages under an earlier nonce precede the peer's latest reboot.
    nonce_time_min: MonotonicTime,
}

impl ReplayWindow {
    /// Accepts each message at most once, and in order. The sequence of a peer that has rebooted is
    /// lower, which a nonce that is newer than the last message shows to be no replay.
    fn admit_message(
        &mut self,
        now: MonotonicTime,
        nonce_time: MonotonicTime,
        sequence: u64,
    ) -> Result<(), MessageError> {
        let is_lower = sequence <= self.sequence;
        if nonce_time < self.nonce_time_min || is_lower && nonce_time <= self.verified_at {
            return Err(MessageError::Replayed);
        }
        if is_lower {
            self.nonce_time_min = nonce_time;
        }
        (self.sequence, self.verified_at) = (sequence, now);
        Ok(())
    }
}

impl PeerSet {
    pub(crate) fn authenticate_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
    ) -> Result<MessageAuthenticator, MessageError> {
        let neighbour = self
            .neighbours
            .get(handle)
            .ok_or(DistrustReason::NoContact)?;
        // The nonce must outlast the message's transit.
        let proof = neighbour
            .newest_proof
            .filter(|proof| now + RENEWAL_BUDGET < proof.deadline);
        let (proof, key) = proof
            .zip(neighbour.get_pair_key(&self.cache))
            .ok_or(MessageError::NoPeerNonce)?;
        // Only a grant shows that an imported key belongs to the robot with this ID.
        if matches!(neighbour.get_grant(&self.cache), GrantState::Unknown) {
            return Err(DistrustReason::NoGrant.into());
        }
        // Following the clock keeps the sequence increasing across a restart of the process.
        self.last_message_sequence = now
            .as_micros()
            .max(self.last_message_sequence.saturating_add(1));
        let sequence = self.last_message_sequence.to_le_bytes();
        let (interval_number, nonce) = proof.stamp.get_nonce();
        let tag = key.compute_tag(
            &self.identity.key.get_key_hash(),
            &[
                MESSAGE_DOMAIN,
                &interval_number.to_le_bytes(),
                &nonce,
                &sequence,
                payload,
            ],
        );
        Ok(MessageAuthenticator::from_parts(sequence, &tag))
    }

    pub(crate) fn verify_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
        authenticator: MessageAuthenticator,
    ) -> Result<(), MessageError> {
        let nonce_time =
            self.verify_tag(now, handle, payload, authenticator, KEY_PROOF_LIFETIME)?;
        let neighbour = self
            .neighbours
            .get_mut(handle)
            .ok_or(DistrustReason::NoContact)?;
        // The window outlasts every present nonce, even if the contact ends.
        neighbour.retained_until = now + KEY_PROOF_LIFETIME;
        let (sequence, _) = authenticator.to_parts();
        neighbour
            .messages
            .admit_message(now, nonce_time, u64::from_le_bytes(sequence))
    }

    pub(crate) fn verify_response(
        &self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
        response: MessageAuthenticator,
    ) -> Result<(), MessageError> {
        self.verify_tag(now, handle, payload, response, CHALLENGE_NONCE_LIFETIME)
            .map(drop)
    }

    /// Returns the creation time of the nonce that `authenticator` covers.
    fn verify_tag(
        &self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
        authenticator: MessageAuthenticator,
        nonce_lifetime: Duration,
    ) -> Result<MonotonicTime, MessageError> {
        let neighbour = self
            .neighbours
            .get(handle)
            .ok_or(DistrustReason::NoContact)?;
        let key = neighbour
            .get_pair_key(&self.cache)
            .ok_or(DistrustReason::NoKeyProof)?;
        let own_key_hash = self.identity.key.get_key_hash();
        let (sequence, tag) = authenticator.to_parts();
        let (nonce_time, _) = self
            .nonces
            .iter_unexpired(now, nonce_lifetime)
            .find(|(_, (interval_number, nonce))| {
                key.verify_tag(
                    &own_key_hash,
                    &[
                        MESSAGE_DOMAIN,
                        &interval_number.to_le_bytes(),
                        nonce,
                        &sequence,
                        payload,
                    ],
                    &tag,
                )
            })
            .ok_or(MessageError::InvalidAuthenticator)?;
        Ok(nonce_time)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn random_bits_change_exactly_when_the_time_steps_back() {
        let (mut nonces, mut rng) = (IssuedNonces::default(), ChaCha20Rng::from_seed([1; 32]));
        let bits = [5, 6, 90, 6, 7, 7]
            .map(|number| nonces.issue_nonce(MonotonicTime::ZERO, number, &mut rng));
        let has_changed = bits.windows(2).map(|pair| pair[0] != pair[1]);
        assert!(has_changed.eq([false, false, true, false, false]));
    }
}
