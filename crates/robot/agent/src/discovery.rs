//! Sends discovery requests to gateways.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::directory::{GatewayDirectory, SIGNED_DIRECTORY_SIZE_MAX, SignedDirectory};
use qlease_core::discovery::{
    DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest, ItineraryResult,
    LookupResult,
};
use qlease_core::itinerary::compute_document_hash;
use qlease_core::radio::{
    Cookie, DocumentQuery, Download, DownloadProgress, GatewayMessage, Query, RefusalReason,
    Request, RobotMessage,
};
use qlease_core::{Digest, Epoch, RobotId, SiteId, TrustBundle, codec};
use tokio::time::{Instant, timeout_at};

use crate::request_socket::RequestSocket;
use crate::store::generate_integer;

const ATTEMPT_COUNT: usize = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
/// The interval between requests for something that a gateway first fetches from its replicas.
pub(crate) const FETCH_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const COOKIE_COUNT_MAX: usize = 256;
const PARTIAL_DIRECTORY_COUNT_MAX: usize = 16;

pub(crate) struct DiscoveryClient {
    pub(crate) ports: DiscoveryPorts,
    /// The unfinished downloads, by gateway. Gateways hold different signatures.
    partial_directories: HashMap<SocketAddr, Download>,
}

pub(crate) struct DiscoveryPorts {
    local_address: SocketAddr,
    /// The fixed port of `listen_address`, which is tried first.
    fixed_port: Option<DiscoveryPort>,
    free_port: DiscoveryPort,
}

/// Encodes a request with the given ID and cookie.
trait EncodeRequest: Fn(u32, Cookie) -> Vec<u8> {}
impl<F: Fn(u32, Cookie) -> Vec<u8>> EncodeRequest for F {}

