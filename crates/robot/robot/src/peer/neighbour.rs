//! A robot's state for one peer that it senses, or with which it has recently exchanged proofs.

use alloc::boxed::Box;
use core::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, RobotId, WallTime, ZoneSet};
use smallvec::SmallVec;

use super::application::ReplayWindow;
use super::cache::{EntryIndex, GrantState, PeerCache};
use super::exchange::Exchange;
use super::key::PairKey;
use super::notice::Notice;
use super::proof::FullStamp;
use super::request::RequestState;
use super::{DistrustReason, PeerError, PeerHandle};

/// A peer that announces a version byte up to this far below the cached one may have yet to renew.
/// Label changes advance versions too, so its grant can also be almost 256 versions later.
const GRANT_VERSION_LAG_MAX: u8 = 16;

/// How close the robot of a contact is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proximity {
    /// The contact counts as exposure.
    Near,
    /// The robot may never come near. The contact ends if a near robot needs its slot.
    Approaching,
}

#[derive(Clone, Copy)]
pub(super) struct Contact {
    pub(super) handle: PeerHandle,
    pub(super) proximity: Proximity,
    /// Whether the contact began as approaching. Roaming gaps then slow the robot only by ending proofs,
    /// so fresher ones are worth their airtime.
    pub(super) is_early: bool,
    /// Whether contact reports list it while it is near.
    pub(super) is_reported: bool,
}

pub(super) struct Neighbour {
    /// Present while the application senses the peer.
    pub(super) contact: Option<Contact>,
    /// The latest [`Mailbox::proof_deadline`]. It refers to the key hash of `entry` (R9).
    pub(super) proof_deadline: MonotonicTime,
    /// The pinned cache entry of `robot_id`.
    pub(super) entry: Option<EntryIndex>,
    pub(super) robot_id: RobotId,
    pub(super) request: RequestState,
    pub(super) deferral_count: u8,
    /// When the robot last sent its own proof through the gateway of its refreshes.
    pub(super) proof_sent_at: MonotonicTime,
    /// Whether the next batch repeats that proof. It repairs a loss without a timeout or a frame.
    pub(super) repeats_proof: bool,
    pub(super) newest_proof: Option<ReceivedProof>,
    /// By gateway index.
    pub(super) mailboxes: SmallVec<[Mailbox; 2]>,
    pub(super) messages: ReplayWindow,
    /// When the state is discarded, unless there is a contact.
    pub(super) retained_until: MonotonicTime,
    /// The gateway on whose word alone this state exists.
    pub(super) unverified_source: Option<usize>,
}

/// What a verified proof says about its sender.
#[derive(Clone, Copy)]
pub(super) struct ReceivedProof {
    pub(super) stamp: FullStamp,
    pub(super) deadline: MonotonicTime,
    /// The gateway through which refreshes are expected, if the peer has a contact too.
    pub(super) refresh_gateway: Option<usize>,
}

/// What has passed between the robot and one peer through one gateway. A faulty gateway can disturb
/// only its own.
#[derive(Default)]
pub(super) struct Mailbox {
    /// The time of the newest proof that the gateway delivered.
    pub(super) proof_time: WallTime,
    pub(super) proof_deadline: MonotonicTime,
    /// While present, the gateway is not used for this peer.
    pub(super) notice: Option<Notice>,
    pub(super) due_answer: Option<AnswerKey>,
    pub(super) exchange: Option<Box<Exchange>>,
    reply_limit: TokenBucket,
}

/// The key under which an answer is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AnswerKey {
    Paired,
    Candidate,
}

impl Mailbox {
    /// Charges a reply that the peer may cause once in `interval`.
    pub(super) fn charge_reply(
        &mut self,
        now: MonotonicTime,
        interval: Duration,
    ) -> Result<(), PeerError> {
        self.reply_limit
            .try_charge_cost(now, interval, Duration::from_secs(1))
            .then_some(())
            .ok_or(PeerError::RateLimited)
    }
}

