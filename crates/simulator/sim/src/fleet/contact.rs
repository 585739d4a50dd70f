//! One robot that a planner senses, and the instruments on its verdict.

use std::ops::Range;
use std::time::Duration;

use qlease_checker::TrustObservation;
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::{PairKeyRecord, PeerHandle, Robot, Verdict};

use super::context::WorkerContext;
use super::robot::RobotProfile;
use crate::metrics::Latency;
use crate::time::RunTime;
use crate::world::{Meeting, RobotIndex, World};

/// A robot is degraded if it does not trust an eligible neighbour after this much contact.
pub(super) const GRACE_PERIOD: Duration = Duration::from_millis(500);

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
            record_trust_latency(
                context,
                profile,
                self.peer,
                self.near_since..now,
                Some(latency),
            );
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
            record_trust_latency(context, profile, self.peer, self.near_since..now, None);
        }
    }
}

/// The verdicts for near, eligible neighbours.
pub(super) struct VerdictSummary {
    /// Whether one is untrusted.
    pub(super) is_limited: bool,
    /// The trusted ones, after the grace period of their contact.
    pub(super) trusted_count: u64,
    /// The untrusted ones, after the grace period of their contact.
    pub(super) distrusted_count: u64,
    /// When a verdict expires or the grace period of an untrusted neighbour ends.
    pub(super) valid_until: RunTime,
}

impl VerdictSummary {
    /// `verdicts` has each near robot, the end of its grace period, and the end of the trust in it.
    pub(super) fn new(
        context: &WorkerContext,
        now: RunTime,
        verdicts: impl Iterator<Item = (RobotIndex, RunTime, Option<RunTime>)>,
    ) -> Self {
        let mut summary = Self {
            is_limited: false,
            trusted_count: 0,
            distrusted_count: 0,
            valid_until: RunTime::MAX,
        };
        for (peer, grace_end, trusted_until) in verdicts {
            if let Some(deadline) = trusted_until {
                summary.trusted_count += u64::from(grace_end <= now);
                summary.valid_until = summary.valid_until.min(deadline);
            } else if context.fleet.eligibility.is_eligible(peer, now) {
                summary.is_limited = true;
                if grace_end <= now {
                    summary.distrusted_count += 1;
                } else {
                    summary.valid_until = summary.valid_until.min(grace_end);
                }
            }
        }
        summary
    }
}

/// Records `latency` if both robots were eligible throughout `period`. `None` is infinite.
pub(super) fn record_trust_latency(
    context: &mut WorkerContext,
    profile: &RobotProfile,
    peer: RobotIndex,
    period: Range<RunTime>,
    latency: Option<Duration>,
) {
    let eligibility = &context.fleet.eligibility;
    if [profile.index, peer]
        .into_iter()
        .all(|robot| eligibility.stays_eligible(robot, period.clone()))
    {
        context.recorder.record_latency(
            profile.site,
            Latency::ContactToTrust,
            period.start,
            latency,
        );
    }
}

/// Gives `core` its pair key for `peer`, if its cache still has that after `meeting_count` meetings.
pub(super) fn import_pair_key(
    context: &mut WorkerContext,
    profile: &RobotProfile,
    core: &mut Robot,
    peer: RobotIndex,
    meeting_count: usize,
) {
    let (world, directory) = (&context.fleet.world, &context.fleet.directory);
    let capacity = world.get_scenario().robot.get_cached_peer_count_max();
    if world.has_cached_pair_key([profile.index, peer], capacity, meeting_count) {
        let record = PairKeyRecord {
            owner_key_hash: directory.get_key_hash(world, profile.index),
            robot_id: directory.get_entry(peer).robot_id.clone(),
            key_hash: directory.get_key_hash(world, peer),
            secret: world.derive_pair_secret(profile.index, peer),
        };
        context.call_core(profile.site, || core.import_pair_key(&record));
    }
}
