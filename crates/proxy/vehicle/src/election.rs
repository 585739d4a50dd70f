//! Selects the one proxy of a site that runs the vehicles' cores.
//!
//! Each proxy publishes heartbeats on one topic, and receives all of them, its own too, in the broker's
//! order. It is active until [`CLAIM_DURATION`] after it *sent* a claim that has come back, and not
//! before [`CLAIM_DURATION`] after it *received* another's. Of two claims, one is second in the broker's
//! order. Its sender has received the first before its own, and so waits until the first has expired.
//! That holds under any delay or pause, and needs no common clock. Withholding a claim is always safe, so a
//! proxy that reaches no gateway does that while another proxy reaches one.

use std::time::Duration;

use qlease_core::MonotonicTime;
use serde::{Deserialize, Serialize};

/// The interval between two heartbeats of one proxy.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A broker that delays a heartbeat for longer than the rest of this makes every position too late as well.
const CLAIM_DURATION: Duration = Duration::from_millis(550);
/// Covers the difference of two clocks' rates.
const CLAIM_MARGIN: Duration = Duration::from_millis(20);

/// One message of a proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Random for each connection to the broker.
    pub instance_id: u64,
    /// On the sender's clock.
    pub sent_at: MonotonicTime,
    /// Whether the sender is active or about to be.
    pub is_claim: bool,
    /// Whether a gateway answers the sender.
    pub has_gateway: bool,
}

/// The state of one proxy during one connection to the broker.
#[derive(Debug)]
pub struct Election {
    instance_id: u64,
    /// When the newest heartbeat that has come back was sent.
    echoed_at: Option<MonotonicTime>,
    claim_expiry: MonotonicTime,
    /// The expiry of the newest foreign claim. `None` until a heartbeat has come back.
    rival_expiry: Option<MonotonicTime>,
    /// The same for the proxies to which this one yields when both claim.
    senior_expiry: MonotonicTime,
    /// The expiry of the newest foreign heartbeat with `has_gateway`.
    connected_rival_expiry: MonotonicTime,
    is_claiming: bool,
}

impl Election {
    /// Creates the state for a new connection, with a random `instance_id`.
    pub fn new(instance_id: u64) -> Self {
        Self {
            instance_id,
            echoed_at: None,
            claim_expiry: MonotonicTime::ZERO,
            rival_expiry: None,
            senior_expiry: MonotonicTime::ZERO,
            connected_rival_expiry: MonotonicTime::ZERO,
            is_claiming: false,
        }
    }

    /// Creates the heartbeat to publish at `now`.
    pub fn create_heartbeat(&mut self, now: MonotonicTime, has_gateway: bool) -> Heartbeat {
        let is_unopposed = self.rival_expiry.is_some_and(|expiry| expiry <= now);
        let has_precedence = self.is_claiming && self.senior_expiry <= now;
        let is_eligible = has_gateway || self.connected_rival_expiry <= now;
        // A proxy that resumes after a pause must first read what it has missed.
        self.is_claiming = is_eligible && self.has_echo(now) && (is_unopposed || has_precedence);
        Heartbeat {
            instance_id: self.instance_id,
            sent_at: now,
            is_claim: self.is_claiming,
            has_gateway,
        }
    }

    /// Handles a heartbeat that is not retained. Returns whether it is another proxy's claim.
    pub fn handle_heartbeat(&mut self, now: MonotonicTime, heartbeat: Heartbeat) -> bool {
        let expiry = now + CLAIM_DURATION + CLAIM_MARGIN;
        if heartbeat.instance_id != self.instance_id && heartbeat.has_gateway {
            self.connected_rival_expiry = expiry;
        }
        if heartbeat.instance_id == self.instance_id && heartbeat.sent_at <= now {
            self.echoed_at = Some(heartbeat.sent_at);
            // Any claim may have preceded the subscription.
            self.rival_expiry.get_or_insert(expiry);
            if heartbeat.is_claim {
                self.claim_expiry = heartbeat.sent_at + CLAIM_DURATION;
            }
        } else if heartbeat.is_claim {
            self.rival_expiry = Some(expiry);
            if heartbeat.instance_id < self.instance_id {
                self.senior_expiry = expiry;
            }
            return true;
        }
        false
    }

    /// Returns until when this proxy is active, if it is at `now`.
    pub fn get_active_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        (self.rival_expiry? <= now && now < self.claim_expiry).then_some(self.claim_expiry)
    }

    /// Returns whether a recent heartbeat of this proxy has come back.
    pub fn has_echo(&self, now: MonotonicTime) -> bool {
        (self.echoed_at).is_some_and(|time| now < time + CLAIM_DURATION)
    }
}
