//! The task that connects the subscriber to the replicas and to the catalog.

use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::feed::FeedMessage;
use qlease_core::{MonotonicTime, ReplicaId, TimeNonce};
use qlease_net::{Endpoint, Identity, NetError, Protocol, ServerKey};
use tokio::sync::{mpsc, watch};

use super::Shared;
use super::bundle_store::BundleWriter;
use super::feed_link::{FeedInput, FeedLink};
use super::replica_connection::HANDSHAKE_COUNT_MAX;
use super::worker::WorkerHandle;
use crate::FeedError;
use crate::catalog::Publication;
use crate::subscriber::{FeedState, Subscriber};

/// The capacity of the event channels. Waiting senders take turns, so a correct replica's message
/// waits behind at most this many messages of a flooding replica.
const EVENT_COUNT_MAX: usize = 8;

/// After a longer wait for the catalog's lock, publications are collected for as long again.
const LOCK_WAIT_MAX: Duration = Duration::from_millis(2);
const PUBLICATION_DELAY_MAX: Duration = Duration::from_millis(100);

/// The shortest interval between warnings about one replica's messages.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

struct ReplicaFeed {
    endpoint: Endpoint,
    /// `None` while the feed is suspended.
    link: Option<FeedLink>,
    /// The label of the state that the metrics show.
    reported_state: Option<&'static str>,
    next_warning_time: MonotonicTime,
}

struct FeedDriver {
    subscriber: Subscriber,
    replicas: Vec<ReplicaFeed>,
    event_sender: mpsc::Sender<(ReplicaId, FeedInput)>,
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
    /// Until when publications are collected.
    publication_time: Option<MonotonicTime>,
}

/// Runs `subscriber` until the future is dropped, which also stops the `workers`.
pub(super) async fn run_feeds(
    subscriber: Subscriber,
    endpoints: Vec<Endpoint>,
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
    mut nonces: mpsc::Receiver<TimeNonce>,
    mut bundle_writer: BundleWriter,
) -> std::io::Result<()> {
    let (event_sender, mut events) = mpsc::channel(EVENT_COUNT_MAX);
    let replicas = endpoints.into_iter().map(|endpoint| ReplicaFeed {
        endpoint,
        link: None,
        reported_state: None,
        next_warning_time: MonotonicTime::ZERO,
    });
    let mut driver = FeedDriver {
        subscriber,
        replicas: replicas.collect(),
        event_sender,
        shared,
        workers,
        publication_time: None,
    };
    loop {
        // R11: nothing of a new replica or suite is published before this.
        bundle_writer
            .store_bundle(driver.subscriber.get_bundle())
            .await?;
        let now = read_monotonic_time();
        driver.close_wrong_links(now);
        driver.subscriber.handle_timeout(now);
        driver.flush_outputs(now);
        let timeout = driver
            .poll_timeout(now)
            .into_iter()
            .chain(driver.publication_time)
            .min()
            .map(|deadline| deadline.saturating_duration_since(now));
        tokio::select! {
            Some((replica, event)) = events.recv() => {
                driver.handle_event(read_monotonic_time(), replica, event);
                // `handle_timeout` can end a new suspension at once, and its link must still close.
                driver.update_links(read_monotonic_time());
            }
            Some(nonce) = nonces.recv() => driver.subscriber.queue_nonce(nonce),
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {}
        }
    }
}

