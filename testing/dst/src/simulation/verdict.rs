//! The liveness phase and the check of the history.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use qlease_checker::{Action, CheckParameters, Filter, FinalState, History, check_history};
use qlease_registry::{RobotRecord, RobotStatus};
use rand::RngExt;

use super::{Simulation, VERIFICATION_TIME};
use crate::node::{GATEWAY_COUNT, ROBOT_COUNT, to_site_index};
use crate::{Behaviour, Conditions, Fault, Node, Operation};

/// The limit on each stage of recovery, in virtual time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a passing run did.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RunReport {
    /// The virtual duration.
    pub duration: Duration,
    /// The inputs that the cores handled.
    pub step_count: u64,
    /// The acknowledged decisions.
    pub decision_count: u64,
    /// The acknowledged revocations.
    pub revocation_count: u64,
    /// The pruned decisions that were submitted again.
    pub pruned_replay_count: u64,
    /// The finished moves between cells.
    pub move_count: u64,
    /// The completed changes of epoch.
    pub epoch_change_count: u64,
    /// The feed connections that gateways closed for exceeding a budget.
    pub suspension_count: u64,
    /// The times that a behaviour of a Byzantine gateway had an effect.
    pub gateway_lie_count: u64,
    /// The times that a robot began to treat its radio as overloaded.
    pub radio_overload_count: u64,
    /// The leases that robots accepted.
    pub lease_count: u64,
    /// The longest validity of a trusting verdict after its target's revocation was acknowledged.
    pub trust_after_ack_max_ms: f64,
    /// The same for a lease that the checker assembled from all signatures and the faulty keys.
    pub assembled_expiry_after_ack_max_ms: f64,
    /// A hash of the time, endpoints and size of every message.
    pub trace_hash: u64,
}

impl Simulation {
    /// Runs until every submitted decision is acknowledged.
    pub fn wait_until_acknowledged(&mut self) -> Result<()> {
        self.wait_until(Self::check_decisions)
    }

    /// Runs until all decisions are acknowledged, all correct replicas attest and agree, and each
    /// robot's motion mode and verdicts match the replicas' records.
    pub fn wait_until_converged(&mut self) -> Result<()> {
        self.wait_until(|simulation| {
            simulation
                .check_replicas()
                .and_then(|()| simulation.check_decisions())
        })?;
        // Answers that are already in flight may predate the last acknowledgement.
        self.run_for(Duration::from_millis(
            2 * self.event_loop.network.conditions.delay_max_ms,
        ))?;
        self.operator.robot_records.clear();
        self.wait_until(Self::check_robots)
    }

    /// Checks that the replica at `index` attests every site.
    pub fn check_attesting(&self, index: u8) -> Result<()> {
        let clocks =
            self.event_loop.machines[&Node::Replica(index)].read_clocks(self.event_loop.now);
        let status = self.replicas[usize::from(index)]
            .create_status(clocks)
            .with_context(|| format!("replica {index} has not started"))?;
        if let Some(reason) = status.attestation_stop_reason {
            bail!("replica {index} does not attest: {reason}");
        }
        ensure!(
            status.overdue_sites.is_empty(),
            "replica {index} has overdue revocations"
        );
        Ok(())
    }

    /// Returns whether `robot` holds a lease.
    pub fn is_moving_normally(&self, robot: u8) -> bool {
        let clocks = self.event_loop.create_context(Node::Robot(robot)).clocks;
        self.robots[usize::from(robot)].is_moving_normally(clocks.monotonic)
    }

    /// Repairs every fault except the Byzantine replicas and gateway 0, requires recovery, and checks P1 to P4.
    pub fn finish(mut self) -> Result<RunReport> {
        let liveness = self.run_liveness_phase();
        let mut history = History {
            decisions: self.operator.records.values().cloned().collect(),
            signature_pool: Some(
                self.observer.create_pool(
                    [
                        &self.setup.byzantine_replicas[..],
                        &self.setup.rolled_back_replicas,
                    ]
                    .concat(),
                ),
            ),
            ..History::default()
        };
        if liveness.is_ok() {
            history.final_states = self.read_final_states()?;
        }
        self.robots
            .iter_mut()
            .for_each(|robot| history.merge(robot.take_history()));
        let report = check_history(&history, &CheckParameters::default());
        if let Some(violation) = report.violations.first() {
            bail!(
                "safety: {violation} ({} violations in all)",
                report.violation_count
            );
        }
        if let Some(violation) = &self.operator.replay_violation {
            bail!("safety: {violation}");
        }
        liveness?;
        let summary = report.summarize(&Filter::default());
        Ok(RunReport {
            duration: self.event_loop.get_elapsed_time(),
            step_count: self.step_count,
            decision_count: self.operator.decision_count,
            revocation_count: summary.revocation_count,
            pruned_replay_count: self.operator.pruned_replay_count,
            move_count: 0,
            epoch_change_count: self.operator.bundle.epoch.0.into(),
            suspension_count: self.suspension_count,
            gateway_lie_count: self
                .robots
                .iter()
                .map(|robot| robot.gateway_lie_count)
                .sum(),
            radio_overload_count: self
                .robots
                .iter()
                .map(|robot| robot.radio_overload_count)
                .sum(),
            lease_count: history.lease_count,
            trust_after_ack_max_ms: summary.verdict_validity_after_ack_max_ms,
            assembled_expiry_after_ack_max_ms: summary.assembled_expiry_after_ack_max_ms,
            trace_hash: self.trace_hasher.finish(),
        })
    }

