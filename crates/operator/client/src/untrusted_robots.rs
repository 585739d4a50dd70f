//! Follows the robots that a site must not let move, with little traffic for its uplink.
//!
//! The client mirrors the robots that are or were in the site, and after each decision asks only for
//! those that have changed. Three loops fill the mirror, so that nothing delays a revocation: one for
//! the site's revoked robots, one for the others, and one for those whose past only the log has. A fourth
//! compares the ends of grants with the replicas' clocks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::{Digest, RobotId, SiteId, WallTime};
use qlease_registry::{
    Labels, Query, QueryResult, RobotFilter, RobotStatus, SiteRelation, SiteRobot, SiteRobotQuery,
};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::read::read_result;
use crate::robot_details::DetailScope;
use crate::{Client, ClientError};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After a hint, the head is read at this interval, this often or until it changes.
const HINTED_POLL_INTERVAL: Duration = Duration::from_millis(25);
const HINTED_POLL_COUNT: u32 = 12;
/// Hints are untrusted, so they add on average one read a second, and at most 50 at once.
const HINTED_POLL_COST: Duration = Duration::from_secs(1);
const HINTED_POLL_BURST: Duration = Duration::from_secs(50);
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// While a grant has an end, the replicas' clocks are read this often, and when that end is due.
const CLOCK_READ_INTERVAL: Duration = Duration::from_secs(10);

/// The robots that are revoked in a site, or that left it by their retirement or while revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UntrustedRobots {
    /// Whether the list has every robot yet.
    pub is_complete: bool,
    /// Whether the last read has failed, so that a revocation may be missing.
    pub is_stale: bool,
    /// The robots in ID order.
    pub robots: Vec<UntrustedRobot>,
    /// The active robots that are or were in the site, and are proxied or have the labels, in ID order.
    pub active_robots: Vec<ActiveRobot>,
}

/// An active robot that can be one of a proxy's vehicles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ActiveRobot {
    /// The robot's ID.
    pub id: RobotId,
    /// Whether it no longer belongs to the site.
    pub has_left: bool,
    /// The labels that identify its hardware, if it has all of them.
    pub labels: Option<Labels>,
    /// The hash of its key, if it is a proxied vehicle of the site.
    pub proxied_key_hash: Option<Digest>,
    /// Whether a quorum has shown that its grant in the site has ended.
    pub has_ended: bool,
}

/// One of the [`UntrustedRobots`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UntrustedRobot {
    /// The robot's ID.
    pub id: RobotId,
    /// Whether it no longer belongs to the site.
    pub has_left: bool,
    /// The labels that identify its hardware, if it has all of them.
    pub labels: Option<Labels>,
    /// Whether it is a proxied vehicle of the site.
    pub is_proxied: bool,
    /// If it has left: an active robot with the same `labels` that is or was in the site.
    pub successor_id: Option<RobotId>,
}

struct SiteMirror<'a> {
    client: &'a Client,
    site_id: SiteId,
    label_keys: &'a [String],
    output: &'a watch::Sender<UntrustedRobots>,
    state: RefCell<MirrorState>,
}

#[derive(Default)]
struct MirrorState {
    robots: BTreeMap<RobotId, SiteRobot>,
    /// The robots whose relation must be read from the log.
    unresolved: BTreeMap<RobotId, SiteRobot>,
    /// The robots whose relation came from the log, so that the replicas may not list their changes.
    resolved_ids: BTreeSet<RobotId>,
    /// The end that each robot had when the replicas' clocks had passed it.
    passed_ends: BTreeMap<RobotId, WallTime>,
    /// Whether each loop has finished once.
    has_finished: [bool; 3],
    /// Whether the last read of each loop has failed.
    has_failed: [bool; 3],
    has_head_failed: bool,
    error_logged_at: Option<Instant>,
}

#[derive(Clone, Copy)]
enum MirrorPart {
    RevokedMembers,
    Others,
    Logged,
}

