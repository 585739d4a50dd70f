//! The daemon that runs the robot core for one robot, and the client of its Unix socket.
//!
//! Every answer of the agent carries a deadline on `CLOCK_BOOTTIME`. [`AgentClient`] applies those
//! deadlines in the application's process, so a dead or frozen agent means conservative motion.
//!
//! ```no_run
//! use qlease_agent::AgentClient;
//! use qlease_core::ZoneId;
//!
//! let client = AgentClient::connect("/run/qlease/agent.sock")?;
//! client.begin_contact(&"robot-17".parse()?, None)?;
//!
//! // In the control loop. Neither call waits for the agent.
//! let speed_limit_m_s = client.get_motion().speed_limit_m_s.unwrap_or(f64::INFINITY);
//! let is_trusted = client.check_peer("robot-17", ZoneId(0)).is_trusted();
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod client;
mod config;
mod daemon;
mod gateways;
mod probe;
pub mod protocol;
mod startup;
mod store;
mod verifier;

pub use client::{AgentClient, ClientError, Connection};
pub use config::AgentConfig;
pub use daemon::{AgentError, run_agent};
pub use gateways::{GatewayAddressError, GatewayResolver, bind_udp_socket};
pub use probe::{GatewayProbe, ProbeError, probe_gateways};
pub use startup::{StartupReport, check_startup};
pub use store::StateDirectory;
pub use verifier::{LeaseError, LeaseVerifier};
