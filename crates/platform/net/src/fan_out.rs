//! Sends one request to every server behind a name.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Endpoint, NetError, connect};

/// The time limits of [`call_all_addresses`]. A [`Duration`] sets both.
#[derive(Clone, Copy, Debug)]
pub struct CallTimeout {
    /// The longest time before the first part of a response, and between two parts.
    pub idle: Duration,
    /// The longest time of a call whose response keeps arriving.
    pub total: Duration,
}

impl From<Duration> for CallTimeout {
    fn from(total: Duration) -> Self {
        Self { idle: total, total }
    }
}

impl CallTimeout {
    /// Returns the error message once a limit has passed. `progress_time` is that of the latest part.
    async fn wait_for_expiry(
        self,
        start_time: Instant,
        progress_time: watch::Receiver<Instant>,
    ) -> String {
        loop {
            let idle_deadline = *progress_time.borrow() + self.idle;
            let (deadline, limit) =
                (idle_deadline, self.idle).min((start_time + self.total, self.total));
            if Instant::now() >= deadline {
                return format_timeout_error(limit);
            }
            sleep_until(deadline).await;
        }
    }
}

fn format_timeout_error(timeout: Duration) -> String {
    format!("no response within {timeout:?}")
}

/// Sends `request` to each IP address of `endpoint`, and returns at least one response or error.
///
/// A name's IPv4 and IPv6 addresses are taken for the same servers, so if all addresses of one IP
/// version respond, the result is their responses alone.
pub async fn call_all_addresses(
    endpoint: &Endpoint,
    request: &[u8],
    response_size_max: usize,
    timeout: CallTimeout,
) -> Vec<Result<Bytes, String>> {
    let start_time = Instant::now();
    let resolution = qlease_resolver::resolve_host(&endpoint.address);
    let addresses = match timeout_at(start_time + timeout.idle, resolution).await {
        Ok(Ok(addresses)) => addresses,
        Ok(Err(error)) => return vec![Err(format!("{}: {error}", endpoint.address))],
        Err(_) => return vec![Err(format_timeout_error(timeout.idle))],
    };
    let call_with_timeout = async |address| {
        let (sender, progress_time) = watch::channel(start_time);
        let call = call_address(endpoint, address, request, response_size_max, sender);
        tokio::select! {
            biased;
            result = call => result.map_err(|error| error.to_string()),
            message = timeout.wait_for_expiry(start_time, progress_time) => Err(message),
        }
    };
    let calls = addresses
        .into_iter()
        .map(|address| (address, call_with_timeout(address)));
    join_by_ip_version(calls.collect(), Result::is_ok).await
}

/// Runs one call for each address of a name. As soon as all results of one IP version satisfy
/// `is_success`, it returns those. Otherwise it returns all results.
pub async fn join_by_ip_version<T>(
    calls: Vec<(SocketAddr, impl Future<Output = T>)>,
    is_success: fn(&T) -> bool,
) -> Vec<T> {
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = calls
        .into_iter()
        .partition(|(address, _)| address.is_ipv4());
    let mut calls = FuturesUnordered::new();
    for group in [ipv4, ipv6] {
        if !group.is_empty() {
            calls.push(join_all(group.into_iter().map(|(_, call)| call)));
        }
    }
    let mut all_results = Vec::new();
    while let Some(results) = calls.next().await {
        if results.iter().all(is_success) {
            return results;
        }
        all_results.extend(results);
    }
    all_results
}

async fn call_address(
    endpoint: &Endpoint,
    address: SocketAddr,
    request: &[u8],
    response_size_max: usize,
    progress_time: watch::Sender<Instant>,
) -> Result<Bytes, NetError> {
    let endpoint = Endpoint {
        address: address.to_string(),
        ..endpoint.clone()
    };
    let (mut reader, mut writer) = connect(&endpoint).await?.split(response_size_max);
    writer.write_frame(request).await?;
    let record_progress = |received_size| {
        if received_size > 0 {
            progress_time.send_replace(Instant::now());
        }
    };
    reader.read_frame_with_progress(record_progress).await
}
