//! Selects robots by ID, site, zone, label and revocation, and defines the operations on them.

mod ambiguity;
mod ids;
mod lookup;
mod notes;
mod spelling;

use futures::future::join_all;
use qlease_core::{Admission, Digest, GrantTerms, RobotId, WallTime, ZoneSet};
use qlease_registry::{
    DecisionDigest, Enrolment, Labels, RobotAction, RobotFilter, RobotRecord, RobotStatus,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use self::lookup::Lookup;
use crate::fleet::{FleetReader, RecordScope};
use crate::input::deserialize_labels;
use crate::{ChangePlan, Client, ClientError, EndTime, InputError, RobotView, SiteDirectory};

/// Conditions that a robot must meet, all of them. The default value selects every robot.
///
/// Deserialization rejects a condition that is present and empty, because ignoring it would widen
/// the selection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selector {
    /// IDs, of which the robot has one. Each element is one ID, or the text of a list or a table.
    #[serde(deserialize_with = "deserialize_condition")]
    pub ids: Vec<String>,
    /// The header of the column that holds the IDs, if the text is a table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// Whether each element of `ids` is meant as one ID, and is reported if it is invalid.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_literal_ids: bool,
    /// Whether the first element of `ids` joins the arguments of a command.
    #[serde(skip)]
    pub has_arguments: bool,
    /// The name of the robot's site.
    pub site: Option<String>,
    /// Zones of `site`, of which the robot has at least one.
    #[serde(deserialize_with = "deserialize_condition")]
    pub zones: Vec<String>,
    /// Labels that the robot has.
    #[serde(deserialize_with = "deserialize_label_condition")]
    pub labels: Labels,
    /// The robot's status.
    pub status: Option<RobotStatus>,
    /// A substring of the robot's ID, in any letter case.
    #[serde(deserialize_with = "deserialize_condition")]
    pub search: String,
    /// Revocations, of which at least one covers the robot.
    #[serde(deserialize_with = "deserialize_condition")]
    pub revoked_by: Vec<DecisionDigest>,
    /// A time by which the robot's grant, or one of its admissions, ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ends_by: Option<EndTime>,
}

fn deserialize_condition<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default + PartialEq,
{
    reject_empty_condition(T::deserialize(deserializer)?)
}

fn deserialize_label_condition<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Labels, D::Error> {
    reject_empty_condition(deserialize_labels(deserializer)?)
}

fn reject_empty_condition<T: Default + PartialEq, E: Error>(value: T) -> Result<T, E> {
    if value == T::default() {
        return Err(E::custom(
            "condition is empty; give it a value, or omit the field",
        ));
    }
    Ok(value)
}

/// The robots that a [`Selector`] matched, at the versions that were read.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The names of sites and zones.
    pub sites: SiteDirectory,
    /// The robots in ID order. An unknown ID has the default record.
    pub robots: Vec<(RobotId, RobotRecord)>,
}

/// One page of a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RobotViewPage {
    /// The robots in ID order.
    pub robots: Vec<RobotView>,
    /// The cursor of the next page, or `None` on the last page.
    pub next_cursor: Option<RobotId>,
}

/// A [`RobotAction`] with names in place of IDs, and without a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
#[allow(missing_docs, reason = "`RobotAction` describes each variant")]
pub enum RobotOperation {
    /// Admits to `zones` until `until`, or without an end of their own.
    Admit {
        zones: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        until: Option<EndTime>,
    },
    /// Replaces the end of the whole grant.
    SetEnd {
        until: EndTime,
    },
    /// Sets or clears the mark of a proxied vehicle.
    SetProxied {
        proxied: bool,
    },
    RemoveZones {
        zones: Vec<String>,
    },
    Revoke,
    Reinstate,
    Move {
        site: String,
        zones: Vec<String>,
    },
    Retire,
    RotateKey {
        key_hash: Digest,
    },
    SetLabels {
        #[serde(deserialize_with = "deserialize_labels")]
        labels: Labels,
    },
    /// Sets `labels`, removes the keys in `remove`, and keeps the robot's other labels.
    UpdateLabels {
        #[serde(default, deserialize_with = "deserialize_labels")]
        labels: Labels,
        #[serde(default)]
        remove: Vec<String>,
    },
    Release,
}

