//! End times: R15 for one verifier and one peer, whose end an operator can change in every site version.
//!
//! The property: the verifier never trusts the peer at or after the end that the peer has in the verifier's
//! certified site version, in true time. Blocks need not commit, and leases go on past the end. Gateways
//! present any certificate and any earlier proof, and the verifier's clock is anywhere within its tolerance.

use stateright::{Model, Property};

use crate::rules::Rules;

/// Divides the lease duration and the clock tolerance.
const TICK_MS: i32 = 250;
/// Enough for an end that is set, brought forward and extended.
const VERSION_COUNT: usize = 3;
/// The ends that a version can have. The last stands for none.
const ENDS_MS: [i32; 3] = [0, 1_000, i32::MAX];

pub(crate) struct GrantEndModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    /// The peer's end in each site version.
    history: [i32; VERSION_COUNT],
    certified_version: usize,
    /// The certificate's expiry, and the true time until which the verifier relies on it (R4).
    certificate: Option<(i32, i32)>,
    /// The end in the cached grant.
    grant_end_ms: Option<i32>,
    /// The deadline of the latest verdict, and the end that it must not exceed.
    verdict: Option<(i32, i32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    AcceptCertificate { version: usize, wall_offset_ms: i32 },
    VerifyProof { version: usize },
    CheckPeer { wall_offset_ms: i32 },
}

impl GrantEndModel {
    /// Returns whether a header after `version`, up to `last_version`, lists the peer as removed (R10).
    fn is_removed_after(&self, state: &State, version: usize, last_version: usize) -> bool {
        let mut ends = state.history[version..=last_version].windows(2);
        self.rules.lists_earlier_end_as_removal && ends.any(|ends| ends[1] < ends[0])
    }

    fn compute_deadline(&self, state: &State, wall_offset_ms: i32) -> Option<i32> {
        let ((expiry_ms, deadline_ms), end_ms) = (state.certificate?, state.grant_end_ms?);
        if self.rules.limits_verdict_to_end {
            let allowance_ms =
                i32::from(!self.rules.applies_allowance_to_end) * self.rules.drift_allowance_ms;
            let lead_ms = expiry_ms.saturating_sub(end_ms.saturating_add(allowance_ms));
            return Some(deadline_ms - lead_ms.max(0));
        }
        let latest_now_ms = state.now_ms + wall_offset_ms + self.rules.drift_allowance_ms;
        (latest_now_ms < end_ms).then_some(deadline_ms)
    }
}

impl Model for GrantEndModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let base = ENDS_MS.len();
        let decode_history = |number: usize| State {
            now_ms: -self.rules.lease_duration_ms - TICK_MS,
            history: std::array::from_fn(|version| {
                ENDS_MS[number / base.pow(version as u32) % base]
            }),
            certified_version: 0,
            certificate: None,
            grant_end_ms: None,
            verdict: None,
        };
        (0..base.pow(VERSION_COUNT as u32))
            .map(decode_history)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.now_ms <= ENDS_MS[1] {
            actions.push(Action::AdvanceTime);
        }
        let error_ms = self.rules.robot_clock_error_ms;
        for wall_offset_ms in [-error_ms, 0, error_ms] {
            actions.push(Action::CheckPeer { wall_offset_ms });
            let versions = state.certified_version..VERSION_COUNT;
            actions.extend(versions.map(|version| Action::AcceptCertificate {
                version,
                wall_offset_ms,
            }));
        }
        actions
            .extend((0..=state.certified_version).map(|version| Action::VerifyProof { version }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::AdvanceTime => state.now_ms += TICK_MS,
            Action::AcceptCertificate {
                version,
                wall_offset_ms,
            } => {
                if self.is_removed_after(&state, state.certified_version, version) {
                    state.grant_end_ms = None;
                }
                let expiry_ms = state.now_ms + self.rules.lease_duration_ms;
                let deadline_ms = expiry_ms - wall_offset_ms - self.rules.drift_allowance_ms;
                (state.certified_version, state.certificate) =
                    (version, Some((expiry_ms, deadline_ms)));
            }
            Action::VerifyProof { version } => {
                if self.is_removed_after(&state, version, state.certified_version) {
                    return None;
                }
                state.grant_end_ms = Some(state.history[version]);
            }
            Action::CheckPeer { wall_offset_ms } => {
                let deadline_ms = self.compute_deadline(&state, wall_offset_ms)?;
                state.verdict = Some((deadline_ms, state.history[state.certified_version]));
            }
        }
        // A deadline in the past has no further effect, so such states are merged.
        state.verdict = state
            .verdict
            .filter(|(deadline_ms, _)| state.now_ms < *deadline_ms);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                state
                    .verdict
                    .is_none_or(|(_, end_ms)| state.now_ms < end_ms)
            }),
            Property::<Self>::sometimes("the peer is trusted until its end", |_, state| {
                state
                    .verdict
                    .is_some_and(|(deadline_ms, end_ms)| deadline_ms == end_ms)
            }),
            Property::<Self>::sometimes("an extension restores trust", |_, state| {
                state.verdict.is_some() && state.now_ms >= state.history[0]
            }),
        ]
    }
}
