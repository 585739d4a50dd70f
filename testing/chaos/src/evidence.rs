//! Counters that show that each fault really acted.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qlease_sim::Evidence;

/// The evidence of all faults of a run. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct EvidenceLog(Arc<Mutex<BTreeMap<usize, Evidence>>>);

impl EvidenceLog {
    pub(crate) fn select_fault(&self, fault_index: usize) -> FaultEvidence {
        FaultEvidence {
            log: self.clone(),
            fault_index,
        }
    }

    pub(crate) fn take_evidence(&self, fault_index: usize) -> Evidence {
        self.0.lock().remove(&fault_index).unwrap_or_default()
    }
}

/// The counters of one fault.
#[derive(Clone)]
pub(crate) struct FaultEvidence {
    log: EvidenceLog,
    fault_index: usize,
}

impl FaultEvidence {
    pub(crate) fn add_count(&self, key: &str, count: u64) {
        *self
            .log
            .0
            .lock()
            .entry(self.fault_index)
            .or_default()
            .entry(key.to_owned())
            .or_default() += count;
    }
}
