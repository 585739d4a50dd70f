//! Virtual time: decides which machine handles which input next.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use qlease_core::WallTime;

use crate::Node;
use crate::machine::Machine;
use crate::network::Network;
use crate::process::{Input, StepContext};

/// The true time at which every run starts: 2027-01-15.
pub(crate) const START_TIME: WallTime = WallTime::from_millis(1_800_000_000_000);
/// More steps than this without time advancing mean that a core spins on an expired timeout.
const STEPS_PER_INSTANT_MAX: u64 = 100_000;

pub(crate) struct EventLoop {
    /// True time.
    pub(crate) now: WallTime,
    pub(crate) machines: BTreeMap<Node, Machine>,
    pub(crate) network: Network,
    /// Handles simultaneous deliveries in the order of sending, not machine by machine. This
    /// bypasses the input queues, so it requires that no machine pauses.
    pub(crate) preserves_send_order: bool,
    instant_step_count: u64,
}

impl EventLoop {
    pub(crate) fn new(machines: BTreeMap<Node, Machine>, network: Network) -> Self {
        Self {
            now: START_TIME,
            machines,
            network,
            preserves_send_order: false,
            instant_step_count: 0,
        }
    }

    /// Advances time to the next input and returns it, or to `end_time` if none is due by then.
    pub(crate) fn poll_input(&mut self, end_time: WallTime) -> Result<Option<(Node, Input)>> {
        loop {
            while let Some(delivery) = self.network.poll_delivery(self.now) {
                if self.preserves_send_order && self.machines[&delivery.receiver].is_running {
                    return Ok(Some((delivery.receiver, delivery.input)));
                }
                self.get_machine(delivery.receiver)
                    .inputs
                    .push_back(delivery.input);
            }
            let timeouts = self
                .machines
                .iter()
                .filter_map(|(node, machine)| Some((machine.poll_timeout()?, *node)));
            match timeouts.min() {
                Some((timeout, node)) if timeout <= self.now => {
                    ensure!(
                        self.instant_step_count < STEPS_PER_INSTANT_MAX,
                        "{node:?} spins at {:?}",
                        self.get_elapsed_time()
                    );
                    self.instant_step_count += 1;
                    let input = self.get_machine(node).inputs.pop_front();
                    return Ok(Some((node, input.unwrap_or(Input::Timeout))));
                }
                _ if self.now >= end_time => return Ok(None),
                earliest => {
                    self.now = earliest
                        .map_or(end_time, |(timeout, _)| timeout)
                        .min(self.network.poll_timeout().unwrap_or(end_time))
                        .min(end_time);
                    self.instant_step_count = 0;
                }
            }
        }
    }

    pub(crate) fn create_context(&self, node: Node) -> StepContext {
        StepContext {
            clocks: self.machines[&node].read_clocks(self.now),
            true_time: self.now,
            messages: Vec::new(),
            feed_datagrams: Vec::new(),
            client_frames: Vec::new(),
        }
    }

    /// Starts the machine of `node` without inputs, and with its monotonic clock at `uptime`.
    pub(crate) fn boot_machine(&mut self, node: Node, uptime: Duration) {
        let now = self.now;
        let machine = self.get_machine(node);
        machine.is_running = true;
        machine.boot_time = now - uptime;
        machine.resume_time = now;
        machine.inputs.clear();
    }

    pub(crate) fn get_elapsed_time(&self) -> Duration {
        self.now.saturating_duration_since(START_TIME)
    }

    pub(crate) fn get_machine(&mut self, node: Node) -> &mut Machine {
        self.machines
            .get_mut(&node)
            .unwrap_or_else(|| panic!("{node:?} is not a machine of the topology"))
    }
}