impl FeedDriver {
    fn handle_event(&mut self, now: MonotonicTime, replica: ReplicaId, event: FeedInput) {
        let Some(link) = &mut self.replicas[usize::from(replica.0)].link else {
            return;
        };
        link.record_event(now, &event);
        let result = match event {
            FeedInput::Frame(size, message) => {
                if let Ok(FeedMessage::ReadersChanged(sequence)) = message {
                    let changes = &self.shared.reader_changes[usize::from(replica.0)];
                    set_if_changed(changes, sequence);
                }
                self.subscriber.handle_frame(now, replica, size, message)
            }
            FeedInput::Datagram(datagram) => {
                self.subscriber.handle_datagram(now, replica, &datagram)
            }
            FeedInput::Connected(..) => {
                tracing::info!(%replica, "connected to replica");
                self.subscriber.handle_connected(replica);
                Ok(())
            }
            FeedInput::Rebound(_) => Ok(()),
            FeedInput::Disconnected(NetError::FrameTooLarge { .. }) => {
                self.subscriber.handle_oversized_frame(now, replica)
            }
            FeedInput::Disconnected(error) => {
                tracing::warn!(%replica, %error, "no connection to replica");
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
        if now >= *next_warning_time || matches!(error, FeedError::Suspended(..)) {
            *next_warning_time = now + WARNING_INTERVAL;
            tracing::warn!(%replica, %error, "rejected a feed message");
        }
    }

    /// Closes each link to a replaced replica, so that its host name is resolved again.
    fn close_wrong_links(&mut self, now: MonotonicTime) {
        for (replica, feed) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            if let Some(link) = &feed.link
                && let Ok(keys) = self.subscriber.get_bundle().get_replica_keys(replica)
                && link.has_wrong_peer(now, &keys.identity_key)
            {
                let address = &feed.endpoint.address;
                tracing::warn!(%replica, address, "server lacks the replica's identity key; reconnecting");
                feed.link = None;
                self.subscriber.handle_disconnected(replica);
            }
        }
    }

    /// Closes the link of each suspended feed, and opens the others in turn.
    fn update_links(&mut self, now: MonotonicTime) {
        let mut handshake_count = self.iter_handshake_deadlines(now).count();
        for (replica, feed) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            let state = self.subscriber.get_state(replica);
            if state == FeedState::Closing {
                feed.link = None;
                self.subscriber.handle_disconnected(replica);
            }
            if state.is_suspended() {
                feed.link = None;
            } else if feed.link.is_none() && handshake_count < HANDSHAKE_COUNT_MAX {
                handshake_count += 1;
                feed.link = Some(FeedLink::spawn(
                    replica,
                    feed.endpoint.clone(),
                    self.event_sender.clone(),
                ));
            }
            if let Some(link) = &feed.link {
                link.set_frame_size_max(self.subscriber.get_frame_size_max(replica));
            }
            let previous = feed.reported_state.replace(state.get_label());
            if previous != feed.reported_state {
                self.shared
                    .metrics
                    .record_feed_state(replica, previous, state);
                let connection = &self.shared.feed_connections[usize::from(replica.0)];
                set_if_changed(connection, state.is_connected());
            }
        }
    }

    fn iter_handshake_deadlines(&self, now: MonotonicTime) -> impl Iterator<Item = MonotonicTime> {
        let links = self.replicas.iter().filter_map(|feed| feed.link.as_ref());
        links.filter_map(move |link| link.get_handshake_deadline(now))
    }

    fn poll_timeout(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let keepalive_times =
            (0..)
                .map(ReplicaId)
                .zip(&self.replicas)
                .filter_map(|(replica, feed)| {
                    Some(
                        feed.link
                            .as_ref()?
                            .get_keepalive_time(self.subscriber.get_state(replica)),
                    )
                });
        keepalive_times
            .chain(self.iter_handshake_deadlines(now))
            .chain(self.subscriber.poll_timeout())
            .min()
    }

    fn flush_outputs(&mut self, now: MonotonicTime) {
        self.update_links(now);
        while let Some((replica, probe)) = self.subscriber.poll_datagram() {
            if let Some(link) = &mut self.replicas[usize::from(replica.0)].link {
                link.send_probe(replica, &probe);
            }
        }
        while let Some((replica, request)) = self.subscriber.poll_request() {
            if let Some(link) = &mut self.replicas[usize::from(replica.0)].link {
                link.send_request(now, &request);
            }
        }
        for (replica, feed) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            if let Some(link) = &mut feed.link
                && now >= link.get_keepalive_time(self.subscriber.get_state(replica))
            {
                link.send_request(now, &self.subscriber.get_settings_request(replica));
            }
        }
        self.publication_time.take_if(|time| *time <= now);
        if self.publication_time.is_some() {
            return;
        }
        let mut publications = std::iter::from_fn(|| self.subscriber.poll_publication()).peekable();
        if publications.peek().is_none() {
            return;
        }
        let mut has_work_for_responders = false;
        let mut catalog = self.shared.catalog.write();
        // Without enough CPU time, the lock waits until every UDP thread has run. One wait for each event
        // would leave the feeds ever further behind.
        let locked_at = read_monotonic_time();
        let lock_wait = locked_at.saturating_duration_since(now);
        self.publication_time =
            (lock_wait > LOCK_WAIT_MAX).then(|| locked_at + lock_wait.min(PUBLICATION_DELAY_MAX));
        for publication in publications {
            has_work_for_responders |= matches!(
                publication,
                Publication::Committed(_) | Publication::Site(_) | Publication::Time(_)
            );
            catalog.apply_publication(now, publication);
        }
        has_work_for_responders |=
            (catalog.stall_end).is_some_and(|end| [end.time, end.settled_at].contains(&now));
        self.shared.metrics.record_catalog(now, &catalog);
        let epoch = catalog.epochs.get_current_epoch();
        drop(catalog);
        set_if_changed(&self.shared.epoch, epoch);
        if has_work_for_responders {
            self.workers.iter().for_each(WorkerHandle::wake);
        }
    }
}

fn set_if_changed<T: Copy + PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|held| std::mem::replace(held, value) != value);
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
