//! Admission: decides what each robot omits while its channel is full. It needs no configured budget.
//!
//! Every sync yields a sample of the queueing delay, and [`access_point`] combines those of a channel.
//! Each [`Shedding`] level has a threshold on their recent peak, so the least valuable traffic yields to
//! the shortest queue. `journal/admission.md` has the measurements.
//!
//! A robot's own samples bound the delay that applies to it. So robots that lie about their delay or
//! their access point make no other shed, unless that one is behind a queue too.

mod access_point;
mod path_delay;

use std::sync::Arc;
use std::time::Duration;

use qlease_core::radio::Selection;
use qlease_core::session::{
    AccessPointId, QueueDelay, RadioAdvice, RelayTimestamp, SYNC_PERIOD_MAX, Shedding, Sync,
    SyncKind,
};
use qlease_core::{GrantIndex, MonotonicTime};

pub(super) use self::access_point::AccessPointTable;
use self::access_point::{AccessPoint, IDLE_PEAK_MAX, OVERLOAD_DELAY};
use self::path_delay::PathDelay;
use super::mailbox::SILENCE_DURATION;
use super::{DeliveryContext, Sender, SessionTable};

/// A shorter delay is within the jitter of a healthy radio.
const QUEUE_DELAY_MIN: Duration = Duration::from_millis(50);
/// The peak delay from which each level applies. After an overload, each robot has its own threshold
/// between that and the next lower one, so that the load changes gradually.
const THRESHOLDS: [(Shedding, Duration); 4] = [
    (Shedding::Precautions, QUEUE_DELAY_MIN),
    (Shedding::ExtraSyncs, OVERLOAD_DELAY),
    (Shedding::FarProofs, Duration::from_millis(135)),
    (Shedding::Proofs, Duration::from_millis(150)),
];
/// A robot that sheds its proofs gets no certificate if its sync was this late. That leaves room in a
/// queue of 250 ms, and a later certificate would follow the end of its lease anyway.
const DEFERRAL_UPLINK_DELAY: Duration = Duration::from_millis(200);
/// The same for the access point's delay, which also shows a queue that only the downlink has.
const DEFERRAL_DELAY: Duration = Duration::from_millis(480);
/// From this present delay of the access point, proofs are not pushed.
const PUSH_DEFERRAL_DELAY: Duration = Duration::from_millis(80);
/// The least time between two samples of one robot, so that its retries do not outweigh other robots.
const ROBOT_SAMPLE_SPACING: Duration = Duration::from_millis(800);
/// The lowest uplink delay may rise by one part in this many of the elapsed time, for the clocks' drift.
const CLOCK_DRIFT_DIVISOR: u32 = 1000;

/// A real queue varies, and lengthens the robot's round trips. A constant uplink delay that those contradict for this
/// long comes from a clock that has lost time, and so becomes the lowest.
const CONTRADICTION_DURATION_MAX: Duration = Duration::from_secs(4);

/// The state of admission in one session.
#[derive(Debug, Default)]
pub(super) struct RobotAdmission {
    access_point: Option<(AccessPointId, Arc<AccessPoint>)>,
    uplink: Option<UplinkDelay>,
    /// From the robot's latest report. It has none while a full queue drops its replies.
    downlink_delay: Duration,
    path: PathDelay,
    /// Newest first.
    samples: [QueueDelay; 3],
    next_sample_time: MonotonicTime,
    /// Whether the access point has yet to take a sample, because it takes only one from a batch of syncs.
    is_sample_due: bool,
    advice: RadioAdvice,
    /// When a sync that has had a reply last arrived, here or at another gateway.
    served_at: MonotonicTime,
}

/// The one-way delay of a robot's latest sync, above the lowest.
#[derive(Clone, Copy, Debug)]
struct UplinkDelay {
    /// The process whose clock made `timestamp`.
    instance_id: u32,
    timestamp: RelayTimestamp,
    arrival_time: MonotonicTime,
    excess: Duration,
    /// The last arrival whose `excess` was small, had changed, or agreed with the robot's report.
    confirmed_at: MonotonicTime,
}

