//! A restored cluster equals its backup, except for the stated changes.

mod history;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use qlease_client::archive::{
    ArchiveError, ExportOptions, RestoredState, SurvivingLog, create_offline_backup,
    restore_archive, verify_archive,
};
use qlease_consensus::Block;
use qlease_core::{Digest, ReplicaId, RobotId, TrustBundle, WallTime, codec};
use qlease_fixtures::{TestCluster, create_key, create_robot_command};
use qlease_registry::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use self::history::{apply_command, apply_random_decisions, change_configuration};
use crate::mock_cluster::*;

/// The keys of the state records that a restore may change or add, besides those of the robots that it revokes.
const CHANGED_KEY_PREFIXES: [&str; 10] = [
    "base/",
    "configuration",
    "gateway-keys-required",
    "h/",
    "head",
    "j/",
    "operator-additions",
    "origin/",
    "rules",
    "x/",
];

/// The parts of one cluster's backup.
struct Backup {
    parts: Vec<PathBuf>,
    bundle: TrustBundle,
    directory: TempDir,
}

impl Backup {
    async fn create(cluster: &MockCluster, has_log: bool) -> Self {
        let mut backup = Self {
            parts: Vec::new(),
            bundle: cluster.options.trust_bundle.clone(),
            directory: tempfile::tempdir().unwrap(),
        };
        let options = backup.add_file();
        match has_log {
            true => cluster.client.export_archive(&options, |_, _| ()).await,
            false => cluster.client.export_state(&options).await,
        }
        .unwrap();
        backup
    }

    async fn add_part(&mut self, cluster: &MockCluster) {
        let options = self.add_file();
        cluster
            .client
            .export_archive(&options, |_, _| ())
            .await
            .unwrap();
    }

    fn add_file(&mut self) -> ExportOptions {
        let options = ExportOptions {
            output_file: self.directory.path().join(self.parts.len().to_string()),
            previous_files: self.parts.clone(),
            keeps_signatures: false,
        };
        self.parts.push(options.output_file.clone());
        options
    }

    fn restore_state(
        &self,
        options: &RestoreOptions,
    ) -> Result<(RestoredState, Vec<LogEntry>), ArchiveError> {
        let mut entries = Vec::new();
        let result = restore_archive(&self.parts, &self.bundle, options, &mut |entry| {
            entries.push(entry.clone());
            Ok(())
        });
        Ok((result.map_err(|error| error.cause)?, entries))
    }

    /// Starts the cluster with the keys of `seed` from the stored form of the restored state.
    async fn start_cluster(
        &self,
        seed: u64,
        keeps_active_robots: bool,
    ) -> (MockCluster, Vec<RobotId>) {
        let options = RestoreOptions {
            keeps_active_robots,
            ..create_options(seed)
        };
        self.start_cluster_with(seed, &options).await
    }

    async fn start_cluster_with(
        &self,
        seed: u64,
        options: &RestoreOptions,
    ) -> (MockCluster, Vec<RobotId>) {
        let (state, entries) = self.restore_state(options).unwrap();
        let registry = Registry::restore(&state.state_records).unwrap();
        let records =
            (state.state_records.into_iter()).map(|(key, value)| (Table::State, key, value));
        let log_records = entries.iter().flat_map(|entry| {
            let record = &entry.record;
            [
                (
                    Table::Audit,
                    encode_log_key(record.sequence).into(),
                    codec::encode(entry),
                ),
                (
                    Table::Decisions,
                    record.digest.0.into(),
                    codec::encode(record),
                ),
            ]
        });
        let changes = (records.chain(log_records)).map(|(table, key, value)| RecordChange {
            table,
            key,
            value,
        });
        let cluster = MockCluster::with_state(TestCluster::new(seed), registry, changes.collect());
        (cluster.await, state.unconfirmed_ids)
    }
}

fn create_options(seed: u64) -> RestoreOptions {
    RestoreOptions {
        trust_bundle: TestCluster::new(seed).bundle,
        operators: None,
        keeps_active_robots: false,
        has_other_cells: Some(false),
        created_at: WallTime(1),
    }
}

