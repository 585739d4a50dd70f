//! Every constant that decides when a robot sends. `journal/radio-redesign.md` has the measurements.

use core::time::Duration;

use super::compute_backoff;

/// A duration that follows a gateway's round trip.
pub(crate) struct AdaptiveTimer {
    pub(super) round_trip_count: u32,
    pub(crate) minimum: Duration,
    pub(crate) maximum: Duration,
    /// The timeouts after which each further one doubles the duration.
    pub(crate) backoff_threshold: u32,
}

impl AdaptiveTimer {
    pub(super) fn compute_duration(&self, round_trip: Duration, timeout_count: u32) -> Duration {
        compute_backoff(
            (round_trip * self.round_trip_count).max(self.minimum),
            timeout_count.saturating_sub(self.backoff_threshold),
            self.maximum,
        )
    }
}

// The estimator and the choice of gateway.

/// A longer round trip shows a queue. It is also the estimate before the first sample.
pub(super) const IDLE_ROUND_TRIP_MAX: Duration = Duration::from_millis(20);
/// The inverse of a new sample's weight in the round trip. A lower sample has half that weight, or the
/// traffic would return before the queue has drained.
pub(super) const ROUND_TRIP_SMOOTHING: u32 = 4;
/// A gateway's round trip counts for at most this multiple of any other's, and of its latest sample.
pub(super) const ROUND_TRIP_RATIO_MAX: u32 = 4;
/// The weight of a contact's proof in the choice of gateway. Ten contacts outweigh a miss in 2 s.
pub(super) const PROOF_SHARE_GAIN: f32 = 1.0 / 64.0;
/// Misses count only this long after a robot's first answer, because its neighbours have been
/// retransmitting while it was off.
pub(super) const STARTUP_DURATION: Duration = Duration::from_millis(1500);
/// An answer in time excuses its gateway's misses for this long, and each miss uses as much up. So in a
/// crowd, where a queue makes a few of many requests time out, the robots stay with one gateway.
pub(super) const ANSWER_CREDIT: Duration = Duration::from_millis(150);
/// The inverse of a new sample's weight in the reordering delay.
pub(super) const REORDERING_SMOOTHING: u32 = 8;
/// A longer reordering delay shows jitter. That of healthy Wi-Fi is about 4 ms.
pub(super) const IDLE_REORDERING_DELAY_MAX: Duration = Duration::from_millis(6);

// Key proofs.

/// A queue lengthens the round trip, so that more proofs share each frame. Key exchanges cannot share
/// frames, and start at this spacing too.
pub(super) const BATCH_SPACING: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 2,
    minimum: Duration::from_millis(20),
    maximum: Duration::from_millis(400),
    backoff_threshold: 0,
};
/// An answer takes two round trips. The backoff starts after the longest roaming gap.
pub(crate) const REQUEST_TIMEOUT: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 4,
    minimum: Duration::from_millis(35),
    maximum: Duration::from_secs(1),
    backoff_threshold: 28,
};
/// After a pause, exchanges whose spacings add up to this start together.
pub(super) const EXCHANGE_BURST_DURATION: Duration = Duration::from_millis(200);
/// A departing batch refreshes each proof that was last sent this long ago. At the maximum, a proof
/// starts a batch itself.
pub(crate) const REFRESH_AGE: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 24,
    minimum: Duration::from_millis(300),
    maximum: Duration::from_millis(1100),
    backoff_threshold: 0,
};
/// A proof is requested when the held one has this long left, or twice that if no refresh is expected.
pub(crate) const REPAIR_MARGIN: Duration = Duration::from_millis(500);
/// A robot answers one peer through one gateway at most once in this time, with bursts of 1 s.
pub(crate) const ANSWER_INTERVAL: Duration = Duration::from_millis(40);
/// The same for key exchange messages, each of which can cause two large replies.
pub(crate) const EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);

// Renewals, quorum time and epoch changes.

