//! The file interface beneath [`super::DiskStorage`].

use std::fmt::Debug;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// A random-access file. Until [`Self::sync`] returns, a crash may drop any part of a write.
pub trait StorageFile: Debug + Send + Sync + 'static {
    /// Returns the file's length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file to `length`, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Fills `buffer` with the bytes at `offset`.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data` at `offset`, extending the file if necessary.
    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Makes all earlier writes durable.
    fn sync(&self) -> io::Result<()>;
}

/// Opens or creates the file at `path`, private to its owner.
pub fn open_storage_file(path: &Path) -> io::Result<Box<dyn StorageFile>> {
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    Ok(Box::new(file))
}

impl StorageFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn sync(&self) -> io::Result<()> {
        // After a failed writeback Linux marks the pages clean and keeps them. A restarted replica
        // would read them, sync without an error, and take them for durable.
        self.sync_data().inspect_err(|_| {
            if let Err(error) = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed) {
                tracing::error!(%error, "cannot drop unsynced pages; reboot before restarting");
            }
        })
    }
}
