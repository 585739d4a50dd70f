//! Imports and exports the inventory of all cells.

use std::collections::{BTreeSet, HashMap};

use qlease_core::Digest;
use qlease_registry::RobotStatus;

use super::reads::merge_robots;
use super::{CellFailure, Fleet, FleetPlan};
use crate::inventory::{ExistingRobots, ImportPlan, Inventory, RowError, plan_import};
use crate::{Client, ClientError, RobotView};

/// What an import would do in all cells.
#[derive(Debug)]
pub struct FleetImport {
    /// The counts and the errors, and the keys that every selected cell retires. It has no entries.
    pub summary: ImportPlan,
    /// The entries.
    pub changes: FleetPlan,
    /// See [`Fleet::exclude_duplicates`].
    pub unchecked_cells: Vec<CellFailure>,
}

impl Fleet {
    /// Returns all robots in ID order, and all retired keys. Every selected cell must answer.
    pub async fn read_full_inventory(
        &self,
    ) -> Result<(Vec<RobotView>, BTreeSet<Digest>), ClientError> {
        let (mut robots, mut keys) = (Vec::new(), BTreeSet::new());
        for (_, mut inventory) in
            (self.ask_cells(Client::read_full_inventory).await).require_all()?
        {
            robots.append(&mut inventory.0);
            keys.append(&mut inventory.1);
        }
        if self.cells.len() > 1 {
            merge_robots(&mut robots);
            for key_hash in robots.iter().filter_map(|robot| robot.key_hash) {
                keys.remove(&key_hash);
            }
        }
        Ok((robots, keys))
    }

    /// Plans each row in the cell of its site. A row without a site goes to the cells that know its ID,
    /// or else to all. Every selected cell must answer.
    pub async fn plan_import(
        &self,
        mut inventory: Inventory,
        existing_robots: ExistingRobots,
    ) -> Result<FleetImport, ClientError> {
        let rows = std::mem::take(&mut inventory.rows);
        let ids = &Vec::from_iter(rows.iter().map(|row| row.id.clone()));
        let read_cell = |cell| async move {
            tokio::try_join!(Client::get_site_directory(cell), cell.get_robots(ids))
        };
        let mut cells = self.ask_cells(read_cell).await.require_all()?;
        let mut parts = vec![(Inventory::default(), Vec::new()); cells.len()];
        let (mut lines, mut repeated_count) = (HashMap::new(), 0);
        for (row_index, row) in rows.into_iter().enumerate() {
            let is_known = |index: &usize| {
                let record = cells[*index].1.1[row_index].as_ref();
                record.is_some_and(|record| {
                    !matches!(
                        record.status,
                        RobotStatus::Unenrolled | RobotStatus::Departed
                    )
                })
            };
            let mut indexes = Vec::from_iter(0..cells.len());
            if let (Some(enrolment), true) = (&row.enrolment, cells.len() > 1) {
                indexes.retain(|index| enrolment.find_site(&cells[*index].1.0).is_ok());
                // The first cell reports an unknown site.
                indexes.extend(indexes.is_empty().then_some(0));
            }
            if indexes.iter().any(is_known) {
                indexes.retain(is_known);
            } else if row.enrolment.is_some() && indexes.len() > 1 {
                let message = format!(
                    "{}: several cells have its site; choose one with --cell",
                    row.id
                );
                inventory.errors.push(RowError {
                    line: row.line,
                    message,
                });
                continue;
            } else if row.status != RobotStatus::Unenrolled {
                repeated_count += indexes.len() - 1;
            }
            if !self.has_one_cell() {
                lines.insert(row.id.to_string(), row.line);
            }
            for (index, row) in indexes.iter().zip(std::iter::repeat_n(row, indexes.len())) {
                parts[*index].0.rows.push(row);
                parts[*index].1.push(cells[*index].1.1[row_index].take());
            }
        }
        let mut summary = plan_import(inventory, Vec::new(), &cells[0].1.0, existing_robots);
        let mut plans = Vec::new();
        for ((cell, (sites, _)), (inventory, records)) in cells.into_iter().zip(parts) {
            let mut plan = plan_import(inventory, records, &sites, existing_robots);
            summary.new_count += plan.new_count;
            summary.updated_count += plan.updated_count;
            summary.unchanged_count += plan.unchanged_count;
            summary.skipped.append(&mut plan.skipped);
            summary.errors.append(&mut plan.errors);
            let plan = cell.plan_entries(plan.changes).await;
            plans.push((cell, plan));
        }
        let mut changes = FleetPlan::from_parts(plans);
        let unchecked_cells = self.exclude_duplicates(&mut changes).await?;
        let conflicts = &changes.preview.not_applied;
        summary.new_count = (summary.new_count).saturating_sub(repeated_count + conflicts.len());
        summary
            .errors
            .extend(conflicts.iter().map(|conflict| RowError {
                line: lines[&conflict.id],
                message: conflict.to_string(),
            }));
        summary.errors.sort();
        summary.skipped.sort();
        if !summary.retired_keys.is_empty() {
            let (robots, retired_keys) = self.read_full_inventory().await?;
            summary.compare_retired_keys(&robots, &retired_keys);
        }
        Ok(FleetImport {
            summary,
            changes,
            unchecked_cells,
        })
    }
}
