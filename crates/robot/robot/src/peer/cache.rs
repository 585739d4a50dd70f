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
use qlease_core::radio::{HeaderEntry, Membership};
use qlease_core::{GrantIndex, MonotonicTime, RobotId, SiteVersion, ZoneSet};

use super::key::PairKey;
use super::message::Nonce;

/// The default limit of the cache, at about 170 bytes a peer: the robot then fits 256 KiB.
pub const CACHED_PEER_COUNT_MAX: usize = 1024;

/// Entries of a full cache that peers without a robot ID can occupy. Anyone can make a key and run
/// an exchange, and must not be able to evict the fleet's pair keys that way.
const ANONYMOUS_PEER_QUOTA: usize = 24;

/// The cache grows by a 32nd, and by at least this many entries. Doubling would waste a third of it
/// on average.
const GROWTH_ENTRY_COUNT: usize = 32;

/// An entry's position. It is stable while a contact is linked to the entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct EntryIndex(u16);

pub(super) struct Entry {
    grant: GrantState,
    /// A proof at an older site version is known to be useless. Its 48 bits, in little-endian
    /// order, save eight bytes with padding.
    oldest_useful_version: [u8; 6],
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

    #[inline]
    pub(super) fn get_grant(&self) -> &GrantState {
        &self.grant
    }

    pub(super) fn get_oldest_useful_version(&self) -> SiteVersion {
        let mut bytes = [0; 8];
        bytes[..6].copy_from_slice(&self.oldest_useful_version);
        SiteVersion(u64::from_le_bytes(bytes))
    }

    /// A site reaches 48 bits after 8,900 years at 1,000 versions a second.
    fn set_oldest_useful_version(&mut self, version: SiteVersion) {
        let [low_bytes @ .., _, _] = version.0.to_le_bytes();
        self.oldest_useful_version = low_bytes;
    }

    #[inline]
    pub(super) fn get_robot_id(&self) -> Option<&RobotId> {
        self.robot_id.as_ref()
    }

    pub(super) fn record_use(&mut self, now: MonotonicTime) {
        self.last_used_s = (now.as_micros() / 1_000_000) as u32;
    }

    fn remove_grant(&mut self, version: SiteVersion) {
        self.grant = GrantState::Removed;
        self.set_oldest_useful_version(version);
    }

