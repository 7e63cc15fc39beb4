//! The date of a transfer file, which fixes the deadline of its rows.

use delmora_types::Parameters;
use jiff::civil::Date;

use crate::time::TimeMs;

const HORIZON_WINDOW_COUNT: u64 = 3;
const COMPACT_FORMAT: &str = "%Y%m%d";
/// The forms into which spreadsheets rewrite a date.
const SPREADSHEET_FORMATS: [&str; 15] = [
    "%Y/%m/%d",
    COMPACT_FORMAT,
    "%Y-%m-%d",
    "%Y.%m.%d",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d.%m.%Y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d-%b-%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%A, %B %d, %Y",
];
const MIDNIGHT_SUFFIXES: [&str; 4] = [" 0:00", " 00:00", " 0:00:00", " 00:00:00"];

/// Returns the expiry of a row dated `date_ms`. `stated_ms` is its own expiry, or 0 if it has none.
pub fn compute_expiry_ms(date_ms: u64, stated_ms: u64, parameters: &Parameters) -> u64 {
    let window_ms = parameters.get_deduplication_window_ms();
    if (1..=date_ms + window_ms).contains(&stated_ms) {
        return stated_ms;
    }
    delmora_client::compute_dated_deadline_ms(date_ms, parameters)
}

/// Returns the start of the period before `date_ms` that a check of a statement covers.
pub(crate) fn compute_horizon_ms(date_ms: u64, parameters: &Parameters) -> u64 {
    date_ms.saturating_sub(HORIZON_WINDOW_COUNT * parameters.get_deduplication_window_ms())
}

/// Parses a cell of the `date` column into Unix milliseconds.
pub(super) fn parse_date(text: &str) -> Result<u64, String> {
    let time = text.parse::<TimeMs>().or_else(|reason| {
        let date_text = (MIDNIGHT_SUFFIXES.iter())
            .find_map(|suffix| text.strip_suffix(suffix))
            .unwrap_or(text);
        let mut dates = SPREADSHEET_FORMATS
            .iter()
            // `strptime` accepts unpadded numbers, which are ambiguous without separators.
            .filter(|format| **format != COMPACT_FORMAT || date_text.len() == "YYYYMMDD".len())
            .filter_map(|format| Date::strptime(format, date_text).ok())
            .filter(|date| date.year() >= 1970);
        let date = dates.next().ok_or_else(|| format!("{text:?}: {reason}"))?;
        match dates.find(|other| *other != date) {
            Some(other) => Err(format!("{text:?} is ambiguous; write {date} or {other}")),
            None => date.to_string().parse(),
        }
    })?;
    Ok(time.0)
}
