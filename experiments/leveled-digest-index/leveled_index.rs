//! Stores the random keys of [`Table::DigestIndex`] at a nearly constant cost for each.
//!
//! One B-tree would rewrite a page for each key. Here a checkpoint inserts into a small tree, and
//! each tree passes a range of adjacent keys on to one that is [`LEVEL_RATIO`] times larger, so a
//! rewritten page takes many keys. See `journal/block-log.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use redb::{ReadableTable, ReadableTableMetadata, TableDefinition};

use super::Visitor;
use super::write_buffer::TableChanges;

const LEVEL_RATIO: u64 = 16;
/// The last level is unbounded. By default it reaches its ratio with a billion keys.
pub(super) const LEVELS: [TableDefinition<'static, u128, ()>; 4] = [
    TableDefinition::new("digests-0"),
    TableDefinition::new("digests-1"),
    TableDefinition::new("digests-2"),
    TableDefinition::new("digests-3"),
];

/// For each level, the key from which it next passes keys on. That is where it is densest.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct MergeCursors([u128; LEVELS.len() - 1]);

/// The levels that have keys.
pub(super) struct IndexView(Vec<redb::ReadOnlyTable<u128, ()>>);

/// Applies `changes`, and leaves at most `first_level_size` keys in the first level.
pub(super) fn apply_changes(
    transaction: &redb::WriteTransaction,
    changes: &TableChanges,
    cursors: &mut MergeCursors,
    first_level_size: u64,
) -> Result<(), redb::Error> {
    let list_keys = |is_deleted| {
        let records = changes
            .records
            .iter()
            .filter(|(_, value)| value.is_none() == is_deleted);
        Vec::from_iter(records.map(|(key, _)| decode_key(key)))
    };
    let (mut keys, deleted_keys) = (list_keys(false), list_keys(true));
    for (level, definition) in LEVELS.into_iter().enumerate() {
        if changes.is_cleared {
            transaction.delete_table(definition)?;
        }
        let mut table = transaction.open_table(definition)?;
        for key in keys.drain(..) {
            table.insert(key, ())?;
        }
        for key in &deleted_keys {
            table.remove(key)?;
        }
        let Some(cursor) = cursors.0.get_mut(level) else {
            break;
        };
        let excess_count = table
            .len()?
            .saturating_sub(first_level_size * LEVEL_RATIO.pow(level as u32));
        let records = table.range(*cursor..)?.chain(table.range(..*cursor)?);
        for record in records.take(excess_count as usize) {
            keys.push(record?.0.value());
        }
        for key in &keys {
            table.remove(key)?;
            *cursor = *key;
        }
    }
    Ok(())
}

impl IndexView {
    pub(super) fn open(transaction: &redb::ReadTransaction) -> Result<Self, redb::Error> {
        let mut levels = Vec::new();
        for definition in LEVELS {
            let table = transaction.open_table(definition)?;
            if !table.is_empty()? {
                levels.push(table);
            }
        }
        Ok(Self(levels))
    }

    pub(super) fn contains_key(&self, key: &[u8]) -> Result<bool, redb::Error> {
        let mut levels = self.0.iter();
        levels.try_fold(false, |is_found, level| {
            Ok(is_found || level.get(decode_key(key))?.is_some())
        })
    }

    pub(super) fn scan_keys(
        &self,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), redb::Error> {
        let mut start = Some(decode_key(first_key));
        while let Some(key) = start
            .map(|start| self.find_next_key(start))
            .transpose()?
            .flatten()
            && visitor(&key.to_be_bytes(), &[]).is_continue()
        {
            start = key.checked_add(1);
        }
        Ok(())
    }

    fn find_next_key(&self, start: u128) -> Result<Option<u128>, redb::Error> {
        let mut lowest_key = None;
        for level in &self.0 {
            if let Some((key, _)) = level.range(start..)?.next().transpose()? {
                lowest_key = Some(key.value().min(lowest_key.unwrap_or(u128::MAX)));
            }
        }
        Ok(lowest_key)
    }
}

/// Pads a shorter `key` with zeros.
fn decode_key(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| {
        key.get(index).copied().unwrap_or(0)
    }))
}
