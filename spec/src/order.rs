//! Batches, guards and pruning: R5 for one robot, whose decisions a proposer delays and replays at will.
//!
//! The replica deletes pruned results at any time, and can lose its disk and install a peer's snapshot.
//! The properties: the robot stays revoked after an acknowledged revocation, until a reinstatement that
//! was signed after it. No replay and no resent revocation undoes that reinstatement. Snapshots do not
//! depend on how much a replica has deleted.

use stateright::{Model, Property};

use crate::rules::Rules;

pub(crate) struct OrderModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Decision {
    Revocation,
    /// A second revocation, which its author has saved, and resends only after its guard has committed.
    SavedRevocation,
    /// The guard of the saved revocation, signed while the robot had version 1.
    Guard,
    /// Another operator's guard that names the first revocation, and rejects all its entries.
    ForeignGuard,
    /// Sets the zones at version 1, and reinstates at version 2. It was signed before every revocation.
    Batch,
    /// Signed after the revocation's acknowledgement, for the version that it gave.
    Reinstatement,
}

const DECISIONS: [Decision; 6] = [
    Decision::Revocation,
    Decision::SavedRevocation,
    Decision::Guard,
    Decision::ForeignGuard,
    Decision::Batch,
    Decision::Reinstatement,
];

/// What the replica stores of a decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stored {
    #[default]
    Nothing,
    Result,
    /// A result from before the log's start, which awaits its deletion.
    PrunedResult,
    Digest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    version: u8,
    is_active: bool,
    /// Whether the robot has gained trust since version 1.
    has_gained_trust: bool,
    stored: [Stored; DECISIONS.len()],
    has_guard: bool,
    has_foreign_guard: bool,
    /// The robot's version after the first block with [`Decision::Revocation`].
    revoked_version: Option<u8>,
    is_reinstated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Commit(Decision),
    PruneLog,
    DeleteResult(Decision),
    InstallSnapshot,
}

impl State {
    fn revoke_robot(&mut self) {
        (self.version, self.is_active) = (self.version + 1, false);
    }

    /// Returns whether the entry applies.
    fn reinstate_robot(&mut self, expected_version: u8) -> bool {
        let is_applied = self.version == expected_version && !self.is_active;
        if is_applied {
            (self.version, self.is_active, self.has_gained_trust) = (self.version + 1, true, true);
        }
        is_applied
    }
}

impl OrderModel {
    fn apply_decision(&self, state: &mut State, decision: Decision) -> Option<()> {
        let rules = &self.rules;
        match decision {
            Decision::Revocation => {
                if rules.checks_guard_author || !state.has_foreign_guard {
                    state.revoke_robot();
                }
                state.revoked_version.get_or_insert(state.version);
            }
            Decision::SavedRevocation => {
                state.has_guard.then_some(())?;
                if !(state.has_gained_trust && rules.applies_guards) {
                    state.revoke_robot();
                }
            }
            Decision::Guard => state.has_guard = true,
            Decision::ForeignGuard => state.has_foreign_guard = true,
            Decision::Batch => {
                let is_first_applied = state.version == 1;
                state.version += u8::from(is_first_applied);
                if is_first_applied || !rules.rejects_dependent_entries {
                    state.reinstate_robot(2);
                }
            }
            Decision::Reinstatement => {
                state.is_reinstated |= state.reinstate_robot(state.revoked_version?)
            }
        }
        Some(())
    }

    fn create_snapshot(&self, stored: Stored) -> Stored {
        match stored {
            Stored::PrunedResult | Stored::Digest if !self.rules.snapshot_has_digests => {
                Stored::Nothing
            }
            Stored::PrunedResult if self.rules.snapshot_hides_deletion => Stored::Digest,
            _ => stored,
        }
    }

    fn delete_result(&self, stored: Stored) -> Stored {
        match stored {
            Stored::PrunedResult if self.rules.keeps_pruned_digests => Stored::Digest,
            Stored::PrunedResult => Stored::Nothing,
            _ => stored,
        }
    }
}

impl Model for OrderModel {
    type State = State;
    type Action = Action;

    /// The robot starts revoked, so that the batch can apply.
    fn init_states(&self) -> Vec<State> {
        vec![State {
            version: 1,
            ..State::default()
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(DECISIONS.map(Action::Commit));
        actions.extend(DECISIONS.map(Action::DeleteResult));
        actions.extend([Action::PruneLog, Action::InstallSnapshot]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Commit(decision) => {
                let stored =
                    std::mem::replace(&mut state.stored[decision as usize], Stored::Result);
                (stored == Stored::Nothing).then_some(())?;
                self.apply_decision(&mut state, decision)?;
            }
            Action::PruneLog => {
                let results = state
                    .stored
                    .iter_mut()
                    .filter(|stored| **stored == Stored::Result);
                results.for_each(|stored| *stored = Stored::PrunedResult);
            }
            Action::DeleteResult(decision) => {
                let stored = &mut state.stored[decision as usize];
                *stored = self.delete_result(*stored);
            }
            Action::InstallSnapshot => {
                state.stored = state.stored.map(|stored| self.create_snapshot(stored))
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                let has_one_snapshot = state.stored.iter().all(|stored| {
                    model.create_snapshot(*stored)
                        == model.create_snapshot(model.delete_result(*stored))
                });
                has_one_snapshot
                    && (state.revoked_version.is_none() || state.is_active == state.is_reinstated)
            }),
            Property::<Self>::sometimes(
                "every decision is pruned after a reinstatement",
                |_, state| state.is_reinstated && state.stored == [Stored::Digest; DECISIONS.len()],
            ),
        ]
    }
}
