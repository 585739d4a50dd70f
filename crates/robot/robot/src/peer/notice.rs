//! Removal notices (R12): a gateway's unproven claim that a robot has no grant in a site version.
//!
//! A notice cancels only the proofs that its gateway delivered, which that gateway could have withheld
//! anyway. Likewise, a robot withdraws its own lease only if every gateway claims its removal.
//!
//! A second gateway sends the notice too. If the peer then stays trusted, the two *dispute* its grant,
//! and the robot renews early so that a header decides. A pending revocation has no header yet, so the peer
//! must meanwhile send a new proof.

use core::time::Duration;

use qlease_core::session::Shedding;
use qlease_core::{MonotonicTime, RobotId, SiteVersion, WallTime};

use super::cache::GrantState;
use super::neighbour::{Neighbour, Notice, RequestState};
use super::{PeerContext, PeerEventKind, PeerSet};
use crate::event::Event;

/// A certificate that is issued this long after a true notice has at least that notice's version.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the notices of a gateway are ignored after a false one.
const SUSPENSION_DURATION: Duration = Duration::from_secs(600);

/// For this long after a header with removals or a confirmed notice, the next notice is probably true.
const INCIDENT_DURATION: Duration = Duration::from_secs(10);
/// How long the robot then waits for the second gateway before it asks. The second notice leaves 60 ms after the first.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);
/// The time from a dispute to its renewal, in which an overtaken first notice can arrive.
const DISPUTE_DELAY: Duration = Duration::from_millis(20);
/// How long a peer stays trusted without a new proof after one gateway has reported its pending revocation.
const CHALLENGE_TIMEOUT: Duration = Duration::from_millis(150);
/// How long a pending revocation can wait for its paced block. No header can decide a dispute sooner.
const BLOCK_DELAY: Duration = Duration::from_millis(280);
/// The time between its renewals, while the gateways lack the certificate of the notice's version.
const DISPUTE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A revoked robot gets no header. Without a renewal in this time, it believes the notice of a gateway
/// that has also reported its own removal.
const DISPUTE_TIMEOUT: Duration = Duration::from_millis(220);
/// A dispute causes renewals for this long.
const DISPUTE_DURATION: Duration = Duration::from_millis(500);
/// The time without requests for a peer whose removal the headers show. If it is reinstated meanwhile,
/// its own proofs end that time.
const QUIET_DURATION: Duration = Duration::from_secs(10);

/// The notices of one gateway.
#[derive(Default)]
pub(super) struct NoticeSource {
    acknowledged_version: SiteVersion,
    suspended_until: MonotonicTime,
    /// Until then, a second refuted pending notice causes the whole suspension.
    probation_until: MonotonicTime,
    own_removal: Option<Notice>,
    /// When `own_removal` was last set.
    own_removal_time: MonotonicTime,
}

/// What the robot's certificate shows about a grant.
#[derive(Clone, Copy)]
struct Evidence {
    /// The grant is in every version from this one to `certified_version`.
    granted_since: Option<SiteVersion>,
    certified_version: SiteVersion,
    /// A lower bound on the certificate's issue time.
    issue_time: WallTime,
}

impl NoticeSource {
    /// Returns whether `notice` still applies, and suspends the gateway if `evidence` refutes it.
    fn review_notice(&mut self, now: MonotonicTime, notice: Notice, evidence: Evidence) -> bool {
        // A header can show the grant while its revocation waits, so only the timeout refutes that notice.
        let applies_to_grant = (evidence.granted_since.filter(|_| notice.is_pending))
            .map(|since| since < notice.site_version);
        if applies_to_grant == Some(false) {
            return false;
        }
        let is_waiting = applies_to_grant.is_some();
        let is_false = if is_waiting || evidence.certified_version < notice.site_version {
            evidence.issue_time >= notice.received_at + CONFIRMATION_TIMEOUT
        } else {
            evidence
                .granted_since
                .is_some_and(|since| since <= notice.site_version)
        };
        // A restart of the replicas loses pending revocations, so the first such refutation proves no lie.
        if is_false && notice.is_pending && now >= self.probation_until {
            self.probation_until = now + SUSPENSION_DURATION;
            self.suspended_until = self.suspended_until.max(now + CONFIRMATION_TIMEOUT);
        } else if is_false && !(notice.is_pending && now < self.suspended_until) {
            self.suspended_until = now + SUSPENSION_DURATION;
        }
        now >= self.suspended_until
            && (is_waiting || notice.site_version >= evidence.certified_version)
    }
}

