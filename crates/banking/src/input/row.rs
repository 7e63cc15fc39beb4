//! The validated rows of a transfer file.

use std::collections::BTreeSet;

use anyhow::Result;
use delmora_client::LookupKey;
use delmora_types::{MemberId, Parameters, Transfer, TransferKey};

use super::column::Column;
use super::date::compute_expiry_ms;

/// One validated row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The `id` value as written, or empty.
    pub reference: Box<str>,
    /// The time before which the row is not sent.
    pub date_ms: Option<u64>,
    /// The `expires_at_ms` value as written, or 0.
    pub stated_expiry_ms: u64,
    /// The row's content, with the expiry that follows from its date. The signature is meaningless.
    pub unsigned: Transfer,
}

impl Row {
    /// Returns the row of a transfer that line `line` of a receipts file holds.
    pub(crate) fn from_transfer(line: u64, unsigned: Transfer) -> Self {
        Self {
            line,
            reference: "".into(),
            date_ms: None,
            stated_expiry_ms: unsigned.as_ref().get_expires_at_ms(),
            unsigned,
        }
    }

    /// Returns the row's debtor and id.
    pub fn get_key(&self) -> TransferKey {
        self.unsigned.as_ref().get_key()
    }

    /// Returns whether `member` is the debtor or the creditor.
    pub(crate) fn has_party(&self, member: MemberId) -> bool {
        let transfer = self.unsigned.as_ref();
        [transfer.get_debtor_member(), transfer.get_creditor_member()].contains(&member)
    }

    /// Returns the key with the expiry, if the row determines one.
    pub(crate) fn get_lookup_key(&self) -> LookupKey {
        LookupKey {
            key: self.get_key(),
            expires_at_ms: Some(self.unsigned.as_ref().get_expires_at_ms())
                .filter(|time_ms| *time_ms > 0),
        }
    }

    /// Returns the row as it was signed under the date `date_ms`.
    pub(crate) fn with_date(&self, date_ms: u64, parameters: &Parameters) -> Result<Self> {
        let mut body = self.unsigned.as_ref().to_body();
        let derived_expiry_ms = self
            .date_ms
            .map(|date_ms| compute_expiry_ms(date_ms, 0, parameters));
        let stated_ms =
            Some(body.expires_at_ms).filter(|time_ms| Some(*time_ms) != derived_expiry_ms);
        body.expires_at_ms = compute_expiry_ms(date_ms, stated_ms.unwrap_or(0), parameters);
        Ok(Self {
            date_ms: Some(date_ms),
            unsigned: body.with_signature(self.unsigned.as_ref().get_signature())?,
            ..self.clone()
        })
    }
}

/// The validated contents of a file.
#[derive(Clone, Debug)]
pub struct TransferFile {
    /// The rows in file order. Their keys are distinct, except in a comparison.
    pub rows: Vec<Row>,
    /// The columns that the file has.
    pub columns: BTreeSet<Column>,
}
