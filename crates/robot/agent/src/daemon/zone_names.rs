//! Downloads the site's zone table from the gateways, without I/O.
//!
//! It keeps one datagram in flight and runs only while the robot holds a lease. So it never competes
//! with a recovering renewal, and the trust bundle that verifies the table is current (R11). The table
//! is verified again in each epoch, because a replaced replica's key may be stolen. A gateway adds
//! a spare signature, so that a whole site need not download the table within one lease.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::zone_names::{CHUNK_SIZE_MAX, ZONE_TABLE_SIZE_MAX, ZoneDatagram, ZoneTable};
use qlease_core::{ClusterId, Digest, Epoch, MonotonicTime, SiteId, TrustBundle, codec};
use qlease_robot::{MotionMode, Robot};

/// The first and the longest pause after a gateway had no longer table. Each such attempt costs two
/// datagrams of 16 bytes.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(25);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// The wait for a chunk before its request is repeated: a full queue of an access point.
const CHUNK_TIMEOUT: Duration = Duration::from_millis(300);

/// The consecutive unanswered requests after which a started download moves to the next gateway.
const TRANSMISSION_COUNT_MAX: u32 = 4;

/// The same for the first request. With 1, a single loss would skip the only correct gateway.
const FIRST_TRANSMISSION_COUNT_MAX: u32 = 2;

/// Bounds an attempt at a gateway that answers each request just in time. It doubles with each of
/// the first [`TIMEOUT_DOUBLING_COUNT_MAX`] expiries, so that a large table passes a slow radio.
const ATTEMPT_TIMEOUT_MIN: Duration = Duration::from_secs(2);
const TIMEOUT_DOUBLING_COUNT_MAX: u32 = 4;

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

#[derive(Default)]
pub(super) struct ZoneNames {
    table: Option<VerifiedTable>,
    download: Option<Download>,
    /// Starts at a random value, and increases with each new request.
    request_id: u32,
    /// Selects the gateway. It starts at a random value, and increases with each failed attempt.
    attempt_count: usize,
    timeout_doubling_count: u32,
    has_sent_probe: bool,
    due_at: MonotonicTime,
    retry_delay: Duration,
    refresh_until: MonotonicTime,
}

struct VerifiedTable {
    cluster: ClusterId,
    site: SiteId,
    name_hashes: Arc<[Digest]>,
    /// The signed table and the epoch in which it verified. `None` once a later epoch has rejected it.
    signed: Option<(ZoneTable, Epoch)>,
    /// The deadline of the robot's last lease in an epoch in which the table verified. A rejected
    /// table is used until then, so that a correct one is replaced without a gap.
    lease_deadline: MonotonicTime,
    /// When the table is downloaded again, if a replica that signed it was replaced.
    renewal_time: Option<MonotonicTime>,
}

#[derive(Default)]
struct Download {
    /// Whether a table of the held length is accepted too.
    is_renewal: bool,
    /// Zero until the gateway has answered the first request, which has no padding.
    table_size: usize,
    bytes: Vec<u8>,
    transmission_count: u32,
    deadline: MonotonicTime,
}

