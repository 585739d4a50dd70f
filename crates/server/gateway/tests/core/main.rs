//! Tests of the sans-IO core against scripted replicas and robots.

mod admission;
mod budgets;
mod datagrams;
mod epochs_and_time;
mod filters;
mod harness;
mod known_bugs;
mod mailboxes;
mod notices;
mod renewal;
mod routes;
mod scripted_fleet;
mod sessions;
mod signers;
mod standby;
mod synchronization;
