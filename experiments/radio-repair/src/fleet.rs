//! The robots of one access point and their site, in virtual time with steps of 1 ms.

use std::ops::Range;
use std::time::Duration;

use qlease_core::radio::{FragmentMask, Request, RobotMessage, Selection};
use qlease_core::{ClockReading, Digest, MonotonicTime, codec};
use qlease_netem::{Radio, RadioConfig, StationId, Transmission, UDP_IP_HEADER_BYTES};
use qlease_robot::{Event, Robot, Transmit};

use crate::parity::{Decoder, ShardHeader, encode_reply};
use crate::site::{Reply, ScriptedSite, create_robot_key, get_gateway_address, get_true_time};

const ROBOT_COUNT: usize = 60;
const WARM_UP_MS: u64 = 10_000;
/// The one-way delay to the farthest replica on the `warehouse` network.
const FEED_DELAY: Duration = Duration::from_millis(35);
/// The part of every 20 s during which the fault is active.
const FAULT_WINDOW_MS: Range<u64> = 12_000..15_000;
/// A robot also asks a neighbour when its lease has less than this left.
const NEIGHBOUR_MARGIN: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Design {
    /// The product.
    Selective,
    /// This many parity datagrams follow each fragmented reply. Retransmission remains as a fallback.
    Parity(usize),
    /// A retransmission repeats every fragment.
    WholeObject,
    /// As `WholeObject`, and a timeout requests the object instead of probing.
    WithoutProbes,
    /// Probes also go to a neighbour.
    Neighbour,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    ReplicaStall,
    /// This many robots reach no gateway, but still reach their neighbours.
    GatewaysUnreachable(usize),
}

#[derive(Clone, Copy)]
pub struct Conditions {
    pub radio: RadioConfig,
    pub change_interval_ms: u64,
    pub fault: Fault,
}

pub struct Measurement {
    pub renewal_p99_ms: f64,
    pub renewal_p999_ms: f64,
    pub conservative_percent: f64,
    pub bytes_per_robot_s: f64,
}

#[derive(Clone)]
enum Frame {
    ToGateway {
        gateway_index: usize,
        payload: Vec<u8>,
    },
    ToRobot {
        header: Option<ShardHeader>,
        payload: Vec<u8>,
    },
    ToNeighbour {
        requester_index: usize,
        request: Request,
    },
    /// The first of the two hops between robots.
    ToAccessPoint {
        destination_index: usize,
        size: usize,
        frame: Box<Frame>,
    },
}

struct Fleet {
    design: Design,
    now: MonotonicTime,
    active_fault: Fault,
    site: ScriptedSite,
    radio: Radio<(usize, Frame)>,
    robots: Vec<(Robot, StationId, Decoder)>,
    latencies_ms: Vec<f64>,
    conservative_ms: u64,
    frame_count: u64,
    air_bytes: u64,
}

pub fn measure_design(
    design: Design,
    conditions: Conditions,
    duration_s: u64,
    seed: u64,
) -> Measurement {
    let mut fleet = Fleet::new(conditions.radio, seed);
    let mut warm_up_bytes = 0;
    for time_ms in 1..=WARM_UP_MS + duration_s * 1000 {
        fleet.now = MonotonicTime::from_millis(time_ms);
        if time_ms == WARM_UP_MS {
            (fleet.design, fleet.latencies_ms, fleet.conservative_ms) = (design, Vec::new(), 0);
            warm_up_bytes = fleet.air_bytes;
        }
        fleet.active_fault = if FAULT_WINDOW_MS.contains(&(time_ms % 20_000)) {
            conditions.fault
        } else {
            Fault::None
        };
        fleet.site.is_stalled = fleet.active_fault == Fault::ReplicaStall;
        if time_ms % conditions.change_interval_ms == 0 {
            fleet.site.change_grants(fleet.now, [1399], []);
        }
        fleet.run_step();
    }
    fleet.latencies_ms.sort_by(f64::total_cmp);
    let get_quantile =
        |quantile: f64| fleet.latencies_ms[(fleet.latencies_ms.len() as f64 * quantile) as usize];
    let robot_seconds = (ROBOT_COUNT as u64 * duration_s) as f64;
    Measurement {
        renewal_p99_ms: get_quantile(0.99),
        renewal_p999_ms: get_quantile(0.999),
        conservative_percent: fleet.conservative_ms as f64 / 10.0 / robot_seconds,
        bytes_per_robot_s: (fleet.air_bytes - warm_up_bytes) as f64 / robot_seconds,
    }
}