/// Returns the state records that a restore must not change. Any new kind of record is among them.
fn list_unchanged_records(
    cluster: &MockCluster,
    revoked_ids: &[RobotId],
) -> BTreeMap<String, Vec<u8>> {
    let state = cluster.lock_state();
    let records = state.records.scan_table(Table::State);
    records
        .map(|(key, value)| (key.escape_ascii().to_string(), value.clone()))
        .filter(|(key, _)| {
            !CHANGED_KEY_PREFIXES
                .iter()
                .any(|prefix| key.starts_with(prefix))
        })
        .filter(|(key, _)| {
            !key.split('/')
                .nth(1)
                .is_some_and(|id| revoked_ids.iter().any(|other| other.as_str() == id))
        })
        .collect()
}

async fn assert_exact_restore(source: &MockCluster, target: &MockCluster, revoked_ids: &[RobotId]) {
    assert_eq!(
        list_unchanged_records(target, revoked_ids),
        list_unchanged_records(source, revoked_ids)
    );
    let [expected, actual] = [source, target].map(|cluster| cluster.lock_state().registry.clone());
    for robot_id in revoked_ids {
        let [before, after] =
            [&expected, &actual].map(|registry| registry.get_robot(robot_id).unwrap());
        assert_eq!(
            (after.status, after.version),
            (RobotStatus::Revoked, before.version + 1)
        );
        let enrolment = before.enrolment.clone().map(|enrolment| Enrolment {
            grant_version: after.version,
            ..enrolment
        });
        assert_eq!(after.enrolment, enrolment);
        assert_eq!(actual.get_revocations(robot_id).recorded.len(), 1);
    }
    let is_activated = expected.get_rules_version() < RulesVersion::LATEST;
    let configuration = Configuration {
        version: expected.get_configuration().version + u64::from(is_activated),
        trust_bundle: target.options.trust_bundle.clone(),
        next_attestation_keys: BTreeMap::new(),
        ..expected.get_configuration().clone()
    };
    assert_eq!(*actual.get_configuration(), configuration);
    assert_eq!(actual.get_rules_version(), RulesVersion::LATEST);
    assert!(actual.gateway_keys().is_required());

    let bundles = [&source.options.trust_bundle, expected.get_trust_bundle()];
    let keys = (bundles.iter().flat_map(|bundle| &bundle.replicas))
        .flat_map(|keys| [&keys.identity_key, &keys.attestation_key])
        .map(|key| key.compute_fingerprint());
    assert_eq!(
        *actual.get_retired_replica_keys(),
        &keys.collect() | expected.get_retired_replica_keys()
    );

    if expected.get_rules_version() > RulesVersion::V1 {
        let list_tokens =
            async |cluster: &MockCluster| cluster.client.list_join_tokens().await.unwrap();
        let tokens = list_tokens(source)
            .await
            .into_iter()
            .map(|token| JoinTokenRecord {
                is_revoked: true,
                ..token.record
            });
        assert!(
            tokens.eq(list_tokens(target)
                .await
                .into_iter()
                .map(|token| token.record))
        );
    }

    for sequence in actual.get_start_sequence() + 1..=expected.log_head().sequence {
        let [before, after] = [source, target].map(|cluster| {
            let entry = find_log_entry(&cluster.lock_state().records, sequence);
            entry.unwrap().unwrap()
        });
        after.verify_hashes().unwrap();
        assert_eq!(
            (after.signed.decision, after.record),
            (before.signed.decision, before.record)
        );
    }
}

#[tokio::test]
async fn a_restored_cluster_equals_its_backup_except_for_the_stated_changes() {
    let mut revoked_count = 0;
    for seed in 0..30 {
        println!("seed {seed}");
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let versions = [1, 2, 3, 4, 5].map(|number| RulesVersion::try_from(number).unwrap());
        let mut source = MockCluster::with_rules_version(versions[seed as usize % 5]).await;
        apply_random_decisions(rng, &source, 10);
        if rng.random() {
            source.rotate_keys().await;
        }
        if rng.random() {
            change_configuration(
                &source,
                ConfigurationChange::ActivateRules(RulesVersion::LATEST),
            );
        }
        // Each generation restores a backup of the previous one.
        for cluster_seed in 2..5 {
            apply_random_decisions(rng, &source, 10);
            let has_log = rng.random_ratio(2, 3)
                || source.lock_state().registry.get_rules_version() < RulesVersion::V5;
            let mut backup = Backup::create(&source, has_log).await;
            if rng.random() {
                apply_random_decisions(rng, &source, 5);
                backup.add_part(&source).await;
            }
            let keeps_active_robots = rng.random_ratio(1, 3);
            let (target, unconfirmed_ids) = backup
                .start_cluster(cluster_seed, keeps_active_robots)
                .await;
            let active_ids = source.lock_state().registry.list_active_ids();
            assert_eq!(
                unconfirmed_ids,
                if keeps_active_robots {
                    Vec::new()
                } else {
                    active_ids
                }
            );
            assert_exact_restore(&source, &target, &unconfirmed_ids).await;
            revoked_count += unconfirmed_ids.len();
            source = target;
        }
    }
    assert!(revoked_count > 30, "{revoked_count}");
}

