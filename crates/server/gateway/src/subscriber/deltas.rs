//! Passes updates and deltas to [`SiteSync`](super::site_sync::SiteSync), requests what it lacks, and
//! publishes its progress.

use qlease_core::feed::delta::SiteDelta;
use qlease_core::feed::{FeedRequest, SiteUpdate, UPDATE_SIZE_MAX};
use qlease_core::{MonotonicTime, ReplicaId};

use super::download::{Priority, SourceCandidate};
use super::site_sync::Step;
use super::{FeedError, Subscriber, is_certified};
use crate::catalog::Publication;

impl Subscriber {
    pub(super) fn request_due_delta(&mut self, now: MonotonicTime) {
        let Some((_, header_hash)) = self.site_sync.find_missing_delta() else {
            return;
        };
        let mut replicas = Vec::from_iter(self.bundle.iter_replica_ids());
        // Among equally near replicas, this spreads the sites.
        replicas.rotate_left(self.site.0 as usize % self.bundle.replicas.len());
        replicas.retain(|replica| {
            let feed = &self.feeds[usize::from(replica.0)];
            feed.state.is_connected() && feed.attestations.find_candidate(header_hash).is_some()
        });
        let request = self.download.poll_request(
            now,
            (
                self.site_sync.get_known_versions(),
                self.site_sync.get_remembered_after(),
            ),
            Vec::from_iter(
                replicas
                    .iter()
                    .map(|&replica| self.describe_source(now, replica)),
            ),
            self.bundle.get_fault_count_max(),
            self.uplink.estimate_uplink(now).queue_delay,
        );
        if let Some((replica, request)) = request {
            let expected = &mut self.feeds[usize::from(replica.0)].connection.expected;
            expected.expect_delta(request.size_max as usize);
            (self.requests).push_back((replica, FeedRequest::GetDelta(request)));
        }
    }

    pub(super) fn handle_update(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        update: SiteUpdate,
    ) -> Result<(), FeedError> {
        if self.site_sync.count_other_senders(replica, &update) == self.bundle.get_fault_count_max()
        {
            // Faulty replicas can confirm a later version first. The certificate then credits both.
            if update.header.version == self.credited_version.next() {
                let size = borsh::object_length(&update).unwrap_or(0);
                self.credit_versions(update.header.version, size);
            }
            (self.publications).push_back(Publication::Committed(update.clone()));
        }
        self.site_sync.insert_update(replica, update);
        self.advance_site(now)
    }

    /// Handles a delta, or else the size that `replica` requires for it.
    pub(super) fn handle_delta(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        answer: Result<SiteDelta, u32>,
    ) -> Result<(), FeedError> {
        let duration = self.download.record_answer(now, replica);
        (self.uplink).record_round_trip(
            replica,
            duration.ok_or(FeedError::UnexpectedDelta)?,
            false,
        );
        let is_useful = match answer {
            Ok(delta) => self.site_sync.insert_delta(replica, delta),
            Err(required_size) => {
                self.download.record_refusal(now, replica, required_size);
                return Ok(());
            }
        };
        if is_useful != Ok(true) {
            self.download.record_failure(now, replica);
        }
        is_useful?;
        self.advance_site(now)
    }

    pub(super) fn advance_site(&mut self, now: MonotonicTime) -> Result<(), FeedError> {
        let mut result = Ok(());
        loop {
            match self.site_sync.advance_draft() {
                Ok(None) => return result,
                Ok(Some(Step::Forgotten(replica))) => self.download.record_failure(now, replica),
                Ok(Some(step)) => self.finish_step(now, step),
                // The faulty data is gone, so the next iteration uses another replica's.
                Err(error) => {
                    if let Some(replica) = error.get_faulty_replica() {
                        self.download.record_failure(now, replica);
                    }
                    result = Err(error);
                }
            }
        }
    }

    /// Returns whether leases wait for a download that the uplink limits.
    pub(super) fn is_download_slow(&self) -> bool {
        self.is_download_urgent() && self.download.is_slow()
    }

    pub(super) fn is_download_urgent(&self) -> bool {
        matches!(
            self.site_sync.find_missing_delta(),
            Some((Priority::Urgent, _))
        )
    }

    fn finish_step(&mut self, now: MonotonicTime, step: Step) {
        let transition = self.site_sync.take_transition();
        for feed in &mut self.feeds {
            (feed.attestations).remove_before(self.site_sync.get_header_hash());
        }
        // This drops older headers that reached their quorum after the new one.
        (self.site_sync)
            .retain_certified_hashes(|&hash| is_certified(&self.feeds, &self.bundle, hash));
        let update_size = match step {
            Step::Updates(size) => size,
            Step::Delta(..) | Step::Forgotten(_) => UPDATE_SIZE_MAX,
        };
        self.credit_versions(self.site_sync.get_known_versions().versions[0], update_size);
        match (self.site_sync.find_missing_delta(), step) {
            (None, _) => self.download.finish_download(),
            (Some((priority, _)), Step::Delta(replica, index_count)) => {
                let source = self.describe_source(now, replica);
                (self.download).record_progress(now, source, index_count, priority);
            }
            (Some(_), _) => {}
        }
        if let Some(transition) = transition {
            self.publications.push_back(Publication::Site(transition));
            self.publish_attestations();
        }
    }

    fn describe_source(&self, now: MonotonicTime, replica: ReplicaId) -> SourceCandidate {
        SourceCandidate {
            replica,
            round_trip: self.uplink.estimate_path(now, replica).round_trip_min,
        }
    }
}
