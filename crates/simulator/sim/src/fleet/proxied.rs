//! A vehicle without an agent. Its MQTT messages cross the radio and a broker, and the proxy's own code
//! dates them. Its robot core runs in the proxy, on a wired network.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_detection::DetectionSettings;
use qlease_netem::{StationId, Transmission};
use qlease_robot::Robot;
use qlease_vehicle::{Location, PositionTracker, Report, Timestamp, VehicleSettings};

use super::context::WorkerContext;
use super::link::{Direction, Frame, Link, Reach};
use super::robot::RobotProfile;
use super::sensors::Sensors;
use crate::scenario::Motion;
use crate::time::RunTime;
use crate::world::World;

/// Linux's least retransmission timeout. It doubles with each loss, and later messages wait behind it.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const RETRANSMISSION_DOUBLING_COUNT_MAX: u32 = 4;
/// A `visualization` message with its MQTT and TCP headers. It uses airtime, which is not qlease's.
const MESSAGE_SIZE: usize = 400;
/// Any offset serves, because the proxy does not trust the vehicle's clock.
const CLOCK_OFFSET_US: i64 = 3_600_000_000;

enum Content {
    Position(Report),
    /// A `stateRequest` with this ID.
    Request(String),
    /// The state that lists it.
    Answer(String, Timestamp),
}

struct Segment {
    sequence: u64,
    content: Content,
    progress: Progress,
    loss_count: u32,
}

#[derive(Clone, Copy)]
enum Progress {
    TransmitAt(RunTime),
    InFlight,
    DeliverAt(RunTime),
}

pub(super) struct ProxiedVehicle {
    motion: Motion,
    settings: DetectionSettings,
    sensors: Sensors,
    tracker: PositionTracker,
    report_at: RunTime,
    /// The two directions of the vehicle's TCP connection, from the vehicle first.
    streams: [VecDeque<Segment>; 2],
    segment_count: u64,
}

impl ProxiedVehicle {
    pub(super) fn new(
        world: &World,
        motion: &Motion,
        profile: &RobotProfile,
        now: RunTime,
    ) -> Self {
        let settings = VehicleSettings {
            position_sigma_m: motion.get_position_sigma_m(),
            ..VehicleSettings::default()
        };
        Self {
            motion: motion.clone(),
            settings: motion.create_settings(),
            sensors: Sensors::new(world.create_noise_stream(profile.index, now)),
            tracker: PositionTracker::new(settings, profile.index.into()),
            report_at: now,
            streams: Default::default(),
            segment_count: 0,
        }
    }

    pub(super) fn poll_timeout(&self) -> RunTime {
        let segments = self
            .streams
            .iter()
            .flat_map(|stream| stream.iter().enumerate());
        let times = segments.filter_map(|(index, segment)| match segment.progress {
            Progress::TransmitAt(time) => Some(time),
            Progress::DeliverAt(time) if index == 0 => Some(time),
            _ => None,
        });
        times.fold(self.report_at, Ord::min)
    }

    /// Handles the arrival of the frame with `payload` after its radio hop.
    pub(super) fn handle_frame(&mut self, now: RunTime, payload: &[u8]) {
        let mut segments = self.streams.iter_mut().flatten();
        if let Some(segment) = segments.find(|segment| segment.sequence.to_le_bytes() == payload)
            && matches!(segment.progress, Progress::InFlight)
        {
            segment.progress = Progress::DeliverAt(now + self.motion.get_broker_delay());
        }
    }

    pub(super) fn handle_timeout(
        &mut self,
        context: &mut WorkerContext,
        (profile, link): (&RobotProfile, &Link),
        core: &mut Robot,
        now: RunTime,
    ) {
        let reading = profile.read_clocks(context, now);
        let clock_us = reading.monotonic.as_micros().cast_signed() + CLOCK_OFFSET_US;
        let timestamp = Timestamp {
            micros: clock_us - clock_us % 1000,
            resolution_us: 1000,
        };
        if self.report_at <= now {
            self.report_at = now + Duration::from_secs_f64(1.0 / self.motion.proxied_rate_hz);
            self.report_position(&context.fleet.world, profile, now, timestamp);
        }
        let is_due = |segment: &mut Segment| matches!(segment.progress, Progress::DeliverAt(time) if time <= now);
        while let Some(segment) = self
            .streams
            .iter_mut()
            .find_map(|stream| stream.pop_front_if(is_due))
        {
            match segment.content {
                Content::Position(report) => self.tracker.handle_report(reading, report),
                Content::Request(id) => self.push_segment(now, Content::Answer(id, timestamp)),
                Content::Answer(id, timestamp) => {
                    let state = serde_json::Map::from_iter([("actionId".into(), id.into())]);
                    self.tracker.find_answer(&state, timestamp);
                }
            }
        }
        if let Some(action) = self.tracker.poll_request(reading.monotonic) {
            self.push_segment(now, Content::Request(action.action_id));
        }
        if let Ok(pose) = self.tracker.get_pose(reading.monotonic) {
            let interval = [pose.interval.earliest_time, pose.interval.latest_time];
            core.set_pose_interval(reading.monotonic, interval, pose.pose);
        }
        for segment in self.streams.iter_mut().flatten() {
            if matches!(segment.progress, Progress::TransmitAt(time) if time <= now) {
                segment.progress = match link.vehicle_station {
                    _ if link.reach != Reach::Everybody => segment.record_loss(now),
                    Some(station) => segment.transmit_frame(context, link.slot, station, now),
                    None => Progress::DeliverAt(now + self.motion.get_broker_delay()),
                };
            }
        }
    }

    fn report_position(
        &mut self,
        world: &World,
        profile: &RobotProfile,
        now: RunTime,
        timestamp: Timestamp,
    ) {
        if !world.get_trajectories(profile.site).covers_time(now) {
            return;
        }
        let inputs = (world, &self.motion, &self.settings);
        let pose = self
            .sensors
            .measure_scene(inputs, profile.index, now, |_| None)
            .pose;
        let location = Location {
            map_id: pose.map,
            position_m: [pose.x, pose.y],
            yaw_rad: 0.0,
            velocity_m_s: [pose.vx, pose.vy],
            yaw_rate_rad_s: None,
            deviation_m: 0.0,
        };
        let location = Some(Ok(location));
        self.push_segment(
            now,
            Content::Position(Report {
                timestamp,
                has_clock_requests: true,
                location,
            }),
        );
    }

    fn push_segment(&mut self, now: RunTime, content: Content) {
        self.segment_count += 1;
        self.streams[usize::from(matches!(content, Content::Request(_)))].push_back(Segment {
            sequence: self.segment_count,
            content,
            progress: Progress::TransmitAt(now),
            loss_count: 0,
        });
    }
}

impl Segment {
    fn transmit_frame(
        &mut self,
        context: &mut WorkerContext,
        slot: usize,
        station: StationId,
        now: RunTime,
    ) -> Progress {
        let frame = Frame {
            slot,
            direction: Direction::Broker,
            remote: ([0; 4], 0).into(),
            payload: self.sequence.to_le_bytes().into(),
        };
        match (context.radio).transmit(context.to_unix_us(now), station, MESSAGE_SIZE, frame) {
            Transmission::Scheduled => Progress::InFlight,
            _ => self.record_loss(now),
        }
    }

    fn record_loss(&mut self, now: RunTime) -> Progress {
        let factor = 1 << self.loss_count.min(RETRANSMISSION_DOUBLING_COUNT_MAX);
        self.loss_count += 1;
        Progress::TransmitAt(now + RETRANSMISSION_TIMEOUT * factor)
    }
}
