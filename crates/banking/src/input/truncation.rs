//! Evidence that a CSV file without a final newline is cut inside its last value.
//!
//! The missing newline alone is none, because editors and spreadsheets save files without one.
//! The evidence is a last value that ends inside the format of all other values in its column.

use std::collections::BTreeSet;

use delmora_types::currency::get_decimal_count;
use uuid::Uuid;

use super::collector::DIGIT_GROUP_LENGTH;
use super::column::Column;
use super::value_pattern::ValuePattern;
use crate::amount::DecimalSeparator;

const MIN_IBAN_LENGTH: usize = 15;

/// Observes the last column of each row.
#[derive(Default)]
pub(super) struct TruncationDetector {
    has_full_value: bool,
    has_short_value: bool,
    decimal_separators: BTreeSet<char>,
    pattern: ValuePattern,
}

impl TruncationDetector {
    /// Records `value`, the last field of a row, and returns whether it looks like a prefix of a
    /// longer value, given the earlier rows.
    pub fn observe_value(&mut self, column: Column, value: &str, currency: &str) -> bool {
        let is_prefix = match column {
            Column::Amount => self.detect_partial_digit_group(value, currency),
            // `100` below `1000` is an ordinary amount, and `Salary` below `Salary bonus` ordinary text.
            Column::AmountMinor | Column::Remittance => false,
            // Numbers have no fixed length.
            Column::CreditorMember | Column::DebtorMember | Column::ExpiresAtMs => {
                self.pattern.has_literal_prefix(value)
            }
            // The length of an IBAN depends on its country.
            Column::DebtorAccount | Column::CreditorAccount if is_valid_iban(value) => false,
            _ => self.pattern.has_literal_prefix(value) || self.pattern.has_format_prefix(value),
        };
        self.pattern.add_value(value);
        // A complete row may omit its last value.
        self.detect_standard_prefix(column, value, currency) || (is_prefix && !value.is_empty())
    }

    /// Records the decimal separator of `value`, and returns whether it ends in the digit group
    /// after the earlier rows' thousands separator, as `1.25` does below `980,50`.
    fn detect_partial_digit_group(&mut self, value: &str, currency: &str) -> bool {
        let separators = &mut self.decimal_separators;
        let is_partial = !separators.is_empty()
            && value
                .split_once(|character| ".,".contains(character) && !separators.contains(&character))
                .is_some_and(|(head, group)| {
                    head.len() <= DIGIT_GROUP_LENGTH
                        && (group.len() < DIGIT_GROUP_LENGTH
                            // A whole group would pass for the three decimals of such a currency.
                            || get_decimal_count(&currency.to_ascii_uppercase()) == Some(group.len()))
                });
        separators
            .extend(DecimalSeparator::find_in_amount(value).map(DecimalSeparator::get_character));
        is_partial
    }

    /// Like `observe_value`, for the formats that a standard defines: decimals, UUIDs, IBANs and dates.
    fn detect_standard_prefix(&mut self, column: Column, value: &str, currency: &str) -> bool {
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
                self.detect_outlier(is_valid_iban(value)) && is_iban_prefix(value)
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

fn is_valid_iban(text: &str) -> bool {
    text.len() >= MIN_IBAN_LENGTH && compute_iban_remainder(text) == Some(1)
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