impl ZoneNames {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self {
            request_id: u32::from_le_bytes(Digest(seed).get_prefix()),
            attempt_count: usize::from(seed[4]),
            ..Self::default()
        }
    }

    /// Returns the verified entries, unless the robot has since changed its `cluster` or `site`.
    pub(super) fn get_name_hashes(
        &self,
        cluster: ClusterId,
        site: SiteId,
    ) -> Option<&Arc<[Digest]>> {
        let table = self.table.as_ref()?;
        ((table.cluster, table.site) == (cluster, site)).then_some(&table.name_hashes)
    }

    /// Looks for a longer table, because a client named a zone that may be new.
    pub(super) fn request_refresh(&mut self, now: MonotonicTime) {
        self.refresh_until = now + REFRESH_DURATION;
    }

    /// Returns when [`Self::poll_request`] is next due. A past time means that nothing is pending.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        match &self.table {
            Some(table) if table.signed.is_none() => self.due_at.min(table.lease_deadline),
            _ => self.due_at,
        }
    }

    /// Returns the datagram that is due, with its destination.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        robot: &RobotState,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        self.follow_epoch(now, robot);
        let gateway = robot.gateways[self.attempt_count.checked_rem(robot.gateways.len())?];
        let zone_count = self.get_zone_count(robot);
        let is_needed = zone_count < Some(robot.granted_zone_count) || now < self.refresh_until;
        let (mut offset, mut padding_size) = (0, 0);
        if !is_needed && self.download.is_none() && !self.start_renewal(now, robot) {
            self.retry_delay = Duration::ZERO;
            return None;
        } else if robot.lease_deadline.is_none() {
            // One request makes the gateway fetch the table while the robot fetches its lease.
            if std::mem::replace(&mut self.has_sent_probe, true) {
                return None;
            }
        } else if now < self.due_at {
            return None;
        } else {
            let new_download = self.create_download(now);
            let download = self.download.get_or_insert(new_download);
            let is_overdue = now >= download.deadline;
            if is_overdue && self.timeout_doubling_count < TIMEOUT_DOUBLING_COUNT_MAX {
                self.timeout_doubling_count += 1;
            }
            if is_overdue || download.is_gateway_silent() {
                self.end_attempt(now);
                return None;
            }
            if download.transmission_count == 0 {
                self.request_id = self.request_id.wrapping_add(1);
            }
            download.transmission_count += 1;
            offset = download.bytes.len();
            padding_size = download.get_chunk_size();
            self.due_at = now + CHUNK_TIMEOUT;
        }
        let request = ZoneDatagram::Request {
            request_id: self.request_id,
            zone_count_min: self.compute_zone_count_min(robot, self.download.as_ref()) as u16,
            offset: offset as u32,
            padding: vec![0; padding_size],
        };
        Some((gateway, codec::encode(&request)))
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        robot: &RobotState,
        datagram: &[u8],
    ) {
        let Ok(ZoneDatagram::Chunk {
            request_id,
            table_size,
            bytes,
        }) = ZoneDatagram::decode(datagram)
        else {
            return;
        };
        let is_expected = request_id == self.request_id && robot.lease_deadline.is_some();
        let Some(mut download) = self
            .download
            .take_if(|download| is_expected && download.transmission_count > 0)
        else {
            return;
        };
        let table_size = table_size as usize;
        if !(1..=ZONE_TABLE_SIZE_MAX).contains(&table_size)
            || ![0, table_size].contains(&download.table_size)
            || bytes.len() != download.get_chunk_size()
        {
            return self.end_attempt(now);
        }
        download.bytes.extend(bytes);
        (download.table_size, download.transmission_count) = (table_size, 0);
        self.due_at = now;
        if download.bytes.len() < table_size {
            self.download = Some(download);
        } else if let Err(error) = self.install_table(robot, &download) {
            tracing::warn!(%error, "gateway sent an invalid zone table");
            self.end_attempt(now);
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
            let fraction = f64::from(self.request_id) / f64::from(u32::MAX);
            table.renewal_time = Some(now + RENEWAL_INTERVAL.mul_f64(fraction));
        }
        if table.signed.is_some() {
            table.lease_deadline = robot.lease_deadline.unwrap_or_default();
        } else if now >= table.lease_deadline {
            self.table = None;
        }
    }

    /// Starts the download of a table with a spare signature if that is due, and returns whether it is.
    fn start_renewal(&mut self, now: MonotonicTime, robot: &RobotState) -> bool {
        let is_due = |table: &&mut VerifiedTable| {
            robot.lease_deadline.is_some() && table.renewal_time.is_some_and(|time| time <= now)
        };
        let Some(table) = self.table.as_mut().filter(is_due) else {
            return false;
        };
        table.renewal_time = Some(now + RENEWAL_INTERVAL);
        self.download = Some(Download {
            is_renewal: true,
            ..self.create_download(now)
        });
        true
    }

    fn create_download(&self, now: MonotonicTime) -> Download {
        Download {
            deadline: now + ATTEMPT_TIMEOUT_MIN * (1 << self.timeout_doubling_count),
            ..Download::default()
        }
    }

    /// Computes the length of the shortest table that `download` accepts.
    fn compute_zone_count_min(&self, robot: &RobotState, download: Option<&Download>) -> usize {
        let is_renewal = download.is_some_and(|download| download.is_renewal);
        self.get_zone_count(robot)
            .map_or(0, |count| count + usize::from(!is_renewal))
    }

    fn install_table(
        &mut self,
        robot: &RobotState,
        download: &Download,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let table: ZoneTable = codec::decode(&download.bytes, ZONE_TABLE_SIZE_MAX)?;
        let zone_count = table.name_hashes.len();
        if zone_count < self.compute_zone_count_min(robot, Some(download)) {
            return Err(format!("table has {zone_count} zones, expected more").into());
        }
        table.verify(robot.bundle, robot.site)?;
        self.timeout_doubling_count = 0;
        tracing::info!(zone_count, "verified the zone names");
        self.table = Some(VerifiedTable {
            cluster: robot.bundle.cluster,
            site: robot.site,
            name_hashes: table.name_hashes.as_slice().into(),
            signed: Some((table, robot.bundle.epoch)),
            lease_deadline: robot.lease_deadline.unwrap_or_default(),
            renewal_time: None,
        });
        Ok(())
    }

    /// Returns the length of the table, if that verifies in the robot's epoch.
    fn get_zone_count(&self, robot: &RobotState) -> Option<usize> {
        self.table.as_ref()?.signed.as_ref()?;
        self.get_name_hashes(robot.bundle.cluster, robot.site)
            .map(|name_hashes| name_hashes.len())
    }

    fn end_attempt(&mut self, now: MonotonicTime) {
        self.download = None;
        self.attempt_count += 1;
        self.retry_delay = (2 * self.retry_delay).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX);
        self.due_at = now + self.retry_delay;
    }
}

impl Download {
    fn is_gateway_silent(&self) -> bool {
        let count_max = if self.table_size == 0 {
            FIRST_TRANSMISSION_COUNT_MAX
        } else {
            TRANSMISSION_COUNT_MAX
        };
        self.transmission_count == count_max
    }

    fn get_chunk_size(&self) -> usize {
        (self.table_size - self.bytes.len()).min(CHUNK_SIZE_MAX)
    }
}

#[cfg(test)]
mod tests;
