//! A gateway's connection to the client protocol of one replica.

use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::{ReplicaKeys, codec};
use qlease_net::{Endpoint, FrameReader, FrameWriter, Identity, Protocol, ServerKey, connect};
use qlease_registry::{ClientRequest, ClientResponse, Request, Response};
use tokio::time::timeout;

/// The time for a response on a congested intercontinental link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type FetchResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(super) struct ReplicaConnection {
    reader: FrameReader,
    writer: FrameWriter,
}

impl ReplicaConnection {
    pub(super) async fn open(endpoint: &Endpoint, response_size_max: usize) -> FetchResult<Self> {
        let connection = connect(endpoint).await?;
        connection.delay_keepalive()?;
        let (reader, writer) = connection.split(response_size_max);
        Ok(Self { reader, writer })
    }

    /// After an error, the connection must be dropped.
    pub(super) async fn send_request(&mut self, request: Request) -> FetchResult<Response> {
        self.send_request_with_timeout(request, REQUEST_TIMEOUT)
            .await
    }

    pub(super) async fn send_request_with_timeout(
        &mut self,
        request: Request,
        response_timeout: Duration,
    ) -> FetchResult<Response> {
        let exchange = async {
            let frame = codec::encode(&ClientRequest { id: 0, request });
            self.writer.write_frame(&frame).await?;
            self.reader.read_frame().await
        };
        let frame = timeout(response_timeout, exchange).await??;
        Ok(codec::decode::<ClientResponse>(&frame, frame.len())?.response)
    }
}

/// Describes a connection to the client protocol of the replica that has `keys`.
pub(super) fn create_client_endpoint(
    address: &HostAddress,
    keys: &ReplicaKeys,
    identity: &Identity,
) -> Endpoint {
    Endpoint {
        address: address.to_string(),
        protocol: Protocol::Client,
        server_key: ServerKey::Pinned(keys.identity_key.clone()),
        identity: Some(identity.clone()),
    }
}
