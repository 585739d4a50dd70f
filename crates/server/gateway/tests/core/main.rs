//! Tests of the sans-IO core against scripted replicas and robots.

mod admission;
mod budgets;
mod datagrams;
mod documents;
mod epoch_changes;
mod epochs_and_time;
mod filters;
mod forwarding;
mod harness;
mod notices;
mod overload;
mod poses;
mod renewal;
mod routes;
mod scripted_fleet;
mod sessions;
mod shedding;
mod signers;
mod standby;
mod synchronization;
mod syncs;
