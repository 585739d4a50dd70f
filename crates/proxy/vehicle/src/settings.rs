//! The error bounds and the geometry of each type of vehicle, which no message carries.

use std::collections::BTreeMap;

use qlease_core::pose::{RangeError, check_range};
use qlease_detection::DetectionSettings;
use serde::Deserialize;

use crate::VehicleName;

/// The settings by the start of `MANUFACTURER/SERIAL_NUMBER`. The longest match applies.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct VehicleTypes(BTreeMap<String, VehicleSettings>);

/// The settings of one type of vehicle.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VehicleSettings {
    /// The standard deviation of each coordinate.
    pub position_sigma_m: f64,
    /// The standard deviation of each component of the velocity.
    pub velocity_sigma_m_s: f64,
    /// The bound on the centre's acceleration in any direction.
    pub acceleration_max_m_s2: f64,
    /// The centre of the footprint in the vehicle's frame, if it reports another point.
    pub centre_offset_m: [f64; 2],
    /// The most by which a position precedes its message's timestamp.
    pub position_age_ms: u16,
    /// The most by which the vehicle's clock differs from the proxy's. With it, the proxy sends no
    /// `stateRequest`. It is unset because a clock that is further ahead would hide an equal delay; set
    /// it only for a vehicle that answers no request, as with MassRobotics. See `journal/vehicle-proxy.md`.
    pub clock_error_ms: Option<u16>,
    /// The most to which the site's policy may raise the advisory conservative speed.
    pub conservative_speed_max_m_s: f64,
    /// The site's name for each map that the vehicle calls otherwise.
    pub map_ids: BTreeMap<String, String>,
}

impl Default for VehicleSettings {
    fn default() -> Self {
        let defaults = DetectionSettings::default();
        Self {
            position_sigma_m: 0.03,
            velocity_sigma_m_s: defaults.velocity_sigma_m_s,
            acceleration_max_m_s2: defaults.acceleration_max_m_s2,
            centre_offset_m: [0.0; 2],
            position_age_ms: 0,
            clock_error_ms: None,
            conservative_speed_max_m_s: 0.5,
            map_ids: BTreeMap::new(),
        }
    }
}

impl VehicleSettings {
    pub(crate) fn create_detection_settings(&self) -> DetectionSettings {
        DetectionSettings {
            velocity_sigma_m_s: self.velocity_sigma_m_s,
            acceleration_max_m_s2: self.acceleration_max_m_s2,
            ..DetectionSettings::default()
        }
    }

    fn validate(&self) -> Result<(), RangeError> {
        check_range("position_sigma_m", self.position_sigma_m, 0.0, 0.5)?;
        check_range("position_age_ms", self.position_age_ms.into(), 0.0, 250.0)?;
        let clock_error_ms = self.clock_error_ms.unwrap_or_default();
        check_range("clock_error_ms", clock_error_ms.into(), 0.0, 250.0)?;
        check_range(
            "conservative_speed_max_m_s",
            self.conservative_speed_max_m_s,
            0.01,
            32.0,
        )?;
        for offset_m in self.centre_offset_m {
            check_range("centre_offset_m", offset_m, -20.0, 20.0)?;
        }
        self.create_detection_settings().validate()
    }
}

impl VehicleTypes {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), String> {
        self.0.iter().try_for_each(|(prefix, settings)| {
            (settings.validate()).map_err(|error| format!("{prefix:?}.{error}"))
        })
    }

    /// Returns the settings of `vehicle`.
    pub fn find_settings(&self, vehicle: &VehicleName) -> VehicleSettings {
        let name = vehicle.to_string();
        let mut types = self.0.iter();
        let entry = types.rfind(|(prefix, _)| name.starts_with(*prefix));
        entry.map_or_else(VehicleSettings::default, |(_, settings)| settings.clone())
    }
}
