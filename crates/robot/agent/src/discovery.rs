//! Sends discovery requests to gateways.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::directory::{GatewayDirectory, SIGNED_DIRECTORY_SIZE_MAX, SignedDirectory};
use qlease_core::discovery::{
    DIRECTORY_CHUNK_SIZE, DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest,
    LookupResult,
};
use qlease_core::radio::{Cookie, GatewayMessage};
use qlease_core::{TrustBundle, codec};
use tokio::time::{Instant, timeout_at};

use crate::request_socket::RequestSocket;
use crate::store::generate_integer;

const ATTEMPT_COUNT: usize = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
const COOKIE_COUNT_MAX: usize = 256;
const PARTIAL_DIRECTORY_COUNT_MAX: usize = 16;

pub(crate) struct DiscoveryClient {
    local_address: SocketAddr,
    /// The fixed port of `listen_address`, which is tried first.
    fixed_port: Option<DiscoveryPort>,
    free_port: DiscoveryPort,
    /// The chunks of unfinished downloads, by gateway and version. Gateways hold different signatures.
    partial_directories: HashMap<(SocketAddr, u64), Vec<u8>>,
}

/// A socket, and the cookies that gateways have issued for its address.
struct DiscoveryPort {
    socket: RequestSocket,
    cookies: HashMap<SocketAddr, Cookie>,
}

impl DiscoveryClient {
    /// Binds a free port of the IP address of `local_address`. `fixed_socket` has that address itself.
    pub(crate) async fn open(
        local_address: SocketAddr,
        fixed_socket: Option<RequestSocket>,
    ) -> io::Result<Self> {
        Ok(Self {
            local_address,
            fixed_port: fixed_socket.map(DiscoveryPort::new),
            free_port: DiscoveryPort::new(RequestSocket::bind_free_port(local_address).await?),
            partial_directories: HashMap::new(),
        })
    }

    /// Sends a `LookUp` or `Join` query to all `gateways`, and returns the results that arrive.
    pub(crate) async fn look_up_robot(
        &mut self,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
    ) -> Vec<(SocketAddr, LookupResult)> {
        let answers = self.query_gateways(gateways, query).await.into_iter();
        let results = answers.filter_map(|(gateway, answer)| match answer {
            DiscoveryAnswer::Lookup(result) => Some((gateway, result)),
            DiscoveryAnswer::DirectoryChunk(_) => None,
        });
        results.collect()
    }

    /// Returns the directory of `gateway` if it arrives and a quorum of `bundle` has signed it.
    /// A failed or cancelled download resumes in the next call with that `gateway` and claimed `version`.
    pub(crate) async fn download_directory(
        &mut self,
        gateway: SocketAddr,
        version: u64,
        bundle: &TrustBundle,
    ) -> Option<GatewayDirectory> {
        if self.partial_directories.len() > PARTIAL_DIRECTORY_COUNT_MAX {
            self.partial_directories.clear();
        }
        let key = (gateway, version);
        let received_size = self.partial_directories.get(&key).map_or(0, Vec::len);
        for offset in (received_size..=SIGNED_DIRECTORY_SIZE_MAX).step_by(DIRECTORY_CHUNK_SIZE) {
            let query = DiscoveryQuery::GetDirectoryChunk((offset / DIRECTORY_CHUNK_SIZE) as u16);
            let (_, DiscoveryAnswer::DirectoryChunk(chunk)) =
                self.query_gateways(&[gateway], &query).await.pop()?
            else {
                return None;
            };
            self.partial_directories
                .entry(key)
                .or_default()
                .extend(&chunk);
            if chunk.len() < DIRECTORY_CHUNK_SIZE {
                break;
            }
        }
        let bytes = self.partial_directories.remove(&key)?;
        let signed: SignedDirectory = codec::decode(&bytes, SIGNED_DIRECTORY_SIZE_MAX).ok()?;
        signed.verify(bundle).ok()
    }

    async fn query_gateways(
        &mut self,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
    ) -> Vec<(SocketAddr, DiscoveryAnswer)> {
        let (mut answers, mut pending) = (Vec::new(), gateways.to_vec());
        for port in self.fixed_port.iter_mut().chain([&mut self.free_port]) {
            answers.extend(port.query_gateways(&pending, query).await);
            pending.retain(|gateway| answers.iter().all(|(other, _)| other != gateway));
        }
        // A router may hold a stale NAT entry for this port, which each retry would prolong.
        if !pending.is_empty()
            && let Ok(socket) = RequestSocket::bind_free_port(self.local_address).await
        {
            self.free_port.socket = socket;
        }
        answers
    }
}

