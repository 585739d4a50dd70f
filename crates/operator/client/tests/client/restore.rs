//! Restoring a backup in a new cluster.

mod repetition;

use std::collections::{BTreeMap, BTreeSet};

use qlease_client::Client;
use qlease_client::archive::{ExportOptions, VerifiedArchive, verify_archive};
use qlease_client::inventory::{
    ActiveRobots, Conflict, Omission, RestoreError, RestoreHistory, RestorePlan,
    copy_configuration, format_restore_reason,
};
use qlease_core::{Digest, RobotId, SiteId, Timing, WallTime, ZoneSet};
use qlease_fixtures::{
    TestCluster, create_enrol_action, create_key, create_robot_command, create_site, create_zones,
};
use qlease_registry::RobotStatus::{Active, Revoked};
use qlease_registry::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mock_cluster::*;

/// What must be equal for a robot in both clusters.
#[derive(Debug, PartialEq)]
struct RobotState {
    status: RobotStatus,
    enrolment: Option<(Digest, SiteId, ZoneSet, Labels)>,
    /// The time and the first word of the reason of each revocation in force.
    revocations: Vec<(WallTime, String)>,
    /// The site and the labels that `robot explain` finds for a retired robot.
    former_enrolment: (Option<String>, Option<Labels>),
}

/// What must be equal in both clusters.
#[derive(Debug, PartialEq)]
struct RestoredState {
    robots: BTreeMap<RobotId, RobotState>,
    retired_robot_keys: BTreeSet<Digest>,
    retired_replica_keys: BTreeSet<Digest>,
    /// Each definition, with whether the site is retired.
    sites: Vec<(SiteDefinition, bool)>,
    timing: Timing,
    approval_threshold: u8,
    operators: BTreeMap<Digest, Operator>,
    removed_operator_keys: BTreeSet<Digest>,
    gateway_keys: Vec<GatewayKey>,
    withdrawn_gateway_keys: BTreeSet<Digest>,
}

/// The fields of `Registry` that [`RestoredState`] covers.
const RESTORED_FIELDS: &str = "configuration sites robots used_robot_keys record_counts revocations gateway_keys retired_replica_keys";
/// The fields that describe one cluster's log or hosts, and those that `docs/backups.md` says start anew.
const UNRESTORED_FIELDS: &str = "genesis height log_head log_time operator_addition_count rules_version limit_usage join_tokens gateway_directory";

async fn start_target(seed: u64) -> MockCluster {
    MockCluster::with_keys(TestCluster::new(seed), RulesVersion::LATEST).await
}

/// Starts a cluster as `qlease init cluster --backup` creates it.
async fn start_target_from_backup(seed: u64, backup: &VerifiedArchive) -> MockCluster {
    let target = start_target(seed).await;
    let mut genesis = target.lock_state().registry.get_genesis().clone();
    copy_configuration(&backup.registry, &mut genesis);
    target.lock_state().registry = Registry::create(&genesis).unwrap().0;
    target
}

async fn create_backup(cluster: &MockCluster) -> VerifiedArchive {
    let directory = tempfile::tempdir().unwrap();
    let options = ExportOptions {
        output_file: directory.path().join("archive"),
        ..ExportOptions::default()
    };
    cluster
        .client
        .export_archive(&options, |_, _| ())
        .await
        .unwrap();
    verify_archive(&[options.output_file], &cluster.options.trust_bundle).unwrap()
}

async fn restore_backup(
    backup: &VerifiedArchive,
    target: &MockCluster,
    active_robots: ActiveRobots,
) -> RestorePlan {
    restore_with_client(backup, &target.client, active_robots)
        .await
        .1
}

