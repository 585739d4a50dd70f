//! The revocations that cover a robot, so that lifting one does not lift the others.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::RobotId;
use serde::Serialize;

use crate::limits::RECORDED_REVOCATION_COUNT_MAX;
use crate::{DecisionDigest, EntryError, Registry, RobotAction, RobotStatus};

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
    /// The revocations that can be lifted by digest, oldest first.
    pub recorded: Vec<Revocation>,
    /// Whether there are others: from rules version 1, or beyond
    /// [`RECORDED_REVOCATION_COUNT_MAX`]. Only [`RobotAction::Reinstate`] lifts them.
    pub has_unrecorded: bool,
}

impl Revocations {
    /// Returns the action that lifts the revocation with `digest` and no other, or `None` if that
    /// revocation is not recorded. The robot becomes active only if the action is `Reinstate`.
    pub fn plan_lift(&self, digest: DecisionDigest, expected_version: u64) -> Option<RobotAction> {
        match self.clone().lift_revocation(digest) {
            Ok(()) => Some(RobotAction::LiftRevocation {
                expected_version,
                digest,
            }),
            Err(EntryError::LastRevocation) => Some(RobotAction::Reinstate { expected_version }),
            Err(_) => None,
        }
    }

    pub(crate) fn add_revocation(&mut self, revocation: Revocation) {
        if self.recorded.contains(&revocation) {
            return;
        }
        if self.recorded.len() < RECORDED_REVOCATION_COUNT_MAX {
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
