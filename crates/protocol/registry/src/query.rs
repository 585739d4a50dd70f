//! Reads of the replicated state.
//!
//! A result is a pure function of the query and the log, so correct replicas at one height give
//! equal bytes and a client can compare them. Every query has bounded work and size.

mod answer;
pub(crate) mod scope;
mod site_robots;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::read_bounded_vec;
use qlease_core::directory::GatewayDirectory;
use qlease_core::{Digest, Epoch, Height, RobotId, SiteId, SiteVersion, WallTime, ZoneId, ZoneSet};
use serde::Serialize;

pub(crate) use self::answer::create_range_after;
pub use self::site_robots::{SiteRobot, SiteRobotQuery};
use crate::limits::PAGE_ROBOT_COUNT_MAX;
use crate::{
    Configuration, DecisionDigest, DecisionRecord, GatewayKeyRecord, Genesis, JoinTokenRecord,
    Labels, LimitUsage, LogEntry, LogMatches, LogSearch, Revocations, RobotAction, RobotRecord,
    RobotStatus, RulesVersion,
};

/// A read. The result is the [`QueryResult`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The initial state.
    Genesis,
    /// Operators and replicas.
    Configuration,
    /// A page of sites in ID order.
    Sites {
        /// The last site of the previous page.
        after: Option<SiteId>,
    },
    /// The records of at most [`PAGE_ROBOT_COUNT_MAX`] IDs.
    Robots(Vec<RobotId>),
    /// A page of robots in ID order.
    RobotPage {
        /// Which robots to return.
        filter: RobotFilter,
        /// The `next_cursor` of the previous page.
        cursor: Option<RobotId>,
        /// The most robots to return. The replica clamps it to its own limit.
        limit: u32,
    },
    /// The latest applied changes of a robot, newest first.
    RobotHistory(RobotId),
    /// The result of a decision.
    Decision(DecisionDigest),
    /// The end of the audit log.
    LogHead,
    /// A page of the audit log, which may end before `last_sequence`.
    LogEntries {
        /// The first entry.
        first_sequence: u64,
        /// The last entry.
        last_sequence: u64,
    },
    /// The version of each of at most [`PAGE_ROBOT_COUNT_MAX`] IDs, and the revocations that cover
    /// it. Needs rules version 2.
    Revocations(Vec<RobotId>),
    /// The growth limits whose usage is not zero. Needs rules version 2.
    LimitUsage,
    /// The gateway keys, and whether feeds require one. Needs rules version 2.
    GatewayKeys,
    /// The join tokens of a site. Needs rules version 2.
    JoinTokens(SiteId),
    /// The published gateway addresses. Needs rules version 2.
    GatewayDirectory,
    /// The audit log entries that match a filter. Needs rules version 2.
    LogMatches(LogSearch),
    /// Does `Sites` for the retired sites. Needs rules version 3.
    RetiredSites(Option<SiteId>),
    /// A page of the current and retired robot keys above this hash, in order. Only the last page has
    /// fewer than [`PAGE_KEY_COUNT_MAX`](crate::limits::PAGE_KEY_COUNT_MAX). Needs rules version 4.
    UsedRobotKeys(Option<Digest>),
    /// The policy and the map of a site, which are empty for an unknown site. Needs rules version 5.
    SiteSettings(SiteId),
    /// The details of at most [`PAGE_ROBOT_COUNT_MAX`] IDs, or of the first ones that fill a page.
    /// Needs rules version 5.
    RobotDetails(Vec<RobotId>),
    /// A page of the robots that are or were in a site. Needs rules version 5.
    SiteRobots(SiteRobotQuery),
    /// The restores that led to the cluster, and the start of its log. Needs rules version 5.
    Lineage,
    /// The page with this index of the state at which the log starts. Needs rules version 5.
    BasePage(u32),
    /// For each of at most [`PAGE_ROBOT_COUNT_MAX`] key hashes, whether a robot has or had it. Needs
    /// rules version 5.
    RobotKeyUses(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")] Vec<Digest>,
    ),
    /// The cells to which robots may move. Needs rules version 5.
    PeerCells,
    /// The hash of the itinerary of each of at most [`PAGE_ROBOT_COUNT_MAX`] IDs. Needs rules version 5.
    ItineraryHashes(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")] Vec<RobotId>,
    ),
    /// An itinerary or one of its documents, by hash. Needs rules version 5.
    MoveDocument(Digest),
    /// A page of the robots after this ID, as they were at the last pruning. Needs rules version 5.
    BaseRobots(Option<RobotId>),
    /// The alerts at this time. Needs rules version 5.
    Alerts(WallTime),
    /// The retired zones of each site that has any. Needs rules version 5.
    RetiredZones,
    /// The current and former zone names of a site, which are empty for an unknown site. Needs rules version 5.
    ZoneNames(SiteId),
}

/// A result with the state at which a replica computed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueryAnswer {
    /// The replica's epoch.
    pub epoch: Epoch,
    /// The replica's applied height.
    pub height: Height,
    /// The result.
    pub result: QueryResult,
}

