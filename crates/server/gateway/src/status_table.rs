//! What robots tell this gateway process. Responders write it, and the runtime's tasks read it.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::contact_history::ContactHistory;
use crate::responder::DiscoveryState;
use crate::sessions::SessionTable;

#[derive(Debug)]
pub(crate) struct StatusTable {
    pub(crate) discovery: DiscoveryState,
    pub(crate) contact_history: Arc<ContactHistory>,
    sessions: Arc<Mutex<SessionTable>>,
}

impl StatusTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            discovery: DiscoveryState::default(),
            contact_history: Arc::default(),
            sessions: Arc::new(SessionTable::new(seed).into()),
        }
    }

    pub(crate) fn get_sessions(&self) -> Arc<Mutex<SessionTable>> {
        self.sessions.clone()
    }
}
