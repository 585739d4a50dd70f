//! Key proofs: R9 for one verifier and its contact with one holder.
//!
//! The property: the verifier trusts the contact only if the key of its grant made a proof within the
//! key proof lifetime. The attacker is an admitted robot that also controls the network and the
//! gateways. It delays, replays, reflects and redates proofs, and may have the holder's former key.

use stateright::{Model, Property};

use crate::rules::Rules;

/// Divides the key proof lifetime.
const TICK_MS: i32 = 1000;
/// How far a robot's bound can be from true time. It is chosen anew at each reading.
const BOUND_DISTANCES_MS: [i32; 2] = [0, TICK_MS];

pub(crate) struct HolderModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Party {
    Verifier,
    Holder,
    Attacker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    /// The sender and the time of the proof that the attacker keeps. The verifier handles each proof
    /// by itself, so a violation needs only one.
    recorded_proof: Option<(Party, i32)>,
    /// Who has the key that the holder's grant names.
    granted_key_owner: Party,
    /// The robot with which the verifier shares the contact's pair key, once a grant is verified.
    paired_key_owner: Option<Party>,
    deadline_ms: i32,
    /// For each party, the end of the lifetime of its latest proof. No robot can read it.
    true_deadlines_ms: [i32; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    RestartVerifier,
    /// The verifier learns of a grant that replaces the attacker's key by the holder's.
    RotateKey,
    /// `key_owner` exchanges keys with the verifier, and presents the valid grant of `grant_owner`.
    PresentGrant {
        key_owner: Party,
        grant_owner: Party,
    },
    MakeProof {
        sender: Party,
        bound_distance_ms: i32,
    },
    /// Delivers the recorded proof with its time changed by `shift_ms`.
    DeliverProof {
        shift_ms: i32,
        bound_distance_ms: i32,
    },
}

impl HolderModel {
    /// Returns the true time until which the verifier accepts the recorded proof.
    fn verify_proof(&self, state: &State, shift_ms: i32, bound_distance_ms: i32) -> Option<i32> {
        let (rules, (sender, time_ms)) = (&self.rules, state.recorded_proof?);
        let is_valid_sender = sender == state.paired_key_owner?
            || sender == Party::Verifier && !rules.mac_covers_sender;
        let bound_ms = compute_bound_ms(
            state,
            rules.checks_proof_against_upper_bound,
            bound_distance_ms,
        );
        let age_ms = bound_ms - (time_ms + shift_ms);
        if !is_valid_sender || rules.mac_covers_time && shift_ms != 0 || age_ms < 0 {
            return None;
        }
        let used_ms = if rules.dates_proof_from_its_time {
            age_ms
        } else {
            0
        };
        Some(state.now_ms + rules.key_proof_lifetime_ms - used_ms)
    }
}

impl Model for HolderModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        Vec::from(
            [Party::Holder, Party::Attacker].map(|granted_key_owner| State {
                now_ms: 0,
                recorded_proof: None,
                granted_key_owner,
                paired_key_owner: None,
                deadline_ms: 0,
                true_deadlines_ms: [0; 3],
            }),
        )
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Party::{Attacker, Holder, Verifier};

        actions.push(Action::RestartVerifier);
        actions.extend(
            (state.now_ms < 2 * self.rules.key_proof_lifetime_ms).then_some(Action::AdvanceTime),
        );
        actions.extend((state.granted_key_owner == Attacker).then_some(Action::RotateKey));
        for key_owner in [Holder, Attacker] {
            actions.extend([Holder, Attacker].map(|grant_owner| Action::PresentGrant {
                key_owner,
                grant_owner,
            }));
        }
        for bound_distance_ms in BOUND_DISTANCES_MS {
            actions.extend(
                [Verifier, Holder, Attacker].map(|sender| Action::MakeProof {
                    sender,
                    bound_distance_ms,
                }),
            );
            actions.extend([0, TICK_MS].map(|shift_ms| Action::DeliverProof {
                shift_ms,
                bound_distance_ms,
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, rules) = (*state, &self.rules);
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::RestartVerifier => (state.paired_key_owner, state.deadline_ms) = (None, 0),
            Action::RotateKey => {
                (state.granted_key_owner, state.paired_key_owner) = (Party::Holder, None);
                if rules.discards_proofs_of_former_key {
                    state.deadline_ms = 0;
                }
            }
            Action::PresentGrant {
                key_owner,
                grant_owner,
            } => {
                let is_holder_grant = grant_owner == Party::Holder;
                let named_key_owner = if is_holder_grant {
                    state.granted_key_owner
                } else {
                    grant_owner
                };
                if rules.checks_key_hash && key_owner != named_key_owner
                    || rules.checks_robot_id && !is_holder_grant
                {
                    return None;
                }
                state.paired_key_owner = Some(key_owner);
            }
            Action::MakeProof {
                sender,
                bound_distance_ms,
            } => {
                let time_ms =
                    compute_bound_ms(&state, !rules.proof_states_lower_bound, bound_distance_ms);
                state.recorded_proof = Some((sender, time_ms));
                state.true_deadlines_ms[sender as usize] =
                    state.now_ms + rules.key_proof_lifetime_ms;
            }
            Action::DeliverProof {
                shift_ms,
                bound_distance_ms,
            } => {
                let deadline_ms = self.verify_proof(&state, shift_ms, bound_distance_ms)?;
                state.deadline_ms = state.deadline_ms.max(deadline_ms);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                state.paired_key_owner.is_none()
                    || state.deadline_ms
                        <= state.true_deadlines_ms[state.granted_key_owner as usize]
            }),
            Property::<Self>::sometimes("a renewed proof is trusted", |model, state| {
                (model.rules.key_proof_lifetime_ms..state.deadline_ms).contains(&state.now_ms)
            }),
        ]
    }
}

fn compute_bound_ms(state: &State, is_upper: bool, distance_ms: i32) -> i32 {
    state.now_ms + if is_upper { distance_ms } else { -distance_ms }
}
