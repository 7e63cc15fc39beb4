//! The status of one row, and the wording of the client's result for it.

use delmora_client::{LookupKey, Payment, PaymentResult, PaymentStatus};
use delmora_types::api::{Verdict, compute_implied_date_ms};
use delmora_types::{Outcome, Parameters, Receipt, Slot, Transfer, TransferKey, TransferRef};
use uuid::Uuid;

use crate::amount::describe_amount;
use crate::comparison::iter_differences;
use crate::input::Rows;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::time::TimeMs;

/// The state of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowStatus {
    /// A verified receipt proves the row.
    Finalized,
    /// As `Finalized`, in a slot that was final before this submission began.
    AlreadyFinalized,
    /// A cancel marker used its id.
    Cancelled,
    /// It was over its debtor's net debit cap.
    LimitExceeded,
    /// An equal transfer with this id took effect under an earlier date.
    PaidBeforeDate,
    /// The id took effect with other content.
    Conflict,
    /// The row's deadline passed before it took effect.
    Expired {
        /// Whether the id is dated and its range has ended. Otherwise another attempt can use it.
        is_final: bool,
    },
    /// This attempt is not admitted.
    Rejected,
    /// The debtor has used its quota of permanent ids.
    OverQuota,
    /// The debtor has not imported the ids that it used before protocol version 4.
    Unmigrated,
    /// The transfer was sent and may still take effect.
    Pending,
    /// The validators have no record of the id. That is no proof, and the row may still take effect.
    Unknown,
    /// No validator can tell whether the transfer took effect, or a receipt also fits another date's payment.
    Indeterminate,
    /// This run did not send the row. Another run may have.
    NotSent,
}

impl RowStatus {
    /// Returns the name in result files.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Finalized => "finalized",
            Self::AlreadyFinalized => "already_finalized",
            Self::Cancelled => "cancelled",
            Self::LimitExceeded => "limit_exceeded",
            Self::PaidBeforeDate => "paid_before_date",
            Self::Conflict => "conflict",
            Self::Expired { .. } => "expired",
            Self::Rejected => "rejected",
            Self::OverQuota => "over_quota",
            Self::Unmigrated => "unmigrated",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
            Self::Indeterminate => "indeterminate",
            Self::NotSent => "not_sent",
        }
    }

    /// Returns whether a receipt proves that the row is paid.
    pub fn is_finalized(self) -> bool {
        matches!(self, Self::Finalized | Self::AlreadyFinalized)
    }

    /// Returns whether the status is proved and never changes (I5).
    pub fn is_final(self) -> bool {
        use RowStatus::*;
        self.is_finalized()
            || matches!(
                self,
                Cancelled | LimitExceeded | PaidBeforeDate | Conflict | Expired { is_final: true }
            )
    }
}

impl From<PaymentStatus> for RowStatus {
    fn from(status: PaymentStatus) -> Self {
        match status {
            PaymentStatus::Finalized => Self::Finalized,
            PaymentStatus::Conflict => Self::Conflict,
            PaymentStatus::Cancelled => Self::Cancelled,
            PaymentStatus::LimitExceeded => Self::LimitExceeded,
            PaymentStatus::PaidBeforeDate => Self::PaidBeforeDate,
            PaymentStatus::Expired { is_final } => Self::Expired { is_final },
            PaymentStatus::Pending => Self::Pending,
            PaymentStatus::Unknown => Self::Unknown,
            PaymentStatus::Indeterminate => Self::Indeterminate,
            PaymentStatus::OverQuota => Self::OverQuota,
            PaymentStatus::Unmigrated => Self::Unmigrated,
            PaymentStatus::Rejected => Self::Rejected,
        }
    }
}

