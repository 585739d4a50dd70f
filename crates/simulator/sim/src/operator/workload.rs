//! Submits the planned decisions, and records what the client sent and received.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_checker::{Action, FinalState, Outcome};
use qlease_client::{Client, ClientError};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{DecisionLog, SignedEntry, convert_outcome};
use crate::output::RunOutput;
use crate::scenario::FaultKind;
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, PlannedDecision, RobotIndex, World};

/// A decision's outcome is unknown if it has no receipts this long after the measured time.
const FINAL_TIMEOUT: Duration = Duration::from_secs(15);

/// The operator of one run.
pub struct Operator {
    client: Client,
    world: Arc<World>,
    acknowledgement_count: watch::Sender<u64>,
    log: Mutex<DecisionLog>,
}

impl Operator {
    /// Reads the current versions of the planned decisions' targets.
    pub(crate) async fn prepare(
        client: Client,
        world: Arc<World>,
        eligibility: Arc<Eligibility>,
    ) -> Result<Arc<Self>, ClientError> {
        let log = DecisionLog::new(world.clone(), eligibility);
        let operator = Self {
            client,
            world,
            acknowledgement_count: watch::Sender::new(0),
            log: log.into(),
        };
        let states = operator.read_target_states().await?;
        operator.lock_log().set_versions(&states);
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
        SignedEntry::new(
            |command, reason| self.client.sign_decision(command, reason),
            &self.world,
            robot,
            action,
            expected_version,
        )
    }

    /// Submits `entry` and adds the attempt to the history. Its target is read back at the end of
    /// the run.
    pub async fn submit_entry(
        &self,
        clock: RunClock,
        entry: &SignedEntry,
        timeout: Duration,
    ) -> Outcome {
        let submitted_at = clock.now();
        let result = self
            .client
            .with_timeout(timeout)
            .submit_decision(&entry.decision)
            .await;
        let outcome = match result {
            Ok(acknowledgement) => convert_outcome(clock, &acknowledgement.record.outcomes),
            Err(ClientError::Rejected(_)) => Outcome::Rejected,
            Err(_) => Outcome::Unknown,
        };
        self.lock_log()
            .record_attempt(clock, entry, submitted_at, outcome);
        if matches!(outcome, Outcome::Acknowledged { .. }) {
            self.acknowledgement_count.send_modify(|count| *count += 1);
        }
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
        let mut output = self.lock_log().take_output();
        match self.read_target_states().await {
            Ok(states) => output.history.final_states = states,
            Err(error) => output
                .warnings
                .push(format!("durability was not checked: final {error}")),
        }
        output
    }

    async fn submit_decision(self: Arc<Self>, clock: RunClock, decision: PlannedDecision) {
        let (action, expected_version) = self.lock_log().begin_decision(decision);
        let entry = self.sign_entry(decision.robot, action, expected_version);
        let timeout = get_decision_deadline(&self.world).duration_since(clock.now());
        let outcome = self.submit_entry(clock, &entry, timeout).await;
        self.lock_log()
            .finish_decision(clock.now(), decision, outcome);
    }

    async fn read_target_states(&self) -> Result<Vec<FinalState>, ClientError> {
        let robot_ids = self.lock_log().list_target_ids();
        let records = self
            .client
            .with_timeout(FINAL_TIMEOUT)
            .get_robots(&robot_ids)
            .await?;
        Ok(self.lock_log().describe_targets(records))
    }

    fn lock_log(&self) -> MutexGuard<'_, DecisionLog> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns when the outcome of a pending decision becomes unknown.
///
/// The runner restores stopped replicas after the run, to read the final state. If the scenario
/// ends without a quorum, receipts from then on are not acknowledgements of that scenario.
pub(crate) fn get_decision_deadline(world: &World) -> RunTime {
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
