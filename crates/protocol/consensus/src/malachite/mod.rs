//! The adapter to Malachite's type system.
//!
//! The core never sees a signature: its signature type is `()`. The host verifies each statement
//! once, keeps the signature, and attaches it to whatever the core wants to send.

mod context;
mod convert;

pub(crate) use context::{Address, BlockValue, Context, CoreHeight, Proposal, Vote};
pub(crate) use convert::{convert_input, convert_vote, to_round_number};
