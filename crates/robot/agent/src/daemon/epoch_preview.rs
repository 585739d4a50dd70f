//! Keeps the preview of the next key rotation current, without I/O.
//!
//! Each robot checks for it at its own phase of one interval, so a site's downloads never coincide.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::epoch_preview::{EpochPreview, PreviewTag};
use qlease_core::radio::{DocumentQuery, GatewayMessage, OBJECT_SIZE_MAX};
use qlease_core::{Digest, Epoch, MonotonicTime, RobotId, codec};
use qlease_robot::Robot;

use super::download::{DocumentRequest, Downloader};

/// A preview takes 11 ms of airtime, which this interval makes 9 µs a second.
const CHECK_INTERVAL: Duration = Duration::from_secs(1200);
/// The time that a gateway needs to assemble the preview in a new epoch.
const CHECK_DELAY_MIN: Duration = Duration::from_secs(10);

/// The attempts at the gateways in turn. A paced download on a busy radio needs several.
const ATTEMPT_COUNT_MAX: usize = 8;

/// The preview that a robot holds, and its download.
pub struct PreviewCache {
    pub(super) held: Option<(PreviewTag, Arc<EpochPreview>)>,
    downloader: Downloader,
    /// From the start of the agent or of an epoch to the first check.
    first_check_delay: Duration,
    /// The robot's epoch, and the time of the next check in it.
    next_check: Option<(Epoch, MonotonicTime)>,
    /// The attempts of the current check.
    attempt_count: usize,
}

impl PreviewCache {
    /// Creates an empty cache. `random_value` starts the request IDs.
    pub fn new(robot_id: &RobotId, random_value: u32) -> Self {
        let phase =
            u16::from_le_bytes(Digest::compute("qlease/preview-phase", robot_id).get_prefix());
        Self {
            held: None,
            downloader: Downloader::new(random_value),
            first_check_delay: CHECK_DELAY_MIN
                + CHECK_INTERVAL * u32::from(phase) / (1 << u16::BITS),
            next_check: None,
            attempt_count: 0,
        }
    }

    /// Returns the newest preview.
    pub fn get_preview(&self) -> Option<&Arc<EpochPreview>> {
        self.held.as_ref().map(|(_, preview)| preview)
    }

    /// Returns when [`Self::send_due_request`] is next due in a download. A past time means that none runs.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.downloader.poll_timeout()
    }

    /// Returns whether `request_id` is that of the last request, whose replies [`Self::handle_reply`] needs.
    pub fn has_request(&self, request_id: u32) -> bool {
        self.downloader.has_request(request_id)
    }

    /// Lets `robot` send the request that is due.
    pub fn send_due_request(&mut self, now: MonotonicTime, robot: &mut Robot) {
        if let Some(request) = self.poll_request(now, robot) {
            request.send(robot);
        }
    }

    /// Keeps `preview`, and passes it to `robot`.
    pub fn insert_preview(&mut self, robot: &mut Robot, preview: Arc<EpochPreview>) {
        robot.set_epoch_preview(preview.clone());
        self.held = Some((preview.compute_tag(), preview));
    }

    /// Returns the request that is due. Without a lease there is none, so that the download never
    /// competes with a recovering renewal. A check ends after a bounded number of attempts.
    fn poll_request(&mut self, now: MonotonicTime, robot: &Robot) -> Option<DocumentRequest> {
        let epoch = robot.get_trust_bundle().epoch;
        if self
            .next_check
            .is_none_or(|(checked_epoch, _)| checked_epoch != epoch)
        {
            self.schedule_check(epoch, now + self.first_check_delay);
        }
        self.next_check
            .filter(|(_, time)| *time <= now && robot.get_motion_mode(now).is_normal())?;
        let gateways = Vec::from_iter(robot.iter_gateways());
        let is_new_attempt = !self.downloader.has_attempt();
        if is_new_attempt && self.attempt_count >= ATTEMPT_COUNT_MAX {
            self.schedule_check(epoch, now + CHECK_INTERVAL);
            return None;
        }
        let query = DocumentQuery::EpochPreview(self.held.as_ref().map(|(tag, _)| *tag));
        let request = self.downloader.poll_request(now, &gateways, query)?;
        self.attempt_count += usize::from(is_new_attempt);
        Some(request)
    }

    /// Handles a reply to the last request.
    pub fn handle_reply(&mut self, now: MonotonicTime, robot: &mut Robot, message: GatewayMessage) {
        let Some(bytes) = self.downloader.handle_reply(now, message) else {
            return;
        };
        let epoch = robot.get_trust_bundle().epoch;
        match codec::decode::<EpochPreview>(&bytes, OBJECT_SIZE_MAX) {
            Ok(preview) if preview.next_bundle.epoch == epoch.next() => {
                self.insert_preview(robot, preview.into());
                self.schedule_check(epoch, now + CHECK_INTERVAL);
            }
            _ => self.downloader.end_attempt(now),
        }
    }

    fn schedule_check(&mut self, epoch: Epoch, time: MonotonicTime) {
        (self.next_check, self.attempt_count) = (Some((epoch, time)), 0);
        self.downloader.reset();
    }
}