    /// Repairs every fault except the Byzantine replicas and gateway 0, whose site has a second gateway.
    pub(crate) fn repair_faults(&mut self) -> Result<()> {
        self.inject_fault(Fault::HealNetwork)?;
        self.inject_fault(Fault::SetVerificationTime(VERIFICATION_TIME))?;
        self.inject_fault(Fault::SetConditions(Conditions::default()))?;
        self.inject_fault(Fault::SetAirtime(Duration::ZERO))?;
        for gateway in 1..GATEWAY_COUNT {
            self.inject_fault(Fault::SetGatewayBehaviours {
                gateway,
                behaviours: Vec::new(),
                reply_delay: Duration::ZERO,
            })?;
        }
        for node in Vec::from_iter(self.event_loop.machines.keys().copied()) {
            let machine = self.event_loop.get_machine(node);
            if machine.clock_offset_ms.abs() > node.get_clock_tolerance_ms() {
                machine.clock_offset_ms = 0;
            }
            if !machine.is_running {
                self.restart_node(node)?;
            }
        }
        if self.has_lost_votes {
            // A replica that cannot vote yet is a fault too, which can make three in all.
            let behaviour: Behaviour = self.adversary.take_behaviour();
            self.wait_until_acknowledged()?;
            self.wait_until(Self::check_replicas)?;
            self.inject_fault(Fault::SetBehaviour(behaviour))?;
        }
        Ok(())
    }

    fn run_liveness_phase(&mut self) -> Result<()> {
        self.repair_faults()?;
        let robot = self.rng.random_range(0..ROBOT_COUNT);
        self.submit_operation(Operation::ChangeRobot(robot, Action::Revoke))?;
        self.wait_until_converged()?;
        self.wait_until(|simulation| {
            let mut gateways = simulation.gateways.iter();
            gateways.try_for_each(|gateway| gateway.check_zone_table(&simulation.operator.bundle))
        })
    }

    fn wait_until(&mut self, check_condition: fn(&Self) -> Result<()>) -> Result<()> {
        let deadline = self.event_loop.now + RECOVERY_TIMEOUT;
        loop {
            self.run_for(POLL_INTERVAL)?;
            let result = check_condition(self);
            if result.is_ok() || self.event_loop.now >= deadline {
                return result.with_context(|| {
                    let errors = self
                        .list_correct_members()
                        .filter_map(|index| self.check_attesting(index).err());
                    let causes: Vec<_> = errors.map(|error| error.to_string()).collect();
                    format!("liveness: no recovery within {RECOVERY_TIMEOUT:?} {causes:?}")
                });
            }
        }
    }

    fn list_correct_members(&self) -> impl Iterator<Item = u8> {
        let members = (0..)
            .zip(&self.replicas)
            .filter(|(_, replica)| replica.is_member(&self.operator.bundle));
        members
            .map(|(index, _)| index)
            .filter(|index| !self.setup.byzantine_replicas.contains(index))
    }

    fn check_decisions(&self) -> Result<()> {
        let pending_count = self.count_pending_decisions();
        ensure!(
            pending_count == 0,
            "{pending_count} decisions are not acknowledged"
        );
        Ok(())
    }

    fn check_replicas(&self) -> Result<()> {
        self.list_correct_members()
            .try_for_each(|index| self.check_attesting(index))
    }

    fn check_robots(&self) -> Result<()> {
        let states = self.read_final_states()?;
        for ((index, robot), state) in (0..).zip(&self.robots).zip(&states) {
            let now = self.event_loop.machines[&Node::Robot(index)]
                .read_clocks(self.event_loop.now)
                .monotonic;
            ensure!(
                robot.is_moving_normally(now) == state.has_grant,
                "the motion mode of robot {index} does not match {state:?}"
            );
            let peers = states.iter().filter(|peer| {
                peer.has_grant && peer.site == state.site && peer.robot != state.robot
            });
            let expected: BTreeSet<_> = peers
                .flat_map(|peer| peer.zones.iter().map(|zone| (peer.robot as u8, *zone)))
                .collect();
            let actual = robot.list_trusted_peers(now);
            ensure!(
                !state.has_grant || actual == expected,
                "robot {index} trusts (robot, zone) {actual:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    /// Returns the robots' records if all correct replicas report the same ones.
    fn read_final_states(&self) -> Result<Vec<FinalState>> {
        let mut answers = self
            .list_correct_members()
            .map(|index| self.operator.robot_records.get(&Node::Replica(index)));
        let records = answers
            .next()
            .flatten()
            .context("the first correct replica does not answer queries")?;
        ensure!(
            answers.all(|answer| answer == Some(records)),
            "correct replicas do not report the same robots"
        );
        Ok((0..)
            .zip(records)
            .map(|(robot, record)| to_final_state(robot, &record.clone().unwrap_or_default()))
            .collect())
    }
}

fn to_final_state(robot: u32, record: &RobotRecord) -> FinalState {
    let enrolment = record.enrolment.as_ref();
    FinalState {
        robot,
        version: record.version,
        has_grant: record.status == RobotStatus::Active,
        site: enrolment.map_or(0, |enrolment| to_site_index(enrolment.site_id).into()),
        zones: enrolment
            .iter()
            .flat_map(|enrolment| enrolment.zones.iter())
            .map(|zone| zone.0)
            .collect(),
    }
}
