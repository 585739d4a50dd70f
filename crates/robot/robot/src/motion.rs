//! How fast a robot may move, and why.

use qlease_core::MonotonicTime;
pub use qlease_core::status::{ConservativeReason, SurroundingsReason};

/// The limit that the lease puts on motion. No mode stops the robot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MotionMode {
    /// The robot holds a fresh lease.
    Normal {
        /// The first instant at which this answer no longer holds (R4).
        valid_until: MonotonicTime,
    },
    /// The robot holds no fresh lease.
    Conservative {
        /// The speed limit.
        speed_limit_m_s: f64,
        /// The latest obstacle to a renewal.
        reason: ConservativeReason,
    },
}

impl MotionMode {
    /// Returns whether the mode is [`Self::Normal`].
    pub fn is_normal(&self) -> bool {
        matches!(self, Self::Normal { .. })
    }
}
