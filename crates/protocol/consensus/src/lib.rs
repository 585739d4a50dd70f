//! Byzantine agreement on a hash-linked log of opaque payloads.
//!
//! [`Consensus`] hosts Malachite's Tendermint core and supplies what the core leaves out: message
//! authentication, the vote log, a double-sign guard, timers, proposer selection and an idle state.
//! It has no sockets, files or clocks, and exports no Malachite type. The caller stores the vote
//! log, carries messages and fetches blocks that it missed.
//!
//! `docs/protocol/consensus.md` describes the protocol.

mod application;
mod block;
mod engine;
mod error;
mod inbox;
mod instance;
mod malachite;
mod message;
mod statement;
mod timers;
mod validators;
mod vote_log;

pub use application::{Application, Output, PayloadVerdict};
pub use block::{Block, CommitCertificate, CommittedBlock, PAYLOAD_SIZE_MAX, Tip};
pub use engine::Consensus;
pub use error::{ConsensusError, MessageError};
pub use message::Message;
pub use statement::{Claim, Equivocation, SignedStatement, Statement, Step};
pub use timers::Timeouts;
pub use validators::{PROPOSER_ROTATION_HEIGHTS, ValidatorSet};
pub use vote_log::VoteLogEntry;
