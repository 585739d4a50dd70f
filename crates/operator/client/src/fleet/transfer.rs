//! Moves robots between cells. [`qlease_registry::Transfer`] has the steps.
//!
//! Only `Receive` is planned. Each later step follows from the state of the two cells, so any operator
//! of both sites can finish a move, and several can try at once.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::try_join_all;
use qlease_config::ConfigError;
use qlease_core::itinerary::Departure;
use qlease_core::{ClusterId, Digest, RobotId, codec};
use qlease_registry::{
    EntryError, Outcome, PeerCell, RobotAction, RobotChange, RobotDetails, RobotStatus, Transfer,
};

use super::itinerary::DepartedRobot;
use super::{CellFailure, CellResults, Fleet, add_cell_prefix};
use crate::pending::remove_record;
use crate::{ChangeReport, ChangeState, Client, ClientError, EntryReport, EntryResult};

/// A file with this extension names moves that this key has started, and may not have finished.
const MARKER_EXTENSION: &str = "moving";
/// Above the moves of 1,000,000 robots.
const MARKER_SIZE_MAX: usize = 1 << 27;
/// A replica can hold an uncommitted `Receive` through an outage, so its marker is kept this long.
const UNCOMMITTED_MARKER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// Two rounds finish a move. Each concurrent revocation or second client can cost another.
const ROUND_COUNT_MAX: usize = 6;

/// The ID of each robot's move.
pub(super) type Transfers = BTreeMap<RobotId, Digest>;

/// The interrupted moves to finish. Any operator of the target can claim a robot with a `Receive`, so
/// taking it from its source needs an operator's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveScope {
    /// Those that this key has started.
    Own,
    /// Also those that the source has accepted, or can no longer accept.
    Decided,
    /// Every one.
    All,
}

impl Fleet {
    /// Does [`Client::resume_transfers`] for each selected cell.
    pub async fn resume_transfers(&self, scope: MoveScope) -> CellResults<Option<ChangeReport>> {
        let resume_cell = |cell| Client::resume_transfers(cell, scope);
        let mut results = super::collect_results(&self.cells, resume_cell, |_, _| None).await;
        if scope != MoveScope::Own {
            results.failures.extend(self.list_unusable_cells());
        }
        results
    }
}

impl Client {
    /// Finishes the moves to this cell within `scope`. Returns a report if there is one.
    pub async fn resume_transfers(
        &self,
        scope: MoveScope,
    ) -> Result<Option<ChangeReport>, ClientError> {
        let markers = self.list_transfer_markers();
        if markers.is_empty() && scope == MoveScope::Own {
            return Ok(None);
        }
        self.require_latest_rules().await?;
        // This precedes the listing, which therefore has each move of a complete marker.
        let mut complete_paths = Vec::new();
        for (path, digests, _) in &markers {
            if is_marker_expired(path) || self.are_committed(digests).await? {
                complete_paths.push(path);
            }
        }
        let (mut transfers, mut other_transfers) = (Transfers::new(), Vec::new());
        for (id, details) in self.list_stored_details(RobotStatus::Incoming).await? {
            let Some(transfer) = details.facts.transfer else {
                continue;
            };
            let is_own = (markers.iter()).any(|(.., own)| own.get(&id) == Some(&transfer.id));
            match is_own || scope == MoveScope::All {
                true => drop(transfers.insert(id, transfer.id)),
                false => other_transfers.push((id, *transfer)),
            }
        }
        if scope == MoveScope::Decided {
            transfers.extend(self.select_decided_transfers(&other_transfers).await?);
        }
        let mut report = ChangeReport::default();
        (report.entries).extend(transfers.keys().map(|id| EntryReport {
            cell: self.cell_name.clone(),
            id: id.clone(),
            action: "receive",
            result: EntryResult::Applied { version: 0 },
        }));
        let reason = "finishes an interrupted move";
        report.set_transfer_results(&self.finish_transfers(&transfers, reason).await?);
        (complete_paths.into_iter()).for_each(|path| remove_record(path));
        Ok(Some(report).filter(|_| !transfers.is_empty()))
    }

