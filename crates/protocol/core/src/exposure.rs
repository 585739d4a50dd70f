//! Advisory records of which robots were near each other, specified in `docs/exposure.md`.
//!
//! Nothing here reaches a replica or changes a lease or a verdict.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, RobotId};

/// The usual duration that one [`ContactReport`] covers.
pub const CONTACT_REPORT_INTERVAL: Duration = Duration::from_secs(30);

/// A hash of a robot ID. Unlike a grant index, it also identifies a robot without a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RobotIdHash(pub u32);

impl RobotIdHash {
    /// Hashes `robot_id`.
    pub fn new(robot_id: &RobotId) -> Self {
        let digest = Digest::compute("qlease/robot-id", robot_id);
        Self(u32::from_le_bytes(digest.get_prefix()))
    }
}

/// The robots that were near the sender during one interval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactReport {
    /// Repeated in the acknowledgement, and in each retransmission.
    pub report_id: u32,
    /// The time from the end of the interval to this transmission.
    pub age_ms: u32,
    /// The length of the interval.
    pub duration_ms: u32,
    /// Whether some contacts of the interval did not fit `contacts`.
    pub is_truncated: bool,
    /// In ascending order.
    pub contacts: Box<[RobotIdHash]>,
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
}

/// Sorts `ranges`, newest first, and joins those that only the transmission delay separates.
pub fn merge_ranges(ranges: &mut Vec<AgeRange>) {
    const DELAY_MAX_S: u32 = 1;
    ranges.sort_unstable();
    ranges.dedup_by(|older, newer| {
        let is_adjacent = older.end_age_s <= newer.start_age_s.saturating_add(DELAY_MAX_S);
        if is_adjacent {
            newer.start_age_s = newer.start_age_s.max(older.start_age_s);
        }
        is_adjacent
    });
}

/// An operator's request on a status connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ExposureQuery {
    /// Asks for an [`ExposureResponse`] about this robot, the subject, in this period.
    ListWitnesses(RobotId, AgeRange) = 0x1c,
    /// Asks for a [`ContactHashResponse`] about this robot in this period. A gateway of 0.3.0 closes
    /// the connection.
    ListContactHashes(RobotId, AgeRange) = 0x2c,
}

/// Each hash that the subject reported, with its intervals, or `None` as in [`ExposureResponse`]. It
/// includes the robots whose IDs the gateway does not know.
pub type ContactHashResponse = Option<Vec<(RobotIdHash, Vec<AgeRange>)>>;

/// Each robot that has a grant or has reported, the subject included, or `None` unless the replicas
/// have confirmed that the client's key is an operator's.
pub type ExposureResponse = Option<Vec<(RobotId, WitnessRecord)>>;

/// What a gateway knows about one robot's contacts with the subject.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    /// The intervals for which the gateway has all of this robot's contacts.
    pub coverage: Vec<AgeRange>,
    /// The intervals in which this robot reported the subject.
    pub own_reports: Vec<AgeRange>,
    /// The intervals in which the subject reported this robot.
    pub subject_reports: Vec<AgeRange>,
}
