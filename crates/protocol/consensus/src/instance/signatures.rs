//! The verified statements of one height, and the double-sign guard.

use std::collections::BTreeMap;

use qlease_core::ReplicaId;

use crate::{ConsensusError, SignedStatement, Statement, Step};

/// Every statement of the height that was admitted or signed here, so each is verified only once.
/// Statements are compared without their signatures, because ML-DSA signing is randomized.
#[derive(Debug, Default)]
pub(super) struct SignatureStore {
    slots: BTreeMap<(u32, ReplicaId, Step), Vec<SignedStatement>>,
}

impl SignatureStore {
    /// Keeps the first signature of a statement: admission does not verify later copies.
    pub(super) fn insert(&mut self, signed: &SignedStatement) {
        if self.find(&signed.statement).is_none() {
            self.slots
                .entry(to_slot(&signed.statement))
                .or_default()
                .push(signed.clone());
        }
    }

    pub(super) fn find(&self, statement: &Statement) -> Option<&SignedStatement> {
        self.get_slot(statement)
            .iter()
            .find(|signed| signed.statement == *statement)
    }

    /// Returns the statements with the round, signer and step of `statement`.
    pub(super) fn get_slot(&self, statement: &Statement) -> &[SignedStatement] {
        self.slots
            .get(&to_slot(statement))
            .map_or(&[], Vec::as_slice)
    }

    /// Returns the first statement of each signer and step in `round`.
    pub(super) fn list_round(&self, round: u32) -> impl Iterator<Item = &SignedStatement> {
        let slots =
            (round, ReplicaId(0), Step::Propose)..=(round, ReplicaId(u8::MAX), Step::Precommit);
        self.slots
            .range(slots)
            .filter_map(|(_, statements)| statements.first())
    }
}

fn to_slot(statement: &Statement) -> (u32, ReplicaId, Step) {
    (statement.round, statement.signer, statement.claim.step())
}

/// What this replica has signed at one height, before and after restarts. It is independent of the
/// core, so a defect in the core or in replay stops the replica instead of making it equivocate.
#[derive(Debug, Default)]
pub(super) struct DoubleSignGuard {
    signed: SignatureStore,
}

impl DoubleSignGuard {
    pub(super) fn record(&mut self, signed: &SignedStatement) {
        self.signed.insert(signed);
    }

    /// Returns the earlier signature of `requested`, or `None` if it may be signed now.
    pub(super) fn check(
        &self,
        requested: &Statement,
    ) -> Result<Option<&SignedStatement>, ConsensusError> {
        match self.signed.get_slot(requested).first() {
            Some(recorded) if recorded.statement != *requested => Err(ConsensusError::DoubleSign {
                recorded: Box::new(recorded.statement),
                requested: Box::new(*requested),
            }),
            recorded => Ok(recorded),
        }
    }
}
