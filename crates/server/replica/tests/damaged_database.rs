//! A damaged `state.redb` gives the stored records or an error that names the remedy.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use qlease_replica::storage::{DiskStorage, Storage, StorageError, Table, Write};

const FILE_NAMES: [&str; 2] = ["state.redb", "state.checksums"];
const PAGE_BYTES: usize = 4096;

type Records = Vec<(Vec<u8>, Vec<u8>)>;

fn create_storage(directory: &Path, record_count: u32) -> (DiskStorage, Records) {
    let keys = (0..record_count).map(u32::to_be_bytes);
    let records = Records::from_iter(keys.map(|key| (key.to_vec(), key.repeat(100))));
    let mut storage = DiskStorage::open(directory).unwrap();
    let writes = records
        .iter()
        .cloned()
        .map(|(key, value)| Write::Put(Table::State, key, value));
    storage.commit(writes.collect()).unwrap();
    // A commit of this size starts a checkpoint, and dropping the storage waits for it.
    let padding = Write::Put(Table::Blocks, Vec::new(), vec![0; 32 << 20]);
    storage
        .commit(vec![padding, Write::Clear(Table::Blocks)])
        .unwrap();
    drop(storage);
    (DiskStorage::open(directory).unwrap(), records)
}

fn read_records(storage: &DiskStorage) -> Result<Records, StorageError> {
    let mut records = Records::new();
    storage
        .open_view()?
        .scan(Table::State, &[], &mut |key, value| {
            records.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
    Ok(records)
}

#[track_caller]
fn assert_remedy(error: &StorageError) {
    let message = error.to_string();
    assert!(
        message.contains("state.redb") && message.contains("empty the data directory"),
        "{message}"
    );
}

#[test]
fn damage_to_any_page_is_reported_or_changes_no_record() {
    let directory = tempfile::tempdir().unwrap();
    let [path, checksum_path] = FILE_NAMES.map(|name| directory.path().join(name));
    let read_files = || [&path, &checksum_path].map(|path| fs::read(path).unwrap());
    let (storage, expected) = create_storage(directory.path(), 100);
    let crashed_files = read_files();
    drop(storage);
    let files_without_checksums = [fs::read(&path).unwrap(), Vec::new()];
    let damages: [fn(&mut Vec<u8>, usize); 5] = [
        |bytes, offset| bytes[offset..][..PAGE_BYTES].fill(0xa5),
        |bytes, offset| bytes[offset + 13] ^= 0x40,
        |bytes, offset| bytes[offset + 2000] ^= 1,
        |bytes, offset| bytes.truncate(offset + 100),
        |bytes, offset| bytes.truncate(offset.max(PAGE_BYTES)),
    ];
    let mut error_count = 0;
    for [contents, checksums] in [crashed_files, read_files(), files_without_checksums] {
        let pages = contents.chunks(PAGE_BYTES).enumerate();
        for (index, _) in pages.filter(|(_, page)| page.iter().any(|byte| *byte != 0)) {
            for damage in damages {
                let mut damaged = contents.clone();
                damage(&mut damaged, index * PAGE_BYTES);
                fs::write(&path, damaged).unwrap();
                fs::write(&checksum_path, &checksums).unwrap();
                match DiskStorage::open(directory.path()).and_then(|storage| read_records(&storage))
                {
                    Ok(actual) => assert!(actual == expected, "wrong records for page {index}"),
                    Err(error) => {
                        assert_remedy(&error);
                        error_count += 1;
                    }
                }
            }
        }
    }
    assert!(error_count > 120, "error_count is {error_count}");
}

#[test]
fn stale_damaged_or_missing_checksums_are_rebuilt() {
    let directory = tempfile::tempdir().unwrap();
    let [_, checksum_path] = FILE_NAMES.map(|name| directory.path().join(name));
    create_storage(directory.path(), 50);
    let stale = fs::read(&checksum_path).unwrap();
    let (_, expected) = create_storage(directory.path(), 100);
    let mut damaged = fs::read(&checksum_path).unwrap();
    damaged[12..].fill(0xa5);
    for checksums in [damaged, stale, Vec::new()] {
        fs::write(&checksum_path, checksums).unwrap();
        let storage = DiskStorage::open(directory.path()).unwrap();
        assert!(read_records(&storage).unwrap() == expected);
    }
}

#[test]
fn bit_error_while_the_database_is_open_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.redb");
    // The records exceed the page cache, so the scan evicts the first of them.
    let (storage, expected) = create_storage(directory.path(), 80_000);
    assert!(read_records(&storage).unwrap() == expected);
    let (mut contents, value) = (fs::read(&path).unwrap(), &expected[77].1);
    let offset = contents
        .windows(value.len())
        .position(|window| window == value);
    contents[offset.unwrap()] ^= 1;
    fs::write(&path, contents).unwrap();
    assert_remedy(&read_records(&storage).map(drop).unwrap_err());
}
