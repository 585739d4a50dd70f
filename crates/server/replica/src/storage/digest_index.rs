//! Stores the random keys of [`Table::DigestIndex`](super::Table::DigestIndex).
//!
//! One B-tree would rewrite a page for each key. Here only recent keys are in a tree. When it is full,
//! the keys of one *partition*, which share their first bits, move to a sorted *run* of full pages. A
//! partition's runs merge like the bits of a binary counter, so twice the history adds 8 bytes of
//! writes for a key. Bloom filters let most look-ups skip the runs. See `journal/block-log.md`.

use std::sync::{Arc, OnceLock};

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
/// The Bloom filter of each run, by partition and level. It has one byte for each key.
const FILTERS: TableDefinition<'static, (u8, u8), &[u8]> = TableDefinition::new("digest-filters");
/// How many times [`move_partition`] has moved keys.
const MOVE_COUNT: TableDefinition<'static, (), u64> = TableDefinition::new("digest-moves");

const PARTITION_COUNT: u64 = 64;
const PARTITION_SHIFT: u32 = u128::BITS - PARTITION_COUNT.ilog2();
/// A chunk of a run has as many keys as fit a page.
const CHUNK_KEY_COUNT: usize = 252;
/// Runs from this level on have no filter, which limits the filters to about 32 MB.
const FILTERED_LEVEL_COUNT: u8 = 9;

/// The partition, the level of the run, and the chunk's last key.
type ChunkKey = (u8, u8, u128);

pub(super) struct IndexView {
    /// The trees that have keys.
    trees: Vec<redb::ReadOnlyTable<u128, ()>>,
    runs: redb::ReadOnlyTable<ChunkKey, &'static [u8]>,
    filters: redb::ReadOnlyTable<(u8, u8), &'static [u8]>,
    move_count: u64,
    /// The runs of each partition, loaded at their first use.
    partitions: Vec<OnceLock<Arc<[Run]>>>,
}

struct Run {
    level: u8,
    filter: Option<Box<[u8]>>,
}

