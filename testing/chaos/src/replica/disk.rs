//! A disk that can be slow, full, or lose power.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, raise};
use parking_lot::Mutex;
use qlease_replica::storage::{StorageFile, open_storage_file};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::faults::Faults;
use crate::control::Effect;

/// A power loss keeps or drops each aligned unit of this many bytes independently.
const SECTOR_SIZE: u64 = 512;

/// How often a delayed sync checks whether its fault has ended.
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct FaultyDisk {
    faults: Arc<Faults>,
    unsynced: Mutex<UnsyncedWrites>,
}

/// Writes are tracked only while a power loss is pending. Earlier ones count as having reached the
/// disk, which is one of the outcomes that a real power loss allows.
#[derive(Debug, Default)]
struct UnsyncedWrites {
    sectors: Vec<SectorWrite>,
    completed_sync_count: u32,
}

/// The part of a write that falls into one sector.
#[derive(Debug)]
struct SectorWrite {
    file: Arc<dyn StorageFile>,
    offset: u64,
    previous_bytes: Vec<u8>,
}

#[derive(Debug)]
struct FaultyFile {
    disk: Arc<FaultyDisk>,
    file: Arc<dyn StorageFile>,
}

impl FaultyDisk {
    pub(super) fn new(faults: Arc<Faults>) -> Arc<Self> {
        Arc::new(Self {
            faults,
            unsynced: Mutex::default(),
        })
    }

    pub(super) fn open_file(self: &Arc<Self>, path: &Path) -> io::Result<Box<dyn StorageFile>> {
        Ok(Box::new(FaultyFile {
            disk: Arc::clone(self),
            file: open_storage_file(path)?.into(),
        }))
    }

    fn check_free_space(&self) -> io::Result<()> {
        let Some((fault_index, ())) = self
            .faults
            .find_effect(|effect| matches!(effect, Effect::FullDisk).then_some(()))
        else {
            return Ok(());
        };
        self.faults.add_evidence(fault_index, "refused_writes", 1);
        // The replica exits on this error.
        self.faults.flush_evidence();
        Err(nix::errno::Errno::ENOSPC.into())
    }

    fn delay_sync(&self) {
        let find_delay = || {
            self.faults.find_effect(|effect| match *effect {
                Effect::SlowSync { delay_ms } => Some(Duration::from_millis(delay_ms.into())),
                _ => None,
            })
        };
        let Some((fault_index, _)) = find_delay() else {
            return;
        };
        self.faults.add_evidence(fault_index, "delayed_syncs", 1);
        let start = Instant::now();
        while find_delay().is_some_and(|(_, delay)| start.elapsed() < delay) {
            std::thread::sleep(FAULT_POLL_INTERVAL);
        }
    }

    /// Returns the fault index, sync count and seed of a pending power loss.
    fn find_power_loss(&self) -> Option<(usize, (u32, u64))> {
        self.faults.find_effect(|effect| match *effect {
            Effect::PowerLoss { sync_count, seed } => Some((sync_count, seed)),
            _ => None,
        })
    }
}

impl StorageFile for FaultyFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        if length > self.get_length()? {
            self.disk.check_free_space()?;
        }
        let mut unsynced = self.disk.unsynced.lock();
        unsynced.discard_writes(&self.file, length);
        self.file.set_length(length)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.disk.check_free_space()?;
        let mut unsynced = self.disk.unsynced.lock();
        if self.disk.find_power_loss().is_some() {
            unsynced.record_write(&self.file, offset, data.len() as u64)?;
        }
        self.file.write_bytes(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.delay_sync();
        if let Some((fault_index, (sync_count, seed))) = self.disk.find_power_loss() {
            let mut unsynced = self.disk.unsynced.lock();
            if unsynced.completed_sync_count >= sync_count {
                let lost_byte_count = unsynced.revert_random_sectors(seed)?;
                self.disk
                    .faults
                    .add_evidence(fault_index, "interrupted_syncs", 1);
                self.disk
                    .faults
                    .add_evidence(fault_index, "lost_bytes", lost_byte_count);
                self.disk.faults.flush_evidence();
                raise(Signal::SIGKILL)?;
            }
            unsynced.completed_sync_count += 1;
            unsynced.discard_writes(&self.file, 0);
        }
        self.file.sync()
    }
}

impl UnsyncedWrites {
    /// Saves the bytes that a write is about to replace. Bytes past the end of the file are zero.
    fn record_write(
        &mut self,
        file: &Arc<dyn StorageFile>,
        mut offset: u64,
        length: u64,
    ) -> io::Result<()> {
        let (file_length, end) = (file.get_length()?, offset + length);
        while offset < end {
            let sector_end = (offset + 1).next_multiple_of(SECTOR_SIZE).min(end);
            let mut previous_bytes = vec![0; (sector_end - offset) as usize];
            let stored_length = file_length.clamp(offset, sector_end) - offset;
            file.read_bytes(offset, &mut previous_bytes[..stored_length as usize])?;
            self.sectors.push(SectorWrite {
                file: Arc::clone(file),
                offset,
                previous_bytes,
            });
            offset = sector_end;
        }
        Ok(())
    }

    /// Stops tracking the writes to `file` that end after `offset`.
    fn discard_writes(&mut self, file: &Arc<dyn StorageFile>, offset: u64) {
        self.sectors.retain(|write| {
            !Arc::ptr_eq(&write.file, file)
                || write.offset + write.previous_bytes.len() as u64 <= offset
        });
    }

    /// Reverts half of the sector writes, and returns the number of reverted bytes.
    fn revert_random_sectors(&self, seed: u64) -> io::Result<u64> {
        let mut random = StdRng::seed_from_u64(seed);
        let mut byte_count = 0;
        for write in self.sectors.iter().rev().filter(|_| random.random()) {
            write
                .file
                .write_bytes(write.offset, &write.previous_bytes)?;
            byte_count += write.previous_bytes.len() as u64;
        }
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_tears_unsynced_writes_and_keeps_synced_bytes() {
        let file: Arc<dyn StorageFile> = Arc::new(tempfile::tempfile().unwrap());
        let mut unsynced = UnsyncedWrites::default();
        for (offset, data) in [(0, vec![1; 700]), (700, vec![2; 9300])] {
            unsynced.discard_writes(&file, 0);
            unsynced
                .record_write(&file, offset, data.len() as u64)
                .unwrap();
            file.write_bytes(offset, &data).unwrap();
        }
        let lost_byte_count = unsynced.revert_random_sectors(1).unwrap() as usize;

        let mut content = vec![0; 10_000];
        file.read_bytes(0, &mut content).unwrap();
        assert_eq!(content[..700], [1; 700]);
        assert_eq!(
            content.iter().filter(|byte| **byte == 0).count(),
            lost_byte_count
        );
        assert!((1..9300).contains(&lost_byte_count));
    }
}