/// What a command is asked about: a row, or an `--id` without content.
#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    /// A row of a file.
    Row(&'a Row),
    /// An id, which any content matches.
    Id(&'a IdQuery),
}

/// The arguments that name a payment without its content.
#[derive(Clone, Debug)]
pub struct IdQuery {
    /// The `--id` as written.
    pub reference: String,
    /// The debtor, the id and the deadline, if one is known.
    pub key: LookupKey,
    /// The `--date`.
    pub date_ms: Option<u64>,
}

impl<'a> Subject<'a> {
    /// Returns the line, the reference and the key under which the result is reported.
    pub(crate) fn get_label(self) -> (u64, &'a str, TransferKey) {
        match self {
            Self::Row(row) => (row.line, &row.reference, row.get_key()),
            Self::Id(query) => (1, &query.reference, query.key.key),
        }
    }

    fn get_date_ms(self) -> Option<u64> {
        match self {
            Self::Row(row) => row.date_ms,
            Self::Id(query) => query.date_ms,
        }
    }

    pub(crate) fn to_payment(self) -> Payment {
        match self {
            Self::Row(row) => row.to_payment(),
            Self::Id(query) => Payment {
                date_ms: query.date_ms,
                ..query.key.into()
            },
        }
    }
}

/// The subjects of one run.
pub(crate) enum Subjects<'a> {
    /// The rows at these indexes.
    Rows(&'a dyn Rows, Vec<u32>),
    Id(&'a IdQuery),
}

impl<'a> Subjects<'a> {
    pub fn from_rows(rows: &'a dyn Rows) -> Self {
        Self::Rows(rows, Vec::from_iter(0..rows.count_rows() as u32))
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Rows(_, indexes) => indexes.len(),
            Self::Id(_) => 1,
        }
    }

    pub fn visit_subject<T>(&self, index: usize, visit: impl FnOnce(Subject<'_>) -> T) -> T {
        match self {
            Self::Rows(rows, indexes) => {
                visit(Subject::Row(&rows.get_row(indexes[index] as usize)))
            }
            Self::Id(query) => visit(Subject::Id(query)),
        }
    }

    pub fn iter_payments(&self) -> impl Iterator<Item = Payment> {
        (0..self.get_count()).map(|index| self.visit_subject(index, |subject| subject.to_payment()))
    }
}

pub(crate) struct RowResult {
    pub status: RowStatus,
    pub slot: Option<Slot>,
    pub reason: String,
    /// The receipt of the row's payment or cancellation.
    pub proof: Option<(Transfer, Receipt)>,
}

impl RowResult {
    pub fn new(status: RowStatus, reason: impl Into<String>) -> Self {
        Self {
            status,
            slot: None,
            reason: reason.into(),
            proof: None,
        }
    }

    /// Adds to the result of a lookup or a cancellation which payments it says nothing about.
    pub fn add_id_scope(&mut self, subject: Subject<'_>, network: &Network) {
        use RowStatus::{Cancelled, Expired, Unknown};
        let TransferKey { debtor_member, id } = subject.get_label().2;
        let may_be_gateway_reference = || {
            !network.client_config.has_ledger_ids
                && network.get_configuration().has_gateway(debtor_member)
        };
        let id = Uuid::from_bytes(id);
        match (self.status, subject) {
            // It replaces any advice to renew, which would pay a gateway's payment again.
            (Cancelled | Expired { .. } | Unknown, _) if may_be_gateway_reference() => {
                self.reason = format!(
                    "this is the status of the ledger id {id} only, and the payment may be paid: the gateway of member {debtor_member} pays a return or a dated payment under another id than its UETR. Ask the gateway with a pacs.028. If this id is the one that was signed, pass --ledger-ids"
                );
            }
            (Cancelled, Subject::Id(_)) => {
                self.reason = format!(
                    "the ledger id {id} is never paid. That says nothing about another id, such as one that make_dated_id derived from this reference"
                );
            }
            _ => {}
        }
    }

    /// Converts the client's `result` for `subject`.
    pub fn from_payment(subject: Subject<'_>, result: PaymentResult, network: &Network) -> Self {
        let configuration = network.get_configuration();
        let parameters = configuration.get_parameters();
        let Some((transfer, finality)) = result.applied else {
            return convert_unused(subject, result, parameters);
        };
        let (applied, timestamp_ms) = (transfer.as_ref(), finality.receipt.header.timestamp_ms);
        let (mut status, mut reasons) = (RowStatus::from(result.status), Vec::new());
        match (subject, status) {
            (_, RowStatus::Cancelled) => {}
            (_, RowStatus::Indeterminate) if is_refusal(applied, &finality.receipt) => {
                return Self::new(status, result.reason);
            }
            (_, RowStatus::LimitExceeded) => reasons.push(format!(
                "{} is not paid, because it was over the debtor's net debit cap or its currency had no caps; {}",
                describe_amount(applied.get_amount_minor().into(), applied.get_currency()),
                match &*result.reason {
                    "" => "submit it with --retry-refused, or run `delmora transfer cancel` before paying in another way",
                    reason => reason,
                }
            )),
            (Subject::Id(_), _) => reasons.push(describe_content(applied)),
            (Subject::Row(row), RowStatus::Conflict) => {
                reasons.extend(describe_differences(row, applied));
                // The row is from a CSV export, which escapes text.
                if reasons.is_empty() {
                    status = match row.classify_id_use(applied, timestamp_ms, parameters) {
                        Some(Verdict::Finalized) => RowStatus::Finalized,
                        Some(_) => RowStatus::PaidBeforeDate,
                        None => RowStatus::Indeterminate,
                    };
                }
            }
            _ => {}
        }
        // An expiry shows no date, because release 0.5.0 replaced one that was too far ahead.
        if status == RowStatus::PaidBeforeDate && subject.get_date_ms().is_none() {
            status = RowStatus::Indeterminate;
        }
        if status == RowStatus::Indeterminate && network.client_config.has_unique_ids {
            status = RowStatus::Finalized;
        }
        let time = TimeMs(timestamp_ms);
        match status {
            RowStatus::PaidBeforeDate => reasons.push(format!(
                "its id was paid at {time}, under an earlier date, with expires_at_ms {}, and an id is paid only once. If the row is that payment, it is paid: pass its first date as --date or --previous-date. Otherwise it is unpaid", applied.get_expires_at_ms()
            )),
            RowStatus::Indeterminate => reasons.push(format!(
                "its id paid equal content at {time}, with the other expires_at_ms {}, which is the deadline of the date {}. If that was this row, it is paid: pass its first date and expires_at_ms, or --unique-ids if no id of the file names two payments. If it was another payment, this row is unpaid, and needs another id",
                applied.get_expires_at_ms(),
                TimeMs(compute_implied_date_ms(applied.get_expires_at_ms(), parameters))
            )),
            RowStatus::Finalized if applied.get_key() != subject.get_label().2 => reasons.push(format!(
                "it was paid at {time} by its renewal or retry, which has the id {}",
                Uuid::from_bytes(applied.get_id())
            )),
            _ => {}
        }
        Self {
            status,
            slot: Some(finality.slot),
            reason: reasons.join("; "),
            // A receipts file confirms its rows, so it gets no receipt of another payment.
            proof: matches!(status, RowStatus::Finalized | RowStatus::Cancelled)
                .then_some((transfer, finality.receipt)),
        }
    }
}

fn is_refusal(applied: TransferRef<'_>, receipt: &Receipt) -> bool {
    matches!(receipt.verify_use(applied), Ok(Outcome::LimitExceeded))
}

/// Converts a `result` that rests on no receipt.
fn convert_unused(
    subject: Subject<'_>,
    result: PaymentResult,
    parameters: &Parameters,
) -> RowResult {
    const RENEWAL_ADVICE: &str = "renew it with --date NEW and its first date as --previous-date";
    let get_deadline = || {
        let payment = subject.to_payment();
        let window_ms = parameters.get_deduplication_window_ms();
        let expiry_ms = payment.compute_expiry_ms(parameters)?;
        payment
            .get_key()
            .get_deadline_ms(expiry_ms, window_ms)
            .map(TimeMs)
    };
    let reason = match result.status {
        PaymentStatus::Expired { is_final: true } => format!(
            "its id is a UUIDv7 whose range has ended unpaid. To pay it, {RENEWAL_ADVICE}; `delmora transfer cancel` excludes such a renewal"
        ),
        PaymentStatus::Expired { is_final: false } => format!(
            "it was not paid by its deadline{}, but its id can still be used: {RENEWAL_ADVICE}, or run `delmora transfer cancel` before paying in another way",
            get_deadline()
                .map(|time| format!(", {time}"))
                .unwrap_or_default()
        ),
        PaymentStatus::Unknown if result.was_submitted => {
            return RowResult::new(RowStatus::Pending, result.reason);
        }
        PaymentStatus::Unknown if result.reason.is_empty() && get_deadline().is_none() => {
            "a proof that it expired needs its --date or its expiry".into()
        }
        _ => result.reason,
    };
    RowResult::new(result.status.into(), reason)
}

/// Returns whether `result` is a conflict in more than the escapes of a CSV export.
pub(crate) fn is_conflict(row: &Row, result: &PaymentResult) -> bool {
    result.status == PaymentStatus::Conflict
        && (result.applied.iter())
            .any(|(applied, _)| describe_differences(row, applied.as_ref()).is_some())
}

fn describe_differences(row: &Row, applied: TransferRef<'_>) -> Option<String> {
    let differences = iter_differences(Column::iter_body_fields(), row.unsigned.as_ref(), applied)
        .map(|(column, file_value, ledger_value)| {
            let name = column.get_name();
            format!("{name} is {file_value:?} in the file and {ledger_value:?} in the ledger")
        });
    Some(Vec::from_iter(differences).join(", ")).filter(|text| !text.is_empty())
}

pub(crate) fn describe_key(key: TransferKey) -> String {
    format!(
        "transfer {} of member {}",
        Uuid::from_bytes(key.id),
        key.debtor_member
    )
}

pub(crate) fn describe_content(transfer: TransferRef<'_>) -> String {
    if transfer.is_marker() {
        return format!("the marker {}", transfer.get_currency());
    }
    format!(
        "{} to member {}, account {:?}, remittance {:?}",
        describe_amount(transfer.get_amount_minor().into(), transfer.get_currency()),
        transfer.get_creditor_member(),
        transfer.get_creditor_account(),
        transfer.get_remittance()
    )
}
