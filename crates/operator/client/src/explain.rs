//! Explains why a robot is slow or untrusted.

mod revocation;

use std::borrow::Cow;
use std::collections::BTreeMap;

use qlease_core::status::{ConservativeReason, ReportedStatus, SlowdownReason, SurroundingsReason};
use qlease_core::{RobotId, SiteId, WallTime};
use qlease_registry::{DecisionDigest, Labels, RobotEvent, RobotFacts, RobotStatus};
use serde::Serialize;

use crate::robot_details::DetailScope;
use crate::{
    Client, ClientError, ClusterHealth, RobotView, SiteDirectory, SiteStatus, format_time,
};

/// A robot's state, the causes that keep it from normal motion, and its history.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Explanation {
    /// The robot.
    pub robot: RobotView,
    /// The causes, most fundamental first. Empty if none is known.
    pub findings: Vec<Finding>,
    /// The robot's own latest report, if a gateway has one. It is advisory.
    pub report: Option<ReportedStatus>,
    /// The latest changes, newest first. Empty if too few replicas have that part of the audit log.
    pub history: Vec<HistoryEvent>,
    /// The last decision that only archives hold, if `history` lacks the robot's first change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archived_sequence: Option<u64>,
    /// The last site of a retired, released or blocked ID, if that part of the audit log is available.
    pub former_site: Option<String>,
    /// The last labels of a retired, released or blocked ID, if that part of the audit log is available.
    pub former_labels: Option<Labels>,
}

/// One cause with its remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// A stable `snake_case` name of the cause.
    pub code: &'static str,
    /// The cause.
    pub message: String,
    /// What the operator can do.
    pub next_step: String,
}

/// One applied change of a robot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct HistoryEvent {
    /// The robot's version after the change.
    pub version: u64,
    /// The name of the action.
    pub action: &'static str,
    /// The action's parameters.
    pub details: String,
    /// The log's time at the decision, in RFC 3339 form.
    pub created_at: String,
    /// The author's name.
    pub author: String,
    /// The author's reason.
    pub reason: String,
    /// The decision's audit log sequence.
    pub sequence: u64,
    /// The decision's digest.
    pub digest: DecisionDigest,
}

impl Client {
    /// Explains the state of `robot_id`, which need not be known.
    pub async fn explain_robot(&self, robot_id: &RobotId) -> Result<Explanation, ClientError> {
        self.explain_robot_from_reports(robot_id, None).await
    }

    /// Like [`Self::explain_robot`], but asks no gateway if it has `reports`, by site name.
    pub async fn explain_robot_from_reports(
        &self,
        robot_id: &RobotId,
        reports: Option<&BTreeMap<String, SiteStatus>>,
    ) -> Result<Explanation, ClientError> {
        let (sites, record, events, health, directory) = tokio::join!(
            self.get_full_site_directory(),
            self.get_robot(robot_id),
            self.get_robot_history(robot_id),
            self.get_cluster_health(),
            self.get_gateway_directory(),
        );
        let sites = sites?;
        let record = record?;
        let robot = sites.describe_robot(robot_id, &record);
        if record.status == RobotStatus::Unreadable {
            return Ok(explain_unreadable_robot(robot));
        }
        let revocation = self.explain_revocations(robot_id, record).await;
        let events = events.unwrap_or_default();
        let mut former = RobotFacts::default();
        if robot.site.is_none() {
            let details = self
                .read_robot_details(vec![robot_id.clone()], DetailScope::Sites)
                .await;
            former = details
                .map(|mut robots| robots.remove(0).1.facts)
                .unwrap_or_default();
        }
        let history: Vec<_> = events
            .into_iter()
            .map(|event| describe_event(&sites, event))
            .collect();
        let archived_sequence = match history
            .last()
            .map_or(robot.version + 1, |event| event.version)
        {
            1 => None,
            _ => Some(self.get_start_sequence().await?).filter(|sequence| *sequence > 0),
        };
        let directory = directory?;
        let site_status = match (&robot.site, reports) {
            (None, _) => Cow::default(),
            (Some(site), Some(reports)) => reports.get(site).map(Cow::Borrowed).unwrap_or_default(),
            (Some(site), None) => {
                let gateways = self.list_site_gateways(site, &directory);
                let status = self.fetch_site_status(&gateways, Some(robot_id), self.timeout);
                Cow::Owned(status.await)
            }
        };
        let findings = [
            revocation,
            explain_registry_state(&robot, &history),
            explain_ended_admissions(&robot, sites.get_time()),
            explain_cloned_key(&robot, &site_status),
            explain_attestation(&robot, &health),
            explain_enforcement(&robot, &site_status),
            explain_report(&robot, &site_status),
        ];
        Ok(Explanation {
            findings: findings.into_iter().flatten().collect(),
            report: site_status.robots.get(robot_id).copied(),
            robot,
            history,
            archived_sequence,
            former_site: former
                .former_sites
                .last()
                .map(|site| sites.get_site_name(site.site_id)),
            former_labels: former.former_labels,
        })
    }
}

