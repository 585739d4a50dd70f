//! The per-site server from which robots renew their leases.
//!
//! A gateway is untrusted: it can delay a lease but not forge one. Its
//! sans-IO core has three parts, through which data flows in one direction:
//!
//! ```text
//! replicas --feed--> Subscriber --Publication--> Catalog --read by--> Responder --UDP--> robots
//! ```
//!
//! [`Gateway`] joins them on one thread, for tests and simulation. [`runtime`] runs one responder
//! on each UDP thread, so that signature verification never delays a renewal.

mod address_pair;
mod backlog;
mod catalog;
mod contact_history;
mod contact_query;
mod discovery_budgets;
mod fetch;
mod forwarder;
mod gateway;
mod itinerary_cache;
mod join_table;
mod multicast;
mod outbox;
mod pause_detector;
mod prefetch;
mod reader_keys;
mod responder;
pub mod runtime;
mod sessions;
mod start_pacer;
mod status_table;
mod subscriber;

pub use address_pair::AddressPair;
pub use catalog::NotReady;
pub use gateway::Gateway;
pub use outbox::Outbox;
pub use responder::Outcome;
pub use runtime::{ProbeError, RuntimeError, check_startup, probe_feed, run};
pub use subscriber::{FeedError, Violation};
