//! A robot's switch between cells (R14): five moves among three cells, while the robot is off or running.
//!
//! The network replays every certificate, in any order. One cell is faulty, and leases the robot's key at
//! any time. The robot can crash between its two writes. The properties: it never uses a lease of a cell
//! that has not owned it since the lease that it last stored, and the itinerary always leads it to its owner.

use stateright::{Model, Property};

use crate::rules::Rules;

const CELL_COUNT: usize = 3;
const FAULTY_CELL: u8 = 2;
const MOVE_COUNT: usize = 5;

pub(crate) struct SwitchModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Certificate {
    source: u8,
    target: u8,
    departure_version: u8,
    target_version: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Search {
    /// The cell that the certificates so far lead to, and the version that its departure must exceed.
    Following(u8, u8),
    /// The robot has a lease of this cell, and has stored its version.
    Recorded(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The version of the robot's record in each cell, which is its grant's while the cell owns it.
    versions: [u8; CELL_COUNT],
    certificates: [Option<Certificate>; MOVE_COUNT],
    /// The cell that the running agent trusts.
    trusted_cell: u8,
    search: Option<Search>,
    stored_cell: u8,
    stored_versions: [u8; CELL_COUNT],
    /// The number of moves before the latest ownership whose lease the robot has used.
    known_move_count: u8,
    has_outdated_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Move {
        target: u8,
    },
    RenewLease,
    FollowCertificate(usize),
    FetchLease,
    CommitSwitch,
    /// A restart, or the end of a search that has failed.
    Crash,
}

impl State {
    fn iter_certificates(&self) -> impl DoubleEndedIterator<Item = &Certificate> {
        self.certificates.iter().flatten()
    }

    fn get_owner(&self) -> u8 {
        (self.iter_certificates().next_back()).map_or(0, |last| last.target)
    }

    /// Returns the number of moves before the last ownership of `cell`, and the version of its grant then.
    fn find_ownership(&self, cell: u8) -> Option<(u8, u8)> {
        let arrivals = (1..).zip(self.iter_certificates());
        let last = arrivals
            .filter(|(_, arrival)| arrival.target == cell)
            .last();
        let last = last.map(|(move_count, arrival)| (move_count, arrival.target_version + 1));
        last.or((cell == 0).then_some((0, 1)))
    }

    fn can_lease(&self, cell: u8) -> bool {
        cell == self.get_owner() || cell == FAULTY_CELL
    }

    fn store_version(&mut self, cell: u8) {
        let (_, version) = self.find_ownership(cell).unwrap_or_default();
        self.stored_versions[usize::from(cell)] = version;
    }

    fn use_lease(&mut self, cell: u8) {
        match self.find_ownership(cell) {
            Some((move_count, _)) if move_count >= self.known_move_count => {
                self.known_move_count = move_count
            }
            _ => self.has_outdated_lease = true,
        }
    }
}

impl SwitchModel {
    /// Returns the cell and the version after `certificate`, if a robot that is at `position` accepts it.
    fn follow_certificate(
        &self,
        state: &State,
        (cell, version): (u8, u8),
        certificate: &Certificate,
    ) -> Option<(u8, u8)> {
        let rules = &self.rules;
        let stored_version =
            state.stored_versions[usize::from(cell)] * u8::from(rules.departs_after_last_grant);
        let is_valid = (certificate.source == cell || !rules.checks_certificate_source)
            && certificate.departure_version > version.max(stored_version);
        let target_version = certificate.target_version * u8::from(rules.departs_after_arrival);
        is_valid.then_some((certificate.target, target_version))
    }

    /// Returns whether each cell's last departure leads the restarted robot to its owner.
    fn can_reach_owner(&self, state: &State) -> bool {
        let mut position = Some((state.stored_cell, 0));
        for _ in 0..CELL_COUNT {
            let Some(current) = position.filter(|(cell, _)| *cell != state.get_owner()) else {
                return position.is_some();
            };
            let mut departures = state
                .iter_certificates()
                .filter(|hop| hop.source == current.0);
            let hop = match self.rules.keeps_last_departure {
                true => departures.next_back(),
                false => departures.next(),
            };
            position = hop.and_then(|hop| self.follow_certificate(state, current, hop));
        }
        false
    }
}

impl Model for SwitchModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            versions: [1, 0, 0],
            certificates: [None; MOVE_COUNT],
            trusted_cell: 0,
            search: None,
            stored_cell: 0,
            stored_versions: [0; CELL_COUNT],
            known_move_count: 0,
            has_outdated_lease: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..CELL_COUNT as u8).map(|target| Action::Move { target }));
        actions.extend((0..MOVE_COUNT).map(Action::FollowCertificate));
        actions.extend([
            Action::RenewLease,
            Action::FetchLease,
            Action::CommitSwitch,
            Action::Crash,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match (action, state.search) {
            (Action::Move { target }, _) => {
                let source = Some(state.get_owner()).filter(|source| *source != target)?;
                let [departure_version, target_version] =
                    [source, target].map(|cell| state.versions[usize::from(cell)]);
                *state.certificates.iter_mut().find(|slot| slot.is_none())? = Some(Certificate {
                    source,
                    target,
                    departure_version: departure_version + 1,
                    target_version,
                });
                for cell in [source, target] {
                    state.versions[usize::from(cell)] += 1;
                }
            }
            (Action::RenewLease, None) if state.can_lease(state.trusted_cell) => {
                state.store_version(state.trusted_cell);
                state.use_lease(state.trusted_cell);
            }
            (Action::FollowCertificate(index), None | Some(Search::Following(..))) => {
                let position = match state.search {
                    Some(Search::Following(cell, version)) => (cell, version),
                    _ => (state.trusted_cell, 0),
                };
                let (cell, version) =
                    self.follow_certificate(&state, position, &state.certificates[index]?)?;
                state.search = Some(Search::Following(cell, version));
            }
            (Action::FetchLease, Some(Search::Following(cell, _))) if state.can_lease(cell) => {
                state.store_version(cell);
                state.search = Some(Search::Recorded(cell));
                if !self.rules.stores_cell_before_use {
                    state.use_lease(cell);
                }
            }
            (Action::CommitSwitch, Some(Search::Recorded(cell))) => {
                (state.stored_cell, state.trusted_cell, state.search) = (cell, cell, None)
            }
            (Action::Crash, _) => (state.trusted_cell, state.search) = (state.stored_cell, None),
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                !state.has_outdated_lease && model.can_reach_owner(state)
            }),
            Property::<Self>::sometimes("the robot has a lease after the last move", |_, state| {
                usize::from(state.known_move_count) == MOVE_COUNT && state.stored_cell != 0
            }),
        ]
    }
}
