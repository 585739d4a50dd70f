//! The download of one object from whichever gateway delivers it first.
//!
//! A transfer has an independent [`Exchange`] with each gateway, so that a dead, slow or Byzantine
//! gateway cannot disturb the download from another. It asks the primary gateway at once, and probes
//! the backups when the primary times out, refuses, sends an invalid object or takes
//! [`BACKUP_DELAY`]. It retries until its owner drops it.

mod assembly;
mod channel;
mod exchange;

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{GatewayMessage, Query, RefusalReason};
use qlease_core::{ChainExtension, MonotonicTime, ReplicaId};

pub(crate) use self::channel::{Channel, GatewayLink, GatewayMapping};
use self::exchange::{Exchange, State};
use crate::event::Outbox;
use crate::traffic::policy::{
    BACKUP_DELAY, IDLE_POLL_DELAY_MAX, PENDING_TIMEOUT, RECOVERY_SPREAD,
    SECOND_DOWNLOAD_ROUND_TRIP_COUNT,
};

/// The chain values of a summary.
pub(crate) type ChainLinks = Vec<(ReplicaId, ChainExtension)>;

/// A downloaded, unverified object.
#[derive(Debug)]
pub(crate) struct Object {
    /// Empty if the summary is the whole reply.
    pub(crate) bytes: Vec<u8>,
    pub(crate) links: ChainLinks,
}

/// How a gateway answered.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// The owner verifies the object, and drops the transfer or calls [`Transfer::reject_object`].
    Complete(Object),
    /// The transfer continues.
    Refused(RefusalReason),
}

#[derive(Debug)]
pub(crate) struct Transfer {
    query: Query,
    started_at: MonotonicTime,
    /// When the download starts, once an outage has ended.
    recovery_at: Option<MonotonicTime>,
    /// The next scheduled renewal, which would repeat a download made just before it.
    pub(crate) next_scheduled_at: MonotonicTime,
    /// By gateway index.
    exchanges: Vec<Exchange>,
}

impl Transfer {
    /// Creates a transfer whose first request is due at `now`.
    pub(crate) fn new(now: MonotonicTime, channel: &Channel, query: Query) -> Self {
        let exchanges = (0..channel.links.len()).map(|index| {
            if index == channel.primary_index {
                Exchange::new(index, State::Ready, now)
            } else {
                Exchange::new(
                    index,
                    State::Standby,
                    now + BACKUP_DELAY.max(channel.traffic.compute_renewal_timeout(index, 0)),
                )
            }
        });
        Self {
            query,
            started_at: now,
            recovery_at: None,
            next_scheduled_at: MonotonicTime::MAX,
            exchanges: exchanges.collect(),
        }
    }

