//! Which IDs an operation applies to.

use qlease_registry::{RobotRecord, RobotStatus};

use crate::{PlanOptions, RobotOperation};

/// What an operation does with an ID that no robot has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnknownIds {
    /// It makes a text ambiguous.
    Refuse,
    /// The same, unless a cell that may have it does not answer. Then it is reported.
    RefuseIfVerified,
    /// It is reported, and the operation applies to the rest.
    Report,
    /// It is blocked.
    Block,
    /// It is listed with the default record.
    List,
}

/// Which IDs an operation applies to.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub(crate) unknown_ids: UnknownIds,
    pub(crate) accepts_blocked_ids: bool,
}

impl Lookup {
    pub(crate) const READ: Self = Self {
        unknown_ids: UnknownIds::List,
        accepts_blocked_ids: true,
    };

    pub(crate) fn new(operation: &RobotOperation, options: PlanOptions) -> Self {
        use RobotOperation::{Reinstate, Release, RemoveZones, Retire, Revoke};
        Self {
            unknown_ids: match operation {
                Revoke if options.block_unknown_ids => UnknownIds::Block,
                Revoke | RemoveZones { .. } => UnknownIds::Report,
                Retire => UnknownIds::RefuseIfVerified,
                _ => UnknownIds::Refuse,
            },
            accepts_blocked_ids: matches!(operation, Reinstate | Retire | Release),
        }
    }

    pub(crate) fn is_known(self, record: &RobotRecord) -> bool {
        match record.status {
            RobotStatus::Active
            | RobotStatus::Expired
            | RobotStatus::Retired
            | RobotStatus::Incoming
            | RobotStatus::Unreadable
            | RobotStatus::Departed => true,
            RobotStatus::Revoked => record.enrolment.is_some() || self.accepts_blocked_ids,
            RobotStatus::Unenrolled => false,
        }
    }

    /// Returns whether an unknown ID makes a text ambiguous. `is_verified` means that every cell has answered.
    pub(super) fn refuses_unknown_ids(self, is_verified: bool) -> bool {
        self.unknown_ids == UnknownIds::Refuse
            || self.unknown_ids == UnknownIds::RefuseIfVerified && is_verified
    }

    pub(super) fn accepts_unknown_ids(self) -> bool {
        matches!(self.unknown_ids, UnknownIds::Block | UnknownIds::List)
    }
}
