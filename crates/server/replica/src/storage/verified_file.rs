//! Verifies each page of the database when it is read, against checksums in a second file.
//!
//! redb verifies its own checksums only in a scan of the whole database, which takes too long for
//! every start. See `journal/database-damage.md`.
//!
//! ```text
//! checksum file = magic (4) | synced header's CRC (4) | latest header's CRC (4) | page CRC (4)*
//! ```
//!
//! The checksums are *complete* if they cover every page in use, which the header CRCs attest. Each
//! commit changes the database's header, so neither CRC matches once anything else has written the
//! database. The caller then has redb scan it, and the reads of that scan record new checksums.
//!
//! The checksum file is synced before the database, and redb refers to a page only after it has
//! synced it. So after a crash, each page in use matches its checksum.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::StorageFile;

/// Identifies the format; the last byte is its version.
const MAGIC: [u8; 4] = *b"QPC\x01";
/// The magic and both header CRCs.
const PREFIX_BYTES: usize = 12;
/// redb reads and writes whole pages of this size, except for its header in the first page.
pub(super) const PAGE_BYTES: usize = 4096;

/// A checkpoint syncs its pages in portions of this size. A sync of the logs then waits for at most
/// one portion, 130 ms at 125 MB/s.
const UNSYNCED_BYTES_MAX: usize = 16 << 20;

/// A little-endian CRC-32.
type Checksum = [u8; 4];

/// The entry of a page that has no checksum yet.
const UNKNOWN: Checksum = [0; 4];

#[derive(Debug)]
pub(super) struct VerifiedFile {
    database: Box<dyn StorageFile>,
    checksum_file: Box<dyn StorageFile>,
    /// The checksum of the database's header at the last sync, or `None` while incomplete. A read of
    /// a valid page does not take the lock, so it never waits for a checkpoint.
    synced_header: Mutex<Option<Checksum>>,
    unsynced_bytes: AtomicUsize,
    /// redb ignores the error of a write that a reader starts, and Linux reports a failed sync only once.
    has_failed_sync: Mutex<bool>,
}

impl VerifiedFile {
    pub(super) fn open(
        database: Box<dyn StorageFile>,
        checksum_file: Box<dyn StorageFile>,
    ) -> io::Result<Self> {
        let expected_length = compute_entry_offset(database.get_length()?);
        let header = compute_header_checksum(&*database)?;
        let mut prefix = [UNKNOWN; 3];
        if checksum_file.get_length()? >= expected_length {
            checksum_file.read_bytes(0, prefix.as_flattened_mut())?;
        }
        let is_complete = prefix[0] == MAGIC && prefix[1..].contains(&header);
        let file = Self {
            database,
            checksum_file,
            synced_header: Mutex::new(Some(header)),
            unsynced_bytes: AtomicUsize::new(0),
            has_failed_sync: Mutex::new(false),
        };
        if !is_complete {
            file.discard_checksums()?;
        }
        Ok(file)
    }

    pub(super) fn has_complete_checksums(&self) -> bool {
        self.lock_synced_header().is_some()
    }

    pub(super) fn discard_checksums(&self) -> io::Result<()> {
        *self.lock_synced_header() = None;
        self.checksum_file.set_length(0)?;
        self.checksum_file.sync()?;
        self.checksum_file
            .set_length(compute_entry_offset(self.database.get_length()?))
    }

    /// Records that redb has read and verified every page in use.
    pub(super) fn mark_checksums_complete(&self) -> io::Result<()> {
        // The next write of the header attests the checksums, and must not become durable first.
        self.checksum_file.sync()?;
        *self.lock_synced_header() = Some(compute_header_checksum(&*self.database)?);
        Ok(())
    }

    fn sync_database(&self) -> io::Result<()> {
        self.unsynced_bytes.store(0, Ordering::Relaxed);
        let mut has_failed = self
            .has_failed_sync
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if *has_failed {
            return Err(io::Error::other("an earlier sync of the database failed"));
        }
        self.database.sync().inspect_err(|_| *has_failed = true)
    }

