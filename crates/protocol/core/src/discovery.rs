//! The datagrams with which a robot asks to join and finds its site, described in
//! `docs/protocol/join.md`. They need no grant, and no reply is trusted.

use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::join::JoinRequest;
use crate::radio::Cookie;
use crate::{ClusterId, DatagramType, Digest, RobotId};

/// A datagram from a robot. Without a valid cookie, its only answer is a
/// [`CookieReply`](crate::radio::CookieReply).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiscoveryRequest {
    /// The content, which starts with the type byte.
    pub query: DiscoveryQuery,
    /// Random, and repeated in the reply.
    pub request_id: u32,
    /// The latest cookie from this gateway.
    pub cookie: Cookie,
}

/// The content of a [`DiscoveryRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DiscoveryQuery {
    /// Asks for the robot's [`LookupResult`].
    LookUp(RobotId) = DatagramType::LookUp as u8,
    /// Does `LookUp`, and leaves the request for an operator unless the robot has its grant.
    Join(JoinRequest) = DatagramType::Join as u8,
    /// Asks a gateway of another cell for the robot's [`ItineraryResult`].
    LookUpItinerary(RobotId) = DatagramType::LookUpItinerary as u8,
}

/// A datagram from a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiscoveryReply {
    /// The content, which starts with the type byte.
    pub answer: DiscoveryAnswer,
    /// The request that this answers.
    pub request_id: u32,
}

/// The content of a [`DiscoveryReply`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DiscoveryAnswer {
    /// Answers `LookUp` and `Join`.
    Lookup(LookupResult) = DatagramType::LookupResult as u8,
    /// Answers `LookUpItinerary`.
    Itinerary(ItineraryResult) = DatagramType::ItineraryResult as u8,
}

/// What a gateway claims to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupResult {
    /// The key hash in the robot's grant, if it has one in the gateway's site.
    pub key_hash: Option<Digest>,
    /// The version of the gateway's directory, or 0.
    pub directory_version: u64,
    /// The gateway's cluster.
    pub cluster: ClusterId,
}

/// What a gateway claims about a robot's move into its cell.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ItineraryResult {
    /// The name of the gateway's site.
    pub site: String,
    /// The hash of the robot's [`Itinerary`](crate::itinerary::Itinerary), once the gateway has fetched it.
    pub hash: Option<Digest>,
}
