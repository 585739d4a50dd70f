//! Traffic control: when a robot sends, and to which gateway.
//!
//! The rest of the robot reports round trips, answers and *misses*: what one gateway failed to deliver
//! in time, and another then did. Every timer follows from the round trips and the constants in
//! [`policy`](crate::policy). Any gateway serves any robot, so each robot starts at a random one, and
//! leaves it once another has had clearly fewer misses. `docs/protocol/airtime.md` explains the policy.

mod advice;
mod backlog;

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{AccessPointId, QueueDelay, Shedding};
use smallvec::SmallVec;

use self::backlog::Backlog;
use crate::mapping::GatewayMapping;
use crate::policy::{
    AVOIDED_MISS_COUNT, AVOIDED_PERIOD_COUNT, BASE_ROUND_TRIP_GROWTH, COPY_PERIOD_COUNTS,
    DENSE_RETRIES, EXCHANGE_BURST_DURATION, FAILOVER_TIMEOUT, FIRST_RETRY_DELAY_MIN,
    IDLE_ROUND_TRIP_MAX, MISS_COUNT_EXCESS_MAX, MISS_DECAY_PER_ANSWER, MISS_DECAY_PER_PERIOD,
    OUTAGE_REQUEST_COUNT, PEER_TIMEOUT_COUNT, PROBATION_REPLY_COUNT, RECENT_MISS_COUNT,
    REPEATED_LOSS_COUNT, REPLY_TIMEOUT_MAX, REQUEST_TIMEOUT, ROUND_TRIP_RATIO_MAX,
    ROUND_TRIP_SMOOTHING, RetryPolicy, SESSION_CHECK_TIMEOUT, SILENCE_DELAY_INITIAL,
    SILENCE_DURATION, SPARSE_RETRIES, SUSPECTED_MISS_COUNT, SYNC_SPACING,
};

pub(crate) type GatewayIndexes = SmallVec<[usize; 2]>;

#[derive(Clone, Copy, Debug, Default)]
struct GatewayEstimate {
    round_trip: Option<Duration>,
    /// The lowest recent sample at this access point, which had no queue.
    base_round_trip: Option<Duration>,
    /// The excess of the latest sample over that, until a sync has reported it.
    queue_delay: Duration,
    /// Until when the gateway's advice confirms an overload that another reports.
    overloaded_until: MonotonicTime,
    /// Whether its latest advice also confirms the shedding of proofs.
    sheds_proofs: bool,
    /// Until when its advice contradicts one.
    has_room_until: MonotonicTime,
    /// When the robot last reopened its session after the gateway's restart.
    reopened_at: Option<MonotonicTime>,
    /// How often the robot has turned to the gateway for that since its last advice.
    unanswered_query_count: u32,
    /// After a request without a reply, how many it must answer before it gets the usual timeouts again.
    probation_count: u8,
    /// Decays with each answer and each sync period.
    miss_count: f32,
    /// For how many more sync periods it counts as having [`AVOIDED_MISS_COUNT`] more misses.
    avoided_period_count: u16,
}

#[derive(Debug)]
pub(crate) struct TrafficControl {
    /// By gateway index.
    estimates: SmallVec<[GatewayEstimate; 2]>,
    /// The indexes of the gateways that forward the robot's proofs, in ascending order.
    open_gateways: GatewayIndexes,
    /// The primary gateway, unless only others are open.
    preferred_gateway: usize,
    /// A restarted gateway, and when it becomes the preferred one again.
    deferred_return: Option<(usize, MonotonicTime)>,
    /// The open gateway with the lowest address.
    pub(crate) common_gateway: Option<usize>,
    /// Requests that introduced peers had to repeat. It decays with each sync period.
    lost_proof_count: f32,
    /// For how many more sync periods every gateway gets the robot's proofs directly.
    copy_period_count: u16,
    exchanges: TokenBucket,
    access_point: AccessPointId,
    /// The part of the gateways' advice that the robot follows.
    shedding: Shedding,
    queue_delay: Duration,
    pub(crate) backlog: Backlog,
    outage_margin: Duration,
    /// The outage after which the robot sends only its scheduled syncs.
    silence_delay: Duration,
    /// When the oldest request since the latest reply of any gateway left.
    unanswered_since: Option<MonotonicTime>,
    unanswered_count: u32,
    /// Whether that reply followed a retry, so that the primary may be dead.
    was_retrying: bool,
}

