//! Byzantine replicas and gateways, shared by the fault runner and the deterministic simulation.
//!
//! The replica's core always runs the correct protocol. A driver passes each message of the core
//! through this crate, which rewrites it and signs the result with the replica's real keys. The
//! crate performs no I/O: time and randomness come from [`Behaviours::new`]. The driver's transport
//! delays, repeats and corrupts whole frames.

mod behaviour;
mod client;
mod consensus;
mod feed;
pub mod gateway;
mod peer;
mod recent_items;
mod signer;

pub use behaviour::{Behaviour, Behaviours, ByzantineSettings};
pub use client::ClientTraffic;
pub use consensus::ConsensusTraffic;
pub use feed::{Feed, FeedReport};
pub use peer::rewrite_peer_message;
pub use recent_items::RecentItems;
pub use signer::Signer;
