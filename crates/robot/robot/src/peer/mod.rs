//! Trust between robots: key exchange, proof of key possession (R9) and cached grants (R10).
//!
//! The application opens a *contact* for each robot that it senses, and then checks it as often as
//! it likes. A check reads local state only. In the background the robot obtains three things for
//! each contact, and caches the first two beyond the contact's end:
//!
//! 1. the peer's grant, verified under the robot's own site certificate;
//! 2. a pair key, bound to the hashes of both robots' public keys;
//! 3. a key proof: a MAC under the pair key over a time in the last 3 s.
//!
//! All three come through the gateways, which are untrusted. `docs/protocol/peers.md` specifies them.

mod api;
mod application;
mod cache;
mod error;
mod exchange;
mod grant;
mod key;
mod neighbour;
mod notice;
mod proof;
mod receive;
mod request;
mod send;
mod set;
mod table;
#[cfg(test)]
mod tests;
mod verdict;

pub use api::PeerLease;
pub use application::{CHALLENGE_TIMEOUT, MessageAuthenticator};
pub use cache::CACHED_PEER_COUNT_MAX;
pub use error::{ContactError, MessageError, PeerError};
pub use key::{PUBLIC_KEY_BYTES, PairKeyRecord, RobotKey};
pub use neighbour::Proximity;
pub use proof::KEY_PROOF_LIFETIME;
pub use set::PeerStatistics;
pub(crate) use set::{PeerContext, PeerSet};
pub use table::{CONTACT_COUNT_MAX, PeerHandle};
pub use verdict::{DistrustReason, PeerEvent, PeerEventKind, Verdict};
