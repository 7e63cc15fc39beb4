//! Exact conversion between amount text and integer minor units.

use std::collections::BTreeMap;
use std::str::FromStr;

use delmora_types::TransferRef;
pub use delmora_types::currency::format_amount;
use delmora_types::currency::get_decimal_count;

/// The decimal separator that a file uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DecimalSeparator {
    /// `1,234.56`
    Point,
    /// `1.234,56`
    Comma,
}

impl FromStr for DecimalSeparator {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("expected `point` or `comma`".into()),
        }
    }
}

const GROUP_SEPARATORS: [char; 7] = ['.', ',', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

impl DecimalSeparator {
    pub(crate) fn get_character(self) -> char {
        match self {
            Self::Point => '.',
            Self::Comma => ',',
        }
    }

    /// Returns the only decimal separator with which `text` is valid: the point for `0.500`, the
    /// comma for `1.500.000`, and none for `1.500`.
    pub(crate) fn find_in_amount(text: &str) -> Option<Self> {
        match (split_number(text, '.'), split_number(text, ',')) {
            (Some(_), None) => Some(Self::Point),
            (None, Some(_)) => Some(Self::Comma),
            _ => None,
        }
    }
}

/// Parses `text` as an amount with at most `decimal_count` decimals and returns it in minor units.
///
/// Without `separator`, text with two possible values, such as `1,234`, is an error. Nothing is rounded.
pub fn parse_amount(
    text: &str,
    decimal_count: usize,
    separator: Option<DecimalSeparator>,
) -> Result<u64, String> {
    if !text.chars().all(is_number_character)
        || !text.ends_with(|character: char| character.is_ascii_digit())
    {
        return Err(format!(
            "{text:?} is not an unsigned decimal number; signs, currency symbols and exponents are not accepted"
        ));
    }
    let (integer_digits, fraction) = match separator {
Some(separator) => split_number(text, separator.get_character()),
        None => match (split_number(text, '.'), split_number(text, ',')) {
            (Some(with_point), Some(with_comma)) if with_point != with_comma => {
                return Err(format!("{text:?} is ambiguous: the separator may mark decimals or thousands; pass --decimal-separator point or comma"));
            }
            (with_point, with_comma) => with_point.or(with_comma),
        },
    }
    .ok_or_else(|| format!("{text:?} has a misplaced decimal or thousands separator"))?;
    let fraction = fraction.trim_end_matches('0');
    if fraction.len() > decimal_count {
        return Err(format!("{text:?} has more than {decimal_count} decimals"));
    }
    format!("{integer_digits}{fraction:0<decimal_count$}")
        .parse()
        .map_err(|_| format!("{text:?} exceeds the maximum of {} minor units", u64::MAX))
}

/// Returns whether `text` is an unsigned number with either decimal separator and optional grouping.
pub(crate) fn is_decimal_number(text: &str) -> bool {
    text.chars().all(is_number_character)
        && ['.', ',']
            .into_iter()
            .any(|separator| split_number(text, separator).is_some())
}

fn is_number_character(character: char) -> bool {
    character.is_ascii_digit() || GROUP_SEPARATORS.contains(&character)
}

/// Splits `text` into ungrouped integer digits and fraction digits, if it is valid with `decimal_separator`.
fn split_number(text: &str, decimal_separator: char) -> Option<(String, &str)> {
    let (integer, fraction) = text.split_once(decimal_separator).unwrap_or((text, ""));
    if integer.is_empty() || !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let Some(group_separator) = integer
        .chars()
        .find(|character| !character.is_ascii_digit())
    else {
        return Some((integer.to_owned(), fraction));
    };
    let groups: Vec<&str> = integer.split(group_separator).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let digits = groups.concat();
    (is_grouped && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some((digits, fraction))
}

/// Formats an amount for messages, such as `EUR 12.50`.
pub fn describe_amount(amount_minor: i128, currency: &str) -> String {
    match get_decimal_count(currency) {
        Some(decimal_count) => format!("{currency} {}", format_amount(amount_minor, decimal_count)),
        None => format!("{currency} {amount_minor} minor units"),
    }
}

/// The sum of each currency, displayed as `EUR 12.50, JPY 300`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(BTreeMap<String, i128>);

impl Totals {
    pub(crate) fn add_transfer(&mut self, transfer: TransferRef<'_>) {
        *self.0.entry(transfer.get_currency().into()).or_default() +=
            i128::from(transfer.get_amount_minor());
    }
}

impl std::fmt::Display for Totals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let amounts: Vec<_> = self
            .0
            .iter()
            .map(|(currency, total)| describe_amount(*total, currency))
            .collect();
        formatter.write_str(&amounts.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_unambiguous_amounts() {
        for (text, expected) in [
            ("12", 1200),
            ("12.5", 1250),
            ("12,50", 1250),
            ("0.10", 10),
            ("0.100", 10),
            ("1,234.56", 123_456),
            ("1.234,56", 123_456),
            ("1\u{a0}234,56", 123_456),
            ("1'234.56", 123_456),
            ("1,234,567", 123_456_700),
            ("184467440737095516.15", u64::MAX),
        ] {
            assert_eq!(parse_amount(text, 2, None), Ok(expected), "{text}");
        }
    }

    #[test]
    fn refuses_ambiguous_amounts_unless_the_separator_is_given() {
        for text in ["1,234", "1.000", "12.500"] {
            for decimal_count in [0, 2, 3] {
                assert!(
                    parse_amount(text, decimal_count, None)
                        .unwrap_err()
                        .contains("ambiguous")
                );
            }
        }
        assert_eq!(
            parse_amount("1,234", 3, Some(DecimalSeparator::Point)),
            Ok(1_234_000)
        );
        assert_eq!(
            parse_amount("1,234", 3, Some(DecimalSeparator::Comma)),
            Ok(1234)
        );
        assert!(parse_amount("12,50", 2, Some(DecimalSeparator::Point)).is_err());
    }

    #[test]
    fn refuses_malformed_amounts() {
        for text in [
            "",
            "-5",
            "(5)",
            "1E+05",
            "€5",
            "5.",
            ".5",
            "1,23,4",
            "1234.567",
            "1 234'567",
            "184467440737095516.16",
        ] {
            assert!(parse_amount(text, 2, None).is_err(), "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn formatted_amounts_round_trip(amount_minor: u64, decimal_count in 0..5usize) {
            let text = format_amount(amount_minor.into(), decimal_count);
            assert_eq!(parse_amount(&text, decimal_count, Some(DecimalSeparator::Point)), Ok(amount_minor));
        }
    }
}
