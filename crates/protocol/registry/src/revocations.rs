//! The revocations that cover a robot, so that lifting one does not lift the others.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::RobotId;
use serde::Serialize;

use crate::{DecisionDigest, EntryError, Registry, RobotStatus};

/// A decision that revoked a robot.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct Revocation {
    /// The decision's audit log sequence.
    pub sequence: u64,
    /// The decision's digest.
    pub digest: DecisionDigest,
}

/// The revocations that cover one robot. There is one at least if the robot is revoked, else none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Revocations {
    /// The revocations, oldest first.
    pub recorded: Vec<Revocation>,
    /// Whether the audit log may have others: from rules version 1, or beyond
    /// [`RECORDED_REVOCATION_COUNT_MAX`](crate::limits::RECORDED_REVOCATION_COUNT_MAX).
    pub has_unrecorded: bool,
}

impl Revocations {
    pub(crate) fn add_revocation(&mut self, revocation: Revocation, count_max: usize) {
        if self.recorded.last() == Some(&revocation) {
            return;
        }
        if self.recorded.len() < count_max {
            self.recorded.reserve_exact(1);
            self.recorded.push(revocation);
        } else {
            self.has_unrecorded = true;
        }
    }

    pub(crate) fn lift_revocation(&mut self, digest: DecisionDigest) -> Result<(), EntryError> {
        let index = self
            .recorded
            .iter()
            .position(|revocation| revocation.digest == digest)
            .ok_or(EntryError::UnknownRevocation)?;
        if self.recorded.len() == 1 && !self.has_unrecorded {
            return Err(EntryError::LastRevocation);
        }
        self.recorded.remove(index);
        Ok(())
    }
}

impl Registry {
    /// Returns the revocations that cover `robot_id`.
    pub fn get_revocations(&self, robot_id: &RobotId) -> Revocations {
        let stored = self.revocations.get(robot_id).cloned();
        stored.unwrap_or_else(|| Revocations {
            recorded: Vec::new(),
            has_unrecorded: self
                .get_robot(robot_id)
                .is_some_and(|record| record.status == RobotStatus::Revoked),
        })
    }
}
