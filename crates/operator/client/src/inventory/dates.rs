//! Reads a column of end times as spreadsheets save them.

use std::collections::BTreeSet;
use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;
use qlease_core::WallTime;

use crate::end_time::{convert_timestamp, find_day_end};
use crate::input::remove_invisible_characters;

/// What a file's dates do not say themselves.
#[derive(Clone, Debug, Default)]
pub struct DateOptions {
    /// The order of the numbers in a date such as 01/02/2027.
    pub order: Option<DateOrder>,
    /// The zone of dates, and of times without an offset. Without one, dates are in UTC.
    pub time_zone: Option<TimeZone>,
    /// The name of the column whose dates end the grants, if it is not a usual one.
    pub end_column: Option<String>,
    /// The names of columns whose dates end no grant.
    pub ignored_columns: Vec<String>,
}

/// The order of day, month and year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are the orders")]
pub enum DateOrder {
    DayMonthYear,
    MonthDayYear,
    YearMonthDay,
}

impl DateOrder {
    const ALL: [Self; 3] = [Self::DayMonthYear, Self::MonthDayYear, Self::YearMonthDay];
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let index = ["dmy", "mdy", "ymd"]
            .iter()
            .position(|name| name.eq_ignore_ascii_case(text));
        index
            .map(|index| Self::ALL[index])
            .ok_or("expected dmy, mdy or ymd")
    }
}

/// Finds the time zone with an IANA `name`, such as Europe/Berlin.
pub fn find_time_zone(name: &str) -> Result<TimeZone, jiff::Error> {
    TimeZone::get(name)
}

/// The reader of one column.
pub(super) struct DateColumn {
    /// The orders that the option, or else the column's unambiguous dates, leave possible.
    orders: Vec<DateOrder>,
    /// Whether a cell has a time other than midnight, which programs add to a plain date.
    has_times: bool,
    time_zone: Option<TimeZone>,
}

/// A cell as three date fields and the text after them.
struct DateCell {
    fields: [String; 3],
    has_dots: bool,
    time: String,
}

impl DateColumn {
    pub(super) fn new(options: &DateOptions, cells: impl Iterator<Item = String>) -> Self {
        let mut orders = options
            .order
            .map_or(DateOrder::ALL.into(), |order| vec![order]);
        let cells = cells.collect::<BTreeSet<_>>().into_iter();
        let cells = Vec::from_iter(cells.filter_map(|cell| DateCell::split(&clean_cell(&cell))));
        if options.order.is_none() {
            for cell in cells
                .iter()
                .filter(|cell| cell.find_evident_date().is_none())
            {
                if DateOrder::ALL
                    .iter()
                    .any(|&order| cell.read_date(order).is_some())
                {
                    orders.retain(|&order| cell.read_date(order).is_some());
                }
            }
        }
        Self {
            // A column with contradicting dates says nothing about the others.
            orders: if orders.is_empty() {
                DateOrder::ALL.into()
            } else {
                orders
            },
            has_times: cells.iter().any(|cell| {
                parse_time_of_day(&cell.time).is_some_and(|(time, _)| time != Time::MIN)
            }),
            time_zone: options.time_zone.clone(),
        }
    }

    /// Returns the end that `cell` gives. A date includes its day.
    pub(super) fn parse_end(&self, cell: &str) -> Result<Option<WallTime>, String> {
        let text = clean_cell(cell);
        if text.is_empty() || text.eq_ignore_ascii_case("never") {
            return Ok(None);
        }
        let time = (text.parse::<Timestamp>())
            .or_else(|_| self.parse_local_time(&text))
            .map_err(|cause| format!("{cell:?} {cause}"))?;
        convert_timestamp(time)
            .map(Some)
            .ok_or_else(|| format!("{cell:?} is before 1970"))
    }

