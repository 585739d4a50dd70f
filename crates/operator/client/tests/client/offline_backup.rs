//! Backups from the logs of stopped replicas, some of which are false.

use std::sync::LazyLock;

use qlease_client::archive::{
    ExportOptions, OfflineBackup, SurvivingLog, create_offline_backup, verify_archive,
};
use qlease_core::{Digest, SiteId, WallTime};
use qlease_fixtures::{
    TestCluster, TestLog, create_enrol_action, create_genesis, create_key, create_robot_command,
    create_site, create_zones,
};
use qlease_registry::{Decision, LogOrigin, RobotAction, SignedDecision, find_log_entry};

/// Signing is randomized, so logs share a prefix only if they share these values.
static DECISIONS: LazyLock<Vec<SignedDecision>> = LazyLock::new(|| {
    Vec::from_iter((0..10).map(|index| sign_decision(index, if index == 9 { 2 } else { 1 })))
});

/// Signs the enrolment of a robot if `index` is 0, and otherwise its revocation.
fn sign_decision(index: u8, key_seed: u8) -> SignedDecision {
    let action = match index {
        0 => create_enrol_action(Digest::ZERO, SiteId::from_name("north"), create_zones(&[0])),
        _ => RobotAction::Revoke,
    };
    let key = create_key(key_seed);
    let decision = Decision {
        cluster_id: TestCluster::new(1).bundle.cluster,
        request_id: [index; 16],
        created_at: WallTime::MAX,
        author: key.get_public_key().compute_fingerprint(),
        reason: String::new(),
        command: create_robot_command("a", action),
    };
    decision.sign(&key)
}

/// Commits `blocks` of decision indexes. The decision with index 9 is not from an operator.
fn create_log(blocks: &[&[u8]]) -> TestLog {
    let cluster = TestCluster::new(1);
    let genesis = create_genesis(
        &cluster.bundle,
        &create_key(1),
        [create_site("north", ["dock"])],
    );
    let mut log = TestLog::new(&genesis);
    for indexes in blocks {
        let decisions = indexes
            .iter()
            .map(|&index| DECISIONS[usize::from(index)].clone());
        log.commit_block(&cluster, &Vec::from_iter(decisions));
    }
    log
}

fn create_directory(log: &TestLog, replica_index: usize) -> SurvivingLog {
    let (genesis, records) = (log.registry.get_genesis().clone(), log.records.clone());
    SurvivingLog {
        owner: Some(
            genesis.trust_bundle.replicas[replica_index]
                .identity_key
                .compute_fingerprint(),
        ),
        pruned_head: log.registry.get_lineage().pruned.map(|end| end.head),
        first_bundle: genesis.trust_bundle.clone(),
        origin: LogOrigin::Genesis(genesis),
        epoch_changes: Vec::new(),
        last_blocks: log.blocks[log.blocks.len().saturating_sub(2)..].into(),
        head: log.registry.log_head(),
        has_dropped_commit: false,
        has_lost_progress_record: false,
        read_entry: Box::new(move |sequence| {
            find_log_entry(&records, sequence)
                .unwrap()
                .ok_or("missing entry".into())
        }),
    }
}

/// Also checks that the written part verifies by itself.
fn create_backup(directories: impl IntoIterator<Item = SurvivingLog>) -> OfflineBackup {
    let (directory, bundle) = (tempfile::tempdir().unwrap(), TestCluster::new(1).bundle);
    let options = ExportOptions {
        output_file: directory.path().join("archive"),
        ..ExportOptions::default()
    };
    let backup =
        create_offline_backup(directories.into_iter().map(Ok).collect(), &bundle, &options)
            .unwrap();
    let archive = verify_archive(&[options.output_file], &bundle).ok();
    assert_eq!(
        archive.map(|archive| archive.registry.log_head()),
        backup.part.as_ref().map(|part| part.head)
    );
    backup
}

#[test]
fn each_further_replica_tolerates_one_more_false_directory() {
    let (lagging_log, log) = (create_log(&[&[0]]), create_log(&[&[0], &[1]]));
    for (lagging_indexes, expected_count) in [
        (&[1][..], None),
        (&[1, 1, 0], None),
        (&[1, 2], Some(0)),
        (&[1, 2, 3], Some(1)),
        (&[1, 2, 3, 4], Some(2)),
        (&[1, 2, 3, 4, 5, 6], Some(2)),
    ] {
        let directories = lagging_indexes
            .iter()
            .map(|&index| create_directory(&lagging_log, index));
        let rejoining = SurvivingLog {
            owner: None,
            ..create_directory(&log, 6)
        };
        let backup = create_backup(directories.chain([create_directory(&log, 0), rejoining]));
        assert_eq!(
            backup.tolerated_fault_count, expected_count,
            "{lagging_indexes:?}"
        );
        assert_eq!(backup.part.unwrap().head, log.registry.log_head());
    }
}

