//! Delivers frames to the send queues of open connections.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use bytes::Bytes;
use qlease_net::{FrameSender, Link, SendError};

use super::feed_socket::FeedSocket;
use super::send_budget::SendBudget;
use crate::LinkId;

#[derive(Debug)]
pub(super) enum Route {
    /// A replica sends to a peer on the connection that it opened, and receives on the peer's.
    /// While that is closed, it uses a reverse connection that the peer has opened for this.
    Outgoing(Link, Option<FrameSender>),
    /// With the local address of the connection.
    Accepted(FrameSender, SendBudget, Option<IpAddr>),
}

/// The open connections of a replica. Clones share them, and work from any thread.
#[derive(Clone, Debug, Default)]
pub struct Router {
    routes: Arc<RwLock<HashMap<LinkId, Route>>>,
    feed_socket: Arc<OnceLock<FeedSocket>>,
}

impl Router {
    /// Queues `frame` without waiting and without any filter. The frame is dropped if `link` is not
    /// connected. If its queue is full, the connection is closed.
    pub fn send_frame(&self, link: LinkId, frame: Bytes) {
        let result = match self
            .routes
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .get(&link)
        {
            Some(Route::Outgoing(sender, reverse)) => {
                match (sender.try_send(frame.clone()), reverse) {
                    (Err(SendError::Closed), Some(reverse)) => reverse.try_send(frame),
                    (result, _) => result,
                }
            }
            Some(Route::Accepted(sender, ..)) if sender.is_closed() => Err(SendError::Closed),
            Some(Route::Accepted(.., local_ip))
                if self
                    .feed_socket
                    .get()
                    .is_some_and(|socket| socket.try_send_frame(link, *local_ip, &frame)) =>
            {
                Ok(())
            }
            Some(Route::Accepted(sender, budget, _)) => match budget.charge_frame(frame) {
                Some(frame) => sender.try_send(frame),
                None => {
                    sender.close();
                    Err(SendError::QueueFull)
                }
            },
            None => Err(SendError::Closed),
        };
        if let Err(SendError::QueueFull) = result {
            tracing::warn!(?link, "closed a connection whose send queue is full");
        }
    }

    /// Binds the feeds' UDP socket to `address` and serves it. Never completes.
    pub(super) async fn answer_probes(&self, address: SocketAddr, seed: [u8; 32]) {
        let socket = FeedSocket::bind_with_retries(address, seed).await;
        self.feed_socket
            .get_or_init(|| socket)
            .answer_probes()
            .await
    }

    /// Applies a received `frame` if it sets a gateway's datagram route.
    pub(super) fn handle_frame(&self, link: LinkId, frame: &[u8]) {
        if let Some(socket) = self.feed_socket.get() {
            socket.lock_feeds().handle_frame(link, frame);
        }
    }

    pub(super) fn add_route(&self, link: LinkId, route: Route) {
        self.routes
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(link, route);
    }

    pub(super) fn set_reverse_route(&self, link: LinkId, sender: FrameSender) {
        let mut routes = self.routes.write().unwrap_or_else(PoisonError::into_inner);
        if let Some(Route::Outgoing(_, reverse)) = routes.get_mut(&link)
            && let Some(previous) = reverse.replace(sender)
        {
            previous.close();
        }
    }

    /// Also discards the queued frames. Otherwise a peer that shuts down only its sending direction
    /// and reads slowly would keep a socket that no connection limit counts.
    pub(super) fn remove_route(&self, link: LinkId) {
        let route = self
            .routes
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .remove(&link);
        if let Some(socket) = self.feed_socket.get() {
            socket.lock_feeds().remove_link(link);
        }
        if let Some(Route::Accepted(sender, ..)) = route {
            sender.close();
        }
    }

    pub(super) fn remove_all_routes(&self) {
        self.routes
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .clear();
    }
}
