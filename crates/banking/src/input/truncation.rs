//! Evidence that a CSV file without a final newline is cut inside its last value.
//!
//! The missing newline alone is none, because editors and spreadsheets save files without one.

use delmora_types::currency::get_decimal_count;

use super::Column;

/// Observes the last column of each row.
#[derive(Default)]
pub(super) struct TruncationDetector {
    has_full_amount: bool,
    has_short_amount: bool,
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
                let is_outlier = !is_full && self.has_full_amount && !self.has_short_amount;
                self.has_full_amount |= is_full;
                self.has_short_amount |= !is_full;
                is_outlier
            }
            Column::Date => value.split(['-', '/', '.']).map(str::len).eq([4, 2, 1]),
            _ => false,
        }
    }
}
