//! One faulty gateway or peer does not affect the contacts between honest robots.

use std::sync::mpsc;

use qlease_core::session::{DeliveryItem, ExchangeMessage, ProofKind};

use super::site::{Message, Site, ZONE, create_key, create_robot, get_id};

/// Robot 2 stands for `faulty_gateway`. It has the ID of robot 1, and a key that no grant has.
fn create_site_with_impostor(faulty_gateway: usize) -> Site {
    let mut site = Site::new(3);
    site.robots[2] = create_robot(1, create_key(900), site.now);
    site.renew_lease(2);
    let traffic = &mut site.robots[2].renewal.channel.traffic;
    traffic.set_open_gateways(vec![faulty_gateway].into());
    site.filter = Box::new(move |message| {
        if message.gateway == faulty_gateway && message.receiver == 1 {
            message.receiver = 2;
        } else if message.sender == 2 {
            message.set_claimed_sender(1);
        }
        message.gateway != faulty_gateway
            || message.sender != 1
            || message.substitute_public_key(&create_key(900))
    });
    site
}

fn create_exchange(sender: usize, receiver: usize, message: &ExchangeMessage) -> Message {
    let item = DeliveryItem::Exchange {
        peer: get_id(sender),
        message: message.clone(),
    };
    Message {
        sender,
        receiver,
        gateway: 0,
        item,
    }
}

/// Counts the refreshes of `sender`, which scheduled syncs carry, and all other messages that it caused.
fn count_refreshes_and_others(site: &Site, sender: usize) -> (usize, usize) {
    let is_refresh = |sent: &&Message| matches!(&sent.item, DeliveryItem::Proof(delivered) if delivered.proof.kind == ProofKind::Refresh);
    let sent = site.sent.iter().filter(|sent| sent.sender == sender);
    let refresh_count = sent.clone().filter(is_refresh).count();
    (refresh_count, sent.count() - refresh_count)
}

#[test]
fn gateway_that_answers_with_its_own_key_blocks_no_first_contact() {
    for (faulty_gateway, is_mutual) in [(0, false), (0, true), (1, true)] {
        let mut site = create_site_with_impostor(faulty_gateway);
        site.begin_contact(2, 0);
        site.advance_ms(1000);
        site.begin_contact(0, 1);
        is_mutual.then(|| site.begin_contact(1, 0));
        site.advance_ms(400);
        for _ in 0..1000 {
            site.assert_trust(0, 1);
            site.advance_ms(10);
        }
        let key_hashes = Vec::from_iter(
            site.robots[0]
                .export_pair_keys()
                .map(|record| record.key_hash),
        );
        assert_eq!(key_hashes, [create_key(1).get_key_hash()]);
    }
}

#[test]
fn forged_exchange_messages_neither_block_nor_end_trust() {
    let forgeries = [
        ExchangeMessage::PublicKey(Box::new(create_key(900).derive_public_key())),
        ExchangeMessage::PublicKey(Box::new(create_key(1).derive_public_key())),
        ExchangeMessage::Ciphertext(Box::new([0; 768])),
        ExchangeMessage::Request,
    ];
    let mut site = Site::new(2);
    for (step, forgery) in (0..1000).zip(forgeries.iter().cycle()) {
        site.deliver_message(create_exchange(1, 0, forgery));
        site.deliver_message(create_exchange(0, 1, forgery));
        site.deliver_message(create_exchange(100 + step, 1, forgery));
        match step {
            100 => _ = site.begin_contact(0, 1),
            150.. => site.assert_trust(0, 1),
            _ => {}
        }
        site.advance_ms(10);
    }
}

#[test]
fn flood_of_exchange_requests_gets_few_replies() {
    let request = ExchangeMessage::PublicKey(Box::new(create_key(900).derive_public_key()));
    for (sender_count, expected_count) in [(1, 1), (1000, 32)] {
        let mut site = Site::new(1);
        for index in 0..1000 {
            site.deliver_message(create_exchange(1 + index % sender_count, 0, &request));
        }
        site.advance_ms(1);
        let reply_count = site.sent.iter().filter(|sent| sent.is_exchange()).count();
        assert_eq!(reply_count, expected_count);
    }
}