    fn lock_synced_header(&self) -> MutexGuard<'_, Option<Checksum>> {
        self.synced_header
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl StorageFile for VerifiedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.database.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.checksum_file
            .set_length(compute_entry_offset(length))?;
        self.database.set_length(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.database.read_bytes(offset, buffer)?;
        let Some(actual) = compute_page_checksums(offset, buffer)? else {
            return Ok(());
        };
        let entry_offset = compute_entry_offset(offset);
        let mut expected = vec![UNKNOWN; actual.len()];
        self.checksum_file
            .read_bytes(entry_offset, expected.as_flattened_mut())?;
        if actual == expected {
            return Ok(());
        }
        if !self.has_complete_checksums() && expected.iter().all(|entry| *entry == UNKNOWN) {
            return self
                .checksum_file
                .write_bytes(entry_offset, actual.as_flattened());
        }
        // The next start scans the database, which shows whether the page or its checksum is damaged.
        *self.lock_synced_header() = None;
        self.checksum_file.write_bytes(0, &[0; PREFIX_BYTES])?;
        let message = format!("the page at offset {offset} does not match its checksum");
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.unsynced_bytes.fetch_add(data.len(), Ordering::Relaxed) >= UNSYNCED_BYTES_MAX {
            self.sync_database()?;
        }
        self.database.write_bytes(offset, data)?;
        match (
            compute_page_checksums(offset, data)?,
            *self.lock_synced_header(),
        ) {
            (Some(entries), _) => self
                .checksum_file
                .write_bytes(compute_entry_offset(offset), entries.as_flattened()),
            (None, Some(synced_header)) => {
                let prefix = [
                    MAGIC,
                    synced_header,
                    compute_header_checksum(&*self.database)?,
                ];
                self.checksum_file.write_bytes(0, prefix.as_flattened())
            }
            (None, None) => Ok(()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.checksum_file.sync()?;
        self.sync_database()?;
        if let Some(header) = &mut *self.lock_synced_header() {
            *header = compute_header_checksum(&*self.database)?;
        }
        Ok(())
    }
}

/// Returns the offset in the checksum file of the entry for the page at `page_offset`.
fn compute_entry_offset(page_offset: u64) -> u64 {
    PREFIX_BYTES as u64 + page_offset / PAGE_BYTES as u64 * size_of::<Checksum>() as u64
}

/// Returns the checksum of each page of `data`, or `None` if `data` is part of the header's page.
fn compute_page_checksums(offset: u64, data: &[u8]) -> io::Result<Option<Vec<Checksum>>> {
    if offset + data.len() as u64 <= PAGE_BYTES as u64 {
        return Ok(None);
    }
    if !offset.is_multiple_of(PAGE_BYTES as u64) || !data.len().is_multiple_of(PAGE_BYTES) {
        let message = format!(
            "access to {} bytes at offset {offset}, expected whole pages of {PAGE_BYTES} bytes",
            data.len()
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(Some(
        data.chunks(PAGE_BYTES).map(compute_checksum).collect(),
    ))
}

fn compute_header_checksum(database: &dyn StorageFile) -> io::Result<Checksum> {
    let mut page = vec![0; database.get_length()?.min(PAGE_BYTES as u64) as usize];
    database.read_bytes(0, &mut page)?;
    Ok(compute_checksum(&page))
}

fn compute_checksum(page: &[u8]) -> Checksum {
    crc32fast::hash(page).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::directory::Directory;
    use crate::storage::simulated_disk::SimulatedDisk;

    #[test]
    fn no_sync_succeeds_after_one_that_failed_inside_a_write() {
        let disk = SimulatedDisk::default();
        let [database, checksums] = ["a", "b"].map(|name| disk.open_file(name).unwrap());
        let file = VerifiedFile::open(database, checksums).unwrap();
        file.unsynced_bytes
            .store(UNSYNCED_BYTES_MAX, Ordering::Relaxed);
        disk.fail_after(0);
        assert!(file.write_bytes(0, &[1]).is_err());
        disk.fail_after(usize::MAX);
        assert!(file.sync().is_err());
    }
}
