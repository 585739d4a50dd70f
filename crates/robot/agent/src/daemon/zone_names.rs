//! Downloads the site's zone table from the gateways, without I/O.
//!
//! It runs only while the robot holds a lease. So it never competes
//! with a recovering renewal, and the trust bundle that verifies the table is current (R11). The table
//! is verified again in each epoch, because a replaced replica's key may be stolen. A gateway adds
//! a spare signature, so that a whole site need not download the table within one lease.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::radio::{DocumentQuery, GatewayMessage};
use qlease_core::zone_names::{
    ZONE_TABLE_SIZE_MAX, ZoneNameList, ZoneTable, compute_zone_name_hash,
};
use qlease_core::{ClusterId, Digest, Epoch, MonotonicTime, SiteId, TrustBundle, ZoneId, codec};
use qlease_robot::{MotionMode, Robot};

use super::download::{DocumentRequest, Downloader};

/// How long the agent looks for a longer table after a client named an unknown zone. It covers the
/// gateway's own request to the replicas.
const REFRESH_DURATION: Duration = Duration::from_secs(5);

/// A table that has lost its spare signature is downloaded again at a random time within this
/// interval, and after a failure at this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(120);

/// What the download needs to know of the robot.
pub(super) struct RobotState<'a> {
    bundle: &'a TrustBundle,
    site: SiteId,
    gateways: Vec<SocketAddr>,
    /// `None` without a fresh lease.
    lease_deadline: Option<MonotonicTime>,
    /// The number of zones that the robot's grant shows to exist.
    granted_zone_count: usize,
}

impl<'a> RobotState<'a> {
    pub(super) fn new(robot: &'a Robot, now: MonotonicTime) -> Self {
        let last_zone = robot
            .get_grant()
            .and_then(|grant| grant.zones.iter().last());
        Self {
            bundle: robot.get_trust_bundle(),
            site: robot.get_site_id(),
            gateways: robot.iter_gateways().collect(),
            lease_deadline: match robot.get_motion_mode(now) {
                MotionMode::Normal { valid_until } => Some(valid_until),
                MotionMode::Conservative { .. } => None,
            },
            granted_zone_count: last_zone.map_or(0, |zone| usize::from(zone.0) + 1),
        }
    }
}

pub(super) struct ZoneNames {
    table: Option<VerifiedTable>,
    /// The table of the state directory, until the first lease shows the current epoch.
    pub(super) stored: Option<ZoneTable>,
    pub(super) downloader: Downloader,
    /// Whether the current attempt also accepts a table of the held length.
    is_renewal: bool,
    /// The robot's delay within [`RENEWAL_INTERVAL`].
    renewal_delay: Duration,
    refresh_until: MonotonicTime,
}

type FormerNameHashes = Vec<(Digest, ZoneId)>;

struct VerifiedTable {
    cluster: ClusterId,
    site: SiteId,
    names: ZoneNameList,
    name_hashes: Arc<[Digest]>,
    former_name_hashes: FormerNameHashes,
    /// The signed table and the epoch in which it verified. `None` once a later epoch has rejected it.
    signed: Option<(ZoneTable, Epoch)>,
    /// The deadline of the robot's last lease in an epoch in which the table verified. A rejected
    /// table is used until then, so that a correct one is replaced without a gap.
    lease_deadline: MonotonicTime,
    /// When the table is downloaded again, if a replica that signed it was replaced.
    renewal_time: Option<MonotonicTime>,
}

impl ZoneNames {
    pub(super) fn new(random_value: u32) -> Self {
        Self {
            table: None,
            stored: None,
            downloader: Downloader::new(random_value),
            is_renewal: false,
            renewal_delay: RENEWAL_INTERVAL.mul_f64(f64::from(random_value) / f64::from(u32::MAX)),
            refresh_until: MonotonicTime::ZERO,
        }
    }

    /// Returns the verified names, unless the robot has since changed its `cluster` or `site`.
    pub(super) fn get_names(&self, cluster: ClusterId, site: SiteId) -> Option<&ZoneNameList> {
        self.find_table(cluster, site).map(|table| &table.names)
    }

    /// Returns the hashes of the current and the former names of [`Self::get_names`].
    pub(super) fn get_name_hashes(
        &self,
        cluster: ClusterId,
        site: SiteId,
    ) -> Option<(Arc<[Digest]>, FormerNameHashes)> {
        let table = self.find_table(cluster, site)?;
        Some((table.name_hashes.clone(), table.former_name_hashes.clone()))
    }

    fn find_table(&self, cluster: ClusterId, site: SiteId) -> Option<&VerifiedTable> {
        (self.table.as_ref()).filter(|table| (table.cluster, table.site) == (cluster, site))
    }

    /// Returns the table to store.
    pub(super) fn get_signed_table(&self) -> Option<&ZoneTable> {
        let verified = self.table.as_ref().and_then(|table| table.signed.as_ref());
        verified.map(|(table, _)| table).or(self.stored.as_ref())
    }

    /// Looks for a longer table, because a client named a zone that may be new.
    pub(super) fn request_refresh(&mut self, now: MonotonicTime) {
        self.refresh_until = now + REFRESH_DURATION;
    }