/// The result of the [`Query`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "`Query` describes each variant")]
pub enum QueryResult {
    Genesis(Genesis),
    Configuration(Configuration),
    Sites {
        sites: Vec<SiteSummary>,
        has_more: bool,
    },
    Robots(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")]
        Vec<Option<RobotRecord>>,
    ),
    RobotPage(RobotPage),
    RobotHistory(Vec<RobotEvent>),
    Decision(Option<DecisionRecord>),
    LogHead(LogHead),
    LogEntries(Vec<LogEntry>),
    Revocations(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")]
        Vec<(u64, Revocations)>,
    ),
    LimitUsage(Vec<LimitUsage>),
    /// The result of [`Query::create_rules_version_query`].
    RulesVersion(RulesVersion),
    GatewayKeys {
        is_required: bool,
        records: Vec<GatewayKeyRecord>,
    },
    JoinTokens(Vec<JoinTokenRecord>),
    GatewayDirectory(GatewayDirectory),
    LogMatches(LogMatches),
    UsedRobotKeys(Vec<Digest>),
    SiteSettings(crate::SiteSettings),
    RobotDetails(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")]
        Vec<crate::RobotDetails>,
    ),
    SiteRobots {
        robots: Vec<(RobotId, SiteRobot)>,
        next_cursor: Option<RobotId>,
    },
    Lineage(crate::Lineage),
    BasePage(crate::StatePage),
    /// Replaces `LogEntries` if the log starts after `first_sequence`. It has the sequence before the first entry.
    LogStart(u64),
    RobotKeyUses(Vec<bool>),
    PeerCells(Vec<crate::PeerCell>),
    ItineraryHashes(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAGE_ROBOT_COUNT_MAX>")]
        Vec<Option<Digest>>,
    ),
    MoveDocument(Option<Vec<u8>>),
    /// Replaces `Decision` for a pruned decision. It has the sequence.
    PrunedDecision(u64),
    BaseRobots(crate::BaseRobotPage),
    Alerts(crate::Alerts),
    /// Replaces `LogEntries` for a key that reads only some sites: their parts of the entries before `next_sequence`.
    ReadableEntries {
        entries: Vec<LogEntry>,
        next_sequence: u64,
    },
    RetiredZones(Vec<(SiteId, ZoneSet)>),
    ZoneNames(qlease_core::zone_names::ZoneNameList),
}

/// The end of the audit log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LogHead {
    /// The number of applied decisions.
    pub sequence: u64,
    /// The hash of the log.
    pub log_hash: Digest,
    /// The last decision, or zero if there is none.
    pub decision_digest: DecisionDigest,
}

impl From<&DecisionRecord> for LogHead {
    fn from(record: &DecisionRecord) -> Self {
        Self {
            sequence: record.sequence,
            log_hash: record.log_hash,
            decision_digest: record.digest,
        }
    }
}

/// A site's names and counts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SiteSummary {
    /// The site's ID.
    pub id: SiteId,
    /// The site's name.
    pub name: String,
    /// The zone names, indexed by zone ID.
    pub zone_names: Vec<String>,
    /// The version of the latest header.
    pub version: SiteVersion,
    /// The number of robots with a grant.
    pub active_count: u32,
    /// The number of revoked robots.
    pub revoked_count: u32,
}

/// A conjunction of conditions on a robot. The default value matches every robot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotFilter {
    /// The robot's site.
    pub site_id: Option<SiteId>,
    /// Zones of that site, of which the robot has at least one. An empty set matches every robot.
    pub zones: ZoneSet,
    /// Labels that the robot has, all of them.
    pub labels: Labels,
    /// The robot's status.
    pub status: Option<RobotStatus>,
    /// A substring of the robot's ID, compared without regard to ASCII case.
    pub id_substring: String,
}

/// A page of robots. It can be short or empty and still have a successor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotPage {
    /// The matching robots in ID order.
    pub robots: Vec<(RobotId, RobotRecord)>,
    /// The cursor of the next page, or `None` on the last page.
    pub next_cursor: Option<RobotId>,
}

/// One applied change of a robot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotEvent {
    /// The robot's version after the change.
    pub version: u64,
    /// The change.
    pub action: RobotAction,
    /// The decision's audit log sequence.
    pub sequence: u64,
    /// The decision's digest.
    pub digest: DecisionDigest,
    /// The decision's [`LogEntry::get_time`].
    pub created_at: WallTime,
    /// The author's name.
    pub author: String,
    /// The author's reason.
    pub reason: String,
}

impl RobotFilter {
    /// Creates the predicate of this filter.
    pub fn create_predicate(&self) -> impl Fn(&RobotId, &RobotRecord) -> bool {
        let zone_ids: Vec<ZoneId> = self.zones.iter().collect();
        move |robot_id, record| {
            let is_enrolment_match = match &record.enrolment {
                Some(enrolment) => {
                    self.site_id
                        .is_none_or(|site_id| site_id == enrolment.site_id)
                        && (zone_ids.is_empty()
                            || zone_ids
                                .iter()
                                .any(|&zone_id| enrolment.zones.contains(zone_id)))
                        && self.labels.is_subset_ignoring_case(&enrolment.labels)
                }
                None => self.site_id.is_none() && zone_ids.is_empty() && self.labels.is_empty(),
            };
            is_enrolment_match
                && self.status.is_none_or(|status| status == record.status)
                && contains_ignoring_case(robot_id.as_str(), &self.id_substring)
        }
    }
}

fn contains_ignoring_case(text: &str, substring: &str) -> bool {
    substring.is_empty()
        || text
            .as_bytes()
            .windows(substring.len())
            .any(|window| window.eq_ignore_ascii_case(substring.as_bytes()))
}
