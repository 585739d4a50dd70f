//! Reception of the certificates that gateways multicast.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};

use socket2::{Domain, Socket, Type};

/// Opens a non-blocking socket for the datagrams of `group`. Other processes can open one too.
pub fn open_multicast_socket(group: SocketAddrV4) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&group.into())?;
    Ok(socket.into())
}

/// Joins `group` on the interface that reaches `gateway`, unless `socket` already has.
pub fn join_multicast_group(
    socket: &impl std::os::fd::AsFd,
    group: SocketAddrV4,
    gateway: SocketAddr,
) -> io::Result<()> {
    let route = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    route.connect((gateway.ip().to_canonical(), gateway.port()))?;
    let IpAddr::V4(interface) = route.local_addr()?.ip() else {
        return Err(io::ErrorKind::Unsupported.into());
    };
    match socket2::SockRef::from(socket).join_multicast_v4(group.ip(), &interface) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => Ok(()),
        result => result,
    }
}
