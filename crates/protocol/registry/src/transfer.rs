//! Moves a robot from one cell to another. Cells never contact each other, so a client takes each step:
//!
//! 1. `Receive` gives the target the robot's key and revocations, and no grant.
//! 2. `Depart` deletes the source's grant, unless the robot has changed since step 1 read it.
//! 3. `Activate` makes the target the owner. The client first waits until the source's leases have ended.
//!
//! `CancelTransfer` ends step 1 once step 2 has become impossible. A plain removal applies only at the
//! owner, so its acknowledgement means that every later cell has it too.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::read_bounded_vec;
use qlease_core::{ClusterId, Digest, GrantTerms, SiteId, ZoneSet};

use crate::limits::RECORDED_REVOCATION_COUNT_MAX;
use crate::{
    DecisionDigest, EntryError, Labels, Revocation, Revocations, RobotAction, RobotFacts,
    RobotRecord, RobotStatus,
};

/// One robot's move, as one of its two cells records it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// A random value that both cells record.
    pub id: Digest,
    /// The other cell.
    pub peer: ClusterId,
    /// The version of the source's record, which `Depart` expects.
    pub source_version: u64,
    /// The version of the target's record before the move. The robot accepts only a later departure from there.
    pub target_version: u64,
    /// The robot's key hash at its first move. It tells the robot from a duplicate of its ID.
    pub origin: Digest,
    /// The robot's key. It can return to a cell that it has left.
    pub key_hash: Digest,
}

/// The parameters of [`RobotAction::Receive`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `Enrolment`")]
pub struct Arrival {
    pub expected_version: u64,
    pub transfer: Transfer,
    pub site_id: SiteId,
    pub zones: ZoneSet,
    pub terms: GrantTerms,
    pub labels: Labels,
    /// The revocations that cover the robot at the source.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, RECORDED_REVOCATION_COUNT_MAX>")]
    pub revocations: Vec<DecisionDigest>,
}

impl Arrival {
    /// Returns the robot's revocations after the `Receive` at `sequence`.
    pub(crate) fn create_revocations(&self, sequence: u64) -> Revocations {
        let recorded = (self.revocations.iter()).map(|&digest| Revocation { sequence, digest });
        Revocations {
            recorded: recorded.collect(),
            has_unrecorded: false,
        }
    }
}

/// Checks that `action` fits the `record`'s part in a move, if it has one.
pub(crate) fn check_transfer_status(
    record: &RobotRecord,
    action: &RobotAction,
) -> Result<(), EntryError> {
    use RobotAction::{Activate, CancelTransfer, Depart, Receive, Release, RevokeIncoming};
    match (record.status, action) {
        (
            RobotStatus::Incoming,
            Activate { .. } | CancelTransfer { .. } | RevokeIncoming { .. } | Release { .. },
        )
        | (RobotStatus::Departed, Receive(_) | Release { .. }) => Ok(()),
        (RobotStatus::Incoming, _) => Err(EntryError::Incoming),
        (RobotStatus::Departed, _) => Err(EntryError::Departed),
        (_, Activate { .. } | CancelTransfer { .. }) => Err(EntryError::NotIncoming),
        (_, Depart(_)) if record.enrolment.is_none() => Err(EntryError::NotEnrolled),
        (RobotStatus::Active, Receive(_)) => Err(EntryError::AlreadyEnrolled),
        (RobotStatus::Revoked, Receive(_)) => Err(EntryError::Revoked),
        _ => Ok(()),
    }
}

impl RobotFacts {
    /// Checks that `action` means the move or the robot that the `record` has.
    pub(crate) fn check_transfer(
        &self,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Result<(), EntryError> {
        match (action, &self.transfer) {
            // The cancellation of another move would drop the revocation.
            (RobotAction::RevokeIncoming { transfer_id }, Some(transfer))
                if record.status == RobotStatus::Incoming && transfer.id != *transfer_id =>
            {
                Err(EntryError::Incoming)
            }
            // A duplicate would take the revocations that are on their way to the robot that has left.
            (RobotAction::Receive(arrival), Some(transfer))
                if transfer.origin != arrival.transfer.origin =>
            {
                Err(EntryError::OtherRobotDeparted)
            }
            _ => Ok(()),
        }
    }
}
