//! Key proofs, grants, notices and chain values that pass through gateways.

use std::cell::RefCell;
use std::rc::Rc;

use qlease_core::session::{
    DeliveryItem, SessionReply, SessionRequest, decode_unverified_reply, decode_unverified_request,
};
use qlease_robot::peer::KEY_PROOF_LIFETIME;

use crate::fleet::{Datagram, Fleet, get_robot_address};
use crate::site::get_gateway_address;

fn is_forwarded(datagram: &Datagram) -> bool {
    let is_from_peer = |item: &DeliveryItem| {
        matches!(item, DeliveryItem::Proof(_) | DeliveryItem::Exchange { .. })
    };
    matches!(decode_unverified_reply(&datagram.payload), Ok(SessionReply::Delivery(delivery)) if delivery.items.iter().any(is_from_peer))
}

/// Boots robots without pair keys.
fn boot_robots(robot_count: u32) -> Fleet {
    let mut fleet = Fleet::boot(robot_count);
    fleet.run_for(1000);
    fleet
}

#[test]
fn robots_exchange_keys_and_stay_trusted_through_gateway_restarts() {
    let mut fleet = boot_robots(3);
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
fn robots_stay_trusted_while_either_gateway_withholds() {
    for gateway in [0, 1] {
        let mut fleet = boot_robots(2);
        fleet.filter = Box::new(move |datagram| {
            datagram.source != get_gateway_address(gateway) || !is_forwarded(datagram)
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
    let mut fleet = boot_robots(2);
    let recorded = Rc::new(RefCell::new(Vec::new()));
    let recorder = Rc::clone(&recorded);
    fleet.filter = Box::new(move |datagram| {
        recorder
            .borrow_mut()
            .extend(is_forwarded(datagram).then(|| datagram.clone()));
        true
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
fn gateways_forward_nothing_to_or_from_a_revoked_robot() {
    let mut fleet = boot_robots(2);
    fleet.site.change_grants(fleet.now, [], [1]);
    fleet.run_for(100);
    fleet.begin_contact(0, 1);
    fleet.begin_contact(1, 0);
    fleet.run_steps(2000, |fleet| {
        assert!(!fleet.in_flight.iter().any(is_forwarded))
    });
}

#[test]
fn gateways_forward_nothing_from_a_revoked_robot_that_misses_its_notice() {
    let mut fleet = boot_robots(2);
    fleet.filter = Box::new(|datagram| datagram.destination != get_robot_address(1));
    fleet.site.change_grants(fleet.now, [], [1]);
    fleet.run_for(100);
    fleet.begin_contact(1, 0);
    let mut sent_item_count = 0;
    fleet.run_steps(2000, |fleet| {
        for datagram in &fleet.in_flight {
            assert!(!is_forwarded(datagram));
            if let Ok((_, SessionRequest::Sync(sync))) =
                decode_unverified_request(&datagram.payload)
            {
                sent_item_count +=
                    sync.items.len() + sync.proofs.map_or(0, |tagged| tagged.set.proofs.len());
            }
        }
    });
    assert!(sent_item_count > 0);
}

#[test]
fn replaced_grant_of_a_contact_is_installed_with_the_certificate() {
    let mut fleet = Fleet::boot(2);
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(1000);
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
fn revoked_robot_is_distrusted_and_slows_within_100_ms() {
    let mut fleet = boot_robots(3);
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(3000);
    assert!(fleet.is_trusted(0, handle));
    // Robot 2 has no contact.
    fleet.site.change_grants(fleet.now, [], [1, 2]);
    fleet.run_for(100);
    fleet.run_steps(5000, |fleet| {
        assert!(!fleet.is_trusted(0, handle));
        assert_eq!(fleet.count_slow_robots(), 2);
    });
    fleet.site.change_grants(fleet.now, [1, 2], []);
    fleet.run_for(2500);
    assert!(fleet.is_trusted(0, handle));
    assert_eq!(fleet.count_slow_robots(), 0);
}

#[test]
fn chain_values_in_deliveries_keep_a_lease_fresh_between_renewals() {
    let mut fleet = boot_robots(6);
    for target in 1..6 {
        fleet.begin_contact(0, target);
        fleet.run_for(350);
    }
    fleet.run_for(2000);
    fleet.run_steps(20_000, |fleet| {
        let gap_end = fleet.now + std::time::Duration::from_millis(1200);
        assert!(fleet.robots[0].get_motion_mode(gap_end).is_normal());
    });
}

#[test]
fn robot_with_a_lease_of_the_closed_epoch_gets_a_new_contacts_grant() {
    let mut fleet = Fleet::boot(2);
    fleet.run_for(1000);
    let held_version = fleet.robots[0].get_site_version();
    fleet.site.change_grants(fleet.now, [9], []);
    fleet.run_for(30);
    fleet.site.advance_epoch(fleet.now);
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(150);
    assert_eq!(fleet.robots[0].get_site_version(), held_version);
    assert!(fleet.is_trusted(0, handle));
}

#[test]
fn restarted_robot_gets_whole_stamps_and_stays_trusted() {
    let mut fleet = boot_robots(2);
    let handle = fleet.begin_contact(1, 0);
    fleet.run_for(5000);
    // Only the peer's contact makes robot 0 send proofs, so it must learn of that from a refresh.
    let pair_key = fleet.robots[0].export_pair_keys().next().unwrap();
    fleet.robots[0] = fleet.create_robot(0);
    fleet.robots[0].import_pair_key(&pair_key);
    fleet.run_steps(10_000, |fleet| assert!(fleet.is_trusted(1, handle)));
}
