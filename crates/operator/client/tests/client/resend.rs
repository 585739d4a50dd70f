//! Random sequences of submissions, resends, discards, restarts, outages, recoveries and concurrent
//! decisions, checked against the replicas' registry and a model of the operator's intent.

use std::collections::{BTreeMap, BTreeSet};

use qlease_client::*;
use qlease_core::ZoneId;
use qlease_fixtures::create_robot_command;
use qlease_registry::{
    DecisionDigest, RobotAction, RobotRecord, RobotStatus, RulesVersion, find_log_entry,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::mock_cluster::Behaviour::*;
use crate::mock_cluster::*;
use crate::plan::*;

const SEED_COUNT: u64 = 32;
const STEP_COUNT: usize = 60;
const ROBOT_IDS: [&str; 3] = ["north-01", "north-02", "north-03"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RemovalKind {
    Revoke,
    RemoveZone,
    Retire,
}

/// A removal as the operator meant it.
#[derive(Clone, Debug)]
struct Removal {
    kind: RemovalKind,
    robot_ids: Vec<&'static str>,
    reason: &'static str,
    step: usize,
    /// The digest that the command printed.
    digest: DecisionDigest,
    /// The digests of that decision and of its corrections, as far as they are known.
    digests: BTreeSet<DecisionDigest>,
    /// The robots for which the registry has no entry of this change.
    uncommitted_ids: Vec<&'static str>,
}

struct History {
    cluster: MockCluster,
    directory: TempDir,
    random: ChaCha8Rng,
    step: usize,
    removals: Vec<Removal>,
    /// The last step at which each robot gained trust.
    trust_steps: BTreeMap<String, usize>,
    covered_cases: BTreeSet<&'static str>,
}

#[tokio::test]
async fn no_order_of_submit_resend_discard_restart_and_recovery_reports_a_false_result() {
    let mut covered_cases = BTreeSet::new();
    let recovered =
        MockCluster::with_keys(qlease_fixtures::TestCluster::new(2), RulesVersion::LATEST).await;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut history = History {
            cluster: start_fleet(RulesVersion::LATEST).await,
            directory: tempfile::tempdir().unwrap(),
            random: ChaCha8Rng::seed_from_u64(seed),
            step: 0,
            removals: Vec::new(),
            trust_steps: BTreeMap::new(),
            covered_cases,
        };
        while history.step < STEP_COUNT {
            history.step += 1;
            // Each step is a new process with the operator's pending directory.
            let client = connect_with_pending_directory(&history.cluster, history.directory.path());
            match history.random.random_range(0..14) {
                0..3 => history.remove_trust(&client).await,
                3..5 => history.add_trust(&client).await,
                5..7 => history.lift_change(&client).await,
                7 => history.discard_change(&client).await,
                8 => history.resend_during_outage(&client).await,
                9 => history.resend_after_recovery(&recovered).await,
                _ => history.resend_change(&client).await,
            }
        }
        covered_cases = history.covered_cases;
    }
    let expected = [
        "concurrent",
        "confirmed",
        "discarded",
        "held",
        "lifted whole",
        "other cluster",
        "outage",
        "partly held",
        "resent",
        "superseded",
        "undone",
    ];
    assert_eq!(Vec::from_iter(covered_cases), expected);
}

impl History {
    async fn remove_trust(&mut self, client: &Client) {
        let (kind, operation) = match self.random.random_range(0..12) {
            0 => (RemovalKind::Retire, RobotOperation::Retire),
            1..4 => (
                RemovalKind::RemoveZone,
                RobotOperation::RemoveZones {
                    zones: vec!["dock".into()],
                },
            ),
            _ => (RemovalKind::Revoke, RobotOperation::Revoke),
        };
        let mut robot_ids = ROBOT_IDS.to_vec();
        robot_ids.rotate_left(self.random.random_range(0..ROBOT_IDS.len()));
        robot_ids.retain(|id| self.get_record(id).status != RobotStatus::Retired);
        let has_two_robots = kind != RemovalKind::Retire && self.random.random();
        robot_ids.truncate(1 + usize::from(has_two_robots));
        if robot_ids.is_empty() {
            return;
        }
        let selector = select_ids(&robot_ids.join(" "));
        let plan = client.plan_change(&selector, &operation, PlanOptions::default());
        let mut plan = plan.await.unwrap();
        // The plan of a revocation without a quorum keeps the operator's spelling.
        let is_misspelled = kind == RemovalKind::Revoke && self.random.random();
        if is_misspelled {
            plan.is_verified = false;
            let mut changes = plan.changes.iter_mut();
            let entry = changes.find(|entry| entry.robot_id.as_str() == robot_ids[0]);
            entry.unwrap().robot_id = robot_ids[0].to_uppercase().parse().unwrap();
        }
        let reason = ["stolen key", "firmware"][self.random.random_range(0..2)];
        let mut change = client.sign_change(plan, reason);
        let (index, digest) = (self.removals.len(), change.compute_digests()[0]);
        self.removals.push(Removal {
            kind,
            uncommitted_ids: robot_ids.clone(),
            robot_ids,
            reason,
            step: self.step,
            digest,
            digests: BTreeSet::from([digest]),
        });
        match self.random.random_range(0..3) {
            0 => {}
            1 => {
                client.submit_decision(&change.decisions[0]).await.unwrap();
                self.removals[index]
                    .uncommitted_ids
                    .truncate(usize::from(is_misspelled));
            }
            _ => self.check_submission(client, &mut change, index).await,
        }
    }

    async fn add_trust(&mut self, client: &Client) {
        let robot_id = ROBOT_IDS[self.random.random_range(0..ROBOT_IDS.len())];
        let operation = match self.get_record(robot_id).status {
            RobotStatus::Active => RobotOperation::Admit {
                until: None,
                zones: vec!["dock".into()],
            },
            RobotStatus::Revoked => RobotOperation::Reinstate,
            _ => return,
        };
        let options = PlanOptions {
            lift_all_revocations: true,
            ..PlanOptions::default()
        };
        let selector = select_ids(robot_id);
        let plan = client.plan_change(&selector, &operation, options).await;
        let report = client
            .submit_change(&mut client.sign_change(plan.unwrap(), ""), |_, _| ())
            .await;
        assert_eq!(report.state, ChangeState::Acknowledged);
        self.trust_steps.insert(robot_id.into(), self.step);
    }

    async fn lift_change(&mut self, client: &Client) {
        let list_revoked_ids = |history: &Self, removal: &Removal| {
            let robot_ids = removal.robot_ids.iter().copied();
            Vec::from_iter(robot_ids.filter(|id| history.is_revoked_by(id, removal)))
        };
        let mut removals = self.removals.clone();
        removals.retain(|removal| !list_revoked_ids(self, removal).is_empty());
        if removals.is_empty() {
            return;
        }
        let removal = &removals[self.random.random_range(0..removals.len())];
        for robot_id in list_revoked_ids(self, removal) {
            self.trust_steps.insert(robot_id.into(), self.step);
        }
        let selector = Selector {
            revoked_by: vec![removal.digest],
            ..Selector::default()
        };
        apply_operation(client, selector, RobotOperation::Reinstate)
            .await
            .unwrap();
        assert_eq!(list_revoked_ids(self, removal), [""; 0], "{removal:?}");
        if removal.digests.len() > 1 {
            self.covered_cases.insert("lifted whole");
        }
    }

    /// Loads one of the saved changes, and returns it with the index of its removal.
    fn choose_change(&mut self, client: &Client) -> Option<(SignedChange, usize)> {
        let mut changes = client.load_pending_changes();
        let index = self.random.random_range(0..changes.len().max(1));
        let change = changes.drain(..).nth(index)?.unwrap();
        let index = self.find_removal_index(change.compute_digests()[0]);
        Some((change, index))
    }

    /// Discards a change that another process has loaded and then tries to send.
    async fn discard_change(&mut self, client: &Client) {
        let Some((mut change, index)) = self.choose_change(client) else {
            return;
        };
        client.discard_change(&mut change.clone()).unwrap();
        let records = ROBOT_IDS.map(|id| self.get_record(id));
        let report = client.submit_change(&mut change, |_, _| ()).await;
        let removal = &mut self.removals[index];
        removal.digests.extend(change.compute_digests());
        let removal = &self.removals[index];
        assert_eq!(ROBOT_IDS.map(|id| self.get_record(id)), records);
        assert!(!list_pending_digests(client).contains(&removal.digest));
        let is_in_force = removal
            .robot_ids
            .iter()
            .all(|id| self.is_in_force(id, removal));
        assert!(
            is_in_force || report.state != ChangeState::Acknowledged,
            "{report:?}"
        );
        self.covered_cases
            .extend((report.state == ChangeState::Discarded).then_some("discarded"));
    }

    async fn resend_during_outage(&mut self, client: &Client) {
        let Some((mut change, index)) = self.choose_change(client) else {
            return;
        };
        self.cluster.lock_state().behaviours.fill(Unavailable);
        let client = client.with_timeout(SHORT_TIMEOUT / 50);
        let report = client.submit_change(&mut change, |_, _| ()).await;
        self.cluster.lock_state().behaviours.fill(Correct);
        assert_eq!(report.state, ChangeState::OutcomeUnknown);
        assert!(list_pending_digests(&client).contains(&self.removals[index].digest));
        self.covered_cases.insert("outage");
    }

    /// A recovery gives the cluster another ID.
    async fn resend_after_recovery(&mut self, recovered: &MockCluster) {
        let client = connect_with_pending_directory(recovered, self.directory.path());
        let Some((mut change, index)) = self.choose_change(&client) else {
            return;
        };
        let report = client.submit_change(&mut change, |_, _| ()).await;
        assert_eq!(
            (report.state, recovered.lock_state().submission_count),
            (ChangeState::OtherCluster, 0)
        );
        assert!(list_pending_digests(&client).contains(&self.removals[index].digest));
        self.covered_cases.insert("other cluster");
    }

    /// Makes a reinstatement commit between the next resend's check of `robot_id` and its removal.
    fn add_concurrent_reinstatement(&mut self, client: &Client, robot_id: &str) {
        let expected_version = self.get_record(robot_id).version;
        let command = create_robot_command(robot_id, RobotAction::Reinstate { expected_version });
        self.cluster.lock_state().concurrent_decision = Some(client.sign_decision(command, ""));
        self.trust_steps.insert(robot_id.into(), self.step);
        self.covered_cases.insert("concurrent");
    }

    async fn resend_change(&mut self, client: &Client) {
        let Some((mut change, index)) = self.choose_change(client) else {
            return;
        };
        let removal = self.removals[index].clone();
        let has_added_trust =
            |history: &Self, id: &str| history.trust_steps.get(id) > Some(&removal.step);
        if let Some(robot_id) = removal.uncommitted_ids.last()
            && !has_added_trust(self, robot_id)
            && self.get_record(robot_id).status == RobotStatus::Revoked
            && removal.kind == RemovalKind::Revoke
            && change.decisions[0]
                .decision
                .command
                .get_robot_changes()
                .iter()
                .all(|entry| removal.uncommitted_ids.contains(&entry.robot_id.as_str()))
            && self.random.random()
        {
            self.add_concurrent_reinstatement(client, robot_id);
        }
        let (trusted_ids, other_ids): (Vec<_>, Vec<_>) =
            (removal.uncommitted_ids.iter().copied()).partition(|id| has_added_trust(self, id));
        if !trusted_ids.is_empty() {
            let report = client.submit_change(&mut change, |_, _| ()).await;
            self.removals[index]
                .digests
                .extend(change.compute_digests());
            self.removals[index]
                .uncommitted_ids
                .clone_from(&trusted_ids);
            let removal = &self.removals[index];
            assert_eq!(
                report.state,
                ChangeState::NeedsConfirmation,
                "{removal:?} {report:?}"
            );
            assert!(
                trusted_ids
                    .iter()
                    .all(|id| !self.has_applied_entry(id, removal)),
                "{removal:?}"
            );
            assert!(
                other_ids.iter().all(|id| self.is_in_force(id, removal)),
                "{removal:?}"
            );
            assert_eq!(report.effective_at.is_some(), report.applied_count > 0);
            assert!(list_pending_digests(client).contains(&removal.digest));
            self.covered_cases.insert(if other_ids.is_empty() {
                "held"
            } else {
                "partly held"
            });
            // A retirement of a revoked robot names a version, so no confirmation can apply it.
            let action = &change.decisions[0].decision.command.get_robot_changes()[0].action;
            if self.random.random() || action.get_expected_version().is_some() {
                return;
            }
            change.confirm_resend();
            self.covered_cases.insert("confirmed");
        }
        self.check_submission(client, &mut change, index).await;
        self.covered_cases.insert("resent");
    }

    /// Returns whether the log has an applied entry of `removal` for `robot_id`.
    fn has_applied_entry(&self, robot_id: &str, removal: &Removal) -> bool {
        let state = self.cluster.lock_state();
        let mut entries =
            (1..).map_while(|sequence| find_log_entry(&state.records, sequence).unwrap());
        entries.any(|entry| {
            let changes = entry.signed.decision.command.get_robot_changes().iter();
            removal.digests.contains(&entry.record.digest)
                && (changes.zip(&entry.record.outcomes)).any(|(change, outcome)| {
                    change.robot_id.as_str() == robot_id && outcome.is_applied()
                })
        })
    }

    /// Submits `change`, and checks its report and each pending file that it deletes.
    async fn check_submission(&mut self, client: &Client, change: &mut SignedChange, index: usize) {
        let pending_digests = list_pending_digests(client);
        let report = client.submit_change(change, |_, _| ()).await;
        self.removals[index]
            .digests
            .extend(change.compute_digests());
        let removal = self.removals[index].clone();
        self.removals[index].uncommitted_ids.clear();

        // The retirement of a revoked robot is rejected if that has changed in any way.
        if removal.kind == RemovalKind::Retire && report.rejected_count > 0 {
            assert!(!self.has_applied_entry(removal.robot_ids[0], &removal));
            assert_eq!(report.state, ChangeState::Rejected);
            return;
        }
        let mut applied_ids = Vec::new();
        for robot_id in removal.robot_ids.iter().copied() {
            let is_applied = report.entries.iter().any(|entry| {
                entry.id.as_str() == robot_id && matches!(entry.result, EntryResult::Applied { .. })
            });
            let is_undone = report.not_applied.iter().any(|unapplied| {
                unapplied.id == robot_id && unapplied.cause == UnappliedCause::Undone
            });
            let is_in_force = self.is_in_force(robot_id, &removal);
            assert_eq!(
                (is_applied, is_undone),
                (is_in_force, !is_in_force),
                "{removal:?} {report:?}"
            );
            assert!(is_in_force || !removal.uncommitted_ids.contains(&robot_id));
            applied_ids.extend(is_applied.then_some(robot_id));
            self.covered_cases.extend(is_undone.then_some("undone"));
        }
        assert_eq!(
            report.state == ChangeState::Acknowledged,
            applied_ids == removal.robot_ids,
            "{report:?}"
        );
        assert_eq!(report.effective_at.is_some(), !applied_ids.is_empty());

        let deleted_digests = &pending_digests - &list_pending_digests(client);
        assert!(deleted_digests.contains(&removal.digest));
        for digest in deleted_digests
            .into_iter()
            .filter(|digest| *digest != removal.digest)
        {
            let other = &self.removals[self.find_removal_index(digest)];
            let has_same_effect = other.kind == removal.kind
                && (other.kind != RemovalKind::Revoke || other.reason == removal.reason);
            assert!(
                other.step < removal.step
                    && (has_same_effect || removal.kind == RemovalKind::Retire)
                    && other.robot_ids.iter().all(|id| applied_ids.contains(id)),
                "{removal:?} deleted {other:?}"
            );
            self.covered_cases.insert("superseded");
        }
    }

    fn is_in_force(&self, robot_id: &str, removal: &Removal) -> bool {
        let Some(enrolment) = self.get_record(robot_id).enrolment else {
            return true;
        };
        match removal.kind {
            RemovalKind::Revoke => self.is_revoked_by(robot_id, removal),
            RemovalKind::RemoveZone => !enrolment.zones.contains(ZoneId(0)),
            RemovalKind::Retire => false,
        }
    }

    fn is_revoked_by(&self, robot_id: &str, removal: &Removal) -> bool {
        let state = self.cluster.lock_state();
        let revocations = state.registry.get_revocations(&robot_id.parse().unwrap());
        let mut recorded = revocations.recorded.iter();
        recorded.any(|revocation| removal.digests.contains(&revocation.digest))
    }

    fn get_record(&self, robot_id: &str) -> RobotRecord {
        let state = self.cluster.lock_state();
        let record = state.registry.get_robot(&robot_id.parse().unwrap());
        record.unwrap().clone()
    }

    fn find_removal_index(&self, digest: DecisionDigest) -> usize {
        let mut removals = self.removals.iter();
        removals
            .position(|removal| removal.digest == digest)
            .unwrap()
    }
}

fn list_pending_digests(client: &Client) -> BTreeSet<DecisionDigest> {
    let changes = client.load_pending_changes().into_iter();
    changes
        .flat_map(|change| change.unwrap().compute_digests())
        .collect()
}

#[tokio::test]
async fn three_replicas_are_enough_to_check_and_resend_a_revocation() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let client = connect_with_pending_directory(&cluster, directory.path());
    for robot_id in ["north-01", "north-02"] {
        let selector = select_ids(robot_id);
        let plan = client.plan_change(&selector, &RobotOperation::Revoke, PlanOptions::default());
        client.sign_change(plan.await.unwrap(), "stolen key");
    }
    for operation in [RobotOperation::Revoke, RobotOperation::Reinstate] {
        apply_operation(&cluster.client, select_ids("north-01"), operation)
            .await
            .unwrap();
    }

    cluster.lock_state().behaviours[3..].fill(Silent);
    let mut changes = Vec::from_iter(client.load_pending_changes().into_iter().flatten());
    let report = client.submit_change(&mut changes[0], |_, _| ()).await;
    assert_eq!(report.state, ChangeState::NeedsConfirmation);
    let is_committed = tokio::sync::Notify::new();
    tokio::select! {
        report = client.submit_change(&mut changes[1], |_, _| is_committed.notify_one()) => {
            panic!("three replicas gave the final result {report:?}")
        }
        () = is_committed.notified() => {}
    }
    assert_eq!(list_active_ids(&cluster), "Twin north-01 north-03 twin");
}
