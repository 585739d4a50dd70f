//! The part of a robot's application that senses neighbours and checks them.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::time::Duration;

use qlease_checker::TrustObservation;
use qlease_core::{MonotonicTime, ZoneId};
use qlease_robot::Robot;
use qlease_robot::peer::{PairKeyRecord, PeerHandle, Verdict};
use smallvec::SmallVec;

use super::context::WorkerContext;
use super::robot::RobotProfile;
use crate::metrics::{Counter, Latency};
use crate::time::RunTime;
use crate::world::{Meeting, MeetingSchedule, RobotIndex, World};

/// A robot is degraded if it does not trust an eligible neighbour after this much contact.
const CONTACT_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// Contacts that are stored, and therefore prefetched, with the robot. It has ten on average.
const INLINE_CONTACT_COUNT: usize = 20;

pub(super) struct Neighbours {
    meetings: Peekable<MeetingSchedule>,
    meeting_count: usize,
    /// How long before a meeting its contact begins.
    notice: Duration,
    /// When the peers of early contacts come near, in order.
    arrivals: VecDeque<(RunTime, RobotIndex)>,
    /// The peer whose pair key was imported last.
    imported_peer: Option<RobotIndex>,
    contacts: SmallVec<[Contact; INLINE_CONTACT_COUNT]>,
}

struct Contact {
    peer: RobotIndex,
    /// `None` if the core refused the contact, in which case the peer stays untrusted.
    handle: Option<PeerHandle>,
    /// From when the peer is near, or [`RunTime::MAX`] if it never is, to the end of the contact.
    period: Range<RunTime>,
    /// The zone in which the peer is, and for which it is checked.
    zone: ZoneId,
    zone_until: RunTime,
    /// The `valid_until` of the latest verdict, if that was trusting.
    trusted_until: Option<MonotonicTime>,
    awaits_first_trust: bool,
}

impl Neighbours {
    pub(super) fn new(world: &World, robot: RobotIndex, now: RunTime) -> Self {
        Self {
            meetings: world.schedule_meetings(robot, now).peekable(),
            meeting_count: 0,
            notice: Duration::from_secs_f64(world.get_scenario().neighbours.notice_s),
            arrivals: VecDeque::new(),
            imported_peer: None,
            contacts: SmallVec::new(),
        }
    }

    /// Returns when the next contact begins or its peer comes near.
    pub(super) fn poll_timeout(&mut self) -> RunTime {
        let start = self
            .meetings
            .peek()
            .map(|meeting| meeting.start - self.notice);
        let arrival = self.arrivals.front().map(|arrival| arrival.0);
        start
            .into_iter()
            .chain(arrival)
            .fold(RunTime::MAX, Ord::min)
    }

    /// Ends the contacts that are over, and begins and checks those that have started.
    pub(super) fn update_contacts(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) {
        while let Some(mut meeting) = self.poll_meeting(context, profile, core, now) {
            self.end_contacts(context, profile, core, meeting.start - self.notice);
            if !meeting.is_near {
                meeting.start = RunTime::MAX;
            } else if !self.notice.is_zero() {
                self.arrivals.push_back((meeting.start, meeting.peer));
            }
            match self
                .contacts
                .iter_mut()
                .find(|contact| contact.peer == meeting.peer)
            {
                Some(contact) => {
                    let period = &mut contact.period;
                    *period = period.start.min(meeting.start)..period.end.max(meeting.end);
                }
                None => {
                    let mut contact = Contact::new(meeting);
                    contact.begin(context, profile, core, now);
                    self.contacts.push(contact);
                    self.check_contacts(
                        context,
                        profile,
                        core,
                        now,
                        self.contacts.len() - 1..self.contacts.len(),
                    );
                }
            }
        }
        self.end_contacts(context, profile, core, now);
        while let Some((_, peer)) = self.arrivals.pop_front_if(|arrival| arrival.0 <= now) {
            if let Some(contact) = self.contacts.iter_mut().find(|other| other.peer == peer) {
                contact.begin(context, profile, core, now);
            }
        }
    }

    /// Checks every neighbour, and counts those that should be trusted by `now`: the trusted ones,
    /// and the eligible ones that are not.
    pub(super) fn check_all(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &Robot,
        now: RunTime,
    ) -> (u64, u64) {
        self.check_contacts(context, profile, core, now, 0..self.contacts.len());
        let (mut trusted_count, mut distrusted_count) = (0, 0);
        for contact in self.list_settled_contacts(now) {
            if contact.trusted_until.is_some() {
                trusted_count += 1;
            } else if context.fleet.eligibility.is_eligible(contact.peer, now) {
                distrusted_count += 1;
            }
        }
        (trusted_count, distrusted_count)
    }

    /// Checks the neighbour whose verdict the core reported as changed.
    pub(super) fn check_one(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &Robot,
        handle: PeerHandle,
    ) {
        if let Some(index) = self
            .contacts
            .iter()
            .position(|contact| contact.handle == Some(handle))
        {
            self.check_contacts(
                context,
                profile,
                core,
                context.clock.now(),
                index..index + 1,
            );
        }
    }

