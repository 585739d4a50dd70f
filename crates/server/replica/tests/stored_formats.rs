//! A database and a backup that the first release wrote, through `testing/upgrade/run --fixture`.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use qlease_client::SiteDirectory;
use qlease_client::archive::verify_archive;
use qlease_consensus::CommittedBlock;
use qlease_core::codec;
use qlease_registry::Table::{Audit, Decisions, State};
use qlease_registry::{MemoryRecords, Registry, RulesVersion, Site};
use qlease_replica::message::Payload;
use qlease_replica::storage::{DiskStorage, Storage, Table};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures/rules-v1")
        .join(name)
}

fn read_table(storage: &DiskStorage, table: Table) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut records = BTreeMap::new();
    let mut add_record = |key: &[u8], value: &[u8]| {
        records.insert(key.into(), value.into());
        ControlFlow::Continue(())
    };
    storage
        .open_view()
        .unwrap()
        .scan(table, &[], &mut add_record)
        .unwrap();
    records
}

/// Compares the robots with what `qlease robot list` of the first release printed.
fn assert_released_state(registry: &Registry) {
    assert_eq!(registry.get_rules_version(), RulesVersion::V1);
    let sites: SiteDirectory = registry.iter_sites().map(Site::create_summary).collect();
    let expected_robots: Vec<serde_json::Map<_, _>> =
        serde_json::from_reader(File::open(get_fixture_path("robots.json")).unwrap()).unwrap();
    assert_eq!(registry.iter_robots().len(), expected_robots.len());
    for ((robot_id, record), expected) in registry.iter_robots().zip(expected_robots) {
        let actual = serde_json::to_value(sites.describe_robot(robot_id, record)).unwrap();
        for (field, value) in expected {
            assert_eq!(actual[&field], value, "{field} of {robot_id}");
        }
    }
}

#[test]
fn a_released_database_opens_and_its_blocks_yield_the_same_bytes() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["state.redb", "votes.log"] {
        let compressed = File::open(get_fixture_path(&format!("{name}.gz"))).unwrap();
        let mut file = File::create(directory.path().join(name)).unwrap();
        std::io::copy(&mut flate2::read::GzDecoder::new(compressed), &mut file).unwrap();
    }
    let storage = DiskStorage::open(directory.path()).unwrap();
    let stored = Registry::restore(read_table(&storage, Table::State)).unwrap();
    assert_released_state(&stored);

    let (mut registry, effects) = Registry::create(stored.get_genesis()).unwrap();
    let mut records = MemoryRecords::default();
    records.apply_changes(effects.changes);
    for value in read_table(&storage, Table::Blocks).values() {
        let block = codec::decode::<CommittedBlock>(value, usize::MAX)
            .unwrap()
            .block;
        let payload = Payload::decode(&block.payload).unwrap();
        let mut executor = registry.begin_block(block.height);
        for registration in &payload.key_registrations {
            executor.apply_key_registration(registration);
        }
        for signed in &payload.decisions {
            executor.apply_decision(signed, &records).unwrap();
        }
        records.apply_changes(executor.finish().changes);
    }
    for table in [State, Decisions, Audit] {
        assert!(
            records
                .scan_table(table)
                .eq(&read_table(&storage, table.into())),
            "{table:?} differs"
        );
    }
}

#[test]
fn a_released_backup_verifies_and_replays_to_the_same_robots() {
    let bundle = qlease_config::read_trust_bundle(&get_fixture_path("trust-bundle.toml")).unwrap();
    let archive = File::open(get_fixture_path("backup.archive")).unwrap();
    assert_released_state(&verify_archive(archive, &bundle).unwrap().registry);
}
