//! Collects the key proofs and key exchange steps of a sync, and decides when they need an extra one.

use alloc::vec::Vec;

use qlease_core::session::{
    FramePacer, PeerName, ProofItem, ProofKind, ProofSet, SYNC_PERIOD_MAX, Shedding, SyncItem,
};
use qlease_core::{GrantIndex, MonotonicTime};
use smallvec::SmallVec;

use super::cache::PeerCache;
use super::neighbour::{AnswerKey, Neighbour, OutboundMessage, RequestState};
use super::proof::FullStamp;
use super::{PeerContext, PeerSet};

/// The most grants that one sync looks up.
const LOOKUP_COUNT_MAX: usize = 32;

/// Which peers get a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProofScope {
    /// Those for which a request or an answer is due.
    Urgent,
    /// Also all that get refreshes.
    All,
}

/// The peers' part of a sync. It may need several datagrams.
#[derive(Default)]
pub(crate) struct OutboundProofs {
    pub(crate) items: Vec<SyncItem>,
    /// Its `sequence` is its time, and the caller sets `is_primary`.
    pub(crate) set: Option<ProofSet>,
}

/// The next sync for one gateway that cannot wait for the schedule.
#[derive(Default)]
pub(super) struct ExtraSync {
    /// No later than the time at which some neighbour needs it.
    due_at: MonotonicTime,
    /// The end of the spacing after the previous sync.
    not_before: MonotonicTime,
    pacer: FramePacer,
    items: Vec<SyncItem>,
    /// Bounds the traffic that the gateway's introductions can cause.
    pub(super) introduction_limit: qlease_core::rate_limit::TokenBucket,
}

impl ExtraSync {
    /// Queues a reply in a key exchange. It fills a datagram, so it ignores the spacing.
    pub(super) fn push_reply(&mut self, reply: SyncItem) {
        self.items.push(reply);
        (self.due_at, self.not_before) = Default::default();
    }

    /// Asks for the grant with `index`, at `due_at` or else in the next sync.
    pub(super) fn push_lookup(&mut self, index: GrantIndex, due_at: Option<MonotonicTime>) {
        let item = SyncItem::LookUp(index);
        if self.items.len() < LOOKUP_COUNT_MAX && !self.items.contains(&item) {
            self.items.push(item);
        }
        self.advance_due_time(due_at.unwrap_or(MonotonicTime::MAX));
    }

    fn has_exchange_step(&self) -> bool {
        let mut items = self.items.iter();
        items.any(|item| matches!(item, SyncItem::Exchange { .. }))
    }

    fn advance_due_time(&mut self, due_at: MonotonicTime) {
        self.due_at = self.due_at.min(due_at);
    }

    fn get_timeout(&self) -> MonotonicTime {
        self.due_at.max(self.not_before)
    }
}

