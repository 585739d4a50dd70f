//! Files in memory that a power loss damages as it may damage real ones.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::StorageFile;
use super::directory::Directory;

/// A power loss keeps or drops each aligned unit of this many bytes independently.
const SECTOR_BYTES: usize = 512;

/// One process's access to a disk. Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct SimulatedDisk(Arc<Mutex<DiskContents>>);

#[derive(Clone, Debug, Default)]
struct DiskContents {
    files: BTreeMap<String, FileContents>,
    /// The files whose removal is not yet durable.
    removed_files: BTreeMap<String, FileContents>,
    /// The number of changes and syncs after which all further ones fail.
    remaining_operation_count: Option<usize>,
}

#[derive(Clone, Debug, Default)]
struct FileContents {
    bytes: Vec<u8>,
    durable_length: usize,
    /// The durable bytes of each sector that has changed since the last sync, by offset.
    durable_sectors: BTreeMap<usize, Vec<u8>>,
    has_durable_name: bool,
}

#[derive(Debug)]
struct SimulatedFile(SimulatedDisk, String);

impl SimulatedDisk {
    /// Returns an independent disk without a pending failure. Unsynced writes stay unsynced.
    pub(super) fn copy_contents(&self) -> Self {
        let contents = DiskContents {
            remaining_operation_count: None,
            ..self.lock_contents().clone()
        };
        Self(Arc::new(Mutex::new(contents)))
    }

    pub(super) fn fail_after(&self, operation_count: usize) {
        self.lock_contents().remaining_operation_count = Some(operation_count);
    }

    /// Keeps a random subset of the unsynced sectors, lengths, creations and removals.
    pub(super) fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let DiskContents {
            files,
            removed_files,
            ..
        } = &mut *self.lock_contents();
        files.extend(
            std::mem::take(removed_files)
                .into_iter()
                .filter(|_| rng.random()),
        );
        files.retain(|_, file| file.has_durable_name || rng.random());
        for file in files.values_mut() {
            let length = if rng.random() {
                file.bytes.len()
            } else {
                file.durable_length
            };
            let loss_probability = [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)];
            file.bytes
                .resize(file.bytes.len().max(file.durable_length), 0);
            for (offset, mut sector) in std::mem::take(&mut file.durable_sectors) {
                if offset < file.bytes.len() && rng.random_bool(loss_probability) {
                    sector.resize(SECTOR_BYTES.min(file.bytes.len() - offset), 0);
                    file.bytes[offset..][..sector.len()].copy_from_slice(&sector);
                }
            }
            file.bytes.truncate(length);
            file.durable_length = length;
            file.has_durable_name = true;
        }
    }

    fn lock_contents(&self) -> MutexGuard<'_, DiskContents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, DiskContents>> {
        let mut contents = self.lock_contents();
        if let Some(count) = &mut contents.remaining_operation_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("simulated failure"))?;
        }
        Ok(contents)
    }
}

impl DiskContents {
    fn get_file(&mut self, name: &str) -> io::Result<&mut FileContents> {
        self.files
            .get_mut(name)
            .ok_or(io::ErrorKind::NotFound.into())
    }
}

impl FileContents {
    fn save_durable_sectors(&mut self, start: usize, end: usize) {
        for offset in (start - start % SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
            let sector = self
                .bytes
                .get(offset..self.bytes.len().min(offset + SECTOR_BYTES));
            self.durable_sectors
                .entry(offset)
                .or_insert_with(|| sector.unwrap_or_default().to_vec());
        }
    }
}

impl Directory for SimulatedDisk {
    fn get_path(&self) -> &Path {
        Path::new("memory")
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn StorageFile>> {
        if !self.lock_contents().files.contains_key(name) {
            self.start_operation()?
                .files
                .insert(name.into(), FileContents::default());
        }
        Ok(Box::new(SimulatedFile(self.clone(), name.into())))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_contents().files.keys().cloned().collect())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut contents = self.start_operation()?;
        let entry = contents.files.remove_entry(name);
        contents.removed_files.extend(entry);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut contents = self.start_operation()?;
        contents.removed_files.clear();
        contents
            .files
            .values_mut()
            .for_each(|file| file.has_durable_name = true);
        Ok(())
    }
}

impl StorageFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock_contents().get_file(&self.1)?.bytes.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut contents = self.0.start_operation()?;
        let file = contents.get_file(&self.1)?;
        file.save_durable_sectors(length as usize, file.bytes.len());
        file.bytes.resize(length as usize, 0);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut contents = self.0.lock_contents();
        let bytes = contents.get_file(&self.1)?.bytes.get(offset as usize..);
        io::Read::read_exact(&mut bytes.unwrap_or_default(), buffer)
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut contents = self.0.start_operation()?;
        let file = contents.get_file(&self.1)?;
        let (start, end) = (offset as usize, offset as usize + data.len());
        file.save_durable_sectors(start, end);
        file.bytes.resize(file.bytes.len().max(end), 0);
        file.bytes[start..end].copy_from_slice(data);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut contents = self.0.start_operation()?;
        let file = contents.get_file(&self.1)?;
        file.durable_sectors.clear();
        file.durable_length = file.bytes.len();
        Ok(())
    }
}
