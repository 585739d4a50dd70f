//! One robot's emulated radio hop.
//!
//! A datagram crosses the sender's access point before it is sent, and the receiver's after it is
//! received. Peer traffic is therefore delayed, dropped and counted twice.

use std::net::SocketAddr;

use qlease_netem::{StationId, Transmission, UDP_IP_HEADER_BYTES};

use super::context::WorkerContext;
use super::frame_log::{Content, FrameRecord};
use super::partition::find_access_point_start;
use crate::metrics::{Counter, Recorder};
use crate::time::RunTime;
use crate::world::RobotIndex;

/// A datagram between a robot and its access point.
#[derive(Clone, Debug)]
pub(super) struct Frame {
    /// The robot's index in its worker.
    pub(super) slot: usize,
    pub(super) direction: Direction,
    pub(super) remote: SocketAddr,
    pub(super) payload: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Direction {
    Inbound,
    Outbound,
    /// Inbound, from the gateways' multicast group.
    Multicast,
    /// Between a proxied vehicle and its broker, in either direction.
    Broker,
}

/// Whom a robot can reach, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    Nobody,
    Peers,
    Everybody,
}

pub(super) struct Link {
    pub(super) slot: usize,
    pub(super) robot: RobotIndex,
    pub(super) site: usize,
    /// `None` on a network without radio emulation, and for a core that runs in a proxy.
    pub(super) station: Option<StationId>,
    /// The station of a proxied vehicle, which carries only MQTT.
    pub(super) vehicle_station: Option<StationId>,
    pub(super) is_proxied: bool,
    /// The first robot of the station's access point.
    pub(super) access_point: RobotIndex,
    pub(super) reach: Reach,
    /// Whether the access point drops datagrams from other robots, after their first hop.
    pub(super) is_isolated: bool,
}

impl Link {
    /// Associates the station with the access point at which `robot` starts.
    pub(super) fn move_station(&mut self, context: &mut WorkerContext, robot: RobotIndex) {
        if let Some(station) = self.station.or(self.vehicle_station) {
            self.access_point = find_access_point_start(&context.fleet.world, robot);
            let access_point = context.access_points[&self.access_point];
            context.radio.move_station(station, access_point);
        }
    }

    pub(super) fn send_datagram(
        &self,
        context: &mut WorkerContext,
        now: RunTime,
        destination: SocketAddr,
        payload: Vec<u8>,
    ) {
        if let Some(payload) =
            self.start_hop(context, now, Direction::Outbound, destination, payload)
        {
            self.forward_datagram(context, destination, &payload);
        }
    }

    /// Puts a datagram on the air, and returns it if it has already arrived. Otherwise it is lost,
    /// or the radio returns it later as a [`Frame`].
    pub(super) fn start_hop<P: AsRef<[u8]> + Into<Vec<u8>>>(
        &self,
        context: &mut WorkerContext,
        now: RunTime,
        direction: Direction,
        remote: SocketAddr,
        payload: P,
    ) -> Option<P> {
        let (counter, required_reach) =
            if context.fleet.options.gateways[self.site].contains(&remote) {
                (Counter::GatewayBytes, Reach::Everybody)
            } else {
                (Counter::PeerBytes, Reach::Peers)
            };
        let is_from_peer = (direction, required_reach) == (Direction::Inbound, Reach::Peers);
        if self.reach < required_reach || self.is_isolated && is_from_peer {
            return None;
        }
        let length = payload.as_ref().len();
        let count_frame = |recorder: &mut Recorder| {
            recorder.add_count(self.site, counter, (length + UDP_IP_HEADER_BYTES) as u64);
            recorder.add_count(self.site, Counter::Frames, 1);
        };
        let Some(station) = self.station else {
            if !self.is_proxied {
                count_frame(&mut context.recorder);
            }
            return Some(payload);
        };
        let content =
            (context.fleet.frame_log.as_ref()).map(|_| Content::from_datagram(payload.as_ref()));
        let frame = Frame {
            slot: self.slot,
            direction,
            remote,
            payload: payload.into(),
        };
        let now_us = context.to_unix_us(now);
        let used_before_us = context.radio.get_used_airtime_us();
        let own_before_us = context.radio.get_own_airtime_us();
        let transmission = context.radio.transmit(now_us, station, length, frame);
        let own_airtime_us = context.radio.get_own_airtime_us() - own_before_us;
        if let Some((log, content)) = context.fleet.frame_log.as_ref().zip(content) {
            log.write_record(&FrameRecord {
                time_s: now.as_seconds(),
                robot: self.robot,
                remote,
                is_outbound: direction == Direction::Outbound,
                size: length,
                own_airtime_us,
                is_lost: transmission != Transmission::Scheduled,
                content,
            });
        }
        if let Transmission::Scheduled | Transmission::Lost = transmission {
            count_frame(&mut context.recorder);
            let airtime_us = context.radio.get_used_airtime_us() - used_before_us;
            context
                .recorder
                .add_airtime(self.site, self.access_point, airtime_us);
            (context.recorder).add_count(self.site, Counter::OwnAirtimeUs, own_airtime_us);
        }
        None
    }

    pub(super) fn forward_datagram(
        &self,
        context: &mut WorkerContext,
        destination: SocketAddr,
        payload: &[u8],
    ) {
        if (context.sink)(self.slot, destination, payload).is_err() {
            context.recorder.measurements.generator.send_failure_count += 1;
        }
    }
}
