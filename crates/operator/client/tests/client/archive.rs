//! Export, offline verification and restore.

use qlease_client::archive::{ArchiveError, verify_archive};
use qlease_client::inventory::{ActiveRobots, plan_restore_commands, plan_robot_restore};
use qlease_fixtures::{TestCluster, create_robot_command};
use qlease_registry::RobotStatus::{Active, Revoked};
use qlease_registry::{EntryError, Outcome, RobotAction};

use crate::mock_cluster::*;

/// Exports a log with the active robots `a` and `b`, an epoch change, and the revocation of `b`.
async fn export_archive() -> (MockCluster, Vec<u8>) {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.enrol_robot("b").await;
    cluster.rotate_keys().await;
    cluster.revoke_robot("b").await;
    cluster.lock_state().behaviours[..2].fill(Behaviour::Byzantine);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    cluster
        .client
        .export_archive(&path, |_, _| ())
        .await
        .unwrap();
    (cluster, std::fs::read(path).unwrap())
}

#[tokio::test]
async fn an_archive_verifies_against_the_bundle_of_each_of_its_epochs_only() {
    let (cluster, bytes) = export_archive().await;
    for bundle in [
        &cluster.options.trust_bundle,
        &cluster.client.get_trust_bundle(),
    ] {
        let archive = verify_archive(&bytes[..], bundle).unwrap();
        assert!(
            archive
                .registry
                .iter_robots()
                .eq(cluster.lock_state().registry.iter_robots())
        );
    }
    let result = verify_archive(&bytes[..], &TestCluster::new(2).bundle);
    assert!(matches!(result, Err(ArchiveError::UnrelatedTrustBundle(_))));
}

#[tokio::test]
async fn an_altered_truncated_or_extended_archive_is_rejected() {
    let (cluster, mut bytes) = export_archive().await;
    let bundle = &cluster.options.trust_bundle;
    for index in (0..bytes.len())
        .step_by(211)
        .chain(bytes.len() - 150..bytes.len())
    {
        assert!(
            verify_archive(&bytes[..index], bundle).is_err(),
            "truncated at byte {index}"
        );
        bytes[index] ^= 1;
        assert!(
            verify_archive(&bytes[..], bundle).is_err(),
            "altered byte {index}"
        );
        bytes[index] ^= 1;
    }
    bytes.push(0);
    assert!(matches!(
        verify_archive(&bytes[..], bundle),
        Err(ArchiveError::TrailingData)
    ));
}

#[tokio::test]
async fn a_restore_activates_a_robot_only_on_request_and_never_a_revoked_one() {
    let (source, bytes) = export_archive().await;
    let backup = verify_archive(&bytes[..], &source.options.trust_bundle)
        .unwrap()
        .registry;
    for (active_robots, enrolled_id, expected) in [
        (ActiveRobots::Revoked, None, [Revoked, Revoked]),
        (ActiveRobots::Active, None, [Active, Revoked]),
        (ActiveRobots::Active, Some("b"), [Active, Revoked]),
    ] {
        let target = MockCluster::start().await;
        if let Some(id) = enrolled_id {
            target.enrol_robot(id).await;
        }
        let records = target
            .client
            .get_robots(&["a", "b"].map(|id| id.parse().unwrap()))
            .await
            .unwrap();
        let sites = target.client.get_site_directory().await.unwrap();
        let plan = plan_robot_restore(&backup, records, &sites, active_robots).unwrap();
        target.client.change_robots(plan.changes, "").await.unwrap();

        let registry = &target.lock_state().registry;
        assert_eq!(
            registry
                .iter_robots()
                .map(|(_, record)| record.status)
                .collect::<Vec<_>>(),
            expected
        );
        // No header may ever have held a grant of a robot that is restored as revoked.
        let site_version = registry.iter_sites().next().unwrap().get_header().version;
        assert_eq!(site_version.0 == 0, active_robots == ActiveRobots::Revoked);
    }
}

#[tokio::test]
async fn r5_a_key_that_was_replaced_before_the_backup_stays_unusable() {
    let (source, target) = (MockCluster::start().await, MockCluster::start().await);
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
    source
        .client
        .submit_command(create_rotation("a", "new"), "")
        .await
        .unwrap();

    let sites = target.client.get_site_directory().await.unwrap();
    let commands = plan_restore_commands(&source.lock_state().registry, &sites);
    for command in commands {
        target.client.submit_command(command, "").await.unwrap();
    }
    assert_eq!(
        target.lock_state().registry.list_retired_robot_keys(),
        [hash_key("a")].into()
    );
    target.enrol_robot("b").await;
    let acknowledgement = target
        .client
        .submit_command(create_rotation("b", "a"), "")
        .await
        .unwrap();
    assert_eq!(
        acknowledgement.record.outcomes,
        [Outcome::Rejected(EntryError::RobotKeyInUse)]
    );
}
