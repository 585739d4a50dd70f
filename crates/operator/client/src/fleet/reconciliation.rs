//! Repeats in a restored cell the moves (R14) that its backup lacks.
//!
//! The other cell of each move still has its half. Without this, a robot that had left could be active in
//! two cells, and one that had arrived would belong to none. So a restored cell has none of its backup's
//! robots active, and gives none to another cell, before [`Client::repeat_moves`] has succeeded.

use std::collections::{BTreeMap, BTreeSet};

use qlease_config::CellName;
use qlease_core::{ClusterId, RobotId, SiteId};
use qlease_registry::{
    Arrival, Command, RobotAction, RobotChange, RobotDetails, RobotFilter, RobotStatus,
    SiteRelation, Transfer,
};
use serde::Serialize;

use super::{Fleet, collect_results};
use crate::{Client, ClientError, EntryResult, InputError};

/// Most readings of the other cells. A move takes about 5 s, and a reading much less.
const READ_COUNT_MAX: usize = 8;

/// One robot whose move the restored cell has lost.
#[derive(Clone, Debug, Serialize)]
pub struct LostMove {
    /// The robot.
    pub id: RobotId,
    /// What has happened to it since the backup.
    pub kind: LostMoveKind,
    /// The cell that has the robot, or that it came from.
    pub other_cell: CellName,
    /// The cell that `actions` change.
    #[serde(skip)]
    changed_cell: Client,
    #[serde(skip)]
    actions: Vec<RobotAction>,
}

/// What the restored cell's backup lacks about a robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LostMoveKind {
    /// It has left.
    Departure,
    /// It has arrived. It becomes revoked, because its later revocations are lost too.
    Arrival,
    /// It has started to leave. The target cancels the move, so that no delayed `Activate` applies.
    Unfinished,
    /// Another cell has received its ID with another key. That is a duplicate, or the robot has left
    /// after a new key. It gets a further revocation, so that an operator decides.
    Ambiguous,
    /// Another cell has had its key, and has released its ID, which erases the move. It gets a further
    /// revocation.
    Released,
}

/// A robot's record in another cell, which a move has left there.
struct MovedRecord {
    cell: Client,
    details: RobotDetails,
    transfer: Transfer,
}

impl Fleet {
    /// Compares the only selected cell with all others, each of which must answer. A robot whose arrival is
    /// lost returns to `site`, by default the cell's only one, without zones. The fleet must have every
    /// cell that any of its cells has registered, except for `skipped_clusters`.
    pub async fn list_lost_moves(
        &self,
        site: Option<&str>,
        skipped_clusters: &[ClusterId],
    ) -> Result<Vec<LostMove>, ClientError> {
        let cell = self.get_only_cell()?;
        let lineage = cell.get_lineage().await?;
        let Some(backup_head) = lineage.restores.last().map(|restore| restore.source_head) else {
            return Ok(Vec::new());
        };
        let former_ids =
            BTreeSet::from_iter((lineage.restores.iter()).map(|restore| restore.source_cluster_id));
        let cell_names = self.map_cluster_ids(skipped_clusters).await?;
        let ids = self.list_compared_ids(&former_ids).await?;
        let mut released = BTreeMap::new();
        let (mut moved, mut versions) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (cell, robots) in self.read_consistent_details(&ids).await? {
            let cell_versions = (robots.iter())
                .filter(|(_, details)| details.record.version > 0)
                .map(|(id, details)| (id.clone(), details.record.version));
            versions.insert(
                cell.get_name_or_default(),
                BTreeMap::from_iter(cell_versions),
            );
            for (id, details) in robots {
                if let Some(transfer) = details.facts.transfer.as_deref().cloned() {
                    moved.entry(id).or_default().push(MovedRecord {
                        cell: cell.clone(),
                        details,
                        transfer,
                    });
                } else if !details.facts.former_sites.is_empty() && !lineage.is_reconciled() {
                    released.insert(id, cell.get_name_or_default());
                }
            }
        }
        let mut moves = Vec::new();
        for (id, own) in cell
            .read_stored_details(moved.keys().cloned().collect())
            .await?
        {
            let records = &moved[&id];
            let owners = list_owners(records, |cluster_id| {
                let cell_versions = &versions[cell_names.get(&cluster_id)?];
                Some(cell_versions.get(&id).copied().unwrap_or(0))
            });
            let create_move = |kind, other: &MovedRecord, actions| LostMove {
                id: id.clone(),
                kind,
                other_cell: other.cell.get_name_or_default(),
                changed_cell: match kind {
                    LostMoveKind::Unfinished => other.cell.with_person(cell.person.clone()),
                    _ => cell.clone(),
                },
                actions,
            };
            if let Some(owner) = (owners.iter()).find(|owner| has_left(&own, owner, &former_ids)) {
                let actions = vec![plan_departure(&own, owner)];
                moves.push(create_move(LostMoveKind::Departure, owner, actions));
                continue;
            }
            // A key that an operator has given the robot since the restore is newer than the move's.
            let has_backup_key = !lineage.is_reconciled()
                && own.facts.trust_restored_sequence <= backup_head.sequence;
            let source = (records.iter())
                .filter(|other| other.has_departed() && former_ids.contains(&other.transfer.peer))
                .max_by_key(|other| other.transfer.target_version)
                .filter(|source| {
                    (owners.iter()).all(|owner| owner.transfer.origin != source.transfer.origin)
                        && (is_arrival_lost(&own, source)
                            || has_backup_key && has_returned_changed(&own, source))
                });
            let is_enrolled = own.record.enrolment.is_some();
            if let Some(source) = source {
                let actions = plan_arrival(&own, source, cell.select_site_id(site, &own).await?);
                moves.push(create_move(LostMoveKind::Arrival, source, actions));
            } else if let Some(owner) = owners.first()
                && is_enrolled
                && has_backup_key
                && own.facts.transfer.is_none()
            {
                let actions = vec![RobotAction::Revoke];
                moves.push(create_move(LostMoveKind::Ambiguous, owner, actions));
            }
            for target in records.iter().filter(|_| is_enrolled || source.is_some()) {
                let record = &target.details.record;
                if record.status == RobotStatus::Incoming
                    && former_ids.contains(&target.transfer.peer)
                {
                    let expected_version = record.version;
                    let actions = vec![RobotAction::CancelTransfer { expected_version }];
                    moves.push(create_move(LostMoveKind::Unfinished, target, actions));
                }
            }
        }
        moves.extend(self.list_released_robots(released, &moves).await?);
        Ok(moves)
    }

