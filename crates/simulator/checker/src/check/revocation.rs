//! Compares what robots accepted with an acknowledged removal (P1 and P3).

use super::CheckParameters;
use super::removal::Removal;
use crate::{
    Action, DecisionRecord, LeaseSpan, NormalPeriod, Outcome, Promise, TrustInterval, ViolationLog,
    Withdrawal,
};

/// The end of the trust that a removal took away.
#[derive(Default)]
pub(super) struct TrustEnd {
    pub(super) last_checked_at_us: Option<u64>,
    pub(super) valid_until_us: Option<u64>,
}

/// P3: no verdict for removed trust is valid after the revocation bound.
pub(super) fn check_trust(
    removal: &Removal<'_>,
    intervals: &[&TrustInterval],
    parameters: &CheckParameters,
    log: &mut ViolationLog,
) -> TrustEnd {
    let mut trust_end = TrustEnd::default();
    for interval in intervals {
        let Some(end_us) = removal.find_end_time(interval.site, interval.zone) else {
            continue;
        };
        if interval.first_checked_at_us >= end_us {
            continue;
        }
        let valid_until_us = interval.valid_until_us.min(end_us);
        let last_checked_at_us = interval.last_checked_at_us.min(end_us);
        trust_end.valid_until_us = trust_end.valid_until_us.max(Some(valid_until_us));
        trust_end.last_checked_at_us = trust_end.last_checked_at_us.max(Some(last_checked_at_us));
        let trusted_for_us = valid_until_us.saturating_sub(removal.acknowledged_at_us);
        if trusted_for_us > parameters.revocation_bound_us {
            let description = format!(
                "a verdict for zone {} was valid {} ms after the acknowledgement of {}",
                interval.zone,
                trusted_for_us / 1000,
                removal.describe_entry()
            );
            log.add_violation(Promise::P3, interval.site, last_checked_at_us, description);
        }
    }
    trust_end
}

/// Returns when a revoked robot left normal mode, or a reinstatement was submitted before that.
pub(super) fn find_slowdown(revocation: &Removal<'_>, periods: &[&NormalPeriod]) -> Option<u64> {
    let decision = revocation.decision;
    let period = periods
        .iter()
        .find(|period| (period.start_us..period.end_us).contains(&decision.submitted_at_us))?;
    // A revocation removes every zone alike.
    Some(
        period
            .end_us
            .min(revocation.find_end_time(decision.site, 0)?),
    )
}

/// R12: returns whether one of the robot's `decisions` can have deleted the grant of its lease.
pub(super) fn is_withdrawal_explained(
    withdrawal: &Withdrawal,
    decisions: &[&DecisionRecord],
    parameters: &CheckParameters,
) -> bool {
    let submitted = || {
        decisions
            .iter()
            .filter(|decision| decision.submitted_at_us <= withdrawal.at_us)
    };
    // A lease that is valid now was issued after this version was acknowledged (P1).
    let restored_version = submitted()
        .filter_map(|decision| match (&decision.action, decision.outcome) {
            (Action::Reinstate, Outcome::Acknowledged { at_us, version }) => {
                (at_us + parameters.lease_duration_us < withdrawal.at_us).then_some(version)
            }
            _ => None,
        })
        .max();
    submitted().any(|decision| {
        matches!(
            decision.action,
            Action::Revoke | Action::Retire | Action::Move { .. }
        ) && match decision.outcome {
            Outcome::Acknowledged { version, .. } => Some(version) > restored_version,
            outcome => outcome != Outcome::Rejected,
        }
    })
}

/// P1: no lease issued after the acknowledgement contains removed trust.
pub(super) fn check_lease_spans(
    removal: &Removal<'_>,
    spans: &[&LeaseSpan],
    parameters: &CheckParameters,
    log: &mut ViolationLog,
) {
    for span in spans {
        let Some(end_us) = span
            .zones
            .iter()
            .filter_map(|zone| removal.find_end_time(span.site, *zone))
            .max()
        else {
            continue;
        };
        let issued_at_us = span
            .last_expiry_us
            .saturating_sub(parameters.lease_duration_us);
        let is_restored =
            span.grant_version > removal.version && span.first_accepted_at_us >= end_us;
        if issued_at_us > removal.acknowledged_at_us && !is_restored {
            let description = format!(
                "a lease for zones {:?} (grant version {}) issued at {issued_at_us} contradicts {}, acknowledged at {}",
                span.zones,
                span.grant_version,
                removal.describe_entry(),
                removal.acknowledged_at_us
            );
            log.add_violation(Promise::P1, span.site, issued_at_us, description);
        }
    }
}
