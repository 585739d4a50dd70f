//! Changes a robot's source port after lasting silence.
//!
//! A router that has forwarded one datagram without its NAT rule keeps that entry for as long as the
//! robot retries from the same port.

use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_robot::{ConservativeReason, MotionMode, Robot};

/// It exceeds the longest interval between renewal attempts, so that each port is tried.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Decides when the driver of a [`Robot`] replaces its UDP socket.
#[derive(Debug)]
pub struct SourcePort {
    listen_address: SocketAddr,
    uses_free_port: bool,
    deadline: Option<MonotonicTime>,
}

impl SourcePort {
    /// Creates the state of a socket that is bound to `listen_address`.
    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            listen_address,
            uses_free_port: false,
            deadline: None,
        }
    }

    /// Returns the address to which a new socket must be bound, if one is due. A fixed port alternates
    /// with a free one, because a firewall may admit no other.
    pub fn poll_address(&mut self, robot: &Robot, now: MonotonicTime) -> Option<SocketAddr> {
        let deadline = self.deadline.take().unwrap_or(now + SILENCE_TIMEOUT);
        let MotionMode::Conservative {
            reason: ConservativeReason::GatewayUnreachable,
            ..
        } = robot.get_motion_mode(now)
        else {
            return None;
        };
        if now < deadline {
            self.deadline = Some(deadline);
            return None;
        }
        self.uses_free_port = !self.uses_free_port;
        let mut address = self.listen_address;
        if self.uses_free_port {
            address.set_port(0);
        }
        Some(address)
    }
}
