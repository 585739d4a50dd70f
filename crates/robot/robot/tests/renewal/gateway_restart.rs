//! The restart of a site's only gateway, on a radio with a long round trip.

use std::collections::VecDeque;

use qlease_robot::Robot;

use crate::fleet::Fleet;
use crate::site::{create_robot_key, get_gateway_address};

const ROBOT_COUNT: usize = 8;

/// Returns for how many steps any robot distrusts a neighbour after a restart at `restart_time_ms`.
fn count_distrust_steps(round_trip_ms: usize, restart_time_ms: u64) -> usize {
    let mut fleet = Fleet::boot(ROBOT_COUNT as u32);
    for index in 0..ROBOT_COUNT {
        let mut config = fleet.site.create_robot_config(index as u32);
        config.gateways = vec![get_gateway_address(0)];
        let (key, seed) = (create_robot_key(index as u32), [index as u8; 32]);
        fleet.robots[index] = Robot::new(config, key, seed, fleet.read_clocks()).unwrap();
    }
    let mut contacts = Vec::new();
    for observer in 0..ROBOT_COUNT {
        for target in (0..ROBOT_COUNT).filter(|&target| target != observer) {
            contacts.push((observer, fleet.begin_contact(observer, target)));
        }
    }
    // A step lasts 2 ms, and each direction takes one without this queue.
    let mut delay_queue = VecDeque::from(vec![VecDeque::new(); round_trip_ms / 4 - 1]);
    let mut delay_datagrams = |fleet: &mut Fleet| {
        delay_queue.push_back(std::mem::take(&mut fleet.in_flight));
        fleet.in_flight = delay_queue.pop_front().unwrap();
    };
    fleet.run_steps(restart_time_ms, &mut delay_datagrams);
    assert!(
        contacts
            .iter()
            .all(|&(observer, handle)| fleet.is_trusted(observer, handle))
    );
    fleet.site.restart_gateway(fleet.now, 0);
    let mut step_count = 0;
    fleet.run_steps(4000, |fleet| {
        delay_datagrams(fleet);
        let is_trusted = |&(observer, handle): &_| fleet.is_trusted(observer, handle);
        step_count += usize::from(!contacts.iter().all(is_trusted));
    });
    step_count
}

#[test]
fn neighbours_stay_trusted_across_a_restart_with_a_round_trip_of_up_to_100_ms() {
    for round_trip_ms in [40, 60, 100] {
        for time_ms in (6000..8000).step_by(100) {
            assert_eq!(
                count_distrust_steps(round_trip_ms, time_ms),
                0,
                "restart at {time_ms} ms with round_trip_ms {round_trip_ms}"
            );
        }
    }
}
