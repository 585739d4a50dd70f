//! Moves between cells (R14): three moves and one revocation of an ID among three cells.
//!
//! The ID names one robot, or two that were enrolled in different cells. Each cell applies an entry
//! atomically, and a client may pause for any time between two steps. The revoking client reads the
//! cells at different times. The properties: no robot has leases of two cells, none is active after the
//! revocation's success, and each always has an owner or a move to finish.

use stateright::{Model, Property};

use crate::rules::Rules;

const CELL_COUNT: usize = 3;
const MOVE_COUNT: usize = 3;

pub(crate) struct TransferModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Unenrolled,
    /// Active or revoked.
    Owned,
    /// Each has the index of its move.
    Incoming(u8),
    Departed(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    status: Status,
    version: u8,
    is_revoked: bool,
    /// Which of the two robots it is.
    robot: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Move {
    source: u8,
    target: u8,
    /// The records that its preview read.
    source_record: Record,
    target_version: u8,
    is_received: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Revocation {
    /// The next cell to read, and the status and version of each in this pass and in the previous one.
    Reading(u8, Reads, Option<Reads>),
    /// The status that was read in each cell whose entry is outstanding.
    Sending([Option<Status>; CELL_COUNT]),
    Acknowledged,
}

type Reads = [(Status, u8); CELL_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    records: [Record; CELL_COUNT],
    /// By cell and robot, whether a lease may be valid.
    has_lease: [[bool; 2]; CELL_COUNT],
    moves: [Option<Move>; MOVE_COUNT],
    revocation: Revocation,
    has_duplicate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    PlanMove { source: u8, target: u8 },
    Receive(u8),
    Depart(u8),
    Activate(u8),
    Cancel(u8),
    EndLeases { cell: usize },
    ReadNextCell,
    Revoke { cell: usize },
}

impl Record {
    fn is_active(self) -> bool {
        self.status == Status::Owned && !self.is_revoked
    }

    fn set_status(&mut self, status: Status) {
        self.is_revoked &= !matches!(status, Status::Departed(_));
        (self.status, self.version) = (status, self.version + 1);
    }
}

impl Revocation {
    const START: Self = Self::Reading(0, [(Status::Unenrolled, 0); CELL_COUNT], None);
}

impl TransferModel {
    fn advance_move(&self, state: &mut State, index: u8, action: Action) -> Option<()> {
        let (rules, step) = (&self.rules, state.moves[usize::from(index)].as_mut()?);
        let (source, target) = (usize::from(step.source), usize::from(step.target));
        let [from, to] = state.records.get_disjoint_mut([source, target]).ok()?;
        let (is_incoming, has_departed) = (
            to.status == Status::Incoming(index),
            from.status == Status::Departed(index),
        );
        let is_unchanged = from.version == step.source_record.version;
        match action {
            Action::Receive(_)
                if to.version == step.target_version
                    && (to.version == 0
                        || to.robot == step.source_record.robot
                        || !rules.receives_only_same_robot) =>
            {
                to.set_status(Status::Incoming(index));
                to.is_revoked = step.source_record.is_revoked && rules.receives_revocations;
                (to.robot, step.is_received) = (step.source_record.robot, true);
            }
            Action::Depart(_)
                if step.is_received
                    && from.status == Status::Owned
                    && (is_unchanged || !rules.departs_at_version) =>
            {
                from.set_status(Status::Departed(index))
            }
            Action::Activate(_)
                if is_incoming
                    && has_departed
                    && !(state.has_lease[source][usize::from(to.robot)]
                        && rules.waits_before_activation) =>
            {
                to.set_status(Status::Owned)
            }
            Action::Cancel(_)
                if is_incoming
                    && !has_departed
                    && !(is_unchanged && rules.cancels_only_after_change) =>
            {
                to.set_status(Status::Departed(index))
            }
            _ => return None,
        }
        Some(())
    }

    fn read_next_cell(&self, state: &State) -> Option<Revocation> {
        let Revocation::Reading(cell, mut reads, previous) = state.revocation else {
            return None;
        };
        let record = state.records[usize::from(cell)];
        reads[usize::from(cell)] = (record.status, record.version);
        if usize::from(cell) + 1 < CELL_COUNT {
            return Some(Revocation::Reading(cell + 1, reads, previous));
        }
        let has_move = (reads.iter())
            .any(|(status, _)| matches!(status, Status::Incoming(_) | Status::Departed(_)));
        if has_move && previous != Some(reads) && self.rules.reads_until_stable {
            return Some(Revocation::Reading(0, Reads::default(), Some(reads)));
        }
        let entries = reads.map(|(status, _)| {
            matches!(status, Status::Owned | Status::Incoming(_)).then_some(status)
        });
        Some(match entries == [None; CELL_COUNT] {
            true => Revocation::START,
            false => Revocation::Sending(entries),
        })
    }

    fn apply_revocation(&self, state: &mut State, cell: usize) -> Option<Revocation> {
        let Revocation::Sending(mut entries) = state.revocation else {
            return None;
        };
        let (expected, record) = (entries[cell].take()?, &mut state.records[cell]);
        let is_applied = match record.status {
            Status::Owned => true,
            Status::Incoming(_) => record.status == expected || !self.rules.revokes_only_named_move,
            _ => false,
        };
        if is_applied && !record.is_revoked {
            (record.is_revoked, record.version) = (true, record.version + 1);
        }
        Some(match entries == [None; CELL_COUNT] {
            _ if !is_applied && self.rules.follows_rejections => Revocation::START,
            true => Revocation::Acknowledged,
            false => Revocation::Sending(entries),
        })
    }
}

impl Model for TransferModel {
    type State = State;
    type Action = Action;

    /// The client reads the cells in one order, so the robots start in every order.
    fn init_states(&self) -> Vec<State> {
        let create_state = |first: usize, second: usize| {
            let mut state = State {
                records: Default::default(),
                has_lease: Default::default(),
                moves: [None; MOVE_COUNT],
                revocation: Revocation::START,
                has_duplicate: first != second,
            };
            for (cell, robot) in [(second, 1), (first, 0)] {
                state.records[cell] = Record {
                    status: Status::Owned,
                    version: 1,
                    is_revoked: false,
                    robot,
                };
                state.has_lease[cell] = [robot == 0, robot == 1];
            }
            state
        };
        let cells = (0..CELL_COUNT)
            .flat_map(|first| (first..CELL_COUNT).map(move |second| (first, second)));
        cells
            .map(|(first, second)| create_state(first, second))
            .collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for cell in 0..CELL_COUNT {
            let source = cell as u8;
            actions.extend((0..CELL_COUNT as u8).map(|target| Action::PlanMove { source, target }));
            actions.extend([Action::EndLeases { cell }, Action::Revoke { cell }]);
        }
        for index in 0..MOVE_COUNT as u8 {
            actions.extend(
                [
                    Action::Receive,
                    Action::Depart,
                    Action::Activate,
                    Action::Cancel,
                ]
                .map(|step| step(index)),
            );
        }
        actions.push(Action::ReadNextCell);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::PlanMove { source, target } => {
                let [source_record, to] =
                    [source, target].map(|cell| state.records[usize::from(cell)]);
                let is_free = matches!(to.status, Status::Unenrolled | Status::Departed(_));
                let slot = state.moves.iter_mut().find(|slot| slot.is_none())?;
                *slot = Some(
                    (source_record.status == Status::Owned && is_free).then_some(Move {
                        source,
                        target,
                        source_record,
                        target_version: to.version,
                        is_received: false,
                    })?,
                );
            }
            Action::Receive(index)
            | Action::Depart(index)
            | Action::Activate(index)
            | Action::Cancel(index) => self.advance_move(&mut state, index, action)?,
            Action::EndLeases { cell } => state.has_lease[cell] = [false; 2],
            Action::ReadNextCell => state.revocation = self.read_next_cell(&state)?,
            Action::Revoke { cell } => {
                state.revocation = self.apply_revocation(&mut state, cell)?
            }
        }
        for (record, has_lease) in state.records.iter().zip(&mut state.has_lease) {
            has_lease[usize::from(record.robot)] |= record.is_active();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                let is_reachable = |robot: u8| {
                    let has_status = |status| {
                        (state.records.iter())
                            .any(|record| (record.robot, record.status) == (robot, status))
                    };
                    let can_finish = |index| {
                        has_status(Status::Incoming(index)) && has_status(Status::Departed(index))
                    };
                    has_status(Status::Owned) || (0..MOVE_COUNT as u8).any(can_finish)
                };
                let count_leases = |robot: usize| {
                    state
                        .has_lease
                        .iter()
                        .filter(|leases| leases[robot])
                        .count()
                };
                let is_active = state.records.iter().any(|record| record.is_active());
                count_leases(0).max(count_leases(1)) <= 1
                    && !(is_active && state.revocation == Revocation::Acknowledged)
                    && (0..=u8::from(state.has_duplicate)).all(is_reachable)
            }),
            Property::<Self>::sometimes("both robots are revoked after three moves", |_, state| {
                let has_arrived =
                    |record: &Record| record.status == Status::Owned && record.is_revoked;
                state.has_duplicate
                    && state.revocation == Revocation::Acknowledged
                    && state
                        .moves
                        .iter()
                        .all(|step| step.is_some_and(|step| step.is_received))
                    && state
                        .records
                        .iter()
                        .filter(|record| has_arrived(record))
                        .count()
                        == 2
            }),
        ]
    }
}