impl PeerSet {
    /// Returns whether every gateway claims that this robot has no grant.
    pub(crate) fn is_lease_withdrawn(&self) -> bool {
        let mut sources = self.notice_sources.iter();
        sources.len() > 0 && sources.all(|source| source.own_removal.is_some())
    }

    /// Returns whether a notice of this robot's removal may be newer than the gateways' certificates.
    pub(crate) fn has_recent_own_notice(&self, now: MonotonicTime) -> bool {
        self.notice_sources.iter().any(|source| {
            source.own_removal.is_some() && now < source.own_removal_time + CONFIRMATION_TIMEOUT
        })
    }

    /// Returns whether `gateway` claims that this robot has no grant, and so forwards nothing for it.
    pub(crate) fn has_own_notice(&self, gateway: usize) -> bool {
        self.notice_sources[gateway].own_removal.is_some()
    }

    /// Returns the version up to which a sync acknowledges the notices of `gateway`.
    pub(crate) fn get_notice_version(&self, gateway: usize) -> SiteVersion {
        let source = self.notice_sources.get(gateway);
        source
            .map(|source| source.acknowledged_version)
            .unwrap_or_default()
    }

    /// Discards the claims of a session with a forger of `gateway`. A suspension stays, because a lying
    /// gateway can pose as its own forger.
    pub(crate) fn reset_notice_source(&mut self, gateway: usize) {
        let source = &mut self.notice_sources[gateway];
        (source.own_removal, source.acknowledged_version) = Default::default();
    }

    pub(super) fn handle_notice(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        robot_id: &RobotId,
        site_version: SiteVersion,
        is_pending: bool,
    ) {
        let source = &mut self.notice_sources[gateway];
        // A revoked robot gets its own notice in reply to every sync, whatever else was lost.
        if *robot_id != self.identity.robot_id {
            source.acknowledged_version = source.acknowledged_version.max(site_version);
        }
        let (Some(bounds), Some(certified_version)) =
            (context.time_bounds, context.view.get_version())
        else {
            return;
        };
        let notice = Notice {
            site_version,
            is_pending,
            received_at: bounds.latest,
        };
        let create_evidence = |granted_since| Evidence {
            granted_since,
            certified_version,
            issue_time: WallTime::ZERO,
        };
        if *robot_id == self.identity.robot_id {
            let evidence = create_evidence(Some(self.own_grant.held_since));
            return self.handle_own_notice(context, gateway, notice, evidence);
        }
        let has_table = self
            .grant_table
            .as_ref()
            .is_some_and(|table| table.get_version().is_some());
        // A notice can overtake the delivery with the peer's first proof.
        let (cache, gateway_count) = (&mut self.cache, self.extra_syncs.len());
        if let Ok(neighbour) =
            self.neighbours
                .retain_unverified(cache, context.now, robot_id, gateway, gateway_count)
            && neighbour.mailboxes[gateway].notice.is_none()
            && let evidence = create_evidence(neighbour.get_grant(&self.cache).get_proven_version())
            && (evidence.granted_since.is_none()
                || source.review_notice(context.now, notice, evidence))
            && context.now >= source.suspended_until
        {
            let now = context.now;
            let was_trusted = neighbour.get_zones(&self.cache, now).is_ok();
            if was_trusted {
                neighbour.push_event(context, PeerEventKind::GrantRemoved);
            }
            let is_confirmation = neighbour.has_notice();
            neighbour.mailboxes[gateway].notice = Some(notice);
            neighbour.retract_proofs(gateway);
            let lacks_grant = match neighbour.get_grant(&self.cache) {
                GrantState::Verified { .. } => false,
                GrantState::Removed => true,
                GrantState::Unknown => has_table,
            };
            if lacks_grant {
                neighbour.quiet_until.get_or_insert(now + QUIET_DURATION);
            }
            neighbour.request = RequestState::READY;
            let is_still_trusted = was_trusted && now < neighbour.proof_deadline;
            // The primary gateway may be delivering the first proof of a contact.
            let precedes_proof =
                !was_trusted && !is_confirmation && gateway != context.traffic.get_primary();
            if is_still_trusted || precedes_proof {
                let disputed_at = now + BLOCK_DELAY * is_pending.into();
                neighbour.disputed_at = Some(disputed_at);
                self.dispute_timeout = self.dispute_timeout.min(disputed_at + DISPUTE_DELAY);
            }
            if is_still_trusted {
                // Only a contact's dispute causes a renewal, so another peer's proof must not wait for one.
                let needs_new_proof = is_pending || !neighbour.needs_proofs();
                if needs_new_proof && context.traffic.get_shedding() < Shedding::ExtraSyncs {
                    self.needs_notice_poll |= is_pending;
                    // The short deadline makes a request due. A granted peer's answer lifts it.
                    let deadline = now + CHALLENGE_TIMEOUT + 2 * context.traffic.get_queue_delay();
                    neighbour.proof_deadline = neighbour.proof_deadline.min(deadline);
                    self.dispute_timeout = self.dispute_timeout.min(neighbour.proof_deadline);
                }
            } else if was_trusted {
                let is_incident = self
                    .removal_seen_at
                    .is_some_and(|time| now < time + INCIDENT_DURATION);
                // As after a timeout, a proof through another gateway then counts as a miss of this one.
                neighbour.request = RequestState::Pending {
                    is_repair: false,
                    gateway,
                    late_gateway: None,
                    timeout_count: 0,
                    sent_at: now,
                    timeout: neighbour
                        .needed_at
                        .max(now + CONFIRMATION_DELAY * is_incident.into()),
                };
            }
            if is_confirmation {
                self.removal_seen_at = Some(now);
            }
            neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
            self.advance_confirmations(context, gateway);
        }
    }

