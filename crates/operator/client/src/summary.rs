//! Describes decisions in words: who decided what, when and why.

use qlease_core::{Epoch, Height, SiteId};
use qlease_registry::{
    Command, ConfigurationChange, DecisionDigest, GatewayKeyChange, LimitScope, LogEntry, Operator,
    OperatorLimits, RobotAction, Role, SiteSettingsChange, split_reason,
};
use serde::Serialize;

use crate::{EntryResult, SiteDirectory, format_time};

/// One entry of the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionSummary {
    /// The cell of the log, if the configuration names cells.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<qlease_config::CellName>,
    /// The decision's index in the audit log, from 1.
    pub sequence: u64,
    /// The decision's digest.
    pub digest: DecisionDigest,
    /// The epoch after the decision.
    pub epoch: Epoch,
    /// The block that holds the decision.
    pub height: Height,
    /// The log's time at this decision, in RFC 3339 form.
    pub created_at: String,
    /// The author's clock reading, in RFC 3339 form.
    pub signed_at: String,
    /// The author's name.
    pub author: String,
    /// The signed-in person for whom the author, a shared console, says that it signed.
    pub person: Option<String>,
    /// The names of all signers.
    pub approved_by: Vec<String>,
    /// The author's reason.
    pub reason: String,
    /// Whether its entries took effect.
    pub result: DecisionResult,
    /// The number of entries that took effect.
    pub applied_count: usize,
    /// The number of entries that changed nothing.
    pub rejected_count: usize,
    /// What was decided.
    pub entries: Vec<EntrySummary>,
}

/// Whether the entries of a committed decision took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DecisionResult {
    /// All of them did.
    Applied,
    /// Some of them did.
    PartlyApplied,
    /// None did.
    Rejected,
}

/// One entry of a decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EntrySummary {
    /// The name of the action.
    pub action: &'static str,
    /// The robot, site, operator or replica.
    pub target: String,
    /// The action's parameters.
    pub details: String,
    /// The outcome.
    #[serde(flatten)]
    pub result: EntryResult,
}

impl SiteDirectory {
    /// Describes an audit log entry.
    pub(crate) fn describe_log_entry(&self, entry: &LogEntry) -> DecisionSummary {
        let LogEntry { signed, record, .. } = entry;
        let mut entries = self.describe_command(&signed.decision.command);
        for (summary, outcome) in entries.iter_mut().zip(&record.outcomes) {
            summary.result = outcome.into();
        }
        let applied_count = record
            .outcomes
            .iter()
            .filter(|outcome| outcome.is_applied())
            .count();
        let rejected_count = record.outcomes.len() - applied_count;
        let (person, reason) = split_reason(&signed.decision.reason);
        DecisionSummary {
            cell: self.cell.clone(),
            result: match (applied_count, rejected_count) {
                (_, 0) => DecisionResult::Applied,
                (0, _) => DecisionResult::Rejected,
                _ => DecisionResult::PartlyApplied,
            },
            applied_count,
            rejected_count,
            sequence: record.sequence,
            digest: record.digest,
            epoch: record.epoch,
            height: record.height,
            created_at: format_time(entry.get_time()),
            signed_at: format_time(signed.decision.created_at),
            author: entry.get_author_name().into(),
            approved_by: entry.signer_names.clone(),
            person: person.map(String::from),
            reason: reason.into(),
            entries,
        }
    }

