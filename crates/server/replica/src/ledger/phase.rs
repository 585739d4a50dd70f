//! Whether the replica has a log, and the log if it has.

use qlease_consensus::CommittedBlock;
use qlease_core::Height;
use qlease_registry::Registry;

use super::state::State;
use super::voter::Voter;

pub(super) enum Phase {
    /// The disk holds no state: it was empty, or a snapshot is replacing the state.
    AwaitingSnapshot,
    Replicating(Box<Log>),
}

/// The committed state, and the agreement on its next block.
pub(super) struct Log {
    pub(super) state: State,
    pub(super) voter: Voter,
    /// A block that consensus has decided and that is not yet stored.
    pub(super) decided: Option<CommittedBlock>,
}

impl Phase {
    pub(super) fn has_log(&self) -> bool {
        matches!(self, Self::Replicating(_))
    }

    pub(super) fn get_log(&self) -> Option<&Log> {
        match self {
            Self::AwaitingSnapshot => None,
            Self::Replicating(log) => Some(log),
        }
    }

    pub(super) fn get_log_mut(&mut self) -> Option<&mut Log> {
        match self {
            Self::AwaitingSnapshot => None,
            Self::Replicating(log) => Some(log),
        }
    }

    pub(super) fn get_registry(&self) -> Option<&Registry> {
        self.get_log().map(|log| &log.state.registry)
    }

    pub(super) fn get_height(&self) -> Height {
        self.get_log().map_or(Height(0), |log| log.state.tip.height)
    }
}
