//! JSON Lines: one object per line, with the CSV's column names as keys.

use std::borrow::Cow;

use serde::Deserializer;

use super::collector::RowCollector;
use super::column::{Column, TEXT_COLUMNS};
use crate::amount::DecimalSeparator;
use crate::json_fields::EntryVisitor;

/// The largest integer that every JSON tool keeps, since many read numbers as 64-bit floats.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

pub(super) fn read_rows(text: &str, collector: &mut RowCollector<'_>) {
    for (line, source) in (1..)
        .zip(text.lines())
        .filter(|(_, source)| !source.trim().is_empty())
    {
        let result = read_row(line, source, collector);
        collector.record_result(line, result);
    }
}

fn is_safe_integer(number: &str) -> bool {
    number != "-0"
        && (number.parse()).is_ok_and(|value: i64| value.unsigned_abs() <= MAX_SAFE_INTEGER)
}

/// The point of a JSON number is never a thousands separator. Without `separator`, a fourth decimal rules that out.
fn format_json_amount(number: &str, separator: Option<DecimalSeparator>) -> Cow<'_, str> {
    match (number.split_once('.'), separator) {
        (Some(_), Some(DecimalSeparator::Comma)) => number.replace('.', ",").into(),
        (Some((_, fraction)), None) if fraction.len() == 3 => format!("{number}0").into(),
        _ => number.into(),
    }
}

fn read_row(line: u64, source: &str, collector: &mut RowCollector<'_>) -> Result<(), String> {
    let mut deserializer = serde_json::Deserializer::from_str(source);
    let entries = deserializer
        .deserialize_map(EntryVisitor)
        .and_then(|entries| deserializer.end().map(|()| entries))
        .map_err(|error| {
            format!(
                "expected one JSON object: {}",
                error.to_string().replace(" at line 1 ", " at ")
            )
        })?;
    let columns = Column::resolve_names(
        entries.iter().map(|(name, _)| name.as_str()),
        collector.options,
    )?;
    let mut fields = Vec::with_capacity(entries.len());
    let mut inexact_numbers = Vec::new();
    for (column, (name, value)) in columns.into_iter().zip(&entries) {
        let Some(column) = column else { continue };
        let value = value.get();
        let text: Cow<'_, str> = match value.as_bytes()[0] {
            b'"' => serde_json::from_str::<String>(value)
                .map_err(|error| format!("{name}: {error}"))?
                .into(),
            b'n' => "".into(),
            b'0'..=b'9' if matches!(column, Column::Amount | Column::AmountMinor) => {
                format_json_amount(value, collector.options.decimal_separator)
            }
            b'-' | b'0'..=b'9' => {
                if !is_safe_integer(value) {
                    inexact_numbers.push((column, value));
                }
                value.into()
            }
            _ => {
                return Err(format!(
                    "{name}: expected a string or a number, found {value}"
                ));
            }
        };
        fields.push((column, text));
    }
    if !collector.options.is_lookup {
        let has_id =
            (fields.iter()).any(|(column, text)| *column == Column::Id && !text.trim().is_empty());
        let id_columns: &[Column] = if has_id { &[Column::Id] } else { &TEXT_COLUMNS };
        if let Some((column, value)) =
            (inexact_numbers.iter()).find(|(column, _)| id_columns.contains(column))
        {
            return Err(format!(
                "{}: a JSON tool can rewrite the number {value}, and the saved row would be paid again; write it as a string, exactly as it was first submitted",
                column.get_name()
            ));
        }
    }
    collector.add_fields(
        line,
        fields.iter().map(|(column, text)| (*column, text.as_ref())),
    )
}
