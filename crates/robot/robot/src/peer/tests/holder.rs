//! R4 and R9: trust needs an unexpired certificate, the zone, and a fresh proof of the grant's key.

use std::time::Duration;

use qlease_core::{ZoneId, codec};

use super::site::{Datagram, Site, ZONE, create_key, get_address, get_id};
use crate::peer::message::PeerMessage;
use crate::peer::{CONTACT_COUNT_MAX, ContactError, KEY_PROOF_LIFETIME};
use crate::{DistrustReason, PairKeyRecord, Verdict};

#[test]
fn key_proof_ends_three_seconds_after_nonce_creation_despite_late_answer() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.link_delay = Duration::from_millis(200);
    let valid_until = site.now.monotonic + KEY_PROOF_LIFETIME;
    site.begin_contact(0, 1);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    site.advance_ms(500);
    site.is_lost = Box::new(|_| true);
    site.advance_ms(2499);
    assert_eq!(
        site.check_zone(0, 1, ZONE),
        Verdict::Trusted { valid_until }
    );
    site.advance_ms(1);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn verdict_ends_with_own_certificate() {
    let mut site = Site::with_trusted_pair(2);
    site.lease_duration = Duration::from_secs(1);
    site.renew_lease(0);
    let valid_until = site.now.monotonic + site.lease_duration;
    assert_eq!(
        site.check_zone(0, 1, ZONE),
        Verdict::Trusted { valid_until }
    );
    site.advance_ms(1000);
    site.assert_distrust(0, 1, DistrustReason::NoCertificate);
    site.advance_ms(10_000);
    site.renew_lease(0);
    site.assert_trust(0, 1);
}

#[test]
fn grant_gives_no_trust_in_other_zones() {
    let site = Site::with_trusted_pair(2);
    for zone in [2, 1023, u16::MAX] {
        assert_eq!(
            site.check_zone(0, 1, ZoneId(zone)),
            Verdict::Untrusted(DistrustReason::ZoneNotAdmitted)
        );
    }
}

#[test]
fn replayed_and_reflected_datagrams_prove_nothing() {
    let mut site = Site::with_trusted_pair(2);
    site.is_lost = Box::new(|_| true);
    site.advance_ms(3000);
    for datagram in site.sent.clone() {
        site.deliver_datagram(&Datagram {
            sender: 1,
            receiver: 0,
            ..datagram
        });
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    }
}

#[test]
fn robot_does_not_answer_its_own_reflected_challenge() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.begin_contact_at(0, 1, 0);
    site.advance_ms(1000);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn grant_of_another_robot_is_rejected() {
    let mut site = Site::new(3);
    site.inject_lease(2, 0, site.create_membership(1));
    site.begin_contact_at(0, 1, 2);
    site.advance_ms(200);
    site.assert_distrust(0, 1, DistrustReason::NoGrant);
}

#[test]
fn grant_with_an_added_zone_is_rejected() {
    let mut site = Site::new(2);
    let mut membership = site.create_membership(1);
    membership.grant.zones.insert(ZoneId(7));
    site.inject_lease(1, 0, membership);
    site.begin_contact(0, 1);
    site.advance_ms(200);
    site.assert_distrust(0, 1, DistrustReason::NoGrant);
}

#[test]
fn wrong_address_gives_no_trust_until_it_is_corrected() {
    let mut site = Site::new(3);
    let handle = site.begin_contact_at(0, 1, 2);
    site.advance_ms(200);
    site.assert_distrust(0, 1, DistrustReason::IdentityMismatch);
    assert_eq!(site.begin_contact(0, 1), handle);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    site.advance_ms(200);
    site.assert_trust(0, 1);
}

