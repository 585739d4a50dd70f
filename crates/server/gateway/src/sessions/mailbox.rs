//! What waits for one robot, and when it leaves.

mod delivery;

use std::time::Duration;

use qlease_core::session::{
    DeliveryItem, ExchangeMessage, FramePacer, PeerName, ProofItem, ProofKind, ProofStamp,
    REPLY_HOLD_MAX, RadioAdvice, RelayTimestamp, SYNC_PERIOD_MAX, Schedule, Shedding, Sync,
    TableRequest,
};
use qlease_core::{GrantIndex, MonotonicTime, RobotId, SiteVersion};

use super::links::{GrantState, KEY_PROOF_LIFETIME, KnownGrants, Links, ProofState, StoredProof};
use crate::catalog::Site;

/// The longest wait of a push.
const PUSH_DELAY_MAX: Duration = Duration::from_millis(500);
/// The delay of a notice's repetition: longer than a 50 ms roaming gap.
pub(super) const NOTICE_REPEAT_DELAY: Duration = Duration::from_millis(60);
/// How long a request or a key exchange makes the peer's next proof urgent.
const AWAIT_DURATION: Duration = Duration::from_secs(1);
/// How long a sync shows which gateway serves the robot: two periods and a retry.
const PRIMARY_LIFETIME: Duration = Duration::from_millis(2500);
/// The datagrams of one sync arrive within this time.
const SYNC_SPREAD_MAX: Duration = Duration::from_millis(100);
/// A robot that is not heard for this long has missed a scheduled sync.
pub(super) const SILENCE_DURATION: Duration = Duration::from_millis(1050);
/// The pushes of retransmitted requests that such a robot gets as usual. It may use another gateway.
const UNANSWERED_PUSH_COUNT_MAX: u8 = 2;
/// A mailbox with this many items leaves at once, which bounds them.
const ITEM_COUNT_MAX: usize = 32;

/// When an item makes its mailbox due, earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Immediate,
    /// The recipient's spacing after its previous delivery.
    Spaced,
    /// After [`PUSH_DELAY_MAX`].
    Held,
}

/// Whether a robot sent a sync to this gateway, or another gateway forwarded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Direct,
    Forwarded,
}

/// A removal notice, which every delivery has until the robot acknowledges it.
#[derive(Debug)]
struct Notice {
    peer: RobotId,
    site_version: SiteVersion,
    first_send_time: Option<MonotonicTime>,
    /// Whether a second push follows the first.
    is_repeated: bool,
}

impl Notice {
    /// Returns whether every proof that the notice retracts has expired.
    fn is_expired(&self, now: MonotonicTime) -> bool {
        self.first_send_time
            .is_some_and(|time| time + KEY_PROOF_LIFETIME <= now)
    }
}

/// How a notice reaches a robot before its next sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NoticePushes {
    /// Another gateway repeats it, or the robot's contact has ended and rarely resumes.
    First,
    /// It repeats the notice of the gateway that delivered the proofs, which may have failed.
    Second,
    Twice,
    /// Another gateway delivered the proofs, and the contact has ended or not begun. They count if it begins.
    AfterFailure,
    /// The radio is overloaded.
    Never,
}

/// The reply to a sync.
#[derive(Debug, Default)]
pub(super) struct PendingReply {
    pub(super) deadline: MonotonicTime,
    /// Whether it has every proof that this gateway has not delivered.
    pub(super) has_inbox: bool,
    /// Each peer, and whether it can be near before the next reply.
    pub(super) introductions: Vec<(GrantIndex, bool)>,
    /// The schedule, and the summary or the refusal.
    pub(super) last_items: Vec<DeliveryItem>,
    /// How long a pose that misses the reply is still pushed.
    pub(super) late_pose_duration: Duration,
}

