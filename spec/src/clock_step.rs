//! A backward step of all replicas' clocks: R7 for a robot that starts at any time.
//!
//! The property: a robot never trusts a lease of the old header later than one lease duration after the
//! replicas last attested it, in true time. A lying gateway replays the one with the latest expiry. The
//! replicas' clocks step back once, by up to twice a lease duration, and they restart after it.

use stateright::{Model, Property};

use crate::rules::Rules;

const TICK_MS: i32 = 250;

pub(crate) struct ClockStepModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The replicas last attest the old header at time 0, when their clocks read 0.
    now_ms: i32,
    step_ms: i32,
    /// The replicas sign no time while their clocks are below this.
    signing_start_ms: Option<i32>,
    /// The robot's quorum time minus true time.
    robot_offset_ms: Option<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    StepClocksBack {
        step_ms: i32,
    },
    RestartReplicas,
    /// The robot forgets its bound and its site version, and obtains quorum time.
    RestartRobot,
}

impl ClockStepModel {
    fn is_trusting(&self, state: &State) -> bool {
        state
            .robot_offset_ms
            .is_some_and(|offset_ms| state.now_ms + offset_ms < self.rules.lease_duration_ms)
    }
}

impl Model for ClockStepModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let lease_duration_ms = self.rules.lease_duration_ms;
        if state.now_ms < 5 * lease_duration_ms {
            actions.push(Action::AdvanceTime);
        }
        if state.step_ms == 0 {
            let steps = (TICK_MS..=2 * lease_duration_ms).step_by(TICK_MS as usize);
            actions.extend(steps.map(|step_ms| Action::StepClocksBack { step_ms }));
        }
        actions.extend([Action::RestartReplicas, Action::RestartRobot]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::StepClocksBack { step_ms } => {
                state.step_ms = step_ms;
                let awaited_ms = step_ms.min(self.rules.awaited_step_max_ms);
                state.signing_start_ms =
                    Some(state.now_ms - step_ms + awaited_ms + self.rules.lease_duration_ms);
            }
            Action::RestartReplicas => {
                state
                    .signing_start_ms
                    .take_if(|_| !self.rules.stores_attested_time);
            }
            Action::RestartRobot => {
                let can_sign = Some(state.now_ms - state.step_ms) >= state.signing_start_ms;
                state.robot_offset_ms = can_sign.then_some(-state.step_ms);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                !model.is_trusting(state) || state.now_ms < model.rules.lease_duration_ms
            }),
            Property::<Self>::sometimes("the lease is trusted", Self::is_trusting),
            Property::<Self>::sometimes("a robot starts after a step", |_, state| {
                state.robot_offset_ms.is_some_and(|offset_ms| offset_ms < 0)
            }),
        ]
    }
}
