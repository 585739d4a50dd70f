//! Trust between robots: key exchange, proof of key possession (R9) and cached grants (R10).
//!
//! The application begins a *contact* for each robot that it senses, and then checks it as often as
//! it likes. A check reads local state only. In the background the robot obtains three things for
//! each contact, and caches the first two beyond the contact's end:
//!
//! 1. a pair key, bound to the hashes of both robots' public keys;
//! 2. the peer's grant, verified under the robot's own site certificate;
//! 3. an answer, under the pair key, to a nonce of the last 3 s.
//!
//! Addresses only route datagrams. `docs/protocol/peers.md` specifies the messages.

mod api;
mod application;
mod cache;
mod compact;
mod contact;
mod error;
mod exchange;
mod exposure;
mod gateway_grants;
mod grant;
mod hint;
mod key;
pub mod message;
mod nonce;
mod path;
mod receive;
mod relay;
mod reply_limit;
mod route;
mod schedule;
mod send;
mod set;
mod state;
mod subtree;
#[cfg(test)]
mod tests;
mod verdict;

pub use api::PeerLease;
pub use application::MessageAuthenticator;
pub use cache::CACHED_PEER_COUNT_MAX;
pub use contact::{CONTACT_COUNT_MAX, KEY_PROOF_LIFETIME, PeerHandle};
pub use error::{ContactError, MessageError, PeerError};
pub use key::{PUBLIC_KEY_BYTES, PairKeyRecord, RobotKey};
pub use message::is_peer_datagram;
pub(crate) use route::{RelayOptions, Route};
pub use set::PeerStatistics;
pub(crate) use set::{PeerContext, PeerSet};
pub use verdict::{DistrustReason, PeerEvent, PeerEventKind, Verdict};