impl Neighbour {
    pub(super) fn new(robot_id: &RobotId, cache: &mut PeerCache, gateway_count: usize) -> Self {
        Self {
            contact: None,
            proof_deadline: MonotonicTime::ZERO,
            entry: cache.pin_entry(robot_id),
            robot_id: robot_id.clone(),
            request: RequestState::READY,
            deferral_count: 0,
            proof_sent_at: MonotonicTime::ZERO,
            repeats_proof: false,
            newest_proof: None,
            mailboxes: SmallVec::from_iter((0..gateway_count).map(|_| Mailbox::default())),
            messages: ReplayWindow::default(),
            retained_until: MonotonicTime::ZERO,
            unverified_source: None,
        }
    }

    #[inline]
    pub(super) fn get_grant<'a>(&self, cache: &'a PeerCache) -> &'a GrantState {
        self.entry
            .map_or(&GrantState::Unknown, |entry| &cache[entry].grant)
    }

    pub(super) fn get_pair_key<'a>(&self, cache: &'a PeerCache) -> Option<&'a PairKey> {
        cache[self.entry?].key.get_pair_key()
    }

    /// Returns the peer's zones if it has a verified grant and a fresh key proof (R9).
    #[inline]
    pub(super) fn get_zones<'a>(
        &self,
        cache: &'a PeerCache,
        now: MonotonicTime,
    ) -> Result<&'a ZoneSet, DistrustReason> {
        match self.get_grant(cache) {
            GrantState::Verified { zones, .. } if now < self.proof_deadline => Ok(zones),
            GrantState::Removed => Err(DistrustReason::GrantRemoved),
            GrantState::Verified { .. } if self.has_notice() => Err(DistrustReason::GrantRemoved),
            GrantState::Unknown if now < self.proof_deadline || self.has_notice() => {
                Err(DistrustReason::NoGrant)
            }
            GrantState::Verified { .. } | GrantState::Unknown => Err(DistrustReason::NoKeyProof),
        }
    }

    /// Returns whether the robot lacks the peer's grant, or the peer announces one that may be later.
    pub(super) fn needs_grant(&self, cache: &PeerCache) -> bool {
        let GrantState::Verified {
            version_byte,
            proven_in,
            ..
        } = self.get_grant(cache)
        else {
            return true;
        };
        self.newest_proof.is_some_and(|proof| {
            let lag = version_byte.wrapping_sub(proof.stamp.stamp.grant_version_byte);
            lag > GRANT_VERSION_LAG_MAX || lag > 0 && *proven_in < cache.certified_version
        })
    }

    pub(super) fn has_notice(&self) -> bool {
        let mut mailboxes = self.mailboxes.iter();
        mailboxes.any(|mailbox| mailbox.notice.is_some())
    }

    /// Cancels the proofs that `gateway` delivered.
    pub(super) fn retract_proofs(&mut self, gateway: usize) {
        self.mailboxes[gateway].proof_deadline = MonotonicTime::ZERO;
        let deadlines = self.mailboxes.iter().map(|mailbox| mailbox.proof_deadline);
        self.proof_deadline = deadlines.max().unwrap_or_default();
    }

    pub(super) fn shorten_proofs(&mut self, loss: Duration) {
        let mailboxes = self.mailboxes.iter_mut();
        let deadlines = mailboxes
            .map(|mailbox| &mut mailbox.proof_deadline)
            .chain(self.newest_proof.as_mut().map(|proof| &mut proof.deadline))
            .chain([&mut self.proof_deadline]);
        deadlines.for_each(|deadline| *deadline = *deadline - loss);
    }

    /// R9: a proof never carries over to another key.
    pub(super) fn discard_proofs(&mut self) {
        (0..self.mailboxes.len()).for_each(|gateway| self.retract_proofs(gateway));
        (self.proof_deadline, self.newest_proof) = (MonotonicTime::ZERO, None);
    }
}
