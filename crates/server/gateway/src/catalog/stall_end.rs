//! Finds the time at which an offer is worth pushing after a stall.

use std::time::Duration;

use qlease_core::{MonotonicTime, WallTime};

use super::Offer;

/// The longest wait from the first new expiry for the other replicas' chain values, which a robot may need.
const SETTLING_DURATION_MAX: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub(crate) struct StallEnd {
    /// When the expiry first advanced.
    pub(crate) time: MonotonicTime,
    /// When all candidates were fresh, or when the wait for that times out.
    pub(crate) settled_at: MonotonicTime,
    /// The expiry that the offer would have had without the stall. The first values can be from before it.
    expected_expiry: WallTime,
}

impl StallEnd {
    /// Returns the end that a new expiry at `now` means, or `None` if `offer` is not stalled.
    pub(super) fn from_stalled_offer(now: MonotonicTime, offer: &Offer) -> Option<Self> {
        Some(Self {
            time: now,
            settled_at: now + SETTLING_DURATION_MAX,
            expected_expiry: offer.expiry + offer.get_stall_duration(now)?,
        })
    }

    /// Ends the wait at `now` if `offer` lacks no replica's value.
    pub(super) fn review_offer(mut self, now: MonotonicTime, offer: &Offer) -> Self {
        if now < self.settled_at && offer.has_only_fresh_candidates(self.expected_expiry) {
            self.settled_at = now;
        }
        self
    }
}
