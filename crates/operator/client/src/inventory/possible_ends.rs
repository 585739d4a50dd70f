//! Finds the unknown columns of an inventory that may hold the ends of grants.
//!
//! A name in an unknown language does not say whether its dates are ends, and a robot that is enrolled
//! without its end stays trusted. So the cells decide, by their digits and month names. This accepts more forms than
//! the reader of dates does, because a false alarm costs only an option. Under an English name of an end,
//! every number counts.

use std::fmt;

use csv::StringRecord;

use super::normalize_column_name;
use super::partial_dates::is_month_with_number;
use crate::input::remove_invisible_characters;

/// The normalized names, without "date", "at" or "on", of events and values that end no grant.
const OTHER_DATE_NAMES: &str = "purchase purchased bought order ordered delivery delivered manufacture \
    manufactured manufacturing build built install installed installation commissioning commissioned \
    created creation added updated lastupdated modified lastmodified lastseen lastservice lastmaintenance \
    lastinspection start firmware firmwareversion softwareversion version serial serialnumber price cell";

const END_WORDS: &str = "end ends ending until till thru through validity validto validfor";

/// The columns that may hold ends, each with its first such cell.
#[derive(Debug)]
pub struct PossibleEnds {
    examples: Vec<Example>,
    /// The name of the column from which the ends are read.
    end_column_name: Option<String>,
}

#[derive(Debug)]
struct Example {
    line: u64,
    name: String,
    cell: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CellKind {
    /// It has no digit, or is a number that stands for no date.
    Text,
    /// It has a day, a month and a year, or the name of a month and one of the others.
    Date,
    /// It is a date only if the column has no [`Self::OtherNumber`]: a month, a serial date or a Unix time.
    PossibleDate,
    OtherNumber,
}

/// Examines the `columns`, each an index and a name, of `rows`. A row with a value in `end_column` loses no end.
pub(super) fn find_possible_ends(
    columns: &[(usize, &str)],
    end_column: Option<(usize, &str)>,
    rows: impl Iterator<Item = (u64, StringRecord)>,
) -> Option<PossibleEnds> {
    let columns = columns.iter().filter(|(_, name)| !is_other_date_name(name));
    // For each column: whether its name suggests an end, its last relevant kind, and the cell that shows a date.
    let mut states = Vec::from_iter(
        columns.map(|column| (column, has_end_word(column.1), CellKind::Text, None)),
    );
    if states.is_empty() {
        return None;
    }
    for (line, record) in rows {
        let has_end = (end_column.and_then(|(index, _)| record.get(index)))
            .is_some_and(|cell| cell.contains(char::is_alphanumeric));
        for ((index, name), has_end_name, column_kind, example) in &mut states {
            let Some(cell) = record
                .get(*index)
                .filter(|cell| *column_kind != CellKind::Date && cell != name)
            else {
                continue;
            };
            let cell_kind = match classify_cell(cell) {
                // A spreadsheet shows a date that is wider than its column as `####`.
                CellKind::Text if !cell.starts_with("###") => continue,
                _ if *has_end_name => CellKind::Date,
                kind => kind,
            };
            match (cell_kind, *column_kind) {
                (CellKind::OtherNumber, _) => {
                    (*column_kind, *example) = (CellKind::OtherNumber, None)
                }
                _ if has_end => {}
                (kind @ CellKind::Date, _) | (kind @ CellKind::PossibleDate, CellKind::Text) => {
                    let (name, cell) = (name.to_string(), cell.into());
                    (*column_kind, *example) = (kind, Some(Example { line, name, cell }));
                }
                _ => {}
            }
        }
    }
    let examples = Vec::from_iter(states.into_iter().filter_map(|(.., example)| example));
    (!examples.is_empty()).then(|| PossibleEnds {
        examples,
        end_column_name: end_column.map(|(_, name)| name.into()),
    })
}

impl fmt::Display for PossibleEnds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Example { line, name, cell } in &self.examples {
            write!(
                formatter,
                "line {line}: column {name:?} holds {cell:?}, which may be the end of the grant. "
            )?;
        }
        let end_name = match &self.examples[..] {
            [example] => format!("{:?}", example.name),
            _ => "NAME".into(),
        };
        let alternative = (self.end_column_name.as_ref())
            .map(|name| format!("copy them to the empty cells of column {name:?}, or "))
            .unwrap_or_default();
        write!(
            formatter,
            "A robot without an end is trusted indefinitely, so nothing is imported. To end the grants on those dates, {alternative}pass --until-column {end_name}. Otherwise pass"
        )?;
        (self.examples.iter())
            .try_for_each(|example| write!(formatter, " --ignore-column {:?}", example.name))
    }
}