async fn restore_with_client(
    backup: &VerifiedArchive,
    client: &Client,
    active_robots: ActiveRobots,
) -> (BTreeMap<RobotId, Conflict>, RestorePlan) {
    let history = &mut RestoreHistory::default();
    let conflicts = client.restore_removals(backup, history).await.unwrap();
    let plan = client
        .plan_enrolment_restore(backup, history, active_robots)
        .await
        .unwrap();
    let reason = format_restore_reason(backup);
    for acknowledgement in client
        .change_robots(plan.changes.clone(), &reason)
        .await
        .unwrap()
    {
        let outcomes = acknowledgement.record.outcomes;
        assert!(
            outcomes.iter().all(|outcome| outcome.is_applied()),
            "{outcomes:?}"
        );
    }
    client
        .restore_unconfirmed_robots(backup, &plan.unconfirmed_changes)
        .await
        .unwrap();
    (conflicts, plan)
}

/// Applies `command` without the network, and returns the outcomes unless it is refused.
fn apply_command(cluster: &MockCluster, command: Command, reason: &str) -> Vec<Outcome> {
    let signed = cluster.client.sign_decision(command, reason);
    let mut state = cluster.lock_state();
    state.apply_decision(&signed);
    let record = find_decision_record(&state.records, &signed.compute_digest()).unwrap();
    record.map_or_else(Vec::new, |record| record.outcomes)
}

fn change_configuration(cluster: &MockCluster, change: ConfigurationChange) -> Vec<Outcome> {
    let expected_version = cluster.lock_state().registry.get_configuration().version;
    apply_command(
        cluster,
        Command::Configure {
            expected_version,
            change,
        },
        "",
    )
}

fn generate_change(rng: &mut ChaCha8Rng, registry: &Registry) -> RobotChange {
    let index = rng.random_range(0..8);
    let robot_id: RobotId = format!("r{index}").parse().unwrap();
    let expected_version = registry
        .get_robot(&robot_id)
        .map_or(0, |record| record.version);
    let key_hash = Digest(rng.random());
    let site_id = SiteId::from_name(["north", "south"].choose(rng).unwrap());
    let zones = create_zones([&[0][..], &[1], &[0, 1], &[0, 2]].choose(rng).unwrap());
    let labels = format!("firmware={}", rng.random::<u8>()).parse().unwrap();
    let revocations = registry.get_revocations(&robot_id).recorded;
    let digest = revocations
        .choose(rng)
        .map_or(Digest::ZERO, |revocation| revocation.digest);
    // Two robots are never reinstated, so they exceed the number of recorded revocations.
    let action = match rng.random_range(0..if index < 2 { 16 } else { 21 }) {
        0..=3 => RobotAction::Enrol {
            expected_version,
            key_hash,
            site_id,
            zones,
            labels,
        },
        4..=9 => RobotAction::Revoke,
        10 => RobotAction::Block,
        11 => RobotAction::LiftRevocation {
            expected_version,
            digest,
        },
        12 => RobotAction::RotateKey {
            expected_version,
            key_hash,
        },
        13 => RobotAction::Move {
            expected_version,
            site_id,
            zones,
        },
        14 => RobotAction::SetLabels {
            expected_version,
            labels,
        },
        15 => RobotAction::RemoveZones { site_id, zones },
        16 if expected_version.is_multiple_of(2) => {
            RobotAction::RetireInactive { expected_version }
        }
        16 => RobotAction::Retire,
        17 => RobotAction::Release { expected_version },
        18 => RobotAction::Admit {
            expected_version,
            site_id,
            zones,
        },
        _ => RobotAction::Reinstate { expected_version },
    };
    RobotChange { robot_id, action }
}

/// A retirement succeeds only while the site is empty.
fn generate_site_command(rng: &mut ChaCha8Rng) -> Command {
    let site_id = SiteId::from_name("south");
    match rng.random_range(0..8) {
        0 => Command::RetireSite(site_id),
        1 => Command::AddZones {
            site_id,
            zone_names: vec![format!("zone-{}", rng.random::<u8>())],
        },
        _ => Command::CreateSite(create_site("south", ["bay", "ramp"])),
    }
}

