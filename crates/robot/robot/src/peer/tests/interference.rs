//! Forged and replayed datagrams do not affect the contacts between honest robots.

use std::time::Duration;

use qlease_core::codec;
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::site::{Datagram, Site, ZONE, create_key, get_id};
use crate::peer::message::{
    Challenge, ExchangeMessage, ExchangePayload, PeerMessage, SessionMessage, Timestamp,
};

/// An address at which no robot runs.
const UNENROLLED_HOST: usize = 900;

impl Site {
    fn inject_payload(&mut self, sender: usize, receiver: usize, payload: Vec<u8>) {
        self.deliver_datagram(&Datagram {
            sender,
            receiver,
            payload,
        });
    }

    /// Answers `challenge` of robot 0 in the name of robot 1.
    fn inject_answer(&mut self, challenge: &Challenge, echo: Timestamp) {
        let pair_key = self.robots[1].export_pair_keys().next().unwrap();
        let answer = SessionMessage {
            echo: Some(echo),
            grant_version_byte: self.create_membership(1).grant.version as u8,
            ..SessionMessage::default()
        };
        let payload =
            pair_key.encode_session(&pair_key.owner_key_hash, answer, Some(&challenge.nonce));
        self.inject_payload(1, 0, payload);
    }

    /// Iterates over the messages from `sender` to `receiver`, newest first.
    fn iter_messages(&self, sender: usize, receiver: usize) -> impl Iterator<Item = PeerMessage> {
        self.sent
            .iter()
            .rev()
            .filter(move |datagram| (datagram.sender, datagram.receiver) == (sender, receiver))
            .map(|datagram| codec::decode(&datagram.payload, DATAGRAM_SIZE_MAX).unwrap())
    }

    /// Runs until robot 0 opens an exchange with robot 1, and returns that datagram and its challenge.
    fn wait_for_opening(&mut self) -> (Vec<u8>, Challenge) {
        self.sent.clear();
        while self.iter_messages(0, 1).next().is_none() {
            self.advance_ms(1);
        }
        let message = self.iter_messages(0, 1).next().unwrap();
        let PeerMessage::Session(
            SessionMessage {
                challenge: Some(challenge),
                ..
            },
            _,
        ) = message
        else {
            panic!("expected a challenge, got {message:?}");
        };
        (codec::encode(&message), challenge)
    }
}

#[test]
fn false_timestamps_of_a_host_without_a_key_delay_no_contact() {
    let mut site = Site::new(6);
    site.begin_contact(0, UNENROLLED_HOST);
    site.advance_ms(500);
    let Some(PeerMessage::ExchangeRequest(request)) = site.iter_messages(0, UNENROLLED_HOST).next()
    else {
        panic!("expected an exchange request");
    };
    for _ in 0..3 {
        let reply = PeerMessage::ExchangeReply(ExchangeMessage {
            exchange_id: request.exchange_id,
            timestamp: Timestamp::new(site.now.monotonic - Duration::from_secs(5)),
            payload: ExchangePayload::Ciphertext(Box::new([0; 768])),
        });
        site.inject_payload(UNENROLLED_HOST, 0, codec::encode(&reply));
    }
    (1..6).for_each(|peer| _ = site.begin_contact(0, peer));
    site.advance_ms(100);
    (1..6).for_each(|peer| site.assert_trust(0, peer));
}

#[test]
fn false_timestamps_of_an_admitted_peer_delay_no_contact() {
    let mut site = Site::with_trusted_pair(6);
    site.is_lost = Box::new(|datagram| datagram.sender == 1);
    for _ in 0..3 {
        let (_, challenge) = site.wait_for_opening();
        site.inject_answer(
            &challenge,
            Timestamp::new(site.now.monotonic - Duration::from_secs(5)),
        );
    }
    (2..6).for_each(|peer| _ = site.begin_contact(0, peer));
    site.advance_ms(100);
    (1..6).for_each(|peer| site.assert_trust(0, peer));
}

