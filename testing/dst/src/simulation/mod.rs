//! The whole system, which joins the event loop, the processes and the adversary.

mod faults;
mod setup;
mod verdict;

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use qlease_core::feed::FeedMessage;
use qlease_core::{MonotonicTime, SigningKey, WallTime};
use qlease_fixtures::take_verification_count;
use qlease_registry::{Command, Outcome};
use rand_chacha::ChaCha8Rng;

pub use self::setup::Setup;
pub use self::verdict::RunReport;
use crate::adversary::{Adversary, reveals_commit};
use crate::event_loop::EventLoop;
use crate::observer::Observer;
use crate::process::gateway::GatewayProcess;
use crate::process::operator::OperatorProcess;
use crate::process::replica::ReplicaProcess;
use crate::process::robot::RobotProcess;
use crate::process::{Input, Process, decode_frame};
use crate::{Node, Operation, Recording};

/// The time until a broken connection is opened again, or a machine is reconfigured.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// The longest that [`Simulation::decide_command`] waits.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);

/// The CPU time in which a healthy replica verifies one signature. Other work takes no time.
const VERIFICATION_TIME: Duration = Duration::from_micros(50);

/// A cluster, its gateways, a small fleet and an operator, in virtual time.
pub struct Simulation {
    pub(crate) recording: Option<Recording>,
    setup: Setup,
    event_loop: EventLoop,
    replicas: Vec<ReplicaProcess>,
    gateways: Vec<GatewayProcess>,
    robots: Vec<RobotProcess>,
    operator: OperatorProcess,
    adversary: Adversary,
    observer: Observer,
    /// The targets of [`Fault::HideCommits`](crate::Fault::HideCommits).
    lagging_replicas: BTreeSet<Node>,
    verification_time: Duration,
    has_replacement: bool,
    /// Whether a replica lost its disk or may be replaced, and so needs five others to rejoin.
    has_lost_votes: bool,
    next_maintenance_time: WallTime,
    step_count: u64,
    suspension_count: u64,
    trace_hasher: DefaultHasher,
    rng: ChaCha8Rng,
}

impl Simulation {
    /// Submits `operation`. The operator repeats it until it is acknowledged.
    pub fn submit_operation(&mut self, operation: Operation) -> Result<()> {
        tracing::info!(time = ?self.event_loop.get_elapsed_time(), ?operation);
        self.has_lost_votes |= matches!(operation, Operation::ReplaceReplica(_));
        self.operator
            .submit_operation(self.event_loop.now, operation);
        self.run_step(Node::Operator, Input::Timeout)
    }

    /// Submits `command` with `key` as its author, and runs until it is acknowledged. It must not
    /// change a robot of the fleet, because the history omits it.
    pub fn decide_command(&mut self, key: &SigningKey, command: Command) -> Result<Vec<Outcome>> {
        ensure!(
            self.count_pending_decisions() == 0,
            "another decision is pending"
        );
        self.operator
            .submit_command(self.event_loop.now, key, command);
        self.run_step(Node::Operator, Input::Timeout)?;
        let deadline = self.event_loop.now + DECISION_TIMEOUT;
        while self.count_pending_decisions() > 0 {
            ensure!(
                self.event_loop.now < deadline,
                "no acknowledgement within {DECISION_TIMEOUT:?}"
            );
            self.run_for(MAINTENANCE_INTERVAL)?;
        }
        Ok(std::mem::take(&mut self.operator.last_outcomes))
    }

    /// Submits the administrator's `command`, which the history omits.
    pub(crate) fn submit_command(&mut self, command: Command) -> Result<()> {
        (self.operator).submit_command(self.event_loop.now, Setup::get_operator_key(), command);
        self.run_step(Node::Operator, Input::Timeout)
    }

    pub(crate) fn get_last_decision_id(&self) -> u64 {
        self.operator.decision_count
    }

    /// Returns what the operator knows about its change of a robot.
    pub(crate) fn get_outcome(&self, decision_id: u64) -> qlease_checker::Outcome {
        self.operator.records[&decision_id].outcome
    }

    /// Returns the number of submitted decisions that are not acknowledged.
    pub fn count_pending_decisions(&self) -> usize {
        self.operator.count_pending()
    }

