//! Sends one request to every server behind a name.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::{Endpoint, NetError, connect};

/// Sends `request` to each IP address of `endpoint`, and returns at least one response or error.
///
/// A name's IPv4 and IPv6 addresses are taken for the same servers, so if all addresses of one IP
/// version respond, the result is their responses alone.
pub async fn call_all_addresses(
    endpoint: &Endpoint,
    request: &[u8],
    response_size_max: usize,
    timeout: Duration,
) -> Vec<Result<Bytes, String>> {
    let deadline = Instant::now() + timeout;
    let timeout_message = format!("no response within {timeout:?}");
    let resolution = qlease_resolver::resolve_host(&endpoint.address);
    let addresses = match timeout_at(deadline, resolution).await {
        Ok(Ok(addresses)) => addresses,
        Ok(Err(error)) => return vec![Err(format!("{}: {error}", endpoint.address))],
        Err(_) => return vec![Err(timeout_message)],
    };
    let call_with_timeout = async |address| {
        let call = call_address(endpoint, address, request, response_size_max);
        let result = timeout_at(deadline, call).await;
        result
            .map_err(|_| timeout_message.clone())?
            .map_err(|error| error.to_string())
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
) -> Result<Bytes, NetError> {
    let endpoint = Endpoint {
        address: address.to_string(),
        ..endpoint.clone()
    };
    let (mut reader, mut writer) = connect(&endpoint).await?.split(response_size_max);
    writer.write_frame(request).await?;
    reader.read_frame().await
}
