//! Distinguishes a restart of a peer from two processes with its identity key.
//!
//! After a restart, the kernel still delivers what the ended process had written, so heartbeats of
//! two sessions alternate briefly. Only an alternation that continues is evidence.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::MonotonicTime;

use super::peers::HEARTBEAT_TIMEOUT;
use crate::message::Nonce;

const SESSION_COUNT_MAX: usize = 4;

/// Resumptions within this time count as one. It is a little less than the heartbeat interval.
const RESUMPTION_INTERVAL_MIN: Duration = Duration::from_millis(200);

/// A duplicate process is reported after this many resumptions, which takes about 2.5 s.
const DUPLICATE_RESUMPTION_COUNT: u32 = 10;

/// How a heartbeat's session relates to the earlier ones of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SessionChange {
    Unchanged,
    Started,
    /// The heartbeat belongs to an earlier session.
    Resumed,
    /// Several sessions keep sending.
    Duplicated,
}

#[derive(Debug, Default)]
pub(super) struct SessionHistory {
    /// The session of the last heartbeat comes first.
    sessions: VecDeque<Nonce>,
    resumption_count: u32,
    resumed_at: MonotonicTime,
}

impl SessionHistory {
    pub(super) fn record_session(&mut self, now: MonotonicTime, session: Nonce) -> SessionChange {
        let index = self.sessions.iter().position(|known| *known == session);
        self.sessions.remove(index.unwrap_or(SESSION_COUNT_MAX - 1));
        self.sessions.push_front(session);
        match index {
            Some(0) => SessionChange::Unchanged,
            Some(_) => self.record_resumption(now),
            None => {
                self.resumption_count = 0;
                SessionChange::Started
            }
        }
    }

    fn record_resumption(&mut self, now: MonotonicTime) -> SessionChange {
        if now >= self.resumed_at + HEARTBEAT_TIMEOUT {
            self.resumption_count = 0;
        }
        if now >= self.resumed_at + RESUMPTION_INTERVAL_MIN {
            self.resumption_count = self.resumption_count.saturating_add(1);
            self.resumed_at = now;
        }
        if self.resumption_count >= DUPLICATE_RESUMPTION_COUNT {
            SessionChange::Duplicated
        } else {
            SessionChange::Resumed
        }
    }
}
