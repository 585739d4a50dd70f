//! Property: an archive that verifies holds the robots of the genuine log.

use std::sync::LazyLock;

use qlease_client::archive::{ArchiveError, MAGIC, verify_archive};
use qlease_core::{Height, codec};
use qlease_dst::Setup;
use qlease_fixtures::TestCluster;
use qlease_registry::{
    Acknowledgement, Command, DecisionRecord, Genesis, MemoryRecords, Receipt, Registry,
    find_log_entry,
};

use crate::registry::{create_robot_changes, sign_command};

/// The genuine log's final state, and its archive with one epoch change.
static GENUINE_ARCHIVE: LazyLock<(Registry, Vec<u8>)> = LazyLock::new(create_archive);

pub(crate) fn check_archive(input: &[u8]) -> bool {
    let (expected, _) = &*GENUINE_ARCHIVE;
    let archive = match verify_archive(input, expected.get_trust_bundle()) {
        Ok(archive) => archive,
        Err(ArchiveError::UnknownFormat | ArchiveError::Truncated | ArchiveError::Decode(_)) => {
            return false;
        }
        Err(_) => return true,
    };
    assert_eq!(archive.registry.get_genesis(), expected.get_genesis());
    assert_eq!(
        archive.last_entry.record.digest,
        expected.log_head().decision_digest
    );
    assert!(archive.registry.iter_robots().eq(expected.iter_robots()));
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    vec![GENUINE_ARCHIVE.1.clone()]
}

/// Follows the format in `docs/protocol/decisions.md`, independently of the client's writer.
fn create_archive() -> (Registry, Vec<u8>) {
    let mut cluster = TestCluster::new(1);
    let genesis = Genesis {
        trust_bundle: cluster.bundle.clone(),
        ..Setup::create_genesis()
    };
    let (mut registry, _) = Registry::create(&genesis).expect("the genesis is valid");
    let mut records = MemoryRecords::default();
    let mut block = registry.begin_block(Height(1));
    for (index, changes) in (0..).zip(create_robot_changes()[..6].chunks(2)) {
        let signed = sign_command(
            &genesis.trust_bundle,
            index,
            Command::ChangeRobots(changes.into()),
        );
        block
            .apply_decision(&signed, &records)
            .expect("an empty store is readable");
    }
    let mut effects = block.finish();
    records.apply_changes(effects.changes);

    let epoch_change = cluster.advance_epoch();
    let last_record = effects.records.pop().expect("the block has decisions");
    let header = (genesis, acknowledge_record(&cluster, last_record), 1u32);
    let entries = (1..).map_while(|sequence| {
        find_log_entry(&records, sequence).expect("written records are readable")
    });
    let frames = [codec::encode(&header), codec::encode(&epoch_change)]
        .into_iter()
        .chain(entries.map(|entry| codec::encode(&entry)));
    let mut bytes = MAGIC.to_vec();
    for frame in frames {
        bytes.extend((frame.len() as u32).to_le_bytes());
        bytes.extend(frame);
    }
    (registry, bytes)
}

fn acknowledge_record(cluster: &TestCluster, record: DecisionRecord) -> Acknowledgement {
    let signers = cluster
        .bundle
        .iter_replica_ids()
        .zip(&cluster.identity_keys);
    let receipts = signers
        .take(cluster.bundle.get_quorum_size())
        .map(|(replica_id, key)| {
            Receipt::sign(record.clone(), cluster.bundle.cluster, replica_id, key).signature
        })
        .collect();
    Acknowledgement { record, receipts }
}