impl Client {
    /// Reads all robots that `selector` matches.
    pub async fn select_robots(&self, selector: &Selector) -> Result<Selection, ClientError> {
        Ok(self.select_page(selector, None, usize::MAX).await?.0)
    }

    /// Reads at most `limit` robots that `selector` matches and that follow `cursor`.
    pub async fn search_robots(
        &self,
        selector: &Selector,
        cursor: Option<RobotId>,
        limit: usize,
    ) -> Result<RobotViewPage, ClientError> {
        let (selection, next_cursor) = self.select_page(selector, cursor, limit.max(1)).await?;
        Ok(RobotViewPage {
            robots: selection.describe_robots(),
            next_cursor,
        })
    }

    async fn select_page(
        &self,
        selector: &Selector,
        cursor: Option<RobotId>,
        limit: usize,
    ) -> Result<(Selection, Option<RobotId>), ClientError> {
        let sites = self.get_site_directory().await?;
        let filter = selector.create_filter(&sites)?;
        let (robots, next_cursor) = if selector.ids.is_empty() {
            let page = self.get_robot_page(&filter, cursor, limit).await?;
            (page.robots, page.next_cursor)
        } else {
            let reader = FleetReader::new(self.clone().into());
            let result = reader.identify_listed_robots(selector).await;
            let mut robots = reader.require_complete(result)?;
            robots.retain(|(id, _)| Some(id) > cursor.as_ref());
            let is_match = filter.create_predicate();
            robots.retain(|(id, record)| is_match(id, record));
            let next_cursor = (robots.len() > limit).then(|| robots[limit - 1].0.clone());
            robots.truncate(limit);
            (robots, next_cursor)
        };
        Ok((
            self.finish_selection(sites, robots, selector).await?,
            next_cursor,
        ))
    }

    /// Returns the `robots` that meet the conditions of `selector` other than its IDs.
    pub(crate) async fn filter_robots(
        &self,
        mut robots: Vec<(RobotId, RobotRecord)>,
        selector: &Selector,
    ) -> Result<Selection, ClientError> {
        let sites = self.get_site_directory().await?;
        let filter = selector.create_filter(&sites)?;
        let is_match = filter.create_predicate();
        robots.retain(|(robot_id, record)| is_match(robot_id, record));
        self.finish_selection(sites, robots, selector).await
    }

    /// Applies the conditions that [`Selector::create_filter`] omits.
    async fn finish_selection(
        &self,
        mut sites: SiteDirectory,
        mut robots: Vec<(RobotId, RobotRecord)>,
        selector: &Selector,
    ) -> Result<Selection, ClientError> {
        let mut enrolments = robots.iter().flat_map(|(_, record)| &record.enrolment);
        if sites.time.is_none()
            && enrolments.any(|enrolment| enrolment.terms.get_first_end().is_some())
        {
            sites.time = Some(self.read_corrected_time().await);
        }
        let is_match = selector.create_end_predicate(sites.get_time());
        robots.retain(|(_, record)| is_match(record));
        let robots = (self.filter_by_revocation(robots, &selector.revoked_by)).await?;
        Ok(Selection { sites, robots })
    }

    /// Pairs each of `robot_ids` with its record, which is the default value for an unknown ID.
    pub(crate) async fn get_robots_with_ids(
        &self,
        robot_ids: Vec<RobotId>,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        let records = self
            .get_robots(&robot_ids)
            .await?
            .into_iter()
            .map(Option::unwrap_or_default);
        Ok(robot_ids.into_iter().zip(records).collect())
    }

    /// Returns the `robots` that the change of one of `digests` revokes, or all if there is none.
    pub(crate) async fn filter_by_revocation(
        &self,
        robots: Vec<(RobotId, RobotRecord)>,
        digests: &[DecisionDigest],
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        if digests.is_empty() {
            return Ok(robots);
        }
        let robot_revocations = self.get_all_revocations(&robots).await?;
        let digests = self.expand_to_changes(digests, &robot_revocations).await?;
        let covered = robots
            .into_iter()
            .zip(robot_revocations)
            .filter(|(_, revocations)| {
                revocations
                    .recorded
                    .iter()
                    .any(|revocation| digests.contains(&revocation.digest))
            });
        Ok(covered.map(|(robot, _)| robot).collect())
    }
}

