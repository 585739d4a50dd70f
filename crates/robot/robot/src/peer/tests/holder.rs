//! R4 and R9: trust needs an unexpired certificate, the zone, and a fresh proof of the grant's key.

use std::time::Duration;

use qlease_core::ZoneId;
use qlease_core::pose::Pose;
use qlease_core::session::{DeliveredProof, DeliveryItem, ProofKind};
use qlease_core::timing::REPLICA_CLOCK_ERROR;

use super::site::{Message, Site, ZONE, create_key, create_robot, get_id};
use crate::peer::{CONTACT_COUNT_MAX, ContactError, KEY_PROOF_LIFETIME};
use crate::{DistrustReason, PairKeyRecord, Proximity, Verdict};

#[test]
fn r9_key_proof_ends_three_seconds_after_it_was_made_despite_a_delay() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.advance_ms(3000);
    site.link_delay = Duration::from_millis(900);
    let lifetime_end = site.now.monotonic + KEY_PROOF_LIFETIME;
    site.begin_mutual_contact(0, 1);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    site.advance_ms(1);
    site.filter = Box::new(|_| false);
    site.advance_ms(2850);
    let Verdict::Trusted { valid_until } = site.check_zone(0, 1, ZONE) else {
        panic!("expected trust");
    };
    assert!(valid_until <= lifetime_end - 2 * REPLICA_CLOCK_ERROR);
    site.advance_ms(50);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn r9_proof_for_a_time_after_the_upper_bound_is_rejected() {
    let mut site = Site::new(2);
    let mut clocks = site.now;
    clocks.wall += Duration::from_millis(500);
    site.robots[1] = create_robot(1, create_key(1), clocks);
    site.renew_lease(1);
    site.begin_contact(0, 1);
    site.advance_ms(2000);
    assert!(
        site.sent
            .iter()
            .any(|sent| sent.is_proof() && sent.sender == 1)
    );
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn r9_time_that_the_clock_loses_ends_a_key_proof_earlier() {
    let mut site = Site::with_trusted_pair(2);
    site.filter = Box::new(|_| false);
    site.robots[0].handle_clock_slew(0);
    site.advance_ms(2500);
    site.renew_lease(0);
    site.assert_trust(0, 1);
    site.robots[0].handle_clock_slew(-500_000);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn r9_slewed_clock_does_not_postdate_proofs() {
    let mut site = Site::with_trusted_pair(2);
    site.robots[1].handle_clock_slew(0);
    let (now, clock) = (site.now, &mut site.robots[1].renewal.clock);
    clock.record_signed_time(now.monotonic, now.wall);
    // In 12 s of true time, a time daemon adds 1 s to the monotonic clock.
    site.robots[1].handle_clock_slew(1_000_000);
    let clock = &site.robots[1].renewal.clock;
    let bounds = clock.compute_bounds(now.monotonic + Duration::from_secs(13));
    let true_time = now.wall + Duration::from_secs(12);
    assert!((true_time - 2 * REPLICA_CLOCK_ERROR..true_time).contains(&bounds.unwrap().earliest));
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
fn replayed_and_reflected_items_prove_nothing() {
    let mut site = Site::with_trusted_pair(2);
    site.filter = Box::new(|_| false);
    site.robots.pop();
    site.advance_ms(3000);
    for (gateway, message) in [0, 1].into_iter().cycle().zip(site.sent.clone()) {
        let mut message = Message {
            receiver: 0,
            gateway,
            ..message
        };
        message.set_claimed_sender(1);
        site.deliver_message(message);
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    }
}

#[test]
fn altered_grant_is_rejected() {
    let alterations: [fn(&mut qlease_core::Grant); 2] = [
        |grant| grant.zones.insert(ZoneId(7)),
        |grant| grant.key_hash = create_key(2).get_key_hash(),
    ];
    for alter_grant in alterations {
        let mut site = Site::new(2);
        site.filter = Box::new(move |message| {
            if let DeliveryItem::Grant(membership) = &mut message.item {
                alter_grant(&mut membership.grant);
            }
            true
        });
        site.begin_contact(0, 1);
        site.advance_ms(200);
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
        assert_eq!(site.robots[0].get_peer_statistics().verified_grant_count, 0);
    }
}

#[test]
fn r9_key_of_another_robot_gives_no_trust() {
    let mut site = Site::new(3);
    site.substitute_robot(1, 2);
    site.begin_contact(0, 1);
    for _ in 0..500 {
        site.advance_ms(1);
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    }
    site.filter = Box::new(|_| true);
    site.advance_ms(1100);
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
    site.advance_ms(3000);
    site.substitute_robot(1, 2);
    site.begin_contact(0, 1);
    for _ in 0..200 {
        site.advance_ms(1);
        assert!(!site.check_zone(0, 1, ZONE).is_trusted());
    }
}

#[test]
fn r9_key_proof_of_another_key_does_not_carry_over_to_a_grant() {
    let mut site = Site::with_trusted_pair(3);
    site.end_mutual_contact(0, 1);
    let record = site.robots[0].export_pair_keys().next().unwrap();
    site.robots[0].import_pair_key(&PairKeyRecord {
        robot_id: get_id(2),
        ..record
    });
    site.substitute_robot(2, 1);
    let mut substitute = std::mem::replace(&mut site.filter, Box::new(|_| true));
    site.filter = Box::new(move |message| substitute(message) && message.is_proof());
    site.begin_contact(0, 2);
    site.advance_ms(200);
    site.assert_distrust(0, 2, DistrustReason::NoGrant);
    let item = DeliveryItem::Grant(site.create_membership(2));
    site.deliver_message(Message {
        sender: 2,
        receiver: 0,
        gateway: 0,
        item,
    });
    site.assert_distrust(0, 2, DistrustReason::NoKeyProof);
}

#[test]
fn previous_key_is_distrusted_after_rotation() {
    let mut site = Site::with_trusted_pair(2);
    site.change_grant(1, |grant| grant.key_hash = create_key(99).get_key_hash());
    site.renew_all();
    for _ in 0..4000 {
        assert!(!site.check_zone(0, 1, ZONE).is_trusted());
        site.advance_ms(1);
    }
    site.restart_robot(1, create_key(99));
    site.begin_contact(1, 0);
    site.advance_ms(300);
    site.assert_mutual_trust(0, 1);
}

#[test]
fn every_field_of_a_proof_is_authenticated() {
    let mut site = Site::with_trusted_pair(2);
    site.filter = Box::new(|_| false);
    site.advance_ms(3000);
    let mut sent = site.sent.iter().cloned();
    let original = sent
        .rfind(|message| message.is_proof() && message.sender == 1)
        .unwrap();
    for field_index in 0..6 {
        let mut message = original.clone();
        let DeliveryItem::Proof(DeliveredProof { stamp, proof, .. }) = &mut message.item else {
            unreachable!()
        };
        match field_index {
            0 => stamp.time_ms += 1,
            1 => stamp.nonce[3] ^= 1,
            2 => stamp.grant_version_byte ^= 1,
            3 => proof.kind = ProofKind::Answer,
            4 => proof.has_contact = false,
            _ => proof.tag[7] ^= 1,
        }
        site.deliver_message(message);
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    }
    site.deliver_message(original);
    site.assert_trust(0, 1);
}

#[test]
fn p6_pose_and_clock_echo_of_a_proof_are_authenticated() {
    let mut site = Site::with_trusted_pair(2);
    let pose: Pose = borsh::from_slice(&[1; 18]).unwrap();
    for step in 0..7 {
        if step == 3 {
            site.filter = Box::new(|_| false);
        }
        for robot in &mut site.robots {
            robot.set_pose(site.now.monotonic, site.now.monotonic, pose);
        }
        site.advance_ms(1000);
    }
    let is_from_peer = |message: &&Message| message.is_proof() && message.sender == 1;
    let original = site.sent.iter().rfind(is_from_peer).unwrap().clone();
    let alterations: [fn(&mut DeliveredProof); 4] = [
        |delivered| delivered.pose.as_mut().unwrap().pose = borsh::from_slice(&[2; 18]).unwrap(),
        |delivered| _ = delivered.pose.take().unwrap(),
        |delivered| delivered.proof.echo = Some(borsh::from_slice(&[0; 4]).unwrap()),
        |delivered| _ = delivered.proof.echo.take().unwrap(),
    ];
    for alter_proof in alterations {
        let mut message = original.clone();
        if let DeliveryItem::Proof(delivered) = &mut message.item {
            alter_proof(delivered);
        }
        site.deliver_message(message);
        site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
    }
    site.deliver_message(original);
    site.assert_trust(0, 1);
}

#[test]
fn r9_proof_is_rejected_when_its_16_bits_of_time_recur() {
    let mut site = Site::with_trusted_pair(2);
    let is_from_peer = |message: &&Message| message.is_proof() && message.sender == 1;
    let original = site.sent.iter().rfind(is_from_peer).unwrap().clone();
    site.now = site.now + Duration::from_millis(1 << 16);
    site.deliver_message(original);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}

#[test]
fn gateway_can_test_only_1000_tags_a_second() {
    let mut site = Site::with_trusted_pair(2);
    site.filter = Box::new(|_| false);
    site.advance_ms(3000);
    let is_from_peer = |message: &&Message| message.is_proof() && message.sender == 1;
    let original = site.sent.iter().rfind(is_from_peer).unwrap().clone();
    let mut guess = Message {
        gateway: 1,
        ..original.clone()
    };
    if let DeliveryItem::Proof(delivered) = &mut guess.item {
        (delivered.proof.kind, delivered.proof.tag) = (ProofKind::Refresh, [0; _]);
    }
    (0..1001).for_each(|_| site.deliver_message(guess.clone()));
    for (gateway, is_trusted) in [(1, false), (0, true)] {
        site.deliver_message(Message {
            gateway,
            ..original.clone()
        });
        assert_eq!(site.check_zone(0, 1, ZONE).is_trusted(), is_trusted);
    }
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
        |peer| site.robots[0].open_contact(site.now.monotonic, &get_id(peer), Proximity::Near);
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
    site.filter = Box::new(|message| !message.is_exchange());
    site.begin_contact(0, 1);
    site.advance_ms(500);
    site.assert_distrust(0, 1, DistrustReason::NoKeyProof);
}
