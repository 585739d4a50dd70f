//! The revocation deadline: R8 for one replica whose ledger can block at any instruction.
//!
//! The properties: it does not attest the robot's site 3 s after its ledger has read a revocation that
//! does not commit, or 3 s after the arrival of one that is unread. It always attests the other site.

use stateright::{Model, Property};

use crate::rules::Rules;

const TICK_MS: i32 = 500;
const DEADLINE_MS: i32 = 3000;

pub(crate) struct DeadlineModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    arrival_ms: Option<i32>,
    read_ms: Option<i32>,
    /// Whether the attester's weak reference to the revocation is alive.
    has_reference: bool,
    /// Deadlines that the ledger has computed and not yet sent, and those that the attester has.
    computed: Option<Deadlines>,
    published: Deadlines,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Deadlines {
    computed_ms: i32,
    site_deadline_ms: Option<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    ReceiveRevocation,
    /// The ledger empties its queue, and computes the deadlines.
    ReadInputs,
    PublishDeadlines,
    DropReference,
}

impl State {
    fn is_ledger_blocked(&self) -> bool {
        self.now_ms >= self.published.computed_ms + DEADLINE_MS
    }
}

impl DeadlineModel {
    fn is_attesting(&self, state: &State, is_robots_site: bool) -> bool {
        let is_blocked = state.is_ledger_blocked();
        let unread_deadline_ms = (state.arrival_ms)
            .filter(|_| is_blocked && state.has_reference && self.rules.searches_unread_revocations)
            .map(|arrival_ms| arrival_ms + DEADLINE_MS);
        let is_overdue = [state.published.site_deadline_ms, unread_deadline_ms]
            .iter()
            .flatten()
            .any(|deadline_ms| *deadline_ms <= state.now_ms);
        !(is_robots_site && is_overdue || is_blocked && !self.rules.attests_while_blocked)
    }
}

impl Model for DeadlineModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.now_ms < 3 * DEADLINE_MS).then_some(Action::AdvanceTime));
        actions.extend(
            state
                .arrival_ms
                .is_none()
                .then_some(Action::ReceiveRevocation),
        );
        actions.extend([
            Action::ReadInputs,
            Action::PublishDeadlines,
            Action::DropReference,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::ReceiveRevocation => {
                (state.arrival_ms, state.has_reference) = (Some(state.now_ms), true)
            }
            Action::ReadInputs => {
                state.read_ms = state.read_ms.or(state.arrival_ms.map(|_| state.now_ms));
                state.computed = Some(Deadlines {
                    computed_ms: state.now_ms,
                    site_deadline_ms: state.read_ms.map(|read_ms| read_ms + DEADLINE_MS),
                });
            }
            Action::PublishDeadlines => state.published = state.computed.take()?,
            Action::DropReference => {
                state.read_ms?;
                state.has_reference &= self.rules.keeps_reference_until_published
                    && state.published.site_deadline_ms.is_none();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                let is_due = (state.read_ms.or(state.arrival_ms))
                    .is_some_and(|start_ms| state.now_ms >= start_ms + DEADLINE_MS);
                model.is_attesting(state, false) && !(is_due && model.is_attesting(state, true))
            }),
            Property::<Self>::sometimes("a blocked replica attests the site", |model, state| {
                state.is_ledger_blocked() && model.is_attesting(state, true)
            }),
        ]
    }
}
