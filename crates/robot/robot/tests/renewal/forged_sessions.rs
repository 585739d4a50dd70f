//! A host on the network that holds no key of a gateway.

use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use qlease_core::radio::{Cookie, CookieReply, GatewayMessage};
use qlease_core::session::{
    Delivery, DeliveryItem, HandshakeReply, Hello, SessionId, SessionKey, SessionReply, Welcome,
};
use qlease_core::{SiteVersion, codec};
use qlease_robot::Event;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::fleet::{Datagram, Fleet};

fn create_reply(request: &Datagram, payload: Vec<u8>) -> Datagram {
    Datagram {
        source: request.destination,
        destination: request.source,
        payload,
    }
}

/// Answers `hello` with a new session, and a notice in it that the robot has no grant.
fn forge_replies(hello: &Hello, site_version: SiteVersion) -> [Vec<u8>; 2] {
    let (ciphertext, secret) = EncapsulationKey::new((&*hello.public_key).into())
        .unwrap()
        .encapsulate_with_rng(&mut ChaCha20Rng::from_seed([1; 32]));
    let key = SessionKey::new(&secret.into());
    let welcome = Welcome {
        request_id: hello.request_id,
        last_sequence: 0,
        cookie: Cookie([7; 8]),
    };
    let handshake_reply = HandshakeReply::Welcome {
        tag: key.compute_welcome_tag(&welcome),
        welcome,
        ciphertext: Box::new(ciphertext.into()),
    };
    let delivery = Delivery {
        echo: None,
        items: vec![DeliveryItem::Removed {
            is_pending: false,
            peer: hello.robot.clone(),
            site_version,
        }],
    };
    let mut notice = Vec::new();
    key.encode_reply(&SessionReply::Delivery(delivery), &mut notice);
    [codec::encode(&handshake_reply), notice]
}

#[test]
fn host_that_only_injects_datagrams_cannot_withdraw_a_lease() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(3000);
    assert_eq!(fleet.count_slow_robots(), 0);
    let site_version = SiteVersion(fleet.site.get_header().version.0 + 1);
    let mut closed_gateways = Vec::new();
    fleet.run_steps(10_000, |fleet| {
        for request in fleet.in_flight.clone() {
            let replies = if let Ok(hello) = Hello::decode(&request.payload) {
                forge_replies(&hello, site_version).into()
            } else if let Some(session_id) = SessionId::from_request(&request.payload)
                && !closed_gateways.contains(&request.destination)
            {
                closed_gateways.push(request.destination);
                let request_id = session_id.to_request_id();
                vec![codec::encode(&HandshakeReply::UnknownSession {
                    request_id,
                })]
            } else {
                continue;
            };
            fleet.in_flight.extend(
                replies
                    .into_iter()
                    .map(|payload| create_reply(&request, payload)),
            );
        }
    });
    assert_eq!(closed_gateways.len(), 2);
    assert!(
        !fleet.events.contains(&Event::LeaseWithdrawn),
        "the robot gave up its lease"
    );
}

#[test]
fn forged_replies_to_every_request_close_no_session() {
    // The forged cookie arrives before the gateway's reply, or after it.
    for (cookie, is_request_served, delay_step_count) in [
        (None, false, 0),
        (Some(Cookie([7; 8])), false, 0),
        (Some(Cookie([7; 8])), false, 1),
        (Some(Cookie([7; 8])), true, 1),
        (Some(Cookie::default()), true, 1),
    ] {
        let mut fleet = Fleet::boot(1);
        fleet.run_for(3000);
        let mut delayed_replies =
            std::collections::VecDeque::from(vec![Vec::new(); delay_step_count]);
        let mut forged_count = 0;
        fleet.run_steps(10_000, |fleet| {
            let mut replies = Vec::new();
            for request in &fleet.in_flight {
                assert!(
                    Hello::decode(&request.payload).is_err(),
                    "cookie {cookie:?}"
                );
                let Some(session_id) = SessionId::from_request(&request.payload) else {
                    continue;
                };
                let request_id = session_id.to_request_id();
                let cookie_reply = cookie.map(|cookie| {
                    codec::encode(&GatewayMessage::Cookie(CookieReply {
                        request_id,
                        cookie,
                        is_request_served,
                        start_delay_ms: 0,
                    }))
                });
                let unknown_session = codec::encode(&HandshakeReply::UnknownSession { request_id });
                let payloads = cookie_reply.into_iter().chain([unknown_session]);
                replies.extend(payloads.map(|payload| create_reply(request, payload)));
            }
            forged_count += replies.len();
            delayed_replies.push_back(replies);
            fleet.in_flight.extend(delayed_replies.pop_front().unwrap());
        });
        assert!(forged_count > 0);
    }
}

/// Answers the hellos of the next `duration_ms` before the gateways do, and returns their number.
fn answer_hellos(fleet: &mut Fleet, duration_ms: u64) -> usize {
    let (site_version, mut hello_count) = (fleet.site.get_header().version.next(), 0);
    fleet.run_steps(duration_ms, |fleet| {
        for request in fleet.in_flight.clone() {
            if let Ok(hello) = Hello::decode(&request.payload) {
                hello_count += 1;
                for payload in forge_replies(&hello, site_version).into_iter().rev() {
                    fleet.in_flight.push_front(create_reply(&request, payload));
                }
            }
        }
    });
    hello_count
}

