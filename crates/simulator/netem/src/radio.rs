//! A sans-IO model of half-duplex access points and their stations.
//!
//! Call [`Radio::transmit`] once per hop: before a robot's datagram goes to its socket, and after
//! one arrives on it. Traffic between robots then crosses the radio twice. Call
//! [`Radio::poll_frame`] no later than [`Radio::poll_timeout`]. Times are microseconds on any
//! monotonic clock.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use crate::RadioConfig;

/// Bytes that IPv4 and UDP add to a datagram's payload.
pub const UDP_IP_HEADER_BYTES: usize = 28;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

/// An access point of one [`Radio`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessPointId(usize);

/// A robot's radio interface in one [`Radio`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StationId(usize);

/// What happened to a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transmission {
    /// [`Radio::poll_frame`] will return the frame.
    Scheduled,
    /// The frame used airtime and was lost.
    Lost,
    /// The station was in a roaming gap. The frame used no airtime.
    Roaming,
    /// The access point's queue was full. The frame used no airtime.
    QueueFull,
}

/// Access points, their stations, and the frames of type `T` in flight.
#[derive(Debug)]
pub struct Radio<T> {
    random: ChaCha8Rng,
    access_points: Vec<AccessPoint>,
    stations: Vec<Station>,
    /// Keyed by delivery time and sequence number.
    in_flight: BTreeMap<(u64, u64), T>,
    next_sequence: u64,
    queue_drop_count: u64,
    used_airtime_us: u64,
    own_airtime_us: u64,
}

#[derive(Debug)]
struct AccessPoint {
    config: RadioConfig,
    busy_until_us: u64,
    /// The end of the last multicast frame after its beacon.
    multicast_until_us: u64,
    /// Periods in which the stations get only a fraction of the channel's time.
    capacity_limits: Vec<(Range<u64>, f64)>,
}

#[derive(Debug)]
struct Station {
    access_point: AccessPointId,
    was_last_frame_lost: bool,
    roaming_phase_us: u64,
    /// The index of the roaming interval for which `gap_length_us` was drawn.
    gap_index: Option<u64>,
    gap_length_us: u64,
}

impl<T: Clone> Radio<T> {
    /// Creates a radio without access points. Equal seeds and calls give equal results.
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            access_points: Vec::new(),
            stations: Vec::new(),
            in_flight: BTreeMap::new(),
            next_sequence: 0,
            queue_drop_count: 0,
            used_airtime_us: 0,
            own_airtime_us: 0,
        }
    }

    /// Adds an idle access point.
    pub fn add_access_point(&mut self, config: RadioConfig) -> AccessPointId {
        self.access_points.push(AccessPoint {
            config,
            busy_until_us: 0,
            multicast_until_us: 0,
            capacity_limits: Vec::new(),
        });
        AccessPointId(self.access_points.len() - 1)
    }

    /// Gives `access_point` only `fraction` of its channel during `period_us`, so that every frame
    /// takes longer. Overlapping limits multiply.
    pub fn limit_capacity(
        &mut self,
        access_point: AccessPointId,
        period_us: Range<u64>,
        fraction: f64,
    ) {
        let limits = &mut self.access_points[access_point.0].capacity_limits;
        limits.push((period_us, fraction));
    }

    /// Associates `station` with another access point.
    pub fn move_station(&mut self, station: StationId, access_point: AccessPointId) {
        self.stations[station.0].access_point = access_point;
    }

    /// Adds a station with a random roaming phase to `access_point`.
    pub fn add_station(&mut self, access_point: AccessPointId) -> StationId {
        let interval_us = self.access_points[access_point.0].config.roaming_interval_s * 1e6;
        let roaming_phase_us = (self.random.random::<f64>() * interval_us) as u64;
        self.stations.push(Station {
            access_point,
            was_last_frame_lost: false,
            roaming_phase_us,
            gap_index: None,
            gap_length_us: 0,
        });
        StationId(self.stations.len() - 1)
    }

    /// Sends `frame`, a UDP datagram of `payload_length` bytes, over the hop between `station` and
    /// its access point, in either direction.
    pub fn transmit(
        &mut self,
        now_us: u64,
        station: StationId,
        payload_length: usize,
        frame: T,
    ) -> Transmission {
        let station = &mut self.stations[station.0];
        let access_point = &mut self.access_points[station.access_point.0];
        let config = access_point.config;

        let Some(start_us) = access_point.find_start_time(now_us) else {
            self.queue_drop_count += 1;
            return Transmission::QueueFull;
        };
        if station.is_roaming(start_us, &config, &mut self.random) {
            return Transmission::Roaming;
        }
        let frame_us = compute_frame_time_us(&config, config.capacity_mbit_s, payload_length);
        let sent_at_us = access_point.occupy_channel(start_us, frame_us);
        self.used_airtime_us += sent_at_us - start_us;
        self.own_airtime_us += frame_us.round() as u64;
        if station.sample_loss(&config, &mut self.random) {
            return Transmission::Lost;
        }
        if self.random.random_bool(config.duplicate_percent / 100.0) {
            self.schedule_delivery(sent_at_us, &config, frame.clone());
        }
        self.schedule_delivery(sent_at_us, &config, frame);
        Transmission::Scheduled
    }

    /// Sends a multicast datagram of `payload_length` bytes once from `access_point`, at its multicast
    /// rate. Each of `receivers` that does not miss it gets its frame after the next beacon.
    pub fn transmit_multicast(
        &mut self,
        now_us: u64,
        access_point: AccessPointId,
        payload_length: usize,
        receivers: impl IntoIterator<Item = (StationId, T)>,
    ) -> Transmission {
        let access_point = &mut self.access_points[access_point.0];
        let config = access_point.config;
        let Some(start_us) = access_point.find_start_time(now_us) else {
            self.queue_drop_count += 1;
            return Transmission::QueueFull;
        };
        let rate_mbit_s = config.multicast_mbit_s.min(config.capacity_mbit_s);
        let frame_us = compute_frame_time_us(&config, rate_mbit_s, payload_length);
        let airtime_us = access_point.occupy_channel(start_us, frame_us) - start_us;
        self.own_airtime_us += frame_us.round() as u64;
        self.used_airtime_us += airtime_us;
        let interval_us = (config.multicast_interval_ms * 1e3) as u64;
        let beacon_us = start_us.next_multiple_of(interval_us.max(1));
        let sent_at_us = beacon_us.max(access_point.multicast_until_us) + airtime_us;
        access_point.multicast_until_us = sent_at_us;
        for (station, frame) in receivers {
            let (station, random) = (&mut self.stations[station.0], &mut self.random);
            if !station.is_roaming(sent_at_us, &config, random)
                && !station.sample_loss(&config, random)
                && !random.random_bool(config.multicast_loss_percent / 100.0)
            {
                self.schedule_delivery(sent_at_us, &config, frame);
            }
        }
        Transmission::Scheduled
    }

    /// Returns the next frame that has arrived by `now_us`.
    pub fn poll_frame(&mut self, now_us: u64) -> Option<T> {
        let entry = self.in_flight.first_entry()?;
        (entry.key().0 <= now_us).then(|| entry.remove())
    }

    /// Returns the arrival time of the next frame.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.in_flight
            .first_key_value()
            .map(|((arrival_us, _), _)| *arrival_us)
    }

    /// Returns the channel time of all frames so far, on all access points.
    pub fn get_used_airtime_us(&self) -> u64 {
        self.used_airtime_us
    }

    /// Returns that time without the part that a capacity limit gives to other users of the channel.
    pub fn get_own_airtime_us(&self) -> u64 {
        self.own_airtime_us
    }

    /// Returns how many frames were dropped at a full queue.
    pub fn get_queue_drop_count(&self) -> u64 {
        self.queue_drop_count
    }

    /// Delays are independent, so frames overtake each other even without `reorder_percent`.
    fn schedule_delivery(&mut self, sent_at_us: u64, config: &RadioConfig, frame: T) {
        let mut delay_ms = 0.0;
        if config.delay_median_ms > 0.0 {
            let deviation: f64 = self.random.sample(StandardNormal);
            delay_ms = config.delay_median_ms
                * (config.delay_p99_ms / config.delay_median_ms).powf(deviation / NORMAL_P99);
        }
        if self.random.random_bool(config.reorder_percent / 100.0) {
            delay_ms += config.reorder_delay_ms;
        }
        let arrival_us = sent_at_us.saturating_add((delay_ms * 1e3) as u64);
        self.in_flight
            .insert((arrival_us, self.next_sequence), frame);
        self.next_sequence += 1;
    }
}

