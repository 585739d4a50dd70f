//! The state machine of one contact.
//!
//! ```text
//!                    peer starts an exchange
//!     KeyMissing ---------------------------> Responding
//!       |    ^                                  |    |
//! timer |    | unknown_key                timer |    | tag verifies
//!       v    |                                  |    |
//!     Initiating <------------------------------+    |
//!       |    |                                       |
//!       |  Challenging <---------- timer --------- Idle
//!       |    +------------------- answer ----------> ^
//!       +---------------------- tag verifies --------+
//! ```
//!
//! The state decides only what the robot sends. A verdict depends on the key proof's deadline and
//! on the cached grant, so no transition here begins or ends trust.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::exchange::Initiator;

/// An exchange with this many unanswered transmissions no longer counts as active, so that absent
/// peers do not block present ones.
const STALLED_ATTEMPT_COUNT: u8 = 4;

pub(super) enum ContactState {
    /// The robot has no pair key, or the peer lacks it. The timer starts an exchange.
    KeyMissing,
    /// The peer has started an exchange. The timer starts the robot's own.
    Responding,
    /// The robot runs an exchange, whose last step is a challenge. The timer retransmits.
    Initiating {
        initiator: Initiator,
        attempts: Attempts,
        /// Whether an exchange request of the peer ends this exchange.
        yields_to_peer: bool,
    },
    /// A challenge is unanswered. The timer retransmits.
    Challenging { attempts: Attempts },
    /// No request is outstanding. The timer sends a challenge.
    Idle,
}

/// The transmissions of one request.
#[derive(Clone, Copy, Default)]
pub(super) struct Attempts {
    pub(super) count: u8,
    pub(super) first_sent_at: MonotonicTime,
}

impl Attempts {
    /// Returns whether ordinary loss is an unlikely cause of the silence.
    pub(super) fn is_stalled(self) -> bool {
        self.count >= STALLED_ATTEMPT_COUNT
    }

    /// Returns how long the request has been unanswered at `now`.
    pub(super) fn compute_silence(self, now: MonotonicTime) -> Duration {
        match self.count {
            0 => Duration::ZERO,
            _ => now.saturating_duration_since(self.first_sent_at),
        }
    }
}

impl ContactState {
    pub(super) fn needs_key(&self) -> bool {
        !matches!(self, Self::Challenging { .. } | Self::Idle)
    }

    pub(super) fn is_exchange_active(&self) -> bool {
        matches!(self, Self::Initiating { attempts, .. } if !attempts.is_stalled())
    }

    pub(super) fn get_initiator(&self) -> Option<&Initiator> {
        match self {
            Self::Initiating { initiator, .. } => Some(initiator),
            _ => None,
        }
    }

    pub(super) fn get_attempts(&self) -> Attempts {
        match self {
            Self::Initiating { attempts, .. } | Self::Challenging { attempts } => *attempts,
            Self::KeyMissing | Self::Responding | Self::Idle => Attempts::default(),
        }
    }

    /// The robot starts an exchange. One exchange serves both robots, so the follower's yields to
    /// the leader's. It does so only once, because anyone can forge a request.
    pub(super) fn start_exchange(&mut self, initiator: Initiator, is_leader: bool) {
        *self = Self::Initiating {
            initiator,
            attempts: Attempts::default(),
            yields_to_peer: !is_leader && matches!(self, Self::KeyMissing),
        };
    }

    /// A challenge is due. Returns whether no request was outstanding.
    pub(super) fn start_challenge(&mut self) -> bool {
        let is_idle = matches!(self, Self::Idle);
        if is_idle {
            *self = Self::Challenging {
                attempts: Attempts::default(),
            };
        }
        is_idle
    }

    /// A gap has ended, so the backoff starts again. Returns whether a request is outstanding.
    pub(super) fn restart_attempts(&mut self) -> bool {
        let (Self::Initiating { attempts, .. } | Self::Challenging { attempts }) = self else {
            return false;
        };
        *attempts = Attempts::default();
        true
    }

    /// The robot has sent a request.
    pub(super) fn handle_transmission(&mut self, now: MonotonicTime) {
        self.start_challenge();
        if let Self::Initiating { attempts, .. } | Self::Challenging { attempts } = self {
            if attempts.count == 0 {
                attempts.first_sent_at = now;
            }
            attempts.count = attempts.count.saturating_add(1);
        }
    }

    /// An exchange request has arrived. Returns whether the robot now waits for that exchange.
    pub(super) fn handle_exchange_request(&mut self) -> bool {
        let yields = matches!(
            self,
            Self::KeyMissing
                | Self::Initiating {
                    yields_to_peer: true,
                    ..
                }
        );
        if yields {
            *self = Self::Responding;
        }
        yields
    }

    /// The peer could not verify the latest challenge. Returns whether one was outstanding.
    pub(super) fn handle_unknown_key(&mut self) -> bool {
        let is_expected = matches!(self, Self::Challenging { .. });
        if is_expected {
            *self = Self::KeyMissing;
        }
        is_expected
    }

    /// The contact has a pair key to try, or none.
    pub(super) fn handle_key_change(&mut self, has_key: bool) {
        *self = if has_key {
            Self::Idle
        } else {
            Self::KeyMissing
        };
    }

    /// The peer has answered the transmission of `sent_at`.
    pub(super) fn handle_answer(&mut self, sent_at: MonotonicTime) {
        if matches!(self, Self::Challenging { attempts } if attempts.first_sent_at <= sent_at) {
            *self = Self::Idle;
        }
    }
}
