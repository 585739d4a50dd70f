//! The daemon that runs the robot core for one robot, and the client of its Unix socket.
//!
//! Every answer of the agent carries a deadline on `CLOCK_BOOTTIME`. [`AgentClient`] applies those
//! deadlines in the application's process, so a dead or frozen agent means conservative motion.
//!
//! ```no_run
//! use qlease_agent::AgentClient;
//!
//! let client = AgentClient::connect("/run/qlease/agent.sock")?;
//!
//! // In the control loop. `None` is an unidentified neighbour, and robot-9 is approaching.
//! let surroundings = client.check_surroundings("dock", &[Some("robot-17"), None], &["robot-9"])?;
//! let speed_limit_m_s = surroundings.speed_limit_m_s.unwrap_or(f64::INFINITY);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod cell_state;
mod client;
mod config;
mod daemon;
mod detections;
mod discovery;
mod fixed_port;
mod gateways;
mod itinerary;
mod join;
mod multicast;
mod probe;
pub mod protocol;
mod request_socket;
mod site_state;
mod source_port;
mod startup;
mod store;
mod surroundings;
mod verifier;

pub use cell_state::forget_cell_move;
pub use client::{AgentClient, ClientError, Connection, EntryChallenge};
pub use config::AgentConfig;
#[doc(hidden)]
pub use daemon::{ACCESS_POINT_POLL_INTERVAL, PreviewCache, STATE_WRITE_INTERVAL, TableWriteTimer};
pub use daemon::{AgentError, ContactTracker, run_agent, run_agent_from_file};
pub use detections::{locate_zones, match_detections};
pub use discovery::download_document;
pub use gateways::{GatewayAddressError, GatewayResolver, bind_udp_socket, open_socket};
pub use join::{JoinSender, JoinState, is_join_finished, send_join_request, store_join_request};
pub use multicast::{join_multicast_group, open_multicast_socket};
pub use probe::{GatewayProbe, ProbeError, probe_gateways};
pub use qlease_detection::{
    DETECTION_COUNT_MAX, Detection, DetectionSettings, ObjectClass, OwnPose,
};
pub use qlease_robot::holder::Door;
pub use source_port::SourcePort;
pub use startup::{StartupReport, check_startup};
pub use store::StateDirectory;
pub use verifier::{HolderChallenge, LeaseError, LeaseVerifier};