fn is_other_date_name(name: &str) -> bool {
    let name = normalize_column_name(name);
    OTHER_DATE_NAMES.split(' ').any(|event| {
        matches!(name.strip_prefix(event), Some("" | "date" | "at" | "on"))
            || name.strip_suffix(event) == Some("dateof")
    })
}

/// Returns whether `name` ends as "Valid to" or "contractEnd" do, apart from "date", "at" or "on".
fn has_end_word(name: &str) -> bool {
    let name = normalize_column_name(name);
    let stem = (["date", "at", "on"].iter()).find_map(|suffix| name.strip_suffix(suffix));
    name.contains("expir")
        || (END_WORDS.split(' ')).any(|word| stem.unwrap_or(&name).ends_with(word))
}

/// A run of digits. Digits of other scripts than Latin have no known value.
struct Number<'a> {
    digit_count: usize,
    value: Option<u64>,
    /// The text since the previous number.
    prefix: &'a str,
}

impl Number<'_> {
    fn is_in_range(&self, digit_count_max: usize, minimum: u64, maximum: u64) -> bool {
        self.digit_count <= digit_count_max
            && self
                .value
                .is_none_or(|value| (minimum..=maximum).contains(&value))
    }

    /// The Persian, Hijri and Buddhist calendars are in the range too.
    fn is_full_year(&self) -> bool {
        self.digit_count == 4 && (self.is_in_range(4, 1400, 2699) || self.value == Some(9999))
    }

    fn is_year(&self) -> bool {
        self.digit_count == 2 || self.is_full_year()
    }

    fn is_month(&self) -> bool {
        self.is_in_range(2, 1, 12)
    }

    fn is_day(&self) -> bool {
        self.is_in_range(2, 1, 31)
    }

    /// Returns whether a word that can be the name of a month precedes the number.
    fn follows_word(&self) -> bool {
        self.prefix
            .chars()
            .filter(|character| character.is_alphabetic())
            .count()
            >= 3
    }
}

fn classify_cell(cell: &str) -> CellKind {
    let text = remove_invisible_characters(cell);
    if matches!(text.trim(), "0" | "-1") {
        return CellKind::Text;
    }
    if is_month_with_number(&text) {
        // Serial numbers have capitals too.
        return match text.contains(char::is_uppercase) && !text.contains(char::is_lowercase) {
            true => CellKind::PossibleDate,
            false => CellKind::Date,
        };
    }
    let numbers = split_numbers(&text);
    // A time of day starts at the number before a colon.
    let time_index = (1..numbers.len()).find(|&index| numbers[index].prefix == ":");
    let date_numbers = match time_index {
        Some(index) if index > 1 => &numbers[..index - 1],
        _ => &numbers,
    };
    // `date` and Java write the year after the time.
    if let (Some(2), [day, .., year]) = (time_index, &numbers[..])
        && day.follows_word()
        && day.is_day()
        && year.is_full_year()
    {
        return CellKind::Date;
    }
    // Four numbers with one separator are an address or a version.
    let is_address = date_numbers.len() > 3
        && date_numbers[2..]
            .iter()
            .all(|number| number.prefix == date_numbers[1].prefix);
    if !is_address && (0..date_numbers.len()).any(|index| starts_with_date(&date_numbers[index..]))
    {
        return CellKind::Date;
    }
    let is_possible_date = match date_numbers {
        [] => return CellKind::Text,
        [first, second]
            if first.is_month() && second.is_full_year()
                || first.is_full_year() && second.is_month() =>
        {
            true
        }
        [first, second] if is_partial_date(first, second, text.trim()) => true,
        [
            Number {
                digit_count: 8,
                value: Some(value),
                prefix: "",
            },
        ] if (2020..2100).contains(&(value % 10_000)) => {
            let (first, second) = (value / 1_000_000, value / 10_000 % 100);
            (1..=12).contains(&first.min(second)) && first.max(second) <= 31
        }
        [year] if year.follows_word() && year.is_in_range(4, 2000, 2099) => year.is_full_year(),
        // Spreadsheets count days, and other programs seconds or milliseconds. The ranges are 2020 to 2100.
        _ => (text.trim().replace(',', ".").parse::<f64>()).is_ok_and(|value| {
            [43_831.0..73_051.0, 1.577e9..4.103e9, 1.577e12..4.103e12]
                .iter()
                .any(|range| range.contains(&value))
        }),
    };
    match is_possible_date {
        true => CellKind::PossibleDate,
        false => CellKind::OtherNumber,
    }
}

