//! The settings that a site's administrators give all of its robots.
//!
//! The policy is a field of each [`SiteHeader`](crate::SiteHeader). A lease therefore authenticates
//! it, and a gateway cannot withhold it without withholding the lease. A robot applies each value only
//! within the bounds of its own configuration, because one policy affects a whole site.

use core::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// The valid values of [`SitePolicy::separation_mm`].
pub const SEPARATION_RANGE_MM: RangeInclusive<u16> = 100..=5000;
/// The valid values of [`SitePolicy::conservative_speed_mm_s`]. No policy can stop a fleet.
pub const CONSERVATIVE_SPEED_RANGE_MM_S: RangeInclusive<u16> = 50..=5000;
/// The valid values of [`SitePolicy::pose_period_ms`].
pub const POSE_PERIOD_RANGE_MS: RangeInclusive<u16> = 200..=1000;

/// A site's settings. Each absent value leaves the robot's own default in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SitePolicy {
    /// The least distance between the centres of two robots of the site (P6).
    pub separation_mm: Option<u16>,
    /// The speed limit of a robot that lacks a lease or is near an untrusted robot.
    pub conservative_speed_mm_s: Option<u16>,
    /// The time between two syncs of a robot that sends its pose.
    pub pose_period_ms: Option<u16>,
    /// The result of [`SiteMap::compute_hash`](crate::site_map::SiteMap::compute_hash) for the
    /// site's map.
    pub map_hash: Option<Digest>,
    /// Whether the robots' observe-only mode ends. No value of a policy starts that mode.
    pub is_enforced: bool,
}