/// Adds or removes an operator or a gateway key. Some of these changes are rejected.
fn change_random_key(rng: &mut ChaCha8Rng, cluster: &MockCluster) {
    let seed = rng.random_range(10..20);
    let public_key = create_key(seed).get_public_key().clone();
    let (name, fingerprint) = (format!("key-{seed}"), public_key.compute_fingerprint());
    let change_gateway_keys =
        |change| apply_command(cluster, Command::ChangeGatewayKeys(change), "");
    match rng.random_range(0..16) {
        0 | 1 => {
            let role = [Role::Viewer, Role::Administrator]
                .choose(rng)
                .unwrap()
                .clone();
            change_configuration(
                cluster,
                ConfigurationChange::AddOperator(Operator {
                    name,
                    public_key,
                    role,
                }),
            )
        }
        2 => change_configuration(cluster, ConfigurationChange::RemoveOperator(fingerprint)),
        3 | 4 => {
            let site = ["north", "south"].choose(rng).unwrap();
            change_gateway_keys(GatewayKeyChange::Add(vec![GatewayKey::new(
                site,
                &name,
                &public_key,
            )]))
        }
        5 => change_gateway_keys(GatewayKeyChange::Withdraw(vec![fingerprint])),
        _ => Vec::new(),
    };
}

fn apply_random_decisions(rng: &mut ChaCha8Rng, source: &MockCluster, index: i32) {
    apply_command(source, generate_site_command(rng), "");
    change_random_key(rng, source);
    let changes =
        (0..rng.random_range(1..6)).map(|_| generate_change(rng, &source.lock_state().registry));
    apply_command(
        source,
        Command::ChangeRobots(changes.collect()),
        &format!("reason-{index}"),
    );
    let replica_key = Digest::compute("replica key", &index);
    apply_command(source, Command::RetireReplicaKeys(vec![replica_key]), "");
}

async fn generate_cluster(rng: &mut ChaCha8Rng) -> MockCluster {
    let source = MockCluster::with_rules_version(RulesVersion::V1).await;
    apply_command(
        &source,
        Command::CreateSite(create_site("south", ["bay", "ramp"])),
        "",
    );
    let activation_index = rng.random_range(0..30);
    for index in 0..rng.random_range(10..90) {
        if index == activation_index {
            change_configuration(
                &source,
                ConfigurationChange::ActivateRules(RulesVersion::LATEST),
            );
        }
        apply_random_decisions(rng, &source, index);
    }
    if rng.random_ratio(1, 3) {
        let site_id = SiteId::from_name("south");
        let registry = source.lock_state().registry.clone();
        for (robot_id, record) in registry.iter_robots() {
            if record.get_site_id() == Some(site_id) {
                let command = create_robot_command(robot_id.as_str(), RobotAction::Retire);
                apply_command(&source, command, "closure");
            }
        }
        apply_command(&source, Command::RetireSite(site_id), "");
    }
    let threshold = rng.random_range(1..=2);
    change_configuration(
        &source,
        ConfigurationChange::SetApprovalThreshold(threshold),
    );
    source
}

