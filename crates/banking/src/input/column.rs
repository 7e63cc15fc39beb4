//! The columns of a transfer file.

use std::borrow::Cow;

use delmora_types::TransferRef;
use uuid::Uuid;

use super::options::InputOptions;

/// The last column of a statement in CSV.
const NUMBER_COLUMN: &str = "statement_number";
/// The columns of free text.
pub(super) const TEXT_COLUMNS: [Column; 3] = [
    Column::DebtorAccount,
    Column::CreditorAccount,
    Column::Remittance,
];

/// A CSV column or JSON key. All but `Amount` and `Date` are fields of the transfer body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Column {
    DebtorMember,
    Id,
    CreditorMember,
    AmountMinor,
    Currency,
    ExpiresAtMs,
    DebtorAccount,
    CreditorAccount,
    Remittance,
    /// The amount in major units, such as `12.50`.
    Amount,
    /// The first day or instant at which the row may be sent.
    Date,
}

impl Column {
    /// Every column, in declaration order.
    pub const ALL: [Self; 11] = [
        Self::DebtorMember,
        Self::Id,
        Self::CreditorMember,
        Self::AmountMinor,
        Self::Currency,
        Self::ExpiresAtMs,
        Self::DebtorAccount,
        Self::CreditorAccount,
        Self::Remittance,
        Self::Amount,
        Self::Date,
    ];

    /// Iterates over the columns that are fields of the transfer body.
    pub fn iter_body_fields() -> impl Iterator<Item = Self> {
        Self::ALL
            .into_iter()
            .filter(|column| !matches!(column, Self::Amount | Self::Date))
    }

    /// Returns the name in headers and messages.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DebtorMember => "debtor_member",
            Self::Id => "id",
            Self::CreditorMember => "creditor_member",
            Self::AmountMinor => "amount_minor",
            Self::Currency => "currency",
            Self::ExpiresAtMs => "expires_at_ms",
            Self::DebtorAccount => "debtor_account",
            Self::CreditorAccount => "creditor_account",
            Self::Remittance => "remittance",
            Self::Amount => "amount",
            Self::Date => "date",
        }
    }

    /// Returns this column's value in `transfer`. Both amount columns yield minor units.
    pub fn format_value(self, transfer: TransferRef<'_>) -> Cow<'_, str> {
        match self {
            Self::DebtorMember => transfer.get_debtor_member().to_string().into(),
            Self::Id => Uuid::from_bytes(transfer.get_id()).to_string().into(),
            Self::CreditorMember => transfer.get_creditor_member().to_string().into(),
            Self::AmountMinor | Self::Amount => transfer.get_amount_minor().to_string().into(),
            Self::Currency => transfer.get_currency().into(),
            Self::ExpiresAtMs => transfer.get_expires_at_ms().to_string().into(),
            Self::DebtorAccount => transfer.get_debtor_account().into(),
            Self::CreditorAccount => transfer.get_creditor_account().into(),
            Self::Remittance => transfer.get_remittance().into(),
            Self::Date => "".into(),
        }
    }

    /// Returns the column that a header names, ignoring case, spaces and punctuation.
    pub(super) fn find_by_name(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|column| column.get_name() == name)
            .or_else(|| {
                Self::ALL
                    .into_iter()
                    .find(|column| is_same_name(column.get_name(), name))
            })
    }

    /// Resolves the names of a header or JSON object; `None` marks an ignored one.
    pub(super) fn resolve_names<'a>(
        names: impl Iterator<Item = &'a str>,
        options: &InputOptions,
    ) -> Result<Vec<Option<Self>>, String> {
        let mut columns = Vec::new();
        for name in names {
            let is_ignored = name == "signature"
                || (options.is_lookup && matches!(name, "slot" | "timestamp" | NUMBER_COLUMN))
                || options
                    .ignored_columns
                    .iter()
                    .any(|ignored| is_same_name(ignored, name));
            let column = Self::find_by_name(name).filter(|_| !is_ignored);
            if column.is_none() && !is_ignored && !name.trim().is_empty() {
                let known_names = Self::ALL.map(Self::get_name).join(", ");
                return Err(format!(
                    "column {name:?} is unknown; rename it to one of {known_names}, or pass --ignore-column {name:?}"
                ));
            }
            if column.is_some() && columns.contains(&column) {
                return Err(format!("column {name:?} appears twice"));
            }
            columns.push(column);
        }
        Ok(columns)
    }
}

fn is_same_name(left: &str, right: &str) -> bool {
    fn normalize_name(name: &str) -> impl Iterator<Item = char> {
        name.chars()
            .filter(|character| character.is_alphanumeric())
            .map(|character| character.to_ascii_lowercase())
    }
    normalize_name(left).eq(normalize_name(right))
}
