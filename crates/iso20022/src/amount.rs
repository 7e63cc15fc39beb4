//! Decimal numbers, and amounts in minor units.

use delmora_types::currency::{check_currency_code, format_amount, get_decimal_count};

use crate::element::{Element, trim_white_space};
use crate::{Reason, ReasonCode};

pub(crate) const CURRENCY_ATTRIBUTE: &str = "Ccy";

/// An `xs:decimal`, without the zeros that do not change its value.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Decimal<'a> {
    pub is_negative: bool,
    pub integer_digits: &'a str,
    pub fraction_digits: &'a str,
}

impl<'a> Decimal<'a> {
    pub fn parse_text(text: &'a str) -> Option<Self> {
        let text = trim_white_space(text);
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (integer, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut digits = integer.bytes().chain(fraction.bytes()).peekable();
        (digits.peek().is_some() && digits.all(|byte| byte.is_ascii_digit())).then(|| Self {
            is_negative: text.starts_with('-') && unsigned.contains(|digit| digit > '0'),
            integer_digits: integer.trim_start_matches('0'),
            fraction_digits: fraction.trim_end_matches('0'),
        })
    }

    /// Returns the value times `10^decimal_count`, if that is a `u128`.
    pub fn scale_value(&self, decimal_count: usize) -> Option<u128> {
        let padding_count = decimal_count.checked_sub(self.fraction_digits.len())?;
        let digits = self
            .integer_digits
            .bytes()
            .chain(self.fraction_digits.bytes());
        let value = (digits.chain(std::iter::repeat_n(b'0', padding_count)))
            .try_fold(0u128, |value, digit| {
                value.checked_mul(10)?.checked_add((digit - b'0').into())
            });
        value.filter(|_| !self.is_negative)
    }
}

/// An amount as the ledger has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amount {
    /// The amount in the currency's minor unit.
    pub amount_minor: u64,
    /// The ISO 4217 code.
    pub currency: String,
}

/// ISO 20022 limits every amount to 18 digits.
const MAX_DIGIT_COUNT: usize = 18;

/// Returns an element with the attribute `Ccy`, or `None` if ISO 20022 cannot represent the amount.
pub(crate) fn build_amount_element(
    name: &'static str,
    amount_minor: u128,
    currency: &str,
) -> Option<Element> {
    let decimal_count = get_decimal_count(currency).unwrap_or(0);
    let text = format_amount(amount_minor.try_into().ok()?, decimal_count);
    let decimal = Decimal::parse_text(&text)?;
    (decimal.integer_digits.len() + decimal.fraction_digits.len() <= MAX_DIGIT_COUNT)
        .then(|| Element::from_text(name, &text).with_attribute(CURRENCY_ATTRIBUTE, currency))
}

impl Amount {
    /// Returns the decimal number, such as `12.50`. A currency without a minor unit has no decimals.
    pub fn format_decimal(&self) -> String {
        format_amount(
            self.amount_minor.into(),
            get_decimal_count(&self.currency).unwrap_or(0),
        )
    }

    pub(crate) fn build_element(&self, name: &'static str) -> Option<Element> {
        build_amount_element(name, self.amount_minor.into(), &self.currency)
    }

    /// The caller sets the path of the reason.
    pub(crate) fn from_element(element: &Element) -> Result<Self, Reason> {
        let (currency, text) = (
            element
                .get_attribute(CURRENCY_ATTRIBUTE)
                .unwrap_or_default(),
            &element.text,
        );
        let reject_amount = |text: String| Reason::new(ReasonCode::InvalidAmount, text);
        let decimal_count = get_decimal_count(currency).unwrap_or(0);
        if get_decimal_count(currency).is_none() {
            check_currency_code(currency)
                .map_err(|error| Reason::new(ReasonCode::InvalidCurrency, error))?;
        }
        let decimal = Decimal::parse_text(text)
            .ok_or_else(|| reject_amount(format!("{text:?} is not a decimal number")))?;
        if decimal.fraction_digits.len() > decimal_count {
            return Err(reject_amount(format!(
                "{text} has too many decimals: {currency} has {decimal_count}"
            )));
        }
        let amount_minor = (decimal
            .scale_value(decimal_count)
            .and_then(|value| value.try_into().ok()))
        .ok_or_else(|| reject_amount(format!("{text} is outside 0 to 2^64 - 1 minor units")))?;
        Ok(Self {
            amount_minor,
            currency: currency.to_owned(),
        })
    }
}
