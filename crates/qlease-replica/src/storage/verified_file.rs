//! Detects pages of the database that change on disk while the replica runs.
//!
//! redb verifies its checksums only when it opens a file. That pass reads every page in use, so a
//! CRC-32 of each page as it was first read or last written covers all later reads. The checksums
//! stay in memory, 2 MB for each GB of the file, and the file's format is unchanged.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::StorageFile;

/// redb reads and writes whole pages of this size, except for its header.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub(super) struct VerifiedFile {
    file: Box<dyn StorageFile>,
    /// By page index. The lock is held during I/O, so that a page and its checksum change together.
    checksums: Mutex<Vec<Option<u32>>>,
}

impl VerifiedFile {
    pub(super) fn new(file: Box<dyn StorageFile>) -> Self {
        Self {
            file,
            checksums: Mutex::default(),
        }
    }

    fn lock_checksums(&self) -> MutexGuard<'_, Vec<Option<u32>>> {
        self.checksums
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl StorageFile for VerifiedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut checksums = self.lock_checksums();
        checksums.truncate(length as usize / PAGE_BYTES);
        self.file.set_length(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut checksums = self.lock_checksums();
        self.file.read_bytes(offset, buffer)?;
        for (index, checksum) in compute_checksums(offset as usize, buffer) {
            if let Some(actual) = checksum
                && *get_entry(&mut checksums, index).get_or_insert(actual) != actual
            {
                let message = format!("page {index} has changed on disk");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut checksums = self.lock_checksums();
        for (index, checksum) in compute_checksums(offset as usize, data) {
            *get_entry(&mut checksums, index) = checksum;
        }
        self.file.write_bytes(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// Yields the index of each page that `data` overlaps, with a checksum if it covers the whole page.
fn compute_checksums(offset: usize, data: &[u8]) -> impl Iterator<Item = (usize, Option<u32>)> {
    (offset / PAGE_BYTES..(offset + data.len()).div_ceil(PAGE_BYTES)).map(move |index| {
        let start = (index * PAGE_BYTES).checked_sub(offset);
        let page = start.and_then(|start| data.get(start..start + PAGE_BYTES));
        (index, page.map(crc32fast::hash))
    })
}

fn get_entry(checksums: &mut Vec<Option<u32>>, index: usize) -> &mut Option<u32> {
    checksums.resize(checksums.len().max(index + 1), None);
    &mut checksums[index]
}
