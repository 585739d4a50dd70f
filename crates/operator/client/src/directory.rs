//! Translates between the names that operators use and the IDs in decisions.

use std::collections::{BTreeMap, HashMap};

use qlease_config::CellName;
use qlease_core::{Digest, GrantTerms, RobotId, SiteId, WallTime, ZoneId, ZoneSet};
use qlease_registry::{
    Command, Labels, Query, QueryResult, RobotRecord, RobotStatus, SiteDefinition, SiteSummary,
};
use serde::Serialize;

use crate::read::read_result;
use crate::{Client, ClientError, InputError, format_time};

/// The names of all sites and zones. A name never denotes another one, so an old directory stays true.
#[derive(Clone, Debug, Default)]
pub struct SiteDirectory {
    sites: HashMap<SiteId, SiteSummary>,
    /// Empty, except from a client of [`Client::with_former_zone_names`].
    former_zone_names: HashMap<SiteId, Vec<(String, ZoneId)>>,
    /// The cell that descriptions name.
    pub(crate) cell: Option<CellName>,
    /// The time at which descriptions judge the ends of grants, unless it is this machine's present.
    pub time: Option<WallTime>,
}

/// A robot with names in place of IDs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RobotView {
    /// The robot's ID.
    pub id: RobotId,
    /// Its life cycle state.
    pub status: RobotStatus,
    /// Its version (R5), which is 0 for an unknown ID.
    pub version: u64,
    /// Its cell, if the configuration names cells.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellName>,
    /// Its site, if it is enrolled.
    pub site: Option<String>,
    /// The zones to which it is admitted while it is active.
    pub zones: Vec<String>,
    /// Its labels.
    pub labels: Labels,
    /// The hash of its public key, if it is enrolled.
    pub key_hash: Option<Digest>,
    /// The terms of its grant.
    #[serde(flatten)]
    pub terms: TermsView,
}

/// [`GrantTerms`] with names, and times in RFC 3339 form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TermsView {
    /// The end of the grant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until: Option<String>,
    /// The end of each admission that has one of its own, by zone.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub zones_until: BTreeMap<String, String>,
    /// Whether a fleet proxy holds the grant for a vehicle without an agent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub proxied: bool,
}

/// The retired zones of all sites. They stay in [`SiteSummary::zone_names`], whose indexes are the IDs.
#[derive(Clone, Debug, Default)]
pub struct RetiredZones(BTreeMap<SiteId, ZoneSet>);

impl RetiredZones {
    /// Iterates over the other zones of `site`.
    pub fn iter_open_zones<'a>(
        &'a self,
        site: &'a SiteSummary,
    ) -> impl Iterator<Item = (ZoneId, &'a String)> + Clone {
        let zones = (0..).map(ZoneId).zip(&site.zone_names);
        zones.filter(|(zone_id, _)| !self.has_zone(site.id, *zone_id))
    }

    pub(crate) fn has_zone(&self, site_id: SiteId, zone_id: ZoneId) -> bool {
        (self.0.get(&site_id)).is_some_and(|zones| zones.contains(zone_id))
    }

    /// Returns `site` with only its open zones, for display.
    pub fn omit_zones(&self, site: &SiteSummary) -> SiteSummary {
        SiteSummary {
            zone_names: self
                .iter_open_zones(site)
                .map(|(_, name)| name.clone())
                .collect(),
            ..site.clone()
        }
    }
}

impl Client {
    /// Reads the retired zones.
    pub async fn get_retired_zones(&self) -> Result<RetiredZones, ClientError> {
        if !self.has_latest_rules().await? {
            return Ok(RetiredZones::default());
        }
        read_result!(self, Query::RetiredZones, QueryResult::RetiredZones(zones) => RetiredZones(zones.into_iter().collect()))
    }

    /// Reads the current and former zone names of a site. It needs the latest rules.
    pub async fn get_zone_names(
        &self,
        site_id: SiteId,
    ) -> Result<qlease_core::zone_names::ZoneNameList, ClientError> {
        self.require_latest_rules().await?;
        read_result!(self, Query::ZoneNames(site_id), QueryResult::ZoneNames(names) => names)
    }

    /// Reads the names of all sites and zones.
    pub async fn get_site_directory(&self) -> Result<SiteDirectory, ClientError> {
        let mut directory = self.create_site_directory(self.list_sites().await?);
        if self.accepts_former_zone_names && self.has_latest_rules().await? {
            for &site_id in directory.sites.keys() {
                let names = self.get_zone_names(site_id).await?;
                directory.former_zone_names.insert(site_id, names.former);
            }
        }
        Ok(directory)
    }

    /// Returns a client for input that may precede the rename of a zone.
    pub fn with_former_zone_names(&self) -> Self {
        let mut client = self.clone();
        client.accepts_former_zone_names = true;
        client
    }

    /// Also reads the names of retired sites, which roles and the audit log still refer to. The
    /// result is for descriptions only, because it finds a retired site as if it were open.
    pub async fn get_full_site_directory(&self) -> Result<SiteDirectory, ClientError> {
        let (mut sites, retired_sites) =
            tokio::try_join!(self.list_sites(), self.read_sites(Query::RetiredSites))?;
        sites.extend(retired_sites);
        Ok(self.create_site_directory(sites))
    }