    /// Lists the robots of the selected cell, and those that have left another for one of `former_ids`.
    async fn list_compared_ids(
        &self,
        former_ids: &BTreeSet<ClusterId>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let cell = self.get_only_cell()?;
        let own_robots = cell.list_robots(&RobotFilter::default()).await?.into_iter();
        let own_ids =
            Vec::from_iter(own_robots.filter_map(|(id, record)| record.enrolment.map(|_| id)));
        let find_candidates = |other| Client::list_departures_to(other, former_ids);
        let departures = collect_results(&self.other_cells, find_candidates, |_, _| None).await;
        let departed_ids = departures
            .require_all()?
            .into_iter()
            .flat_map(|(_, ids)| ids);
        Ok(Vec::from_iter(BTreeSet::from_iter(
            own_ids.into_iter().chain(departed_ids),
        )))
    }

    /// Lists the `candidates` whose key another cell has had, unless `moves` settle them. Each has the
    /// cell in which its ID has had a robot, and has no move.
    async fn list_released_robots(
        &self,
        mut candidates: BTreeMap<RobotId, CellName>,
        moves: &[LostMove],
    ) -> Result<Vec<LostMove>, ClientError> {
        for robot in moves {
            if robot.kind != LostMoveKind::Unfinished {
                candidates.remove(&robot.id);
            }
        }
        let cell = self.get_only_cell()?;
        let robots = (cell.get_robots_with_ids(candidates.keys().cloned().collect())).await?;
        let (ids, keys): (Vec<_>, Vec<_>) = (robots.into_iter())
            // The source of an incoming robot still has its key.
            .filter(|(_, record)| !record.status.is_of_transfer())
            .filter_map(|(id, record)| Some((id, record.enrolment?.key_hash)))
            .unzip();
        let read_uses = |other| Client::read_key_uses(other, &keys);
        let results = collect_results(&self.other_cells, read_uses, |_, _| None).await;
        let key_uses = results.require_all()?;
        let used_ids = (ids.into_iter().enumerate()).filter(|(index, _)| {
            key_uses
                .iter()
                .any(|(_, uses)| uses.get(*index) == Some(&true))
        });
        Ok(Vec::from_iter(used_ids.map(|(_, id)| LostMove {
            kind: LostMoveKind::Released,
            other_cell: candidates[&id].clone(),
            changed_cell: cell.clone(),
            actions: vec![RobotAction::Revoke],
            id,
        })))
    }

