//! A robot keeps or regains its lease despite loss, outages and one faulty gateway.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qlease_core::radio::{
    Cookie, CookieReply, DATAGRAM_SIZE_MAX, GatewayMessage, Refusal, RefusalReason, Selection,
};
use qlease_core::{Epoch, codec};
use qlease_robot::{ConservativeReason, Event, Renewal};

use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::{get_gateway_address, get_true_time};

fn compute_latency_ms(renewal: &Renewal) -> u128 {
    let start = renewal
        .issue_time
        .min(get_true_time(renewal.scheduled_at.unwrap()));
    get_true_time(renewal.verified_at)
        .saturating_duration_since(start)
        .as_millis()
}

#[test]
fn renewal_takes_one_request_and_with_chains_no_fragment() {
    for (chain_length, expected_fragment_count) in [(0, 40), (CHAIN_LENGTH, 0)] {
        let (mut harness, _) = Harness::start(chain_length);
        let trace = harness.run_for(10_000);
        assert_eq!(trace.get_selections(), [Selection::All; 5]);
        assert_eq!(
            (trace.fragment_count, trace.conservative_ms),
            (expected_fragment_count, 0)
        );

        let lease = harness.robot.export_lease().unwrap();
        let verified = lease
            .verify(&harness.site.cluster.bundle, harness.read_clocks())
            .unwrap();
        assert_eq!(verified.valid_until, trace.renewals[4].valid_until);
    }
}

#[test]
fn renewals_continue_across_chains_and_versions() {
    let (mut harness, _) = Harness::start(100);
    for index in 1..6 {
        harness
            .site
            .change_grants(harness.now, [index + 10], [index]);
        let trace = harness.run_for(3100);
        assert_eq!((trace.conservative_ms, trace.errors), (0, vec![]));
        assert_eq!(
            harness.robot.get_site_version(),
            Some(harness.site.get_header().version)
        );
    }
}

#[test]
fn only_the_lost_datagram_is_retransmitted() {
    for chain_length in [0, CHAIN_LENGTH] {
        let (mut harness, _) = Harness::start(chain_length);
        // Datagram 8 or 9 is the summary, depending on the size of the robot's proof.
        for (step, lost_index) in (0..).zip((0..9).chain([8, 8, 8])) {
            harness.site.change_grants(harness.now, [20 + step], []);
            let messages = Rc::new(RefCell::new(Vec::new()));
            let sent_messages = messages.clone();
            harness.intercept_replies(move |_, message| {
                sent_messages.borrow_mut().push(message.clone());
                (sent_messages.borrow().len() != lost_index as usize + 1).then_some(0)
            });
            let trace = harness.run_renewal();
            assert_eq!(trace.requests.len(), 2);
            let messages = messages.take();
            let is_summary = |message: &_| matches!(message, GatewayMessage::Summary(_));
            let first_count = messages.iter().position(is_summary).unwrap();
            assert_eq!(
                trace.fragment_count,
                first_count + usize::from((lost_index as usize) < first_count)
            );
            assert!(compute_latency_ms(&trace.renewals[0]) <= 50);
        }
    }
}

#[test]
fn path_that_drops_large_fragments_costs_a_round_trip_in_few_downloads() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|_, message| {
        (codec::encode(message).len() <= DATAGRAM_SIZE_MAX).then_some(0)
    });
    let traces = Vec::from_iter((0..40).map(|_| harness.run_renewal()));
    for trace in &traces {
        assert_eq!(trace.conservative_ms, 0);
        assert!(compute_latency_ms(&trace.renewals[0]) <= 50);
    }
    let probe_indexes = (0..40).filter(|&index| traces[index].requests.len() > 1);
    assert_eq!(Vec::from_iter(probe_indexes), [0, 1, 3, 7, 15, 31]);

    harness.intercept_replies(|_, _| Some(0));
    harness.run_for(64_000);
    assert_eq!(harness.run_renewal().fragment_count, 8);
}

#[test]
fn download_survives_a_path_that_stops_passing_large_fragments() {
    let mut harness = Harness::new(0, |config| config.gateways.truncate(1));
    harness.run_for(3000);
    harness.run_renewal();
    let mut indexes = 0..;
    harness.intercept_replies(move |_, message| {
        (indexes.next()? < 3 || codec::encode(message).len() <= DATAGRAM_SIZE_MAX).then_some(0)
    });
    assert!(compute_latency_ms(&harness.run_renewal().renewals[0]) <= 150);
}

