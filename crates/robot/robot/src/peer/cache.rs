//! What a robot remembers about peers between contacts: pair keys and verified grants.
//!
//! Invariants: key hashes are unique; robot IDs are unique; and an entry's `grant` is present only
//! if it was verified for that entry's robot ID and key hash and holds under the robot's newest
//! certificate (R10).

use alloc::vec::Vec;
use core::hash::BuildHasher;
use core::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use qlease_core::radio::Membership;
use qlease_core::{GrantIndex, MonotonicTime, RemovalSet, RobotId, SiteVersion, ZoneSet};

use super::key::PairKey;
use super::message::Nonce;

/// Peers in the cache, at about 170 bytes each: the robot then fits 256 KiB.
pub const CACHED_PEER_COUNT_MAX: usize = 1024;

/// Entries of a full cache that peers without a robot ID can occupy. Anyone can make a key and run
/// an exchange, and must not be able to evict the fleet's pair keys that way.
const ANONYMOUS_PEER_QUOTA: usize = 24;

/// Entries by which the cache grows. Doubling would waste a third of it on average.
const GROWTH_ENTRY_COUNT: usize = 32;

/// An entry's position. It is stable while a contact is linked to the entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct EntryIndex(u16);

pub(super) struct Entry {
    pub(super) grant: GrantState,
    /// A proof at an older site version is known to be useless.
    pub(super) oldest_useful_version: SiteVersion,
    /// The peer's last proof led to no known root, so the next one must not be shortened.
    pub(super) needs_full_proof: bool,
    /// The peer's latest nonce, to which outbound application messages are bound.
    pub(super) peer_nonce: Option<Nonce>,
    /// Whole seconds on the monotonic clock, which saves eight bytes with padding.
    last_used_s: u32,
    /// The number of contacts linked to the entry, which protect it from eviction.
    pub(super) link_count: u16,
    key: PairKey,
    robot_id: Option<RobotId>,
}

impl Entry {
    pub(super) fn get_key(&self) -> &PairKey {
        &self.key
    }

    pub(super) fn get_robot_id(&self) -> Option<&RobotId> {
        self.robot_id.as_ref()
    }

    pub(super) fn record_use(&mut self, now: MonotonicTime) {
        self.last_used_s = (now.as_micros() / 1_000_000) as u32;
    }

    fn discard_grant(&mut self) {
        self.grant = GrantState::Unknown;
        self.oldest_useful_version = SiteVersion(0);
    }
}

pub(super) enum GrantState {
    Unknown,
    Removed,
    Verified {
        index: GrantIndex,
        version_byte: u8,
        zones: ZoneSet,
    },
}

pub(super) struct PeerCache {
    entries: Vec<Entry>,
    by_key_id: Lookup<[u8; 4]>,
    by_robot_id: Lookup<RobotId>,
}

