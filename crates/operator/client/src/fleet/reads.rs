//! Finds the cell of a site, a robot or a decision, and lists robots and decisions of all cells.

use std::cmp::Reverse;
use std::collections::VecDeque;

use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_registry::{DecisionDigest, RobotRecord, RobotStatus};

use super::reader::{FleetReader, Urgency, rank_record};
use super::{CellFailure, CellResults, Duplicate, Fleet, collect_results};
use crate::join::TokenReference;
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{Client, ClientError, DecisionSummary, Finding, InputError, RobotView, Selector};

/// What the other cells add to the explanation of a robot.
#[derive(Debug, Default)]
pub struct RobotLocation {
    /// Says that several cells have its ID.
    pub finding: Option<Finding>,
    /// The cells that may have it too.
    pub failures: Vec<CellFailure>,
}

impl DecisionSummary {
    /// Merges the newest `limit` decisions of `lists`. Each list keeps its order, from newest to oldest.
    pub fn merge_lists(lists: impl IntoIterator<Item = Vec<Self>>, limit: usize) -> Vec<Self> {
        let mut lists = Vec::from_iter(lists.into_iter().map(VecDeque::from));
        let take_newest = || {
            let lists = lists.iter_mut().filter(|list| !list.is_empty());
            // Times have one format, which sorts as text.
            (lists.max_by(|left, right| left[0].created_at.cmp(&right[0].created_at)))?.pop_front()
        };
        std::iter::from_fn(take_newest).take(limit).collect()
    }
}

impl Fleet {
    /// Selects the cells that have the open site `name`. One that does not answer stays selected if
    /// the configuration lists the site's gateways in it, and is otherwise taken not to have it.
    pub async fn select_site(&self, name: &str) -> Result<Self, ClientError> {
        if self.get_only_cell().is_ok() {
            return Ok(self.clone());
        }
        let is_listed = |cell: &Client| cell.gateways.contains_key(name);
        let find_site = |cell| async move {
            let sites = Client::get_site_directory(cell).await?;
            Ok(sites.find_site(name).ok().map(drop))
        };
        let CellResults { values, failures } = self.find_in_cells(find_site).await?;
        if values.is_empty() {
            return Err(InputError::UnknownSite(name.into()).into());
        }
        Ok(self.retain_cells(|cell| {
            (values.iter()).any(|(other, ())| other.cell_name == cell.cell_name)
                || is_listed(cell)
                    && failures
                        .iter()
                        .any(|failure| failure.cell == cell.cell_name)
        }))
    }

    /// Returns the one cell that has the site `name`.
    pub async fn find_site_cell(&self, name: &str) -> Result<Client, ClientError> {
        Ok(self.select_site(name).await?.get_only_cell()?.clone())
    }

    /// Returns the name of a cell that is not selected, answers soon and has the site `name`.
    pub async fn find_other_cell_of_site(&self, name: &str) -> Option<CellName> {
        let cells = self.with_timeout(REVOCATION_READ_TIMEOUT).other_cells;
        let results = collect_results(&cells, Client::get_site_directory, |_, _| None).await;
        let (cell, _) = (results.values.iter()).find(|(_, sites)| sites.find_site(name).is_ok())?;
        cell.cell_name.clone()
    }

    /// Returns the cell in which `robot_id` has the most trust, or the first cell if none knows it. Fails
    /// if a cell does not answer and no other knows it.
    pub async fn locate_robot(
        &self,
        robot_id: &RobotId,
    ) -> Result<(Client, RobotLocation), ClientError> {
        if let Ok(cell) = self.get_only_cell() {
            return Ok((cell.clone(), RobotLocation::default()));
        }
        let get_timeout = |_: &_, record: &RobotRecord| {
            (record.enrolment.as_ref()).map(|_| REVOCATION_READ_TIMEOUT)
        };
        let CellResults {
            mut values,
            mut failures,
        } = collect_results(&self.cells, |cell| cell.get_robot(robot_id), get_timeout).await;
        failures.extend(self.list_unusable_cells());
        values.retain(|(_, record)| *record != RobotRecord::default());
        values.sort_by_key(|(_, record)| Reverse(rank_record(record)));
        let Some((cell, _)) = values.first() else {
            ClientError::check_failures(failures)?;
            return Ok((self.cells[0].clone(), RobotLocation::default()));
        };
        let robots = (values.iter()).map(|(cell, record)| {
            cell.create_site_directory(Vec::new())
                .describe_robot(robot_id, record)
        });
        let finding = (Duplicate::find_all(&Vec::from_iter(robots), []).first()).map(|duplicate| {
            let next_step = "Inspect each with --cell, and revoke or retire the wrong one.";
            Finding::new("duplicate_id", format!("The {duplicate}."), next_step)
        });
        Ok((cell.clone(), RobotLocation { finding, failures }))
    }

