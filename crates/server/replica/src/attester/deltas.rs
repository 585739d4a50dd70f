//! Answers gateways' requests for deltas in turn, within a share of the attester's thread.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::feed::FeedMessage;
use qlease_core::feed::delta::DeltaRequest;
use qlease_core::rate_limit::TokenBucket;

use super::Attester;
use crate::link::{LinkId, encode_frame};

/// What an answer, each of its bytes and each index of its site cost: about four times their CPU time.
const ANSWER_COST: Duration = Duration::from_micros(100);
const BYTE_COST: Duration = Duration::from_nanos(10);
const INDEX_COST: Duration = Duration::from_nanos(4);
const BURST_CAPACITY: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(super) struct DeltaQueue {
    /// Each link occurs once, and its subscription holds the request.
    links: VecDeque<LinkId>,
    budget: TokenBucket,
}

impl DeltaQueue {
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        (self.links.front()).map(|_| self.budget.get_ready_time(BURST_CAPACITY))
    }
}

impl Attester {
    pub(super) fn queue_delta_request(&mut self, link: LinkId, request: DeltaRequest) {
        match self.subscriptions.get_mut(&link) {
            Some(subscription) => {
                if subscription.delta_request.replace(request).is_none() {
                    self.deltas.links.push_back(link);
                }
            }
            None => (self.outbox).send_message(link, &FeedMessage::NoDelta { required_size: 0 }),
        }
    }

    pub(super) fn answer_delta_request(&mut self, now: MonotonicTime) {
        if self.deltas.poll_timeout().is_some_and(|time| time <= now)
            && let Some(link) = self.deltas.links.pop_front()
            && let Some(subscription) = self.subscriptions.get_mut(&link)
            && let Some(request) = subscription.delta_request.take()
        {
            // Only a link whose key may read the site is among its subscribers.
            let site = self.sites.get(&subscription.site);
            let site = site.filter(|site| site.subscribers.contains_key(&link));
            let (message, index_count) = match site {
                Some(site) => (
                    site.table.answer_request(now, &request),
                    site.table.get_index_count(),
                ),
                None => (FeedMessage::NoDelta { required_size: 0 }, 0),
            };
            let frame = encode_frame(&message);
            let size = match message {
                FeedMessage::NoDelta { required_size } => required_size,
                _ => frame.len() as u32,
            };
            self.outbox.send_frame([link], &frame);
            let cost = ANSWER_COST + BYTE_COST * size + INDEX_COST * index_count as u32;
            self.deltas.budget.charge_cost(now, cost);
        }
    }
}
