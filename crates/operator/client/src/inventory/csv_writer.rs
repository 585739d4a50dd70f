//! CSV exports in which no cell is a spreadsheet formula.

use std::io::{self, Write};

use qlease_config::CellName;
use qlease_core::Digest;
use qlease_registry::RobotStatus;

use crate::input::format_labels;
use crate::{DecisionSummary, RobotView, TermsView};

/// Follows either header if the configuration names cells.
pub(crate) const CELL_COLUMN: &str = "cell";
pub(crate) const INVENTORY_HEADER: [&str; 6] =
    ["id", "site", "zones", "key_hash", "labels", "status"];
/// Follows [`INVENTORY_HEADER`] if a robot has terms.
pub(crate) const TERMS_HEADER: [&str; 3] = ["until", "zones_until", "proxied"];
pub(crate) const AUDIT_HEADER: [&str; 11] = [
    "sequence",
    "created_at",
    "author",
    "approved_by",
    "action",
    "target",
    "details",
    "result",
    "reason",
    "digest",
    "person",
];

/// Writes `robots` and `retired_keys` in the form that [`parse_inventory`](super::parse_inventory) reads.
pub fn write_inventory_csv(
    output: impl Write,
    robots: &[RobotView],
    retired_keys: &[Digest],
) -> io::Result<()> {
    let has_terms = robots
        .iter()
        .any(|robot| robot.terms != TermsView::default());
    let header = Vec::from_iter(
        INVENTORY_HEADER
            .into_iter()
            .chain(TERMS_HEADER.into_iter().filter(|_| has_terms)),
    );
    let rows = robots.iter().map(|robot| {
        let zone_ends = robot
            .terms
            .zones_until
            .iter()
            .map(|(zone, end)| format!("{zone}={end}"));
        let row = [
            robot.id.to_string(),
            robot.site.clone().unwrap_or_default(),
            robot.zones.join(";"),
            robot
                .key_hash
                .map(|key_hash| key_hash.to_string())
                .unwrap_or_default(),
            format_labels(&robot.labels),
            robot.status.to_string(),
            robot.terms.until.clone().unwrap_or_default(),
            Vec::from_iter(zone_ends).join(";"),
            robot.terms.proxied.to_string(),
        ];
        (row, robot.cell.as_ref())
    });
    let status = RobotStatus::Retired.to_string();
    let key_rows = retired_keys.iter().map(|key_hash| {
        (
            ["", "", "", &key_hash.to_string(), "", &status, "", "", ""].map(String::from),
            None,
        )
    });
    let has_cells = robots.iter().any(|robot| robot.cell.is_some());
    write_rows(output, &header, has_cells, rows.chain(key_rows))
}

/// Writes one row for each entry of `decisions`.
pub fn write_audit_csv(output: impl Write, decisions: &[DecisionSummary]) -> io::Result<()> {
    let rows = decisions.iter().flat_map(|decision| {
        decision.entries.iter().map(|entry| {
            let row = [
                decision.sequence.to_string(),
                decision.created_at.clone(),
                decision.author.clone(),
                decision.approved_by.join(";"),
                entry.action.into(),
                entry.target.clone(),
                entry.details.clone(),
                entry.result.to_string(),
                decision.reason.clone(),
                decision.digest.to_string(),
                decision.person.clone().unwrap_or_default(),
            ];
            (row, decision.cell.as_ref())
        })
    });
    let has_cells = decisions.iter().any(|decision| decision.cell.is_some());
    write_rows(output, &AUDIT_HEADER, has_cells, rows)
}

/// Every cell is quoted, so a spreadsheet that splits at semicolons cannot start a formula there.
fn write_rows<'a, const N: usize>(
    output: impl Write,
    header: &[&str],
    has_cell_column: bool,
    rows: impl Iterator<Item = ([String; N], Option<&'a CellName>)>,
) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(output);
    writer.write_record(
        header
            .iter()
            .copied()
            .chain(has_cell_column.then_some(CELL_COLUMN)),
    )?;
    for (row, cell) in rows {
        let cell = has_cell_column.then(|| cell.map(ToString::to_string).unwrap_or_default());
        writer.write_record(
            row.map(escape_formula)
                .into_iter()
                .take(header.len())
                .chain(cell),
        )?;
    }
    writer.flush()
}

fn escape_formula(cell: String) -> String {
    if cell.trim_start().starts_with(['=', '+', '-', '@']) {
        format!("'{cell}")
    } else {
        cell
    }
}