    async fn are_committed(&self, digests: &[Digest]) -> Result<bool, ClientError> {
        for &digest in digests {
            if self.find_stored_decision(digest).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns those of `transfers` for which no `Depart` remains to be signed.
    async fn select_decided_transfers(
        &self,
        transfers: &[(RobotId, Transfer)],
    ) -> Result<Transfers, ClientError> {
        let mut selected = Transfers::new();
        for source in self.iter_other_cells() {
            let source_id = source.get_cluster_id();
            let robots = (transfers.iter()).filter(|(_, transfer)| transfer.peer == source_id);
            let ids = robots.clone().map(|(id, _)| id.clone()).collect();
            let records = (source.read_stored_details(ids).await)
                .map_err(|error| source.name_failure(error))?;
            for ((id, details), (_, transfer)) in records.into_iter().zip(robots) {
                if details.record.version > transfer.source_version {
                    selected.insert(id, transfer.id);
                }
            }
        }
        Ok(selected)
    }

    /// Records that the `transfers` of the decisions `digests` may need [`Self::resume_transfers`].
    pub(super) fn write_transfer_marker(
        &self,
        digests: &[Digest],
        transfers: &Transfers,
    ) -> Result<Option<PathBuf>, ConfigError> {
        let (Some(store), Some(&digest)) = (&self.pending_store, digests.first()) else {
            return Ok(None);
        };
        let path = store.get_path(digest, MARKER_EXTENSION);
        let marker = (self.get_cluster_id(), digests, transfers);
        store.write_file(&path, &codec::encode(&marker))?;
        Ok(Some(path))
    }

    fn list_transfer_markers(&self) -> Vec<(PathBuf, Vec<Digest>, Transfers)> {
        let markers =
            self.read_pending_files(MARKER_EXTENSION, MARKER_SIZE_MAX as u64, |bytes, path| {
                let (cluster_id, digests, transfers): (ClusterId, _, _) =
                    codec::decode(bytes, MARKER_SIZE_MAX).map_err(|error| error.to_string())?;
                Ok(
                    (cluster_id == self.get_cluster_id())
                        .then(|| (path.into(), digests, transfers)),
                )
            });
        markers.into_iter().flatten().flatten().collect()
    }

    /// Takes the remaining steps of the `transfers` to this cell, and returns the result of each. After
    /// an error, any of them can be unfinished.
    pub(super) async fn finish_transfers(
        &self,
        transfers: &Transfers,
        reason: &str,
    ) -> Result<BTreeMap<RobotId, EntryResult>, ClientError> {
        let (mut results, mut errors) = (BTreeMap::new(), BTreeMap::new());
        for round in 0..=ROUND_COUNT_MAX {
            let open_ids = transfers.keys().filter(|id| !results.contains_key(*id));
            let mut by_source = HashMap::<_, Vec<_>>::new();
            for (id, RobotDetails { record, facts, .. }) in self
                .read_stored_details(open_ids.cloned().collect())
                .await?
            {
                let error = match (
                    record.status,
                    facts
                        .transfer
                        .filter(|transfer| transfer.id == transfers[&id]),
                ) {
                    (RobotStatus::Incoming, Some(transfer))
                        if round < ROUND_COUNT_MAX && !errors.contains_key(&id) =>
                    {
                        (by_source.entry(transfer.peer).or_default()).push((
                            id,
                            record.version,
                            *transfer,
                        ));
                        continue;
                    }
                    (RobotStatus::Incoming, Some(_)) => errors
                        .remove(&id)
                        .unwrap_or_else(|| EntryError::Incoming.to_string()),
                    (RobotStatus::Departed, Some(_)) => {
                        "robot has changed since the preview, so it stays in its cell".into()
                    }
                    (RobotStatus::Active | RobotStatus::Revoked, _) => {
                        results.insert(
                            id,
                            EntryResult::Applied {
                                version: record.version,
                            },
                        );
                        continue;
                    }
                    (status, _) => format!("robot is now {status} in this cell"),
                };
                results.insert(id, EntryResult::Rejected { error });
            }
            let steps = (by_source.into_iter())
                .map(|(source, robots)| self.advance_transfers(source, robots, reason));
            errors.extend(try_join_all(steps).await?.into_iter().flatten());
        }
        Ok(results)
    }

    /// Takes the next step for `robots`, each with its version here. Returns the errors that are final.
    async fn advance_transfers(
        &self,
        source_id: ClusterId,
        robots: Vec<(RobotId, u64, Transfer)>,
        reason: &str,
    ) -> Result<Vec<(RobotId, String)>, ClientError> {
        let describe_orphan = |id: RobotId| {
            let remedy = "it is not in the configuration, or one of the two was restored; `qlease robot release --cell` drops this record";
            (
                id,
                format!("the move from cluster {source_id} cannot be finished, because {remedy}"),
            )
        };
        let Some(source) =
            (self.iter_other_cells()).find(|cell| cell.get_cluster_id() == source_id)
        else {
            return Ok(robots
                .into_iter()
                .map(|(id, ..)| describe_orphan(id))
                .collect());
        };
        let source = source.with_person(self.person.clone());
        let name_source = |error| source.name_failure(error);
        let ids = robots.iter().map(|(id, ..)| id.clone()).collect();
        let sources = source.read_stored_details(ids).await.map_err(name_source)?;
        let (mut departures, mut conclusions, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        let (mut departed, mut activations, peer) = (Vec::new(), Vec::new(), self.get_cluster_id());
        for ((robot_id, expected_version, transfer), (_, details)) in
            robots.into_iter().zip(sources)
        {
            match details
                .facts
                .transfer
                .filter(|other| other.id == transfer.id)
            {
                // A restored cell may have lost a revocation.
                Some(other) if other.peer != peer => errors.push(describe_orphan(robot_id)),
                Some(other) => {
                    departed.push(DepartedRobot {
                        departure: Departure {
                            robot_id: robot_id.clone(),
                            version: details.record.version,
                            target_version: other.target_version,
                        },
                        transfer_id: transfer.id,
                    });
                    let action = RobotAction::Activate { expected_version };
                    activations.push(RobotChange { robot_id, action });
                }
                None if details.record.version > transfer.source_version => {
                    let action = RobotAction::CancelTransfer { expected_version };
                    conclusions.push(RobotChange { robot_id, action });
                }
                None => {
                    let action = RobotAction::Depart(Box::new(Transfer { peer, ..transfer }));
                    departures.push(RobotChange { robot_id, action });
                }
            }
        }
        if !(departures.is_empty() && activations.is_empty()) {
            // Without the entry no replica certifies the departure, and the robot could not follow.
            match (source.register_target(self, reason).await).map_err(name_source)? {
                Some(entry) => {
                    let result = source.submit_steps(departures, reason).await;
                    errors.extend(result.map_err(name_source)?);
                    self.prepare_activation(&source, &entry, &departed, reason)
                        .await?;
                    conclusions.append(&mut activations);
                }
                None => {
                    let message = source.describe_missing_registration(self)
                        + ", and then `qlease decision resend --moves`";
                    let changes = departures.into_iter().chain(activations);
                    errors.extend(changes.map(|change| (change.robot_id, message.clone())));
                }
            }
        }
        errors.extend(self.submit_steps(conclusions, reason).await?);
        Ok(errors)
    }

    /// Stores the itineraries of the `robots` that have left `source`, which has `entry` for this cell,
    /// while their leases there end.
    async fn prepare_activation(
        &self,
        source: &Self,
        entry: &PeerCell,
        robots: &[DepartedRobot],
        reason: &str,
    ) -> Result<(), ClientError> {
        if robots.is_empty() {
            return Ok(());
        }
        let name_source = |error| source.name_failure(error);
        let store_itineraries = async {
            let bundle = self.read_registered_bundle(entry).await?;
            let commands = source.create_itinerary_uploads(robots, &bundle).await;
            // What rejects an upload also rejects the activation, and the next round reads the cause.
            (self.submit_commands(commands.map_err(name_source)?, reason)).await
        };
        let wait = async { source.wait_until_effective().await.map_err(name_source) };
        tokio::try_join!(store_itineraries, wait).map(drop)
    }

    /// Waits until no robot grants the trust that any decision so far has removed (P3). The last one's
    /// receipts cover all earlier ones (R2), which may be pruned. It uses only the monotonic clock, because
    /// cells have no common time.
    async fn wait_until_effective(&self) -> Result<(), ClientError> {
        let digest = self.get_log_head().await?.decision_digest;
        self.get_acknowledgement(digest).await?;
        tokio::time::sleep(self.get_trust_bundle().timing.get_revocation_bound()).await;
        Ok(())
    }

    pub(super) fn describe_missing_registration(&self, target: &Self) -> String {
        format!(
            "cell {} has not registered cell {}; its administrators must run `qlease cell register`",
            self.get_name_or_default(),
            target.get_name_or_default()
        )
    }

    fn name_failure(&self, error: ClientError) -> ClientError {
        ClientError::from_failures(vec![CellFailure::new(self, error)])
    }

    /// Submits `changes`, and returns the errors that another reading of the state cannot resolve.
    async fn submit_steps(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
    ) -> Result<Vec<(RobotId, String)>, ClientError> {
        let ids = Vec::from_iter(changes.iter().map(|change| change.robot_id.clone()));
        let acknowledgements = self.change_robots(changes, reason).await?.into_iter();
        let outcomes = acknowledgements.flat_map(|acknowledgement| acknowledgement.record.outcomes);
        Ok(Vec::from_iter(ids.into_iter().zip(outcomes).filter_map(
            |(id, outcome)| match outcome {
                Outcome::Rejected(
                    error @ (EntryError::SiteNotPermitted { .. } | EntryError::ActionNotPermitted),
                ) => Some((id, add_cell_prefix(self.get_cell_name(), error))),
                _ => None,
            },
        )))
    }
}

fn is_marker_expired(path: &Path) -> bool {
    let modified_at = path.metadata().and_then(|metadata| metadata.modified());
    let age = modified_at.ok().and_then(|time| time.elapsed().ok());
    age.is_some_and(|age| age > UNCOMMITTED_MARKER_LIFETIME)
}

impl ChangeReport {
    /// Replaces each applied `receive` entry with the result of its move, which is unknown unless
    /// `results` has it.
    pub(super) fn set_transfer_results(&mut self, results: &BTreeMap<RobotId, EntryResult>) {
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| entry.action == "receive")
        {
            entry.action = "move";
            if let EntryResult::Applied { .. } = entry.result {
                entry.result = results
                    .get(&entry.id)
                    .cloned()
                    .unwrap_or(EntryResult::Unknown);
            }
        }
        let count_entries = |is_match: fn(&EntryResult) -> bool| {
            (self.entries.iter())
                .filter(|entry| is_match(&entry.result))
                .count()
        };
        self.applied_count = count_entries(|result| matches!(result, EntryResult::Applied { .. }));
        self.rejected_count =
            count_entries(|result| matches!(result, EntryResult::Rejected { .. }));
        self.unknown_count = count_entries(|result| *result == EntryResult::Unknown);
        self.update_state(self.state == ChangeState::Refused);
    }
}
