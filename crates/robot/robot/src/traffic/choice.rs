//! Which gateway carries a robot's key proofs.
//!
//! Proofs share frames only if they share a gateway, so a robot follows the majority of its contacts.
//! One miss outweighs them. After a lost frame their proofs soon bring the robot back, while those
//! through a faulty gateway do not arrive, or their senders leave it too.

use qlease_core::MonotonicTime;

use super::policy::{ANSWER_CREDIT, PROOF_SHARE_GAIN, REQUEST_TIMEOUT, STARTUP_DURATION};
use super::{GatewayIndexes, TrafficControl};

impl TrafficControl {
    /// Returns the first open gateway that `is_usable` accepts. The search starts after `previous`, or
    /// else at the preferred gateway.
    pub(crate) fn select_gateway(
        &self,
        previous: Option<usize>,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let gateways = &self.open_gateways;
        let position = gateways.iter().position(|&open| Some(open) == previous);
        let (before, after) = gateways.split_at(position.map_or(0, |position| position + 1));
        let mut candidates = after.iter().chain(before).copied();
        candidates.find(|&gateway| is_usable(gateway))
    }

    /// Returns whether `gateway` is much slower than the preferred one, or the robot left it after a miss.
    pub(crate) fn is_suspected(&self, gateway: usize) -> bool {
        let preferred = self.open_gateways.first();
        self.suspected_gateway == Some(gateway)
            || preferred.is_some_and(|&preferred| self.is_slower(gateway, preferred))
    }

    /// Returns `primary` as the first gateway of a renewal, unless key proofs have shown a better one.
    pub(crate) fn select_renewal_gateway(&self, primary: usize) -> usize {
        let is_usable = self.open_gateways.contains(&primary) && !self.is_suspected(primary);
        *self
            .open_gateways
            .first()
            .filter(|_| !is_usable)
            .unwrap_or(&primary)
    }

    /// Records that a contact chose `gateway` for a refresh or a first request.
    pub(crate) fn record_peer_choice(&mut self, gateway: usize) {
        self.update_shares(gateway, PROOF_SHARE_GAIN);
    }

    /// Records that `gateway` delivered a requested proof, after `late_gateway` had failed to.
    pub(crate) fn record_answer(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        late_gateway: Option<usize>,
    ) {
        let is_starting = now < *self.first_answer_at.get_or_insert(now) + STARTUP_DURATION;
        if late_gateway.is_none() {
            let credit_end = &mut self.estimates[gateway].credit_end;
            *credit_end = (now.max(*credit_end) + ANSWER_CREDIT).min(now + REQUEST_TIMEOUT.maximum);
        }
        let Some(late) = late_gateway.filter(|&late| late != gateway) else {
            return;
        };
        let is_slower = self.is_slower(late, gateway);
        let credit_end = &mut self.estimates[late].credit_end;
        if now < *credit_end && !is_slower {
            *credit_end = *credit_end - ANSWER_CREDIT;
            return;
        }
        if is_starting {
            return;
        }
        // The way back takes two misses, because a failover itself causes timeouts.
        if self.suspected_gateway == Some(gateway) {
            self.suspected_gateway = None;
            return;
        }
        if self.estimates[late].proof_share >= self.estimates[gateway].proof_share {
            self.suspected_gateway = late_gateway;
        }
        self.update_shares(gateway, 1.0);
    }

    /// Records that a contact has repeated a request through `gateway`, so it has missed the robot's proof.
    pub(crate) fn record_peer_retransmission(&mut self, now: MonotonicTime, gateway: usize) {
        if self.suspected_gateway == Some(gateway) {
            // This is the first of the two misses that the way back takes.
            self.suspected_gateway = None;
        } else if !self.is_suspected(gateway) {
            self.record_answer(now, gateway, self.open_gateways.first().copied());
        }
    }

    /// Sets the indexes of the usable gateways, ordered by address. Returns whether they changed.
    pub(crate) fn set_open_gateways(&mut self, gateways: GatewayIndexes) -> bool {
        let previous = core::mem::replace(&mut self.open_gateways, gateways);
        self.sort_open_gateways();
        self.open_gateways != previous
    }

    fn update_shares(&mut self, gateway: usize, gain: f32) {
        for (index, estimate) in self.estimates.iter_mut().enumerate() {
            estimate.proof_share += gain * (f32::from(index == gateway) - estimate.proof_share);
        }
        self.sort_open_gateways();
        let preferred = self.open_gateways.first();
        self.suspected_gateway
            .take_if(|suspected| Some(&*suspected) == preferred);
    }

