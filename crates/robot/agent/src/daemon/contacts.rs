//! Turns the application's calls into contacts and status reports of the robot core, without I/O.
//!
//! A contact lasts while a connection owns it or `check_surroundings` lists it. The latter belongs to
//! no connection, so a client may connect for each call.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::peer::{CONTACT_COUNT_MAX, ContactError, Proximity};
use qlease_robot::{DistrustReason, PeerHandle, Robot};

use super::limit_causes::LimitCauses;
use crate::protocol::PeerState;

/// How long a contact lasts after the first call that omits it. It spans a sensor's dropout and the
/// interval between another client's calls, and is below the lifetime of a key proof.
pub(super) const OMITTED_LIFETIME: Duration = Duration::from_secs(2);

/// How long an omitted contact keeps exchanging key proofs, unless it has returned from a pause before.
/// Most omitted robots have left, and their proofs would be a quarter of all.
const PAUSE_DELAY: Duration = Duration::from_millis(250);

/// How long contacts last when the calls stop.
pub(super) const IDLE_LIFETIME: Duration = Duration::from_secs(30);

/// The most approaching robots of one call that get a contact, which leaves slots for neighbours.
const APPROACHING_COUNT_MAX: usize = CONTACT_COUNT_MAX / 4;

/// Identifies a client connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ConnectionId(pub(super) u64);

/// The part of the agent that causes radio traffic. The daemon and the fleet simulator share it.
#[derive(Default)]
pub struct ContactTracker {
    contacts: Vec<Contact>,
    /// The result of [`compute_id_hint`] for each contact, so that a search reads few cache lines.
    id_hints: Vec<u16>,
    /// No contact's `sensed_until` or pause is earlier.
    next_expiry: MonotonicTime,
    updated_at: MonotonicTime,
    pub(super) limit_causes: LimitCauses,
    /// Since when every scan has had an unmatched detection that limits the speed.
    pub(super) unmatched_since: Option<MonotonicTime>,
    /// When that last made the robot try another gateway.
    pub(super) gateway_changed_at: MonotonicTime,
}

struct Contact {
    robot_id: RobotId,
    handle: PeerHandle,
    proximity: Proximity,
    owners: Vec<ConnectionId>,
    sensed_until: Option<MonotonicTime>,
    /// Like `sensed_until`, but only the list of neighbours extends it.
    near_until: MonotonicTime,
    /// When the application last named it as near.
    named_at: MonotonicTime,
    pause: Pause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    /// The latest call has listed the contact.
    Unplanned,
    Due(MonotonicTime),
    Active,
    /// The contact has resumed, so its omissions are dropouts or the calls of another client.
    Disabled,
}