/// Reads the robots as `robot reinstate` and `robot explain` do, by code that a restore does not use.
async fn read_robot_states(cluster: &MockCluster) -> BTreeMap<RobotId, RobotState> {
    let client = &cluster.client;
    let mut robots = client.list_robots(&RobotFilter::default()).await.unwrap();
    robots.retain(|(_, record)| record.status != RobotStatus::Unenrolled);
    let revocations = client.get_revocations(&robots).await.unwrap();
    let mut states = BTreeMap::new();
    for ((robot_id, record), revocations) in robots.into_iter().zip(revocations) {
        let mut former_enrolment = (None, None);
        if record.status == RobotStatus::Retired {
            let explanation = client.explain_robot(&robot_id).await.unwrap();
            former_enrolment = (explanation.former_site, explanation.former_labels);
        }
        let revocations = revocations.recorded.iter().map(|revocation| {
            let entry = find_log_entry(&cluster.lock_state().records, revocation.sequence);
            let decision = entry.unwrap().unwrap().signed.decision;
            (
                decision.created_at,
                decision.reason.split(' ').next().unwrap().to_owned(),
            )
        });
        let enrolment = record.enrolment.map(|enrolment| {
            let Enrolment {
                key_hash,
                site_id,
                zones,
                labels,
                grant_index: _,
                grant_version: _,
            } = enrolment;
            (key_hash, site_id, zones, labels)
        });
        let state = RobotState {
            status: record.status,
            enrolment,
            revocations: revocations.collect(),
            former_enrolment,
        };
        states.insert(robot_id, state);
    }
    states
}

async fn read_state(cluster: &MockCluster) -> RestoredState {
    let robots = read_robot_states(cluster).await;
    let registry = &cluster.lock_state().registry;
    let Configuration {
        trust_bundle,
        approval_threshold,
        operators,
        removed_operator_keys,
        version: _,
        next_attestation_keys: _,
    } = registry.get_configuration().clone();
    let sites = registry.iter_sites();
    RestoredState {
        robots,
        // A restore's closing decision can name this hash, which no key has.
        retired_robot_keys: &registry.list_retired_robot_keys() - &[Digest::ZERO].into(),
        retired_replica_keys: registry.get_retired_replica_keys().clone(),
        sites: sites
            .map(|site| (site.get_definition().clone(), site.is_retired()))
            .collect(),
        timing: trust_bundle.timing,
        approval_threshold,
        operators,
        removed_operator_keys,
        gateway_keys: registry.gateway_keys().iter_keys().cloned().collect(),
        withdrawn_gateway_keys: registry.gateway_keys().get_withdrawn_keys().clone(),
    }
}

#[tokio::test]
async fn each_field_of_the_registry_is_restored_or_known_not_to_be() {
    let text = format!("{:#?}", MockCluster::start().await.lock_state().registry);
    let actual = text.lines().filter_map(|line| {
        let (name, _) = line.strip_prefix("    ")?.split_once(':')?;
        (!name.starts_with(' ')).then_some(name)
    });
    let expected = RESTORED_FIELDS
        .split(' ')
        .chain(UNRESTORED_FIELDS.split(' '));
    assert_eq!(BTreeSet::from_iter(actual), BTreeSet::from_iter(expected));
}