    fn parse_local_time(&self, text: &str) -> Result<Timestamp, String> {
        const INVALID: &str =
            "is not a date; write 2027-03-31 or 2027-03-31T17:00:00+02:00, or nothing for no end";
        let Some(cell) = DateCell::split(text) else {
            return Err(match text.replace(',', ".").parse::<f64>() {
                // Its origin is 1900 or 1904, or it is a Unix time or a count of days.
                Ok(_) => "is a number; format the column as dates, and save the file again".into(),
                Err(_) => INVALID.into(),
            });
        };
        let dates = match cell.find_evident_date() {
            Some(date) => BTreeSet::from([date]),
            None => self
                .orders
                .iter()
                .filter_map(|&order| cell.read_date(order))
                .collect(),
        };
        let date = *dates.first().ok_or(INVALID)?;
        if dates.len() > 1 {
            let dates = Vec::from_iter(dates.iter().map(Date::to_string)).join(" or ");
            return Err(format!(
                "can mean {dates}; pass --date-order dmy, mdy or ymd"
            ));
        }
        let (time, is_utc) = parse_time_of_day(&cell.time).ok_or(INVALID)?;
        let utc = TimeZone::UTC;
        let time_zone = is_utc.then_some(&utc).or(self.time_zone.as_ref());
        let end = match (time, time_zone) {
            (Time::MIN, _) if cell.time.is_empty() || !is_utc && !self.has_times => {
                find_day_end(date, time_zone.unwrap_or(&utc))
            }
            (_, Some(time_zone)) => {
                let time = time_zone.to_ambiguous_timestamp(date.to_datetime(time));
                Some(time.unambiguous().or(Err(
                    "is skipped or repeated by daylight saving time; add its offset",
                ))?)
            }
            (_, None) => {
                return Err(
                    "has no time zone; pass --time-zone, such as Europe/Berlin or UTC".into(),
                );
            }
        };
        Ok(end.ok_or(INVALID)?)
    }
}

impl DateCell {
    fn split(text: &str) -> Option<Self> {
        let (date, time) = match text.find(':') {
            Some(index) => text.split_at(text[..index].rfind([' ', 'T'])?),
            None => (text, ""),
        };
        let is_weekday = |word: &&str| {
            ["%a", "%A"]
                .iter()
                .any(|format| BrokenDownTime::parse(format, word).is_ok())
        };
        let words = date.split([' ', ',', '.', '/', '-', '年', '月', '日']);
        let mut fields = Vec::from_iter(words.filter(|word| !word.is_empty() && !is_weekday(word)));
        if let [digits] = fields[..]
            && digits.len() == 8
            && digits.starts_with("20")
            && digits.is_ascii()
        {
            fields = vec![&digits[..4], &digits[4..6], &digits[6..]];
        }
        Some(Self {
            fields: <[&str; 3]>::try_from(fields).ok()?.map(String::from),
            has_dots: date.contains('.'),
            time: time.trim_start_matches([' ', 'T']).into(),
        })
    }

    /// Returns the date if its form has one order in every locale.
    fn find_evident_date(&self) -> Option<Date> {
        let is_name = |index: usize| self.fields[index].starts_with(char::is_alphabetic);
        self.read_date(match self.fields[0].len() {
            _ if is_name(0) => DateOrder::MonthDayYear,
            4 => DateOrder::YearMonthDay,
            _ if is_name(1) || self.has_dots && self.fields[2].len() == 4 => {
                DateOrder::DayMonthYear
            }
            _ => return None,
        })
    }

    fn read_date(&self, order: DateOrder) -> Option<Date> {
        let [year, month, day] = match order {
            DateOrder::DayMonthYear => [2, 1, 0],
            DateOrder::MonthDayYear if self.has_dots && self.fields[0].parse::<u8>().is_ok() => {
                return None;
            }
            DateOrder::MonthDayYear => [2, 0, 1],
            DateOrder::YearMonthDay => [0, 1, 2],
        }
        .map(|index| &self.fields[index]);
        let year = match year.len() {
            2 => 2000 + year.parse::<i16>().ok()?,
            4 => year.parse().ok()?,
            _ => return None,
        };
        let month = ["%m", "%b", "%B"]
            .iter()
            .find_map(|format| BrokenDownTime::parse(format, month).ok()?.month())?;
        Date::new(year, month, day.parse().ok()?).ok()
    }
}