    /// Describes each entry of `command`, with an unknown result.
    pub fn describe_command(&self, command: &Command) -> Vec<EntrySummary> {
        let create_entry = |(action, target, details)| EntrySummary {
            action,
            target,
            details,
            result: EntryResult::Unknown,
        };
        let entry = match command {
            Command::ChangeRobots(changes) | Command::ApproveRobots(_, changes) => {
                let entries = changes.iter().map(|change| {
                    (
                        change.action.get_name(),
                        change.robot_id.to_string(),
                        self.describe_action(&change.action),
                    )
                });
                return entries.map(create_entry).collect();
            }
            Command::CreateSite(site) => (
                "create_site",
                site.name.clone(),
                format_zones(&site.zone_names),
            ),
            Command::RetireAccessKeys {
                operator_keys,
                gateway_keys,
            } => (
                "retire_access_keys",
                "cluster".into(),
                format!(
                    "{} operator keys; {} gateway keys",
                    operator_keys.len(),
                    gateway_keys.len()
                ),
            ),
            Command::Restore(restore) => ("restore", "cluster".into(), describe_restore(restore)),
            Command::CompleteReconciliation => (
                "reconcile",
                "cluster".into(),
                "has the moves that the backup lacked".into(),
            ),
            Command::RetireRobotKeys(key_hashes) => (
                "retire_robot_keys",
                "cluster".into(),
                format!("{} keys", key_hashes.len()),
            ),
            Command::RetireReplicaKeys(fingerprints) => (
                "retire_replica_keys",
                "cluster".into(),
                format!("{} keys", fingerprints.len()),
            ),
            Command::AddZones {
                site_id,
                zone_names,
            } => (
                "add_zones",
                self.get_site_name(*site_id),
                format_zones(zone_names),
            ),
            Command::RenameZone {
                site_id,
                name,
                new_name,
            } => (
                "rename_zone",
                self.get_site_name(*site_id),
                format!("{name} to {new_name}"),
            ),
            Command::RetireZones { site_id, zones } => (
                "retire_zones",
                self.get_site_name(*site_id),
                format_zones(&self.get_zone_names(Some(*site_id), zones)),
            ),
            Command::CreateJoinToken(token) => (
                "create_join_token",
                self.get_site_name(token.site_id),
                self.describe_join_token(token),
            ),
            Command::RevokeJoinToken(key) => (
                "revoke_join_token",
                self.get_site_name(key.site_id),
                format!("token {:.16}", key.id),
            ),
            Command::StoreItinerary(upload) => describe_upload(upload),
            Command::GuardRemoval(guard) => describe_guard(guard),
            Command::RetireSite(site_id) => {
                ("retire_site", self.get_site_name(*site_id), String::new())
            }
            Command::SetGateways { site_id, addresses }
            | Command::ReplaceGateways {
                site_id, addresses, ..
            } => (
                "set_gateways",
                self.get_site_name(*site_id),
                addresses.join(", "),
            ),
            Command::ChangeGatewayKeys(change) => self.describe_gateway_key_change(change),
            Command::ResetLimit(scope) => self.describe_limit_reset(*scope),
            Command::Configure { change, .. } => self.describe_configuration_change(change),
        };
        vec![create_entry(entry)]
    }

    fn describe_limit_reset(&self, scope: LimitScope) -> (&'static str, String, String) {
        let (target, details) = match scope {
            LimitScope::Site(site_id) => (self.get_site_name(site_id), "retired keys"),
            LimitScope::Operator(fingerprint) => (format!("key {fingerprint}"), "blocked IDs"),
        };
        ("reset_limit", target, details.into())
    }

    fn describe_join_token(&self, token: &qlease_registry::JoinToken) -> String {
        format!(
            "token {:.16}; {}; labels {}; count {}; expires {}",
            token.id,
            format_zones(&self.get_zone_names(Some(token.site_id), &token.admission.zones))
                + &self.describe_terms(token.site_id, &token.admission.terms),
            token.labels,
            token.robot_count_max,
            format_time(token.expiry)
        )
    }

    /// Describes `role` with site names.
    pub fn describe_role(&self, role: &Role) -> String {
        let format_sites = |site_ids: &[SiteId]| {
            Vec::from_iter(site_ids.iter().map(|site_id| self.get_site_name(*site_id))).join(", ")
        };
        match role {
            Role::Administrator => "administrator".into(),
            Role::SiteOperator(site_ids) => format!("operator of {}", format_sites(site_ids)),
            Role::Responder(site_ids) => format!("responder of {}", format_sites(site_ids)),
            Role::Viewer => "viewer".into(),
        }
    }

    /// Describes the role and the limits of `operator`.
    pub fn describe_operator(&self, operator: &Operator) -> String {
        let limits = self
            .describe_limits(&operator.limits)
            .map(|text| format!("; {text}"));
        self.describe_role(&operator.role) + &limits.unwrap_or_default()
    }

    /// Describes `limits`, unless they are the default.
    pub fn describe_limits(&self, limits: &OperatorLimits) -> Option<String> {
        let describe_sites = |site_ids: &Vec<SiteId>| match &site_ids[..] {
            [] => "reads no site".into(),
            _ => format!(
                "reads only {}",
                Vec::from_iter(site_ids.iter().map(|id| self.get_site_name(*id))).join(", ")
            ),
        };
        let parts = [
            limits.end.map(|end| format!("until {}", format_time(end))),
            limits
                .robots_per_hour
                .map(|count| format!("robots per hour: {count}")),
            limits.read_sites.as_ref().map(describe_sites),
        ];
        (!limits.is_default()).then(|| Vec::from_iter(parts.into_iter().flatten()).join("; "))
    }