#[test]
fn start_waits_only_behind_a_queue_and_for_a_bounded_time() {
    for (queue_delay_ms, expected_ms) in [(0, 0..200), (40, 1500..1900)] {
        let mut harness = Harness::new(CHAIN_LENGTH, |_| {});
        harness.intercept_replies(move |_, message| {
            if let GatewayMessage::Cookie(reply) = message {
                reply.start_delay_ms = u16::MAX;
            }
            Some(queue_delay_ms)
        });
        let conservative_ms = harness.run_for(4000).conservative_ms;
        assert!(
            expected_ms.contains(&conservative_ms),
            "{conservative_ms} ms"
        );
    }
}

#[test]
fn reordered_fragments_need_no_retransmission() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|_, message| match message {
        GatewayMessage::Fragment(fragment) => Some(u64::from(fragment.count - fragment.index) * 3),
        _ => Some(0),
    });
    let trace = harness.run_renewal();
    assert_eq!((trace.requests.len(), trace.renewals.len()), (1, 1));
}

#[test]
fn silence_yields_only_requests_without_fragments_at_a_bounded_rate() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|_, _| None);
    let trace = harness.run_for(11_700);
    assert_eq!(trace.fragment_count, 8);
    assert!(
        trace.requests.len() < 30,
        "{} requests in 10 s",
        trace.requests.len()
    );
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::GatewayUnreachable)
    );

    harness.intercept_replies(|_, _| Some(0));
    // The next scheduled sync ends the silence.
    assert!(harness.run_for(2000).conservative_ms < 1050);
}

#[test]
fn congested_radio_causes_no_second_download() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|_, _| Some(240));
    for _ in 0..5 {
        let trace = harness.run_renewal();
        assert_eq!((trace.fragment_count, trace.renewals.len()), (8, 1));
    }
}

#[test]
fn stall_of_1500_ms_never_slows_a_robot() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    for phase_ms in (0..2000).step_by(130) {
        let mut conservative_ms =
            harness.run_renewal().conservative_ms + harness.run_for(phase_ms).conservative_ms;
        for is_stalled in [true, false] {
            harness.site.is_stalled = is_stalled;
            conservative_ms += harness.run_for(1500).conservative_ms;
        }
        assert_eq!(conservative_ms, 0, "phase {phase_ms} ms");
    }
}

#[test]
fn robot_recovers_from_a_long_stall_on_its_old_phase() {
    // If the stall outlasts the chains, the download of new signatures is spread over 650 ms.
    check_stall_recovery(2 * CHAIN_LENGTH, 350);
    check_stall_recovery(CHAIN_LENGTH, 350 + 650);
}

fn check_stall_recovery(chain_length: u16, conservative_ms_max: u64) {
    let (mut harness, _) = Harness::start(chain_length);
    let phase = harness.robot.get_next_renewal_time().0 % 2_000_000;
    harness.site.is_stalled = true;
    let trace = harness.run_for(40_000);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::NoQuorum)
    );
    let is_missed = |event: &&Event| matches!(event, Event::RenewalMissed { .. });
    assert!(trace.other_events.iter().filter(is_missed).count() >= 18);

    harness.site.is_stalled = false;
    assert!(harness.run_for(4000).conservative_ms < conservative_ms_max);
    assert_eq!(harness.robot.get_next_renewal_time().0 % 2_000_000, phase);
}

fn replace_with_refusal(message: &mut GatewayMessage, reason: RefusalReason) -> Option<u64> {
    *message = GatewayMessage::Refusal(Refusal {
        request_id: message.get_request_id(),
        reason,
    });
    Some(0)
}

type Fault = fn(&mut GatewayMessage) -> Option<u64>;

const GATEWAY_FAULTS: [(&str, Fault); 9] = [
    ("silence", |_| None),
    ("no grant", |message| {
        replace_with_refusal(message, RefusalReason::NoGrant)
    }),
    ("pending", |message| {
        replace_with_refusal(message, RefusalReason::Pending)
    }),
    ("newer epoch", |message| {
        replace_with_refusal(message, RefusalReason::NewerEpoch)
    }),
    ("summaries only", |message| {
        matches!(message, GatewayMessage::Summary(_)).then_some(0)
    }),
    ("fragments only", |message| {
        matches!(message, GatewayMessage::Fragment(_)).then_some(0)
    }),
    ("cookie rejection", |message| {
        let request_id = message.get_request_id();
        *message = GatewayMessage::Cookie(CookieReply {
            request_id,
            cookie: Cookie([1; 8]),
            is_request_served: false,
            start_delay_ms: 0,
        });
        Some(0)
    }),
    ("slow fragments", |message| match message {
        GatewayMessage::Fragment(fragment) => Some(u64::from(fragment.index) * 60),
        _ => Some(0),
    }),
    ("corruption", |message| {
        if let GatewayMessage::Fragment(fragment) = message {
            fragment.payload[100] ^= 1;
        }
        Some(0)
    }),
];