    /// Counts the trusted ones among the admitted neighbours that should be trusted by `now`, and
    /// all of them.
    pub(super) fn count_trusted(&self, context: &WorkerContext, now: RunTime) -> (u32, u32) {
        let admitted = self
            .list_settled_contacts(now)
            .filter(|contact| context.fleet.eligibility.is_admitted(contact.peer));
        admitted.fold((0, 0), |(trusted, all), contact| {
            (
                trusted + u32::from(contact.trusted_until.is_some()),
                all + 1,
            )
        })
    }

    /// Takes the next meeting if it has started. Its cached pair key is imported beforehand, because
    /// the peer's first challenge can arrive before this robot begins the contact.
    fn poll_meeting(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) -> Option<Meeting> {
        let (peer, world) = (self.meetings.peek()?.peer, &context.fleet.world);
        if self.imported_peer.replace(peer) != Some(peer)
            && world.has_cached_pair_key(
                [profile.index, peer],
                world.get_scenario().robot.get_cached_peer_count_max(),
                self.meeting_count,
            )
        {
            let entry = context.fleet.directory.get_entry(peer);
            let record = PairKeyRecord {
                owner_key_hash: context.fleet.directory.get_key_hash(world, profile.index),
                robot_id: entry.robot_id.clone(),
                key_hash: context.fleet.directory.get_key_hash(world, peer),
                secret: world.derive_pair_secret(profile.index, peer),
            };
            context.call_core(profile.site, || core.import_pair_key(&record));
        }
        let is_due = |meeting: &Meeting| meeting.start <= now + self.notice;
        self.meetings
            .next_if(is_due)
            .inspect(|_| self.meeting_count += 1)
    }

    fn list_settled_contacts(&self, now: RunTime) -> impl Iterator<Item = &Contact> {
        self.contacts
            .iter()
            .filter(move |contact| contact.period.start + CONTACT_GRACE_PERIOD <= now)
    }

    fn check_contacts(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &Robot,
        now: RunTime,
        indexes: Range<usize>,
    ) {
        let contacts = &mut self.contacts[indexes];
        for contact in contacts
            .iter_mut()
            .filter(|contact| contact.zone_until <= now)
        {
            (contact.zone, contact.zone_until) =
                context.fleet.world.locate_robot(contact.peer, now);
        }
        let monotonic = profile.read_clocks(context, now).monotonic;
        context.call_core(profile.site, || {
            for contact in contacts.iter_mut() {
                contact.trusted_until = match contact
                    .handle
                    .map(|handle| core.check_peer(monotonic, handle, contact.zone))
                {
                    Some(Verdict::Trusted { valid_until }) => Some(valid_until),
                    _ => None,
                };
            }
        });
        context
            .recorder
            .add_count(profile.site, Counter::PeerChecks, contacts.len() as u64);
        if context.fleet.eligibility.is_honest(profile.index) {
            for contact in contacts {
                contact.record_trust(context, profile, now);
            }
        }
    }

    fn end_contacts(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        time: RunTime,
    ) {
        self.contacts.retain(|contact| {
            if time <= contact.period.end {
                return true;
            }
            if let Some(handle) = contact.handle {
                context.call_core(profile.site, || core.end_contact(handle));
            }
            if contact.awaits_first_trust
                && contact.period.start + CONTACT_GRACE_PERIOD <= contact.period.end
            {
                contact.record_first_trust(context, profile, None);
            }
            false
        });
    }
}

impl Contact {
    fn new(meeting: Meeting) -> Self {
        Self {
            peer: meeting.peer,
            handle: None,
            period: meeting.start..meeting.end,
            zone: ZoneId(0),
            zone_until: RunTime::MIN,
            trusted_until: None,
            awaits_first_trust: true,
        }
    }

    /// Tells the core of the peer: first as an early contact if it is not yet near.
    fn begin(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) {
        let peer = context.fleet.directory.get_entry(self.peer).clone();
        let monotonic = profile.read_clocks(context, now).monotonic;
        let begin_contact = if now < self.period.start {
            Robot::begin_early_contact
        } else {
            Robot::begin_contact
        };
        self.handle = context.call_core(profile.site, || {
            begin_contact(core, monotonic, &peer.robot_id, peer.address).ok()
        });
    }

    fn record_trust(&mut self, context: &mut WorkerContext, profile: &RobotProfile, now: RunTime) {
        let Some(valid_until) = self.trusted_until else {
            return;
        };
        context.history.record_trust(&TrustObservation {
            observer: profile.index,
            target: self.peer,
            site: profile.site as u32,
            zone: self.zone.0,
            checked_at_us: context.to_unix_us(now),
            valid_until_us: context.to_unix_us(profile.clock.find_true_time(valid_until)),
        });
        if std::mem::take(&mut self.awaits_first_trust) {
            self.record_first_trust(context, profile, Some(now));
        }
    }

    /// Records the time to trust if both robots were eligible throughout. Without `trusted_at`, the
    /// contact ended untrusted and the sample is infinite.
    fn record_first_trust(
        &self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        trusted_at: Option<RunTime>,
    ) {
        let (start, end) = (self.period.start, trusted_at.unwrap_or(self.period.end));
        let eligibility = &context.fleet.eligibility;
        if [profile.index, self.peer]
            .into_iter()
            .all(|robot| eligibility.stays_eligible(robot, start..end))
        {
            let sample = trusted_at.map(|time| time.duration_since(start));
            context
                .recorder
                .record_latency(profile.site, Latency::ContactToTrust, start, sample);
        }
    }
}
