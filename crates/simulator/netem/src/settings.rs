//! The values of the radio, a site's uplink and the wide-area network, with presets and ranges.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// Range of every delay. A longer one is an outage, which a fault expresses better.
const DELAY_RANGE_MS: RangeInclusive<f64> = 0.0..=60_000.0;
const PERCENT_RANGE: RangeInclusive<f64> = 0.0..=100.0;
const CAPACITY_RANGE_MBIT_S: RangeInclusive<f64> = 0.001..=f64::INFINITY;

/// One site's radio. A hop is one frame between a robot and its access point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioConfig {
    /// Robots that share one half-duplex access point.
    pub robots_per_access_point: u32,
    /// Bit rate of an access point, shared by both directions.
    pub capacity_mbit_s: f64,
    /// Airtime of each frame in addition to its bits.
    pub frame_overhead_us: f64,
    /// A frame that would wait longer than this for airtime is dropped.
    pub queue_ms: f64,
    /// Median of the log-normal delay per hop.
    pub delay_median_ms: f64,
    /// 99th percentile of the delay per hop.
    pub delay_p99_ms: f64,
    /// Long-run share of frames lost per hop.
    pub loss_percent: f64,
    /// Mean number of a station's consecutive frames in one loss; 1 gives independent losses.
    pub loss_burst_frames: f64,
    /// Share of frames delivered twice.
    pub duplicate_percent: f64,
    /// Share of frames held for `reorder_delay_ms`, so that later frames pass them.
    pub reorder_percent: f64,
    /// Additional delay of a reordered frame.
    pub reorder_delay_ms: f64,
    /// Length of a roaming gap, during which a station loses every frame.
    pub roaming_gap_ms: f64,
    /// If above `roaming_gap_ms`, each gap's length is uniform between the two.
    pub roaming_gap_max_ms: f64,
    /// Time between the starts of a station's roaming gaps.
    pub roaming_interval_s: f64,
    /// Bit rate of multicast frames, unless `capacity_mbit_s` is lower.
    pub multicast_mbit_s: f64,
    /// Share of multicast frames that each station misses besides `loss_percent`, because none is retried.
    pub multicast_loss_percent: f64,
    /// Time between the beacons for which an access point holds multicast frames.
    pub multicast_interval_ms: f64,
    /// Whether a robot can read the name of its access point, as on Wi-Fi but not in a cellular network.
    pub has_bssid: bool,
}

impl RadioConfig {
    /// A radio without any impairment.
    pub const IDEAL: Self = Self {
        capacity_mbit_s: f64::INFINITY,
        frame_overhead_us: 0.0,
        delay_median_ms: 0.0,
        delay_p99_ms: 0.0,
        loss_percent: 0.0,
        roaming_gap_ms: 0.0,
        ..Self::WAREHOUSE
    };

    /// The radio of the `warehouse` preset.
    pub const WAREHOUSE: Self = Self {
        robots_per_access_point: 60,
        capacity_mbit_s: 50.0,
        frame_overhead_us: 100.0,
        queue_ms: 250.0,
        delay_median_ms: 3.0,
        delay_p99_ms: 18.0,
        loss_percent: 0.5,
        loss_burst_frames: 1.0,
        duplicate_percent: 0.0,
        reorder_percent: 0.0,
        reorder_delay_ms: 10.0,
        roaming_gap_ms: 50.0,
        roaming_gap_max_ms: 0.0,
        roaming_interval_s: 20.0,
        multicast_mbit_s: 6.0,
        multicast_loss_percent: 10.0,
        multicast_interval_ms: 102.4,
        has_bssid: true,
    };

    pub(crate) fn validate_ranges(&self) -> Result<(), ConfigError> {
        // A log-normal distribution with median 0 has no other percentile than 0.
        let max_p99_ms = (self.delay_median_ms * 1000.0).min(*DELAY_RANGE_MS.end());
        let gap_range_ms = 0.0..=self.roaming_interval_s * 1000.0;
        check_ranges([
            (
                "robots_per_access_point",
                f64::from(self.robots_per_access_point),
                1.0..=10_000.0,
            ),
            (
                "capacity_mbit_s",
                self.capacity_mbit_s,
                CAPACITY_RANGE_MBIT_S,
            ),
            ("frame_overhead_us", self.frame_overhead_us, 0.0..=1e6),
            ("queue_ms", self.queue_ms, DELAY_RANGE_MS),
            ("delay_median_ms", self.delay_median_ms, DELAY_RANGE_MS),
            (
                "delay_p99_ms",
                self.delay_p99_ms,
                self.delay_median_ms..=max_p99_ms,
            ),
            ("loss_percent", self.loss_percent, PERCENT_RANGE),
            ("loss_burst_frames", self.loss_burst_frames, 1.0..=1e6),
            ("duplicate_percent", self.duplicate_percent, PERCENT_RANGE),
            ("reorder_percent", self.reorder_percent, PERCENT_RANGE),
            ("reorder_delay_ms", self.reorder_delay_ms, DELAY_RANGE_MS),
            (
                "roaming_interval_s",
                self.roaming_interval_s,
                0.001..=86_400.0,
            ),
            (
                "multicast_mbit_s",
                self.multicast_mbit_s,
                CAPACITY_RANGE_MBIT_S,
            ),
            (
                "multicast_loss_percent",
                self.multicast_loss_percent,
                PERCENT_RANGE,
            ),
            (
                "multicast_interval_ms",
                self.multicast_interval_ms,
                DELAY_RANGE_MS,
            ),
            ("roaming_gap_ms", self.roaming_gap_ms, gap_range_ms.clone()),
            ("roaming_gap_max_ms", self.roaming_gap_max_ms, gap_range_ms),
        ])
    }
}

