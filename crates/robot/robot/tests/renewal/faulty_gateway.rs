//! A Byzantine gateway or robot that uses its session keys.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use qlease_core::radio::{GatewayMessage, Membership, Query, Refusal, RefusalReason, RobotMessage};
use qlease_core::session::{
    Delivery, DeliveryItem, ExchangeMessage, HandshakeReply, SessionKey, SessionReply,
    SessionRequest, Sync, SyncItem, decode_unverified_reply, decode_unverified_request,
};
use qlease_core::{ZoneId, codec};

use crate::fleet::{Datagram, Fleet, get_robot_address};
use crate::site::{create_robot_key, get_gateway_address};

pub(crate) struct FaultyGateway {
    index: usize,
    /// By robot index.
    keys: BTreeMap<usize, SessionKey>,
}

impl FaultyGateway {
    /// Boots two robots, and derives the session keys of gateway `index` from its welcomes.
    pub(crate) fn boot_fleet(index: usize) -> (Fleet, Self) {
        let (mut fleet, keys) = (Fleet::boot(2), Rc::new(RefCell::new(BTreeMap::new())));
        let recorded_keys = Rc::clone(&keys);
        fleet.filter = Box::new(move |datagram| {
            if let Ok(HandshakeReply::Welcome { ciphertext, .. }) =
                HandshakeReply::decode(&datagram.payload)
                && datagram.source == get_gateway_address(index)
            {
                let robot = datagram.destination.port() - 1;
                let secret = create_robot_key(robot.into()).decapsulate_secret(&ciphertext);
                recorded_keys
                    .borrow_mut()
                    .insert(robot.into(), SessionKey::new(&secret));
            }
            true
        });
        fleet.run_for(1000);
        let keys = keys.take();
        (fleet, Self { index, keys })
    }

    pub(crate) fn send_items(&self, fleet: &mut Fleet, robot: usize, items: &[DeliveryItem]) {
        let reply = SessionReply::Delivery(Delivery {
            echo: None,
            items: items.to_vec(),
        });
        let mut payload = Vec::new();
        self.keys[&robot].encode_reply(&reply, &mut payload);
        fleet.in_flight.push_back(Datagram {
            source: get_gateway_address(self.index),
            destination: get_robot_address(robot),
            payload,
        });
    }
}

fn export_membership(fleet: &Fleet, robot: usize) -> Membership {
    let lease = fleet.robots[robot].export_lease().unwrap();
    Membership {
        site_version: lease.certificate.header.version,
        grant: lease.grant,
        proof: lease.proof,
    }
}

#[test]
fn r10_gateway_cannot_restore_a_removed_grant() {
    let (mut fleet, gateway) = FaultyGateway::boot_fleet(0);
    let (handle, removed) = (fleet.begin_contact(0, 1), export_membership(&fleet, 1));
    fleet.run_for(500);
    assert!(fleet.is_trusted(0, handle));
    fleet.site.change_grants(fleet.now, [], [1]);
    fleet.run_for(2100);
    let site_version = fleet.site.get_header().version;
    let relabelled = Membership {
        site_version,
        ..removed.clone()
    };
    let mut renamed = export_membership(&fleet, 0);
    renamed.grant.robot = removed.grant.robot.clone();
    let items = [removed, relabelled, renamed].map(DeliveryItem::Grant);
    fleet.run_steps(3000, |fleet| {
        gateway.send_items(fleet, 0, &items);
        assert!(!fleet.is_trusted(0, handle));
    });
}

#[test]
fn r9_gateway_cannot_add_a_zone() {
    const ZONE: ZoneId = ZoneId(999);
    let (mut fleet, gateway) = FaultyGateway::boot_fleet(0);
    let (handle, mut forged) = (fleet.begin_contact(0, 1), export_membership(&fleet, 1));
    forged.grant.zones.insert(ZONE);
    let items = [DeliveryItem::Grant(forged)];
    fleet.run_steps(500, |fleet| gateway.send_items(fleet, 0, &items));
    let lease = fleet.robots[0].get_peer_lease(fleet.now, handle).unwrap();
    assert!(!lease.check_zone(ZONE).is_trusted());
}

