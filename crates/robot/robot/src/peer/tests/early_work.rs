//! Early contacts and early key proofs use only spare airtime.

use std::time::Duration;

use super::site::{Site, get_address, get_id};
use crate::PeerHandle;
use crate::budget::SampleSource;
use crate::peer::CONTACT_COUNT_MAX;

impl Site {
    /// Gives robot 0 three gateway round trips of `duration_ms`.
    fn record_round_trips(&mut self, duration_ms: u64) {
        for _ in 0..3 {
            self.advance_ms(250);
            let (_, context) = self.robots[0].borrow_peers(self.now.monotonic);
            context.budget.record_round_trip(
                context.now,
                SampleSource::Gateway(0),
                Duration::from_millis(duration_ms),
            );
        }
    }

    fn begin_early_contact(&mut self, peer: usize) -> PeerHandle {
        self.robots[0]
            .begin_early_contact(self.now.monotonic, &get_id(peer), get_address(peer))
            .unwrap()
    }
}

#[test]
fn approaching_robot_is_trusted_early_only_with_spare_airtime() {
    let mut site = Site::new(3);
    site.record_round_trips(5);
    site.begin_early_contact(1);
    site.advance_ms(100);
    site.assert_trust(0, 1);

    site.record_round_trips(80);
    let handle = site.begin_early_contact(2);
    site.advance_ms(2000);
    assert!(site.sent.iter().all(|datagram| datagram.receiver != 2));
    assert_eq!(site.begin_contact(0, 2), handle);
    site.advance_ms(40);
    site.assert_trust(0, 2);
}

#[test]
fn near_robot_takes_the_slot_of_an_approaching_one() {
    let mut site = Site::new(2);
    (2..2 + CONTACT_COUNT_MAX).for_each(|peer| _ = site.begin_early_contact(peer));
    site.begin_contact(0, 1);
    site.advance_ms(100);
    site.assert_trust(0, 1);
}

#[test]
fn trust_outlasts_a_gap_of_1500_ms_at_any_phase() {
    let mut site = Site::with_trusted_pair(2);
    site.record_round_trips(5);
    for phase_ms in (0..2500).step_by(100) {
        site.advance_ms(8000 + phase_ms);
        for (is_lost, step_count) in [(true, 150), (false, 100)] {
            site.is_lost = Box::new(move |_| is_lost);
            for _ in 0..step_count {
                site.advance_ms(10);
                site.assert_mutual_trust(0, 1);
            }
        }
    }
}
