//! What a robot remembers about peers between contacts: pair keys and verified grants.
//!
//! Invariant: an entry's grant is `Verified` only if it names that entry's robot ID and key hash and
//! holds under the robot's newest certificate (R10).

use alloc::vec::Vec;
use core::hash::BuildHasher;
use core::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use qlease_core::{Admission, Digest, GrantIndex, MonotonicTime, RobotId, SiteVersion};

use super::key::PairKey;

/// The cache grows by a 32nd, and by at least this many entries. Doubling would waste a third of it
/// on average.
const GROWTH_ENTRY_COUNT: usize = 32;

/// An entry's position. It is stable while the entry is pinned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct EntryIndex(u16);

pub(super) struct Entry {
    pub(super) grant: GrantState,
    pub(super) key: KeyState,
    /// Whole seconds on the monotonic clock, which saves eight bytes with padding.
    last_used_s: u32,
    is_pinned: bool,
    robot_id: RobotId,
}

impl Entry {
    pub(super) fn get_robot_id(&self) -> &RobotId {
        &self.robot_id
    }
}

pub(super) enum GrantState {
    Unknown,
    Removed,
    Verified {
        index: GrantIndex,
        version_byte: u8,
        admission: Admission,
        /// The site version of the proof.
        proven_in: SiteVersion,
    },
}

impl GrantState {
    pub(super) fn get_index(&self) -> Option<GrantIndex> {
        match self {
            Self::Verified { index, .. } => Some(*index),
            Self::Unknown | Self::Removed => None,
        }
    }

    pub(super) fn get_proven_version(&self) -> Option<SiteVersion> {
        match self {
            Self::Verified { proven_in, .. } => Some(*proven_in),
            Self::Unknown | Self::Removed => None,
        }
    }
}

pub(super) enum KeyState {
    /// The hash of the peer's public key, with which the robot shares no pair key.
    Unpaired(Digest),
    Paired(PairKey),
}

impl KeyState {
    pub(super) fn get_key_hash(&self) -> &Digest {
        match self {
            Self::Unpaired(key_hash) => key_hash,
            Self::Paired(key) => &key.peer_key_hash,
        }
    }

    pub(super) fn get_pair_key(&self) -> Option<&PairKey> {
        match self {
            Self::Unpaired(_) => None,
            Self::Paired(key) => Some(key),
        }
    }
}

pub(super) struct PeerCache {
    pub(super) entry_count_max: usize,
    /// The site version of the robot's newest certificate.
    pub(super) certified_version: SiteVersion,
    entries: Vec<Entry>,
    /// Stores two bytes for each entry instead of its robot ID.
    by_robot_id: HashTable<EntryIndex>,
    /// The low 16 bits of the index of each entry's latest grant, so that a search reads few cache lines.
    index_hints: Vec<u16>,
    hasher: FixedState,
}

impl PeerCache {
    pub(super) fn new(hash_seed: u64, entry_count_max: usize) -> Self {
        Self {
            entry_count_max,
            certified_version: SiteVersion::default(),
            entries: Vec::new(),
            by_robot_id: HashTable::new(),
            index_hints: Vec::new(),
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.iter_mut()
    }

    pub(super) fn find_entry(&self, robot_id: &RobotId) -> Option<EntryIndex> {
        let is_match = |&index: &EntryIndex| self[index].robot_id == *robot_id;
        let hash = self.hasher.hash_one(robot_id);
        self.by_robot_id.find(hash, is_match).copied()
    }

    /// Finds the entry whose verified grant has `index`.
    pub(super) fn find_granted_entry(&self, index: GrantIndex) -> Option<&Entry> {
        let entries = self.index_hints.iter().zip(&self.entries);
        let mut candidates = entries
            .filter(|(hint, _)| **hint == index.0 as u16)
            .map(|(_, entry)| entry);
        candidates.find(|entry| entry.grant.get_index() == Some(index))
    }

    pub(super) fn set_grant(&mut self, entry: EntryIndex, grant: GrantState) {
        self.index_hints[usize::from(entry.0)] =
            grant.get_index().map_or(0, |index| index.0 as u16);
        self[entry].grant = grant;
    }

    /// Finds the entry of `robot_id` and protects it from eviction.
    pub(super) fn pin_entry(&mut self, robot_id: &RobotId) -> Option<EntryIndex> {
        let index = self.find_entry(robot_id)?;
        self[index].is_pinned = true;
        Some(index)
    }

    pub(super) fn unpin_entry(&mut self, now: MonotonicTime, index: EntryIndex) {
        self[index].is_pinned = false;
        self[index].last_used_s = (now.as_micros() / 1_000_000) as u32;
    }

    /// Adds an entry without a grant for a `robot_id` that has none. Only pinned entries can take the
    /// cache beyond `entry_count_max`. Returns `None` if they take every [`EntryIndex`].
    pub(super) fn insert_entry(&mut self, robot_id: &RobotId, key: KeyState) -> Option<EntryIndex> {
        let entry = Entry {
            grant: GrantState::Unknown,
            key,
            last_used_s: 0,
            is_pinned: false,
            robot_id: robot_id.clone(),
        };
        let entry_count = self.entries.len();
        let index = if entry_count >= self.entry_count_max
            && let Some(index) = self.select_eviction()
        {
            let hash = self.hasher.hash_one(&self[index].robot_id);
            if let Ok(occupied) = self.by_robot_id.find_entry(hash, |&other| other == index) {
                occupied.remove();
            }
            self[index] = entry;
            index
        } else {
            let index = EntryIndex(entry_count.try_into().ok()?);
            if entry_count == self.entries.capacity() {
                let growth = GROWTH_ENTRY_COUNT.max(entry_count / 32);
                self.entries.reserve_exact(growth);
                self.index_hints.reserve_exact(growth);
            }
            self.entries.push(entry);
            self.index_hints.push(u16::MAX);
            index
        };
        let hash_entry = |index: &EntryIndex| {
            self.hasher
                .hash_one(&self.entries[usize::from(index.0)].robot_id)
        };
        self.by_robot_id
            .insert_unique(hash_entry(&index), index, hash_entry);
        Some(index)
    }

    /// Selects the least recently used entry. Those without a pair key go first, so that a gateway
    /// cannot evict the robot's pair keys by sending grants.
    fn select_eviction(&self) -> Option<EntryIndex> {
        (0..=u16::MAX)
            .zip(&self.entries)
            .filter(|(_, entry)| !entry.is_pinned)
            .min_by_key(|(_, entry)| (entry.key.get_pair_key().is_some(), entry.last_used_s))
            .map(|(index, _)| EntryIndex(index))
    }
}

impl Index<EntryIndex> for PeerCache {
    type Output = Entry;

    #[inline]
    fn index(&self, index: EntryIndex) -> &Entry {
        &self.entries[usize::from(index.0)]
    }
}

impl IndexMut<EntryIndex> for PeerCache {
    fn index_mut(&mut self, index: EntryIndex) -> &mut Entry {
        &mut self.entries[usize::from(index.0)]
    }
}
