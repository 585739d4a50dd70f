//! R10 for proofs that end at a cached subtree root. The smallest cached subtrees have 16 robots.

use qlease_core::radio::Membership;
use qlease_core::{ZoneId, codec};

use super::site::{Datagram, Site, ZONE, create_key};
use crate::DistrustReason;
use crate::peer::message::{PeerMessage, SessionMessage};

const FULL_LENGTH: usize = 11;
const SHORT_LENGTH: usize = 4;

impl Site {
    /// Lets robot 0 meet `peer`, and returns the lengths of the proofs that `peer` sent.
    fn meet_peer(&mut self, peer: usize) -> Vec<usize> {
        self.begin_contact(0, peer);
        self.advance_ms(100);
        let datagrams = self.sent.iter().filter(|datagram| datagram.sender == peer);
        datagrams
            .filter_map(
                |datagram| match codec::decode(&datagram.payload, usize::MAX) {
                    Ok(PeerMessage::Session(message, _)) => {
                        Some(message.membership?.proof.siblings.len())
                    }
                    _ => None,
                },
            )
            .collect()
    }

    /// Lets robot 2 present `membership` at every length, as if it were of robot 0's version.
    fn assert_short_proof_fails(&mut self, mut membership: Membership) {
        self.begin_contact(2, 0);
        self.meet_peer(2);
        membership.site_version = self.robots[0].get_site_version().unwrap();
        while membership.proof.siblings.pop().is_some() {
            self.assert_membership_rejected(membership.clone());
        }
    }

    fn assert_membership_rejected(&mut self, membership: Membership) {
        let message = SessionMessage {
            membership: Some(membership),
            ..SessionMessage::default()
        };
        let payload = self.robots[2]
            .export_pair_keys()
            .next()
            .unwrap()
            .encode_session(&create_key(2).get_key_hash(), message, None);
        let expected = self.robots[0].get_peer_statistics().verified_grant_count;
        assert!(self.deliver_datagram(&Datagram {
            sender: 2,
            receiver: 0,
            payload
        }));
        assert_eq!(
            self.robots[0].get_peer_statistics().verified_grant_count,
            expected
        );
    }
}

#[test]
fn proof_ends_at_the_lowest_node_that_an_earlier_proof_verified() {
    let mut site = Site::new(65);
    for (peer, expected) in [
        (1, FULL_LENGTH),
        (2, SHORT_LENGTH),
        (31, SHORT_LENGTH),
        (63, SHORT_LENGTH + 1),
        (32, SHORT_LENGTH),
        (64, SHORT_LENGTH + 2),
    ] {
        assert_eq!(site.meet_peer(peer), [expected]);
        site.assert_trust(0, peer);
        site.revoke_robot(1000 + peer);
        site.renew_all();
    }
}

#[test]
fn admission_in_the_subtree_costs_one_more_round_trip() {
    let mut site = Site::with_trusted_pair(4);
    site.change_grant(9, |grant| grant.zones.insert(ZoneId(9)));
    site.renew_all();
    assert_eq!(site.meet_peer(2), [SHORT_LENGTH, FULL_LENGTH]);
    site.assert_trust(0, 2);
    assert_eq!(site.meet_peer(3), [SHORT_LENGTH]);
}

#[test]
fn altered_grant_is_rejected() {
    let mut site = Site::with_trusted_pair(3);
    let mut membership = site.create_membership(2);
    membership.grant.zones.insert(ZoneId(9));
    site.revoke_robot(1000);
    site.renew_lease(0);
    site.assert_short_proof_fails(membership);
}

#[test]
fn revoked_grant_is_rejected_whenever_the_root_was_learned() {
    for is_learned_first in [true, false] {
        let mut site = Site::new(3);
        let membership = site.create_membership(2);
        if is_learned_first {
            site.meet_peer(1);
        }
        site.revoke_robot(2);
        site.renew_lease(0);
        site.meet_peer(1);
        site.assert_short_proof_fails(membership);
        site.assert_distrust(0, 2, DistrustReason::GrantRemoved);
    }
}

#[test]
fn header_gap_discards_the_roots() {
    let mut site = Site::with_trusted_pair(3);
    let membership = site.create_membership(2);
    site.revoke_robot(2);
    site.revoke_robot(1000);
    site.inject_lease(0, 2, site.create_membership(0));
    site.assert_short_proof_fails(membership);
}

#[test]
fn removal_drops_the_nodes_above_the_lowest_cached_level() {
    let mut site = Site::new(65);
    let membership = site.create_membership(2);
    site.meet_peer(64);
    site.revoke_robot(2);
    site.renew_lease(0);
    site.assert_short_proof_fails(membership);
    site.assert_distrust(0, 2, DistrustReason::GrantRemoved);
}

#[test]
fn proof_without_robot_id_gives_no_trust_to_another_id() {
    let mut site = Site::with_trusted_pair(4);
    site.begin_contact_at(0, 2, 3);
    for _ in 0..200 {
        site.advance_ms(1);
        assert!(!site.check_zone(0, 2, ZONE).is_trusted());
    }
    site.assert_distrust(0, 2, DistrustReason::IdentityMismatch);
}