#[test]
fn pair_key_is_bound_to_both_key_hashes() {
    let mut site = Site::with_trusted_pair(3);
    let stolen = site.robots[1].export_pair_keys().next().unwrap();
    site.robots[2].import_pair_key(&PairKeyRecord {
        owner_key_hash: create_key(2).get_key_hash(),
        ..stolen
    });
    site.end_mutual_contact(0, 1);
    site.begin_contact_at(0, 1, 2);
    for _ in 0..200 {
        site.advance_ms(1);
        assert!(!site.check_zone(0, 1, ZONE).is_trusted());
    }
}

#[test]
fn imported_key_under_a_wrong_id_gives_no_trust() {
    let mut site = Site::with_trusted_pair(3);
    site.end_mutual_contact(0, 1);
    let record = site.robots[0].export_pair_keys().next().unwrap();
    site.robots[0].import_pair_key(&PairKeyRecord {
        robot_id: get_id(2),
        ..record
    });
    site.begin_contact_at(0, 2, 1);
    site.advance_ms(200);
    site.assert_distrust(0, 2, DistrustReason::IdentityMismatch);
}

#[test]
fn previous_key_is_distrusted_after_rotation() {
    let mut site = Site::with_trusted_pair(2);
    site.change_grant(1, |grant| grant.key_hash = create_key(99).get_key_hash());
    site.renew_all();
    site.advance_ms(4000);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    site.restart_robot(1, create_key(99));
    site.begin_contact(1, 0);
    site.advance_ms(300);
    site.assert_mutual_trust(0, 1);
}

#[test]
fn altered_session_datagrams_are_dropped() {
    let mut site = Site::with_trusted_pair(2);
    for original in site.sent.clone() {
        let is_session = original.payload[1] < 0xa0;
        for index in 0..original.payload.len() {
            let mut datagram = original.clone();
            datagram.payload[index] ^= 1;
            assert!(
                !(site.deliver_datagram(&datagram) && is_session),
                "byte {index} is not authenticated"
            );
            datagram.payload.truncate(index);
            assert!(
                !site.deliver_datagram(&datagram),
                "{index} bytes were accepted"
            );
        }
    }
    site.advance_ms(5000);
    site.assert_mutual_trust(0, 1);
}

#[test]
fn handle_of_an_ended_contact_stays_untrusted() {
    let mut site = Site::with_trusted_pair(2);
    let handle = site.get_handle(0, 1);
    site.end_mutual_contact(0, 1);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(100);
    site.robots[0].end_contact(handle);
    site.assert_trust(0, 1);
    assert_eq!(
        site.robots[0].check_peer(site.now.monotonic, handle, ZONE),
        Verdict::Untrusted(DistrustReason::NoContact)
    );
}

#[test]
fn invalid_contacts_are_refused() {
    let mut site = Site::new(1);
    let mut begin_contact =
        |peer| site.robots[0].begin_contact(site.now.monotonic, &get_id(peer), get_address(peer));
    assert_eq!(begin_contact(0), Err(ContactError::OwnRobotId(get_id(0))));
    assert!((1..=CONTACT_COUNT_MAX).all(|peer| begin_contact(peer).is_ok()));
    assert_eq!(
        begin_contact(CONTACT_COUNT_MAX + 1),
        Err(ContactError::TooManyContacts)
    );
}

#[test]
fn pair_key_from_before_the_own_key_rotation_gives_no_trust() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    let [own_record, peer_record] =
        [0, 1].map(|index| site.robots[index].export_pair_keys().next().unwrap());
    let key_hash = create_key(99).get_key_hash();
    site.change_grant(0, |grant| grant.key_hash = key_hash);
    site.restart_robot(0, create_key(99));
    site.robots[0].import_pair_key(&own_record);

    // The impersonator has the previous pair secret, but cannot complete a key exchange.
    site.restart_robot(1, create_key(1));
    site.robots[1].import_pair_key(&PairKeyRecord {
        key_hash,
        ..peer_record
    });
    site.is_lost = Box::new(|datagram| {
        let message = codec::decode(&datagram.payload, usize::MAX);
        matches!(message, Ok(PeerMessage::ExchangeRequest(_)))
    });
    site.begin_contact(0, 1);
    site.advance_ms(500);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}