    /// Reads `ids` in each other cell until two consecutive readings agree about every move. One reading
    /// can find a robot that moves there and back as incoming in both cells, and so miss its owner.
    async fn read_consistent_details(
        &self,
        ids: &[RobotId],
    ) -> Result<Vec<(Client, Vec<(RobotId, RobotDetails)>)>, ClientError> {
        let mut previous_versions = None;
        for _ in 0..READ_COUNT_MAX {
            let read_details = |other| Client::read_stored_details(other, ids.to_vec());
            let results = collect_results(&self.other_cells, read_details, |_, _| None).await;
            let reading = results.require_all()?;
            let mut versions = BTreeMap::new();
            for (cell, robots) in &reading {
                let moved = (robots.iter()).filter(|(_, details)| details.facts.transfer.is_some());
                versions.extend(moved.map(|(id, details)| {
                    ((cell.get_cluster_id(), id.clone()), details.record.version)
                }));
            }
            if previous_versions.as_ref() == Some(&versions) {
                return Ok(reading);
            }
            previous_versions = Some(versions);
        }
        Err(InputError::ConcurrentMoves.into())
    }

    /// Maps the present and the former cluster IDs of the unselected cells to their names. Fails if the
    /// fleet lacks a cluster that any of its cells has registered, other than `skipped_clusters`.
    async fn map_cluster_ids(
        &self,
        skipped_clusters: &[ClusterId],
    ) -> Result<BTreeMap<ClusterId, CellName>, ClientError> {
        let cells = Vec::from_iter(self.iter_all_cells().cloned());
        let read_cell = |cell| async move {
            tokio::try_join!(Client::get_lineage(cell), Client::get_peer_cells(cell))
        };
        let results = collect_results(&cells, read_cell, |_, _| None).await;
        let (mut names, mut peer_ids) = (BTreeMap::new(), BTreeSet::new());
        for (cell, (lineage, peers)) in results.require_all()? {
            let former_ids = (lineage.restores.iter()).map(|restore| restore.source_cluster_id);
            let cluster_ids = former_ids.chain([cell.get_cluster_id()]);
            names.extend(cluster_ids.map(|cluster_id| (cluster_id, cell.get_name_or_default())));
            peer_ids.extend(peers.iter().map(|peer| peer.cluster_id));
        }
        let is_missing = |id: &ClusterId| !names.contains_key(id) && !skipped_clusters.contains(id);
        if let Some(cluster_id) = peer_ids.into_iter().find(is_missing) {
            return Err(InputError::UnconfiguredPeer(cluster_id).into());
        }
        let selected_name = self.get_only_cell()?.get_name_or_default();
        names.retain(|_, name| *name != selected_name);
        Ok(names)
    }
}

impl MovedRecord {
    /// Returns whether the last change was a `Depart`. A `CancelTransfer` gives the same status.
    fn has_departed(&self) -> bool {
        let RobotDetails { record, facts, .. } = &self.details;
        record.status == RobotStatus::Departed
            && (facts.former_sites.last()).is_some_and(|site| site.sequence == record.last_sequence)
    }
}

impl Client {
    /// Fails from the restore of a cell until its reconciliation.
    pub(super) async fn require_reconciliation(&self) -> Result<(), ClientError> {
        match self.get_lineage().await?.is_reconciled() {
            true => Ok(()),
            false => Err(InputError::UnreconciledCell(self.cell_name.clone()).into()),
        }
    }

    /// Submits the entries of `moves`, and returns the results of the last of each. If all apply, it
    /// records that this cell is reconciled.
    pub async fn repeat_moves(
        &self,
        moves: &[LostMove],
        reason: &str,
    ) -> Result<Vec<EntryResult>, ClientError> {
        let mut results = vec![EntryResult::Unknown; moves.len()];
        // A robot's entries must apply in order, so each step has its own decisions.
        for step in 0..(moves.iter().map(|robot| robot.actions.len()).max()).unwrap_or(0) {
            let mut by_cell = BTreeMap::new();
            for (robot, result) in moves.iter().zip(&mut results) {
                if let Some(action) = robot.actions.get(step).cloned()
                    && !matches!(result, EntryResult::Rejected { .. })
                {
                    let (_, changes, step_results) = by_cell
                        .entry(robot.changed_cell.get_cluster_id())
                        .or_insert((&robot.changed_cell, Vec::new(), Vec::new()));
                    changes.push(RobotChange {
                        robot_id: robot.id.clone(),
                        action,
                    });
                    step_results.push(result);
                }
            }
            for (cell, changes, step_results) in by_cell.into_values() {
                let outcomes = cell.submit_entries(changes, reason).await?;
                for (result, outcome) in step_results.into_iter().zip(outcomes) {
                    *result = outcome;
                }
            }
        }
        let is_applied = |result: &EntryResult| matches!(result, EntryResult::Applied { .. });
        if results.iter().all(is_applied) && !self.get_lineage().await?.is_reconciled() {
            (self.submit_command(Command::CompleteReconciliation, reason)).await?;
        }
        Ok(results)
    }