#[tokio::test]
async fn a_restore_of_any_history_reproduces_the_whole_state_or_is_refused() {
    let (mut states, mut result_names) = (Vec::new(), BTreeSet::new());
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let source = generate_cluster(&mut rng).await;
        let expected = read_state(&source).await;

        // The second generation restores a backup of the first.
        let mut backup = create_backup(&source).await;
        for generation in 1..=2 {
            let target = start_target_from_backup(generation + 1, &backup).await;
            // An interrupted restore, and its repetition.
            target
                .client
                .restore_removals(&backup, &mut RestoreHistory::default())
                .await
                .unwrap();
            restore_backup(&backup, &target, ActiveRobots::Active).await;
            assert_eq!(
                read_state(&target).await,
                expected,
                "seed {seed}, generation {generation}"
            );
            backup = create_backup(&target).await;
        }

        // An operator creates this cluster without the backup, and adds operators and gateway keys later.
        let target = start_target(4).await;
        let zone_names = *[["bay", "ramp"], ["ramp", "bay"]].choose(&mut rng).unwrap();
        apply_command(
            &target,
            Command::CreateSite(create_site("south", zone_names)),
            "",
        );
        let head = target.lock_state().registry.log_head();
        let is_reproducible = zone_names[0] == "bay" && expected.approval_threshold == 1;
        let result = target
            .client
            .restore_removals(&backup, &mut RestoreHistory::default())
            .await;
        assert_eq!(result.is_ok(), is_reproducible, "seed {seed}: {result:?}");
        result_names.insert(match result {
            Ok(_) => "restored",
            Err(RestoreError::LowerThreshold {
                expected: 2,
                actual: 1,
            }) if expected.approval_threshold == 2 => "threshold",
            Err(RestoreError::ReorderedZones { site, .. })
                if site == "south" && zone_names[0] == "ramp" =>
            {
                "zones"
            }
            Err(error) => panic!("seed {seed}: {error}"),
        });
        if is_reproducible {
            restore_backup(&backup, &target, ActiveRobots::Active).await;
            let actual = RestoredState {
                operators: expected.operators.clone(),
                gateway_keys: expected.gateway_keys.clone(),
                ..read_state(&target).await
            };
            assert_eq!(actual, expected, "seed {seed}");
        } else {
            assert_eq!(target.lock_state().registry.log_head(), head);
        }
        states.push(expected);
    }
    let robots = Vec::from_iter(states.iter().flat_map(|state| state.robots.values()));
    assert!(
        robots
            .iter()
            .any(|robot| robot.revocations.len() > limits::RECORDED_REVOCATION_COUNT_MAX)
    );
    assert!(
        robots
            .iter()
            .any(|robot| robot.former_enrolment.1.is_some())
    );
    assert_eq!(result_names, ["restored", "threshold", "zones"].into());
    assert!(
        states
            .iter()
            .any(|state| !state.retired_replica_keys.is_empty())
    );
    assert!(states.iter().any(|state| state.approval_threshold > 1));
    assert!(
        states
            .iter()
            .flat_map(|state| &state.sites)
            .any(|(_, is_retired)| *is_retired)
    );
}

/// Asserts that no removal of `expected` is missing, and returns the robots that the restore must name.
fn compare_robots(
    actual: &RestoredState,
    expected: &RestoredState,
    conflicts: &BTreeMap<RobotId, Conflict>,
    seed: u64,
) -> Vec<Omission> {
    let mut omissions = Vec::new();
    for robot_id in BTreeSet::from_iter(actual.robots.keys().chain(expected.robots.keys())) {
        let (robot, expected_robot) = (&actual.robots[robot_id], expected.robots.get(robot_id));
        let context = format!("seed {seed}, {robot_id}: {robot:?}, expected {expected_robot:?}");
        if let Some((key_hash, site_id, zones, _)) = &robot.enrolment {
            assert!(!expected.retired_robot_keys.contains(key_hash), "{context}");
            if robot.status == Active {
                let granted = expected_robot.unwrap().enrolment.as_ref().unwrap();
                assert!(
                    *site_id == granted.1 && zones.iter().all(|id| granted.2.contains(id)),
                    "{context}"
                );
                assert!(!conflicts.contains_key(robot_id), "{context}");
            }
        }
        if expected_robot.is_none_or(|other| {
            (other.status, &other.enrolment) != (robot.status, &robot.enrolment)
        }) {
            omissions.push(Omission::Robot(robot_id.clone()));
        }
        // A revocation that the longer backup has lifted stays in force, but none may be missing.
        if robot.status != RobotStatus::Retired
            && let Some(other) = expected_robot
        {
            assert!(
                other
                    .revocations
                    .iter()
                    .all(|revocation| robot.revocations.contains(revocation)),
                "{context}"
            );
            assert!(
                robot.status != Active || other.status == Active,
                "{context}"
            );
        }
    }
    omissions
}