    /// Advances virtual time. It fails if a core returns a fatal error or spins.
    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_time = self.event_loop.now + duration;
        loop {
            let poll_end_time = end_time.min(self.next_maintenance_time);
            if let Some((node, input)) = self.event_loop.poll_input(poll_end_time)? {
                self.run_step(node, input)?;
            } else if self.next_maintenance_time <= self.event_loop.now {
                self.next_maintenance_time = self.event_loop.now + MAINTENANCE_INTERVAL;
                self.reconfigure_machines()?;
                self.update_connections();
            } else {
                return Ok(());
            }
        }
    }

    fn run_step(&mut self, node: Node, input: Input) -> Result<()> {
        let time = self.event_loop.get_elapsed_time();
        let _span = tracing::info_span!("step", ?time, ?node).entered();
        let mut context = self.event_loop.create_context(node);
        if let Some(recording) = self
            .recording
            .as_mut()
            .filter(|recording| recording.node == node)
        {
            recording
                .inputs
                .push((context.clocks, self.event_loop.now, input.clone()));
        }
        let process: &mut dyn Process = match node {
            Node::Replica(index) => &mut self.replicas[usize::from(index)],
            Node::Gateway(index) => &mut self.gateways[usize::from(index)],
            Node::Robot(index) => &mut self.robots[usize::from(index)],
            Node::Operator => &mut self.operator,
            Node::Observer(_) | Node::Client(_) => unreachable!("{node:?} has no machine"),
        };
        self.step_count += 1;
        take_verification_count();
        let result = process.run_step(&mut context, input);
        let end_time = self.event_loop.now + self.verification_time * take_verification_count();
        let deadline = match (result.map(|()| process.poll_timeout()), node) {
            (Err(_), Node::Replica(index))
                if self.replicas[usize::from(index)].has_lost_power() =>
            {
                tracing::info!("power lost during a write");
                return self.restart_node(node);
            }
            (result, _) => result.with_context(|| format!("{node:?} stopped at {time:?}"))?,
        };
        self.event_loop.get_machine(node).set_deadline(deadline);
        if matches!(node, Node::Replica(_)) {
            self.event_loop.get_machine(node).resume_time = end_time;
        }
        if let Node::Gateway(index) = node {
            self.close_suspended_feeds(index)?;
        }
        for (receiver, datagram) in context.feed_datagrams {
            self.event_loop
                .network
                .send_datagram(self.event_loop.now, node, receiver, datagram);
        }
        for (receiver, frame) in context.client_frames {
            let mut frame = frame.to_vec();
            if matches!(node, Node::Replica(index) if self.setup.byzantine_replicas.contains(&index))
            {
                // A document ends with its signature.
                frame.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            }
            let (now, network) = (self.event_loop.now, &mut self.event_loop.network);
            network.send_client_frame(now, node, receiver, frame.into());
        }
        for (receiver, message) in context.messages {
            // Lengths, not contents: ML-DSA signatures differ between runs.
            (self.event_loop.now.0, node, receiver, message.len()).hash(&mut self.trace_hasher);
            let mut inputs = self.event_loop.machines[&node].inputs.iter();
            let is_closure =
                |input: &Input| matches!(input, Input::Disconnected(peer) if peer.node == receiver);
            match (node, receiver) {
                // A frame for a closed feed connection must not arrive on its successor.
                (Node::Gateway(_), _) | (_, Node::Gateway(_)) if inputs.any(is_closure) => {}
                (Node::Replica(index), _) => self.route_replica_frame(index, receiver, message),
                (_, Node::Replica(_)) => {
                    self.event_loop
                        .network
                        .send_frame(self.event_loop.now, node, receiver, message)
                }
                _ => self.event_loop.network.send_datagram(
                    self.event_loop.now,
                    node,
                    receiver,
                    message,
                ),
            }
        }
        Ok(())
    }

    /// The frame leaves when the step that created it ends.
    fn route_replica_frame(&mut self, index: u8, receiver: Node, frame: Bytes) {
        let (sender, replica) = (Node::Replica(index), &self.replicas[usize::from(index)]);
        match receiver {
            Node::Observer(site) => {
                let message = decode_frame(&frame).expect("the core encodes valid feed messages");
                return self.observer.record_message(
                    self.event_loop.now,
                    (sender, site),
                    replica.get_bundle().epoch,
                    message,
                );
            }
            Node::Replica(_)
                if self.lagging_replicas.contains(&receiver) && reveals_commit(&frame) =>
            {
                return;
            }
            Node::Gateway(_) if self.lagging_replicas.contains(&sender) => {
                if let Some(FeedMessage::Attestation { header_hash, .. }) = decode_frame(&frame) {
                    self.adversary.stale_headers.insert(receiver, header_hash);
                }
            }
            _ => {}
        }
        let send_time = self.event_loop.machines[&sender].resume_time;
        let frames = if self.setup.byzantine_replicas.contains(&index) {
            self.adversary
                .rewrite_frame(self.event_loop.now, replica, receiver, frame)
        } else {
            vec![frame]
        };
        let (replica, network) = (
            &mut self.replicas[usize::from(index)],
            &mut self.event_loop.network,
        );
        for frame in frames {
            match replica.convert_frame(MonotonicTime(send_time.0), receiver, &frame) {
                Some(datagrams) => datagrams.into_iter().for_each(|datagram| {
                    network.send_datagram(send_time, sender, receiver, datagram.into())
                }),
                None => network.send_frame(send_time, sender, receiver, frame),
            }
        }
    }
}