    /// Lifts the revocations that this cell's restore has made only until its reconciliation, and no
    /// others. Returns the result for each robot that still had one.
    pub async fn lift_temporary_revocations(
        &self,
        reason: &str,
    ) -> Result<Vec<EntryResult>, ClientError> {
        let reconciliation = self.get_lineage().await?.get_reconciliation().cloned();
        let digests = BTreeSet::from_iter(reconciliation.unwrap_or_default().temporary_revocations);
        if digests.is_empty() {
            return Ok(Vec::new());
        }
        let robots = self.list_stored_details(RobotStatus::Revoked).await?;
        let changes = robots.into_iter().filter_map(|(robot_id, details)| {
            let (revocations, expected_version) = (details.revocations, details.record.version);
            let digest = (revocations
                .recorded
                .iter()
                .map(|revocation| revocation.digest))
            .find(|digest| digests.contains(digest))?;
            let action = match revocations.recorded.len() > 1 || revocations.has_unrecorded {
                true => RobotAction::LiftRevocation {
                    expected_version,
                    digest,
                },
                false => RobotAction::Reinstate { expected_version },
            };
            Some(RobotChange { robot_id, action })
        });
        self.submit_entries(changes.collect(), reason).await
    }

    async fn submit_entries(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
    ) -> Result<Vec<EntryResult>, ClientError> {
        let acknowledgements = self.change_robots(changes, reason).await?;
        let outcomes =
            (acknowledgements.iter()).flat_map(|acknowledgement| &acknowledgement.record.outcomes);
        Ok(outcomes.map(EntryResult::from).collect())
    }

    /// Reads the details of the robots that have `status`.
    pub(super) async fn list_stored_details(
        &self,
        status: RobotStatus,
    ) -> Result<Vec<(RobotId, RobotDetails)>, ClientError> {
        let filter = RobotFilter {
            status: Some(status),
            ..RobotFilter::default()
        };
        let ids = (self.list_robots(&filter).await?.into_iter()).map(|(id, _)| id);
        self.read_stored_details(ids.collect()).await
    }

    /// Lists the robots that have left this cell for one of `clusters`.
    async fn list_departures_to(
        &self,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let mut robots = self.list_stored_details(RobotStatus::Departed).await?;
        robots.retain(|(_, details)| {
            (details.facts.transfer.as_ref())
                .is_some_and(|transfer| clusters.contains(&transfer.peer))
        });
        Ok(robots.into_iter().map(|(id, _)| id).collect())
    }

    /// Returns the site that the backup has for `robot`, or else `name`, or else the only one.
    async fn select_site_id(
        &self,
        name: Option<&str>,
        robot: &RobotDetails,
    ) -> Result<SiteId, ClientError> {
        if let Some(site_id) = robot.record.get_site_id() {
            return Ok(site_id);
        }
        match (name, &self.list_sites().await?[..]) {
            (Some(name), sites) => Ok(self.create_site_directory(sites.into()).find_site(name)?.id),
            (None, [site]) => Ok(site.id),
            (None, _) => Err(InputError::UnknownArrivalSite.into()),
        }
    }
}

/// Lists the `records` of one ID whose cells own a robot, and then those whose target lacks its activation:
/// that move is unfinished, or the target was restored too. `find_version` gives the ID's version in another cell.
fn list_owners(
    records: &[MovedRecord],
    find_version: impl Fn(ClusterId) -> Option<u64>,
) -> Vec<&MovedRecord> {
    let lacks_activation = |source: &&MovedRecord| {
        let is_incoming = |target: &MovedRecord| {
            target.details.record.status == RobotStatus::Incoming
                && target.transfer.id == source.transfer.id
        };
        source.has_departed()
            && find_version(source.transfer.peer).is_some_and(|version| {
                version <= source.transfer.target_version || records.iter().any(is_incoming)
            })
    };
    let owners = (records.iter()).filter(|other| !other.details.record.status.is_of_transfer());
    Vec::from_iter(owners.chain(records.iter().filter(lacks_activation)))
}

