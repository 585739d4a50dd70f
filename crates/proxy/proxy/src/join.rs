//! Repeats the join requests of the vehicles that wait for approval.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use qlease_agent::{JoinSender, JoinState};
use qlease_config::JoinTokenFile;
use qlease_core::{Digest, RobotId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::site::SharedSite;

/// A gateway keeps a request for 10 minutes, unless it restarts.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A gateway answers an address 50 times a second, after a burst of 200.
const REQUEST_INTERVAL: Duration = Duration::from_millis(25);
const BURST_REQUEST_COUNT: usize = 100;

/// The ID and the key hash of each waiting vehicle.
pub type JoinClaims = Vec<(RobotId, Digest)>;

pub async fn send_requests(
    site: &SharedSite,
    token: Option<&JoinTokenFile>,
    mut claims: watch::Receiver<JoinClaims>,
) -> Infallible {
    let mut gateways = site.gateways.subscribe();
    let expiry = token.map(|token| token.expiry).unwrap_or_default();
    while let Some(token) = token.filter(|_| qlease_clock::read_wall_time() < expiry) {
        let addresses = gateways.borrow_and_update().clone();
        // A gateway that is down delays no other.
        let senders = addresses
            .iter()
            .map(|&gateway| send_to_gateway(gateway, token, &claims));
        tokio::select! {
            _ = join_all(senders), if !addresses.is_empty() => {}
            _ = gateways.changed() => {}
            () = sleep(expiry.saturating_duration_since(qlease_clock::read_wall_time())) => {}
        }
    }
    if claims.wait_for(|claims| !claims.is_empty()).await.is_ok() {
        tracing::warn!("new vehicles cannot join, because --token-file is absent or has expired");
    }
    std::future::pending().await
}

async fn send_to_gateway(
    gateway: SocketAddr,
    token: &JoinTokenFile,
    claims: &watch::Receiver<JoinClaims>,
) {
    let mut sender = loop {
        match JoinSender::open().await {
            Ok(sender) => break sender,
            Err(error) => tracing::warn!("cannot open a socket for join requests: {error}"),
        }
        sleep(REPEAT_INTERVAL).await;
    };
    let mut sent_times = HashMap::<RobotId, Instant>::new();
    loop {
        sent_times.retain(|_, time| time.elapsed() < REPEAT_INTERVAL);
        let is_due = |(robot_id, _): &&(RobotId, Digest)| !sent_times.contains_key(robot_id);
        let due_claims = Vec::from_iter(claims.borrow().iter().filter(is_due).cloned());
        for (index, (robot_id, key_hash)) in due_claims.into_iter().enumerate() {
            let request = token.secret.create_request(robot_id.clone(), key_hash);
            match sender.send_request(gateway, request).await {
                JoinState::GatewayUnreachable => break,
                JoinState::IdInUse => tracing::warn!(
                    "a gateway says that robot {robot_id} is enrolled with another key"
                ),
                JoinState::Waiting | JoinState::Enrolled => {}
            }
            sent_times.insert(robot_id, Instant::now());
            if index >= BURST_REQUEST_COUNT {
                sleep(REQUEST_INTERVAL).await;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
