//! Selects robots by ID, site, zone, label and revocation, and defines the operations on them.

use std::collections::BTreeSet;

use qlease_core::{Digest, RobotId, ZoneSet};
use qlease_registry::{DecisionDigest, Labels, RobotAction, RobotFilter, RobotRecord, RobotStatus};
use serde::{Deserialize, Serialize};

use crate::input::{
    AnnotatedIds, EnrolledWords, deserialize_labels, find_digitless_words, split_id_text,
};
use crate::{
    Client, ClientError, InputError, RobotView, SiteDirectory, UnappliedCause, UnappliedId,
};

/// Conditions that a robot must meet, all of them. The default value selects every robot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selector {
    /// IDs, of which the robot has one. Each element is text that [`crate::split_robot_ids`] splits.
    pub ids: Vec<String>,
    /// The name of the robot's site.
    pub site: Option<String>,
    /// Zones of `site`, of which the robot has at least one.
    pub zones: Vec<String>,
    /// Labels that the robot has.
    #[serde(deserialize_with = "deserialize_labels")]
    pub labels: Labels,
    /// The robot's status.
    pub status: Option<RobotStatus>,
    /// A substring of the robot's ID, in any letter case.
    pub search: String,
    /// Revocations, of which at least one covers the robot.
    pub revoked_by: Vec<DecisionDigest>,
}

/// The robots that a [`Selector`] matched, at the versions that were read.
#[derive(Clone, Debug)]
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
    Admit {
        zones: Vec<String>,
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
            let (mut robot_ids, invalid_ids) =
                self.parse_ids(selector, AnnotatedIds::Select).await?;
            if let Some(invalid) = invalid_ids.into_iter().next() {
                return Err(InputError::InvalidId(invalid.message).into());
            }
            robot_ids.retain(|id| Some(id) > cursor.as_ref());
            let mut robots = self.get_robots_with_ids(robot_ids).await?;
            let is_match = filter.create_predicate();
            robots.retain(|(id, record)| is_match(id, record));
            let next_cursor = (robots.len() > limit).then(|| robots[limit - 1].0.clone());
            robots.truncate(limit);
            (robots, next_cursor)
        };
        let robots = self
            .filter_by_revocation(robots, &selector.revoked_by)
            .await?;
        Ok((Selection { sites, robots }, next_cursor))
    }

    /// Does [`Selector::parse_ids`], after reading which of the ordinary words are IDs of robots.
    pub(crate) async fn parse_ids(
        &self,
        selector: &Selector,
        annotated_ids: AnnotatedIds,
    ) -> Result<(Vec<RobotId>, Vec<UnappliedId>), ClientError> {
        let texts = selector
            .ids
            .iter()
            .filter(|text| RobotId::new(text).is_err());
        let words = BTreeSet::from_iter(texts.flat_map(|text| find_digitless_words(text)));
        let mut robots = self.get_robots_with_ids(Vec::from_iter(words)).await?;
        robots.retain(|(_, record)| record.status != RobotStatus::Unenrolled);
        let enrolled = EnrolledWords(robots.into_iter().map(|(id, _)| id).collect());
        Ok(selector.parse_ids(&enrolled, annotated_ids)?)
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
        let robot_revocations = self.get_revocations(&robots).await?;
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

const AMBIGUOUS_ROW_MESSAGE: &str = "this row may be a title, a note, another column or another \
    section, so it selects no robot; put each ID in a row of its own, or in a column named \"id\"";

impl Selector {
    /// Returns whether there is no condition, so that every robot matches.
    pub fn is_unconditional(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn has_only_ids(&self) -> bool {
        Self {
            ids: Vec::new(),
            ..self.clone()
        }
        .is_unconditional()
    }

    /// Returns the valid IDs in order and without duplicates, and the invalid ones. Text without any
    /// ID is an error, because ignoring it would widen the selection.
    pub(crate) fn parse_ids(
        &self,
        enrolled: &EnrolledWords,
        annotated_ids: AnnotatedIds,
    ) -> Result<(Vec<RobotId>, Vec<UnappliedId>), InputError> {
        let words: BTreeSet<_> = self
            .ids
            .iter()
            .flat_map(|text| split_id_text(text, enrolled, annotated_ids))
            .collect();
        if words.is_empty() {
            return Err(InputError::NoIds);
        }
        let (mut robot_ids, mut invalid_ids) = (Vec::new(), Vec::new());
        for word in words {
            match RobotId::new(&word) {
                Ok(robot_id) => robot_ids.push(robot_id),
                Err(error) => invalid_ids.push(UnappliedId {
                    message: if word.contains([' ', '\t', ',', ';', '|']) {
                        AMBIGUOUS_ROW_MESSAGE.into()
                    } else {
                        error.to_string()
                    },
                    id: word,
                    cause: UnappliedCause::Invalid,
                    suggestions: Vec::new(),
                }),
            }
        }
        Ok((robot_ids, invalid_ids))
    }

    /// Resolves the names. The filter omits `ids` and `revoked_by`.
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
            status: self
                .status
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
    /// An action that adds trust expects the version in `record`, so it fails if the robot has changed
    /// since the preview (R5).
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
        Ok(match self {
            Self::Admit { zones } => {
                let site_id = get_enrolment()?.site_id;
                RobotAction::Admit {
                    site_id,
                    expected_version,
                    zones: sites.find_zones(site_id, zones)?,
                }
            }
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
            Self::Retire => RobotAction::Retire,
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