#[test]
fn forged_exchange_requests_do_not_block_the_exchange_through_the_other_gateway() {
    for index in [0, 1] {
        let (mut fleet, gateway) = FaultyGateway::boot_fleet(index);
        let (handle, public_key) = (
            fleet.begin_contact(0, 1),
            create_robot_key(9).derive_public_key(),
        );
        fleet.run_steps(4000, |fleet| {
            let item = DeliveryItem::Exchange {
                peer: fleet.site.create_robot_config(0).robot_id,
                message: ExchangeMessage::PublicKey(Box::new(public_key)),
            };
            gateway.send_items(fleet, 1, &[item]);
        });
        assert!(fleet.is_trusted(0, handle), "gateway {index} is faulty");
    }
}

#[test]
fn exchange_leaves_a_gateway_that_forwards_only_its_first_step() {
    let (mut fleet, _) = FaultyGateway::boot_fleet(0);
    let is_first_step = |item: &DeliveryItem| match item {
        DeliveryItem::Exchange { message, .. } => {
            !matches!(message, ExchangeMessage::Ciphertext(_))
        }
        _ => false,
    };
    fleet.filter = Box::new(
        move |datagram| match decode_unverified_reply(&datagram.payload) {
            Ok(SessionReply::Delivery(delivery)) if datagram.source == get_gateway_address(0) => {
                delivery.items.iter().all(is_first_step)
            }
            _ => true,
        },
    );
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(6000);
    assert!(fleet.is_trusted(0, handle));
}

/// Makes robot 0 send `message` to robot 1 every 2 ms, and asserts that robot 2, which needs
/// the same gateway, trusts robot 1 throughout, and robot 3 within 1 s.
/// Returns the number of forwarded items.
fn flood_target(duration_ms: u64, message: ExchangeMessage<()>) -> usize {
    let (mut fleet, gateway) = FaultyGateway::boot_fleet(0);
    fleet.begin_contact(1, 0);
    let flooder_handle = fleet.begin_contact(0, 1);
    fleet.run_for(200);
    fleet.robots[0].end_contact(flooder_handle);
    (2..4).for_each(|index| fleet.robots.push(fleet.create_robot(index)));
    fleet.filter = Box::new(|datagram| datagram.source != get_gateway_address(1));
    let (handle, mut header) = (fleet.begin_contact(2, 1), None);
    fleet.run_steps(9000, |fleet| {
        let requests = fleet
            .in_flight
            .iter()
            .filter_map(|datagram| decode_unverified_request(&datagram.payload).ok());
        header = requests
            .map(|(header, _)| header)
            .find(|header| header.session_id == gateway.keys[&0].get_id())
            .or(header);
    });
    let (mut header, mut forwarded_count) = (header.unwrap(), 0);
    let item = SyncItem::Exchange {
        peer: fleet.site.create_robot_config(1).robot_id,
        needs_grant: false,
        message: message.clone(),
    };
    let request = SessionRequest::Sync(Sync {
        items: vec![item],
        ..Sync::default()
    });
    let forwarded = message.insert_key(&create_robot_key(0).derive_public_key());
    let is_flood = |item: &&DeliveryItem| match item {
        DeliveryItem::Exchange { message, .. } => *message == forwarded,
        _ => false,
    };
    let mut send_item = |fleet: &mut Fleet| {
        header.sequence += 1;
        fleet.in_flight.push_back(Datagram {
            source: get_robot_address(0),
            destination: get_gateway_address(0),
            payload: gateway.keys[&0].encode_request(header, &request),
        });
        for datagram in &fleet.in_flight {
            if let Ok(SessionReply::Delivery(delivery)) = decode_unverified_reply(&datagram.payload)
            {
                forwarded_count += delivery.items.iter().filter(is_flood).count();
            }
        }
        assert!(fleet.is_trusted(2, handle));
    };
    fleet.run_steps(duration_ms - 1000, &mut send_item);
    let new_handle = fleet.begin_contact(3, 1);
    fleet.run_steps(1000, &mut send_item);
    assert!(fleet.is_trusted(3, new_handle));
    forwarded_count
}

#[test]
fn flooding_robot_is_limited_and_its_target_stays_trusted() {
    let forwarded_count = flood_target(6000, ExchangeMessage::Ciphertext(Box::new([0; _])));
    // An item costs 20 ms, of 6 s and a burst of 2 s.
    assert!(
        (300..=420).contains(&forwarded_count),
        "{forwarded_count} of 3000 items"
    );
}