#[tokio::test]
async fn a_longer_backup_after_a_shorter_one_is_reproduced_or_refused_or_each_difference_is_named()
{
    let mut case_names = BTreeSet::new();
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let source = generate_cluster(&mut rng).await;
        let shorter = create_backup(&source).await;
        let target = start_target_from_backup(2, &shorter).await;
        restore_backup(&shorter, &target, ActiveRobots::Active).await;
        for index in 100..rng.random_range(101..125) {
            apply_random_decisions(&mut rng, &source, index);
        }
        let (longer, expected) = (create_backup(&source).await, read_state(&source).await);

        let before = read_state(&target).await;
        let removed = before
            .operators
            .iter()
            .filter(|(key, _)| expected.removed_operator_keys.contains(key));
        let removed_names = Vec::from_iter(removed.map(|(_, operator)| operator.name.clone()));
        if !removed_names.is_empty() {
            let result = target
                .client
                .restore_removals(&longer, &mut RestoreHistory::default())
                .await;
            assert!(
                matches!(&result, Err(RestoreError::RemovedOperators(names)) if *names == removed_names),
                "seed {seed}: {result:?}"
            );
            assert_eq!(read_state(&target).await, before, "seed {seed}");
            case_names.insert("refusal");
            continue;
        }
        let (conflicts, plan) =
            restore_with_client(&longer, &target.client, ActiveRobots::Active).await;
        let mut actual = read_state(&target).await;

        let mut omissions = Vec::new();
        for (fingerprint, operator) in &expected.operators {
            if actual
                .operators
                .insert(*fingerprint, operator.clone())
                .is_none()
            {
                omissions.push(Omission::Operator(operator.name.clone()));
                case_names.insert("operator");
            }
        }
        for key in &expected.gateway_keys {
            if !actual.gateway_keys.contains(key) {
                omissions.push(Omission::GatewayKey(key.name.clone()));
                case_names.insert("gateway key");
            }
        }
        assert!(
            actual
                .gateway_keys
                .iter()
                .all(|key| expected.gateway_keys.contains(key)),
            "seed {seed}"
        );
        let robot_omissions = compare_robots(&actual, &expected, &conflicts, seed);
        case_names.extend(robot_omissions.first().map(|_| "robot"));
        case_names.extend(conflicts.keys().next().map(|_| "conflict"));
        omissions.extend(robot_omissions);
        assert_eq!(plan.omissions, omissions, "seed {seed}");
        if actual.robots == expected.robots {
            case_names.insert("equal robots");
        }
        let actual = RestoredState {
            robots: BTreeMap::new(),
            gateway_keys: Vec::new(),
            ..actual
        };
        let expected = RestoredState {
            robots: BTreeMap::new(),
            gateway_keys: Vec::new(),
            ..expected
        };
        assert_eq!(actual, expected, "seed {seed}");
    }
    assert_eq!(
        case_names,
        [
            "conflict",
            "equal robots",
            "gateway key",
            "operator",
            "refusal",
            "robot"
        ]
        .into()
    );
}

#[tokio::test]
async fn a_retired_or_revoked_key_is_revoked_under_any_id() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    for id in ["retired", "revoked"] {
        source.enrol_robot(id).await;
        let action =
            create_enrol_action(hash_key(id), SiteId::from_name("north"), create_zones(&[0]));
        apply_command(
            &target,
            create_robot_command(&format!("{id}-copy"), action),
            "",
        );
    }
    target.enrol_robot("unrelated").await;
    apply_command(
        &source,
        create_robot_command("retired", RobotAction::Retire),
        "",
    );
    source.revoke_robot("revoked").await;

    let backup = create_backup(&source).await;
    let (conflicts, _) = restore_with_client(&backup, &target.client, ActiveRobots::Active).await;
    assert_eq!(
        Vec::from_iter(conflicts.keys().map(RobotId::as_str)),
        ["retired-copy", "revoked-copy"]
    );
    let registry = &target.lock_state().registry;
    assert_eq!(
        Vec::from_iter(registry.iter_robots().map(|(_, record)| record.status)),
        [
            RobotStatus::Retired,
            RobotStatus::Retired,
            Revoked,
            Revoked,
            Active
        ]
    );
}

