//! The nonces of one contact: the robot's own (R9), and the peer's, to which application messages
//! are bound.

use core::time::Duration;

use qlease_core::MonotonicTime;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use smallvec::SmallVec;

use super::KEY_PROOF_LIFETIME;
use super::message::{Challenge, Nonce, ProofRequest, Timestamp};

/// Challenges share a nonce for this long, so that [`NONCE_COUNT_MAX`] span a key proof's lifetime.
const NONCE_REUSE_DURATION: Duration = Duration::from_millis(750);
const NONCE_COUNT_MAX: usize = 4;

pub(super) struct IssuedNonce {
    pub(super) nonce: Nonce,
    pub(super) created_at: MonotonicTime,
    /// The highest sequence number of an application message verified since `created_at`.
    pub(super) highest_sequence: u64,
}

/// The robot's latest nonces for one contact, newest first.
#[derive(Default)]
pub(super) struct IssuedNonces(SmallVec<[IssuedNonce; NONCE_COUNT_MAX]>);

impl IssuedNonces {
    pub(super) fn iter(&self) -> impl Iterator<Item = &IssuedNonce> {
        self.0.iter()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut IssuedNonce> {
        self.0.iter_mut()
    }

    /// Returns the nonce that a challenge at `now` would reuse.
    pub(super) fn get_reusable(&self, now: MonotonicTime) -> Option<&IssuedNonce> {
        self.0
            .first()
            .filter(|issued| now < issued.created_at + NONCE_REUSE_DURATION)
    }

    /// Returns the nonce of a challenge at `now`.
    pub(super) fn issue_nonce(&mut self, now: MonotonicTime, rng: &mut ChaCha20Rng) -> Nonce {
        if self.get_reusable(now).is_none() {
            self.0.truncate(NONCE_COUNT_MAX - 1);
            let issued = IssuedNonce {
                nonce: rng.random(),
                created_at: now,
                highest_sequence: 0,
            };
            self.0.insert(0, issued);
        }
        self.0[0].nonce
    }
}

struct AnsweredNonce {
    nonce: Nonce,
    proof_request: Option<ProofRequest>,
    answered_at: Timestamp,
}

/// The peer's nonces that the robot has answered.
///
/// A challenge can be replayed, and the peer's clock cannot order challenges across a reboot. The
/// robot's own transmissions do: a nonce is *confirmed* when it arrives with an answer, or when the
/// peer answers the datagram that answered it.
#[derive(Default)]
pub(super) struct PeerNonces {
    /// Newest first.
    answered: SmallVec<[AnsweredNonce; NONCE_COUNT_MAX]>,
    /// With the send time of the challenge that confirmed it.
    confirmed: Option<(Nonce, MonotonicTime)>,
}

impl PeerNonces {
    /// Returns whether the peer has sent a challenge, and so has a contact with this robot too.
    pub(super) fn is_mutual(&self) -> bool {
        !self.answered.is_empty()
    }

    pub(super) fn is_answered(&self, challenge: &Challenge) -> bool {
        self.answered.iter().any(|answered| {
            answered.nonce == challenge.nonce
                && challenge.proof_request.is_none_or(|request| {
                    answered
                        .proof_request
                        .is_some_and(|other| request.is_equivalent(other))
                })
        })
    }

    /// Returns the newest confirmed nonce, unless it has expired.
    pub(super) fn get_confirmed(&self, now: MonotonicTime) -> Option<Nonce> {
        let (nonce, sent_at) = self.confirmed?;
        (now < sent_at + KEY_PROOF_LIFETIME).then_some(nonce)
    }

    pub(super) fn record_answer(&mut self, now: MonotonicTime, challenge: &Challenge) {
        self.answered.truncate(NONCE_COUNT_MAX - 1);
        self.answered.insert(
            0,
            AnsweredNonce {
                nonce: challenge.nonce,
                proof_request: challenge.proof_request,
                answered_at: Timestamp::new(now),
            },
        );
    }

    /// Handles the peer's answer to the transmission of `sent_at`, with `nonce` as its challenge.
    pub(super) fn confirm_nonce(&mut self, sent_at: MonotonicTime, nonce: Option<Nonce>) {
        let timestamp = Timestamp::new(sent_at);
        let answered = self
            .answered
            .iter()
            .find(|answered| answered.answered_at == timestamp);
        if let Some(nonce) = nonce.or(answered.map(|answered| answered.nonce))
            && self
                .confirmed
                .is_none_or(|(_, previous)| previous <= sent_at)
        {
            self.confirmed = Some((nonce, sent_at));
        }
    }
}