#[test]
fn replies_to_a_flooding_robot_leave_the_rate_limit_of_its_target() {
    flood_target(60_000, ExchangeMessage::PublicKey(()));
}

#[test]
fn late_replies_of_one_gateway_delay_no_contact() {
    (1000..1500)
        .step_by(50)
        .for_each(check_contacts_after_late_replies);
}

fn check_contacts_after_late_replies(delay_ms: u64) {
    let mut fleet = Fleet::boot(4);
    fleet.run_for(3000);
    // Gateway 0 claims a newer epoch. It withholds its replies to the requests for that epoch change.
    let (mut withheld, mut start_time) = (Vec::new(), None);
    while start_time.is_none_or(|start| fleet.now < start + Duration::from_millis(delay_ms)) {
        fleet.run_for(2);
        for datagram in std::mem::take(&mut fleet.in_flight) {
            let request = match decode_unverified_request(&datagram.payload) {
                Ok((_, SessionRequest::Object(request))) => Ok(request),
                Ok((
                    _,
                    SessionRequest::Sync(Sync {
                        lease: Some(lease),
                        site_version,
                        ..
                    }),
                )) => {
                    let config = fleet.site.create_robot_config(0);
                    Ok(lease.to_request(config.site, config.robot_id, site_version))
                }
                _ => RobotMessage::decode(&datagram.payload)
                    .map(|RobotMessage::Request(request)| request),
            };
            let (Ok(request), true) = (request, datagram.source == get_robot_address(0)) else {
                fleet.in_flight.push_back(datagram);
                continue;
            };
            if datagram.destination != get_gateway_address(0) {
                fleet.in_flight.extend(start_time.and(Some(datagram)));
                continue;
            }
            let refusal = Datagram {
                source: datagram.destination,
                destination: datagram.source,
                payload: codec::encode(&GatewayMessage::Refusal(Refusal {
                    request_id: request.request_id,
                    reason: match request.query {
                        Query::EpochChange => RefusalReason::Pending,
                        _ => RefusalReason::NewerEpoch,
                    },
                })),
            };
            if request.query == Query::EpochChange {
                let is_early = fleet.now
                    < *start_time.get_or_insert(fleet.now) + Duration::from_millis(delay_ms - 400);
                withheld.extend(is_early.then_some(refusal));
            } else if start_time.is_none() {
                fleet.in_flight.push_back(refusal);
            }
        }
    }
    fleet.in_flight.extend(withheld);
    fleet.run_for(2);
    let handles = [1, 2, 3].map(|target| fleet.begin_contact(0, target));
    fleet.run_for(150);
    assert!(handles.iter().all(|handle| fleet.is_trusted(0, *handle)));
}

/// Returns a fleet, the address of robot 1's second gateway, and the address from which that one forwards.
fn boot_with_forwarding_gateway() -> (Fleet, SocketAddr, SocketAddr) {
    let faulty_address = SocketAddr::from(([127, 0, 0, 9], 0));
    let forwarding_address = get_robot_address(99);
    let mut fleet = Fleet::boot(2);
    fleet.robots[1]
        .set_gateways(fleet.now, &[get_gateway_address(0), faulty_address])
        .unwrap();
    (fleet, faulty_address, forwarding_address)
}

#[test]
fn gateway_that_forwards_a_session_does_not_capture_the_deliveries_of_another() {
    let (mut fleet, faulty_address, forwarding_address) = boot_with_forwarding_gateway();
    // The faulty gateway forwards everything between robot 1 and gateway 0, except deliveries.
    // It replays the first of those, and forwards the robot's answers to stay its latest address.
    let first_delivery = Rc::new(OnceCell::new());
    let recorded_delivery = Rc::clone(&first_delivery);
    fleet.filter = Box::new(move |datagram| {
        if datagram.destination == faulty_address {
            (datagram.source, datagram.destination) = (forwarding_address, get_gateway_address(0));
        } else if datagram.destination == forwarding_address {
            (datagram.source, datagram.destination) = (faulty_address, get_robot_address(1));
            if let Ok(SessionReply::Delivery(_)) = decode_unverified_reply(&datagram.payload) {
                recorded_delivery.get_or_init(|| datagram.clone());
                return false;
            }
        }
        true
    });
    let handle = fleet.begin_contact(0, 1);
    fleet.run_for(3000);
    fleet.run_steps(30_000, |fleet| {
        fleet.in_flight.extend(first_delivery.get().cloned());
        assert!(fleet.is_trusted(0, handle));
    });
}

