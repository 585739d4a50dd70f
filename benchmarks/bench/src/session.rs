//! The gateway sessions of generated robots.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Result, bail};
use qlease_clock::read_wall_time;
use qlease_core::radio::{Cookie, DATAGRAM_SIZE_MAX};
use qlease_core::session::{
    Destination, HandshakeReply, Hello, SessionHeader, SessionKey, SessionRequest,
};
use qlease_core::{GrantIndex, RobotId};

use crate::deployment::derive_robot_key;

const HELLO_TIMEOUT: Duration = Duration::from_millis(200);
const HELLO_COUNT_MAX: usize = 50;

pub struct RobotSession {
    pub grant_index: GrantIndex,
    pub key: SessionKey,
    destination: Destination,
}

impl RobotSession {
    pub fn open(gateway: SocketAddr, robot_id: RobotId, grant_index: GrantIndex) -> Result<Self> {
        let robot_key = derive_robot_key(&robot_id);
        let hello = Hello {
            request_id: 0,
            robot: robot_id.clone(),
            public_key: Box::new(robot_key.derive_public_key()),
        }
        .encode();
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_read_timeout(Some(HELLO_TIMEOUT))?;
        let mut buffer = [0; DATAGRAM_SIZE_MAX];
        for _ in 0..HELLO_COUNT_MAX {
            socket.send_to(&hello, gateway)?;
            while let Ok(size) = socket.recv(&mut buffer) {
                if let Ok(HandshakeReply::Welcome { ciphertext, .. }) =
                    HandshakeReply::decode(&buffer[..size])
                {
                    let key = SessionKey::new(&robot_key.decapsulate_secret(&ciphertext));
                    return Ok(Self {
                        grant_index,
                        key,
                        destination: gateway.into(),
                    });
                }
            }
        }
        bail!("gateway {gateway} answered none of {HELLO_COUNT_MAX} hellos of {robot_id}")
    }

    /// The clock serves as the sequence number, so that successive generators can use a session.
    pub fn encode_request(&self, cookie: Cookie, request: &SessionRequest) -> Vec<u8> {
        let header = SessionHeader {
            session_id: self.key.get_id(),
            instance_id: 0,
            sequence: read_wall_time().0,
            cookie,
            destination: self.destination,
        };
        self.key.encode_request(header, request)
    }
}