impl FleetReader {
    /// Reads the robots of each selected cell that `selector` matches.
    pub(crate) async fn select_robots(
        &self,
        selector: &Selector,
    ) -> Result<Vec<(Client, Selection)>, ClientError> {
        if selector.ids.is_empty() {
            let cells = self.list_selected_cells();
            return Ok(self
                .read_cells(&cells, |cell| cell.select_robots(selector))
                .await);
        }
        let robots = self.identify_listed_robots(selector).await?;
        let mut parts = self.split_robots(robots, RecordScope::All).await;
        parts.retain(|(cell, robots)| self.is_selected(cell) && !robots.is_empty());
        let filter_part = |(cell, robots): (Client, _)| async move {
            let result = cell.filter_robots(robots, selector).await;
            (cell, result)
        };
        Ok(self.keep_successes(join_all(parts.into_iter().map(filter_part)).await))
    }

    async fn identify_listed_robots(
        &self,
        selector: &Selector,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        let mut plan = ChangePlan::default();
        let robots = self
            .identify_robots(selector, Lookup::READ, &mut plan)
            .await?;
        match plan.not_applied.first() {
            Some(invalid) => Err(InputError::InvalidId(invalid.to_string()).into()),
            None => Ok(robots),
        }
    }
}

impl Selector {
    /// Returns whether there is no condition, so that every robot matches.
    pub fn is_unconditional(&self) -> bool {
        self.ids.is_empty() && self.has_only_ids()
    }

    pub(crate) fn has_only_ids(&self) -> bool {
        let Self {
            ids: _,
            column: _,
            has_literal_ids: _,
            has_arguments: _,
            site,
            zones,
            labels,
            status,
            search,
            revoked_by,
            ends_by,
        } = self;
        site.is_none()
            && zones.is_empty()
            && labels.is_empty()
            && status.is_none()
            && search.is_empty()
            && revoked_by.is_empty()
            && ends_by.is_none()
    }

    /// Creates the predicate of the conditions that depend on the time `now`.
    pub fn create_end_predicate(&self, now: WallTime) -> impl Fn(&RobotRecord) -> bool + use<> {
        let status = self.status;
        let latest_end =
            (self.ends_by.as_ref()).map(|time| time.resolve(now).unwrap_or(WallTime::MAX));
        move |record| {
            let find_end = || record.enrolment.as_ref()?.terms.get_first_end();
            status.is_none_or(|status| status == record.get_status_at(now))
                && latest_end.is_none_or(|latest| find_end().is_some_and(|end| end <= latest))
        }
    }

    /// Resolves the names. The filter omits `ids`, `revoked_by` and [`Self::create_end_predicate`].
    pub fn create_filter(&self, sites: &SiteDirectory) -> Result<RobotFilter, InputError> {
        let (site_id, zones) = match &self.site {
            Some(name) => {
                let site_id = sites.find_site(name)?.id;
                (Some(site_id), sites.find_zones(site_id, &self.zones)?)
            }
            None if self.zones.is_empty() => (None, ZoneSet::default()),
            None => return Err(InputError::ZoneWithoutSite),
        };
        Ok(RobotFilter {
            site_id,
            zones,
            labels: self.labels.clone(),
            status: (self.status)
                .map(|status| match status {
                    RobotStatus::Expired => RobotStatus::Active,
                    _ => status,
                })
                .or((!self.revoked_by.is_empty()).then_some(RobotStatus::Revoked)),
            id_substring: self.search.clone(),
        })
    }
}

impl Selection {
    /// Returns the robots with names in place of IDs.
    pub fn describe_robots(&self) -> Vec<RobotView> {
        self.robots
            .iter()
            .map(|(robot_id, record)| self.sites.describe_robot(robot_id, record))
            .collect()
    }
}

impl RobotOperation {
    /// Returns whether the operation can give no trust.
    pub fn only_removes_trust(&self) -> bool {
        matches!(self, Self::Revoke | Self::RemoveZones { .. } | Self::Retire)
    }

    /// Returns whether the entries depend on the present time.
    pub(crate) fn has_end(&self) -> bool {
        matches!(
            self,
            Self::Admit { until: Some(_), .. } | Self::SetEnd { .. }
        )
    }

