//! The address to which gateways multicast certificates.

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

/// An IPv4 multicast address with a port other than 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "SocketAddrV4", into = "SocketAddrV4")]
pub struct MulticastGroup(SocketAddrV4);

impl TryFrom<SocketAddrV4> for MulticastGroup {
    type Error = String;

    fn try_from(address: SocketAddrV4) -> Result<Self, String> {
        if !address.ip().is_multicast() || address.port() == 0 {
            return Err(format!(
                "multicast_group is {address}, expected an IPv4 multicast address and a port, such as 239.255.74.1:7410"
            ));
        }
        Ok(Self(address))
    }
}

impl From<MulticastGroup> for SocketAddrV4 {
    fn from(group: MulticastGroup) -> Self {
        group.0
    }
}
