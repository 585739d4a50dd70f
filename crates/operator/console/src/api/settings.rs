//! Sites' policies and operators' limits, which are configuration changes, and the sites' limited time.

use std::sync::Arc;

use axum::routing::{get, post};
use axum::{Json, Router};
use qlease_client::{Client, EndTime, InCell, InputError, Proposal, SiteLimitedTime, format_time};
use qlease_core::SiteId;
use qlease_registry::{Command, ConfigurationChange, OperatorLimits, Outcome, SiteSettingsChange};
use serde::{Deserialize, Serialize};

use super::scope::SiteLocation;
use super::{ApiResult, ApiState, Body, Path, Scope, SharedState};
use crate::error::ApiError;

/// A request replaces all values, so it names the version at which they were read.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Policy {
    configuration_version: u64,
    #[serde(deserialize_with = "Option::deserialize")]
    separation_m: Option<f64>,
    #[serde(deserialize_with = "Option::deserialize")]
    conservative_speed_m_s: Option<f64>,
    #[serde(deserialize_with = "Option::deserialize")]
    pose_period_ms: Option<u16>,
    enforce: bool,
    #[serde(default, skip_serializing)]
    reason: String,
}

/// See [`Policy`]. A missing field is an error, because it would lift a limit.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitsRequest {
    configuration_version: u64,
    #[serde(deserialize_with = "Option::deserialize")]
    until: Option<EndTime>,
    #[serde(deserialize_with = "Option::deserialize")]
    robots_per_hour: Option<u32>,
    #[serde(deserialize_with = "Option::deserialize")]
    read_sites: Option<Vec<String>>,
    #[serde(default)]
    reason: String,
}

#[derive(Serialize)]
struct OperatorView {
    name: String,
    role: String,
    configuration_version: u64,
    until: Option<String>,
    robots_per_hour: Option<u32>,
    used_count: u32,
    refused_count: u64,
    read_sites: Option<Vec<String>>,
}

#[derive(Serialize)]
struct ConfigurationResult {
    /// The proposal file in hexadecimal, if further administrators must approve. Nothing is submitted then.
    proposal_file: Option<String>,
}

pub(super) fn create_router() -> Router<Arc<ApiState>> {
    Router::new()
        .route("/sites/{site}/policy", get(get_policy).post(replace_policy))
        .route("/sites/{site}/limited-time", get(get_limited_time))
        .route("/operators", get(list_operators))
        .route("/operators/{name}/limits", post(replace_limits))
}

async fn get_policy(scope: Scope, Path(name): Path<String>) -> ApiResult<Policy> {
    let SiteLocation { cell, site, .. } = scope.find_site(&name)?;
    let client = cell.get_read_client();
    // The settings are read after the version, so a concurrent change makes a replacement fail.
    let configuration_version = client.get_configuration().await?.version;
    let policy = client.get_site_settings(site.id).await?.policy;
    let convert_value = |value: Option<u16>| value.map(|value| f64::from(value) / 1000.0);
    Ok(Json(Policy {
        configuration_version,
        separation_m: convert_value(policy.separation_mm),
        conservative_speed_m_s: convert_value(policy.conservative_speed_mm_s),
        pose_period_ms: policy.pose_period_ms,
        enforce: policy.is_enforced,
        reason: String::new(),
    }))
}

async fn replace_policy(
    state: SharedState,
    scope: Scope,
    Path(name): Path<String>,
    Body(policy): Body<Policy>,
) -> ApiResult<ConfigurationResult> {
    state.check_addition()?;
    let SiteLocation { cell, site, .. } = scope.find_site(&name)?;
    // The conversion saturates, and both bounds of `u16` are outside the valid ranges.
    let convert_value = |value: Option<f64>| value.map(|value| (value * 1000.0).round() as u16);
    let change = SiteSettingsChange::Policy {
        separation_mm: convert_value(policy.separation_m),
        conservative_speed_mm_s: convert_value(policy.conservative_speed_m_s),
        pose_period_ms: policy.pose_period_ms,
        is_enforced: policy.enforce,
    };
    let change = ConfigurationChange::ChangeSiteSettings(site.id, change);
    submit_or_propose(
        &cell.client,
        change,
        policy.configuration_version,
        &policy.reason,
    )
    .await
}

