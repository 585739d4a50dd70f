//! Collects what is due for all neighbours into one batch for a gateway.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::session::{BatchContent, BatchItem, ProofKind, ProofStamp};
use qlease_core::{MonotonicTime, SiteVersion};

use super::cache::PeerCache;
use super::exchange::OutboundMessage;
use super::neighbour::{AnswerKey, Neighbour};
use super::proof::FullStamp;
use super::request::RequestState;
use super::set::{PeerContext, PeerSet};
use crate::traffic::policy::REFRESH_AGE;

/// The items for one gateway. They may need several datagrams.
pub(crate) struct OutboundBatch {
    pub(crate) gateway: usize,
    pub(crate) notice_version: SiteVersion,
    pub(crate) stamp: ProofStamp,
    pub(crate) items: Vec<BatchItem>,
}

/// When the next batch leaves for one gateway.
#[derive(Default)]
pub(super) struct BatchTimer {
    /// No later than the time at which some neighbour needs a batch.
    due_at: MonotonicTime,
    /// The end of the spacing after the previous batch.
    not_before: MonotonicTime,
    /// Replies in key exchanges. Each fills a datagram, so they ignore the spacing.
    replies: Vec<BatchItem>,
}

impl BatchTimer {
    pub(super) fn schedule_batch(&mut self, due_at: MonotonicTime) {
        self.due_at = self.due_at.min(due_at);
    }

    pub(super) fn push_reply(&mut self, reply: BatchItem) {
        self.replies.push(reply);
        (self.due_at, self.not_before) = Default::default();
    }

    fn get_timeout(&self) -> MonotonicTime {
        self.due_at.max(self.not_before)
    }
}

impl PeerSet {
    /// Returns when [`Self::pop_batch`] is next due.
    #[inline]
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let timeouts = self.timers.iter().map(BatchTimer::get_timeout);
        timeouts.fold(MonotonicTime::MAX, Ord::min)
    }

    /// Returns the next batch that is due.
    pub(crate) fn pop_batch(&mut self, context: &mut PeerContext<'_>) -> Option<OutboundBatch> {
        let now = context.now;
        while let Some(gateway) = self
            .timers
            .iter()
            .position(|timer| timer.get_timeout() <= now)
        {
            self.timers[gateway].due_at = MonotonicTime::MAX;
            let mut items = core::mem::take(&mut self.timers[gateway].replies);
            // The next lease restarts the timers.
            let Some(bounds) = context.time_bounds.filter(|_| context.has_grant) else {
                continue;
            };
            self.schedule_all(context);
            if items.is_empty() && now < self.timers[gateway].due_at {
                continue;
            }
            let nonce = self.nonces.issue_nonce(now, &mut self.rng);
            let stamp = FullStamp::new(bounds.earliest, nonce, self.own_grant.version as u8);
            self.collect_items(context, gateway, stamp, &mut items);
            if !items.is_empty() {
                self.timers[gateway].not_before =
                    now + context.traffic.compute_batch_spacing(gateway);
                return Some(OutboundBatch {
                    gateway,
                    notice_version: self.notice_sources[gateway].acknowledged_version,
                    stamp: stamp.stamp,
                    items,
                });
            }
        }
        None
    }

    pub(super) fn schedule_all(&mut self, context: &PeerContext<'_>) {
        for neighbour in self.neighbours.iter() {
            neighbour.schedule_batches(context, &self.cache, &mut self.timers);
        }
    }

    /// Advances the timers to the timeouts of pending requests, after a new round-trip sample.
    pub(crate) fn reschedule_requests(&mut self, context: &PeerContext<'_>) {
        for neighbour in self.neighbours.iter() {
            if matches!(neighbour.request, RequestState::Pending { .. }) {
                neighbour.schedule_batches(context, &self.cache, &mut self.timers);
            }
        }
    }

    /// Makes the next timeout plan all batches again.
    pub(crate) fn restart_timers(&mut self) {
        for timer in &mut self.timers {
            timer.schedule_batch(MonotonicTime::ZERO);
        }
    }

    fn collect_items(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        stamp: FullStamp,
        items: &mut Vec<BatchItem>,
    ) {
        let (now, cache) = (context.now, &self.cache);
        let refresh_age = context.traffic.compute_refresh_age(gateway);
        self.timers[gateway].due_at = MonotonicTime::MAX;
        // All gateways share the budget of key exchanges, so a better rank at another one goes first.
        let other_exchange = self
            .neighbours
            .iter()
            .filter_map(|neighbour| {
                let (rank, _) = neighbour.rank_exchange(cache)?;
                let request = neighbour.plan_request(context, cache)?;
                (request.gateway != gateway && request.due_at <= now)
                    .then_some((rank, request.gateway))
            })
            .min();
        let mut neighbours = Vec::from_iter(self.neighbours.iter_mut());
        neighbours.sort_by_key(|neighbour| neighbour.rank_exchange(cache));
        let mut yields_to = None;
        for neighbour in neighbours {
            let answer = neighbour.mailboxes[gateway].due_answer.take();
            if answer.is_none() && neighbour.contact.is_none() {
                continue;
            }
            let pair_key = neighbour.get_pair_key(cache);
            let mut request = neighbour
                .plan_request(context, cache)
                .filter(|request| request.gateway == gateway && request.due_at <= now);
            if let Some((other_rank, other_gateway)) = other_exchange
                && neighbour
                    .rank_exchange(cache)
                    .is_some_and(|(rank, _)| other_rank < rank)
                && request.take().is_some()
            {
                yields_to = Some(other_gateway);
            }
            let kind = if let Some(request) = request {
                Some(neighbour.start_request(context, request, pair_key.is_none()))
            } else if answer.is_some() {
                Some(ProofKind::Answer)
            } else {
                let is_due = (neighbour.repeats_proof
                    || neighbour.proof_sent_at + refresh_age <= now)
                    && neighbour.select_refresh_gateway(context, cache) == Some(gateway);
                is_due.then_some(ProofKind::Refresh)
            };
            self.statistics.retransmission_count +=
                u64::from(kind == Some(ProofKind::Retransmission));
            let get_candidate = || neighbour.get_candidate(cache, gateway);
            let key = match answer {
                Some(AnswerKey::Candidate) => get_candidate().or(pair_key),
                _ => pair_key.or_else(get_candidate),
            };
            if let (Some(kind), Some(key)) = (kind, key) {
                let proof =
                    stamp.create_proof(key, &self.identity, kind, neighbour.contact.is_some());
                items.push(neighbour.create_item(cache, BatchContent::Proof(proof)));
                // A faulty gateway can provoke answers, and then drop them or choose their key.
                if kind != ProofKind::Answer
                    || neighbour.select_gateway(context, None) == Some(gateway)
                        && pair_key.is_none_or(|held| core::ptr::eq(held, key))
                {
                    neighbour.proof_sent_at = now;
                    neighbour.repeats_proof = kind != ProofKind::Refresh;
                }
            } else if request.is_some() {
                let message = neighbour.request_exchange(cache, gateway);
                items.push(neighbour.create_exchange_item(cache, message));
            }
            neighbour.schedule_batches(context, cache, &mut self.timers);
        }
        if let Some(other_gateway) = yields_to {
            let other_timeout = self.timers[other_gateway].get_timeout();
            self.timers[gateway].not_before = other_timeout.max(now + Duration::from_millis(1));
        }
    }
}

