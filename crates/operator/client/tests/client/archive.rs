//! Export, offline verification and restore.

use qlease_client::archive::{ArchiveError, verify_archive};
use qlease_fixtures::TestCluster;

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
