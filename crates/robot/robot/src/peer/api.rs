//! The peer methods of [`Robot`].

use core::net::SocketAddr;

use qlease_core::{MonotonicTime, RobotId, ZoneId, ZoneSet};

use super::{
    ContactError, DistrustReason, MessageAuthenticator, MessageError, PairKeyRecord, PeerHandle,
    PeerStatistics, Verdict,
};
use crate::Robot;
use crate::event::canonicalize_address;

/// What a robot knows of a trusted peer, for all zones at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerLease<'a> {
    /// The zones in which the peer is trusted.
    pub zones: &'a ZoneSet,
    /// The earlier of the certificate's deadline (R4) and the key proof's deadline (R9).
    pub valid_until: MonotonicTime,
}

impl PeerLease<'_> {
    /// Returns the verdict for `zone`.
    #[inline]
    pub fn check_zone(self, zone: ZoneId) -> Verdict {
        if self.zones.contains(zone) {
            Verdict::Trusted {
                valid_until: self.valid_until,
            }
        } else {
            Verdict::Untrusted(DistrustReason::ZoneNotAdmitted)
        }
    }
}

impl Robot {
    /// Starts to authenticate the robot `robot_id` at `address`, and keeps doing so until
    /// [`Self::end_contact`]. The peer need not do the same.
    ///
    /// Calling it again returns the same handle and updates the address. A wrong address leaves
    /// the peer untrusted; it cannot make another robot trusted.
    pub fn begin_contact(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        address: SocketAddr,
    ) -> Result<PeerHandle, ContactError> {
        let (peers, mut context) = self.borrow_peers(now);
        peers.begin_contact(&mut context, robot_id, canonicalize_address(address), false)
    }

    /// Does [`Self::begin_contact`] for a robot that is approaching and may never come near, so that
    /// it is already trusted if it does. Such a contact uses only spare airtime until
    /// [`Self::begin_contact`] is called for it, and ends if a near robot needs its slot.
    ///
    /// A contact that has already begun keeps its priority.
    pub fn begin_early_contact(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        address: SocketAddr,
    ) -> Result<PeerHandle, ContactError> {
        let (peers, mut context) = self.borrow_peers(now);
        peers.begin_contact(&mut context, robot_id, canonicalize_address(address), true)
    }

    /// Stops sending to the peer. Its pair key and grant stay cached.
    pub fn end_contact(&mut self, handle: PeerHandle) {
        self.record_contact_end(handle);
        self.peers.end_contact(handle);
    }

    /// Returns the handle of the contact with `robot_id`.
    pub fn find_contact(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        self.peers.contacts.find_by_robot_id(robot_id)
    }

    /// Returns whether the peer is trusted in `zone` at `now`. It reads local state only.
    #[inline]
    pub fn check_peer(&self, now: MonotonicTime, handle: PeerHandle, zone: ZoneId) -> Verdict {
        self.get_peer_lease(now, handle)
            .map_or_else(Verdict::Untrusted, |lease| lease.check_zone(zone))
    }

    /// Returns all zones in which the peer is trusted at `now`.
    #[inline]
    pub fn get_peer_lease(
        &self,
        now: MonotonicTime,
        handle: PeerHandle,
    ) -> Result<PeerLease<'_>, DistrustReason> {
        let contact = self
            .peers
            .contacts
            .get(handle)
            .ok_or(DistrustReason::NoContact)?;
        let certificate_deadline = self.view.get_valid_until();
        if now >= certificate_deadline {
            return Err(DistrustReason::NoCertificate);
        }
        Ok(PeerLease {
            zones: contact.get_zones(&self.peers.endpoint.cache, now)?,
            valid_until: certificate_deadline.min(contact.key_proof_deadline),
        })
    }

    /// Computes the authenticator with which the peer can verify `payload`. The application
    /// transports both; the payload is not encrypted.
    pub fn authenticate_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
    ) -> Result<MessageAuthenticator, MessageError> {
        self.peers.authenticate_message(now, handle, payload)
    }

    /// Verifies that the peer is trusted in `zone`, and that it sent `payload` to this robot in the
    /// last 3 s and after every message verified so far. Returns the verdict's `valid_until`.
    pub fn verify_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        zone: ZoneId,
        payload: &[u8],
        authenticator: MessageAuthenticator,
    ) -> Result<MonotonicTime, MessageError> {
        let valid_until = match self.check_peer(now, handle, zone) {
            Verdict::Trusted { valid_until } => valid_until,
            Verdict::Untrusted(reason) => return Err(reason.into()),
        };
        self.peers
            .verify_message(now, handle, payload, authenticator)?;
        Ok(valid_until)
    }

    /// Returns the pair keys to persist. Grants are not persisted: R10 would discard them.
    pub fn export_pair_keys(&self) -> impl Iterator<Item = PairKeyRecord> {
        self.peers.endpoint.cache.iter().filter_map(|entry| {
            Some(PairKeyRecord {
                owner_key_hash: self.peers.endpoint.own_key.key.get_key_hash(),
                robot_id: entry.get_robot_id()?.clone(),
                key_hash: entry.get_key().peer_key_hash,
                secret: *entry.get_key().secret,
            })
        })
    }

    /// Restores a persisted pair key, unless the robot already has one for `record.robot_id`.
    /// A record of another robot key is ignored, because whoever stole that key may have its pair
    /// keys too. A key that the peer no longer has costs one key exchange.
    pub fn import_pair_key(&mut self, record: &PairKeyRecord) {
        self.peers.import_pair_key(record);
    }

    /// Returns the counters of the peer protocol.
    pub fn get_peer_statistics(&self) -> PeerStatistics {
        self.peers.endpoint.statistics
    }
}
