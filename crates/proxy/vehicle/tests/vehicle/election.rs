//! Proxies around a broker that delays messages but keeps their order.

use std::collections::VecDeque;

use proptest::prelude::*;
use qlease_core::MonotonicTime;
use qlease_vehicle::{Election, Heartbeat};

const STEP_MS: u64 = 10;

struct Proxy {
    election: Election,
    uplink: VecDeque<Heartbeat>,
    downlink: VecDeque<Heartbeat>,
    /// The steps until which the uplink, the downlink and the process are stalled.
    stall_ends: [u64; 3],
    /// The step until which no gateway answers.
    gateway_outage_end: u64,
}

impl Proxy {
    fn new(instance_id: u64) -> Self {
        Self {
            election: Election::new(instance_id),
            uplink: VecDeque::new(),
            downlink: VecDeque::new(),
            stall_ends: [0; 3],
            gateway_outage_end: 0,
        }
    }
}

/// Runs one step, and returns the indexes of the proxies whose cores may run after it.
fn run_step(proxies: &mut [Proxy], step: u64) -> Vec<usize> {
    let read_clock =
        |index: usize| MonotonicTime::from_millis(step * STEP_MS + index as u64 * 77_000);
    let mut published = Vec::new();
    for (index, proxy) in proxies.iter_mut().enumerate() {
        if proxy.stall_ends[2] <= step && step.is_multiple_of(5) {
            let has_gateway = proxy.gateway_outage_end <= step;
            let heartbeat = (proxy.election).create_heartbeat(read_clock(index), has_gateway);
            proxy.uplink.push_back(heartbeat);
        }
        if proxy.stall_ends[0] <= step {
            published.extend(proxy.uplink.drain(..));
        }
    }
    for (index, proxy) in proxies.iter_mut().enumerate() {
        proxy.downlink.extend(&published);
        // One message at a time, so that each state in between is checked.
        if proxy.stall_ends[1].max(proxy.stall_ends[2]) <= step
            && let Some(heartbeat) = proxy.downlink.pop_front()
        {
            proxy
                .election
                .handle_heartbeat(read_clock(index), heartbeat);
        }
    }
    let is_active = |&index: &usize| {
        proxies[index]
            .election
            .get_active_deadline(read_clock(index))
            .is_some()
    };
    (0..proxies.len()).filter(is_active).collect()
}

proptest! {
    #[test]
    fn at_most_one_proxy_is_active_and_one_is_after_the_faults(
        faults in prop::collection::vec((0..1500_u64, 0..3_usize, 0..5_usize, 1..300_u64), 0..25),
    ) {
        let mut proxies = [5, 3, 9].map(Proxy::new);
        for step in 0..3000 {
            for &(start, index, kind, duration) in faults.iter().filter(|fault| fault.0 == step) {
                match proxies[index].stall_ends.get_mut(kind) {
                    Some(end) => *end = start + duration,
                    None if kind == 4 => proxies[index].gateway_outage_end = start + duration,
                    None => proxies[index] = Proxy::new((duration * 10_000 + start) * 3 + index as u64),
                }
            }
            let active_count = run_step(&mut proxies, step).len();
            prop_assert!(active_count <= 1 && (step < 2700 || active_count == 1), "step {step}");
        }
    }
}

#[test]
fn standby_takes_over_within_700_ms_and_stays_active_when_the_first_resumes() {
    let mut proxies = [1, 2].map(Proxy::new);
    for step in 0..1200 {
        if step == 300 {
            proxies[0].stall_ends[2] = 700;
        }
        let active = run_step(&mut proxies, step);
        match step {
            200..300 => assert_eq!(active, [0]),
            370.. => assert_eq!(active, [1], "step {step}"),
            _ => {}
        }
    }
}

#[test]
fn proxy_without_gateways_yields_only_to_one_that_has_them() {
    let mut proxies = [1, 2].map(Proxy::new);
    for step in 0..1500 {
        match step {
            300 => proxies[0].gateway_outage_end = 900,
            600 => proxies[1].gateway_outage_end = 1200,
            _ => {}
        }
        let active = run_step(&mut proxies, step);
        match step {
            200..300 | 980.. => assert_eq!(active, [0], "step {step}"),
            370..900 => assert_eq!(active, [1], "step {step}"),
            _ => {}
        }
    }
}