    /// Returns when [`Self::poll_request`] is next due. A past time means that nothing is pending.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        let due_at = self.downloader.poll_timeout();
        match &self.table {
            Some(table) if table.signed.is_none() => due_at.min(table.lease_deadline),
            _ => due_at,
        }
    }

    /// Returns the request that is due.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        robot: &RobotState,
    ) -> Option<DocumentRequest> {
        self.follow_epoch(now, robot);
        robot.lease_deadline?;
        self.install_stored_table(now, robot);
        if !self.downloader.has_attempt() {
            let is_needed = self
                .get_signed_names(robot)
                .map(|names| names.current.len())
                < Some(robot.granted_zone_count)
                || now < self.refresh_until;
            self.is_renewal =
                !is_needed && now >= self.downloader.poll_timeout() && self.start_renewal(now);
            if !is_needed && !self.is_renewal {
                self.downloader.reset();
                return None;
            }
        }
        let zone_count_min = self.compute_zone_count_min(robot) as u16;
        let query = DocumentQuery::ZoneTable { zone_count_min };
        self.downloader.poll_request(now, &robot.gateways, query)
    }

    pub(super) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        robot: &RobotState,
        message: GatewayMessage,
    ) {
        if robot.lease_deadline.is_some()
            && let Some(bytes) = self.downloader.handle_reply(now, message)
            && let Err(error) = codec::decode(&bytes, ZONE_TABLE_SIZE_MAX)
                .map_err(Into::into)
                .and_then(|table| self.install_table(robot, table))
        {
            tracing::warn!(%error, "gateway sent an invalid zone table");
            self.downloader.end_attempt(now);
        }
    }

    /// Verifies the table under a new trust bundle, and discards a rejected one at its deadline.
    fn follow_epoch(&mut self, now: MonotonicTime, robot: &RobotState) {
        let Some(table) = &mut self.table else {
            return;
        };
        if let Some((signed, epoch)) = &mut table.signed
            && std::mem::replace(epoch, robot.bundle.epoch) != robot.bundle.epoch
            && signed.verify(robot.bundle, robot.site).is_err()
        {
            signed.remove_invalid_signatures(robot.bundle, robot.site);
            table
                .signed
                .take_if(|(signed, _)| signed.verify(robot.bundle, robot.site).is_err());
            table.renewal_time = Some(now + self.renewal_delay);
        }
        if table.signed.is_some() {
            table.lease_deadline = robot.lease_deadline.unwrap_or_default();
        } else if now >= table.lease_deadline {
            self.table = None;
        }
    }

    /// Returns whether the download of a table with a spare signature is due, and if so schedules the next.
    fn start_renewal(&mut self, now: MonotonicTime) -> bool {
        let renewal_time = self
            .table
            .as_mut()
            .and_then(|table| table.renewal_time.as_mut());
        let due_time = renewal_time.filter(|time| **time <= now);
        due_time
            .map(|time| *time = now + RENEWAL_INTERVAL)
            .is_some()
    }

    /// Computes the length of the shortest table that the current attempt accepts.
    fn compute_zone_count_min(&self, robot: &RobotState) -> usize {
        self.get_signed_names(robot).map_or(0, |names| {
            names.count_names() + usize::from(!self.is_renewal)
        })
    }

    /// Uses the stored table if enough of its signers remain. One of another site or cluster has none.
    fn install_stored_table(&mut self, now: MonotonicTime, robot: &RobotState) {
        let Some(mut stored) = self.stored.take() else {
            return;
        };
        stored.remove_invalid_signatures(robot.bundle, robot.site);
        let has_spare = stored.signatures.len() > robot.bundle.get_fault_count_max() + 1;
        if self.install_table(robot, stored).is_ok()
            && let Some(table) = &mut self.table
        {
            table.renewal_time = (!has_spare).then(|| now + self.renewal_delay);
        }
    }

    fn install_table(
        &mut self,
        robot: &RobotState,
        table: ZoneTable,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let zone_count = table.names.count_names();
        if zone_count < self.compute_zone_count_min(robot) {
            return Err(format!("table has {zone_count} zones, expected more").into());
        }
        table.verify(robot.bundle, robot.site)?;
        self.downloader.reset();
        tracing::info!(zone_count, "verified the zone names");
        self.table = Some(VerifiedTable {
            cluster: robot.bundle.cluster,
            site: robot.site,
            name_hashes: (table.names.current.iter())
                .map(|name| compute_zone_name_hash(name))
                .collect(),
            former_name_hashes: Vec::from_iter(
                (table.names.former.iter())
                    .map(|(name, zone)| (compute_zone_name_hash(name), *zone)),
            ),
            names: table.names.clone(),
            signed: Some((table, robot.bundle.epoch)),
            lease_deadline: robot.lease_deadline.unwrap_or_default(),
            renewal_time: None,
        });
        Ok(())
    }

    /// Returns the names of the table, if that verifies in the robot's epoch.
    fn get_signed_names(&self, robot: &RobotState) -> Option<&ZoneNameList> {
        self.table.as_ref()?.signed.as_ref()?;
        self.get_names(robot.bundle.cluster, robot.site)
    }
}

#[cfg(test)]
mod tests;