impl PeerSet {
    /// Returns when [`Self::pop_urgent_proofs`] is next due.
    #[inline]
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let timeouts = self.extra_syncs.iter().map(ExtraSync::get_timeout);
        timeouts.fold(MonotonicTime::MAX, Ord::min)
    }

    /// Returns the content of the next extra sync that is due, with the index of its gateway.
    pub(crate) fn pop_urgent_proofs(
        &mut self,
        context: &mut PeerContext<'_>,
    ) -> Option<(usize, OutboundProofs)> {
        let now = context.now;
        while let Some(gateway) = self
            .extra_syncs
            .iter()
            .position(|sync| sync.get_timeout() <= now)
        {
            // The end of an outage or of an overload restarts the timers. A key exchange that has begun
            // is finished, because its first half has cost more.
            let is_shed = context.traffic.get_shedding() >= Shedding::ExtraSyncs
                && !self.extra_syncs[gateway].has_exchange_step();
            if is_shed || context.traffic.is_in_outage() {
                self.extra_syncs[gateway].due_at = MonotonicTime::MAX;
                continue;
            }
            let backlog_end_time = context.traffic.backlog.get_end_time();
            if now < backlog_end_time {
                self.extra_syncs[gateway].not_before = backlog_end_time;
                continue;
            }
            let outbound = self.collect_proofs(context, gateway, ProofScope::Urgent);
            if outbound.set.is_some() || !outbound.items.is_empty() {
                return Some((gateway, outbound));
            }
        }
        None
    }

    /// Returns what a sync to `gateway` has for the peers in `scope`.
    pub(crate) fn collect_proofs(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        scope: ProofScope,
    ) -> OutboundProofs {
        let now = context.now;
        let extra_sync = &mut self.extra_syncs[gateway];
        extra_sync.due_at = MonotonicTime::MAX;
        let mut items = core::mem::take(&mut extra_sync.items);
        // The next lease restarts the timers.
        let (Some(bounds), Some(membership)) = (
            context.time_bounds.filter(|_| context.has_grant),
            context.view.get_own_membership(),
        ) else {
            return OutboundProofs::default();
        };
        let sender = membership.grant.index;
        let has_due_proof = |neighbour: &Neighbour| {
            neighbour.mailboxes[gateway].due_answer.is_some()
                || neighbour
                    .plan_request(context, &self.cache)
                    .is_some_and(|request| request.gateway == gateway && request.due_at <= now)
        };
        if scope == ProofScope::Urgent
            && items.is_empty()
            && !self.neighbours.iter().any(has_due_proof)
        {
            self.schedule_all(context);
            return OutboundProofs::default();
        }
        let stamp = FullStamp::new(
            bounds.earliest,
            |interval_number| self.nonces.issue_nonce(now, interval_number, &mut self.rng),
            self.own_grant.version as u8,
            self.pose_clock.stamp_pose(now),
        );
        self.extra_syncs[gateway].not_before = self.extra_syncs[gateway]
            .pacer
            .record_frame(now, context.traffic.compute_sync_spacing(gateway));
        let proofs = self.create_proofs(context, gateway, scope, &stamp, &mut items);
        if scope == ProofScope::All {
            items.extend(self.create_table_request(context).map(SyncItem::Table));
        }
        let set = (scope == ProofScope::All || !proofs.is_empty()).then(|| ProofSet {
            sender,
            sequence: (stamp.get_time().as_micros() / 1000) as u32,
            is_primary: false,
            is_complete: scope == ProofScope::All,
            stamp: stamp.stamp,
            pose: stamp.pose,
            proofs,
        });
        OutboundProofs { items, set }
    }

    pub(super) fn schedule_all(&mut self, context: &PeerContext<'_>) {
        for neighbour in self.neighbours.iter() {
            neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
        }
    }

    /// Advances the timers to the timeouts of pending requests, after a new round-trip sample.
    pub(crate) fn reschedule_requests(&mut self, context: &PeerContext<'_>) {
        for neighbour in self.neighbours.iter() {
            if matches!(neighbour.request, RequestState::Pending { .. }) {
                neighbour.schedule_syncs(context, &self.cache, &mut self.extra_syncs);
            }
        }
    }

    /// Makes the next timeout plan all extra syncs again.
    pub(crate) fn restart_timers(&mut self) {
        for extra_sync in &mut self.extra_syncs {
            extra_sync.advance_due_time(MonotonicTime::ZERO);
        }
    }

    /// Returns the proofs, and appends the requests of key exchanges to `items`.
    fn create_proofs(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        scope: ProofScope,
        stamp: &FullStamp,
        items: &mut Vec<SyncItem>,
    ) -> Vec<ProofItem> {
        let (now, cache) = (context.now, &self.cache);
        // All gateways share the budget of key exchanges, so a better rank at another one goes first.
        let mut has_exchange = false;
        let other_exchange = self
            .neighbours
            .iter()
            .filter_map(|neighbour| {
                let (rank, _) = neighbour.rank_exchange(cache)?;
                has_exchange = true;
                let request = neighbour.plan_request(context, cache)?;
                (request.gateway != gateway && request.due_at <= now)
                    .then_some((rank, request.gateway))
            })
            .min();
        let mut neighbours: SmallVec<[_; 32]> = self.neighbours.iter_mut().collect();
        if has_exchange {
            neighbours.sort_by_key(|neighbour| neighbour.rank_exchange(cache));
        }
        let mut proofs = Vec::with_capacity(neighbours.len());
        for neighbour in neighbours {
            let answer = neighbour.mailboxes[gateway].due_answer.take();
            if context.traffic.get_shedding() >= neighbour.get_proof_shedding() {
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
                self.extra_syncs[other_gateway].advance_due_time(now);
            }
            let is_usable = neighbour.mailboxes[gateway].notice.is_none();
            let kind = if let Some(request) = request {
                Some(neighbour.start_request(context, request, pair_key.is_none()))
            } else if answer.is_some() {
                Some(ProofKind::Answer)
            } else {
                // A new contact's first proof shares any frame, so that it rarely needs its own.
                let is_due = neighbour.repeats_proof
                    || neighbour.needs_proofs()
                        && neighbour.proof_sent_at + 2 * SYNC_PERIOD_MAX <= now
                    || scope == ProofScope::All && neighbour.gets_refreshes(now);
                (is_due && is_usable && pair_key.is_some()).then_some(ProofKind::Refresh)
            };
            self.statistics.retransmission_count +=
                u64::from(kind == Some(ProofKind::Retransmission));
            let get_candidate = || neighbour.get_candidate(cache, gateway);
            let key = match answer {
                Some(AnswerKey::Candidate) => get_candidate().or(pair_key),
                _ => pair_key.or_else(get_candidate),
            };
            if let (Some(kind), Some(key)) = (kind, key) {
                let echo = stamp
                    .pose
                    .and_then(|_| neighbour.pair_clock.get_echo(&self.pose_clock, now));
                let proof = stamp.create_proof(
                    key,
                    &self.identity.owner,
                    kind,
                    neighbour.needs_proofs(),
                    echo,
                );
                // A faulty gateway can provoke answers, and then drop them or choose their key.
                let is_reliable = kind != ProofKind::Answer
                    || gateway == context.traffic.get_primary()
                        && pair_key.is_none_or(|held| core::ptr::eq(held, key));
                proofs.push(ProofItem {
                    peer: neighbour.get_name(cache),
                    needs_grant: neighbour.needs_grant(cache),
                    proof,
                });
                if is_reliable {
                    neighbour.proof_sent_at = now;
                    neighbour.repeats_proof = kind != ProofKind::Refresh;
                }
            } else if request.is_some() {
                let message = neighbour.request_exchange(cache, gateway);
                items.push(neighbour.create_exchange_item(cache, message));
            }
            neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
        }
        proofs
    }
}

impl Neighbour {
    /// Advances `extra_syncs` to this neighbour's next answer and request.
    pub(super) fn schedule_syncs(
        &self,
        context: &PeerContext<'_>,
        cache: &PeerCache,
        extra_syncs: &mut [ExtraSync],
    ) {
        for (mailbox, extra_sync) in self.mailboxes.iter().zip(&mut *extra_syncs) {
            if mailbox.due_answer.is_some() {
                extra_sync.advance_due_time(context.now);
            }
        }
        if let Some(request) = self.plan_request(context, cache) {
            extra_syncs[request.gateway].advance_due_time(request.due_at);
        }
    }

    pub(super) fn create_exchange_item(
        &self,
        cache: &PeerCache,
        message: OutboundMessage,
    ) -> SyncItem {
        SyncItem::Exchange {
            peer: self.robot_id.clone(),
            needs_grant: self.needs_grant(cache),
            message,
        }
    }

    fn get_name(&self, cache: &PeerCache) -> PeerName {
        let index = self.get_grant(cache).get_index();
        index.map_or_else(|| PeerName::Id(self.robot_id.clone()), PeerName::Index)
    }
}
