//! The connections to all selected cells, and the output of the commands that cover them.
//!
//! Output names cells only if the configuration does. A command that misses a cell prints what the
//! others gave, and then fails.

use futures::future::join_all;
use qlease_client::{
    ChangeReport, Client, ClientError, Fleet, FleetChange, FleetPlan, InCell, Progress,
};
use qlease_config::CellName;
use qlease_registry::SignedDecision;
use serde::Serialize;
use serde_json::{Value, json};

use super::report::{check_report, format_report};
use super::session::{OperatorSession, print_digest, print_progress};
use crate::exit_code::{join_errors, name_cell};
use crate::terminal::{OutputFormat, create_progress_bar, format_optional, format_rows};

pub struct FleetSession {
    pub fleet: Fleet,
    pub output: OutputFormat,
}

/// One cell's part of a command's output.
pub struct Section {
    /// A JSON object.
    pub value: Value,
    pub text: String,
    /// How the command ends after the output.
    pub result: anyhow::Result<()>,
}

/// A cell, and its section or why it has none.
pub type CellSection = (Option<CellName>, anyhow::Result<Section>);

impl Section {
    pub fn new(value: impl Serialize, text: String) -> Self {
        let (value, result) = (json!(value), Ok(()));
        Self {
            value,
            text,
            result,
        }
    }
}

impl FleetSession {
    pub fn open_cell(&self, cell: &Client) -> OperatorSession {
        let (client, output) = (cell.clone(), self.output);
        OperatorSession { client, output }
    }

    pub fn get_only_cell(&self) -> anyhow::Result<OperatorSession> {
        Ok(self.open_cell(self.fleet.get_only_cell().map_err(ClientError::from)?))
    }

    pub async fn find_site_cell(&self, site: &str) -> anyhow::Result<OperatorSession> {
        Ok(self.open_cell(&self.fleet.find_site_cell(site).await?))
    }

    /// Formats `rows` as a table, which has their cells in the column at `cell_index` if cells have names.
    pub fn format_table<const N: usize>(
        &self,
        header: [&str; N],
        cell_index: usize,
        rows: impl IntoIterator<Item = (Option<CellName>, [String; N])>,
    ) -> String {
        format_cell_table(self.fleet.has_cell_names(), header, cell_index, rows)
    }

    /// Prints the items that `read_items` gives for each cell as one table or JSON array.
    pub async fn print_items<T: Serialize, const N: usize>(
        &self,
        read_items: impl AsyncFn(&Client) -> Result<Vec<T>, ClientError>,
        header: [&str; N],
        format_item: impl Fn(&T) -> [String; N],
    ) -> anyhow::Result<()> {
        let (lists, result) =
            (self.fleet.ask_cells(|cell| read_items(cell)).await).into_partial()?;
        let mut items = Vec::new();
        for (cell, list) in lists {
            items.extend(list.into_iter().map(|item| cell.label_value(item)));
        }
        let rows = (items.iter()).map(|item| (item.cell.clone(), format_item(&item.value)));
        (self.output).print_result(&items, || self.format_table(header, 0, rows))?;
        Ok(result?)
    }

    /// Runs `create_section` for all cells at once.
    pub async fn create_sections(
        &self,
        create_section: impl AsyncFn(&OperatorSession) -> anyhow::Result<Section>,
    ) -> Vec<CellSection> {
        let sections = self.fleet.get_cells().iter().map(async |cell| {
            let section = create_section(&self.open_cell(cell)).await;
            (cell.get_cell_name().cloned(), section)
        });
        let unusable_cells = self.fleet.list_unusable_cells().into_iter();
        let mut sections = join_all(sections).await;
        sections.extend(unusable_cells.map(|failure| (failure.cell, Err(failure.error.into()))));
        sections
    }

    /// Prints the `sections` of a command whose purpose is its output, and returns their worst result.
    pub fn print_result(&self, sections: Vec<CellSection>) -> anyhow::Result<()> {
        let (output, result) = self.join_sections(sections);
        if let Some((value, text)) = output {
            self.output.print_result(&value, || text)?;
        }
        result
    }