#[tokio::test]
async fn retired_replica_keys_are_named_before_rules_version_4() {
    let source = MockCluster::with_rules_version(RulesVersion::V4).await;
    apply_command(
        &source,
        Command::RetireReplicaKeys(vec![Digest([1; 32])]),
        "",
    );
    let target = MockCluster::with_keys(TestCluster::new(2), RulesVersion::V3).await;
    let plan = restore_backup(&create_backup(&source).await, &target, ActiveRobots::Active).await;
    assert_eq!(plan.omissions, [Omission::RetiredReplicaKeys]);
}

#[tokio::test]
async fn a_repeated_restore_lists_each_unconfirmed_robot_and_adds_to_the_same_change() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    for id in ["a", "b", "c", "d"] {
        source.enrol_robot(id).await;
    }
    let (backup, client) = (create_backup(&source).await, &target.client);
    client
        .restore_removals(&backup, &mut RestoreHistory::default())
        .await
        .unwrap();
    let plan = client
        .plan_enrolment_restore(
            &backup,
            &mut RestoreHistory::default(),
            ActiveRobots::Revoked,
        )
        .await
        .unwrap();
    // The interruption omits the two changes of the last robot.
    client
        .restore_unconfirmed_robots(&backup, &plan.unconfirmed_changes[..6])
        .await
        .unwrap();
    let reinstatement = RobotAction::Reinstate {
        expected_version: 2,
    };
    apply_command(&target, create_robot_command("a", reinstatement), "");
    target.revoke_robot("b").await;

    let plan = restore_backup(&backup, &target, ActiveRobots::Revoked).await;
    assert_eq!(
        Vec::from_iter(plan.unconfirmed_ids.iter().map(RobotId::as_str)),
        ["c", "d"]
    );
    let states = read_robot_states(&target).await;
    assert_eq!(
        states[&plan.unconfirmed_ids[0]].revocations,
        states[&plan.unconfirmed_ids[1]].revocations
    );
}

#[tokio::test]
async fn a_restore_activates_a_robot_only_on_request_and_never_a_revoked_one() {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    source.enrol_robot("b").await;
    source.revoke_robot("b").await;
    let backup = create_backup(&source).await;
    for (active_robots, enrolment, expected) in [
        (ActiveRobots::Revoked, None, [Revoked, Revoked]),
        (ActiveRobots::Active, None, [Active, Revoked]),
        (ActiveRobots::Active, Some(("b", 0)), [Active, Revoked]),
        (ActiveRobots::Active, Some(("a", 0)), [Active, Revoked]),
        (ActiveRobots::Active, Some(("a", 1)), [Revoked, Revoked]),
    ] {
        let target = start_target(2).await;
        if let Some((id, zone_index)) = enrolment {
            let action = create_enrol_action(
                hash_key(id),
                SiteId::from_name("north"),
                create_zones(&[zone_index]),
            );
            apply_command(&target, create_robot_command(id, action), "");
        }
        restore_backup(&backup, &target, active_robots).await;

        let registry = &target.lock_state().registry;
        assert_eq!(
            Vec::from_iter(registry.iter_robots().map(|(_, record)| record.status)),
            expected
        );
        // No header may ever have held a grant of a robot that is restored as revoked.
        let site_version = registry.iter_sites().next().unwrap().get_header().version;
        assert_eq!(site_version.0 == 0, active_robots == ActiveRobots::Revoked);
    }
}

#[tokio::test]
async fn r5_a_key_that_was_replaced_before_the_backup_stays_unusable() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    let create_rotation = |id, key_name| {
        create_robot_command(
            id,
            RobotAction::RotateKey {
                expected_version: 1,
                key_hash: hash_key(key_name),
            },
        )
    };
    source.enrol_robot("a").await;
    apply_command(&source, create_rotation("a", "new"), "");
    restore_backup(&create_backup(&source).await, &target, ActiveRobots::Active).await;
    assert_eq!(
        target.lock_state().registry.list_retired_robot_keys(),
        [hash_key("a")].into()
    );
    target.enrol_robot("b").await;
    assert_eq!(
        apply_command(&target, create_rotation("b", "a"), ""),
        [Outcome::Rejected(EntryError::RobotKeyInUse)]
    );
}

