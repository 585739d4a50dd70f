//! Keeps the addresses to which syncs are forwarded up to date.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qlease_config::{GatewayConfig, HostAddress};
use qlease_resolver::poll_host;
use tokio::time::sleep;

use super::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

/// Follows `forwarding_addresses`, or else the directory, until the future is dropped.
pub(super) async fn follow_addresses(
    shared: Arc<Shared>,
    config: GatewayConfig,
    local_address: SocketAddr,
) -> io::Result<()> {
    loop {
        let directory = shared.catalog.read().documents.directory.clone();
        let published = HostAddress::list_published(&directory, &config.site);
        let hosts = config.forwarding_addresses.as_ref().unwrap_or(&published);
        let addresses = hosts
            .iter()
            .flat_map(|host| poll_host(host.as_str(), LOOKUP_INTERVAL).unwrap_or_default())
            .filter(|&address| is_reachable_from(local_address, address));
        let targets = &shared.status_table.forwarding_targets;
        targets.set_addresses(Vec::from_iter(addresses));
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether a socket that is bound to `local_address` can send to another at `address`.
fn is_reachable_from(local_address: SocketAddr, address: SocketAddr) -> bool {
    let is_dual_stack = local_address.is_ipv6() && local_address.ip().is_unspecified();
    address != local_address && (is_dual_stack || address.is_ipv6() == local_address.is_ipv6())
}