impl TrafficControl {
    pub(crate) fn new(gateway_count: usize, preferred_gateway: usize) -> Self {
        Self {
            estimates: smallvec::smallvec![GatewayEstimate::default(); gateway_count],
            open_gateways: GatewayIndexes::new(),
            preferred_gateway,
            deferred_return: None,
            common_gateway: None,
            lost_proof_count: 0.0,
            copy_period_count: 0,
            exchanges: TokenBucket::default(),
            access_point: AccessPointId::default(),
            shedding: Shedding::Nothing,
            queue_delay: Duration::ZERO,
            backlog: Backlog::default(),
            outage_margin: Duration::ZERO,
            silence_delay: SILENCE_DELAY_INITIAL,
            unanswered_since: None,
            unanswered_count: 0,
            was_retrying: false,
        }
    }

    /// Keeps the estimates of retained gateways. [`Self::set_open_gateways`] must follow.
    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping, random_gateway: usize) {
        mapping.remap_items(&mut self.estimates, |_| GatewayEstimate::default());
        self.preferred_gateway = mapping
            .find_index(self.preferred_gateway)
            .unwrap_or(random_gateway);
        self.open_gateways.clear();
        (self.common_gateway, self.deferred_return) = (None, None);
        (self.unanswered_since, self.unanswered_count) = (None, 0);
    }

    /// Sets the indexes of the usable gateways, in ascending order. Returns whether they changed.
    pub(crate) fn set_open_gateways(&mut self, gateways: GatewayIndexes) -> bool {
        if self.open_gateways == gateways {
            return false;
        }
        // The robot returns to a gateway that reopens, which spreads the load, unless it was the worse.
        let primary = self.get_primary();
        let get_miss_count = |index: usize| {
            self.estimates
                .get(index)
                .map_or(0.0, |estimate| estimate.miss_count)
        };
        if get_miss_count(self.preferred_gateway)
            > get_miss_count(primary) + SUSPECTED_MISS_COUNT / 2.0
        {
            self.preferred_gateway = primary;
        }
        self.open_gateways = gateways;
        true
    }

    /// Records that the robot has reopened its session after a restart of `gateway`.
    pub(crate) fn record_reopening(&mut self, now: MonotonicTime, gateway: usize) {
        self.estimates[gateway].reopened_at = Some(now);
    }

    /// Returns whether that was less than `duration` ago.
    pub(crate) fn has_reopened(
        &self,
        now: MonotonicTime,
        gateway: usize,
        duration: Duration,
    ) -> bool {
        (self.estimates[gateway].reopened_at).is_some_and(|time| now < time + duration)
    }

    /// Keeps the primary until `time`, if the robot would return to the restarted `gateway` now.
    pub(crate) fn defer_return(&mut self, gateway: usize, time: MonotonicTime) {
        if self.preferred_gateway == gateway && self.get_primary() != gateway {
            self.preferred_gateway = self.get_primary();
            self.deferred_return = Some((gateway, time));
        }
    }

    /// Ends [`Self::defer_return`] if that is due, which spreads the load again.
    pub(crate) fn finish_return(&mut self, now: MonotonicTime) {
        if let Some((gateway, _)) = self.deferred_return.take_if(|(_, time)| *time <= now)
            && !self.is_suspected(gateway)
        {
            self.preferred_gateway = gateway;
        }
    }

    /// Returns the gateway that gets scheduled syncs and first requests.
    pub(crate) fn get_primary(&self) -> usize {
        self.select_gateway(None, |_| true)
            .unwrap_or(self.preferred_gateway)
    }

    /// Returns the gateway that is the primary while it is open.
    pub(crate) fn get_preferred_gateway(&self) -> usize {
        self.preferred_gateway
    }

    /// Returns the first open gateway that `is_usable` accepts. The search starts after `previous`, or
    /// else at the preferred gateway.
    pub(crate) fn select_gateway(
        &self,
        previous: Option<usize>,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let first = previous.map_or(self.preferred_gateway, |previous| previous + 1);
        let gateways = &self.open_gateways;
        let (before, after) = gateways.split_at(gateways.partition_point(|&open| open < first));
        let mut candidates = after.iter().chain(before).copied();
        candidates.find(|&gateway| is_usable(gateway))
    }

    /// Returns the gateway at which a key exchange starts. If both robots start at one, it sends each
    /// public key only once.
    pub(crate) fn get_exchange_gateway(&self) -> Option<usize> {
        self.common_gateway
            .filter(|&gateway| !self.is_suspected(gateway))
    }

    /// Returns whether `gateway` is worse than the primary, which therefore gets the first retry too.
    pub(crate) fn is_suspected(&self, gateway: usize) -> bool {
        let [own, primary] = [gateway, self.get_primary()].map(|index| self.estimates[index]);
        own.miss_count > primary.miss_count + SUSPECTED_MISS_COUNT
            || !self.open_gateways.is_empty() && !self.open_gateways.contains(&gateway)
    }

    /// Records that `gateway` delivered in time.
    pub(crate) fn record_answer(&mut self, gateway: usize) {
        self.estimates[gateway].miss_count *= MISS_DECAY_PER_ANSWER;
    }

    /// Records that another gateway delivered what `gateway` had not, which a lost frame can explain.
    pub(crate) fn record_miss(&mut self, gateway: usize) {
        self.estimates[gateway].miss_count += 1.0;
        self.review_primary();
    }

    /// Prefers the next gateway that has a session and is neither suspected nor avoided. It counts no miss.
    pub(crate) fn rotate_primary(&mut self) {
        let primary = self.get_primary();
        let mut others = (primary + 1..self.estimates.len()).chain(0..primary);
        if let Some(next) = others.find(|index| {
            self.open_gateways.contains(index)
                && !self.is_suspected(*index)
                && self.estimates[*index].avoided_period_count == 0
        }) {
            self.preferred_gateway = next;
        }
    }

    /// Records whether `gateway` has replied at all in a finished transfer.
    pub(crate) fn record_response(&mut self, gateway: usize, has_replied: bool) {
        let count = &mut self.estimates[gateway].probation_count;
        *count = if has_replied {
            count.saturating_sub(1)
        } else {
            PROBATION_REPLY_COUNT
        };
    }

    /// Records a miss that no lost frame explains, such as a stale lease.
    pub(crate) fn record_fault(&mut self, gateway: usize) {
        self.estimates[gateway].miss_count += 1.0;
        self.record_miss(gateway);
    }

    /// Records that the introductions of `gateway` exceeded what a correct one makes.
    pub(crate) fn record_introduction_fault(&mut self, gateway: usize) {
        self.estimates[gateway].avoided_period_count = AVOIDED_PERIOD_COUNT;
        self.record_fault(gateway);
    }

    /// Records that an introduced peer lacked the robot's proofs, as if the primary did not forward them.
    pub(crate) fn record_lost_proof(&mut self) {
        self.lost_proof_count += 1.0;
        let period_count =
            COPY_PERIOD_COUNTS[usize::from(self.lost_proof_count >= REPEATED_LOSS_COUNT)];
        self.copy_period_count = self.copy_period_count.max(period_count);
    }

    /// Records that `gateway` lacks the robot's syncs. It asks again while that lasts.
    pub(crate) fn record_copy_request(&mut self, gateway: usize) {
        if gateway != self.get_primary() {
            self.copy_period_count = self.copy_period_count.max(COPY_PERIOD_COUNTS[0]);
        }
    }

    /// Returns the gateways that get a copy of the proofs of a scheduled sync to `gateway`. A queue
    /// also makes peers repeat requests, and copies would feed it.
    pub(crate) fn list_copy_gateways(&self, gateway: usize) -> GatewayIndexes {
        let others = self.open_gateways.iter().copied();
        let is_due = self.copy_period_count > 0 && !self.has_queue(gateway);
        others.filter(|&other| is_due && other != gateway).collect()
    }

    /// Must be called once in each sync period.
    pub(crate) fn decay_misses(&mut self) {
        self.lost_proof_count *= MISS_DECAY_PER_PERIOD;
        self.copy_period_count = self.copy_period_count.saturating_sub(1);
        for estimate in &mut self.estimates {
            estimate.miss_count *= MISS_DECAY_PER_PERIOD;
            estimate.avoided_period_count = estimate.avoided_period_count.saturating_sub(1);
        }
    }

    pub(crate) fn record_round_trip(&mut self, gateway: usize, sample: Duration) {
        let sample = sample.min(REQUEST_TIMEOUT.maximum);
        let GatewayEstimate {
            round_trip,
            base_round_trip,
            queue_delay,
            ..
        } = &mut self.estimates[gateway];
        let base = base_round_trip.map_or(sample, |base| sample.min(base + BASE_ROUND_TRIP_GROWTH));
        (*base_round_trip, *queue_delay) = (Some(base), QueueDelay::UNIT.max(sample - base));
        // The estimate drops at once when a queue has drained.
        let previous_max = sample.max(IDLE_ROUND_TRIP_MAX / 2) * ROUND_TRIP_RATIO_MAX;
        let previous = round_trip.unwrap_or(sample).min(previous_max);
        let smoothing = ROUND_TRIP_SMOOTHING * if sample > previous { 1 } else { 2 };
        *round_trip = Some((previous * (smoothing - 1) + sample) / smoothing);
        // After a miss, the other gateway's round trip is recent enough to compare.
        if gateway == self.get_primary() && self.estimates[gateway].miss_count >= RECENT_MISS_COUNT
        {
            self.review_primary();
        }
    }

    /// Records that the latest round trip to `gateway` was the first after an outage or a stall.
    pub(crate) fn record_backlog(&mut self, now: MonotonicTime, gateway: usize) {
        (self.backlog).record_delay(now, self.estimates[gateway].queue_delay);
    }

    /// Records a request that every gateway answers.
    pub(crate) fn record_request(&mut self, now: MonotonicTime) {
        self.unanswered_since.get_or_insert(now);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
    }

    /// Records a reply from any gateway. Returns whether it ends an outage.
    pub(crate) fn record_reply(&mut self) -> bool {
        let was_in_outage = self.is_in_outage();
        if self.unanswered_count > 0 {
            self.was_retrying = self.is_retrying();
        }
        (self.unanswered_since, self.unanswered_count) = (None, 0);
        was_in_outage
    }

    /// Returns whether a request and its retry are both unanswered.
    fn is_retrying(&self) -> bool {
        self.unanswered_count > 1
    }

    /// Returns whether every gateway has probably been out of reach, so that an extra sync is useless.
    pub(crate) fn is_in_outage(&self) -> bool {
        self.unanswered_count >= OUTAGE_REQUEST_COUNT
    }

    /// Returns whether no gateway has answered for so long that retries would only load the radio.
    pub(crate) fn is_silent(&self, now: MonotonicTime) -> bool {
        self.has_outage(now, self.silence_delay)
    }

    /// Returns whether no gateway has answered for longer than a roaming gap.
    pub(crate) fn is_unreachable(&self, now: MonotonicTime) -> bool {
        self.has_outage(now, SILENCE_DURATION.max(self.outage_margin))
    }

    fn has_outage(&self, now: MonotonicTime, duration: Duration) -> bool {
        self.is_in_outage()
            && self
                .unanswered_since
                .is_some_and(|since| now >= since + duration)
    }

    pub(crate) fn get_retry_policy(&self) -> &'static RetryPolicy {
        match self.get_outage_margin().is_zero() {
            true => &SPARSE_RETRIES,
            false => &DENSE_RETRIES,
        }
    }

    /// Returns the least time between two extra syncs to `gateway`, and between two of its pushes.
    pub(crate) fn compute_sync_spacing(&self, gateway: usize) -> Duration {
        SYNC_SPACING.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns the timeout of a request to a peer through `gateway`, after `timeout_count` timeouts.
    pub(crate) fn compute_request_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        let doubling_count = timeout_count.saturating_sub(PEER_TIMEOUT_COUNT)
            / self.get_retry_policy().peer_doubling_interval;
        self.compute_peer_timeout(gateway, timeout_count == 0, doubling_count)
    }

    /// The same for a request that is large or probably futile, so that each timeout doubles the duration.
    pub(crate) fn compute_backoff_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        self.compute_peer_timeout(gateway, false, timeout_count)
    }

    fn compute_peer_timeout(
        &self,
        gateway: usize,
        is_first: bool,
        doubling_count: u32,
    ) -> Duration {
        let timeout =
            REQUEST_TIMEOUT.compute_duration(self.get_round_trip(gateway), doubling_count);
        // An answer can also wait for the spacings, which matters behind a queue and before a miss is
        // counted. The fastest gateway sets that allowance, so that a slow one cannot raise it.
        let spacing_count = match is_first {
            true => 2,
            false => self.has_queue(gateway).into(),
        };
        let spacings = self
            .iter_references(gateway)
            .map(|index| self.compute_sync_spacing(index));
        let spacing = spacings.min().unwrap_or_default();
        let growth = (self.queue_delay).mul_f32(self.get_retry_policy().queue_growth_factor);
        (timeout + spacing * spacing_count).min(FAILOVER_TIMEOUT.max(timeout + spacing / 2))
            + growth
    }

    /// Returns the timeout of a request to `gateway` itself, after `timeout_count` timeouts.
    ///
    /// A robot cannot tell a loss from a queue, but its gateway measures both. No retry precedes the
    /// advised queueing delay. Only where losses last do retries follow each other closely.
    pub(crate) fn compute_reply_timeout(
        &self,
        now: MonotonicTime,
        gateway: usize,
        timeout_count: u32,
    ) -> Duration {
        let policy = self.get_retry_policy();
        let round_trip = self.get_round_trip(gateway);
        let queue_delay = self.queue_delay.max(self.backlog.get_queue_delay(now));
        let first_reply_delay = round_trip * 3 / 2 + queue_delay;
        let reply_delay = match timeout_count {
            0 => first_reply_delay,
            _ => (round_trip / 3).max(queue_delay),
        };
        let elapsed = now.saturating_duration_since(self.unanswered_since.unwrap_or(now));
        let interval = policy.compute_interval(elapsed, timeout_count);
        // The advice is a period old, and a busy channel's queue can have grown meanwhile.
        let growth =
            queue_delay.mul_f32(policy.queue_growth_factor * (4.0 * timeout_count as f32 + 1.0));
        let timeout = (interval + growth).max(reply_delay).min(REPLY_TIMEOUT_MAX);
        // It may be dead, and must not delay the request to the next gateway.
        match self.estimates[gateway].probation_count > 0 {
            true => timeout.min(first_reply_delay.max(FIRST_RETRY_DELAY_MIN)),
            false => timeout,
        }
    }

    /// Returns the timeout of the last check of the session with `gateway`.
    pub(crate) fn compute_session_check_timeout(&self, gateway: usize) -> Duration {
        SESSION_CHECK_TIMEOUT.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns the earliest time at which the robot may start or repeat a key exchange.
    pub(crate) fn get_exchange_time(&self) -> MonotonicTime {
        self.exchanges.get_ready_time(EXCHANGE_BURST_DURATION)
    }

    pub(crate) fn record_exchange(&mut self, now: MonotonicTime, gateway: usize) {
        let spacing = self.compute_sync_spacing(gateway);
        self.exchanges.charge_cost(now, spacing);
    }

    /// Changes to the gateway with the fewest misses, if the primary has clearly more.
    fn review_primary(&mut self) {
        let (primary, count) = (self.get_primary(), self.estimates.len());
        let round_trips = self
            .iter_references(primary)
            .filter_map(|index| self.estimates[index].round_trip);
        let round_trip_max = round_trips
            .min()
            .map(|fastest| fastest.max(IDLE_ROUND_TRIP_MAX) * ROUND_TRIP_RATIO_MAX);
        // A much slower gateway has a fault.
        let get_miss_count = |index: usize| {
            let estimate = self.estimates[index];
            estimate.miss_count
                + 2.0 * f32::from(estimate.round_trip > round_trip_max)
                + AVOIDED_MISS_COUNT * f32::from(estimate.avoided_period_count > 0)
        };
        // Without a session any gateway can serve a lease.
        let is_candidate =
            |index: &usize| self.open_gateways.contains(index) || self.open_gateways.is_empty();
        let best = (primary + 1..count)
            .chain(0..primary)
            .filter(is_candidate)
            .min_by(|&left, &right| get_miss_count(left).total_cmp(&get_miss_count(right)));
        if let Some(best) = best
            .filter(|&best| get_miss_count(best) + MISS_COUNT_EXCESS_MAX < get_miss_count(primary))
        {
            self.preferred_gateway = best;
        }
    }

    pub(crate) fn has_queue(&self, gateway: usize) -> bool {
        self.get_round_trip(gateway) > IDLE_ROUND_TRIP_MAX
    }

    /// Returns the round trip to expect of `gateway`. All gateways are behind the same radio queue, so that
    /// is the primary's, unless the primary is much slower than another. It follows an advised queue too.
    fn get_round_trip(&self, gateway: usize) -> Duration {
        let get_estimate = |index: usize| {
            self.estimates[index]
                .round_trip
                .unwrap_or(IDLE_ROUND_TRIP_MAX)
        };
        let primary = self.get_primary();
        self.iter_references(gateway)
            .map(|other| get_estimate(other) * ROUND_TRIP_RATIO_MAX)
            .fold(get_estimate(primary), Ord::min)
            .max(self.queue_delay * u32::from(self.shedding > Shedding::Nothing) / 2)
    }

    /// Iterates over `gateway` and the gateways whose round trips limit its timers. The estimate of a
    /// silent one is outdated.
    fn iter_references(&self, gateway: usize) -> impl Iterator<Item = usize> {
        self.open_gateways.iter().copied().chain([gateway])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_traffic_control() -> TrafficControl {
        let mut traffic = TrafficControl::new(2, 0);
        traffic.set_open_gateways([0, 1].into());
        traffic
    }

    #[test]
    fn two_close_misses_change_the_primary_and_rare_ones_do_not() {
        for (answer_count, expected) in [(2, 1), (20, 0)] {
            let mut traffic = create_traffic_control();
            for _ in 0..5 {
                traffic.record_miss(0);
                (0..answer_count).for_each(|_| traffic.record_answer(0));
            }
            assert_eq!(traffic.get_primary(), expected);
        }
    }

    #[test]
    fn return_to_a_faulty_gateway_takes_more_misses_until_its_fault_has_decayed() {
        for (period_count, expected_miss_count) in [(0, 4), (300, 2)] {
            let mut traffic = create_traffic_control();
            traffic.record_fault(0);
            assert!(traffic.is_suspected(0));
            (0..period_count).for_each(|_| traffic.decay_misses());
            let miss_count = (1..10).find(|_| {
                traffic.record_miss(1);
                traffic.get_primary() == 0
            });
            assert_eq!(miss_count, Some(expected_miss_count));
        }
    }

    #[test]
    fn backup_gateway_lengthens_the_timers_only_after_a_retry() {
        let (now, delay) = (MonotonicTime::ZERO, Duration::from_millis(200));
        for (request_count, expected) in [(1, Duration::ZERO), (2, delay)] {
            let mut traffic = create_traffic_control();
            (0..request_count).for_each(|_| traffic.record_request(now));
            traffic.record_reply();
            traffic.record_round_trip(1, Duration::ZERO);
            traffic.record_round_trip(1, delay);
            traffic.raise_queue_delay(now, 1, QueueDelay::new(delay));
            assert_eq!(traffic.get_queue_delay(), expected);
        }
    }

    #[test]
    fn robot_returns_to_its_gateway_when_the_session_reopens() {
        let mut traffic = create_traffic_control();
        for (open_gateways, expected) in [(&[1][..], 1), (&[0, 1], 0)] {
            traffic.set_open_gateways(open_gateways.into());
            assert_eq!(traffic.get_primary(), expected);
        }
    }

    #[test]
    fn only_an_open_gateway_limits_the_round_trip_of_another() {
        let mut traffic = create_traffic_control();
        traffic.record_round_trip(0, Duration::from_millis(10));
        traffic.record_round_trip(1, Duration::from_millis(200));
        traffic.preferred_gateway = 1;
        assert_eq!(traffic.get_round_trip(1), Duration::from_millis(40));
        traffic.set_open_gateways([1].as_slice().into());
        assert_eq!(traffic.get_round_trip(1), Duration::from_millis(200));
    }
}
