//! Every constant that decides when a robot sends. `journal/sync-exchange.md` and `journal/admission.md`
//! have the measurements.

use core::time::Duration;

use qlease_core::Backoff;
use qlease_core::timing::RENEWAL_BUDGET;

/// A duration that follows a gateway's round trip.
pub(crate) struct AdaptiveTimer {
    round_trip_count: u32,
    pub(crate) minimum: Duration,
    pub(crate) maximum: Duration,
}

impl AdaptiveTimer {
    pub(crate) fn compute_duration(&self, round_trip: Duration, doubling_count: u32) -> Duration {
        let initial = (round_trip * self.round_trip_count).max(self.minimum);
        Backoff::new(initial, self.maximum).compute_delay(doubling_count)
    }
}

/// The intervals between the transmissions of a request.
pub(crate) struct RetryPolicy {
    /// Before the first retry, and before each later one.
    minimums: [Duration; 2],
    maximum: Duration,
    /// The ratio of an interval to the time without a reply.
    elapsed_factor: f32,
    /// The multiple of the advised queueing delay that the first interval gains. Each retry adds four times that.
    pub(crate) queue_growth_factor: f32,
    /// After [`PEER_TIMEOUT_COUNT`] timeouts, that of a request to a peer doubles once in this many.
    pub(crate) peer_doubling_interval: u32,
}

impl RetryPolicy {
    pub(crate) fn compute_interval(&self, elapsed: Duration, timeout_count: u32) -> Duration {
        let minimum = self.minimums[usize::from(timeout_count > 0)];
        (elapsed.mul_f32(self.elapsed_factor)).clamp(minimum, self.maximum)
    }
}

// Round trips and the choice of gateway.

/// A longer round trip shows a queue. It is also the estimate before the first sample.
pub(crate) const IDLE_ROUND_TRIP_MAX: Duration = Duration::from_millis(20);
/// The inverse of a new sample's weight in the round trip. A lower sample has half that weight, or the
/// traffic would return before the queue has drained.
pub(crate) const ROUND_TRIP_SMOOTHING: u32 = 4;
/// A gateway's round trip counts for at most this multiple of any other's, and of its latest sample.
pub(crate) const ROUND_TRIP_RATIO_MAX: u32 = 4;
/// How much a gateway's lowest round trip may rise with each sample.
pub(crate) const BASE_ROUND_TRIP_GROWTH: Duration = Duration::from_millis(1);
/// What remains of a gateway's miss count after it has answered in time.
pub(crate) const MISS_DECAY_PER_ANSWER: f32 = 7.0 / 8.0;
/// What remains of every gateway's miss count after a sync period.
pub(crate) const MISS_DECAY_PER_PERIOD: f32 = 15.0 / 16.0;
/// The robot leaves a gateway whose miss count exceeds another's by this. One miss is a lost frame.
pub(crate) const MISS_COUNT_EXCESS_MAX: f32 = 1.4;
/// The replies after which a gateway that left a request unanswered gets the usual timeouts again.
pub(crate) const PROBATION_REPLY_COUNT: u8 = 3;
/// What remains of a miss after about ten answers.
pub(crate) const RECENT_MISS_COUNT: f32 = 0.25;
/// A gateway that has introduced too many peers counts as having this many more misses.
pub(crate) const AVOIDED_MISS_COUNT: f32 = 4.0;
/// For this many sync periods, a minute by default.
pub(crate) const AVOIDED_PERIOD_COUNT: u16 = 180;
/// For how many sync periods all gateways get a robot's proofs after a peer has lacked them: once, which
/// a lost frame can explain, or repeatedly. The copies add 45% to its airtime.
pub(crate) const COPY_PERIOD_COUNTS: [u16; 2] = [30, 360];
/// What remains of two such losses that are 70 periods apart.
pub(crate) const REPEATED_LOSS_COUNT: f32 = 1.01;
/// A first retry avoids a gateway with this many more misses than the primary.
pub(crate) const SUSPECTED_MISS_COUNT: f32 = 1.1;

// Scheduled syncs.

