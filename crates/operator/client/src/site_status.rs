//! Reads robots' status reports from the gateways of a site.
//!
//! The result is advisory. A gateway authenticates each report, so one robot cannot report for
//! another, but the gateway itself is untrusted and can omit or falsify reports.

use std::collections::BTreeMap;
use std::iter::Sum;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::HostAddress;
use qlease_core::directory::GatewayDirectory;
use qlease_core::status::{
    ReportedMode, ReportedStatus, SITE_STATUS_RESPONSE_SIZE_MAX, SiteStatusRequest,
    SiteStatusResponse, merge_reports,
};
use qlease_core::{RobotId, SiteVersion, codec};
use qlease_net::{CallTimeout, Endpoint, Protocol, ServerKey, call_all_addresses};
use qlease_registry::RobotStatus;
use serde::Serialize;

use crate::Client;

pub(crate) const UNCONFIRMED_KEY_MESSAGE: &str = "reports are withheld because the replicas have not confirmed the operator's key to the gateway";

/// What the gateways of one site report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SiteStatus {
    /// One entry for each requested gateway, in order.
    pub gateways: Vec<GatewayStatus>,
    /// The newest report of each robot on any gateway.
    pub robots: BTreeMap<RobotId, ReportedStatus>,
    /// The age of the oldest response, which the ages in `robots` include. No later report can be known,
    /// so a robot is not silent for lack of one.
    #[serde(skip)]
    pub response_age_ms: u64,
}

/// The state of one gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GatewayStatus {
    /// The gateway's address.
    pub address: HostAddress,
    /// The version that it serves, or `None` if it has no fresh certificate or did not answer.
    pub site_version: Option<SiteVersion>,
    /// Whether any host behind `address` answered with its list of reports.
    pub has_reports: bool,
    /// Why a host behind `address` gave no reports.
    pub error: Option<String>,
}

/// The number of robots in each [`ReportedMode`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "`ReportedMode` describes each field")]
pub struct ModeCounts {
    pub normal: usize,
    pub conservative: usize,
    pub not_enforcing: usize,
    pub silent: usize,
    pub unknown: usize,
}

impl ModeCounts {
    /// Counts one robot.
    pub fn add_robot(&mut self, mode: ReportedMode) {
        match mode {
            ReportedMode::Normal => self.normal += 1,
            ReportedMode::Conservative => self.conservative += 1,
            ReportedMode::NotEnforcing => self.not_enforcing += 1,
            ReportedMode::Silent => self.silent += 1,
            ReportedMode::Unknown => self.unknown += 1,
        }
    }
}

impl FromIterator<ReportedMode> for ModeCounts {
    fn from_iter<I: IntoIterator<Item = ReportedMode>>(modes: I) -> Self {
        let mut counts = Self::default();
        modes.into_iter().for_each(|mode| counts.add_robot(mode));
        counts
    }
}

impl Sum for ModeCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |left, right| Self {
            normal: left.normal + right.normal,
            conservative: left.conservative + right.conservative,
            not_enforcing: left.not_enforcing + right.not_enforcing,
            silent: left.silent + right.silent,
            unknown: left.unknown + right.unknown,
        })
    }
}

impl SiteStatus {
    /// Returns the mode of `robot`, whose status in the registry is `status`.
    pub fn get_mode(&self, robot: &RobotId, status: RobotStatus) -> ReportedMode {
        let has_grant = matches!(status, RobotStatus::Active | RobotStatus::Expired);
        let report = self
            .robots
            .get(robot)
            .map(|report| self.subtract_response_age(report));
        ReportedMode::from_report(report.as_ref(), has_grant, self.is_complete())
    }

    /// Returns the report of `robot`, unless it is stale or its successor is overdue and may be on a
    /// gateway that does not answer.
    pub(crate) fn get_current_report(&self, robot: &RobotId) -> Option<&ReportedStatus> {
        self.robots.get(robot).filter(|report| {
            self.subtract_response_age(report)
                .is_current(self.is_complete())
        })
    }

