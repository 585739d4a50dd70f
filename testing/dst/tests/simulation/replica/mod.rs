//! Seven real replica cores on a virtual network and clock, with one gateway and one client.

mod activation;
mod attestation;
mod audit_log;
mod block_times;
mod bursts;
mod compact_proposals;
mod damaged_logs;
mod decisions;
mod feed_access;
mod feed_load;
mod feed_recovery;
mod header_changes;
mod overload;
mod power_loss;
mod pruning;
mod reconfiguration;
mod recovery;
mod replaced_keys;
mod slow_links;

use qlease_fixtures::{create_robot_command, create_robot_id, create_site_enrolment};
use qlease_registry::{Command, RobotAction};

fn create_enrolment(robot_index: u32) -> Command {
    create_site_enrolment("north", [robot_index])
}

fn create_revocation(robot_index: u32) -> Command {
    create_robot_command(create_robot_id(robot_index).as_str(), RobotAction::Revoke)
}
