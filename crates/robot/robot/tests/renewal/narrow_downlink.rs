//! A rate limit whose queue holds one full datagram, and only those of the gateway.
//! `testing/system/test_admission.py` has the same link in the kernel.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::chain::CHAIN_LENGTH_MAX;
use qlease_core::{Epoch, MonotonicTime, SignatureSuite};
use qlease_fixtures::TestCluster;

use crate::fleet::{Datagram, Fleet};
use crate::site::{ScriptedSite, get_gateway_address};

const ROBOT_COUNT: usize = 12;
const RATE_BYTES_S: u64 = 3000;
const QUEUE_SIZE: usize = 1500;
const BURST_SIZE: usize = 1600;
/// Ethernet, IPv4 and UDP.
const HEADER_SIZE: usize = 42;

/// A token bucket behind a FIFO queue, like the kernel's `htb` with a `bfifo`.
#[derive(Default)]
struct Downlink {
    queue: VecDeque<Datagram>,
    /// When the bucket is full again.
    refilled_at: MonotonicTime,
}

impl Downlink {
    fn limit_datagrams(&mut self, fleet: &mut Fleet) {
        let get_size = |datagram: &Datagram| datagram.payload.len() + HEADER_SIZE;
        let compute_duration = |size| Duration::from_micros(size as u64 * 1_000_000 / RATE_BYTES_S);
        let mut arrivals = std::mem::take(&mut fleet.in_flight).into_iter();
        loop {
            while self.refilled_at <= fleet.now + compute_duration(BURST_SIZE)
                && let Some(datagram) = self.queue.pop_front()
            {
                self.refilled_at =
                    self.refilled_at.max(fleet.now) + compute_duration(get_size(&datagram));
                fleet.in_flight.push_back(datagram);
            }
            let Some(datagram) = arrivals.next() else {
                return;
            };
            let has_space = self
                .queue
                .iter()
                .chain([&datagram])
                .map(get_size)
                .sum::<usize>()
                <= QUEUE_SIZE;
            if !datagram.source.ip().is_loopback() {
                fleet.in_flight.push_back(datagram);
            } else if has_space {
                self.queue.push_back(datagram);
            }
        }
    }
}

/// Boots robots that are all neighbours, with one gateway.
fn boot_neighbours(phase_ms: u64) -> Fleet {
    let mut fleet = Fleet::boot(0);
    let cluster = TestCluster::with_suite(1, 7, Epoch(0), SignatureSuite::Delegated);
    fleet.site = ScriptedSite::with_cluster(cluster, 40, CHAIN_LENGTH_MAX);
    fleet.run_for(100 + phase_ms);
    for index in 0..ROBOT_COUNT {
        let mut robot = fleet.create_robot(index as u32);
        robot
            .set_gateways(fleet.now, &[get_gateway_address(0)])
            .unwrap();
        fleet.robots.push(robot);
    }
    for observer in 0..ROBOT_COUNT {
        for target in (0..ROBOT_COUNT).filter(|&target| target != observer) {
            fleet.begin_contact(observer, target);
        }
    }
    fleet.run_for(4000);
    fleet
}

#[test]
fn leases_continue_behind_a_narrow_downlink_and_return_after_a_site_change() {
    for phase_ms in (0..2000).step_by(250) {
        let (mut fleet, mut downlink) = (boot_neighbours(phase_ms), Downlink::default());
        let mut measure_lease_percent = |fleet: &mut Fleet, duration_ms| {
            let (mut slow_count, mut sample_count) = (0, 0);
            fleet.run_steps(duration_ms, |fleet| {
                downlink.limit_datagrams(fleet);
                slow_count += fleet.count_slow_robots();
                sample_count += ROBOT_COUNT;
            });
            100 - 100 * slow_count / sample_count
        };
        measure_lease_percent(&mut fleet, 8000);
        let steady_percent = measure_lease_percent(&mut fleet, 32_000);
        // The certificates alone take 15 s of the link, and the renewals take half of it meanwhile.
        fleet.site.change_grants(fleet.now, [], [30]);
        measure_lease_percent(&mut fleet, 40_000);
        let later_percent = measure_lease_percent(&mut fleet, 24_000);
        assert!(
            steady_percent >= 90 && later_percent >= 80,
            "{steady_percent}% and {later_percent}% with phase_ms {phase_ms}"
        );
    }
}
