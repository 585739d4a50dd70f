//! The planner of a robot. It senses neighbours at each check, and passes them to the agent's code.
//!
//! Each robot checks at its own phase, so two neighbours notice each other up to a check interval
//! apart. Between checks the planner follows changed verdicts, as a subscriber of the agent does.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::time::Duration;

use qlease_agent::ContactTracker;
use qlease_robot::Robot;
use qlease_robot::peer::PeerHandle;
use smallvec::SmallVec;

use super::contact::{Contact, VerdictSummary, import_pair_key};
use super::context::WorkerContext;
use super::detector::Detector;
use super::robot::RobotProfile;
use crate::metrics::Counter;
use crate::time::RunTime;
use crate::world::{Meeting, MeetingSchedule, RobotIndex, World};

/// Contacts that are stored, and therefore prefetched, with the robot. It has ten on average.
const INLINE_CONTACT_COUNT: usize = 16;
/// A cached pair key is imported this long before its meeting, which the peer may notice first.
const IMPORT_LEAD_TIME: Duration = Duration::from_millis(200);

pub(super) struct Neighbours {
    /// The agent's contacts, which send what those of a real robot send.
    tracker: ContactTracker,
    /// Replaces the meetings and the contacts if robots have positions.
    detector: Option<Box<Detector>>,
    meetings: Peekable<MeetingSchedule>,
    meeting_count: usize,
    /// The meetings whose pair keys are imported, and which the planner has not yet sensed.
    upcoming_meetings: VecDeque<Meeting>,
    /// How long before a meeting the planner lists the peer as approaching.
    notice: Duration,
    contacts: SmallVec<[Contact; INLINE_CONTACT_COUNT]>,
}

impl Neighbours {
    pub(super) fn new(world: &World, robot: RobotIndex, now: RunTime) -> Self {
        Self {
            tracker: ContactTracker::default(),
            detector: world
                .get_scenario()
                .motion
                .as_ref()
                .map(|motion| Detector::new(world, motion, robot, now).into()),
            meetings: world.schedule_meetings(robot, now).peekable(),
            meeting_count: 0,
            upcoming_meetings: VecDeque::new(),
            notice: Duration::from_secs_f64(world.get_scenario().neighbours.notice_s),
            contacts: SmallVec::new(),
        }
    }

    /// Senses the neighbours at `now` and checks them, like one call of `check_surroundings` or `check_detections`.
    /// Returns whether the robot reports that a neighbour slows it.
    pub(super) fn check_surroundings(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) -> bool {
        let monotonic = profile.read_clocks(context, now).monotonic;
        match &mut self.detector {
            Some(detector) => {
                detector.check_detections(context, profile, (core, &mut self.tracker), now)
            }
            None => self.check_identities(context, profile, core, now),
        }
        context.call_core(profile.site, || self.tracker.advance_time(core, monotonic));
        self.tracker.has_lasting_limit(monotonic)
    }

    fn check_identities(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) {
        self.import_pair_keys(context, profile, core, now);
        let has_changed = self.sense_contacts(context, profile, now);
        let monotonic = profile.read_clocks(context, now).monotonic;
        // A call with the same lists only renews the contacts' lifetime.
        if has_changed || self.tracker.is_update_due(monotonic) {
            let list_ids = |is_near: bool| {
                let contacts = self.contacts.iter();
                contacts
                    .filter(move |contact| contact.is_near() == is_near)
                    .map(|contact| &contact.robot_id)
            };
            context.call_core(profile.site, || {
                self.tracker
                    .update_contacts(core, monotonic, list_ids(true), list_ids(false))
            });
        }
        self.update_verdicts(context, profile, core, now, |_| true);
        let check_count = self.contacts.len() as u64;
        context
            .recorder
            .add_count(profile.site, Counter::PeerChecks, check_count);
        let untrusted_ids = self
            .contacts
            .iter()
            .filter(|contact| contact.is_near() && contact.trusted_until.is_none())
            .map(|contact| Some(&contact.robot_id));
        let has_lease = core.get_motion_mode(monotonic).is_normal();
        self.tracker
            .record_untrusted(monotonic, untrusted_ids.filter(|_| has_lease));
    }

