//! The demand for a new proof after a pending notice: R12 for one neighbour and three gateways.
//!
//! Any gateway delays, repeats and withholds proofs, and sends a notice at any time. The properties: 150 ms
//! after a pending notice, only a proof that has arrived since then through another gateway gives trust.
//! Such a proof does give it. No notice extends a proof.

use stateright::{Model, Property};

use crate::rules::Rules;

const TICK_MS: i32 = 50;
const DEMAND_TIMEOUT_MS: i32 = 150;
const GATEWAY_COUNT: usize = 3;
/// When the two proofs expire. The first does so within the demand of a late notice.
const PROOF_DEADLINES_MS: [i32; 2] = [300, 500];

pub(crate) struct ProofDemandModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    /// Any notice about a robot that is no contact counts as a pending one.
    is_contact: bool,
    mailboxes: [Mailbox; GATEWAY_COUNT],
    /// The end of the trust.
    deadline_ms: i32,
    /// When the first pending notice since the last new proof arrived.
    notice_ms: Option<i32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mailbox {
    /// The deadline of the gateway's newest proof, or 0.
    deadline_ms: i32,
    has_notice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    BeginContact,
    DeliverProof { gateway: usize, deadline_ms: i32 },
    DeliverNotice { gateway: usize, is_pending: bool },
}

impl State {
    /// Returns the latest deadline of a proof that no notice has cancelled.
    fn find_proof_deadline(&self) -> i32 {
        let mailboxes = self.mailboxes.iter().filter(|mailbox| !mailbox.has_notice);
        mailboxes
            .map(|mailbox| mailbox.deadline_ms)
            .max()
            .unwrap_or(0)
    }
}

impl Model for ProofDemandModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.now_ms < PROOF_DEADLINES_MS[1]).then_some(Action::AdvanceTime));
        actions.push(Action::BeginContact);
        for gateway in (0..GATEWAY_COUNT).filter(|index| !state.mailboxes[*index].has_notice) {
            actions.extend(PROOF_DEADLINES_MS.map(|deadline_ms| Action::DeliverProof {
                gateway,
                deadline_ms,
            }));
            actions.extend([false, true].map(|is_pending| Action::DeliverNotice {
                gateway,
                is_pending,
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, rules) = (*state, &self.rules);
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::BeginContact => state.is_contact = true,
            Action::DeliverProof {
                gateway,
                deadline_ms,
            } => {
                let mailbox = &mut state.mailboxes[gateway];
                let is_new = deadline_ms > mailbox.deadline_ms;
                if deadline_ms <= state.now_ms || !is_new && rules.ignores_repeated_proof {
                    return None;
                }
                mailbox.deadline_ms = mailbox.deadline_ms.max(deadline_ms);
                if rules.proof_ends_demand || state.notice_ms.is_none() {
                    state.deadline_ms = state.deadline_ms.max(deadline_ms);
                }
                // An older proof than another gateway's answers the demand only until its own deadline.
                let is_answer = is_new && deadline_ms == state.find_proof_deadline();
                state.notice_ms = match state.notice_ms {
                    Some(_) if is_answer => None,
                    Some(notice_ms) if is_new => {
                        Some(notice_ms.max(deadline_ms - DEMAND_TIMEOUT_MS))
                    }
                    notice_ms => notice_ms,
                };
            }
            Action::DeliverNotice {
                gateway,
                is_pending,
            } => {
                state.mailboxes[gateway].has_notice = true;
                state.deadline_ms = match rules.keeps_demand_after_notice {
                    true => state.deadline_ms.min(state.find_proof_deadline()),
                    false => state.find_proof_deadline(),
                };
                if is_pending || !state.is_contact {
                    let timeout_ms = state.now_ms + DEMAND_TIMEOUT_MS;
                    state.notice_ms = state.notice_ms.into_iter().chain([state.now_ms]).min();
                    if state.now_ms < state.deadline_ms
                        && rules.demands_proof
                        && (is_pending || rules.demands_proof_without_contact)
                    {
                        state.deadline_ms = match rules.demand_only_shortens {
                            true => state.deadline_ms.min(timeout_ms),
                            false => timeout_ms,
                        };
                    }
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                let proof_deadline_ms = state.find_proof_deadline();
                match state.notice_ms {
                    Some(notice_ms) => {
                        state.deadline_ms <= proof_deadline_ms.min(notice_ms + DEMAND_TIMEOUT_MS)
                    }
                    None => state.deadline_ms == proof_deadline_ms,
                }
            }),
            Property::<Self>::sometimes("the demand ends the trust", |_, state| {
                (state.deadline_ms..state.find_proof_deadline()).contains(&state.now_ms)
            }),
        ]
    }
}