#[test]
fn a_directory_with_a_dropped_commit_supplies_its_log_but_is_not_counted() {
    let (lagging_log, log) = (create_log(&[&[0]]), create_log(&[&[0], &[1]]));
    for (lagging_indexes, expected_count) in [(&[1, 2][..], None), (&[1, 2, 3], Some(0))] {
        let damaged = SurvivingLog {
            has_dropped_commit: true,
            ..create_directory(&log, 0)
        };
        let directories = lagging_indexes
            .iter()
            .map(|&index| create_directory(&lagging_log, index));
        let backup = create_backup([damaged].into_iter().chain(directories));
        assert_eq!(backup.tolerated_fault_count, expected_count);
        assert!(backup.directories[0].problem.is_some());
        assert_eq!(backup.part.unwrap().head, log.registry.log_head());
    }
}

#[test]
fn a_directory_without_its_progress_record_supplies_its_log_but_is_not_counted() {
    let (lagging_log, log) = (create_log(&[&[0]]), create_log(&[&[0], &[1]]));
    let damaged = SurvivingLog {
        has_lost_progress_record: true,
        ..create_directory(&log, 0)
    };
    let [second, third] = [1, 2].map(|index| create_directory(&lagging_log, index));
    let backup = create_backup([damaged, second, third]);
    assert_eq!(backup.tolerated_fault_count, None);
    assert_eq!(backup.part.unwrap().head, log.registry.log_head());
}

#[test]
fn a_log_that_no_quorum_committed_adds_nothing() {
    // The last block repeats a decision and has an unauthorized one, as a faulty proposer's can.
    let log = create_log(&[&[0], &[1], &[2, 1, 9, 3]]);
    let false_histories: [&[&[u8]]; _] = [
        &[&[0], &[], &[2, 3]],
        &[&[0], &[4], &[2, 3]],
        &[&[0], &[1], &[2]],
        &[&[0], &[1], &[3]],
        &[&[0], &[1], &[]],
        &[&[0], &[1], &[3, 2]],
        &[&[0], &[1], &[2, 3, 4]],
        &[&[0], &[1], &[2, 3], &[4]],
    ];
    for blocks in false_histories {
        let mut with_minority_certificate = create_log(blocks);
        let with_genuine_blocks = TestLog {
            blocks: log.blocks.clone(),
            ..with_minority_certificate.clone()
        };
        for block in &mut with_minority_certificate.blocks {
            block.certificate.signatures.truncate(4);
        }
        for false_log in [with_minority_certificate, with_genuine_blocks] {
            let create_false_directories =
                || [0, 1, 2].map(|index| create_directory(&false_log, index));
            assert!(
                create_backup(create_false_directories()).part.is_none(),
                "{blocks:?}"
            );
            let backup = create_backup(
                create_false_directories()
                    .into_iter()
                    .chain([create_directory(&log, 3)]),
            );
            assert_eq!(backup.part.unwrap().head, log.registry.log_head());
            let backup = create_backup(
                [create_directory(&log, 3)]
                    .into_iter()
                    .chain(create_false_directories()),
            );
            assert!(
                backup.directories[1..]
                    .iter()
                    .all(|report| report.problem.is_some()),
                "{blocks:?}"
            );
            assert_eq!(backup.tolerated_fault_count, None);
        }
    }
}

#[test]
fn an_unreadable_log_with_a_later_block_shows_that_the_backup_is_incomplete() {
    let (lagging_log, log) = (create_log(&[&[0]]), create_log(&[&[0], &[1]]));
    let unreadable = SurvivingLog {
        read_entry: Box::new(|_| Err("I/O error".into())),
        ..create_directory(&log, 3)
    };
    let backup = create_backup(
        (0..3)
            .map(|index| create_directory(&lagging_log, index))
            .chain([unreadable]),
    );
    assert_eq!(
        (
            backup.part.unwrap().head.sequence,
            backup.tolerated_fault_count
        ),
        (1, None)
    );
}

/// Anybody can close an epoch of their own with a public bundle as its successor.
#[test]
fn a_trust_bundle_does_not_authenticate_a_block_of_the_previous_epoch() {
    let (log, mut cluster) = (create_log(&[&[0], &[1]]), TestCluster::new(1));
    let (first_bundle, change) = (cluster.bundle.clone(), cluster.advance_epoch());
    let directory = tempfile::tempdir().unwrap();
    let options = ExportOptions {
        output_file: directory.path().join("archive"),
        ..ExportOptions::default()
    };
    for (bundle, is_trusted) in [(&first_bundle, true), (&cluster.bundle, false)] {
        let surviving_log = SurvivingLog {
            epoch_changes: vec![change.clone()],
            ..create_directory(&log, 0)
        };
        let backup = create_offline_backup(vec![Ok(surviving_log)], bundle, &options).unwrap();
        let result = verify_archive(std::slice::from_ref(&options.output_file), bundle);
        assert_eq!(
            (backup.part.is_some(), result.is_ok()),
            (is_trusted, is_trusted)
        );
    }
}
