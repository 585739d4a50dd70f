//! Restores that follow an earlier restore and the decisions of the new cluster's operators.

use qlease_client::ClientOptions;

use super::*;

fn apply_changes(cluster: &MockCluster, client: &Client, changes: Vec<RobotChange>, reason: &str) {
    for signed in client.sign_robot_changes(changes, reason) {
        cluster.lock_state().apply_decision(&signed);
    }
}

fn create_changes(
    robot_id: &RobotId,
    actions: impl IntoIterator<Item = RobotAction>,
) -> Vec<RobotChange> {
    Vec::from_iter(actions.into_iter().map(|action| RobotChange {
        robot_id: robot_id.clone(),
        action,
    }))
}

/// Applies the decisions that release 0.3.0 makes for `backup`.
fn restore_as_release_0_3(backup: &VerifiedArchive, target: &MockCluster) {
    let retired_keys = Vec::from_iter(backup.registry.list_retired_robot_keys());
    let reason = format!(
        "restored from cluster {} at log sequence {} (2027-01-01T00:00:00.000Z)",
        backup.registry.get_trust_bundle().cluster,
        backup.registry.log_head().sequence
    );
    apply_command(target, Command::RetireRobotKeys(retired_keys), &reason);
    let command = Command::RetireAccessKeys {
        operator_keys: Vec::from_iter(
            backup
                .registry
                .get_configuration()
                .removed_operator_keys
                .clone(),
        ),
        gateway_keys: Vec::from_iter(backup.registry.gateway_keys().get_withdrawn_keys().clone()),
    };
    apply_command(target, command, &reason);
    for (robot_id, removals) in backup.removals.iter_robots() {
        for removal in removals {
            let retirement = removal.is_retirement.then_some(RobotAction::Retire);
            let changes =
                create_changes(robot_id, [RobotAction::Block].into_iter().chain(retirement));
            let mut reason = format!(
                "{} [restored; decided by {}]",
                removal.reason, removal.author
            );
            reason.truncate(limits::REASON_SIZE_MAX);
            let signed = target
                .client
                .sign_decision(Command::ChangeRobots(changes), &reason);
            let decision = Decision {
                request_id: removal.digest.0[..16].try_into().unwrap(),
                created_at: removal.created_at,
                ..signed.decision
            };
            target
                .lock_state()
                .apply_decision(&decision.sign(&create_key(1)));
        }
    }
    for (robot_id, record) in backup.registry.iter_robots() {
        let Some(Enrolment {
            key_hash,
            site_id,
            zones,
            labels,
            ..
        }) = record.enrolment.clone()
        else {
            continue;
        };
        let action = match get_record(&target.lock_state().registry, robot_id).version {
            0 => RobotAction::Enrol {
                expected_version: 0,
                key_hash,
                site_id,
                zones,
                labels,
            },
            expected_version => RobotAction::EnrolRevoked {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            },
        };
        apply_changes(
            target,
            &target.client,
            create_changes(robot_id, [action]),
            &reason,
        );
    }
}

fn get_record(registry: &Registry, robot_id: &RobotId) -> RobotRecord {
    registry.get_robot(robot_id).cloned().unwrap_or_default()
}

fn get_key(record: &RobotRecord) -> Option<Digest> {
    Some(record.enrolment.as_ref()?.key_hash)
}

fn is_south_retired(registry: &Registry) -> bool {
    (registry.iter_sites()).any(|site| site.get_definition().name == "south" && site.is_retired())
}

/// Returns the cluster, and the client of a second administrator.
async fn start_with_two_administrators(backup: &VerifiedArchive) -> (MockCluster, Client) {
    let (target, signing_key) = (start_target_from_backup(2, backup).await, create_key(50));
    let mut genesis = target.lock_state().registry.get_genesis().clone();
    genesis.operators.push(Operator {
        name: "second".into(),
        public_key: signing_key.get_public_key().clone(),
        role: Role::Administrator,
    });
    target.lock_state().registry = Registry::create(&genesis).unwrap().0;
    let options = ClientOptions {
        signing_key,
        ..target.options.clone()
    };
    (target, Client::connect(options).unwrap())
}

