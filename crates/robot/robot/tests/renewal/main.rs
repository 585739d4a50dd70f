//! Lease renewal against the real gateway core, in virtual time.

mod addresses;
mod harness;
mod liveness;
mod memory;
mod reports;
mod safety;
mod site;
