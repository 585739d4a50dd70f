//! The control messages that carry a datagram's local address: `IP_PKTINFO` and `IPV6_PKTINFO`.
//!
//! An IPv6 socket reports and accepts the address of an IPv4 datagram in its IPv4-mapped form.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use nix::cmsg_space;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, RecvMsg, SockaddrStorage, setsockopt, sockopt,
};

/// The source address of an outgoing message. The routing table still chooses the interface.
pub enum PacketInfo {
    /// For an IPv4 socket.
    V4(in_pktinfo),
    /// For an IPv6 socket.
    V6(in6_pktinfo),
}

impl PacketInfo {
    /// Selects `local_ip` as the source.
    pub fn new(local_ip: IpAddr) -> Self {
        match local_ip {
            IpAddr::V4(address) => Self::V4(in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: in_addr {
                    s_addr: u32::from_ne_bytes(address.octets()),
                },
                ipi_addr: in_addr { s_addr: 0 },
            }),
            IpAddr::V6(address) => Self::V6(in6_pktinfo {
                ipi6_ifindex: 0,
                ipi6_addr: in6_addr {
                    s6_addr: address.octets(),
                },
            }),
        }
    }

    /// Returns the argument for `sendmsg`.
    pub fn as_control_message(&self) -> ControlMessage<'_> {
        match self {
            Self::V4(info) => ControlMessage::Ipv4PacketInfo(info),
            Self::V6(info) => ControlMessage::Ipv6PacketInfo(info),
        }
    }
}

/// Makes `socket` report each datagram's local address, if `bind_address` leaves that open.
pub fn request_local_ips(socket: &impl AsFd, bind_address: SocketAddr) -> io::Result<()> {
    let is_wildcard = bind_address.ip().is_unspecified();
    Ok(match bind_address {
        SocketAddr::V4(_) => setsockopt(socket, sockopt::Ipv4PacketInfo, &is_wildcard),
        SocketAddr::V6(_) => setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &is_wildcard),
    }?)
}

/// Allocates space for exactly one control message. The kernel refuses to send with a longer buffer.
pub fn allocate_control_buffer(is_ipv6: bool) -> Vec<u8> {
    if is_ipv6 {
        cmsg_space!(in6_pktinfo)
    } else {
        cmsg_space!(in_pktinfo)
    }
}

/// Finds the local address to which `message` was sent.
pub fn find_local_ip<S>(message: &RecvMsg<'_, '_, S>) -> Option<IpAddr> {
    message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    })
}

/// Finds the address from which `message` was sent.
pub fn find_source(message: &RecvMsg<'_, '_, SockaddrStorage>) -> Option<SocketAddr> {
    let address = message.address?;
    let ipv4 = address
        .as_sockaddr_in()
        .map(|address| SocketAddr::from(*address));
    ipv4.or_else(|| address.as_sockaddr_in6().map(|address| (*address).into()))
}
