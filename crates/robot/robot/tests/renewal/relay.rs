//! Key proofs and grants that pass through gateways.

use std::cell::RefCell;
use std::rc::Rc;

use qlease_core::session::{SessionReply, decode_unverified_reply};
use qlease_robot::peer::{KEY_PROOF_LIFETIME, is_peer_datagram};

use crate::fleet::{Datagram, Fleet, get_robot_address};
use crate::site::get_gateway_address;

fn is_relayed(datagram: &Datagram) -> bool {
    matches!(
        decode_unverified_reply(&datagram.payload),
        Ok(SessionReply::Relay(..))
    )
}

/// Boots robots without pair keys that cannot reach each other directly.
fn boot_isolated_robots(robot_count: u32) -> Fleet {
    let mut fleet = Fleet::boot(robot_count);
    fleet.filter = Box::new(|datagram| !is_peer_datagram(&datagram.payload));
    fleet.run_for(1000);
    fleet
}

/// Keeps robot 1 from renewing, so that it cannot prove a changed grant itself.
fn disconnect_holder_from_gateways(fleet: &mut Fleet) {
    let wait = fleet.robots[1]
        .get_next_renewal_time()
        .saturating_duration_since(fleet.now);
    fleet.run_for(wait.as_millis() as u64 + 20);
    fleet.filter = Box::new(|datagram| {
        datagram.source != get_robot_address(1) || is_peer_datagram(&datagram.payload)
    });
}

#[test]
fn isolated_robots_exchange_keys_and_stay_trusted_through_gateway_restarts() {
    let mut fleet = boot_isolated_robots(3);
    // The contact of robot 2 is one-sided.
    let contacts = [(0, 1), (1, 0), (2, 0)]
        .map(|(observer, target)| (observer, fleet.begin_contact(observer, target)));
    fleet.run_for(1000);
    for gateway in [0, 1, 0] {
        fleet.site.restart_gateway(fleet.now, gateway);
        fleet.run_steps(10_000, |fleet| {
            assert!(
                contacts
                    .iter()
                    .all(|&(observer, handle)| fleet.is_trusted(observer, handle))
            );
        });
    }
}

#[test]
fn isolated_robots_stay_trusted_while_either_gateway_withholds() {
    for gateway in [0, 1] {
        let mut fleet = boot_isolated_robots(2);
        fleet.filter = Box::new(move |datagram| {
            let is_withheld =
                datagram.source == get_gateway_address(gateway) && is_relayed(datagram);
            !is_withheld && !is_peer_datagram(&datagram.payload)
        });
        let handles = [fleet.begin_contact(0, 1), fleet.begin_contact(1, 0)];
        fleet.run_for(2000);
        fleet.run_steps(30_000, |fleet| {
            assert!(fleet.is_trusted(0, handles[0]) && fleet.is_trusted(1, handles[1]));
        });
    }
}

#[test]
fn r9_gateway_that_replays_answers_does_not_keep_an_absent_robot_trusted() {
    let mut fleet = boot_isolated_robots(2);
    let recorded = Rc::new(RefCell::new(Vec::new()));
    let recorder = Rc::clone(&recorded);
    fleet.filter = Box::new(move |datagram| {
        recorder
            .borrow_mut()
            .extend(is_relayed(datagram).then(|| datagram.clone()));
        !is_peer_datagram(&datagram.payload)
    });
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(5000);
    assert!(fleet.is_trusted(0, handle));
    fleet.robots.pop();
    let replays = recorded.take();
    let replay = |fleet: &mut Fleet| fleet.in_flight.extend(replays.iter().cloned());
    fleet.run_steps(KEY_PROOF_LIFETIME.as_millis() as u64, replay);
    fleet.run_steps(1000, |fleet| {
        replay(fleet);
        assert!(!fleet.is_trusted(0, handle));
    });
}

#[test]
fn gateways_relay_nothing_to_or_from_a_revoked_robot() {
    let mut fleet = boot_isolated_robots(2);
    fleet.site.change_grants(fleet.now, [], [1]);
    fleet.run_for(100);
    fleet.begin_contact(0, 1);
    fleet.begin_contact(1, 0);
    fleet.run_steps(2000, |fleet| {
        assert!(!fleet.in_flight.iter().any(is_relayed))
    });
}

#[test]
fn replaced_grant_of_a_contact_is_installed_with_the_certificate() {
    let mut fleet = Fleet::boot(2);
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(1000);
    disconnect_holder_from_gateways(&mut fleet);
    fleet.site.change_grants(fleet.now, [1], [1]);
    fleet.run_steps(2500, |fleet| assert!(fleet.is_trusted(0, handle)));
    assert_eq!(
        fleet.robots[0].get_site_version(),
        Some(fleet.site.get_header().version)
    );
}

#[test]
fn grant_of_a_new_contact_comes_from_whichever_gateway_answers() {
    for gateway in [0, 1] {
        let mut fleet = Fleet::boot(2);
        fleet.run_for(1000);
        disconnect_holder_from_gateways(&mut fleet);
        fleet.site.change_grants(fleet.now, [1], [1]);
        fleet.run_for(2100);
        let handle = fleet.begin_contact(0, 1);
        fleet.run_steps(500, |fleet| {
            fleet
                .in_flight
                .retain(|datagram| datagram.source != get_gateway_address(gateway));
        });
        assert!(fleet.is_trusted(0, handle), "gateway {gateway} is silent");
    }
}

#[test]
fn peer_that_replies_from_another_ip_address_needs_no_relay() {
    let mut fleet = Fleet::boot(2);
    fleet.run_for(1000);
    fleet.filter = Box::new(|datagram| {
        if datagram.source == get_robot_address(1) && is_peer_datagram(&datagram.payload) {
            datagram.source.set_ip([192, 0, 2, 2].into());
        }
        !is_relayed(datagram)
    });
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(500);
    assert!(fleet.is_trusted(0, handle));
    // Without its pair key, the peer now replies that it cannot verify the challenge.
    fleet.robots[1] = fleet.create_robot(1);
    fleet.run_for(4000);
    assert!(fleet.is_trusted(0, handle));
}
