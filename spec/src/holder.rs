//! Key proofs: R9 for one verifier and its contact with one holder.
//!
//! The property: the verifier trusts the contact only if the holder's key answered a challenge within
//! the key proof lifetime. The attacker is an admitted robot that also controls the network and the
//! gateways, so a relayed answer is the same as a direct one. It records, delays and replays every
//! answer, and can challenge either robot with any nonce that it has seen.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::rules::Rules;

/// Divides the key proof lifetime.
const TICK_MS: i32 = 1000;
/// Enough for a current nonce, a previous one, and one from before a restart.
const NONCE_COUNT: u8 = 3;

pub(crate) struct HolderModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Party {
    Verifier,
    Holder,
    Attacker,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    /// The attacker has seen the nonces below this one, and cannot guess the others.
    next_nonce: u8,
    /// The nonces that the verifier accepts answers to, with their creation times.
    open_nonces: BTreeSet<(u8, i32)>,
    /// The sender and nonce of each MAC under the pair key of the verifier and the holder.
    recorded_answers: BTreeSet<(Party, u8)>,
    /// The robot with which the verifier shares the contact's pair key, once a grant is verified.
    key_owner: Option<Party>,
    deadline_ms: i32,
    /// The end of the lifetime of the holder's latest answer. No robot can read it.
    holder_deadline_ms: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    CreateNonce,
    RestartVerifier,
    /// `key_owner` exchanges keys with the verifier, and presents the valid grant of `grant_owner`.
    PresentGrant {
        key_owner: Party,
        grant_owner: Party,
    },
    AnswerChallenge {
        sender: Party,
        nonce: u8,
    },
    /// Delivers the answer of `sender` to `nonce` as if it answered `claimed_nonce`.
    DeliverAnswer {
        sender: Party,
        nonce: u8,
        claimed_nonce: u8,
    },
}

impl HolderModel {
    fn is_valid_mac(&self, state: &State, sender: Party, nonce: u8) -> bool {
        match state.key_owner {
            Some(Party::Holder) => {
                state.recorded_answers.contains(&(sender, nonce))
                    && (sender == Party::Holder || !self.rules.mac_covers_sender)
            }
            key_owner => key_owner == Some(sender),
        }
    }
}

impl Model for HolderModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Party::{Attacker, Holder, Verifier};

        actions.push(Action::RestartVerifier);
        actions.extend(
            (state.now_ms < 2 * self.rules.key_proof_lifetime_ms).then_some(Action::AdvanceTime),
        );
        actions.extend((state.next_nonce < NONCE_COUNT).then_some(Action::CreateNonce));
        for key_owner in [Holder, Attacker] {
            actions.extend([Holder, Attacker].map(|grant_owner| Action::PresentGrant {
                key_owner,
                grant_owner,
            }));
        }
        for nonce in 0..state.next_nonce {
            actions
                .extend([Verifier, Holder].map(|sender| Action::AnswerChallenge { sender, nonce }));
            for &(claimed_nonce, _) in &state.open_nonces {
                actions.extend(
                    [Verifier, Holder, Attacker].map(|sender| Action::DeliverAnswer {
                        sender,
                        nonce,
                        claimed_nonce,
                    }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, rules) = (state.clone(), &self.rules);
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::CreateNonce => {
                state.open_nonces.insert((state.next_nonce, state.now_ms));
                state.next_nonce += 1;
            }
            Action::RestartVerifier => {
                (state.key_owner, state.deadline_ms) = (None, 0);
                state.open_nonces.clear();
                if !rules.draws_random_nonces {
                    state.next_nonce = 0;
                }
            }
            Action::PresentGrant {
                key_owner,
                grant_owner,
            } => {
                if rules.checks_key_hash && key_owner != grant_owner
                    || rules.checks_robot_id && grant_owner != Party::Holder
                {
                    return None;
                }
                state.key_owner = Some(key_owner);
            }
            Action::AnswerChallenge { sender, nonce } => {
                state.recorded_answers.insert((sender, nonce));
                if sender == Party::Holder {
                    state.holder_deadline_ms = state.now_ms + rules.key_proof_lifetime_ms;
                }
            }
            Action::DeliverAnswer {
                sender,
                nonce,
                claimed_nonce,
            } => {
                let &(_, created_at_ms) = state
                    .open_nonces
                    .iter()
                    .find(|open| open.0 == claimed_nonce)?;
                if !self.is_valid_mac(&state, sender, nonce)
                    || rules.mac_covers_nonce && nonce != claimed_nonce
                {
                    return None;
                }
                let start_ms = if rules.dates_proof_from_nonce {
                    created_at_ms
                } else {
                    state.now_ms
                };
                state.deadline_ms = state
                    .deadline_ms
                    .max(start_ms + rules.key_proof_lifetime_ms);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                state.deadline_ms <= state.holder_deadline_ms
            }),
            Property::<Self>::sometimes("a renewed proof is trusted", |model, state| {
                (model.rules.key_proof_lifetime_ms..state.deadline_ms).contains(&state.now_ms)
            }),
        ]
    }
}
