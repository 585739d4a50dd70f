//! The neighbours of a robot, and the handles of its contacts.

use alloc::vec::Vec;
use core::hash::BuildHasher;

use foldhash::fast::FixedState;
use qlease_core::{MonotonicTime, RobotId};

use super::cache::PeerCache;
use super::neighbour::{Contact, Neighbour};
use super::proof::KEY_PROOF_LIFETIME;
use crate::verdict::PeerHandle;

/// The bits of a handle that hold the slot index.
const SLOT_BIT_COUNT: u32 = 20;

impl PeerHandle {
    #[inline]
    fn get_slot_index(self) -> usize {
        self.0 as usize % (1 << SLOT_BIT_COUNT)
    }
}

/// Searches are linear, because a robot has about twenty neighbours.
#[derive(Default)]
pub(super) struct NeighbourTable {
    slots: Vec<Option<Neighbour>>,
    /// The hash of each slot's robot ID, so that a search reads few cache lines.
    id_hashes: Vec<u16>,
    handle_count: u64,
}

impl NeighbourTable {
    #[inline]
    pub(super) fn get(&self, handle: PeerHandle) -> Option<&Neighbour> {
        let neighbour = self.slots.get(handle.get_slot_index())?.as_ref()?;
        neighbour.has_handle(handle).then_some(neighbour)
    }

    pub(super) fn get_mut(&mut self, handle: PeerHandle) -> Option<&mut Neighbour> {
        let neighbour = self.slots.get_mut(handle.get_slot_index())?.as_mut()?;
        neighbour.has_handle(handle).then_some(neighbour)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Neighbour> {
        self.slots.iter().flatten()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Neighbour> {
        self.slots.iter_mut().flatten()
    }

    pub(super) fn iter_contacts(&self) -> impl Iterator<Item = (&Neighbour, Contact)> {
        self.iter()
            .filter_map(|neighbour| Some((neighbour, neighbour.contact?)))
    }

    pub(super) fn find_neighbour(&self, robot_id: &RobotId) -> Option<&Neighbour> {
        self.slots[self.find_slot(robot_id)?].as_ref()
    }

    pub(super) fn find_neighbour_mut(&mut self, robot_id: &RobotId) -> Option<&mut Neighbour> {
        let index = self.find_slot(robot_id)?;
        self.slots[index].as_mut()
    }

    /// Returns the neighbour with `robot_id`, and a new handle that a contact with it may take.
    pub(super) fn find_or_insert(
        &mut self,
        robot_id: &RobotId,
        create_neighbour: impl FnOnce() -> Neighbour,
    ) -> (&mut Neighbour, PeerHandle) {
        let index = self
            .find_slot(robot_id)
            .or_else(|| self.slots.iter().position(Option::is_none))
            .unwrap_or_else(|| {
                self.slots.push(None);
                self.id_hashes.push(0);
                self.slots.len() - 1
            });
        self.id_hashes[index] = hash_robot_id(robot_id);
        self.handle_count += 1;
        (
            self.slots[index].get_or_insert_with(create_neighbour),
            PeerHandle((self.handle_count << SLOT_BIT_COUNT) + index as u64),
        )
    }

    /// Discards expired neighbours and abandoned key exchanges.
    pub(super) fn discard_expired(&mut self, now: MonotonicTime, cache: &mut PeerCache) {
        let is_expired = |neighbour: &mut Neighbour| {
            neighbour.expire_introduction(now);
            neighbour.contact.is_none()
                && !neighbour.needs_proofs()
                && neighbour.retained_until <= now
        };
        for slot in &mut self.slots {
            if let Some(entry) = slot.take_if(is_expired).and_then(|expired| expired.entry) {
                cache.unpin_entry(now, entry);
            }
            for mailbox in slot.iter_mut().flat_map(|kept| &mut kept.mailboxes) {
                mailbox
                    .exchange
                    .take_if(|exchange| exchange.last_used_at + KEY_PROOF_LIFETIME <= now);
            }
        }
    }

    fn find_slot(&self, robot_id: &RobotId) -> Option<usize> {
        let hash = hash_robot_id(robot_id);
        let mut slots = self.id_hashes.iter().zip(&self.slots);
        slots.position(|(&id_hash, slot)| {
            id_hash == hash && slot.as_ref().is_some_and(|held| held.robot_id == *robot_id)
        })
    }
}

fn hash_robot_id(robot_id: &RobotId) -> u16 {
    FixedState::default().hash_one(robot_id) as u16
}
