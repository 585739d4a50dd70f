//! `qlease site show`, `set-policy` and `set-map`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use qlease_client::ModeTime;
use qlease_client::inventory::decode_text;
use qlease_client::zone_set::{ZONE_SET_SIZE_MAX, parse_zone_set};
use qlease_config::{HostAddress, read_file};
use qlease_core::site_map::{Floor, SiteMap};
use qlease_registry::{ConfigurationChange, SiteSettings, SiteSettingsChange, SiteSummary};
use serde_json::json;

use super::fleet_session::FleetSession;
use super::proposal::{ProposalArguments, propose_change};
use super::session::OperatorSession;
use crate::exit_code::CommandError;
use crate::terminal::{format_optional, format_table};

#[derive(clap::Subcommand)]
pub enum SettingsCommand {
    /// Show a site's policy and the floors of its map
    Show {
        /// The site
        name: String,
    },
    /// Show how long a site's robots were slowed, or would have been in observe-only mode, by reason and zone
    LimitedTime {
        /// The site
        name: String,
    },
    /// Change values of a site's policy; a robot applies each within the bounds of its own file
    SetPolicy {
        /// The site
        name: String,
        #[command(flatten)]
        values: PolicyArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Add or replace floors of a site's map
    SetMap {
        /// The site
        name: String,
        #[command(flatten)]
        floors: MapArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct PolicyArguments {
    /// The least distance between the centres of two robots, or `default`
    #[arg(long, value_name = "METRES", value_parser = parse_thousandths)]
    separation_m: Option<PolicyValue>,
    /// The speed limit without a lease or near an untrusted robot, or `default`
    #[arg(long, value_name = "SPEED", value_parser = parse_thousandths)]
    conservative_speed_m_s: Option<PolicyValue>,
    /// The time between two poses of a robot, or `default`
    #[arg(long, value_name = "MILLISECONDS", value_parser = parse_units)]
    pose_period_ms: Option<PolicyValue>,
    /// End the observe-only mode of the site's robots; =false only lets robots that join later use it
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    enforce: Option<bool>,
}

#[derive(clap::Args)]
pub struct MapArguments {
    /// A VDA 5050 3.0 zoneSet for each floor; its zoneId values are the site's zone names
    #[arg(value_name = "FILE", required_unless_present = "removed_map_ids")]
    files: Vec<PathBuf>,
    /// Remove the floor with this mapId
    #[arg(long = "remove-floor", value_name = "MAP_ID")]
    removed_map_ids: Vec<String>,
    /// Omit the polygons whose zoneId is no zone of the site, instead of refusing the file
    #[arg(long)]
    skip_unknown_zones: bool,
}

/// A value in the policy's unit, or `None` for the robots' default.
#[derive(Clone, Copy)]
struct PolicyValue(Option<u16>);

pub async fn run_command(command: SettingsCommand, session: &FleetSession) -> anyhow::Result<()> {
    let (SettingsCommand::Show { name }
    | SettingsCommand::LimitedTime { name }
    | SettingsCommand::SetPolicy { name, .. }
    | SettingsCommand::SetMap { name, .. }) = &command;
    let session = &session.find_site_cell(name).await?;
    // The settings are read after the version, so a concurrent change makes this one fail.
    let configuration = session.client.get_configuration().await?;
    let sites = session.client.get_site_directory().await?;
    let site = sites.find_site(name)?;
    let settings = session.client.get_site_settings(site.id).await?;
    let (change, proposal) = match command {
        SettingsCommand::Show { .. } => return print_settings(site, &settings, session),
        SettingsCommand::LimitedTime { .. } => return print_limited_time(site, session).await,
        SettingsCommand::SetPolicy {
            values, proposal, ..
        } => {
            let merge_value = |new: Option<PolicyValue>, old| new.map_or(old, |value| value.0);
            let change = SiteSettingsChange::Policy {
                separation_mm: merge_value(values.separation_m, settings.policy.separation_mm),
                conservative_speed_mm_s: merge_value(
                    values.conservative_speed_m_s,
                    settings.policy.conservative_speed_mm_s,
                ),
                pose_period_ms: merge_value(values.pose_period_ms, settings.policy.pose_period_ms),
                is_enforced: values.enforce.unwrap_or(settings.policy.is_enforced),
            };
            (change, proposal)
        }
        SettingsCommand::SetMap {
            floors, proposal, ..
        } => {
            let map = merge_floors(settings.map, &floors, site)?;
            (SiteSettingsChange::Map(map), proposal)
        }
    };
    let change = ConfigurationChange::ChangeSiteSettings(site.id, change);
    propose_change(change, &configuration, &proposal, session).await
}

fn parse_thousandths(text: &str) -> Result<PolicyValue, String> {
    parse_scaled_value(text, 1000.0)
}

fn parse_units(text: &str) -> Result<PolicyValue, String> {
    parse_scaled_value(text, 1.0)
}

fn parse_scaled_value(text: &str, scale: f64) -> Result<PolicyValue, String> {
    if text == "default" {
        return Ok(PolicyValue(None));
    }
    let value = text.parse().map(|value: f64| (value * scale).round());
    match value {
        Ok(value) if (0.0..=f64::from(u16::MAX)).contains(&value) => {
            Ok(PolicyValue(Some(value as u16)))
        }
        Ok(_) => Err("value is out of range; check its unit".into()),
        Err(_) => Err("expected `default`, or a number with a point as decimal separator".into()),
    }
}

fn merge_floors(
    current: SiteMap,
    arguments: &MapArguments,
    site: &SiteSummary,
) -> anyhow::Result<SiteMap> {
    let floors = current.floors.into_iter();
    let mut floors = BTreeMap::from_iter(floors.map(|floor| (floor.map_id.clone(), floor)));
    for map_id in &arguments.removed_map_ids {
        let message = format!("site {} has no floor {map_id:?}", site.name);
        floors
            .remove(map_id)
            .ok_or(CommandError::Rejected(message))?;
    }
    let mut source_files = BTreeMap::new();
    for path in &arguments.files {
        let describe_file = || format!("cannot use {}", path.display());
        let text = (decode_text(&read_file(path, ZONE_SET_SIZE_MAX)?).ok())
            .context("file is neither UTF-8 nor UTF-16 with a byte order mark; save it as UTF-8")
            .with_context(describe_file)?;
        let parsed = parse_zone_set(&text, site).with_context(describe_file)?;
        if !parsed.unknown_zones.is_empty() && !arguments.skip_unknown_zones {
            return Err(CommandError::Rejected(format!(
                "{}: site {} has no zone {:?}; add them with `qlease zone create`, or pass --skip-unknown-zones",
                describe_file(),
                site.name,
                Vec::from_iter(parsed.unknown_zones),
            ))
            .into());
        }
        let map_id = parsed.floor.map_id.clone();
        anyhow::ensure!(
            !parsed.floor.polygons.is_empty(),
            "{}: it has no zone of site {}, so no robot would have full speed on floor {map_id:?}",
            describe_file(),
            site.name
        );
        if let Some(other_path) = source_files.insert(map_id.clone(), path) {
            anyhow::bail!(
                "{} and {} both have mapId {map_id:?}, expected one zoneSet for each floor",
                other_path.display(),
                path.display()
            );
        }
        floors.insert(map_id, parsed.floor);
    }
    Ok(SiteMap {
        floors: floors.into_values().collect(),
    })
}

fn print_settings(
    site: &SiteSummary,
    settings: &SiteSettings,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let convert_value = |value: Option<u16>| value.map(|value| f64::from(value) / 1000.0);
    let list_zones = |floor: &Floor| {
        let indexes = floor.polygons.iter().map(|polygon| polygon.zone.0.into());
        Vec::from_iter(indexes.filter_map(|index: usize| site.zone_names.get(index).cloned()))
    };
    let floors = settings.map.floors.iter();
    let floors = BTreeMap::from_iter(floors.map(|floor| (&floor.map_id, list_zones(floor))));
    let values = [
        (
            "separation_m",
            json!(convert_value(settings.policy.separation_mm)),
        ),
        (
            "conservative_speed_m_s",
            json!(convert_value(settings.policy.conservative_speed_mm_s)),
        ),
        ("pose_period_ms", json!(settings.policy.pose_period_ms)),
        ("enforce", json!(settings.policy.is_enforced)),
    ];
    let mut result = json!({ "name": site.name, "floors": floors });
    let mut rows = Vec::new();
    for (key, value) in values {
        let text = (!value.is_null()).then(|| value.to_string());
        rows.push([key.into(), text.unwrap_or("default".into())]);
        result[key] = value;
    }
    for (map_id, zones) in &floors {
        rows.push([format!("floor {map_id}"), zones.join(", ")]);
    }
    session
        .output
        .print_result(&session.client.label_value(result), || {
            format_table(["SETTING", "VALUE"], rows)
        })
}

async fn print_limited_time(site: &SiteSummary, session: &OperatorSession) -> anyhow::Result<()> {
    let (client, directory) = (
        &session.client,
        session.client.get_gateway_directory().await?,
    );
    let mut gateways = client.list_site_gateways(&site.name, &directory);
    if gateways.is_empty() {
        gateways = HostAddress::list_published(&directory, &site.name);
    }
    anyhow::ensure!(
        !gateways.is_empty(),
        "site {} has no published or configured gateway",
        site.name
    );
    let time = client.fetch_limited_time(site, &gateways).await;
    session.print_warnings(&time.warnings);
    let format_mode = |(title, mode): (&str, &ModeTime)| {
        let rows = mode.causes.iter().map(|cause| {
            [
                format!("{:.1}", cause.limited_s),
                format!("{:.2}%", cause.percent),
                format_optional(cause.zone.as_ref()),
                cause.reason.to_string(),
            ]
        });
        let table = format_table(["SECONDS", "SHARE", "ZONE", "REASON"], rows);
        let (limited_s, measured_s) = (mode.limited_s, mode.measured_s);
        (measured_s > 0.0).then(|| {
            format!("{title} for {limited_s:.0} of {measured_s:.0} robot-seconds ({:.2}%).\n{table}\n\n", 100.0 * limited_s / measured_s)
        })
    };
    let modes = [
        ("Enforcing robots were limited", &time.enforcing),
        (
            "Observe-only robots would have been limited",
            &time.observe_only,
        ),
    ];
    let text = String::from_iter(modes.into_iter().filter_map(format_mode));
    session.output.print_result(&client.label_value(&time), || {
        text + "Each gateway counts from its start."
    })
}
