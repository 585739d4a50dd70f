//! The download of one object from whichever gateway delivers it first.
//!
//! A transfer asks the primary gateway. After a timeout, a refusal or an invalid object it asks the
//! next one, and so on until its owner drops it. It only says which request is due; the owner sends it.
//!
//! While a download is outstanding, a retry selects no fragments. They are requested again only from a
//! gateway that has replied since, so retries cannot sustain an overload of the radio. Each gateway's
//! fragments are assembled apart, and the next gateway is asked at least every [`BACKUP_DELAY`]. So a
//! dead, slow or Byzantine gateway cannot disturb the download from another.

mod assembly;
mod path;
mod source;

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::{FragmentSize, GatewayMessage, Query, RefusalReason, Request, Selection};
use qlease_core::session::Shedding;

pub(crate) use self::assembly::{ChainLinks, Object};
pub(crate) use self::path::PathProbe;
use self::source::{Progress, Source};
use crate::channel::Channel;
use crate::mapping::GatewayMapping;
use crate::policy::{
    BACKUP_DELAY, INVALID_POLL_DELAY_MAX, PENDING_TIMEOUT, REORDER_TIMEOUT, REPAIR_RETRY_COUNT,
    SECOND_DOWNLOAD_ROUND_TRIP_COUNT, STALL_POLL_DELAY_MAX,
};

/// The least wait for a reply in a [bulk download](Transfer::is_bulk_download). Jitter doubles it at most.
const BULK_RETRY_DELAY: Duration = Duration::from_millis(700);
/// How long one gateway has for a bulk download before another's copy is downloaded too.
const BULK_SECOND_DOWNLOAD_DELAY: Duration = Duration::from_secs(20);
/// Replaces it once the channel is idle again, because a correct gateway has then finished.
const IDLE_SECOND_DOWNLOAD_DELAY: Duration = Duration::from_secs(5);

/// How a gateway answered.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// The owner verifies the object, and drops the transfer or calls [`Transfer::reject_object`].
    Complete(Object),
    /// The transfer continues, unless it is optional.
    Refused(RefusalReason),
    /// The object of an optional transfer has fragments.
    Skipped,
}

#[derive(Debug)]
pub(crate) struct Transfer {
    query: Query,
    /// Whether the transfer takes only an object without fragments, and ends at the first reply.
    pub(crate) is_optional: bool,
    /// How much longer than a round trip the first reply may take.
    pub(crate) hold_duration: Duration,
    /// A gateway's advice, which can only shorten the wait for a download after a stall.
    pub(crate) download_spread_max: Duration,
    started_at: MonotonicTime,
    first_gateway: usize,
    /// The gateway of the latest request, if it is retained.
    current_gateway: Option<usize>,
    /// The gateway that is asked at `retry_at`, even during a silence or a poll delay.
    forced_gateway: Option<usize>,
    /// Where the search for a gateway that denies the robot continues.
    next_denied_gateway: usize,
    retry_at: MonotonicTime,
    /// When the next gateway is asked, whatever the current one sends.
    backup_at: MonotonicTime,
    /// Requests since the latest reply.
    unanswered_count: u32,
    /// When the download starts, once a stall has ended.
    recovery_at: Option<MonotonicTime>,
    /// By gateway index.
    sources: Vec<Source>,
}

impl Transfer {
    /// Creates a transfer whose first request is due at `now`.
    pub(crate) fn new(now: MonotonicTime, channel: &Channel, query: Query) -> Self {
        let first_gateway = channel.select_first_gateway(now);
        Self {
            query,
            is_optional: false,
            hold_duration: Duration::ZERO,
            download_spread_max: Duration::MAX,
            started_at: now,
            first_gateway,
            forced_gateway: Some(first_gateway),
            current_gateway: None,
            next_denied_gateway: first_gateway,
            retry_at: now,
            backup_at: MonotonicTime::MAX,
            unanswered_count: 0,
            recovery_at: None,
            sources: channel.links.iter().map(|_| Source::default()).collect(),
        }
    }

