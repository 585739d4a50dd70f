//! P1: acknowledged decisions form one order that is never lost or forked.

use super::removal::Removal;
use crate::{AcceptedHeader, DecisionRecord, FinalState, Outcome, Promise, ViolationLog};

/// Checks that robots accepted at most one header per site version.
pub(super) fn check_header_forks(headers: &[AcceptedHeader], log: &mut ViolationLog) {
    for ((site, version), group) in
        super::group_records(headers, |header| (header.site, header.site_version))
    {
        if let Some(other) = group
            .iter()
            .find(|header| header.hash_prefix != group[0].hash_prefix)
        {
            let description = format!(
                "robots accepted headers {:016x} and {:016x} for site version {version}",
                group[0].hash_prefix, other.hash_prefix
            );
            log.add_violation(Promise::P1, site, other.latest_expiry_us, description);
        }
    }
}

/// Joins the attempts of each entry into one record, with the first submission and the first known
/// outcome, and checks that the attempts agree (R5: a decision applies at most once).
pub(super) fn merge_attempts(
    attempts: &[DecisionRecord],
    log: &mut ViolationLog,
) -> Vec<DecisionRecord> {
    let groups = super::group_records(attempts, |attempt| {
        (attempt.decision_id, attempt.robot, attempt.action.clone())
    });
    let mut entries = Vec::new();
    for group in groups.into_values() {
        let mut entry = group[0].clone();
        for attempt in &group[1..] {
            entry.submitted_at_us = entry.submitted_at_us.min(attempt.submitted_at_us);
            if let Some(outcome) = merge_outcomes(entry.outcome, attempt.outcome) {
                entry.outcome = outcome;
                continue;
            }
            let description = format!(
                "robot {}: one {:?} entry had the outcomes {:?} and {:?}",
                entry.robot, entry.action, entry.outcome, attempt.outcome
            );
            log.add_violation(
                Promise::P1,
                entry.site,
                attempt.submitted_at_us,
                description,
            );
        }
        entries.push(entry);
    }
    entries
}

/// Checks that one robot's acknowledged entries are linearizable and follow R5.
pub(super) fn check_decision_order(decisions: &[&DecisionRecord], log: &mut ViolationLog) {
    let entries = sort_acknowledged_entries(decisions);
    for (index, later) in entries.iter().enumerate() {
        for earlier in &entries[..index] {
            if let Some(defect) = find_order_defect(earlier, later) {
                let description = format!(
                    "robot {}: {:?} (version {}) and {:?} (version {}): {defect}",
                    later.decision.robot,
                    earlier.decision.action,
                    earlier.version,
                    later.decision.action,
                    later.version
                );
                log.add_violation(
                    Promise::P1,
                    later.decision.site,
                    later.acknowledged_at_us,
                    description,
                );
            }
        }
    }
}

/// Checks that the record read after the run reflects every acknowledged entry.
pub(super) fn check_final_state(
    state: &FinalState,
    decisions: &[&DecisionRecord],
    removals: &[Removal<'_>],
    log: &mut ViolationLog,
) {
    if let Some(newest) = sort_acknowledged_entries(decisions).pop()
        && newest.version > state.version
    {
        let description = format!(
            "robot {} has final version {}, but version {} was acknowledged",
            state.robot, state.version, newest.version
        );
        log.add_violation(
            Promise::P1,
            newest.decision.site,
            newest.acknowledged_at_us,
            description,
        );
        return;
    }
    for removal in removals {
        let is_still_removed =
            |zone: &u16| removal.find_end_time(state.site, *zone) == Some(u64::MAX);
        if state.has_grant && state.zones.iter().any(is_still_removed) {
            let description = format!(
                "the final grant has zones {:?} despite {}",
                state.zones,
                removal.describe_entry()
            );
            log.add_violation(
                Promise::P1,
                state.site,
                removal.acknowledged_at_us,
                description,
            );
        }
    }
}

fn merge_outcomes(first: Outcome, second: Outcome) -> Option<Outcome> {
    match (first, second) {
        (Outcome::Unknown, other) | (other, Outcome::Unknown) => Some(other),
        (
            Outcome::Acknowledged { at_us, version },
            Outcome::Acknowledged {
                at_us: other_at_us,
                version: other_version,
            },
        ) => (version == other_version).then_some(Outcome::Acknowledged {
            at_us: at_us.min(other_at_us),
            version,
        }),
        _ => (first == second).then_some(first),
    }
}

struct AcknowledgedEntry<'a> {
    decision: &'a DecisionRecord,
    acknowledged_at_us: u64,
    version: u64,
}

/// Returns the acknowledged entries in version order.
fn sort_acknowledged_entries<'a>(decisions: &[&'a DecisionRecord]) -> Vec<AcknowledgedEntry<'a>> {
    let mut entries = Vec::new();
    for decision in decisions {
        if let Outcome::Acknowledged { at_us, version } = decision.outcome {
            entries.push(AcknowledgedEntry {
                decision,
                acknowledged_at_us: at_us,
                version,
            });
        }
    }
    entries.sort_by_key(|entry| entry.version);
    entries
}

fn find_order_defect(
    earlier: &AcknowledgedEntry<'_>,
    later: &AcknowledgedEntry<'_>,
) -> Option<&'static str> {
    if earlier.version == later.version {
        return Some("two entries were acknowledged with the same version, so one was lost");
    }
    if later.acknowledged_at_us < earlier.decision.submitted_at_us {
        return Some("the lower version was submitted after the higher version was acknowledged");
    }
    if later
        .decision
        .expected_version
        .is_some_and(|expected| expected < earlier.version)
    {
        return Some("the later entry was applied although its expected version was out of date");
    }
    None
}
