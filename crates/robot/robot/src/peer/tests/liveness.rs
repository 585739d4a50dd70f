//! Trust is reached and kept despite loss and restarts, with bounded traffic and memory.

use std::time::Duration;

use qlease_core::Digest;
use qlease_core::session::{
    DeliveryItem, ExchangeMessage, ProofKind, QueueDelay, RadioAdvice, Shedding,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::site::{Site, ZONE, create_key, create_robot, get_id};
use crate::peer::CACHED_PEER_COUNT_MAX;
use crate::{PairKeyRecord, Proximity};

#[test]
fn cold_contact_takes_four_large_items_and_cached_contact_two_proofs() {
    for skew_ms in [0, 3, 7, 12, 17, 50] {
        let mut site = Site::new(2);
        for expected_count in [4, 0] {
            site.sent.clear();
            site.begin_contact(0, 1);
            site.advance_ms(skew_ms);
            site.begin_contact(1, 0);
            site.advance_ms(400);
            site.assert_mutual_trust(0, 1);
            let exchange_count = site.sent.iter().filter(|sent| sent.is_exchange()).count();
            let proof_count = site.sent.iter().filter(|sent| sent.is_proof()).count();
            assert_eq!(
                (exchange_count, proof_count),
                (expected_count, 2),
                "skew of {skew_ms} ms"
            );
            site.end_mutual_contact(0, 1);
            site.advance_ms(4000);
        }
    }
}

#[test]
fn next_sync_repairs_a_lost_request_without_a_retransmission() {
    let mut site = Site::with_trusted_pair(3);
    site.end_mutual_contact(0, 1);
    site.advance_ms(4000);
    site.filter = Box::new(|message| message.sender == 0);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(10);
    site.filter = Box::new(|_| true);
    site.begin_contact(1, 2);
    site.advance_ms(30);
    site.assert_trust(0, 1);
    assert_eq!(site.robots[0].get_peer_statistics().retransmission_count, 0);
}

#[test]
fn request_timeout_shrinks_when_the_queue_has_drained() {
    let mut site = Site::with_trusted_pair(3);
    site.end_mutual_contact(0, 1);
    site.advance_ms(4000);
    let traffic = &mut site.robots[0].renewal.channel.traffic;
    for gateway in [0, 1].repeat(20) {
        traffic.record_round_trip(gateway, Duration::from_millis(120));
    }
    site.filter = Box::new(|_| false);
    site.begin_contact(0, 1);
    site.advance_ms(100);
    site.filter = Box::new(|_| true);
    // Its items give robot 0 short round-trip samples.
    site.begin_contact(2, 0);
    site.advance_ms(250);
    site.assert_trust(0, 1);
}

#[test]
fn one_sided_contact_stays_trusted_in_either_role() {
    for (verifier, peer) in [(0, 1), (1, 0)] {
        let mut site = Site::new(2);
        site.begin_contact(verifier, peer);
        site.advance_ms(150);
        for _ in 0..1000 {
            site.assert_trust(verifier, peer);
            site.advance_ms(10);
        }
    }
}

#[test]
fn cold_contact_survives_the_loss_of_any_two_items() {
    for (first, second) in (0..12).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let mut site = Site::new(2);
        let mut indexes = 0..;
        site.filter = Box::new(move |_| ![first, second].contains(&indexes.next().unwrap()));
        site.begin_mutual_contact(0, 1);
        site.advance_ms(500);
        println!("lost items {first} and {second}");
        site.assert_mutual_trust(0, 1);
    }
}

#[test]
fn timeouts_behind_a_sudden_queue_repeat_no_public_key() {
    let mut site = Site::new(2);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(1);
    site.link_delay = Duration::from_millis(300);
    site.advance_ms(1000);
    site.assert_mutual_trust(0, 1);
    assert!(site.sent.iter().any(|sent| sent.gateway == 1));
    site.sent.retain(|sent| {
        matches!(
            sent.item,
            DeliveryItem::Exchange {
                message: ExchangeMessage::PublicKey(_),
                ..
            }
        )
    });
    assert_eq!(site.sent.len(), 2);
}

