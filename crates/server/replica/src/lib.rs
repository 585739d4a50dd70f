//! The qlease replica: orders operator decisions with its peers, and attests the resulting state.
//!
//! A replica has two halves. The *ledger* runs consensus, storage, recovery and queries. The
//! *attester* signs attestations, receipts and time from what the ledger has made durable. Neither
//! has sockets or clocks. [`run`] gives each a thread and connects them to the network, while
//! [`Replica`] joins them into one deterministic state machine for simulations.
//!
//! `docs/protocol/replica.md` describes the protocol, and `docs/protocol/rules.md` states R1 to R16.

mod attested_time;
mod attester;
mod cluster_clock;
pub mod compact_block;
mod datagram_feeds;
mod error;
mod event;
mod input;
pub mod keys;
mod ledger;
mod link;
pub mod message;
mod metrics;
mod options;
mod replica;
mod runtime;
mod site_table;
pub mod storage;
mod unread_removal;

pub use attester::AttestationSchedule;
pub use datagram_feeds::DatagramFeeds;
pub use error::ReplicaError;
pub use ledger::{RestoredStorage, StoredLog, initialize_storage, read_blocks};
pub use link::{ClientId, ConnectionId, LinkId, Transmit};
pub use options::ReplicaOptions;
pub use replica::Replica;
pub use runtime::{
    Environment, Router, StartupReport, SystemEnvironment, check_startup, create_data_directory,
    read_disk_usage, run, run_until, run_with,
};
pub use site_table::SiteTable;
