//! The compact, mergeable record of a run.
//!
//! Its size follows the number of decisions, not the number of robots or peer checks: trust is kept
//! only for decision targets, as the union of all observers' intervals.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DecisionRecord, FinalState, SignaturePool, ViolationLog};

/// What the clients of one run, or of one part of it, sent and received.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// Bound on the clock difference between any two recording hosts; 0 on one host. The checker
    /// adds it to every duration that it compares with the revocation bound.
    pub clock_error_us: u64,
    /// Every submitted decision entry, except those that enrolled the fleet.
    pub decisions: Vec<DecisionRecord>,
    /// The decision targets' records at the end of the run.
    pub final_states: Vec<FinalState>,
    /// When honest robots trusted each watched robot.
    pub trust_intervals: Vec<TrustInterval>,
    /// The leases that watched robots accepted.
    pub lease_spans: Vec<LeaseSpan>,
    /// When watched robots were in normal mode.
    pub normal_periods: Vec<NormalPeriod>,
    /// When honest robots gave up their leases because of notices.
    pub withdrawals: Vec<Withdrawal>,
    /// Every site header that an honest robot accepted.
    pub accepted_headers: Vec<AcceptedHeader>,
    /// Everything that the replicas signed, if the run captured it.
    pub signature_pool: Option<SignaturePool>,
    /// Violations that were evident from a single observation.
    pub violations: ViolationLog,
    /// Number of accepted leases that were examined.
    pub lease_count: u64,
    /// Number of trusting verdicts that were examined.
    pub trust_count: u64,
}

impl History {
    /// Adds the history of another worker or host.
    pub fn merge(&mut self, other: Self) {
        self.clock_error_us = self.clock_error_us.max(other.clock_error_us);
        self.decisions.extend(other.decisions);
        self.final_states.extend(other.final_states);
        self.trust_intervals.extend(other.trust_intervals);
        self.lease_spans.extend(other.lease_spans);
        self.normal_periods.extend(other.normal_periods);
        self.withdrawals.extend(other.withdrawals);
        self.accepted_headers.extend(other.accepted_headers);
        if let Some(other_pool) = other.signature_pool {
            let pool = self.signature_pool.get_or_insert_default();
            pool.faulty_replicas.extend(other_pool.faulty_replicas);
            pool.attestations.extend(other_pool.attestations);
            pool.grants.extend(other_pool.grants);
        }
        self.violations.merge(other.violations);
        self.lease_count += other.lease_count;
        self.trust_count += other.trust_count;
        self.compact_records();
    }

    /// Sorts the records, and joins overlapping intervals and repeated headers.
    pub(crate) fn compact_records(&mut self) {
        self.lease_spans.sort();
        self.withdrawals.sort();
        self.normal_periods.sort();
        self.trust_intervals.sort();
        self.trust_intervals
            .dedup_by(|later, earlier| earlier.try_extend(later));
        self.accepted_headers.sort();
        self.accepted_headers.dedup_by(|later, earlier| {
            let is_same_header = later.get_key() == earlier.get_key();
            if is_same_header {
                earlier.latest_expiry_us = later.latest_expiry_us;
            }
            is_same_header
        });
    }
}

/// A period throughout which some honest robot held a valid trusting verdict for `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TrustInterval {
    /// The trusted robot.
    pub target: u32,
    /// The observers' site.
    pub site: u32,
    /// The zone for which `target` was trusted.
    pub zone: u16,
    /// The first trusting check.
    pub first_checked_at_us: u64,
    /// The last trusting check.
    pub last_checked_at_us: u64,
    /// The latest `valid_until` of the verdicts.
    pub valid_until_us: u64,
}

impl TrustInterval {
    /// Extends `self` by `other` and returns true if they overlap and concern the same trust.
    pub(crate) fn try_extend(&mut self, other: &Self) -> bool {
        let can_extend = (self.target, self.site, self.zone)
            == (other.target, other.site, other.zone)
            && other.first_checked_at_us <= self.valid_until_us
            && self.first_checked_at_us <= other.valid_until_us;
        if can_extend {
            self.first_checked_at_us = self.first_checked_at_us.min(other.first_checked_at_us);
            self.last_checked_at_us = self.last_checked_at_us.max(other.last_checked_at_us);
            self.valid_until_us = self.valid_until_us.max(other.valid_until_us);
        }
        can_extend
    }
}

/// A period throughout which a robot did not limit its own speed for lack of a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NormalPeriod {
    /// The robot.
    pub robot: u32,
    /// The start of the period.
    pub start_us: u64,
    /// The end of the period.
    pub end_us: u64,
}

/// A robot gave up its lease because every gateway reported its removal (R12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    /// The robot.
    pub robot: u32,
    /// When it did so.
    pub at_us: u64,
}

/// Consecutive leases of one robot with the same grant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LeaseSpan {
    /// The holder.
    pub robot: u32,
    /// The robot's version when the grant was made.
    pub grant_version: u64,
    /// When the robot accepted the first lease.
    pub first_accepted_at_us: u64,
    /// The expiry of the last lease, in true time.
    pub last_expiry_us: u64,
    /// The leases' site.
    pub site: u32,
    /// The leases' zones.
    pub zones: Vec<u16>,
}

/// A site header for which an honest robot accepted a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AcceptedHeader {
    /// The header's site.
    pub site: u32,
    /// The header's version.
    pub site_version: u64,
    /// The first 8 bytes of the header's hash, big-endian.
    pub hash_prefix: u64,
    /// The latest expiry that was accepted for the header.
    pub latest_expiry_us: u64,
}

/// Site, site version and hash prefix.
pub(crate) type HeaderKey = (u32, u64, u64);

impl AcceptedHeader {
    pub(crate) fn get_key(&self) -> HeaderKey {
        (self.site, self.site_version, self.hash_prefix)
    }
}

pub(crate) fn truncate_hash(hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| hash[index]))
}
