//! The peer methods of [`Robot`].

use core::net::SocketAddr;

use qlease_core::pose::{PeerPose, Pose};
use qlease_core::{GrantTable, MonotonicTime, RobotId, SiteVersion, ZoneId};

use super::Robot;
use crate::peer::{
    ContactError, DistrustReason, MessageAuthenticator, MessageError, PairKeyRecord, PeerHandle,
    PeerLease, PeerStatistics, Proximity, Verdict,
};

impl Robot {
    /// Starts to authenticate the robot `robot_id`, and keeps doing so until [`Self::end_contact`].
    /// The peer need not do the same. If it already has, it may be trusted at once.
    ///
    /// Calling it again returns the same handle. A contact that was once near stays so.
    pub fn open_contact(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        proximity: Proximity,
    ) -> Result<PeerHandle, ContactError> {
        let (peers, mut context) = self.borrow_peers(now);
        peers.open_contact(&mut context, robot_id, proximity)
    }

    /// Does [`Self::open_contact`] for a near robot. The address is ignored.
    pub fn begin_contact(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        _address: SocketAddr,
    ) -> Result<PeerHandle, ContactError> {
        self.open_contact(now, robot_id, Proximity::Near)
    }

    /// Does [`Self::open_contact`] for an approaching robot. The address is ignored.
    pub fn begin_early_contact(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        _address: SocketAddr,
    ) -> Result<PeerHandle, ContactError> {
        self.open_contact(now, robot_id, Proximity::Approaching)
    }

    /// Sets the pose that the robot had at `sample_time`. While it has a recent one, its key proofs cover
    /// it, and it authenticates the peers that its gateway introduces.
    pub fn set_pose(&mut self, now: MonotonicTime, sample_time: MonotonicTime, pose: Pose) {
        self.peers.pose_clock.set_pose(now, sample_time, pose);
    }

    /// Does [`Self::set_pose`] for a pose that was sampled at an unknown time within `interval`.
    pub fn set_pose_interval(
        &mut self,
        now: MonotonicTime,
        interval: [MonotonicTime; 2],
        pose: Pose,
    ) {
        self.peers.pose_clock.set_pose_interval(now, interval, pose);
    }

    /// Returns the newest argument of [`Self::set_pose`] with the time of its sample.
    pub fn get_pose(&self) -> Option<(MonotonicTime, Pose)> {
        self.peers.pose_clock.get_pose()
    }

    /// Sends the next syncs to another gateway. The application calls it while a detection stays
    /// unmatched, which is the only sign of a gateway that withholds introductions or poses.
    pub fn try_next_gateway(&mut self, now: MonotonicTime) {
        self.borrow_peers(now).1.traffic.rotate_primary();
    }

    /// Iterates over the introduced peers that have proved a pose (P6). Each handle works like a
    /// contact's until the introductions end, whatever contacts the application opens or ends.
    pub fn iter_located_peers(&self) -> impl Iterator<Item = (PeerHandle, &RobotId, &PeerPose)> {
        self.peers.iter_located_peers()
    }

    /// Stops the key proofs of a contact whose robot has probably left, until [`Self::open_contact`]
    /// resumes them. It keeps its handle, and is trusted while its last proof lasts.
    pub fn pause_contact(&mut self, handle: PeerHandle) {
        self.peers.pause_contact(handle);
    }

    /// Stops sending to the peer. Its pair key and grant stay cached.
    pub fn end_contact(&mut self, handle: PeerHandle) {
        if let Some(robot_id) = self.peers.end_contact(handle) {
            self.contact_log.record_contact(robot_id);
        }
    }

    /// Sets whether the contact reports after the current one list a near contact, as they do by
    /// default. Its authentication continues.
    pub fn set_contact_reported(&mut self, handle: PeerHandle, is_reported: bool) {
        if let Some(robot_id) = self.peers.set_contact_reported(handle, is_reported) {
            self.contact_log.record_contact(robot_id);
        }
    }

    /// Records for operators that `robot_id` is near, although the robot has no contact with it. Call
    /// it about once a second.
    pub fn record_unlocated_contact(&mut self, robot_id: &RobotId) {
        self.contact_log.record_contact(robot_id);
    }

    /// Returns the handle of the contact with `robot_id`.
    pub fn find_contact(&self, robot_id: &RobotId) -> Option<PeerHandle> {
        self.peers.find_contact(robot_id)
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
        self.peers
            .get_peer_lease(now, self.view.get_certificate_deadline(), handle)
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
        let valid_until = self.require_trust(now, handle, zone)?;
        self.peers
            .verify_message(now, handle, payload, authenticator)?;
        Ok(valid_until)
    }

    /// Stores the nonces that [`Self::verify_response`] needs from now on, in at most 16 KiB.
    pub fn enable_challenges(&mut self) {
        self.peers.enable_challenges();
    }

    /// Verifies that the peer is trusted in `zone` at `now`, and that it authenticated `payload` for
    /// this robot, up to [`CHALLENGE_TIMEOUT`](crate::peer::CHALLENGE_TIMEOUT) ago and in any order. Returns
    /// the verdict's `valid_until`.
    ///
    /// It detects no replay, so `payload` must contain a random nonce that the caller accepts once.
    pub fn verify_response(
        &self,
        now: MonotonicTime,
        handle: PeerHandle,
        zone: ZoneId,
        payload: &[u8],
        response: MessageAuthenticator,
    ) -> Result<MonotonicTime, MessageError> {
        let valid_until = self.require_trust(now, handle, zone)?;
        self.peers.verify_response(now, handle, payload, response)?;
        Ok(valid_until)
    }

    fn require_trust(
        &self,
        now: MonotonicTime,
        handle: PeerHandle,
        zone: ZoneId,
    ) -> Result<MonotonicTime, DistrustReason> {
        match self.check_peer(now, handle, zone) {
            Verdict::Trusted { valid_until } => Ok(valid_until),
            Verdict::Untrusted(reason) => Err(reason),
        }
    }

    /// Returns the pair keys to persist.
    pub fn export_pair_keys(&self) -> impl Iterator<Item = PairKeyRecord> {
        self.peers.export_pair_keys()
    }

    /// Restores a persisted pair key, unless the robot already has one for `record.robot_id`.
    /// A record of another robot key is ignored, because whoever stole that key may have its pair
    /// keys too. A key that the peer no longer has costs one key exchange.
    pub fn import_pair_key(&mut self, record: &PairKeyRecord) {
        self.peers.import_pair_key(record);
    }

    /// Makes the robot keep its site's grant table, at 270 bytes for each robot of the site. A new peer
    /// then costs no Merkle path on the radio. `stored` is an earlier result of [`Self::get_grant_table`],
    /// or empty. It is not trusted, and a stale or damaged one only costs a download.
    pub fn enable_grant_table(&mut self, stored: GrantTable) {
        self.peers
            .enable_grant_table(stored, self.view.get_version().is_none());
    }

    /// Returns the grant table to persist. A clone shares its memory.
    pub fn get_grant_table(&self) -> Option<&GrantTable> {
        self.peers.get_grant_table()
    }

    /// Returns the site version of the grant table in use, whose root a certified header had.
    pub fn get_grant_table_version(&self) -> Option<SiteVersion> {
        self.peers.get_table_version()
    }

    /// Returns the counters of the peer protocol.
    pub fn get_peer_statistics(&self) -> PeerStatistics {
        self.peers.get_statistics()
    }
}
