//! The second byte of every datagram that a gateway's robot port sends or receives.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::FORMAT_VERSION;

/// The type of a datagram. Those that a gateway receives are below 0x40.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DatagramType {
    /// A [`Request`](crate::radio::Request) outside a session.
    Request = 0x00,
    /// A [`SessionRequest`](crate::session::SessionRequest).
    SessionRequest = 0x01,
    /// A [`DiscoveryQuery::LookUp`](crate::discovery::DiscoveryQuery::LookUp).
    LookUp = 0x10,
    /// A [`DiscoveryQuery::Join`](crate::discovery::DiscoveryQuery::Join).
    Join = 0x11,
    /// A [`DiscoveryQuery::LookUpItinerary`](crate::discovery::DiscoveryQuery::LookUpItinerary).
    LookUpItinerary = 0x12,
    /// A [`Hello`](crate::session::Hello). An incompatible change of sessions takes a new value.
    Hello = 0x31,
    /// Syncs that another gateway has received.
    ForwardedSyncs = 0x3f,
    /// A [`Fragment`](crate::radio::Fragment).
    Fragment = 0x40,
    /// A [`Summary`](crate::radio::Summary).
    Summary = 0x41,
    /// A [`Refusal`](crate::radio::Refusal).
    Refusal = 0x42,
    /// A [`CookieReply`](crate::radio::CookieReply).
    Cookie = 0x43,
    /// A [`MulticastAttestation`](crate::radio::MulticastAttestation).
    MulticastAttestation = 0x44,
    /// A [`SessionReply`](crate::session::SessionReply).
    SessionReply = 0x45,
    /// A [`LookupResult`](crate::discovery::LookupResult).
    LookupResult = 0x50,
    /// An [`ItineraryResult`](crate::discovery::ItineraryResult).
    ItineraryResult = 0x51,
    /// A [`HandshakeReply::Welcome`](crate::session::HandshakeReply::Welcome).
    Welcome = 0x70,
    /// A [`HandshakeReply::UnknownSession`](crate::session::HandshakeReply::UnknownSession).
    UnknownSession = 0x71,
}

impl DatagramType {
    /// Reads the type of `datagram`, or returns `None` if its format version or type is unknown.
    #[inline]
    pub fn read(datagram: &[u8]) -> Option<Self> {
        match datagram {
            [FORMAT_VERSION, type_byte, ..] => borsh::from_slice(&[*type_byte]).ok(),
            _ => None,
        }
    }
}
