//! The contract of the storage implementations.

use std::ops::ControlFlow;

use qlease_replica::storage::{
    DiskStorage, MemoryStorage, Storage, StorageError, Table, View, Write,
};

fn put_key(table: Table, key: u8) -> Write {
    Write::Put(table, vec![key], vec![key; 3])
}

fn list_keys(view: &dyn View, table: Table, first_key: &[u8]) -> Vec<u8> {
    let mut keys = Vec::new();
    view.scan(table, first_key, &mut |key, _| {
        keys.extend_from_slice(key);
        ControlFlow::Continue(())
    })
    .unwrap();
    keys
}

fn check_contract(storage: &mut dyn Storage) {
    let writes = [3, 1, 2].map(|key| put_key(Table::State, key));
    storage.commit(writes.to_vec()).unwrap();
    storage.commit(vec![put_key(Table::Decisions, 7)]).unwrap();
    let old_view = storage.open_view().unwrap();
    storage
        .commit(vec![
            Write::Delete(Table::State, vec![2]),
            Write::Clear(Table::Decisions),
            put_key(Table::Decisions, 8),
        ])
        .unwrap();
    let new_view = storage.open_view().unwrap();

    assert_eq!(list_keys(&*old_view, Table::State, &[2]), [2, 3]);
    assert_eq!(list_keys(&*old_view, Table::Decisions, &[]), [7]);
    assert_eq!(list_keys(&*new_view, Table::State, &[]), [1, 3]);
    assert_eq!(list_keys(&*new_view, Table::Decisions, &[]), [8]);
    assert_eq!(new_view.get(Table::State, &[3]).unwrap(), Some(vec![3; 3]));

    for (height, record) in [(1, b"a"), (2, b"b"), (2, b"c")] {
        storage.append_vote_record(height, record).unwrap();
    }
    let log = storage.read_vote_log().unwrap();
    assert_eq!(log.height, 2);
    assert_eq!(log.records, [b"b", b"c"]);
}

#[test]
fn memory_storage_meets_the_contract() {
    check_contract(&mut MemoryStorage::default());
}

#[test]
fn disk_storage_meets_the_contract_and_survives_reopening() {
    let directory = tempfile::tempdir().unwrap();
    check_contract(&mut DiskStorage::open(directory.path()).unwrap());
    let mut storage = DiskStorage::open(directory.path()).unwrap();
    assert_eq!(
        list_keys(&*storage.open_view().unwrap(), Table::State, &[]),
        [1, 3]
    );
    assert_eq!(storage.read_vote_log().unwrap().records, [b"b", b"c"]);
}

#[test]
fn data_directory_cannot_be_opened_twice() {
    let directory = tempfile::tempdir().unwrap();
    let _storage = DiskStorage::open(directory.path()).unwrap();
    assert!(matches!(
        DiskStorage::open(directory.path()),
        Err(StorageError::Locked(_))
    ));
}

#[test]
fn r6_database_without_its_vote_log_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = DiskStorage::open(directory.path()).unwrap();
    storage.commit(vec![put_key(Table::Local, 1)]).unwrap();
    drop(storage);
    std::fs::remove_file(directory.path().join("votes.log")).unwrap();
    for _ in 0..2 {
        assert!(matches!(
            DiskStorage::open(directory.path()),
            Err(StorageError::Corrupt(_))
        ));
    }
}

#[test]
fn an_append_repairs_the_header_of_the_audit_segment() {
    let directory = tempfile::tempdir().unwrap();
    let mut storage = DiskStorage::open(directory.path()).unwrap();
    storage.commit(vec![put_key(Table::Audit, 1)]).unwrap();
    let path = directory.path().join("audit-00000000.log");
    let mut contents = std::fs::read(&path).unwrap();
    contents[..24].fill(0);
    std::fs::write(&path, contents).unwrap();
    storage.commit(vec![put_key(Table::Audit, 2)]).unwrap();
    drop(storage);
    let storage = DiskStorage::open(directory.path()).unwrap();
    let view = storage.open_view().unwrap();
    assert_eq!(list_keys(&*view, Table::Audit, &[]), [1, 2]);
}
