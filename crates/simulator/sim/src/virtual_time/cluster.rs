//! The replicas and gateways of a run in virtual time, and the faults that stop them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::Digest;

use super::gateway::list_gateway_addresses;
use super::network::{Endpoint, Event, Network};
use super::server::{Input, Server, Step};
use crate::error::SimError;
use crate::fleet::Datagram;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::time::RunTime;

/// More steps than this in one iteration mean that a core spins on an expired timeout.
const STEP_COUNT_MAX: u32 = 1_000_000;

/// The one-way delay between two gateways of a site, on its wired network.
const WIRED_DELAY: Duration = Duration::from_micros(500);

pub(super) struct Cluster {
    pub(super) network: Network,
    /// What gateways have sent to robots.
    pub(super) datagrams: Vec<Datagram>,
    /// What has reached the operator, with its sender.
    pub(super) responses: Vec<(Endpoint, Bytes)>,
    /// Gateways start once the fleet is enrolled.
    pub(super) is_enrolled: bool,
    machines: BTreeMap<Endpoint, Machine>,
    gateways: BTreeMap<SocketAddr, Endpoint>,
    /// What gateways have sent to each other, by arrival time.
    wired_datagrams: VecDeque<(RunTime, Datagram)>,
    now: RunTime,
    /// The time up to which the faults have been applied.
    /// The timeouts of the running machines.
    timeouts: BTreeSet<(RunTime, Endpoint)>,
    faults_applied_at: RunTime,
}

struct Machine {
    server: Box<dyn Server>,
    state: State,
    timeout: RunTime,
    /// What has arrived during a pause.
    inputs: VecDeque<Input>,
    suspended_replicas: Vec<Endpoint>,
}

/// From least to most active.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Killed,
    Paused,
    Running,
}

impl Cluster {
    /// The `servers` start at the first call of [`Self::run_until`].
    pub(super) fn new(
        scenario: &Scenario,
        servers: Vec<(Endpoint, Box<dyn Server>)>,
        now: RunTime,
    ) -> Result<Self, SimError> {
        let (mut machines, mut gateways) = (BTreeMap::new(), BTreeMap::new());
        for (endpoint, server) in servers {
            if let Endpoint::Gateway { site, index } = endpoint {
                gateways.insert(list_gateway_addresses(scenario, site)[index], endpoint);
            }
            let machine = Machine {
                server,
                state: State::Killed,
                timeout: RunTime::MAX,
                inputs: VecDeque::new(),
                suspended_replicas: Vec::new(),
            };
            machines.insert(endpoint, machine);
        }
        Ok(Self {
            network: Network::new(scenario, now)?,
            datagrams: Vec::new(),
            responses: Vec::new(),
            is_enrolled: false,
            machines,
            gateways,
            wired_datagrams: VecDeque::new(),
            now,
            timeouts: BTreeSet::new(),
            faults_applied_at: RunTime::MIN,
        })
    }

    /// Handles every frame and timeout up to `end` in order, and then applies the faults.
    pub(super) fn run_until(&mut self, scenario: &Scenario, end: RunTime) -> Result<(), SimError> {
        for _ in 0..STEP_COUNT_MAX {
            let timeout = self
                .timeouts
                .first()
                .map(|&(time, endpoint)| (time, Some(endpoint)));
            let wired_arrival = self.wired_datagrams.front().map(|(time, _)| (*time, None));
            let (time, endpoint) = timeout
                .into_iter()
                .chain(wired_arrival)
                .fold((self.network.poll_timeout(), None), Ord::min);
            self.now = time.clamp(self.now, end);
            if time > end {
                return self.apply_faults(scenario);
            } else if let Some(endpoint) = endpoint {
                self.deliver_input(endpoint, Input::Timeout)?;
            } else if let Some((_, datagram)) = self
                .wired_datagrams
                .pop_front_if(|(arrival, _)| *arrival == time)
            {
                self.deliver_datagram(datagram)?;
            } else if let Some(delivery) = self.network.pop_delivery() {
                match (delivery.receiver, delivery.event) {
                    (Endpoint::Operator, Event::Frame(frame)) => {
                        self.responses.push((delivery.sender, frame))
                    }
                    (receiver, event) => {
                        self.deliver_input(receiver, Input::Connection(delivery.sender, event))?
                    }
                }
            }
        }
        Err(SimError::Stalled("a server".into()))
    }

    pub(super) fn deliver_datagram(&mut self, datagram: Datagram) -> Result<(), SimError> {
        match self.gateways.get(&datagram.destination) {
            Some(&gateway) => self.deliver_input(gateway, Input::Datagram(datagram)),
            None => Ok(()),
        }
    }

