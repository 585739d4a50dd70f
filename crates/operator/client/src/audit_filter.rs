//! Parses the audit log filters that an operator types.

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use qlease_core::{RobotId, WallTime};
use qlease_registry::LogFilter;

use crate::InputError;
use crate::input::clean_word;

pub(crate) const MILLISECOND_US: u64 = 1000;
const DAY_US: u64 = 86_400_000_000;

/// The text form of a [`LogFilter`]. A blank value is no condition.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "`LogFilter` describes each field")]
pub struct AuditFilter {
    pub robot: Option<String>,
    pub operator: Option<String>,
    pub reason: Option<String>,
    pub since: Option<String>,
    pub until: Option<String>,
}

impl AuditFilter {
    /// An age counts back from `now`.
    pub(crate) fn parse_filter(&self, now: WallTime) -> Result<LogFilter, InputError> {
        let now = Timestamp::from_microsecond(now.0 as i64).unwrap_or(Timestamp::MAX);
        let [robot, operator, reason, since, until] = [
            &self.robot,
            &self.operator,
            &self.reason,
            &self.since,
            &self.until,
        ]
        .map(|text| {
            text.as_deref()
                .map(str::trim)
                .filter(|text| !text.is_empty())
        });
        let [since, until] = [since, until].map(|text| {
            text.map(|text| {
                parse_period(text, now).ok_or_else(|| InputError::InvalidTime(text.into()))
            })
            .transpose()
        });
        let (since, until) = (since?.map(|(first, _)| first), until?.map(|(_, last)| last));
        if until.is_some() && since > until {
            return Err(InputError::EmptyPeriod);
        }
        Ok(LogFilter {
            robot_id: robot.map(parse_robot_id).transpose()?,
            operator: operator.map(String::from),
            reason: reason.map(String::from),
            since,
            until,
        })
    }
}

fn parse_robot_id(text: &str) -> Result<RobotId, InputError> {
    let word = clean_word(text.trim_end_matches([',', ';']));
    if word.contains([' ', ',', ';']) {
        return Err(InputError::NotOneId(text.into()));
    }
    RobotId::new(&word).map_err(|error| InputError::InvalidId(error.to_string()))
}

/// Returns the first and last microsecond of the day or millisecond that `text` names. Output has
/// milliseconds, so a time that is copied from it includes its decision.
pub(crate) fn parse_period(text: &str, now: Timestamp) -> Option<(WallTime, WallTime)> {
    let (start, duration_us) = if let Ok(time) = text.parse::<Timestamp>() {
        (time, MILLISECOND_US)
    } else if let Ok(date) = Date::strptime("%Y-%m-%d", text) {
        (
            date.to_zoned_datetime(TimeZone::UTC).ok()?.timestamp(),
            DAY_US,
        )
    } else if text.contains(':') {
        // A time of day would parse as an age.
        return None;
    } else {
        let age = text.parse::<Span>().ok()?.abs();
        (
            now.to_zoned_datetime(TimeZone::UTC)
                .checked_sub(age)
                .ok()?
                .timestamp(),
            MILLISECOND_US,
        )
    };
    let start_us = u64::try_from(start.as_microsecond()).ok()?;
    Some((WallTime(start_us), WallTime(start_us + duration_us - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format_time;

    #[test]
    fn a_time_is_parsed_only_if_it_is_unambiguous() {
        let now = "2027-02-01T12:00Z".parse().unwrap();
        for (text, expected_end) in [
            ("2027-01-31", Some("2027-01-31T23:59:59.999Z")),
            ("2027-01-31 15:00+01:00", Some("2027-01-31T14:00:00.000Z")),
            ("90m", Some("2027-02-01T10:30:00.000Z")),
            ("7 days ago", Some("2027-01-25T12:00:00.000Z")),
            ("2027-01-31 15:00", None),
            ("01/02/2027", None),
            ("01-02-03", None),
            ("14:30:00", None),
        ] {
            let end = parse_period(text, now).map(|(_, last)| format_time(last));
            assert_eq!(end.as_deref(), expected_end, "{text}");
        }
    }
}