impl Finding {
    pub(crate) fn new(
        code: &'static str,
        message: impl Into<String>,
        next_step: impl Into<String>,
    ) -> Self {
        Self {
            code,
            message: message.into(),
            next_step: next_step.into(),
        }
    }
}

/// Replicas omit everything about such a robot, so that absence is no finding.
fn explain_unreadable_robot(robot: RobotView) -> Explanation {
    Explanation {
        robot,
        findings: vec![Finding::new(
            "unreadable_site",
            "The ID belongs to a site that this key cannot read, so nothing else is shown.",
            "Ask an operator of that site, or an administrator.",
        )],
        report: None,
        history: Vec::new(),
        archived_sequence: None,
        former_site: None,
        former_labels: None,
    }
}

fn explain_registry_state(robot: &RobotView, history: &[HistoryEvent]) -> Option<Finding> {
    let robot_id = &robot.id;
    let describe_retirement = || {
        // A repeated retirement changes nothing, so the cause is the oldest one.
        history
            .iter()
            .take_while(|event| !matches!(event.action, "enrol" | "release"))
            .filter(|event| event.action == "retire")
            .last()
            .map(|event| {
                format!(
                    " by {} at {} with reason {:?}",
                    event.author, event.created_at, event.reason
                )
            })
            .unwrap_or_default()
    };
    Some(match robot.status {
        RobotStatus::Unenrolled => Finding::new(
            "not_enrolled",
            "The robot is not enrolled, so it gets no lease.",
            format!(
                "Check the ID, which is case-sensitive. If the robot has joined with a token, run `qlease robot approve {robot_id}`, and otherwise `qlease robot enrol {robot_id}`."
            ),
        ),
        RobotStatus::Retired => Finding::new(
            "retired",
            format!("The robot was retired{}.", describe_retirement()),
            "Retirement is permanent. Enrol the machine with a new ID and a new key.",
        ),
        RobotStatus::Incoming => Finding::new(
            "incoming",
            "The robot is moving here from another cell, and gets no lease yet.",
            "If this lasts, run `qlease decision resend --moves`.",
        ),
        RobotStatus::Departed => Finding::new(
            "departed",
            "The robot has moved to another cell.",
            "Explain it with a configuration of all cells, and without --cell.",
        ),
        RobotStatus::Expired => Finding::new(
            "expired",
            format!(
                "The robot's grant ended at {}, so it is slow and untrusted.",
                robot.terms.until.as_ref()?
            ),
            format!("To extend it, run `qlease robot set-end {robot_id} --until TIME`."),
        ),
        RobotStatus::Active if robot.zones.is_empty() => Finding::new(
            "no_zones",
            "The robot is admitted to no zone, so no peer trusts it.",
            format!("Run `qlease robot admit {robot_id} --to-zone ZONE`."),
        ),
        RobotStatus::Active | RobotStatus::Revoked | RobotStatus::Unreadable => return None,
    })
}

fn explain_ended_admissions(robot: &RobotView, now: WallTime) -> Option<Finding> {
    // Times of this one format sort as text.
    let (now, ends) = (format_time(now), robot.terms.zones_until.iter());
    let zones = Vec::from_iter(
        ends.filter(|(_, end)| **end <= now)
            .map(|(zone, _)| zone.as_str()),
    );
    let zones =
        (robot.status == RobotStatus::Active && !zones.is_empty()).then(|| zones.join(","))?;
    Some(Finding::new(
        "admission_ended",
        format!("The robot's admission to {zones} has ended, so it is slow and untrusted there."),
        format!(
            "To renew it, run `qlease robot admit {} --to-zone {zones} --until TIME`.",
            robot.id
        ),
    ))
}

