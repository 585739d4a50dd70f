//! Converts the configured gateways to the addresses that a UDP socket can reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use qlease_config::HostAddress;
use qlease_core::MonotonicTime;
use qlease_core::radio::IP_TRAFFIC_CLASS;
use qlease_resolver::{ResolveError, poll_host, resolve_host};
use qlease_robot::{GATEWAY_COUNT_MAX, Robot};
use socket2::{Domain, Socket, Type};

/// The interval between lookups while renewals succeed. A lookup costs about four radio frames.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

/// The interval between lookups while a renewal is delayed. The first one starts at once, so a
/// changed record is normally in use before the lease expires.
const DELAYED_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// How often the results of lookups are read while a renewal is delayed.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a stalled lookup may delay the use of the gateways that have resolved.
pub(crate) const REMAINING_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a gateway has no usable address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum GatewayAddressError {
    #[error("cannot resolve gateway {gateway}: {cause}")]
    Unresolved {
        gateway: HostAddress,
        cause: ResolveError,
    },
    #[error("gateway {gateway} has no address of the IP version of listen_address {local_address}")]
    IpVersion {
        gateway: HostAddress,
        local_address: SocketAddr,
    },
}

/// Keeps the gateway addresses of a robot up to date.
#[derive(Debug)]
pub struct GatewayResolver {
    gateways: Vec<HostAddress>,
    local_address: SocketAddr,
    next_poll_time: MonotonicTime,
    /// The latest result of each gateway.
    results: Vec<AddressResult>,
}

type AddressResult = Result<Vec<SocketAddr>, GatewayAddressError>;

impl GatewayResolver {
    /// Creates the resolver for a socket that is bound to `local_address`.
    pub fn new(gateways: &[HostAddress], local_address: SocketAddr) -> Self {
        Self {
            gateways: gateways.to_vec(),
            local_address,
            next_poll_time: MonotonicTime::ZERO,
            results: Vec::new(),
        }
    }

    /// Waits until one gateway has an address, and briefly for the others. Fails with the first
    /// error if none has an address.
    pub async fn resolve_addresses(&self) -> AddressResult {
        let mut lookups = FuturesUnordered::from_iter(
            self.gateways
                .iter()
                .map(|gateway| self.resolve_gateway(gateway)),
        );
        let mut results = Vec::new();
        while let Some(result) = tokio::select! {
            result = lookups.next() => result,
            () = tokio::time::sleep(REMAINING_LOOKUP_TIMEOUT), if results.iter().any(Result::is_ok) => None,
        } {
            results.push(result);
        }
        match (select_addresses(&results), results.first()) {
            (addresses, Some(Err(error))) if addresses.is_empty() => Err(error.clone()),
            (addresses, _) => Ok(addresses),
        }
    }

    /// Does [`Self::resolve_addresses`], and returns no address after an error or `timeout`.
    pub(crate) async fn resolve_within(&self, timeout: Duration) -> Vec<SocketAddr> {
        let result = tokio::time::timeout(timeout, self.resolve_addresses()).await;
        result.ok().and_then(Result::ok).unwrap_or_default()
    }

    /// Starts the lookups that are due and gives `robot` the latest addresses, without blocking.
    /// Call it at least twice a second, and at the time that it returns.
    pub fn update_robot(&mut self, robot: &mut Robot, now: MonotonicTime) -> MonotonicTime {
        let is_delayed = robot.is_renewal_delayed(now);
        if now >= self.next_poll_time {
            self.next_poll_time = now + POLL_INTERVAL;
            self.poll_gateways(if is_delayed {
                DELAYED_REFRESH_INTERVAL
            } else {
                REFRESH_INTERVAL
            });
            let mut results = self.results.clone();
            for addresses in results.iter_mut().flatten() {
                retain_working_ip_version(addresses, |address| robot.has_session(address));
            }
            robot
                .set_gateways(now, &select_addresses(&results))
                .expect("select_addresses returns at most GATEWAY_COUNT_MAX addresses");
        }
        if is_delayed {
            self.next_poll_time
        } else {
            MonotonicTime::MAX
        }
    }

    pub(crate) async fn resolve_gateway(&self, gateway: &HostAddress) -> AddressResult {
        self.filter_addresses(gateway, resolve_host(gateway.as_str()).await)
    }

    fn poll_gateways(&mut self, refresh_interval: Duration) {
        let poll_gateway =
            |gateway| self.filter_addresses(gateway, poll_host(gateway.as_str(), refresh_interval));
        let results = Vec::from_iter(self.gateways.iter().map(poll_gateway));
        for (index, (gateway, result)) in self.gateways.iter().zip(&results).enumerate() {
            match result {
                _ if self.results.get(index) == Some(result) => {}
                Ok(addresses) => tracing::info!(%gateway, ?addresses, "using gateway"),
                // `qlease_resolver` logs failed lookups.
                Err(GatewayAddressError::Unresolved { .. }) => {}
                Err(error) => tracing::warn!(%error, "cannot use gateway"),
            }
        }
        self.results = results;
    }

