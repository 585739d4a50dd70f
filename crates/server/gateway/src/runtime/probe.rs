//! One subscription with a gateway's own configuration and key, for diagnosis.

use qlease_clock::read_monotonic_time;
use qlease_config::GatewayConfig;
use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ReplicaId, SiteId};
use qlease_net::{NetError, connect};

use super::feeds::create_endpoint;
use super::{RuntimeError, read_files};
use crate::FeedError;
use crate::subscriber::Subscriber;

/// Why a replica gave a gateway no valid attestation.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant shows its cause")]
pub enum ProbeError {
    #[error(transparent)]
    Startup(#[from] RuntimeError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Feed(#[from] FeedError),
}

/// Subscribes at `replica` and waits for its first valid attestation. The caller sets the timeout.
pub async fn probe_feed(config: &GatewayConfig, replica: ReplicaId) -> Result<(), ProbeError> {
    let (bundle, identity) = read_files(config)?;
    bundle.get_replica_keys(replica).map_err(FeedError::from)?;
    let endpoint = create_endpoint(&config.replica_addresses[usize::from(replica.0)], &identity);
    let (mut reader, mut writer) = connect(&endpoint).await?.split(FEED_MESSAGE_SIZE_MAX);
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
        let message = codec::decode(&reader.read_frame().await?, FEED_MESSAGE_SIZE_MAX)?;
        let is_attestation = matches!(message, FeedMessage::Attestation { .. });
        subscriber.handle_message(read_monotonic_time(), replica, message)?;
        if is_attestation {
            return Ok(());
        }
    }
}