impl DiscoveryPort {
    fn new(socket: RequestSocket) -> Self {
        Self {
            socket,
            cookies: HashMap::new(),
        }
    }

    async fn query_gateways(
        &mut self,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
    ) -> Vec<(SocketAddr, DiscoveryAnswer)> {
        if self.cookies.len() > COOKIE_COUNT_MAX {
            self.cookies.clear();
        }
        // Each gateway has its own request ID, so none can answer for another.
        let mut pending: HashMap<_, _> = gateways
            .iter()
            .map(|&gateway| (generate_integer(), gateway))
            .collect();
        let mut answers = Vec::new();
        for _ in 0..ATTEMPT_COUNT {
            for (&request_id, &gateway) in &pending {
                self.send_request(gateway, request_id, query);
            }
            let (deadline, mut repeatable) = (Instant::now() + ATTEMPT_TIMEOUT, pending.clone());
            while !pending.is_empty()
                && Instant::now() < deadline
                && let Ok(Ok(datagram)) = timeout_at(deadline, self.socket.receive_datagram()).await
            {
                if let Ok(DiscoveryReply { answer, request_id }) =
                    codec::decode(&datagram, datagram.len())
                {
                    answers.extend(pending.remove(&request_id).map(|gateway| (gateway, answer)));
                } else if let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&datagram)
                    && let Some(gateway) = repeatable.remove(&reply.request_id)
                {
                    self.cookies.insert(gateway, reply.cookie);
                    if !reply.is_request_served {
                        self.send_request(gateway, reply.request_id, query);
                    }
                }
            }
        }
        answers
    }

    fn send_request(&self, gateway: SocketAddr, request_id: u32, query: &DiscoveryQuery) {
        let request = DiscoveryRequest {
            query: query.clone(),
            request_id,
            cookie: self.cookies.get(&gateway).copied().unwrap_or_default(),
        };
        self.socket.send_datagram(&codec::encode(&request), gateway);
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::directory::DirectoryStatement;
    use qlease_core::radio::DATAGRAM_SIZE_MAX;
    use qlease_fixtures::TestCluster;
    use tokio::net::UdpSocket;

    use super::*;

    const CHUNKS_PER_ATTEMPT: usize = 5;

    /// Answers requests for [`CHUNKS_PER_ATTEMPT`] different chunks, and returns at the next one.
    async fn serve_chunks(socket: &UdpSocket, bytes: &[u8]) {
        let (mut buffer, mut indices) = ([0; DATAGRAM_SIZE_MAX], std::collections::HashSet::new());
        loop {
            let (size, source) = socket.recv_from(&mut buffer).await.unwrap();
            let DiscoveryRequest {
                query: DiscoveryQuery::GetDirectoryChunk(index),
                request_id,
                ..
            } = codec::decode(&buffer[..size], size).unwrap()
            else {
                panic!("expected a request for a chunk");
            };
            indices.insert(index);
            if indices.len() > CHUNKS_PER_ATTEMPT {
                return;
            }
            let chunk = bytes.chunks(DIRECTORY_CHUNK_SIZE).nth(index.into());
            let answer = DiscoveryAnswer::DirectoryChunk(chunk.unwrap_or_default().to_vec());
            let reply = codec::encode(&DiscoveryReply { answer, request_id });
            socket.send_to(&reply, source).await.unwrap();
        }
    }

    #[tokio::test]
    async fn cancelled_directory_download_resumes() {
        let cluster = TestCluster::new(1);
        let directory = GatewayDirectory {
            version: 1,
            ..Default::default()
        };
        let statement = DirectoryStatement::new(&cluster.bundle, &directory);
        let signatures = cluster.identity_keys.iter().map(|key| key.sign(&statement));
        let bytes = codec::encode(&SignedDirectory {
            directory: directory.clone(),
            signatures: cluster
                .bundle
                .iter_replica_ids()
                .zip(signatures)
                .take(5)
                .collect(),
        });
        let local_address = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = UdpSocket::bind(local_address).await.unwrap();
        let gateway = socket.local_addr().unwrap();
        let mut client = DiscoveryClient::open(local_address, None).await.unwrap();
        let mut results = Vec::new();
        for _ in 0..3 {
            results.push(tokio::select! {
                result = client.download_directory(gateway, 1, &cluster.bundle) => result,
                () = serve_chunks(&socket, &bytes) => None,
            });
        }
        assert_eq!(results, [None, None, Some(directory)]);
    }
}