/// The minimum is above the 99th percentile of a healthy Wi-Fi round trip. The maximum is the length
/// of a full access point queue. A timeout costs only a probe.
pub(crate) const RENEWAL_TIMEOUT: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 3,
    minimum: Duration::from_millis(30),
    maximum: Duration::from_millis(250),
    backoff_threshold: 3,
};
/// The longest pause between the datagrams of one reply. A queue delays them all alike.
pub(crate) const REORDER_TIMEOUT: Duration = Duration::from_millis(20);
/// Half of the renewal budget, which leaves the other half for a download from a backup gateway.
pub(crate) const BACKUP_DELAY: Duration = Duration::from_millis(150);
/// A second download starts only when the first has run for this many of the second gateway's round
/// trips. On an idle radio that is at once; on a congested one the first download finishes earlier.
pub(crate) const SECOND_DOWNLOAD_ROUND_TRIP_COUNT: u32 = 4;
/// Covers a gateway's batching of time nonces and its round trip to the replicas.
pub(crate) const PENDING_TIMEOUT: Duration = Duration::from_millis(250);
/// The delay after the first refusal, invalid object or short lease. Each further one doubles it.
pub(crate) const POLL_DELAY_INITIAL: Duration = Duration::from_millis(25);
/// The longest delay between polls during an outage, which bounds the time to recover from it.
pub(crate) const OUTAGE_POLL_DELAY_MAX: Duration = Duration::from_millis(300);
/// The longest delay between polls that only an operator's action can make succeed.
pub(crate) const IDLE_POLL_DELAY_MAX: Duration = Duration::from_millis(1500);
/// Refusals, about 300 ms, after which every robot of the site is waiting for the same certificate.
pub(crate) const OUTAGE_FAILURE_COUNT: u32 = 4;
/// Spreads their downloads at the end of the outage. It is the airtime of 185 certificates.
pub(crate) const RECOVERY_SPREAD: Duration = Duration::from_millis(650);
/// A batch asks for chain values once the lease is this old, as a margin for roaming gaps.
pub(crate) const CHAIN_VALUE_INTERVAL: Duration = Duration::from_millis(700);
/// What a lease should have left at the next renewal, so that a roaming gap of 1 s does not end it.
pub(crate) const GAP_MARGIN: Duration = Duration::from_millis(1050);
/// With more near robots, no renewal is added for that margin. A crowd shares one access point, and
/// early renewals would make it download a new certificate in less time than the channel needs.
pub(crate) const CROWD_NEIGHBOUR_COUNT: usize = 20;
/// None is added either if more than this share of recent deliveries arrived behind a queue. One delivery
/// shows little: a busy access point has moments without a queue, and an idle one has jitter.
pub(super) const CONGESTED_QUEUE_SHARE: f32 = 0.25;
/// The weight of a delivery in that share. Seven in a row reach the limit.
pub(super) const QUEUE_SHARE_GAIN: f32 = 1.0 / 24.0;

// Sessions and reports.

/// An idle session sends after one to two of these intervals. That keeps a NAT mapping open, and
/// bounds how long a restarted gateway cannot reach the robot.
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
/// The first timeout of the handshake. It doubles with each attempt, up to half a keep-alive interval.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(150);
/// The least time from the first probe of a session to its closure. Key proofs expire meanwhile, so the
/// probes overlap if the round trip is long.
pub(crate) const SESSION_PROBE_DURATION_MIN: Duration = Duration::from_millis(90);
pub(crate) const SESSION_PROBE_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// The wait after the last probe.
pub(crate) const SESSION_PROBE_TIMEOUT: AdaptiveTimer = AdaptiveTimer {
    round_trip_count: 2,
    minimum: Duration::from_millis(30),
    maximum: Duration::from_millis(500),
    backoff_threshold: 0,
};
/// After this many unanswered requests the robot doubts its session. It sends a plain request, or a hello.
pub(crate) const SESSION_SILENCE_COUNT: u32 = 3;
/// A change of motion mode is reported after one to two of these delays, so that a fleet that recovers
/// from an outage renews first.
pub(crate) const MODE_REPORT_DELAY: Duration = Duration::from_millis(500);
