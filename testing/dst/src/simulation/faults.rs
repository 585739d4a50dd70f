//! Applies faults, and does what supervisors, transports and administrators do in a deployment.

use std::any::Any;
use std::time::Duration;

use anyhow::{Result, ensure};
use qlease_byzantine::gateway::GatewayFault;
use qlease_core::{MonotonicTime, ReplicaId};
use rand::RngExt;

use super::Simulation;
use crate::node::{GATEWAY_COUNT, REPLICA_COUNT, ROBOT_COUNT};
use crate::process::replica::ReplicaProcess;
use crate::process::{Input, Peer};
use crate::{Fault, Node};

impl Simulation {
    /// Applies `fault` at the current time.
    pub fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        tracing::info!(time = ?self.event_loop.get_elapsed_time(), ?fault);
        match fault {
            Fault::Kill(node) => self.kill_node(node),
            Fault::Restart(node) => self.restart_node(node)?,
            Fault::Pause(node, duration) => {
                self.event_loop.get_machine(node).resume_time = self.event_loop.now + duration
            }
            Fault::SetVerificationTime(duration) => self.verification_time = duration,
            Fault::Partition(nodes) => {
                self.event_loop.network.partition = nodes.into_iter().collect()
            }
            Fault::CutLink(first, second) => self
                .event_loop
                .network
                .cut_links
                .extend([(first, second), (second, first)]),
            Fault::HideCommits(node) => self.lagging_replicas.extend([node]),
            Fault::HealNetwork => {
                self.event_loop.network.partition.clear();
                self.event_loop.network.cut_links.clear();
                self.lagging_replicas.clear();
            }
            Fault::SetConditions(conditions) => {
                self.event_loop.network.delay_min_ms = 1;
                self.event_loop.network.conditions = conditions;
            }
            Fault::FixDelay(delay_ms) => {
                self.event_loop.network.delay_min_ms = delay_ms;
                self.event_loop.network.conditions.delay_max_ms = delay_ms;
            }
            Fault::FloodDecisions(decision_count) => {
                self.operator
                    .queue_flood(self.event_loop.now, decision_count);
                self.run_step(Node::Operator, Input::Timeout)?;
            }
            Fault::SetBehaviour(behaviour) => self.adversary.behaviour = behaviour,
            Fault::SetGatewayBehaviours {
                gateway,
                behaviours,
                reply_delay,
            } => {
                let end_time = if behaviours.is_empty() {
                    MonotonicTime::ZERO
                } else {
                    MonotonicTime::MAX
                };
                let fault = GatewayFault {
                    behaviours,
                    reply_delay,
                    period: MonotonicTime::ZERO..end_time,
                };
                for robot in &mut self.robots {
                    robot.set_gateway_fault(gateway, fault.clone());
                }
            }
            Fault::SetAirtime(airtime) => self.event_loop.network.airtime = airtime,
            Fault::SetRobotFeatures(robot, features) => {
                self.robots[usize::from(robot)].features = features;
                self.restart_node(Node::Robot(robot))?;
            }
            Fault::SetClockOffset(node, offset_ms) => {
                self.event_loop.get_machine(node).clock_offset_ms = offset_ms
            }
            Fault::InterruptWrite {
                node,
                operation_count,
                seed,
            } => self.update_replica(node, |replica| {
                replica.schedule_power_loss(operation_count, seed)
            }),
            Fault::BackUpDisk(node) => self.update_replica(node, ReplicaProcess::back_up_disk),
            Fault::EraseDisk(node) => self.replace_disk(node, ReplicaProcess::erase_disk)?,
            Fault::RestoreDisk(node) => self.replace_disk(node, ReplicaProcess::restore_disk)?,
        }
        Ok(())
    }

    /// Kills the replica or gateway `node`, and returns the owner of its process's heap memory.
    pub fn take_memory(&mut self, node: Node) -> Box<dyn Any> {
        self.kill_node(node);
        match node {
            Node::Replica(index) => self.replicas[usize::from(index)].take_memory(),
            Node::Gateway(index) => self.gateways[usize::from(index)].take_memory(),
            _ => panic!("{node:?} is neither a replica nor a gateway"),
        }
    }

    pub(super) fn restart_node(&mut self, node: Node) -> Result<()> {
        if node == Node::REPLACEMENT && !self.has_replacement {
            return Ok(());
        }
        self.kill_node(node);
        let uptime = Duration::from_millis(self.rng.random_range(0..100_000));
        self.event_loop.boot_machine(node, uptime);
        let seed = self.rng.random();
        self.run_step(node, Input::Start { seed })
    }

    /// Starts the replacement once its epoch is certified, and moves robots to their new sites.
    pub(super) fn reconfigure_machines(&mut self) -> Result<()> {
        if !self.has_replacement
            && self.replicas[usize::from(REPLICA_COUNT)].install_bundle(&self.operator.bundle)
        {
            self.has_replacement = true;
            self.restart_node(Node::REPLACEMENT)?;
        }
        for robot in 0..ROBOT_COUNT {
            let site = self.operator.find_site(robot);
            if std::mem::replace(&mut self.robots[usize::from(robot)].site, site) != site {
                self.restart_node(Node::Robot(robot))?;
            }
        }
        Ok(())
    }

    /// Connects exactly the running machines that can reach and authenticate each other.
    pub(super) fn update_connections(&mut self) {
        let mut connections = Vec::new();
        for (index, replica) in (0..).zip(&self.replicas) {
            let server = Peer {
                node: Node::Replica(index),
                replica_id: replica.get_id(),
            };
            let peers = (0..index).zip(&self.replicas).map(|(other_index, other)| {
                let is_authentic = other.get_id() != replica.get_id()
                    && other.is_member(replica.get_bundle())
                    && replica.is_member(other.get_bundle());
                (Node::Replica(other_index), other.get_id(), is_authentic)
            });
            let is_member = replica.is_member(&self.operator.bundle);
            let clients = (0..GATEWAY_COUNT)
                .map(Node::Gateway)
                .chain([Node::Operator]);
            for (node, replica_id, is_authentic) in
                peers.chain(clients.map(|node| (node, ReplicaId(0), is_member)))
            {
                let are_running = self.event_loop.machines[&node].is_running
                    && self.event_loop.machines[&server.node].is_running;
                let is_suspended = matches!(node, Node::Gateway(gateway)
                    if self.gateways[usize::from(gateway)].must_close_feed(server.replica_id));
                let is_connected = is_authentic
                    && !is_suspended
                    && are_running
                    && self.event_loop.network.is_reachable(node, server.node);
                connections.push((is_connected, [server, Peer { node, replica_id }]));
            }
        }
        // A replaced replica's connections close before those of its replacement open.
        connections.sort_by_key(|(is_connected, _)| *is_connected);
        for (is_connected, ends) in connections {
            self.event_loop
                .network
                .set_connected(self.event_loop.now, ends, is_connected);
        }
    }

    /// Closes the feeds that `gateway` has suspended. Fails if one is a correct replica's, unless the
    /// network has forged datagrams in its name.
    pub(super) fn close_suspended_feeds(&mut self, gateway: u8) -> Result<()> {
        for Peer { node, replica_id } in
            self.gateways[usize::from(gateway)].take_suspended_connections()
        {
            self.update_connections();
            if !self.gateways[usize::from(gateway)].is_feed_suspended(replica_id) {
                continue;
            }
            let is_byzantine = self.setup.byzantine_replicas.contains(&replica_id.0);
            ensure!(
                is_byzantine || self.event_loop.now < self.event_loop.network.tampering_end_time,
                "gateway {gateway} suspended the correct {node:?} at {:?}",
                self.event_loop.get_elapsed_time()
            );
            self.suspension_count += 1;
        }
        Ok(())
    }

    fn kill_node(&mut self, node: Node) {
        self.event_loop.get_machine(node).is_running = false;
        self.update_connections();
    }

    fn replace_disk(&mut self, node: Node, replace: fn(&mut ReplicaProcess)) -> Result<()> {
        self.has_lost_votes = true;
        self.update_replica(node, replace);
        self.restart_node(node)
    }

    fn update_replica(&mut self, node: Node, update: impl FnOnce(&mut ReplicaProcess)) {
        if let Node::Replica(index) = node {
            update(&mut self.replicas[usize::from(index)]);
        }
    }
}
