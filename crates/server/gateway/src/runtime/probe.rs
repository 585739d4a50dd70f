//! One subscription with a gateway's own configuration and key, for diagnosis.

use std::net::SocketAddr;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::GatewayConfig;
use qlease_core::codec;
use qlease_core::feed::FEED_MESSAGE_SIZE_MAX;
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ReplicaId, SiteId};
use qlease_net::{Identity, NetError, connect};
use tokio::time::timeout;

use super::feed_link::{UDP_BLOCKED_MESSAGE, connect_socket, receive_datagram};
use super::feeds::create_endpoint;
use super::{RuntimeError, read_files};
use crate::FeedError;
use crate::subscriber::Subscriber;

const UDP_PROBE_COUNT: usize = 4;
const UDP_PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// What is wrong with a replica's feed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant shows its cause")]
pub enum ProbeError {
    #[error(transparent)]
    Startup(#[from] RuntimeError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Feed(#[from] FeedError),
    #[error("{UDP_BLOCKED_MESSAGE}")]
    UdpBlocked,
}

/// Subscribes at `replica`, waits for its first valid attestation, and then probes UDP.
/// The caller sets the timeout.
pub async fn probe_feed(config: &GatewayConfig, replica: ReplicaId) -> Result<(), ProbeError> {
    let (report, key) = read_files(config)?;
    let identity = Identity::new(&key).map_err(RuntimeError::from)?;
    let bundle = report.trust_bundle;
    bundle.get_replica_keys(replica).map_err(FeedError::from)?;
    let endpoint = create_endpoint(&config.replica_addresses[usize::from(replica.0)], &identity);
    let connection = connect(&endpoint).await?;
    let address = connection.get_peer_address();
    let (mut reader, mut writer) = connection.split(FEED_MESSAGE_SIZE_MAX);
    let mut subscriber = Subscriber::new(
        SiteId::from_name(&config.site),
        bundle,
        generate_random_bytes(),
    );
    subscriber.handle_connected(replica);
    loop {
        while let Some((_, request)) = subscriber.poll_request() {
            writer.write_frame(&codec::encode(&request)).await?;
        }
        let frame = reader.read_frame().await?;
        let message = codec::decode(&frame, FEED_MESSAGE_SIZE_MAX);
        subscriber.handle_frame(read_monotonic_time(), replica, frame.len(), message)?;
        if subscriber.has_attestation(replica)
            && let Some((_, probe)) = subscriber.poll_datagram()
        {
            return probe_udp(address, &probe).await;
        }
    }
}

async fn probe_udp(address: SocketAddr, probe: &[u8]) -> Result<(), ProbeError> {
    let socket = connect_socket(address).await.map_err(NetError::from)?;
    for _ in 0..UDP_PROBE_COUNT {
        // A local firewall's refusal counts as a lost probe.
        socket.send(probe).await.ok();
        if timeout(UDP_PROBE_TIMEOUT, receive_datagram(Some(&socket)))
            .await
            .is_ok()
        {
            return Ok(());
        }
    }
    Err(ProbeError::UdpBlocked)
}