#[test]
fn gateway_that_forwards_a_session_captures_no_delivery_behind_destination_nat() {
    let public_address = SocketAddr::from(([127, 0, 0, 8], 7500));
    let forwarding_address = get_robot_address(99);
    for (faulty_address, is_withholding) in [
        (([127, 0, 0, 7], 7500), true),
        (([127, 0, 0, 9], 7500), true),
        (([127, 0, 0, 8], 7499), true),
        (([127, 0, 0, 8], 7501), true),
        (([127, 0, 0, 9], 7500), false),
    ] {
        let (mut fleet, faulty_address) = (Fleet::boot(2), SocketAddr::from(faulty_address));
        fleet.robots[1]
            .set_gateways(fleet.now, &[public_address, faulty_address])
            .unwrap();
        let first_delivery = Rc::new(OnceCell::new());
        let recorded_delivery = Rc::clone(&first_delivery);
        // The deliveries that the gateway has sent to the forwarder, and to its robot.
        let deliveries = Rc::new(RefCell::new([BTreeSet::new(), BTreeSet::new()]));
        let recorded_deliveries = Rc::clone(&deliveries);
        fleet.filter = Box::new(move |datagram| {
            if let Ok(SessionReply::Delivery(delivery)) = decode_unverified_reply(&datagram.payload)
                && let Some(index) = [forwarding_address, get_robot_address(1)]
                    .iter()
                    .position(|address| *address == datagram.destination)
            {
                recorded_deliveries.borrow_mut()[index].insert(codec::encode(&delivery.items));
            }
            if datagram.destination == public_address {
                datagram.destination = get_gateway_address(0);
            } else if datagram.destination == faulty_address {
                (datagram.source, datagram.destination) =
                    (forwarding_address, get_gateway_address(0));
            } else if datagram.destination == forwarding_address {
                (datagram.source, datagram.destination) = (faulty_address, get_robot_address(1));
                if let Ok(SessionReply::Delivery(_)) = decode_unverified_reply(&datagram.payload)
                    && is_withholding
                {
                    recorded_delivery.get_or_init(|| datagram.clone());
                    return false;
                }
            } else if (datagram.source, datagram.destination)
                == (get_gateway_address(0), get_robot_address(1))
            {
                datagram.source = public_address;
            }
            true
        });
        let handles = [fleet.begin_contact(0, 1), fleet.begin_contact(1, 0)];
        fleet.run_for(3000);
        deliveries.take();
        fleet.run_steps(30_000, |fleet| {
            fleet.in_flight.extend(first_delivery.get().cloned());
            assert!(
                fleet.is_trusted(0, handles[0]) && fleet.is_trusted(1, handles[1]),
                "faulty_address {faulty_address}, is_withholding {is_withholding}"
            );
        });
        // A shared IP address is the open bug gateway-takes-over-session-behind-nat.
        if faulty_address.ip() != public_address.ip() {
            let [forwarded, direct] = deliveries.take();
            assert!(!direct.is_empty());
            assert_eq!(
                forwarded.difference(&direct).count(),
                0,
                "faulty_address {faulty_address}, is_withholding {is_withholding}"
            );
        }
    }
}

#[test]
fn gateway_that_forwards_a_session_after_a_failover_gets_no_session_reply() {
    let (mut fleet, faulty_address, forwarding_address) = boot_with_forwarding_gateway();
    fleet.filter = Box::new(move |datagram| {
        if datagram.destination == faulty_address {
            (datagram.source, datagram.destination) = (forwarding_address, get_gateway_address(0));
        } else if datagram.destination == forwarding_address {
            (datagram.source, datagram.destination) = (faulty_address, get_robot_address(1));
        }
        true
    });
    fleet.begin_contact(1, 0);
    fleet.run_for(3000);
    let mut forwarded_count = 0;
    fleet.run_steps(3000, |fleet| {
        // The loss of the direct replies makes robot 1 send through the faulty gateway.
        fleet
            .in_flight
            .retain(|datagram| datagram.destination != get_robot_address(1));
        for datagram in &fleet.in_flight {
            if datagram.destination == faulty_address {
                forwarded_count +=
                    usize::from(decode_unverified_request(&datagram.payload).is_ok());
            } else if datagram.destination == forwarding_address {
                assert!(decode_unverified_reply(&datagram.payload).is_err());
            }
        }
    });
    assert!(forwarded_count > 0);
}

