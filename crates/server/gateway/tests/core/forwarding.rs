//! Two gateways of a site. Robot 0's primary is the first, and robot 1's the second.

use qlease_core::session::ProofKind::{self, Answer, Refresh, Request, Retransmission};
use qlease_core::session::{Forwarding, ForwardingBuffer, SyncKind};
use qlease_gateway::Outcome;

use crate::scripted_fleet::{FORWARDING_PORT, ScriptedFleet, create_proof_item};

struct Site([ScriptedFleet; 2]);

impl Site {
    /// With `is_connected`, each gateway has seen both robots' scheduled syncs.
    fn new(is_connected: bool) -> Self {
        let mut site = Self([1, 2].map(|seed| ScriptedFleet::with_seed(2, seed)));
        for robot in 0..2 {
            site.0[robot].harness.gateway.set_forwarding_addresses([(
                [127, 0, 0, 1],
                FORWARDING_PORT,
            )
                .into()]);
            let datagram = site.send_sync(robot, robot, SyncKind::Scheduled, None);
            if is_connected {
                assert_eq!(
                    site.0[1 - robot].send_datagram(9, &datagram),
                    (Outcome::Forwarded, vec![])
                );
            }
            site.0[robot].take_deliveries(0);
        }
        site
    }

    /// Sends a sync of `robot`, with any proof for the other robot. Returns the forwarded datagram.
    fn send_sync(
        &mut self,
        robot: usize,
        gateway: usize,
        kind: SyncKind,
        proof: Option<ProofKind>,
    ) -> Vec<u8> {
        let sequence = self.0[0].sequence.max(self.0[1].sequence);
        self.0[gateway].sequence = sequence;
        let items = proof.map(|proof| create_proof_item(1 - robot as u32, proof));
        let mut sync = self.0[gateway].create_sync(robot as u32, items);
        let tagged = sync.proofs.as_mut().unwrap();
        (sync.kind, tagged.set.is_primary) = (kind, robot == gateway);
        tagged.set.is_complete = kind != SyncKind::Extra;
        let other_key = &self.0[1 - gateway].sessions[robot].0;
        tagged.tags = vec![
            [0; 8],
            other_key.compute_forwarding_tag(&borsh::to_vec(&tagged.set).unwrap()),
        ];
        self.0[gateway].send_sync(robot as u32, sync);
        self.0.iter_mut().for_each(|fleet| fleet.run_timers(2));
        self.0[gateway].forwarded.pop().unwrap_or_default()
    }

    fn send_proof(&mut self, robot: usize, gateway: usize, proof: ProofKind) {
        let datagram = self.send_sync(robot, gateway, SyncKind::Extra, Some(proof));
        self.0[1 - gateway].send_datagram(9, &datagram);
    }

    #[track_caller]
    fn assert_deliveries(&mut self, duration_ms: u64, [first, second]: [&[&str]; 2]) {
        self.0[0].assert_deliveries(duration_ms, first);
        self.0[1].assert_deliveries(duration_ms, second);
    }
}

#[test]
fn either_gateway_serves_a_refresh_and_none_pushes_it() {
    let mut site = Site::new(true);
    site.send_proof(0, 0, Refresh);
    site.assert_deliveries(900, [&[], &[]]);
    site.send_sync(1, 1, SyncKind::Scheduled, None);
    site.send_sync(1, 0, SyncKind::Retry { delay_ms: 30 }, None);
    site.assert_deliveries(
        0,
        [&["1: Grant 0 v1, Refresh 0"], &["1: Grant 0 v1, Refresh 0"]],
    );
}

#[test]
fn only_the_primary_pushes_a_request_but_a_retransmission_avoids_it() {
    let mut site = Site::new(true);
    site.send_proof(0, 0, Request);
    site.assert_deliveries(0, [&[], &["1: Grant 0 v1, Request 0"]]);
    site.send_proof(0, 0, Retransmission);
    site.assert_deliveries(0, [&["1: Retransmission 0"], &[]]);
    site.send_proof(1, 1, Answer);
    site.assert_deliveries(0, [&["0: Answer #1"], &[]]);
}

#[test]
fn gateways_that_cannot_reach_each_other_push_what_they_get() {
    let mut site = Site::new(false);
    site.send_sync(0, 0, SyncKind::Extra, Some(Refresh));
    site.assert_deliveries(497, [&[], &[]]);
    site.assert_deliveries(1, [&["1: Grant 0 v1, Refresh 0"], &[]]);
    site.send_sync(1, 1, SyncKind::Extra, Some(Request));
    site.assert_deliveries(0, [&[], &["0: Grant 1 v1, Request 1"]]);
}

