//! Removal notices (R12): a gateway's unproven claim that a robot has no grant in a site version.
//!
//! A notice cancels only the proofs that its gateway delivered, which that gateway could have withheld
//! anyway. Likewise, a robot withdraws its own lease only if every gateway claims its removal.

use core::time::Duration;

use qlease_core::{MonotonicTime, RobotId, SiteVersion, WallTime};

use super::neighbour::{Notice, RequestState};
use super::{PeerContext, PeerEventKind, PeerSet};
use crate::event::Event;

/// A certificate that is issued this long after a true notice has at least that notice's version.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the notices of a gateway are ignored after a false one.
const SUSPENSION_DURATION: Duration = Duration::from_secs(600);

/// The notices of one gateway.
#[derive(Default)]
pub(super) struct NoticeSource {
    acknowledged_version: SiteVersion,
    suspended_until: MonotonicTime,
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
        let is_false = if evidence.certified_version < notice.site_version {
            evidence.issue_time >= notice.received_at + CONFIRMATION_TIMEOUT
        } else {
            evidence
                .granted_since
                .is_some_and(|since| since <= notice.site_version)
        };
        if is_false {
            self.suspended_until = now + SUSPENSION_DURATION;
        }
        now >= self.suspended_until && notice.site_version >= evidence.certified_version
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
    ) {
        // A suspended gateway may still confirm this robot's removal, which ends the requests through it.
        let has_own_notice = (0..self.notice_sources.len()).any(|index| self.has_own_notice(index));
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
            received_at: bounds.latest,
        };
        let create_evidence = |granted_since| Evidence {
            granted_since,
            certified_version,
            issue_time: WallTime::ZERO,
        };
        if *robot_id == self.identity.robot_id {
            let evidence = create_evidence(Some(self.own_grant.held_since));
            if source.own_removal.is_none()
                && (source.review_notice(context.now, notice, evidence)
                    || has_own_notice && site_version > certified_version)
            {
                source.own_removal = Some(notice);
                source.own_removal_time = context.now;
                if self.is_lease_withdrawn() {
                    self.needs_renewal = true;
                    context.view.set_valid_until(MonotonicTime::ZERO);
                    context.outbox.push_event(Event::LeaseWithdrawn);
                }
            }
            return;
        }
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
            let was_trusted = neighbour.get_zones(&self.cache, context.now).is_ok();
            if was_trusted {
                neighbour.push_event(context, PeerEventKind::GrantRemoved);
            }
            neighbour.mailboxes[gateway].notice = Some(notice);
            neighbour.retract_proofs(gateway);
            // As after a timeout, a proof through another gateway then counts as a miss of this one.
            neighbour.request = if was_trusted && neighbour.proof_deadline <= context.now {
                RequestState::Pending {
                    gateway,
                    late_gateway: None,
                    timeout_count: 0,
                    sent_at: context.now,
                    timeout: context.now,
                }
            } else {
                RequestState::READY
            };
            neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
        }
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
