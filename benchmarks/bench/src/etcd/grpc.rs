//! The three etcd v3 calls that the benchmark needs, as gRPC over HTTP/2 without TLS.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use prost::Message;
use tokio::net::TcpSocket;

/// A gRPC message's prefix: a compression flag and a big-endian length.
const PREFIX_SIZE: usize = 5;

#[derive(Message)]
struct LeaseGrantRequest {
    #[prost(int64, tag = 1)]
    ttl_s: i64,
}

#[derive(Message)]
struct LeaseKeepAliveRequest {
    #[prost(int64, tag = 1)]
    lease_id: i64,
}

/// The fields that `LeaseGrantResponse` and `LeaseKeepAliveResponse` share.
#[derive(Message)]
struct LeaseResponse {
    #[prost(int64, tag = 2)]
    lease_id: i64,
    #[prost(int64, tag = 3)]
    ttl_s: i64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = 2)]
    member_id: u64,
}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, optional, tag = 1)]
    header: Option<ResponseHeader>,
    #[prost(uint64, tag = 4)]
    leader_id: u64,
}

pub struct Connection(SendRequest<Bytes>);

impl Connection {
    pub async fn open(source: Ipv4Addr, member: SocketAddr) -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        // Closing with a reset leaves no TIME_WAIT entries to slow the next run down.
        socket2::SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO))?;
        socket.bind((source, 0).into())?;
        let (requests, connection) = h2::client::handshake(socket.connect(member).await?).await?;
        tokio::spawn(connection);
        Ok(Self(requests))
    }

    pub async fn is_leader(&self) -> Result<bool> {
        let status: StatusResponse = self
            .start_call("Maintenance/Status", &(), true)
            .await?
            .receive_message()
            .await?;
        Ok(status
            .header
            .is_some_and(|header| header.member_id == status.leader_id))
    }

    /// Grants a lease, and opens its keep-alive stream with a first renewal.
    pub async fn grant_lease(&self, ttl_s: i64) -> Result<LeaseStream> {
        let mut grant = self
            .start_call("Lease/LeaseGrant", &LeaseGrantRequest { ttl_s }, true)
            .await?;
        let request = LeaseKeepAliveRequest {
            lease_id: grant.receive_message::<LeaseResponse>().await?.lease_id,
        };
        let mut stream = LeaseStream {
            call: self
                .start_call("Lease/LeaseKeepAlive", &request, false)
                .await?,
            request,
        };
        stream.receive_renewal().await?;
        Ok(stream)
    }

    async fn start_call(
        &self,
        method: &str,
        message: &impl Message,
        is_unary: bool,
    ) -> Result<Call> {
        let request = http::Request::post(format!("http://localhost/etcdserverpb.{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())?;
        let (response, mut sender) = self.0.clone().ready().await?.send_request(request, false)?;
        sender.send_data(encode_message(message), is_unary)?;
        Ok(Call {
            sender,
            receiver: response.await?.into_body(),
            buffer: BytesMut::new(),
        })
    }
}

pub struct LeaseStream {
    call: Call,
    request: LeaseKeepAliveRequest,
}

impl LeaseStream {
    pub async fn renew_lease(&mut self) -> Result<()> {
        self.call
            .sender
            .send_data(encode_message(&self.request), false)?;
        self.receive_renewal().await
    }

    async fn receive_renewal(&mut self) -> Result<()> {
        let response: LeaseResponse = self.call.receive_message().await?;
        anyhow::ensure!(
            response.lease_id == self.request.lease_id && response.ttl_s > 0,
            "etcd did not renew the lease: {response:?}"
        );
        Ok(())
    }
}

struct Call {
    sender: SendStream<Bytes>,
    receiver: RecvStream,
    buffer: BytesMut,
}

impl Call {
    async fn receive_message<M: Message + Default>(&mut self) -> Result<M> {
        let size = (&self.receive_bytes(PREFIX_SIZE).await?[1..]).get_u32();
        Ok(M::decode(self.receive_bytes(size as usize).await?)?)
    }

    async fn receive_bytes(&mut self, size: usize) -> Result<BytesMut> {
        while self.buffer.len() < size {
            let data = self
                .receiver
                .data()
                .await
                .context("etcd ended the call without a response")??;
            self.receiver.flow_control().release_capacity(data.len())?;
            self.buffer.extend_from_slice(&data);
        }
        Ok(self.buffer.split_to(size))
    }
}

fn encode_message(message: &impl Message) -> Bytes {
    let mut bytes = vec![0];
    bytes.put_u32(message.encoded_len() as u32);
    bytes.extend(message.encode_to_vec());
    bytes.into()
}