#[tokio::test]
async fn a_decision_of_the_old_cluster_and_an_entry_of_a_restore_do_not_apply() {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    let backup = Backup::create(&source, true).await;
    source.revoke_robot("a").await;
    let reinstatement = create_robot_command(
        "a",
        RobotAction::Reinstate {
            expected_version: 2,
        },
    );
    let old_decision = source.client.sign_decision(reinstatement, "");
    let (target, _) = backup.start_cluster(2, false).await;

    let (_, entries) = backup.restore_state(&create_options(3)).unwrap();
    let mut restore = entries
        .into_iter()
        .find(|entry| entry.signed.decision.is_by_restore())
        .unwrap()
        .signed;
    restore.decision.cluster_id = target.options.trust_bundle.cluster;
    let signed_restore = target
        .client
        .sign_decision(restore.decision.command.clone(), "");
    let head = target.lock_state().registry.log_head();
    for signed in [
        old_decision,
        restore.decision.clone().sign(&create_key(1)),
        restore,
        signed_restore,
    ] {
        target.lock_state().apply_decision(&signed);
        assert_eq!(target.lock_state().registry.log_head(), head);
    }
}

#[tokio::test]
async fn a_restore_refuses_an_old_cluster_id_replica_key_or_removed_operator() {
    let source = MockCluster::start().await;
    let create_operator = |seed| Operator {
        name: format!("key-{seed}"),
        public_key: create_key(seed).get_public_key().clone(),
        role: Role::Administrator,
        limits: Default::default(),
    };
    let fingerprint = create_key(2).get_public_key().compute_fingerprint();
    for change in [
        ConfigurationChange::AddOperator(create_operator(2)),
        ConfigurationChange::RemoveOperator(fingerprint),
        ConfigurationChange::AddOperator(create_operator(3)),
        ConfigurationChange::SetApprovalThreshold(2),
    ] {
        change_configuration(&source, change);
    }
    let backup = Backup::create(&source, true).await;
    let mut cases = [(); 4].map(|()| create_options(2));
    cases[0].trust_bundle.cluster = backup.bundle.cluster;
    cases[1].trust_bundle.replicas[6] = backup.bundle.replicas[0].clone();
    cases[2].operators = Some((vec![create_operator(2)], Some(1)));
    cases[3].operators = Some((vec![create_operator(4)], None));
    let expected_texts = [
        "earlier cluster",
        "generate new keys",
        "removed operator",
        "approval threshold of 2",
    ];
    for (options, expected_text) in cases.iter().zip(expected_texts) {
        let error = backup.restore_state(options).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }

    let options = RestoreOptions {
        operators: Some((vec![create_operator(4)], Some(1))),
        ..create_options(2)
    };
    let registry = backup.restore_state(&options).unwrap().0.registry;
    let configuration = registry.get_configuration();
    assert!(configuration.operators.values().eq([&create_operator(4)]));
    let removed_keys =
        [1, 2, 3].map(|seed| create_key(seed).get_public_key().compute_fingerprint());
    assert_eq!(configuration.removed_operator_keys, removed_keys.into());
}