    fn deliver_input(&mut self, endpoint: Endpoint, input: Input) -> Result<(), SimError> {
        let Some(machine) = self.machines.get_mut(&endpoint) else {
            return Ok(());
        };
        match machine.state {
            State::Killed => {}
            State::Paused => machine.inputs.push_back(input),
            State::Running => {
                let mut step = Step::new(self.now);
                machine.server.handle_input(&mut step, input)?;
                self.timeouts.remove(&(machine.timeout, endpoint));
                self.timeouts.insert((step.timeout, endpoint));
                machine.timeout = step.timeout;
                for datagram in step.datagrams {
                    if self.gateways.contains_key(&datagram.destination) {
                        self.wired_datagrams
                            .push_back((self.now + WIRED_DELAY, datagram));
                    } else {
                        self.datagrams.push(datagram);
                    }
                }
                for (receiver, frame) in step.frames {
                    self.network.send_frame(self.now, endpoint, receiver, frame);
                }
                for (receiver, datagram) in step.feed_datagrams {
                    self.network
                        .send_datagram(self.now, endpoint, receiver, datagram);
                }
                if machine.suspended_replicas != step.suspended_replicas {
                    machine.suspended_replicas = step.suspended_replicas;
                    self.update_connections();
                }
            }
        }
        Ok(())
    }

    /// A fault lasts for at least one iteration.
    fn apply_faults(&mut self, scenario: &Scenario) -> Result<(), SimError> {
        let since = std::mem::replace(&mut self.faults_applied_at, self.now);
        let (mut inputs, mut has_changed) = (Vec::new(), false);
        for (&endpoint, machine) in &mut self.machines {
            if !self.is_enrolled && matches!(endpoint, Endpoint::Gateway { .. }) {
                continue;
            }
            let active_faults = scenario.faults.iter().filter(|fault| {
                let period = fault.get_period();
                period.start <= self.now && (self.now < period.end || since < period.start)
            });
            let state = active_faults
                .map(|fault| find_state(scenario, fault, endpoint))
                .fold(State::Running, Ord::min);
            let previous = std::mem::replace(&mut machine.state, state);
            if state == previous {
                continue;
            }
            has_changed = true;
            if state == State::Running {
                self.timeouts.insert((machine.timeout, endpoint));
            } else {
                self.timeouts.remove(&(machine.timeout, endpoint));
            }
            if previous == State::Killed {
                let start = (scenario.seed, format!("{endpoint:?}"), self.now.0);
                let seed = Digest::compute("simulated server start", &start).0;
                machine.inputs.push_back(Input::Start { seed });
            }
            inputs.extend(machine.inputs.drain(..).map(|input| (endpoint, input)));
        }
        if has_changed {
            self.update_connections();
        }
        inputs
            .into_iter()
            .try_for_each(|(endpoint, input)| self.deliver_input(endpoint, input))
    }

    fn update_connections(&mut self) {
        let is_alive = |endpoint| {
            self.machines
                .get(&endpoint)
                .is_none_or(|machine| machine.state != State::Killed)
        };
        let servers = self.machines.keys().copied();
        for replica in servers
            .clone()
            .filter(|endpoint| matches!(endpoint, Endpoint::Replica(_)))
        {
            for client in servers
                .clone()
                .chain([Endpoint::Operator])
                .filter(|&client| client > replica)
            {
                let is_suspended = self
                    .machines
                    .get(&client)
                    .is_some_and(|machine| machine.suspended_replicas.contains(&replica));
                self.network.set_connected(
                    self.now,
                    [replica, client],
                    is_alive(replica) && is_alive(client) && !is_suspended,
                );
            }
        }
    }
}

/// Returns the state of `endpoint` while `fault` is in force.
fn find_state(scenario: &Scenario, fault: &Fault, endpoint: Endpoint) -> State {
    let (state, replicas, gateways) = match &fault.kind {
        FaultKind::Kill { replicas, gateways } => (State::Killed, replicas, gateways),
        FaultKind::Pause { replicas, gateways } => (State::Paused, replicas, gateways),
        FaultKind::RestartAll {} if matches!(endpoint, Endpoint::Replica(_)) => {
            return State::Killed;
        }
        _ => return State::Running,
    };
    let is_selected = match endpoint {
        Endpoint::Replica(index) => replicas.contains(&index),
        Endpoint::Gateway { site, index } => gateways
            .iter()
            .any(|selector| selector.matches_gateway(&scenario.sites[site].name, index)),
        Endpoint::Operator => false,
    };
    if is_selected { state } else { State::Running }
}
