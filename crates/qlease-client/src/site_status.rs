//! Reads robots' status reports from the gateways of a site.
//!
//! The result is advisory. A gateway authenticates each report, so one robot cannot report for
//! another, but the gateway itself is untrusted and can omit or falsify reports.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::status::{
    ReportedStatus, SITE_STATUS_RESPONSE_SIZE_MAX, SiteStatusRequest, SiteStatusResponse,
};
use qlease_core::{RobotId, SiteVersion, codec};
use qlease_net::{Endpoint, Identity, Protocol, ServerKey, connect};
use serde::Serialize;

use crate::Client;

const UNCONFIRMED_KEY_MESSAGE: &str = "reports are withheld because the replicas have not confirmed the operator's key to the gateway";

/// What the gateways of one site report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SiteStatus {
    /// One entry for each requested gateway, in order.
    pub gateways: Vec<GatewayStatus>,
    /// The newest report of each robot on any gateway.
    pub robots: BTreeMap<RobotId, ReportedStatus>,
}

/// The state of one gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GatewayStatus {
    /// The gateway's address.
    pub address: HostAddress,
    /// The version that it serves, or `None` if it has no fresh certificate or did not answer.
    pub site_version: Option<SiteVersion>,
    /// Why it gave no reports.
    pub error: Option<String>,
}

/// The number of robots in each motion mode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ModeCounts {
    /// Robots that recently reported normal mode.
    pub normal: usize,
    /// Robots that recently reported conservative mode.
    pub conservative: usize,
    /// Robots whose latest report is stale.
    pub silent: usize,
}

impl ModeCounts {
    /// Counts one robot.
    pub fn add_report(&mut self, report: &ReportedStatus) {
        match report.status.conservative_reason {
            _ if report.is_stale() => self.silent += 1,
            Some(_) => self.conservative += 1,
            None => self.normal += 1,
        }
    }
}

impl SiteStatus {
    /// Counts the robots that have reported, by motion mode.
    pub fn count_modes(&self) -> ModeCounts {
        let mut counts = ModeCounts::default();
        self.robots
            .values()
            .for_each(|report| counts.add_report(report));
        counts
    }
}

impl Client {
    /// Asks all `gateways` at once for the report of `robot`, or of every robot. A gateway that fails or
    /// exceeds `timeout` appears in the result with its error.
    pub async fn fetch_site_status(
        &self,
        gateways: &[HostAddress],
        robot: Option<&RobotId>,
        timeout: Duration,
    ) -> SiteStatus {
        let request = codec::encode(&SiteStatusRequest {
            robot: robot.cloned(),
        });
        let identity = &self.transport.identity;
        let queries = gateways.iter().map(|address| {
            tokio::time::timeout(timeout, query_gateway(address, identity, &request))
        });
        let results = futures::future::join_all(queries).await;
        let mut status = SiteStatus::default();
        for (address, result) in gateways.iter().zip(results) {
            let mut gateway = GatewayStatus {
                address: address.clone(),
                site_version: None,
                error: None,
            };
            match result {
                Err(_) => gateway.error = Some(format!("no response within {timeout:?}")),
                Ok(Err(error)) => gateway.error = Some(error.to_string()),
                Ok(Ok(response)) => {
                    gateway.site_version = response.site_version;
                    gateway.error = response
                        .robots
                        .is_none()
                        .then(|| UNCONFIRMED_KEY_MESSAGE.into());
                    for (robot, report) in response.robots.unwrap_or_default() {
                        let newest = status.robots.entry(robot).or_insert(report);
                        if report.age_ms < newest.age_ms {
                            *newest = report;
                        }
                    }
                }
            }
            status.gateways.push(gateway);
        }
        status
    }
}

async fn query_gateway(
    address: &HostAddress,
    identity: &Identity,
    request: &[u8],
) -> Result<SiteStatusResponse, Box<dyn Error + Send + Sync>> {
    let endpoint = Endpoint {
        address: address.to_string(),
        protocol: Protocol::Status,
        server_key: ServerKey::Unverified,
        identity: Some(identity.clone()),
    };
    let (mut reader, mut writer) = connect(&endpoint)
        .await?
        .split(SITE_STATUS_RESPONSE_SIZE_MAX);
    writer.write_frame(request).await?;
    Ok(codec::decode(
        &reader.read_frame().await?,
        SITE_STATUS_RESPONSE_SIZE_MAX,
    )?)
}