/// The link between one site and the wide-area network, shared by the site's gateways.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UplinkConfig {
    /// Bit rate in each direction.
    pub capacity_mbit_s: f64,
    /// The longest wait in the router's queue. A packet that would wait longer is lost.
    pub queue_ms: f64,
    /// Largest random addition to the one-way delay, on top of the wide-area network's.
    pub jitter_ms: f64,
    /// Share of packets lost, on top of the wide-area network's.
    pub loss_percent: f64,
    /// Whether a firewall drops all UDP datagrams.
    pub blocks_udp: bool,
    /// Whether the site has a second such link, which the gateways with odd indexes use.
    pub has_backup: bool,
}

impl UplinkConfig {
    /// An uplink without any impairment, as in both presets.
    pub const IDEAL: Self = Self {
        capacity_mbit_s: f64::INFINITY,
        queue_ms: 250.0,
        jitter_ms: 0.0,
        loss_percent: 0.0,
        blocks_udp: false,
        has_backup: false,
    };

    pub(crate) fn validate_ranges(&self) -> Result<(), ConfigError> {
        check_ranges([
            (
                "capacity_mbit_s",
                self.capacity_mbit_s,
                CAPACITY_RANGE_MBIT_S,
            ),
            ("queue_ms", self.queue_ms, DELAY_RANGE_MS),
            ("jitter_ms", self.jitter_ms, DELAY_RANGE_MS),
            ("loss_percent", self.loss_percent, PERCENT_RANGE),
        ])
    }
}

/// The wide-area network. Replica `i` and site `i` are at location `i` modulo the location count,
/// unless the configuration gives another location.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WanConfig {
    /// Square matrix of round-trip times between locations. Data from `a` to `b` takes half of
    /// `round_trip_ms[a][b]`.
    pub round_trip_ms: Vec<Vec<f64>>,
    /// The locations of the first replicas.
    pub replica_locations: Vec<usize>,
    /// The location of the operator client.
    pub operator_location: usize,
    /// Largest random addition to the one-way delay.
    pub jitter_ms: f64,
    /// Share of packets lost. A loss delays a TCP stream by a retransmission.
    pub loss_percent: f64,
}

impl WanConfig {
    pub(crate) fn new_ideal() -> Self {
        Self {
            round_trip_ms: vec![vec![0.0]],
            replica_locations: Vec::new(),
            operator_location: 0,
            jitter_ms: 0.0,
            loss_percent: 0.0,
        }
    }

    /// Seven locations on a line: 10 ms within a location, and 10 ms more for each step between two.
    pub(crate) fn new_warehouse() -> Self {
        let build_row = |from: u8| {
            (0..7)
                .map(|to| 10.0 + 10.0 * f64::from(from.abs_diff(to)))
                .collect()
        };
        Self {
            round_trip_ms: (0..7).map(build_row).collect(),
            ..Self::new_ideal()
        }
    }

    pub(crate) fn validate_ranges(&self) -> Result<(), ConfigError> {
        let row_count = self.round_trip_ms.len();
        if row_count == 0 || self.round_trip_ms.iter().any(|row| row.len() != row_count) {
            return Err(ConfigError::MatrixNotSquare { row_count });
        }
        check_ranges(
            self.round_trip_ms
                .iter()
                .flatten()
                .map(|value| ("round_trip_ms", *value, DELAY_RANGE_MS)),
        )?;
        for location in &self.replica_locations {
            self.validate_location("replica_locations", *location)?;
        }
        self.validate_location("operator_location", self.operator_location)?;
        check_ranges([
            ("jitter_ms", self.jitter_ms, DELAY_RANGE_MS),
            ("loss_percent", self.loss_percent, PERCENT_RANGE),
        ])
    }

    pub(crate) fn validate_location(
        &self,
        key: &'static str,
        location: usize,
    ) -> Result<(), ConfigError> {
        check_ranges([(
            key,
            location as f64,
            0.0..=self.round_trip_ms.len() as f64 - 1.0,
        )])
    }
}

fn check_ranges(
    values: impl IntoIterator<Item = (&'static str, f64, RangeInclusive<f64>)>,
) -> Result<(), ConfigError> {
    match values
        .into_iter()
        .find(|(_, value, range)| !range.contains(value))
    {
        Some((key, value, range)) => Err(ConfigError::OutOfRange { key, value, range }),
        None => Ok(()),
    }
}