    /// Keeps the progress at the retained gateways, and asks a new one at `now`.
    pub(crate) fn remap_gateways(&mut self, now: MonotonicTime, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.sources, |_| Source::default());
        let find_index = |index| mapping.find_index(index);
        self.first_gateway = find_index(self.first_gateway).unwrap_or(0);
        self.current_gateway = self.current_gateway.and_then(find_index);
        self.forced_gateway = self
            .forced_gateway
            .and_then(find_index)
            .or(mapping.find_new_index());
        if self.forced_gateway.is_some() || self.poll_timeout() == MonotonicTime::MAX {
            self.retry_at = now;
        }
    }

    pub(crate) fn get_query(&self) -> &Query {
        &self.query
    }

    pub(crate) fn get_start_time(&self) -> MonotonicTime {
        self.started_at
    }

    pub(crate) fn has_fragments(&self) -> bool {
        self.sources.iter().any(Source::has_fragments)
    }

    /// Iterates over the latest refusal of each gateway, or `None` for one that does not answer.
    pub(crate) fn iter_refusals(&self) -> impl Iterator<Item = Option<RefusalReason>> {
        self.sources.iter().map(Source::get_refusal)
    }

    pub(crate) fn has_every_gateway_refused(&self) -> bool {
        self.sources.iter().all(Source::has_failed)
    }

    /// Returns whether a gateway's refusal has ended its polls, so that only [`Self::force_request`] asks it.
    pub(crate) fn has_unpolled_gateway(&self) -> bool {
        self.sources.iter().any(Source::gets_only_syncs)
    }

    pub(crate) fn has_refusal(&self, reason: RefusalReason) -> bool {
        self.iter_refusals().any(|refusal| refusal == Some(reason))
    }

    /// Finds the index of the gateway to which this transfer sent `request_id`.
    pub(crate) fn find_gateway(&self, request_id: u32) -> Option<usize> {
        let mut sources = self.sources.iter();
        sources.position(|source| source.has_request(request_id))
    }

    /// Returns when [`Self::poll_request`] is next due.
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let download_times = self.sources.iter().filter_map(|source| source.download_at);
        download_times.fold(self.retry_at.min(self.backup_at), Ord::min)
    }

    /// Makes a request due at `now`, even during a silence or a poll delay.
    pub(crate) fn force_request(&mut self, now: MonotonicTime, channel: &Channel) {
        // The syncs take turns at the gateways that are not polled, because nothing else asks those again.
        let (start, count) = (self.next_denied_gateway, self.sources.len());
        let mut indexes = (start..start + count).map(|index| index % count);
        let denied = indexes.find(|&index| self.sources[index].gets_only_syncs());
        self.next_denied_gateway = denied.map_or(start, |index| index + 1);
        // A paced transfer sends no retries, so only its syncs can leave a gateway that stops advising.
        let is_overdue = self.is_paced(channel) && !channel.traffic.has_recent_overload(now);
        let next = (self.current_gateway.filter(|_| is_overdue)).map(|index| (index + 1) % count);
        let gateway = next.or(denied);
        self.forced_gateway = Some(gateway.unwrap_or_else(|| channel.select_first_gateway(now)));
        self.retry_at = now;
    }

    /// Schedules the download from `gateway`, which announces the end of a stall.
    pub(crate) fn end_stall(&mut self, now: MonotonicTime, channel: &mut Channel, gateway: usize) {
        if self.sources[gateway].is_in_stall() && self.recovery_at.is_none() {
            self.sources[gateway].record_stall_end(now);
            let time = self.compute_download_time(now, channel, gateway);
            self.schedule_download(gateway, time);
        }
    }

    /// Shortens the wait of [`BULK_SECOND_DOWNLOAD_DELAY`], because the overload has ended.
    pub(crate) fn end_bulk_delay(&mut self) {
        let deadline = self.started_at + IDLE_SECOND_DOWNLOAD_DELAY;
        for time in (self.sources.iter_mut()).filter_map(|source| source.download_at.as_mut()) {
            *time = deadline.min(*time);
        }
    }

    /// Ends the pause of a silence.
    pub(crate) fn resume_retries(&mut self, now: MonotonicTime) {
        self.unanswered_count = 0;
        self.backup_at = self.backup_at.min(now + BACKUP_DELAY);
    }

    /// Returns the next request that is due, with the index of its gateway.
    pub(crate) fn poll_request(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
    ) -> Option<(usize, Request)> {
        let is_due = |source: &Source| source.download_at.is_some_and(|time| time <= now);
        let (gateway, selection) = if let Some(gateway) = self.sources.iter().position(is_due) {
            let path = &mut channel.links[gateway].path;
            (gateway, self.sources[gateway].select_fragments(now, path))
        } else if self.retry_at.min(self.backup_at) <= now {
            let gateway = self.select_gateway(now, channel)?;
            let is_waiting = self.sources.iter().any(Source::has_download)
                || self.sources[gateway].is_in_stall()
                || self.unanswered_count > 0;
            if self.is_optional || is_waiting && !self.is_repair(gateway) && !self.is_paced(channel)
            {
                (gateway, (Selection::Nothing, FragmentSize::Small))
            } else {
                let path = &mut channel.links[gateway].path;
                (gateway, self.sources[gateway].select_fragments(now, path))
            }
        } else {
            return None;
        };
        let source = &mut self.sources[gateway];
        let mut query = self.query.clone();
        if let (true, Query::Lease(query)) = (source.omits_tags, &mut query) {
            query.attestations.clear();
        }
        let request = channel.create_request(now, gateway, query, selection);
        source.record_request(now, &request);
        let timeout = core::mem::take(&mut self.hold_duration)
            + channel
                .traffic
                .compute_reply_timeout(now, gateway, self.unanswered_count);
        let timeout = if self.is_bulk_download(channel) {
            timeout.max(BULK_RETRY_DELAY + channel.sample_delay(BULK_RETRY_DELAY))
        } else {
            timeout
        };
        self.retry_at = now + timeout;
        if self.backup_at == MonotonicTime::MAX {
            self.backup_at = now + timeout.max(BACKUP_DELAY);
        }
        self.current_gateway = Some(gateway);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        Some((gateway, request))
    }

    /// Handles a reply from the gateway that [`Self::find_gateway`] returned for it.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        gateway: usize,
        message: GatewayMessage,
    ) -> Option<Outcome> {
        let is_deferred = self.is_paced(channel) && !has_fragment(&message);
        let source = &mut self.sources[gateway];
        let link = &mut channel.links[gateway];
        // A delivery's echo is a better sample, because it omits the time for which a reply was held.
        let has_echo = matches!(self.query, Query::Lease(_)) && link.session.is_confirmed();
        link.session.record_reply();
        if matches!(&message, GatewayMessage::Fragment(fragment) if fragment.payload.len() == FragmentSize::Large.get_payload_size())
        {
            link.path.record_success();
        }
        let was_unpolled = source.gets_only_syncs();
        let (progress, round_trip) = source.handle_reply(now, message)?;
        if let Some(round_trip) = round_trip.filter(|_| !has_echo) {
            channel.traffic.record_round_trip(gateway, round_trip);
            // After a restart of all gateways, no robot gets advice.
            if channel.links.iter().all(|link| link.session.is_lost()) {
                channel.traffic.record_backlog(now, gateway);
            }
        }
        self.unanswered_count = 0;
        let has_object = matches!(progress, Progress::Partial | Progress::Available);
        // Once another refusal replaces that one, the syncs no longer ask the gateway, so polls must.
        if was_unpolled && (has_object || !source.gets_only_syncs()) {
            source.not_before = now;
        }
        match progress {
            Progress::Complete(object) => return Some(Outcome::Complete(object)),
            // The retry goes to the next gateway, so that a faulty one cannot defer the robot.
            Progress::Partial | Progress::Available if is_deferred && !self.is_optional => {}
            Progress::Partial => {
                let time = now
                    + match self.query {
                        Query::Lease(_) => source.compute_repair_delay(),
                        _ => REORDER_TIMEOUT,
                    };
                self.schedule_download(gateway, time);
            }
            Progress::Available if self.is_optional => return Some(Outcome::Skipped),
            Progress::Available => {
                let time = self.compute_download_time(now, channel, gateway);
                self.schedule_download(gateway, time);
            }
            Progress::Refused(RefusalReason::Pending) => {
                self.retry_at = now + PENDING_TIMEOUT;
                // The next gateway would have the replicas sign the nonce again.
                if matches!(self.query, Query::Time { .. }) {
                    let time = self.started_at + BACKUP_DELAY + PENDING_TIMEOUT;
                    self.backup_at = self.backup_at.max(time);
                }
                return Some(Outcome::Refused(RefusalReason::Pending));
            }
            Progress::Refused(reason) => {
                source.delay_request(now, channel, STALL_POLL_DELAY_MAX);
                // A stall ends at all gateways at once, so the polls take turns at them.
                let is_polled = |source: &Source| source.is_in_stall() && !source.gets_only_syncs();
                if is_polled(source) {
                    let not_before = source.not_before;
                    for other in self.sources.iter_mut().filter(|other| is_polled(other)) {
                        other.not_before = not_before;
                    }
                }
                // A false push must not make the robot ignore the true one.
                self.recovery_at.take_if(|time| *time <= now);
                self.leave_gateway(now, gateway);
                return Some(Outcome::Refused(reason));
            }
            Progress::CookieRejected(cookie) => {
                channel.links[gateway].cookie = cookie;
                source.handle_cookie_rejection(now, channel);
                // Without a session the gateway could serve the lease, but not the sync's proofs.
                let has_better_gateway = matches!(self.query, Query::Lease(_))
                    && !channel.links[gateway].session.is_confirmed()
                    && channel.links.iter().any(|link| link.session.is_confirmed());
                if source.not_before <= now && !has_better_gateway {
                    (self.forced_gateway, self.retry_at) = (Some(gateway), now);
                } else {
                    self.leave_gateway(now, gateway);
                }
            }
        }
        None
    }

    /// Continues after the object from `gateway` failed verification.
    pub(crate) fn reject_object(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        gateway: usize,
    ) {
        let source = &mut self.sources[gateway];
        source.delay_request(now, channel, INVALID_POLL_DELAY_MAX);
        source.omits_tags = true;
        // A short receive buffer may have truncated the last fragment.
        source.abandon_large_fragments(&mut channel.links[gateway].path);
        self.current_gateway = Some(gateway);
        self.leave_gateway(now, gateway);
    }

    /// Tells traffic control how the first gateway did, now that `gateway` has ended the transfer.
    pub(crate) fn record_result(&self, now: MonotonicTime, channel: &mut Channel, gateway: usize) {
        let is_late = now > self.started_at + BACKUP_DELAY && !channel.traffic.has_queue(gateway);
        let first = self.first_gateway;
        (channel.traffic).record_response(first, self.sources[first].has_replied);
        if gateway != first {
            channel.traffic.record_response(gateway, true);
            // The first may be dead, although its session is still confirmed. In a queue it replies first.
            if !self.sources[first].has_replied || self.sources[first].has_failed() {
                channel.links[gateway].session.advance_hello(now);
            }
        }
        match (gateway == first, self.sources[gateway].has_failed()) {
            // Both gateways have waited for the replicas.
            (_, true) => {}
            (true, false) if is_late => channel.traffic.record_miss(first),
            (true, false) => channel.traffic.record_answer(first),
            (false, false) if is_late || self.sources[first].has_replied => {
                channel.traffic.record_fault(first)
            }
            (false, false) => channel.traffic.record_miss(first),
        }
    }

    /// Selects the gateway of a retry, or sets the timers to when there will be one.
    fn select_gateway(&mut self, now: MonotonicTime, channel: &Channel) -> Option<usize> {
        let (traffic, count) = (&channel.traffic, self.sources.len());
        let (backup_at, is_backup) = (self.backup_at, self.backup_at <= now);
        self.retry_at = MonotonicTime::MAX;
        if let Some(gateway) = self.forced_gateway.take().filter(|&index| index < count) {
            return Some(gateway);
        }
        self.backup_at = MonotonicTime::MAX;
        if traffic.is_silent(now) {
            return None;
        }
        let current = self.current_gateway.unwrap_or(0);
        // A timeout is more probably a lost frame than a fault, unless the next gateway is as good.
        let is_repeated = self.is_repair(current)
            || self.unanswered_count == 1
                && count > 0
                && traffic.is_suspected((current + 1) % count);
        let first = current + usize::from(is_backup || !is_repeated);
        let indexes = (first..first + count).map(|index| index % count);
        let idle_indexes = indexes.filter(|&index| self.sources[index].download_at.is_none());
        let gateway = idle_indexes
            .clone()
            .find(|&index| self.sources[index].not_before <= now);
        if gateway.is_none() {
            let ready_times = idle_indexes.map(|index| self.sources[index].not_before);
            self.backup_at = ready_times.min().unwrap_or(MonotonicTime::MAX);
        } else if gateway == Some(current) && !is_backup {
            self.backup_at = backup_at;
        }
        gateway
    }

    /// Returns whether the owner spaces the requests because of an overload. Each then selects fragments.
    pub(crate) fn is_paced(&self, channel: &Channel) -> bool {
        matches!(self.query, Query::Lease(_)) && channel.traffic.get_shedding() >= Shedding::Proofs
    }

    /// Returns whether the transfer is one of a whole site's downloads of an epoch change that have
    /// filled the channel. They take seconds, and the usual retries would leave no room for them.
    fn is_bulk_download(&self, channel: &Channel) -> bool {
        let is_large = match self.query {
            Query::ChangeOutline(missing) => missing != Default::default(),
            _ => self.query == Query::EpochChange,
        };
        is_large && channel.traffic.get_shedding() >= Shedding::ExtraSyncs
    }

    /// Returns whether a retry to `gateway` selects its missing fragments. That is small, so it needs no reply.
    fn is_repair(&self, gateway: usize) -> bool {
        self.unanswered_count <= REPAIR_RETRY_COUNT
            && self.sources.get(gateway).is_some_and(Source::has_fragments)
    }

    fn leave_gateway(&mut self, now: MonotonicTime, gateway: usize) {
        if self.current_gateway == Some(gateway) {
            self.retry_at = now;
        } else {
            self.backup_at = self.backup_at.min(self.sources[gateway].not_before);
        }
    }

    fn schedule_download(&mut self, gateway: usize, time: MonotonicTime) {
        self.sources[gateway].download_at = Some(time);
        if self.current_gateway == Some(gateway) {
            self.retry_at = MonotonicTime::MAX;
        }
    }

    /// Computes when to ask `gateway` for the fragments of the object that it has just described.
    fn compute_download_time(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        gateway: usize,
    ) -> MonotonicTime {
        let source = &self.sources[gateway];
        if source.has_download() {
            return now;
        }
        let other_start = self
            .sources
            .iter()
            .filter_map(|other| other.download_started_at);
        if let Some(other_start) = other_start.max() {
            let first_duration = match self.query {
                Query::Time { .. } => PENDING_TIMEOUT,
                _ if self.is_bulk_download(channel) => BULK_SECOND_DOWNLOAD_DELAY,
                _ => Duration::ZERO,
            };
            return other_start
                + first_duration
                + SECOND_DOWNLOAD_ROUND_TRIP_COUNT * source.latest_round_trip;
        }
        let earliest = now.max(channel.traffic.backlog.get_download_time());
        if !source.is_in_stall() {
            if earliest > now {
                self.backup_at = self.backup_at.max(earliest + BACKUP_DELAY);
            }
            return earliest;
        }
        // The whole site downloads this certificate. Other gateways are asked again only if that fails.
        let spread = (channel.traffic.compute_recovery_spread()).min(self.download_spread_max);
        let sample_time = || earliest.max(now + channel.sample_delay(spread));
        let start = now.max(*self.recovery_at.get_or_insert_with(sample_time));
        for other in &mut self.sources {
            other.not_before = other.not_before.max(start + BACKUP_DELAY);
        }
        start
    }
}

