//! The row count and the control sum, which reveal a truncated or altered file.

use anyhow::{Context, Result, anyhow, ensure};
use delmora_types::currency::get_decimal_count;

use super::options::InputOptions;
use super::row::{Row, Rows};
use crate::amount::{format_amount, parse_amount};

/// Fails unless `rows` match `expected_row_count` and `control_sum`.
pub fn check_totals(rows: &dyn Rows, options: &InputOptions) -> Result<()> {
    if let Some(expected_count) = options.expected_row_count {
        ensure!(
            rows.count_rows() == expected_count,
            "--expected-rows is {expected_count}, but the file has {} rows; no row was used",
            rows.count_rows()
        );
    }
    let Some(text) = &options.control_sum else {
        return Ok(());
    };
    // A currency without a minor unit counts whole units.
    let count_decimals =
        |row: &Row| get_decimal_count(row.unsigned.as_ref().get_currency()).unwrap_or(0);
    let decimal_count = rows
        .iter_rows()
        .map(|row| count_decimals(&row))
        .max()
        .unwrap_or(0);
    let scale_amount = |row: &Row| {
        i128::from(row.unsigned.as_ref().get_amount_minor())
            * 10_i128.pow((decimal_count - count_decimals(row)) as u32)
    };
    let sum: i128 = rows.iter_rows().map(|row| scale_amount(&row)).sum();
    let sum_text = format_amount(sum, decimal_count);
    // The form that the message prints is never ambiguous.
    if *text == sum_text {
        return Ok(());
    }
    let expected_sum = parse_amount(text, decimal_count, options.decimal_separator)
        .map_err(|reason| anyhow!(reason))
        .context("--control-sum")?;
    ensure!(
        sum == expected_sum.into(),
        "--control-sum is {text}, but the amounts add up to {sum_text}; no row was used"
    );
    Ok(())
}
