//! The lookups and the last good result of one name.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::sync::watch;
use tokio::time::{timeout, timeout_at};

use crate::ResolveError;

/// The age at which a connection attempt refreshes a result, or repeats an unfinished lookup.
const CONNECT_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// How long after the start of a refresh a connection attempt uses the previous result instead.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

/// The interval after a failed lookup. It doubles with each further one, up to the refresh interval.
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(100);

/// Concurrent lookups of one name. A lookup cannot be cancelled, and one lost query stalls it for
/// 5 s, so a later one may overtake it.
const LOOKUP_COUNT_MAX: usize = 4;

type LookupResult = io::Result<Vec<SocketAddr>>;

pub(crate) struct Host {
    name: String,
    lookup: Box<dyn Fn() -> LookupResult + Send + Sync>,
    state: watch::Sender<State>,
}

struct State {
    /// An error only until the first successful lookup.
    result: Result<Vec<SocketAddr>, ResolveError>,
    /// When the latest successful lookup started.
    result_start: Option<Instant>,
    latest_start: Option<Instant>,
    running_count: usize,
    /// Present while lookups fail.
    retry_interval: Option<Duration>,
}

impl Host {
    pub(crate) fn new(
        name: &str,
        lookup: impl Fn() -> LookupResult + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            name: name.to_owned(),
            lookup: Box::new(lookup),
            state: watch::Sender::new(State {
                result: Err(ResolveError::Pending),
                result_start: None,
                latest_start: None,
                running_count: 0,
                retry_interval: None,
            }),
        })
    }

    pub(crate) fn poll_addresses(
        self: &Arc<Self>,
        refresh_interval: Duration,
    ) -> Result<Vec<SocketAddr>, ResolveError> {
        self.start_lookup_if_due(refresh_interval);
        self.state.borrow().result.clone()
    }

    pub(crate) async fn wait_for_addresses(
        self: &Arc<Self>,
        lookup_timeout: Duration,
    ) -> Result<Vec<SocketAddr>, ResolveError> {
        let mut states = self.state.subscribe();
        let wait_for_result = async {
            loop {
                let deadline = self.start_lookup_if_due(CONNECT_REFRESH_INTERVAL) + REFRESH_TIMEOUT;
                let is_idle = |state: &State| state.running_count == 0;
                timeout_at(deadline.into(), states.wait_for(is_idle))
                    .await
                    .ok();
                let result = states.borrow_and_update().result.clone();
                if result != Err(ResolveError::Pending) {
                    return result;
                }
                timeout(CONNECT_REFRESH_INTERVAL, states.changed())
                    .await
                    .ok();
            }
        };
        timeout(lookup_timeout, wait_for_result)
            .await
            .unwrap_or(Err(ResolveError::Timeout(lookup_timeout)))
    }

    /// Returns when the latest lookup started.
    fn start_lookup_if_due(self: &Arc<Self>, refresh_interval: Duration) -> Instant {
        let now = Instant::now();
        if self
            .state
            .send_if_modified(|state| state.admit_lookup(now, refresh_interval))
        {
            let host = Arc::clone(self);
            let run_lookup = move || host.finish_lookup(now, (host.lookup)());
            if let Err(error) = thread::Builder::new()
                .name("resolver".into())
                .spawn(run_lookup)
            {
                self.finish_lookup(now, Err(error));
            }
        }
        self.state.borrow().latest_start.unwrap_or(now)
    }

    fn finish_lookup(&self, start: Instant, result: LookupResult) {
        self.state.send_modify(|state| {
            state.running_count -= 1;
            match result {
                _ if Some(start) < state.result_start => {}
                Ok(addresses) if addresses.is_empty() => {
                    state.record_failure(&self.name, "host name has no address".to_owned());
                }
                Ok(addresses) => {
                    if state.retry_interval.take().is_some() {
                        tracing::info!(host = self.name, ?addresses, "host name resolves");
                    }
                    (state.result, state.result_start) = (Ok(addresses), Some(start));
                }
                Err(error) => state.record_failure(&self.name, error.to_string()),
            }
        });
    }
}