impl UplinkDelay {
    /// Predicts the timestamp of a sync that arrives at `now` with the lowest delay.
    fn predict_timestamp(self, now: MonotonicTime) -> RelayTimestamp {
        let elapsed = now.saturating_duration_since(self.arrival_time);
        (self.timestamp).add_duration(elapsed + self.excess - elapsed / CLOCK_DRIFT_DIVISOR)
    }
}

impl RobotAdmission {
    /// Returns the advice for the robot's latest sync.
    pub(super) fn get_advice(&self) -> RadioAdvice {
        self.advice
    }

    /// Counts the robots at this robot's access point.
    pub(super) fn count_channel_members(&self) -> u32 {
        let access_point = self.access_point.as_ref();
        access_point.map_or(0, |(_, access_point)| access_point.count_members())
    }

    /// Takes the sample of a `sync` from the session in `slot`, and updates the advice.
    ///
    /// Returns whether the sync is served. A retry is not while the previous reply is still in the
    /// queue, because retries would turn a short queue into an overload.
    pub(super) fn admit_sync(
        &mut self,
        context: &DeliveryContext,
        table: &SessionTable,
        (slot, grant_index): (u32, GrantIndex),
        sender: &Sender,
        sync: &Sync,
    ) -> bool {
        let now = context.now;
        // The gateway's own queue is no sample of the radio, and ends as soon as the CPU time suffices.
        let gateway_delay = sender.overload_advice.queue_delay.to_duration();
        let delay = (self.measure_delay(now, sender, sync)).saturating_sub(2 * gateway_delay);
        let uplink_delay = self.uplink.map_or(Duration::ZERO, |uplink| uplink.excess);
        let is_shared = self.is_channel_shared();
        if now >= self.next_sample_time {
            self.path.record_sample(delay);
        }
        let sample = (self.path).subtract_path_delay(
            now,
            (sync.kind, delay, uplink_delay),
            self.advice.shedding,
            is_shared,
        );
        // A queue that drops fragments can still pass the small replies, which are all that reports measure.
        let is_repair = (sync.lease.as_ref())
            .is_some_and(|lease| matches!(lease.selection, Selection::Missing { .. }));
        let is_shedding = self.advice.shedding >= Shedding::Proofs;
        let sample = sample.max(OVERLOAD_DELAY * u32::from(is_repair && is_shedding));
        let id = sync.radio.access_point;
        if let Some((_, previous)) = self.access_point.take_if(|(held, _)| *held != id) {
            previous.remove_member(slot);
            (self.samples, self.advice) = Default::default();
        }
        let (_, access_point) = self.access_point.get_or_insert_with(|| {
            let access_point = table.access_points.find_or_insert(id);
            access_point.insert_member(slot);
            (id, access_point)
        });
        // All robots have been out of reach, and by now send only their scheduled syncs.
        let ends_silence = matches!(sync.kind, SyncKind::Retry { delay_ms }
            if Duration::from_millis(delay_ms.into()).min(access_point.compute_sample_age(now)) >= SYNC_PERIOD_MAX);
        if now >= self.next_sample_time {
            self.next_sample_time = now + ROBOT_SAMPLE_SPACING;
            self.samples.rotate_right(1);
            self.is_sample_due = true;
            if ends_silence {
                access_point.pause_all_members();
            }
        }
        if self.is_sample_due {
            let stall_end_time = context.catalog.stall_end.map(|end| end.time);
            let fault_time = stall_end_time.max(table.outages.find_gateway_failure_time(now));
            let site = (context.catalog.site.get_version(), fault_time);
            self.is_sample_due = !access_point.try_record_sample(now, site, sample, uplink_delay);
        }
        self.samples[0] = QueueDelay::new(sample);

        let estimate = access_point.get_estimate();
        let [lowest, highest] = find_range(&self.samples);
        let delay_max = match self.advice.shedding {
            Shedding::Nothing | Shedding::Precautions => 2 * highest + IDLE_PEAK_MAX,
            _ => Duration::MAX,
        };
        let lowest = match estimate.has_backlog {
            true => lowest.min(OVERLOAD_DELAY),
            false => lowest,
        };
        let peak_delay = estimate.get_peak_delay().clamp(lowest, delay_max);
        let shedding = if sender.is_deferred(sync) {
            Shedding::Certificates
        } else {
            // Scheduled syncs restore the proofs, or all robots would request them at once.
            let is_probe = estimate.is_idle && peak_delay > lowest;
            let level_max = [Shedding::Proofs, Shedding::ExtraSyncs][usize::from(is_probe)];
            let dither =
                grant_index.0.wrapping_mul(157) as u8 * u8::from(estimate.has_recent_overload);
            // Extra syncs would feed even a short burst, so they yield for as long as it lasts.
            let has_burst =
                estimate.get_delay().min(delay_max) >= estimate.select_burst_delay(OVERLOAD_DELAY);
            let level_min = [Shedding::Nothing, Shedding::ExtraSyncs][usize::from(has_burst)];
            select_level(peak_delay, dither).clamp(level_min, level_max)
        };
        access_point.set_paused(slot, shedding >= Shedding::Proofs);
        let queue_delay = peak_delay.max(estimate.get_delay().min(delay_max));
        self.advice = RadioAdvice {
            shedding: shedding.max(sender.overload_advice.shedding),
            queue_delay: QueueDelay::new(queue_delay + gateway_delay),
        };

        let delay = self
            .uplink
            .map_or(Duration::ZERO, |uplink| 2 * uplink.excess);
        let is_premature = matches!(sync.kind, SyncKind::Retry { .. })
            && (sync.lease.as_ref()).is_some_and(|lease| lease.selection == Selection::Nothing)
            && delay.min(4 * (peak_delay + gateway_delay)) >= QUEUE_DELAY_MIN
            && now < self.served_at + delay;
        if !is_premature && sync.kind != SyncKind::Extra {
            self.served_at = now;
        }
        !is_premature
    }