    fn discard_grant(&mut self) {
        self.grant = GrantState::Unknown;
        self.set_oldest_useful_version(SiteVersion(0));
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

impl GrantState {
    pub(super) fn get_index(&self) -> Option<GrantIndex> {
        match self {
            Self::Verified { index, .. } => Some(*index),
            Self::Unknown | Self::Removed => None,
        }
    }
}

/// Every way in which a cached grant changes.
pub(super) enum GrantChange<'a> {
    /// `membership` holds for the key hash of `entry` under the newest certificate.
    Verified {
        entry: EntryIndex,
        membership: Membership,
    },
    /// The peer of `entry` proved a grant of `version` that a later removal set contains.
    Superseded {
        entry: EntryIndex,
        version: SiteVersion,
    },
    /// R10: the grants in the removal sets of `headers`, which end at `version`, no longer hold.
    Removed {
        headers: &'a [HeaderEntry],
        version: SiteVersion,
    },
    /// R10: after a gap in the headers, any grant may have been removed.
    HeaderGap,
    /// A hint named these grants, so those that no contact uses need a new proof.
    Hinted(&'a [GrantIndex]),
}

pub(super) struct PeerCache {
    pub(super) entry_count_max: usize,
    entries: Vec<Entry>,
    by_key_id: Lookup<[u8; 4]>,
    by_robot_id: Lookup<RobotId>,
}

impl PeerCache {
    pub(super) fn new(hash_seed: u64, entry_count_max: usize) -> Self {
        Self {
            entry_count_max,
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

    fn find_by_key(&self, key: &PairKey) -> Option<EntryIndex> {
        self.find_by_key_id(&key.get_peer_key_id().to_le_bytes())
            .find(|&index| self[index].key.peer_key_hash == key.peer_key_hash)
    }

    /// Stores `key`, replacing the previous pair key for the same public key.
    pub(super) fn insert_key(&mut self, key: PairKey) -> EntryIndex {
        if let Some(index) = self.find_by_key(&key) {
            self[index].key = key;
            return index;
        }
        let index = self.allocate_entry(key);
        self.by_key_id.insert_entry(&self.entries, index);
        index
    }

    /// Gives `robot_id` to the entry at `index`, and takes it from the entry of any earlier key.
    fn assign_robot_id(&mut self, index: EntryIndex, robot_id: &RobotId) {
        match self.find_by_robot_id(robot_id) {
            Some(holder) if holder == index => return,
            Some(holder) => self.clear_robot_id(holder),
            None => {}
        }
        self.clear_robot_id(index);
        self[index].robot_id = Some(robot_id.clone());
        self.by_robot_id.insert_entry(&self.entries, index);
    }

    /// Stores `key` for `robot_id`, unless the cache already has that ID or that key hash. It
    /// changes no grant.
    pub(super) fn import_key(&mut self, key: PairKey, robot_id: &RobotId) -> Option<EntryIndex> {
        let has_robot_id = |index: EntryIndex| self[index].robot_id.is_some();
        if self.find_by_robot_id(robot_id).is_some()
            || self.find_by_key(&key).is_some_and(has_robot_id)
        {
            return None;
        }
        let index = self.insert_key(key);
        self.assign_robot_id(index, robot_id);
        Some(index)
    }

    /// The only function that changes a grant. Call it through `PeerSet::apply_grant_change`, which
    /// also reports the changed verdicts.
    pub(super) fn apply_change(&mut self, change: GrantChange<'_>) {
        match change {
            GrantChange::Verified { entry, membership } => {
                let grant = membership.grant;
                self.assign_robot_id(entry, &grant.robot);
                self[entry].set_oldest_useful_version(membership.site_version.next());
                self[entry].grant = GrantState::Verified {
                    index: grant.index,
                    version_byte: grant.version as u8,
                    zones: grant.zones,
                };
            }
            GrantChange::Superseded { entry, version } => self[entry].remove_grant(version.next()),
            GrantChange::Removed { headers, version } => {
                let versions = (0..=version.0).rev().map(SiteVersion);
                for (header, version) in headers.iter().rev().zip(versions) {
                    if !header.removals.is_empty() {
                        self.iter_holders_mut(|index| header.removals.contains(index))
                            .for_each(|entry| entry.remove_grant(version));
                    }
                }
            }
            GrantChange::HeaderGap => self.entries.iter_mut().for_each(Entry::discard_grant),
            GrantChange::Hinted(indexes) => self
                .iter_holders_mut(|index| indexes.contains(&index))
                .filter(|entry| entry.link_count == 0)
                .for_each(Entry::discard_grant),
        }
    }

    /// Iterates over the entries with a verified grant whose index satisfies `is_match`.
    fn iter_holders_mut(
        &mut self,
        is_match: impl Fn(GrantIndex) -> bool,
    ) -> impl Iterator<Item = &mut Entry> {
        self.entries
            .iter_mut()
            .filter(move |entry| entry.grant.get_index().is_some_and(&is_match))
    }

    fn clear_robot_id(&mut self, index: EntryIndex) {
        self.by_robot_id.remove_entry(&self.entries, index);
        self[index].robot_id = None;
        self[index].discard_grant();
    }

    fn allocate_entry(&mut self, key: PairKey) -> EntryIndex {
        let entry = Entry {
            grant: GrantState::Unknown,
            oldest_useful_version: [0; _],
            needs_full_proof: false,
            peer_nonce: None,
            last_used_s: 0,
            link_count: 0,
            key,
            robot_id: None,
        };
        let entry_count = self.entries.len();
        if entry_count < self.entry_count_max {
            if entry_count == self.entries.capacity() {
                self.entries
                    .reserve_exact(GROWTH_ENTRY_COUNT.max(entry_count / 32));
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
            .expect("CONTACT_COUNT_MAX is below entry_count_max, so some entry is unlinked")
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
