//! What a hint does to robots that meet before their next renewal.

use qlease_core::radio::{GatewayMessage, Hint};
use qlease_core::{GrantIndex, SiteVersion, codec};

use super::site::{Site, get_address};
use crate::DistrustReason;

/// Creates the hint that the grant of robot 1 was removed.
fn create_hint() -> Hint {
    Hint {
        site_version: SiteVersion(1),
        removed: vec![GrantIndex(1)],
    }
}

/// Sends that hint to robot 0.
fn send_hint(site: &mut Site) {
    let hint = GatewayMessage::Hint(create_hint());
    site.robots[0]
        .handle_datagram(site.now, get_address(60_000), &codec::encode(&hint))
        .unwrap();
}

#[test]
fn revoked_robot_gains_no_trust_at_a_contact_after_the_hint() {
    let mut cached = Site::with_trusted_pair(2);
    cached.end_mutual_contact(0, 1);
    for mut site in [Site::new(2), cached] {
        site.revoke_robot(1);
        send_hint(&mut site);
        site.advance_ms(1000);
        site.begin_mutual_contact(0, 1);
        site.advance_ms(100);
        site.assert_distrust(0, 1, DistrustReason::NoGrant);
        site.renew_lease(0);
        site.advance_ms(50);
        site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    }
}

#[test]
fn hint_outlasts_only_the_renewal_that_was_under_way() {
    for is_revoked in [true, false] {
        let mut site = Site::new(2);
        let (peers, mut context) = site.robots[0].borrow_peers(site.now.monotonic);
        peers.record_hint(&mut context, &create_hint(), true);
        site.renew_lease(0);
        if is_revoked {
            site.revoke_robot(1);
        }
        site.begin_mutual_contact(0, 1);
        site.advance_ms(100);
        site.assert_distrust(0, 1, DistrustReason::NoGrant);
        site.renew_lease(0);
        site.advance_ms(20);
        if is_revoked {
            site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
        } else {
            site.assert_mutual_trust(0, 1);
        }
    }
}

#[test]
fn false_hint_never_ends_trust() {
    let mut site = Site::with_trusted_pair(2);
    send_hint(&mut site);
    for _ in 0..4000 {
        site.assert_mutual_trust(0, 1);
        site.advance_ms(1);
    }
}

#[test]
fn false_hint_delays_a_contact_until_a_renewal_or_the_next_proof_request() {
    for (is_renewed, delay_ms) in [(true, 20), (false, 520)] {
        let mut site = Site::new(2);
        send_hint(&mut site);
        site.begin_mutual_contact(0, 1);
        site.advance_ms(60);
        site.assert_distrust(0, 1, DistrustReason::NoGrant);
        if is_renewed {
            site.renew_lease(0);
        }
        site.advance_ms(delay_ms);
        site.assert_mutual_trust(0, 1);
    }
}
