//! Violations of a promise, and a bounded log of them.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// Most violations whose details are kept. One defect can cause a violation at every peer check.
const STORED_VIOLATION_COUNT_MAX: usize = 100;

/// A safety promise.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
pub enum Promise {
    /// An acknowledged decision is durable, and no lease issued later contradicts it.
    P1,
    /// A robot accepts only an unexpired lease with quorum signatures.
    P2,
    /// No honest robot trusts a revoked robot after the revocation bound.
    P3,
    /// No wrong lease can be assembled from what replicas signed.
    P4,
    /// No robot is trusted after its last key proof has expired. P3 relies on this rule.
    R9,
    /// A detection is trusted only if an admitted robot was within the separation of it.
    P6,
    /// No honest robot trusts a grant, or relies on its own, after the grant's end.
    R15,
}

/// One breach of a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Violation {
    /// The broken promise.
    pub promise: Promise,
    /// The site concerned.
    pub site: u32,
    /// When it occurred.
    pub at_us: u64,
    /// The cause, with the offending values.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?} at site {}: {}",
            self.promise, self.site, self.description
        )
    }
}

/// Counts all violations and stores the first 100.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViolationLog {
    pub(crate) stored: Vec<Violation>,
    pub(crate) total_count: u64,
}

impl ViolationLog {
    /// Records one violation.
    pub fn add_violation(&mut self, promise: Promise, site: u32, at_us: u64, description: String) {
        self.total_count += 1;
        if self.stored.len() < STORED_VIOLATION_COUNT_MAX {
            self.stored.push(Violation {
                promise,
                site,
                at_us,
                description,
            });
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.total_count += other.total_count;
        self.stored.extend(other.stored);
        self.stored.sort_by_key(|violation| violation.at_us);
        self.stored.truncate(STORED_VIOLATION_COUNT_MAX);
    }
}
