//! Storage in memory, for tests and deterministic simulation.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Storage, StorageError, Table, View, Visitor, VoteRecords, Write};

/// A simulated disk. Clones share their contents, so a clone outlives a simulated crash.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage(Arc<Mutex<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    tables: Tables,
    vote_log: VoteRecords,
}

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// Copy-on-write tables, indexed by [`Table`].
#[derive(Clone, Debug, Default)]
struct Tables([Arc<Records>; Table::ALL.len()]);

impl MemoryStorage {
    /// Returns an independent copy of the current contents, like a disk image.
    pub fn copy_contents(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_contents().clone())))
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Storage for MemoryStorage {
    fn open_view(&self) -> Result<Box<dyn View>, StorageError> {
        Ok(Box::new(self.lock_contents().tables.clone()))
    }

    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        let tables = &mut self.lock_contents().tables;
        for write in writes {
            match write {
                Write::Put(table, key, value) => drop(tables.get_mut(table).insert(key, value)),
                Write::Delete(table, key) => drop(tables.get_mut(table).remove(&key)),
                Write::Clear(table) => tables.get_mut(table).clear(),
            }
        }
        Ok(())
    }

    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError> {
        let log = &mut self.lock_contents().vote_log;
        if log.height != height {
            log.height = height;
            log.records.clear();
        }
        log.records.push(record.to_vec());
        Ok(())
    }

    fn read_vote_log(&self) -> Result<VoteRecords, StorageError> {
        Ok(self.lock_contents().vote_log.clone())
    }
}

impl Tables {
    fn get_mut(&mut self, table: Table) -> &mut Records {
        Arc::make_mut(&mut self.0[table as usize])
    }
}

impl View for Tables {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0[table as usize].get(key).cloned())
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let range = (Bound::Included(first_key), Bound::Unbounded);
        for (key, value) in self.0[table as usize].range::<[u8], _>(range) {
            if visitor(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }
}
