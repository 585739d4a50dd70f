//! The session keys of one robot, which its gateways hold too.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use qlease_core::session::{
    Batch, Delivery, HandshakeReply, SessionKey, SessionReply, SessionRequest,
    decode_unverified_reply, decode_unverified_request,
};
use qlease_robot::RobotKey;

pub(super) struct SessionKeys {
    robot_key: RobotKey,
    keys: BTreeMap<SocketAddr, SessionKey>,
}

impl SessionKeys {
    pub(super) fn new(robot_key: RobotKey) -> Self {
        Self {
            robot_key,
            keys: BTreeMap::new(),
        }
    }

    /// Learns the key in `datagram` if it is a welcome, and decodes it if it is a delivery.
    pub(super) fn read_inbound(
        &mut self,
        gateway: SocketAddr,
        datagram: &[u8],
    ) -> Option<Delivery> {
        if let Ok(SessionReply::Delivery(delivery)) = decode_unverified_reply(datagram) {
            return Some(delivery);
        }
        if let Ok(HandshakeReply::Welcome { ciphertext, .. }) = HandshakeReply::decode(datagram) {
            let secret = self.robot_key.decapsulate_secret(&ciphertext);
            self.keys.insert(gateway, SessionKey::new(&secret));
        }
        None
    }

    pub(super) fn get_key(&self, gateway: SocketAddr) -> Option<&SessionKey> {
        self.keys.get(&gateway)
    }

    /// Returns `gateway` with the datagram in which it would send `delivery`.
    pub(super) fn encode_delivery(
        &self,
        gateway: SocketAddr,
        delivery: Delivery,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        let mut datagram = Vec::new();
        self.get_key(gateway)?
            .encode_reply(&SessionReply::Delivery(delivery), &mut datagram);
        Some((gateway, datagram))
    }
}

pub(super) fn decode_batch(datagram: &[u8]) -> Option<Batch> {
    match decode_unverified_request(datagram) {
        Ok((_, SessionRequest::Batch(batch))) => Some(batch),
        _ => None,
    }
}