/// Returns whether `text`, which has these two numbers, is a month with a day or a short year. A version
/// such as `3.27` or `22.04` is none.
fn is_partial_date(first: &Number, second: &Number, text: &str) -> bool {
    let is_month_and_year = first.is_month() && second.is_in_range(2, 20, 99);
    let is_month_and_day =
        first.is_month() && second.is_day() || first.is_day() && second.is_month();
    let is_padded = first.digit_count == 2 && second.digit_count == 2;
    let has_only_numbers = first.prefix.is_empty() && !text.contains(char::is_alphabetic);
    has_only_numbers
        && match second.prefix {
            "/" => {
                is_month_and_year || is_month_and_day && first.digit_count + second.digit_count > 2
            }
            "-" => is_padded && is_month_and_year,
            "." if text.ends_with('.') => is_month_and_day,
            "." => is_padded && is_month_and_year && text.starts_with('0'),
            _ => false,
        }
}

fn starts_with_date(numbers: &[Number]) -> bool {
    let has_three_numbers = matches!(numbers, [first, second, third, ..]
        if second.prefix.chars().count() <= 3 && third.prefix.chars().count() <= 3 && second.prefix != ":"
            && (first.is_day() && second.is_month() && third.is_year()
                || first.is_month() && second.is_day() && third.is_year()
                || first.is_year() && second.is_month() && third.is_day()));
    let has_month_name = matches!(numbers, [first, second, ..]
        if second.follows_word() && second.prefix.chars().count() <= 18 && (first.is_day() && second.is_year() || first.is_full_year() && second.is_day())
            || first.follows_word() && first.is_day() && second.is_full_year() && second.prefix.contains(' '));
    let is_compact = matches!(numbers, [Number { digit_count: 8, value: Some(value), prefix: "" }, ..]
        if (2000..2100).contains(&(value / 10_000)) && (1..=12).contains(&(value / 100 % 100)) && (1..=31).contains(&(value % 100)));
    has_three_numbers || has_month_name || is_compact
}

