//! Matches a robot's anonymous detections to the authenticated poses of its peers (P6).
//!
//! The centres of two robots are at least `separation_m` apart. So a detected robot that is provably
//! closer than that to a peer's true position is that peer. [`Matcher`] accepts a detection only if
//!
//! `distance to a prediction + what acceleration can add + 5 combined standard deviations < separation_m`
//!
//! for every time at which the peer can have sampled its pose. The gate therefore shrinks with age and
//! with each declared error, and closes. A matched detection is itself a position of the peer, and starts
//! further predictions under the same inequality. Each new pose discards those, so an improbable error
//! does not persist. An absent pose or detection is never evidence: withholding one only removes matches.
//!
//! A gate combines at most seven errors. While each is within [`ERROR_BOUND_SIGMA_COUNT`] of its
//! declared standard deviation, their sum is within five combined ones (Cauchy-Schwarz), and no match
//! is wrong. Independent normal errors exceed that in one given direction 3 times in 10 million.
//!
//! The crate does no I/O, and needs only `alloc`.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

mod history;
mod matcher;
mod scan;
mod settings;
mod track;
mod vector;

use qlease_core::pose::GATE_SIGMA_COUNT;

pub use matcher::{Matcher, PositionErrors};
pub use scan::{
    DETECTION_COUNT_MAX, Detection, ObjectClass, OwnPose, SCAN_AGE_MAX, Scan, ScanError,
};
pub use settings::DetectionSettings;
pub use vector::Vector;

/// No match is wrong while each error is at most this multiple of its declared standard deviation.
pub const ERROR_BOUND_SIGMA_COUNT: f64 = 1.8;

const _: () = assert!(
    7.0 * ERROR_BOUND_SIGMA_COUNT * ERROR_BOUND_SIGMA_COUNT <= GATE_SIGMA_COUNT * GATE_SIGMA_COUNT
);
