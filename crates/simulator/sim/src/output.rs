//! The raw result of a run or of one host's part in it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_checker::History;
use serde::Serialize;

use crate::metrics::Measurements;
use crate::scenario::{Fault, FaultKind};
use crate::world::World;

/// Counters that show that a fault took effect.
pub type Evidence = BTreeMap<String, u64>;

/// A fault in a report.
#[derive(Clone, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct FaultRecord {
    /// The fault's `kind`.
    pub kind: String,
    /// Start, in seconds of measured time.
    pub at_s: f64,
    /// End, or `None` if the fault outlasted the run.
    pub end_s: Option<f64>,
    /// What the fault did.
    pub evidence: Evidence,
}

impl FaultRecord {
    /// Describes `fault` as it was scheduled.
    pub(crate) fn new(world: &World, fault: &Fault, evidence: Evidence) -> Self {
        let kind = match &fault.kind {
            FaultKind::External { label, .. } => label,
            _ => &fault.name,
        };
        let end = fault.get_period().end;
        let end_s = (end <= world.get_end_time()).then(|| end.as_seconds());
        Self {
            kind: kind.clone(),
            at_s: fault.at_s,
            end_s,
            evidence,
        }
    }
}

/// Measurements and history before they are checked and summarized.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RunOutput {
    /// The input of the checker.
    pub history: History,
    /// The faults, in the scenario's order.
    pub faults: Vec<FaultRecord>,
    /// Anything that makes the figures less trustworthy.
    pub warnings: Vec<String>,
    pub(crate) measurements: Measurements,
    /// Number of robots that ran.
    pub(crate) robot_count: u32,
}

impl RunOutput {
    pub(crate) fn merge(&mut self, other: Self) {
        self.history.merge(other.history);
        self.faults.extend(other.faults);
        self.warnings.extend(other.warnings);
        self.measurements.merge(other.measurements);
        self.robot_count += other.robot_count;
    }
}
