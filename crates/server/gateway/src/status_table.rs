//! What robots tell this gateway process. Responders write it, and the runtime's tasks read it.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qlease_core::status::ReportedStatus;
use qlease_core::{MonotonicTime, RobotId};

use crate::catalog::Site;
use crate::contact_history::ContactHistory;
use crate::responder::DiscoveryState;
use crate::sessions::SessionTable;

/// Each part has its own locks. A thread that also needs the catalog locks that first.
#[derive(Debug)]
pub(crate) struct StatusTable {
    pub(crate) discovery: Mutex<DiscoveryState>,
    pub(crate) contact_history: Arc<ContactHistory>,
    pub(crate) sessions: Arc<Mutex<SessionTable>>,
}

impl StatusTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            discovery: Mutex::default(),
            contact_history: Arc::default(),
            sessions: Arc::new(SessionTable::new(seed).into()),
        }
    }

    pub(crate) fn list_reports(
        &self,
        now: MonotonicTime,
        site: &Site,
        robot: Option<&RobotId>,
    ) -> Vec<(RobotId, ReportedStatus)> {
        self.sessions.lock().list_reports(now, site, robot)
    }

    pub(crate) fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        self.sessions.lock().list_cloned_robots(now)
    }
}
