//! The replica's private flow control, compiled under the module paths that it expects. Without seven
//! replicas around it, an input takes a thousandth of the time.

pub(crate) mod flow_control;
#[allow(dead_code, unused_imports, reason = "the replica uses the rest")]
#[path = "../../../crates/server/replica/src/ledger/transfer/mod.rs"]
mod transfer;
