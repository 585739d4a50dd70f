//! Lease renewal against the real gateway core, in virtual time.

mod addresses;
mod clock_steps;
mod contacts;
mod exposure;
mod faulty_gateway;
mod fleet;
mod forged_sessions;
mod gateway_restart;
mod grant_ends;
mod grant_table;
mod harness;
mod liveness;
mod memory;
mod narrow_downlink;
mod poses;
mod reports;
mod rotation;
mod safety;
mod sessions;
mod site;
mod syncs;
