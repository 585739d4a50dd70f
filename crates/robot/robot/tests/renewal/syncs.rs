//! What scheduled and extra syncs cost, in datagrams.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::DatagramType;
use qlease_core::session::{
    SessionReply, SessionRequest, decode_unverified_reply, decode_unverified_request,
};
use qlease_robot::{PeerHandle, Proximity};

use crate::fleet::{Datagram, Fleet, get_robot_address};

/// Returns whether `datagram` is a sync, a delivery, or what a robot sends instead of a sync.
fn is_counted(datagram: &Datagram) -> bool {
    match DatagramType::read(&datagram.payload) {
        Some(DatagramType::SessionRequest) => matches!(
            decode_unverified_request(&datagram.payload),
            Ok((_, SessionRequest::Sync(_)))
        ),
        Some(DatagramType::SessionReply) => matches!(
            decode_unverified_reply(&datagram.payload),
            Ok(SessionReply::Delivery(_))
        ),
        other => matches!(other, Some(DatagramType::Request | DatagramType::Hello)),
    }
}

/// Runs `fleet`, and counts the datagrams that robots send and receive.
fn count_datagrams(fleet: &mut Fleet, duration_ms: u64) -> [usize; 2] {
    let mut counts = [0; 2];
    fleet.run_steps(duration_ms, |fleet| {
        for datagram in fleet
            .in_flight
            .iter()
            .filter(|datagram| is_counted(datagram))
        {
            counts[usize::from(datagram.source.ip().is_loopback())] += 1;
        }
    });
    counts
}

fn open_mutual_contact(
    fleet: &mut Fleet,
    peer: usize,
    proximity: Proximity,
) -> [(usize, PeerHandle); 2] {
    [(0, peer), (peer, 0)].map(|(observer, target)| {
        let robot_id = fleet.site.create_robot_config(target as u32).robot_id;
        (
            observer,
            fleet.robots[observer]
                .open_contact(fleet.now, &robot_id, proximity)
                .unwrap(),
        )
    })
}

fn assert_trust(fleet: &Fleet, contacts: &[(usize, PeerHandle)]) {
    for &(observer, handle) in contacts {
        assert!(
            fleet.is_trusted(observer, handle),
            "robot {observer} at {:?}",
            fleet.now
        );
    }
}

fn end_contacts(fleet: &mut Fleet, contacts: &[(usize, PeerHandle)]) {
    for &(observer, handle) in contacts {
        fleet.robots[observer].end_contact(handle);
    }
}

/// Boots `robot_count` robots, of which robot 0 has met every other. Their proofs have expired.
fn boot_acquainted_robots(robot_count: usize) -> Fleet {
    let mut fleet = Fleet::boot(robot_count as u32);
    let peers = 1..robot_count;
    let contacts = Vec::from_iter(
        peers.flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
    );
    fleet.run_for(8000);
    assert_trust(&fleet, &contacts);
    end_contacts(&mut fleet, &contacts);
    fleet.run_for(6000);
    fleet
}

#[test]
fn lease_proofs_and_reports_take_one_sync_and_one_reply_a_second() {
    let mut fleet = boot_acquainted_robots(11);
    let contacts = Vec::from_iter(
        (1..11).flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
    );
    fleet.run_for(2000);
    let [sent_count, received_count] = count_datagrams(&mut fleet, 16_000);
    assert_trust(&fleet, &contacts);
    assert_eq!(received_count, 11 * 16);
    // The other gateway gets an empty sync after at most 8 s.
    assert!(sent_count <= 11 * (16 + 2), "sent_count is {sent_count}");
}

#[test]
fn proofs_for_the_most_contacts_span_several_datagrams() {
    let mut fleet = boot_acquainted_robots(257);
    let contacts = Vec::from_iter(
        (1..257).flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
    );
    fleet.run_for(1000);
    fleet.site.change_grants(fleet.now, [], [260]);
    fleet.run_steps(6000, |fleet| {
        assert_trust(fleet, &contacts);
        assert!(
            fleet
                .in_flight
                .iter()
                .filter(
                    |datagram| qlease_core::DatagramType::read(&datagram.payload)
                        != Some(qlease_core::DatagramType::Fragment)
                )
                .all(|datagram| datagram.payload.len() <= 1200)
        );
    });
}