/// Boots all robots at once. Returns when the last one left conservative mode for good, in
/// milliseconds, and the bytes that each used in the first 15 s.
pub fn measure_boot(radio: RadioConfig, seed: u64) -> (u64, u64) {
    let (mut fleet, mut last_conservative_ms) = (Fleet::new(radio, seed), 0);
    for time_ms in 1..=15_000 {
        (fleet.now, fleet.conservative_ms) = (MonotonicTime::from_millis(time_ms), 0);
        fleet.run_step();
        if fleet.conservative_ms > 0 {
            last_conservative_ms = time_ms;
        }
    }
    (last_conservative_ms, fleet.air_bytes / ROBOT_COUNT as u64)
}

/// Spreads the robots' wall clocks over +-250 ms.
fn read_clocks(now: MonotonicTime, index: usize) -> ClockReading {
    let offset = Duration::from_millis((500 * index / (ROBOT_COUNT - 1)) as u64);
    ClockReading {
        monotonic: now,
        wall: get_true_time(now) + offset - Duration::from_millis(250),
    }
}

impl Fleet {
    fn new(radio_config: RadioConfig, seed: u64) -> Self {
        let (mut site, mut radio, now) = (
            ScriptedSite::new(ROBOT_COUNT as u32, 2400),
            Radio::new(seed),
            MonotonicTime::ZERO,
        );
        site.feed_delays = [FEED_DELAY; 2];
        let access_point = radio.add_access_point(radio_config);
        let robots = (0..ROBOT_COUNT).map(|index| {
            let (config, key) = (
                site.create_robot_config(index as u32),
                create_robot_key(index as u32),
            );
            let robot = Robot::new(
                config,
                key,
                Digest::compute("seed", &(seed, index)).0,
                read_clocks(now, index),
            );
            (
                robot.expect("the configuration is valid"),
                radio.add_station(access_point),
                Decoder::default(),
            )
        });
        let robots = robots.collect();
        Self {
            design: Design::Selective,
            now,
            active_fault: Fault::None,
            site,
            radio,
            robots,
            latencies_ms: Vec::new(),
            conservative_ms: 0,
            frame_count: 0,
            air_bytes: 0,
        }
    }

    fn run_step(&mut self) {
        for reply in self.site.run_step(self.now) {
            self.send_reply(reply.1.port().into(), vec![reply]);
        }
        while let Some((index, frame)) = self.radio.poll_frame(self.now.0) {
            self.deliver_frame(index, frame);
        }
        for index in 0..ROBOT_COUNT {
            let robot = &mut self.robots[index].0;
            if robot.poll_timeout() <= self.now {
                robot.handle_timeout(read_clocks(self.now, index));
            }
            self.latencies_ms
                .extend(std::iter::from_fn(|| robot.poll_event()).filter_map(compute_latency_ms));
            self.conservative_ms += u64::from(!robot.get_motion_mode(self.now).is_normal());
            while let Some(transmit) = self.robots[index].0.poll_transmit() {
                self.send_request(index, &transmit);
            }
        }
    }

    fn send_request(&mut self, index: usize, transmit: &Transmit) {
        let Ok(RobotMessage::Request(mut request)) = RobotMessage::decode(&transmit.payload) else {
            return;
        };
        let is_lease_ending = !self.robots[index]
            .0
            .get_motion_mode(self.now + NEIGHBOUR_MARGIN)
            .is_normal();
        match (self.design, &mut request.selection) {
            (Design::WholeObject | Design::WithoutProbes, Selection::Missing { mask, .. }) => {
                *mask = FragmentMask::MAX
            }
            (Design::WithoutProbes, selection @ Selection::Nothing) => *selection = Selection::All,
            (Design::Neighbour, Selection::Nothing) if is_lease_ending => {
                let neighbour_index =
                    (index + 1 + request.request_id as usize % (ROBOT_COUNT - 1)) % ROBOT_COUNT;
                let frame = Frame::ToNeighbour {
                    requester_index: index,
                    request: request.clone(),
                };
                self.send_to_peer(index, neighbour_index, transmit.payload.len(), frame);
            }
            _ => {}
        }
        let (gateway_index, payload) = (
            transmit.destination.port().into(),
            codec::encode(&RobotMessage::Request(request)),
        );
        self.transmit_frame(
            index,
            payload.len(),
            Frame::ToGateway {
                gateway_index,
                payload,
            },
        );
    }