    /// Describes each of `terms` after a semicolon.
    fn describe_terms(&self, site_id: SiteId, terms: &qlease_core::GrantTerms) -> String {
        let zone_ends = terms.get_zone_ends().iter().map(|(end, zones)| {
            let names = self.get_zone_names(Some(site_id), zones);
            format!("; {} until {}", names.join(", "), format_time(*end))
        });
        zone_ends
            .chain(
                terms
                    .get_end()
                    .map(|end| format!("; grant until {}", format_time(end))),
            )
            .chain(terms.is_proxied().then(|| "; proxied".into()))
            .collect()
    }

    pub(crate) fn describe_action(&self, action: &RobotAction) -> String {
        let describe_placement = |site_id, zones| {
            format!(
                "site {}; {}",
                self.get_site_name(site_id),
                format_zones(&self.get_zone_names(Some(site_id), zones))
            )
        };
        let describe_admission = |site_id, zones, terms| {
            describe_placement(site_id, zones) + &self.describe_terms(site_id, terms)
        };
        match action {
            RobotAction::Enrol {
                key_hash,
                site_id,
                admission,
                ..
            }
            | RobotAction::EnrolRevoked {
                key_hash,
                site_id,
                admission,
                ..
            } => format!(
                "{}; key {key_hash}",
                describe_admission(*site_id, &admission.zones, &admission.terms)
            ),
            RobotAction::Admit {
                site_id, admission, ..
            }
            | RobotAction::SetAdmission {
                site_id, admission, ..
            } => describe_admission(*site_id, &admission.zones, &admission.terms),
            RobotAction::RemoveZones { site_id, zones }
            | RobotAction::Move { site_id, zones, .. } => describe_placement(*site_id, zones),
            RobotAction::RotateKey { key_hash, .. } => format!("key {key_hash}"),
            RobotAction::SetLabels { labels, .. } => format!("labels {labels}"),
            RobotAction::LiftRevocation { digest, .. } => {
                format!("revocation {digest}; the robot stays revoked")
            }
            RobotAction::Receive(arrival) => format!(
                "{}; key {}; from cluster {}",
                describe_admission(arrival.site_id, &arrival.zones, &arrival.terms),
                arrival.transfer.key_hash,
                arrival.transfer.peer
            ),
            RobotAction::Depart(transfer) => format!("to cluster {}", transfer.peer),
            RobotAction::Revoke
            | RobotAction::RevokeIncoming { .. }
            | RobotAction::Activate { .. }
            | RobotAction::CancelTransfer { .. }
            | RobotAction::Block
            | RobotAction::Release { .. }
            | RobotAction::Reinstate { .. }
            | RobotAction::Retire
            | RobotAction::RetireInactive { .. } => String::new(),
        }
    }

    fn describe_gateway_key_change(
        &self,
        change: &GatewayKeyChange,
    ) -> (&'static str, String, String) {
        let (action, details) = match change {
            GatewayKeyChange::Add(keys) => {
                let details = keys.iter().map(|key| {
                    let site = self.get_site_name(key.site_id);
                    format!("key {} of {} in site {site}", key.fingerprint, key.name)
                });
                ("add_gateway_keys", details.collect())
            }
            GatewayKeyChange::Withdraw(fingerprints) => {
                let details = fingerprints.iter().map(|key| format!("key {key}"));
                ("withdraw_gateway_keys", details.collect())
            }
            GatewayKeyChange::Require => ("require_gateway_keys", Vec::new()),
        };
        (action, "cluster".into(), details.join("; "))
    }

    fn describe_site_settings(
        &self,
        site_id: qlease_core::SiteId,
        change: &SiteSettingsChange,
    ) -> (&'static str, String) {
        match change {
            SiteSettingsChange::Policy {
                separation_mm,
                conservative_speed_mm_s,
                pose_period_ms,
                is_enforced,
            } => {
                let values = [
                    ("separation", separation_mm, "mm"),
                    ("conservative speed", conservative_speed_mm_s, "mm/s"),
                    ("pose period", pose_period_ms, "ms"),
                ];
                let details = values.map(|(name, value, unit)| match value {
                    Some(value) => format!("{name} {value} {unit}"),
                    None => format!("default {name}"),
                });
                let suffix = if *is_enforced { "; enforced" } else { "" };
                ("set_site_policy", details.join("; ") + suffix)
            }
            SiteSettingsChange::Map(map) => {
                let floors = map.floors.iter().map(|floor| {
                    let zones = floor.polygons.iter().map(|polygon| polygon.zone);
                    let names = self.get_zone_names(Some(site_id), &zones.collect());
                    format!("floor {} with {}", floor.map_id, format_zones(&names))
                });
                let hash = format!("map hash {}", map.compute_hash());
                (
                    "set_site_map",
                    Vec::from_iter(floors.chain([hash])).join("; "),
                )
            }
        }
    }

