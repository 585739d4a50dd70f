//! Parses a robot inventory as spreadsheets save it.

use std::collections::HashMap;

use csv::StringRecord;
use qlease_core::{Digest, RobotId};
use qlease_registry::{Labels, RobotStatus};

use super::dates::{DateColumn, DateOptions};
use super::possible_ends::{PossibleEnds, find_possible_ends};
use super::{
    Inventory, InventoryRow, NamedEnrolment, NamedTerms, RowError, compose_text,
    iter_composed_pairs,
};
use crate::input::{parse_labels, remove_invisible_characters};

/// Largest file in bytes: 1,000,000 rows of about 250 bytes.
pub const CSV_SIZE_MAX: u64 = 256 << 20;
/// Most rows above the header, such as a title or Excel's `sep=` line.
pub(crate) const PREAMBLE_ROW_COUNT_MAX: usize = 20;
pub(crate) const DELIMITERS: [u8; 4] = *b",;\t|";
/// Separators within the `zones` cell. No zone name contains one.
const ZONE_SEPARATORS: [char; 4] = [';', ',', '|', '\n'];

/// Why a file as a whole cannot be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum CsvError {
    #[error("file is neither UTF-8 nor UTF-16 with a byte order mark; save it as \"CSV UTF-8\"")]
    UnknownEncoding,
    #[error(
        "no header row in the first {PREAMBLE_ROW_COUNT_MAX} rows; expected the columns id, site, zones \
         and key_hash, separated by commas, semicolons or tabs"
    )]
    MissingHeader,
    #[error("line {line}: header has no column {column:?}")]
    MissingColumn { line: u64, column: &'static str },
    #[error("line {line}: header has the column {column:?} twice")]
    DuplicateColumn { line: u64, column: &'static str },
    #[error("line {line}: header has no column {name:?}, which --until-column names")]
    MissingEndColumn { line: u64, name: String },
    #[error("{0}")]
    AmbiguousEnd(PossibleEnds),
    #[error(transparent)]
    Syntax(#[from] csv::Error),
}

/// Does [`parse_dated_inventory`] without options.
pub fn parse_inventory(bytes: &[u8]) -> Result<Inventory, CsvError> {
    parse_dated_inventory(bytes, &DateOptions::default())
}

/// Parses `bytes`. An invalid row becomes an entry of [`Inventory::errors`].
pub fn parse_dated_inventory(bytes: &[u8], options: &DateOptions) -> Result<Inventory, CsvError> {
    let text = decode_text(bytes)?;
    let find_header = |text| find_header(text, options);
    let (header, records) = find_header(&text)?;
    let has_ends = header.indexes.contains_key(&Column::Until);
    let mut unread_columns = header.list_unknown_columns(options);
    let mut end_index = header.indexes.get(&Column::Until).copied();
    // `options.end_column` resolves the ambiguity, but can displace a column that would have given the ends.
    if options.end_column.is_some() {
        unread_columns.retain(|(_, name)| Column::from_name(name).is_some());
        end_index = None;
    }
    let end_column = end_index.map(|index| (index, &header.names[index]));
    let rows = find_header(&text)?.1.flatten();
    if let Some(ends) = find_possible_ends(&unread_columns, end_column, rows) {
        return Err(CsvError::AmbiguousEnd(ends));
    }
    let end_records = find_header(&text)?.1.take_while(|_| has_ends).flatten();
    let end_cells = end_records.map(|(_, record)| header.get_cell(&record, Column::Until).into());
    let dates = DateColumn::new(options, end_cells);
    let mut inventory = Inventory::default();
    let mut duplicates = DuplicateDetector::default();
    // A comment marker makes a cell of any other column invalid.
    let can_hide_comment = !header.is_read(0)
        && !find_header(&text)?
            .1
            .flatten()
            .all(|(_, record)| record[0].is_empty() || is_numbered_reference(&record[0]));
    for record in records {
        let (line, record) = record?;
        if record.iter().all(str::is_empty) || record == header.names {
            continue;
        }
        if can_hide_comment && is_comment(&record[0]) {
            let message = format!(
                "row starts with {:?} and may be a comment; delete the row or its marker",
                &record[0]
            );
            inventory.errors.push(RowError { line, message });
            continue;
        }
        if let Some(key_hash) = header.parse_retired_key(&record) {
            match duplicates.check_key(key_hash, line) {
                Ok(()) => _ = inventory.retired_keys.insert(key_hash, line),
                Err(message) => inventory.errors.push(RowError { line, message }),
            }
            continue;
        }
        match header
            .parse_row(line, &record, &dates)
            .and_then(|row| duplicates.check_row(row))
        {
            Ok(row) => inventory.rows.push(row),
            Err(message) => inventory.errors.push(RowError { line, message }),
        }
    }
    let names = header
        .list_unknown_columns(options)
        .into_iter()
        .map(|(_, name)| name);
    inventory.ignored_columns = names
        .filter(|name| !name.is_empty())
        .map(String::from)
        .collect();
    Ok(inventory)
}

/// Returns the text with line feeds as the only line ending.
pub fn decode_text(bytes: &[u8]) -> Result<String, CsvError> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    if is_malformed {
        return Err(CsvError::UnknownEncoding);
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Returns `labels` with composed values, or unchanged if those are invalid: composition turns U+037E
/// into a semicolon, and lengthens some letters.
fn compose_labels(labels: Labels) -> Labels {
    let pairs = Vec::from_iter(iter_composed_pairs(&labels));
    Labels::from_pairs(pairs.iter().map(|(key, value)| (*key, value.as_str()))).unwrap_or(labels)
}

/// A record with the line on which it starts.
type NumberedRecord = csv::Result<(u64, StringRecord)>;

/// The header is the first row with two known column names, which also identifies the delimiter.
fn find_header<'a>(
    text: &'a str,
    options: &DateOptions,
) -> Result<(Header, impl Iterator<Item = NumberedRecord> + use<'a>), CsvError> {
    for delimiter in DELIMITERS {
        let mut records = read_records(text, delimiter);
        let mut candidates = records.by_ref().take(PREAMBLE_ROW_COUNT_MAX).flatten();
        if let Some((line, names)) =
            candidates.find(|(_, names)| names.iter().filter_map(Column::from_name).count() > 1)
        {
            return Ok((Header::new(line, names, options)?, records));
        }
    }
    Err(CsvError::MissingHeader)
}

pub(crate) fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = NumberedRecord> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All);
    builder
        .from_reader(text.as_bytes())
        .into_records()
        .map(|record| {
            let record = record?;
            // A record's position precedes the empty lines that the reader skipped to reach it.
            let line = record.position().map_or(0, |position| {
                let rest = &text.as_bytes()[position.byte() as usize..];
                position.line() + rest.iter().take_while(|&&byte| byte == b'\n').count() as u64
            });
            Ok((line, record))
        })
}

