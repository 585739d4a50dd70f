//! Runs a scenario in one thread, on a virtual clock and an in-memory network.
//!
//! The robots, the radio, the wide-area delays, the metrics and the checker are those of a run in
//! real time. Replicas and gateways are the product's cores. Computation and disks take no time.

mod client;
mod cluster;
mod gateway;
mod network;
mod processor;
mod replica;
mod server;
mod setup;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qlease_checker::{FinalState, Outcome};
use qlease_registry::Command;
use tokio::sync::oneshot;

use self::client::{Answer, VirtualClient};
use self::cluster::Cluster;
use self::gateway::list_gateway_addresses;
pub use self::replica::{ReplicaHook, ReplicaSecrets};
use self::setup::Deployment;
use crate::fleet::{FleetOptions, VirtualFleet};
use crate::operator::{
    DecisionLog, check_outcomes, convert_outcome, create_enrolment, get_decision_deadline,
};
use crate::scenario::FaultKind;
use crate::world::PlannedDecision;
use crate::{
    Eligibility, Evidence, Extension, FaultRecord, Report, RobotIndex, RunClock, RunOutput,
    RunTime, ScenarioError, SignedEntry, SimError, World,
};

/// The time from the start of the servers to the first boot, in which the fleet is enrolled.
const SET_UP_TIME: Duration = Duration::from_secs(10);
/// The longest wait for the answer to an enrolment or a query.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// Robots in one enrolment or query.
const ROBOTS_PER_REQUEST: usize = 2_000;
/// Replaces a shorter `fleet.iteration_ms`, because time must advance.
const ITERATION_MIN: Duration = Duration::from_micros(100);

