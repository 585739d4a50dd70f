//! Moves a whole site into another cell, which splits a running cluster.
//!
//! The preparation copies what the site needs, and slows no robot. The robots then move as any others do
//! (R14), each with its zones. Every step follows from the state of the two cells, so a repeat continues.

use qlease_config::{CellName, HostAddress};
use qlease_core::{Admission, SitePolicy, ZoneId, ZoneSet};
use qlease_registry::{
    Command, Configuration, ConfigurationChange, Enrolment, GatewayKeyChange, Operator,
    SiteDefinition, SiteSettingsChange, SiteSummary,
};

use super::transfer_plan::Destination;
use super::{Fleet, FleetPlan};
use crate::{Client, ClientError, InputError, RetiredZones, Selector};

/// A site that is open in `source`, and the cell that is to have it.
#[derive(Clone, Debug)]
pub struct SiteMove {
    /// The cell that has the site.
    pub source: Client,
    /// The cell that gets it.
    pub target: Client,
    /// The site, as the source has it.
    pub site: SiteSummary,
    fleet: Fleet,
}

/// What the target lacks.
#[derive(Clone, Debug)]
pub struct SitePreparation {
    /// The site, its zones, its gateways' keys and their addresses, in the order of submission.
    pub commands: Vec<Command>,
    /// The site's policy and map. They need the approval threshold, and follow `commands`.
    pub settings: Vec<ConfigurationChange>,
    /// The zones that only the source has retired, with their IDs in the target. Their retirement follows
    /// `settings`, because the target's earlier map may use them.
    pub zone_retirements: Vec<(ZoneId, String)>,
    /// The source's operators, who could otherwise not revoke its robots. They need the threshold too.
    pub operators: Vec<Operator>,
    /// The target's configuration.
    pub configuration: Configuration,
}

/// Relates each of the site's zones, in the source's order, to the target's.
#[derive(Default)]
struct ZoneMapping {
    /// The ID that it has in the target, or gets there from the preparation.
    target_ids: Vec<ZoneId>,
    /// Its name in the target before `renames`.
    target_names: Vec<String>,
    /// They give the target every name that planners may use, and end with the current one.
    renames: Vec<Command>,
}

impl Fleet {
    /// Finds the cell other than `target` in which `site` is open. Returns `None` if only `target` has it.
    pub async fn find_site_move(
        &self,
        site: &str,
        target: &CellName,
    ) -> Result<Option<SiteMove>, ClientError> {
        let fleet = self.select_all_cells();
        let target = fleet
            .cells
            .iter()
            .find(|cell| cell.has_name(target))
            .ok_or_else(|| InputError::UnknownCell(target.clone()))?;
        // The selection may exclude a cell that does not answer.
        let cells = fleet.retain_cells(|cell| {
            cell.cell_name == target.cell_name
                || self.cells.iter().any(|own| own.cell_name == cell.cell_name)
        });
        let directories = (cells.ask_cells(Client::get_site_directory).await).require_all()?;
        let owners = (directories.into_iter())
            .filter_map(|(cell, sites)| Some((cell, sites.find_site(site).ok()?.clone())));
        let (mut sources, targets): (Vec<_>, Vec<_>) =
            owners.partition(|(cell, _)| cell.cell_name != target.cell_name);
        if sources.len() > 1 {
            let names = sources.iter().map(|(cell, _)| cell.get_name_or_default());
            return Err(InputError::SeveralCells(names.collect()).into());
        }
        match sources.pop() {
            None if targets.is_empty() => Err(InputError::UnknownSite(site.into()).into()),
            source => Ok(source.map(|(source, site)| SiteMove {
                source,
                target: target.clone(),
                site,
                fleet: fleet.clone(),
            })),
        }
    }
}

