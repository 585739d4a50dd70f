//! Runs `qlease-chaos` on scenarios and checks its reports.
//!
//! - `field`, `faulty_gateway` and `instruments` use virtual time. `cargo test` ignores the slow ones, which CI runs.
//! - `suite`, `overload`, `known_failures` and `latency` are ignored by default because they take
//!   minutes. CI runs them with a tenth of the fleet.
//! - `field_misses` has the targets that the product misses. CI also runs its ignored tests.

mod false_syncs;
mod faulty_gateway;
mod field;
mod field_misses;
mod field_runs;
mod gateway_overload;
mod grant_ends;
mod harness;
mod instruments;
mod known_failures;
mod latency;
mod ml_dsa;
mod motion;
mod overload;
mod radio_share;
mod smoke;
mod stall_recovery;
mod suite;