    fn describe_configuration_change(
        &self,
        change: &ConfigurationChange,
    ) -> (&'static str, String, String) {
        match change {
            ConfigurationChange::AddOperator(operator) => {
                let fingerprint = operator.public_key.compute_fingerprint();
                (
                    "add_operator",
                    operator.name.clone(),
                    format!("{}; key {fingerprint}", self.describe_operator(operator)),
                )
            }
            ConfigurationChange::SetOperatorLimits(fingerprint, limits) => (
                "set_operator_limits",
                format!("key {fingerprint}"),
                self.describe_limits(limits)
                    .unwrap_or_else(|| "no limits".into()),
            ),
            ConfigurationChange::RemoveOperator(fingerprint) => (
                "remove_operator",
                format!("key {fingerprint}"),
                String::new(),
            ),
            ConfigurationChange::SetApprovalThreshold(threshold) => (
                "set_approval_threshold",
                "cluster".into(),
                format!("threshold {threshold}"),
            ),
            ConfigurationChange::ReplaceReplica { replica_id, keys } => {
                let identity = keys.identity_key.compute_fingerprint();
                let attestation = keys.attestation_key.compute_fingerprint();
                (
                    "replace_replica",
                    format!("replica {replica_id}"),
                    format!("identity key {identity}; attestation key {attestation}"),
                )
            }
            ConfigurationChange::ChangeSiteSettings(site_id, change) => {
                let (action, details) = self.describe_site_settings(*site_id, change);
                (
                    action,
                    format!("site {}", self.get_site_name(*site_id)),
                    details,
                )
            }
            ConfigurationChange::SetPeerCells(cells) => (
                "register_cells",
                "cluster".into(),
                Vec::from_iter(cells.iter().map(describe_peer_cell)).join("; "),
            ),
            ConfigurationChange::ActivateRules(version) => (
                "activate_rules",
                "cluster".into(),
                format!("version {version}"),
            ),
            ConfigurationChange::RotateAttestationKeys => {
                ("rotate_attestation_keys", "cluster".into(), String::new())
            }
            ConfigurationChange::PruneLog(end) => (
                "prune_log",
                "cluster".into(),
                format!(
                    "decisions up to {}; log hash {}",
                    end.head.sequence, end.head.log_hash
                ),
            ),
            ConfigurationChange::ChangeSuite(suite) => (
                "rotate_attestation_keys",
                "cluster".into(),
                format!("suite {suite}"),
            ),
        }
    }
}

fn describe_upload(upload: &qlease_registry::ItineraryUpload) -> (&'static str, String, String) {
    let ids = Vec::from_iter(upload.robots.iter().map(|(id, _)| id.as_str()));
    let target = format!("hop count {}", upload.itinerary.hops.len());
    (
        "store_itinerary",
        target,
        format!("robots {}", ids.join(", ")),
    )
}

fn describe_peer_cell(cell: &qlease_registry::PeerCell) -> String {
    let sites = Vec::from_iter(cell.sites.keys().map(String::as_str)).join(", ");
    format!(
        "cluster {} with bundle hash {} of epoch {} and sites [{sites}]",
        cell.cluster_id, cell.bundle_hash, cell.epoch
    )
}

fn describe_restore(restore: &qlease_registry::Restore) -> String {
    let operators = restore
        .operators
        .iter()
        .flat_map(|(operators, _)| operators);
    let names = operators.map(|operator| format!("; administrator {}", operator.name));
    format!(
        "cluster {}{}",
        restore.trust_bundle.cluster,
        String::from_iter(names)
    )
}

fn format_zones(names: &[String]) -> String {
    if names.is_empty() {
        "no zones".into()
    } else {
        format!("zones {}", names.join(", "))
    }
}

fn describe_guard(guard: &qlease_registry::RemovalGuard) -> (&'static str, String, String) {
    let details = format!(
        "checked at log sequence {}; withheld entry count {}",
        guard.checked_sequence,
        guard.withheld_indexes.len()
    );
    (
        "guard_removal",
        format!("decision {:.16}", guard.digest),
        details,
    )
}
