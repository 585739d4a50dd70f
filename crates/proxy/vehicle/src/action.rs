//! The `instantActions` messages of VDA 5050.

use std::fmt;
use std::str::FromStr;

use qlease_core::WallTime;
use serde_json::json;

use crate::VehicleName;

/// The text of version 2.0.0 requires `actionType`, and its JSON schema `actionName`. A vehicle may
/// require one, both, or reject the other as unknown, so retransmissions cycle through these forms.
const VERSION_2_0_TYPE_FIELDS: [&[&str]; 3] = [
    &["actionType", "actionName"],
    &["actionType"],
    &["actionName"],
];

/// A version of VDA 5050 whose major number is 2 or 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VdaVersion([u16; 3]);

impl VdaVersion {
    /// Returns the topic levels before the manufacturer that the standard suggests.
    pub fn get_topic_prefix(self) -> &'static str {
        match self.0 {
            [2, ..] => "uagv/v2",
            _ => "vda5050/v3",
        }
    }
}

impl FromStr for VdaVersion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<u16>, _> = text.splitn(3, '.').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[major @ (2 | 3), minor, patch]) => Ok(Self([major, minor, patch])),
            _ => Err("expected 2.x.y or 3.x.y"),
        }
    }
}

impl fmt::Display for VdaVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// One transmission of an action.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InstantAction {
    /// The `actionType`.
    pub action_type: &'static str,
    /// The `actionId`.
    pub action_id: String,
    /// The earlier transmissions that had no answer. It selects the form in version 2.0.
    pub retransmission_count: usize,
}

impl InstantAction {
    /// Encodes the message with only this action.
    pub fn encode(
        &self,
        vehicle: &VehicleName,
        version: VdaVersion,
        header_id: u32,
        now: WallTime,
    ) -> String {
        let mut action = json!({ "actionId": self.action_id, "blockingType": "NONE" });
        let fields = match version.0 {
            [2, 0, _] => {
                VERSION_2_0_TYPE_FIELDS[self.retransmission_count % VERSION_2_0_TYPE_FIELDS.len()]
            }
            _ => &["actionType"],
        };
        for &field in fields {
            action[field] = self.action_type.into();
        }
        let (manufacturer, serial_number) = vehicle.split_levels();
        let message = json!({
            "headerId": header_id,
            "timestamp": format_timestamp(now),
            "version": version.to_string(),
            "manufacturer": manufacturer,
            "serialNumber": serial_number,
            "actions": [action],
        });
        message.to_string()
    }
}

/// Formats `time` as in RFC 3339, rounded down to milliseconds.
pub fn format_timestamp(time: WallTime) -> String {
    let timestamp = jiff::Timestamp::from_microsecond(time.as_micros().cast_signed());
    format!("{:.3}", timestamp.unwrap_or_default())
}

/// Creates the `actionId` with `index`. `seed` is random, so no earlier message can hold the result.
pub(crate) fn create_action_id(seed: u128, index: u64) -> String {
    let digest = qlease_core::Digest::compute("qlease/action-id", &(seed, index));
    format!("qlease-{:.32}", digest.to_string())
}
