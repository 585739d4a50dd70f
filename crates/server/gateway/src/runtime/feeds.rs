//! The task that connects the subscriber to the replicas and to the catalog.

use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::{MonotonicTime, ReplicaId, TimeNonce};
use qlease_net::{Endpoint, Identity, Protocol, ServerKey};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use super::Shared;
use super::feed_link::{FeedEvent, FeedLink, FeedLinkId};
use super::worker::WorkerHandle;
use crate::FeedError;
use crate::catalog::Publication;
use crate::subscriber::Subscriber;

/// The capacity of the event channels. Waiting senders take turns, so a correct replica's message
/// waits behind at most this many messages of a flooding replica.
const EVENT_COUNT_MAX: usize = 8;

/// The shortest interval between warnings about one replica's messages.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

struct ReplicaFeed {
    endpoint: Endpoint,
    /// `None` while the feed is suspended.
    link: Option<FeedLink>,
    /// The number of links that suspensions have closed.
    generation: u64,
    socket: Option<Arc<UdpSocket>>,
    next_warning_time: MonotonicTime,
}

struct FeedDriver {
    subscriber: Subscriber,
    replicas: Vec<ReplicaFeed>,
    event_sender: mpsc::Sender<(FeedLinkId, FeedEvent)>,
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
    let replicas = endpoints.into_iter().map(|endpoint| ReplicaFeed {
        endpoint,
        link: None,
        generation: 0,
        socket: None,
        next_warning_time: MonotonicTime::ZERO,
    });
    let mut driver = FeedDriver {
        subscriber,
        replicas: replicas.collect(),
        event_sender,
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
            Some((link_id, event)) = events.recv() => {
                driver.handle_event(read_monotonic_time(), link_id, event);
                // `handle_timeout` can end a new suspension at once, and its link must still close.
                driver.update_links();
            }
            Some(nonce) = nonces.recv() => driver.subscriber.queue_nonce(nonce),
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {}
        }
    }
}

impl FeedDriver {
    fn handle_event(&mut self, now: MonotonicTime, link_id: FeedLinkId, event: FeedEvent) {
        let FeedLinkId {
            replica,
            generation,
        } = link_id;
        let feed = &mut self.replicas[usize::from(replica.0)];
        let Some(link) = feed.link.as_ref().filter(|_| generation == feed.generation) else {
            return;
        };
        let result = match event {
            FeedEvent::Frame(size, message) => {
                self.subscriber.handle_frame(now, replica, size, message)
            }
            FeedEvent::Datagram(datagram) => {
                self.subscriber.handle_datagram(now, replica, &datagram)
            }
            FeedEvent::Connected(socket) => {
                tracing::info!(%replica, "connected to replica");
                feed.socket = socket;
                self.shared.metrics.record_connection_state(replica, true);
                self.subscriber.handle_connected(replica);
                Ok(())
            }
            FeedEvent::Disconnected(error) => {
                tracing::warn!(%replica, %error, "no connection to replica");
                self.shared.metrics.record_connection_state(replica, false);
                self.subscriber.handle_disconnected(replica);
                Ok(())
            }
        };
        link.charge_processing(now);
        if let Err(error) = result {
            self.report_error(now, error.get_faulty_replica().unwrap_or(replica), &error);
        }
    }

    fn report_error(&mut self, now: MonotonicTime, replica: ReplicaId, error: &FeedError) {
        self.shared.metrics.record_feed_error(replica);
        let next_warning_time = &mut self.replicas[usize::from(replica.0)].next_warning_time;
        if now >= *next_warning_time || matches!(error, FeedError::BudgetExceeded(_)) {
            *next_warning_time = now + WARNING_INTERVAL;
            tracing::warn!(%replica, %error, "rejected a feed message");
        }
    }

    /// Closes the link of each suspended feed, and opens the others.
    fn update_links(&mut self) {
        for (replica, feed) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            if !self.subscriber.is_suspended(replica) {
                feed.link.get_or_insert_with(|| {
                    let id = FeedLinkId {
                        replica,
                        generation: feed.generation,
                    };
                    FeedLink::spawn(id, feed.endpoint.clone(), self.event_sender.clone())
                });
            } else if feed.link.take().is_some() {
                feed.generation += 1;
                feed.socket = None;
                self.shared.metrics.record_connection_state(replica, false);
            }
        }
    }

    fn flush_outputs(&mut self, now: MonotonicTime) {
        self.update_links();
        while let Some((replica, probe)) = self.subscriber.poll_datagram() {
            if let Some(socket) = &self.replicas[usize::from(replica.0)].socket {
                // The subscriber repeats a lost probe.
                let _ = socket.try_send(&probe);
            }
        }
        while let Some((replica, request)) = self.subscriber.poll_request() {
            if let Some(link) = &self.replicas[usize::from(replica.0)].link {
                link.send_request(&request);
            }
        }
        let mut publications = std::iter::from_fn(|| self.subscriber.poll_publication()).peekable();
        if publications.peek().is_none() {
            return;
        }
        let mut has_work_for_responders = false;
        let mut catalog = self.shared.catalog.write();
        for publication in publications {
            has_work_for_responders |= matches!(
                publication,
                Publication::Committed(_) | Publication::Site(_) | Publication::Time(_)
            );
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