/// Runs `world` on a thread, which stops if the future is dropped.
pub(crate) async fn run_on_thread(
    world: Arc<World>,
    extension: Arc<dyn Extension>,
) -> Result<Report, SimError> {
    let (caller, _receiver) = oneshot::channel();
    let run = move || {
        let mut output = VirtualRun::new(world.clone(), &*extension, caller)?.run_scenario()?;
        let clock = RunClock::new_virtual(world.get_end_time());
        extension.finish_virtual_run(&world, clock, &mut output);
        Ok(Report::new(&world, clock, output))
    };
    let result = tokio::task::spawn_blocking(run).await;
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

struct VirtualRun {
    world: Arc<World>,
    now: RunTime,
    cluster: Cluster,
    fleet: VirtualFleet,
    client: VirtualClient,
    log: DecisionLog,
    eligibility: Arc<Eligibility>,
    /// When each compromised robot becomes dishonest or honest again, latest first.
    honesty_changes: Vec<(RunTime, RobotIndex, bool)>,
    /// Closed when nobody waits for the result.
    caller: oneshot::Sender<()>,
}

impl VirtualRun {
    fn new(
        world: Arc<World>,
        extension: &dyn Extension,
        caller: oneshot::Sender<()>,
    ) -> Result<Self, SimError> {
        let (scenario, mut honesty_changes) = (world.get_scenario(), Vec::new());
        for (index, fault) in scenario.faults.iter().enumerate() {
            if matches!(fault.kind, FaultKind::Extension(_)) {
                let robots = extension
                    .prepare_virtual_fault(&world, fault)
                    .map_err(|error| ScenarioError::new(format!("faults[{index}]"), error))?;
                let period = fault.get_period();
                for robot in robots {
                    honesty_changes
                        .extend([(period.start, robot, false), (period.end, robot, true)]);
                }
            }
        }
        honesty_changes.sort_by(|first, second| second.cmp(first));
        let Deployment {
            bundle,
            operator_key,
            servers,
        } = Deployment::new(&world, extension)?;
        let gateways: Vec<_> = (0..scenario.sites.len())
            .map(|site| list_gateway_addresses(scenario, site))
            .collect();
        let mut options = FleetOptions::new(&world, bundle.clone(), gateways.clone());
        options
            .watched_robots
            .extend(extension.list_watched_robots(&world));
        let create_hook =
            |robot| extension.create_robot_hook(&world, &gateways[world.find_site(robot)], robot);
        let eligibility = Arc::new(Eligibility::new(world.clone()));
        let now = RunTime::ZERO - world.get_lead_time() - SET_UP_TIME;
        Ok(Self {
            now,
            cluster: Cluster::new(scenario, servers, now)?,
            fleet: VirtualFleet::new(world.clone(), options, eligibility.clone(), create_hook)?,
            client: VirtualClient::new(operator_key, bundle),
            log: DecisionLog::new(world.clone(), eligibility.clone()),
            world,
            eligibility,
            honesty_changes,
            caller,
        })
    }

    fn run_scenario(mut self) -> Result<RunOutput, SimError> {
        self.enrol_fleet()?;
        self.cluster.is_enrolled = true;
        let states = self.read_target_states()?;
        self.log.set_versions(&states);
        self.submit_decisions()?;
        let end = self
            .world
            .get_observation_end(self.log.last_acknowledged_at)
            .max(self.world.get_drain_end());
        while self.now < end {
            self.run_iteration()?;
        }
        let mut output = self.log.take_output();
        match self.read_target_states() {
            Ok(states) => output.history.final_states = states,
            Err(error @ SimError::Stalled(_)) => output
                .warnings
                .push(format!("durability was not checked: {error}")),
            Err(error) => return Err(error),
        }
        let faults = self.world.get_scenario().faults.iter();
        output.faults = faults
            .map(|fault| FaultRecord::new(&self.world, fault, Evidence::new()))
            .collect();
        output.merge(self.fleet.collect_output());
        Ok(output)
    }

    fn enrol_fleet(&mut self) -> Result<(), SimError> {
        let mut request_ids = Vec::new();
        for robots in Vec::from_iter(0..self.world.count_robots()).chunks(ROBOTS_PER_REQUEST) {
            let changes = robots
                .iter()
                .map(|&robot| create_enrolment(&self.world, robot));
            let decision = self.client.sign_decision(
                self.now,
                Command::ChangeRobots(changes.collect()),
                "simulated fleet",
            );
            request_ids.push(self.client.submit_decision(decision));
        }
        for request_id in request_ids {
            if let Answer::Outcomes(outcomes) = self.wait_for_answer(request_id, "an enrolment")? {
                check_outcomes("an enrolment", &outcomes)?;
            }
        }
        Ok(())
    }

    fn read_target_states(&mut self) -> Result<Vec<FinalState>, SimError> {
        let mut all_records = Vec::new();
        for robot_ids in self.log.list_target_ids().chunks(ROBOTS_PER_REQUEST) {
            let request_id = self.client.query_robots(robot_ids.to_vec());
            if let Answer::Records(records) = self.wait_for_answer(request_id, "a query")? {
                all_records.extend(records);
            }
        }
        Ok(self.log.describe_targets(all_records))
    }

    /// Runs until every planned decision has been submitted and has an outcome.
    fn submit_decisions(&mut self) -> Result<(), SimError> {
        let (world, mut pending) = (self.world.clone(), BTreeMap::new());
        let mut planned = world.get_decisions().iter().copied().peekable();
        let deadline = get_decision_deadline(&world);
        while planned.peek().is_some() || !pending.is_empty() {
            while let Some(decision) = planned.next_if(|decision| decision.at <= self.now) {
                let entry = self.sign_entry(decision);
                pending.insert(
                    self.client.submit_decision(entry.decision.clone()),
                    (decision, entry, self.now),
                );
            }
            self.run_iteration()?;
            let clock = RunClock::new_virtual(self.now);
            pending.retain(|request_id, (decision, entry, submitted_at)| {
                let outcome = match self.client.answers.remove(request_id) {
                    Some(Answer::Outcomes(outcomes)) => convert_outcome(clock, &outcomes),
                    _ if self.now < deadline => return true,
                    _ => Outcome::Unknown,
                };
                self.log
                    .record_attempt(clock, entry, *submitted_at, outcome);
                self.log.finish_decision(self.now, *decision, outcome);
                false
            });
        }
        Ok(())
    }

    fn sign_entry(&mut self, decision: PlannedDecision) -> SignedEntry {
        let (action, expected_version) = self.log.begin_decision(decision);
        SignedEntry::new(
            |command, reason| self.client.sign_decision(self.now, command, reason),
            &self.world,
            decision.robot,
            action,
            expected_version,
        )
    }

    fn wait_for_answer(&mut self, request_id: u64, subject: &str) -> Result<Answer, SimError> {
        let deadline = self.now + ANSWER_TIMEOUT;
        while self.now < deadline {
            if let Some(answer) = self.client.answers.remove(&request_id) {
                return Ok(answer);
            }
            self.run_iteration()?;
        }
        Err(SimError::Stalled(subject.into()))
    }

    /// Advances time by `fleet.iteration_ms`, the period at which fleet threads wake in real time.
    fn run_iteration(&mut self) -> Result<(), SimError> {
        if self.caller.is_closed() {
            return Err(SimError::Interrupted);
        }
        let scenario = self.world.get_scenario();
        self.client
            .send_requests(self.now, &mut self.cluster.network);
        self.now = self.now
            + Duration::from_secs_f64(scenario.fleet.iteration_ms / 1e3).max(ITERATION_MIN);
        while let Some((time, robot, is_honest)) =
            self.honesty_changes.pop_if(|change| change.0 <= self.now)
        {
            self.eligibility
                .set_honest_since(robot, is_honest.then_some(time));
        }
        self.cluster.run_until(scenario, self.now)?;
        for (sender, frame) in self.cluster.responses.drain(..) {
            self.client.handle_frame(sender, &frame);
        }
        let replies = std::mem::take(&mut self.cluster.datagrams);
        let requests = self.fleet.run_iteration(self.now, replies);
        requests
            .into_iter()
            .try_for_each(|datagram| self.cluster.deliver_datagram(datagram))
    }
}