    /// Returns whether the robot's notices wait for its next sync.
    /// Only its primary gateway has recent samples of the robot itself.
    pub(super) fn defers_notices(&self, is_primary: bool) -> bool {
        let has_met_queue =
            !is_primary || self.advice.shedding > Shedding::Nothing || self.has_delayed_sample();
        let estimate = self
            .access_point
            .as_ref()
            .map(|(_, held)| held.get_estimate());
        has_met_queue
            && estimate.is_some_and(|estimate| {
                estimate.has_recent_overload && estimate.get_peak_delay() >= OVERLOAD_DELAY
            })
    }

    /// Returns whether proofs wait for the robot's next sync because of a queue now. Each push causes an
    /// answer, and the robot may not have had advice since the queue began.
    pub(super) fn defers_proofs(&self, now: MonotonicTime) -> bool {
        let is_silent = now >= self.served_at + SILENCE_DURATION;
        (is_silent || self.has_delayed_sample())
            && (self.access_point.as_ref())
                .map(|(_, held)| held.get_estimate())
                .is_some_and(|estimate| {
                    estimate.get_delay() >= estimate.select_burst_delay(PUSH_DEFERRAL_DELAY)
                })
    }

    fn is_channel_shared(&self) -> bool {
        (self.access_point.as_ref()).is_some_and(|(_, held)| held.get_estimate().is_shared)
    }

    fn has_delayed_sample(&self) -> bool {
        (self.samples.iter()).any(|sample| 2 * sample.to_duration() >= IDLE_PEAK_MAX)
    }

    /// Notes that another gateway serves the robot in `slot`.
    pub(super) fn record_forwarded_sync(&mut self, now: MonotonicTime, slot: u32) {
        self.served_at = now;
        if let Some((_, access_point)) = &self.access_point {
            access_point.set_paused(slot, false);
        }
    }

    /// Returns the timestamp up to which a sync that arrives at `now` gets no certificate. The sync's own
    /// delay decides that, because the queue would overflow during the lag of any filter.
    pub(super) fn find_deferral_limit(&self, now: MonotonicTime) -> Option<RelayTimestamp> {
        let estimate = self.access_point.as_ref()?.1.get_estimate();
        // The second case gets the advice to shed proofs with this reply.
        let is_shedding = self.advice.shedding >= Shedding::Proofs
            || self.advice.shedding >= Shedding::ExtraSyncs
                && estimate.get_peak_delay() >= DEFERRAL_UPLINK_DELAY;
        let undelayed = self.uplink.filter(|_| is_shedding)?.predict_timestamp(now);
        Some(match estimate.get_delay() {
            delay if delay >= DEFERRAL_DELAY => undelayed.add_duration(SYNC_PERIOD_MAX),
            _ => undelayed.subtract_duration(DEFERRAL_UPLINK_DELAY),
        })
    }

