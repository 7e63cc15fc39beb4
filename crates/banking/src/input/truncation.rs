//! Evidence that a CSV file without a final newline is cut inside its last value.
//!
//! The missing newline alone is none, because editors and spreadsheets save files without one.

use delmora_types::currency::get_decimal_count;
use uuid::Uuid;

use super::Column;

const MIN_IBAN_LENGTH: usize = 15;

/// Observes the last column of each row.
#[derive(Default)]
pub(super) struct TruncationDetector {
    has_full_value: bool,
    has_short_value: bool,
}

impl TruncationDetector {
    /// Records `value`, the last field of a row, and returns whether it looks like a prefix of a
    /// longer value, given the earlier rows.
    pub fn observe_value(&mut self, column: Column, value: &str, currency: &str) -> bool {
        match column {
            Column::Amount => {
                let Some(decimal_count @ 1..) = get_decimal_count(&currency.to_ascii_uppercase())
                else {
                    return false;
                };
                let is_full = value
                    .rsplit_once(['.', ','])
                    .is_some_and(|(_, fraction)| fraction.len() == decimal_count);
                self.detect_outlier(is_full)
            }
            Column::Id => {
                self.detect_outlier(Uuid::try_parse(value).is_ok()) && is_uuid_prefix(value)
            }
            Column::DebtorAccount | Column::CreditorAccount => {
                let remainder = compute_iban_remainder(value);
                self.detect_outlier(remainder == Some(1) && value.len() >= MIN_IBAN_LENGTH)
                    && is_iban_prefix(value)
            }
            Column::Date => value.split(['-', '/', '.']).map(str::len).eq([4, 2, 1]),
            _ => false,
        }
    }

    /// Records a value, and returns whether it is the first that is not full, after one that is.
    fn detect_outlier(&mut self, is_full: bool) -> bool {
        let is_outlier = !is_full && self.has_full_value && !self.has_short_value;
        self.has_full_value |= is_full;
        self.has_short_value |= !is_full;
        is_outlier
    }
}

fn is_uuid_prefix(text: &str) -> bool {
    let nil = Uuid::nil();
    let forms = [
        nil.to_string(),
        nil.simple().to_string(),
        nil.braced().to_string(),
        nil.urn().to_string(),
    ];
    (forms.iter().filter_map(|form| form.get(text.len()..)))
        .any(|suffix| Uuid::try_parse(&format!("{text}{suffix}")).is_ok())
}

/// An empty `text` is none, because a complete row may omit its account.
fn is_iban_prefix(text: &str) -> bool {
    let suffix = "AA00".get(text.len()..).unwrap_or_default();
    !text.is_empty() && compute_iban_remainder(&format!("{text}{suffix}")).is_some()
}

/// Returns the remainder modulo 97, which is 1 for a valid IBAN, or `None` if `text` has another form.
fn compute_iban_remainder(text: &str) -> Option<u32> {
    let (head @ [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9'], tail) =
        text.as_bytes().split_first_chunk()?
    else {
        return None;
    };
    (tail.iter().chain(head).filter(|byte| **byte != b' ')).try_fold(0, |remainder, byte| {
        let digit = char::from(*byte).to_digit(36)?;
        Some((remainder * if digit < 10 { 10 } else { 100 } + digit) % 97)
    })
}
