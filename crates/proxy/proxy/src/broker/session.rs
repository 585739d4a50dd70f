//! One MQTT session, over either of rumqttc's two clients.
//!
//! MQTT 5 lets the broker discard an oversized message, which would otherwise hold up all others.
//! MQTT 3.1.1 serves the brokers that lack it. Sessions are clean and use QoS 0, so nothing is queued for them.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rumqttc::v5::mqttbytes::v5 as packets5;
use rumqttc::{NetworkOptions, TlsConfiguration, Transport, v5};
use rustls::ClientConfig;

use crate::generate_bytes;

/// The least that rumqttc allows. A connection ends after at most twice this time without an answer.
const KEEPALIVE: Duration = Duration::from_secs(5);
const CONNECTION_TIMEOUT_S: u64 = 4;
/// It exceeds the largest message that is decoded, so that the proxy can report a larger one.
pub const PACKET_SIZE_MAX: u32 = 2 * qlease_vehicle::MESSAGE_SIZE_MAX as u32;
/// The limit of MQTT itself. A lower one would let one vehicle end an MQTT 3.1.1 session.
const LEGACY_PACKET_SIZE_MAX: usize = 1 << 28;
/// Four packets for each vehicle.
const REQUEST_COUNT_MAX: usize = 1 << 16;

#[derive(Clone)]
pub struct BrokerOptions {
    pub host: String,
    pub port: u16,
    /// An MQTT 5 broker discards larger messages.
    pub packet_size_max: u32,
    /// The user name and the password.
    pub credentials: Option<(String, String)>,
    pub tls: Option<Arc<ClientConfig>>,
    /// `tls` without the client certificate.
    pub anonymous_tls: Option<Arc<ClientConfig>>,
}

pub struct Message {
    pub topic: String,
    pub payload: Bytes,
    /// Whether the broker stored it before the subscription, so that it can be arbitrarily old.
    pub is_retained: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    #[error("the broker refuses the credentials: {0}")]
    NotAuthorized(String),
    #[error("{0}")]
    Unreachable(String),
    /// The broker answered, or closed the connection.
    #[error("{0}")]
    Protocol(String),
}

/// The sending half. Each request is discarded if the session has ended or is far behind.
#[derive(Clone)]
pub enum Client {
    Version5(v5::AsyncClient),
    Version3(rumqttc::AsyncClient),
}

/// The receiving half, which also does the I/O of the [`Client`].
pub enum Session {
    Version5(Box<v5::EventLoop>),
    Version3(Box<rumqttc::EventLoop>),
}

impl BrokerOptions {
    /// Returns the options of a client that has no credentials.
    pub fn remove_credentials(&self) -> Self {
        Self {
            credentials: None,
            tls: self.anonymous_tls.clone(),
            ..self.clone()
        }
    }

    pub async fn open_session(&self) -> Result<(Client, Session), SessionError> {
        let mut halves = self.create_version_5();
        if let Err(error) = halves.1.poll_packet().await {
            if !matches!(error, SessionError::Protocol(_)) {
                return Err(error);
            }
            halves = self.create_version_3();
            halves.1.poll_packet().await?;
        }
        Ok(halves)
    }

    fn create_version_5(&self) -> (Client, Session) {
        let mut options = v5::MqttOptions::new(generate_client_id(), self.format_host(), self.port);
        options
            .set_keep_alive(KEEPALIVE)
            .set_transport(self.create_transport())
            .set_network_options(create_network_options())
            .set_connection_timeout(CONNECTION_TIMEOUT_S)
            // The default allocates a table of 65,535 messages, which only QoS 1 and 2 need.
            .set_outgoing_inflight_upper_limit(100)
            .set_max_packet_size(Some(self.packet_size_max));
        if let Some((name, password)) = &self.credentials {
            options.set_credentials(name, password);
        }
        let (client, event_loop) = v5::AsyncClient::new(options, REQUEST_COUNT_MAX);
        (
            Client::Version5(client),
            Session::Version5(event_loop.into()),
        )
    }

    fn create_version_3(&self) -> (Client, Session) {
        let mut options =
            rumqttc::MqttOptions::new(generate_client_id(), self.format_host(), self.port);
        options
            .set_keep_alive(KEEPALIVE)
            .set_transport(self.create_transport())
            .set_max_packet_size(LEGACY_PACKET_SIZE_MAX, LEGACY_PACKET_SIZE_MAX);
        if let Some((name, password)) = &self.credentials {
            options.set_credentials(name, password);
        }
        let (client, mut event_loop) = rumqttc::AsyncClient::new(options, REQUEST_COUNT_MAX);
        event_loop.set_network_options(create_network_options());
        (
            Client::Version3(client),
            Session::Version3(event_loop.into()),
        )
    }

    /// rumqttc appends the port, and gives the same text to rustls, which takes no brackets.
    fn format_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    fn create_transport(&self) -> Transport {
        let tls = self.tls.clone().map(TlsConfiguration::Rustls);
        tls.map_or(Transport::Tcp, Transport::Tls)
    }
}

