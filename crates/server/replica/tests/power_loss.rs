//! Cuts the power at every file operation of a sequence of votes, commits and checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use qlease_replica::storage::{MemoryStorage, Storage, StorageError, Table, Write};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Enough for three checkpoints and several audit segments.
const LAST_HEIGHT: u8 = 18;

type Records = BTreeMap<(Table, Vec<u8>), Vec<u8>>;

/// The last committed height, and the number of confirmed votes after it.
type Confirmed = (u8, usize);

fn create_writes(height: u8) -> Vec<Write> {
    let mut rng = ChaCha8Rng::seed_from_u64(height.into());
    let mut writes = vec![
        Write::Put(Table::Audit, vec![height], vec![height; 3000]),
        Write::Put(Table::Blocks, vec![height % 2], vec![height; 20_000]),
    ];
    for _ in 0..60 {
        let table = *Table::ALL.choose(&mut rng).unwrap();
        let key = vec![rng.random_range(0..20); 16];
        let value = if table == Table::DigestIndex {
            Vec::new()
        } else {
            vec![height]
        };
        writes.push(match rng.random_range(0..200) {
            0 => Write::Clear(table),
            1..50 if table != Table::DigestIndex => Write::Delete(table, key),
            50..70 => Write::Put(
                Table::DigestIndex,
                rng.random::<[u8; 16]>().into(),
                Vec::new(),
            ),
            _ => Write::Put(table, key, value),
        });
    }
    writes
}

/// Returns the expected records after each height from 0.
fn create_model() -> Vec<Records> {
    let mut states = vec![Records::new()];
    for height in 1..=LAST_HEIGHT {
        let mut records = states.last().unwrap().clone();
        for write in create_writes(height) {
            match write {
                Write::Put(table, key, value) => drop(records.insert((table, key), value)),
                Write::Delete(table, key) => drop(records.remove(&(table, key))),
                Write::Clear(cleared) => records.retain(|(table, _), _| *table != cleared),
            }
        }
        states.push(records);
    }
    states
}

/// Scans all tables, and checks that a look-up agrees.
fn read_records(storage: &MemoryStorage) -> Result<Records, StorageError> {
    let (view, mut records) = (storage.open_view()?, Records::new());
    for table in Table::ALL {
        view.scan(table, &[], &mut |key, value| {
            let key = (table, key.to_vec());
            assert!(records.last_key_value().is_none_or(|(last, _)| *last < key));
            records.insert(key, value.to_vec());
            ControlFlow::Continue(())
        })?;
        for key in (0..20).map(|byte| vec![byte; 16]) {
            assert_eq!(view.get(table, &key)?.as_ref(), records.get(&(table, key)));
        }
    }
    let index_keys = records
        .keys()
        .filter(|(table, _)| *table == Table::DigestIndex);
    let prefixes = BTreeSet::from_iter(index_keys.map(|(_, key)| *key.first_chunk().unwrap()));
    for prefix in (0..20).map(|byte| [byte; 8]).chain(prefixes.clone()) {
        assert_eq!(view.has_digest_prefix(prefix)?, prefixes.contains(&prefix));
    }
    Ok(records)
}

/// Votes twice and commits at each height after `confirmed`. Each third height also stages writes.
fn write_heights(
    storage: &mut MemoryStorage,
    confirmed: &mut Confirmed,
) -> Result<(), StorageError> {
    for height in confirmed.0 + 1..=LAST_HEIGHT {
        for _ in 0..2 {
            storage.append_vote_record(height.into(), &[height; 1500])?;
            confirmed.1 += 1;
        }
        let mut writes = create_writes(height);
        if height % 3 == 0 {
            storage.stage_vote_record(height.into(), vec![height; 1500])?;
            storage.append_vote_record(height.into(), &[height; 1500])?;
            confirmed.1 += 2;
            for _ in 0..2 {
                storage.stage_writes(writes.drain(..20).collect())?;
            }
        }
        storage.commit(writes)?;
        *confirmed = (height, 0);
    }
    Ok(())
}

/// Checks that `storage` has all that is `confirmed` and no part of a commit, and returns its height.
fn check_recovery(storage: &MemoryStorage, model: &[Records], confirmed: Confirmed) -> u8 {
    let records = read_records(storage).unwrap();
    let height = (confirmed.0..=confirmed.0 + 1)
        .find(|height| model.get(usize::from(*height)) == Some(&records));
    let height = height.unwrap_or_else(|| panic!("wrong records after {confirmed:?}"));
    let votes = storage.clone().read_vote_log().unwrap();
    assert!(votes.damaged_height <= Some(height.into()));
    assert_eq!(
        votes.records[..confirmed.1],
        vec![vec![confirmed.0 + 1; 1500]; confirmed.1]
    );
    height
}

