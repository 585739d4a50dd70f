//! The task that connects the subscriber to the replicas and to the catalog.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, ReplicaId, TimeNonce};
use qlease_net::{Endpoint, Identity, Link, LinkConfig, LinkEvent, NetError, Protocol, ServerKey};
use tokio::sync::{mpsc, watch};

use super::Shared;
use super::worker::WorkerHandle;
use crate::catalog::Publication;
use crate::subscriber::Subscriber;

/// The capacity of the event channels. Waiting senders take turns, so a correct replica's message
/// waits behind at most this many messages of a flooding replica.
const EVENT_COUNT_MAX: usize = 8;

/// The capacity in bytes of the queue of requests to one replica: several hundred requests.
const REQUEST_QUEUE_SIZE: usize = 64 << 10;

/// A larger frame is decoded on another thread, so that it delays only its own feed.
const INLINE_DECODE_SIZE_MAX: usize = 64 << 10;

/// Limits the processing of one replica's messages to one part in this many of the time. A correct
/// replica needs under 1%, while one false chain extension can cost 4,096 hashes.
const PROCESSING_COST_FACTOR: u32 = 10;

/// The burst allowance of one replica: 0.5 s of processing.
const PROCESSING_CAPACITY: Duration = Duration::from_secs(5);

/// The most time charged for one message, so that a pause of the gateway throttles no replica.
const PROCESSING_DURATION_MAX: Duration = Duration::from_millis(50);

/// The shortest interval between warnings about one replica's messages.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

enum FeedEvent {
    Connected,
    Message(Result<FeedMessage, DecodeError>),
    Disconnected(NetError),
}

struct ReplicaLink {
    link: Link,
    budget: watch::Sender<TokenBucket>,
    next_warning_time: MonotonicTime,
}

struct FeedDriver {
    subscriber: Subscriber,
    replicas: Vec<ReplicaLink>,
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
}

/// Runs `subscriber` until the future is dropped, which also stops the `workers`.
pub(super) async fn run_feeds(
    subscriber: Subscriber,
    endpoints: Vec<Endpoint>,
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
    mut nonces: mpsc::Receiver<TimeNonce>,
) -> std::io::Result<()> {
    let (event_sender, mut events) = mpsc::channel(EVENT_COUNT_MAX);
    let replicas = (0..)
        .zip(endpoints)
        .map(|(index, endpoint)| spawn_link(ReplicaId(index), endpoint, event_sender.clone()));
    let mut driver = FeedDriver {
        subscriber,
        replicas: replicas.collect(),
        shared,
        workers,
    };
    loop {
        let now = read_monotonic_time();
        driver.subscriber.handle_timeout(now);
        driver.flush_outputs(now);
        let timeout = driver
            .subscriber
            .poll_timeout()
            .map(|deadline| deadline.saturating_duration_since(now));
        tokio::select! {
            Some((replica, event)) = events.recv() => driver.handle_event(read_monotonic_time(), replica, event),
            Some(nonce) = nonces.recv() => driver.subscriber.queue_nonce(nonce),
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {}
        }
    }
}

impl FeedDriver {
    fn handle_event(&mut self, now: MonotonicTime, replica: ReplicaId, event: FeedEvent) {
        match event {
            FeedEvent::Message(Ok(message)) => {
                if let Err(error) = self.subscriber.handle_message(now, replica, message) {
                    self.report_error(now, error.get_faulty_replica().unwrap_or(replica), &error);
                }
            }
            FeedEvent::Message(Err(error)) => self.report_error(now, replica, &error),
            FeedEvent::Connected => {
                tracing::info!(%replica, "connected to replica");
                self.shared.metrics.record_connection_state(replica, true);
                self.subscriber.handle_connected(replica);
            }
            FeedEvent::Disconnected(error) => {
                tracing::warn!(%replica, %error, "no connection to replica");
                self.shared.metrics.record_connection_state(replica, false);
                self.subscriber.handle_disconnected(replica);
            }
        }
        let duration = read_monotonic_time().saturating_duration_since(now);
        let cost = PROCESSING_COST_FACTOR * duration.min(PROCESSING_DURATION_MAX);
        self.replicas[usize::from(replica.0)]
            .budget
            .send_modify(|budget| budget.charge_cost(now, cost));
    }

