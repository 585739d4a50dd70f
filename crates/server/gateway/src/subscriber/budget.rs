//! Counts the bytes of a feed that no version, request or tick explains (`journal/feed-violations.md`).
//!
//! Each of those is credited when it occurs and can be spent later, so a backlog causes no debt. The
//! traffic of the other feeds does not matter. A large backlog would fill the uplink, so it is discarded
//! with its connection.

use std::time::Duration;

use qlease_core::{MonotonicTime, SiteVersion};

use super::{Subscriber, select_largest};

/// Packet headers, so that small messages count too.
const MESSAGE_OVERHEAD_BYTES: usize = 40;

/// The credit for one tick: one and a half times its chain value.
const TICK_BYTES: usize = 140;

/// What an attestation has besides its signature, with the headers of four fragments and an update.
const ATTESTATION_OVERHEAD_BYTES: usize = 700;

/// The values of a version's overlap, which lasts up to 500 ms, cost the ticks of this duration.
const OVERLAP_CREDIT: Duration = Duration::from_millis(300);

/// The least time between two credits for ticks.
const CREDIT_INTERVAL: Duration = Duration::from_millis(500);

const DEBT_BYTES_MAX: i64 = 24 << 10;

/// The most that a lagging replica can save from ticks, and from versions that it has not sent.
const TICK_SAVINGS_BYTES_MAX: i64 = 256 << 10;
const CREDIT_BYTES_MAX: i64 = 16 << 20;

/// The most savings that a feed may spend at once. With [`DEBT_BYTES_MAX`], that is 160 ms of 2 Mbit/s.
const BURST_BYTES_MAX: i64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Charge {
    /// The gateway has requested it.
    Exempt,
    Normal,
    /// Any host on the path can have sent it.
    Datagram,
}

/// A debt above [`DEBT_BYTES_MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Overdraft {
    /// Only frames of the connection have caused it.
    Authenticated,
    Unauthenticated,
    /// Only savings beyond [`BURST_BYTES_MAX`] have prevented it.
    Backlog,
}

#[derive(Debug, Default)]
pub(super) struct Budget {
    balance_bytes: i64,
    /// The balance if savings were limited to [`BURST_BYTES_MAX`].
    burst_balance_bytes: i64,
    /// Whether a datagram was charged since the last overdraft.
    has_datagram_charge: bool,
}

impl Budget {
    /// Charges a message of `size` bytes, and forgives half of the debt after an overdraft.
    pub(super) fn charge_message(&mut self, size: usize, charge: Charge) -> Option<Overdraft> {
        self.has_datagram_charge |= charge == Charge::Datagram;
        if charge != Charge::Exempt {
            let cost = (size + MESSAGE_OVERHEAD_BYTES) as i64;
            self.balance_bytes -= cost;
            self.burst_balance_bytes -= cost;
        }
        if self.balance_bytes.min(self.burst_balance_bytes) >= -DEBT_BYTES_MAX {
            return None;
        }
        self.burst_balance_bytes = self.burst_balance_bytes.max(-DEBT_BYTES_MAX / 2);
        if self.balance_bytes >= -DEBT_BYTES_MAX {
            // Without savings, a new connection would permit no fewer bytes.
            return (self.balance_bytes > 0).then_some(Overdraft::Backlog);
        }
        self.balance_bytes = -DEBT_BYTES_MAX / 2;
        Some(match std::mem::take(&mut self.has_datagram_charge) {
            true => Overdraft::Unauthenticated,
            false => Overdraft::Authenticated,
        })
    }

    pub(super) fn add_credit(&mut self, size: usize) {
        self.balance_bytes = CREDIT_BYTES_MAX.min(self.balance_bytes + size as i64);
        self.add_burst_credit(size);
    }

    fn add_burst_credit(&mut self, size: usize) {
        self.burst_balance_bytes = BURST_BYTES_MAX.min(self.burst_balance_bytes + size as i64);
    }

    /// Cancels the credit of a backlog whose connection is closed.
    pub(super) fn discard_savings(&mut self) {
        self.balance_bytes = self.balance_bytes.min(0);
        self.burst_balance_bytes = self.balance_bytes;
    }
}

impl Subscriber {
    /// Returns the credit for one attestation, with parity.
    pub(super) fn get_signature_credit(&self) -> usize {
        self.bundle.get_signature_size_max() * 4 / 3 + ATTESTATION_OVERHEAD_BYTES
    }

    /// Credits every feed with the attestations of the committed versions up to `version`, and with
    /// `update_size` bytes for their updates.
    pub(super) fn credit_versions(&mut self, version: SiteVersion, update_size: usize) {
        if version <= self.credited_version {
            return;
        }
        let version_count = match std::mem::replace(&mut self.credited_version, version) {
            // The earlier versions precede the subscriptions.
            SiteVersion(0) => 1,
            previous => (version.0 - previous.0).min(CREDIT_BYTES_MAX as u64) as usize,
        };
        let overlap_credit = self.compute_tick_credit(OVERLAP_CREDIT).unwrap_or(0);
        let credit = version_count * (self.get_signature_credit() + overlap_credit) + update_size;
        for feed in &mut self.feeds {
            feed.budget.add_credit(credit);
        }
    }

    /// Credits the chain values and the new chains since the last call, at the rate of the replica of
    /// rank f + 1, which faulty ones cannot lower below a correct one's.
    pub(super) fn credit_ticks(&mut self, now: MonotonicTime) {
        let duration = now.saturating_duration_since(*self.tick_credit_time.get_or_insert(now));
        if duration < CREDIT_INTERVAL {
            return;
        }
        let Some(size) = self.compute_tick_credit(duration) else {
            return;
        };
        self.tick_credit_time = Some(now);
        for (fresh_time, feed) in self.list_fresh_times().into_iter().zip(&mut self.feeds) {
            let is_lagging = fresh_time.is_none_or(|time| time + CREDIT_INTERVAL < now);
            let has_backlog =
                feed.state.is_connected() && (is_lagging || duration > 2 * CREDIT_INTERVAL);
            let room = TICK_SAVINGS_BYTES_MAX * i64::from(has_backlog) - feed.budget.balance_bytes;
            let credit = size.min(room.try_into().unwrap_or(0));
            feed.budget.add_credit(credit);
            feed.budget.add_burst_credit(size - credit);
        }
    }

    fn compute_tick_credit(&self, duration: Duration) -> Option<usize> {
        let (step, chain_duration) = self.find_chain_schedule();
        let compute_share = |size: usize, period: Duration| {
            (size as u128 * duration.as_millis()).checked_div(period.as_millis())
        };
        Some(
            (compute_share(TICK_BYTES, step)?
                + compute_share(self.get_signature_credit(), chain_duration)?) as usize,
        )
    }

    /// Returns the interval and the duration that f + 1 chains of the current header reach.
    pub(super) fn find_chain_schedule(&self) -> (Duration, Duration) {
        let header_hash = self.site_sync.get_header_hash();
        let chains = self.feeds.each_ref().map(|feed| {
            feed.attestations
                .find_candidate(header_hash)?
                .attestation
                .chain
        });
        let select_duration = |length_max: u16| {
            let durations = chains.map(|chain| {
                chain.map(|chain| chain.compute_extension_duration(chain.length.min(length_max)))
            });
            select_largest(durations, self.bundle.get_fault_count_max() + 1).unwrap_or_default()
        };
        (select_duration(1), select_duration(u16::MAX))
    }
}