impl State {
    /// Records the start of a lookup if one is due, and returns whether it is.
    fn admit_lookup(&mut self, now: Instant, refresh_interval: Duration) -> bool {
        let interval = self
            .retry_interval
            .filter(|_| self.running_count == 0)
            .map_or(refresh_interval, |interval| interval.min(refresh_interval));
        let is_due = self.running_count < LOOKUP_COUNT_MAX
            && self
                .latest_start
                .is_none_or(|start| now - start >= interval);
        if is_due {
            self.latest_start = Some(now);
            self.running_count += 1;
        }
        is_due
    }

    fn record_failure(&mut self, host: &str, error: String) {
        if self.retry_interval.is_none() {
            let retained_addresses = self.result.as_deref().unwrap_or_default();
            tracing::warn!(host, error, ?retained_addresses, "cannot resolve host name");
        }
        let doubled_interval = self
            .retry_interval
            .map(|interval| interval.saturating_mul(2));
        self.retry_interval = doubled_interval.or(Some(RETRY_INTERVAL_MIN));
        if self.result.is_err() {
            self.result = Err(ResolveError::Failed(error));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Receiver, Sender};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    /// A name whose lookups block until the test answers them.
    struct Fixture {
        host: Arc<Host>,
        lookups: Receiver<Sender<LookupResult>>,
    }

    impl Fixture {
        fn new() -> Self {
            let (sender, lookups) = mpsc::channel();
            let host = Host::new("host.test:1", move || {
                let (reply, result) = mpsc::channel();
                sender.send(reply).map_err(io::Error::other)?;
                result.recv().map_err(io::Error::other)?
            });
            Self { host, lookups }
        }

        fn start_lookup(&self) -> Sender<LookupResult> {
            self.host.start_lookup_if_due(Duration::ZERO);
            self.lookups.recv_timeout(TEST_TIMEOUT).unwrap()
        }

        async fn answer_lookup(&self, reply: Sender<LookupResult>, result: LookupResult) {
            let mut states = self.host.state.subscribe();
            reply.send(result).unwrap();
            states.changed().await.unwrap();
        }

        fn get_result(&self) -> Result<Vec<SocketAddr>, ResolveError> {
            self.host.state.borrow().result.clone()
        }
    }

    fn create_addresses(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 2], port).into(), ([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn last_good_result_survives_failed_empty_and_stalled_lookups() {
        let fixture = Fixture::new();
        let expected = create_addresses(1);
        for result in [
            Ok(expected.clone()),
            Err(io::Error::other("outage")),
            Ok(vec![]),
        ] {
            fixture.answer_lookup(fixture.start_lookup(), result).await;
            assert_eq!(fixture.get_result(), Ok(expected.clone()));
        }
        let _stalled = fixture.start_lookup();
        assert_eq!(
            fixture.host.wait_for_addresses(TEST_TIMEOUT).await,
            Ok(expected)
        );
    }

    #[tokio::test]
    async fn stalled_lookup_times_out_and_does_not_replace_a_newer_result() {
        let fixture = Fixture::new();
        let (stalled, lookup_timeout) = (fixture.start_lookup(), Duration::from_millis(10));
        assert_eq!(
            fixture.host.wait_for_addresses(lookup_timeout).await,
            Err(ResolveError::Timeout(lookup_timeout))
        );
        fixture
            .answer_lookup(fixture.start_lookup(), Ok(create_addresses(2)))
            .await;
        fixture
            .answer_lookup(stalled, Ok(create_addresses(1)))
            .await;
        assert_eq!(fixture.get_result(), Ok(create_addresses(2)));
    }

    #[test]
    fn concurrent_lookups_are_limited() {
        let fixture = Fixture::new();
        for _ in 0..100 {
            assert_eq!(
                fixture.host.poll_addresses(Duration::ZERO),
                Err(ResolveError::Pending)
            );
        }
        assert_eq!(fixture.host.state.borrow().running_count, LOOKUP_COUNT_MAX);
    }

    #[test]
    fn retries_back_off_to_the_refresh_interval() {
        let (host, start) = (Fixture::new().host, Instant::now());
        let start_times_ms = Vec::from_iter((0..3000).filter(|&time_ms| {
            let now = start + Duration::from_millis(time_ms);
            let is_due = host
                .state
                .send_if_modified(|state| state.admit_lookup(now, Duration::from_secs(1)));
            if is_due {
                host.finish_lookup(now, Ok(vec![]));
            }
            is_due
        }));
        assert_eq!(start_times_ms, [0, 100, 300, 700, 1500, 2500]);
    }
}
