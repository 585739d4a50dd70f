//! Advisory records of which robots were near each other, described in `docs/exposure.md`.
//!
//! Nothing here reaches a replica or changes a lease or a verdict.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, RobotId};

/// The usual duration that one [`ContactReport`] covers.
pub const CONTACT_REPORT_INTERVAL: Duration = Duration::from_secs(30);

/// The most contacts in a [`ContactReport`], with which it fits a datagram.
pub const REPORT_CONTACT_COUNT_MAX: usize = 128;

/// A hash of a robot ID. Unlike a grant index, it also identifies a robot without a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RobotIdHash(pub u64);

impl RobotIdHash {
    /// Hashes `robot_id`.
    pub fn new(robot_id: &RobotId) -> Self {
        let digest = Digest::compute("qlease/robot-id", robot_id);
        Self(u64::from_le_bytes(digest.get_prefix()))
    }

    /// Returns the forms in which a gateway can hold this hash. Reports that release 0.4.0 stored have
    /// only its low 4 bytes.
    pub fn list_stored_forms(self) -> [Self; 2] {
        [self, Self(self.0 & u64::from(u32::MAX))]
    }
}

/// The robots that were near the sender during one interval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactReport {
    /// One more than that of the previous report, modulo 2^32. It starts at a random value.
    pub report_id: u32,
    /// The time from the end of the interval to this transmission.
    pub age_ms: u32,
    /// The length of the interval.
    pub duration_ms: u32,
    /// Whether `contacts` has all contacts of the interval.
    pub completeness: Completeness,
    /// In ascending order.
    pub contacts: Box<[RobotIdHash]>,
}

/// How much of its interval's contacts a [`ContactReport`] has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Completeness {
    /// All of them.
    Complete,
    /// Some of them, so the report covers no period.
    Partial,
    /// All that the previous report, which is of the same interval, lacks.
    Remainder,
}

/// A gateway's answer to a [`ContactReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactAcknowledgement {
    /// The report, which the gateway now has at least in memory.
    pub report_id: u32,
    /// Bit `i` is set if the report with the ID `report_id - i` is synced to the gateway's disk. So a
    /// robot learns of a sync from its next report, without another datagram.
    pub synced_bits: u16,
}

impl ContactAcknowledgement {
    /// Returns the bit of `synced_bits` that stands for `report_id`, or 0 if there is none.
    pub fn get_report_bit(self, report_id: u32) -> u16 {
        let distance = self.report_id.wrapping_sub(report_id);
        1u16.checked_shl(distance).unwrap_or(0)
    }
}

/// An interval as ages at the time of a query, so that no two clocks need to agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AgeRange {
    /// The age of the interval's end.
    pub end_age_s: u32,
    /// The age of the interval's start.
    pub start_age_s: u32,
}

impl AgeRange {
    /// Returns whether the intervals share an instant.
    pub fn overlaps_range(self, other: Self) -> bool {
        self.end_age_s <= other.start_age_s && other.end_age_s <= self.start_age_s
    }

    /// Returns whether `other` is within this interval.
    pub fn contains_range(self, other: Self) -> bool {
        self.end_age_s <= other.end_age_s && other.start_age_s <= self.start_age_s
    }

    /// Extends this interval by `other` if at most the transmission delay separates them.
    #[inline]
    pub fn try_join(&mut self, other: Self) -> bool {
        const DELAY_MAX_S: u32 = 1;
        let is_adjacent = self.end_age_s.max(other.end_age_s)
            <= (self.start_age_s.min(other.start_age_s)).saturating_add(DELAY_MAX_S);
        if is_adjacent {
            self.end_age_s = self.end_age_s.min(other.end_age_s);
            self.start_age_s = self.start_age_s.max(other.start_age_s);
        }
        is_adjacent
    }
}

/// Sorts `ranges`, newest first, and joins the adjacent ones.
pub fn merge_ranges(ranges: &mut Vec<AgeRange>) {
    ranges.sort_unstable();
    ranges.dedup_by(|older, newer| newer.try_join(*older));
}

/// An operator's request on a status connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ExposureQuery {
    /// Asks for an [`ExposureResponse`] about this robot, the subject, in this period.
    ListContacts(RobotId, AgeRange, ContactScope) = 0x3c,
}

/// When a gateway describes its robots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ContactScope {
    /// Always, because the subject may have been in the site.
    Always,
    /// Only if it has a contact of the subject, which its index shows. Otherwise the list is empty.
    OnlyIfSensed,
}

/// `None` unless the replicas have confirmed that the client's key is an operator's.
pub type ExposureResponse = Option<ContactList>;

/// What one gateway knows about the subject's contacts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactList {
    /// Each robot that has a grant or has reported, the subject included.
    pub witnesses: Vec<(RobotId, WitnessRecord)>,
    /// Each hash that the subject reported, with its intervals.
    pub subject_reports: Vec<(RobotIdHash, Vec<AgeRange>)>,
}

/// What a gateway has of one robot's reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    /// The intervals for which the gateway has all of this robot's contacts.
    pub coverage: Vec<AgeRange>,
    /// The intervals in which this robot reported the subject.
    pub own_reports: Vec<AgeRange>,
}
