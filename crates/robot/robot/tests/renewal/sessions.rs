//! Rate limits belong to a robot, whatever its IP address.

use std::net::SocketAddr;

use qlease_core::radio::{
    Cookie, GatewayMessage, LeaseQuery, Query, Request, RobotMessage, Selection,
};
use qlease_core::session::{
    HandshakeReply, SessionReply, SessionRequest, Sync, decode_unverified_reply,
    decode_unverified_request,
};
use qlease_core::{DatagramType, Epoch, WallTime, codec};
use qlease_robot::{ConservativeReason, MotionMode};

use crate::fleet::{Datagram, Fleet, get_robot_address};
use crate::site::get_gateway_address;

const STRANGER_INDEX: usize = 9000;

fn is_session_datagram(datagram: &[u8]) -> bool {
    matches!(
        DatagramType::read(datagram),
        Some(DatagramType::SessionRequest | DatagramType::SessionReply)
    )
}

fn send_datagram(
    fleet: &mut Fleet,
    gateway: usize,
    source: SocketAddr,
    datagram: &[u8],
) -> Vec<Vec<u8>> {
    let replies = fleet
        .site
        .handle_datagram(fleet.now, gateway, source, datagram);
    replies.into_iter().map(|(.., reply)| reply).collect()
}

/// Sends a plain request from the robots' IP address, after it has fetched a cookie with it.
fn send_as_stranger(
    fleet: &mut Fleet,
    gateway: usize,
    encode: impl Fn(Cookie) -> Vec<u8>,
) -> Vec<Vec<u8>> {
    let source = get_robot_address(STRANGER_INDEX);
    let replies = send_datagram(fleet, gateway, source, &encode(Cookie::default()));
    let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&replies[0]) else {
        panic!("expected a cookie");
    };
    send_datagram(fleet, gateway, source, &encode(reply.cookie))
}

fn request_whole_lease(fleet: &mut Fleet, gateway: usize, robot_index: u32) -> Vec<Vec<u8>> {
    let config = fleet.site.create_robot_config(robot_index);
    send_as_stranger(fleet, gateway, |cookie| {
        codec::encode(&RobotMessage::Request(Request {
            request_id: 0,
            cookie,
            site: config.site,
            epoch: Epoch(0),
            query: Query::Lease(LeaseQuery {
                robot: config.robot_id.clone(),
                site_version: None,
                expiry: WallTime::ZERO,
                attestations: Vec::new(),
            }),
            selection: Selection::All,
            fragment_size: Default::default(),
        }))
    })
}

fn flood_gateways(fleet: &mut Fleet) {
    for gateway in [0, 1] {
        while !request_whole_lease(fleet, gateway, 0).is_empty() {}
    }
}

#[test]
fn robots_behind_a_flooded_address_boot_and_renew_through_an_incident_and_restarts() {
    let mut fleet = Fleet::boot(201);
    fleet.run_steps(600, flood_gateways);
    assert_eq!(fleet.count_slow_robots(), 0);
    for index in 0..30 {
        fleet.site.change_grants(fleet.now, [], [200 + index]);
        if index == 10 {
            (0..2).for_each(|gateway| fleet.site.restart_gateway(fleet.now, gateway));
        }
        fleet.run_steps(200, |fleet| {
            flood_gateways(fleet);
            let modes = fleet.robots[..200]
                .iter()
                .map(|robot| robot.get_motion_mode(fleet.now));
            assert_eq!(modes.filter(|mode| !mode.is_normal()).count(), 0);
        });
    }
}

#[test]
fn revoked_robot_behind_a_flooded_address_learns_the_reason() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(500);
    fleet.site.change_grants(fleet.now, [], [0]);
    fleet.run_steps(5000, flood_gateways);
    assert!(matches!(
        fleet.robots[0].get_motion_mode(fleet.now),
        MotionMode::Conservative {
            reason: ConservativeReason::NoGrant,
            ..
        }
    ));
}

#[test]
fn robot_keeps_its_lease_when_gateways_stop_accepting_session_datagrams() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(3000);
    fleet.filter = Box::new(|datagram| !is_session_datagram(&datagram.payload));
    fleet.run_steps(10_000, |fleet| assert_eq!(fleet.count_slow_robots(), 0));
}

#[test]
fn rebooted_robot_and_its_clone_continue_the_session() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(5000);
    fleet.robots[0] = fleet.create_robot(0);
    fleet.run_steps(2, flood_gateways);
    fleet.robots.push(fleet.create_robot(0));
    fleet.run_steps(400, flood_gateways);
    fleet.run_steps(6000, |fleet| {
        flood_gateways(fleet);
        assert_eq!(fleet.count_slow_robots(), 0);
    });
}

