//! An urgent decision between its arrival and the ledger's first deadlines that cover it (R8).
//!
//! The network task and then the ledger's thread own it, and the attester holds a weak reference.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qlease_core::{MonotonicTime, RobotId};
use qlease_registry::{Command, Role};

/// A decision that has not entered the ledger's queue after this long waits for the ledger.
const QUEUING_DURATION_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct UnreadRemoval {
    pub(crate) received_at: MonotonicTime,
    /// The role of the operator whose key has authenticated the connection.
    pub(crate) sender_role: Role,
    /// The robots of the entries that only remove trust.
    pub(crate) robot_ids: Vec<RobotId>,
    is_queued: AtomicBool,
}

impl UnreadRemoval {
    pub(crate) fn new(now: MonotonicTime, sender_role: Role, command: &Command) -> Arc<Self> {
        let changes = command.get_robot_changes().iter();
        let removals = changes.filter(|change| change.action.only_removes_trust());
        Arc::new(Self {
            received_at: now,
            sender_role,
            robot_ids: removals.map(|change| change.robot_id.clone()).collect(),
            is_queued: AtomicBool::new(false),
        })
    }

    /// Records that the decision is in the ledger's queue, so that its connection is read again.
    pub(crate) fn record_queuing(&self) {
        self.is_queued.store(true, Ordering::Relaxed);
    }

    /// Returns whether removals of any other robot can wait behind this one in its connection.
    pub(crate) fn blocks_connection(&self, now: MonotonicTime) -> bool {
        !self.is_queued.load(Ordering::Relaxed) && now >= self.received_at + QUEUING_DURATION_MAX
    }
}
