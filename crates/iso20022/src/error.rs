//! Why input is no message, and why a transaction is not settled.

use std::fmt;

/// The input is no supported message, so nothing is known about any payment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParseError(pub String);

/// A code of ISO's external list of status reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReasonCode {
    /// AB03
    SettlementTimeout,
    /// AM01
    ZeroAmount,
    /// AM04
    InsufficientFunds,
    /// AM05
    Duplication,
    /// AM10
    InvalidControlSum,
    /// AM11
    InvalidCurrency,
    /// AM12
    InvalidAmount,
    /// AM18
    InvalidTransactionCount,
    /// CH21
    MissingElement,
    /// DS02
    Cancelled,
    /// DT01
    InvalidDate,
    /// FF01
    InvalidFormat,
    /// NARR
    Narrative,
    /// RC03
    InvalidDebtorAgent,
    /// RC04
    InvalidCreditorAgent,
}

impl ReasonCode {
    /// Returns the four characters.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::SettlementTimeout => "AB03",
            Self::ZeroAmount => "AM01",
            Self::InsufficientFunds => "AM04",
            Self::Duplication => "AM05",
            Self::InvalidControlSum => "AM10",
            Self::InvalidCurrency => "AM11",
            Self::InvalidAmount => "AM12",
            Self::InvalidTransactionCount => "AM18",
            Self::MissingElement => "CH21",
            Self::Cancelled => "DS02",
            Self::InvalidDate => "DT01",
            Self::InvalidFormat => "FF01",
            Self::Narrative => "NARR",
            Self::InvalidDebtorAgent => "RC03",
            Self::InvalidCreditorAgent => "RC04",
        }
    }
}

/// Why a transaction is rejected or pending.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reason {
    /// The ISO code.
    pub code: ReasonCode,
    /// The path of the offending element from `/Document` on, or empty.
    pub path: String,
    /// The cause, with the offending value.
    pub text: String,
}

impl Reason {
    /// Bounds a report, which repeats a message's reason for each of its transactions.
    const MAX_CHARACTER_COUNT: usize = 420;

    /// Returns a reason that is about no element.
    pub fn new(code: ReasonCode, text: impl ToString) -> Self {
        Self::for_element(code, "", text)
    }

    /// Returns a reason about the element at `path`.
    pub fn for_element(code: ReasonCode, path: impl ToString, text: impl ToString) -> Self {
        let truncate_text = |text: String| text.chars().take(Self::MAX_CHARACTER_COUNT).collect();
        Self {
            code,
            path: truncate_text(path.to_string()),
            text: truncate_text(text.to_string()),
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = if self.path.is_empty() { "" } else { ": " };
        let (code, path, text) = (self.code.as_str(), &self.path, &self.text);
        write!(formatter, "{code} {path}{separator}{text}")
    }
}