    fn handle_own_notice(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        notice: Notice,
        evidence: Evidence,
    ) {
        // A suspended gateway may still confirm this robot's removal, which ends the requests through it.
        let has_own_notice = (0..self.notice_sources.len()).any(|index| self.has_own_notice(index));
        let source = &mut self.notice_sources[gateway];
        if source.own_removal.is_none()
            && (source.review_notice(context.now, notice, evidence)
                || has_own_notice && notice.site_version > evidence.certified_version)
        {
            source.own_removal = Some(notice);
            source.own_removal_time = context.now;
            if self.is_lease_withdrawn() {
                self.needs_renewal = true;
                context.view.shorten_certificate(MonotonicTime::ZERO);
                context.outbox.push_event(Event::LeaseWithdrawn);
            }
        }
    }

    /// Asks at once if `gateway` alone has just cancelled several peers, which a lie does and a block rarely.
    fn advance_confirmations(&mut self, context: &PeerContext<'_>, gateway: usize) {
        let is_waiting = |neighbour: &Neighbour| {
            neighbour.mailboxes[gateway].notice.is_some()
                && matches!(neighbour.request, RequestState::Pending { sent_at, timeout_count: 0, .. } if context.now < sent_at + CONFIRMATION_DELAY)
        };
        if self
            .neighbours
            .iter()
            .filter(|neighbour| is_waiting(neighbour))
            .count()
            > 1
        {
            for neighbour in self
                .neighbours
                .iter_mut()
                .filter(|neighbour| is_waiting(neighbour))
            {
                if let RequestState::Pending { timeout, .. } = &mut neighbour.request {
                    *timeout = neighbour.needed_at.max(context.now).min(*timeout);
                }
                neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
            }
        }
    }

