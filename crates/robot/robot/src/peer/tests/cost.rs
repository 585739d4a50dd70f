//! Memory and time with 1,000 cached peers, ten of which are contacts.

use std::hint::black_box;
use std::time::Instant;

use qlease_core::Digest;

use super::site::{Site, ZONE, create_key, get_id};
use crate::peer::PairKeyRecord;

const PEER_COUNT: usize = 1000;
const CONTACT_COUNT: usize = 10;

/// Returns a site in which robot 0 has met all others, and is in contact with the last ten.
fn create_busy_site() -> Site {
    let mut site = Site::new(1 + PEER_COUNT);
    site.link_delay = std::time::Duration::ZERO;
    for peer in 1..=PEER_COUNT {
        site.begin_mutual_contact(0, peer);
        site.advance_ms(50);
        site.assert_trust(0, peer);
        if peer > CONTACT_COUNT {
            site.end_mutual_contact(0, peer - CONTACT_COUNT);
        }
        while site.robots[0].poll_event().is_some() {}
        site.sent.clear();
        // Contacts begin at the usual 2.5 a second.
        site.now = site.now + std::time::Duration::from_millis(350);
    }
    site
}

/// The robot's budget is 256 KiB. The renewal tests check the other 64 KiB.
#[test]
fn peer_state_fits_192_kib() {
    let robot = Box::new(create_busy_site().robots.swap_remove(0));
    let size = -allocation_counter::measure(|| drop(robot)).bytes_current;
    println!("robot with {PEER_COUNT} cached peers: {size} bytes");
    assert!(size <= 192 * 1024);
}

#[test]
fn pair_keys_of_ten_thousand_robots_fit_2_mib() {
    let key = create_key(0);
    let mut peers = Site::new(1).robots.remove(0).peers;
    peers.set_cached_peer_count_max(12_000);
    let measurement = allocation_counter::measure(|| {
        for index in 1..=10_000 {
            let key_hash = Digest::compute("test peer", &index);
            peers.import_pair_key(&PairKeyRecord {
                owner_key_hash: key.get_key_hash(),
                robot_id: get_id(index),
                key_hash,
                secret: key_hash.0,
            });
        }
    });
    assert_eq!(peers.cache.iter().count(), 10_000);
    assert!(measurement.bytes_current <= 2 << 20, "{measurement:?}");
}

#[test]
#[ignore = "a benchmark; see docs/performance/robot.md"]
fn measure_peer_check() {
    const CHECK_COUNT: usize = 100_000_000;
    let site = create_busy_site();
    let handles: Vec<_> = (0..CONTACT_COUNT)
        .map(|offset| site.get_handle(0, PEER_COUNT - offset))
        .collect();
    for _ in 0..5 {
        let start = Instant::now();
        for &handle in handles.iter().cycle().take(CHECK_COUNT) {
            let verdict = black_box(&site.robots[0]).check_peer(
                black_box(site.now.monotonic),
                handle,
                black_box(ZONE),
            );
            assert!(black_box(verdict).is_trusted());
        }
        println!(
            "peer check: {:.1} ns",
            start.elapsed().as_nanos() as f64 / CHECK_COUNT as f64
        );
    }
}