#[tokio::test]
async fn removed_operators_roles_and_gateway_keys_do_not_return() {
    let create_addition = |seed, role| {
        ConfigurationChange::AddOperator(Operator {
            name: format!("operator-{seed}"),
            public_key: create_key(seed).get_public_key().clone(),
            role,
        })
    };
    let create_removal = |seed| {
        ConfigurationChange::RemoveOperator(create_key(seed).get_public_key().compute_fingerprint())
    };
    let gateway_keys =
        [20, 21].map(|seed| GatewayKey::new("north", "gateway", create_key(seed).get_public_key()));
    let add_gateway_keys = |cluster, keys: &[GatewayKey]| {
        apply_command(
            cluster,
            Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys.into())),
            "",
        )
    };
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    for seed in [10, 11] {
        change_configuration(&source, create_addition(seed, Role::Administrator));
        change_configuration(&source, create_removal(seed));
    }
    change_configuration(&source, create_addition(12, Role::Viewer));
    add_gateway_keys(&source, &gateway_keys);
    let withdrawal =
        GatewayKeyChange::Withdraw(gateway_keys.iter().map(|key| key.fingerprint).collect());
    apply_command(&source, Command::ChangeGatewayKeys(withdrawal), "");
    let backup = create_backup(&source).await;

    add_gateway_keys(&target, &gateway_keys[..1]);
    for seed in [10, 12] {
        change_configuration(&target, create_addition(seed, Role::Administrator));
        let head = target.lock_state().registry.log_head();
        let result = target
            .client
            .restore_removals(&backup, &mut RestoreHistory::default())
            .await;
        assert!(
            matches!(result, Err(RestoreError::RemovedOperators(names)) if names == [format!("operator-{seed}")])
        );
        assert_eq!(target.lock_state().registry.log_head(), head);
        let retirement = Command::RetireAccessKeys {
            operator_keys: vec![create_key(seed).get_public_key().compute_fingerprint()],
            gateway_keys: Vec::new(),
        };
        assert_eq!(
            apply_command(&target, retirement, ""),
            [Outcome::Rejected(EntryError::OperatorExists)]
        );
        change_configuration(&target, create_removal(seed));
    }
    restore_backup(&backup, &target, ActiveRobots::Active).await;
    assert_eq!(
        change_configuration(&target, create_addition(11, Role::Viewer)),
        [Outcome::Rejected(EntryError::OperatorKeyRemoved)]
    );
    for key in gateway_keys.clone() {
        assert!(
            !target
                .lock_state()
                .registry
                .gateway_keys()
                .contains_key(&key.fingerprint)
        );
        assert_eq!(
            add_gateway_keys(&target, &[key]),
            [Outcome::Rejected(EntryError::GatewayKeyInUse)]
        );
    }
}

#[tokio::test]
async fn a_cluster_with_the_key_of_a_replaced_replica_is_refused() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    source.enrol_robot("a").await;
    let mut backup = create_backup(&source).await;
    let replica_id = qlease_core::ReplicaId(3);
    for seed in [2, 3] {
        assert!(target.client.check_restore(&backup).await.is_ok());
        let keys = TestCluster::new(seed).bundle.replicas.swap_remove(5);
        let mut entry = backup.last_entry.clone();
        entry.signed.decision.command = Command::Configure {
            expected_version: 0,
            change: ConfigurationChange::ReplaceReplica { replica_id, keys },
        };
        backup.removals.add_entry(&entry);
    }
    let result = target.client.check_restore(&backup).await;
    assert!(matches!(result, Err(RestoreError::ReplacedReplica(id)) if id.0 == 5));
}
