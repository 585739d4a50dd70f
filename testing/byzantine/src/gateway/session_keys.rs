//! The session keys of one robot, which its gateways hold too.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use qlease_core::session::{
    Delivery, DeliveryItem, EncodedItems, HandshakeReply, PeerName, SessionKey, SessionReply,
    SessionRequest, Sync, decode_unverified_reply, decode_unverified_request,
};
use qlease_core::{GrantIndex, GrantTable, RobotId};
use qlease_robot::RobotKey;

/// Decodes and encodes the deliveries of one robot.
pub struct SessionKeys {
    robot_key: RobotKey,
    keys: BTreeMap<SocketAddr, SessionKey>,
    /// The holders of the grants that the robot has been sent.
    robots: BTreeMap<GrantIndex, RobotId>,
    /// The holders of the other grants.
    initial_table: GrantTable,
}

impl SessionKeys {
    /// `initial_table` has the grants that the robot knows without being sent them.
    pub fn new(robot_key: RobotKey, initial_table: GrantTable) -> Self {
        Self {
            robot_key,
            initial_table,
            keys: BTreeMap::new(),
            robots: BTreeMap::new(),
        }
    }

    /// Learns the key in `datagram` if it is a welcome, and decodes it if it is a delivery.
    pub fn read_inbound(&mut self, gateway: SocketAddr, datagram: &[u8]) -> Option<Delivery> {
        if let Ok(SessionReply::Delivery(delivery)) = decode_unverified_reply(datagram) {
            for item in &delivery.items {
                if let DeliveryItem::Grant(membership) = item {
                    self.robots
                        .insert(membership.grant.index, membership.grant.robot.clone());
                }
            }
            return Some(delivery);
        }
        if let Ok(HandshakeReply::Welcome { ciphertext, .. }) = HandshakeReply::decode(datagram) {
            let secret = self.robot_key.decapsulate_secret(&ciphertext);
            self.keys.insert(gateway, SessionKey::new(&secret));
        }
        None
    }

    /// Finds the robot that `name` stands for.
    pub fn find_robot<'a>(&'a self, name: &'a PeerName) -> Option<&'a RobotId> {
        match name {
            PeerName::Index(index) => self
                .robots
                .get(index)
                .or_else(|| Some(&self.initial_table.find_grant(*index)?.robot)),
            PeerName::Id(robot) => Some(robot),
        }
    }

    pub(super) fn find_sender<'a>(&'a self, item: &'a DeliveryItem) -> Option<&'a RobotId> {
        match item {
            DeliveryItem::Proof(proof) => self.find_robot(&proof.peer),
            DeliveryItem::Exchange { peer, .. } => Some(peer),
            _ => None,
        }
    }

    /// Returns the key of the last session with `gateway`.
    pub fn get_key(&self, gateway: SocketAddr) -> Option<&SessionKey> {
        self.keys.get(&gateway)
    }

    /// Returns `gateway` with each datagram in which it would send `delivery`.
    pub fn encode_delivery(
        &self,
        gateway: SocketAddr,
        delivery: Delivery,
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        let Some(key) = self.get_key(gateway) else {
            return Vec::new();
        };
        let mut parts = vec![EncodedItems::default()];
        for item in &delivery.items {
            while !parts.last_mut().is_some_and(|items| items.try_push(item)) {
                parts.push(EncodedItems::default());
            }
        }
        Vec::from_iter(parts.iter().map(|items| {
            let mut datagram = Vec::new();
            key.encode_delivery(delivery.echo, items, &mut datagram);
            (gateway, datagram)
        }))
    }
}

/// Decodes `datagram` if it is a sync, without verifying its MAC.
pub fn decode_sync(datagram: &[u8]) -> Option<Sync> {
    match decode_unverified_request(datagram) {
        Ok((_, SessionRequest::Sync(sync))) => Some(sync),
        _ => None,
    }
}