/// Returns whether robot 0 withdraws its lease at once when it is revoked, which takes both true sessions.
fn is_revocation_noticed(fleet: &mut Fleet) -> bool {
    fleet.site.change_grants(fleet.now, [], [0]);
    fleet.run_for(100);
    fleet.events.contains(&Event::LeaseWithdrawn)
}

#[test]
fn host_that_answers_hellos_after_a_gateway_restart_cannot_withdraw_a_lease() {
    // While no hello reaches a gateway, the forger's sessions stay open.
    for outage_ms in [0, 3000] {
        let mut fleet = Fleet::boot(1);
        fleet.run_for(3000);
        assert_eq!(fleet.count_slow_robots(), 0);
        (0..2).for_each(|gateway| fleet.site.restart_gateway(fleet.now, gateway));
        fleet.filter = Box::new(|datagram| Hello::decode(&datagram.payload).is_err());
        let hello_count = answer_hellos(&mut fleet, outage_ms);
        fleet.filter = Box::new(|_| true);
        assert!(hello_count + answer_hellos(&mut fleet, 10_000) >= 2);
        assert!(
            !fleet.events.contains(&Event::LeaseWithdrawn),
            "outage_ms {outage_ms}"
        );
        assert!(is_revocation_noticed(&mut fleet), "outage_ms {outage_ms}");
    }
}

#[test]
fn gateways_with_new_keys_withdraw_a_lease_only_once_one_key_is_pinned() {
    for (replaced_count, delay_ms, expected) in
        [(1, 12_000, true), (2, 12_000, false), (2, 620_000, true)]
    {
        let mut fleet = Fleet::boot(1);
        fleet.run_for(3000);
        (0..replaced_count)
            .for_each(|gateway| fleet.site.replace_gateway(fleet.now, gateway, [9; 32]));
        fleet.run_for(delay_ms);
        assert_eq!(fleet.count_slow_robots(), 0);
        assert_eq!(
            is_revocation_noticed(&mut fleet),
            expected,
            "{replaced_count} keys replaced {delay_ms} ms ago"
        );
    }
}

#[test]
fn host_that_answers_the_hellos_of_a_restarted_robot_cannot_withdraw_a_lease() {
    for outage_ms in [0, 3000] {
        let mut fleet = Fleet::boot(1);
        fleet.run_for(3000);
        let pins = fleet.robots[0].export_gateway_pins();
        fleet.robots[0] = fleet.create_robot(0);
        // An agent gets its gateways once their names have resolved.
        let (now, robot) = (fleet.now, &mut fleet.robots[0]);
        let addresses = Vec::from_iter(robot.iter_gateways());
        robot.set_gateways(now, &[]).unwrap();
        robot.import_gateway_pins(pins.clone());
        robot.set_gateways(now, &addresses).unwrap();
        fleet.filter = Box::new(|datagram| Hello::decode(&datagram.payload).is_err());
        let hello_count = answer_hellos(&mut fleet, outage_ms);
        fleet.filter = Box::new(|_| true);
        assert!(hello_count + answer_hellos(&mut fleet, 10_000) >= 2);
        assert!(
            !fleet.events.contains(&Event::LeaseWithdrawn),
            "outage_ms {outage_ms}"
        );
        assert_eq!(fleet.robots[0].export_gateway_pins(), pins);
        assert!(is_revocation_noticed(&mut fleet), "outage_ms {outage_ms}");
    }
}

#[test]
#[should_panic(expected = "known bug forged-notices-end-trust")]
fn host_that_answers_the_first_hellos_of_a_robot_cannot_withdraw_a_lease() {
    let mut fleet = Fleet::boot(1);
    answer_hellos(&mut fleet, 10_000);
    assert!(
        !fleet.events.contains(&Event::LeaseWithdrawn),
        "known bug forged-notices-end-trust: the robot gave up its lease"
    );
}

#[test]
fn each_forged_cookie_causes_at_most_two_probes() {
    const FORGED_COUNT: usize = 200;
    /// More than the requests of an undisturbed robot in the same time.
    const RENEWAL_COUNT_MAX: usize = 20;
    for interval_ms in [2, 20] {
        let mut fleet = Fleet::boot(1);
        let mut last_request = None;
        fleet.run_steps(3000, |fleet| {
            for request in &fleet.in_flight {
                if let Some(session_id) = SessionId::from_request(&request.payload) {
                    last_request = Some((request.clone(), session_id.to_request_id()));
                }
            }
        });
        let ((request, request_id), mut request_count) = (last_request.unwrap(), 0);
        let mut count_requests = |fleet: &mut Fleet| {
            for datagram in &fleet.in_flight {
                assert!(Hello::decode(&datagram.payload).is_err());
                request_count += usize::from(SessionId::from_request(&datagram.payload).is_some());
            }
        };
        for index in 0..FORGED_COUNT {
            let payload = codec::encode(&GatewayMessage::Cookie(CookieReply {
                request_id,
                cookie: Cookie([1 + index as u8 % 2; 8]),
                is_request_served: false,
                start_delay_ms: 0,
            }));
            fleet.in_flight.push_back(create_reply(&request, payload));
            fleet.run_steps(interval_ms, &mut count_requests);
        }
        fleet.run_steps(5000, &mut count_requests);
        assert!(
            (FORGED_COUNT..=2 * FORGED_COUNT + RENEWAL_COUNT_MAX).contains(&request_count),
            "{request_count} session requests with interval_ms {interval_ms}"
        );
    }
}