#[test]
fn neighbours_converge_after_heavy_loss() {
    let pairs: Vec<_> = (0..5)
        .flat_map(|second| (0..second).map(move |first| (first, second)))
        .collect();
    for seed in 0..40 {
        println!("seed {seed}");
        let mut site = Site::new(5);
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        site.filter = Box::new(move |_| rng.random_bool(0.5));
        pairs
            .iter()
            .for_each(|&(first, second)| site.begin_mutual_contact(first, second));
        site.advance_ms(4000);
        site.filter = Box::new(|_| true);
        site.advance_ms(1500);
        pairs
            .iter()
            .for_each(|&(first, second)| site.assert_mutual_trust(first, second));
    }
}

#[test]
fn cold_contact_completes_on_a_congested_link() {
    let mut site = Site::new(2);
    site.link_delay = Duration::from_millis(500);
    site.begin_mutual_contact(0, 1);
    site.advance_ms(4000);
    site.assert_mutual_trust(0, 1);
}

#[test]
fn booting_robot_starts_no_handshake_before_its_lease_and_then_a_limited_burst() {
    let mut site = Site::new(20);
    site.robots[0] = create_robot(0, create_key(0), site.now);
    for peer in 1..20 {
        site.begin_contact(0, peer);
    }
    site.advance_ms(1000);
    assert_eq!(site.sent.len(), 0);
    site.renew_lease(0);
    site.advance_ms(2);
    assert_eq!(
        site.sent.iter().filter(|sent| sent.receiver != 0).count(),
        11
    );
    site.advance_ms(300);
    (1..20).for_each(|peer| site.assert_trust(0, peer));
}

#[test]
fn absent_peers_do_not_block_a_key_exchange() {
    let mut site = Site::new(2);
    for absent_peer in 10..13 {
        site.begin_contact(0, absent_peer);
    }
    site.begin_contact(0, 1);
    site.advance_ms(300);
    site.assert_trust(0, 1);
}

#[test]
fn many_absent_peers_starve_neither_a_new_nor_a_returning_one() {
    for (absent_proximity, is_returning) in [Proximity::Near, Proximity::Approaching]
        .into_iter()
        .flat_map(|proximity| [(proximity, false), (proximity, true)])
    {
        let mut site = Site::new(2);
        for absent_peer in 10..250 {
            site.robots[0]
                .open_contact(site.now.monotonic, &get_id(absent_peer), absent_proximity)
                .unwrap();
        }
        site.filter = Box::new(|_| false);
        if is_returning {
            site.begin_contact(0, 1);
        }
        site.advance_ms(30_000);
        site.filter = Box::new(|_| true);
        if !is_returning {
            site.begin_contact(0, 1);
        }
        // Among near robots that have all been silent, one turn of 240 exchanges takes 5 s.
        site.advance_ms(match (absent_proximity, is_returning) {
            (_, false) => 200,
            (Proximity::Approaching, true) => 1200,
            (Proximity::Near, true) => 6000,
        });
        println!("{absent_proximity:?}, returning: {is_returning}");
        site.assert_trust(0, 1);
    }
}

#[test]
fn one_sided_contact_survives_a_lost_pair_key_and_any_two_lost_items() {
    for (first, second) in (0..12).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let mut site = Site::new(2);
        site.begin_contact(0, 1);
        site.advance_ms(500);
        site.restart_robot(1, create_key(1));
        let mut indexes = 0..;
        site.filter = Box::new(move |_| ![first, second].contains(&indexes.next().unwrap()));
        site.advance_ms(5000);
        assert!(
            site.check_zone(0, 1, ZONE).is_trusted(),
            "lost items {first} and {second}"
        );
    }
}

