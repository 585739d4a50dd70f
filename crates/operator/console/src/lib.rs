//! The web console and its HTTP API.
//!
//! The console runs on the operator's machine and signs with that operator's key, or is shared
//! behind an authenticating proxy with a key that cannot add trust. It never runs on a replica,
//! because a replica may be Byzantine. It covers all cells of the
//! operator's configuration. `assets/openapi.yaml` specifies the API.

mod access;
mod api;
mod assets;
mod cell;
mod duplicates;
mod error;
mod local_address;
mod monitor;
mod operation;
mod proxy;
mod registry_cache;
mod report_poller;
mod report_tracker;
mod robot_table;
mod server;
mod sessions;
mod unfinished;

pub use access::AccessToken;
pub use error::ConsoleError;
pub use local_address::LocalAddress;
pub use proxy::{ProxyOptions, PublicOrigin};
pub use server::Console;
