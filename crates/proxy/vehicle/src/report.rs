//! The position in a message of VDA 5050 or MassRobotics.

use serde_json::{Map, Value};

use crate::{MessageError, PositionFault, Timestamp};

/// A vehicle's reference point.
#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    /// VDA 5050's `mapId`, or MassRobotics' `planarDatum`.
    pub map_id: String,
    /// In the map's frame.
    pub position_m: [f64; 2],
    /// The angle from the map's x axis to the vehicle's.
    pub yaw_rad: f64,
    /// In the vehicle's frame.
    pub velocity_m_s: [f64; 2],
    /// Counterclockwise. `None` if the message has none.
    pub yaw_rate_rad_s: Option<f64>,
    /// The vehicle's own bound on the error of `position_m`, or 0 if it states none.
    pub deviation_m: f64,
}

/// What one message says about a vehicle's position.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// When the vehicle created the message.
    pub timestamp: Timestamp,
    /// Whether its protocol has a request with which the proxy can measure the vehicle's clock.
    pub has_clock_requests: bool,
    /// `None` if the message has no position.
    pub location: Option<Result<Location, PositionFault>>,
}

impl Report {
    /// Reads a `state` or a `visualization` of VDA 5050 2.0, 2.1 or 3.0.
    pub fn from_vda5050(fields: &Map<String, Value>) -> Result<Self, MessageError> {
        let get_field = |name| fields.get(name).filter(|value| !value.is_null());
        let read_location = |position: &Value, flag| {
            let is_localised = position[flag].as_bool();
            // The standard defines a score of 0 as "position unknown".
            if !is_localised.ok_or(MessageError::InvalidField(flag))?
                || position["localizationScore"] == 0.0
            {
                return Ok(Err(PositionFault::NotLocalised));
            }
            let Some(velocity) = get_field("velocity").filter(|value| value.get("vx").is_some())
            else {
                return Ok(Err(PositionFault::NoVelocity));
            };
            let read_optional = |name| velocity.get(name).map(|_| read_number(velocity, name));
            Ok(Ok(Location {
                map_id: read_text(position, "mapId")?.into(),
                position_m: [read_number(position, "x")?, read_number(position, "y")?],
                yaw_rad: read_number(position, "theta")?,
                velocity_m_s: [
                    read_number(velocity, "vx")?,
                    read_optional("vy").unwrap_or(Ok(0.0))?,
                ],
                yaw_rate_rad_s: read_optional("omega").transpose()?,
                deviation_m: position["deviationRange"].as_f64().unwrap_or_default(),
            }))
        };
        let location = match (get_field("mobileRobotPosition"), get_field("agvPosition")) {
            (Some(position), _) => Some(read_location(position, "localized")?),
            (None, Some(position)) => Some(read_location(position, "positionInitialized")?),
            (None, None) => None,
        };
        Ok(Self {
            timestamp: read_timestamp(fields)?,
            has_clock_requests: true,
            location,
        })
    }

    /// Reads a `statusReport` of the MassRobotics AMR Interoperability Standard. Its location is the
    /// centre of the footprint, so the angular velocity is not needed.
    pub fn from_massrobotics(fields: &Map<String, Value>) -> Result<Self, MessageError> {
        let get_field = |name| fields.get(name).unwrap_or(&Value::Null);
        let state = get_field("operationalState").as_str();
        let state = state.ok_or(MessageError::InvalidField("operationalState"))?;
        let (location, velocity) = (get_field("location"), get_field("velocity"));
        let location = if state == "offline" {
            Err(PositionFault::Disconnected)
        } else if (get_field("errorCodes").as_array().into_iter().flatten()).any(is_lost_error) {
            Err(PositionFault::NotLocalised)
        } else if velocity.is_null() {
            Err(PositionFault::NoVelocity)
        } else {
            let [x, y, z, w] =
                ["x", "y", "z", "w"].map(|name| read_number(&location["angle"], name));
            let (x, y, z, w) = (x?, y?, z?, w?);
            if (x * x + y * y + z * z + w * w - 1.0).abs() > 0.1 {
                return Err(MessageError::InvalidField("angle"));
            }
            Ok(Location {
                map_id: read_text(location, "planarDatum")?.into(),
                position_m: [read_number(location, "x")?, read_number(location, "y")?],
                yaw_rad: (2.0 * (w * z + x * y)).atan2(w * w + x * x - y * y - z * z),
                velocity_m_s: [read_number(velocity, "linear")?, 0.0],
                yaw_rate_rad_s: None,
                deviation_m: 0.0,
            })
        };
        Ok(Self {
            timestamp: read_timestamp(fields)?,
            has_clock_requests: false,
            location: Some(location),
        })
    }
}

/// Returns whether `code` is the error "Robot Lost" of MassRobotics, which prescribes no spelling.
fn is_lost_error(code: &Value) -> bool {
    let letters = code.as_str().unwrap_or_default().bytes();
    let letters = letters.filter(u8::is_ascii_alphabetic);
    (letters.map(|letter| letter.to_ascii_lowercase())).eq(*b"robotlost")
}

fn read_timestamp(fields: &Map<String, Value>) -> Result<Timestamp, MessageError> {
    let text = fields.get("timestamp").and_then(Value::as_str);
    text.and_then(Timestamp::parse)
        .ok_or(MessageError::InvalidField("timestamp"))
}

fn read_number(object: &Value, name: &'static str) -> Result<f64, MessageError> {
    (object[name].as_f64()).ok_or(MessageError::InvalidField(name))
}

fn read_text<'a>(object: &'a Value, name: &'static str) -> Result<&'a str, MessageError> {
    (object[name].as_str()).ok_or(MessageError::InvalidField(name))
}
