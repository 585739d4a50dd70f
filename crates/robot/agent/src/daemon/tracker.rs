//! Turns an application's calls into contacts and status reports of the robot core, without I/O.

use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::{Event, PeerHandle, Robot};

use super::contacts::Contacts;
use super::limit_causes::LimitCauses;
use super::sensed_contacts::SensedContacts;

/// How long a sole caller may skip updates with unchanged lists. Contacts last far longer.
const UPDATE_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// The part of the agent that causes radio traffic. The daemon and the fleet simulator share it.
#[derive(Default)]
pub struct ContactTracker {
    pub(super) contacts: Contacts,
    pub(super) limit_causes: LimitCauses,
    sensed_contacts: SensedContacts,
    update_due_at: MonotonicTime,
}

impl ContactTracker {
    /// Begins and ends contacts for one call of `check_surroundings`.
    pub fn update_contacts<'a>(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        neighbours: impl Iterator<Item = &'a RobotId> + Clone,
        approaching: impl Iterator<Item = &'a RobotId>,
    ) {
        self.update_due_at = now + UPDATE_INTERVAL_MAX;
        self.sensed_contacts.update_contacts(
            &mut self.contacts,
            robot,
            now,
            neighbours,
            approaching,
        );
    }

    /// Returns whether [`Self::update_contacts`] is needed even with unchanged lists.
    pub fn is_update_due(&self, now: MonotonicTime) -> bool {
        self.update_due_at <= now
    }

    /// Returns the core's handle of the contact with `robot_id`.
    pub fn get_handle(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        self.contacts.get_handle(robot_id).ok()
    }

    /// Records the untrusted neighbours of a check that found no other cause of a speed limit.
    pub fn record_untrusted<'a>(
        &mut self,
        now: MonotonicTime,
        robot_ids: impl Iterator<Item = Option<&'a RobotId>>,
    ) {
        self.limit_causes.record_untrusted(now, robot_ids);
    }

    /// Returns the next event of `robot` that concerns the caller.
    pub fn poll_event(&mut self, robot: &mut Robot, now: MonotonicTime) -> Option<Event> {
        loop {
            match robot.poll_event()? {
                Event::PeerLocated {
                    robot_id,
                    address,
                    gateway_index,
                } => self
                    .contacts
                    .handle_address(robot, now, &robot_id, gateway_index, address),
                event => return Some(event),
            }
        }
    }

    /// Does the work that is due, and returns when more is due.
    pub fn advance_time(&mut self, robot: &mut Robot, now: MonotonicTime) -> MonotonicTime {
        robot.set_surroundings_reason(now, self.limit_causes.get_reason(now));
        self.sensed_contacts
            .end_expired_contacts(&mut self.contacts, robot, now);
        self.contacts.advance_discovery(robot, now)
    }
}
