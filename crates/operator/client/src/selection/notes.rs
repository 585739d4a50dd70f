//! Finds the notes in qlease's own output that read as part of a name or of a label's value.

use std::collections::HashSet;

use qlease_core::RobotId;
use qlease_registry::RobotRecord;

use crate::input::{Row, fold_text};

/// The names of all cells, sites and zones. Names never change, so output of any age has no other.
#[derive(Default)]
pub(super) struct KnownNames(HashSet<String>);

impl KnownNames {
    pub(super) fn new(names: &[String]) -> Self {
        Self(names.iter().map(|name| normalize_text(name)).collect())
    }

    /// Returns whether `row` has an unknown name, or text after the value of a label in `record`.
    pub(super) fn has_note(&self, row: &Row, record: &RobotRecord) -> bool {
        let Some(enrolment) = &record.enrolment else {
            return false;
        };
        let is_extended = |(key, value): &(String, String)| {
            let mut labels = enrolment.labels.iter();
            let stored = labels.find(|(stored_key, _)| stored_key == key);
            let value = normalize_text(value);
            let suffix = stored.and_then(|(_, stored)| value.strip_prefix(&normalize_text(stored)));
            // `2.1` is an earlier value than `2`, and no note.
            suffix.is_some_and(|suffix| !suffix.is_empty() && RobotId::new(suffix).is_err())
        };
        let cells = &row.free_cells;
        (cells.names.iter()).any(|name| !self.0.contains(&normalize_text(name)))
            || cells.labels.iter().any(is_extended)
    }
}

fn normalize_text(text: &str) -> String {
    fold_text(text).to_lowercase()
}