fn apply_operator_decisions(rng: &mut ChaCha8Rng, cluster: &MockCluster, clients: &[&Client]) {
    let site_id = SiteId::from_name("south");
    for _ in 0..rng.random_range(1..30) {
        let registry = cluster.lock_state().registry.clone();
        let RobotChange { robot_id, action } = generate_change(rng, &registry);
        let version = get_record(&registry, &robot_id).version;
        let replacement = [
            RobotAction::Retire,
            RobotAction::Release {
                expected_version: version + 1,
            },
            RobotAction::Enrol {
                expected_version: version + 2,
                key_hash: Digest(rng.random()),
                site_id: SiteId::from_name("north"),
                zones: create_zones(&[0]),
                labels: Labels::default(),
            },
        ];
        let actions = match rng.random_range(0..12) {
            0 => replacement[..rng.random_range(2..=3)].to_vec(),
            1 | 2 => vec![RobotAction::Reinstate {
                expected_version: version,
            }],
            _ => vec![action],
        };
        let reason = "x x.".repeat(*[1, limits::REASON_SIZE_MAX / 4].choose(rng).unwrap());
        let changes = create_changes(&robot_id, actions);
        apply_changes(cluster, clients.choose(rng).unwrap(), changes, &reason);
    }
    if rng.random_ratio(1, 3) {
        let registry = cluster.lock_state().registry.clone();
        for (robot_id, record) in registry.iter_robots() {
            if record.get_site_id() == Some(site_id) {
                let action = RobotAction::Move {
                    expected_version: record.version,
                    site_id: SiteId::from_name("north"),
                    zones: create_zones(&[0, 1]),
                };
                apply_command(cluster, create_robot_command(robot_id.as_str(), action), "");
            }
        }
        apply_command(cluster, Command::RetireSite(site_id), "");
    } else {
        apply_command(
            cluster,
            Command::CreateSite(create_site("south", ["bay", "ramp"])),
            "",
        );
    }
}

/// Returns the applied actions of `robot_id` after the log sequence `start_sequence`.
fn list_actions(
    cluster: &MockCluster,
    robot_id: &RobotId,
    start_sequence: u64,
) -> Vec<RobotAction> {
    let (state, mut actions) = (cluster.lock_state(), Vec::new());
    for sequence in start_sequence + 1..=state.registry.log_head().sequence {
        let entry = find_log_entry(&state.records, sequence).unwrap().unwrap();
        let changes = entry.signed.decision.command.get_robot_changes().iter();
        for (change, outcome) in changes.zip(&entry.record.outcomes) {
            if change.robot_id == *robot_id && outcome.is_applied() {
                actions.push(change.action.clone());
            }
        }
    }
    actions
}

async fn check_repetition(
    backup: &VerifiedArchive,
    target: &MockCluster,
    client: &Client,
    seed: u64,
) {
    let mut expected = RestoredState {
        // Release 0.3.0 does not restore them.
        retired_replica_keys: backup.registry.get_retired_replica_keys().clone(),
        ..read_state(target).await
    };
    let before = target.lock_state().registry.clone();
    restore_with_client(backup, client, ActiveRobots::Active).await;
    let mut actual = read_state(target).await;
    // The earlier restore has skipped a robot whose site was retired at that time.
    for (robot_id, record) in backup.registry.iter_robots() {
        if record.get_site_id() == Some(SiteId::from_name("south")) {
            if before.get_robot(robot_id).is_none() {
                actual.robots.remove(robot_id);
            } else if let Some(RobotState {
                status: Revoked,
                enrolment: enrolment @ None,
                ..
            }) = expected.robots.get_mut(robot_id)
            {
                enrolment.clone_from(&actual.robots[robot_id].enrolment);
            }
        }
    }
    assert_eq!(actual, expected, "seed {seed}");
}

