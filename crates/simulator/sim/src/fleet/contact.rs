//! One robot that a planner senses, and the instruments on its verdict.

use std::ops::Range;
use std::time::Duration;

use qlease_checker::TrustObservation;
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::{PeerHandle, Robot, Verdict};

use super::context::WorkerContext;
use super::robot::RobotProfile;
use crate::metrics::Latency;
use crate::time::RunTime;
use crate::world::{Meeting, RobotIndex, World};

/// A robot is degraded if it does not trust an eligible neighbour after this much contact.
const GRACE_PERIOD: Duration = Duration::from_millis(500);

pub(super) struct Contact {
    pub(super) peer: RobotIndex,
    pub(super) robot_id: RobotId,
    /// `None` while the core has no such contact, in which case the peer is untrusted.
    pub(super) handle: Option<PeerHandle>,
    /// From when the peer is near, or [`RunTime::MAX`] if it never is, to the end of the contact.
    pub(super) period: Range<RunTime>,
    /// The `valid_until` of the latest verdict, if that was trusting.
    pub(super) trusted_until: Option<RunTime>,
    /// The first check that listed the peer as a neighbour, or [`RunTime::MAX`].
    near_since: RunTime,
    /// The zone in which the peer is, and for which it is checked.
    zone: ZoneId,
    zone_until: RunTime,
    awaits_first_trust: bool,
}

impl Contact {
    pub(super) fn new(meeting: Meeting, robot_id: RobotId) -> Self {
        let mut contact = Self {
            peer: meeting.peer,
            robot_id,
            handle: None,
            period: RunTime::MAX..meeting.end,
            trusted_until: None,
            near_since: RunTime::MAX,
            zone: ZoneId(0),
            zone_until: RunTime::MIN,
            awaits_first_trust: true,
        };
        contact.add_meeting(meeting);
        contact
    }

    pub(super) fn add_meeting(&mut self, meeting: Meeting) {
        if meeting.is_near {
            self.period.start = self.period.start.min(meeting.start);
        }
        self.period.end = self.period.end.max(meeting.end);
    }

    pub(super) fn is_near(&self) -> bool {
        self.near_since != RunTime::MAX
    }

    pub(super) fn get_grace_end(&self) -> RunTime {
        self.near_since + GRACE_PERIOD
    }

    /// Returns whether the peer becomes a neighbour with the check at `now`.
    pub(super) fn try_mark_near(&mut self, now: RunTime) -> bool {
        let has_arrived = !self.is_near() && self.period.start <= now;
        if has_arrived {
            self.near_since = now;
        }
        has_arrived
    }

    pub(super) fn update_zone(&mut self, world: &World, now: RunTime) {
        if self.zone_until <= now {
            (self.zone, self.zone_until) = world.locate_robot(self.peer, now);
            self.trusted_until = None;
        }
    }

    #[inline]
    pub(super) fn read_deadline(&self, core: &Robot, now: MonotonicTime) -> Option<MonotonicTime> {
        match core.check_peer(now, self.handle?, self.zone) {
            Verdict::Trusted { valid_until } => Some(valid_until),
            Verdict::Untrusted(_) => None,
        }
    }

    /// Records the verdict at `now`. The previous one applied until then, or until its deadline.
    pub(super) fn record_verdict(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        now: RunTime,
        trusted_until: Option<RunTime>,
    ) {
        let previous = std::mem::replace(&mut self.trusted_until, trusted_until);
        let (checked_at, valid_until) = match (trusted_until, previous) {
            _ if !context.fleet.eligibility.is_honest(profile.index) => return,
            (Some(valid_until), _) => (now, valid_until),
            (None, Some(valid_until)) => (now.min(valid_until), valid_until),
            (None, None) => return,
        };
        context.history.record_trust(&TrustObservation {
            observer: profile.index,
            target: self.peer,
            site: profile.site as u32,
            zone: self.zone.0,
            checked_at_us: context.to_unix_us(checked_at),
            valid_until_us: context.to_unix_us(valid_until),
        });
        if trusted_until.is_some() && self.is_near() && self.awaits_first_trust {
            self.awaits_first_trust = false;
            let latency = now.duration_since(self.near_since);
            self.record_trust_latency(context, profile, now, Some(latency));
        }
    }

    /// Records that the check at `now` no longer lists the peer.
    pub(super) fn record_end(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        now: RunTime,
    ) {
        self.record_verdict(context, profile, now, None);
        if self.awaits_first_trust && self.get_grace_end() <= now {
            self.record_trust_latency(context, profile, now, None);
        }
    }

    /// Records `latency` if both robots were eligible throughout. `None` is infinite.
    fn record_trust_latency(
        &self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        now: RunTime,
        latency: Option<Duration>,
    ) {
        let (start, eligibility) = (self.near_since, &context.fleet.eligibility);
        if [profile.index, self.peer]
            .into_iter()
            .all(|robot| eligibility.stays_eligible(robot, start..now))
        {
            context
                .recorder
                .record_latency(profile.site, Latency::ContactToTrust, start, latency);
        }
    }
}
