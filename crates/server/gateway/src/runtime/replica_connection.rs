//! A gateway's connection to the client protocol of one replica.

use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::directory::SIGNED_DIRECTORY_SIZE_MAX;
use qlease_core::{Digest, PublicKey, ReplicaId, ReplicaKeys, codec};
use qlease_net::{Endpoint, FrameReader, FrameWriter, Identity, Protocol, ServerKey, connect};
use qlease_registry::limits::OPERATOR_COUNT_MAX;
use qlease_registry::{ClientRequest, ClientResponse, Request, Response};
use tokio::sync::Mutex;
use tokio::time::timeout;

/// The time for a response on a congested intercontinental link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Fits a signed directory, and the fingerprints of all operators.
const POOLED_RESPONSE_SIZE_MAX: usize =
    SIGNED_DIRECTORY_SIZE_MAX + OPERATOR_COUNT_MAX * size_of::<Digest>();

pub(super) type FetchResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// One lasting connection to each replica for small requests. The handshakes of new connections would
/// fill a thin uplink's queue, which drops the feeds' datagrams.
#[derive(Default)]
pub(super) struct ConnectionPool(
    [Mutex<Option<(PublicKey, ReplicaConnection)>>; REPLICA_COUNT_MAX],
);

impl ConnectionPool {
    /// Sends `request` to `replica` at `endpoint`, on a new connection if the last one has ended.
    pub(super) async fn send_request(
        &self,
        replica: ReplicaId,
        endpoint: &Endpoint,
        request: Request,
    ) -> FetchResult<Response> {
        let ServerKey::Pinned(key) = &endpoint.server_key else {
            return Err("endpoint has no pinned key".into());
        };
        let mut slot = self.0[usize::from(replica.0)].lock().await;
        // The slot is empty during an exchange, so a cancelled one leaves no response behind.
        let mut previous = slot.take().filter(|(previous_key, _)| previous_key == key);
        loop {
            let is_new = previous.is_none();
            let mut connection = match previous.take() {
                Some((_, connection)) => connection,
                None => ReplicaConnection::open(endpoint, POOLED_RESPONSE_SIZE_MAX).await?,
            };
            match connection.send_request(request.clone()).await {
                Err(_) if !is_new => {}
                result => return result.inspect(|_| *slot = Some((key.clone(), connection))),
            }
        }
    }
}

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
