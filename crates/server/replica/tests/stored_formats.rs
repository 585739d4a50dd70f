//! Data directories and backups that the releases wrote, through `testing/upgrade/create-fixture`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use qlease_client::SiteDirectory;
use qlease_client::archive::verify_archive;
use qlease_core::Height;
use qlease_registry::Table::{Audit, Decisions, State};
use qlease_registry::{LogVerifier, MemoryRecords, Registry, RulesVersion, Site};
use qlease_replica::message::Payload;
use qlease_replica::storage::{DiskStorage, MemoryStorage, Storage, Table, Write};
use qlease_replica::{StoredLog, read_blocks};

/// Releases 0.1 to 0.4.
const VERSIONS: [RulesVersion; 4] = [
    RulesVersion::V1,
    RulesVersion::V2,
    RulesVersion::V3,
    RulesVersion::V4,
];

fn get_fixture_path(version: RulesVersion, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/rules-v{version}/{name}"))
}

fn read_data_files(version: RulesVersion) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(get_fixture_path(version, "")).unwrap();
    let files = entries.map(Result::unwrap).filter_map(|entry| {
        let name = entry.file_name().to_str()?.strip_suffix(".gz")?.to_owned();
        let mut bytes = Vec::new();
        flate2::read::GzDecoder::new(File::open(entry.path()).unwrap())
            .read_to_end(&mut bytes)
            .unwrap();
        Some((name, bytes))
    });
    files.collect()
}

fn create_data_directory(version: RulesVersion) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in read_data_files(version) {
        fs::write(directory.path().join(name), bytes).unwrap();
    }
    directory
}

fn read_table(storage: &dyn Storage, table: Table) -> BTreeMap<Vec<u8>, Vec<u8>> {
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

/// Compares the robots with what `qlease robot list` of the release printed.
fn assert_released_state(registry: &Registry, version: RulesVersion) {
    assert_eq!(registry.get_rules_version(), version);
    let sites: SiteDirectory = registry.iter_sites().map(Site::create_summary).collect();
    let expected_robots: Vec<serde_json::Map<_, _>> =
        serde_json::from_reader(File::open(get_fixture_path(version, "robots.json")).unwrap())
            .unwrap();
    assert_eq!(registry.iter_robots().len(), expected_robots.len());
    for ((robot_id, record), expected) in registry.iter_robots().zip(expected_robots) {
        let actual = serde_json::to_value(sites.describe_robot(robot_id, record)).unwrap();
        for (field, value) in expected {
            assert_eq!(actual[&field], value, "{field} of {robot_id}");
        }
    }
}

/// Checks that the stored blocks yield exactly the stored records.
fn assert_released_storage(storage: &mut dyn Storage, version: RulesVersion) {
    let stored = Registry::restore(read_table(storage, Table::State)).unwrap();
    assert_released_state(&stored, version);
    assert!(!storage.read_vote_log().unwrap().records.is_empty());
    assert!(read_table(storage, Table::Local).contains_key(&b"status"[..]));

    let (mut registry, effects) = Registry::create(stored.get_genesis()).unwrap();
    let mut records = MemoryRecords::default();
    records.apply_changes(effects.changes);
    for committed in read_blocks(&*storage.open_view().unwrap(), Height(0)).unwrap() {
        let block = committed.block;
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
    let mut keyed_tables = vec![State, Audit];
    if version < RulesVersion::V3 {
        keyed_tables.push(Decisions);
    } else {
        // The replica stores these records by sequence, and the registry by digest.
        let expected = BTreeSet::from_iter(records.scan_table(Decisions).map(|(_, value)| value));
        let results = read_table(storage, Table::Results);
        assert_eq!(BTreeSet::from_iter(results.values()), expected);
        assert_eq!(read_table(storage, Table::DigestIndex).len(), results.len());
    }
    for table in keyed_tables {
        assert!(
            records
                .scan_table(table)
                .eq(&read_table(storage, table.into())),
            "{table:?} differs"
        );
    }
}

#[test]
fn a_released_data_directory_migrates_whole_and_then_stops_its_release() {
    for version in VERSIONS {
        let directory = create_data_directory(version);
        for _ in 0..2 {
            assert_released_storage(&mut DiskStorage::open(directory.path()).unwrap(), version);
        }
        // Releases 0.1 and 0.2 open this table before anything else.
        let database = redb::Database::open(directory.path().join("state.redb")).unwrap();
        let transaction = database.begin_write().unwrap();
        let result = transaction.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("local"));
        assert!(result.is_err_and(|error| error.to_string().contains("needs qlease 0.3.0")));
    }
}

#[test]
fn a_migration_and_its_first_checkpoint_survive_a_power_loss_at_every_file_operation() {
    for version in VERSIONS {
        let files = read_data_files(version);
        for seed in 0.. {
            println!("version {version}, seed {seed}");
            let mut storage = MemoryStorage::from_files(&files).unwrap();
            storage.fail_after(seed as usize / 2);
            let write = Write::Put(Table::Local, b"padding".into(), vec![1; 100_000]);
            let result = (0..2).try_for_each(|_| storage.commit(vec![write.clone()]));
            storage.lose_power(seed);
            assert_released_storage(&mut storage, version);
            if result.is_ok() {
                assert!(
                    !storage
                        .read_files()
                        .unwrap()
                        .contains_key("commits-00000000.log")
                );
                break;
            }
        }
    }
}

#[test]
fn reading_a_stopped_replica_gives_its_whole_log_and_changes_no_file() {
    for version in VERSIONS {
        let directory = create_data_directory(version);
        let read_files = || {
            let paths = fs::read_dir(directory.path())
                .unwrap()
                .map(|entry| entry.unwrap().path());
            BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
        };
        // The second iteration reads the migrated directory.
        for _ in 0..2 {
            let expected_files = read_files();
            let log = StoredLog::open(directory.path()).unwrap().unwrap();
            assert_released_state(log.get_registry(), version);
            let mut verifier = LogVerifier::new(log.get_registry().get_genesis()).unwrap();
            for sequence in 1..=log.get_registry().log_head().sequence {
                verifier
                    .add_entry(&log.read_entry(sequence).unwrap())
                    .unwrap();
            }
            assert_eq!(verifier.get_head(), log.get_registry().log_head());
            drop(log);
            assert!(read_files() == expected_files);
            let _storage = DiskStorage::open(directory.path()).unwrap();
            assert!(StoredLog::open(directory.path()).is_err());
        }
    }
}

#[test]
fn a_released_backup_verifies_and_replays_to_the_same_robots() {
    for version in VERSIONS {
        let bundle =
            qlease_config::read_trust_bundle(&get_fixture_path(version, "trust-bundle.toml"))
                .unwrap();
        let archive = &[get_fixture_path(version, "backup.archive")];
        assert_released_state(&verify_archive(archive, &bundle).unwrap().registry, version);
    }
}