impl SiteMove {
    /// Plans to give the target what it lacks.
    pub async fn plan_preparation(&self) -> Result<SitePreparation, ClientError> {
        self.source.require_reconciliation().await?;
        let (name, site_id) = (&self.site.name, self.site.id);
        let read_cell = async |cell: &Client| {
            tokio::try_join!(
                cell.get_gateway_keys(),
                cell.get_gateway_directory(),
                cell.get_site_settings(site_id),
                cell.get_configuration(),
                cell.get_retired_zones()
            )
        };
        let (source, target, sites, zones) = tokio::try_join!(
            read_cell(&self.source),
            read_cell(&self.target),
            self.target.get_site_directory(),
            self.map_zones()
        )?;
        let ((_, keys), directory, mut settings, source_configuration, retired_zones) = source;
        let ((_, target_keys), target_directory, target_settings, configuration, target_retired) =
            target;
        self.check_removed_operators(&source_configuration, &configuration)?;
        // Retired zones are created too, so that the others keep their IDs.
        let mut commands = Vec::from_iter(sites.plan_site(&SiteDefinition {
            name: name.clone(),
            zone_names: zones.target_names.clone(),
        }));
        // Creating a retired site again opens all of the zones that it names.
        let target_retired =
            (sites.find_site(name)).map_or(RetiredZones::default(), |_| target_retired);
        let (reopening, zone_retirements) =
            self.plan_zone_states(&zones, &retired_zones, &target_retired);
        commands.extend(reopening.into_iter().chain(zones.renames));
        let mut keys = Vec::from_iter(keys.into_iter().map(|record| record.key));
        keys.retain(|key| {
            key.site_id == site_id
                && target_keys
                    .iter()
                    .all(|other| other.key.fingerprint != key.fingerprint)
        });
        if !keys.is_empty() {
            commands.push(Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys)));
        }
        if let (Some(addresses), None) =
            (directory.sites.get(name), target_directory.sites.get(name))
        {
            commands.push(Command::ReplaceGateways {
                site_id,
                addresses: addresses.clone(),
                known_version: target_directory.version,
            });
        }
        let mut changes = Vec::new();
        let SitePolicy {
            separation_mm,
            conservative_speed_mm_s,
            pose_period_ms,
            is_enforced,
            ..
        } = settings.policy;
        let map_hash = target_settings.policy.map_hash;
        if (SitePolicy {
            map_hash,
            ..settings.policy
        }) != target_settings.policy
        {
            changes.push(SiteSettingsChange::Policy {
                separation_mm,
                conservative_speed_mm_s,
                pose_period_ms,
                is_enforced,
            });
        }
        for polygon in (settings.map.floors.iter_mut()).flat_map(|floor| &mut floor.polygons) {
            polygon.zone = *(zones.target_ids.get(usize::from(polygon.zone.0)))
                .ok_or(ClientError::UnexpectedResult)?;
        }
        if settings.map != target_settings.map {
            changes.push(SiteSettingsChange::Map(settings.map));
        }
        let mut operators = source_configuration.operators;
        operators.retain(|key, _| {
            !configuration.operators.contains_key(key)
                && !configuration.removed_operator_keys.contains(key)
        });
        Ok(SitePreparation {
            commands,
            settings: Vec::from_iter(
                changes
                    .into_iter()
                    .map(|change| ConfigurationChange::ChangeSiteSettings(site_id, change)),
            ),
            zone_retirements,
            operators: operators.into_values().collect(),
            configuration,
        })
    }

    /// Lists the site's gateways that the target has published.
    pub async fn list_target_gateways(&self) -> Result<Vec<HostAddress>, ClientError> {
        let directory = self.target.get_gateway_directory().await?;
        Ok(HostAddress::list_published(&directory, &self.site.name))
    }

    /// Plans the move of the robots that the source still has, after the preparation.
    pub async fn plan_robots(&mut self) -> Result<Option<FleetPlan>, ClientError> {
        let source = (self.fleet).retain_cells(|cell| cell.cell_name == self.source.cell_name);
        let selector = Selector {
            site: Some(self.site.name.clone()),
            ..Selector::default()
        };
        let plan = match source.select_movable_robots(&selector).await {
            Err(ClientError::Input(InputError::NoMatch)) => return Ok(None),
            result => result?,
        };
        // This follows the robots, so that it has all of their zones.
        self.site = (self
            .source
            .get_site_directory()
            .await?
            .find_site(&self.site.name))?
        .clone();
        let sites = self.target.get_site_directory().await?;
        let zones = self.map_zones().await?;
        sites.find_zones(self.site.id, &zones.target_names)?;
        let zone_ids = zones.target_ids;
        let convert_zones = |zones: &ZoneSet| {
            ZoneSet::from_iter(zones.iter().map(|zone| zone_ids[usize::from(zone.0)]))
        };
        let create_admission = &|enrolment: &Enrolment| {
            let mut terms = enrolment.terms.clone().retain_zone_ends(|_| false);
            for (end, zones) in enrolment.terms.get_zone_ends() {
                terms = terms.with_zone_end(&convert_zones(zones), Some(*end));
            }
            Admission {
                zones: convert_zones(&enrolment.zones),
                terms,
            }
        };
        let destination = Destination {
            cell: self.target.clone(),
            site_id: self.site.id,
            create_admission,
        };
        destination.plan_arrivals(plan).await.map(Some)
    }

    /// Returns the target alone, among all cells.
    pub fn select_target(&self) -> Fleet {
        (self.fleet).retain_cells(|cell| cell.cell_name == self.target.cell_name)
    }

    /// Fails if the target has an operator of the site that the source has removed.
    fn check_removed_operators(
        &self,
        source: &Configuration,
        target: &Configuration,
    ) -> Result<(), InputError> {
        // A configuration that lacks the target removes an operator only from the source.
        for (key, operator) in &target.operators {
            if source.removed_operator_keys.contains(key)
                && operator.role.can_change_site(self.site.id)
            {
                let (name, cell) = (operator.name.clone(), self.target.get_name_or_default());
                return Err(InputError::RemovedOperatorInTarget { name, cell });
            }
        }
        Ok(())
    }

    /// Returns the command that opens the zones that only the target has retired, and the zones that only
    /// the source has retired.
    fn plan_zone_states(
        &self,
        zones: &ZoneMapping,
        source_retired: &RetiredZones,
        target_retired: &RetiredZones,
    ) -> (Option<Command>, Vec<(ZoneId, String)>) {
        let site_id = self.site.id;
        let (mut zone_names, mut retirements) = (Vec::new(), Vec::new());
        for (index, (name, zone_id)) in
            (0..).zip(self.site.zone_names.iter().zip(&zones.target_ids))
        {
            match (
                source_retired.has_zone(site_id, ZoneId(index)),
                target_retired.has_zone(site_id, *zone_id),
            ) {
                (false, true) => zone_names.push(zones.target_names[usize::from(index)].clone()),
                (true, false) => retirements.push((*zone_id, name.clone())),
                _ => {}
            }
        }
        let reopening = (!zone_names.is_empty()).then_some(Command::AddZones {
            site_id,
            zone_names,
        });
        (reopening, retirements)
    }

    /// A zone of the target is the source's if they have or had a common name.
    async fn map_zones(&self) -> Result<ZoneMapping, ClientError> {
        let site_id = self.site.id;
        let (source, target) = tokio::try_join!(
            self.source.get_zone_names(site_id),
            self.target.get_zone_names(site_id)
        )?;
        let (mut mapping, mut zone_count) = (ZoneMapping::default(), target.current.len());
        for (source_id, current_name) in (0..).map(ZoneId).zip(&self.site.zone_names) {
            let names = source
                .iter_names()
                .filter(|(_, zone_id)| *zone_id == source_id);
            let mut names = Vec::from_iter(names.map(|(name, _)| name));
            let existing_id = names.iter().find_map(|name| target.find_zone(name));
            let mut name = existing_id
                .and_then(|zone_id| target.current.get(usize::from(zone_id.0)))
                .unwrap_or(current_name);
            mapping.target_names.push(name.clone());
            mapping
                .target_ids
                .push(existing_id.unwrap_or(ZoneId(zone_count as u16)));
            zone_count += usize::from(existing_id.is_none());
            names.retain(|name| *name != current_name && target.find_zone(name).is_none());
            super::plan::remove_repeats(&mut names, |name| *name);
            for new_name in names.into_iter().chain([current_name]) {
                if new_name != name {
                    mapping.renames.push(Command::RenameZone {
                        site_id,
                        name: name.clone(),
                        new_name: new_name.clone(),
                    });
                    name = new_name;
                }
            }
        }
        Ok(mapping)
    }
}