    fn send_reply(&mut self, index: usize, replies: Vec<Reply>) {
        let datagrams: Vec<_> = replies
            .into_iter()
            .map(|(_, _, datagram)| datagram)
            .collect();
        if let (Design::Parity(parity_count), 4..) = (self.design, datagrams.len()) {
            for (header, payload) in encode_reply(self.frame_count, datagrams, parity_count) {
                self.transmit_frame(
                    index,
                    payload.len(),
                    Frame::ToRobot {
                        header: Some(header),
                        payload,
                    },
                );
            }
            return;
        }
        for payload in datagrams {
            self.transmit_frame(
                index,
                payload.len(),
                Frame::ToRobot {
                    header: None,
                    payload,
                },
            );
        }
    }

    fn deliver_frame(&mut self, index: usize, frame: Frame) {
        match frame {
            Frame::ToGateway { .. } if matches!(self.active_fault, Fault::GatewaysUnreachable(count) if index < count) =>
                {}
            Frame::ToGateway {
                gateway_index,
                payload,
            } => {
                let replies = self.site.handle_datagram(
                    self.now,
                    gateway_index,
                    ([127, 0, 0, 2], index as u16).into(),
                    &payload,
                );
                self.send_reply(index, replies);
            }
            Frame::ToRobot { header, payload } => {
                let (robot, _, decoder) = &mut self.robots[index];
                let datagrams = match (header, self.design) {
                    (Some(header), Design::Parity(parity_count)) => {
                        decoder.handle_shard(header, payload, parity_count)
                    }
                    _ => vec![payload],
                };
                for datagram in datagrams {
                    robot
                        .handle_datagram(
                            read_clocks(self.now, index),
                            get_gateway_address(0),
                            &datagram,
                        )
                        .ok();
                }
            }
            Frame::ToNeighbour {
                requester_index,
                request,
            } => {
                for payload in crate::neighbour::answer_request(&self.robots[index].0, &request)
                    .unwrap_or_default()
                {
                    self.send_to_peer(
                        index,
                        requester_index,
                        payload.len(),
                        Frame::ToRobot {
                            header: None,
                            payload,
                        },
                    );
                }
            }
            Frame::ToAccessPoint {
                destination_index,
                size,
                frame,
            } => self.transmit_frame(destination_index, size, *frame),
        }
    }

    fn send_to_peer(&mut self, index: usize, destination_index: usize, size: usize, frame: Frame) {
        self.transmit_frame(
            index,
            size,
            Frame::ToAccessPoint {
                destination_index,
                size,
                frame: Box::new(frame),
            },
        );
    }

    fn transmit_frame(&mut self, index: usize, size: usize, frame: Frame) {
        let transmission =
            self.radio
                .transmit(self.now.0, self.robots[index].1, size, (index, frame));
        self.frame_count += 1;
        if matches!(transmission, Transmission::Scheduled | Transmission::Lost) {
            self.air_bytes += (size + UDP_IP_HEADER_BYTES) as u64;
        }
    }
}

fn compute_latency_ms(event: Event) -> Option<f64> {
    match event {
        Event::Renewed(renewal) => {
            let start = renewal.issue_time.min(get_true_time(renewal.scheduled_at?));
            Some(
                get_true_time(renewal.verified_at)
                    .saturating_duration_since(start)
                    .as_secs_f64()
                    * 1e3,
            )
        }
        Event::RenewalMissed { .. } => Some(f64::INFINITY),
        _ => None,
    }
}