#[test]
fn announced_contact_needs_no_extra_sync_and_a_late_one_at_most_one_exchange() {
    let mut fleet = boot_acquainted_robots(2);
    let mut run_contact = |notice_ms: u64| {
        let contacts = open_mutual_contact(&mut fleet, 1, Proximity::Approaching);
        let [_, early_count] = count_datagrams(&mut fleet, notice_ms);
        open_mutual_contact(&mut fleet, 1, Proximity::Near);
        let [_, near_count] = count_datagrams(&mut fleet, 10);
        assert_trust(&fleet, &contacts);
        end_contacts(&mut fleet, &contacts);
        let [_, late_count] = count_datagrams(&mut fleet, 8000 - notice_ms - 10);
        // Shifts the next contact against the robots' phases.
        fleet.run_for(370);
        early_count + near_count + late_count - 2 * 8
    };
    // The first approach shows how long the notice is.
    assert!(run_contact(2400) <= 2);
    for notice_ms in [2400, 2400, 2400, 600, 0, 0] {
        let extra_count = run_contact(notice_ms);
        let extra_count_max = if notice_ms == 2400 { 0 } else { 2 };
        assert!(
            extra_count <= extra_count_max,
            "{extra_count} pushes with notice_ms {notice_ms}"
        );
    }
}

#[test]
fn robots_send_no_more_while_the_gateways_are_silent() {
    let mut fleet = boot_acquainted_robots(4);
    let contacts = Vec::from_iter(
        (1..4).flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
    );
    fleet.run_for(2000);
    let [answered_count, _] = count_datagrams(&mut fleet, 20_000);
    fleet.filter = Box::new(|_| false);
    // The first unanswered sync is retried for 1.1 s.
    let [first_count, _] = count_datagrams(&mut fleet, 2200);
    assert!(first_count <= 4 * 25, "first_count is {first_count}");
    let [silent_count, _] = count_datagrams(&mut fleet, 20_000);
    assert!(
        silent_count <= answered_count,
        "{silent_count} against {answered_count}"
    );
    fleet.filter = Box::new(|_| true);
    fleet.run_for(1200);
    assert_trust(&fleet, &contacts);
}

#[test]
fn gateways_that_return_end_the_silence_of_all_robots_within_300_ms() {
    for (silence_ms, has_site_change) in [(3500, false), (6250, true), (7700, false)] {
        let mut fleet = Fleet::boot(24);
        fleet.run_for(5000);
        fleet.filter = Box::new(|_| false);
        if has_site_change {
            fleet.site.change_grants(fleet.now, [], [30]);
        }
        fleet.run_for(silence_ms);
        assert_eq!(fleet.count_slow_robots(), 24);
        fleet.filter = Box::new(|_| true);
        fleet.run_for(298);
        assert_eq!(fleet.count_slow_robots(), 0, "silence_ms is {silence_ms}");
    }
}

#[test]
fn step_of_the_round_trip_is_no_overload() {
    for phase_ms in (0..2000).step_by(250) {
        let mut fleet = boot_acquainted_robots(4);
        let contacts = Vec::from_iter(
            (1..4).flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
        );
        fleet.run_for(2000 + phase_ms);
        // Each direction takes 75 steps of 2 ms.
        let mut delay_queue = VecDeque::from(vec![VecDeque::new(); 74]);
        fleet.run_steps(15_000, |fleet| {
            delay_queue.push_back(std::mem::take(&mut fleet.in_flight));
            fleet.in_flight = delay_queue.pop_front().unwrap();
            assert_trust(fleet, &contacts);
        });
    }
}

#[test]
fn robot_that_hears_nothing_for_600_ms_keeps_its_lease_and_its_peers() {
    let mut fleet = boot_acquainted_robots(2);
    let contacts = open_mutual_contact(&mut fleet, 1, Proximity::Near);
    fleet.run_for(2000);
    let address = get_robot_address(0);
    for _ in 0..20 {
        fleet.filter =
            Box::new(move |datagram| ![datagram.source, datagram.destination].contains(&address));
        let gap_end = fleet.now + Duration::from_millis(600);
        fleet.run_steps(4130, |fleet| {
            if fleet.now >= gap_end {
                fleet.filter = Box::new(|_| true);
            }
            assert_trust(fleet, &contacts);
        });
    }
}

#[test]
fn robots_at_gateways_that_cannot_reach_each_other_stay_trusted() {
    let mut fleet = boot_acquainted_robots(9);
    fleet.site.is_partitioned = true;
    let contacts = Vec::from_iter(
        (1..9).flat_map(|peer| open_mutual_contact(&mut fleet, peer, Proximity::Near)),
    );
    fleet.run_for(300);
    fleet.run_steps(20_000, |fleet| assert_trust(fleet, &contacts));
}
