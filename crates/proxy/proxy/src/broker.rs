//! Keeps a session with the MQTT broker, and finds out whether that accepts anonymous clients.

mod session;

use std::convert::Infallible;
use std::time::Duration;

use qlease_core::Backoff;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use self::session::SessionError;
pub use self::session::{BrokerOptions, Client, Message, PACKET_SIZE_MAX};

pub const RECONNECT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// Without a session, the proxy logs an error at this interval.
const SESSION_ERROR_INTERVAL: Duration = Duration::from_secs(10);
/// A broker can reload its configuration without ending any session.
const ANONYMOUS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const ANONYMOUS_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Short, because each message can have megabytes.
const EVENT_COUNT_MAX: usize = 16;

pub enum Event {
    /// A session without subscriptions has begun.
    Connected(Client),
    Disconnected,
    Message(Message),
    /// Whether a client without credentials got a session during the current one.
    AnonymousAccess(bool),
}

pub fn spawn_connection(
    options: BrokerOptions,
    checks_anonymous_access: bool,
) -> mpsc::Receiver<Event> {
    let (sender, events) = mpsc::channel(EVENT_COUNT_MAX);
    tokio::spawn(async move { keep_session(&options, checks_anonymous_access, &sender).await });
    events
}

/// Keeps a session that only publishes. A broker reads each connection in turn, so bulk traffic needs its own.
pub fn spawn_publisher(options: BrokerOptions) -> watch::Receiver<Option<Client>> {
    let (sender, clients) = watch::channel(None);
    tokio::spawn(async move {
        loop {
            // The main session reports the broker's faults.
            if let Ok((client, mut session)) = options.open_session().await {
                sender.send_replace(Some(client));
                while session.receive_message().await.is_ok() {}
                sender.send_replace(None);
            }
            sleep(RECONNECT_BACKOFF.compute_delay(u32::MAX)).await;
        }
    });
    clients
}

async fn keep_session(
    options: &BrokerOptions,
    checks_anonymous_access: bool,
    events: &mpsc::Sender<Event>,
) -> Infallible {
    let (mut backoff, mut last_error) = (RECONNECT_BACKOFF, String::new());
    let mut error_time = Instant::now() + SESSION_ERROR_INTERVAL;
    loop {
        match options.open_session().await {
            Ok((client, mut session)) => {
                tracing::info!("connected to the broker");
                let started_at = Instant::now();
                events.send(Event::Connected(client)).await.ok();
                let forward_messages = async {
                    loop {
                        match session.receive_message().await {
                            Ok(message) => drop(events.send(Event::Message(message)).await),
                            Err(error) => break error,
                        }
                    }
                };
                let error = tokio::select! {
                    error = forward_messages => error,
                    never = check_anonymous_access(options, events), if checks_anonymous_access => match never {},
                };
                tracing::warn!("the connection to the broker has ended: {error}");
                events.send(Event::Disconnected).await.ok();
                if started_at.elapsed() > SESSION_ERROR_INTERVAL {
                    backoff.reset();
                }
                (error_time, last_error) = (Instant::now() + SESSION_ERROR_INTERVAL, String::new());
            }
            Err(error) => {
                if std::mem::replace(&mut last_error, error.to_string()) != last_error {
                    tracing::warn!("cannot connect to the broker: {error}");
                }
                if Instant::now() >= error_time {
                    error_time = Instant::now() + SESSION_ERROR_INTERVAL;
                    tracing::error!(
                        "the broker accepts no session, so no vehicle can be paused: {error}"
                    );
                }
            }
        }
        sleep(backoff.record_failure()).await;
    }
}

async fn check_anonymous_access(
    options: &BrokerOptions,
    events: &mpsc::Sender<Event>,
) -> Infallible {
    let anonymous_options = options.remove_credentials();
    let has_certificate =
        (options.tls.as_ref()).is_some_and(|tls| tls.client_auth_cert_resolver.has_certs());
    loop {
        let is_accepted = match anonymous_options.open_session().await {
            Ok(_) => true,
            Err(SessionError::NotAuthorized(_)) => false,
            // A broker that requires a client certificate ends the connection in or after the handshake.
            Err(SessionError::Protocol(_)) if has_certificate => false,
            Err(error) => {
                tracing::warn!(
                    "cannot check whether the broker accepts anonymous clients: {error}"
                );
                sleep(ANONYMOUS_RETRY_INTERVAL).await;
                continue;
            }
        };
        events.send(Event::AnonymousAccess(is_accepted)).await.ok();
        sleep(ANONYMOUS_CHECK_INTERVAL).await;
    }
}