impl PendingReply {
    /// Adds `schedule` before the summary or the refusal, unless it is the default.
    pub(super) fn insert_schedule(&mut self, schedule: Schedule) {
        if schedule != Schedule::default() {
            self.last_items.insert(0, DeliveryItem::Schedule(schedule));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Mailbox {
    pub(super) links: Links,
    known_grants: KnownGrants,
    /// The version under which the robot can verify grants.
    site_version: SiteVersion,
    table_version: SiteVersion,
    /// Waits for the next reply.
    pub(super) table_request: Option<TableRequest>,
    spacing: Duration,
    /// The advice for the robot's latest sync, and until when it applies.
    advice: (RadioAdvice, MonotonicTime),
    /// The arrival time and the timestamp of the robot's latest sync.
    last_sync: Option<(MonotonicTime, RelayTimestamp)>,
    /// How the robot's latest sync for its primary gateway arrived, and until when that counts.
    primary: Option<(Origin, MonotonicTime)>,
    /// Until when the robot may trust a proof that another primary gateway has delivered.
    backup_until: MonotonicTime,
    /// The arrival of the robot's latest complete proof set.
    pub(super) complete_set_time: MonotonicTime,
    /// Steps of key exchanges, and the notices that answer the robot's items.
    items: Vec<DeliveryItem>,
    notices: Vec<Notice>,
    /// The owners of the public keys in `items` and the latest deliveries, with the time by which the
    /// robot has seen them.
    keys_in_transit: Vec<(RobotId, MonotonicTime)>,
    push_deadline: Option<MonotonicTime>,
    held_reply: Option<Box<PendingReply>>,
    /// The number of links whose pose `held_reply` waits for.
    missing_pose_count: u32,
    last_send_time: MonotonicTime,
    pacer: FramePacer,
    next_push_time: MonotonicTime,
    /// The arrival of the robot's latest sync, direct or forwarded.
    last_heard_time: MonotonicTime,
    /// The pushes with a retransmitted request since then.
    unanswered_push_count: u8,
}

impl Mailbox {
    /// Applies the fields of the robot's own `sync` that concern its deliveries.
    pub(super) fn record_sync(&mut self, now: MonotonicTime, sync: &Sync) {
        self.last_sync = Some((now, sync.timestamp));
        (self.last_heard_time, self.unanswered_push_count) = (now, 0);
        self.table_version = sync.table_version;
        self.spacing = Duration::from_millis(sync.spacing_ms.into()).min(PUSH_DELAY_MAX);
        if std::mem::replace(&mut self.site_version, sync.site_version) != sync.site_version {
            // A grant in transit may be one that the robot could not verify.
            for (_, link) in self.links.iter_links() {
                // Only a robot that has just started has no version.
                link.is_stamp_delivered &= sync.site_version.0 > 0;
                link.grant_sent_at = link.grant_sent_at.min(now - 2 * PUSH_DELAY_MAX);
            }
        }
        self.notices.retain(|notice| {
            notice.first_send_time.is_none() || notice.site_version > sync.notice_version
        });
    }

    pub(super) fn record_advice(&mut self, now: MonotonicTime, advice: RadioAdvice) {
        self.advice = (advice, now + PRIMARY_LIFETIME);
    }

    pub(super) fn record_primary(&mut self, now: MonotonicTime, origin: Origin) {
        self.primary = Some((origin, now + PRIMARY_LIFETIME));
        (self.last_heard_time, self.unanswered_push_count) = (now, 0);
        if origin == Origin::Forwarded {
            self.backup_until = now + SYNC_PERIOD_MAX + KEY_PROOF_LIFETIME;
        }
    }

    pub(super) fn get_primary_expiry(&self) -> Option<MonotonicTime> {
        self.primary.map(|(_, expiry)| expiry)
    }

    pub(super) fn has_known_grants(&self) -> bool {
        !self.known_grants.is_empty()
    }

    pub(super) fn forget_known_grants(&mut self) {
        self.known_grants = KnownGrants::default();
    }

    /// Stores a proof from the robot with the grant index `peer`, and decides whether it is pushed.
    #[inline(always)]
    pub(super) fn store_proof(
        &mut self,
        now: MonotonicTime,
        (peer, has_ambiguous_version): (GrantIndex, bool),
        proof: StoredProof,
        origin: Origin,
    ) {
        let link = self.links.find_or_insert_link(now, peer);
        let held = link.get_proof(now, SYNC_PERIOD_MAX);
        if held.is_some_and(|held| held.sequence.wrapping_sub(proof.sequence).cast_signed() > 0) {
            return;
        }
        link.is_stamp_delivered &= link.proof.is_some_and(|held| {
            ProofStamp {
                time_ms: proof.stamp.time_ms,
                ..held.stamp
            } == proof.stamp
        });
        (link.proof, link.has_ambiguous_version) = (Some(proof), has_ambiguous_version);
        if link.proof_state != ProofState::Urgent {
            link.proof_state = ProofState::Stored;
        }
        if std::mem::take(&mut link.is_pose_expected) {
            self.missing_pose_count -= 1;
        }
        let primary = self.primary.filter(|(_, expiry)| now < *expiry);
        // Without the robot's syncs, its primary is probably a gateway that this one cannot reach.
        let is_cut_off = primary.is_none() && origin == Origin::Direct;
        let needs_answer = link.proof_sent_at + SYNC_PERIOD_MAX <= now
            && matches!(primary, Some((Origin::Direct, _)));
        let urgency = match proof.proof.kind {
            _ if now < std::mem::take(&mut link.awaited_until) => Urgency::Spaced,
            ProofKind::Retransmission if origin == Origin::Direct => Urgency::Spaced,
            ProofKind::Request if needs_answer || is_cut_off => Urgency::Spaced,
            ProofKind::Answer if is_cut_off => Urgency::Spaced,
            ProofKind::Refresh if is_cut_off => Urgency::Held,
            _ => return,
        };
        link.proof_state = ProofState::Urgent;
        self.advance_deadline(now, urgency);
    }

    /// Records that the robot has sent a proof to the robot with the grant index `peer`.
    #[inline(always)]
    pub(super) fn record_recipient(
        &mut self,
        (now, site): (MonotonicTime, &Site),
        (peer, peer_slot): (GrantIndex, Option<u32>),
        needs_id: bool,
    ) {
        let link = self.links.find_or_insert_link(now, peer);
        (link.proof_sent_at, link.peer_slot) = (now, peer_slot.or(link.peer_slot));
        link.needs_id = needs_id;
        if !needs_id
            && !site
                .change_versions
                .is_probably_in_table(peer, self.table_version)
        {
            self.known_grants.insert(peer);
        }
    }

    /// Records the robot's own `item` for the robot with the grant index `peer`, and queues what it asks for.
    #[inline(always)]
    pub(super) fn record_sent_proof(
        &mut self,
        (now, site): (MonotonicTime, &Site),
        (peer, peer_slot): (GrantIndex, Option<u32>),
        item: &ProofItem,
        origin: Origin,
    ) {
        let needs_id = item.needs_grant || matches!(item.peer, PeerName::Id(_));
        self.record_recipient((now, site), (peer, peer_slot), needs_id);
        if origin == Origin::Forwarded || item.proof.kind == ProofKind::Refresh && !item.needs_grant
        {
            return;
        }
        let link = self.links.find_or_insert_link(now, peer);
        let is_retransmission = item.proof.kind == ProofKind::Retransmission;
        let is_request = is_retransmission || item.proof.kind == ProofKind::Request;
        let has_fresh_proof = link.get_proof(now, SYNC_PERIOD_MAX).is_some();
        let is_due = is_request
            && link.get_proof(now, KEY_PROOF_LIFETIME).is_some()
            && (is_retransmission || !link.is_delivered());
        if is_retransmission || is_request && !has_fresh_proof {
            link.awaited_until = now + AWAIT_DURATION;
        }
        if is_due {
            link.proof_state = ProofState::Urgent;
            self.advance_deadline(now, Urgency::Spaced);
        }
        if item.needs_grant {
            // A peer that has just sent a proof sends no answer for which the grant could wait.
            let is_answer_expected = is_request && !has_fresh_proof;
            let urgency = [Urgency::Spaced, Urgency::Held][usize::from(is_answer_expected)];
            self.request_grant(now, peer, urgency);
        }
    }

    /// Records the robot's own step of a key exchange, which ends with a proof from `peer`.
    pub(super) fn record_sent_exchange(
        &mut self,
        now: MonotonicTime,
        peer: GrantIndex,
        needs_grant: bool,
    ) {
        let link = self.links.find_or_insert_link(now, peer);
        (link.awaited_until, link.needs_id) = (now + AWAIT_DURATION, true);
        if needs_grant {
            self.request_grant(now, peer, Urgency::Held);
        }
    }

    /// Queues the grant of `peer`, and its proof again under its ID.
    pub(super) fn look_up_peer(&mut self, now: MonotonicTime, peer: GrantIndex) {
        let link = self.links.find_or_insert_link(now, peer);
        (link.needs_id, link.proof_state) = (true, ProofState::Urgent);
        self.request_grant(now, peer, Urgency::Spaced);
        self.advance_deadline(now, Urgency::Spaced);
    }

    /// Queues the grant of `peer`, unless the robot probably holds it.
    pub(super) fn offer_grant(&mut self, now: MonotonicTime, site: &Site, peer: GrantIndex) {
        if !self.known_grants.contains(peer)
            && !site
                .change_versions
                .is_probably_in_table(peer, self.table_version)
        {
            self.request_grant(now, peer, Urgency::Immediate);
        }
    }

    /// Queues a step of a key exchange. A public key is not repeated for a request that has crossed it.
    pub(super) fn push_exchange(
        &mut self,
        now: MonotonicTime,
        peer: &RobotId,
        message: ExchangeMessage,
    ) {
        if matches!(message, ExchangeMessage::PublicKey(_)) {
            let mut keys = self.keys_in_transit.iter();
            if keys.any(|(owner, seen_at)| owner == peer && now < *seen_at) {
                return;
            }
            self.keys_in_transit
                .push((peer.clone(), MonotonicTime::MAX));
        }
        let peer = peer.clone();
        self.items.push(DeliveryItem::Exchange { peer, message });
        self.advance_deadline(now, Urgency::Immediate);
    }

    /// Answers the robot's item with the notice that `peer` has no grant in `site_version`.
    pub(super) fn refuse_item(
        &mut self,
        now: MonotonicTime,
        peer: RobotId,
        site_version: SiteVersion,
    ) {
        let is_repeated = self
            .notices
            .iter()
            .any(|notice| notice.peer == peer && !notice.is_expired(now));
        let item = DeliveryItem::Removed {
            peer,
            site_version,
            is_pending: false,
        };
        if !is_repeated && !self.items.contains(&item) {
            self.items.push(item);
        }
        self.advance_deadline(now, Urgency::Spaced);
    }

    /// Returns whether the robot holds a newer version than `site_version`, so that a notice is useless.
    pub(super) fn is_ahead_of(&self, site_version: SiteVersion) -> bool {
        self.site_version > site_version
    }

    /// Discards the proof of the removed robot with the grant index `peer`. Returns `None` unless the
    /// robot may trust one of its proofs.
    pub(super) fn retract_proof(
        &mut self,
        now: MonotonicTime,
        peer: GrantIndex,
        has_second_gateway: bool,
    ) -> Option<NoticePushes> {
        let link = self.links.find_link(peer)?;
        let has_proof = link.get_proof(now, KEY_PROOF_LIFETIME).is_some();
        let is_delivered = now < std::mem::take(&mut link.trusted_until);
        link.proof = None;
        let has_sent = link.proof_sent_at > MonotonicTime::ZERO;
        let has_ended = has_sent && link.proof_sent_at + SYNC_SPREAD_MAX < self.complete_set_time;
        let is_backup = now < self.backup_until;
        if !(is_delivered || is_backup && has_proof) {
            return None;
        }
        Some(match (has_second_gateway && has_sent, is_delivered) {
            (_, false) if has_second_gateway && (has_ended || !has_sent) => {
                NoticePushes::AfterFailure
            }
            _ if has_ended => NoticePushes::First,
            (false, _) => NoticePushes::Twice,
            (true, true) => NoticePushes::First,
            (true, false) => NoticePushes::Second,
        })
    }

    /// Returns whether another gateway serves the robot, or `None` if it has just left one for this.
    pub(super) fn has_other_primary(&self, now: MonotonicTime) -> Option<bool> {
        match self.primary.filter(|(_, expiry)| now < *expiry) {
            Some((Origin::Direct, _)) if now < self.backup_until => None,
            primary => Some(matches!(primary, Some((Origin::Forwarded, _)))),
        }
    }

    /// Adds the notice that `peer` has no grant in `site_version`.
    pub(super) fn push_notice(
        &mut self,
        now: MonotonicTime,
        peer: &RobotId,
        site_version: SiteVersion,
        pushes: NoticePushes,
    ) {
        self.notices.push(Notice {
            peer: peer.clone(),
            site_version,
            first_send_time: None,
            is_repeated: pushes == NoticePushes::Twice,
        });
        let delay = NOTICE_REPEAT_DELAY * (pushes == NoticePushes::Second).into();
        if pushes != NoticePushes::Never {
            self.advance_deadline(now + delay, Urgency::Immediate);
        }
    }

    /// Pushes the notices that the robot has not acknowledged.
    pub(super) fn repeat_notices(&mut self, now: MonotonicTime) {
        if !self.notices.is_empty() {
            self.advance_deadline(now, Urgency::Immediate);
        }
    }

    /// Counts the proofs and the grants that the reply to the last scheduled sync had.
    pub(super) fn count_last_reply(&mut self) -> (u32, u32) {
        self.links
            .iter_links()
            .fold((0, 0), |(proof_count, grant_count), (_, link)| {
                (
                    proof_count + u32::from(link.proof_state == ProofState::InLastReply),
                    grant_count + u32::from(link.grant_state == GrantState::InLastReply),
                )
            })
    }

    /// Ends the last scheduled sync. If its reply `is_lost`, the next has its proofs and grants again.
    pub(super) fn end_last_reply(&mut self, is_lost: bool) {
        for (_, link) in self.links.iter_links() {
            link.is_stamp_delivered &= !is_lost;
            if link.proof_state == ProofState::InLastReply {
                link.proof_state =
                    [ProofState::Delivered, ProofState::Stored][usize::from(is_lost)];
            }
            if link.grant_state == GrantState::InLastReply {
                link.grant_state = [GrantState::Idle, GrantState::Due][usize::from(is_lost)];
            }
        }
    }

    /// Holds `reply` until each introduced peer that sent a pose in the last `period` has sent the next.
    pub(super) fn hold_reply(
        &mut self,
        now: MonotonicTime,
        mut reply: PendingReply,
        period: Duration,
    ) {
        for &(peer, is_imminent) in &reply.introductions {
            if is_imminent
                && let Some(link) = self.links.find_link(peer)
                && link.get_proof(now, period / 2).is_none()
                && (link.get_proof(now, period * 5 / 2)).is_some_and(|proof| proof.pose.is_some())
            {
                link.is_pose_expected = true;
                self.missing_pose_count += 1;
            }
        }
        (reply.deadline, reply.late_pose_duration) = (now + REPLY_HOLD_MAX, period / 2);
        self.held_reply = Some(Box::new(reply));
    }

    /// Removes the reply that is held, so that the caller sends it.
    pub(super) fn take_held_reply(&mut self) -> Option<Box<PendingReply>> {
        self.held_reply.take()
    }

    /// Cancels the next push unless it has a notice or a step of a key exchange, and returns whether it did.
    pub(super) fn try_cancel_push(&mut self) -> bool {
        self.items.is_empty() && self.notices.is_empty() && self.push_deadline.take().is_some()
    }

    /// Returns when the next delivery is due.
    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        let repeat_time = (self.notices.iter().rfind(|notice| notice.is_repeated))
            .and_then(|notice| Some(notice.first_send_time? + NOTICE_REPEAT_DELAY))
            .filter(|&time| {
                time > self.last_send_time && !self.sheds_at(time, Shedding::ExtraSyncs)
            });
        let push_time = match self.items.len() {
            ..ITEM_COUNT_MAX => self.push_deadline,
            _ => Some(MonotonicTime::ZERO),
        };
        [push_time, repeat_time, self.get_reply_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(super) fn get_reply_deadline(&self) -> Option<MonotonicTime> {
        let deadline = self.held_reply.as_ref()?.deadline;
        Some(if self.missing_pose_count == 0 {
            MonotonicTime::ZERO
        } else {
            deadline
        })
    }

    /// Queues the grant of `peer`, unless the last one has crossed the robot's request.
    fn request_grant(&mut self, now: MonotonicTime, peer: GrantIndex, urgency: Urgency) {
        let link = self.links.find_or_insert_link(now, peer);
        if link.grant_sent_at + 2 * self.spacing <= now {
            link.grant_state = GrantState::Due;
            self.advance_deadline(now, urgency);
        }
    }

    fn sheds_at(&self, time: MonotonicTime, level: Shedding) -> bool {
        self.advice.0.shedding >= level && time < self.advice.1
    }

    fn advance_deadline(&mut self, now: MonotonicTime, urgency: Urgency) {
        let deadline = match urgency {
            Urgency::Immediate => now,
            // A robot that has just started can verify no proof before its first lease.
            _ if self.site_version == SiteVersion::default() => return,
            _ if self.sheds_at(now, Shedding::ExtraSyncs) => return,
            // The robot is probably switched off. Otherwise its next retry gets the inbox.
            _ if self.unanswered_push_count >= UNANSWERED_PUSH_COUNT_MAX
                && self.last_heard_time + SILENCE_DURATION <= now =>
            {
                now.max(self.last_send_time + SYNC_PERIOD_MAX)
            }
            Urgency::Spaced => now.max(self.next_push_time),
            Urgency::Held => now + PUSH_DELAY_MAX,
        };
        self.push_deadline = Some(
            self.push_deadline
                .map_or(deadline, |other| other.min(deadline)),
        );
    }
}
