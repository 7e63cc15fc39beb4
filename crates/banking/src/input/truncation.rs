//! The last values at which a CSV file without a final newline may be cut.
//!
//! Editors save complete files without one, so it is required only where a cut would pay another amount or member.

use delmora_types::currency::get_decimal_count;

use super::Column;
use super::collector::RowCollector;

/// Returns whether `value`, with which the file ends, may be the prefix of a longer valid value of `column`.
pub(super) fn may_be_truncated(
    collector: &RowCollector<'_>,
    column: Column,
    value: &str,
    currency: &str,
) -> bool {
    let options = collector.options;
    match column {
        Column::Date => value.split(['-', '/']).map(str::len).eq([4, 2, 1]),
        // A lookup pays nothing.
        _ if options.is_lookup => false,
        Column::Amount | Column::AmountMinor if options.control_sum.is_some() => false,
        Column::Amount => {
            let fraction = value.rsplit_once(['.', ',']).map(|parts| parts.1);
            fraction.is_none_or(|digits| {
                Some(digits.len()) != get_decimal_count(&currency.to_ascii_uppercase())
            })
        }
        Column::AmountMinor => true,
        Column::CreditorMember | Column::DebtorMember if !value.is_empty() => {
            let mut ids =
                (collector.configuration.get_members().iter()).map(|member| member.id.to_string());
            ids.any(|id| id != value && id.starts_with(value))
        }
        _ => false,
    }
}
