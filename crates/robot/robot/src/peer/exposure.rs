//! Which contacts count as exposure: those with a near robot, whether or not it is trusted.

use qlease_core::RobotId;

use super::{PeerHandle, PeerSet};
use crate::Robot;

impl Robot {
    /// Records for operators that `robot_id` is near. It is needed only while no contact can begin
    /// because the address is unknown, as that of a revoked robot is. Call it about once a second.
    pub fn record_unlocated_contact(&mut self, robot_id: &RobotId) {
        self.contact_log.record_contact(robot_id);
    }

    pub(super) fn record_contact_end(&mut self, handle: PeerHandle) {
        if let Some(contact) = self.peers.contacts.get(handle)
            && !contact.is_approaching
        {
            self.contact_log.record_contact(&contact.robot_id);
        }
    }
}

impl PeerSet {
    pub(crate) fn iter_near_robots(&self) -> impl Iterator<Item = &RobotId> {
        self.contacts
            .iter()
            .filter(|contact| !contact.is_approaching)
            .map(|contact| &contact.robot_id)
    }
}