/// Restores the whole log of `source`, of which `target` has restored `restored_sequence` entries.
async fn check_longer_restore(
    source: &MockCluster,
    restored_sequence: u64,
    target: &MockCluster,
    client: &Client,
    seed: u64,
) -> Vec<Conflict> {
    let (longer, before) = (
        create_backup(source).await,
        target.lock_state().registry.clone(),
    );
    let (conflicts, plan) = restore_with_client(&longer, client, ActiveRobots::Active).await;
    let after = target.lock_state().registry.clone();
    let retired_keys = longer.registry.list_retired_robot_keys();
    let placeholder_keys = BTreeSet::from([Digest::ZERO]);
    assert_eq!(
        &after.list_retired_robot_keys() | &placeholder_keys,
        &(&before.list_retired_robot_keys() | &retired_keys) | &placeholder_keys,
        "seed {seed}"
    );
    let robots = after.iter_robots().chain(longer.registry.iter_robots());
    for robot_id in BTreeSet::from_iter(robots.map(|(robot_id, _)| robot_id)) {
        let [previous, actual, backup] =
            [&before, &after, &longer.registry].map(|registry| get_record(registry, robot_id));
        let conflict = conflicts.get(robot_id);
        let new_actions = list_actions(source, robot_id, restored_sequence);
        let context = format!(
            "seed {seed}, {robot_id}: {previous:?} became {actual:?} after {new_actions:?}; {conflict:?}"
        );
        let has_retired_key = get_key(&previous).is_some_and(|key| retired_keys.contains(&key));
        let is_released = (list_actions(target, robot_id, 0).iter())
            .any(|action| matches!(action, RobotAction::Release { .. }));
        let has_new_removal = new_actions.iter().any(|action| {
            action.get_expected_version().is_none()
                || matches!(
                    action,
                    RobotAction::Move { .. } | RobotAction::RetireInactive { .. }
                )
        });
        if is_released
            || new_actions.is_empty()
            || previous.enrolment.is_some() && !has_new_removal && !has_retired_key
        {
            assert_eq!(actual, previous, "{context}");
        }
        if previous.version > 0 && actual != previous {
            assert_ne!(actual.status, Active, "{context}");
        }
        if previous.enrolment.is_some() && !has_retired_key {
            assert_eq!(get_key(&actual), get_key(&previous), "{context}");
        }
        let removals = longer.removals.get_removals(robot_id);
        if removals
            .iter()
            .any(|removal| removal.sequence > restored_sequence)
        {
            if is_released {
                assert_eq!(conflict, Some(&Conflict::RemovalSkipped), "{context}");
            } else if previous.status == RobotStatus::Retired
                && get_key(&backup)
                    .is_some_and(|key| !before.list_retired_robot_keys().contains(&key))
            {
                assert_eq!(conflict, Some(&Conflict::KeyRevocationSkipped), "{context}");
                assert_eq!(actual, previous, "{context}");
            } else {
                assert!(
                    actual.version > previous.version && actual.status != Active,
                    "{context}"
                );
            }
        }
        let mut actual = actual;
        if plan.unconfirmed_ids.contains(robot_id) {
            // The list of unconfirmed robots names this difference.
            actual.status = Active;
        }
        let [actual, backup] = [actual, backup].map(|record| {
            let enrolment = record.enrolment;
            (
                record.status,
                enrolment.map(|value| (value.key_hash, value.site_id, value.zones, value.labels)),
            )
        });
        let is_named = plan.omissions.contains(&Omission::Robot(robot_id.clone()));
        assert_eq!(
            is_named,
            actual != backup && longer.registry.get_robot(robot_id).is_some(),
            "{context}"
        );
    }
    assert_eq!(
        plan.omissions.contains(&Omission::Site("south".into())),
        is_south_retired(&after) != is_south_retired(&longer.registry),
        "seed {seed}"
    );
    let history = &mut RestoreHistory::default();
    let repetition = client.plan_removal_restore(&longer, history).await.unwrap();
    for (robot_id, conflict) in conflicts.iter().filter(|(_, value)| value.is_unresolved()) {
        assert_eq!(
            repetition.conflicts.get(robot_id),
            Some(conflict),
            "seed {seed}, {robot_id}"
        );
    }
    conflicts.into_values().collect()
}

