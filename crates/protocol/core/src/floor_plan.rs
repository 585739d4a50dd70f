//! The positions that a gateway gives to operators, for a site's floor plan.
//!
//! They are advisory, like status reports, and as confidential as contacts.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::RobotId;
use crate::pose::MapTag;

/// The most unmatched detections that a robot reports at once, and that a gateway keeps for it.
pub const UNMATCHED_COUNT_MAX: usize = 4;

/// The x and y coordinates in a map's frame, in millimetres.
pub type PositionMm = [i32; 2];

/// Converts `position_m` to the nearest lower magnitude in millimetres. It saturates.
pub fn convert_to_mm(position_m: [f64; 2]) -> PositionMm {
    position_m.map(|coordinate_m| (coordinate_m * 1000.0) as i32)
}

/// An operator's request on a status connection. Its tag differs from those of the other requests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PositionQuery {
    /// Asks for a [`PositionResponse`].
    ListPositions = 0x50,
}

/// `None` unless the replicas have confirmed that the client's key is an operator's.
pub type PositionResponse = Option<Vec<(RobotId, ReportedPosition)>>;

/// Where a robot last said that it was.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportedPosition {
    /// The time since the robot measured its position.
    pub age_ms: u32,
    /// The frame of all positions.
    pub map: MapTag,
    /// The robot's centre.
    pub position_mm: PositionMm,
    /// The detections that limit its speed because they match no robot.
    pub unmatched_mm: Vec<PositionMm>,
}
