//! A robot's state for one peer that it senses, or with which it has recently exchanged proofs.

mod exchange;
mod request;

use alloc::boxed::Box;
use core::time::Duration;

use qlease_core::pose::{PairClock, PeerPose};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::SYNC_PERIOD_MAX;
use qlease_core::{Admission, MonotonicTime, RobotId, SiteVersion, WallTime};
use smallvec::SmallVec;

use self::exchange::Exchange;
pub(super) use self::exchange::{KemKeys, OutboundMessage};
pub(super) use self::request::RequestState;
use super::application::ReplayWindow;
use super::cache::{EntryIndex, GrantState, PeerCache};
use super::context::PeerContext;
use super::error::PeerError;
use super::key::PairKey;
use super::proof::{FullStamp, KEY_PROOF_LIFETIME};
use crate::event::Event;
use crate::policy::REPAIR_MARGIN;
use crate::verdict::{DistrustReason, PeerEvent, PeerEventKind, PeerHandle};

/// Two robots notice the end of their contact at most this far apart.
const CONTACT_END_SKEW: Duration = Duration::from_millis(200);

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
    /// When an approach began. A peer that has just had a contact has turned back, which shows no notice time.
    pub(super) announced_at: Option<MonotonicTime>,
    /// Whether contact reports list it while it is near.
    pub(super) is_reported: bool,
    /// Whether the robot exchanges no proofs for it.
    pub(super) is_paused: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Introduction {
    pub(super) handle: PeerHandle,
    pub(super) expiry: MonotonicTime,
}

/// A gateway's claim that a robot has no grant in `site_version` (R12).
#[derive(Clone, Copy)]
pub(super) struct Notice {
    pub(super) site_version: SiteVersion,
    /// Whether the revocation waited for a block, so that a later version may be the first without the grant.
    pub(super) is_pending: bool,
    /// An upper bound on the time of its arrival.
    pub(super) received_at: WallTime,
}

