//! Tests of the `qlease` program, with server processes on loopback.

mod administration;
mod agent;
mod backup;
mod deployment;
mod dev;
mod diagnosis;
mod environment;
mod gateway;
mod gateway_keys;
mod harness;
mod join;
mod lease;
mod local_faults;
mod offline;
mod retirement;
mod robots;
mod runbook;
mod sim;
mod site_settings;
mod surroundings;