/// Returns whether `owner` has the robot that the restored cell has as `own`. It can also be a duplicate of
/// its ID, or be outdated by a restore itself.
fn has_left(own: &RobotDetails, owner: &MovedRecord, former_ids: &BTreeSet<ClusterId>) -> bool {
    let (Some(enrolment), arrival) = (&own.record.enrolment, own.facts.transfer.as_ref()) else {
        return false;
    };
    let transfer = &owner.transfer;
    match former_ids.contains(&transfer.peer) {
        true => transfer.source_version >= arrival.map_or(0, |arrival| arrival.target_version),
        false => transfer.origin == arrival.map_or(enrolment.key_hash, |arrival| arrival.origin),
    }
}

fn plan_departure(own: &RobotDetails, owner: &MovedRecord) -> RobotAction {
    let expected_version = own.record.version;
    match own.record.status {
        RobotStatus::Incoming => RobotAction::CancelTransfer { expected_version },
        _ => RobotAction::Depart(Box::new(Transfer {
            peer: owner.cell.get_cluster_id(),
            source_version: expected_version,
            // A departed record has the version of its own target, not of `owner.cell`.
            target_version: match owner.has_departed() {
                true => 0,
                false => owner.transfer.target_version,
            },
            ..owner.transfer.clone()
        })),
    }
}

/// Returns whether the restored cell's record `own` precedes the activation of the move from `source`.
fn is_arrival_lost(own: &RobotDetails, source: &MovedRecord) -> bool {
    let is_same_move =
        (own.facts.transfer.as_ref()).is_some_and(|transfer| transfer.id == source.transfer.id);
    match own.record.status {
        RobotStatus::Incoming => is_same_move,
        RobotStatus::Unenrolled | RobotStatus::Departed => {
            is_same_move || own.record.version <= source.transfer.target_version
        }
        _ => false,
    }
}

/// Returns whether the robot that the backup has as `own` has left and returned from `source`, either
/// revoked or with another key, end or proxied mark.
fn has_returned_changed(own: &RobotDetails, source: &MovedRecord) -> bool {
    let (Some(enrolment), transfer) = (&own.record.enrolment, &source.transfer) else {
        return false;
    };
    let has_returned = match &own.facts.transfer {
        Some(arrival) => {
            arrival.origin == transfer.origin && arrival.target_version < transfer.target_version
        }
        // Otherwise `source` is of an earlier robot, whose ID was released.
        None => {
            transfer.origin == enrolment.key_hash || own.record.version <= transfer.target_version
        }
    };
    let facts = &source.details.facts;
    let was_revoked = (facts.former_sites.last())
        .is_some_and(|site| site.relation == SiteRelation::LeftUntrusted);
    has_returned
        && own.record.status != RobotStatus::Incoming
        && (was_revoked
            || transfer.key_hash != enrolment.key_hash
            || facts.departure_terms != enrolment.terms.clone().retain_zone_ends(|_| false))
}

fn plan_arrival(own: &RobotDetails, source: &MovedRecord, site_id: SiteId) -> Vec<RobotAction> {
    let (mut expected_version, mut actions) = (own.record.version, Vec::new());
    if matches!(
        own.record.status,
        RobotStatus::Active | RobotStatus::Revoked
    ) {
        actions.push(RobotAction::Depart(Box::new(Transfer {
            peer: source.cell.get_cluster_id(),
            source_version: expected_version,
            target_version: 0,
            ..source.transfer.clone()
        })));
        expected_version += 1;
    }
    if own.record.status != RobotStatus::Incoming {
        actions.push(RobotAction::Receive(Box::new(Arrival {
            expected_version,
            transfer: Transfer {
                peer: source.cell.get_cluster_id(),
                ..source.transfer.clone()
            },
            site_id,
            zones: Default::default(),
            terms: source.details.facts.departure_terms.clone(),
            labels: source
                .details
                .get_last_labels()
                .cloned()
                .unwrap_or_default(),
            revocations: Vec::new(),
        })));
        expected_version += 1;
    }
    actions.push(RobotAction::RevokeIncoming {
        transfer_id: source.transfer.id,
    });
    actions.push(RobotAction::Activate {
        expected_version: expected_version + 1,
    });
    actions
}
