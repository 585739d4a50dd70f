//! Keeps a robot's start short, and lets a gateway spread those of many robots.
//!
//! The first datagram is a request for quorum time without a cookie. Its reply has the delay of the
//! start, so the hellos wait for that reply. While the replicas sign the time, the polls that confirm the
//! session fetch the changes of the stored grant table, which the first lease then certifies.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::{CookieReply, START_DELAY_MAX};
use qlease_core::session::{POSE_PERIOD_DEFAULT, SyncItem, SyncKind};

use super::Robot;
use crate::policy::{IDLE_ROUND_TRIP_MAX, REPLY_TIMEOUT_MAX};

/// A robot whose first round trip shows this much of a queue waits for the whole delay.
const FULL_QUEUE_DELAY: Duration = Duration::from_millis(15);

impl Robot {
    /// Makes a new robot ignore the delay of its start, and plan its first sync for a pose. It is for a
    /// core on a wired network, whose first round trip shows no queue on any radio.
    pub fn start_at_once(&mut self, now: MonotonicTime) {
        self.pending_start_time = None;
        self.schedule_hellos(now);
        self.renewal.plan_first_sync(now, POSE_PERIOD_DEFAULT);
    }

    pub(super) fn begin_start(&mut self, now: MonotonicTime) {
        self.pending_start_time = Some(now);
        self.schedule_hellos(now + REPLY_TIMEOUT_MAX);
    }

    /// Applies the delay in the first cookie, unless the channel has room.
    pub(super) fn schedule_start(&mut self, now: MonotonicTime, reply: &CookieReply) {
        if let Some(start_time) = self.pending_start_time.take() {
            let advised = Duration::from_millis(reply.start_delay_ms.into()).min(START_DELAY_MAX);
            let queue_delay = now.saturating_duration_since(start_time + IDLE_ROUND_TRIP_MAX);
            let delay = advised.mul_f32(queue_delay.div_duration_f32(FULL_QUEUE_DELAY).min(1.0));
            self.schedule_hellos(now + delay);
            if !delay.is_zero() {
                self.renewal.postpone_quorum_time(now + delay);
            }
        }
    }

    /// Returns the request for the stored table's changes, if a sync to `gateway` precedes the first lease.
    pub(super) fn create_start_item(&self, gateway: usize) -> Option<SyncItem> {
        let is_due = self.view.get_version().is_none()
            && gateway == self.renewal.channel.traffic.get_preferred_gateway();
        let request = is_due.then(|| self.peers.create_start_table_request())?;
        request.map(SyncItem::Table)
    }

    /// Asks for the next part of the stored table's changes, after one from `gateway`.
    pub(super) fn continue_start_download(&mut self, now: MonotonicTime, gateway: usize) {
        if self.create_start_item(gateway).is_some() {
            self.send_empty_sync(now, gateway, SyncKind::Poll);
        }
    }

    fn schedule_hellos(&mut self, time: MonotonicTime) {
        let links = self.renewal.channel.links.iter_mut();
        for link in links.filter(|link| !link.session.is_open()) {
            link.session.due_time = time;
        }
    }
}