    /// Returns the cell that has the decision with `digest` in its log or saved for it, and otherwise
    /// the first cell, once all have answered.
    pub async fn find_decision_cell(&self, digest: DecisionDigest) -> Result<Client, ClientError> {
        if let Ok(cell) = self.get_only_cell() {
            return Ok(cell.clone());
        }
        for change in self.load_pending_changes().into_iter().flatten() {
            let mut decisions = change.iter_decisions();
            if let Some((cell, _)) = decisions.find(|(_, signed)| signed.compute_digest() == digest)
            {
                return Ok(cell.clone());
            }
        }
        for removal in self.load_operator_removals().into_iter().flatten() {
            let signed =
                (removal.decisions.iter()).find(|signed| signed.compute_digest() == digest);
            if let Some(cell) =
                signed.and_then(|signed| self.find_cluster(signed.decision.cluster_id))
            {
                return Ok(cell.clone());
            }
        }
        let mut found = self
            .find_in_cells(|cell| cell.find_stored_decision(digest))
            .await?;
        Ok((found.values.pop()).map_or_else(|| self.cells[0].clone(), |(cell, _)| cell))
    }

    /// Returns the cell of a join token, or the first cell if none has it.
    pub async fn find_token_cell(&self, reference: &TokenReference) -> Result<Client, ClientError> {
        let mut cells = match reference {
            _ if self.get_only_cell().is_ok() => Vec::new(),
            TokenReference::File(file) => {
                let is_issuer = |cell: &&Client| cell.get_cluster_id() == file.bundle.cluster;
                self.cells.iter().filter(is_issuer).cloned().collect()
            }
            // An operator of another cell can register a copy of an ID, so every cell must answer.
            TokenReference::Id(_) => {
                let mut lists = (self.ask_cells(Client::list_join_tokens).await).require_all()?;
                lists.retain(|(_, tokens)| tokens.iter().any(|token| reference.names_token(token)));
                lists.into_iter().map(|(cell, _)| cell).collect()
            }
        };
        if cells.is_empty() {
            cells.push(self.cells[0].clone());
        }
        Ok(Self::from_cells(cells).get_only_cell()?.clone())
    }

    /// Reads all robots that `selector` matches, in ID order. The failures are those of the cells that
    /// the list does not cover, and at least one cell has answered.
    pub async fn list_robots(
        &self,
        selector: &Selector,
    ) -> Result<(Vec<RobotView>, Vec<CellFailure>), ClientError> {
        let reader = FleetReader::new(self.select_for_robots(selector).await?);
        if !selector.ids.is_empty() {
            (reader.probe_cells(selector.list_words()?, Urgency::Normal)).await;
        }
        let result = reader.select_robots(selector).await;
        let has_answers = reader.has_answers();
        let failures = reader.into_failures();
        let is_invalid = |failure: &CellFailure| matches!(failure.error, ClientError::Input(_));
        if !has_answers || failures.iter().any(is_invalid) {
            return Err(ClientError::from_failures(failures));
        }
        let mut robots = Vec::new();
        for (_, selection) in result? {
            robots.append(&mut selection.describe_robots());
        }
        if !self.has_one_cell() {
            // Every cell lists an ID that none has.
            let is_unknown =
                |robot: &RobotView| robot.version == 0 && robot.status == RobotStatus::Unenrolled;
            for robot in robots.iter_mut().filter(|robot| is_unknown(robot)) {
                robot.cell = None;
            }
            robots.retain(|robot| !is_unknown(robot) || failures.is_empty());
            merge_robots(&mut robots);
            robots.dedup();
        }
        Ok((robots, failures))
    }

    /// Selects the cells that the site of `selector` permits.
    pub(super) async fn select_for_robots(&self, selector: &Selector) -> Result<Self, ClientError> {
        match &selector.site {
            Some(site) => self.select_site(site).await,
            None => Ok(self.clone()),
        }
    }
}

/// Sorts the `robots` of several cells by ID, and omits the records of a move if a cell owns the ID.
pub(crate) fn merge_robots(robots: &mut Vec<RobotView>) {
    let rank_robot = |robot: &RobotView| {
        (
            robot.status.is_of_transfer(),
            robot.status == RobotStatus::Departed,
        )
    };
    robots.sort_by(|left, right| (&left.id, rank_robot(left)).cmp(&(&right.id, rank_robot(right))));
    robots.dedup_by(|later, first| later.id == first.id && later.status.is_of_transfer());
}
