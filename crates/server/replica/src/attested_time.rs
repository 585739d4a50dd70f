//! Keeps a backward step of the replicas' clocks from reviving earlier leases (R7).
//!
//! A robot accepts a lease only by quorum time of the lease's epoch. After a backward step, new quorum
//! time would put every lease from before the step in the future, where a lying gateway could replay it
//! to a robot that has restarted. So a replica that finds its clock below the highest time at which it
//! has attested signs no time until that attestation has expired, or the epoch has changed.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{Epoch, WallTime};

/// The ledger stores the highest time whenever it has advanced by this much.
pub(crate) const STORE_INTERVAL: Duration = Duration::from_secs(1);
/// A stored time is at most this far behind, with the background sync.
const STORED_LAG_MAX: Duration = STORE_INTERVAL.saturating_mul(2);
/// A correct clock can step this far within its error bound.
const STEP_TOLERANCE: Duration = REPLICA_CLOCK_ERROR.saturating_mul(2);

/// A reading of the wall clock with which the replica could attest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct AttestedTime {
    pub(crate) epoch: Epoch,
    pub(crate) time: WallTime,
}

/// The attester records its readings here, and the ledger stores the highest through a clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct AttestedTimeTracker(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    highest: Option<AttestedTime>,
    /// How far `highest` may be behind.
    lag: Duration,
    /// The replica signs no time below this one.
    signing_start: Option<AttestedTime>,
}

impl AttestedTimeTracker {
    /// Continues from the time that an earlier process has `stored`.
    pub(crate) fn load_time(&self, stored: Option<AttestedTime>) {
        let mut state = self.lock_state();
        (state.highest, state.lag) = (stored, STORED_LAG_MAX);
    }

    pub(crate) fn get_highest(&self) -> Option<AttestedTime> {
        self.lock_state().highest
    }

    /// Records a reading with which the replica can attest. Returns how long it must sign no time.
    pub(crate) fn record_reading(&self, now: AttestedTime, lease_duration: Duration) -> Duration {
        let mut state = self.lock_state();
        match state.highest {
            Some(highest)
                if highest.epoch == now.epoch && now.time + STEP_TOLERANCE < highest.time =>
            {
                let time = highest.time + state.lag + STEP_TOLERANCE + lease_duration;
                let start = Some(AttestedTime { time, ..highest });
                if state.signing_start < start {
                    state.signing_start = start;
                    tracing::warn!(
                        wait = ?time.saturating_duration_since(now.time),
                        "wall clock stepped back, so robots get no quorum time until the earlier leases have expired; `qlease cluster rotate-keys` ends the wait"
                    );
                }
            }
            highest if highest < Some(now) => {
                (state.highest, state.lag) = (Some(now), Duration::ZERO)
            }
            _ => {}
        }
        let start = state.signing_start.filter(|start| start.epoch == now.epoch);
        start.map_or(Duration::ZERO, |start| {
            start.time.saturating_duration_since(now.time)
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
