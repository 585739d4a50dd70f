//! Fetches the epoch changes that precede the gateway's first bundle, when a robot asks for one (R11).
//!
//! The gateway has no bundle that could verify the first of them, so it takes that from f + 1
//! replicas that agree on its result. Each later one is verified, and crosses the uplink once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::radio::OBJECT_SIZE_MAX;
use qlease_core::{Epoch, EpochChange, MonotonicTime, ReplicaId, TrustBundle, codec};

use crate::catalog::Publication;

/// The pause after a fetch, which any robot can start. After one that adds an earlier epoch, it is at most
/// [`PAUSE_FACTOR`] times the fetch's duration.
const FETCH_INTERVAL: Duration = Duration::from_secs(10);
const PAUSE_FACTOR: u32 = 3;

/// The delay before one more replica is asked, beyond twice the fastest response's time.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct HistoryFetch {
    /// The catalog has a change for every epoch from here on. This one's may be unverified copies.
    earliest_epoch: Epoch,
    /// The catalog has verified changes from here on.
    verified_epoch: Epoch,
    requested_epoch: Option<Epoch>,
    next_start_time: MonotonicTime,
    job: Option<Job>,
    /// The unanswered requests, with their epochs and times.
    requests: BTreeMap<ReplicaId, (Epoch, MonotonicTime)>,
}

#[derive(Debug)]
struct Job {
    first_epoch: Epoch,
    start_time: MonotonicTime,
    /// The copies of the first change, until f + 1 agree.
    copies: BTreeMap<ReplicaId, EpochChange>,
    /// The bundle that verifies the next change, from then on.
    bundle: Option<TrustBundle>,
    response_times: BTreeMap<ReplicaId, Duration>,
    failed_sources: BTreeSet<ReplicaId>,
    hedge_time: MonotonicTime,
}

impl Job {
    fn get_missing_epoch(&self) -> Epoch {
        self.bundle
            .as_ref()
            .map_or(self.first_epoch, |bundle| bundle.epoch)
    }

    fn can_ask(&self, replica: ReplicaId) -> bool {
        !self.failed_sources.contains(&replica) && !self.copies.contains_key(&replica)
    }
}

impl HistoryFetch {
    pub(super) fn new(first_epoch: Epoch) -> Self {
        Self {
            earliest_epoch: first_epoch,
            verified_epoch: first_epoch,
            requested_epoch: None,
            next_start_time: MonotonicTime::ZERO,
            job: None,
            requests: BTreeMap::new(),
        }
    }

    /// Records that a robot lacks the change that closes `epoch`.
    pub(super) fn record_request(&mut self, epoch: Option<Epoch>) {
        self.requested_epoch = self.requested_epoch.into_iter().chain(epoch).min();
    }

    /// Returns the next request. `connected` has each connected replica, and whether it can be asked now.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        fault_count: usize,
        connected: impl Iterator<Item = (ReplicaId, bool)> + Clone,
    ) -> Option<(ReplicaId, Epoch)> {
        if self.job.is_none() && now >= self.next_start_time {
            let first_epoch = self
                .requested_epoch
                .take()
                .filter(|epoch| *epoch < self.earliest_epoch)?;
            self.job = Some(Job {
                first_epoch,
                start_time: now,
                copies: BTreeMap::new(),
                bundle: None,
                response_times: BTreeMap::new(),
                failed_sources: BTreeSet::new(),
                hedge_time: now,
            });
        }
        let job = self.job.as_mut()?;
        let epoch = job.get_missing_epoch();
        let sources = connected.filter(|(replica, _)| job.can_ask(*replica));
        if self.requests.is_empty() && sources.clone().next().is_none() {
            tracing::warn!(%epoch, "cannot fetch the epoch changes that a robot requested");
            (self.job, self.next_start_time) = (None, now + FETCH_INTERVAL);
            return None;
        }
        let needed_count = match job.bundle {
            Some(_) => 1,
            None => (fault_count + 1).saturating_sub(job.copies.len()).max(1),
        };
        let pending = self
            .requests
            .values()
            .filter(|(pending, _)| *pending == epoch);
        if pending.count() >= needed_count && now < job.hedge_time {
            return None;
        }
        let (replica, _) = sources
            .filter(|(_, is_ready)| *is_ready)
            .min_by_key(|(replica, _)| job.response_times.get(replica).unwrap_or(&Duration::MAX))?;
        let response_time_min = job.response_times.values().min().copied();
        job.hedge_time = now + HEDGE_DELAY + 2 * response_time_min.unwrap_or_default();
        self.requests.insert(replica, (epoch, now));
        Some((replica, epoch))
    }

    /// Handles the answer of `replica`, or `None` if it had no change. Returns whether it may be correct.
    pub(super) fn handle_answer(
        &mut self,
        now: MonotonicTime,
        fault_count: usize,
        replica: ReplicaId,
        change: Option<EpochChange>,
        publications: &mut Vec<Publication>,
    ) -> bool {
        let (Some((epoch, request_time)), Some(job)) =
            (self.requests.remove(&replica), &mut self.job)
        else {
            return change.is_some();
        };
        (job.response_times).insert(replica, now.saturating_duration_since(request_time));
        if epoch != job.get_missing_epoch() {
            return change.is_some();
        }
        let Some(change) = change.filter(|change| {
            change.next_bundle.epoch == epoch.next()
                && borsh::object_length(change).is_ok_and(|size| size <= OBJECT_SIZE_MAX)
                && job
                    .bundle
                    .as_ref()
                    .is_none_or(|bundle| change.verify(bundle).is_ok())
        }) else {
            job.response_times.remove(&replica);
            job.failed_sources.insert(replica);
            return false;
        };
        let create_publication = |source, change: &EpochChange| Publication::PastEpochChange {
            closed_epoch: epoch,
            source,
            encoded: codec::encode(change),
        };
        let next_bundle = change.next_bundle.clone();
        if job.bundle.is_some() {
            publications.push(create_publication(None, &change));
        } else {
            job.copies.insert(replica, change);
            let agreeing = job
                .copies
                .iter()
                .filter(|(_, copy)| copy.next_bundle == next_bundle);
            if agreeing.clone().count() <= fault_count {
                return true;
            }
            publications
                .extend(agreeing.map(|(source, copy)| create_publication(Some(*source), copy)));
            for (source, copy) in std::mem::take(&mut job.copies) {
                (job.failed_sources).extend((copy.next_bundle != next_bundle).then_some(source));
            }
        }
        if next_bundle.epoch < self.verified_epoch {
            job.bundle = Some(next_bundle);
            return true;
        }
        let pause = PAUSE_FACTOR * now.saturating_duration_since(job.start_time);
        (self.earliest_epoch, self.verified_epoch) = (job.first_epoch, job.first_epoch.next());
        (self.job, self.next_start_time) = (None, now + pause.min(FETCH_INTERVAL));
        true
    }
}
