//! A gateway can retract the proofs that it delivered, and nothing else.

use qlease_core::session::DeliveryItem;

use super::site::{Message, Site, ZONE};
use crate::{ConservativeReason, DistrustReason, Event, MotionMode, Verdict};

impl Site {
    /// Runs for `duration_ms`, and returns the times at which a dispute needs a renewal of `robot`.
    fn review_disputes(&mut self, robot: usize, duration_ms: u64) -> Vec<u64> {
        let times_ms = (0..duration_ms).filter(|_| {
            let (peers, mut context) = self.robots[robot].borrow_peers(self.now.monotonic);
            let needs_renewal =
                peers.dispute_timeout <= context.now && peers.review_disputes(&mut context);
            self.advance_ms(1);
            needs_renewal
        });
        times_ms.collect()
    }

    fn has_lease(&self, robot: usize) -> bool {
        self.robots[robot]
            .get_motion_mode(self.now.monotonic)
            .is_normal()
    }
}

#[test]
fn notice_ends_trust_without_a_renewal_and_then_all_traffic() {
    let mut site = Site::with_trusted_pair(2);
    site.filter = Box::new(|message| !message.is_proof());
    site.advance_ms(1200);
    site.sends_notices = [true; 2];
    site.revoke_robot(1);
    site.deliver_notice(0, 0, 1, 0);
    // The notice has overtaken a refresh.
    for message in std::mem::take(&mut site.sent)
        .into_iter()
        .filter(Message::is_proof)
    {
        site.deliver_message(message);
    }
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    site.advance_ms(5000);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    assert_eq!(
        site.sent.iter().filter(|sent| sent.receiver == 0).count(),
        1
    );
}

#[test]
fn false_notice_costs_one_round_trip_through_the_other_gateway() {
    let mut site = Site::with_trusted_pair(2);
    site.deliver_notice(0, 0, 1, 1);
    site.advance_ms(15);
    for _ in 0..1000 {
        site.deliver_notice(0, 0, 1, 1);
        site.assert_mutual_trust(0, 1);
        site.advance_ms(10);
    }
}

#[test]
fn notice_does_not_cancel_the_proofs_of_another_gateway() {
    let mut site = Site::with_trusted_pair(2);
    site.deliver_notice(1, 0, 1, 1);
    site.assert_trust(0, 1);
}

#[test]
fn notice_for_a_version_before_the_grant_is_ignored_without_a_suspension() {
    let mut site = Site::new(2);
    site.sends_notices = [true; 2];
    let stale_notice = site.create_notice(1, 0);
    site.revoke_robot(10);
    site.renew_all();
    site.begin_mutual_contact(0, 1);
    site.advance_ms(100);
    site.deliver_message(Message {
        sender: 1,
        receiver: 0,
        gateway: 0,
        item: stale_notice,
    });
    site.assert_trust(0, 1);
    site.deliver_notice(0, 0, 1, 1);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
}

#[test]
fn outdated_notice_does_not_confirm_a_false_one() {
    for removed_robot in [0, 1] {
        let mut site = Site::new(2);
        let stale_notice = site.create_notice(removed_robot, 0);
        site.revoke_robot(removed_robot);
        site.change_grant(removed_robot, |_| {});
        site.renew_all();
        site.filter = Box::new(|message| message.gateway == 0);
        site.begin_mutual_contact(0, 1);
        site.advance_ms(100);
        site.deliver_notice(1, 0, removed_robot, 1);
        site.deliver_message(Message {
            sender: removed_robot,
            receiver: 0,
            gateway: 0,
            item: stale_notice,
        });
        assert!(site.has_lease(0));
        site.assert_trust(0, 1);
    }
}

#[test]
fn refuted_or_unconfirmed_notice_suspends_its_gateway_for_ten_minutes() {
    for (version_lead, delay_ms) in [(1, 0), (1000, 3100)] {
        let mut site = Site::with_trusted_pair(3);
        site.begin_mutual_contact(0, 2);
        site.deliver_notice(0, 0, 1, version_lead);
        site.advance_ms(100 + delay_ms);
        site.revoke_robot(10);
        site.renew_all();
        // Only the notices of the gateway that delivers the proofs can end trust.
        site.filter = Box::new(|message| message.gateway == 0);
        for (suspension_s, expected) in [(590, true), (10, false)] {
            site.now = site.now + std::time::Duration::from_secs(suspension_s);
            site.renew_all();
            site.advance_ms(4000);
            site.assert_trust(0, 2);
            site.deliver_notice(1, 0, 2, 1);
            site.deliver_notice(0, 0, 2, 1);
            assert_eq!(
                site.check_zone(0, 2, super::site::ZONE).is_trusted(),
                expected
            );
        }
    }
}