    /// Returns the slots of the paused robots at this robot's access point that are to resume now.
    pub(super) fn take_resumed_robots(&self, now: MonotonicTime) -> Vec<u32> {
        let has_room = self.samples[0].to_duration() < QUEUE_DELAY_MIN;
        let access_point = self.access_point.as_ref().filter(|_| has_room);
        access_point.map_or_else(Vec::new, |(_, access_point)| {
            access_point.take_resumed_members(now)
        })
    }

    /// Returns the advice with which the robot resumes.
    pub(super) fn resume_robot(&mut self) -> RadioAdvice {
        self.advice.shedding = self.advice.shedding.min(Shedding::ExtraSyncs);
        self.advice
    }

    /// Estimates the queueing delay of a round trip now. The uplink's is measured as `sync` arrives. The
    /// robot's report is a period older, so it counts only for what a queue in both directions cannot explain.
    fn measure_delay(&mut self, now: MonotonicTime, sender: &Sender, sync: &Sync) -> Duration {
        let instance_id = sender.header.instance_id;
        let previous = self.uplink.take_if(|held| held.instance_id == instance_id);
        // A second route may be a faulty gateway that passes the robot's syncs on late.
        if sender.route.route_count > 1 {
            return Duration::ZERO;
        }
        let excess = previous
            .and_then(|previous| (sync.timestamp).compute_age_at(previous.predict_timestamp(now)))
            .unwrap_or_default();
        let reported = sync.radio.queue_delay.to_duration();
        // A backup gateway gets no reports. If it dropped the `excess` of a longer path, the reports after a
        // change of the primary would show a queue in the downlink. `PathDelay` subtracts a small group's.
        let is_possible_path =
            reported.is_zero() && 2 * excess <= SYNC_PERIOD_MAX && !self.is_channel_shared();
        let is_confirmed =
            2 * excess < QUEUE_DELAY_MIN || 2 * reported >= excess || is_possible_path;
        let (excess, confirmed_at) = match previous.filter(|_| !is_confirmed) {
            Some(previous) if 2 * previous.excess.abs_diff(excess) >= QUEUE_DELAY_MIN => {
                (excess, now)
            }
            Some(previous) if now < previous.confirmed_at + CONTRADICTION_DURATION_MAX => {
                (excess, previous.confirmed_at)
            }
            Some(_) => (Duration::ZERO, now),
            None => (excess, now),
        };
        self.uplink = Some(UplinkDelay {
            instance_id,
            timestamp: sync.timestamp,
            arrival_time: now,
            excess,
            confirmed_at,
        });
        let explained = previous.map_or(Duration::ZERO, |previous| 4 * previous.excess);
        if !(reported.is_zero() && matches!(sync.kind, SyncKind::Retry { .. } | SyncKind::Poll)) {
            // Less can be the airtime of the reply itself, and would make an idle channel look busy.
            let unexplained = reported.saturating_sub(explained);
            self.downlink_delay = unexplained * u32::from(unexplained >= QUEUE_DELAY_MIN);
        }
        (2 * excess.min(RelayTimestamp::AGE_MAX)).max(self.downlink_delay)
    }
}

fn find_range(samples: &[QueueDelay]) -> [Duration; 2] {
    let delays = samples.iter().map(|sample| sample.to_duration());
    [Ord::min, Ord::max].map(|select| delays.clone().reduce(select).unwrap_or_default())
}

/// Selects the level for `peak_delay`. `dither` lowers each threshold toward the previous, in 256 steps.
fn select_level(peak_delay: Duration, dither: u8) -> Shedding {
    let (mut selected, mut previous) = (Shedding::Nothing, QUEUE_DELAY_MIN);
    for (level, threshold) in THRESHOLDS {
        if peak_delay < threshold - (threshold - previous) * dither.into() / 256 {
            break;
        }
        (selected, previous) = (level, threshold);
    }
    selected
}