/// The longest roaming gap, with its last retry, that leases and proofs can outlast.
pub(crate) const OUTAGE_MARGIN_MAX: Duration = Duration::from_millis(1400);
/// The longest delay of one sync that a gateway can ask for.
pub(crate) const SYNC_DELAY_MAX: Duration = Duration::from_millis(50);
/// A gateway can advance the schedule by one part in this many of the elapsed time.
pub(crate) const SYNC_ADVANCE_DIVISOR: u32 = 8;
/// Without a reply to this many requests, proofs travel only in the retries of the scheduled sync.
pub(crate) const OUTAGE_REQUEST_COUNT: u32 = 4;
/// After an outage of this length, which exceeds a roaming gap, a robot sends only its scheduled syncs.
pub(crate) const SILENCE_DURATION: Duration = Duration::from_millis(1100);
/// The same before a gateway has reported how long losses last at the site.
pub(crate) const SILENCE_DELAY_INITIAL: Duration = Duration::from_secs(9);

// Admission.

/// How long a gateway's report of an overload confirms another's.
pub(crate) const OVERLOAD_REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// The delay that a robot's own round trip must support before it sheds on one gateway's word.
pub(crate) const OVERLOAD_SUPPORT_MIN: Duration = Duration::from_millis(120);
/// From this delay of its own it sheds extra syncs until the next gateway answers, whatever that has said before.
pub(crate) const OWN_QUEUE_DELAY_MIN: Duration = Duration::from_millis(80);
/// How often a gateway may fail to answer before the robot does without its confirmation.
pub(crate) const OVERLOAD_QUERY_COUNT_MAX: u32 = 2;
/// While proofs are shed, each failed request after this many lets a robot skip one more scheduled renewal.
pub(crate) const OVERLOAD_ATTEMPT_COUNT: u32 = 4;
pub(crate) const OVERLOAD_SKIPPED_RENEWAL_COUNT_MAX: u32 = 4;

// Key proofs between scheduled syncs.

/// A queue lengthens the round trip, so that more proofs share each frame. Key exchanges cannot share
/// frames, and start at this spacing too.
pub(crate) const SYNC_SPACING: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 2,
    minimum: Duration::from_millis(20),
    maximum: Duration::from_millis(400),
};
/// An answer takes two round trips.
pub(crate) const REQUEST_TIMEOUT: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 4,
    minimum: Duration::from_millis(35),
    maximum: Duration::from_secs(1),
};
/// After this many timeouts, the peer is more probably out of reach than a frame lost.
pub(crate) const PEER_TIMEOUT_COUNT: u32 = 4;
/// A request waits for spacings only up to this time, so that another gateway can answer within 500 ms.
pub(crate) const FAILOVER_TIMEOUT: Duration = Duration::from_millis(200);
/// After a pause, exchanges whose spacings add up to this start together.
pub(crate) const EXCHANGE_BURST_DURATION: Duration = Duration::from_millis(200);
/// A proof is requested when the held one has this long left.
pub(crate) const REPAIR_MARGIN: Duration = Duration::from_millis(500);
/// A missing proof is requested this long before an approaching robot is expected to be near.
pub(crate) const APPROACH_MARGIN: Duration = Duration::from_millis(100);
/// A robot answers one peer through one gateway at most once in this time, with bursts of 1 s.
pub(crate) const ANSWER_INTERVAL: Duration = Duration::from_millis(40);
/// The same for key exchange messages, each of which can cause two large replies.
pub(crate) const EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);

// Transfers of leases, quorum time and epoch changes.