    fn sort_open_gateways(&mut self) {
        let get_share = |&gateway: &usize| self.estimates[gateway].proof_share;
        self.open_gateways
            .sort_by(|left, right| get_share(right).total_cmp(&get_share(left)));
    }
}

#[cfg(test)]
mod tests {
    use core::time::Duration;

    use super::*;

    const AFTER_STARTUP: MonotonicTime = MonotonicTime::from_millis(2000);

    fn create_traffic_control() -> TrafficControl {
        let mut traffic = TrafficControl::new(2);
        traffic.set_open_gateways([0, 1].into());
        traffic.record_answer(MonotonicTime::ZERO, 1, Some(0));
        traffic
    }

    fn get_preferred(traffic: &TrafficControl) -> usize {
        traffic.select_gateway(None, |_| true).unwrap()
    }

    #[test]
    fn each_recent_answer_excuses_one_miss() {
        let mut traffic = create_traffic_control();
        (0..2).for_each(|_| traffic.record_answer(AFTER_STARTUP, 0, None));
        for expected in [0, 0, 1] {
            traffic.record_answer(AFTER_STARTUP, 1, Some(0));
            assert_eq!(get_preferred(&traffic), expected);
        }
    }

    #[test]
    fn recent_answers_excuse_no_miss_of_a_much_slower_gateway() {
        let mut traffic = create_traffic_control();
        traffic.record_round_trip(0, Duration::from_millis(200));
        traffic.record_round_trip(1, Duration::from_millis(10));
        (0..2).for_each(|_| traffic.record_answer(AFTER_STARTUP, 0, None));
        traffic.record_answer(AFTER_STARTUP, 1, Some(0));
        assert_eq!(get_preferred(&traffic), 1);
    }

    #[test]
    fn miss_after_startup_causes_a_failover_until_the_contacts_outweigh_it() {
        let mut traffic = create_traffic_control();
        assert_eq!(get_preferred(&traffic), 0);
        traffic.record_answer(AFTER_STARTUP, 1, Some(0));
        for (proof_count, expected) in [(10, (1, true)), (190, (0, false))] {
            (0..proof_count).for_each(|_| traffic.record_peer_choice(0));
            assert_eq!((get_preferred(&traffic), traffic.is_suspected(0)), expected);
        }
    }

    #[test]
    fn robot_without_a_miss_follows_the_majority_of_its_contacts() {
        let mut traffic = create_traffic_control();
        for (choices, expected) in [([0, 0, 1], 0), ([1, 1, 0], 1)] {
            for gateway in choices.repeat(100) {
                traffic.record_peer_choice(gateway);
            }
            assert_eq!(get_preferred(&traffic), expected);
        }
    }

    #[test]
    fn peer_retransmission_causes_no_failover_to_a_much_slower_gateway() {
        let mut traffic = create_traffic_control();
        traffic.record_round_trip(0, Duration::from_millis(10));
        traffic.record_round_trip(1, Duration::from_millis(200));
        traffic.record_peer_retransmission(AFTER_STARTUP, 1);
        assert_eq!(get_preferred(&traffic), 0);
    }

    #[test]
    fn two_peer_retransmissions_reverse_a_failover() {
        let mut traffic = create_traffic_control();
        traffic.record_answer(AFTER_STARTUP, 1, Some(0));
        for expected in [1, 0] {
            traffic.record_peer_retransmission(AFTER_STARTUP, 0);
            assert_eq!(get_preferred(&traffic), expected);
        }
    }

    #[test]
    fn only_a_lasting_queue_at_the_preferred_gateway_counts_as_congestion() {
        for (slow_gateway, delivery_count, expected) in
            [(0, 3, false), (0, 7, true), (1, 100, false)]
        {
            let mut traffic = create_traffic_control();
            traffic.record_round_trip(slow_gateway, Duration::from_millis(30));
            (0..delivery_count).for_each(|_| traffic.record_delivery());
            assert_eq!(traffic.is_congested(), expected);
        }
    }

    #[test]
    fn only_an_open_gateway_limits_the_round_trip_of_another() {
        let mut traffic = create_traffic_control();
        traffic.record_round_trip(0, Duration::from_millis(10));
        traffic.record_round_trip(1, Duration::from_millis(200));
        assert_eq!(traffic.get_round_trip(1), Duration::from_millis(40));
        traffic.set_open_gateways([1].as_slice().into());
        assert_eq!(traffic.get_round_trip(1), Duration::from_millis(200));
    }
}
