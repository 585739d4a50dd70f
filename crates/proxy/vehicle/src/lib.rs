//! What a proxy knows of a vehicle that has no agent, and speaks only VDA 5050 or MassRobotics.
//!
//! The crate does no I/O and receives time as an argument, so the proxy, the simulator and the fuzzer
//! run the same code.

mod action;
mod clock;
mod election;
mod json;
mod name;
mod pause;
mod report;
mod settings;
mod tracker;

pub use action::{InstantAction, VdaVersion, format_timestamp};
pub use clock::{SampleInterval, Timestamp, VehicleClock};
pub use election::{Election, HEARTBEAT_INTERVAL, Heartbeat};
pub use json::{MESSAGE_SIZE_MAX, MessageError, decode_object};
pub use name::{LABEL_KEYS, VehicleName, is_topic_level};
pub use pause::{PauseState, PauseTracker};
pub use report::{Location, Report};
pub use settings::{VehicleSettings, VehicleTypes};
pub use tracker::{DatedPose, PositionFault, PositionTracker};