    /// Returns whether a dispute needs a renewal, and sets the time of the next call.
    pub(crate) fn review_disputes(&mut self, context: &mut PeerContext<'_>) -> bool {
        let (now, primary) = (context.now, context.traffic.get_primary());
        let mut challenge_timeout = MonotonicTime::MAX;
        for neighbour in self.neighbours.iter_mut() {
            if neighbour.is_challenged(primary) {
                if now < neighbour.proof_deadline {
                    challenge_timeout = challenge_timeout.min(neighbour.proof_deadline);
                } else {
                    // The primary has delivered neither a proof nor a notice.
                    neighbour.disputed_at = None;
                    context.traffic.record_fault(primary);
                }
            }
            let has_timed_out = |time: &mut MonotonicTime| {
                *time + DISPUTE_TIMEOUT <= now && self.renewed_at < *time + DISPUTE_RETRY_INTERVAL
            };
            let mut sources = neighbour.mailboxes.iter().zip(&self.notice_sources);
            if sources
                .any(|(mailbox, source)| mailbox.notice.is_some() && source.own_removal.is_some())
                && neighbour.disputed_at.take_if(has_timed_out).is_some()
            {
                (0..neighbour.mailboxes.len())
                    .for_each(|gateway| neighbour.retract_proofs(gateway));
                neighbour.push_event(context, PeerEventKind::GrantRemoved);
                neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
            }
        }
        let is_open = |neighbour: &&Neighbour| {
            let mut notices = neighbour
                .mailboxes
                .iter()
                .filter_map(|mailbox| mailbox.notice);
            neighbour.needs_proofs()
                && neighbour.get_zones(&self.cache, now).is_ok()
                && notices.any(|notice| {
                    notice.is_pending || notice.site_version > self.cache.certified_version
                })
        };
        let times = self
            .neighbours
            .iter()
            .filter(is_open)
            .filter_map(|neighbour| neighbour.disputed_at);
        let due_at = times
            .filter(|&time| now < time + DISPUTE_DURATION)
            .min()
            .map(|time| time + DISPUTE_DELAY);
        self.dispute_timeout = match due_at {
            None => MonotonicTime::MAX,
            Some(time) if now < time => time,
            Some(_) => now + DISPUTE_RETRY_INTERVAL,
        }
        .min(challenge_timeout);
        due_at.is_some_and(|time| time <= now)
    }

    /// Discards the notices that a certificate with `issue_time` outdates or refutes.
    pub(super) fn review_notices(
        &mut self,
        now: MonotonicTime,
        certified_version: SiteVersion,
        issue_time: WallTime,
    ) {
        let create_evidence = |granted_since| Evidence {
            granted_since,
            certified_version,
            issue_time,
        };
        for (gateway, source) in self.notice_sources.iter_mut().enumerate() {
            let evidence = create_evidence(Some(self.own_grant.held_since));
            source.own_removal = source
                .own_removal
                .filter(|&notice| source.review_notice(now, notice, evidence));
            for neighbour in self.neighbours.iter_mut() {
                if let Some(notice) = neighbour.mailboxes[gateway].notice
                    && let granted_since = neighbour.get_grant(&self.cache).get_proven_version()
                    && !source.review_notice(now, notice, create_evidence(granted_since))
                    // Few revoked robots return, so they are not asked again in each version.
                    && (granted_since.is_some() || issue_time >= notice.received_at + CONFIRMATION_TIMEOUT)
                {
                    neighbour.mailboxes[gateway].notice = None;
                }
            }
        }
    }
}

impl Neighbour {
    /// Returns whether a notice has shortened the trust that a contact's proof through `gateway` gives.
    fn is_challenged(&self, gateway: usize) -> bool {
        self.disputed_at.is_some()
            && self.needs_proofs()
            && (self.mailboxes.get(gateway))
                .is_some_and(|mailbox| self.proof_deadline < mailbox.proof_deadline)
    }

    /// Handles a header that removes the peer's grant after a notice.
    pub(super) fn confirm_removal(&mut self, context: &mut PeerContext<'_>) {
        let (now, primary) = (context.now, context.traffic.get_primary());
        self.quiet_until = Some(now + QUIET_DURATION);
        // The primary gateway has had time for its notice, and has let the peer stay trusted.
        if self
            .disputed_at
            .take()
            .is_some_and(|time| time + DISPUTE_DELAY <= now)
            && self.needs_proofs()
            && now < self.mailboxes[primary].proof_deadline
        {
            context.traffic.record_fault(primary);
        }
    }
}
