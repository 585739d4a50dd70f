//! The robot side of qlease.
//!
//! [`Robot`] renews the robot's lease, derives its motion mode and checks its peers. It performs no
//! I/O: the caller supplies datagrams, clock readings and a random seed, so the agent, the bindings
//! and the simulators all run the same code. Without the `std` feature it needs only `alloc`.
//!
//! Rule numbers (R1 to R16) refer to `docs/protocol/rules.md`.

#![cfg_attr(not(any(feature = "std", test)), no_std)]

extern crate alloc;

mod channel;
mod config;
mod error;
mod event;
pub mod holder;
mod limit_meter;
mod link;
mod mapping;
mod motion;
pub mod peer;
mod policy;
mod renewal;
mod reporter;
mod robot;
mod traffic;
mod transfer;
#[cfg(feature = "udp")]
pub mod udp;
mod verdict;
mod view;

pub use channel::GatewayPin;
pub use config::{ConfigError, GATEWAY_COUNT_MAX, RobotConfig, RobotSettings};
pub use error::{DatagramError, ObjectError};
pub use event::{Event, Renewal, TrafficClass, Transmit};
pub use motion::{ConservativeReason, MotionMode, SurroundingsReason};
pub use peer::{
    DistrustReason, PairKeyRecord, PeerEvent, PeerEventKind, PeerHandle, Proximity, RobotKey,
    Verdict,
};
pub use robot::Robot;
pub use view::MembershipError;
