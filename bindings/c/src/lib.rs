//! The C ABI. `include/qlease.h` is generated from this crate.
//!
//! # Safety
//!
//! All functions share one contract: each pointer argument is null or valid. A valid string is
//! NUL-terminated, a valid buffer has the stated size, and a valid client or verifier has not been
//! freed.

#![allow(unsafe_code, reason = "a C ABI takes raw pointers")]
#![allow(
    clippy::missing_safety_doc,
    reason = "the crate documentation states the contract of all functions"
)]

mod arguments;
mod client;
mod detections;
mod entry;
mod holder;
mod reason;
mod status;
mod surroundings;
mod verifier;

pub use client::*;
pub use detections::*;
pub use entry::*;
pub use holder::*;
pub use status::*;
pub use surroundings::*;
pub use verifier::*;

/// Returns the current time on the clock of all deadlines.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_read_time_us() -> u64 {
    qlease_clock::read_monotonic_time().as_micros()
}
