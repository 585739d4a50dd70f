//! Finds sessions by their ID, their robot, or the index of its grant.

use std::sync::atomic::{AtomicU32, Ordering};

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use hashbrown::HashMap;
use parking_lot::{Mutex, MutexGuard};
use qlease_core::session::{PeerName, ProofItem, ProofSet, SessionId};
use qlease_core::{GrantIndex, RobotId, SiteVersion};
use slab::Slab;

use super::Sender;
use super::arrivals::{Arrival, ArrivalLog};
use super::session::Session;
use crate::catalog::Site;
use crate::prefetch::prefetch_value;

/// The robot that an item names.
pub(super) enum Peer<'a> {
    /// It has a grant and a session.
    Present(MutexGuard<'a, Session>),
    /// It has the grant with this index, but no session.
    Absent(GrantIndex),
    /// It has no grant in this version.
    Removed(RobotId, SiteVersion),
    /// No robot is known by the index.
    Unknown,
}

/// Only a new or an evicted session needs exclusive access, so readers do not share a cache line.
#[derive(Debug, Default)]
pub(super) struct DirectoryLock(ShardedLock<SessionDirectory>);

impl DirectoryLock {
    pub(super) fn read(&self) -> ShardedLockReadGuard<'_, SessionDirectory> {
        self.0.read().expect("a writer's panic stops the gateway")
    }

    pub(super) fn write(&self) -> ShardedLockWriteGuard<'_, SessionDirectory> {
        self.0.write().expect("a writer's panic stops the gateway")
    }
}

#[derive(Debug, Default)]
pub(super) struct SessionDirectory {
    sessions: Slab<Mutex<Session>>,
    /// The keys of `sessions`. Small entries keep these maps in the CPU cache.
    slots_by_id: HashMap<SessionId, u32>,
    slots_by_robot: HashMap<RobotId, u32>,
    /// The session that last had each grant index. It is a cache, and each use checks it.
    slots_by_index: Vec<AtomicU32>,
    /// By grant index.
    logs: Vec<ArrivalLog>,
}