async fn get_limited_time(scope: Scope, Path(name): Path<String>) -> ApiResult<SiteLimitedTime> {
    let SiteLocation {
        cell,
        snapshot,
        site,
    } = scope.find_site(&name)?;
    let gateways = snapshot
        .reports
        .get(&name)
        .into_iter()
        .flat_map(|status| &status.gateways);
    let addresses = Vec::from_iter(gateways.map(|gateway| gateway.address.clone()));
    let client = cell.client.with_timeout(crate::monitor::POLL_INTERVAL);
    Ok(Json(client.fetch_limited_time(&site, &addresses).await))
}

/// Fails unless every cell of `scope` answers.
async fn list_operators(scope: Scope) -> ApiResult<Vec<InCell<OperatorView>>> {
    let results = scope.read_cells(|client| async move {
        tokio::try_join!(
            client.get_configuration(),
            client.get_full_site_directory(),
            client.read_alerts()
        )
    });
    let mut views = Vec::new();
    for (client, (configuration, sites, alerts)) in results.await.require_all()? {
        for operator in configuration.operators.into_values() {
            let usage = alerts
                .operators
                .iter()
                .find(|usage| usage.name == operator.name);
            let OperatorLimits {
                end,
                robots_per_hour,
                read_sites,
            } = *operator.limits;
            views.push(
                client.label_value(OperatorView {
                    role: sites.describe_role(&operator.role),
                    name: operator.name,
                    configuration_version: configuration.version,
                    until: end.map(format_time),
                    robots_per_hour,
                    used_count: usage.map_or(0, |usage| usage.used_count),
                    refused_count: usage.map_or(0, |usage| usage.refused_count),
                    read_sites: read_sites
                        .map(|ids| ids.into_iter().map(|id| sites.get_site_name(id)).collect()),
                }),
            );
        }
    }
    views.sort_by(|left, right| left.value.name.cmp(&right.value.name));
    Ok(Json(views))
}

async fn replace_limits(
    state: SharedState,
    scope: Scope,
    Path(name): Path<String>,
    Body(request): Body<LimitsRequest>,
) -> ApiResult<ConfigurationResult> {
    state.check_addition()?;
    let [cell] = &scope.cells[..] else {
        let names = scope
            .cells
            .iter()
            .filter_map(|cell| cell.get_name().cloned());
        return Err(InputError::SeveralCells(names.collect()).into());
    };
    let client = &cell.client;
    let (configuration, sites) =
        tokio::try_join!(client.get_configuration(), client.get_full_site_directory())?;
    let mut operators = configuration.operators.iter();
    let (key, _) = (operators.find(|(_, operator)| operator.name == name))
        .ok_or_else(|| ApiError::NotFound(format!("operator {name:?}")))?;
    let find_sites = |names: Vec<String>| -> Result<Vec<SiteId>, InputError> {
        names
            .iter()
            .map(|name| Ok(sites.find_site(name)?.id))
            .collect()
    };
    let limits = OperatorLimits {
        end: client.resolve_end(request.until.as_ref()).await?,
        robots_per_hour: request.robots_per_hour,
        read_sites: request.read_sites.map(find_sites).transpose()?,
    };
    let change = ConfigurationChange::SetOperatorLimits(*key, limits);
    submit_or_propose(
        client,
        change,
        request.configuration_version,
        &request.reason,
    )
    .await
}

/// Submits `change` if one administrator suffices, and otherwise returns it for further approvals.
async fn submit_or_propose(
    client: &Client,
    change: ConfigurationChange,
    expected_version: u64,
    reason: &str,
) -> ApiResult<ConfigurationResult> {
    let mut configuration = client.get_configuration().await?;
    let create_error = |cause: &dyn ToString| ApiError::InvalidRequest(cause.to_string());
    if client.get_role().await? != qlease_registry::Role::Administrator {
        return Err(create_error(&"this change needs an administrator's key"));
    }
    if configuration.version != expected_version {
        return Err(create_error(
            &"the configuration has changed since these values were read; reload them",
        ));
    }
    configuration
        .apply_change(&change)
        .map_err(|error| create_error(&error))?;
    let signed = client.sign_decision(
        Command::Configure {
            expected_version,
            change,
        },
        reason,
    );
    signed.validate().map_err(|error| create_error(&error))?;
    if configuration.approval_threshold > 1 {
        let proposal_file = Some(hex::encode(Proposal::new(vec![signed]).encode()));
        return Ok(Json(ConfigurationResult { proposal_file }));
    }
    match client.submit_decision(&signed).await?.record.outcomes[..] {
        [Outcome::Rejected(error)] => Err(create_error(&error)),
        _ => Ok(Json(ConfigurationResult {
            proposal_file: None,
        })),
    }
}