#[tokio::test]
async fn a_later_restore_applies_only_new_removals_and_keeps_all_other_decisions() {
    let mut conflict_names = BTreeSet::new();
    // In the last two, a removal from a site or zone has no effect at the longer backup's first restore.
    for seed in (0..40).chain([83, 499]) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let source = generate_cluster(rng).await;
        let shorter = create_backup(&source).await;
        let (target, second_client) = start_with_two_administrators(&shorter).await;
        let clients = [&target.client, &second_client];
        match seed % 3 {
            0 => restore_as_release_0_3(&shorter, &target),
            1 => drop(restore_backup(&shorter, &target, ActiveRobots::Revoked).await),
            _ => drop(restore_backup(&shorter, &target, ActiveRobots::Active).await),
        }
        if is_south_retired(&shorter.registry) {
            // Release 0.3.0 does not create a retired site.
            apply_command(&target, Command::RetireSite(SiteId::from_name("south")), "");
        }
        apply_operator_decisions(rng, &target, &clients);
        check_repetition(&shorter, &target, clients.choose(rng).unwrap(), seed).await;

        apply_operator_decisions(rng, &source, &[&source.client]);
        let (sequence, client) = (
            shorter.registry.log_head().sequence,
            clients.choose(rng).unwrap(),
        );
        let conflicts = check_longer_restore(&source, sequence, &target, client, seed).await;
        conflict_names.extend(conflicts.iter().map(|conflict| format!("{conflict:?}")));

        apply_operator_decisions(rng, &target, &clients);
        let longer = create_backup(&source).await;
        check_repetition(&longer, &target, clients.choose(rng).unwrap(), seed).await;
    }
    assert_eq!(
        Vec::from_iter(conflict_names),
        [
            "KeyReplaced",
            "KeyRevocationSkipped",
            "RemovalSkipped",
            "Retired",
            "RetirementSkipped",
            "Revoked"
        ]
    );
}

#[tokio::test]
async fn a_backup_of_a_second_cluster_is_refused_only_if_it_can_be_a_predecessor() {
    let (first, second) = (MockCluster::start().await, start_target(2).await);
    first.enrol_robot("a").await;
    let first_backup = create_backup(&first).await;
    restore_backup(&first_backup, &second, ActiveRobots::Active).await;
    second.revoke_robot("a").await;
    let unrelated = start_target(3).await;
    unrelated.enrol_robot("b").await;

    let target = start_target(4).await;
    for source in [&first, &second] {
        restore_backup(&create_backup(source).await, &target, ActiveRobots::Active).await;
    }
    let history = &mut RestoreHistory::default();
    let result = target.client.restore_removals(&first_backup, history).await;
    assert!(matches!(result, Err(RestoreError::OtherSourceCluster(_))));
    restore_backup(
        &create_backup(&unrelated).await,
        &target,
        ActiveRobots::Active,
    )
    .await;
    let statuses =
        ["a", "b"].map(|id| get_record(&target.lock_state().registry, &id.parse().unwrap()).status);
    assert_eq!(statuses, [Revoked, Active]);
}

#[tokio::test]
async fn a_shorter_backup_is_refused_after_a_longer_one() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    source.enrol_robot("a").await;
    let shorter = create_backup(&source).await;
    source.enrol_robot("b").await;
    restore_backup(&create_backup(&source).await, &target, ActiveRobots::Active).await;
    let result = target
        .client
        .restore_removals(&shorter, &mut RestoreHistory::default())
        .await;
    assert!(matches!(
        result,
        Err(RestoreError::ShorterBackup {
            expected_min: 2,
            actual: 1
        })
    ));
}

