//! Property: whatever the vote log file holds, storage either refuses it, or opens it and then
//! returns a newly appended record.

use std::fs;
use std::path::Path;

use qlease_replica::storage::{DiskStorage, Storage};
use tempfile::TempDir;

const FILE_NAME: &str = "votes.log";
const RECORD: &[u8] = b"appended record";

pub(crate) fn check_file(input: &[u8]) -> bool {
    let directory = TempDir::new().expect("the temporary directory is writable");
    fs::write(directory.path().join(FILE_NAME), input)
        .expect("the temporary directory is writable");
    let Ok(mut storage) = DiskStorage::open(directory.path()) else {
        return false;
    };
    let height = storage
        .read_vote_log()
        .expect("an open vote log is readable")
        .height;
    storage
        .append_vote_record(height, RECORD)
        .expect("an open vote log is writable");
    let log = storage
        .read_vote_log()
        .expect("an open vote log is readable");
    assert!(
        log.records.iter().any(|record| record == RECORD),
        "the appended record is missing from {log:?}"
    );
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let directory = TempDir::new().expect("the temporary directory is writable");
    [1, 1, 1, 2, 2]
        .map(|height| append_and_read_file(directory.path(), height))
        .into()
}

fn append_and_read_file(directory: &Path, height: u64) -> Vec<u8> {
    let mut storage = DiskStorage::open(directory).expect("undamaged storage opens");
    storage
        .append_vote_record(height, &vec![7; height as usize])
        .expect("an open vote log is writable");
    fs::read(directory.join(FILE_NAME)).expect("the vote log has the expected file name")
}
