//! Requests of gateways: subscriptions and signed time (R7).

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::feed::delta::DeltaRequest;
use qlease_core::feed::{FeedFilter, FeedMessage, FeedRefusal};
use qlease_core::{ClockReading, Digest, MonotonicTime, SiteId, TimeStatement};
use qlease_registry::GatewayKeys;

use super::Attester;
use super::site::SiteAttester;
use crate::LinkId;

/// The shortest time between two time signatures. Gateways are untrusted, so this caps the CPU
/// that they can claim at about half of the attester's thread.
const TIME_SIGNATURE_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Debug)]
pub(super) struct Subscription {
    pub(super) site: SiteId,
    pub(super) delta_request: Option<DeltaRequest>,
    /// Whether the gateway's key may read the site, or `None` while the replica has no state.
    access: Option<Result<(), FeedRefusal>>,
    /// The latest unanswered time request.
    nonce_root: Option<Digest>,
}

impl Attester {
    pub(super) fn add_subscription(&mut self, now: ClockReading, link: LinkId, id: SiteId) {
        if self
            .subscriptions
            .get(&link)
            .is_some_and(|subscription| subscription.site != id)
        {
            self.remove_subscription(link);
        }
        if let Entry::Vacant(entry) = self.subscriptions.entry(link) {
            entry.insert(Subscription {
                site: id,
                delta_request: None,
                access: None,
                nonce_root: None,
            });
            self.send_epoch(link);
        }
        self.update_feed(now, link);
    }

    pub(super) fn set_filter(&mut self, link: LinkId, filter: FeedFilter) {
        self.filters.insert(link, filter);
        if let Some(subscription) = self.subscriptions.get(&link)
            && let Some(site) = self.sites.get_mut(&subscription.site)
            && let Some(active_filter) = site.subscribers.get_mut(&link)
        {
            *active_filter = filter;
        }
    }

    pub(super) fn remove_subscription(&mut self, link: LinkId) {
        if let Some(subscription) = self.subscriptions.remove(&link) {
            self.stop_feed(link, subscription.site);
        }
    }

    /// Starts or stops each feed whose access `keys` changes, and adapts the schedule.
    pub(super) fn set_gateway_keys(&mut self, now: ClockReading, keys: Arc<GatewayKeys>) {
        let previous_keys = self.gateway_keys.replace(keys.clone());
        if previous_keys.is_some_and(|previous_keys| Arc::ptr_eq(&previous_keys, &keys)) {
            return;
        }
        // The count comes from the log, so all replicas tick together and none can falsify it.
        self.schedule = self.configured_schedule.adapt_to_load(keys.count_keys());
        for site in self.sites.values_mut() {
            site.set_schedule(self.schedule);
        }
        let changed = self.subscriptions.iter().filter(|(link, subscription)| {
            subscription.access != Some(keys.check_access(&link.get_key_hash(), subscription.site))
        });
        for link in Vec::from_iter(changed.map(|(link, _)| *link)) {
            self.update_feed(now, link);
        }
    }

    /// Makes each served gateway request the lists of its reports' readers.
    pub(super) fn announce_reader_change(&mut self, sequence: u64) {
        self.reader_change_sequence = Some(sequence);
        for (&link, subscription) in &self.subscriptions {
            if subscription.access == Some(Ok(())) {
                (self.outbox).send_message(link, &FeedMessage::ReadersChanged(sequence));
            }
        }
    }

    /// The only path by which a link joins a site's subscribers.
    fn update_feed(&mut self, now: ClockReading, link: LinkId) {
        let (Some(keys), Some(subscription)) =
            (&self.gateway_keys, self.subscriptions.get_mut(&link))
        else {
            return;
        };
        let id = subscription.site;
        let access = keys.check_access(&link.get_key_hash(), id);
        let was_served = subscription.access.replace(access) == Some(Ok(()));
        if let Err(refusal) = access {
            self.outbox
                .send_message(link, &FeedMessage::Refused(refusal));
            return self.stop_feed(link, id);
        }
        if !was_served && subscription.nonce_root.is_some() {
            self.time_requests.push_back(link);
        }
        if !was_served && let Some(sequence) = self.reader_change_sequence {
            (self.outbox).send_message(link, &FeedMessage::ReadersChanged(sequence));
        }
        let site = self
            .sites
            .entry(id)
            .or_insert_with(|| SiteAttester::new(id, self.schedule));
        if !site.has_header() && self.is_active {
            self.outbox.send_message(link, &FeedMessage::UnknownSite);
        }
        site.repeat_attestation(link, &mut self.outbox);
        let filter = self.filters.get(&link).copied().unwrap_or_default();
        site.subscribers.insert(link, filter);
        self.attest_sites(now, [id..=id]);
    }

    fn stop_feed(&mut self, link: LinkId, id: SiteId) {
        self.time_requests.retain(|requester| *requester != link);
        if let Some(site) = self.sites.get_mut(&id) {
            site.subscribers.remove(&link);

            if site.subscribers.is_empty() && !site.has_header() {
                self.sites.remove(&id);
            }
        }
    }

    pub(super) fn queue_time_request(&mut self, link: LinkId, nonce_root: Digest) {
        if let Some(subscription) = self.subscriptions.get_mut(&link)
            && subscription.nonce_root.replace(nonce_root).is_none()
            && subscription.access == Some(Ok(()))
        {
            self.time_requests.push_back(link);
        }
    }

    /// Returns when the next time statement may be signed. A capacity of one interval keeps a late
    /// wake-up from lowering the rate.
    pub(super) fn get_next_signature_time(&self) -> MonotonicTime {
        self.time_signature_budget
            .get_ready_time(TIME_SIGNATURE_INTERVAL)
            .max(self.time_signing_start)
    }

    pub(super) fn answer_time_request(&mut self, now: ClockReading) {
        if let Some(signer) = &self.signer
            && self.can_sign()
            && now.monotonic >= self.get_next_signature_time()
            && let Some(link) = self.time_requests.pop_front()
            && let Some(nonce_root) = self
                .subscriptions
                .get_mut(&link)
                .and_then(|subscription| subscription.nonce_root.take())
        {
            let time = TimeStatement::new(&signer.bundle, self.replica, nonce_root, now.wall)
                .sign(&signer.attestation_key);
            self.outbox
                .send_message(link, &FeedMessage::Time { nonce_root, time });
            self.time_signature_budget
                .charge_cost(now.monotonic, TIME_SIGNATURE_INTERVAL);
            self.metrics.time_signatures.inc();
        }
    }
}