/// Removes invisible characters, and replaces each kind of space with the plain one.
fn clean_cell(cell: &str) -> String {
    let text = remove_invisible_characters(&cell.replace(char::is_whitespace, " "));
    text.trim().into()
}

/// Returns the time, which is midnight for empty `text`, and whether `text` says that it is in UTC.
fn parse_time_of_day(text: &str) -> Option<(Time, bool)> {
    let local_text = ["UTC", "GMT", "Z"]
        .iter()
        .find_map(|suffix| text.strip_suffix(suffix));
    let formats = ["%H:%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S %p"];
    let time = match local_text.unwrap_or(text).trim() {
        "" => Time::MIN,
        text => formats
            .iter()
            .find_map(|format| Time::strptime(format, text).ok())?,
    };
    Some((time, local_text.is_some()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format_time;

    /// Parses the first of `cells`.
    fn parse_first_cell(options: &DateOptions, cells: &[&str]) -> Result<String, String> {
        let column = DateColumn::new(options, cells.iter().map(|cell| cell.to_string()));
        Ok(column
            .parse_end(cells[0])?
            .map(format_time)
            .unwrap_or_default())
    }

    #[test]
    fn unambiguous_date_ends_with_its_day() {
        for cells in [
            &["2027-03-04"][..],
            &["2027/3/4"],
            &["20270304"],
            &["04.03.2027"],
            &["4. 3. 2027"],
            &["4-Mar-27"],
            &["Thursday, March 4, 2027"],
            &["4\u{a0}March\u{a0}2027"],
            &["2027年3月4日"],
            &["2027-03-04 00:00:00"],
            &["3/4/2027 12:00:00\u{202f}AM", "3/31/2027"],
            &["04/03/2027", "31/03/2027", "soon"],
            &["3/4/27", "3/31/27"],
            &["2027-03-05T01:00:00+01:00"],
            &["2027-03-05 00:00:00 UTC"],
        ] {
            let end = parse_first_cell(&DateOptions::default(), cells);
            assert_eq!(end.as_deref(), Ok("2027-03-05T00:00:00.000Z"), "{cells:?}");
        }
    }

    #[test]
    fn ambiguous_cell_gives_its_cause() {
        for (cells, expected) in [
            (&["03/04/2027"][..], "can mean 2027-03-04 or 2027-04-03"),
            (&["03/04/2027", "31/03/2027", "03/31/2027"], "--date-order"),
            (&["03/04/2027", "31.03.2027", "2027-03-31"], "--date-order"),
            (&["27/03/31"], "can mean 2027-03-31 or 2031-03-27"),
            (&["2027-03-04 17:00"], "--time-zone"),
            (&["2027-03-04 00:00", "2027-03-04 17:00"], "--time-zone"),
            (&["46450"], "is a number"),
            (&["2027-02-30"], "is not a date"),
            (&["2027-03-04 17:00 CET"], "is not a date"),
            (&["Mar-27"], "is not a date"),
            (&["90d"], "is not a date"),
            (&["########"], "is not a date"),
            (&["1899-12-30"], "before 1970"),
        ] {
            let message = parse_first_cell(&DateOptions::default(), cells).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn options_resolve_the_order_and_the_time_zone() {
        let options = DateOptions {
            order: Some(DateOrder::DayMonthYear),
            time_zone: TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").ok(),
            ..DateOptions::default()
        };
        for (cell, expected) in [
            ("03/04/2027", Some("2027-04-03T22:00:00.000Z")),
            ("2027-03-04 5:30 pm", Some("2027-03-04T16:30:00.000Z")),
            ("2027-03-28 02:30", None),
            ("03/31/2027", None),
            ("", Some("")),
        ] {
            assert_eq!(
                parse_first_cell(&options, &[cell]).ok().as_deref(),
                expected
            );
        }
    }
}