/// Returns whether `message` has a part of an object.
pub(crate) fn has_fragment(message: &GatewayMessage) -> bool {
    match message {
        GatewayMessage::Fragment(_) => true,
        GatewayMessage::Summary(summary) => !summary.last_fragment.is_empty(),
        GatewayMessage::Refusal(_) | GatewayMessage::Cookie(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::SiteId;
    use qlease_core::radio::LeaseQuery;
    use qlease_core::session::RadioAdvice;
    use qlease_fixtures::TestCluster;

    use super::*;
    use crate::RobotConfig;

    fn create_overloaded_channel() -> Channel {
        let config = RobotConfig {
            robot_id: "robot".parse().unwrap(),
            site: SiteId::from_name("north"),
            trust_bundle: TestCluster::new(1).bundle.into(),
            gateways: [1, 2].map(|port| ([127, 0, 0, 1], port).into()).into(),
            settings: Default::default(),
        };
        let mut channel = Channel::new(&config, [0; 32]);
        let primary = channel.traffic.get_primary();
        let advice = RadioAdvice {
            shedding: Shedding::Proofs,
            ..RadioAdvice::default()
        };
        (channel.traffic).record_advice(MonotonicTime::ZERO, primary, advice);
        channel
    }

    #[test]
    fn second_copy_of_an_epoch_change_waits_less_once_the_overload_has_ended() {
        let (now, mut channel) = (MonotonicTime::ZERO, create_overloaded_channel());
        let mut transfer = Transfer::new(now, &channel, Query::EpochChange);
        let (first, _) = transfer.poll_request(now, &mut channel).unwrap();
        let time = transfer.compute_download_time(now, &mut channel, 1 - first);
        assert_eq!(time, now + BULK_SECOND_DOWNLOAD_DELAY);
        transfer.schedule_download(1 - first, time);
        transfer.end_bulk_delay();
        let (gateway, request) = transfer
            .poll_request(now + IDLE_SECOND_DOWNLOAD_DELAY, &mut channel)
            .unwrap();
        assert_eq!((gateway, request.selection), (1 - first, Selection::All));
    }

    #[test]
    fn paced_transfer_leaves_a_primary_that_serves_nothing() {
        let mut channel = create_overloaded_channel();
        let primary = channel.traffic.get_primary();
        let query = Query::Lease(LeaseQuery {
            robot: "robot".parse().unwrap(),
            site_version: None,
            expiry: Default::default(),
            attestations: Default::default(),
        });
        let mut transfer = Transfer::new(MonotonicTime::ZERO, &channel, query);
        let is_primary = [0, 8000, 10_000, 12_000, 14_000].map(|time_ms| {
            let now = MonotonicTime::from_millis(time_ms);
            transfer.force_request(now, &channel);
            let (gateway, _) = transfer.poll_request(now, &mut channel).unwrap();
            channel.traffic.record_reply();
            gateway == primary
        });
        assert_eq!(is_primary, [true, true, false, true, false]);
    }
}
