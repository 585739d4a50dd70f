//! Cuts the power at every file operation of a sequence of votes and commits.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use qlease_replica::storage::{DiskStorage, Storage, StorageError, StorageFile, Table, Write};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECTOR_BYTES: usize = 512;
const LAST_HEIGHT: u8 = 4;
const TABLES: [Table; 3] = [Table::State, Table::Chain, Table::Blocks];

#[derive(Debug, Default)]
struct FileContents {
    cached: Vec<u8>,
    durable: Vec<u8>,
}

#[derive(Debug, Default)]
struct Disk {
    files: BTreeMap<PathBuf, FileContents>,
    remaining_operation_count: usize,
}

impl Disk {
    /// Keeps a random subset of the unsynced sectors, and either the old or the new length.
    fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        for file in self.files.values_mut() {
            if rng.random() {
                file.durable.resize(file.cached.len(), 0);
            }
            for (durable, cached) in file
                .durable
                .chunks_mut(SECTOR_BYTES)
                .zip(file.cached.chunks(SECTOR_BYTES))
            {
                let length = if rng.random() {
                    durable.len().min(cached.len())
                } else {
                    0
                };
                durable[..length].copy_from_slice(&cached[..length]);
            }
            file.cached.clone_from(&file.durable);
        }
        self.remaining_operation_count = usize::MAX;
    }
}

#[derive(Debug)]
struct File(Arc<Mutex<Disk>>, PathBuf);

impl File {
    fn access_contents<T>(
        &self,
        operation_count: usize,
        operation: impl FnOnce(&mut FileContents) -> T,
    ) -> io::Result<T> {
        let mut disk = self.0.lock().unwrap();
        disk.remaining_operation_count = disk
            .remaining_operation_count
            .checked_sub(operation_count)
            .ok_or(io::ErrorKind::BrokenPipe)?;
        Ok(operation(disk.files.entry(self.1.clone()).or_default()))
    }
}

impl StorageFile for File {
    fn get_length(&self) -> io::Result<u64> {
        self.access_contents(0, |file| file.cached.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.access_contents(1, |file| file.cached.resize(length as usize, 0))
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.access_contents(0, |file| {
            io::Read::read_exact(
                &mut file.cached.get(offset as usize..).unwrap_or_default(),
                buffer,
            )
        })?
    }

    fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.access_contents(1, |file| {
            let range = offset as usize..offset as usize + data.len();
            file.cached.resize(file.cached.len().max(range.end), 0);
            file.cached[range].copy_from_slice(data);
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.access_contents(1, |file| file.durable.clone_from(&file.cached))
    }
}

fn open_storage(directory: &Path, disk: &Arc<Mutex<Disk>>) -> Result<DiskStorage, StorageError> {
    DiskStorage::open_with_files(directory, |path| {
        Ok(Box::new(File(disk.clone(), path.to_owned())))
    })
}

/// Votes twice and commits at each height. `confirmed` is the last committed height, and the number
/// of confirmed votes after it.
fn write_heights(
    mut storage: DiskStorage,
    confirmed: &mut (u8, usize),
) -> Result<(), StorageError> {
    for height in 1..=LAST_HEIGHT {
        for _ in 0..2 {
            storage.append_vote_record(height.into(), &[height; 1500])?;
            confirmed.1 += 1;
        }
        storage.commit(
            TABLES
                .map(|table| Write::Put(table, b"key".to_vec(), vec![height; 9000]))
                .into(),
        )?;
        *confirmed = (height, 0);
    }
    Ok(())
}

#[test]
fn confirmed_writes_survive_and_commits_are_atomic() {
    let directory = tempfile::tempdir().unwrap();
    for seed in 0.. {
        let disk = Arc::new(Mutex::new(Disk {
            remaining_operation_count: seed as usize / 4,
            ..Disk::default()
        }));
        let mut confirmed = (0, 0);
        let result = open_storage(directory.path(), &disk)
            .and_then(|storage| write_heights(storage, &mut confirmed));
        disk.lock()
            .unwrap()
            .lose_power(&mut ChaCha8Rng::seed_from_u64(seed));

        let storage = open_storage(directory.path(), &disk)
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let view = storage.open_view().unwrap();
        let heights = TABLES.map(|table| {
            view.get(table, b"key")
                .unwrap()
                .map_or(0, |value| value[8999])
        });
        assert!(
            heights == [confirmed.0; 3] || heights == [confirmed.0 + 1; 3],
            "seed {seed}: {heights:?} after {confirmed:?}"
        );
        let votes = storage.read_vote_log().unwrap();
        assert!(
            votes.damaged_height <= Some(heights[0].into()),
            "seed {seed}"
        );
        if confirmed.1 > 0 {
            assert_eq!(
                votes.records[..confirmed.1],
                vec![vec![confirmed.0 + 1; 1500]; confirmed.1],
                "seed {seed}"
            );
        }
        if result.is_ok() {
            return;
        }
    }
}
