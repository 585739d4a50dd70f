//! Repeats in a restored cell the moves (R14) that its backup lacks.
//!
//! The other cell of each move still has its half. Without this, a robot that had left could be active in
//! two cells, and one that had arrived would belong to none. So a restored cell neither reinstates a robot
//! nor gives one to another cell before [`Client::repeat_moves`] has succeeded.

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

/// One robot whose move the restored cell has lost.
#[derive(Clone, Debug, Serialize)]
pub struct LostMove {
    /// The robot.
    pub id: RobotId,
    /// Whether it has left the restored cell. Otherwise it has arrived there, and becomes revoked, because
    /// its later revocations are lost too.
    pub has_departed: bool,
    /// The cell that has the robot, or that it came from.
    pub other_cell: CellName,
    /// The entries for the restored cell.
    #[serde(skip)]
    actions: Vec<RobotAction>,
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
    /// cell that the selected one has registered, except for `skipped_clusters`.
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
        let own_robots = cell.list_robots(&RobotFilter::default()).await?.into_iter();
        let own_ids =
            Vec::from_iter(own_robots.filter_map(|(id, record)| record.enrolment.map(|_| id)));
        let find_candidates = |other| Client::list_departures_to(other, &former_ids);
        let departures = collect_results(&self.other_cells, find_candidates, |_, _| None).await;
        let departed_ids = departures
            .require_all()?
            .into_iter()
            .flat_map(|(_, ids)| ids);
        let ids = Vec::from_iter(BTreeSet::from_iter(own_ids.into_iter().chain(departed_ids)));
        let read_details = |other| Client::read_stored_details(other, ids.clone());
        let (mut moved, mut versions) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (cell, robots) in collect_results(&self.other_cells, read_details, |_, _| None)
            .await
            .require_all()?
        {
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
                }
            }
        }
        let mut moves = Vec::new();
        for (id, own) in cell
            .read_stored_details(moved.keys().cloned().collect())
            .await?
        {
            let records = &moved[&id];
            // The move between two other cells is unfinished, or its target was restored too.
            let lacks_activation = |source: &&MovedRecord| {
                let Transfer {
                    peer,
                    target_version,
                    ..
                } = source.transfer;
                let is_incoming = |target: &MovedRecord| {
                    target.details.record.status == RobotStatus::Incoming
                        && target.transfer.id == source.transfer.id
                };
                source.has_departed()
                    && cell_names.get(&peer).is_some_and(|name| {
                        versions[name].get(&id).copied().unwrap_or(0) <= target_version
                            || records.iter().any(is_incoming)
                    })
            };
            let owner = (records.iter())
                .find(|other| !other.details.record.status.is_of_transfer())
                .or_else(|| records.iter().find(lacks_activation));
            let source = (records.iter())
                .filter(|other| other.has_departed() && former_ids.contains(&other.transfer.peer))
                .max_by_key(|other| other.transfer.target_version);
            // A key that an operator has given the robot since the restore is newer than the move's.
            let has_backup_key = !lineage.is_reconciled()
                && own.facts.trust_restored_sequence <= backup_head.sequence;
            let (has_departed, other, actions) = match (owner, source) {
                (Some(owner), _) => (true, owner, plan_departure(&own, owner, &former_ids)),
                (None, Some(source))
                    if is_arrival_lost(&own, source)
                        || has_backup_key && has_returned_changed(&own, source) =>
                {
                    (
                        false,
                        source,
                        plan_arrival(&own, source, cell.select_site_id(site, &own).await?),
                    )
                }
                _ => continue,
            };
            let other_cell = other.cell.get_name_or_default();
            moves.extend((!actions.is_empty()).then_some(LostMove {
                id,
                has_departed,
                other_cell,
                actions,
            }));
        }
        Ok(moves)
    }

    /// Maps the present and the former cluster IDs of the unselected cells to their names. Fails if that
    /// omits a cluster that the selected cell has registered, other than `skipped_clusters`.
    async fn map_cluster_ids(
        &self,
        skipped_clusters: &[ClusterId],
    ) -> Result<BTreeMap<ClusterId, CellName>, ClientError> {
        let lineages = collect_results(&self.other_cells, Client::get_lineage, |_, _| None).await;
        let mut names = BTreeMap::new();
        for (cell, lineage) in lineages.require_all()? {
            let former_ids = (lineage.restores.iter()).map(|restore| restore.source_cluster_id);
            let cluster_ids = former_ids.chain([cell.get_cluster_id()]);
            names.extend(cluster_ids.map(|cluster_id| (cluster_id, cell.get_name_or_default())));
        }
        for peer in self.get_only_cell()?.get_peer_cells().await? {
            let cluster_id = peer.cluster_id;
            if !names.contains_key(&cluster_id) && !skipped_clusters.contains(&cluster_id) {
                return Err(InputError::UnconfiguredPeer(cluster_id).into());
            }
        }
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
    /// Returns whether this cluster is one of several cells, and may lack moves since its restore. The
    /// replicas check only the registered cells, which the backup can lack too.
    pub(crate) async fn needs_reconciliation(&self) -> Result<bool, ClientError> {
        Ok(!self.get_lineage().await?.is_reconciled()
            && (self.iter_other_cells().next().is_some()
                || !self.get_peer_cells().await?.is_empty()))
    }

    /// Fails if [`Self::needs_reconciliation`] holds.
    pub(super) async fn require_reconciliation(&self) -> Result<(), ClientError> {
        match self.needs_reconciliation().await? {
            true => Err(InputError::UnreconciledCell(self.cell_name.clone()).into()),
            false => Ok(()),
        }
    }

    /// Submits the entries that repeat `moves` in this cell, and returns the results of the last of each.
    /// If all apply, it records that the cell is reconciled.
    pub async fn repeat_moves(
        &self,
        moves: &[LostMove],
        reason: &str,
    ) -> Result<Vec<EntryResult>, ClientError> {
        let mut results = vec![EntryResult::Unknown; moves.len()];
        // A robot's entries must apply in order, so each step has its own decisions.
        for step in 0..(moves.iter().map(|robot| robot.actions.len()).max()).unwrap_or(0) {
            let (mut changes, mut step_results) = (Vec::new(), Vec::new());
            for (robot, result) in moves.iter().zip(&mut results) {
                if let Some(action) = robot.actions.get(step).cloned()
                    && !matches!(result, EntryResult::Rejected { .. })
                {
                    changes.push(RobotChange {
                        robot_id: robot.id.clone(),
                        action,
                    });
                    step_results.push(result);
                }
            }
            let acknowledgements = self.change_robots(changes, reason).await?.into_iter();
            let outcomes =
                acknowledgements.flat_map(|acknowledgement| acknowledgement.record.outcomes);
            for (result, outcome) in step_results.into_iter().zip(outcomes) {
                *result = EntryResult::from(&outcome);
            }
        }
        let is_applied = |result: &EntryResult| matches!(result, EntryResult::Applied { .. });
        if results.iter().all(is_applied) && !self.get_lineage().await?.is_reconciled() {
            (self.submit_command(Command::CompleteReconciliation, reason)).await?;
        }
        Ok(results)
    }

    /// Lists the robots that have left this cell for one of `clusters`.
    async fn list_departures_to(
        &self,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let filter = RobotFilter {
            status: Some(RobotStatus::Departed),
            ..RobotFilter::default()
        };
        let ids = self
            .list_robots(&filter)
            .await?
            .into_iter()
            .map(|(id, _)| id);
        let mut robots = self.read_stored_details(ids.collect()).await?;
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

/// Gives up the robot that the restored cell has as `own`, unless `owner` is a duplicate of its ID, or is
/// outdated by a restore itself.
fn plan_departure(
    own: &RobotDetails,
    owner: &MovedRecord,
    former_ids: &BTreeSet<ClusterId>,
) -> Vec<RobotAction> {
    let (Some(enrolment), arrival) = (&own.record.enrolment, &own.facts.transfer) else {
        return Vec::new();
    };
    let expected_version = own.record.version;
    let has_left = match former_ids.contains(&owner.transfer.peer) {
        true => {
            owner.transfer.source_version
                >= arrival.as_ref().map_or(0, |arrival| arrival.target_version)
        }
        false => {
            owner.transfer.origin
                == arrival
                    .as_ref()
                    .map_or(enrolment.key_hash, |arrival| arrival.origin)
        }
    };
    match own.record.status {
        _ if !has_left => Vec::new(),
        RobotStatus::Incoming => vec![RobotAction::CancelTransfer { expected_version }],
        _ => vec![RobotAction::Depart(Box::new(Transfer {
            peer: owner.cell.get_cluster_id(),
            source_version: expected_version,
            // A departed record has the version of its own target, not of `owner.cell`.
            target_version: match owner.has_departed() {
                true => 0,
                false => owner.transfer.target_version,
            },
            ..owner.transfer.clone()
        }))],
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
