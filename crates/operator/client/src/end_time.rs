//! The end time that an operator gives a grant, an admission or another operator (R15).

use std::fmt;
use std::str::FromStr;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use qlease_core::WallTime;
use serde::{Deserialize, Serialize};

use crate::{Client, InputError, format_time};

/// An end as the operator typed it: an RFC 3339 time, a UTC date, a duration or `never`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct EndTime(String);

impl EndTime {
    /// Returns the end, of which a duration counts from `now`. `None` is no end.
    pub fn resolve(&self, now: WallTime) -> Option<WallTime> {
        parse_end(&self.0, now).unwrap_or(Some(now))
    }

    /// Does [`Self::resolve`], and fails unless the end is after `now`.
    pub fn resolve_future(&self, now: WallTime) -> Result<Option<WallTime>, InputError> {
        match self.resolve(now) {
            Some(end) if end <= now => Err(InputError::PastEnd {
                end: format_time(end),
                now: format_time(now),
            }),
            end => Ok(end),
        }
    }
}

impl Client {
    /// Resolves `until` by the replicas' clocks, and fails unless it is in the future.
    pub async fn resolve_end(
        &self,
        until: Option<&EndTime>,
    ) -> Result<Option<WallTime>, InputError> {
        match until {
            Some(until) => until.resolve_future(self.read_corrected_time().await),
            None => Ok(None),
        }
    }
}

impl FromStr for EndTime {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        let is_valid = parse_end(text.trim(), qlease_clock::read_wall_time()).is_some();
        is_valid
            .then(|| Self(text.trim().into()))
            .ok_or_else(|| InputError::InvalidEnd(text.into()))
    }
}

impl TryFrom<String> for EndTime {
    type Error = InputError;

    fn try_from(text: String) -> Result<Self, InputError> {
        text.parse()
    }
}

impl From<EndTime> for String {
    fn from(end: EndTime) -> Self {
        end.0
    }
}

impl fmt::Display for EndTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns the first instant after `date` in `time_zone`, so that an end includes its day.
pub(crate) fn find_day_end(date: Date, time_zone: &TimeZone) -> Option<Timestamp> {
    Some(
        date.tomorrow()
            .ok()?
            .to_zoned_datetime(time_zone.clone())
            .ok()?
            .timestamp(),
    )
}

/// Drops fractions of a millisecond, which no output shows.
pub(crate) fn convert_timestamp(time: Timestamp) -> Option<WallTime> {
    u64::try_from(time.as_millisecond())
        .ok()
        .map(WallTime::from_millis)
}

/// Returns `None` for invalid `text`, and `Some(None)` for no end.
fn parse_end(text: &str, now: WallTime) -> Option<Option<WallTime>> {
    let time = if text.eq_ignore_ascii_case("never") {
        return Some(None);
    } else if let Ok(time) = text.parse::<Timestamp>() {
        time
    } else if let Ok(date) = Date::strptime("%Y-%m-%d", text) {
        find_day_end(date, &TimeZone::UTC)?
    } else if text.contains(':') {
        // A time of day would parse as a duration.
        return None;
    } else {
        let now = Timestamp::from_microsecond(now.0.try_into().ok()?).ok()?;
        let duration = text.parse::<Span>().ok()?;
        now.to_zoned_datetime(TimeZone::UTC)
            .checked_add(duration)
            .ok()?
            .timestamp()
    };
    convert_timestamp(time).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_is_parsed_only_if_it_is_unambiguous_and_in_the_future() {
        let now = convert_timestamp("2027-02-01T12:00Z".parse().unwrap()).unwrap();
        for (text, expected) in [
            ("2027-03-31", Some("2027-04-01T00:00:00.000Z")),
            (
                "2027-03-31T15:00:00+02:00",
                Some("2027-03-31T13:00:00.000Z"),
            ),
            ("90d", Some("2027-05-02T12:00:00.000Z")),
            ("6 months", Some("2027-08-01T12:00:00.000Z")),
            ("Never", Some("never")),
            ("2027-03-31 15:00", None),
            ("01/02/2028", None),
            ("01-02-03", None),
            ("14:30:00", None),
            ("90", None),
            ("", None),
            ("0s", None),
            ("7 days ago", None),
            ("2027-01-31", None),
        ] {
            let end = text
                .parse()
                .and_then(|end: EndTime| end.resolve_future(now));
            let actual = end.ok().map(|end| end.map_or("never".into(), format_time));
            assert_eq!(actual.as_deref(), expected, "{text}");
        }
    }
}