    fn subtract_response_age(&self, report: &ReportedStatus) -> ReportedStatus {
        ReportedStatus {
            age_ms: report.age_ms.saturating_sub(self.response_age_ms),
            ..*report
        }
    }

    /// Returns whether the site has gateways and all of them gave their reports.
    pub fn is_complete(&self) -> bool {
        !self.gateways.is_empty() && self.gateways.iter().all(|gateway| gateway.error.is_none())
    }
}

impl Client {
    /// Asks all `gateways` at once for the report of `robot`, or of every robot. A gateway that fails or
    /// exceeds `timeout` appears in the result with its error.
    pub async fn fetch_site_status(
        &self,
        gateways: &[HostAddress],
        robot: Option<&RobotId>,
        timeout: impl Into<CallTimeout>,
    ) -> SiteStatus {
        let request = SiteStatusRequest {
            robot: robot.cloned(),
        };
        let results = self
            .call_gateways::<SiteStatusResponse>(gateways, &request, timeout)
            .await;
        let mut status = SiteStatus::default();
        for (address, results) in gateways.iter().zip(results) {
            let (mut versions, mut has_reports, mut error) = (Vec::new(), false, None);
            for result in results {
                let robots = result.and_then(|response| {
                    versions.push(response.site_version);
                    response.robots.ok_or(UNCONFIRMED_KEY_MESSAGE.into())
                });
                has_reports |= robots.is_ok();
                match robots {
                    Ok(robots) => merge_reports(&mut status.robots, robots),
                    Err(message) => error = Some(message),
                }
            }
            status.gateways.push(GatewayStatus {
                address: address.clone(),
                site_version: versions.into_iter().max().flatten(),
                has_reports,
                error,
            });
        }
        status
    }

    /// Returns the sites whose gateways are asked: those of the configuration, or all if it lists none.
    pub fn list_gateway_sites<'a>(
        &'a self,
        directory: &'a GatewayDirectory,
    ) -> std::collections::BTreeSet<&'a String> {
        match self.gateways.is_empty() {
            true => directory.sites.keys().collect(),
            false => self.gateways.keys().collect(),
        }
    }

    /// Returns the configured gateways of `site`, and the published ones that they lack.
    ///
    /// If no address is in both lists, the operator reaches the same gateways at other addresses,
    /// unless more are published than configured.
    pub fn list_site_gateways(&self, site: &str, directory: &GatewayDirectory) -> Vec<HostAddress> {
        let mut gateways = self.gateways.get(site).cloned().unwrap_or_default();
        let published = HostAddress::list_published(directory, site);
        let (listed, unlisted): (Vec<_>, Vec<_>) = published
            .into_iter()
            .partition(|address| gateways.contains(address));
        if !listed.is_empty() || unlisted.len() > gateways.len() {
            gateways.extend(unlisted);
        }
        gateways
    }

    /// Sends `request` to all `gateways` at once. For each, it returns the response or the error of
    /// every host behind its name.
    pub(crate) async fn call_gateways<T: BorshDeserialize>(
        &self,
        gateways: &[HostAddress],
        request: &impl BorshSerialize,
        timeout: impl Into<CallTimeout>,
    ) -> Vec<Vec<Result<T, String>>> {
        let (request, timeout) = (&codec::encode(request), timeout.into());
        let calls = gateways.iter().map(|address| async move {
            let endpoint = Endpoint {
                address: address.to_string(),
                protocol: Protocol::Status,
                server_key: ServerKey::Unverified,
                identity: Some(self.transport.identity.clone()),
            };
            let results =
                call_all_addresses(&endpoint, request, SITE_STATUS_RESPONSE_SIZE_MAX, timeout)
                    .await;
            Vec::from_iter(results.into_iter().map(|result| {
                let frame = result?;
                codec::decode(&frame, frame.len()).map_err(|error| error.to_string())
            }))
        });
        futures::future::join_all(calls).await
    }
}