impl Neighbour {
    /// Advances `timers` to this neighbour's next answer, request and refresh.
    pub(super) fn schedule_batches(
        &self,
        context: &PeerContext<'_>,
        cache: &PeerCache,
        timers: &mut [BatchTimer],
    ) {
        for (mailbox, timer) in self.mailboxes.iter().zip(&mut *timers) {
            if mailbox.due_answer.is_some() {
                timer.schedule_batch(context.now);
            }
        }
        if let Some(request) = self.plan_request(context, cache) {
            timers[request.gateway].schedule_batch(request.due_at);
        }
        if let Some(gateway) = self.select_refresh_gateway(context, cache) {
            let mut age_max = REFRESH_AGE.maximum;
            if self.contact.is_some_and(|contact| contact.is_early) {
                age_max = age_max.min(2 * context.traffic.compute_refresh_age(gateway));
            }
            timers[gateway].schedule_batch(self.proof_sent_at + age_max);
        }
    }

    pub(super) fn create_exchange_item(
        &self,
        cache: &PeerCache,
        message: OutboundMessage,
    ) -> BatchItem {
        self.create_item(cache, BatchContent::Exchange(message))
    }

    fn create_item(&self, cache: &PeerCache, content: BatchContent) -> BatchItem {
        BatchItem {
            peer: self.robot_id.clone(),
            needs_grant: self.needs_grant(cache),
            content,
        }
    }

    /// Returns `None` if the peer gets no refreshes.
    fn select_refresh_gateway(
        &self,
        context: &PeerContext<'_>,
        cache: &PeerCache,
    ) -> Option<usize> {
        self.contact?;
        self.get_pair_key(cache)?;
        self.select_gateway(context, None)
    }
}
