//! The join requests that wait for an operator. Robots repeat them, so a restart loses none for good.
//!
//! The gateway cannot verify a request, so no request replaces another. A full table takes its room
//! from the address that has the most.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::time::Duration;

use indexmap::IndexMap;
use qlease_core::join::{JOIN_REQUEST_COUNT_MAX, JoinRequest};
use qlease_core::{Digest, MonotonicTime};

/// How long a request outlives its last arrival. It covers the time between setup and first start.
const REQUEST_LIFETIME: Duration = Duration::from_secs(600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct JoinTable {
    /// The last arrival time of each request.
    sources: HashMap<IpAddr, IndexMap<JoinRequest, MonotonicTime>>,
    sources_by_count: BTreeSet<(usize, IpAddr)>,
    request_count: usize,
    next_sweep_time: MonotonicTime,
}

impl JoinTable {
    pub(crate) fn insert_request(
        &mut self,
        now: MonotonicTime,
        source: IpAddr,
        request: JoinRequest,
    ) {
        self.remove_expired_requests(now);
        self.update_source(source, |requests| {
            requests.insert(request, now);
        });
        if self.request_count > JOIN_REQUEST_COUNT_MAX
            && let Some(&(_, largest)) = self.sources_by_count.last()
        {
            self.update_source(largest, |requests| drop(requests.pop()));
        }
    }

    pub(crate) fn remove_request(&mut self, source: IpAddr, request: &JoinRequest) {
        self.update_source(source, |requests| {
            requests.swap_remove(request);
        });
    }

    /// Returns the requests that name `token_id`, with their ages in seconds.
    pub(crate) fn list_requests(
        &mut self,
        now: MonotonicTime,
        token_id: Digest,
    ) -> Vec<(JoinRequest, u32)> {
        self.remove_expired_requests(now);
        self.sources
            .values()
            .flatten()
            .filter(|(request, _)| request.claim.token_id == token_id)
            .map(|(request, &time)| {
                (
                    request.clone(),
                    now.saturating_duration_since(time).as_secs() as u32,
                )
            })
            .collect()
    }

    fn remove_expired_requests(&mut self, now: MonotonicTime) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SWEEP_INTERVAL;
        let is_expired = |time: &MonotonicTime| now >= *time + REQUEST_LIFETIME;
        let sources = self
            .sources
            .iter()
            .filter(|(_, requests)| requests.values().any(is_expired));
        for source in Vec::from_iter(sources.map(|(source, _)| *source)) {
            self.update_source(source, |requests| {
                requests.retain(|_, time| !is_expired(time))
            });
        }
    }

    fn update_source(
        &mut self,
        source: IpAddr,
        update: impl FnOnce(&mut IndexMap<JoinRequest, MonotonicTime>),
    ) {
        let requests = self
            .sources
            .entry(source)
            .or_insert_with(|| IndexMap::with_capacity(1));
        self.sources_by_count.remove(&(requests.len(), source));
        self.request_count -= requests.len();
        update(requests);
        self.request_count += requests.len();
        if requests.is_empty() {
            self.sources.remove(&source);
            return;
        }
        if requests.capacity() > 4 * requests.len() {
            requests.shrink_to_fit();
        }
        self.sources_by_count.insert((requests.len(), source));
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::join::JoinSecret;

    use super::*;

    #[test]
    fn flood_from_one_address_displaces_no_other_and_expires() {
        let (mut table, now) = (JoinTable::default(), MonotonicTime::ZERO);
        let request = JoinSecret(Digest::ZERO).create_request("amr".parse().unwrap(), Digest::ZERO);
        table.insert_request(now, [192, 0, 2, 1].into(), request.clone());
        for index in 0..JOIN_REQUEST_COUNT_MAX as u128 + 10 {
            let forged = JoinRequest {
                tag: index.to_le_bytes(),
                ..request.clone()
            };
            table.insert_request(now, [192, 0, 2, 2].into(), forged);
        }
        table.insert_request(now, [192, 0, 2, 3].into(), request.clone());
        let token_id = request.claim.token_id;
        let listed = table.list_requests(now, token_id);
        assert_eq!(listed.len(), JOIN_REQUEST_COUNT_MAX);
        assert_eq!(listed.iter().filter(|entry| entry.0 == request).count(), 2);
        assert_eq!(table.list_requests(now + REQUEST_LIFETIME, token_id), []);
        assert!(table.sources.is_empty() && table.sources_by_count.is_empty());
    }
}
