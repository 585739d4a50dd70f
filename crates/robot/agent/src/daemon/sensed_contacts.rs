//! The contacts that `check_surroundings` begins and ends. They belong to no connection, so a client
//! may connect for each call.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::Robot;
use qlease_robot::peer::CONTACT_COUNT_MAX;

use super::contacts::{ConnectionId, Contacts};

/// The owner of these contacts. Connections count from zero and never reach it.
const OWNER: ConnectionId = ConnectionId(u64::MAX);

/// How long a contact lasts after the first call that omits it. It spans a sensor's dropout and the
/// interval between another client's calls, and is below the lifetime of a key proof.
pub(super) const OMITTED_LIFETIME: Duration = Duration::from_secs(2);

/// How long contacts last when the calls stop.
pub(super) const IDLE_LIFETIME: Duration = Duration::from_secs(30);

/// The most approaching robots of one call that get a contact, which leaves slots for neighbours.
const APPROACHING_COUNT_MAX: usize = CONTACT_COUNT_MAX / 4;

/// The expiry of each contact.
#[derive(Default)]
pub(super) struct SensedContacts(BTreeMap<RobotId, MonotonicTime>);

impl SensedContacts {
    /// Applies one call. A robot for which no slot is left gets no contact, and so stays untrusted.
    pub(super) fn update_contacts<'a>(
        &mut self,
        contacts: &mut Contacts,
        robot: &mut Robot,
        now: MonotonicTime,
        neighbours: impl Iterator<Item = &'a RobotId> + Clone,
        approaching: impl Iterator<Item = &'a RobotId>,
    ) {
        let (omitted_expiry, idle_expiry) = (now + OMITTED_LIFETIME, now + IDLE_LIFETIME);
        for expiry in self.0.values_mut() {
            *expiry = omitted_expiry.min(*expiry);
        }
        for robot_id in neighbours.clone() {
            if let Some(expiry) = self.0.get_mut(robot_id) {
                *expiry = idle_expiry;
            }
        }
        let mut has_evicted = false;
        for robot_id in neighbours {
            if contacts.check_capacity(robot_id).is_err() && !has_evicted {
                // Robots that have left or are only approaching yield their slots.
                self.end_expired_contacts(contacts, robot, omitted_expiry);
                has_evicted = true;
            }
            if contacts
                .begin_contact(robot, now, OWNER, robot_id.clone(), None)
                .is_ok()
            {
                self.0.insert(robot_id.clone(), idle_expiry);
            }
        }
        for robot_id in approaching.take(APPROACHING_COUNT_MAX) {
            if contacts
                .begin_early_contact(OWNER, robot_id.clone())
                .is_ok()
            {
                self.0.insert(robot_id.clone(), idle_expiry);
            }
        }
    }

    /// Ends the contacts that expire at or before `time`.
    pub(super) fn end_expired_contacts(
        &mut self,
        contacts: &mut Contacts,
        robot: &mut Robot,
        time: MonotonicTime,
    ) {
        if self.0.extract_if(.., |_, expiry| *expiry <= time).count() > 0 {
            contacts.end_contacts(robot, OWNER, |robot_id| !self.0.contains_key(robot_id));
        }
    }
}