/// A check reads only the first four fields, which this order keeps together.
#[repr(C)]
pub(super) struct Neighbour {
    /// Present while the application senses the peer.
    pub(super) contact: Option<Contact>,
    /// Present while a gateway introduces the peer.
    pub(super) introduction: Option<Introduction>,
    /// The latest [`Mailbox::proof_deadline`]. It refers to the key hash of `entry` (R9).
    pub(super) proof_deadline: MonotonicTime,
    /// The pinned cache entry of `robot_id`.
    pub(super) entry: Option<EntryIndex>,
    pub(super) robot_id: RobotId,
    pub(super) request: RequestState,
    /// From this time, a missing proof or grant is worth an extra sync.
    pub(super) needed_at: MonotonicTime,
    /// The peer's proofs up to this time belong to a contact that has ended, and get no reply.
    pub(super) ended_at: MonotonicTime,
    /// No request leaves before this time, because a notice agrees with the robot's headers.
    pub(super) quiet_until: Option<MonotonicTime>,
    /// When a notice last left the peer trusted through another gateway, or preceded its first proof.
    pub(super) disputed_at: Option<MonotonicTime>,
    pub(super) deferral_count: u8,
    /// When the robot last sent its own proof to its primary gateway.
    pub(super) proof_sent_at: MonotonicTime,
    /// Whether the next sync repeats that proof. It repairs a loss without a timeout or a frame.
    pub(super) repeats_proof: bool,
    /// Whether a retransmission of the peer has counted as a miss. One peer cannot change the gateway.
    pub(super) has_reported_miss: bool,
    pub(super) newest_proof: Option<ReceivedProof>,
    /// The newest pose that a proof under the key of `entry` has covered (P6).
    pub(super) pose: Option<PeerPose>,
    pub(super) pair_clock: PairClock,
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
    /// Whether the peer needs the robot's proofs.
    pub(super) has_contact: bool,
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
            introduction: None,
            needed_at: MonotonicTime::ZERO,
            ended_at: MonotonicTime::ZERO,
            pose: None,
            pair_clock: PairClock::default(),
            proof_deadline: MonotonicTime::ZERO,
            entry: cache.pin_entry(robot_id),
            robot_id: robot_id.clone(),
            request: RequestState::READY,
            quiet_until: None,
            disputed_at: None,
            deferral_count: 0,
            proof_sent_at: MonotonicTime::ZERO,
            repeats_proof: false,
            has_reported_miss: false,
            newest_proof: None,
            mailboxes: SmallVec::from_iter((0..gateway_count).map(|_| Mailbox::default())),
            messages: ReplayWindow::default(),
            retained_until: MonotonicTime::ZERO,
            unverified_source: None,
        }
    }

    /// Returns whether the robot needs the peer's proofs.
    pub(super) fn needs_proofs(&self) -> bool {
        self.contact.is_some_and(|contact| !contact.is_paused) || self.introduction.is_some()
    }

    /// Returns whether a scheduled sync at `now` has a proof for the peer.
    pub(super) fn gets_refreshes(&self, now: MonotonicTime) -> bool {
        self.needs_proofs()
            || self.newest_proof.is_some_and(|proof| {
                proof.has_contact
                    && now + REPAIR_MARGIN < proof.deadline
                    && self.ended_at + KEY_PROOF_LIFETIME < proof.deadline
            })
    }

    #[inline]
    pub(super) fn has_handle(&self, handle: PeerHandle) -> bool {
        self.iter_handles().any(|own| own == handle)
    }

    /// Reports a change to the holder of each handle.
    pub(super) fn push_event(&self, context: &mut PeerContext<'_>, kind: PeerEventKind) {
        for handle in self.iter_handles() {
            context
                .outbox
                .push_event(Event::Peer(PeerEvent { handle, kind }));
        }
    }

    /// Prepares for a new contact or introduction, which needs a proof from `needed_at`.
    pub(super) fn begin_need(&mut self, needed_at: MonotonicTime) {
        if self.needs_proofs() {
            self.needed_at = self.needed_at.min(needed_at);
            return;
        }
        (self.needed_at, self.unverified_source) = (needed_at, None);
        if let RequestState::Pending { .. } = self.request {
            self.request = RequestState::READY;
        }
    }

    /// Notes that a contact or an introduction has ended, within a period of the robot's last proof.
    pub(super) fn record_contact_end(&mut self) {
        self.ended_at = self.proof_sent_at + SYNC_PERIOD_MAX + CONTACT_END_SKEW;
        self.repeats_proof = false;
    }

    pub(super) fn expire_introduction(&mut self, now: MonotonicTime) {
        if self
            .introduction
            .take_if(|introduction| introduction.expiry <= now)
            .is_some()
        {
            self.record_contact_end();
        }
    }

    #[inline]
    fn iter_handles(&self) -> impl Iterator<Item = PeerHandle> {
        let introduced = self.introduction.map(|introduction| introduction.handle);
        self.contact
            .map(|contact| contact.handle)
            .into_iter()
            .chain(introduced)
    }

    #[inline]
    pub(super) fn get_grant<'a>(&self, cache: &'a PeerCache) -> &'a GrantState {
        self.entry
            .map_or(&GrantState::Unknown, |entry| &cache[entry].grant)
    }

    pub(super) fn get_pair_key<'a>(&self, cache: &'a PeerCache) -> Option<&'a PairKey> {
        cache[self.entry?].key.get_pair_key()
    }

    /// Returns the peer's zones and their terms if it has a verified grant and a fresh key proof (R9).
    #[inline]
    pub(super) fn get_zones<'a>(
        &self,
        cache: &'a PeerCache,
        now: MonotonicTime,
    ) -> Result<&'a Admission, DistrustReason> {
        match self.get_grant(cache) {
            GrantState::Verified { admission, .. } if now < self.proof_deadline => Ok(admission),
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
        // No gateway can prove a later grant until the robot has a later header.
        *proven_in < cache.certified_version
            && self
                .newest_proof
                .is_some_and(|proof| proof.stamp.stamp.grant_version_byte != *version_byte)
    }

    pub(super) fn has_notice(&self) -> bool {
        let mut mailboxes = self.mailboxes.iter();
        mailboxes.any(|mailbox| mailbox.notice.is_some())
    }

    /// Cancels the proofs that `gateway` delivered.
    pub(super) fn retract_proofs(&mut self, gateway: usize) {
        self.mailboxes[gateway].proof_deadline = MonotonicTime::ZERO;
        let deadlines = self.mailboxes.iter().map(|mailbox| mailbox.proof_deadline);
        // An earlier notice may have shortened the trust below that of every remaining proof (R12).
        self.proof_deadline = self.proof_deadline.min(deadlines.max().unwrap_or_default());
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
        (self.pose, self.pair_clock) = (None, PairClock::default());
    }
}
