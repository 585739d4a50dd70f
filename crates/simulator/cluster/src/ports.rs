//! Reservation of loopback ports.
//!
//! A node must get its port back after a restart, so ports cannot come from the kernel's ephemeral
//! range. They come in blocks from below that range. Listening on a block's first port reserves the
//! block against other local clusters.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use crate::ClusterError;

const FIRST_PORT: u16 = 10_240;
const BLOCK_SIZE: u16 = 64;
/// The last block ends at 16,383. The ephemeral range of Linux starts at 32,768 by default, but
/// at 16,384 on some virtual machines.
const BLOCK_COUNT: u16 = 96;

/// Addresses that stay reserved until this value is dropped.
#[derive(Debug, Default)]
pub(crate) struct PortReservation {
    pub(crate) addresses: Vec<SocketAddr>,
    block_guards: Vec<TcpListener>,
}

/// Reserves at least `address_count` addresses. Equal seeds give equal addresses if those are free.
pub(crate) fn reserve_ports(
    address_count: usize,
    seed: u16,
) -> Result<PortReservation, ClusterError> {
    let mut reservation = PortReservation::default();
    for offset in 0..BLOCK_COUNT {
        let guard_port = FIRST_PORT + (seed % BLOCK_COUNT + offset) % BLOCK_COUNT * BLOCK_SIZE;
        let Ok(guard) = TcpListener::bind((Ipv4Addr::LOCALHOST, guard_port)) else {
            continue;
        };
        reservation.block_guards.push(guard);
        let addresses = (1..BLOCK_SIZE)
            .map(|index| SocketAddr::from((Ipv4Addr::LOCALHOST, guard_port + index)));
        reservation.addresses.extend(addresses.filter(|address| {
            TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
        }));
        if reservation.addresses.len() >= address_count {
            return Ok(reservation);
        }
    }
    Err(ClusterError::NoFreePorts)
}
