//! The contacts that clients have begun, and the discovery of their addresses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::peer::{CONTACT_COUNT_MAX, ContactError};
use qlease_robot::{DistrustReason, LOCATED_ADDRESS_COUNT_MAX, MotionMode, PeerHandle, Robot};

use crate::protocol::PeerState;

/// How long one discovered address is tried before the gateways are asked again and the next is
/// tried. A cold contact takes 300 ms at the 99th percentile.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);

/// The first retry of a request that yielded no address, which doubles up to the interval above. A
/// gateway that the robot does not renew through answers the first request with a cookie.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Replaces [`DISCOVERY_INTERVAL`] for an approaching robot, whose contact may be waiting for airtime.
const EARLY_DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);

/// Identifies a client connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionId(pub(super) u64);

#[derive(Default)]
pub(super) struct Contacts(BTreeMap<RobotId, Contact>);

#[derive(Default)]
struct Contact {
    /// The contact ends when the last of these connections ends it or closes.
    owners: BTreeSet<ConnectionId>,
    /// Absent until an address is known.
    handle: Option<PeerHandle>,
    /// Absent if the application supplied the address.
    discovery: Option<Discovery>,
    supplied_address: Option<SocketAddr>,
}

/// Gateways are untrusted, so every reported address gets its turn until one authenticates.
#[derive(Default)]
struct Discovery {
    due_at: MonotonicTime,
    retry_interval: Duration,
    /// Whether the robot is only approaching.
    is_early: bool,
    /// The address that is being tried.
    address: Option<SocketAddr>,
    /// Each with the index of the gateway that reported it.
    candidates: VecDeque<(usize, SocketAddr)>,
}

impl Contacts {
    pub(super) fn begin_contact(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        owner: ConnectionId,
        robot_id: RobotId,
        address: Option<SocketAddr>,
    ) -> Result<(), ContactError> {
        self.check_capacity(&robot_id)?;
        let handle = address
            .map(|address| robot.begin_contact(now, &robot_id, address))
            .transpose()?;
        let contact = self.0.entry(robot_id.clone()).or_default();
        contact.owners.insert(owner);
        if handle.is_some() {
            (contact.handle, contact.discovery) = (handle, None);
            contact.supplied_address = address;
        } else {
            if contact.handle.is_none() {
                robot.record_unlocated_contact(&robot_id);
            }
            contact
                .discovery
                .get_or_insert_default()
                .promote_contact(robot, now, &robot_id);
        }
        Ok(())
    }

    /// Begins a contact that uses only spare airtime until [`Self::begin_contact`] is called for it.
    pub(super) fn begin_early_contact(
        &mut self,
        owner: ConnectionId,
        robot_id: RobotId,
    ) -> Result<(), ContactError> {
        self.check_capacity(&robot_id)?;
        let contact = self.0.entry(robot_id).or_default();
        if contact.owners.is_empty() {
            contact.discovery.get_or_insert_default().is_early = true;
        }
        contact.owners.insert(owner);
        Ok(())
    }

    /// Checks that the contact with `robot_id` exists or can begin.
    pub(super) fn check_capacity(&self, robot_id: &RobotId) -> Result<(), ContactError> {
        if self.0.len() == CONTACT_COUNT_MAX && !self.0.contains_key(robot_id) {
            return Err(ContactError::TooManyContacts);
        }
        Ok(())
    }

    /// Begins every contact again, with a `robot` that replaces the one that issued the handles.
    pub(super) fn restart_contacts(&mut self, robot: &mut Robot, now: MonotonicTime) {
        for (robot_id, contact) in &mut self.0 {
            contact.handle = contact
                .supplied_address
                .and_then(|address| robot.begin_contact(now, robot_id, address).ok());
            if let Some(discovery) = &mut contact.discovery {
                *discovery = Discovery {
                    is_early: discovery.is_early,
                    ..Discovery::default()
                };
            }
        }
    }

    /// Ends the contacts of `owner` whose robot ID satisfies `is_selected`.
    pub(super) fn end_contacts(
        &mut self,
        robot: &mut Robot,
        owner: ConnectionId,
        is_selected: impl Fn(&RobotId) -> bool,
    ) {
        let is_ended = |robot_id: &RobotId, contact: &mut Contact| {
            is_selected(robot_id) && contact.owners.remove(&owner) && contact.owners.is_empty()
        };
        for handle in self
            .0
            .extract_if(.., is_ended)
            .filter_map(|(_, contact)| contact.handle)
        {
            robot.end_contact(handle);
        }
    }

    pub(super) fn get_handle(&self, robot_id: &RobotId) -> Result<PeerHandle, DistrustReason> {
        self.0
            .get(robot_id)
            .ok_or(DistrustReason::NoContact)?
            .handle
            .ok_or(DistrustReason::NoKeyProof)
    }

