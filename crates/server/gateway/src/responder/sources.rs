//! The state kept for each source of requests: its rate limit.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::DefaultHashBuilder;
use indexmap::IndexMap;
use qlease_core::MonotonicTime;
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::SessionId;

/// The cost of one reply datagram. 50 a second is four times what a robot needs to download a full
/// certificate every second.
const DATAGRAM_COST: Duration = Duration::from_millis(20);

/// The burst allowance of 200 datagrams: time, a lease and several epoch changes, with retries.
const BURST_CAPACITY: Duration = DATAGRAM_COST.saturating_mul(200);

/// The part of a session's burst allowance that documents leave for renewals.
const RENEWAL_RESERVE: Duration = DATAGRAM_COST.saturating_mul(40);

/// A further allowance for requests in a closed epoch: about 600 epoch changes. It refills at the same rate.
const CATCH_UP_CAPACITY: Duration = DATAGRAM_COST.saturating_mul(16_000);

/// The most sources of one responder (about 100 MB). Beyond it, a new source evicts another.
const SOURCE_COUNT_MAX: usize = 1 << 20;

/// The entries examined for eviction at each insertion. Two keep most entries active.
const SWEEP_COUNT: usize = 2;

/// A session with the index of one of its routes, or else a validated address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum SourceKey {
    Session(SessionId, u8),
    Address(SocketAddr),
}

#[derive(Debug, Default)]
pub(super) struct Source {
    budget: TokenBucket,
    catch_up_budget: TokenBucket,
    /// Whether the next reply is charged to `catch_up_budget`.
    is_catching_up: bool,
}

impl Source {
    /// Whether the entry is equivalent to a new one.
    fn is_idle(&self, now: MonotonicTime) -> bool {
        (self.budget.get_ready_time(Duration::ZERO))
            .max(self.catch_up_budget.get_ready_time(Duration::ZERO))
            <= now
    }
}

#[derive(Debug)]
pub(super) struct SourceTable {
    /// Whether the budget of every port is that of the entry with port 0.
    is_limited_per_ip: bool,
    sources: IndexMap<SourceKey, Source, DefaultHashBuilder>,
    sweep_index: usize,
}

impl SourceTable {
    pub(super) fn new(is_limited_per_ip: bool) -> Self {
        Self {
            is_limited_per_ip,
            sources: IndexMap::default(),
            sweep_index: 0,
        }
    }

    /// Returns whether `key` is within its rate limit.
    pub(super) fn is_within_limit(&self, now: MonotonicTime, key: SourceKey) -> bool {
        let source = self.sources.get(&self.select_budget(key));
        source.is_none_or(|source| source.budget.get_ready_time(BURST_CAPACITY) <= now)
    }

    /// Returns whether `key` can get a part of a document, and a renewal after it.
    pub(super) fn has_spare_budget(&self, now: MonotonicTime, key: SourceKey) -> bool {
        let (source, capacity) = (self.sources.get(&key), BURST_CAPACITY - RENEWAL_RESERVE);
        source.is_none_or(|source| source.budget.get_ready_time(capacity) <= now)
    }

    pub(super) fn charge_reply(&mut self, now: MonotonicTime, key: SourceKey, byte_count: usize) {
        let datagram_count = byte_count.div_ceil(DATAGRAM_SIZE_MAX).max(1);
        let index = self.find_or_insert_source(now, self.select_budget(key));
        let (source, cost) = (
            &mut self.sources[index],
            DATAGRAM_COST * datagram_count as u32,
        );
        if !(std::mem::take(&mut source.is_catching_up)
            && source
                .catch_up_budget
                .try_charge_cost(now, cost, CATCH_UP_CAPACITY))
        {
            source.budget.charge_cost(now, cost);
        }
    }

    /// Records that the current request of `key` names a closed epoch.
    pub(super) fn record_closed_epoch(&mut self, now: MonotonicTime, key: SourceKey) {
        let index = self.find_or_insert_source(now, self.select_budget(key));
        self.sources[index].is_catching_up = true;
    }

    /// Returns the key of the entry that has the budget of `key`.
    fn select_budget(&self, mut key: SourceKey) -> SourceKey {
        // A local process can send from all of 127.0.0.0/8, so a limit by address would not bind it.
        if let SourceKey::Address(address) = &mut key
            && self.is_limited_per_ip
            && !address.ip().to_canonical().is_loopback()
        {
            address.set_port(0);
        }
        key
    }

    fn find_or_insert_source(&mut self, now: MonotonicTime, key: SourceKey) -> usize {
        if let Some(index) = self.sources.get_index_of(&key) {
            return index;
        }
        for _ in 0..SWEEP_COUNT.min(self.sources.len()) {
            self.sweep_index = (self.sweep_index + 1) % self.sources.len();
            if self.sources.len() == SOURCE_COUNT_MAX || self.sources[self.sweep_index].is_idle(now)
            {
                self.sources.swap_remove_index(self.sweep_index);
            }
        }
        self.sources.insert_full(key, Source::default()).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_share_a_budget_by_default_except_on_loopback() {
        let default = qlease_config::UdpConfig::default().rate_limit_per_ip;
        for (is_limited_per_ip, host, is_shared) in [
            (default, "192.0.2.1", true),
            (default, "2001:db8::1", true),
            (default, "127.0.0.1", false),
            (default, "::ffff:127.0.0.1", false),
            (false, "192.0.2.1", false),
        ] {
            let (mut table, now) = (SourceTable::new(is_limited_per_ip), MonotonicTime::ZERO);
            let create_key =
                |port| SourceKey::Address(SocketAddr::new(host.parse().unwrap(), port));
            table.charge_reply(now, create_key(1), 201 * DATAGRAM_SIZE_MAX);
            assert_eq!(
                !table.is_within_limit(now, create_key(2)),
                is_shared,
                "{host}"
            );
            let other_host = SourceKey::Address(([192, 0, 2, 2], 1).into());
            assert!(table.is_within_limit(now, other_host));
        }
    }

    #[test]
    fn r11_catch_up_has_a_separate_bounded_allowance() {
        let (mut table, now) = (
            SourceTable::new(false),
            MonotonicTime::from_millis(1_000_000),
        );
        let key = SourceKey::Address(([127, 0, 0, 1], 1).into());
        let change_count = (0..1000).position(|_| {
            table.record_closed_epoch(now, key);
            table.charge_reply(now, key, 25 * DATAGRAM_SIZE_MAX);
            !table.is_within_limit(now, key)
        });
        assert_eq!(change_count, Some((16_000 + 200) / 25));
    }

    #[test]
    fn idle_sources_are_evicted() {
        let mut table = SourceTable::new(false);
        for port in 0..50_000 {
            let now = MonotonicTime::from_millis(port.into());
            let address = SocketAddr::from(([127, 0, 0, 1], port));
            table.charge_reply(now, SourceKey::Address(address), 50 * DATAGRAM_SIZE_MAX);
        }
        assert!(
            (1000..3000).contains(&table.sources.len()),
            "{} entries",
            table.sources.len()
        );
    }
}