#[test]
fn robot_slows_once_every_gateway_reports_its_removal() {
    let mut site = Site::with_trusted_pair(2);
    site.deliver_notice(0, 1, 1, 1);
    assert!(site.has_lease(1) && site.robots[1].peers.has_own_notice(0));
    site.deliver_notice(1, 1, 1, 1);
    assert!(site.robots[1].peers.needs_renewal);
    assert!(
        std::iter::from_fn(|| site.robots[1].poll_event())
            .any(|event| event == Event::LeaseWithdrawn)
    );
    site.assert_distrust(1, 0, DistrustReason::NoCertificate);
    // A lease of the previous version was still in transit.
    site.renew_lease(1);
    assert!(matches!(
        site.robots[1].get_motion_mode(site.now.monotonic),
        MotionMode::Conservative {
            reason: ConservativeReason::NoGrant,
            ..
        }
    ));
    site.revoke_robot(1);
    site.change_grant(1, |_| {});
    site.renew_lease(1);
    assert!(site.has_lease(1));
    // The notices were true, so both gateways can still report the next removal.
    (0..2).for_each(|gateway| site.deliver_notice(gateway, 1, 1, 1));
    assert!(!site.has_lease(1));
}

#[test]
fn own_notice_does_not_acknowledge_a_lost_notice_of_a_peer() {
    let mut site = Site::with_trusted_pair(2);
    for (removed_robot, expected) in [(0, 0), (1, 1)] {
        site.deliver_notice(0, 0, removed_robot, 1);
        assert_eq!(site.robots[0].peers.get_notice_version(0).0, expected);
    }
}

#[test]
fn notice_that_overtakes_the_first_proof_cancels_it() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.advance_ms(4000);
    site.begin_contact(1, 0);
    site.advance_ms(1);
    site.revoke_robot(1);
    site.deliver_notice(0, 0, 1, 0);
    site.filter = Box::new(|_| false);
    site.advance_ms(10);
    site.begin_contact(0, 1);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
}

#[test]
fn grant_of_a_reinstated_robot_ends_the_notices_of_its_revocation() {
    let mut site = Site::with_trusted_pair(2);
    site.revoke_robot(1);
    (0..2).for_each(|gateway| site.deliver_notice(gateway, 0, 1, 0));
    site.change_grant(1, |_| {});
    site.renew_all();
    let item = DeliveryItem::Grant(site.create_membership(1));
    site.deliver_message(Message {
        sender: 1,
        receiver: 0,
        gateway: 0,
        item,
    });
    site.advance_ms(100);
    site.assert_trust(0, 1);
}

#[test]
fn notice_of_the_second_gateway_causes_renewals_until_a_header_decides() {
    let mut site = Site::with_trusted_pair(2);
    site.revoke_robot(1);
    site.deliver_notice(1, 0, 1, 0);
    assert_eq!(site.review_disputes(0, 250), [20, 120, 220]);
    site.assert_trust(0, 1);
    site.renew_lease(0);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    assert_eq!(site.review_disputes(0, 1000), []);
    assert_eq!(site.robots[0].renewal.channel.traffic.get_primary(), 1);
}

#[test]
fn false_notice_of_the_second_gateway_ends_no_trust_and_causes_few_renewals() {
    let mut site = Site::with_trusted_pair(2);
    site.deliver_notice(1, 0, 1, 1000);
    assert_eq!(site.review_disputes(0, 2000).len(), 5);
    site.assert_trust(0, 1);
    assert_eq!(site.robots[0].renewal.channel.traffic.get_primary(), 0);
}

#[test]
fn revoked_robot_believes_one_gateway_unless_it_can_renew() {
    for is_renewed in [false, true] {
        let mut site = Site::with_trusted_pair(2);
        (0..2).for_each(|robot| site.deliver_notice(1, 0, robot, 1));
        site.review_disputes(0, 150);
        if is_renewed {
            site.renew_lease(0);
        }
        site.review_disputes(0, 71);
        assert_eq!(
            site.check_zone(0, 1, super::site::ZONE).is_trusted(),
            is_renewed
        );
    }
}

#[test]
fn notice_that_the_headers_confirm_stops_requests_for_ten_seconds() {
    let mut site = Site::with_trusted_pair(2);
    site.end_mutual_contact(0, 1);
    site.revoke_robot(1);
    site.renew_lease(0);
    site.sends_notices = [true, false];
    site.advance_ms(4000);
    site.sent.clear();
    site.begin_contact(0, 1);
    for (duration_ms, expected) in [(9900, false), (200, true)] {
        site.advance_ms(duration_ms);
        assert_eq!(site.sent.iter().any(|sent| sent.gateway == 1), expected);
    }
}

#[test]
fn single_notice_in_an_incident_waits_100_ms_for_the_second_gateway_and_two_do_not() {
    for (peer_count, expected_ms) in [(1, 111), (2, 11)] {
        let mut site = Site::with_trusted_pair(3);
        site.begin_mutual_contact(0, 2);
        site.revoke_robot(10);
        site.renew_all();
        site.advance_ms(200);
        (1..=peer_count).for_each(|peer| site.deliver_notice(0, 0, peer, 1));
        site.advance_ms(expected_ms - 5);
        site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
        site.advance_ms(5);
        site.assert_trust(0, 1);
    }
}