    /// Returns whether the operation could change no robot.
    pub(crate) fn is_empty(&self) -> bool {
        match self {
            Self::Admit { zones, .. } | Self::RemoveZones { zones } => zones.is_empty(),
            Self::UpdateLabels { labels, remove } => {
                *labels == Labels::default() && remove.is_empty()
            }
            _ => false,
        }
    }

    /// An action that adds trust, or retires a robot that is not active, expects the version in
    /// `record`. It fails if the robot has changed since the preview (R5).
    pub(crate) fn plan_action(
        &self,
        sites: &SiteDirectory,
        robot_id: &RobotId,
        record: &RobotRecord,
    ) -> Result<RobotAction, InputError> {
        let expected_version = record.version;
        let get_enrolment = || {
            record
                .enrolment
                .as_ref()
                .ok_or_else(|| InputError::NotEnrolled(robot_id.clone()))
        };
        let replace_terms = |update: &dyn Fn(GrantTerms) -> GrantTerms| {
            get_enrolment().map(|enrolment| RobotAction::SetAdmission {
                expected_version,
                site_id: enrolment.site_id,
                admission: Admission {
                    zones: enrolment.zones.clone(),
                    terms: update(enrolment.terms.clone()),
                },
            })
        };
        Ok(match self {
            Self::Admit { zones, until } => {
                let (enrolment, now) = (get_enrolment()?, sites.get_time());
                let zones = sites.find_zones(enrolment.site_id, zones)?;
                let end = until
                    .as_ref()
                    .map_or(Ok(None), |until| until.resolve_future(now))?;
                let terms = GrantTerms::default().with_zone_end(&zones, end);
                plan_admission(record, enrolment, Admission { zones, terms }, now)
            }
            Self::SetEnd { until } => {
                let end = until.resolve_future(sites.get_time())?;
                replace_terms(&|terms| terms.with_end(end))?
            }
            Self::SetProxied { proxied } => replace_terms(&|terms| terms.with_proxied(*proxied))?,
            Self::RemoveZones { zones } => {
                let site_id = get_enrolment()?.site_id;
                RobotAction::RemoveZones {
                    site_id,
                    zones: sites.find_zones(site_id, zones)?,
                }
            }
            Self::Revoke => RobotAction::Revoke,
            Self::Reinstate => RobotAction::Reinstate { expected_version },
            Self::Move { site, zones } => {
                let site_id = sites.find_site(site)?.id;
                RobotAction::Move {
                    expected_version,
                    site_id,
                    zones: sites.find_zones(site_id, zones)?,
                }
            }
            Self::Retire if record.status == RobotStatus::Active => RobotAction::Retire,
            Self::Retire => RobotAction::RetireInactive { expected_version },
            Self::Release => RobotAction::Release { expected_version },
            Self::RotateKey { key_hash } => RobotAction::RotateKey {
                expected_version,
                key_hash: *key_hash,
            },
            Self::UpdateLabels { labels, remove } => RobotAction::SetLabels {
                expected_version,
                labels: get_enrolment()?.labels.remove_keys(remove).merge(labels)?,
            },
            Self::SetLabels { labels } => RobotAction::SetLabels {
                expected_version,
                labels: labels.clone(),
            },
        })
    }
}

/// Plans `admission`. If the grant has no room for its end, the admissions that ended by `now` go.
fn plan_admission(
    record: &RobotRecord,
    enrolment: &Enrolment,
    admission: Admission,
    now: WallTime,
) -> RobotAction {
    let (expected_version, site_id) = (record.version, enrolment.site_id);
    let mut result = enrolment.to_admission().add_zones(&admission);
    if !result.terms.is_too_large() || record.status != RobotStatus::Active {
        return RobotAction::Admit {
            expected_version,
            site_id,
            admission,
        };
    }
    let ended = result
        .terms
        .get_zone_ends()
        .iter()
        .filter(|(end, _)| *end <= now);
    ended
        .flat_map(|(_, zones)| zones.iter())
        .for_each(|zone| result.zones.remove(zone));
    result.terms = result
        .terms
        .retain_zone_ends(|zone| result.zones.contains(zone));
    RobotAction::SetAdmission {
        expected_version,
        site_id,
        admission: result,
    }
}
