//! The answer of `/readyz`, which means that another gateway of the site may now stop.
//!
//! Key proofs need sessions, which a restart ends, so a certificate alone is not enough.

use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::MonotonicTime;

use super::Shared;

/// A robot contacts each gateway at least every 8 s, and delays its hello by up to 2 s.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether the robots have opened sessions with this process, or have had the time to.
#[derive(Debug, Default)]
pub(super) struct SessionRecovery {
    is_complete: bool,
}

impl SessionRecovery {
    pub(super) fn check_readiness(&mut self, shared: &Shared) -> Result<(), String> {
        shared
            .check_readiness()
            .map_err(|reason| reason.to_string())?;
        if self.is_complete {
            return Ok(());
        }
        let sessions = &shared.status_table.sessions;
        let (now, catalog) = (read_monotonic_time(), shared.catalog.read());
        let session_count = sessions.count_active_sessions(now, &catalog.site);
        let grant_count = catalog.site.get_grant_count();
        let start_time = catalog.first_certificate_time.unwrap_or(now);
        if is_recovering(now, start_time, session_count, grant_count) {
            return Err(format!(
                "{session_count} of {grant_count} robots have opened a session; waiting up to \
                 {SESSION_TIMEOUT:?} for the others"
            ));
        }
        self.is_complete = true;
        Ok(())
    }
}

fn is_recovering(
    now: MonotonicTime,
    start_time: MonotonicTime,
    session_count: usize,
    grant_count: usize,
) -> bool {
    session_count < grant_count && now < start_time + SESSION_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_last_session_or_the_timeout() {
        let start_time = MonotonicTime::from_millis(1000);
        for (elapsed_ms, session_count, grant_count, expected) in [
            (0, 0, 0, false),
            (9999, 5, 6, true),
            (1, 6, 6, false),
            (10_000, 5, 6, false),
        ] {
            let now = start_time + Duration::from_millis(elapsed_ms);
            assert_eq!(
                is_recovering(now, start_time, session_count, grant_count),
                expected
            );
        }
    }
}