#[test]
fn gateway_that_withholds_after_a_failover_is_left_whatever_its_echoes_say() {
    for (index, is_echo_false) in [(0, false), (1, false), (1, true)] {
        let (mut fleet, gateway) = FaultyGateway::boot_fleet(index);
        let handle = fleet.begin_contact(0, 1);
        fleet.begin_contact(1, 0);
        let (mut step_count, mut distrust_count, mut withheld_count) = (0, 0, 0);
        fleet.run_steps(60_000, |fleet| {
            step_count += 1;
            // A short outage of the correct gateway moves the robots to the faulty one.
            if (1000..2500).contains(&step_count) {
                fleet
                    .in_flight
                    .retain(|datagram| datagram.source != get_gateway_address(0));
            }
            let arrival_time = fleet.now + Duration::from_millis(2);
            for datagram in &mut fleet.in_flight {
                if datagram.source == get_gateway_address(index)
                    && let Ok(SessionReply::Delivery(mut delivery)) =
                        decode_unverified_reply(&datagram.payload)
                {
                    if is_echo_false {
                        delivery.echo = delivery.echo.map(|echo| {
                            echo.add_duration(echo.compute_age(arrival_time).unwrap_or_default())
                        });
                    }
                    if step_count > 5000 {
                        // The failover may take 5 s, as in the field tests.
                        withheld_count += delivery.items.len() * usize::from(step_count > 7500);
                        delivery.items.clear();
                    }
                    datagram.payload.clear();
                    gateway.keys[&usize::from(datagram.destination.port() - 1)]
                        .encode_reply(&SessionReply::Delivery(delivery), &mut datagram.payload);
                }
            }
            distrust_count += usize::from(step_count > 5000 && !fleet.is_trusted(0, handle));
        });
        assert_eq!((distrust_count, withheld_count), (0, 0), "gateway {index}");
    }
}

#[test]
fn retransmissions_of_one_neighbour_keep_no_robot_at_a_withholding_gateway() {
    const NEIGHBOUR_COUNT: usize = 6;
    for faulty_address in [0, 1].map(get_gateway_address) {
        let (mut fleet, mut contacts) = (Fleet::boot(NEIGHBOUR_COUNT as u32 + 1), Vec::new());
        fleet.run_for(1000);
        for observer in 0..NEIGHBOUR_COUNT {
            for target in (0..NEIGHBOUR_COUNT).filter(|&target| target != observer) {
                contacts.push((observer, target, fleet.begin_contact(observer, target)));
            }
        }
        let handle = fleet.begin_contact(1, NEIGHBOUR_COUNT);
        fleet.run_for(3000);
        fleet.robots[1].end_contact(handle);
        // The faulty gateway forwards only the syncs of robot 0, which uses no other and ignores answers.
        let compromised_address = get_robot_address(0);
        fleet.filter = Box::new(move |datagram| {
            if let Ok((_, SessionRequest::Sync(_))) = decode_unverified_request(&datagram.payload) {
                return (datagram.source == compromised_address)
                    == (datagram.destination == faulty_address);
            }
            let reply = decode_unverified_reply(&datagram.payload);
            datagram.destination != compromised_address
                || !matches!(reply, Ok(SessionReply::Delivery(_)))
        });
        for time_s in 0..32 {
            // A new contact restarts the backoff of the retransmissions.
            for (_, target, handle) in contacts.iter_mut().filter(|(observer, ..)| *observer == 0) {
                fleet.robots[0].end_contact(*handle);
                *handle = fleet.begin_contact(0, *target);
            }
            fleet.run_for(950);
            let handle =
                (time_s >= 8 && time_s % 4 == 0).then(|| fleet.begin_contact(1, NEIGHBOUR_COUNT));
            fleet.run_for(50);
            if let Some(handle) = handle {
                assert!(fleet.is_trusted(1, handle), "time_s {time_s}");
                fleet.robots[1].end_contact(handle);
            }
        }
        assert!(fleet.robots[0].get_peer_statistics().retransmission_count > 100);
    }
}
