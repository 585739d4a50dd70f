//! The checker's result, and its summary for a site or a time window.

use std::ops::Range;

use serde::Serialize;

use crate::Violation;

/// The result of [`check_history`](crate::check_history).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    /// Number of violations of P1 to P4.
    pub violation_count: u64,
    /// The first 100 violations.
    pub violations: Vec<Violation>,
    /// One entry per acknowledged revocation.
    pub revocations: Vec<RevocationTiming>,
    /// Number of withdrawn leases that no recent removal explains. Only a robot whose gateways are all
    /// faulty may have one (R12).
    pub false_withdrawal_count: u64,
    /// Number of headers for which a certificate was assembled from the signature pool.
    pub assembled_certificate_count: u64,
}

/// How long the target of an acknowledged revocation stayed trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RevocationTiming {
    /// The revoked robot.
    pub robot: u32,
    /// Its site.
    pub site: u32,
    /// When the revocation was submitted.
    pub submitted_at_us: u64,
    /// When the revocation was acknowledged.
    pub acknowledged_at_us: u64,
    /// The last trusting check before any reinstatement was submitted.
    pub last_trusted_at_us: Option<u64>,
    /// The latest `valid_until` of those checks. P3 is checked against this later time.
    pub last_valid_until_us: Option<u64>,
    /// When the robot itself left normal mode, if it was in that mode at the submission.
    pub slowed_at_us: Option<u64>,
    /// The latest expiry of a lease for the revoked grant that the signature pool yields.
    pub assembled_expiry_us: Option<u64>,
}

/// Selects part of a report. The default selects all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Only this site.
    pub site: Option<u32>,
    /// Only revocations submitted, and violations that occurred, in this range of true time.
    pub window: Option<Range<u64>>,
}

impl Filter {
    fn is_selected(&self, site: u32, at_us: u64) -> bool {
        self.site.is_none_or(|selected| selected == site)
            && self
                .window
                .as_ref()
                .is_none_or(|window| window.contains(&at_us))
    }
}

/// Report figures for one [`Filter`]. A duration is 0 if trust ended before its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    /// Number of acknowledged revocations.
    pub revocation_count: u64,
    /// Number of those whose target was still trusted by some robot after the submission.
    pub observed_revocation_count: u64,
    /// Number of violations. Those past the first 100 are counted under every filter.
    pub violation_count: u64,
    /// Longest time from an acknowledgement to the last trusting check.
    pub trust_after_ack_max_ms: f64,
    /// Longest time from a submission to the last trusting check.
    pub trust_after_submit_max_ms: f64,
    /// Longest time from an acknowledgement to the `valid_until` of a trusting verdict.
    pub verdict_validity_after_ack_max_ms: f64,
    /// Longest time from an acknowledgement to the expiry of a lease assembled from the pool.
    pub assembled_expiry_after_ack_max_ms: f64,
}

impl CheckReport {
    /// Returns the figures for the part of the run that `filter` selects.
    pub fn summarize(&self, filter: &Filter) -> Summary {
        let revocations: Vec<_> = self
            .revocations
            .iter()
            .filter(|timing| filter.is_selected(timing.site, timing.submitted_at_us))
            .collect();
        let compute_max_ms = |get_bounds: fn(&RevocationTiming) -> (u64, Option<u64>)| {
            let bounds = revocations.iter().map(|timing| get_bounds(timing));
            let durations_us =
                bounds.map(|(start_us, end_us)| end_us.unwrap_or(0).saturating_sub(start_us));
            durations_us.max().unwrap_or(0) as f64 / 1e3
        };
        let excluded_count = self
            .violations
            .iter()
            .filter(|violation| !filter.is_selected(violation.site, violation.at_us))
            .count();
        let observed_count = revocations
            .iter()
            .filter(|timing| timing.last_trusted_at_us >= Some(timing.submitted_at_us))
            .count();
        Summary {
            revocation_count: revocations.len() as u64,
            observed_revocation_count: observed_count as u64,
            violation_count: self.violation_count - excluded_count as u64,
            trust_after_ack_max_ms: compute_max_ms(|timing| {
                (timing.acknowledged_at_us, timing.last_trusted_at_us)
            }),
            trust_after_submit_max_ms: compute_max_ms(|timing| {
                (timing.submitted_at_us, timing.last_trusted_at_us)
            }),
            verdict_validity_after_ack_max_ms: compute_max_ms(|timing| {
                (timing.acknowledged_at_us, timing.last_valid_until_us)
            }),
            assembled_expiry_after_ack_max_ms: compute_max_ms(|timing| {
                (timing.acknowledged_at_us, timing.assembled_expiry_us)
            }),
        }
    }
}
