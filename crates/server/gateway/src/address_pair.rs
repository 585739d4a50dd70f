//! Both ends of an exchange of datagrams.

use std::net::{IpAddr, SocketAddr};

/// A robot's address, and the address of this host to which it sent its request.
///
/// Replies and hints must leave from that local address. Robots and stateful firewalls drop them if
/// they come from another one, which the kernel's routing may choose on a host with several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressPair {
    /// The robot's address.
    pub remote: SocketAddr,
    /// The local address, or `None` if the socket is bound to one address.
    pub local_ip: Option<IpAddr>,
}

impl From<SocketAddr> for AddressPair {
    fn from(remote: SocketAddr) -> Self {
        Self {
            remote,
            local_ip: None,
        }
    }
}
