//! Delegated keys and previews: R11 for one rotation of the keys.
//!
//! The adversary has the two Byzantine replicas, every preview, and any correct replica's delegated key,
//! as after a break of FN-DSA. The property: a robot follows only the committed bundle, and only after
//! three correct replicas have stopped attesting, so that the old keys certify nothing more.

use stateright::{Model, Property};

use crate::rules::Rules;

const BYZANTINE_COUNT: usize = 2;
const CORRECT_COUNT: usize = 5;

pub(crate) struct ClosingModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    replicas: [Replica; CORRECT_COUNT],
    robot_bundle: Option<Bundle>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_sent_preview: bool,
    has_closed: bool,
    is_delegated_key_stolen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Bundle {
    Next,
    /// Has the adversary's keys.
    Forged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    SendPreview(usize),
    CloseEpoch(usize),
    StealDelegatedKey(usize),
    PresentClosings(Bundle),
}

impl ClosingModel {
    fn has_closing(&self, replica: Replica, bundle: Bundle) -> bool {
        let rules = &self.rules;
        let is_revealed = replica.has_closed || replica.has_sent_preview && !rules.seals_previews;
        is_revealed && (bundle == Bundle::Next || !rules.closing_names_bundle)
            || replica.is_delegated_key_stolen && !rules.closes_with_root_key
    }
}

impl Model for ClosingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for step in [
            Action::SendPreview,
            Action::CloseEpoch,
            Action::StealDelegatedKey,
        ] {
            actions.extend((0..CORRECT_COUNT).map(step));
        }
        actions.extend([Bundle::Next, Bundle::Forged].map(Action::PresentClosings));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::SendPreview(index) => state.replicas[index].has_sent_preview = true,
            Action::CloseEpoch(index) => state.replicas[index].has_closed = true,
            Action::StealDelegatedKey(index) => {
                state.replicas[index].is_delegated_key_stolen = true
            }
            Action::PresentClosings(bundle) => {
                let signers = state
                    .replicas
                    .iter()
                    .filter(|replica| self.has_closing(**replica, bundle));
                (BYZANTINE_COUNT + signers.count() >= self.rules.closing_quorum).then_some(())?;
                state.robot_bundle.get_or_insert(bundle);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                let closed_count = state
                    .replicas
                    .iter()
                    .filter(|replica| replica.has_closed)
                    .count();
                (state.robot_bundle)
                    .is_none_or(|bundle| bundle == Bundle::Next && closed_count >= 3)
            }),
            Property::<Self>::sometimes("the robot follows the rotation", |_, state| {
                state.robot_bundle.is_some()
            }),
        ]
    }
}