    /// Does [`Self::print_result`] for a command that has had an effect.
    pub fn print_outcome(&self, sections: Vec<CellSection>) -> anyhow::Result<()> {
        let (output, result) = self.join_sections(sections);
        if let Some((value, text)) = output {
            self.output.print_outcome(&value, || text);
        }
        result
    }

    /// Submits `decisions` at once, and prints their results. Fails unless every entry is acknowledged (R3).
    pub async fn submit_decisions(
        &self,
        decisions: &[(Client, SignedDecision)],
    ) -> anyhow::Result<()> {
        let submissions = decisions.iter().map(async |(cell, signed)| {
            let section = self.open_cell(cell).send_decision(signed).await;
            (cell.get_cell_name().cloned(), section)
        });
        self.print_outcome(join_all(submissions).await)
    }

    /// Signs and submits `plan`.
    pub async fn apply_plan(&self, plan: FleetPlan, reason: &str) -> ChangeReport {
        (self.send_change(&mut self.fleet.sign_change(plan, reason))).await
    }

    /// Submits `change`. Each digest is printed first, so that an interrupted command can be resolved.
    pub async fn send_change(&self, change: &mut FleetChange) -> ChangeReport {
        let count_entries =
            |signed: &SignedDecision| signed.decision.command.get_robot_changes().len();
        let mut entry_count = 0;
        for (cell, signed) in change.iter_decisions() {
            entry_count += count_entries(signed);
            if cell.describe_cluster_mismatch(signed).is_none() {
                print_digest(cell, signed);
            }
        }
        let progress_bar = create_progress_bar(entry_count, "changes");
        let show_progress = |cell: &Client, signed: &SignedDecision, progress| {
            let verb = match progress {
                Progress::Signed => "Sending",
                Progress::Submitted => "Submitted",
                Progress::Committed => return progress_bar.inc(count_entries(signed) as u64),
                // The report waits for the slowest cell.
                Progress::Acknowledged if self.fleet.has_cell_names() => "Received the receipts of",
                Progress::Acknowledged => return,
            };
            progress_bar.suspend(|| print_progress(cell, verb, signed));
        };
        change.submit_change(show_progress).await
    }

    /// Prints `report`. Fails unless the change is acknowledged for every ID (R3).
    pub fn print_report(&self, report: &ChangeReport) -> anyhow::Result<()> {
        self.output.print_outcome(report, || format_report(report));
        Ok(check_report(report)?)
    }

    /// The JSON is an object if one cell is selected, and otherwise an array.
    fn join_sections(
        &self,
        sections: Vec<CellSection>,
    ) -> (Option<(Value, String)>, anyhow::Result<()>) {
        let (mut values, mut texts, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (cell, section) in sections {
            let result = section.and_then(
                |Section {
                     value,
                     text,
                     result,
                 }| {
                    texts.push(match (&cell, text.contains('\n')) {
                        (Some(name), true) => format!("Cell {name}\n{text}\n"),
                        (Some(name), false) => format!("Cell {name}: {text}"),
                        (None, _) => text,
                    });
                    values.push(json!(InCell {
                        cell: cell.clone(),
                        value
                    }));
                    result
                },
            );
            errors.extend(result.err().map(|error| name_cell(error, cell.as_ref())));
        }
        let value = match values.len() {
            0 => None,
            1 if self.fleet.get_only_cell().is_ok() => values.pop(),
            _ => Some(values.into()),
        };
        let text = texts.join("\n").trim_end().into();
        (value.map(|value| (value, text)), join_errors(errors))
    }
}

/// Does [`FleetSession::format_table`] without a connection.
pub fn format_cell_table<const N: usize>(
    has_names: bool,
    header: [&str; N],
    cell_index: usize,
    rows: impl IntoIterator<Item = (Option<CellName>, [String; N])>,
) -> String {
    let mut header = Vec::from(header);
    header.splice(cell_index..cell_index, has_names.then_some("CELL"));
    let rows = rows.into_iter().map(|(cell, row)| {
        let mut row = Vec::from(row);
        row.splice(
            cell_index..cell_index,
            has_names.then(|| format_optional(cell)),
        );
        row
    });
    format_rows(header, rows)
}
