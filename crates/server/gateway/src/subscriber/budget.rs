//! Limits each replica's share of the site's uplink (`journal/feed-budgets.md`).
//!
//! Correct replicas send nearly the same bytes, however busy the site is. Both limits are therefore
//! relative to the replica of rank f + 1, whose usage faulty replicas cannot raise above a correct
//! one's. Whether a replica's attestations are used, or arrive first, does not matter.

use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{MonotonicTime, ReplicaId};

/// A replica may send this many times the reference. Two of seven can then add 29% to the traffic.
const REFERENCE_FACTOR: u32 = 2;

/// Packet headers, so that small messages count too.
const MESSAGE_OVERHEAD_BYTES: usize = 40;

/// The period after which the replicas' bytes are compared.
const WINDOW_DURATION: Duration = Duration::from_millis(500);

/// The least reference for one window: its chain values at the default interval.
const WINDOW_BYTES_MIN: i64 = 1800;

/// The tolerated debt. It covers a new subscription and the updates of a short outage.
const DEBT_BYTES_MAX: i64 = 16 << 10;

/// The credit that a replica keeps while it lags.
const BACKLOG_BYTES_MAX: i64 = 1 << 20;

/// Redundant bytes are forgiven at one signature a second.
const REDUNDANT_BYTE_COST: Duration = Duration::from_micros(400);

/// Tolerates two redundant signatures at once. A correct replica sends one for each new chain.
const REDUNDANCY_MAX: Duration = Duration::from_millis(2500);

/// The most redundancy that is remembered. Replicas that are configured without chains stay there.
const REDUNDANCY_CAPACITY: Duration = Duration::from_secs(10);

/// A replica's suspension doubles from this duration.
const SUSPENSION_MIN: Duration = Duration::from_secs(30);
const SUSPENSION_MAX: Duration = Duration::from_secs(240);

/// The doubling starts again after this long without a suspension.
const SUSPENSION_RESET_DELAY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Budgets {
    fault_count_max: usize,
    accounts: [Account; REPLICA_COUNT_MAX],
    window_end_time: MonotonicTime,
}

#[derive(Debug, Default)]
struct Account {
    window_bytes: i64,
    balance_bytes: i64,
    is_overdrawn: bool,
    /// When all redundant bytes are forgiven.
    redundancy_end_time: MonotonicTime,
    suspension_end_time: Option<MonotonicTime>,
    suspension_duration: Duration,
    suspension_reset_time: MonotonicTime,
}

impl Budgets {
    pub(super) fn new(fault_count_max: usize) -> Self {
        Self {
            fault_count_max,
            ..Self::default()
        }
    }

    /// Charges a message of `size` bytes. A redundant one is invalid, or signs no new version.
    pub(super) fn charge_message(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        size: usize,
        is_redundant: bool,
    ) {
        if now >= self.window_end_time {
            self.window_end_time = now + WINDOW_DURATION;
            self.close_window();
        }
        let (account, size) = (
            &mut self.accounts[usize::from(replica.0)],
            size + MESSAGE_OVERHEAD_BYTES,
        );
        account.window_bytes += size as i64;
        if is_redundant {
            let end_time = account.redundancy_end_time.max(now) + REDUNDANT_BYTE_COST * size as u32;
            account.redundancy_end_time = end_time.min(now + REDUNDANCY_CAPACITY);
        }
    }

    /// Returns whether `replica` exceeds a limit while fewer than f replicas are suspended.
    /// `is_strict` tolerates no burst of redundant bytes.
    pub(super) fn should_suspend(
        &self,
        now: MonotonicTime,
        replica: ReplicaId,
        is_strict: bool,
    ) -> bool {
        let account = &self.accounts[usize::from(replica.0)];
        let get_redundancy =
            |account: &Account| account.redundancy_end_time.saturating_duration_since(now);
        let tolerance = if is_strict {
            Duration::ZERO
        } else {
            REDUNDANCY_MAX
        };
        let redundancy_max = tolerance + REFERENCE_FACTOR * self.find_reference(get_redundancy);
        (account.is_overdrawn || get_redundancy(account) > redundancy_max)
            && self.iter_suspension_end_times().count() < self.fault_count_max
    }

    /// Clears the debts of `replica`, and returns the duration of its suspension.
    pub(super) fn start_suspension(&mut self, now: MonotonicTime, replica: ReplicaId) -> Duration {
        let account = &mut self.accounts[usize::from(replica.0)];
        if now >= account.suspension_reset_time {
            account.suspension_duration = Duration::ZERO;
        }
        let suspension_duration =
            (2 * account.suspension_duration).clamp(SUSPENSION_MIN, SUSPENSION_MAX);
        *account = Account {
            suspension_end_time: Some(now + suspension_duration),
            suspension_reset_time: now + SUSPENSION_RESET_DELAY,
            suspension_duration,
            ..Account::default()
        };
        suspension_duration
    }

    /// Ends the suspensions that last until `time` at most.
    pub(super) fn end_suspensions(&mut self, time: MonotonicTime) {
        for account in &mut self.accounts {
            account
                .suspension_end_time
                .take_if(|end_time| *end_time <= time);
        }
    }

    pub(super) fn is_suspended(&self, replica: ReplicaId) -> bool {
        let account = self.accounts.get(usize::from(replica.0));
        account.is_some_and(|account| account.suspension_end_time.is_some())
    }

    pub(super) fn iter_suspension_end_times(&self) -> impl Iterator<Item = MonotonicTime> {
        self.accounts
            .iter()
            .filter_map(|account| account.suspension_end_time)
    }

    fn close_window(&mut self) {
        let reference = self.find_reference(|account| account.window_bytes);
        let allowance = i64::from(REFERENCE_FACTOR) * reference.max(WINDOW_BYTES_MIN);
        for account in &mut self.accounts {
            // A debt counts one window late, for the first replica that sends a large update.
            account.is_overdrawn = account.balance_bytes + allowance < -DEBT_BYTES_MAX;
            let window_bytes = std::mem::take(&mut account.window_bytes);
            account.balance_bytes += allowance - window_bytes;
            // A credit lasts a few windows, for the last one, or until a lagging replica catches up.
            let kept_bytes = if 2 * window_bytes < reference {
                BACKLOG_BYTES_MAX
            } else {
                0
            };
            account.balance_bytes -= (account.balance_bytes - kept_bytes).max(0) / 4;
        }
    }

    fn find_reference<T: Copy + Ord>(&self, get_usage: impl Fn(&Account) -> T) -> T {
        let mut usages = self.accounts.each_ref().map(get_usage);
        usages.sort_unstable();
        usages[REPLICA_COUNT_MAX - 1 - self.fault_count_max]
    }
}
