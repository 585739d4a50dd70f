//! Export from a running cluster, and offline verification.

use std::path::PathBuf;

use qlease_client::archive::{ArchiveError, ExportOptions, verify_archive};
use qlease_fixtures::TestCluster;
use qlease_registry::RulesVersion;
use tempfile::{TempDir, tempdir};

use crate::mock_cluster::*;

/// Writes the part that follows `parts`.
pub(crate) async fn export_part(
    cluster: &MockCluster,
    directory: &TempDir,
    parts: &[PathBuf],
) -> Result<PathBuf, ArchiveError> {
    let options = ExportOptions {
        output_file: directory.path().join(parts.len().to_string()),
        previous_files: parts.into(),
        keeps_signatures: false,
    };
    cluster.client.export_archive(&options, |_, _| ()).await?;
    Ok(options.output_file)
}

/// Exports parts with the enrolment of `a` and `b`, an epoch change, nothing, and the revocation of `b`.
async fn export_parts() -> (MockCluster, TempDir, Vec<PathBuf>) {
    let (cluster, directory, mut parts) =
        (MockCluster::start().await, tempdir().unwrap(), Vec::new());
    cluster.lock_state().behaviours[..2].fill(Behaviour::Byzantine);
    cluster.enrol_robot("a").await;
    cluster.enrol_robot("b").await;
    parts.push(export_part(&cluster, &directory, &parts).await.unwrap());
    cluster.rotate_keys().await;
    for _ in 0..2 {
        parts.push(export_part(&cluster, &directory, &parts).await.unwrap());
    }
    cluster.revoke_robot("b").await;
    parts.push(export_part(&cluster, &directory, &parts).await.unwrap());
    (cluster, directory, parts)
}

#[tokio::test]
async fn an_archive_verifies_against_the_bundle_of_each_of_its_epochs_only() {
    let (cluster, _directory, parts) = export_parts().await;
    let directory = tempdir().unwrap();
    let whole_archive = vec![export_part(&cluster, &directory, &[]).await.unwrap()];
    for parts in [parts, whole_archive] {
        for bundle in [
            &cluster.options.trust_bundle,
            &cluster.client.get_trust_bundle(),
        ] {
            let archive = verify_archive(&parts, bundle).unwrap();
            assert!(
                archive
                    .registry
                    .iter_robots()
                    .eq(cluster.lock_state().registry.iter_robots())
            );
        }
        let error = verify_archive(&parts, &TestCluster::new(2).bundle).unwrap_err();
        assert!(matches!(error.cause, ArchiveError::UnrelatedTrustBundle(_)));
    }
}

#[tokio::test]
async fn later_parts_do_not_authenticate_a_state_of_an_earlier_epoch() {
    let (cluster, directory) = (MockCluster::start().await, tempdir().unwrap());
    cluster.enrol_robot("a").await;
    let options = ExportOptions {
        output_file: directory.path().join("state"),
        ..ExportOptions::default()
    };
    cluster.client.export_state(&options).await.unwrap();
    cluster.rotate_keys().await;
    let mut parts = vec![options.output_file];
    parts.push(export_part(&cluster, &directory, &parts).await.unwrap());
    verify_archive(&parts, &cluster.options.trust_bundle).unwrap();
    // Anybody can make up the keys of epoch 0, and close that epoch with the true bundle of epoch 1.
    let error = verify_archive(&parts, &cluster.client.get_trust_bundle()).unwrap_err();
    assert!(matches!(
        error.cause,
        ArchiveError::UntrustedCheckpoint { .. }
    ));
}

#[tokio::test]
async fn an_archive_that_precedes_the_bundle_is_not_taken_for_another_cluster() {
    let (cluster, _directory, parts) = export_parts().await;
    let error = verify_archive(&parts[..1], &cluster.client.get_trust_bundle()).unwrap_err();
    assert!(
        error.cause.to_string().contains("use an earlier bundle"),
        "{error:?}"
    );
}

#[tokio::test]
async fn an_altered_truncated_or_extended_part_is_named() {
    let (cluster, _directory, paths) = export_parts().await;
    let parts = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
    for part_index in [0, 3] {
        let verify_with_part = |bytes: &[u8]| {
            let mut sources = Vec::from_iter(parts.iter().map(Vec::as_slice));
            sources[part_index] = bytes;
            let error = verify_archive(&sources, &cluster.options.trust_bundle).unwrap_err();
            assert_eq!(error.index, part_index);
            error.cause
        };
        let mut bytes = parts[part_index].clone();
        for index in (0..40)
            .chain((40..bytes.len()).step_by(211))
            .chain(bytes.len() - 150..bytes.len())
        {
            verify_with_part(&bytes[..index]);
            bytes[index] ^= 1;
            verify_with_part(&bytes);
            bytes[index] ^= 1;
        }
        bytes.push(0);
        assert!(matches!(
            verify_with_part(&bytes),
            ArchiveError::TrailingData
        ));
    }
}