#[tokio::test]
async fn byzantine_replicas_do_not_alter_a_state_and_only_its_cluster_authenticates_it() {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    source.rotate_keys().await;
    source.lock_state().behaviours[..2].fill(Behaviour::Byzantine);
    let backup = Backup::create(&source, false).await;
    let archive = verify_archive(&backup.parts, &backup.bundle).unwrap();
    assert_eq!(archive.registry.list_active_ids().len(), 1);

    let (target, _) = backup.start_cluster(2, false).await;
    let parts = Backup::create(&target, true).await;
    for (parts, bundle) in [
        (&parts.parts, &backup.bundle),
        (&backup.parts, &parts.bundle),
    ] {
        let error = verify_archive(parts, bundle).unwrap_err().cause;
        assert!(
            matches!(error, ArchiveError::UnrelatedTrustBundle(_)),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_longer_backup_or_one_of_a_sibling_gives_the_removals_after_the_common_sequence() {
    let source = MockCluster::start().await;
    for robot_id in [
        "before",
        "lifted",
        "retired",
        "revoked",
        "rotated",
        "untouched",
    ] {
        source.enrol_robot(robot_id).await;
    }
    source.revoke_robot("before").await;
    let mut backup = Backup::create(&source, true).await;
    let (target, _) = backup.start_cluster(2, true).await;
    let compare_backup = async |backup: &Backup| {
        target
            .client
            .compare_backup(&backup.parts, &backup.bundle)
            .await
    };
    assert_eq!(compare_backup(&backup).await.unwrap().decisions, []);

    let key_hash = Digest([7; 32]);
    for (robot_id, action) in [
        ("lifted", RobotAction::Revoke),
        (
            "lifted",
            RobotAction::Reinstate {
                expected_version: 2,
            },
        ),
        ("retired", RobotAction::Retire),
        ("revoked", RobotAction::Revoke),
        ("rotated", RobotAction::Revoke),
        (
            "rotated",
            RobotAction::RotateKey {
                expected_version: 2,
                key_hash,
            },
        ),
        (
            "rotated",
            RobotAction::Reinstate {
                expected_version: 3,
            },
        ),
        (
            "untouched",
            RobotAction::RotateKey {
                expected_version: 9,
                key_hash,
            },
        ),
    ] {
        apply_command(&source, create_robot_command(robot_id, action), "");
    }
    backup.add_part(&source).await;
    let (sibling, _) = backup.start_cluster(3, true).await;
    let head = target.lock_state().registry.log_head();
    for (backup, decision_count) in [(backup, 8), (Backup::create(&sibling, true).await, 10)] {
        let difference = compare_backup(&backup).await.unwrap();
        assert_eq!(
            (difference.common_sequence, difference.decisions.len()),
            (7, decision_count)
        );
        let expected_ids = ["retired", "revoked", "rotated"].map(|id| id.parse().unwrap());
        assert_eq!(difference.removed_robot_ids, BTreeSet::from(expected_ids));
    }
    assert_eq!(target.lock_state().registry.log_head(), head);

    let error = compare_backup(&Backup::create(&source, false).await)
        .await
        .unwrap_err()
        .cause;
    assert!(error.to_string().contains("decisions 8 to 15"), "{error}");
    let stranger = MockCluster::with_keys(TestCluster::new(4), RulesVersion::LATEST).await;
    stranger.enrol_robot("revoked").await;
    let error = compare_backup(&Backup::create(&stranger, true).await)
        .await
        .unwrap_err()
        .cause;
    assert!(matches!(error, ArchiveError::UnrelatedBackup), "{error}");
}

#[tokio::test]
async fn the_first_block_of_a_restored_cluster_proves_its_log_and_no_other_base_state() {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    let read_origin = |cluster: &MockCluster| {
        let state = cluster.lock_state();
        state.registry.read_origin(&state.records).unwrap()
    };
    let (target, _) = Backup::create(&source, false)
        .await
        .start_cluster(2, false)
        .await;
    let (registry, keys) = (target.lock_state().registry.clone(), TestCluster::new(2));
    let block = keys.certify_block(Block {
        height: registry.get_height().next(),
        parent: compute_parent_digest(Digest::ZERO, registry.log_head().log_hash),
        author: ReplicaId(0),
        payload: codec::encode(&Vec::<SignedDecision>::new()),
    });
    // A faulty replica can store any base state. This one has the right head, and a further page.
    let LogOrigin::Base(head, mut pages) = read_origin(&target) else {
        panic!("the log starts at the genesis state");
    };
    pages.push(StatePage::default());
    // No restore entry follows this one, and no quorum has signed it.
    let mut builder = StatePageBuilder::default();
    for (key, value) in target.lock_state().records.scan_table(Table::State) {
        builder.add_record(key, value).unwrap();
    }
    let unnamed_origin = LogOrigin::Base(registry.log_head(), vec![builder.into_page()]);
    for (origin, is_authentic) in [
        (unnamed_origin, false),
        (read_origin(&target), true),
        (LogOrigin::Base(head, pages), false),
    ] {
        let records = target.lock_state().records.clone();
        let log = SurvivingLog {
            origin,
            pruned_head: None,
            first_bundle: keys.bundle.clone(),
            epoch_changes: Vec::new(),
            last_blocks: vec![block.clone()],
            head: registry.log_head(),
            owner: None,
            has_dropped_commit: false,
            has_lost_progress_record: false,
            read_entry: Box::new(move |sequence| {
                Ok(find_log_entry(&records, sequence).unwrap().unwrap())
            }),
        };
        let directory = tempfile::tempdir().unwrap();
        let options = ExportOptions {
            output_file: directory.path().join("archive"),
            ..ExportOptions::default()
        };
        create_offline_backup(vec![Ok(log)], &keys.bundle, &options).unwrap();
        assert_eq!(
            verify_archive(&[options.output_file], &keys.bundle).is_ok(),
            is_authentic
        );
    }
}

#[tokio::test]
async fn an_export_accepts_an_entry_without_signatures_only_if_it_is_inherited() {
    let source = MockCluster::start().await;
    source.enrol_robot("a").await;
    let (target, _) = Backup::create(&source, true)
        .await
        .start_cluster(2, true)
        .await;
    target.revoke_robot("a").await;
    target.lock_state().behaviours[..6].fill(Behaviour::WithoutSignatures);
    let directory = tempfile::tempdir().unwrap();
    let options = ExportOptions {
        output_file: directory.path().join("archive"),
        previous_files: Vec::new(),
        keeps_signatures: true,
    };
    let part = target
        .client
        .export_archive(&options, |_, _| ())
        .await
        .unwrap();
    assert_eq!(part.archive.unwrap().summary.unsigned_decision_count, 1);
}

/// The decisions bypass the client's preview, which has the same check.
#[tokio::test]
async fn r14_replicas_of_a_restored_cell_reject_a_reinstatement_before_the_reconciliation() {
    let source = MockCluster::start().await;
    source.enrol_robot("amr-1").await;
    let peer = PeerCell {
        cluster_id: qlease_core::ClusterId([7; 16]),
        epoch: qlease_core::Epoch(0),
        bundle_hash: Digest::ZERO,
        sites: BTreeMap::new(),
    };
    change_configuration(&source, ConfigurationChange::SetPeerCells(vec![peer]));
    let backup = Backup::create(&source, true).await;
    let (target, robot_ids) = backup.start_cluster(2, false).await;
    let reinstatement = Command::ChangeRobots(vec![RobotChange {
        robot_id: robot_ids[0].clone(),
        action: RobotAction::Reinstate {
            expected_version: 2,
        },
    }]);
    assert_eq!(
        apply_command(&target, reinstatement.clone(), ""),
        [Outcome::Rejected(EntryError::UnreconciledCell)]
    );
    assert!(apply_command(&target, Command::CompleteReconciliation, "")[0].is_applied());
    assert!(apply_command(&target, reinstatement, "")[0].is_applied());
}

/// The backup has no registered cell, so it equals that of a single cluster.
#[tokio::test]
async fn r14_a_restored_cell_has_no_active_robot_before_the_reconciliation() {
    let mut source = MockCluster::start().await;
    source.enrol_robot("amr-1").await;
    let create_cell_options = |seed, has_other_cells| RestoreOptions {
        keeps_active_robots: true,
        has_other_cells,
        ..create_options(seed)
    };
    let backup = Backup::create(&source, true).await;
    let error = (backup.restore_state(&create_cell_options(2, None))).unwrap_err();
    assert!(error.to_string().contains("--single-cluster"), "{error}");

    // The backup of an unreconciled cell overrides the option.
    for (seed, has_other_cells) in [(2, Some(true)), (3, None), (4, Some(false))] {
        let options = create_cell_options(seed, has_other_cells);
        let backup = Backup::create(&source, true).await;
        (source, _) = backup.start_cluster_with(seed, &options).await;
        assert_eq!(source.lock_state().registry.list_active_ids(), []);
        let action = RobotAction::Reinstate {
            expected_version: 2,
        };
        assert_eq!(
            apply_command(&source, create_robot_command("amr-1", action), ""),
            [Outcome::Rejected(EntryError::UnreconciledCell)]
        );
    }
}
