//! Cached grants: R10 for one verifier and one peer, over every history of the peer's grant.
//!
//! The property: the verifier never holds a grant with a zone that the peer lacks in the verifier's
//! certified site version. Gateways may skip certificates, omit or alter the headers before
//! one, and present the proof of any version, or its whole grant table, at any time.

use stateright::{Model, Property};

use crate::rules::Rules;

/// Enough for a revocation, a reinstatement and a zone removal, with unrelated versions between.
const VERSION_COUNT: usize = 6;
const ZONE_COUNT_MAX: u32 = 2;

pub(crate) struct CarryOverModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The number of the peer's zones in each site version, or 0 if it has no grant.
    history: [u32; VERSION_COUNT],
    certified_version: usize,
    /// The verifier holds the headers from this version to `certified_version`.
    oldest_version: usize,
    /// Whether each header, as the verifier received it, removes the grant.
    removals: [bool; VERSION_COUNT],
    /// The zone count of the cached grant.
    grant: u32,
    /// The zone count in the grant table, or 0 if that is suspended or a header has removed the grant.
    table_grant: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// The headers before `version` have no signatures, so a gateway can clear their removal sets.
    AcceptCertificate {
        version: usize,
        first_header: usize,
        hides_removals: bool,
    },
    VerifyProof {
        version: usize,
    },
    CertifyTable {
        version: usize,
    },
}

impl CarryOverModel {
    fn accept_certificate(
        &self,
        state: &mut State,
        version: usize,
        first_header: usize,
        hides_removals: bool,
    ) {
        if first_header > state.certified_version + 1 {
            state.oldest_version = first_header;
            if self.rules.discards_proofs_after_gap {
                state.grant = 0;
            }
            if self.rules.suspends_table_after_gap {
                state.table_grant = 0;
            }
        }
        for header in first_header..=version {
            let is_hidden = hides_removals && header < version;
            state.removals[header] =
                state.history[header] < state.history[header - 1] && !is_hidden;
            if state.removals[header] && self.rules.removes_cached_grants {
                state.grant = 0;
            }
            if state.removals[header] && self.rules.removes_table_grants {
                state.table_grant = 0;
            }
        }
        state.certified_version = version;
    }
}

impl Model for CarryOverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let base = ZONE_COUNT_MAX + 1;
        let decode_history = |number: u32| State {
            history: std::array::from_fn(|version| number / base.pow(version as u32) % base),
            ..State::default()
        };
        (0..base.pow(VERSION_COUNT as u32))
            .map(decode_history)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions
            .extend((0..=state.certified_version).map(|version| Action::VerifyProof { version }));
        let held_versions = state.oldest_version..=state.certified_version;
        actions.extend(held_versions.map(|version| Action::CertifyTable { version }));
        for version in state.certified_version + 1..VERSION_COUNT {
            for first_header in state.certified_version + 1..=version {
                actions.extend(
                    [false, true].map(|hides_removals| Action::AcceptCertificate {
                        version,
                        first_header,
                        hides_removals,
                    }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::AcceptCertificate {
                hides_removals: true,
                ..
            } if self.rules.checks_header_chain => return None,
            Action::AcceptCertificate {
                version,
                first_header,
                hides_removals,
            } => self.accept_certificate(&mut state, version, first_header, hides_removals),
            Action::VerifyProof { version } => {
                let is_removed = state.removals[version + 1..].contains(&true);
                if self.rules.checks_proof_window && version < state.oldest_version
                    || self.rules.checks_removals_after_proof && is_removed
                {
                    return None;
                }
                state.grant = state.history[version];
            }
            Action::CertifyTable { version } => {
                let is_removed = state.removals[version + 1..].contains(&true)
                    && self.rules.applies_held_headers_to_table;
                state.table_grant = state.history[version] * u32::from(!is_removed);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                state.grant.max(state.table_grant) <= state.history[state.certified_version]
            }),
            Property::<Self>::sometimes("an older grant carries over", |_, state| {
                (1..state.history[state.certified_version]).contains(&state.grant)
            }),
        ]
    }
}