#[test]
fn one_faulty_gateway_never_slows_a_robot() {
    for (name, fault) in GATEWAY_FAULTS {
        let (mut harness, primary_index) = Harness::start(0);
        harness.intercept_replies(move |index, message| {
            if index == primary_index {
                fault(message)
            } else {
                Some(0)
            }
        });
        let trace = harness.run_for(8000);
        let latencies: Vec<_> = trace.renewals.iter().map(compute_latency_ms).collect();
        assert!(
            matches!(latencies[..], [..200, ..40, ..40, ..40]),
            "{name}: {latencies:?} ms"
        );
        assert_eq!(trace.conservative_ms, 0, "{name}");
    }
}

#[test]
fn robot_leaves_a_gateway_that_serves_stale_leases() {
    let (mut harness, primary_index) = Harness::start(CHAIN_LENGTH);
    harness.site.feed_delays[primary_index] = Duration::from_millis(200);
    assert!(compute_latency_ms(&harness.run_renewal().renewals[0]) >= 200);
    let trace = harness.run_for(6000);
    assert!(trace.renewals.len() >= 3);
    assert!(
        trace
            .renewals
            .iter()
            .all(|renewal| renewal.gateway != get_gateway_address(primary_index))
    );
}

#[test]
fn revoked_robot_slows_down_until_it_is_reinstated() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    harness.site.change_grants(harness.now, [], [0]);
    assert_eq!(harness.run_for(10_000).renewals, []);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::NoGrant)
    );

    harness.site.change_grants(harness.now, [0], []);
    assert!(harness.run_for(3000).conservative_ms < 1600);
}

#[test]
fn reinstated_robot_is_not_held_by_a_gateway_that_is_never_ready() {
    for faulty_index in 0..2 {
        let (mut harness, _) = Harness::start(CHAIN_LENGTH);
        harness.site.change_grants(harness.now, [], [0]);
        harness.run_for(5000);
        harness.intercept_replies(move |index, message| {
            if index == faulty_index {
                *message = GatewayMessage::Refusal(Refusal {
                    request_id: message.get_request_id(),
                    reason: RefusalReason::NotReady,
                });
            }
            Some(0)
        });
        harness.run_for(5000);
        harness.site.change_grants(harness.now, [0], []);
        let conservative_ms = harness.run_for(3000).conservative_ms;
        assert!(
            conservative_ms < 1600,
            "gateway {faulty_index}: {conservative_ms} ms"
        );
    }
}

#[test]
fn reinstated_robot_finds_the_gateway_that_denied_it_while_the_other_is_dead() {
    for dead_index in [0, 1] {
        for phase_ms in (0..4000).step_by(500) {
            let (mut harness, _) = Harness::start(CHAIN_LENGTH);
            harness.site.change_grants(harness.now, [], [0]);
            harness.intercept_replies(move |index, _| (index != dead_index).then_some(0));
            harness.run_for(6000 + phase_ms);
            harness.site.change_grants(harness.now, [0], []);
            let conservative_ms = harness.run_for(5000).conservative_ms;
            assert!(
                conservative_ms < 2100,
                "{conservative_ms} ms with dead_index {dead_index}"
            );
        }
    }
}

#[test]
fn robot_follows_three_missed_epochs() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    (0..3).for_each(|_| harness.site.advance_epoch(harness.now));
    let trace = harness.run_renewal();
    assert_eq!(
        (trace.conservative_ms, trace.renewals[0].epoch),
        (0, Epoch(3))
    );
    assert_eq!(trace.other_events.len(), 3);
    assert_eq!(
        trace.other_events[2],
        Event::EpochChanged(harness.site.cluster.bundle.into())
    );
}

#[test]
fn gateway_that_denies_and_then_defers_a_lease_is_asked_again_while_the_other_withholds() {
    let (mut harness, primary) = Harness::start(0);
    let (mut reasons, mut refusal) = (vec![RefusalReason::Pending, RefusalReason::NoGrant], None);
    harness.intercept_replies(move |gateway, message| {
        let request_id = message.get_request_id();
        if gateway == primary {
            return matches!(message, GatewayMessage::Summary(_)).then_some(0);
        }
        if refusal.is_some_and(|refusal: Refusal| refusal.request_id == request_id) {
            return None;
        }
        if let Some(reason) = reasons.pop() {
            *message = GatewayMessage::Refusal(*refusal.insert(Refusal { request_id, reason }));
        }
        Some(0)
    });
    harness.run_for(8000);
    assert_eq!(harness.get_conservative_reason(), None);
}
