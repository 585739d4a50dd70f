//! The commits that no checkpoint covers yet, in memory, and views through them.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use smallvec::SmallVec;

use super::{StorageError, Table, View, Visitor, Write};

/// The combined effect of consecutive commits.
#[derive(Clone, Default)]
pub(super) struct WriteBuffer {
    /// Indexed by [`Table`].
    pub(super) tables: [TableChanges; Table::ALL.len()],
    /// The prefixes of the buffered keys of [`Table::DigestIndex`].
    digest_prefixes: HashSet<[u8; 8]>,
}

#[derive(Clone, Default)]
pub(super) struct TableChanges {
    /// Whether all earlier records are removed.
    pub(super) is_cleared: bool,
    /// Most keys are inline, so a search follows no pointer for them. `None` is a deletion.
    pub(super) records: BTreeMap<SmallVec<[u8; 24]>, Option<Box<[u8]>>>,
}

/// The tables after applying `buffer` to `base`.
pub(super) struct BufferedView<V> {
    pub(super) buffer: Arc<WriteBuffer>,
    pub(super) base: V,
}

impl WriteBuffer {
    pub(super) fn apply_writes(&mut self, writes: Vec<Write>) {
        for write in writes {
            let (table, key, value) = match write {
                Write::Put(table, key, value) => (table, key, Some(value.into())),
                Write::Delete(table, key) => (table, key, None),
                Write::Clear(table) => {
                    self.tables[table as usize].is_cleared = true;
                    self.tables[table as usize].records.clear();
                    if table == Table::DigestIndex {
                        self.digest_prefixes.clear();
                    }
                    continue;
                }
            };
            if table == Table::DigestIndex {
                self.digest_prefixes.extend(key.first_chunk());
            }
            self.tables[table as usize]
                .records
                .insert(SmallVec::from_slice(&key), value);
        }
    }
}

impl<V: View> View for BufferedView<V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let changes = &self.buffer.tables[table as usize];
        match changes.records.get(key) {
            Some(value) => Ok(value.as_deref().map(Vec::from)),
            None if changes.is_cleared => Ok(None),
            None => self.base.get(table, key),
        }
    }

    fn has_digest_prefix(&self, prefix: [u8; 8]) -> Result<bool, StorageError> {
        let is_cleared = self.buffer.tables[Table::DigestIndex as usize].is_cleared;
        Ok(self.buffer.digest_prefixes.contains(&prefix)
            || !is_cleared && self.base.has_digest_prefix(prefix)?)
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let changes = &self.buffer.tables[table as usize];
        let range = (Bound::Included(first_key), Bound::Unbounded);
        let mut buffered = changes.records.range::<[u8], _>(range).peekable();
        let mut visit_record = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visitor(key, value))
        };
        let mut merge_record = |base_key: &[u8], base_value: &[u8]| {
            while let Some((key, value)) = buffered.next_if(|(key, _)| ***key < *base_key) {
                visit_record(key, value.as_deref())?;
            }
            let replacement = buffered.next_if(|(key, _)| ***key == *base_key);
            visit_record(
                base_key,
                replacement.map_or(Some(base_value), |(_, value)| value.as_deref()),
            )
        };
        let mut flow = ControlFlow::Continue(());
        if !changes.is_cleared {
            self.base.scan(table, first_key, &mut |key, value| {
                flow = merge_record(key, value);
                flow
            })?;
        }
        while flow.is_continue()
            && let Some((key, value)) = buffered.next()
        {
            flow = visit_record(key, value.as_deref());
        }
        Ok(())
    }
}
