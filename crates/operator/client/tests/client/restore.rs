//! Restoring a backup in a new cluster.

use std::collections::BTreeMap;

use qlease_client::archive::{ExportOptions, VerifiedArchive, verify_archive};
use qlease_client::inventory::{ActiveRobots, RestoreError};
use qlease_core::{Digest, RobotId, SiteId, WallTime};
use qlease_fixtures::{
    TestCluster, create_enrol_action, create_key, create_robot_command, create_site, create_zones,
};
use qlease_registry::RobotStatus::{Active, Revoked};
use qlease_registry::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mock_cluster::*;

/// What must be equal in both clusters: the status, the key, site, zone names and labels, and the
/// time and first word of the reason of each revocation in force.
type RobotState = (
    RobotStatus,
    Option<(Digest, SiteId, Vec<String>, Labels)>,
    Vec<(WallTime, String)>,
);

async fn start_target(seed: u64) -> MockCluster {
    MockCluster::with_keys(TestCluster::new(seed), RulesVersion::LATEST).await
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
) {
    let client = &target.client;
    client.restore_removals(backup, "").await.unwrap();
    let plan = client
        .plan_enrolment_restore(backup, active_robots)
        .await
        .unwrap();
    for changes in [plan.changes, plan.unconfirmed_changes] {
        client.change_robots(changes, "").await.unwrap();
    }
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

/// Reads the revocations as `robot reinstate` does, by code that a restore does not use.
async fn read_robot_states(cluster: &MockCluster) -> BTreeMap<RobotId, RobotState> {
    let client = &cluster.client;
    let sites = client.get_site_directory().await.unwrap();
    let mut robots = client.list_robots(&RobotFilter::default()).await.unwrap();
    robots.retain(|(_, record)| record.status != RobotStatus::Unenrolled);
    let revocations = client.get_revocations(&robots).await.unwrap();
    let state = cluster.lock_state();
    let states = robots
        .into_iter()
        .zip(revocations)
        .map(|((robot_id, record), revocations)| {
            let mut zone_names = sites.describe_robot(&robot_id, &record).zones;
            zone_names.sort();
            let enrolment = record.enrolment.map(|enrolment| {
                (
                    enrolment.key_hash,
                    enrolment.site_id,
                    zone_names,
                    enrolment.labels,
                )
            });
            let revocations = revocations.recorded.iter().map(|revocation| {
                let decision = find_log_entry(&state.records, revocation.sequence)
                    .unwrap()
                    .unwrap()
                    .signed
                    .decision;
                (
                    decision.created_at,
                    decision.reason.split(' ').next().unwrap().to_owned(),
                )
            });
            (robot_id, (record.status, enrolment, revocations.collect()))
        });
    states.collect()
}

#[tokio::test]
async fn any_history_gives_every_robot_the_same_record_after_a_backup_and_restore() {
    let mut revocation_count_max = 0;
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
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
            apply_command(&source, generate_site_command(&mut rng), "");
            let changes = (0..rng.random_range(1..6))
                .map(|_| generate_change(&mut rng, &source.lock_state().registry));
            apply_command(
                &source,
                Command::ChangeRobots(changes.collect()),
                &format!("reason-{index}"),
            );
        }
        let expected = read_robot_states(&source).await;
        revocation_count_max = expected
            .values()
            .map(|state| state.2.len())
            .fold(revocation_count_max, usize::max);

        // The second generation restores a backup of the first.
        let mut backup = create_backup(&source).await;
        for generation in 1..=2 {
            let target = start_target(generation + 1).await;
            apply_command(
                &target,
                Command::CreateSite(create_site("south", ["ramp"])),
                "",
            );
            // An interrupted restore, and its repetition.
            target.client.restore_removals(&backup, "").await.unwrap();
            restore_backup(&backup, &target, ActiveRobots::Active).await;
            assert_eq!(
                read_robot_states(&target).await,
                expected,
                "seed {seed}, generation {generation}"
            );
            let retired_keys = backup.registry.list_retired_robot_keys();
            backup = create_backup(&target).await;
            assert_eq!(
                backup.registry.list_retired_robot_keys(),
                retired_keys,
                "seed {seed}"
            );
        }
    }
    assert!(revocation_count_max > limits::RECORDED_REVOCATION_COUNT_MAX);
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
        let result = target.client.restore_removals(&backup, "").await;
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