#[test]
fn delayed_welcome_does_not_rewind_the_sequence() {
    let (mut fleet, gateway) = (Fleet::boot(1), get_gateway_address(0));
    let (mut first_welcome, mut headers) = (None, Vec::new());
    let find_headers = |fleet: &Fleet| {
        let requests = fleet
            .in_flight
            .iter()
            .filter(|datagram| datagram.destination == gateway);
        Vec::from_iter(
            requests
                .filter_map(|datagram| Some(decode_unverified_request(&datagram.payload).ok()?.0)),
        )
    };
    let is_welcome = move |datagram: &Datagram| {
        let reply = HandshakeReply::decode(&datagram.payload);
        datagram.source == gateway && matches!(reply, Ok(HandshakeReply::Welcome { .. }))
    };
    fleet.run_steps(10_000, |fleet| {
        headers.extend(find_headers(fleet));
        if let Some(welcome) = fleet.in_flight.iter().find(|datagram| is_welcome(datagram)) {
            first_welcome.get_or_insert_with(|| welcome.clone());
        }
    });

    // `UnknownSession` and the loss of the confirmations make the robot send a hello, whose reply
    // becomes a copy of the first welcome.
    let (first_welcome, initial_count) = (first_welcome.unwrap(), headers.len());
    let request_id = headers[0].session_id.to_request_id();
    fleet.in_flight.push_back(Datagram {
        payload: codec::encode(&HandshakeReply::UnknownSession { request_id }),
        ..first_welcome.clone()
    });
    let mut replaced_count = 0;
    fleet.run_steps(10_000, |fleet| {
        headers.extend(find_headers(fleet));
        if replaced_count == 0 {
            fleet.in_flight.retain(|datagram| {
                datagram.source != gateway || !is_session_datagram(&datagram.payload)
            });
        }
        for welcome in fleet
            .in_flight
            .iter_mut()
            .filter(|datagram| is_welcome(datagram))
        {
            welcome.clone_from(&first_welcome);
            replaced_count += 1;
        }
    });
    assert_eq!(replaced_count, 1);
    assert!(headers.len() > initial_count);
    let sequences = Vec::from_iter(headers.iter().map(|header| header.sequence));
    assert!(
        sequences.is_sorted_by(|earlier, later| earlier < later),
        "{sequences:?}"
    );
}

#[test]
fn replayed_or_altered_request_is_not_served() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(500);
    let is_renewal = |datagram: &&Datagram| {
        matches!(
            decode_unverified_request(&datagram.payload),
            Ok((_, SessionRequest::Sync(Sync { lease: Some(_), .. })))
        )
    };
    let Datagram {
        source,
        destination,
        payload,
    } = loop {
        fleet.run_for(2);
        if let Some(datagram) = fleet.in_flight.iter().find(is_renewal) {
            break datagram.clone();
        }
    };
    let mut is_served = |source, payload: &[u8]| {
        let replies = send_datagram(&mut fleet, destination.port().into(), source, payload);
        replies.iter().any(|reply| {
            matches!(
                decode_unverified_reply(reply),
                Ok(SessionReply::Delivery(_))
            )
        })
    };
    for index in 0..payload.len() {
        let mut altered = payload.clone();
        altered[index] ^= 2;
        assert!(!is_served(source, &altered), "byte {index}");
    }
    assert!(!is_served(get_robot_address(STRANGER_INDEX), &payload));
    assert!(is_served(source, &payload));
    assert!(!is_served(source, &payload));
}

#[test]
fn roaming_nat_rebinding_and_a_restart_are_no_clone_and_hide_none() {
    let mut fleet = Fleet::boot(1);
    // A NAT maps the robots to new ports in each round, and drops replies to the previous ones.
    for round in 1..=40 {
        match round {
            15 => fleet.robots[0] = fleet.create_robot(0),
            35 => fleet.robots.push(fleet.create_robot(0)),
            _ => {}
        }
        fleet.filter = Box::new(|_| false);
        fleet.run_for(300);
        let port_offset = 100 * round;
        fleet.filter = Box::new(
            move |Datagram {
                      source,
                      destination,
                      ..
                  }| {
                if destination.ip().is_loopback() {
                    source.set_port(source.port() + port_offset);
                    return true;
                }
                destination.set_port(destination.port().wrapping_sub(port_offset));
                destination.port() < 100
            },
        );
        fleet.run_for(4000);
        assert_eq!(fleet.count_slow_robots(), 0, "round {round}");
        let is_reported = fleet
            .site
            .gateways
            .iter()
            .any(|gateway| !gateway.list_cloned_robots(fleet.now).is_empty());
        if !(35..37).contains(&round) {
            assert_eq!(is_reported, round >= 37, "round {round}");
        }
    }
}
