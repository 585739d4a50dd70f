//! Seven real replica cores on a virtual network and clock, with one gateway and one client.

mod activation;
mod attestation;
mod compact_proposals;
mod decisions;
mod feed_access;
mod harness;
mod overload;
mod reconfiguration;
mod recovery;
mod replaced_keys;
