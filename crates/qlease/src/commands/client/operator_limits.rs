//! The options that limit an operator's key.

use std::num::ParseIntError;

use qlease_client::{Client, EndTime};
use qlease_core::WallTime;
use qlease_registry::{Configuration, ConfigurationChange, OperatorLimits, Role};

use super::fleet_session::FleetSession;
use super::operator::{RoleName, find_fingerprint};
use crate::exit_code::CommandError;

#[derive(clap::Args)]
pub struct LimitArguments {
    /// When the key ends: an RFC 3339 time, the last UTC day, a duration such as 90d, or never
    #[arg(long, value_name = "TIME")]
    until: Option<EndTime>,
    /// The most robots that the key can revoke, move or otherwise slow in any hour, or unlimited
    #[arg(long, value_name = "COUNT", value_parser = parse_hourly_limit)]
    robots_per_hour: Option<HourlyLimit>,
    /// Let the key read every site, the whole audit log and backups
    #[arg(long)]
    read_all_sites: bool,
}

/// `None` is no limit.
#[derive(Clone, Copy)]
struct HourlyLimit(Option<u32>);

/// The values that the options replace.
pub struct LimitUpdate {
    end: Option<Option<WallTime>>,
    robots_per_hour: Option<HourlyLimit>,
    read_all_sites: bool,
}

impl LimitArguments {
    pub fn check_role(&self, role: RoleName) -> Result<(), CommandError> {
        match (self.robots_per_hour, role) {
            (Some(HourlyLimit(Some(_))), RoleName::Administrator | RoleName::Viewer) => {
                Err(CommandError::Usage(
                    "--robots-per-hour needs --role responder or site-operator".into(),
                ))
            }
            _ => Ok(()),
        }
    }

    pub async fn resolve_limits(&self, session: &FleetSession) -> anyhow::Result<LimitUpdate> {
        let end = session.fleet.get_cells()[0]
            .resolve_end(self.until.as_ref())
            .await?;
        Ok(LimitUpdate {
            end: self.until.is_some().then_some(end),
            robots_per_hour: self.robots_per_hour,
            read_all_sites: self.read_all_sites,
        })
    }
}

impl LimitUpdate {
    /// Applies the options to the `current` limits. In a cell without its sites, a key is a viewer.
    pub fn update_limits(&self, role: &Role, current: OperatorLimits) -> OperatorLimits {
        let robots_per_hour = self
            .robots_per_hour
            .map_or(current.robots_per_hour, |limit| limit.0);
        OperatorLimits {
            end: self.end.unwrap_or(current.end),
            robots_per_hour: robots_per_hour.filter(|_| *role != Role::Viewer),
            read_sites: current.read_sites.filter(|_| !self.read_all_sites),
        }
    }

    /// Plans the change for the operator called `name` in each of `cells`.
    pub fn plan_changes(
        &self,
        name: &str,
        read_own_sites: bool,
        cells: Vec<(Client, Configuration)>,
    ) -> anyhow::Result<Vec<((Client, Configuration), ConfigurationChange)>> {
        let (mut changes, mut has_sites) = (Vec::new(), false);
        for (cell, configuration) in cells {
            let key = find_fingerprint(&configuration, name)?;
            let operator = &configuration.operators[&key];
            let mut limits = self.update_limits(&operator.role, *operator.limits.clone());
            let own_sites = match &operator.role {
                Role::SiteOperator(site_ids) | Role::Responder(site_ids) => site_ids.clone(),
                Role::Administrator | Role::Viewer => Vec::new(),
            };
            has_sites |= !own_sites.is_empty();
            if read_own_sites {
                limits.read_sites = Some(own_sites);
            }
            changes.push((
                (cell, configuration),
                ConfigurationChange::SetOperatorLimits(key, limits),
            ));
        }
        if !has_sites && (read_own_sites || self.robots_per_hour.is_some()) {
            let message = format!(
                "--robots-per-hour and --read-own-sites need a site operator or responder, and {name} is neither"
            );
            return Err(CommandError::Usage(message).into());
        }
        Ok(changes)
    }
}

fn parse_hourly_limit(text: &str) -> Result<HourlyLimit, ParseIntError> {
    (text != "unlimited")
        .then(|| text.parse())
        .transpose()
        .map(HourlyLimit)
}
