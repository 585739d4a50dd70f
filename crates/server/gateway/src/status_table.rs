//! What robots tell this gateway process. Responders write it, and the runtime's tasks read it.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qlease_core::status::ReportedStatus;
use qlease_core::{MonotonicTime, RobotId};

use crate::catalog::Site;
use crate::contact_history::ContactHistory;
use crate::discovery_budgets::DiscoveryBudgets;
use crate::forwarder::ForwardingTargets;
use crate::join_table::JoinTable;
use crate::sessions::SessionTable;
use crate::start_pacer::StartPacer;

/// Each part has its own locks. A thread that also needs the catalog locks that first.
#[derive(Debug)]
pub(crate) struct StatusTable {
    pub(crate) discovery: Mutex<DiscoveryState>,
    pub(crate) forwarding_targets: ForwardingTargets,
    pub(crate) contact_history: Arc<ContactHistory>,
    pub(crate) sessions: SessionTable,
    pub(crate) starts: Mutex<StartPacer>,
}

#[derive(Debug, Default)]
pub(crate) struct DiscoveryState {
    pub(crate) join_table: JoinTable,
    pub(crate) budgets: DiscoveryBudgets,
    pub(crate) itineraries: crate::itinerary_cache::ItineraryCache,
}

impl StatusTable {
    pub(crate) fn new(seed: [u8; 32], identity_seed: [u8; 32]) -> Self {
        let sessions = SessionTable::new(identity_seed);
        sessions.limited_time.lock().process_id = u64::from_le_bytes(
            qlease_core::Digest::compute("qlease/process-id", &seed).get_prefix(),
        );
        Self {
            discovery: Mutex::default(),
            forwarding_targets: ForwardingTargets::new(seed),
            contact_history: Arc::default(),
            sessions,
            starts: Mutex::default(),
        }
    }

    pub(crate) fn list_reports(
        &self,
        now: MonotonicTime,
        site: &Site,
        robot: Option<&RobotId>,
    ) -> Vec<(RobotId, ReportedStatus)> {
        self.sessions.list_reports(now, site, robot)
    }

    pub(crate) fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        self.sessions.list_cloned_robots(now)
    }
}
