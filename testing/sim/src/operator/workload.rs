//! Submits the planned decisions, and records what the client sent and received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_checker::{Action, DecisionRecord, FinalState, Outcome};
use qlease_client::{Client, ClientError};
use qlease_core::SiteId;
use qlease_registry::{Outcome as EntryOutcome, RobotRecord, RobotStatus};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::SignedEntry;
use crate::metrics::{Latency, Periods, Recorder};
use crate::output::RunOutput;
use crate::scenario::{DecisionKind, FaultKind};
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, PlannedDecision, RobotIndex, World};

/// A decision's outcome is unknown if it has no receipts this long after the measured time.
const FINAL_TIMEOUT: Duration = Duration::from_secs(15);

/// The operator of one run.
pub struct Operator {
    client: Client,
    world: Arc<World>,
    eligibility: Arc<Eligibility>,
    acknowledgement_count: watch::Sender<u64>,
    log: Mutex<DecisionLog>,
}

struct DecisionLog {
    /// The newest known version of each decision target.
    versions: BTreeMap<RobotIndex, u64>,
    records: Vec<DecisionRecord>,
    recorder: Recorder,
    last_acknowledged_at: RunTime,
}

impl Operator {
    /// Reads the current versions of the planned decisions' targets.
    pub(crate) async fn prepare(
        client: Client,
        world: Arc<World>,
        eligibility: Arc<Eligibility>,
    ) -> Result<Arc<Self>, ClientError> {
        let log = DecisionLog {
            versions: world
                .get_decisions()
                .iter()
                .map(|decision| (decision.robot, 0))
                .collect(),
            records: Vec::new(),
            recorder: Recorder::new(Periods::new(world.get_scenario()), 0..0),
            last_acknowledged_at: RunTime::MIN,
        };
        let operator = Self {
            client,
            world,
            eligibility,
            acknowledgement_count: watch::Sender::new(0),
            log: log.into(),
        };
        let states = operator.read_target_states().await?;
        operator
            .lock_log()
            .versions
            .extend(states.iter().map(|state| (state.robot, state.version)));
        Ok(operator.into())
    }

    /// Returns the administrator's client.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns a receiver of the number of acknowledged decisions.
    pub fn watch_acknowledgement_count(&self) -> watch::Receiver<u64> {
        self.acknowledgement_count.subscribe()
    }

    /// Signs `action` on `robot`. Only an action that adds trust uses `expected_version` (R5).
    pub fn sign_entry(
        &self,
        robot: RobotIndex,
        action: Action,
        expected_version: u64,
    ) -> SignedEntry {
        SignedEntry::new(&self.client, &self.world, robot, action, expected_version)
    }

    /// Submits `entry` and adds the attempt to the history. Its target is read back at the end of
    /// the run.
    pub async fn submit_entry(
        &self,
        clock: RunClock,
        entry: &SignedEntry,
        timeout: Duration,
    ) -> Outcome {
        let submitted_at_us = clock.to_wall_time(clock.now()).0;
        let result = self
            .client
            .with_timeout(timeout)
            .submit_decision(&entry.decision)
            .await;
        let now = clock.now();
        let mut log = self.lock_log();
        let known_version = log.versions.entry(entry.record.robot).or_default();
        let outcome = match result
            .as_ref()
            .map(|acknowledgement| acknowledgement.record.outcomes.first())
        {
            Ok(Some(&EntryOutcome::Applied { version, .. })) => {
                *known_version = version.max(*known_version);
                log.last_acknowledged_at = now;
                self.acknowledgement_count.send_modify(|count| *count += 1);
                Outcome::Acknowledged {
                    at_us: clock.to_wall_time(now).0,
                    version,
                }
            }
            Ok(Some(EntryOutcome::Rejected(_))) | Err(ClientError::Rejected(_)) => {
                Outcome::Rejected
            }
            Ok(None) | Err(_) => Outcome::Unknown,
        };
        log.records.push(DecisionRecord {
            submitted_at_us,
            outcome,
            ..entry.record.clone()
        });
        outcome
    }

    /// Submits each planned decision at its time, and returns the time of the last acknowledgement.
    pub(crate) async fn submit_decisions(self: &Arc<Self>, clock: RunClock) -> RunTime {
        let mut submissions = JoinSet::new();
        for &decision in self.world.get_decisions() {
            clock.sleep_until(decision.at).await;
            submissions.spawn(self.clone().submit_decision(clock, decision));
        }
        submissions.join_all().await;
        self.lock_log().last_acknowledged_at
    }

