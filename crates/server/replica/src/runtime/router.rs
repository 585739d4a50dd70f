//! Delivers frames to the send queues of open connections.

use std::collections::HashMap;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use qlease_net::{FrameSender, Link, SendError};

use super::send_budget::SendBudget;
use crate::LinkId;

#[derive(Debug)]
pub(super) enum Route {
    /// A replica sends to a peer on the connection that it opened, and receives on the peer's.
    Outgoing(Link),
    Accepted(FrameSender, SendBudget),
}

/// The open connections of a replica. Clones share them, and work from any thread.
#[derive(Clone, Debug, Default)]
pub struct Router(Arc<RwLock<HashMap<LinkId, Route>>>);

impl Router {
    /// Queues `frame` without waiting and without any filter. The frame is dropped if `link` is not
    /// connected. If its queue is full, the connection is closed.
    pub fn send_frame(&self, link: LinkId, frame: Bytes) {
        let result = match self
            .0
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .get(&link)
        {
            Some(Route::Outgoing(sender)) => sender.try_send(frame),
            Some(Route::Accepted(sender, _)) if sender.is_closed() => Err(SendError::Closed),
            Some(Route::Accepted(sender, budget)) => match budget.charge_frame(frame) {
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

    pub(super) fn add_route(&self, link: LinkId, route: Route) {
        self.0
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(link, route);
    }

    /// Also discards the queued frames. Otherwise a peer that shuts down only its sending direction
    /// and reads slowly would keep a socket that no connection limit counts.
    pub(super) fn remove_route(&self, link: LinkId) {
        let route = self
            .0
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .remove(&link);
        if let Some(Route::Accepted(sender, _)) = route {
            sender.close();
        }
    }

    pub(super) fn remove_all_routes(&self) {
        self.0
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .clear();
    }
}
