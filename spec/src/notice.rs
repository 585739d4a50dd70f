//! Removal notices: R12 for one grant that is deleted and later made again.
//!
//! The property: while the grant that robots hold is in force, its holder keeps its lease, and a
//! neighbour keeps the proof that the correct gateway delivered. The faulty gateway sends any notice at
//! any time, and the network delays and repeats the true notice of the correct one. A notice only
//! cancels proofs, so their expiry is left to the model of R9.
//!
//! The model has no time. It omits R12's timeout, after which a robot that cannot renew believes one
//! gateway. After a false notice, that costs a request through another gateway.

use stateright::{Model, Property};

use crate::rules::Rules;

const CORRECT_GATEWAY: usize = 0;
const FAULTY_GATEWAY: usize = 1;
/// The site version that deletes the grant of version 0.
const REMOVAL_VERSION: u8 = 1;
const REINSTATEMENT_VERSION: u8 = 2;

pub(crate) struct NoticeModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    site_version: u8,
    holder: Recipient,
    neighbour: Recipient,
    /// By gateway, whether the neighbour holds a proof that it delivered.
    has_proof: [bool; 2],
    /// Whether the correct gateway has delivered a proof under the grant that the neighbour holds.
    has_correct_delivery: bool,
}

/// What one robot knows about the grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recipient {
    /// The site version under which it verified the grant.
    grant_version: u8,
    /// By gateway, the site version of the notice that applies.
    notices: [Option<u8>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    CommitVersion,
    DeliverProof {
        gateway: usize,
    },
    DeliverNotice {
        gateway: usize,
        version: u8,
        is_for_holder: bool,
    },
    VerifyNewGrant {
        is_for_holder: bool,
    },
}

impl State {
    fn get_recipient(&mut self, is_holder: bool) -> &mut Recipient {
        if is_holder {
            &mut self.holder
        } else {
            &mut self.neighbour
        }
    }

    fn is_grant_in_force(&self, recipient: Recipient) -> bool {
        recipient.grant_version == self.site_version
    }
}

impl NoticeModel {
    fn is_lease_withdrawn(&self, state: &State) -> bool {
        state.holder.notices.iter().flatten().count() >= self.rules.withdrawal_notice_count
    }
}

impl Model for NoticeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_reinstated = state.site_version == REINSTATEMENT_VERSION;
        actions.extend((!is_reinstated).then_some(Action::CommitVersion));
        actions.extend(
            [CORRECT_GATEWAY, FAULTY_GATEWAY].map(|gateway| Action::DeliverProof { gateway }),
        );
        for is_for_holder in [false, true] {
            actions.extend(is_reinstated.then_some(Action::VerifyNewGrant { is_for_holder }));
            let true_notice = (state.site_version >= REMOVAL_VERSION)
                .then_some((CORRECT_GATEWAY, REMOVAL_VERSION));
            let notices = (0..=REINSTATEMENT_VERSION + 1).map(|version| (FAULTY_GATEWAY, version));
            actions.extend(notices.chain(true_notice).map(|(gateway, version)| {
                Action::DeliverNotice {
                    gateway,
                    version,
                    is_for_holder,
                }
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::CommitVersion => state.site_version += 1,
            Action::DeliverProof { gateway } => {
                state.has_proof[gateway] = state.neighbour.notices[gateway].is_none();
                state.has_correct_delivery |= gateway == CORRECT_GATEWAY;
            }
            Action::DeliverNotice {
                gateway,
                version,
                is_for_holder,
            } => {
                let recipient = state.get_recipient(is_for_holder);
                if self.rules.checks_notice_version && version <= recipient.grant_version {
                    return None;
                }
                recipient.notices[gateway].get_or_insert(version);
                if !is_for_holder {
                    state.has_proof[gateway] = false;
                    state.has_proof[1 - gateway] &= self.rules.keeps_proofs_by_gateway;
                }
            }
            Action::VerifyNewGrant { is_for_holder } => {
                let recipient = state.get_recipient(is_for_holder);
                recipient.grant_version = REINSTATEMENT_VERSION;
                for notice in &mut recipient.notices {
                    notice.take_if(|version| {
                        self.rules.discards_outdated_notices && *version <= REINSTATEMENT_VERSION
                    });
                }
                state.has_correct_delivery &= is_for_holder;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                let has_lost_trust = state.has_correct_delivery && !state.has_proof.contains(&true);
                !(state.is_grant_in_force(state.neighbour) && has_lost_trust
                    || state.is_grant_in_force(state.holder) && model.is_lease_withdrawn(state))
            }),
            Property::<Self>::sometimes("notices end the trust and the lease", |model, state| {
                state.has_correct_delivery
                    && !state.has_proof.contains(&true)
                    && model.is_lease_withdrawn(state)
            }),
        ]
    }
}