    /// Creates the directory of this cell's `sites`.
    pub fn create_site_directory(&self, sites: Vec<SiteSummary>) -> SiteDirectory {
        SiteDirectory {
            cell: self.cell_name.clone(),
            ..sites.into_iter().collect()
        }
    }
}

impl FromIterator<SiteSummary> for SiteDirectory {
    fn from_iter<I: IntoIterator<Item = SiteSummary>>(sites: I) -> Self {
        Self {
            sites: sites.into_iter().map(|site| (site.id, site)).collect(),
            former_zone_names: HashMap::new(),
            cell: None,
            time: None,
        }
    }
}

impl SiteDirectory {
    /// Finds the site called `name`.
    pub fn find_site(&self, name: &str) -> Result<&SiteSummary, InputError> {
        let site = self
            .sites
            .get(&SiteId::from_name(name))
            .filter(|site| site.name == name);
        site.ok_or_else(|| InputError::UnknownSite(name.into()))
    }

    /// Plans the command that creates the site of `definition` or its missing zones, if any.
    pub fn plan_site(&self, definition: &SiteDefinition) -> Option<Command> {
        let Ok(existing) = self.find_site(&definition.name) else {
            return Some(Command::CreateSite(definition.clone()));
        };
        let mut zone_names = definition.zone_names.clone();
        zone_names.retain(|name| self.find_zone(existing.id, name).is_err());
        (!zone_names.is_empty()).then_some(Command::AddZones {
            site_id: existing.id,
            zone_names,
        })
    }

    /// Finds the zone called `name` in a site.
    pub(crate) fn find_zone(&self, site_id: SiteId, name: &str) -> Result<ZoneId, InputError> {
        let site = self.sites.get(&site_id);
        let index =
            site.and_then(|site| site.zone_names.iter().position(|zone| zone == name.trim()));
        let mut former_names = self.former_zone_names.get(&site_id).into_iter().flatten();
        index
            .map(|index| ZoneId(index as u16))
            .or_else(|| Some(former_names.find(|(zone, _)| zone == name.trim())?.1))
            .ok_or_else(|| InputError::UnknownZone {
                site: self.get_site_name(site_id),
                zone: name.into(),
            })
    }

    /// Finds all of the zones called `names` in a site.
    pub fn find_zones(&self, site_id: SiteId, names: &[String]) -> Result<ZoneSet, InputError> {
        names
            .iter()
            .map(|name| self.find_zone(site_id, name))
            .collect()
    }

    /// Iterates over the names of all sites and zones.
    pub(crate) fn iter_names(&self) -> impl Iterator<Item = &str> {
        let names =
            (self.sites.values()).flat_map(|site| site.zone_names.iter().chain([&site.name]));
        names.map(String::as_str)
    }

    /// Returns the name of a site, or `#ID` if it is unknown.
    pub fn get_site_name(&self, site_id: SiteId) -> String {
        self.sites
            .get(&site_id)
            .map_or_else(|| format!("#{site_id}"), |site| site.name.clone())
    }

    /// Returns the name of each zone, or `#ID` if it is unknown.
    pub(crate) fn get_zone_names(&self, site_id: Option<SiteId>, zones: &ZoneSet) -> Vec<String> {
        let site = site_id.and_then(|site_id| self.sites.get(&site_id));
        let get_name = |ZoneId(index)| {
            let name = site.and_then(|site| site.zone_names.get(usize::from(index)));
            name.cloned().unwrap_or_else(|| format!("#{index}"))
        };
        zones.iter().map(get_name).collect()
    }

    /// Returns the time at which descriptions judge the ends of grants.
    pub fn get_time(&self) -> WallTime {
        self.time.unwrap_or_else(qlease_clock::read_wall_time)
    }

    pub(crate) fn create_terms_view(&self, site_id: SiteId, terms: &GrantTerms) -> TermsView {
        let zone_ends = terms.get_zone_ends().iter().flat_map(|(end, zones)| {
            let names = self.get_zone_names(Some(site_id), zones).into_iter();
            names.map(|name| (name, format_time(*end)))
        });
        TermsView {
            until: terms.get_end().map(format_time),
            zones_until: zone_ends.collect(),
            proxied: terms.is_proxied(),
        }
    }

    /// Replaces the IDs in `record` with names.
    pub fn describe_robot(&self, robot_id: &RobotId, record: &RobotRecord) -> RobotView {
        let enrolment = record.enrolment.as_ref();
        let site_id = enrolment.map(|enrolment| enrolment.site_id);
        RobotView {
            id: robot_id.clone(),
            status: record.get_status_at(self.get_time()),
            version: record.version,
            cell: self.cell.clone(),
            site: site_id.map(|site_id| self.get_site_name(site_id)),
            zones: enrolment.map_or_else(Vec::new, |enrolment| {
                self.get_zone_names(site_id, &enrolment.zones)
            }),
            labels: enrolment
                .map(|enrolment| enrolment.labels.clone())
                .unwrap_or_default(),
            key_hash: enrolment.map(|enrolment| enrolment.key_hash),
            terms: enrolment.map_or_else(TermsView::default, |enrolment| {
                self.create_terms_view(enrolment.site_id, &enrolment.terms)
            }),
        }
    }
}
