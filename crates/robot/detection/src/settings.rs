//! What a robot's own file says about its body, its sensors and its site.

use alloc::vec::Vec;

use qlease_core::SitePolicy;
use qlease_core::pose::{ACCELERATION_MAX_M_S2, NEIGHBOUR_RADIUS_MAX_M, RangeError, check_range};
use qlease_core::site_policy::SEPARATION_RANGE_MM;
use serde::{Deserialize, Serialize};

use crate::ObjectClass;

/// The settings of `check_detections`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DetectionSettings {
    /// An untrusted robot limits the speed within this distance between centres.
    pub neighbour_radius_m: f64,
    /// The least distance between the centres of two robots, unless the site's policy sets it.
    pub separation_m: f64,
    /// The most to which a policy may raise `separation_m`.
    pub separation_max_m: f64,
    /// The bound on this robot's acceleration in any direction, emergency stops and curves included.
    pub acceleration_max_m_s2: f64,
    /// The least standard deviation of this robot's yaw.
    pub yaw_sigma_rad: f64,
    /// The least standard deviation of each component of this robot's velocity.
    pub velocity_sigma_m_s: f64,
    /// The classes of objects other than robots that limit the speed within `neighbour_radius_m`.
    pub limiting_classes: Vec<ObjectClass>,
}

impl Default for DetectionSettings {
    fn default() -> Self {
        Self {
            neighbour_radius_m: 5.0,
            separation_m: 0.7,
            separation_max_m: 1.0,
            acceleration_max_m_s2: 2.0,
            yaw_sigma_rad: 0.005,
            velocity_sigma_m_s: 0.02,
            limiting_classes: Vec::new(),
        }
    }
}

impl DetectionSettings {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), RangeError> {
        let [separation_min_m, separation_max_m] =
            [SEPARATION_RANGE_MM.start(), SEPARATION_RANGE_MM.end()]
                .map(|&mm| f64::from(mm) / 1000.0);
        let ranges = [
            (
                "neighbour_radius_m",
                self.neighbour_radius_m,
                0.5,
                NEIGHBOUR_RADIUS_MAX_M,
            ),
            (
                "separation_m",
                self.separation_m,
                separation_min_m,
                separation_max_m,
            ),
            (
                "separation_max_m",
                self.separation_max_m,
                self.separation_m,
                separation_max_m,
            ),
            (
                "acceleration_max_m_s2",
                self.acceleration_max_m_s2,
                0.0,
                ACCELERATION_MAX_M_S2,
            ),
            ("yaw_sigma_rad", self.yaw_sigma_rad, 0.0, 1.0),
            ("velocity_sigma_m_s", self.velocity_sigma_m_s, 0.0, 1.0),
        ];
        ranges
            .into_iter()
            .try_for_each(|(name, value, minimum, maximum)| {
                check_range(name, value, minimum, maximum).map(drop)
            })
    }

    /// Returns the separation in force under `policy`.
    pub fn select_separation_m(&self, policy: &SitePolicy) -> f64 {
        policy
            .separation_mm
            .map_or(self.separation_m, |separation_mm| {
                (f64::from(separation_mm) / 1000.0).min(self.separation_max_m)
            })
    }
}