impl AccessPoint {
    /// Returns when a new frame gets the channel, or `None` if the queue is full.
    fn find_start_time(&self, now_us: u64) -> Option<u64> {
        let queue_delay_us = self.busy_until_us.saturating_sub(now_us);
        (queue_delay_us as f64 <= self.config.queue_ms * 1e3).then_some(now_us + queue_delay_us)
    }

    /// Sends a frame from `start_us`, and returns its end.
    fn occupy_channel(&mut self, start_us: u64, frame_us: f64) -> u64 {
        let limits = self.capacity_limits.iter();
        let active_limits = limits.filter(|(period_us, _)| period_us.contains(&start_us));
        let fraction: f64 = active_limits.map(|(_, fraction)| fraction).product();
        self.busy_until_us = start_us + (frame_us / fraction).round() as u64;
        self.busy_until_us
    }
}

/// Computes the airtime of a datagram on a channel without a capacity limit.
fn compute_frame_time_us(config: &RadioConfig, rate_mbit_s: f64, payload_length: usize) -> f64 {
    config.frame_overhead_us + (payload_length + UDP_IP_HEADER_BYTES) as f64 * 8.0 / rate_mbit_s
}

impl Station {
    fn is_roaming(&mut self, now_us: u64, config: &RadioConfig, random: &mut ChaCha8Rng) -> bool {
        let interval_us = (config.roaming_interval_s * 1e6) as u64;
        let shifted_us = now_us + self.roaming_phase_us;
        let gap_index = shifted_us / interval_us;
        if self.gap_index.replace(gap_index) != Some(gap_index) {
            let spread_ms = (config.roaming_gap_max_ms - config.roaming_gap_ms).max(0.0);
            self.gap_length_us =
                ((config.roaming_gap_ms + spread_ms * random.random::<f64>()) * 1e3) as u64;
        }
        shifted_us % interval_us < self.gap_length_us
    }

    /// A two-state Markov chain (Gilbert model). The state is redrawn with probability
    /// `1 / loss_burst_frames`, which keeps the long-run loss rate at `loss_percent`.
    fn sample_loss(&mut self, config: &RadioConfig, random: &mut ChaCha8Rng) -> bool {
        if random.random_bool(1.0 / config.loss_burst_frames) {
            self.was_last_frame_lost = random.random_bool(config.loss_percent / 100.0);
        }
        self.was_last_frame_lost
    }
}