/// Removes letter case, spaces and punctuation.
pub(crate) fn normalize_column_name(name: &str) -> String {
    compose_text(name)
        .replace(|character: char| !character.is_alphanumeric(), "")
        .to_lowercase()
}

/// Returns whether the header's `name` is the one that an option gives as `given_name`.
fn is_same_name(name: &str, given_name: &str) -> bool {
    let normalized_name = normalize_column_name(name);
    name == given_name
        || !normalized_name.is_empty() && normalized_name == normalize_column_name(given_name)
}

fn is_ignored_by_option(name: &str, options: &DateOptions) -> bool {
    (options.ignored_columns.iter()).any(|given_name| is_same_name(name, given_name))
}

/// Returns whether `cell` starts a comment, and is not a spreadsheet's error value.
fn is_comment(cell: &str) -> bool {
    const FORMULA_ERRORS: [&str; 6] = ["#N/A", "#REF!", "#NAME?", "#VALUE!", "#SPILL!", "#ERROR!"];
    (cell.starts_with('#') || cell.starts_with("//")) && !FORMULA_ERRORS.contains(&cell)
}

/// Returns whether `cell` has the form of a ticket number, such as `#123`.
fn is_numbered_reference(cell: &str) -> bool {
    (cell.strip_prefix('#')).is_some_and(|number| number.parse::<u64>().is_ok())
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Column {
    Id,
    Site,
    Zones,
    KeyHash,
    Labels,
    Status,
    Until,
    ZonesUntil,
    Proxied,
}

impl Column {
    const REQUIRED: [Self; 4] = [Self::Id, Self::Site, Self::Zones, Self::KeyHash];

    fn from_name(name: &str) -> Option<Self> {
        Some(match normalize_column_name(name).as_str() {
            "id" | "robotid" => Self::Id,
            "site" => Self::Site,
            "zones" | "zone" => Self::Zones,
            "keyhash" => Self::KeyHash,
            "labels" | "label" => Self::Labels,
            "status" => Self::Status,
            "until" | "validuntil" | "expires" | "expiresat" | "expireson" | "expiry"
            | "expirydate" | "expirationdate" | "enddate" | "endtime" => Self::Until,
            "zonesuntil" => Self::ZonesUntil,
            "proxied" => Self::Proxied,
            _ => return None,
        })
    }

    /// Does [`Self::from_name`], but `options` decide which column has the ends.
    fn identify_column(name: &str, options: &DateOptions) -> Option<Self> {
        match (Self::from_name(name), &options.end_column) {
            (None | Some(Self::Until), Some(end_name)) => {
                is_same_name(name, end_name).then_some(Self::Until)
            }
            (Some(Self::Until), None) if is_ignored_by_option(name, options) => None,
            (column, _) => column,
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Id => "id",
            Self::Site => "site",
            Self::Zones => "zones",
            Self::KeyHash => "key_hash",
            Self::Labels => "labels",
            Self::Status => "status",
            Self::Until => "until",
            Self::ZonesUntil => "zones_until",
            Self::Proxied => "proxied",
        }
    }
}

struct Header {
    names: StringRecord,
    indexes: HashMap<Column, usize>,
}

impl Header {
    fn new(line: u64, names: StringRecord, options: &DateOptions) -> Result<Self, CsvError> {
        let mut indexes = HashMap::new();
        for (index, name) in names.iter().enumerate() {
            if let Some(column) = Column::identify_column(name, options)
                && indexes.insert(column, index).is_some()
            {
                return Err(CsvError::DuplicateColumn {
                    line,
                    column: column.get_name(),
                });
            }
        }
        if let Some(name) = &options.end_column
            && !indexes.contains_key(&Column::Until)
        {
            return Err(CsvError::MissingEndColumn {
                line,
                name: name.clone(),
            });
        }
        match Column::REQUIRED
            .iter()
            .find(|column| !indexes.contains_key(column))
        {
            Some(column) => Err(CsvError::MissingColumn {
                line,
                column: column.get_name(),
            }),
            None => Ok(Self { names, indexes }),
        }
    }

    fn is_read(&self, index: usize) -> bool {
        self.indexes.values().any(|&known| known == index)
    }

    /// Lists the index and name of each column that is not read, unless `options` name it.
    fn list_unknown_columns(&self, options: &DateOptions) -> Vec<(usize, &str)> {
        let columns = self.names.iter().enumerate();
        Vec::from_iter(
            columns.filter(|(index, name)| {
                !self.is_read(*index) && !is_ignored_by_option(name, options)
            }),
        )
    }

    /// Detects cell boundaries that differ from those that the file's author intended.
    fn check_quoting(&self, record: &StringRecord) -> Result<(), String> {
        for (index, cell) in record
            .iter()
            .enumerate()
            .filter(|(_, cell)| !cell.is_empty())
        {
            let number = index + 1;
            // An unnamed first column holds row numbers.
            if self
                .names
                .get(index)
                .is_none_or(|name| name.is_empty() && index > 0)
            {
                return Err(format!(
                    "cell {number} holds {cell:?} but has no header; quote a cell that contains the delimiter"
                ));
            }
            let later_lines = cell.split_once('\n').unwrap_or_default().1;
            let mut words = later_lines.split(|character: char| !character.is_ascii_hexdigit());
            if words.any(|word| word.parse::<Digest>().is_ok()) {
                return Err(format!(
                    "cell {number} contains further rows; close its quotation mark"
                ));
            }
        }
        Ok(())
    }

    /// Returns the key of a row that has the status `retired`, and no ID or site.
    fn parse_retired_key(&self, record: &StringRecord) -> Option<Digest> {
        let is_key_row = [Column::Id, Column::Site]
            .into_iter()
            .all(|column| self.get_cell(record, column).is_empty())
            && self.check_quoting(record).is_ok()
            && self.parse_cell(record, Column::Status) == Ok(RobotStatus::Retired);
        is_key_row.then(|| self.get_cell(record, Column::KeyHash).parse().ok())?
    }

    fn parse_row(
        &self,
        line: u64,
        record: &StringRecord,
        dates: &DateColumn,
    ) -> Result<InventoryRow, String> {
        self.check_quoting(record)?;
        let id = self.parse_cell(record, Column::Id)?;
        let status = match self.get_cell(record, Column::Status) {
            "" => self.get_default_status(record)?,
            _ => self.parse_cell(record, Column::Status)?,
        };
        let is_expired = status == RobotStatus::Expired;
        let status = if is_expired {
            RobotStatus::Active
        } else {
            status
        };
        let has_enrolment =
            status == RobotStatus::Active || !self.get_cell(record, Column::KeyHash).is_empty();
        if has_enrolment && status == RobotStatus::Unenrolled {
            return Err("status is unenrolled, but the row has a key_hash".into());
        }
        let enrolment = has_enrolment
            .then(|| self.parse_enrolment(record, dates))
            .transpose()?;
        if is_expired
            && enrolment
                .as_ref()
                .is_some_and(|enrolment| enrolment.terms.until.flatten().is_none())
        {
            return Err(
                "status is expired, but the row has no end in a column named \"until\"".into(),
            );
        }
        Ok(InventoryRow {
            line,
            id,
            status,
            enrolment,
        })
    }

    /// Returns the status of a row without one, unless an ignored column contradicts it.
    fn get_default_status(&self, record: &StringRecord) -> Result<RobotStatus, String> {
        for (index, (name, cell)) in self.names.iter().zip(record).enumerate() {
            if !self.is_read(index)
                && let Ok(RobotStatus::Revoked | RobotStatus::Retired) =
                    normalize_column_name(cell).parse()
            {
                return Err(format!(
                    "column {name:?} holds {cell:?}, but a row without a status is active; give the status in a column named \"status\""
                ));
            }
        }
        Ok(RobotStatus::Active)
    }

    fn parse_enrolment(
        &self,
        record: &StringRecord,
        dates: &DateColumn,
    ) -> Result<NamedEnrolment, String> {
        let key_hash = self.get_cell(record, Column::KeyHash);
        let zones = self
            .get_cell(record, Column::Zones)
            .split(ZONE_SEPARATORS)
            .map(str::trim);
        let has_labels = self.indexes.contains_key(&Column::Labels);
        Ok(NamedEnrolment {
            key_hash: key_hash
                .parse()
                .map_err(|_| format!("key_hash is {key_hash:?}, expected 64 hexadecimal digits"))?,
            site: self.get_cell(record, Column::Site).into(),
            zones: zones
                .filter(|zone| !zone.is_empty())
                .map(String::from)
                .collect(),
            labels: has_labels
                .then(|| {
                    parse_labels(self.get_cell(record, Column::Labels))
                        .map(compose_labels)
                        // Labels can exceed their size limit only while decomposed.
                        .or_else(|_| {
                            parse_labels(&compose_text(self.get_cell(record, Column::Labels)))
                        })
                        .map_err(|error| format!("column labels: {error}"))
                })
                .transpose()?,
            terms: self.parse_terms(record, dates)?,
        })
    }

    fn parse_terms(&self, record: &StringRecord, dates: &DateColumn) -> Result<NamedTerms, String> {
        let parse_zone_end = |pair: &str| {
            let create_error = || format!("{pair:?} is invalid, expected ZONE=TIME");
            let (zone, end) = pair.split_once('=').ok_or_else(create_error)?;
            Ok((
                zone.trim().into(),
                dates.parse_end(end)?.ok_or_else(create_error)?,
            ))
        };
        Ok(NamedTerms {
            until: self.parse_optional_cell(record, Column::Until, |cell| dates.parse_end(cell))?,
            zones_until: self.parse_optional_cell(record, Column::ZonesUntil, |cell| {
                let pairs = cell
                    .split([';', '\n'])
                    .filter(|pair| !pair.trim().is_empty());
                pairs.map(parse_zone_end).collect()
            })?,
            is_proxied: self.parse_optional_cell(record, Column::Proxied, |cell| {
                match cell.to_lowercase().as_str() {
                    "true" | "yes" | "1" => Ok(true),
                    "false" | "no" | "0" | "" => Ok(false),
                    _ => Err(format!("{cell:?} is invalid, expected true or false")),
                }
            })?,
        })
    }

    /// Returns `None` if the file has no `column`.
    fn parse_optional_cell<T>(
        &self,
        record: &StringRecord,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, String> {
        let name = self.indexes.get(&column).map(|&index| &self.names[index]);
        let parse_cell = |name| {
            parse(self.get_cell(record, column)).map_err(|cause| format!("column {name}: {cause}"))
        };
        name.map(parse_cell).transpose()
    }

    fn parse_cell<T: std::str::FromStr<Err: std::fmt::Display>>(
        &self,
        record: &StringRecord,
        column: Column,
    ) -> Result<T, String> {
        remove_invisible_characters(self.get_cell(record, column))
            .trim()
            .parse()
            .map_err(|error| format!("column {}: {error}", column.get_name()))
    }

    /// Removes the apostrophe with which spreadsheets, and the export, mark a cell as text.
    fn get_cell<'a>(&self, record: &'a StringRecord, column: Column) -> &'a str {
        let cell = self
            .indexes
            .get(&column)
            .and_then(|&index| record.get(index))
            .unwrap_or_default();
        cell.strip_prefix('\'').unwrap_or(cell)
    }
}

/// The first line of each ID and key.
#[derive(Default)]
struct DuplicateDetector {
    id_lines: HashMap<RobotId, u64>,
    key_lines: HashMap<Digest, u64>,
}

impl DuplicateDetector {
    fn check_row(&mut self, row: InventoryRow) -> Result<InventoryRow, String> {
        let first_line = *self.id_lines.entry(row.id.clone()).or_insert(row.line);
        if first_line != row.line {
            return Err(format!("robot {} is already on line {first_line}", row.id));
        }
        if let Some(enrolment) = &row.enrolment {
            self.check_key(enrolment.key_hash, row.line)?;
        }
        Ok(row)
    }

    fn check_key(&mut self, key_hash: Digest, line: u64) -> Result<(), String> {
        let first_line = *self.key_lines.entry(key_hash).or_insert(line);
        if first_line != line {
            return Err(format!(
                "key_hash is already on line {first_line}; a key belongs to one robot"
            ));
        }
        Ok(())
    }
}
