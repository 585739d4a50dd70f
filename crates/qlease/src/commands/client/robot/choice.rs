//! Lets an operator at a terminal choose a column of an ambiguous list, or some of its IDs.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, IsTerminal};

use qlease_client::{AmbiguousList, ClientError, FleetPlan, InputError, ListRow, Selector};
use qlease_core::RobotId;

use crate::terminal::{escape_text, format_table, print_note, write_standard_error};

/// Most rows of a table that are shown.
const TABLE_ROW_COUNT_MAX: usize = 20;
/// Most lines of text that are repeated under a longer list.
const REPEATED_ROW_COUNT_MAX: usize = 10;

/// Calls `plan_change`, and again with the operator's choice while the list of IDs is ambiguous.
/// The outer error is that of the terminal.
pub async fn plan_with_choice(
    selector: &Selector,
    can_ask: bool,
    plan_change: impl AsyncFn(&Selector) -> Result<FleetPlan, ClientError>,
) -> anyhow::Result<Result<FleetPlan, ClientError>> {
    let mut selector = selector.clone();
    loop {
        match plan_change(&selector).await {
            Err(ClientError::Input(InputError::AmbiguousList(list)))
                if can_ask
                    && io::stdin().is_terminal()
                    && !(list.columns.is_empty() && list.list_ids().is_empty()) =>
            {
                print_list(&list);
                while !apply_answer(&read_answer(&list)?, &list, &mut selector) {
                    print_note("error: the answer is none of the choices");
                }
            }
            result => return Ok(result),
        }
    }
}

fn print_list(list: &AmbiguousList) {
    let numbers = HashMap::<_, usize>::from_iter(list.list_ids().into_iter().zip(1..));
    let format_row = |row: &ListRow| {
        let ids = row.ids.iter().map(|id| format!("[{}] {id}", numbers[id]));
        [
            row.number.to_string(),
            row.text.clone(),
            Vec::from_iter(ids).join("  "),
        ]
    };
    let row_count = match list.columns.is_empty() {
        true => list.rows.len(),
        false => list.rows.len().min(TABLE_ROW_COUNT_MAX),
    };
    let (rows, hidden_rows) = list.rows.split_at(row_count);
    print_note(format_table(
        ["LINE", "TEXT", "IDS"],
        rows.iter().map(format_row),
    ));
    if !hidden_rows.is_empty() {
        print_note(format_args!("... and {} more", hidden_rows.len()));
    }
    if !list.is_verified {
        print_note("warning: no quorum confirms the IDs, so every word that can be one is listed");
    }
    if list.columns.is_empty() {
        let text_rows = rows.iter().filter(|row| row.is_text);
        for ListRow { number, text, .. } in text_rows.take(REPEATED_ROW_COUNT_MAX) {
            print_note(format_args!(
                "Line {number} is not only IDs, and may exclude robots: {text:?}"
            ));
        }
        for unknown in &list.unknown_ids {
            print_note(escape_text(&unknown.to_string()));
        }
    } else {
        let columns = Vec::from_iter(list.columns.iter().map(ToString::to_string));
        print_note(format_args!("Columns: {}", columns.join(", ")));
    }
}

fn read_answer(list: &AmbiguousList) -> anyhow::Result<String> {
    let columns = if list.columns.is_empty() {
        ""
    } else {
        "the name of a column, "
    };
    write_standard_error(&format!(
        "Which IDs do you mean? Type {columns}numbers in brackets such as 1,3-5, or \"all\" for all {}: ",
        list.list_ids().len()
    ));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    anyhow::ensure!(
        !answer.trim().is_empty(),
        "cancelled; nothing was submitted"
    );
    Ok(answer.trim().into())
}

/// Returns whether `answer` is valid. The mistyped IDs of the list stay in `selector`, to be reported.
fn apply_answer(answer: &str, list: &AmbiguousList, selector: &mut Selector) -> bool {
    if let Some(ids) = parse_numbers(answer, &list.list_ids()) {
        let unknown_ids = list.unknown_ids.iter().map(|unknown| unknown.id.clone());
        selector.ids = Vec::from_iter(ids.iter().map(ToString::to_string).chain(unknown_ids));
        (selector.column, selector.has_literal_ids) = (None, true);
        return true;
    }
    let name = answer.trim_matches('"');
    let mut columns = list.columns.iter();
    let is_column = columns.any(|column| column.name.to_lowercase() == name.to_lowercase());
    if is_column {
        selector.column = Some(name.into());
    }
    is_column
}

/// Returns the `ids` whose numbers `answer` lists, of which there is at least one.
fn parse_numbers<'a>(answer: &str, ids: &[&'a RobotId]) -> Option<BTreeSet<&'a RobotId>> {
    let mut chosen_ids = BTreeSet::new();
    for range in answer.split([',', ' ']).filter(|range| !range.is_empty()) {
        let (first, last): (usize, usize) = match range.split_once('-') {
            _ if answer.eq_ignore_ascii_case("all") => (1, ids.len()),
            Some((first, last)) => (first.parse().ok()?, last.parse().ok()?),
            None => (range.parse().ok()?, range.parse().ok()?),
        };
        let range_ids = ids.get(first.checked_sub(1)?..last);
        chosen_ids.extend(range_ids.filter(|ids| !ids.is_empty())?);
    }
    (!chosen_ids.is_empty()).then_some(chosen_ids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answer_selects_only_the_listed_numbers() {
        let ids = ["a", "b", "c", "d"].map(|id| RobotId::new(id).unwrap());
        for (answer, expected) in [
            ("all", Some("abcd")),
            ("1, 3-4", Some("acd")),
            ("2 2", Some("b")),
            ("0", None),
            ("5", None),
            ("2-1", None),
            ("1 - 3", None),
            ("all but 2", None),
            (",", None),
        ] {
            let chosen = parse_numbers(answer, &ids.each_ref());
            let chosen = chosen.map(|ids| String::from_iter(ids.iter().map(|id| id.as_str())));
            assert_eq!(chosen.as_deref(), expected, "{answer}");
        }
    }
}
