//! The `motion` table of a scenario, which gives robots positions and sensors that read no IDs.

use qlease_detection::DetectionSettings;
use serde::Deserialize;

/// How robots drive, and what their sensors measure. The layout gives each omitted value.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Motion {
    /// The floor. Its size follows the site's robot count.
    pub layout: Layout,
    /// The distribution of the sensors' errors.
    pub noise: Noise,
    /// The true errors divided by the declared ones.
    pub noise_factor: f64,
    /// The standard deviation of a robot's own position.
    pub position_sigma_m: Option<f64>,
    /// The standard deviation of its yaw.
    pub yaw_sigma_rad: Option<f64>,
    /// The standard deviation of a detection.
    pub detection_sigma_m: f64,
    /// Whether racks and robots hide what is behind them.
    pub occlusion: bool,
    /// The separation that robots assume. By default it is the true one.
    pub separation_m: Option<f64>,
    /// The mean time between a robot's emergency stops.
    pub stop_interval_s: f64,
    /// The share of vehicles whose poses a proxy sends.
    pub proxied_percent: f64,
    /// The positions that such a vehicle publishes each second.
    pub proxied_rate_hz: f64,
    /// What the broker and the wired network add to each of its messages, in either direction.
    pub broker_delay_ms: f64,
    /// Whether robots drive their routes back and forth without end, instead of for the run's duration.
    pub is_endless: bool,
}

impl Default for Motion {
    fn default() -> Self {
        Self {
            layout: Layout::Aisles,
            noise: Noise::Normal,
            noise_factor: 1.0,
            position_sigma_m: None,
            yaw_sigma_rad: None,
            detection_sigma_m: 0.04,
            occlusion: true,
            separation_m: None,
            stop_interval_s: 60.0,
            proxied_percent: 0.0,
            proxied_rate_hz: 5.0,
            broker_delay_ms: 5.0,
            is_endless: false,
        }
    }
}

/// A kind of floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// Robots of 0.7 m drive at 2 m/s in two-lane aisles of 2.4 m between racks.
    Aisles,
    /// Robots that fill cells of 1 m drive at 4 m/s on an open grid.
    Grid,
}

/// The distribution of errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Noise {
    /// Normal, so P6 is statistical.
    Normal,
    /// Normal, but clipped to the bound within which P6 always holds.
    Bounded,
}

/// What a revoked robot does to be taken for an admitted one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attack {
    /// It keeps driving its route.
    Pass,
    /// It touches the rear of an admitted robot.
    Tailgate,
    /// It takes the free position nearest to where an observer expects an admitted robot, and hides
    /// that robot if it can.
    Swap,
}

impl Motion {
    /// Returns the least distance between the centres of two robots.
    pub(crate) fn get_body_size_m(&self) -> f64 {
        self.select_value(0.7, 0.99)
    }

    pub(crate) fn get_broker_delay(&self) -> std::time::Duration {
        std::time::Duration::from_secs_f64(self.broker_delay_ms / 1000.0)
    }

    pub(crate) fn get_position_sigma_m(&self) -> f64 {
        self.position_sigma_m
            .unwrap_or(self.select_value(0.03, 0.01))
    }

    /// Returns whether every error and the separation are within the bounds that P6 assumes.
    pub(crate) fn has_true_bounds(&self) -> bool {
        let is_separation_true = self
            .separation_m
            .is_none_or(|separation_m| separation_m <= self.get_body_size_m());
        self.noise == Noise::Bounded && self.noise_factor <= 1.0 && is_separation_true
    }

    /// Returns the settings of each robot's agent.
    pub(crate) fn create_settings(&self) -> DetectionSettings {
        let separation_m = self.separation_m.unwrap_or(self.get_body_size_m());
        DetectionSettings {
            separation_m,
            separation_max_m: separation_m,
            yaw_sigma_rad: self
                .yaw_sigma_rad
                .unwrap_or(self.select_value(0.3, 0.1).to_radians()),
            ..DetectionSettings::default()
        }
    }

    fn select_value(&self, in_aisles: f64, on_grid: f64) -> f64 {
        match self.layout {
            Layout::Aisles => in_aisles,
            Layout::Grid => on_grid,
        }
    }
}
