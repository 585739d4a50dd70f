//! Checks a merged history against P1, P3 and P4. The recorder has already checked P2.

mod assembly;
mod durability;
mod removal;
mod revocation;

use std::collections::BTreeMap;

use crate::{Action, CheckReport, History, RevocationTiming, Timescale};

/// The limits against which a history is checked. The default is a seven-replica cluster with
/// default timing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckParameters {
    /// Number of distinct replicas in a certificate.
    pub quorum_size: usize,
    /// Time from a certificate's issue to its expiry.
    pub lease_duration_us: u64,
    /// Longest permitted trust after a removal is acknowledged (P3).
    pub revocation_bound_us: u64,
    /// What a robot must add to its wall clock before it compares an expiry (P2).
    pub drift_allowance_us: u64,
    /// Largest difference between a correct replica's clock and `timescale`.
    pub replica_clock_error_us: u64,
    /// The time in which replicas state expiries.
    pub timescale: Timescale,
}

impl CheckParameters {
    /// Returns the true time that is one lease duration after the issue of `expiry_us`.
    pub(crate) fn to_true_expiry(self, expiry_us: u64, observed_at_us: u64) -> u64 {
        let Some(issue_us) = expiry_us.checked_sub(self.lease_duration_us) else {
            return expiry_us;
        };
        (self.timescale.to_true_time(issue_us, observed_at_us))
            .saturating_add(self.lease_duration_us)
    }
}

impl Default for CheckParameters {
    fn default() -> Self {
        Self {
            quorum_size: 5,
            lease_duration_us: 3_000_000,
            revocation_bound_us: 2_500_000,
            drift_allowance_us: 250_000,
            timescale: Timescale::default(),
            replica_clock_error_us: 50_000,
        }
    }
}

/// Checks the history of a whole run. Every acknowledged entry that removes trust (revocation,
/// retirement, zone removal or move) is held to the revocation bound.
pub fn check_history(history: &History, parameters: &CheckParameters) -> CheckReport {
    let mut log = history.violations.clone();
    let entries = durability::merge_attempts(&history.decisions, &mut log);
    let decisions = group_records(&entries, |decision| decision.robot);
    let intervals = group_records(&history.trust_intervals, |interval| interval.target);
    let spans = group_records(&history.lease_spans, |span| span.robot);
    let normal_periods = group_records(&history.normal_periods, |period| period.robot);
    let final_states = group_records(&history.final_states, |state| state.robot);
    // Clock error between hosts counts against the system.
    let revocation_bound_us = parameters
        .revocation_bound_us
        .saturating_sub(history.clock_error_us);
    let parameters = CheckParameters {
        revocation_bound_us,
        ..*parameters
    };

    durability::check_header_forks(&history.accepted_headers, &mut log);
    let assembly = history
        .signature_pool
        .as_ref()
        .map(|pool| assembly::Assembly::new(pool, parameters));
    if let Some(assembly) = &assembly {
        assembly.check_certificates(&mut log);
        assembly.check_accepted_headers(&history.accepted_headers, &mut log);
    }

    let mut revocations = Vec::new();
    for (robot, decisions) in &decisions {
        durability::check_decision_order(decisions, &mut log);
        let removals = removal::find_removals(decisions);
        for state in get_group(&final_states, robot) {
            durability::check_final_state(state, decisions, &removals, &mut log);
        }
        for removal in &removals {
            revocation::check_lease_spans(removal, get_group(&spans, robot), &parameters, &mut log);
            let trust = revocation::check_trust(
                removal,
                get_group(&intervals, robot),
                &parameters,
                &mut log,
            );
            let assembled_expiry_us = assembly
                .as_ref()
                .and_then(|assembly| assembly.check_removal(removal, &mut log));
            if removal.decision.action == Action::Revoke {
                revocations.push(RevocationTiming {
                    robot: *robot,
                    site: removal.decision.site,
                    submitted_at_us: removal.decision.submitted_at_us,
                    acknowledged_at_us: removal.acknowledged_at_us,
                    last_trusted_at_us: trust.last_checked_at_us,
                    last_valid_until_us: trust.valid_until_us,
                    slowed_at_us: revocation::find_slowdown(
                        removal,
                        get_group(&normal_periods, robot),
                    ),
                    assembled_expiry_us,
                });
            }
        }
    }
    let false_withdrawals = history.withdrawals.iter().filter(|withdrawal| {
        !revocation::is_withdrawal_explained(
            withdrawal,
            get_group(&decisions, &withdrawal.robot),
            &parameters,
        )
    });
    CheckReport {
        false_withdrawal_count: false_withdrawals.count() as u64,
        violation_count: log.total_count,
        violations: log.stored,
        revocations,
        assembled_certificate_count: assembly.map_or(0, |assembly| assembly.count_certificates()),
    }
}

fn group_records<T, K: Ord>(records: &[T], get_key: impl Fn(&T) -> K) -> BTreeMap<K, Vec<&T>> {
    let mut groups = BTreeMap::<K, Vec<&T>>::new();
    for record in records {
        groups.entry(get_key(record)).or_default().push(record);
    }
    groups
}

fn get_group<'a, T, K: Ord>(groups: &'a BTreeMap<K, Vec<T>>, key: &K) -> &'a [T] {
    groups.get(key).map_or(&[], Vec::as_slice)
}
