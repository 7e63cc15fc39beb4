//! The validated rows of a transfer file.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter::once;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::{Payment, PaymentSubject};
use delmora_types::api::Verdict;
use delmora_types::{
    IdKind, MemberId, Parameters, Transfer, TransferKey, TransferRef, derive_renewal_id,
    derive_retry_id,
};

use super::column::Column;
use crate::spool::Spool;

/// A file whose rows need little memory.
pub type SpooledFile = TransferFile<Spool<Row>>;

/// One validated row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The `id` value as written, or empty.
    pub reference: Box<str>,
    /// The time before which the row is not sent.
    pub date_ms: Option<u64>,
    /// The first date of a row that `date_ms` renews.
    pub previous_date_ms: Option<u64>,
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
            previous_date_ms: None,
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

    /// Iterates over the keys under which the row can be paid: its own, that of a dated id's renewal,
    /// and for each of them one that stands for all its retries. Look a paid key up with [`iter_row_keys`].
    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = TransferKey> + use<> {
        let key = self.get_key();
        let renewal_id = (key.get_kind() == IdKind::Dated).then(|| derive_renewal_id(&key.id));
        (once(key.id).chain(renewal_id))
            .flat_map(|id| [id, derive_retry_id(&id, 0)])
            .map(move |id| TransferKey { id, ..key })
    }

    pub(crate) fn to_payment(&self) -> Payment {
        self.build_payment(PaymentSubject::Body(self.unsigned.as_ref().to_body()))
    }

    fn build_payment(&self, subject: PaymentSubject) -> Payment {
        Payment {
            subject,
            date_ms: self.date_ms,
            previous_date_ms: self.previous_date_ms,
        }
    }

    /// Returns what a transfer with one of the row's keys means for it, whatever its content is.
    /// `None` means that it is this row, or a payment of another date.
    pub(crate) fn classify_id_use(
        &self,
        applied: TransferRef<'_>,
        timestamp_ms: u64,
        parameters: &Parameters,
    ) -> Option<Verdict> {
        let payment = self.build_payment(PaymentSubject::Key((&self.unsigned).into()));
        (payment.classify_use(applied, timestamp_ms, parameters))
            .expect("only a body can be malformed")
            // See `RowResult::from_payment`.
            .filter(|verdict| *verdict != Verdict::Duplicate || self.date_ms.is_some())
    }
}

/// Iterates over the results of [`Row::iter_keys`] that a payment with `key` can belong to.
pub(crate) fn iter_row_keys(key: TransferKey) -> impl Iterator<Item = TransferKey> {
    let mut retry_key = key;
    retry_key.id[15] = 0;
    once(key).chain((key.get_kind() == IdKind::Reserved && retry_key != key).then_some(retry_key))
}

/// Returns whether a payment with `key` that has none of the keys of a row may still be that row's. Release 0.5.0
/// also retried a refused retry under ids that derive from its id, and those cannot be listed.
pub(crate) fn may_be_nested_retry(key: TransferKey) -> bool {
    key.get_kind() == IdKind::Reserved
}

/// Rows in memory, or in a [`Spool`].
pub trait Rows: Sync {
    /// Returns the number of rows.
    fn count_rows(&self) -> usize;

    /// Returns the row at `index`.
    fn get_row(&self, index: usize) -> Cow<'_, Row>;

    /// Iterates over the rows in order.
    fn iter_rows(&self) -> Box<dyn Iterator<Item = Cow<'_, Row>> + Send + '_> {
        Box::new((0..self.count_rows()).map(|index| self.get_row(index)))
    }
}

impl Rows for Spool<Row> {
    fn count_rows(&self) -> usize {
        self.count_items()
    }

    fn get_row(&self, index: usize) -> Cow<'_, Row> {
        Cow::Owned(self.read_item(index))
    }
}

impl<T: AsRef<[Row]> + Sync + ?Sized> Rows for T {
    fn count_rows(&self) -> usize {
        self.as_ref().len()
    }

    fn get_row(&self, index: usize) -> Cow<'_, Row> {
        Cow::Borrowed(&self.as_ref()[index])
    }
}

/// The validated contents of a file.
#[derive(Clone, Debug)]
pub struct TransferFile<R = Vec<Row>> {
    /// The rows in file order. Their keys are distinct, except in a comparison.
    pub rows: R,
    /// The columns that the file has.
    pub columns: BTreeSet<Column>,
}
