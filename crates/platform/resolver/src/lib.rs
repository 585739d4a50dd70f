//! Resolves `HOST:PORT` for replicas, gateways, agents and operator clients.
//!
//! The system resolver runs on background threads, so `/etc/hosts` and NSS modules apply and a
//! stalled lookup delays neither the caller nor the exit of the process. The process keeps the last
//! good result of each name, which a failed lookup never replaces. That is safe because an address
//! is never a source of trust. Names come from configuration files, so the cache has no eviction.

mod host;

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use self::host::Host;

/// How long [`resolve_host`] waits for the first result of a name. The system resolver needs 5 s to
/// fail over to its second name server.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);

/// Why a name has no address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResolveError {
    /// No lookup has finished yet.
    #[error("host name lookup has not finished")]
    Pending,
    /// No lookup finished within this timeout.
    #[error("host name lookup did not finish within {0:?}")]
    Timeout(Duration),
    /// Every lookup has failed, the latest with this message.
    #[error("{0}")]
    Failed(String),
}

/// Returns all addresses of `address`, at least one, in the system's order of preference.
///
/// A result older than a second is refreshed. If that fails or takes over 100 ms, the last good
/// result is returned.
pub async fn resolve_host(address: &str) -> Result<Vec<SocketAddr>, ResolveError> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => get_host(address).wait_for_addresses(LOOKUP_TIMEOUT).await,
    }
}

/// Returns the last good result for `address` without blocking, and starts a lookup if the latest is
/// older than `refresh_interval`. It needs no asynchronous runtime.
pub fn poll_host(
    address: &str,
    refresh_interval: Duration,
) -> Result<Vec<SocketAddr>, ResolveError> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => get_host(address).poll_addresses(refresh_interval),
    }
}

/// Makes this process resolve `address` with `lookup`, and discards its cached result.
#[cfg(feature = "fixtures")]
pub fn set_lookup_function(
    address: &str,
    lookup: impl Fn() -> std::io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
) {
    lock_hosts().insert(address.to_owned(), Host::new(address, lookup));
}

fn get_host(address: &str) -> Arc<Host> {
    let create_host = || {
        let name = address.to_owned();
        Host::new(address, move || Ok(name.to_socket_addrs()?.collect()))
    };
    Arc::clone(
        lock_hosts()
            .entry(address.to_owned())
            .or_insert_with(create_host),
    )
}

fn lock_hosts() -> MutexGuard<'static, BTreeMap<String, Arc<Host>>> {
    static HOSTS: Mutex<BTreeMap<String, Arc<Host>>> = Mutex::new(BTreeMap::new());
    HOSTS.lock().unwrap_or_else(PoisonError::into_inner)
}
