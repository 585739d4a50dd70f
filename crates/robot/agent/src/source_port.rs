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
/// A gateway that refuses hides the silence of another. A refusal is usually true, so this is long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(20);

/// Decides when the driver of a [`Robot`] replaces its UDP socket.
#[derive(Debug)]
pub struct SourcePort {
    listen_address: SocketAddr,
    uses_free_port: bool,
    /// Since when the current port has given no lease.
    outage_start_time: Option<MonotonicTime>,
}

impl SourcePort {
    /// Creates the state of a socket that is bound to `listen_address`.
    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            listen_address,
            uses_free_port: false,
            outage_start_time: None,
        }
    }

    /// Returns the address to which a new socket must be bound, if one is due. A fixed port alternates
    /// with a free one, because a firewall may admit no other.
    pub fn poll_address(&mut self, robot: &Robot, now: MonotonicTime) -> Option<SocketAddr> {
        let reason = match robot.get_motion_mode(now) {
            // A full queue drops replies too, and another port would need another cookie.
            MotionMode::Conservative {
                reason: ConservativeReason::GatewayUnreachable,
                ..
            } if robot.has_radio_overload(now) => Some(ConservativeReason::RenewalLate),
            MotionMode::Conservative { reason, .. } => Some(reason),
            MotionMode::Normal { .. } => None,
        };
        self.advance_time(reason, now)
    }

    fn advance_time(
        &mut self,
        reason: Option<ConservativeReason>,
        now: MonotonicTime,
    ) -> Option<SocketAddr> {
        let start_time = self.outage_start_time.take().unwrap_or(now);
        let timeout = match reason? {
            ConservativeReason::GatewayUnreachable => SILENCE_TIMEOUT,
            ConservativeReason::NoGrant => return None,
            _ => REFUSAL_TIMEOUT,
        };
        if now < start_time + timeout {
            self.outage_start_time = Some(start_time);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_changes_also_while_another_gateway_refuses() {
        for (reason, expected_count) in [
            (None, 0),
            (Some(ConservativeReason::NoGrant), 0),
            (Some(ConservativeReason::NoQuorum), 2),
            (Some(ConservativeReason::GatewayUnreachable), 15),
        ] {
            let mut port = SourcePort::new(([0, 0, 0, 0], 0).into());
            let times = (0..60).map(|time_s| MonotonicTime::ZERO + Duration::from_secs(time_s));
            let changes = times.filter_map(|now| port.advance_time(reason, now));
            assert_eq!(changes.count(), expected_count, "{reason:?}");
        }
    }
}