    /// Keeps the exchanges with the retained gateways, and probes the new ones at `now`.
    pub(crate) fn remap_gateways(&mut self, now: MonotonicTime, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.exchanges, |index| {
            Exchange::new(index, State::Standby, now)
        });
        for (index, exchange) in self.exchanges.iter_mut().enumerate() {
            exchange.gateway_index = index;
        }
    }

    pub(crate) fn get_query(&self) -> &Query {
        &self.query
    }

    pub(crate) fn get_start_time(&self) -> MonotonicTime {
        self.started_at
    }

    pub(crate) fn is_every_gateway_unreachable(&self) -> bool {
        self.exchanges.iter().all(Exchange::is_unreachable)
    }

    #[cfg(feature = "udp")]
    pub(crate) fn is_grant_denied(&self) -> bool {
        self.exchanges
            .iter()
            .all(|exchange| exchange.latest_refusal == Some(RefusalReason::NoGrant))
    }

    /// Returns whether `reason` is the latest refusal of some gateway that still answers.
    pub(crate) fn has_refusal(&self, reason: RefusalReason) -> bool {
        self.exchanges
            .iter()
            .any(|exchange| exchange.latest_refusal == Some(reason) && !exchange.is_unreachable())
    }

    /// Finds the index of the gateway to which this transfer sent `request_id`.
    pub(crate) fn find_gateway(&self, request_id: u32) -> Option<usize> {
        self.exchanges
            .iter()
            .position(|exchange| exchange.has_request(request_id))
    }

    /// Returns when the next request is due.
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        self.exchanges
            .iter()
            .map(|exchange| exchange.deadline)
            .min()
            .unwrap_or(MonotonicTime::MAX)
    }

    /// Sends the requests that are due.
    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
    ) {
        while let Some(index) = self
            .exchanges
            .iter()
            .position(|exchange| exchange.deadline <= now)
        {
            let second_download_at = self.compute_second_download_time(index);
            let is_probe = match (self.exchanges[index].state, second_download_at) {
                (State::AwaitingReply, _) => {
                    self.activate_backups(now);
                    true
                }
                (State::Standby, _) | (State::Ready, Some(_)) => true,
                (State::Ready, None) if self.exchanges[index].is_in_outage() => true,
                (State::Incomplete, None)
                    if self.exchanges[index].is_in_outage()
                        && self.defer_recovery(now, channel, index) =>
                {
                    continue;
                }
                (State::Incomplete, Some(start)) if now < start => {
                    // The probe at `start` measures the round trip again.
                    self.exchanges[index].schedule_request(State::Ready, start);
                    continue;
                }
                (State::Ready | State::Incomplete, _) => false,
            };
            self.exchanges[index].send_request(now, channel, outbox, &self.query, is_probe);
        }
    }

    /// Handles a reply from the gateway that [`Self::find_gateway`] returned for it.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        gateway_index: usize,
        message: GatewayMessage,
    ) -> Option<Outcome> {
        let outcome = self.exchanges[gateway_index].handle_reply(now, channel, message)?;
        if matches!(outcome, Outcome::Refused(reason) if reason != RefusalReason::Pending) {
            self.activate_backups(now);
        }
        Some(outcome)
    }

    /// Ends the backoff of the requests to `gateway_index`, because the robot can hear it again.
    pub(crate) fn end_backoff(&mut self, channel: &Channel, gateway_index: usize) {
        let timeout = channel.traffic.compute_renewal_timeout(gateway_index, 0);
        self.exchanges[gateway_index].limit_timeout(timeout);
    }

    /// Continues after the object from `gateway_index` failed verification.
    pub(crate) fn reject_object(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        gateway_index: usize,
    ) {
        let exchange = &mut self.exchanges[gateway_index];
        exchange.schedule_poll(now, channel, IDLE_POLL_DELAY_MAX);
        exchange.omits_tags = true;
        self.activate_backups(now);
    }

    /// Defers the first download after an outage to a random time. Returns whether that is after `now`.
    fn defer_recovery(&mut self, now: MonotonicTime, channel: &mut Channel, index: usize) -> bool {
        let start = *self.recovery_at.get_or_insert_with(|| {
            if self.next_scheduled_at <= now + RECOVERY_SPREAD {
                self.next_scheduled_at
            } else {
                now + channel.sample_delay(RECOVERY_SPREAD)
            }
        });
        if now < start {
            // The other gateways are asked again only if this download fails.
            for exchange in &mut self.exchanges {
                exchange.deadline = start + BACKUP_DELAY;
            }
            self.exchanges[index].deadline = start;
        }
        now < start
    }

    /// Computes when exchange `index` may start a download, if another one has already started.
    fn compute_second_download_time(&self, index: usize) -> Option<MonotonicTime> {
        let exchange = Some(&self.exchanges[index])
            .filter(|exchange| exchange.download_started_at.is_none())?;
        let other_start = self
            .exchanges
            .iter()
            .filter_map(|other| other.download_started_at)
            .max()?;
        let signing_duration = if matches!(self.query, Query::Time { .. }) {
            PENDING_TIMEOUT
        } else {
            Duration::ZERO
        };
        Some(
            other_start
                + signing_duration
                + SECOND_DOWNLOAD_ROUND_TRIP_COUNT * exchange.latest_round_trip,
        )
    }

    fn activate_backups(&mut self, now: MonotonicTime) {
        for exchange in &mut self.exchanges {
            if exchange.state == State::Standby {
                exchange.deadline = now;
            }
        }
    }
}