impl ContactTracker {
    /// Applies one call of `check_surroundings`. A robot for which no slot is left gets no contact,
    /// and so stays untrusted.
    pub fn update_contacts<'a>(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        neighbours: impl Iterator<Item = &'a RobotId>,
        approaching: impl Iterator<Item = &'a RobotId>,
    ) {
        let omitted_expiry = now + OMITTED_LIFETIME;
        for contact in &mut self.contacts {
            contact.sensed_until = contact.sensed_until.min(Some(omitted_expiry));
            contact.near_until = contact.near_until.min(omitted_expiry);
            if contact.pause == Pause::Unplanned && contact.owners.is_empty() {
                contact.pause = Pause::Due(now + PAUSE_DELAY);
            }
        }
        let refused_ids: Vec<_> = neighbours
            .filter(|robot_id| !self.try_sense_robot(robot, now, robot_id, Proximity::Near))
            .collect();
        if !refused_ids.is_empty() {
            // Robots that have left or are only approaching yield their slots.
            self.end_expired_contacts(robot, omitted_expiry);
        }
        for robot_id in refused_ids {
            if !self.try_sense_robot(robot, now, robot_id, Proximity::Near) {
                robot.record_unlocated_contact(robot_id);
            }
        }
        for robot_id in approaching.take(APPROACHING_COUNT_MAX) {
            self.try_sense_robot(robot, now, robot_id, Proximity::Approaching);
        }
        (self.updated_at, self.next_expiry) = (now, self.next_expiry.min(now + PAUSE_DELAY));
    }

    /// Returns whether a sole caller must repeat [`Self::update_contacts`] with unchanged lists.
    pub fn is_update_due(&self, now: MonotonicTime) -> bool {
        self.updated_at + IDLE_LIFETIME / 2 <= now
    }

    /// Returns the core's handle of the contact with `robot_id`.
    pub fn get_handle(&self, robot_id: &RobotId) -> Result<PeerHandle, DistrustReason> {
        let index = self.find_index(robot_id).ok_or(DistrustReason::NoContact)?;
        Ok(self.contacts[index].handle)
    }

    /// Records the untrusted neighbours of a check that found no other cause of a speed limit.
    pub fn record_untrusted<'a>(
        &mut self,
        now: MonotonicTime,
        robot_ids: impl Iterator<Item = Option<&'a RobotId>>,
    ) {
        self.limit_causes.record_untrusted(now, robot_ids);
    }

    /// Returns whether the robot reports a speed limit because of its surroundings.
    pub fn has_lasting_limit(&self, now: MonotonicTime) -> bool {
        self.limit_causes.get_reason(now).is_some()
    }

    /// Ends expired contacts, and tells `robot` which cause of a speed limit to report.
    pub fn advance_time(&mut self, robot: &mut Robot, now: MonotonicTime) {
        robot.set_surroundings_reason(now, self.limit_causes.get_reason(now));
        if self.next_expiry <= now {
            self.end_expired_contacts(robot, now);
            self.pause_omitted_contacts(robot, now);
        }
    }

    /// Omits from later reports the contacts that last only because the calls have stopped.
    pub(super) fn exclude_idle_contacts(&self, robot: &mut Robot, now: MonotonicTime) {
        for contact in &self.contacts {
            if contact.owners.is_empty() && contact.named_at + OMITTED_LIFETIME <= now {
                robot.set_contact_reported(contact.handle, false);
            }
        }
    }

    pub(super) fn begin_contact(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        owner: ConnectionId,
        robot_id: &RobotId,
    ) -> Result<(), ContactError> {
        let contact = self
            .open_contact(robot, now, robot_id, Proximity::Near)
            .inspect_err(|_| robot.record_unlocated_contact(robot_id))?;
        if !contact.owners.contains(&owner) {
            contact.owners.push(owner);
        }
        Ok(())
    }

    /// Ends the contacts of `owner` whose robot ID satisfies `is_selected`.
    pub(super) fn end_contacts(
        &mut self,
        robot: &mut Robot,
        owner: ConnectionId,
        is_selected: impl Fn(&RobotId) -> bool,
    ) {
        for contact in &mut self.contacts {
            if is_selected(&contact.robot_id) {
                contact.owners.retain(|other| *other != owner);
            }
        }
        self.end_unused_contacts(robot);
    }

    /// Opens every contact again, with a `robot` that replaces the one that issued the handles.
    pub(super) fn restart_contacts(&mut self, robot: &mut Robot, now: MonotonicTime) {
        self.retain_contacts(|contact| {
            contact.pause = Pause::Unplanned;
            let result = robot.open_contact(now, &contact.robot_id, contact.proximity);
            result.map(|handle| contact.handle = handle).is_ok()
        });
    }

    pub(super) fn build_state(
        &self,
        robot: &Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
    ) -> PeerState {
        match self.get_handle(robot_id) {
            Ok(handle) => build_peer_state(robot, now, handle),
            Err(reason) => reason.into(),
        }
    }

    /// Builds the states of the contacts, and of the peers that have sent a pose.
    pub(super) fn build_states(
        &self,
        robot: &Robot,
        now: MonotonicTime,
    ) -> BTreeMap<RobotId, PeerState> {
        let contacts = self
            .contacts
            .iter()
            .map(|contact| (contact.handle, &contact.robot_id, None));
        let located_peers = robot
            .iter_located_peers()
            .map(|(handle, robot_id, pose)| (handle, robot_id, Some(*pose)));
        let mut states = BTreeMap::new();
        for (handle, robot_id, pose) in contacts.chain(located_peers) {
            states.insert(
                robot_id.clone(),
                PeerState {
                    pose,
                    ..build_peer_state(robot, now, handle)
                },
            );
        }
        states
    }

    fn find_index(&self, robot_id: &RobotId) -> Option<usize> {
        let hint = compute_id_hint(robot_id);
        let mut entries = self.id_hints.iter().zip(&self.contacts);
        entries.position(|(other, contact)| *other == hint && contact.robot_id == *robot_id)
    }

    /// Returns whether the sensed robot has a contact.
    fn try_sense_robot(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
        proximity: Proximity,
    ) -> bool {
        self.open_contact(robot, now, robot_id, proximity)
            .map(|contact| {
                contact.sensed_until = Some(now + IDLE_LIFETIME);
                if proximity == Proximity::Near {
                    contact.near_until = now + IDLE_LIFETIME;
                }
            })
            .is_ok()
    }

    fn open_contact(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
        proximity: Proximity,
    ) -> Result<&mut Contact, ContactError> {
        match self.find_index(robot_id) {
            Some(index) => {
                let contact = &mut self.contacts[index];
                let has_departed = (contact.proximity, proximity)
                    == (Proximity::Near, Proximity::Approaching)
                    && contact.owners.is_empty()
                    && contact.near_until <= now;
                if has_departed {
                    // The core reports a near contact in every interval until it ends.
                    robot.end_contact(contact.handle);
                }
                let was_paused = contact.pause == Pause::Active;
                contact.pause = match contact.pause {
                    Pause::Unplanned | Pause::Due(_) => Pause::Unplanned,
                    Pause::Active | Pause::Disabled => Pause::Disabled,
                };
                if was_paused {
                    robot.open_contact(now, robot_id, proximity)?;
                }
                if has_departed
                    || (contact.proximity, proximity) == (Proximity::Approaching, Proximity::Near)
                {
                    contact.handle = robot.open_contact(now, robot_id, proximity)?;
                    contact.proximity = proximity;
                }
                // Only an idle contact can have been excluded from the reports.
                if proximity == Proximity::Near
                    && std::mem::replace(&mut contact.named_at, now) + OMITTED_LIFETIME <= now
                {
                    robot.set_contact_reported(contact.handle, true);
                }
                Ok(contact)
            }
            None if self.contacts.len() == CONTACT_COUNT_MAX => Err(ContactError::TooManyContacts),
            None => {
                let contact = Contact {
                    handle: robot.open_contact(now, robot_id, proximity)?,
                    robot_id: robot_id.clone(),
                    proximity,
                    owners: Vec::new(),
                    sensed_until: None,
                    near_until: now,
                    named_at: now,
                    pause: Pause::Unplanned,
                };
                self.id_hints.push(compute_id_hint(robot_id));
                self.contacts.push(contact);
                Ok(self.contacts.last_mut().expect("a contact was just added"))
            }
        }
    }

    fn pause_omitted_contacts(&mut self, robot: &mut Robot, now: MonotonicTime) {
        for contact in &mut self.contacts {
            match contact.pause {
                Pause::Due(time) if time <= now => {
                    robot.pause_contact(contact.handle);
                    contact.pause = Pause::Active;
                }
                Pause::Due(time) => self.next_expiry = self.next_expiry.min(time),
                _ => {}
            }
        }
    }

    /// Ends the contacts without an owner that expire at or before `time`.
    fn end_expired_contacts(&mut self, robot: &mut Robot, time: MonotonicTime) {
        for contact in &mut self.contacts {
            contact.sensed_until.take_if(|expiry| *expiry <= time);
        }
        let expiries = self
            .contacts
            .iter()
            .filter_map(|contact| contact.sensed_until);
        self.next_expiry = expiries.min().unwrap_or(MonotonicTime::MAX);
        self.end_unused_contacts(robot);
    }

    fn end_unused_contacts(&mut self, robot: &mut Robot) {
        self.retain_contacts(|contact| {
            let is_used = !contact.owners.is_empty() || contact.sensed_until.is_some();
            if !is_used {
                robot.end_contact(contact.handle);
            }
            is_used
        });
    }

    fn retain_contacts(&mut self, mut is_retained: impl FnMut(&mut Contact) -> bool) {
        for index in (0..self.contacts.len()).rev() {
            if !is_retained(&mut self.contacts[index]) {
                self.contacts.swap_remove(index);
                self.id_hints.swap_remove(index);
            }
        }
    }
}

/// The hint only shortens a linear search, so collisions need no secret key.
fn compute_id_hint(robot_id: &RobotId) -> u16 {
    foldhash::fast::FixedState::default().hash_one(robot_id) as u16
}

fn build_peer_state(robot: &Robot, now: MonotonicTime, handle: PeerHandle) -> PeerState {
    let lease = match robot.get_peer_lease(now, handle) {
        Ok(lease) => lease,
        Err(reason) => return reason.into(),
    };
    let reason = (robot.get_peer_lease(lease.valid_until, handle).err())
        .filter(|reason| {
            matches!(
                reason,
                DistrustReason::NoCertificate | DistrustReason::GrantEnded
            )
        })
        .unwrap_or(DistrustReason::NoKeyProof);
    let is_ending = |(_, deadline): &(_, MonotonicTime)| *deadline < lease.valid_until;
    let lasting_zones = lease.iter_zones().filter(|zone| !is_ending(zone));
    PeerState {
        zones: lasting_zones.map(|(zone, _)| zone).collect(),
        ending_zones: lease.iter_zones().filter(is_ending).collect(),
        valid_until_us: lease.valid_until,
        reason,
        pose: None,
        proxied: lease.terms.is_proxied(),
    }
}