/// Applies `changes`, and creates missing tables.
pub(super) fn apply_changes(
    transaction: &redb::WriteTransaction,
    changes: &TableChanges,
) -> Result<(), redb::Error> {
    if changes.is_cleared {
        transaction.delete_table(RUNS)?;
        transaction.delete_table(FILTERS)?;
        transaction.delete_table(MOVE_COUNT)?;
    }
    transaction.open_table(RUNS)?;
    transaction.open_table(FILTERS)?;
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

    let (mut keys, first_key) = (Vec::new(), u128::from(partition) << PARTITION_SHIFT);
    let last_key = first_key | !(u128::MAX << PARTITION_SHIFT);
    tree.retain_in(first_key..=last_key, |key, ()| {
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
    if level < FILTERED_LEVEL_COUNT {
        let mut filter = vec![0; keys.len() + 1];
        for key in &keys {
            locate_filter_bits(u128::from_be_bytes(*key), filter.len())
                .for_each(|(index, mask)| filter[index] |= mask);
        }
        let mut filters = transaction.open_table(FILTERS)?;
        filters.insert((partition, level), &*filter)?;
    }
    Ok(Some(size_of_val(&*keys)))
}

impl IndexView {
    /// Shares the unchanged partitions of `previous`, since which the index must not have been cleared.
    pub(super) fn open(
        transaction: &redb::ReadTransaction,
        previous: Option<&Self>,
    ) -> Result<Self, redb::Error> {
        let mut trees = Vec::new();
        for definition in TREES {
            let tree = transaction.open_table(definition)?;
            if !tree.is_empty()? {
                trees.push(tree);
            }
        }
        let count_table = transaction.open_table(MOVE_COUNT)?;
        let move_count = count_table.get(())?.map_or(0, |count| count.value());
        let find_partition = |partition| {
            let previous = previous?;
            (compute_counter(partition, previous.move_count)
                == compute_counter(partition, move_count))
            .then(|| previous.partitions[usize::from(partition)].clone())
        };
        let partitions = (0..PARTITION_COUNT as u8).map(find_partition);
        Ok(Self {
            trees,
            runs: transaction.open_table(RUNS)?,
            filters: transaction.open_table(FILTERS)?,
            partitions: partitions.map(Option::unwrap_or_default).collect(),
            move_count,
        })
    }

    /// Returns whether a key starts with `prefix`, which has 1 to 16 bytes.
    pub(super) fn has_prefix(&self, prefix: &[u8]) -> Result<bool, redb::Error> {
        let (start, mask) = (
            decode_key(prefix),
            !decode_key(&[u8::MAX; 16][..prefix.len()]),
        );
        Ok(self.find_first_key(start, start | mask)?.is_some())
    }

    pub(super) fn scan_keys(
        &self,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), redb::Error> {
        let mut start = Some(decode_key(first_key));
        while let Some(first_key) = start
            && let Some(key) = self.find_first_key(first_key, u128::MAX)?
            && visitor(&key.to_be_bytes(), &[]).is_continue()
        {
            start = key.checked_add(1);
        }
        Ok(())
    }

    /// Returns the lowest key in `start..=end`.
    fn find_first_key(&self, start: u128, end: u128) -> Result<Option<u128>, redb::Error> {
        let mut candidates = Vec::new();
        for tree in &self.trees {
            let record = tree.range(start..=end)?.next().transpose()?;
            candidates.extend(record.map(|(key, _)| key.value()));
        }
        let has_one_digest = (start ^ end) >> u64::BITS == 0;
        let is_excluded = |filter: &[u8]| {
            has_one_digest
                && locate_filter_bits(start, filter.len())
                    .any(|(index, mask)| filter[index] & mask == 0)
        };
        for partition in get_partition(start)..=get_partition(end) {
            for Run { level, filter } in self.load_runs(partition)? {
                let range = (partition, *level, start)..=(partition, *level, u128::MAX);
                if !filter.as_deref().is_some_and(is_excluded)
                    && let Some((_, chunk)) = self.runs.range(range)?.next().transpose()?
                {
                    let keys = chunk.value().as_chunks().0;
                    let index = keys.partition_point(|key| u128::from_be_bytes(*key) < start);
                    candidates.push(u128::from_be_bytes(keys[index]));
                }
            }
            if candidates
                .iter()
                .any(|key| get_partition(*key) == partition)
            {
                break;
            }
        }
        Ok(candidates.into_iter().min().filter(|key| *key <= end))
    }

    fn load_runs(&self, partition: u8) -> Result<&[Run], redb::Error> {
        let cell = &self.partitions[usize::from(partition)];
        if let Some(runs) = cell.get() {
            return Ok(runs);
        }
        let (counter, mut runs) = (compute_counter(partition, self.move_count), Vec::new());
        let changed_bits = counter ^ compute_counter(partition, 0);
        let levels = (0..).take_while(|level| changed_bits >> level > 0);
        for level in levels.filter(|level| (counter >> level) & 1 == 1) {
            let filter = self.filters.get((partition, level))?;
            let filter = filter.map(|filter| filter.value().into());
            runs.push(Run { level, filter });
        }
        Ok(cell.get_or_init(|| runs.into()))
    }
}

/// Yields the index and the mask of each bit for the digest in `key`, which is a hash already.
fn locate_filter_bits(key: u128, filter_size: usize) -> impl Iterator<Item = (usize, u8)> {
    let digest = (key >> u64::BITS) as u64;
    (0..4).map(move |index| {
        let bits = digest.rotate_right(16 * index);
        (((bits / 8) % filter_size as u64) as usize, 1 << (bits % 8))
    })
}

fn get_partition(key: u128) -> u8 {
    (key >> PARTITION_SHIFT) as u8
}

/// Counts the moves of `partition`. It has a run at the level of each bit that a move has set. Each
/// counter starts at another value, so that the large merges fall into different checkpoints.
fn compute_counter(partition: u8, move_count: u64) -> u64 {
    let start = u64::from(partition);
    start + move_count.saturating_sub(start).div_ceil(PARTITION_COUNT)
}

/// Pads a shorter `key` with zeros.
fn decode_key(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| {
        key.get(index).copied().unwrap_or(0)
    }))
}
