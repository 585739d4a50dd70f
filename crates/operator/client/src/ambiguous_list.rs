//! A list that selects no robot until the operator names a column or chooses among its IDs.

use std::collections::HashSet;
use std::fmt;

use qlease_core::RobotId;
use serde::Serialize;

use crate::UnappliedId;

/// Most rows that the message quotes.
const QUOTED_ROW_COUNT_MAX: usize = 5;
/// Most IDs that the message lists for a table, whose other columns may hold any number.
const TABLE_ID_COUNT_MAX: usize = 50;

/// A list with text that may say which of its robots to leave out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AmbiguousList {
    /// The rows that are not blank, in order.
    pub rows: Vec<ListRow>,
    /// The columns, if the list resembles a table.
    pub columns: Vec<TableColumn>,
    /// The requested column, if no header has it exactly once.
    pub missing_column: Option<String>,
    /// The words that are probably mistyped IDs. A choice should keep reporting them.
    pub unknown_ids: Vec<UnappliedId>,
    /// Whether a quorum confirmed the IDs. Otherwise every word that can be an ID is offered.
    pub is_verified: bool,
}

/// One row of an [`AmbiguousList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ListRow {
    /// Its line, or its position in a JSON array, from 1.
    pub number: u64,
    /// The start of its text.
    pub text: String,
    /// Whether it holds more than IDs.
    pub is_text: bool,
    /// The IDs in it that the operator can choose.
    pub ids: Vec<RobotId>,
}

/// One column of an [`AmbiguousList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TableColumn {
    /// Its header.
    pub name: String,
    /// How many of its cells are IDs of robots. Zero without a quorum.
    pub robot_count: usize,
}

impl AmbiguousList {
    /// Lists the IDs of all rows in order, without duplicates.
    pub fn list_ids(&self) -> Vec<&RobotId> {
        let mut seen_ids = HashSet::new();
        let ids = self.rows.iter().flat_map(|row| &row.ids);
        ids.filter(|id| seen_ids.insert(*id)).collect()
    }
}

impl fmt::Display for AmbiguousList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text_rows = Vec::from_iter(self.rows.iter().filter(|row| row.is_text));
        formatter.write_str("the list of IDs is ambiguous, so it selects no robot")?;
        if let Some(column) = &self.missing_column {
            write!(formatter, "\nNo header has exactly one column {column:?}.")?;
        } else if text_rows.is_empty() {
            formatter
                .write_str("\nThe named column has no enrolled ID, but another column has.")?;
        } else if self.is_verified {
            formatter.write_str("\nThis text is not only enrolled IDs, and may exclude robots:")?;
        } else {
            formatter.write_str(
                "\nNo quorum confirms that this text is only IDs, and it may exclude robots:",
            )?;
        }
        for ListRow { number, text, .. } in text_rows.iter().take(QUOTED_ROW_COUNT_MAX) {
            write!(formatter, "\n  line {number}: {text:?}")?;
        }
        if text_rows.len() > QUOTED_ROW_COUNT_MAX {
            write!(
                formatter,
                "\n  and {} more",
                text_rows.len() - QUOTED_ROW_COUNT_MAX
            )?;
        }
        let mut ids = Vec::from_iter(self.list_ids().into_iter().map(RobotId::as_str));
        if self.columns.is_empty() {
            for unknown in &self.unknown_ids {
                write!(formatter, "\n{unknown}")?;
            }
        } else if ids.len() > TABLE_ID_COUNT_MAX {
            ids.splice(TABLE_ID_COUNT_MAX.., ["..."]);
        }
        if !ids.is_empty() {
            let subject = if self.is_verified {
                "It has these IDs"
            } else {
                "These words can be IDs"
            };
            write!(
                formatter,
                "\n{subject}; pass on only those that you mean: {}",
                ids.join(" ")
            )?;
        }
        if !self.columns.is_empty() {
            let columns = Vec::from_iter(self.columns.iter().map(ToString::to_string));
            write!(
                formatter,
                "\nIf it is a table, pass one of its columns as --column: {}",
                columns.join(", ")
            )?;
        }
        Ok(())
    }
}