impl Site {
    fn with_pending_revocation() -> Self {
        let mut site = Self::with_trusted_pair(2);
        // Version 0 of a real site has no grant, so a robot does not count from it.
        site.revoke_robot(9);
        site.renew_all();
        for (gateway, receiver) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
            site.deliver_pending_notice(gateway, receiver);
        }
        site
    }

    /// Delivers the notice of `gateway` that the revocation of robot 1 waits for a block.
    fn deliver_pending_notice(&mut self, gateway: usize, receiver: usize) {
        let mut item = self.create_notice(1, 1);
        if let DeliveryItem::Removed { is_pending, .. } = &mut item {
            *is_pending = true;
        }
        self.deliver_message(Message {
            sender: 1,
            receiver,
            gateway,
            item,
        });
    }

    /// Returns whether robot 0 still applies the notices of a gateway.
    fn accepts_notices(&mut self) -> bool {
        (0..2).for_each(|gateway| self.deliver_notice(gateway, 0, 0, 1));
        !self.has_lease(0)
    }
}

#[test]
fn pending_notice_outlasts_the_headers_before_its_block_and_ends_with_a_reinstatement() {
    let mut site = Site::with_pending_revocation();
    for other_robot in [10, 11] {
        site.revoke_robot(other_robot);
        site.renew_all();
        site.advance_ms(250);
        site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
        assert!(!site.has_lease(1));
    }
    site.revoke_robot(1);
    site.change_grant(1, |_| {});
    site.renew_all();
    site.advance_ms(2500);
    site.assert_mutual_trust(0, 1);
    assert!(site.accepts_notices());
}

#[test]
fn pending_notice_of_a_lost_revocation_ends_after_three_seconds_and_a_second_suspends_its_gateway()
{
    for (loss_count, expected) in [(1, true), (2, false)] {
        let mut site = Site::with_pending_revocation();
        for loss_index in 0..loss_count {
            if loss_index > 0 {
                (0..2).for_each(|gateway| site.deliver_pending_notice(gateway, 0));
            }
            site.revoke_robot(10 + loss_index);
            for _ in 0..5 {
                site.advance_ms(1600);
                site.renew_all();
            }
            site.assert_mutual_trust(0, 1);
        }
        assert_eq!(site.accepts_notices(), expected);
    }
}

#[test]
fn dispute_of_a_pending_notice_waits_for_its_block_and_outlasts_an_earlier_header() {
    let mut site = Site::with_trusted_pair(2);
    site.deliver_pending_notice(1, 0);
    site.revoke_robot(10);
    site.renew_lease(0);
    assert_eq!(site.review_disputes(0, 450), [300, 400]);
}

#[test]
fn r12_pending_notice_of_a_backup_ends_trust_within_150_ms_unless_the_peer_answers() {
    for is_peer_reachable in [true, false] {
        let mut site = Site::with_trusted_pair(2);
        let get_primary = |site: &Site| site.robots[0].renewal.channel.traffic.get_primary();
        let primary = get_primary(&site);
        site.filter = Box::new(move |_| is_peer_reachable);
        site.deliver_pending_notice(1 - primary, 0);
        for time_ms in 0..400 {
            if is_peer_reachable || time_ms < 150 {
                site.assert_trust(0, 1);
            } else {
                site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
            }
            site.review_disputes(0, 1);
        }
        assert_eq!(get_primary(&site) == primary, is_peer_reachable);
    }
}

#[test]
fn r12_notice_of_a_third_gateway_does_not_end_the_demand_for_a_proof() {
    let mut site = Site::with_trusted_pair(2);
    let addresses = [1, 2, 3].map(|port| ([127, 0, 0, 1], port).into());
    (site.robots[0].set_gateways(site.now.monotonic, &addresses)).unwrap();
    let primary = site.robots[0].renewal.channel.traffic.get_primary();
    site.filter = Box::new(|_| false);
    site.deliver_pending_notice(1 - primary, 0);
    site.advance_ms(160);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
    site.deliver_pending_notice(2, 0);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
}

#[test]
fn r9_demand_for_a_proof_does_not_extend_one_that_expires_sooner() {
    let mut site = Site::with_trusted_pair(2);
    let primary = site.robots[0].renewal.channel.traffic.get_primary();
    site.filter = Box::new(|_| false);
    site.advance_ms(100);
    let verdict = site.check_zone(0, 1, ZONE);
    let Verdict::Trusted { valid_until } = verdict else {
        panic!("verdict is {verdict:?}, expected trust");
    };
    let remaining = valid_until.saturating_duration_since(site.now.monotonic);
    site.advance_ms(remaining.as_millis() as u64 - 50);
    site.deliver_pending_notice(1 - primary, 0);
    assert_eq!(site.check_zone(0, 1, ZONE), verdict);
}

#[test]
fn r12_notice_about_a_robot_that_is_no_contact_ends_trust_within_150_ms() {
    let mut site = Site::with_trusted_pair(2);
    let handle = site.begin_contact(0, 1);
    site.robots[0].end_contact(handle);
    site.filter = Box::new(|_| false);
    let primary = site.robots[0].renewal.channel.traffic.get_primary();
    site.deliver_notice(1 - primary, 0, 1, 1);
    site.begin_contact(0, 1);
    site.assert_trust(0, 1);
    site.advance_ms(150);
    site.assert_distrust(0, 1, DistrustReason::GrantRemoved);
}
