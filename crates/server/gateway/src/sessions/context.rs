//! What accompanies one datagram through the session table: its sender, and its thread's state.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use qlease_core::session::{EncodedItems, RadioAdvice, RelayTimestamp, SessionHeader, Sync};
use qlease_core::{MonotonicTime, RobotId, SiteVersion};

use super::routes::RouteShare;
use crate::catalog::Catalog;
use crate::{AddressPair, Outbox};

/// The robot that sent an authentic session datagram.
#[derive(Clone, Debug)]
pub(crate) struct Sender {
    pub(crate) robot: RobotId,
    pub(super) slot: u32,
    pub(super) header: SessionHeader,
    /// A version in which the robot has no grant. It keeps its session, to learn and report that.
    pub(crate) removal_version: Option<SiteVersion>,
    pub(super) address: AddressPair,
    pub(crate) route: RouteShare,
    pub(super) deferral_limit: Option<RelayTimestamp>,
    /// What the robot is to omit because this gateway lacks CPU time.
    pub(crate) overload_advice: RadioAdvice,
}

impl Sender {
    /// Returns whether the robot's channel has no room for a certificate in the reply to `sync`.
    pub(crate) fn is_deferred(&self, sync: &Sync) -> bool {
        self.deferral_limit
            .is_some_and(|limit| sync.timestamp.compute_age_at(limit).is_some())
    }
}

/// The part of the sessions' state that belongs to one thread.
#[derive(Debug, Default)]
pub(crate) struct DeliveryQueue {
    /// The deadlines that this thread has set, each with its session's slot. Some may be outdated.
    pub(super) deadlines: BinaryHeap<Reverse<(MonotonicTime, u32)>>,
    /// Oldest first.
    pub(super) notice_reviews: VecDeque<NoticeReview>,
    pub(super) buffer: EncodedItems,
}

/// One removal's notices, whose holders may yet show that the other gateway has failed.
#[derive(Debug)]
pub(super) struct NoticeReview {
    pub(super) due_at: MonotonicTime,
    pub(super) remaining_count: u32,
    pub(super) removal: (RobotId, SiteVersion),
    pub(super) holder_slots: Vec<u32>,
    /// The holders that get a notice only after such a failure.
    pub(super) deferred_slots: Vec<u32>,
}

/// What a thread passes to each call that can cause a delivery.
pub(crate) struct DeliveryContext<'a> {
    pub(crate) now: MonotonicTime,
    pub(crate) catalog: &'a Catalog,
    pub(crate) queue: &'a mut DeliveryQueue,
    pub(crate) outbox: &'a mut Outbox,
}
