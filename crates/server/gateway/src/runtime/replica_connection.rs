//! A gateway's connection to the client protocol of one replica.

use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::site_map::SITE_MAP_SIZE_MAX;
use qlease_core::{Digest, PublicKey, ReplicaId, ReplicaKeys, codec};
use qlease_net::{
    Endpoint, FrameWriter, Identity, MonitoredReader, ProgressMonitor, Protocol, ServerKey, connect,
};
use qlease_registry::limits::OPERATOR_COUNT_MAX;
use qlease_registry::{ClientRequest, ClientResponse, Request, Response};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// The time for a response to begin, or to advance, on a congested intercontinental link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Ends a response that a faulty replica trickles. Seven maps take a quarter of it at 0.5 Mbit/s.
const TRANSFER_DURATION_MAX: Duration = Duration::from_secs(60);

/// How often a waiting request samples the progress of its response.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Fits a map, which is larger than a signed directory, a zone table or an epoch change, and the fingerprints of all operators.
const POOLED_RESPONSE_SIZE_MAX: usize =
    SITE_MAP_SIZE_MAX + OPERATOR_COUNT_MAX * size_of::<Digest>();

/// The most simultaneous handshakes of one protocol. Seven take 0.6 s of a 0.5 Mbit/s uplink, and two
/// faulty replicas can stall two.
pub(super) const HANDSHAKE_COUNT_MAX: usize = 3;

pub(super) type FetchResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// One lasting connection to each replica for small requests. The handshakes of new connections would
/// fill a thin uplink's queue, which drops the feeds' datagrams.
pub(super) struct ConnectionPool {
    slots: [Mutex<Option<(PublicKey, IdleConnection)>>; REPLICA_COUNT_MAX],
    handshakes: Semaphore,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self {
            slots: Default::default(),
            handshakes: Semaphore::new(HANDSHAKE_COUNT_MAX),
        }
    }
}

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
        let mut slot = self.slots[usize::from(replica.0)].lock().await;
        // The slot is empty during an exchange, so a cancelled one leaves no response behind.
        let mut previous = match slot.take() {
            Some((previous_key, idle)) if previous_key == *key => idle.take_connection().await,
            _ => None,
        };
        loop {
            let is_new = previous.is_none();
            let mut connection = match previous.take() {
                Some(connection) => connection,
                None => {
                    let _permit = self.handshakes.acquire().await?;
                    ReplicaConnection::open(endpoint, POOLED_RESPONSE_SIZE_MAX).await?
                }
            };
            match connection.send_request(request.clone()).await {
                Err(_) if !is_new => {}
                result => {
                    return result.inspect(|_| {
                        *slot = Some((key.clone(), IdleConnection::spawn(connection)))
                    });
                }
            }
        }
    }
}

/// Closes a pooled connection at its first unrequested frame. A faulty replica could otherwise flood the
/// uplink until the socket's receive buffer is full.
struct IdleConnection {
    cancellation: CancellationToken,
    task: AbortOnDropHandle<Option<ReplicaConnection>>,
}

impl IdleConnection {
    fn spawn(mut connection: ReplicaConnection) -> Self {
        let cancellation = CancellationToken::new();
        let token = cancellation.clone();
        let task = tokio::spawn(async move {
            let frame = token
                .run_until_cancelled(connection.reader.read_frame())
                .await;
            frame.is_none().then_some(connection)
        });
        Self {
            cancellation,
            task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns `None` if the connection has been closed.
    async fn take_connection(self) -> Option<ReplicaConnection> {
        self.cancellation.cancel();
        self.task.await.ok()?
    }
}

struct ReplicaConnection {
    reader: MonitoredReader,
    progress: ProgressMonitor,
    writer: FrameWriter,
}

impl ReplicaConnection {
    async fn open(endpoint: &Endpoint, response_size_max: usize) -> FetchResult<Self> {
        let progress = ProgressMonitor::default();
        let connection = connect(endpoint).await?;
        connection.delay_keepalive()?;
        let (reader, writer) = connection.split(response_size_max);
        Ok(Self {
            reader: progress.attach_reader(reader),
            progress,
            writer,
        })
    }

    /// After an error, the connection must be dropped.
    async fn send_request(&mut self, request: Request) -> FetchResult<Response> {
        let exchange = async {
            let frame = codec::encode(&ClientRequest { id: 0, request });
            self.writer.write_frame(&frame).await?;
            self.reader.read_frame().await
        };
        let frame = tokio::select! {
            biased;
            result = timeout(TRANSFER_DURATION_MAX, exchange) => result??,
            () = wait_for_stall(&self.progress) => {
                return Err(format!("response has not advanced for {REQUEST_TIMEOUT:?}").into());
            }
        };
        Ok(codec::decode::<ClientResponse>(&frame, frame.len())?.response)
    }
}

/// Returns after [`REQUEST_TIMEOUT`] without progress.
async fn wait_for_stall(progress: &ProgressMonitor) {
    let mut deadline = Instant::now() + REQUEST_TIMEOUT;
    while Instant::now() < deadline {
        sleep(PROGRESS_INTERVAL).await;
        if let Some(time) = progress.poll_progress_time() {
            deadline = deadline.max(time + REQUEST_TIMEOUT);
        }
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

#[cfg(test)]
mod tests {
    use qlease_net::Listener;

    use super::*;

    #[tokio::test]
    async fn pooled_connection_is_reused_until_an_unrequested_frame_closes_it() {
        let key = qlease_fixtures::create_key(1);
        let identity = Identity::new(&key).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity)
            .await
            .unwrap();
        let endpoint = Endpoint {
            address: listener.get_local_address().to_string(),
            protocol: Protocol::Client,
            server_key: ServerKey::Pinned(key.get_public_key().clone()),
            identity: Some(identity),
        };
        let response = codec::encode(&ClientResponse {
            id: 0,
            response: Response::OperatorKeys(Default::default()),
        });
        let pool = ConnectionPool::default();
        let client = async {
            for _ in 0..2 {
                let request = pool.send_request(ReplicaId(0), &endpoint, Request::GetOperatorKeys);
                request.await.unwrap();
            }
        };
        let server = async {
            let (mut reader, mut writer) = listener.accept().await.split(1024);
            for _ in 0..2 {
                reader.read_frame().await.unwrap();
                writer.write_frame(&response).await.unwrap();
            }
            writer.write_frame(&response).await.unwrap();
            let result = timeout(TRANSFER_DURATION_MAX, reader.read_frame()).await;
            result.expect("the pool closes the connection").unwrap_err();
        };
        tokio::join!(client, server);
    }
}
