//! Runs `qlease-chaos` on scenarios and checks its reports.
//!
//! - `smoke` runs with `cargo test`, and so do `field` and `instruments`, in virtual time.
//! - `suite`, `overload` and `known_failures` are ignored by default because they take minutes. CI
//!   runs them with a tenth of the fleet.
//! - `latency` asserts times, so it needs an idle machine with about 16 cores.

mod field;
mod harness;
mod instruments;
mod known_failures;
mod latency;
mod overload;
mod smoke;
mod suite;