/// Without the peer's public key there is no ciphertext timeout, so only the rate limit applies.
#[test]
fn flood_of_requests_without_a_public_key_is_rate_limited() {
    let mut site = Site::new(1);
    // The gateway would otherwise merge the replies while the first is in transit.
    site.filter = Box::new(|_| false);
    for _ in 0..1000 {
        site.deliver_message(create_exchange(1, 0, &ExchangeMessage::Request));
    }
    site.advance_ms(1);
    let reply_count = site.sent.iter().filter(|sent| sent.is_exchange()).count();
    assert_eq!(reply_count, 10);
}

#[test]
fn peer_that_answers_with_old_proofs_is_asked_once_a_second() {
    for age_ms in [2500, 2890] {
        let mut site = Site::with_trusted_pair(2);
        let record = site.robots[1].export_pair_keys().next().unwrap();
        site.restart_robot(1, create_key(1));
        site.robots[1].import_pair_key(&record);
        // A reported gain of the clock moves the lower bound back.
        site.robots[1].handle_clock_slew(0);
        let (now, clock) = (site.now, &mut site.robots[1].renewal.clock);
        clock.record_signed_time(now.monotonic, now.wall);
        site.robots[1].handle_clock_slew(age_ms * 1000);
        site.advance_ms(6000);
        site.sent.clear();
        site.advance_ms(10_000);
        assert_eq!(count_refreshes_and_others(&site, 1), (10, 10));
    }
}

#[test]
fn revoked_peer_that_keeps_answering_is_asked_once_a_second() {
    let mut site = Site::with_trusted_pair(2);
    site.revoke_robot(1);
    site.renew_lease(0);
    site.advance_ms(4000);
    site.sent.clear();
    site.advance_ms(10_000);
    assert_eq!(count_refreshes_and_others(&site, 0), (10, 10));
}

#[test]
fn replayed_proof_invalidates_no_application_message() {
    let mut site = Site::with_trusted_pair(2);
    let (sender_handle, receiver_handle) = (site.get_handle(1, 0), site.get_handle(0, 1));
    for _ in 0..100 {
        for message in site
            .sent
            .clone()
            .into_iter()
            .filter(Message::is_proof)
            .rev()
        {
            site.deliver_message(Message {
                gateway: 1,
                ..message
            });
        }
        let authenticator =
            site.robots[1].authenticate_message(site.now.monotonic, sender_handle, b"position");
        site.advance_ms(100);
        site.robots[0]
            .verify_message(
                site.now.monotonic,
                receiver_handle,
                ZONE,
                b"position",
                authenticator.unwrap(),
            )
            .unwrap();
    }
}

#[test]
fn robot_leaves_a_gateway_that_withholds_and_returns_only_once_it_delivers() {
    check_withholding_gateway(Site::with_trusted_pair(2), 3);
    let mut one_sided = Site::new(2);
    one_sided.begin_contact(0, 1);
    one_sided.advance_ms(100);
    check_withholding_gateway(one_sided, 15);
}

/// The second gateway withholds for `return_s` at the end. A peer without a contact learns of that only
/// from retransmissions, which are 2 s apart.
fn check_withholding_gateway(mut site: Site, return_s: u64) {
    let run_and_list_gateways = |site: &mut Site, duration_s: u64| {
        for step in 0..100 * duration_s {
            if step == 100 * (duration_s - 3) {
                site.sent.clear();
            }
            site.advance_ms(10);
            site.assert_trust(0, 1);
        }
        [0, 1].map(|gateway| site.sent.iter().any(|sent| sent.gateway == gateway))
    };
    site.filter = Box::new(|message| message.gateway == 1);
    assert_eq!(run_and_list_gateways(&mut site, 15), [false, true]);
    site.sent.clear();
    site.advance_ms(120_000);
    assert!(site.sent.iter().all(|sent| sent.gateway == 1));
    // A loss causes a retransmission through the first gateway, which works again.
    site.filter = Box::new(|message| message.gateway == 0);
    run_and_list_gateways(&mut site, return_s);
    site.filter = Box::new(|_| true);
    assert_eq!(run_and_list_gateways(&mut site, 5), [true, false]);
}