#[tokio::test]
async fn a_missing_repeated_or_reordered_part_is_named() {
    let (cluster, _directory, parts) = export_parts().await;
    for (indexes, expected_index, expected_text) in [
        (&[1, 2, 3][..], 0, "must hold the decisions 1 to 2"),
        (&[0, 3], 1, "must hold the decisions 3 to 3"),
        (&[0, 3, 1], 1, "must hold the decisions 3 to 3"),
        (&[0, 1, 1], 2, "continues from decision 2"),
        (&[0, 1, 0], 2, "continues from decision 0"),
    ] {
        let sources = Vec::from_iter(indexes.iter().map(|&index| parts[index].clone()));
        let error = verify_archive(&sources, &cluster.options.trust_bundle).unwrap_err();
        assert_eq!(error.index, expected_index, "{indexes:?}");
        assert!(error.cause.to_string().contains(expected_text), "{error:?}");
    }
}

#[tokio::test]
async fn an_incremental_export_replaces_no_part_and_continues_only_an_intact_one_of_its_cluster() {
    let (cluster, directory, parts) = export_parts().await;
    let result = export_part(&cluster, &directory, &parts[..1]).await;
    assert!(matches!(result, Err(ArchiveError::OutputExists)));
    let other_cluster = MockCluster::with_keys(TestCluster::new(2), RulesVersion::LATEST).await;
    let result = export_part(&other_cluster, &directory, &parts).await;
    assert!(matches!(result, Err(ArchiveError::UnrelatedPart)));
    std::fs::write(&parts[3], &std::fs::read(&parts[3]).unwrap()[..1000]).unwrap();
    let result = export_part(&cluster, &directory, &parts).await;
    assert!(matches!(result, Err(ArchiveError::PreviousPart { .. })));
}

#[tokio::test]
async fn only_a_backup_under_rules_version_3_omits_signatures() {
    const DECISION_COUNT: u64 = 30;
    for (rules_version, keeps_signatures, expected_unsigned_count, expected_entry_sizes) in [
        (RulesVersion::V3, false, DECISION_COUNT, 48..100),
        (RulesVersion::V3, true, 0, 2420..2600),
        (RulesVersion::V2, false, 0, 2420..2600),
    ] {
        let (cluster, directory) = (
            MockCluster::with_rules_version(rules_version).await,
            tempdir().unwrap(),
        );
        let options = ExportOptions {
            output_file: directory.path().join("archive"),
            previous_files: Vec::new(),
            keeps_signatures,
        };
        let measure_archive = async || {
            let part = cluster
                .client
                .export_archive(&options, |_, _| ())
                .await
                .unwrap();
            (
                options.output_file.metadata().unwrap().len(),
                part.archive.unwrap().summary.unsigned_decision_count,
            )
        };
        cluster.enrol_robot("a").await;
        let (first_size, first_count) = measure_archive().await;
        for _ in 0..DECISION_COUNT {
            cluster.revoke_robot("a").await;
        }
        let (size, unsigned_count) = measure_archive().await;
        let entry_size = (size - first_size) / DECISION_COUNT;
        assert!(expected_entry_sizes.contains(&entry_size), "{entry_size}");
        assert_eq!(unsigned_count - first_count, expected_unsigned_count);
    }
}

#[tokio::test]
async fn an_export_without_receipts_reports_no_quorum() {
    let (cluster, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    cluster.enrol_robot("a").await;
    cluster.lock_state().behaviours = [Behaviour::WithoutReceipts; 7];
    let client = qlease_client::Client::connect(qlease_client::ClientOptions {
        timeout: SHORT_TIMEOUT,
        ..cluster.options.clone()
    })
    .unwrap();
    let options = ExportOptions {
        output_file: directory.path().join("archive"),
        ..ExportOptions::default()
    };
    let error = client
        .export_archive(&options, |_, _| ())
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            ArchiveError::Client(qlease_client::ClientError::NoQuorum(_))
        ),
        "{error:?}"
    );
}
