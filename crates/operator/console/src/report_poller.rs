//! Fetches a site's reports, and lets a slow response outlast the poll that requested it.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use qlease_client::{GatewayStatus, SiteStatus};
use qlease_config::HostAddress;
use qlease_core::status::{REPORT_AGE_MAX, merge_reports};
use qlease_net::{CallTimeout, join_by_ip_version};
use qlease_resolver::{ResolveError, resolve_host};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use crate::monitor::POLL_INTERVAL;

/// The timeout of one fetch. A response that takes longer than `total` has only stale reports.
pub(crate) const FETCH_TIMEOUT: CallTimeout = CallTimeout {
    idle: Duration::from_secs(10),
    total: REPORT_AGE_MAX,
};
/// A response stays in use until the next fetch has taken this many times as long as its own.
const FETCH_DURATION_RATIO_MAX: u32 = 4;

/// The fetches from the gateways of one site.
#[derive(Default)]
pub(crate) struct ReportPoller(Vec<NamePoller>);

/// Each IP address of a name has its own fetch, so that an unresponsive one delays no other.
struct NamePoller {
    address: HostAddress,
    gateways: Vec<GatewayPoller>,
}

struct GatewayPoller {
    address: SocketAddr,
    /// The running fetch and its start time.
    pending: Option<(Instant, JoinHandle<FetchResult>)>,
    last_result: Option<FetchResult>,
}

struct FetchResult {
    start_time: Instant,
    duration: Duration,
    status: SiteStatus,
}

impl ReportPoller {
    /// Returns the status of `addresses` within [`POLL_INTERVAL`]. `fetch_status` asks one of them.
    pub(crate) async fn poll_gateways<F: Future<Output = SiteStatus> + Send + 'static>(
        &mut self,
        addresses: Vec<HostAddress>,
        fetch_status: impl Fn(HostAddress) -> F,
    ) -> SiteStatus {
        let mut previous = std::mem::take(&mut self.0);
        for address in addresses {
            let existing = previous
                .extract_if(.., |poller| poller.address == address)
                .next();
            self.0.push(existing.unwrap_or(NamePoller {
                address,
                gateways: Vec::new(),
            }));
        }
        let mut polls = Vec::new();
        for poller in &mut self.0 {
            polls.push(poller.poll_name(&fetch_status));
        }
        let mut site = SiteStatus::default();
        for status in join_all(polls).await {
            site.gateways.extend(status.gateways);
            site.response_age_ms = site.response_age_ms.max(status.response_age_ms);
            merge_reports(&mut site.robots, Vec::from_iter(status.robots));
        }
        site
    }
}

impl NamePoller {
    /// Returns the reports of all IP addresses of the name, with one entry in `gateways`.
    async fn poll_name<F: Future<Output = SiteStatus> + Send + 'static>(
        &mut self,
        fetch_status: &impl Fn(HostAddress) -> F,
    ) -> SiteStatus {
        let poll_time = Instant::now();
        let lookup = timeout_at(
            poll_time + POLL_INTERVAL,
            resolve_host(self.address.as_str()),
        );
        let addresses = match lookup
            .await
            .unwrap_or(Err(ResolveError::Timeout(POLL_INTERVAL)))
        {
            Ok(addresses) => addresses,
            Err(error) => {
                return create_error_status(
                    self.address.clone(),
                    format!("{}: {error}", self.address),
                );
            }
        };
        let mut previous = std::mem::take(&mut self.gateways);
        for address in addresses {
            let existing = previous
                .extract_if(.., |poller| poller.address == address)
                .next();
            self.gateways.push(existing.unwrap_or(GatewayPoller {
                address,
                pending: None,
                last_result: None,
            }));
        }
        let mut polls = Vec::new();
        for poller in &mut self.gateways {
            let fetch = fetch_status(poller.address.into());
            polls.push((poller.address, poller.poll_gateway(poll_time, fetch)));
        }
        let (mut site, mut hosts) = (SiteStatus::default(), Vec::new());
        for status in join_by_ip_version(polls, SiteStatus::is_complete).await {
            hosts.extend(status.gateways);
            site.response_age_ms = site.response_age_ms.max(status.response_age_ms);
            merge_reports(&mut site.robots, Vec::from_iter(status.robots));
        }
        site.gateways.push(GatewayStatus {
            address: self.address.clone(),
            site_version: hosts.iter().filter_map(|host| host.site_version).max(),
            has_reports: hosts.iter().any(|host| host.has_reports),
            error: hosts.into_iter().rev().find_map(|host| host.error),
        });
        site
    }
}

