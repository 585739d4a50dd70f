//! Random sequences of revocations, resends, discards, reinstatements, restarts and recoveries. Two
//! keys share one pending directory, and each has commands and a console that keeps changes in memory.

use std::collections::BTreeSet;

use qlease_client::*;
use qlease_core::{SigningKey, WallTime};
use qlease_fixtures::{TestCluster, create_key};
use qlease_registry::{
    Command, ConfigurationChange, DecisionDigest, Operator, Outcome, RobotStatus, Role,
    RulesVersion, SignedDecision, find_decision_record, find_log_entry,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::mock_cluster::MockCluster;
use crate::plan::select_ids;

const SEED_COUNT: u64 = 32;
const STEP_COUNT: usize = 60;
const ROBOT_IDS: [&str; 3] = ["north-01", "north-02", "north-03"];
const UNKNOWN_ID: &str = "south-99";
const KEY_COUNT: usize = 2;

/// A revocation as its operator meant it.
#[derive(Clone, Debug)]
struct Revocation {
    digest: DecisionDigest,
    key_index: usize,
    recovery_count: u64,
    robot_id: &'static str,
    has_unknown_id: bool,
    created_at: WallTime,
    /// Whether its client knew the robot's version or the log head.
    has_position: bool,
    /// Whether a reinstatement was applied after the signature or the last confirmation.
    is_followed_by_reinstatement: bool,
    /// Whether a reinstatement has lifted it, or makes it need a confirmation.
    is_outdated: bool,
    /// Whether it was applied in full, discarded, or an operator saw its final result.
    is_settled: bool,
    /// Whether it was discarded before it was committed.
    is_withdrawn: bool,
}

/// A long-running process and the changes that it sends.
struct Console {
    client: Client,
    changes: Vec<SignedChange>,
}

struct Model {
    cluster: MockCluster,
    recovery_count: u64,
    /// Whether each client reads the log head before it signs, so that every order is known.
    reads_log_head: bool,
    directory: TempDir,
    random: ChaCha8Rng,
    consoles: Vec<Console>,
    revocations: Vec<Revocation>,
    /// Signed reinstatements that have not reached the cluster.
    delayed_reinstatements: Vec<SignedDecision>,
    covered_cases: BTreeSet<String>,
}

#[tokio::test]
async fn no_sequence_of_processes_reports_a_false_success_or_loses_a_saved_revocation() {
    let mut covered_cases = BTreeSet::new();
    for seed in 0..2 * SEED_COUNT {
        println!("seed {seed}");
        let mut model = Model {
            cluster: start_cluster(0).await,
            recovery_count: 0,
            reads_log_head: seed >= SEED_COUNT,
            directory: tempfile::tempdir().unwrap(),
            random: ChaCha8Rng::seed_from_u64(seed),
            consoles: Vec::new(),
            revocations: Vec::new(),
            delayed_reinstatements: Vec::new(),
            covered_cases,
        };
        model.restart_consoles();
        for _ in 0..STEP_COUNT {
            let key_index = model.random.random_range(0..KEY_COUNT);
            match model.random.random_range(0..40) {
                0..10 => model.revoke_robot(key_index).await,
                10..16 => model.sign_reinstatement().await,
                16..21 => model.apply_reinstatement().await,
                21..26 => model.resend_change(key_index).await,
                26..30 => model.discard_change(key_index),
                30..38 => model.run_console(key_index).await,
                38 => model.restart_consoles(),
                _ => model.recover_cluster().await,
            }
            model.check_saved_revocations();
        }
        covered_cases = model.covered_cases;
    }
    let states = [
        "Acknowledged",
        "NeedsConfirmation",
        "OtherCluster",
        "Rejected",
    ];
    let mut expected =
        BTreeSet::from(["console: Discarded", "unseen reinstatement"].map(String::from));
    for process in ["command", "console"] {
        expected.extend(states.map(|state| format!("{process}: {state}")));
    }
    assert_eq!(covered_cases, expected);
}

impl Model {
    async fn revoke_robot(&mut self, key_index: usize) {
        let robot_id = *ROBOT_IDS.choose(&mut self.random).unwrap();
        let has_unknown_id = self.random.random_ratio(1, 4);
        let selector =
            select_ids(&[robot_id, UNKNOWN_ID][..=usize::from(has_unknown_id)].join(" "));
        let is_in_console = self.random.random();
        let client = match is_in_console {
            true => self.consoles[key_index].client.clone(),
            false => self.start_process(key_index),
        };
        let plan =
            client.plan_verified_change(&selector, &RobotOperation::Revoke, PlanOptions::default());
        let mut plan = plan.await.unwrap();
        if self.random.random() {
            // A preview without a quorum has no versions.
            (plan.is_verified, plan.robots) = (false, Vec::new());
        }
        if self.reads_log_head {
            client.get_log_head().await.unwrap();
        }
        let has_position = plan.is_verified || self.reads_log_head;
        // `resend.rs` covers repetitions with one reason, which replace each other.
        let mut change = client.sign_change(plan, &self.revocations.len().to_string());
        self.revocations.push(Revocation {
            digest: change.compute_digests()[0],
            key_index,
            recovery_count: self.recovery_count,
            robot_id,
            has_unknown_id,
            created_at: change.decisions[0].decision.created_at,
            has_position,
            is_followed_by_reinstatement: false,
            is_outdated: false,
            is_settled: false,
            is_withdrawn: false,
        });
        match self.random.random_range(0..4) {
            0 => return self.submit_change(&client, &mut change, "command").await,
            1 => self
                .cluster
                .lock_state()
                .apply_decision(&change.decisions[0]),
            _ => {}
        }
        if self.random.random() {
            self.apply_reinstatement().await;
        }
        if is_in_console {
            // The first attempt has timed out, so the console's next one is a repetition.
            let changes = load_changes(&client).into_iter();
            let mut own_changes = changes.filter(|saved| saved.decisions == change.decisions);
            self.consoles[key_index]
                .changes
                .push(own_changes.next().unwrap());
        }
    }

    async fn sign_reinstatement(&mut self) {
        let robot_id = *ROBOT_IDS.choose(&mut self.random).unwrap();
        if self.get_status(robot_id) != RobotStatus::Revoked {
            return;
        }
        let options = PlanOptions {
            lift_all_revocations: true,
            ..PlanOptions::default()
        };
        let (client, selector) = (&self.cluster.client, select_ids(robot_id));
        let plan = client.plan_change(&selector, &RobotOperation::Reinstate, options);
        let decisions = client.sign_change(plan.await.unwrap(), "").decisions;
        self.delayed_reinstatements.extend(decisions);
        if self.random.random_ratio(1, 4) {
            self.apply_reinstatement().await;
        }
    }

    async fn apply_reinstatement(&mut self) {
        let Some(signed) = self.delayed_reinstatements.pop() else {
            return;
        };
        let record = self
            .cluster
            .client
            .submit_decision(&signed)
            .await
            .unwrap()
            .record;
        let robot_id = signed.decision.command.get_robot_changes()[0]
            .robot_id
            .as_str();
        let Outcome::Applied {
            previous_sequence, ..
        } = record.outcomes[0]
        else {
            return;
        };
        let lifted_entry = find_log_entry(&self.cluster.lock_state().records, previous_sequence);
        let lifted_author = lifted_entry.unwrap().unwrap().signed.decision.author;
        for index in 0..self.revocations.len() {
            let revocation = &self.revocations[index];
            let key = create_operator_key(revocation.key_index);
            let is_outdated = revocation.robot_id == robot_id
                && (self.is_committed(revocation.digest)
                    || signed.decision.created_at > revocation.created_at
                    || revocation.has_position
                    || key.get_public_key().compute_fingerprint() == lifted_author);
            let revocation = &mut self.revocations[index];
            revocation.is_outdated |= is_outdated;
            revocation.is_followed_by_reinstatement |= revocation.robot_id == robot_id;
        }
    }

    async fn resend_change(&mut self, key_index: usize) {
        let client = self.start_process(key_index);
        let Some(mut change) = load_changes(&client).choose(&mut self.random).cloned() else {
            return;
        };
        if self.random.random_ratio(1, 4) {
            change.confirm_resend();
            let index = self.find_revocation_index(&change);
            self.revocations[index].is_followed_by_reinstatement = false;
            self.revocations[index].is_outdated &=
                self.is_committed(self.revocations[index].digest);
        }
        self.submit_change(&client, &mut change, "command").await;
    }

    fn discard_change(&mut self, key_index: usize) {
        let client = self.start_process(key_index);
        let Some(mut change) = load_changes(&client).choose(&mut self.random).cloned() else {
            return;
        };
        client.discard_change(&mut change).unwrap();
        let index = self.find_revocation_index(&change);
        self.revocations[index].is_withdrawn = !self.is_committed(self.revocations[index].digest);
        self.revocations[index].is_settled = true;
    }

    /// Makes an attempt for each change in memory, and then scans the directory.
    async fn run_console(&mut self, key_index: usize) {
        let client = self.consoles[key_index].client.clone();
        for mut change in std::mem::take(&mut self.consoles[key_index].changes) {
            change.keep_failure();
            self.submit_change(&client, &mut change, "console").await;
        }
        self.consoles[key_index].changes = load_changes(&client);
    }

    fn restart_consoles(&mut self) {
        self.consoles = Vec::from_iter((0..KEY_COUNT).map(|key_index| Console {
            client: self.start_process(key_index),
            changes: Vec::new(),
        }));
    }

    /// Continues with the same robots and keys under another cluster ID.
    async fn recover_cluster(&mut self) {
        self.recovery_count += 1;
        let cluster = start_cluster(self.recovery_count).await;
        for robot_id in ROBOT_IDS {
            if self.get_status(robot_id) == RobotStatus::Revoked {
                cluster.revoke_robot(robot_id).await;
            }
        }
        self.cluster = cluster;
        self.delayed_reinstatements.clear();
        self.restart_consoles();
    }

    /// Makes one attempt, and checks its report against the cluster's state.
    async fn submit_change(&mut self, client: &Client, change: &mut SignedChange, process: &str) {
        let index = self.find_revocation_index(change);
        let revocation = self.revocations[index].clone();
        let was_committed = self.is_committed(revocation.digest);
        let report = client.submit_change(change, |_, _| ()).await;
        let is_committed = self.is_committed(revocation.digest);
        let is_in_force = is_committed && !revocation.is_outdated;
        assert!(
            was_committed || !is_committed || !revocation.is_outdated,
            "{revocation:?}"
        );
        if !was_committed && revocation.is_followed_by_reinstatement {
            assert!(!is_committed, "{revocation:?} {report:?}");
            self.covered_cases.insert("unseen reinstatement".into());
        }
        assert!(!is_in_force || self.get_status(revocation.robot_id) == RobotStatus::Revoked);
        assert_eq!(
            report.effective_at.is_some(),
            is_in_force,
            "{revocation:?} {report:?}"
        );
        let expected = match () {
            () if revocation.recovery_count != self.recovery_count => ChangeState::OtherCluster,
            () if revocation.is_withdrawn => ChangeState::Discarded,
            () if !is_committed => ChangeState::NeedsConfirmation,
            () if is_in_force && !revocation.has_unknown_id => ChangeState::Acknowledged,
            () => ChangeState::Rejected,
        };
        assert_eq!(report.state, expected, "{revocation:?} {report:?}");
        self.revocations[index].is_settled |= expected == ChangeState::Acknowledged
            || expected == ChangeState::Rejected && process == "command";
        self.covered_cases
            .insert(format!("{process}: {expected:?}"));
    }

    /// Checks that each key lists exactly its own unsettled revocations, and reports the other key's.
    fn check_saved_revocations(&self) {
        let unsettled = Vec::from_iter(
            self.revocations
                .iter()
                .filter(|revocation| !revocation.is_settled),
        );
        for (key_index, Console { client, .. }) in self.consoles.iter().enumerate() {
            let own = unsettled
                .iter()
                .filter(|revocation| revocation.key_index == key_index);
            assert_eq!(
                Vec::from_iter(
                    load_changes(client)
                        .iter()
                        .flat_map(SignedChange::compute_digests)
                ),
                Vec::from_iter(own.map(|revocation| revocation.digest))
            );
            assert_eq!(client.load_pending_changes().len(), unsettled.len());
        }
        for revocation in self
            .revocations
            .iter()
            .filter(|revocation| revocation.is_withdrawn)
        {
            assert!(!self.is_committed(revocation.digest), "{revocation:?}");
        }
    }

    fn start_process(&self, key_index: usize) -> Client {
        Client::connect(ClientOptions {
            signing_key: create_operator_key(key_index),
            pending_directory: Some(self.directory.path().into()),
            ..self.cluster.options.clone()
        })
        .unwrap()
    }

    fn find_revocation_index(&self, change: &SignedChange) -> usize {
        let digest = change.compute_digests()[0];
        let mut revocations = self.revocations.iter();
        revocations
            .position(|revocation| revocation.digest == digest)
            .unwrap()
    }

    fn is_committed(&self, digest: DecisionDigest) -> bool {
        let state = self.cluster.lock_state();
        find_decision_record(&state.records, &digest)
            .unwrap()
            .is_some()
    }

    fn get_status(&self, robot_id: &str) -> RobotStatus {
        let state = self.cluster.lock_state();
        state
            .registry
            .get_robot(&robot_id.parse().unwrap())
            .unwrap()
            .status
    }
}

/// The key with index 0 is the mock cluster's first administrator.
fn create_operator_key(key_index: usize) -> SigningKey {
    create_key([1, 2][key_index])
}

async fn start_cluster(recovery_count: u64) -> MockCluster {
    let keys = TestCluster::new(recovery_count + 1);
    let cluster = MockCluster::with_keys(keys, RulesVersion::LATEST).await;
    for robot_id in ROBOT_IDS {
        cluster.enrol_robot(robot_id).await;
    }
    let command = Command::Configure {
        expected_version: cluster.lock_state().registry.get_configuration().version,
        change: ConfigurationChange::AddOperator(Operator {
            name: "eva".into(),
            public_key: create_operator_key(1).get_public_key().clone(),
            role: Role::Administrator,
            limits: Default::default(),
        }),
    };
    cluster.client.submit_command(command, "").await.unwrap();
    cluster
}

fn load_changes(client: &Client) -> Vec<SignedChange> {
    client
        .load_pending_changes()
        .into_iter()
        .flatten()
        .collect()
}