#[test]
fn late_answers_of_an_admitted_peer_delay_no_contact() {
    let mut site = Site::with_trusted_pair(6);
    site.is_lost = Box::new(|datagram| datagram.sender == 1);
    let challenges = [(); 3].map(|()| {
        let (_, challenge) = site.wait_for_opening();
        site.advance_ms(750);
        challenge
    });
    for challenge in challenges {
        site.inject_answer(&challenge, challenge.timestamp);
    }
    (2..6).for_each(|peer| _ = site.begin_contact(0, peer));
    site.advance_ms(150);
    (1..6).for_each(|peer| site.assert_trust(0, peer));
}

#[test]
fn replayed_challenge_invalidates_no_application_message() {
    for source in [UNENROLLED_HOST, 0] {
        let mut site = Site::with_trusted_pair(2);
        let (recorded, _) = site.wait_for_opening();
        site.advance_ms(60_000);
        let (sender_handle, receiver_handle) = (site.get_handle(1, 0), site.get_handle(0, 1));
        for index in 0..100 {
            site.inject_payload(source, 1, recorded.clone());
            let now = site.now.monotonic;
            let authenticator = site.robots[1]
                .authenticate_message(now, sender_handle, b"position")
                .unwrap();
            let result = site.robots[0].verify_message(
                now,
                receiver_handle,
                ZONE,
                b"position",
                authenticator,
            );
            assert!(
                result.is_ok(),
                "message {index}, replays from {source}: {result:?}"
            );
            site.assert_mutual_trust(0, 1);
            site.advance_ms(100);
        }
    }
}

#[test]
fn forged_unknown_key_ends_no_trust() {
    let mut site = Site::with_trusted_pair(3);
    site.begin_contact(2, 0);
    site.advance_ms(100);
    let (_, challenge) = site.wait_for_opening();
    // Robot 2 follows the forgery with a valid message of its own, from the address of robot 1.
    let pair_key = site.robots[2]
        .export_pair_keys()
        .find(|record| record.robot_id == get_id(0))
        .unwrap();
    let session = pair_key.encode_session(
        &create_key(2).get_key_hash(),
        SessionMessage::default(),
        None,
    );
    site.inject_payload(
        1,
        0,
        codec::encode(&PeerMessage::UnknownKey(challenge.nonce)),
    );
    site.inject_payload(1, 0, session);
    for _ in 0..4000 {
        site.assert_mutual_trust(0, 1);
        site.advance_ms(1);
    }
}

/// Each forged flow is (claimed source, receiver), at 100 requests a second.
#[test]
fn forged_exchange_requests_block_no_contact() {
    for (flows, is_mutual) in [
        (&[(UNENROLLED_HOST, 1)][..], false),
        (&[(0, 1)], false),
        (&[(0, 1)], true),
        (&[(0, 1), (1, 0)], true),
    ] {
        for seed in 0..11 {
            let (mut site, mut rng) = (Site::new(2), ChaCha20Rng::seed_from_u64(seed));
            for time_ms in 0..2000 {
                if time_ms == 1000 {
                    site.begin_contact(0, 1);
                    is_mutual.then(|| site.begin_contact(1, 0));
                }
                for &(source, receiver) in flows {
                    let request = PeerMessage::ExchangeRequest(ExchangeMessage {
                        exchange_id: rng.random(),
                        timestamp: Timestamp::new(site.now.monotonic),
                        payload: match seed % 2 {
                            0 => ExchangePayload::PublicKey(Box::new([0; 800])),
                            _ => ExchangePayload::Ciphertext(Box::new([0; 768])),
                        },
                    });
                    if rng.random_bool(0.1) {
                        site.inject_payload(source, receiver, codec::encode(&request));
                    }
                }
                site.advance_ms(1);
            }
            println!("flows {flows:?}, is_mutual {is_mutual}, seed {seed}");
            site.assert_trust(0, 1);
        }
    }
}