    fn report_error(&mut self, now: MonotonicTime, replica: ReplicaId, error: &dyn Display) {
        self.shared.metrics.record_feed_error(replica);
        let next_warning_time = &mut self.replicas[usize::from(replica.0)].next_warning_time;
        if now >= *next_warning_time {
            *next_warning_time = now + WARNING_INTERVAL;
            tracing::warn!(%replica, %error, "rejected a feed message");
        }
    }

    fn flush_outputs(&mut self, now: MonotonicTime) {
        while let Some((replica, request)) = self.subscriber.poll_request() {
            if let Some(replica) = self.replicas.get(usize::from(replica.0)) {
                // A failure closes the connection, and the next one starts with a subscription.
                let _ = replica.link.try_send(codec::encode(&request).into());
            }
        }
        let mut publications = std::iter::from_fn(|| self.subscriber.poll_publication()).peekable();
        if publications.peek().is_none() {
            return;
        }
        let mut has_work_for_responders = false;
        let mut catalog = self.shared.catalog.write();
        for publication in publications {
            has_work_for_responders |=
                matches!(publication, Publication::Site(_) | Publication::Time(_));
            catalog.apply_publication(now, publication);
        }
        self.shared.metrics.record_catalog(now, &catalog);
        drop(catalog);
        if has_work_for_responders {
            self.workers.iter().for_each(WorkerHandle::wake);
        }
    }
}

pub(super) fn create_endpoint(address: &HostAddress, identity: &Identity) -> Endpoint {
    Endpoint {
        address: address.to_string(),
        protocol: Protocol::Feed,
        // The subscriber verifies every message. Pinning would add nothing, and would keep a gateway
        // with an old trust bundle from learning the epoch in which the identity keys changed. A false
        // server cannot pass the gateway's proof on, because that covers the whole handshake.
        server_key: ServerKey::Unverified,
        identity: Some(identity.clone()),
    }
}

fn spawn_link(
    replica: ReplicaId,
    endpoint: Endpoint,
    events: mpsc::Sender<(ReplicaId, FeedEvent)>,
) -> ReplicaLink {
    let config = LinkConfig {
        endpoint,
        max_frame_bytes: FEED_MESSAGE_SIZE_MAX,
        max_queue_bytes: REQUEST_QUEUE_SIZE,
    };
    let (link_sender, link_events) = mpsc::channel(1);
    let budget = watch::Sender::default();
    tokio::spawn(decode_frames(link_events, budget.subscribe(), events));
    ReplicaLink {
        link: Link::spawn(config, replica, link_sender),
        budget,
        next_warning_time: MonotonicTime::ZERO,
    }
}

/// Converts the events of one link, within its `budget`, until either channel closes.
async fn decode_frames(
    mut link_events: mpsc::Receiver<(ReplicaId, LinkEvent)>,
    budget: watch::Receiver<TokenBucket>,
    events: mpsc::Sender<(ReplicaId, FeedEvent)>,
) -> Option<()> {
    loop {
        let (replica, event) = link_events.recv().await?;
        let ready_time = budget.borrow().get_ready_time(PROCESSING_CAPACITY);
        let delay = ready_time.saturating_duration_since(read_monotonic_time());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let event = match event {
            LinkEvent::Connected { .. } => FeedEvent::Connected,
            LinkEvent::Disconnected(error) => FeedEvent::Disconnected(error),
            LinkEvent::Frame(frame) => {
                let is_small = frame.len() <= INLINE_DECODE_SIZE_MAX;
                let decode = move || codec::decode(&frame, FEED_MESSAGE_SIZE_MAX);
                FeedEvent::Message(if is_small {
                    decode()
                } else {
                    tokio::task::spawn_blocking(decode).await.ok()?
                })
            }
        };
        events.send((replica, event)).await.ok()?;
    }
}