#[test]
fn confirmed_writes_survive_and_commits_are_atomic() {
    let model = create_model();
    for seed in 0.. {
        println!("seed {seed}");
        let (mut storage, mut confirmed) = (MemoryStorage::default(), (0, 0));
        storage.fail_after(seed as usize / 4);
        let result = write_heights(&mut storage, &mut confirmed);
        storage.lose_power(seed);
        // The recovery itself is interrupted too.
        storage.fail_after(seed as usize * 7 % 41);
        storage.open_view().map(drop).ok();
        storage.lose_power(!seed);

        confirmed = (check_recovery(&storage, &model, confirmed), 0);
        write_heights(&mut storage, &mut confirmed).unwrap();
        storage.lose_power(seed);
        check_recovery(&storage, &model, confirmed);
        if result.is_ok() {
            let names = Vec::from_iter(storage.read_files().unwrap().into_keys());
            let first_segment = names.iter().find(|name| name.starts_with("commits-"));
            assert!(
                first_segment.unwrap().as_str() >= "commits-00000003.log",
                "{names:?}"
            );
            return;
        }
    }
}

#[test]
fn r2_what_a_restart_reads_from_the_page_cache_survives_a_power_loss() {
    let model = create_model();
    for operation_count in 0.. {
        println!("operation_count {operation_count}");
        let (mut storage, mut confirmed) = (MemoryStorage::default(), (0, 0));
        storage.fail_after(operation_count);
        if write_heights(&mut storage, &mut confirmed).is_ok() {
            return;
        }
        storage.kill_process();
        let height = check_recovery(&storage, &model, confirmed);
        storage.lose_power(operation_count as u64);
        assert_eq!(check_recovery(&storage, &model, confirmed), height);
    }
}

#[test]
fn small_commits_and_merged_index_runs_survive_a_power_loss_between_durable_checkpoints() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut storage, mut expected) = (MemoryStorage::default(), Records::new());
    for seed in 0..60 {
        // The larger commits fill several pages of the first partition.
        let (key_count, shift) = if seed % 20 == 7 { (700, 8) } else { (20, 0) };
        let keys = Vec::from_iter(
            (0..key_count).map(|_| (rng.random::<u128>() >> shift).to_be_bytes().to_vec()),
        );
        expected.extend(
            keys.iter()
                .map(|key| ((Table::DigestIndex, key.clone()), Vec::new())),
        );
        let writes = keys
            .into_iter()
            .map(|key| Write::Put(Table::DigestIndex, key, Vec::new()));
        storage.commit(writes.collect()).unwrap();
        let copy = storage.copy_contents();
        copy.lose_power(seed);
        for storage in [&storage, &copy] {
            assert!(read_records(storage).unwrap() == expected, "seed {seed}");
        }
    }
}

#[test]
fn a_view_keeps_its_height_while_checkpoints_pass() {
    let mut storage = MemoryStorage::default();
    let views = Vec::from_iter((1..=LAST_HEIGHT).map(|height| {
        storage.commit(create_writes(height)).unwrap();
        storage.open_view().unwrap()
    }));
    for (view, expected) in views.iter().zip(&create_model()[1..]) {
        let mut record_count = 0;
        for table in Table::ALL {
            let mut check_record = |key: &[u8], value: &[u8]| {
                assert_eq!(expected[&(table, key.to_vec())], value);
                record_count += 1;
                ControlFlow::Continue(())
            };
            view.scan(table, &[], &mut check_record).unwrap();
        }
        assert_eq!(record_count, expected.len());
    }
}

#[test]
fn a_damaged_segment_is_reported_unless_only_the_end_of_the_log_is_lost() {
    let (model, mut storage) = (create_model(), MemoryStorage::default());
    write_heights(&mut storage, &mut (0, 0)).unwrap();
    // Two further commits, so that the last segment is not empty.
    storage.commit(Vec::new()).unwrap();
    storage.commit(Vec::new()).unwrap();
    let files = storage.read_files().unwrap();
    let last_name = files
        .keys()
        .rfind(|name| name.starts_with("commits-"))
        .unwrap();
    let mut error_count = 0;
    for (name, bytes) in files.iter().filter(|(name, _)| name.contains('-')) {
        let offsets = (0..70).chain((70..bytes.len()).step_by(1499));
        let damages = offsets.flat_map(|offset| {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1;
            [Some(flipped), Some(bytes[..offset].to_vec())]
        });
        for damaged in damages.chain([None]) {
            let mut files = files.clone();
            files.remove(name);
            files.extend(damaged.map(|bytes| (name.clone(), bytes)));
            match read_records(&MemoryStorage::from_files(&files).unwrap()) {
                Ok(records) => {
                    assert!(records == model[usize::from(LAST_HEIGHT)], "{name}");
                    assert!(name.starts_with("audit-") || name == last_name, "{name}");
                }
                Err(error) => {
                    let is_expected = match error {
                        StorageError::UnreadableAuditEntry(_) => name.starts_with("audit-"),
                        _ => matches!(error, StorageError::Corrupt(_)),
                    };
                    assert!(is_expected, "{name}: {error}");
                    error_count += usize::from(name == last_name);
                }
            }
        }
    }
    // Every bit error in the header and the first commit of the last segment.
    assert_eq!(error_count, 24 + 36);

    let mut files = files.clone();
    files.remove("state.redb");
    assert!(read_records(&MemoryStorage::from_files(&files).unwrap()).is_err());
}
