//! The form in which reports and messages give a time.

use qlease_core::WallTime;

/// Formats `time` in RFC 3339 form with milliseconds. A time past the year 9999 is clamped.
pub fn format_time(time: WallTime) -> String {
    let timestamp = i64::try_from(time.as_micros())
        .ok()
        .and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    format!("{:.3}", timestamp.unwrap_or(jiff::Timestamp::MAX))
}