    /// Reads the verdicts of the contacts whose handle is unknown or satisfies `is_selected`.
    pub(super) fn update_verdicts(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &Robot,
        now: RunTime,
        is_selected: impl Fn(PeerHandle) -> bool,
    ) {
        let mut contacts: SmallVec<[_; 2 * INLINE_CONTACT_COUNT]> = SmallVec::new();
        for contact in &mut self.contacts {
            if contact.handle.is_none_or(&is_selected) {
                contact.update_zone(&context.fleet.world, now);
                if contact.trusted_until.is_none() {
                    contact.handle = self.tracker.get_handle(&contact.robot_id).ok();
                }
                contacts.push((contact, None));
            }
        }
        let monotonic = profile.read_clocks(context, now).monotonic;
        context.call_core(profile.site, || {
            for (contact, deadline) in &mut contacts {
                *deadline = contact.read_deadline(core, monotonic);
            }
        });
        for (contact, deadline) in contacts {
            let deadline = deadline.map(|deadline| profile.clock.find_true_time(deadline));
            contact.record_verdict(context, profile, now, deadline);
        }
    }

    pub(super) fn summarize_verdicts(
        &self,
        context: &WorkerContext,
        now: RunTime,
    ) -> VerdictSummary {
        if let Some(detector) = &self.detector {
            return detector.summarize_verdicts(context, now);
        }
        let contacts = self.contacts.iter().filter(|contact| contact.is_near());
        VerdictSummary::new(
            context,
            now,
            contacts.map(|contact| (contact.peer, contact.get_grace_end(), contact.trusted_until)),
        )
    }

    /// Counts the trusted ones among the admitted neighbours that should be trusted by `now`, and
    /// all of them.
    pub(super) fn count_trusted(&self, context: &WorkerContext, now: RunTime) -> (u32, u32) {
        if let Some(detector) = &self.detector {
            let summary = detector.summarize_verdicts(context, now);
            return (
                summary.trusted_count as u32,
                (summary.trusted_count + summary.distrusted_count) as u32,
            );
        }
        let admitted = self.contacts.iter().filter(|contact| {
            contact.get_grace_end() <= now && context.fleet.eligibility.is_admitted(contact.peer)
        });
        admitted.fold((0, 0), |(trusted, all), contact| {
            (
                trusted + u32::from(contact.trusted_until.is_some()),
                all + 1,
            )
        })
    }

    /// Returns whether the list of neighbours or of approaching robots has changed.
    fn sense_contacts(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        now: RunTime,
    ) -> bool {
        let mut has_changed = false;
        let is_sensed = |meeting: &mut Meeting| meeting.start <= now + self.notice;
        while let Some(meeting) = self.upcoming_meetings.pop_front_if(is_sensed) {
            let mut contacts = self.contacts.iter_mut();
            if let Some(contact) = contacts.find(|contact| contact.peer == meeting.peer) {
                contact.add_meeting(meeting);
            } else {
                let robot_id = &context.fleet.directory.get_entry(meeting.peer).robot_id;
                self.contacts.push(Contact::new(meeting, robot_id.clone()));
                has_changed = true;
            }
        }
        self.contacts.retain(|contact| {
            let has_ended = contact.period.end < now;
            if has_ended {
                contact.record_end(context, profile, now);
            }
            has_changed |= has_ended || contact.try_mark_near(now);
            !has_ended
        });
        has_changed
    }

    fn import_pair_keys(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) {
        let horizon = now + self.notice + IMPORT_LEAD_TIME;
        while let Some(meeting) = self.meetings.next_if(|meeting| meeting.start <= horizon) {
            import_pair_key(context, profile, core, meeting.peer, self.meeting_count);
            self.meeting_count += 1;
            self.upcoming_meetings.push_back(meeting);
        }
    }
}
