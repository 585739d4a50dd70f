//! Verified state transfer, for a replica whose disk is empty or whose missing blocks are pruned.
//!
//! Snapshots are made on demand, so a healthy cluster pays nothing for them. The requester's nonce
//! goes into a block, every replica opens a view of its tables after that block, and hashes the view
//! into a manifest. The requester accepts the manifest that f + 1 replicas send, because one of them
//! is correct, and then checks every chunk against it.

mod checkpoint;
mod download;
mod installer;
mod server;

pub(super) use installer::{SnapshotInstaller, clear_state};
pub(super) use server::SnapshotServer;