#[test]
fn answers_under_a_gateways_own_key_replace_no_refresh() {
    let mut site = create_site_with_impostor(1);
    let mut redirect_message = std::mem::replace(&mut site.filter, Box::new(|_| true));
    let (sender, messages) = mpsc::channel();
    site.filter =
        Box::new(move |message| redirect_message(message) && sender.send(message.clone()).is_ok());
    site.begin_contact(2, 0);
    site.advance_ms(300);
    let exchanges = Vec::from_iter(
        messages
            .try_iter()
            .filter(|message| message.receiver == 0 && message.is_exchange()),
    );
    site.begin_mutual_contact(0, 1);
    for _ in 0..50 {
        site.advance_ms(200);
        site.deliver_message(exchanges.last().unwrap().clone());
    }
    let proofs = messages
        .try_iter()
        .filter(|message| message.receiver == 1 && message.is_proof());
    let proof_count = proofs.count();
    assert!(proof_count >= 9, "proof_count is {proof_count} in 10 s");
}

/// Gateway 1 has the peer's true public key, and drops the answers that its ciphertexts provoke.
#[test]
fn answers_to_forged_or_replayed_ciphertexts_replace_no_refresh() {
    for is_forged in [true, false] {
        let mut site = Site::with_trusted_pair(2);
        let mut exchanges = std::mem::take(&mut site.sent);
        exchanges.retain(|sent| sent.receiver == 0 && sent.is_exchange());
        if is_forged {
            exchanges[1] = create_exchange(1, 0, &ExchangeMessage::Ciphertext(Box::new([0; 768])));
        }
        site.filter = Box::new(|message| message.gateway == 0);
        for message in exchanges.into_iter().cycle().take(50) {
            let (peers, mut context) = site.robots[0].borrow_peers(site.now.monotonic);
            peers.handle_item(&mut context, 1, message.item);
            site.advance_ms(200);
        }
        let count_proofs = |gateway, kind| {
            let sent = site
                .sent
                .iter()
                .filter(|sent| (sent.sender, sent.gateway) == (0, gateway));
            sent.filter(
                |sent| matches!(sent.item, DeliveryItem::Proof(ref delivered) if delivered.proof.kind == kind),
            )
            .count()
        };
        assert!(count_proofs(1, ProofKind::Answer) >= 40);
        assert_eq!(
            count_proofs(0, ProofKind::Refresh),
            10,
            "is_forged is {is_forged}"
        );
    }
}

/// Gateway 1 repeats every item that the peer has sent, and drops all that it should forward.
#[test]
fn replayed_items_and_false_notices_of_one_gateway_end_no_trust() {
    for sends_notices in [false, true] {
        let mut site = Site::with_trusted_pair(2);
        let mut messages = Vec::new();
        site.filter = Box::new(|message| message.gateway == 0);
        for _ in 0..50 {
            messages.append(&mut site.sent);
            for message in messages.iter().filter(|message| message.receiver == 0) {
                let (peers, mut context) = site.robots[0].borrow_peers(site.now.monotonic);
                peers.handle_item(&mut context, 1, message.item.clone());
            }
            if sends_notices {
                site.deliver_notice(1, 0, 1, 1);
            }
            for _ in 0..20 {
                site.advance_ms(10);
                site.assert_mutual_trust(0, 1);
            }
        }
    }
}

#[test]
fn retransmissions_of_two_peers_change_the_primary_gateway_and_those_of_one_do_not() {
    for (peer_count, expected) in [(1, 0), (2, 1)] {
        let mut site = Site::new(3);
        (1..=peer_count).for_each(|peer| site.begin_mutual_contact(0, peer));
        site.advance_ms(300);
        site.filter = Box::new(|message| message.sender != 0);
        site.advance_ms(3000);
        assert_eq!(
            site.robots[0].renewal.channel.traffic.get_primary(),
            expected
        );
    }
}

#[test]
fn false_public_key_of_the_only_gateway_is_replaced_once_that_is_correct() {
    let mut site = Site::new(2);
    for robot in &mut site.robots {
        (robot.renewal.channel.traffic).set_open_gateways(vec![0].into());
    }
    site.filter = Box::new(|message| {
        if let DeliveryItem::Exchange {
            message: ExchangeMessage::PublicKey(key),
            ..
        } = &mut message.item
        {
            **key = create_key(900).derive_public_key();
        }
        true
    });
    site.begin_mutual_contact(0, 1);
    site.advance_ms(500);
    site.filter = Box::new(|_| true);
    site.advance_ms(3000);
    site.assert_mutual_trust(0, 1);
}