fn create_error_status(address: HostAddress, error: String) -> SiteStatus {
    SiteStatus {
        gateways: vec![GatewayStatus {
            address,
            site_version: None,
            has_reports: false,
            error: Some(error),
        }],
        ..SiteStatus::default()
    }
}

impl GatewayPoller {
    /// Starts `fetch`, unless the previous one is still running.
    async fn poll_gateway(
        &mut self,
        poll_time: Instant,
        fetch: impl Future<Output = SiteStatus> + Send + 'static,
    ) -> SiteStatus {
        if let Some((_, task)) = self.pending.take_if(|(_, task)| task.is_finished()) {
            self.last_result = task.await.ok();
        }
        let (start_time, task) = self.pending.get_or_insert_with(|| {
            let task = tokio::spawn(async move {
                let status = fetch.await;
                FetchResult {
                    start_time: poll_time,
                    duration: poll_time.elapsed(),
                    status,
                }
            });
            (poll_time, task)
        });
        if let Ok(result) = timeout_at(poll_time + POLL_INTERVAL, task).await {
            (self.pending, self.last_result) = (None, result.ok());
        } else {
            self.last_result.take_if(|result| {
                start_time.elapsed() > FETCH_DURATION_RATIO_MAX * result.duration
            });
        }
        let Some(result) = &self.last_result else {
            let error = format!("no response within {POLL_INTERVAL:?}");
            return create_error_status(self.address.into(), error);
        };
        let age_ms = (poll_time - result.start_time).as_millis() as u64;
        let mut status = result.status.clone();
        status.response_age_ms = age_ms;
        for report in status.robots.values_mut() {
            report.age_ms = report.age_ms.saturating_add(age_ms);
        }
        status
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::RobotId;
    use qlease_core::status::{ReportedMode, ReportedStatus, RobotStatus};

    use super::*;

    async fn respond_after_delay(address: HostAddress, delay_ms: u64) -> SiteStatus {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        SiteStatus {
            gateways: vec![GatewayStatus {
                address,
                site_version: None,
                has_reports: true,
                error: None,
            }],
            ..SiteStatus::default()
        }
    }

    /// Polls a gateway that responds after `delay_ms`, and returns whether it counts as answering.
    async fn poll_with_delay(poller: &mut ReportPoller, delay_ms: u64) -> bool {
        let fetch_status = |address| respond_after_delay(address, delay_ms);
        let (addresses, start_time) = (vec!["127.0.0.1:1".parse().unwrap()], Instant::now());
        let status = poller.poll_gateways(addresses, fetch_status).await;
        assert!(start_time.elapsed() <= POLL_INTERVAL);
        status.gateways[0].error.is_none()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_gateway_counts_as_answering_from_its_first_response() {
        let mut poller = ReportPoller::default();
        for index in 0..20 {
            assert_eq!(poll_with_delay(&mut poller, 5000).await, index >= 2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_time_makes_no_robot_silent() {
        let robot_id: RobotId = "a".parse().unwrap();
        for (age_ms, expected_mode) in
            [(9000, ReportedMode::Normal), (36_000, ReportedMode::Silent)]
        {
            let report = ReportedStatus {
                age_ms,
                status: RobotStatus {
                    conservative_reason: None,
                    mode_duration_ms: 0,
                    site_version: None,
                },
                is_observe_only: false,
                is_key_cloned: false,
            };
            let fetch_status = |address| {
                let robots = [(robot_id.clone(), report)].into();
                async {
                    SiteStatus {
                        robots,
                        ..respond_after_delay(address, 19_000).await
                    }
                }
            };
            let mut poller = ReportPoller::default();
            for index in 0..40 {
                let addresses = vec!["127.0.0.1:1".parse().unwrap()];
                let status = poller.poll_gateways(addresses, fetch_status).await;
                let mode = status.get_mode(&robot_id, qlease_registry::RobotStatus::Active);
                if index < 9 {
                    assert_eq!(mode, ReportedMode::Unknown);
                } else {
                    assert_eq!(mode, expected_mode, "poll {index}");
                    assert!(status.robots[&robot_id].age_ms >= age_ms + 18_000);
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fast_gateway_that_stops_is_reported_in_the_next_poll() {
        let mut poller = ReportPoller::default();
        assert!(poll_with_delay(&mut poller, 50).await);
        assert!(!poll_with_delay(&mut poller, 60_000).await);
    }
}