/// Every broker accepts 23 letters and digits.
fn generate_client_id() -> String {
    format!("qlease{:016x}", u64::from_le_bytes(generate_bytes()))
}

fn create_network_options() -> NetworkOptions {
    let mut options = NetworkOptions::new();
    options.set_tcp_nodelay(true);
    options.set_connection_timeout(CONNECTION_TIMEOUT_S);
    options
}

impl Client {
    pub fn publish_message(&self, topic: String, payload: impl Into<Vec<u8>>) {
        let payload = payload.into();
        match self {
            Self::Version5(client) => {
                drop(client.try_publish(topic, Default::default(), false, payload))
            }
            Self::Version3(client) => {
                drop(client.try_publish(topic, rumqttc::QoS::AtMostOnce, false, payload))
            }
        }
    }

    /// Returns whether the request was queued.
    pub fn set_subscription(&self, filter: String, is_subscribed: bool) -> bool {
        match (self, is_subscribed) {
            (Self::Version5(client), true) => {
                client.try_subscribe(filter, Default::default()).is_ok()
            }
            (Self::Version5(client), false) => client.try_unsubscribe(filter).is_ok(),
            (Self::Version3(client), true) => client
                .try_subscribe(filter, rumqttc::QoS::AtMostOnce)
                .is_ok(),
            (Self::Version3(client), false) => client.try_unsubscribe(filter).is_ok(),
        }
    }
}

impl Session {
    /// Waits for the next message. After an error or a cancellation, the session must be dropped.
    pub async fn receive_message(&mut self) -> Result<Message, SessionError> {
        loop {
            if let Some(message) = self.poll_packet().await? {
                return Ok(message);
            }
        }
    }

    async fn poll_packet(&mut self) -> Result<Option<Message>, SessionError> {
        let is_subscription_refused = match self {
            Self::Version5(event_loop) => match event_loop.poll().await? {
                v5::Event::Incoming(packets5::Packet::Publish(packet)) => {
                    return Ok(Some(Message {
                        topic: String::from_utf8_lossy(&packet.topic).into(),
                        payload: packet.payload,
                        is_retained: packet.retain,
                    }));
                }
                v5::Event::Incoming(packets5::Packet::SubAck(packet)) => {
                    (packet.return_codes.iter())
                        .any(|code| !matches!(code, packets5::SubscribeReasonCode::Success(_)))
                }
                _ => false,
            },
            Self::Version3(event_loop) => match event_loop.poll().await? {
                rumqttc::Event::Incoming(rumqttc::Packet::Publish(packet)) => {
                    return Ok(Some(Message {
                        topic: packet.topic,
                        payload: packet.payload,
                        is_retained: packet.retain,
                    }));
                }
                rumqttc::Event::Incoming(rumqttc::Packet::SubAck(packet)) => {
                    (packet.return_codes).contains(&rumqttc::SubscribeReasonCode::Failure)
                }
                _ => false,
            },
        };
        if is_subscription_refused {
            tracing::error!("the broker refuses a subscription; check its access rules");
        }
        Ok(None)
    }
}

impl From<v5::ConnectionError> for SessionError {
    fn from(error: v5::ConnectionError) -> Self {
        use packets5::ConnectReturnCode::{
            BadUserNamePassword, NotAuthorized, ServerBusy, ServerUnavailable,
        };
        use v5::ConnectionError::{ConnectionRefused, Timeout};
        match error {
            ConnectionRefused(code @ (BadUserNamePassword | NotAuthorized)) => {
                Self::NotAuthorized(format!("{code:?}"))
            }
            Timeout(_) | ConnectionRefused(ServerBusy | ServerUnavailable) => {
                Self::Unreachable(error.to_string())
            }
            error => Self::classify_error(&error),
        }
    }
}

impl From<rumqttc::ConnectionError> for SessionError {
    fn from(error: rumqttc::ConnectionError) -> Self {
        use rumqttc::ConnectReturnCode::{BadUserNamePassword, NotAuthorized, ServiceUnavailable};
        use rumqttc::ConnectionError::{ConnectionRefused, NetworkTimeout};
        match error {
            ConnectionRefused(code @ (BadUserNamePassword | NotAuthorized)) => {
                Self::NotAuthorized(format!("{code:?}"))
            }
            NetworkTimeout | ConnectionRefused(ServiceUnavailable) => {
                Self::Unreachable(error.to_string())
            }
            error => Self::classify_error(&error),
        }
    }
}

impl SessionError {
    fn classify_error(error: &(dyn Error + 'static)) -> Self {
        let mut causes = std::iter::successors(Some(error), |&error| error.source());
        let io_error = causes.find_map(|cause| cause.downcast_ref::<io::Error>());
        match io_error.map(io::Error::kind) {
            None
            | Some(
                ErrorKind::ConnectionAborted
                | ErrorKind::ConnectionReset
                | ErrorKind::BrokenPipe
                | ErrorKind::InvalidData
                | ErrorKind::UnexpectedEof,
            ) => Self::Protocol(error.to_string()),
            Some(_) => Self::Unreachable(error.to_string()),
        }
    }
}
