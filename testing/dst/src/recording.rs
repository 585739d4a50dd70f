//! The inputs of one node in a healthy run. Replaying them with one message replaced lets a fuzzer
//! reach a core in the states that only authentic traffic leads to.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use qlease_checker::Action;
use qlease_core::session::{HandshakeReply, SessionKey};
use qlease_core::{ClockReading, WallTime};

use crate::process::robot::create_robot_key;
use crate::process::{Input, Process, StepContext};
use crate::{Fault, Node, Operation, Setup, Simulation};

/// How many inputs follow the replaced message, so that it can affect later steps.
const FOLLOWING_INPUT_COUNT: usize = 100;

const SETUP: Setup = Setup {
    seed: 0,
    byzantine_replicas: Vec::new(),
    rolled_back_replicas: Vec::new(),
    chain_duration_ms: 2000,
    retained_block_count: 10_000,
};

/// Everything that one node's process received, with the clock readings.
pub struct Recording {
    pub(crate) node: Node,
    pub(crate) inputs: Vec<(ClockReading, WallTime, Input)>,
}

impl Recording {
    /// Records `node` through enrolment, a revocation, the loss of its disk and a change of epoch.
    pub fn record_node(node: Node) -> Result<Self> {
        let mut simulation = Simulation::create(SETUP)?;
        simulation.recording = Some(Self {
            node,
            inputs: Vec::new(),
        });
        simulation.start_machines()?;
        simulation.inject_fault(Fault::CutLink(Node::Robot(0), Node::Robot(2)))?;
        simulation.run_for(Duration::from_millis(300))?;
        simulation.inject_fault(Fault::EraseDisk(Node::Replica(0)))?;
        simulation.submit_operation(Operation::ChangeRobot(1, Action::Revoke))?;
        simulation.submit_operation(Operation::RotateKeys)?;
        simulation.wait_until_converged()?;
        Ok(simulation
            .recording
            .expect("the simulation keeps its recording"))
    }

    /// Returns the datagram at input `index`.
    pub fn get_datagram(&self, index: usize) -> Option<&[u8]> {
        match self.inputs.get(index)? {
            (.., Input::Datagram(_, datagram)) => Some(datagram),
            _ => None,
        }
    }

    /// Derives the keys of a recorded robot's gateway sessions.
    pub fn derive_session_keys(&self) -> Vec<SessionKey> {
        let datagrams = (0..self.inputs.len()).filter_map(|index| self.get_datagram(index));
        let keys =
            datagrams.filter_map(
                |datagram| match (self.node, HandshakeReply::decode(datagram)) {
                    (Node::Robot(robot), Ok(HandshakeReply::Welcome { ciphertext, .. })) => Some(
                        SessionKey::new(&create_robot_key(robot).decapsulate_secret(&ciphertext)),
                    ),
                    _ => None,
                },
            );
        keys.collect()
    }

    /// Returns one message of each type and size, with its input index.
    pub fn list_distinct_messages(&self) -> Vec<(usize, Bytes)> {
        let mut messages = BTreeMap::new();
        for (index, (.., input)) in self.inputs.iter().enumerate() {
            if let Input::Frame(_, message)
            | Input::Datagram(_, message)
            | Input::ClientFrame(_, message) = input
            {
                messages
                    .entry((message.get(1), message.len()))
                    .or_insert((index, message.clone()));
            }
        }
        messages.into_values().collect()
    }

    /// Replays the inputs into a new core, with `message` in place of the message at `index`.
    pub fn replay_with_message(&self, index: usize, message: &[u8]) -> Result<()> {
        let mut process: Box<dyn Process> = match self.node {
            Node::Replica(index) => Box::new(SETUP.create_replica(index)?),
            Node::Gateway(index) => Box::new(Setup::create_gateway(index)),
            Node::Robot(index) => Box::new(Setup::create_robot(index)),
            node => bail!("{node:?} has no product core to replay"),
        };
        let inputs = self.inputs.iter().cloned().enumerate();
        for (input_index, (clocks, true_time, mut input)) in
            inputs.take(index + FOLLOWING_INPUT_COUNT)
        {
            if let (
                Input::Frame(_, original)
                | Input::Datagram(_, original)
                | Input::ClientFrame(_, original),
                true,
            ) = (&mut input, input_index == index)
            {
                *original = Bytes::copy_from_slice(message);
            }
            process.run_step(
                &mut StepContext {
                    clocks,
                    true_time,
                    messages: Vec::new(),
                    feed_datagrams: Vec::new(),
                    client_frames: Vec::new(),
                },
                input,
            )?;
            process.poll_timeout();
        }
        Ok(())
    }
}