    /// Reads every target back from the cluster (P1), and returns the operator's part of the run.
    pub(crate) async fn collect_output(&self) -> RunOutput {
        let mut output = RunOutput::default();
        match self.read_target_states().await {
            Ok(states) => output.history.final_states = states,
            Err(error) => output
                .warnings
                .push(format!("durability was not checked: final {error}")),
        }
        let mut log = self.lock_log();
        output.history.decisions = std::mem::take(&mut log.records);
        output.measurements = log.recorder.take_measurements();
        output
    }

    async fn submit_decision(self: Arc<Self>, clock: RunClock, decision: PlannedDecision) {
        let (robot, site) = (decision.robot, self.world.find_site(decision.robot));
        let zones = vec![self.world.get_spare_zone(site).0];
        let action = match decision.kind {
            DecisionKind::Admit => Action::Admit { zones },
            DecisionKind::RemoveFromZones => Action::RemoveZones { zones },
            DecisionKind::Reinstate => Action::Reinstate,
            DecisionKind::Revoke => {
                self.eligibility.set_admitted_since(robot, None);
                Action::Revoke
            }
        };
        let expected_version = self.lock_log().versions[&robot];
        let entry = self.sign_entry(robot, action, expected_version);
        let timeout = get_decision_deadline(&self.world).duration_since(clock.now());
        let outcome = self.submit_entry(clock, &entry, timeout).await;

        let (now, mut log) = (clock.now(), self.lock_log());
        if let Outcome::Acknowledged { version, .. } = outcome
            && matches!(
                decision.kind,
                DecisionKind::Reinstate | DecisionKind::Revoke
            )
            && version == log.versions[&robot]
        {
            // After an outage, a reinstatement can be acknowledged while a revocation is pending.
            let since = (decision.kind == DecisionKind::Reinstate).then_some(now);
            self.eligibility.set_admitted_since(robot, since);
        }
        // Measured from the planned time, so that a late submission is not hidden.
        let latency = (outcome != Outcome::Unknown).then(|| now.duration_since(decision.at));
        log.recorder
            .record_latency(site, Latency::DecisionAck, decision.at, latency);
    }

    async fn read_target_states(&self) -> Result<Vec<FinalState>, ClientError> {
        let targets: Vec<_> = self.lock_log().versions.keys().copied().collect();
        let robot_ids: Vec<_> = targets
            .iter()
            .map(|&robot| self.world.get_robot_id(robot))
            .collect();
        let records = self
            .client
            .with_timeout(FINAL_TIMEOUT)
            .get_robots(&robot_ids)
            .await?;
        let site_ids: Vec<_> = self
            .world
            .get_scenario()
            .list_site_names()
            .into_iter()
            .map(SiteId::from_name)
            .collect();
        let pairs = targets.into_iter().zip(records);
        Ok(pairs
            .map(|(robot, record)| describe_state(robot, &record.unwrap_or_default(), &site_ids))
            .collect())
    }

    fn lock_log(&self) -> MutexGuard<'_, DecisionLog> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns when the outcome of a pending decision becomes unknown.
///
/// The runner restores stopped replicas after the run, to read the final state. If the scenario
/// ends without a quorum, receipts from then on are not acknowledgements of that scenario.
fn get_decision_deadline(world: &World) -> RunTime {
    let scenario = world.get_scenario();
    let stopped_replicas: BTreeSet<_> = scenario
        .faults
        .iter()
        .filter(|fault| fault.get_period().end > world.get_drain_end())
        .flat_map(|fault| match &fault.kind {
            FaultKind::Kill { replicas, .. } | FaultKind::Pause { replicas, .. } => {
                replicas.as_slice()
            }
            _ => &[],
        })
        .collect();
    if 3 * stopped_replicas.len() < usize::from(scenario.cluster.replica_count) {
        world.get_end_time() + FINAL_TIMEOUT
    } else {
        world.get_drain_end()
    }
}

fn describe_state(robot: RobotIndex, record: &RobotRecord, site_ids: &[SiteId]) -> FinalState {
    let enrolment = record.enrolment.as_ref();
    let site =
        enrolment.and_then(|enrolment| site_ids.iter().position(|&id| id == enrolment.site_id));
    FinalState {
        robot,
        version: record.version,
        has_grant: record.status == RobotStatus::Active,
        site: site.map_or(u32::MAX, |site| site as u32),
        zones: enrolment
            .into_iter()
            .flat_map(|enrolment| enrolment.zones.iter().map(|zone| zone.0))
            .collect(),
    }
}
