//! ISO 4217 currency codes, checked by clients before they sign.
//!
//! Validators accept any three capitals: the list changes, and all must agree on validity.

use iso_currency::Currency;

use crate::{Error, Result};

/// Fails unless `code` is a current ISO 4217 code.
pub fn check_currency_code(code: &str) -> Result<()> {
    let reason = match Currency::from_code(code).map(Currency::is_superseded) {
        Some(None) => return Ok(()),
        // `iso_currency` lists VED as its successor, but ISO 4217 has both.
        Some(_) if code == "VES" => return Ok(()),
        Some(Some(successor)) => format!("ISO 4217 replaced {code:?} with {}", successor.code()),
        None => format!("{code:?} is not an ISO 4217 code"),
    };
    Err(Error::reject_field("currency", reason))
}

/// Returns the number of decimal digits of a currency, or `None` if ISO 4217 defines no minor unit.
pub fn get_decimal_count(code: &str) -> Option<usize> {
    Currency::from_code(code)?.exponent().map(usize::from)
}

/// Formats minor units as a decimal number with `decimal_count` decimals and no grouping.
pub fn format_amount(amount_minor: i128, decimal_count: usize) -> String {
    let sign = if amount_minor < 0 { "-" } else { "" };
    let mut digits = format!(
        "{:0>width$}",
        amount_minor.unsigned_abs(),
        width = decimal_count + 1
    );
    if decimal_count > 0 {
        digits.insert(digits.len() - decimal_count, '.');
    }
    format!("{sign}{digits}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_current_codes() {
        for code in ["EUR", "JPY", "KWD", "XAU", "XCG", "VES", "VED"] {
            assert_eq!(check_currency_code(code), Ok(()));
        }
        for code in ["ERU", "eur", "", "EURO", "HRK"] {
            let message = check_currency_code(code).unwrap_err().to_string();
            assert!(message.contains(&format!("{code:?}")), "{message}");
        }
    }
}
