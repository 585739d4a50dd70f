//! Limits each replica's share of the site's uplink (`journal/feed-throttling.md`).
//!
//! A correct replica's backlog cannot be told from a flood, so volume only pauses the reading of a
//! feed. The rate is relative to the replica of rank f + 1, whose usage faulty replicas cannot raise
//! above a correct one's.

use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{MonotonicTime, ReplicaId, SiteVersion};

use super::select_largest;

/// A replica may send this share of the reference. It covers parity on only one feed.
const ALLOWANCE_PERCENT: i64 = 150;

/// The least allowance for one window: the chain values at the default interval, and a few signatures.
const ALLOWANCE_BYTES_MIN: i64 = 2500;

/// Packet headers, so that small messages count too.
const MESSAGE_OVERHEAD_BYTES: usize = 40;

/// What an update and an attestation have besides the header, the changes and the signature.
pub(super) const VERSION_OVERHEAD_BYTES: usize = 200;

/// The period after which the replicas' bytes are compared.
const WINDOW_DURATION: Duration = Duration::from_millis(500);

/// A pause of the gateway earns the allowance for its backlog, up to this duration.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(60);

/// A feed is overdrawn beyond this debt.
const BURST_BYTES: i64 = 32 << 10;

/// The most debt that is remembered. An idle site repays it in about 30 s.
const DEBT_BYTES_MAX: i64 = 192 << 10;

/// The most that a lagging replica can save for the versions that it has not sent.
const CREDIT_BYTES_MAX: i64 = 16 << 20;

/// The unread bytes of a connection that ends after it was overdrawn: the kernel's initial buffer.
const RECEIVE_BUFFER_BYTES: i64 = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Charge {
    /// The gateway has requested it from this replica alone.
    Exempt,
    /// The credit for its version pays for it, so it does not raise the reference.
    Update,
    Normal,
}

#[derive(Debug, Default)]
pub(super) struct Budgets {
    accounts: [Account; REPLICA_COUNT_MAX],
    window_end_time: MonotonicTime,
    credited_version: SiteVersion,
}

#[derive(Debug, Default)]
struct Account {
    window_bytes: i64,
    /// Negative while the replica has not sent all credited versions.
    debt_bytes: i64,
}

impl Account {
    fn add_debt(&mut self, byte_count: i64) {
        self.debt_bytes = (self.debt_bytes + byte_count).clamp(-CREDIT_BYTES_MAX, DEBT_BYTES_MAX);
    }
}

impl Budgets {
    pub(super) fn is_overdrawn(&self, replica: ReplicaId) -> bool {
        self.accounts[usize::from(replica.0)].debt_bytes > BURST_BYTES
    }

    pub(super) fn charge_message(&mut self, replica: ReplicaId, size: usize, charge: Charge) {
        let account = &mut self.accounts[usize::from(replica.0)];
        let size = (size + MESSAGE_OVERHEAD_BYTES) as i64;
        account.window_bytes += size * i64::from(charge == Charge::Normal);
        account.add_debt(size * i64::from(charge != Charge::Exempt));
    }

    /// Keeps a throttled replica from filling one receive buffer after another.
    pub(super) fn charge_disconnection(&mut self, replica: ReplicaId) {
        let account = &mut self.accounts[usize::from(replica.0)];
        if account.debt_bytes > BURST_BYTES / 2 {
            account.add_debt(RECEIVE_BUFFER_BYTES);
        }
    }

    /// Lets every replica send `size` bytes for the committed `version`, however late.
    pub(super) fn credit_version(&mut self, version: SiteVersion, size: usize) {
        if version > self.credited_version {
            self.credited_version = version;
            for account in &mut self.accounts {
                account.add_debt(-(size as i64));
            }
        }
    }

    pub(super) fn cancel_debt(&mut self, replica: ReplicaId) {
        let account = &mut self.accounts[usize::from(replica.0)];
        account.debt_bytes = account.debt_bytes.min(0);
    }

    /// Repays the debts if the window has ended.
    pub(super) fn close_due_window(&mut self, now: MonotonicTime, fault_count_max: usize) {
        if now < self.window_end_time {
            return;
        }
        let gap = now
            .saturating_duration_since(self.window_end_time)
            .min(PAUSE_DURATION_MAX);
        let missed_count = (gap.as_millis() / WINDOW_DURATION.as_millis()) as i64;
        let is_first = self.window_end_time == MonotonicTime::ZERO;
        self.window_end_time = now + WINDOW_DURATION;
        let accounts = self.accounts.each_mut();
        let usages = accounts.map(|account| std::mem::take(&mut account.window_bytes));
        let reference = select_largest(usages, fault_count_max + 1);
        let allowance = (reference * ALLOWANCE_PERCENT / 100).max(ALLOWANCE_BYTES_MIN);
        for account in &mut self.accounts {
            account.debt_bytes -= account.debt_bytes.clamp(0, allowance);
            account.add_debt(-allowance * missed_count * i64::from(!is_first));
        }
    }
}
