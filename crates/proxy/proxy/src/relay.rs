//! Accepts the WebSocket connections of MassRobotics vehicles, and publishes their reports to the broker.
//!
//! That standard has no authentication. So a vehicle sends its MQTT credentials by HTTP Basic
//! authentication, and its reports go through a session of its own. The broker's passwords and access
//! rules then decide for whom it can speak, as for every other vehicle, and a standby gets the reports too.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::StreamExt;
use qlease_clock::read_monotonic_time;
use qlease_core::rate_limit::TokenBucket;
use qlease_net::accept_sockets;
use qlease_vehicle::{MESSAGE_SIZE_MAX, MessageError, VehicleName, decode_object, is_topic_level};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::broker::BrokerOptions;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The standard requires a report at least every 30 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(90);
const CONNECTION_COUNT_MAX: usize = 4096;
const READ_BUFFER_SIZE: usize = 4096;
/// A connection is read at 1 MB a second at most, which is 2,000 reports of a fleet manager.
const BYTE_COST: Duration = Duration::from_micros(1);
const MESSAGE_COST_MIN: Duration = Duration::from_micros(100);
const BURST_CAPACITY: Duration = Duration::from_millis(100);

pub struct Relay {
    pub tls: Option<TlsAcceptor>,
    pub broker: BrokerOptions,
    pub topic_prefix: String,
}

impl Relay {
    pub async fn serve_connections(self, listener: TcpListener) {
        let relay = Arc::new(self);
        let serve_socket = |socket, address| relay.clone().serve_socket(socket, address);
        accept_sockets(listener, CONNECTION_COUNT_MAX, serve_socket).await;
    }

    async fn serve_socket(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let result = async {
            match &self.tls {
                Some(tls) => {
                    self.forward_reports(timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??)
                        .await
                }
                None => self.forward_reports(socket).await,
            }
        };
        if let Err(error) = result.await {
            tracing::warn!("the MassRobotics connection from {address} has ended: {error:#}");
        }
    }

    async fn forward_reports(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> anyhow::Result<()> {
        let (mut path, mut credentials) = (String::new(), None);
        #[allow(clippy::result_large_err, reason = "tungstenite defines the error")]
        let read_request = |request: &Request, response: Response| {
            (path, credentials) = (request.uri().path().into(), parse_credentials(request));
            Ok(response)
        };
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_SIZE)
            .max_message_size(Some(MESSAGE_SIZE_MAX))
            .max_frame_size(Some(MESSAGE_SIZE_MAX));
        let handshake = accept_hdr_async_with_config(stream, read_request, Some(config));
        let mut socket = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let manufacturer = path.trim_matches('/');
        ensure!(
            is_topic_level(manufacturer),
            "the URL's path is {path:.100}, expected /MANUFACTURER"
        );
        // The proxy's own client certificate would give the vehicle the proxy's rights.
        let mut options = self.broker.remove_credentials();
        options.credentials = credentials;
        let (client, mut session) = options.open_session().await?;
        let read_reports = async {
            let (mut budget, mut has_warned) = (TokenBucket::default(), false);
            while let Some(message) = timeout(SILENCE_TIMEOUT, socket.next()).await?.transpose()? {
                let (now, is_data) = (
                    read_monotonic_time(),
                    message.is_text() || message.is_binary(),
                );
                let payload = message.into_data();
                budget.charge_cost(now, MESSAGE_COST_MIN.max(BYTE_COST * payload.len() as u32));
                match self.find_topic(manufacturer, &payload) {
                    Ok(Some(topic)) => client.publish_message(topic, payload),
                    // A fleet manager's other vehicles share the connection, so it continues.
                    Err(error) if is_data && !std::mem::replace(&mut has_warned, true) => {
                        tracing::warn!(
                            "ignoring a MassRobotics message of {manufacturer}: {error}"
                        );
                    }
                    _ => {}
                }
                let ready_time = budget.get_ready_time(BURST_CAPACITY);
                if now < ready_time {
                    sleep(ready_time.saturating_duration_since(now)).await;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = read_reports => result,
            result = session.receive_message() => Ok(result.map(drop)?),
        }
    }

    /// Returns the topic of a status report, or `None` for an identity report.
    fn find_topic(&self, manufacturer: &str, payload: &[u8]) -> anyhow::Result<Option<String>> {
        let fields = decode_object(payload)?;
        let uuid = fields.get("uuid").and_then(|value| value.as_str());
        let name = uuid.and_then(|uuid| VehicleName::new(manufacturer, uuid));
        let name = name.ok_or(MessageError::InvalidField("uuid"))?;
        let topic = format!("{}/{name}/statusReport", self.topic_prefix);
        Ok(fields.contains_key("operationalState").then_some(topic))
    }
}

fn parse_credentials(request: &Request) -> Option<(String, String)> {
    let header = request.headers().get("authorization")?.to_str().ok()?;
    let (scheme, encoded) = header.split_once(' ')?;
    let text = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    let (name, password) = text.split_once(':')?;
    scheme
        .eq_ignore_ascii_case("basic")
        .then(|| (name.into(), password.into()))
}
