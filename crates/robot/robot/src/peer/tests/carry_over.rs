//! R10: when a verified grant stays valid under a later certificate.

use qlease_core::ZoneId;
use qlease_core::session::DeliveryItem;

use super::site::{Message, Site};
use crate::{DistrustReason, Event, PeerEventKind, Verdict};

#[test]
fn grant_carries_over_unrelated_changes_without_another_proof() {
    let mut site = Site::with_trusted_pair(2);
    for robot in 10..15 {
        site.revoke_robot(robot);
        site.renew_all();
        site.advance_ms(2000);
        site.assert_mutual_trust(0, 1);
    }
    assert_eq!(site.robots[0].get_peer_statistics().verified_grant_count, 1);
}

#[test]
fn revoked_peer_is_distrusted_from_the_next_renewal() {
    let mut site = Site::with_trusted_pair(2);
    for robot in [10, 1, 11] {
        site.revoke_robot(robot);
    }
    site.renew_lease(0);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    for message in site.sent.clone() {
        site.deliver_message(message);
        site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    }
    site.advance_ms(5000);
    let kinds: Vec<_> = std::iter::from_fn(|| site.robots[0].poll_event())
        .filter_map(|event| match event {
            Event::Peer(event) => Some(event.kind),
            _ => None,
        })
        .collect();
    assert_eq!(
        kinds,
        [PeerEventKind::Authenticated, PeerEventKind::GrantRemoved]
    );
}

#[test]
fn revocation_applies_to_cached_peers_that_are_not_contacts() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.revoke_robot(1);
    site.renew_lease(0);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(200);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
}

#[test]
fn proof_from_before_a_revocation_is_rejected_at_first_contact() {
    let mut site = Site::with_trusted_pair(3);
    let item = DeliveryItem::Grant(site.create_membership(2));
    site.revoke_robot(2);
    site.renew_lease(0);
    site.begin_mutual_contact(0, 2);
    site.deliver_message(Message {
        sender: 2,
        receiver: 0,
        gateway: 0,
        item,
    });
    site.advance_ms(200);
    site.assert_distrust(0, 2, DistrustReason::NoKeyProof);
    assert_eq!(site.robots[0].get_peer_statistics().verified_grant_count, 1);
}

#[test]
fn header_gap_discards_cached_grants() {
    let mut site = Site::with_trusted_pair(3);
    site.begin_mutual_contact(0, 2);
    site.advance_ms(100);
    site.revoke_robot(1);
    site.revoke_robot(10);
    site.renew_lease(2);
    site.inject_lease(0, 2, site.create_membership(0));
    site.assert_distrust(0, 2, DistrustReason::NoGrant);
    site.advance_ms(100);
    site.assert_distrust(0, 1, DistrustReason::NoGrant);
    site.assert_trust(0, 2);
}

#[test]
fn peer_that_lost_a_zone_regains_the_others_with_its_new_grant() {
    let mut site = Site::with_trusted_pair(2);
    site.change_grant(1, |grant| grant.zones.remove(ZoneId(1)));
    site.renew_lease(0);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    site.advance_ms(20);
    site.assert_trust(0, 1);
    assert_eq!(
        site.check_zone(0, 1, ZoneId(1)),
        Verdict::Untrusted(DistrustReason::ZoneNotAdmitted)
    );
}

#[test]
fn admission_takes_effect_once_both_robots_have_renewed() {
    for renewal_order in [[0, 1], [1, 0]] {
        let mut site = Site::with_trusted_pair(2);
        site.change_grant(1, |grant| grant.zones.insert(ZoneId(9)));
        for robot in renewal_order {
            assert!(!site.check_zone(0, 1, ZoneId(9)).is_trusted());
            site.renew_lease(robot);
            site.assert_trust(0, 1);
            site.advance_ms(150);
        }
        assert!(site.check_zone(0, 1, ZoneId(9)).is_trusted());
    }
}

#[test]
fn admission_takes_effect_whatever_the_distance_of_the_version_bytes() {
    for label_change_count in [238, 239, 245, 254, 256, 500] {
        for renewal_order in [[0, 1], [1, 0]] {
            let mut site = Site::with_trusted_pair(2);
            site.change_grant(1, |grant| {
                grant.version += label_change_count;
                grant.zones.insert(ZoneId(9));
            });
            for robot in renewal_order {
                site.renew_lease(robot);
                site.advance_ms(150);
            }
            let verdict = site.check_zone(0, 1, ZoneId(9));
            assert!(verdict.is_trusted(), "{label_change_count}: {verdict:?}");
        }
    }
}

#[test]
fn grant_under_a_later_version_is_requested_again_after_a_renewal() {
    let mut site = Site::new(2);
    site.revoke_robot(10);
    site.renew_lease(1);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(50);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    site.renew_lease(0);
    site.advance_ms(50);
    site.assert_mutual_trust(0, 1);
}

#[test]
fn grant_that_only_a_later_header_proves_is_requested_at_most_twice_a_second() {
    let mut site = Site::with_trusted_pair(2);
    site.revoke_robot(1);
    site.renew_lease(0);
    site.change_grant(1, |_| {});
    site.renew_lease(1);
    site.sent.clear();
    site.advance_ms(1900);
    let requests = site
        .sent
        .iter()
        .filter(|sent| sent.sender == 0 && sent.is_proof());
    // Two of the proofs are refreshes.
    assert!(requests.count() <= 2 + 4);
    site.renew_lease(0);
    site.advance_ms(20);
    site.assert_trust(0, 1);
}
