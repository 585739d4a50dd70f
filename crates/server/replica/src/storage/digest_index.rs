//! Stores the random keys of [`Table::DigestIndex`](super::Table::DigestIndex).
//!
//! One B-tree would rewrite a page for each key. Here only recent keys are in a tree. When it is full,
//! the keys of one *partition*, which share their first bits, move to a sorted *run* of full pages. A
//! partition's runs merge like the bits of a binary counter, so twice the history adds 8 bytes of
//! writes for a key, and half a page to a look-up. See `journal/block-log.md`.

use std::ops::RangeInclusive;

use redb::{ReadableTable, ReadableTableMetadata, TableDefinition};

use super::Visitor;
use super::write_buffer::TableChanges;

/// Only the first gains keys. Development builds of version 0.3.0 moved older keys to the others.
const TREES: [TableDefinition<'static, u128, ()>; 4] = [
    TableDefinition::new("digests-0"),
    TableDefinition::new("digests-1"),
    TableDefinition::new("digests-2"),
    TableDefinition::new("digests-3"),
];
const RUNS: TableDefinition<'static, ChunkKey, &[u8]> = TableDefinition::new("digest-runs");
/// How many times [`move_partition`] has moved keys.
const MOVE_COUNT: TableDefinition<'static, (), u64> = TableDefinition::new("digest-moves");

const PARTITION_COUNT: u64 = 64;
/// A chunk of a run has as many keys as fit a page.
const CHUNK_KEY_COUNT: usize = 252;

/// The partition, the level of the run, and the chunk's last key.
type ChunkKey = (u8, u8, u128);

pub(super) struct IndexView {
    /// The trees that have keys.
    trees: Vec<redb::ReadOnlyTable<u128, ()>>,
    runs: redb::ReadOnlyTable<ChunkKey, &'static [u8]>,
    move_count: u64,
}

/// Applies `changes`, and creates missing tables.
pub(super) fn apply_changes(
    transaction: &redb::WriteTransaction,
    changes: &TableChanges,
) -> Result<(), redb::Error> {
    if changes.is_cleared {
        transaction.delete_table(RUNS)?;
        transaction.delete_table(MOVE_COUNT)?;
    }
    transaction.open_table(RUNS)?;
    transaction.open_table(MOVE_COUNT)?;
    for definition in TREES {
        if changes.is_cleared {
            transaction.delete_table(definition)?;
        }
        transaction.open_table(definition)?;
    }
    let mut tree = transaction.open_table(TREES[0])?;
    for (key, value) in &changes.records {
        assert!(value.is_some(), "the digest index cannot delete a key");
        tree.insert(decode_key(key), ())?;
    }
    Ok(())
}

/// Moves the next partition to a run if the tree has over `key_count_max` keys. Returns the run's size
/// in bytes.
pub(super) fn move_partition(
    transaction: &redb::WriteTransaction,
    key_count_max: u64,
) -> Result<Option<usize>, redb::Error> {
    let mut tree = transaction.open_table(TREES[0])?;
    if tree.len()? <= key_count_max {
        return Ok(None);
    }
    let mut count_table = transaction.open_table(MOVE_COUNT)?;
    let move_count = count_table.get(())?.map_or(0, |count| count.value());
    count_table.insert((), move_count + 1)?;
    let partition = (move_count % PARTITION_COUNT) as u8;
    let level = compute_counter(partition, move_count + 1).trailing_zeros() as u8;

    let mut keys = Vec::new();
    tree.retain_in(get_key_range(partition), |key, ()| {
        keys.push(key.to_be_bytes());
        false
    })?;
    let mut runs = transaction.open_table(RUNS)?;
    runs.retain_in((partition, 0, 0)..(partition, level, 0), |_, chunk| {
        keys.extend(chunk.as_chunks().0);
        false
    })?;
    keys.sort();
    keys.dedup();
    for chunk in keys.chunks(CHUNK_KEY_COUNT) {
        let last_key = u128::from_be_bytes(chunk[chunk.len() - 1]);
        runs.insert((partition, level, last_key), chunk.as_flattened())?;
    }
    Ok(Some(size_of_val(&*keys)))
}

impl IndexView {
    pub(super) fn open(transaction: &redb::ReadTransaction) -> Result<Self, redb::Error> {
        let mut trees = Vec::new();
        for definition in TREES {
            let tree = transaction.open_table(definition)?;
            if !tree.is_empty()? {
                trees.push(tree);
            }
        }
        let move_count = transaction.open_table(MOVE_COUNT)?;
        Ok(Self {
            trees,
            runs: transaction.open_table(RUNS)?,
            move_count: move_count.get(())?.map_or(0, |count| count.value()),
        })
    }

    pub(super) fn contains_key(&self, key: &[u8]) -> Result<bool, redb::Error> {
        Ok(self.find_next_key(decode_key(key))? == Some(decode_key(key)))
    }

    pub(super) fn scan_keys(
        &self,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), redb::Error> {
        let mut start = Some(decode_key(first_key));
        while let Some(first_key) = start
            && let Some(key) = self.find_next_key(first_key)?
            && visitor(&key.to_be_bytes(), &[]).is_continue()
        {
            start = key.checked_add(1);
        }
        Ok(())
    }

    /// Returns the lowest key from `start` on.
    fn find_next_key(&self, start: u128) -> Result<Option<u128>, redb::Error> {
        let mut candidates = Vec::new();
        for tree in &self.trees {
            let record = tree.range(start..)?.next().transpose()?;
            candidates.extend(record.map(|(key, _)| key.value()));
        }
        let first_partition = (start >> (u128::BITS - PARTITION_COUNT.ilog2())) as u8;
        for partition in first_partition..PARTITION_COUNT as u8 {
            let counter = compute_counter(partition, self.move_count);
            let changed_bits = counter ^ compute_counter(partition, 0);
            let levels = (0..).take_while(|level| changed_bits >> level > 0);
            for level in levels.filter(|level| (counter >> level) & 1 == 1) {
                let range = (partition, level, start)..=(partition, level, u128::MAX);
                if let Some((_, chunk)) = self.runs.range(range)?.next().transpose()? {
                    let keys = chunk.value().as_chunks().0;
                    let index = keys.partition_point(|key| u128::from_be_bytes(*key) < start);
                    candidates.push(u128::from_be_bytes(keys[index]));
                }
            }
            let range = get_key_range(partition);
            if candidates.iter().any(|key| range.contains(key)) {
                break;
            }
        }
        Ok(candidates.into_iter().min())
    }
}

/// Counts the moves of `partition`. It has a run at the level of each bit that a move has set. Each
/// counter starts at another value, so that the large merges fall into different checkpoints.
fn compute_counter(partition: u8, move_count: u64) -> u64 {
    let start = u64::from(partition);
    start + move_count.saturating_sub(start).div_ceil(PARTITION_COUNT)
}

fn get_key_range(partition: u8) -> RangeInclusive<u128> {
    let size = u128::MAX / u128::from(PARTITION_COUNT) + 1;
    let first_key = u128::from(partition) * size;
    first_key..=first_key + (size - 1)
}

/// Pads a shorter `key` with zeros.
fn decode_key(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| {
        key.get(index).copied().unwrap_or(0)
    }))
}