/// A restart during an exchange leaves the other robot with an outdated candidate.
#[test]
fn one_sided_contact_converges_after_restarts_and_heavy_loss() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut site = Site::new(2);
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut loss_rng = ChaCha20Rng::from_rng(&mut rng);
        site.filter = Box::new(move |_| loss_rng.random_bool(0.6));
        site.begin_contact(0, 1);
        for _ in 0..3 {
            let restarted = usize::from(rng.random_bool(0.8));
            site.restart_robot(restarted, create_key(restarted));
            site.begin_contact(0, 1);
            let duration_ms_max = if rng.random() { 300 } else { 3000 };
            site.advance_ms(rng.random_range(1..duration_ms_max));
        }
        site.filter = Box::new(|_| true);
        // Proofs from before the last restart expire after 3 s.
        site.advance_ms(3500);
        site.assert_trust(0, 1);
    }
}

#[test]
fn restart_repeats_the_key_exchange_only_without_persisted_keys() {
    for (restarted, other, is_persisted) in
        [(0, 1, true), (1, 0, true), (0, 1, false), (1, 0, false)]
    {
        let mut site = Site::with_trusted_pair(2);
        let record = site.robots[restarted].export_pair_keys().next().unwrap();
        site.restart_robot(restarted, create_key(restarted));
        if is_persisted {
            site.robots[restarted].import_pair_key(&record);
        }
        for _ in 0..500 {
            site.advance_ms(10);
            site.assert_trust(other, restarted);
        }
        assert_eq!(
            site.robots[other].get_peer_statistics().key_exchange_count,
            if is_persisted { 1 } else { 2 }
        );
    }
}

#[test]
fn full_cache_evicts_neither_contacts_nor_recent_peers() {
    let mut site = Site::with_trusted_pair(3);
    site.begin_mutual_contact(0, 2);
    site.advance_ms(100);
    site.end_mutual_contact(0, 2);
    site.advance_ms(5000);
    let owner_key_hash = create_key(0).get_key_hash();
    for index in 10..10 + 2 * CACHED_PEER_COUNT_MAX {
        let key_hash = Digest::compute("test peer", &index);
        site.robots[0].import_pair_key(&PairKeyRecord {
            owner_key_hash,
            robot_id: get_id(index),
            key_hash,
            secret: key_hash.0,
        });
    }
    assert_eq!(
        site.robots[0].export_pair_keys().count(),
        CACHED_PEER_COUNT_MAX
    );
    site.begin_mutual_contact(0, 2);
    site.advance_ms(4000);
    site.assert_mutual_trust(0, 1);
    site.assert_mutual_trust(0, 2);
    assert_eq!(site.robots[0].get_peer_statistics().key_exchange_count, 2);
}

#[test]
fn robot_only_sends_refreshes_if_both_gateways_report_an_overload() {
    for (overloaded_count, expects_requests) in [(0, true), (1, true), (2, false)] {
        let mut site = Site::with_trusted_pair(2);
        site.lease_duration = Duration::from_secs(3);
        let traffic = &mut site.robots[0].renewal.channel.traffic;
        for _ in 0..overloaded_count {
            let advice = RadioAdvice {
                shedding: Shedding::ExtraSyncs,
                queue_delay: QueueDelay::new(Duration::from_millis(200)),
            };
            traffic.record_advice(site.now.monotonic, traffic.get_primary(), advice);
        }
        site.renew_lease(0);
        site.advance_ms(3000);
        site.filter = Box::new(|message| message.sender == 0);
        site.sent.clear();
        site.advance_ms(5000);
        site.assert_trust(1, 0);
        let has_requests = site.sent.iter().any(|sent| {
            matches!(&sent.item, DeliveryItem::Proof(delivered) if sent.sender == 0 && delivered.proof.kind != ProofKind::Refresh)
        });
        assert_eq!(has_requests, expects_requests);
    }
}

#[test]
fn paused_contact_sends_no_proof_and_resumes_with_its_handle() {
    let mut site = Site::with_trusted_pair(2);
    let handles = [site.get_handle(0, 1), site.get_handle(1, 0)];
    (0..2).for_each(|robot| site.robots[robot].pause_contact(handles[robot]));
    site.sent.clear();
    site.advance_ms(1750);
    site.assert_mutual_trust(0, 1);
    site.advance_ms(5000);
    assert!(site.sent.is_empty());
    assert_eq!(site.begin_contact(0, 1), handles[0]);
    site.advance_ms(20);
    site.assert_trust(0, 1);
}