impl PeerCache {
    pub(super) fn new(hash_seed: u64) -> Self {
        Self {
            entries: Vec::new(),
            by_key_id: Lookup::new(hash_seed, |entry| entry.key.peer_key_hash.0.first_chunk()),
            by_robot_id: Lookup::new(hash_seed, Entry::get_robot_id),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub(super) fn find_by_robot_id(&self, robot_id: &RobotId) -> Option<EntryIndex> {
        self.by_robot_id
            .find_entries(&self.entries, robot_id)
            .next()
    }

    pub(super) fn find_by_key_id(&self, key_id: &[u8; 4]) -> impl Iterator<Item = EntryIndex> {
        self.by_key_id.find_entries(&self.entries, key_id)
    }

    /// Stores `key`, replacing the previous pair key for the same public key.
    pub(super) fn insert_key(&mut self, key: PairKey) -> EntryIndex {
        let existing = self
            .find_by_key_id(&key.get_peer_key_id().to_le_bytes())
            .find(|&index| self[index].key.peer_key_hash == key.peer_key_hash);
        if let Some(index) = existing {
            self[index].key = key;
            return index;
        }
        let index = self.allocate_entry(key);
        self.by_key_id.insert_entry(&self.entries, index);
        index
    }

    /// Gives `robot_id` to the entry at `index`, and takes it from the entry of any earlier key.
    pub(super) fn assign_robot_id(&mut self, index: EntryIndex, robot_id: &RobotId) {
        match self.find_by_robot_id(robot_id) {
            Some(holder) if holder == index => return,
            Some(holder) => self.clear_robot_id(holder),
            None => {}
        }
        self.clear_robot_id(index);
        self[index].robot_id = Some(robot_id.clone());
        self.by_robot_id.insert_entry(&self.entries, index);
    }

    /// Stores a grant that the caller has verified for the entry's key hash.
    pub(super) fn store_grant(&mut self, index: EntryIndex, membership: Membership) {
        let grant = membership.grant;
        self.assign_robot_id(index, &grant.robot);
        self[index].oldest_useful_version = membership.site_version.next();
        self[index].grant = GrantState::Verified {
            index: grant.index,
            version_byte: grant.version as u8,
            zones: grant.zones,
        };
    }

    /// R10: a grant in a removal set no longer holds.
    pub(super) fn remove_grants(&mut self, removals: &RemovalSet, version: SiteVersion) {
        for entry in &mut self.entries {
            if matches!(entry.grant, GrantState::Verified { index, .. } if removals.contains(index))
            {
                entry.grant = GrantState::Removed;
                entry.oldest_useful_version = version;
            }
        }
    }

    /// R10: after a gap in the headers, any grant may have been removed.
    pub(super) fn discard_grants(&mut self) {
        self.entries.iter_mut().for_each(Entry::discard_grant);
    }

    /// Discards the grants at `indexes` that no contact uses.
    pub(super) fn discard_unlinked_grants(&mut self, indexes: &[GrantIndex]) {
        for entry in &mut self.entries {
            if matches!(entry.grant, GrantState::Verified { index, .. } if indexes.contains(&index))
                && entry.link_count == 0
            {
                entry.discard_grant();
            }
        }
    }

    fn clear_robot_id(&mut self, index: EntryIndex) {
        self.by_robot_id.remove_entry(&self.entries, index);
        self[index].robot_id = None;
        self[index].discard_grant();
    }

    fn allocate_entry(&mut self, key: PairKey) -> EntryIndex {
        let entry = Entry {
            grant: GrantState::Unknown,
            oldest_useful_version: SiteVersion(0),
            needs_full_proof: false,
            peer_nonce: None,
            last_used_s: 0,
            link_count: 0,
            key,
            robot_id: None,
        };
        let entry_count = self.entries.len();
        if entry_count < CACHED_PEER_COUNT_MAX {
            if entry_count == self.entries.capacity() {
                self.entries.reserve_exact(GROWTH_ENTRY_COUNT);
            }
            self.entries.push(entry);
            return EntryIndex(entry_count as u16);
        }
        let index = self.select_eviction();
        self.by_key_id.remove_entry(&self.entries, index);
        self.by_robot_id.remove_entry(&self.entries, index);
        self[index] = entry;
        index
    }

    /// Selects the least recently used entry; an anonymous one if those have reached their quota.
    fn select_eviction(&self) -> EntryIndex {
        let unlinked = (0..)
            .zip(&self.entries)
            .filter(|(_, entry)| entry.link_count == 0);
        let anonymous_count = unlinked
            .clone()
            .filter(|(_, entry)| entry.robot_id.is_none())
            .count();
        unlinked
            .filter(|(_, entry)| anonymous_count < ANONYMOUS_PEER_QUOTA || entry.robot_id.is_none())
            .min_by_key(|(_, entry)| entry.last_used_s)
            .map(|(index, _)| EntryIndex(index))
            .expect("CONTACT_COUNT_MAX is below CACHED_PEER_COUNT_MAX, so some entry is unlinked")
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

/// A hash index over one field of the entries. It stores two bytes per entry instead of the field.
struct Lookup<Field> {
    table: HashTable<u16>,
    hasher: FixedState,
    get_field: fn(&Entry) -> Option<&Field>,
}

impl<Field: core::hash::Hash + Eq> Lookup<Field> {
    fn new(hash_seed: u64, get_field: fn(&Entry) -> Option<&Field>) -> Self {
        Self {
            table: HashTable::new(),
            hasher: FixedState::with_seed(hash_seed),
            get_field,
        }
    }

    fn find_entries(&self, entries: &[Entry], field: &Field) -> impl Iterator<Item = EntryIndex> {
        self.table
            .iter_hash(self.hasher.hash_one(Some(field)))
            .filter(move |&&index| (self.get_field)(&entries[usize::from(index)]) == Some(field))
            .map(|&index| EntryIndex(index))
    }

    fn insert_entry(&mut self, entries: &[Entry], index: EntryIndex) {
        let hash_entry = |&index: &u16| {
            self.hasher
                .hash_one((self.get_field)(&entries[usize::from(index)]))
        };
        self.table
            .insert_unique(hash_entry(&index.0), index.0, hash_entry);
    }

    /// Must be called before the entry's field changes.
    fn remove_entry(&mut self, entries: &[Entry], index: EntryIndex) {
        let hash = self
            .hasher
            .hash_one((self.get_field)(&entries[usize::from(index.0)]));
        if let Ok(occupied) = self.table.find_entry(hash, |&stored| stored == index.0) {
            occupied.remove();
        }
    }
}