#[tokio::test]
async fn a_site_operator_cannot_suppress_a_revocation_by_imitating_a_restore() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    source.enrol_robot("a").await;
    source.revoke_robot("a").await;
    let (backup, signing_key, site_id) = (
        create_backup(&source).await,
        create_key(50),
        SiteId::from_name("north"),
    );
    let operator = Operator {
        name: "local".into(),
        public_key: signing_key.get_public_key().clone(),
        role: Role::SiteOperator([site_id].into()),
    };
    change_configuration(&target, ConfigurationChange::AddOperator(operator));
    let client = Client::connect(ClientOptions {
        signing_key,
        ..target.options.clone()
    })
    .unwrap();
    let robot_id = "a".parse().unwrap();
    let action = create_enrol_action(hash_key("a"), site_id, create_zones(&[0]));
    apply_changes(
        &target,
        &client,
        create_changes(&robot_id, [action]),
        &format_restore_reason(&backup),
    );
    let get_status = || get_record(&target.lock_state().registry, &robot_id).status;
    assert_eq!(get_status(), Active);
    restore_backup(&backup, &target, ActiveRobots::Active).await;
    assert_eq!(get_status(), Revoked);
}

/// Applies to robot `a` the action that `create_action` returns for its current version.
fn apply_action(cluster: &MockCluster, create_action: impl FnOnce(u64) -> RobotAction) {
    let version = get_record(&cluster.lock_state().registry, &"a".parse().unwrap()).version;
    let command = create_robot_command("a", create_action(version));
    assert!(apply_command(cluster, command, "")[0].is_applied());
}

fn rotate_key(cluster: &MockCluster, key_name: &str) {
    apply_action(cluster, |expected_version| RobotAction::RotateKey {
        expected_version,
        key_hash: hash_key(key_name),
    });
}

async fn restore_and_list_conflicts(source: &MockCluster, target: &MockCluster) -> Vec<Conflict> {
    let backup = create_backup(source).await;
    let (conflicts, _) = restore_with_client(&backup, &target.client, ActiveRobots::Active).await;
    conflicts.into_values().collect()
}

#[tokio::test]
async fn a_skipped_retirement_is_listed_until_the_robot_is_reinstated() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    source.enrol_robot("a").await;
    restore_and_list_conflicts(&source, &target).await;
    apply_action(&source, |_| RobotAction::Retire);
    rotate_key(&target, "target");
    let expected = [Conflict::RetirementSkipped];
    assert_eq!(restore_and_list_conflicts(&source, &target).await, expected);

    apply_action(&target, |expected_version| RobotAction::SetLabels {
        expected_version,
        labels: Labels::from_pairs([("firmware", "2")]).unwrap(),
    });
    assert_eq!(restore_and_list_conflicts(&source, &target).await, expected);
    target.revoke_robot("a").await;
    assert_eq!(restore_and_list_conflicts(&source, &target).await, expected);

    apply_action(&target, |expected_version| RobotAction::Reinstate {
        expected_version,
    });
    target.revoke_robot("a").await;
    assert_eq!(restore_and_list_conflicts(&source, &target).await, []);
}

#[tokio::test]
async fn a_retirement_is_not_listed_as_skipped_for_the_successor() {
    for (is_successor_restored, expected) in
        [(true, None), (false, Some(Conflict::RetirementSkipped))]
    {
        let (source, target) = (MockCluster::start().await, start_target(2).await);
        source.enrol_robot("a").await;
        let mut first_backup = create_backup(&source).await;
        apply_action(&source, |_| RobotAction::Retire);
        apply_action(&source, |expected_version| RobotAction::Release {
            expected_version,
        });
        apply_action(&source, |expected_version| RobotAction::Enrol {
            expected_version,
            key_hash: hash_key("successor"),
            site_id: SiteId::from_name("north"),
            zones: create_zones(&[0]),
            labels: Labels::default(),
        });
        if is_successor_restored {
            first_backup = create_backup(&source).await;
        }
        restore_backup(&first_backup, &target, ActiveRobots::Active).await;
        rotate_key(&source, "source");
        source.revoke_robot("a").await;
        rotate_key(&target, "target");
        let conflicts = restore_and_list_conflicts(&source, &target).await;
        assert_eq!(conflicts, [expected.unwrap_or(Conflict::Revoked)]);
        let conflicts = restore_and_list_conflicts(&source, &target).await;
        assert_eq!(conflicts, expected.as_slice());
    }
}