impl SessionDirectory {
    pub(super) fn lock_slot(&self, slot: u32) -> Option<MutexGuard<'_, Session>> {
        Some(self.sessions.get(slot as usize)?.lock())
    }

    pub(super) fn lock_by_id(&self, session_id: SessionId) -> Option<MutexGuard<'_, Session>> {
        self.lock_slot(self.find_slot(session_id)?)
    }

    /// Locks the session of `sender`, unless another thread has removed it since.
    pub(super) fn lock_sender(&self, sender: &Sender) -> Option<MutexGuard<'_, Session>> {
        self.lock_slot(sender.slot)
            .filter(|session| session.key.get_id() == sender.header.session_id)
    }

    pub(super) fn lock_by_robot(&self, robot: &RobotId) -> Option<MutexGuard<'_, Session>> {
        self.lock_slot(*self.slots_by_robot.get(robot)?)
    }

    pub(super) fn find_log(&self, index: GrantIndex) -> Option<&ArrivalLog> {
        self.logs.get(index.0 as usize)
    }

    /// Brings the mailbox of `session` up to date with its logs.
    pub(super) fn apply_logs(&self, site: &Site, session: &mut Session) {
        session.send_log.apply_sends(site, &mut session.mailbox);
        if let Some(log) = self.find_log(session.grant_index) {
            log.apply_arrivals(session);
        }
    }

    pub(super) fn find_slot(&self, session_id: SessionId) -> Option<u32> {
        self.slots_by_id.get(&session_id).copied()
    }

    pub(super) fn prefetch_by_index(&self, index: GrantIndex) {
        let slot = self.slots_by_index.get(index.0 as usize);
        slot.inspect(|slot| self.prefetch_slot(slot.load(Ordering::Relaxed)));
    }

    /// Loads the links and the arrivals of `session` into the CPU cache.
    pub(super) fn load_inbox(&self, session: &Session) {
        let log = self.find_log(session.grant_index);
        log.inspect(|log| prefetch_value(*log));
        session.mailbox.links.load_links();
        log.inspect(|log| log.load_arrivals());
    }

    /// Prefetches the heads of the logs to which `set` goes.
    pub(super) fn prefetch_recipients(&self, set: &ProofSet) {
        for (item, index, log) in self.iter_recipients(set) {
            prefetch_value(log);
            if !Arrival::can_wait(set, &item.proof) {
                self.prefetch_by_index(index);
            }
        }
    }

    /// Follows [`Self::prefetch_recipients`].
    pub(super) fn load_log_entries(&self, set: &ProofSet) {
        self.iter_recipients(set)
            .for_each(|(_, _, log)| log.load_next_entry());
    }

    fn iter_recipients<'a>(
        &'a self,
        set: &'a ProofSet,
    ) -> impl Iterator<Item = (&'a ProofItem, GrantIndex, &'a ArrivalLog)> {
        set.proofs.iter().filter_map(|item| match item.peer {
            PeerName::Index(index) => Some((item, index, self.find_log(index)?)),
            PeerName::Id(_) => None,
        })
    }

    pub(super) fn prefetch_slot(&self, slot: u32) {
        if let Some(session) = self.sessions.get(slot as usize) {
            prefetch_value(session);
        }
    }

    /// Returns a bound on the slots in use.
    pub(super) fn get_slot_limit(&self) -> u32 {
        self.sessions.capacity() as u32
    }

    pub(super) fn lock_peer(&self, site: &Site, name: &PeerName) -> Peer<'_> {
        let index = match name {
            PeerName::Id(robot) => return self.lock_named_peer(site, robot),
            PeerName::Index(index) => *index,
        };
        let cached_slot = self.slots_by_index.get(index.0 as usize);
        let mut fallback = Peer::Unknown;
        if let Some(mut session) =
            cached_slot.and_then(|slot| self.lock_slot(slot.load(Ordering::Relaxed)))
        {
            match session.check_grant(site) {
                _ if session.grant_index != index => {}
                Ok(None) => return Peer::Present(session),
                Ok(Some(version)) => fallback = Peer::Removed(session.robot.clone(), version),
                Err(_) => {}
            }
        }
        let Some(grant) = site.find_grant(index) else {
            return fallback;
        };
        let peer = self.lock_named_peer(site, &grant.robot);
        if let (Peer::Present(session), Some(slot)) = (&peer, cached_slot) {
            slot.store(session.slot, Ordering::Relaxed);
        }
        peer
    }

    pub(super) fn lock_named_peer(&self, site: &Site, robot: &RobotId) -> Peer<'_> {
        if let Some(mut session) = self.lock_by_robot(robot)
            && session.check_grant(site) == Ok(None)
        {
            return Peer::Present(session);
        }
        match (site.find_removal_version(robot), site.get_grant(robot)) {
            (Some(version), _) => Peer::Removed(robot.clone(), version),
            (None, grant) => grant.map_or(Peer::Unknown, |grant| Peer::Absent(grant.index)),
        }
    }

    /// Adds `session`, whose robot must have no other.
    pub(super) fn insert_session(&mut self, mut session: Session) {
        session.slot = self.sessions.vacant_key() as u32;
        self.slots_by_id.insert(session.key.get_id(), session.slot);
        self.slots_by_robot
            .insert(session.robot.clone(), session.slot);
        let index = session.grant_index.0 as usize;
        if self.slots_by_index.len() <= index {
            self.slots_by_index
                .resize_with(index + 1, || AtomicU32::new(u32::MAX));
            self.logs.resize_with(index + 1, ArrivalLog::default);
        }
        self.slots_by_index[index] = AtomicU32::new(session.slot);
        self.sessions.insert(Mutex::new(session));
    }

    pub(super) fn remove_session(&mut self, robot: &RobotId) -> Option<Session> {
        let slot = self.slots_by_robot.remove(robot)?;
        let session = self.sessions.remove(slot as usize).into_inner();
        self.slots_by_id.remove(&session.key.get_id());
        Some(session)
    }
}