    pub(super) fn build_state(
        &self,
        robot: &Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
    ) -> PeerState {
        let lease = match self
            .get_handle(robot_id)
            .and_then(|handle| robot.get_peer_lease(now, handle))
        {
            Ok(lease) => lease,
            Err(reason) => return reason.into(),
        };
        let reason = match robot.get_motion_mode(lease.valid_until) {
            MotionMode::Normal { .. } => DistrustReason::NoKeyProof,
            MotionMode::Conservative { .. } => DistrustReason::NoCertificate,
        };
        PeerState {
            zones: lease.zones.iter().collect(),
            valid_until_us: lease.valid_until,
            reason,
        }
    }

    pub(super) fn build_states(
        &self,
        robot: &Robot,
        now: MonotonicTime,
    ) -> BTreeMap<RobotId, PeerState> {
        self.0
            .keys()
            .map(|robot_id| (robot_id.clone(), self.build_state(robot, now, robot_id)))
            .collect()
    }

    /// Asks for the addresses of contacts that fail to authenticate. Returns when it is next due.
    pub(super) fn advance_discovery(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
    ) -> MonotonicTime {
        let mut timeout = MonotonicTime::MAX;
        for (robot_id, contact) in &mut self.0 {
            let lease = contact
                .handle
                .map(|handle| robot.get_peer_lease(now, handle));
            let is_address_adequate =
                matches!(lease, Some(Ok(_) | Err(DistrustReason::NoCertificate)));
            let Some(discovery) = contact.discovery.as_mut().filter(|_| !is_address_adequate)
            else {
                continue;
            };
            if discovery.due_at <= now {
                discovery.retry_interval =
                    (2 * discovery.retry_interval).clamp(FIRST_RETRY_INTERVAL, DISCOVERY_INTERVAL);
                discovery.due_at = now + discovery.retry_interval;
                robot.request_peer_address(robot_id);
                if !discovery.is_early {
                    robot.record_unlocated_contact(robot_id);
                }
                contact.handle = discovery
                    .try_next_address(robot, now, robot_id)
                    .or(contact.handle);
            }
            timeout = timeout.min(discovery.due_at);
        }
        timeout
    }

    pub(super) fn handle_address(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
        gateway_index: usize,
        address: SocketAddr,
    ) {
        let Some(Contact {
            handle,
            discovery: Some(discovery),
            ..
        }) = self.0.get_mut(robot_id)
        else {
            return;
        };
        discovery.insert_candidate(gateway_index, address);
        if handle.is_none() {
            *handle = discovery.try_next_address(robot, now, robot_id);
        }
    }
}

impl Discovery {
    /// Each gateway has its own slots, so that a faulty one cannot exclude the addresses of another.
    fn insert_candidate(&mut self, gateway_index: usize, address: SocketAddr) {
        let own_candidates = self
            .candidates
            .iter()
            .filter(|(index, _)| *index == gateway_index);
        if own_candidates.count() < LOCATED_ADDRESS_COUNT_MAX
            && self.candidates.iter().all(|(_, other)| *other != address)
        {
            self.candidates.push_back((gateway_index, address));
        }
    }

    /// Gives the contact with an approaching robot that has arrived its full priority.
    fn promote_contact(&mut self, robot: &mut Robot, now: MonotonicTime, robot_id: &RobotId) {
        if std::mem::take(&mut self.is_early)
            && let Some(address) = self.address
        {
            self.due_at = self.due_at.min(now + DISCOVERY_INTERVAL);
            robot.begin_contact(now, robot_id, address).ok();
        }
    }

    fn try_next_address(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        robot_id: &RobotId,
    ) -> Option<PeerHandle> {
        let (_, address) = self.candidates.pop_front()?;
        self.address = Some(address);
        if self.is_early {
            self.due_at = now + EARLY_DISCOVERY_INTERVAL;
            return robot.begin_early_contact(now, robot_id, address).ok();
        }
        self.due_at = now + DISCOVERY_INTERVAL;
        // The robot ID and the contact count were checked when the contact began.
        robot.begin_contact(now, robot_id, address).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_that_answers_first_and_repeatedly_excludes_no_other_address() {
        let mut discovery = Discovery::default();
        for port in 1..=100 {
            discovery.insert_candidate(0, ([192, 0, 2, 1], port).into());
        }
        let expected = SocketAddr::from(([192, 0, 2, 2], 1));
        discovery.insert_candidate(1, expected);
        assert_eq!(
            discovery.candidates[LOCATED_ADDRESS_COUNT_MAX],
            (1, expected)
        );
    }
}