impl Client {
    /// Keeps `output` current for `site_id`. The labels with `label_keys` identify a robot's hardware.
    /// After a failed read it logs the error, keeps the list and tries again. A notification of
    /// `hints` says that a decision is probably about to commit.
    pub async fn follow_untrusted_robots(
        &self,
        site_id: SiteId,
        label_keys: &[String],
        hints: &Notify,
        output: &watch::Sender<UntrustedRobots>,
    ) -> Infallible {
        let mirror = SiteMirror {
            client: self,
            site_id,
            label_keys,
            output,
            state: RefCell::default(),
        };
        let [head, others, unused] = [(); 3].map(|()| watch::Sender::new(None));
        tokio::select! {
            never = mirror.poll_log_head(hints, &head) => never,
            never = mirror.follow_ends(others.subscribe()) => never,
            never = mirror.follow_part(MirrorPart::RevokedMembers, head.subscribe(), &unused) => never,
            never = mirror.follow_part(MirrorPart::Others, head.subscribe(), &others) => never,
            never = mirror.follow_part(MirrorPart::Logged, others.subscribe(), &unused) => never,
        }
    }
}

impl SiteMirror<'_> {
    async fn poll_log_head(&self, hints: &Notify, head: &watch::Sender<Option<u64>>) -> Infallible {
        let (mut budget, mut hinted_count) = (TokenBucket::default(), 0);
        loop {
            let result = self.client.get_replicated_log_head().await;
            let has_failed = result.is_err();
            if std::mem::replace(&mut self.state.borrow_mut().has_head_failed, has_failed)
                != has_failed
            {
                self.publish_list();
            }
            match result {
                Ok(new_head) => {
                    if head.send_replace(Some(new_head.sequence)) != Some(new_head.sequence) {
                        hinted_count = 0;
                    }
                }
                Err(error) => self.log_error(&error),
            }
            let now = qlease_clock::read_monotonic_time();
            if !budget.try_charge_cost(now, Duration::ZERO, HINTED_POLL_BURST) {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            if hinted_count > 0 {
                hinted_count -= 1;
                tokio::time::sleep(HINTED_POLL_INTERVAL).await;
            } else if timeout(POLL_INTERVAL, hints.notified()).await.is_ok() {
                hinted_count = HINTED_POLL_COUNT;
            } else {
                continue;
            }
            budget.charge_cost(now, HINTED_POLL_COST);
        }
    }

    /// Marks the robots whose end a quorum's clocks have passed. This host's clock may be wrong, and
    /// decides only when to ask. `progress` is the sequence up to which the mirror has active robots.
    async fn follow_ends(&self, mut progress: watch::Receiver<Option<u64>>) -> Infallible {
        let mut reading: Option<(WallTime, Instant)> = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(next_end) = self
                .state
                .borrow()
                .iter_pending_ends()
                .map(|(_, end)| end)
                .min()
            else {
                continue;
            };
            if reading.is_some_and(|(time, read_at)| {
                read_at.elapsed() < CLOCK_READ_INTERVAL && time + read_at.elapsed() < next_end
            }) {
                continue;
            }
            reading = (self.client.read_cluster_time().await).map(|time| (time, Instant::now()));
            // The mirror must first have each extension that committed before that time.
            if let Some((time, _)) = reading.filter(|(time, _)| next_end <= *time)
                && let Ok(head) = self.client.get_replicated_log_head().await
            {
                let is_current = |sequence: &Option<u64>| *sequence >= Some(head.sequence);
                drop(progress.wait_for(is_current).await);
                self.state.borrow_mut().mark_ends(time);
                self.publish_list();
            }
        }
    }

    /// Updates `part` whenever the sequence in `target` grows, and then sets `progress` to it.
    async fn follow_part(
        &self,
        part: MirrorPart,
        mut target: watch::Receiver<Option<u64>>,
        progress: &watch::Sender<Option<u64>>,
    ) -> Infallible {
        let mut known = None;
        loop {
            let sequence = *(target.wait_for(|target| *target > known).await)
                .expect("the sender outlives this loop");
            let result = match part {
                MirrorPart::RevokedMembers => self.read_changes(known.unwrap_or(0), true).await,
                MirrorPart::Others => self.read_changes(known.unwrap_or(0), false).await,
                MirrorPart::Logged => self.read_logged_robots().await,
            };
            self.state.borrow_mut().has_failed[part as usize] = result.is_err();
            if let Err(error) = result {
                self.log_error(&error);
                self.publish_list();
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            known = sequence;
            progress.send_replace(known);
            self.state.borrow_mut().has_finished[part as usize] = true;
            self.publish_list();
        }
    }

    /// A robot that has left is added together with its successor, and a revoked one at once.
    async fn read_changes(
        &self,
        after_sequence: u64,
        is_revoked_member: bool,
    ) -> Result<(), ClientError> {
        let (mut cursor, mut changed) = (None, Vec::new());
        loop {
            let query = Query::SiteRobots(SiteRobotQuery {
                site_id: self.site_id,
                after_sequence,
                is_revoked_member,
                cursor,
            });
            let page = read_result!(self.client, query, QueryResult::SiteRobots { robots, next_cursor } => (robots, next_cursor))?;
            changed.extend(page.0);
            cursor = page.1;
            if is_revoked_member || cursor.is_none() {
                let mut state = self.state.borrow_mut();
                for (robot_id, robot) in changed.drain(..) {
                    // The successor of an older robot may have left the site under earlier rules.
                    let may_have_successor = robot.relation == Some(SiteRelation::LeftUntrusted)
                        && robot.has_omitted_changes;
                    if robot.relation.is_none() || may_have_successor {
                        state.unresolved.insert(robot_id.clone(), robot.clone());
                    }
                    if robot.relation.is_some() && !(may_have_successor && after_sequence == 0) {
                        state.add_robot(robot_id, robot);
                    }
                }
            }
            if cursor.is_none() {
                return Ok(());
            }
            self.publish_list();
        }
    }

    /// Reads the robots whose relation predates rules version 5, and the successors that they may have.
    async fn read_logged_robots(&self) -> Result<(), ClientError> {
        let resolved_ids = Vec::from_iter(self.state.borrow().resolved_ids.iter().cloned());
        let records = self.client.get_robots_with_ids(resolved_ids).await?;
        let unresolved = std::mem::take(&mut self.state.borrow_mut().unresolved);
        let changed = records
            .into_iter()
            .filter(|(id, record)| record.version > self.state.borrow().robots[id].version);
        let robot_ids = changed
            .map(|(id, _)| id)
            .chain(unresolved.keys().cloned())
            .collect();
        let result = self.resolve_robots(robot_ids).await;
        let mut state = self.state.borrow_mut();
        if result.is_err() {
            // What the state has is enough to pause some of them.
            for (robot_id, robot) in unresolved {
                if robot.relation.is_some() {
                    state.add_robot(robot_id.clone(), robot.clone());
                }
                state.unresolved.entry(robot_id).or_insert(robot);
            }
        }
        for (robot_id, robot) in result? {
            // The replicas list each change of a member, and the release of a retired ID.
            if matches!(
                robot.relation,
                Some(SiteRelation::LeftTrusted | SiteRelation::LeftUntrusted)
            ) && robot.status != RobotStatus::Retired
            {
                state.resolved_ids.insert(robot_id.clone());
            } else {
                state.resolved_ids.remove(&robot_id);
            }
            state.add_robot(robot_id, robot);
        }
        Ok(())
    }

    async fn resolve_robots(
        &self,
        robot_ids: Vec<RobotId>,
    ) -> Result<Vec<(RobotId, SiteRobot)>, ClientError> {
        let read_robots = async |robot_ids| -> Result<Vec<_>, ClientError> {
            let mut robots = self.client.read_stored_details(robot_ids).await?;
            (self
                .client
                .add_omitted_changes(&mut robots, DetailScope::Sites))
            .await?;
            Ok(Vec::from_iter(robots.into_iter().map(|(id, details)| {
                (id, SiteRobot::from_details(&details, self.site_id))
            })))
        };
        let mut robots = read_robots(robot_ids).await?;
        let untrusted = robots
            .iter()
            .filter(|(_, robot)| robot.relation == Some(SiteRelation::LeftUntrusted));
        let mut candidate_ids = Vec::new();
        for labels in untrusted.filter_map(|(_, robot)| self.select_labels(robot)) {
            let filter = RobotFilter {
                labels,
                status: Some(RobotStatus::Active),
                ..RobotFilter::default()
            };
            candidate_ids.extend(
                self.client
                    .list_robots(&filter)
                    .await?
                    .into_iter()
                    .map(|(id, _)| id),
            );
        }
        robots.extend(read_robots(candidate_ids).await?);
        Ok(robots)
    }

    fn log_error(&self, error: &ClientError) {
        let logged_at = &mut self.state.borrow_mut().error_logged_at;
        if logged_at.is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(%error, "cannot read revocations");
        }
    }

    fn publish_list(&self) {
        let state = self.state.borrow();
        let successors = state.robots.iter().filter(|(_, robot)| {
            robot.status == RobotStatus::Active && robot.relation != Some(SiteRelation::Unrelated)
        });
        let active_robots = successors.clone().map(|(id, robot)| ActiveRobot {
            id: id.clone(),
            has_left: robot.relation != Some(SiteRelation::Member),
            labels: self.select_labels(robot),
            proxied_key_hash: robot.proxied_key_hash,
            has_ended: state.has_ended(id, robot),
        });
        let active_robots = active_robots
            .filter(|robot| robot.labels.is_some() || robot.proxied_key_hash.is_some())
            .collect();
        let successor_ids = HashMap::<_, _>::from_iter(
            successors.filter_map(|(id, robot)| Some((self.select_labels(robot)?.to_string(), id))),
        );
        let robots = state.robots.iter().filter_map(|(id, robot)| {
            let has_left = match (robot.relation, robot.status) {
                (Some(SiteRelation::Member), RobotStatus::Revoked) => false,
                (Some(SiteRelation::LeftUntrusted) | None, _) => true,
                _ => return None,
            };
            let labels = self.select_labels(robot);
            let successor_id = (labels.as_ref().filter(|_| has_left))
                .and_then(|labels| successor_ids.get(&labels.to_string()).copied().cloned());
            Some(UntrustedRobot {
                id: id.clone(),
                has_left,
                labels,
                is_proxied: robot.proxied_key_hash.is_some(),
                successor_id,
            })
        });
        self.output.send_replace(UntrustedRobots {
            is_complete: state.has_finished == [true; 3],
            is_stale: state.has_head_failed || state.has_failed.contains(&true),
            robots: robots.collect(),
            active_robots,
        });
    }

    fn select_labels(&self, robot: &SiteRobot) -> Option<Labels> {
        let pairs = robot
            .labels
            .iter()
            .filter(|(key, _)| self.label_keys.iter().any(|other| other == key));
        let labels = Labels::from_pairs(pairs).ok()?;
        (labels.iter().count() == self.label_keys.len()).then_some(labels)
    }
}

impl MirrorState {
    fn has_ended(&self, robot_id: &RobotId, robot: &SiteRobot) -> bool {
        robot.end.is_some() && self.passed_ends.get(robot_id) == robot.end.as_ref()
    }

    fn iter_pending_ends(&self) -> impl Iterator<Item = (&RobotId, WallTime)> {
        let robots = self.robots.iter();
        robots
            .filter_map(|(id, robot)| Some((id, robot.end.filter(|_| !self.has_ended(id, robot))?)))
    }

    fn mark_ends(&mut self, time: WallTime) {
        let passed_ends = self.iter_pending_ends().filter(|(_, end)| *end <= time);
        let passed_ends = Vec::from_iter(passed_ends.map(|(id, end)| (id.clone(), end)));
        self.passed_ends.extend(passed_ends);
    }

    /// The loops run concurrently, so a row can be older than the mirror's.
    fn add_robot(&mut self, robot_id: RobotId, robot: SiteRobot) {
        if self
            .robots
            .get(&robot_id)
            .is_none_or(|known| known.version <= robot.version)
        {
            self.robots.insert(robot_id, robot);
        }
    }
}