#[test]
fn altered_or_replayed_copy_is_refused_and_costs_its_robot_nothing() {
    let mut site = Site::new(true);
    let datagrams = [0; 12].map(|_| site.send_sync(0, 0, SyncKind::Extra, Some(Refresh)));
    let receiver = &mut site.0[1];
    let copy = Forwarding::decode(&datagrams[0])
        .unwrap()
        .iter_copies()
        .next()
        .unwrap();
    // The first 9 bytes are the count of tags and a tag for another gateway.
    for index in 9..copy.len() {
        let (mut altered, mut buffer, mut datagram) =
            (copy.to_vec(), ForwardingBuffer::default(), Vec::new());
        altered[index] ^= 1;
        buffer.push_copy(&altered);
        buffer.encode(0, &mut datagram);
        assert_eq!(
            receiver.send_datagram(9, &datagram).0,
            Outcome::Unauthenticated,
            "byte {index}"
        );
    }
    for index in [1, 0, 2, 3, 4, 5, 6, 7, 8, 9, 10] {
        assert_eq!(
            receiver.send_datagram(9, &datagrams[index]).0,
            Outcome::Forwarded,
            "set {index}"
        );
    }
    for datagram in datagrams[..11].iter().cycle().take(5000) {
        assert_eq!(
            receiver.send_datagram(9, datagram).0,
            Outcome::Unauthenticated
        );
    }
    assert_eq!(
        receiver.send_datagram(9, &datagrams[11]).0,
        Outcome::Forwarded
    );
}

#[test]
fn delayed_copy_does_not_take_a_robot_from_its_primary() {
    let mut site = Site::new(true);
    let delayed = site.send_sync(1, 1, SyncKind::Scheduled, None);
    site.0[0].sequence = site.0[1].sequence;
    site.0[0].send_kind(1, SyncKind::Scheduled);
    site.0[0].take_deliveries(0);
    assert_eq!(site.0[0].send_datagram(9, &delayed).0, Outcome::Forwarded);
    site.0[0].send_proof(0, 1, Request);
    site.0[0].assert_deliveries(0, &["1: Grant 0 v1, Request 0"]);
}

#[test]
fn removed_robot_is_not_forwarded_and_only_the_delivering_gateway_tells_its_peer() {
    let mut site = Site::new(true);
    site.send_proof(0, 0, Request);
    site.assert_deliveries(0, [&[], &["1: Grant 0 v1, Request 0"]]);
    site.0
        .iter_mut()
        .for_each(|fleet| fleet.harness.revoke_grants(0..1));
    site.assert_deliveries(
        0,
        [
            &["0: Removed 0 v2"],
            &["0: Removed 0 v2", "1: Removed 0 v2"],
        ],
    );
    assert!(
        site.send_sync(0, 0, SyncKind::Extra, Some(Refresh))
            .is_empty()
    );
    site.0[0].take_deliveries(100);
    site.0[0].send_kind(1, SyncKind::Retry { delay_ms: 30 });
    site.0[0].assert_deliveries(0, &["1: "]);
}

#[test]
fn gateway_skips_its_own_address_for_five_seconds() {
    let mut site = Site::new(true);
    let datagram = site.send_sync(0, 0, SyncKind::Scheduled, None);
    site.0[0].send_datagram(9, &datagram);
    for (duration_ms, is_skipped) in [(4900, true), (100, false)] {
        site.0[0].take_deliveries(duration_ms);
        assert_eq!(
            site.send_sync(0, 0, SyncKind::Scheduled, None).is_empty(),
            is_skipped
        );
    }
}

#[test]
fn backup_gateway_sends_a_notice_to_a_robot_whose_contact_has_not_ended() {
    for has_ended in [false, true] {
        let mut site = Site::new(true);
        site.send_proof(0, 0, Refresh);
        site.send_proof(1, 1, Refresh);
        site.assert_deliveries(200, [&[], &[]]);
        let datagram = site.send_sync(1, 1, SyncKind::Scheduled, (!has_ended).then_some(Refresh));
        site.0[0].send_datagram(9, &datagram);
        site.assert_deliveries(0, [&[], &["1: Refresh #0"]]);
        site.0
            .iter_mut()
            .for_each(|fleet| fleet.harness.revoke_grants(0..1));
        let (own, both) = (
            &["0: Removed 0 v2"][..],
            &["0: Removed 0 v2", "1: Removed 0 v2"][..],
        );
        // No holder shows the primary that another gateway works, so it repeats the notice itself.
        site.assert_deliveries(59, [&["0: Refresh #1, Removed 0 v2"], both]);
        let expected = if has_ended { own } else { both };
        site.assert_deliveries(1, [expected; 2]);
        site.assert_deliveries(1000, [&[], &[]]);
    }
}

#[test]
fn backup_gateway_serves_the_newest_proof_and_a_notice_after_its_logs_have_wrapped() {
    for is_revoked in [false, true] {
        let mut site = Site::new(true);
        for round in 0..200 {
            for robot in 0..2 {
                let proof = if round == 199 { Answer } else { Refresh };
                let datagram = site.send_sync(robot, robot, SyncKind::Scheduled, Some(proof));
                site.0[1 - robot].send_datagram(9, &datagram);
            }
            site.0
                .iter_mut()
                .for_each(|fleet| drop(fleet.take_deliveries(50)));
        }
        if is_revoked {
            site.0[0].harness.revoke_grants(1..2);
            let deliveries = site.0[0].take_deliveries(0);
            assert!(
                deliveries
                    .iter()
                    .map(|(recipient, _)| *recipient)
                    .eq([0, 1])
            );
        } else {
            site.send_sync(1, 0, SyncKind::Retry { delay_ms: 30 }, None);
            site.assert_deliveries(0, [&["1: Answer #0"], &[]]);
        }
    }
}
