//! A map by robot ID whose copies share what has not changed, and whose values are adjacent for a scan.

use std::sync::Arc;

use qlease_core::RobotId;

/// A chunk is split into parts of this many robots once it has twice as many.
const CHUNK_SIZE: usize = 512;

pub(crate) type Chunk<V> = Arc<[(RobotId, V)]>;

/// Sorted chunks, of which none is empty.
#[derive(Clone, Debug)]
pub(crate) struct RobotTable<V>(Vec<Chunk<V>>);

impl<V> Default for RobotTable<V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<V> RobotTable<V> {
    pub(crate) const fn new() -> Self {
        Self(Vec::new())
    }

    pub(crate) fn get(&self, id: &RobotId) -> Option<&V> {
        let chunk_index = self
            .0
            .partition_point(|chunk| chunk[chunk.len() - 1].0 < *id);
        let chunk = self.0.get(chunk_index)?;
        let index = chunk.binary_search_by(|(other, _)| other.cmp(id)).ok()?;
        Some(&chunk[index].1)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&RobotId, &V)> {
        self.0
            .iter()
            .flat_map(|chunk| chunk.iter().map(|(id, value)| (id, value)))
    }

    pub(crate) fn count_robots(&self) -> usize {
        self.0.iter().map(|chunk| chunk.len()).sum()
    }

    pub(crate) fn get_chunks(&self) -> &[Chunk<V>] {
        &self.0
    }

    /// Sets each value of `changes`, which are in ID order, or removes it for `None`.
    pub(crate) fn apply_changes(&mut self, changes: impl IntoIterator<Item = (RobotId, Option<V>)>)
    where
        V: Clone,
    {
        let mut changes = changes.into_iter().peekable();
        let mut chunks = std::mem::take(&mut self.0).into_iter().peekable();
        while changes.peek().is_some() {
            let chunk = chunks.next().unwrap_or_default();
            let last_id = chunks.peek().and(chunk.last()).map(|(id, _)| id);
            let (mut merged, mut remaining) = (Vec::new(), chunk.iter().peekable());
            let mut is_changed = false;
            while let Some((id, value)) =
                changes.next_if(|(id, _)| last_id.is_none_or(|last| id <= last))
            {
                merged.extend(
                    std::iter::from_fn(|| remaining.next_if(|(other, _)| *other < id)).cloned(),
                );
                remaining.next_if(|(other, _)| *other == id);
                merged.extend(value.map(|value| (id, value)));
                is_changed = true;
            }
            if !is_changed {
                self.0.push(chunk);
                continue;
            }
            merged.extend(remaining.cloned());
            let mut merged = merged.into_iter();
            while merged.len() > 0 {
                let size = if merged.len() < 2 * CHUNK_SIZE {
                    merged.len()
                } else {
                    CHUNK_SIZE
                };
                self.0.push(merged.by_ref().take(size).collect());
            }
        }
        self.0.extend(chunks);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qlease_core::Digest;
    use qlease_fixtures::create_robot_id;

    use super::*;

    #[test]
    fn table_equals_a_map_and_a_change_leaves_earlier_copies_and_other_chunks() {
        let (mut table, mut expected) = (RobotTable::new(), BTreeMap::new());
        for (round, count) in (0u32..).zip([1, 5000, 1, 3, 20_000, 1, 700, 40_000, 2]) {
            let changes = BTreeMap::from_iter((0..count).map(|index: u32| {
                let random =
                    u32::from_le_bytes(Digest::compute("change", &(round, index)).get_prefix());
                (
                    create_robot_id(random % 6000),
                    (round != 7 && random >> 30 > 0).then_some(round),
                )
            }));
            let (earlier, earlier_expected) = (table.clone(), expected.clone());
            table.apply_changes(changes.clone());
            for (id, value) in changes {
                assert_eq!(table.get(&id), value.as_ref());
                expected.remove(&id);
                expected.extend(value.map(|value| (id, value)));
            }
            assert!(table.iter().eq(&expected) && earlier.iter().eq(&earlier_expected));
            let is_replaced =
                |chunk: &&Chunk<u32>| !table.0.iter().any(|other| Arc::ptr_eq(chunk, other));
            assert!(earlier.0.iter().filter(is_replaced).count() <= count as usize);
            assert!(
                table
                    .0
                    .iter()
                    .all(|chunk| (1..2 * CHUNK_SIZE).contains(&chunk.len()))
            );
        }
    }
}