/// Where frames are lost singly, a late reply is more probably in a queue, which retries would feed. A
/// silent peer is probably shedding its answers. The third retry, which a dead gateway and one lost frame
/// need, still precedes the end of the lease.
pub(crate) const SPARSE_RETRIES: RetryPolicy = RetryPolicy {
    minimums: [Duration::from_millis(100), Duration::from_millis(80)],
    maximum: RENEWAL_BUDGET,
    elapsed_factor: 0.75,
    queue_growth_factor: 1.5,
    peer_doubling_interval: 1,
};
/// It exceeds the jitter of a healthy radio.
pub(crate) const FIRST_RETRY_DELAY_MIN: Duration = Duration::from_millis(30);
/// Where gateways report lasting losses. A burst lasts for some frames, and a roaming gap for some time.
pub(crate) const DENSE_RETRIES: RetryPolicy = RetryPolicy {
    minimums: [FIRST_RETRY_DELAY_MIN, Duration::from_millis(12)],
    // A burst at the end of a gap must pass within the outage margin too.
    maximum: Duration::from_millis(50),
    elapsed_factor: 0.125,
    queue_growth_factor: 0.0,
    peer_doubling_interval: 3,
};
/// It exceeds a round trip through full access point queues.
pub(crate) const REPLY_TIMEOUT_MAX: Duration = Duration::from_millis(600);
/// The longest pause between the datagrams of one reply. A queue delays them all alike.
pub(crate) const REORDER_TIMEOUT: Duration = Duration::from_millis(20);
/// That pause, and the longer ones after repairs that yield only a summary.
pub(crate) const REPAIR_BACKOFF: Backoff = Backoff::new(REORDER_TIMEOUT, Duration::from_secs(1));
/// How often a request for missing fragments is repeated without a reply.
pub(crate) const REPAIR_RETRY_COUNT: u32 = 3;
/// Half of the renewal budget, which leaves the other half for a download from another gateway.
pub(crate) const BACKUP_DELAY: Duration = Duration::from_millis(150);
/// A second download starts only when the first has run for this many of the second gateway's round
/// trips. On an idle radio that is at once; on a congested one the first download finishes earlier.
pub(crate) const SECOND_DOWNLOAD_ROUND_TRIP_COUNT: u32 = 4;
/// Covers a gateway's batching of time nonces and its round trip to the replicas.
pub(crate) const PENDING_TIMEOUT: Duration = Duration::from_millis(250);
/// The delay after the first refusal or short lease. Each further one doubles it.
pub(crate) const POLL_DELAY_INITIAL: Duration = Duration::from_millis(25);
/// The longest delay between polls during a stall, which bounds the time to recover from it.
pub(crate) const STALL_POLL_DELAY_MAX: Duration = Duration::from_millis(300);
/// The longest delay before a gateway that sent an invalid object is asked again.
pub(crate) const INVALID_POLL_DELAY_MAX: Duration = Duration::from_millis(1500);
/// Refusals, about 300 ms, after which every robot of the site is waiting for the same certificate.
pub(crate) const STALL_REFUSAL_COUNT: u32 = 4;
/// Spreads their downloads at the end of the stall, on an idle channel, unless a gateway advises less. It
/// is the airtime of 300 certificates.
pub(crate) const RECOVERY_SPREAD: Duration = Duration::from_millis(300);
/// About the ratio of a download's airtime to that of the small delivery that announces it.
pub(crate) const BACKLOG_DELAY_FACTOR: u32 = 9;
/// Extra syncs wait this many times as long as the download, so that they follow those of other robots too.
pub(crate) const BACKLOG_END_FACTOR: u32 = 2;

// Sessions.

/// A gateway that has had nothing for one to two of these intervals gets an empty sync, so that its route
/// of 15 s survives the loss of one. That also bounds how long a restarted gateway cannot reach the robot.
pub(crate) const IDLE_SESSION_INTERVAL: Duration = Duration::from_millis(3600);
/// The timeouts of the handshake.
pub(crate) const HANDSHAKE_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(150), Duration::from_secs(2));
/// Spreads the hellos after a gateway's restart. Their handshakes then take about 12% of a tenth of the channel.
pub(crate) const HELLO_SPREAD: Duration = Duration::from_secs(6);
/// After this time every robot has noticed a gateway's restart, and sent its hello.
pub(crate) const REOPENING_DURATION: Duration =
    HELLO_SPREAD.saturating_add(IDLE_SESSION_INTERVAL.saturating_mul(2));
/// Two gateways that a robot finds restarted within this time may have restarted in either order.
pub(crate) const SHARED_RESTART_DURATION: Duration = Duration::from_millis(1500);
/// The least time from the first check of a session to its closure. Key proofs expire meanwhile, so the
/// checks overlap if the round trip is long.
pub(crate) const SESSION_CHECK_DURATION_MIN: Duration = Duration::from_millis(90);
pub(crate) const SESSION_CHECK_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// The wait after the last check.
pub(crate) const SESSION_CHECK_TIMEOUT: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 2,
    minimum: Duration::from_millis(30),
    maximum: Duration::from_millis(500),
};
/// After this many unanswered requests the robot doubts its session. It sends a plain request, or a hello.
pub(crate) const SESSION_SILENCE_COUNT: u32 = 3;