    fn filter_addresses(
        &self,
        gateway: &HostAddress,
        result: Result<Vec<SocketAddr>, ResolveError>,
    ) -> AddressResult {
        let (gateway, local_address) = (gateway.clone(), self.local_address);
        let mut addresses = match result {
            Ok(addresses) => addresses,
            Err(cause) => return Err(GatewayAddressError::Unresolved { gateway, cause }),
        };
        addresses.retain(|&address| is_reachable(local_address, address));
        if addresses.is_empty() {
            return Err(GatewayAddressError::IpVersion {
                gateway,
                local_address,
            });
        }
        // Round-robin DNS changes the order at each lookup.
        addresses.sort();
        Ok(addresses)
    }
}

/// Binds a UDP socket. The address `[::]` also reaches IPv4 hosts, whatever `net.ipv6.bindv6only` is,
/// and even if the kernel has no IPv6.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = match Socket::new(Domain::for_address(address), Type::DGRAM, None) {
        Err(error)
            if error.raw_os_error() == Some(libc::EAFNOSUPPORT)
                && address.ip() == Ipv6Addr::UNSPECIFIED =>
        {
            return bind_udp_socket((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        result => result?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
        socket.set_tclass_v6(IP_TRAFFIC_CLASS)?;
    }
    socket.set_tos_v4(IP_TRAFFIC_CLASS)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Does [`bind_udp_socket`] for the current Tokio runtime.
pub async fn open_socket(address: SocketAddr) -> io::Result<tokio::net::UdpSocket> {
    let socket = bind_udp_socket(address)?;
    socket.set_nonblocking(true)?;
    let socket = tokio::net::UdpSocket::from_std(socket)?;
    // Tokio refuses `try_send_to` until it has once seen the socket writable.
    socket.writable().await?;
    Ok(socket)
}

/// Returns whether a socket that is bound to `local_address` supports the IP version of `address`.
pub(crate) fn is_reachable(local_address: SocketAddr, address: SocketAddr) -> bool {
    match local_address.ip().to_canonical() {
        IpAddr::V6(ip) if ip.is_unspecified() => true,
        ip => ip.is_ipv4() == address.ip().to_canonical().is_ipv4(),
    }
}

/// Keeps one IP version of a dual-stack name's `addresses` while it has a session, preferably IPv4.
/// A gateway would otherwise count twice, and a robot awaits a removal notice from each (R12).
fn retain_working_ip_version(
    addresses: &mut Vec<SocketAddr>,
    has_session: impl Fn(SocketAddr) -> bool,
) {
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = addresses
        .iter()
        .partition(|address| address.ip().to_canonical().is_ipv4());
    // Different counts cannot be the same hosts.
    if ipv4.len() == ipv6.len()
        && let Some(working) = [ipv4, ipv6]
            .into_iter()
            .find(|version: &Vec<SocketAddr>| version.iter().copied().any(&has_session))
    {
        *addresses = working;
    }
}

/// Selects distinct addresses round-robin, so that a name with many cannot displace another name.
fn select_addresses(results: &[AddressResult]) -> Vec<SocketAddr> {
    let mut selected = Vec::new();
    for index in 0..GATEWAY_COUNT_MAX {
        for address in results
            .iter()
            .flatten()
            .filter_map(|addresses| addresses.get(index))
        {
            if selected.len() < GATEWAY_COUNT_MAX && !selected.contains(address) {
                selected.push(*address);
            }
        }
    }
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dual_stack_name_uses_one_ip_version_while_that_has_a_session() {
        let [ipv4, ipv6, other_ipv4]: [SocketAddr; 3] =
            ["192.0.2.1:1", "[2001:db8::1]:1", "192.0.2.2:1"].map(|text| text.parse().unwrap());
        for (mut addresses, sessions, expected) in [
            (vec![ipv4, ipv6], vec![], vec![ipv4, ipv6]),
            (vec![ipv4, ipv6], vec![ipv4], vec![ipv4]),
            (vec![ipv4, ipv6], vec![ipv6], vec![ipv6]),
            (vec![ipv4, ipv6], vec![ipv4, ipv6], vec![ipv4]),
            (vec![ipv4, other_ipv4], vec![ipv4], vec![ipv4, other_ipv4]),
            (
                vec![ipv4, other_ipv4, ipv6],
                vec![ipv4],
                vec![ipv4, other_ipv4, ipv6],
            ),
        ] {
            retain_working_ip_version(&mut addresses, |address| sessions.contains(&address));
            assert_eq!(addresses, expected);
        }
    }

    #[test]
    fn name_with_many_addresses_displaces_no_other_name() {
        let results = [1..20, 1..2, 50..51]
            .map(|ports| Ok(ports.map(|port| ([127, 0, 0, 1], port).into()).collect()));
        let ports = Vec::from_iter(select_addresses(&results).iter().map(SocketAddr::port));
        assert_eq!(ports, [1, 50, 2, 3, 4, 5, 6, 7]);
    }
}
