//! The robot's side of admission: what it reports, and which advice it follows.
//!
//! Any gateway may lie. So the robot sheds its proofs only if all gateways that answer report an
//! overload. It asks them by changing its primary, which costs no frame, and stays at one that denies it.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::session::{
    AccessPointId, QueueDelay, RadioAdvice, RadioReport, SYNC_PERIOD_MAX, Shedding,
};
use qlease_core::timing::RENEWAL_BUDGET;

use super::TrafficControl;
use crate::policy::{
    IDLE_ROUND_TRIP_MAX, OUTAGE_MARGIN_MAX, OVERLOAD_QUERY_COUNT_MAX, OVERLOAD_REPORT_LIFETIME,
    OVERLOAD_SUPPORT_MIN, OWN_QUEUE_DELAY_MIN, RECOVERY_SPREAD, REOPENING_DURATION,
    SILENCE_DURATION,
};

impl TrafficControl {
    /// Another access point, or another network, can have another round trip without a queue.
    pub(crate) fn set_access_point(&mut self, access_point: AccessPointId) {
        if core::mem::replace(&mut self.access_point, access_point) != access_point {
            for estimate in &mut self.estimates {
                estimate.base_round_trip = None;
            }
        }
    }

    pub(crate) fn get_access_point(&self) -> AccessPointId {
        self.access_point
    }

    /// Returns the report of a sync to `gateway`. A sample from another would be outdated at its turn.
    pub(crate) fn take_report(&mut self, gateway: usize) -> RadioReport {
        let queue_delay = self
            .estimates
            .get(gateway)
            .map(|estimate| estimate.queue_delay);
        let primary = self.get_primary();
        for (index, estimate) in self.estimates.iter_mut().enumerate() {
            if index == gateway || index != primary {
                estimate.queue_delay = Duration::ZERO;
            }
        }
        RadioReport {
            access_point: self.access_point,
            queue_delay: QueueDelay::new(queue_delay.unwrap_or_default()),
        }
    }

    pub(crate) fn record_advice(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        advice: RadioAdvice,
    ) {
        let is_overloaded = advice.shedding >= Shedding::ExtraSyncs;
        let queue_delay = advice.queue_delay.to_duration();
        let estimate = &mut self.estimates[gateway];
        estimate.unanswered_query_count = 0;
        let has_room = queue_delay.max(estimate.queue_delay) < IDLE_ROUND_TRIP_MAX;
        estimate.has_room_until = now + SYNC_PERIOD_MAX * u32::from(has_room);
        if is_overloaded {
            estimate.overloaded_until = now + OVERLOAD_REPORT_LIFETIME;
        }
        let sheds_proofs = advice.shedding >= Shedding::FarProofs;
        estimate.sheds_proofs = sheds_proofs;
        if gateway != self.get_primary() {
            self.shedding = self.shedding.min(advice.shedding);
            return self.raise_queue_delay(now, gateway, advice.queue_delay);
        }
        let mut others = self.open_gateways.iter().copied();
        // A restarted gateway has too few samples to answer, and lacks proofs.
        let unasked = others.find(|&other| {
            let estimate = &self.estimates[other];
            (now >= estimate.overloaded_until || sheds_proofs && !estimate.sheds_proofs)
                && !self.has_reopened(now, other, REOPENING_DURATION)
        });
        let previous = self.shedding;
        (self.shedding, self.queue_delay) = (advice.shedding, queue_delay);
        if is_overloaded && unasked.is_none() {
            return;
        }
        let supported_delay = self.compute_supported_delay(now, gateway);
        self.queue_delay = queue_delay.min(supported_delay);
        if is_overloaded {
            self.preferred_gateway = unasked.unwrap_or(gateway);
            let miss_count = self.estimates[gateway].miss_count;
            let estimate = &mut self.estimates[self.preferred_gateway];
            estimate.miss_count = estimate.miss_count.min(miss_count);
            estimate.unanswered_query_count += 1;
            if estimate.unanswered_query_count > OVERLOAD_QUERY_COUNT_MAX {
                estimate.overloaded_until = now + OVERLOAD_REPORT_LIFETIME;
                estimate.sheds_proofs = true;
            }
            // Another gateway may have found room just before the queue grew.
            let is_supported = self.estimates[gateway].queue_delay >= OWN_QUEUE_DELAY_MIN
                || supported_delay >= queue_delay.max(OVERLOAD_SUPPORT_MIN);
            self.shedding = match is_supported {
                // A level that all gateways have confirmed lasts while the robot asks again.
                _ if previous > Shedding::ExtraSyncs => previous.min(advice.shedding),
                true => Shedding::ExtraSyncs,
                false => Shedding::Precautions,
            };
        } else {
            self.queue_delay = self.queue_delay.min(RENEWAL_BUDGET);
        }
    }

    /// Lengthens the timers until the next advice of the primary, because `gateway` reports `delay`.
    pub(crate) fn raise_queue_delay(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        delay: QueueDelay,
    ) {
        // A faulty backup could otherwise delay every retry.
        if gateway != self.get_primary() && !self.was_retrying {
            return;
        }
        let delay_max = self
            .compute_supported_delay(now, gateway)
            .min(RENEWAL_BUDGET);
        self.queue_delay = self.queue_delay.max(delay.to_duration().min(delay_max));
    }

    /// One gateway's word counts only as far as the robot's own round trip supports it. A slow gateway
    /// can lengthen that too, which another's recent advice then shows.
    fn compute_supported_delay(&self, now: MonotonicTime, gateway: usize) -> Duration {
        let mut estimates = self.estimates.iter().enumerate();
        let is_contradicted =
            estimates.any(|(other, estimate)| other != gateway && now < estimate.has_room_until);
        let own_delay = self.estimates[gateway].queue_delay * u32::from(!is_contradicted);
        2 * (own_delay + IDLE_ROUND_TRIP_MAX)
    }

    /// Returns whether the primary gateway has recently reported an overload, which explains a missing proof.
    pub(crate) fn has_recent_overload(&self, now: MonotonicTime) -> bool {
        let primary = self.estimates.get(self.get_primary());
        primary.is_some_and(|estimate| now < estimate.overloaded_until)
    }

    pub(crate) fn get_shedding(&self) -> Shedding {
        self.shedding
    }

    /// Returns how long a queue can delay a reply, according to the primary gateway.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// Returns the time over which a whole site's downloads are spread. A queue shows a slow channel.
    pub(crate) fn compute_recovery_spread(&self) -> Duration {
        (RECOVERY_SPREAD + 8 * self.queue_delay).min(SYNC_PERIOD_MAX)
    }

    /// Records the longest recent outage of the site's robots. A longer one than that can follow.
    pub(crate) fn record_outages(&mut self, outage: Duration) {
        self.outage_margin = (outage * 3 / 2).min(OUTAGE_MARGIN_MAX);
        self.silence_delay = SILENCE_DURATION.max(self.outage_margin);
    }

    /// Returns the outage that leases and proofs should outlast.
    pub(crate) fn get_outage_margin(&self) -> Duration {
        self.outage_margin * u32::from(self.shedding == Shedding::Nothing)
    }
}
