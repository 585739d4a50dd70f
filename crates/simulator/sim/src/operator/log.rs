//! What the operator sent and learned, however it reaches the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use qlease_checker::{Action, DecisionRecord, FinalState, Outcome};
use qlease_core::{RobotId, SiteId};
use qlease_registry::{Outcome as EntryOutcome, RobotRecord, RobotStatus};

use super::SignedEntry;
use crate::metrics::{Latency, Periods, Recorder};
use crate::output::RunOutput;
use crate::scenario::DecisionKind;
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, PlannedDecision, RobotIndex, World};

pub(crate) struct DecisionLog {
    world: Arc<World>,
    eligibility: Arc<Eligibility>,
    /// The newest known version of each decision target.
    versions: BTreeMap<RobotIndex, u64>,
    records: Vec<DecisionRecord>,
    recorder: Recorder,
    pub(crate) last_acknowledged_at: RunTime,
}

impl DecisionLog {
    pub(crate) fn new(world: Arc<World>, eligibility: Arc<Eligibility>) -> Self {
        let decisions = world.get_decisions().iter();
        Self {
            versions: decisions.map(|decision| (decision.robot, 0)).collect(),
            records: Vec::new(),
            recorder: Recorder::new(Periods::new(world.get_scenario()), 0..0),
            last_acknowledged_at: RunTime::MIN,
            world,
            eligibility,
        }
    }

    pub(crate) fn list_target_ids(&self) -> Vec<RobotId> {
        let targets = self.versions.keys();
        targets
            .map(|&robot| self.world.get_robot_id(robot))
            .collect()
    }

    /// Converts the cluster's `records` of [`Self::list_target_ids`].
    pub(crate) fn describe_targets(&self, records: Vec<Option<RobotRecord>>) -> Vec<FinalState> {
        let site_names = self.world.get_scenario().list_site_names();
        let site_ids: Vec<_> = site_names.into_iter().map(SiteId::from_name).collect();
        let pairs = self.versions.keys().zip(records);
        pairs
            .map(|(&robot, record)| describe_state(robot, &record.unwrap_or_default(), &site_ids))
            .collect()
    }

    pub(crate) fn set_versions(&mut self, states: &[FinalState]) {
        self.versions
            .extend(states.iter().map(|state| (state.robot, state.version)));
    }

    /// Notes that `decision` is being submitted, and returns its action and expected version.
    pub(crate) fn begin_decision(&self, decision: PlannedDecision) -> (Action, u64) {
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
        (action, self.versions[&robot])
    }

    /// Adds to the history an attempt that ends now.
    pub(crate) fn record_attempt(
        &mut self,
        clock: RunClock,
        entry: &SignedEntry,
        submitted_at: RunTime,
        outcome: Outcome,
    ) {
        let known_version = self.versions.entry(entry.record.robot).or_default();
        if let Outcome::Acknowledged { version, .. } = outcome {
            *known_version = version.max(*known_version);
            self.last_acknowledged_at = clock.now();
        }
        self.records.push(DecisionRecord {
            submitted_at_us: clock.to_wall_time(submitted_at).0,
            outcome,
            ..entry.record.clone()
        });
    }

    /// Updates eligibility and the acknowledgement latency.
    pub(crate) fn finish_decision(
        &mut self,
        now: RunTime,
        decision: PlannedDecision,
        outcome: Outcome,
    ) {
        let (robot, site) = (decision.robot, self.world.find_site(decision.robot));
        if let Outcome::Acknowledged { version, .. } = outcome
            && matches!(
                decision.kind,
                DecisionKind::Reinstate | DecisionKind::Revoke
            )
            && version == self.versions[&robot]
        {
            // After an outage, a reinstatement can be acknowledged while a revocation is pending.
            let since = (decision.kind == DecisionKind::Reinstate).then_some(now);
            self.eligibility.set_admitted_since(robot, since);
        }
        // Measured from the planned time, so that a late submission is not hidden.
        let latency = (outcome != Outcome::Unknown).then(|| now.duration_since(decision.at));
        self.recorder
            .record_latency(site, Latency::DecisionAck, decision.at, latency);
    }

    /// Returns the decision history and the measurements.
    pub(crate) fn take_output(&mut self) -> RunOutput {
        let mut output = RunOutput::default();
        output.history.decisions = std::mem::take(&mut self.records);
        output.measurements = self.recorder.take_measurements();
        output
    }
}

/// Converts the `outcomes` of a decision with one entry that is acknowledged now.
pub(crate) fn convert_outcome(clock: RunClock, outcomes: &[EntryOutcome]) -> Outcome {
    match outcomes.first() {
        Some(&EntryOutcome::Applied { version, .. }) => Outcome::Acknowledged {
            at_us: clock.to_wall_time(clock.now()).0,
            version,
        },
        Some(EntryOutcome::Rejected(_)) => Outcome::Rejected,
        None => Outcome::Unknown,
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