fn explain_attestation(robot: &RobotView, health: &ClusterHealth) -> Option<Finding> {
    let site = robot.site.as_ref()?;
    let attesting_count = health.count_attesting_replicas(SiteId::from_name(site));
    let quorum_size = health.quorum_size;
    (attesting_count < quorum_size).then(|| {
        Finding::new(
            "no_quorum",
            format!(
                "{attesting_count} replicas attest site {site:?}, and a lease needs {quorum_size}."
            ),
            "Run `qlease status` and repair the replicas that are not ready.",
        )
    })
}

fn explain_cloned_key(robot: &RobotView, site_status: &SiteStatus) -> Option<Finding> {
    let first_step = if matches!(robot.status, RobotStatus::Active | RobotStatus::Expired) {
        "Revoke the robot. "
    } else {
        ""
    };
    site_status.robots.get(&robot.id)?.is_key_cloned.then(|| Finding::new(
        "cloned_key",
        "A gateway reports that the robot's key is cloned: several agents have used it at once in the last five minutes, and peers cannot tell them apart.",
        format!("{first_step}Find the copy, for example a cloned disk image. Then give each machine its own key, with `qlease robot rotate-key` or a join token."),
    ))
}

fn explain_enforcement(robot: &RobotView, site_status: &SiteStatus) -> Option<Finding> {
    let report = site_status.robots.get(&robot.id)?;
    report.is_observe_only.then(|| Finding::new(
        "not_enforcing",
        format!("The robot is not enforcing: it keeps its full speed without a lease. The report is {} s old.", report.age_ms / 1000),
        "To slow it without a lease, remove `observe_only` from its agent's configuration.",
    ))
}

fn explain_report(robot: &RobotView, site_status: &SiteStatus) -> Option<Finding> {
    if robot.status != RobotStatus::Active {
        return None;
    }
    let Some(report) = site_status.get_current_report(&robot.id) else {
        if site_status
            .gateways
            .iter()
            .all(|gateway| !gateway.has_reports)
        {
            return Some(Finding::new(
                "no_gateway",
                "No gateway of the site gives this client reports, so the robot's motion mode is unknown.",
                "Run `qlease doctor`, and check the [gateways] table of the operator configuration.",
            ));
        }
        return Some(
            match site_status
                .gateways
                .iter()
                .find(|gateway| gateway.error.is_some())
            {
                Some(gateway) => Finding::new(
                    "no_gateway",
                    format!(
                        "The robot's motion mode is unknown: it may report to gateway {}, which gives this client no reports.",
                        gateway.address
                    ),
                    "Run `qlease doctor`, and repair that gateway.",
                ),
                None if robot.terms.proxied => Finding::new(
                    "no_report",
                    "No gateway has a recent report from the vehicle's proxy, which reports only while it accepts the vehicle's position.",
                    "Check that qlease-vda5050 is ready. Its log and the vehicle's advisory limit have the cause.",
                ),
                None => Finding::new(
                    "no_report",
                    "No gateway has a recent report from the robot.",
                    "Check that the robot runs with the enrolled key and reaches a gateway of its site.",
                ),
            },
        );
    };
    let reason = report.status.conservative_reason?;
    let (code, mode) = match (reason, report.is_observe_only) {
        (SlowdownReason::Renewal(_), true) => ("no_lease", "that it has no lease"),
        (SlowdownReason::Renewal(_), false) => ("conservative", "conservative mode"),
        (SlowdownReason::Surroundings(_), true) => {
            ("would_be_limited", "that it would limit its speed")
        }
        (SlowdownReason::Surroundings(_), false) => {
            ("limited", "that it is slowed although it has a lease")
        }
    };
    let next_step = match reason {
        SlowdownReason::Renewal(reason) => get_renewal_remedy(reason).to_owned(),
        SlowdownReason::Surroundings(reason) => describe_surroundings_remedy(&robot.id, reason),
    };
    Some(Finding::new(
        code,
        format!(
            "The robot reports {mode}: {reason}. The report is {} s old.",
            report.age_ms / 1000
        ),
        next_step,
    ))
}

