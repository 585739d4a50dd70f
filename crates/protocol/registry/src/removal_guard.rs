//! Makes a removal that is sent late conditional, without making it another decision.
//!
//! A removal names no version, so that nothing can make it fail (R5). Its author can later commit a
//! [`RemovalGuard`] for its digest. Whichever copy of the removal then commits, it leaves out each
//! robot that has gained trust since the author's check. It keeps its digest, so it applies once.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::Digest;

use crate::DecisionDigest;
use crate::limits::OPERATOR_GUARD_COUNT_MAX;
use crate::records::StateRecord;

/// The condition of one decision of the guard's author. It replaces an earlier guard of that decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemovalGuard {
    /// The decision.
    pub digest: DecisionDigest,
    /// An entry is rejected if its robot has gained trust after this audit log sequence.
    pub checked_sequence: u64,
    /// The indexes of entries that are rejected in any case, because the check found added trust.
    pub withheld_indexes: BTreeSet<u16>,
}

impl RemovalGuard {
    pub(crate) fn rejects_entry(&self, index: usize, trust_added_sequence: u64) -> bool {
        trust_added_sequence > self.checked_sequence
            || self.withheld_indexes.contains(&(index as u16))
    }
}

/// The guards whose decisions have not been applied since, by author and digest.
#[derive(Clone, Debug, Default)]
pub(crate) struct RemovalGuards(BTreeMap<(Digest, DecisionDigest), RemovalGuard>);

impl RemovalGuards {
    /// Returns the records to persist. At the limit, the author's oldest guard is deleted.
    pub(crate) fn add_guard(&mut self, author: Digest, guard: &RemovalGuard) -> Vec<StateRecord> {
        self.0.remove(&(author, guard.digest));
        let own = self
            .0
            .range((author, Digest::ZERO)..=(author, Digest([u8::MAX; 32])));
        let oldest = (own.clone().count() >= OPERATOR_GUARD_COUNT_MAX)
            .then(|| own.min_by_key(|(_, guard)| guard.checked_sequence))
            .flatten();
        let deletion = oldest.map(|(_, oldest)| (oldest.digest, None));
        let changes = deletion
            .into_iter()
            .chain([(guard.digest, Some(guard.clone()))]);
        Vec::from_iter(changes.map(|(digest, guard)| {
            self.set_guard(author, digest, guard.clone());
            StateRecord::RemovalGuard(author, digest, guard)
        }))
    }

    pub(crate) fn has_guard(&self, author: Digest, digest: DecisionDigest) -> bool {
        self.0.contains_key(&(author, digest))
    }

    /// Returns the previous value.
    pub(crate) fn set_guard(
        &mut self,
        author: Digest,
        digest: DecisionDigest,
        guard: Option<RemovalGuard>,
    ) -> Option<RemovalGuard> {
        match guard {
            Some(guard) => self.0.insert((author, digest), guard),
            None => self.0.remove(&(author, digest)),
        }
    }
}
