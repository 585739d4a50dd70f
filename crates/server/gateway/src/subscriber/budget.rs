//! Limits each replica's share of the site's uplink (`journal/feed-budgets.md`).
//!
//! Correct replicas send nearly the same bytes, however busy the site is. Both limits are therefore
//! relative to the replica of rank f + 1, whose usage faulty replicas cannot raise above a correct
//! one's. Whether a replica's attestations are used, or arrive first, does not matter.

use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{MonotonicTime, ReplicaId};

use super::charge::Charge;
use super::select_largest;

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

/// Redundant bytes are forgiven at four signatures a second. The other limit covers slower rates.
const REDUNDANT_BYTE_COST: Duration = Duration::from_micros(100);

/// Tolerates two redundant signatures at once. A correct replica sends one for each new chain.
const REDUNDANCY_MAX: Duration = Duration::from_millis(625);

/// The most redundancy that is remembered.
const REDUNDANCY_CAPACITY: Duration = Duration::from_millis(2500);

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

    /// Charges a message of `size` bytes, and returns whether `replica` is within its limits.
    pub(super) fn try_charge_message(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        size: usize,
        charge: Charge,
    ) -> bool {
        if charge == Charge::Exempt {
            return true;
        }
        if now >= self.window_end_time {
            self.window_end_time = now + WINDOW_DURATION;
            self.close_window();
        }
        let account = &mut self.accounts[usize::from(replica.0)];
        let size = size + MESSAGE_OVERHEAD_BYTES;
        account.window_bytes += size as i64;
        if charge == Charge::Normal || account.is_overdrawn {
            return !account.is_overdrawn;
        }
        let get_redundancy =
            |account: &Account| account.redundancy_end_time.saturating_duration_since(now);
        let redundancy =
            (get_redundancy(account) + REDUNDANT_BYTE_COST * size as u32).min(REDUNDANCY_CAPACITY);
        account.redundancy_end_time = now + redundancy;
        let tolerance = REDUNDANCY_MAX * u32::from(charge != Charge::Unchained);
        redundancy <= tolerance + REFERENCE_FACTOR * self.find_reference(get_redundancy)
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
            suspension_reset_time: now + SUSPENSION_RESET_DELAY,
            suspension_duration,
            ..Account::default()
        };
        suspension_duration
    }

    /// A replacement inherits no debt.
    pub(super) fn reset_account(&mut self, replica: ReplicaId) {
        self.accounts[usize::from(replica.0)] = Account::default();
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
        select_largest(
            self.accounts.each_ref().map(get_usage),
            self.fault_count_max + 1,
        )
    }
}