/// Returns the request ID and the answer, if a datagram completes one. It is also told which request
/// IDs are pending.
trait DecodeReply<T>: FnMut(&[u8], &dyn Fn(u32) -> bool) -> Option<(u32, T)> {}
impl<T, F: FnMut(&[u8], &dyn Fn(u32) -> bool) -> Option<(u32, T)>> DecodeReply<T> for F {}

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
            ports: DiscoveryPorts {
                local_address,
                fixed_port: fixed_socket.map(DiscoveryPort::new),
                free_port: DiscoveryPort::new(RequestSocket::bind_free_port(local_address).await?),
            },
            partial_directories: HashMap::new(),
        })
    }

    /// Sends a `LookUp` or `Join` query to all `gateways`, and returns the results that arrive.
    pub(crate) async fn look_up_robot(
        &mut self,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
    ) -> Vec<(SocketAddr, LookupResult)> {
        self.send_query(gateways, query, |answer| match answer {
            DiscoveryAnswer::Lookup(result) => Some(result),
            DiscoveryAnswer::Itinerary(_) => None,
        })
        .await
    }

    /// Asks all `gateways` for the itinerary of `robot_id`, and returns the results that arrive.
    pub(crate) async fn look_up_itinerary(
        &mut self,
        gateways: &[SocketAddr],
        robot_id: &RobotId,
    ) -> Vec<(SocketAddr, ItineraryResult)> {
        let query = DiscoveryQuery::LookUpItinerary(robot_id.clone());
        self.send_query(gateways, &query, |answer| match answer {
            DiscoveryAnswer::Itinerary(result) => Some(result),
            DiscoveryAnswer::Lookup(_) => None,
        })
        .await
    }

    async fn send_query<T>(
        &mut self,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
        select_answer: fn(DiscoveryAnswer) -> Option<T>,
    ) -> Vec<(SocketAddr, T)> {
        let encode_request = |request_id, cookie| {
            codec::encode(&DiscoveryRequest {
                query: query.clone(),
                request_id,
                cookie,
            })
        };
        let decode_reply = |datagram: &[u8], _: &dyn Fn(u32) -> bool| {
            let reply: DiscoveryReply = codec::decode(datagram, datagram.len()).ok()?;
            Some((reply.request_id, select_answer(reply.answer)?))
        };
        self.ports
            .query_gateways(gateways, encode_request, decode_reply)
            .await
    }

    /// Downloads the itinerary, or the document of one, that has `hash`. It retries until it is dropped,
    /// because `gateway` may still be fetching it. Returns `None` for any other content.
    pub(crate) async fn download_move_document(
        &mut self,
        gateway: SocketAddr,
        hash: Digest,
    ) -> Option<Vec<u8>> {
        let query = Query::Document(DocumentQuery::MoveDocument(hash));
        let (scope, mut download) = ((SiteId(0), Epoch(0)), Download::default());
        loop {
            let result = (self.ports).download_object(gateway, scope, query.clone(), &mut download);
            match result.await {
                Some(bytes) => return (compute_document_hash(&bytes) == hash).then_some(bytes),
                None => tokio::time::sleep(FETCH_RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns the directory of `gateway` if it arrives and a quorum of `bundle` has signed it.
    /// A failed or cancelled download resumes in the next call with that `gateway`.
    pub(crate) async fn download_directory(
        &mut self,
        gateway: SocketAddr,
        bundle: &TrustBundle,
    ) -> Option<GatewayDirectory> {
        if self.partial_directories.len() > PARTIAL_DIRECTORY_COUNT_MAX {
            self.partial_directories.clear();
        }
        let download = self.partial_directories.entry(gateway).or_default();
        let query = Query::Document(DocumentQuery::Directory);
        let bytes = self
            .ports
            .download_object(gateway, (SiteId(0), bundle.epoch), query, download)
            .await?;
        self.partial_directories.remove(&gateway);
        let signed: SignedDirectory = codec::decode(&bytes, SIGNED_DIRECTORY_SIZE_MAX).ok()?;
        signed.verify(bundle).ok()
    }
}

/// Downloads a document of `site` from `gateway` without a session, and returns it unverified.
pub async fn download_document(
    gateway: SocketAddr,
    site: SiteId,
    query: DocumentQuery,
) -> io::Result<Option<Vec<u8>>> {
    let local_address = (std::net::Ipv6Addr::UNSPECIFIED, 0).into();
    let mut client = DiscoveryClient::open(local_address, None).await?;
    let (query, mut download) = (Query::Document(query), Download::default());
    Ok(client
        .ports
        .download_object(gateway, (site, Epoch(0)), query, &mut download)
        .await)
}

impl DiscoveryPorts {
    /// Continues `download` of the object `query`, and returns it unverified.
    pub(crate) async fn download_object(
        &mut self,
        gateway: SocketAddr,
        (site, epoch): (SiteId, Epoch),
        query: Query,
        download: &mut Download,
    ) -> Option<Vec<u8>> {
        loop {
            let selection = download.select_fragments();
            let encode_request = |request_id, cookie| {
                codec::encode(&RobotMessage::Request(Request {
                    request_id,
                    cookie,
                    site,
                    epoch,
                    query: query.clone(),
                    selection,
                    fragment_size: Default::default(),
                }))
            };
            let decode_reply = |datagram: &[u8], is_pending: &dyn Fn(u32) -> bool| {
                let message = GatewayMessage::decode(datagram).ok()?;
                let request_id = Some(message.get_request_id()).filter(|&id| is_pending(id))?;
                if matches!(message, GatewayMessage::Refusal(refusal) if refusal.reason == RefusalReason::Pending)
                {
                    return None;
                }
                match download.handle_reply(message) {
                    DownloadProgress::Waiting | DownloadProgress::Interrupted => None,
                    progress => Some((request_id, progress)),
                }
            };
            match self
                .query_gateways(&[gateway], encode_request, decode_reply)
                .await
                .pop()?
                .1
            {
                DownloadProgress::Complete(bytes) => return Some(bytes),
                DownloadProgress::Refused => return None,
                _ => {}
            }
        }
    }

    async fn query_gateways<T>(
        &mut self,
        gateways: &[SocketAddr],
        encode_request: impl EncodeRequest,
        mut decode_reply: impl DecodeReply<T>,
    ) -> Vec<(SocketAddr, T)> {
        let (mut answers, mut pending) = (Vec::new(), gateways.to_vec());
        for port in self.fixed_port.iter_mut().chain([&mut self.free_port]) {
            answers.extend(
                port.query_gateways(&pending, &encode_request, &mut decode_reply)
                    .await,
            );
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

    async fn query_gateways<T>(
        &mut self,
        gateways: &[SocketAddr],
        encode_request: impl EncodeRequest,
        mut decode_reply: impl DecodeReply<T>,
    ) -> Vec<(SocketAddr, T)> {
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
                self.send_request(gateway, request_id, &encode_request);
            }
            let (deadline, mut repeatable) = (Instant::now() + ATTEMPT_TIMEOUT, pending.clone());
            while !pending.is_empty()
                && Instant::now() < deadline
                && let Ok(Ok(datagram)) = timeout_at(deadline, self.socket.receive_datagram()).await
            {
                if let Some((request_id, answer)) =
                    decode_reply(&datagram, &|id| pending.contains_key(&id))
                {
                    answers.extend(pending.remove(&request_id).map(|gateway| (gateway, answer)));
                } else if let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&datagram)
                    && let Some(gateway) = repeatable.remove(&reply.request_id)
                {
                    self.cookies.insert(gateway, reply.cookie);
                    if !reply.is_request_served {
                        self.send_request(gateway, reply.request_id, &encode_request);
                    }
                }
            }
        }
        answers
    }

    fn send_request(
        &self,
        gateway: SocketAddr,
        request_id: u32,
        encode_request: impl EncodeRequest,
    ) {
        let cookie = self.cookies.get(&gateway).copied().unwrap_or_default();
        self.socket
            .send_datagram(&encode_request(request_id, cookie), gateway);
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::directory::DirectoryStatement;
    use qlease_core::radio::DATAGRAM_SIZE_MAX;
    use qlease_fixtures::{TestCluster, create_document_reply};
    use tokio::net::UdpSocket;

    use super::*;

    /// Answers `request_count` requests, and returns at the next one.
    async fn serve_requests(socket: &UdpSocket, bytes: &[u8], request_count: usize) {
        let mut buffer = [0; DATAGRAM_SIZE_MAX];
        for _ in 0..request_count {
            let (size, source) = socket.recv_from(&mut buffer).await.unwrap();
            let RobotMessage::Request(request) = RobotMessage::decode(&buffer[..size]).unwrap();
            for message in create_document_reply(request.request_id, request.selection, bytes) {
                socket
                    .send_to(&codec::encode(&message), source)
                    .await
                    .unwrap();
            }
        }
        socket.recv_from(&mut buffer).await.unwrap();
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
        for request_count in [2, 1, 1] {
            results.push(tokio::select! {
                result = client.download_directory(gateway, &cluster.bundle) => result,
                () = serve_requests(&socket, &bytes, request_count) => None,
            });
        }
        assert_eq!(results, [None, None, Some(directory)]);
    }
}
