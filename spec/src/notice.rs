//! Removal notices: R12 for one grant that is deleted and later made again.
//!
//! The property: while the grant that robots hold is in force, its holder keeps its lease, and a
//! neighbour that can renew keeps the proof that the correct gateway delivered. One that cannot renew
//! accepts that gateway's next proof. No header suspends the correct gateway.
//!
//! The faulty gateway sends any notice at any time, and the network delays and repeats the true notices
//! of the correct one. A notice only cancels proofs, so their expiry is left to the model of R9.
//!
//! The model has no time. A renewal that is possible precedes the timeout of a dispute, and a pending
//! revocation commits before any certificate that could refute its notice by its issue time (R8).

use stateright::{Model, Property};

use crate::rules::Rules;

const CORRECT_GATEWAY: usize = 0;
const FAULTY_GATEWAY: usize = 1;
/// The site version that deletes the grant of version 0. Version 1 changes another robot.
const REMOVAL_VERSION: u8 = 2;
const REINSTATEMENT_VERSION: u8 = 3;

pub(crate) struct NoticeModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    site_version: u8,
    /// The version of the correct gateway's notice from before the revocation's block.
    pending_version: Option<u8>,
    holder: Recipient,
    neighbour: Recipient,
    /// By gateway, whether the neighbour holds a proof that it delivered.
    has_proof: [bool; 2],
    /// Whether the correct gateway has delivered a proof under the grant that the neighbour holds.
    has_correct_delivery: bool,
    /// Whether the neighbour gets no certificate, because it is revoked or out of reach.
    is_renewal_blocked: bool,
    is_correct_gateway_suspended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Notice {
    version: u8,
    is_pending: bool,
}

/// What one robot knows about the grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recipient {
    /// The site version under which it verified the grant.
    grant_version: u8,
    /// By gateway, the notice that applies.
    notices: [Option<Notice>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    CommitVersion,
    AnnounceRevocation,
    DeliverProof {
        gateway: usize,
    },
    DeliverNotice {
        gateway: usize,
        notice: Notice,
        is_for_holder: bool,
    },
    /// The robot gets the current header, which may refute its notices.
    RenewLease {
        is_for_holder: bool,
    },
    VerifyNewGrant {
        is_for_holder: bool,
    },
    ToggleRenewals,
    /// The neighbour believes the notice of `gateway`, which has also reported the neighbour's removal.
    TimeOutDispute {
        gateway: usize,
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
        recipient.grant_version == REINSTATEMENT_VERSION
            || self.site_version < REMOVAL_VERSION && self.pending_version.is_none()
    }

    fn has_lost_trust(&self) -> bool {
        self.has_correct_delivery && !self.has_proof.contains(&true)
    }

    /// Iterates over every notice that a robot can receive, with its gateway.
    fn iter_notices(&self) -> impl Iterator<Item = (usize, Notice)> {
        let committed_version = (self.site_version >= REMOVAL_VERSION).then_some(REMOVAL_VERSION);
        let true_notices = [(self.pending_version, true), (committed_version, false)].into_iter();
        let true_notices = true_notices
            .filter_map(|(version, is_pending)| Some((CORRECT_GATEWAY, version?, is_pending)));
        let false_notices = (0..=REINSTATEMENT_VERSION + 1)
            .flat_map(|version| [false, true].map(|flag| (FAULTY_GATEWAY, version, flag)));
        let notices = true_notices.chain(false_notices);
        notices.map(|(gateway, version, is_pending)| {
            (
                gateway,
                Notice {
                    version,
                    is_pending,
                },
            )
        })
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
        if state.site_version < REMOVAL_VERSION && state.pending_version.is_none() {
            actions.push(Action::AnnounceRevocation);
        }
        actions.push(Action::ToggleRenewals);
        for gateway in [CORRECT_GATEWAY, FAULTY_GATEWAY] {
            actions.push(Action::DeliverProof { gateway });
            if state.neighbour.notices[gateway].is_some()
                && (state.is_renewal_blocked || !self.rules.renewal_ends_dispute)
            {
                actions.push(Action::TimeOutDispute { gateway });
            }
        }
        for is_for_holder in [false, true] {
            if is_for_holder || !state.is_renewal_blocked {
                actions.push(Action::RenewLease { is_for_holder });
                actions.extend(is_reinstated.then_some(Action::VerifyNewGrant { is_for_holder }));
            }
            actions.extend(
                state
                    .iter_notices()
                    .map(|(gateway, notice)| Action::DeliverNotice {
                        gateway,
                        notice,
                        is_for_holder,
                    }),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::CommitVersion => state.site_version += 1,
            Action::AnnounceRevocation => state.pending_version = Some(state.site_version + 1),
            Action::DeliverProof { gateway } => {
                state.has_proof[gateway] = state.neighbour.notices[gateway].is_none();
                state.has_correct_delivery |= gateway == CORRECT_GATEWAY;
            }
            Action::DeliverNotice {
                gateway,
                notice,
                is_for_holder,
            } => {
                let recipient = state.get_recipient(is_for_holder);
                if self.rules.checks_notice_version && notice.version <= recipient.grant_version {
                    return None;
                }
                recipient.notices[gateway].get_or_insert(notice);
                if !is_for_holder {
                    state.has_proof[gateway] = false;
                    state.has_proof[1 - gateway] &= self.rules.keeps_proofs_by_gateway;
                }
            }
            Action::RenewLease { is_for_holder } => {
                let header_version = state.site_version;
                let is_refuted = |notice: &mut Notice| {
                    notice.version <= header_version
                        && header_version < REMOVAL_VERSION
                        && !(notice.is_pending && self.rules.awaits_pending_revocation)
                };
                let notices = &mut state.get_recipient(is_for_holder).notices;
                let refuted = notices.each_mut().map(|notice| notice.take_if(is_refuted));
                state.is_correct_gateway_suspended |= refuted[CORRECT_GATEWAY].is_some();
            }
            Action::VerifyNewGrant { is_for_holder } => {
                let recipient = state.get_recipient(is_for_holder);
                recipient.grant_version = REINSTATEMENT_VERSION;
                for notice in &mut recipient.notices {
                    notice.take_if(|notice| {
                        self.rules.discards_outdated_notices
                            && notice.version <= REINSTATEMENT_VERSION
                    });
                }
                state.has_correct_delivery &= is_for_holder;
            }
            Action::ToggleRenewals => state.is_renewal_blocked ^= true,
            Action::TimeOutDispute { gateway } => {
                state.has_proof = [false; 2];
                state.has_correct_delivery &= !state.is_renewal_blocked;
                if !self.rules.accepts_proofs_after_dispute {
                    state.neighbour.notices[1 - gateway] = state.neighbour.notices[gateway];
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                !(state.is_grant_in_force(state.neighbour) && state.has_lost_trust()
                    || state.is_grant_in_force(state.holder) && model.is_lease_withdrawn(state)
                    || state.is_correct_gateway_suspended)
            }),
            Property::<Self>::sometimes(
                "notices end the trust and the lease before the block",
                |model, state| {
                    state.site_version == 0
                        && state.has_lost_trust()
                        && model.is_lease_withdrawn(state)
                },
            ),
        ]
    }
}