fn get_renewal_remedy(reason: ConservativeReason) -> &'static str {
    match reason {
        ConservativeReason::Starting | ConservativeReason::RenewalLate => {
            "If this lasts, check the robot's radio link and CPU load."
        }
        ConservativeReason::GatewayUnreachable => {
            "Check the robot's radio link and its gateway addresses, and `storage_error` in its agent's status."
        }
        ConservativeReason::NoQuorum => {
            "Check the connections from the site's gateways to the replicas."
        }
        ConservativeReason::NoGrant | ConservativeReason::UnknownSite => {
            "Check the site name in the robot's configuration, and `qlease site gateways` after a move."
        }
        ConservativeReason::KeyMismatch => {
            "Restore the robot's key, or run `qlease robot rotate-key`."
        }
        ConservativeReason::InvalidReply => {
            "Compare the robot's trust bundle with `qlease cluster export-bundle`."
        }
        ConservativeReason::GrantEnded => {
            "Extend the grant with `qlease robot set-end`, or check the robot's clock."
        }
        ConservativeReason::ExpiredOnArrival => "Check the robot's clock.",
    }
}

fn describe_surroundings_remedy(robot_id: &RobotId, reason: SurroundingsReason) -> String {
    match reason {
        SurroundingsReason::ZoneNotAdmitted => format!(
            "Move the robot to one of its zones, or run `qlease robot admit {robot_id} --to-zone ZONE`."
        ),
        SurroundingsReason::ZoneNamesUnavailable => {
            "Run `qlease doctor`. The gateways fetch the zone names from the replicas.".into()
        }
        SurroundingsReason::InvalidCheck => {
            "Read the error that the application gets from check_surroundings, and compare its zone names with `qlease zone list`.".into()
        }
        SurroundingsReason::UntrustedNeighbour => format!(
            "Run `qlease robot explain {robot_id} --contacts`, or `qlease-agent status` on the robot, to find the neighbour."
        ),
        SurroundingsReason::UnidentifiedNeighbour => {
            "Check the robot's sensors, and look for a machine without a readable ID beside it.".into()
        }
    }
}

fn describe_event(sites: &SiteDirectory, event: RobotEvent) -> HistoryEvent {
    HistoryEvent {
        version: event.version,
        action: event.action.get_name(),
        details: sites.describe_action(&event.action),
        created_at: format_time(event.created_at),
        author: event.author,
        reason: event.reason,
        sequence: event.sequence,
        digest: event.digest,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GatewayStatus, ReportedMode};

    /// Returns the mode and the finding codes of a robot that reported `NoGrant` to one gateway.
    fn interpret_report(
        status: RobotStatus,
        age_ms: u64,
        is_observe_only: bool,
        second_gateway_error: Option<&str>,
    ) -> (ReportedMode, Vec<&'static str>) {
        let mut robot =
            SiteDirectory::default().describe_robot(&"a".parse().unwrap(), &Default::default());
        robot.status = status;
        let report = ReportedStatus {
            age_ms,
            is_observe_only,
            is_key_cloned: false,
            status: qlease_core::status::RobotStatus {
                conservative_reason: Some(SlowdownReason::Renewal(ConservativeReason::NoGrant)),
                mode_duration_ms: 0,
                site_version: None,
            },
        };
        let gateways = [None, second_gateway_error].map(|error| GatewayStatus {
            address: "127.0.0.1:1".parse().unwrap(),
            site_version: None,
            has_reports: error.is_none(),
            error: error.map(String::from),
        });
        let site = SiteStatus {
            response_age_ms: 0,
            gateways: gateways.into(),
            robots: [(robot.id.clone(), report)].into(),
        };
        let findings = [
            explain_enforcement(&robot, &site),
            explain_report(&robot, &site),
        ];
        (
            site.get_mode(&robot.id, status),
            findings
                .iter()
                .flatten()
                .map(|finding| finding.code)
                .collect(),
        )
    }

    #[test]
    fn observe_only_robot_is_never_called_conservative() {
        assert_eq!(
            interpret_report(RobotStatus::Revoked, 0, true, None),
            (ReportedMode::NotEnforcing, vec!["not_enforcing"])
        );
        assert_eq!(
            interpret_report(RobotStatus::Active, 0, true, None),
            (
                ReportedMode::NotEnforcing,
                vec!["not_enforcing", "no_lease"]
            )
        );
    }

    #[test]
    fn overdue_report_counts_only_if_every_gateway_answers() {
        for (age_ms, error, mode, code) in [
            (20_000, None, ReportedMode::Conservative, "conservative"),
            (20_000, Some("refused"), ReportedMode::Unknown, "no_gateway"),
            (
                5_000,
                Some("refused"),
                ReportedMode::Conservative,
                "conservative",
            ),
            (40_000, None, ReportedMode::Silent, "no_report"),
        ] {
            assert_eq!(
                interpret_report(RobotStatus::Active, age_ms, false, error),
                (mode, vec![code])
            );
        }
    }
}
