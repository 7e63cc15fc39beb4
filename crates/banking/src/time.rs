//! Times in arguments, files and messages.

use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::Date;

/// Milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeMs(pub u64);

impl std::fmt::Display for TimeMs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match i64::try_from(self.0).map(Timestamp::from_millisecond) {
            Ok(Ok(timestamp)) => timestamp.fmt(formatter),
            _ => write!(formatter, "{} ms", self.0),
        }
    }
}

impl FromStr for TimeMs {
    type Err = String;

    /// Accepts RFC 3339 with an offset, or a date, which means its start in UTC.
    fn from_str(text: &str) -> Result<Self, String> {
        let timestamp = match Date::strptime("%Y-%m-%d", text) {
            Ok(date) => format!("{date}T00:00:00Z").parse::<Timestamp>(),
            Err(_) => text.parse(),
        };
        let time_ms = timestamp
            .ok()
            .and_then(|timestamp| u64::try_from(timestamp.as_millisecond()).ok());
        time_ms.map(Self).ok_or_else(|| "expected a time with an offset, such as 2027-01-06T09:00:00+01:00, or a UTC date, such as 2027-01-06".into())
    }
}
