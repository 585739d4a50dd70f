//! Property: whatever a segment file holds, storage either refuses it, or opens it and then keeps a
//! new commit across a restart.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use qlease_replica::storage::{MemoryStorage, Storage, StorageError, Table, Write};

/// The first byte of the input selects the file that the rest replaces. Only the last commit
/// segment may end with a torn record.
const FILE_NAMES: [&str; 3] = [
    "commits-00000000.log",
    "commits-00000001.log",
    "audit-00000000.log",
];

static FILES: LazyLock<BTreeMap<String, Vec<u8>>> = LazyLock::new(|| {
    let mut storage = MemoryStorage::default();
    for key in 1..=3 {
        storage
            .commit(create_writes(key))
            .expect("memory is writable");
    }
    storage.read_files().expect("memory is readable")
});

pub(crate) fn check_file(input: &[u8]) -> bool {
    let Some((selector, contents)) = input.split_first() else {
        return false;
    };
    let mut files = FILES.clone();
    let name = FILE_NAMES[usize::from(*selector) % FILE_NAMES.len()];
    files.insert(name.into(), contents.into());
    let mut storage = MemoryStorage::from_files(&files).expect("memory is writable");
    let scan_result = storage.open_view().and_then(|view| {
        Table::ALL
            .into_iter()
            .try_for_each(|table| view.scan(table, &[], &mut |_, _| ControlFlow::Continue(())))
    });
    if let Err(error) = scan_result {
        let is_expected = match error {
            StorageError::UnreadableAuditEntry(_) => name.starts_with("audit-"),
            _ => matches!(error, StorageError::Corrupt(_)),
        };
        assert!(is_expected, "{name}: {error}");
        return false;
    }
    storage
        .commit(create_writes(9))
        .expect("open storage is writable");
    storage.lose_power(0);
    let view = storage.open_view().expect("storage opens after a commit");
    for table in [Table::State, Table::Audit] {
        assert_eq!(
            view.get(table, &[9]).expect("the commit is readable"),
            Some(vec![9; 20])
        );
    }
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    (0..)
        .zip(FILE_NAMES)
        .map(|(selector, name)| [&[selector], &FILES[name][..]].concat())
        .collect()
}

fn create_writes(key: u8) -> Vec<Write> {
    [Table::State, Table::Audit]
        .map(|table| Write::Put(table, vec![key], vec![key; 20]))
        .into()
}