fn split_numbers(mut text: &str) -> Vec<Number<'_>> {
    let mut numbers = Vec::new();
    while let Some(start) = text.find(char::is_numeric) {
        let (prefix, rest) = text.split_at(start);
        let digits;
        (digits, text) = rest.split_at(
            rest.find(|character: char| !character.is_numeric())
                .unwrap_or(rest.len()),
        );
        numbers.push(Number {
            digit_count: digits.chars().count(),
            value: digits.parse().ok(),
            prefix,
        });
    }
    numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_possible_end(name: &str, cells: &[&str]) -> bool {
        let rows = cells
            .iter()
            .map(|cell| (1, StringRecord::from(vec![*cell])));
        find_possible_ends(&[(0, name)], None, rows).is_some()
    }

    #[test]
    fn date_in_any_language_is_found_among_other_numbers() {
        for cell in [
            "2027-03-04",
            "04.03.27",
            "3/31/2027 5:00 PM",
            "2027-03-04T17:00:00+02:00",
            "20270304",
            "4. März 2027",
            "4-mär-27",
            "4 de septiembre de 2027",
            "2027. március 4.",
            "March 4th, 2027",
            "4 марта 2027 г.",
            "2027년 3월 4일",
            "令和9年3月14日",
            "٢٠٢٧/٠٣/٠٤",
            "4/3/2570",
            "31.12.9999",
            "Wed Mar 31 17:00:00 CEST 2027",
            "Vertrag 17, bis 4.3.2027",
        ] {
            assert!(
                has_possible_end("Gültig bis", &["", "7", cell, "8"]),
                "{cell}"
            );
        }
    }

    #[test]
    fn number_or_month_is_found_only_in_a_column_of_its_kind() {
        for cell in [
            "46450",
            "46450,5",
            "1804118400",
            "03/2027",
            "2027-03",
            "März 2027",
            "MAR-27",
            "03/27",
            "03-27",
            "03.27",
            "31/3",
            "31.3.",
            "31032027",
        ] {
            assert!(
                has_possible_end("Fin", &["", cell, "aucune", "0", "-1"]),
                "{cell}"
            );
            assert!(
                !has_possible_end("Fin", &[cell, "12"]) && !has_possible_end("Fin", &["12", cell]),
                "{cell}"
            );
        }
    }

    #[test]
    fn any_number_is_found_under_the_name_of_an_end() {
        for cell in ["Mar-27", "31-Mar", "31032027", "2027", "90d", "########"] {
            for name in ["Contract end", "rentalEndDate", "Valid to", "Expiration"] {
                assert!(has_possible_end(name, &["", cell, "12"]), "{name} {cell}");
            }
        }
        for cell in ["2027", "90d", "########"] {
            for name in ["End effector", "Assigned to", "Vendor"] {
                assert!(!has_possible_end(name, &[cell]), "{name} {cell}");
            }
        }
    }

    #[test]
    fn month_name_with_one_number_is_found_under_any_name() {
        let cells = "Mar-27;31-Mar;Mar 5;Mrz 27;4. März;janv.-27;déc-27;ene-27;set/27;gen-27;31 de marzo;\
            paź.27;мар.27;31 марта;Şub.27;27年3月;3月31日;3월 31일;Mar '27";
        for cell in cells.split(';') {
            assert!(has_possible_end("Mietende", &["12", cell, "7"]), "{cell}");
        }
    }

    #[test]
    fn only_a_row_without_an_end_can_lose_one() {
        for (rows, expected) in [
            (&[["2027-03-04", "4.3.2028"], ["", ""]][..], false),
            (&[["never", "4.3.2028"]], false),
            (&[["2027-03-04", ""], ["", "4.3.2028"]], true),
            (&[["2027-03-04", "46450"], ["", "46451"]], true),
            (&[["2027-03-04", "12"], ["", "46451"]], false),
        ] {
            let records = rows.iter().map(|row| (1, StringRecord::from(row.to_vec())));
            let ends = find_possible_ends(&[(1, "Fin")], Some((0, "until")), records);
            assert_eq!(ends.is_some(), expected, "{rows:?}");
        }
    }

    #[test]
    fn other_values_and_known_events_are_no_ends() {
        for cell in [
            "MiR250",
            "SN-2024-17",
            "3.2.1",
            "10.1.12.15",
            "00:11:12:13:14:15",
            "12:10:20",
            "1500",
            "Anna Lee",
            "120x80x30",
        ] {
            assert!(!has_possible_end("Notiz", &[cell]), "{cell}");
        }
        let cells = "AMR-27;MiR-25;Gen 2;Gen-2;Gen10;Pro 25;LED-24;Spot 21;Mark 20;Juno-30;LD-90;1 set;Dock 12;\
            Jan-1234;3.27;10.21;22.04;v1.2;1/2;20481234;Jan Novak 12";
        for cell in cells.split(';') {
            assert!(!has_possible_end("Notiz", &[cell]), "{cell}");
        }
        assert!(!has_possible_end("cell", &["mar-27"]));
        for name in [
            "Purchase date",
            "Date of purchase",
            "created_at",
            "Last seen",
        ] {
            assert!(!has_possible_end(name, &["2024-03-04"]), "{name}");
        }
        assert!(has_possible_end("Purchase agreement end", &["2024-03-04"]));
    }
}