fn admit_to_lift(cluster: &MockCluster) {
    apply_action(cluster, |expected_version| RobotAction::Admit {
        expected_version,
        site_id: SiteId::from_name("north"),
        zones: create_zones(&[1]),
    });
}

fn admit_and_remove_from_lift(cluster: &MockCluster) {
    admit_to_lift(cluster);
    apply_action(cluster, |_| RobotAction::RemoveZones {
        site_id: SiteId::from_name("north"),
        zones: create_zones(&[1]),
    });
}

/// Returns a source and two clusters that restored its backup. The last has admitted `a` since.
async fn start_siblings() -> [MockCluster; 3] {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    let (sibling, target) = (start_target(2).await, start_target(3).await);
    for cluster in [&sibling, &target] {
        restore_and_list_conflicts(&source, cluster).await;
    }
    admit_to_lift(&target);
    [source, sibling, target]
}

#[tokio::test]
async fn a_sibling_backup_revokes_an_admitted_robot_only_after_a_removal() {
    for remover in ["none", "sibling", "source"] {
        let [source, sibling, target] = start_siblings().await;
        match remover {
            "sibling" => admit_and_remove_from_lift(&sibling),
            "source" => admit_and_remove_from_lift(&source),
            _ => {}
        }
        restore_and_list_conflicts(&source, &sibling).await;
        let expected = (remover != "none").then_some(Conflict::Revoked);
        let conflicts = restore_and_list_conflicts(&sibling, &target).await;
        assert_eq!(conflicts, expected.as_slice(), "remover: {remover}");
    }
}

#[tokio::test]
async fn a_sibling_backup_keeps_an_admission_after_the_restore_of_its_longer_source() {
    let [source, sibling, target] = start_siblings().await;
    source.enrol_robot("b").await;
    for cluster in [&sibling, &target] {
        restore_and_list_conflicts(&source, cluster).await;
    }
    assert_eq!(restore_and_list_conflicts(&sibling, &target).await, []);
}

#[tokio::test]
#[should_panic(expected = "known bug successor-backup-repeats-removals")]
async fn a_sibling_backup_with_a_longer_source_keeps_an_admission() {
    let [source, sibling, target] = start_siblings().await;
    source.enrol_robot("b").await;
    restore_and_list_conflicts(&source, &sibling).await;
    let conflicts = restore_and_list_conflicts(&sibling, &target).await;
    assert_eq!(conflicts, [], "known bug successor-backup-repeats-removals");
}

#[tokio::test]
async fn a_decided_retirement_is_not_listed_after_a_restored_key_revocation() {
    let (source, target) = (MockCluster::start().await, start_target(2).await);
    source.enrol_robot("a").await;
    restore_and_list_conflicts(&source, &target).await;
    apply_action(&source, |_| RobotAction::Retire);
    rotate_key(&target, "b");
    let conflicts = restore_and_list_conflicts(&source, &target).await;
    assert_eq!(conflicts, [Conflict::RetirementSkipped]);
    apply_action(&target, |expected_version| RobotAction::Reinstate {
        expected_version,
    });
    source.enrol_robot("b").await;
    source.revoke_robot("b").await;
    let conflicts = restore_and_list_conflicts(&source, &target).await;
    assert_eq!(conflicts, [Conflict::Revoked]);
    assert_eq!(restore_and_list_conflicts(&source, &target).await, []);
}
