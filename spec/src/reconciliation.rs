//! A restored cell (R14): three moves of one robot among three cells, of which cell 0 is lost once.
//!
//! The backup and the loss happen at any time. Signed entries apply arbitrarily late, unless their cluster
//! is lost. The reconciling client reads the cells at different times, and operators reinstate the robot
//! wherever they can. The property: it is never active in two cells.

use stateright::{Model, Property};

use crate::rules::Rules;

const CELL_COUNT: usize = 3;
const MOVE_COUNT: usize = 3;
/// Cluster IDs are cell indexes, except that the restore gives cell 0 a new one.
const LOST_CLUSTER: u8 = 0;
const RESTORED_CLUSTER: u8 = 3;

pub(crate) struct ReconciliationModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Status {
    #[default]
    Unenrolled,
    Owned,
    Incoming,
    Departed,
    Cancelled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Record {
    status: Status,
    version: u8,
    is_revoked: bool,
    transfer: Option<Transfer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Transfer {
    id: u8,
    peer: u8,
    source_version: u8,
    target_version: u8,
}

/// A signed entry, which applies once if its cluster still has `expected_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Entry {
    cluster: u8,
    expected_version: u8,
    result: Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Phase {
    Running {
        backup: Option<Record>,
    },
    /// The records of cells 1 and 2 that the reconciling client has read.
    Reading([Option<Record>; 2]),
    /// The records of its first reading, and the cells for which a second one has agreed.
    Confirming([Record; 2], [bool; 2]),
    /// Its outstanding entry for each cell.
    Repairing([Option<Entry>; CELL_COUNT]),
    Reconciled,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    records: [Record; CELL_COUNT],
    /// The entries of moves that can still apply, in sorted order.
    entries: Vec<Entry>,
    move_count: u8,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    PlanMove { source: usize, target: usize },
    SignNextStep { target: usize },
    Apply(Entry),
    Reinstate { cell: usize },
    BackUp,
    Restore,
    ReadCell { cell: usize },
    PlanRepairs,
    ApplyRepair { cell: usize },
    CompleteReconciliation,
}

impl Record {
    fn with_status(self, status: Status) -> Self {
        Self {
            status,
            version: self.version + 1,
            ..self
        }
    }
}

impl State {
    fn get_cluster(&self, cell: usize) -> u8 {
        match (cell, self.phase) {
            (1.., _) | (_, Phase::Running { .. }) => cell as u8,
            _ => RESTORED_CLUSTER,
        }
    }

    fn find_cell(&self, cluster: u8) -> Option<usize> {
        (0..CELL_COUNT).find(|cell| self.get_cluster(*cell) == cluster)
    }

    fn is_unreconciled(&self, cell: usize) -> bool {
        cell == 0
            && matches!(
                self.phase,
                Phase::Reading(_) | Phase::Confirming(..) | Phase::Repairing(_)
            )
    }

    fn create_entry(&self, cell: usize, result: Record) -> Entry {
        Entry {
            cluster: self.get_cluster(cell),
            expected_version: self.records[cell].version,
            result,
        }
    }

    /// Returns the cell of `entry`, if it still has the expected version.
    fn check_entry(&self, entry: Entry) -> Option<usize> {
        (self.find_cell(entry.cluster))
            .filter(|cell| self.records[*cell].version == entry.expected_version)
    }
}

impl ReconciliationModel {
    fn plan_move(&self, state: &State, source: usize, target: usize) -> Option<Entry> {
        let [from, to] = [source, target].map(|cell| state.records[cell]);
        let is_allowed = from.status == Status::Owned
            && !matches!(to.status, Status::Owned | Status::Incoming)
            && !(state.is_unreconciled(source) && self.rules.moves_only_when_reconciled);
        let transfer = Transfer {
            id: state.move_count,
            peer: state.get_cluster(source),
            source_version: from.version,
            target_version: to.version,
        };
        let result = Record {
            is_revoked: from.is_revoked,
            transfer: Some(transfer),
            ..to.with_status(Status::Incoming)
        };
        is_allowed.then(|| state.create_entry(target, result))
    }

    fn sign_next_step(&self, state: &State, target: usize) -> Option<Entry> {
        let to = state.records[target];
        let transfer = to.transfer.filter(|_| to.status == Status::Incoming)?;
        let (source, peer) = (state.find_cell(transfer.peer)?, state.get_cluster(target));
        let from = state.records[source];
        Some(
            match from.transfer.filter(|other| other.id == transfer.id) {
                Some(other) if other.peer != peer && self.rules.activates_only_named_cluster => {
                    return None;
                }
                Some(_) => state.create_entry(target, to.with_status(Status::Owned)),
                None if from.version > transfer.source_version => {
                    state.create_entry(target, to.with_status(Status::Cancelled))
                }
                None => {
                    let transfer = Some(Transfer { peer, ..transfer });
                    state.create_entry(
                        source,
                        Record {
                            transfer,
                            ..from.with_status(Status::Departed)
                        },
                    )
                }
            },
        )
    }

    /// Follows `Fleet::list_lost_moves`. `others` are the records of cells 1 and 2.
    fn plan_repairs(&self, state: &State, others: [Record; 2]) -> [Option<Entry>; CELL_COUNT] {
        let (own, mut repairs) = (state.records[0], [None; CELL_COUNT]);
        let moved = (1..)
            .zip(others)
            .filter_map(|(cell, record)| Some((cell, record, record.transfer?)));
        let lacks_activation = |transfer: Transfer| {
            let target = others.get(usize::from(transfer.peer).wrapping_sub(1));
            target.is_some_and(|target| {
                target.version <= transfer.target_version
                    || target.status == Status::Incoming
                        && target.transfer.is_some_and(|other| other.id == transfer.id)
            })
        };
        let mut owners = moved
            .clone()
            .filter(|(_, record, transfer)| match record.status {
                Status::Departed => {
                    lacks_activation(*transfer) && self.rules.counts_unactivated_move
                }
                status => status == Status::Owned,
            });
        let has_owner = owners.clone().next().is_some();
        let is_enrolled = matches!(own.status, Status::Owned | Status::Incoming);
        let arrival_version = own.transfer.map_or(0, |arrival| arrival.target_version);
        if let Some((cell, owner, transfer)) = owners.find(|(.., transfer)| {
            is_enrolled
                && (transfer.peer != LOST_CLUSTER || transfer.source_version >= arrival_version)
        }) {
            let transfer = Some(Transfer {
                id: transfer.id,
                peer: cell as u8,
                source_version: own.version,
                target_version: transfer.target_version
                    * u8::from(owner.status != Status::Departed),
            });
            let result = match own.status {
                Status::Incoming => own.with_status(Status::Cancelled),
                _ => Record {
                    transfer,
                    ..own.with_status(Status::Departed)
                },
            };
            repairs[0] = Some(state.create_entry(0, result));
            return repairs;
        }
        let source = (moved.clone())
            .filter(|(_, record, transfer)| {
                record.status == Status::Departed && transfer.peer == LOST_CLUSTER
            })
            .max_by_key(|(.., transfer)| transfer.target_version)
            .filter(|(.., transfer)| {
                let is_same_move = own.transfer.is_some_and(|other| other.id == transfer.id);
                let is_lost = match own.status {
                    Status::Owned => false,
                    Status::Incoming => is_same_move,
                    _ => is_same_move || own.version <= transfer.target_version,
                };
                is_lost && !(has_owner && self.rules.restores_only_ownerless_arrival)
            });
        if let Some((cell, _, transfer)) = source {
            let transfer = Some(Transfer {
                peer: cell as u8,
                ..transfer
            });
            // Receive, unless it is incoming, RevokeIncoming and Activate.
            let version = own.version + 2 + u8::from(!is_enrolled);
            let result = Record {
                status: Status::Owned,
                version,
                is_revoked: true,
                transfer,
            };
            repairs[0] = Some(state.create_entry(0, result));
        }
        for (cell, record, transfer) in moved.filter(|_| is_enrolled || source.is_some()) {
            if (record.status, transfer.peer) == (Status::Incoming, LOST_CLUSTER)
                && self.rules.cancels_unfinished_move
            {
                repairs[cell] = Some(Entry {
                    cluster: cell as u8,
                    expected_version: record.version,
                    result: record.with_status(Status::Cancelled),
                });
            }
        }
        repairs
    }

    fn advance_recovery(&self, state: &mut State, action: Action) -> Option<Phase> {
        Some(match (action, state.phase) {
            (Action::BackUp, Phase::Running { backup: None }) => Phase::Running {
                backup: Some(state.records[0]),
            },
            (Action::Restore, Phase::Running { backup }) => {
                let record = &mut state.records[0];
                *record = backup?;
                if record.status == Status::Owned && self.rules.restore_revokes {
                    (record.is_revoked, record.version) = (true, record.version + 1);
                }
                Phase::Reading([None; 2])
            }
            (Action::ReadCell { cell }, Phase::Reading(mut others)) => {
                others
                    .get_mut(cell.checked_sub(1)?)?
                    .get_or_insert(state.records[cell]);
                match others {
                    [Some(first), Some(second)] => Phase::Confirming(
                        [first, second],
                        [!self.rules.reconciles_stable_reading; 2],
                    ),
                    _ => Phase::Reading(others),
                }
            }
            (Action::ReadCell { cell: cell @ 1.. }, Phase::Confirming(others, mut has_agreed)) => {
                has_agreed[cell - 1] = true;
                match others[cell - 1] == state.records[cell] {
                    true => Phase::Confirming(others, has_agreed),
                    false => Phase::Reading([None; 2]),
                }
            }
            (Action::PlanRepairs, Phase::Confirming(others, [true, true])) => {
                Phase::Repairing(self.plan_repairs(state, others))
            }
            (Action::ApplyRepair { cell }, Phase::Repairing(mut repairs)) => {
                let entry = repairs[cell].take()?;
                match state.check_entry(entry) {
                    Some(_) => state.records[cell] = entry.result,
                    None if self.rules.repeats_after_rejection => {
                        return Some(Phase::Reading([None; 2]));
                    }
                    None => {}
                }
                Phase::Repairing(repairs)
            }
            (Action::CompleteReconciliation, Phase::Repairing([None, None, None])) => {
                Phase::Reconciled
            }
            _ => return None,
        })
    }
}

impl Model for ReconciliationModel {
    type State = State;
    type Action = Action;

    /// Cells 1 and 2 are interchangeable, so the robot starts in cell 0 or 1.
    fn init_states(&self) -> Vec<State> {
        let create_state = |cell: usize| {
            let mut records = [Record::default(); CELL_COUNT];
            records[cell] = records[cell].with_status(Status::Owned);
            State {
                records,
                entries: Vec::new(),
                move_count: 0,
                phase: Phase::Running { backup: None },
            }
        };
        [0, 1].map(create_state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for cell in 0..CELL_COUNT {
            let targets = (0..CELL_COUNT).filter(|_| usize::from(state.move_count) < MOVE_COUNT);
            actions.extend(targets.map(|target| Action::PlanMove {
                source: cell,
                target,
            }));
            actions.extend([
                Action::SignNextStep { target: cell },
                Action::Reinstate { cell },
                Action::ReadCell { cell },
                Action::ApplyRepair { cell },
            ]);
        }
        actions.extend(state.entries.iter().copied().map(Action::Apply));
        actions.extend([
            Action::BackUp,
            Action::Restore,
            Action::PlanRepairs,
            Action::CompleteReconciliation,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::PlanMove { source, target } => {
                next.entries.push(self.plan_move(state, source, target)?);
                next.move_count += 1;
            }
            Action::SignNextStep { target } => {
                next.entries.push(self.sign_next_step(state, target)?)
            }
            Action::Apply(entry) => next.records[state.check_entry(entry)?] = entry.result,
            Action::Reinstate { cell } => {
                let record = &mut next.records[cell];
                let is_refused =
                    state.is_unreconciled(cell) && self.rules.reinstates_only_when_reconciled;
                (record.status == Status::Owned && record.is_revoked && !is_refused)
                    .then_some(())?;
                (record.is_revoked, record.version) = (false, record.version + 1);
            }
            _ => next.phase = self.advance_recovery(&mut next, action)?,
        }
        let mut entries = std::mem::take(&mut next.entries);
        entries.retain(|entry| next.check_entry(*entry).is_some());
        entries.sort();
        entries.dedup();
        Some(State { entries, ..next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                let is_active =
                    |record: &&Record| record.status == Status::Owned && !record.is_revoked;
                state.records.iter().filter(is_active).count() <= 1
            }),
            Property::<Self>::sometimes("a lost arrival is active again", |_, state| {
                let record = state.records[0];
                let has_lost_arrival = |other: &Record| {
                    other
                        .transfer
                        .zip(record.transfer)
                        .is_some_and(|(departure, arrival)| {
                            departure.id == arrival.id && departure.peer == LOST_CLUSTER
                        })
                };
                (state.phase, record.status, record.is_revoked)
                    == (Phase::Reconciled, Status::Owned, false)
                    && state.records[1..].iter().any(has_lost_arrival)
            }),
        ]
    }
}
