//! The answers to submissions and lookups.

use delmora_types::api::Verdict;
use delmora_types::{Hash, Receipt, Slot, Transfer, ValidatorIndex};

use crate::Error;

/// Verified proof that a body used its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finality {
    /// The slot of the block.
    pub slot: Slot,
    /// The hash of the block.
    pub block_hash: Hash,
    /// The validator that supplied the receipt.
    pub validator: ValidatorIndex,
    /// The receipt, which [`ProofVerifier::verify_receipt`] accepts offline.
    pub receipt: Receipt,
    /// The transfer that `receipt` proves, if its body differs from that of the submitted one.
    pub applied_transfer: Option<Transfer>,
}

impl Finality {
    pub(crate) fn new(validator: ValidatorIndex, receipt: Receipt) -> Self {
        Self {
            slot: receipt.certificate.slot,
            block_hash: receipt.certificate.block_hash,
            validator,
            receipt,
            applied_transfer: None,
        }
    }
}

/// The proved outcome of a submission. Up to f Byzantine validators cannot falsify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// The payment took effect: by this transfer, or by `applied_transfer`, an attempt with another deadline.
    Finalized(Finality),
    /// Equal content took effect under another deadline, that of `applied_transfer`, before the date that
    /// this transfer's deadline implies. This transfer never does: it is unpaid, unless it renews that one.
    Duplicate(Finality),
    /// The id took effect with other content, that of `applied_transfer`. This transfer never does.
    Conflict(Finality),
    /// The cancel marker in `applied_transfer` used the id. No attempt of this payment takes effect.
    Cancelled(Finality),
    /// The id was used by a payment over its debtor's net debit cap: this one, or `applied_transfer`.
    /// Only an explicit retry can pay it.
    LimitExceeded(Finality),
    /// A quorum attests that its deadline passed before it took effect.
    Expired {
        /// Whether the id is dated and its range has ended. Otherwise the payment is open, because another
        /// attempt can take effect: renew it, or cancel it before paying in another way.
        is_final: bool,
    },
}

/// The state of one transfer key. `Indeterminate`, `Pending` and `Unknown` have no proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// `transfer` took effect with this key. Compare it with the expected content.
    Finalized {
        /// The finalized content.
        transfer: Transfer,
        /// The verified proof.
        finality: Box<Finality>,
    },
    /// A transfer with this key and `expires_at_ms` never took effect and never will.
    Expired {
        /// As in [`Resolution::Expired`].
        is_final: bool,
    },
    /// The id took effect before the date that `expires_at_ms` implies, or a marker other than a
    /// cancellation used it. A body with this `expires_at_ms` never takes effect.
    OtherUse {
        /// The content that took effect.
        transfer: Transfer,
        /// Its verified proof.
        finality: Box<Finality>,
    },
    /// A cancel marker used the id.
    Cancelled {
        /// The verified proof, with the marker in `applied_transfer`.
        finality: Box<Finality>,
    },
    /// A payment over its debtor's net debit cap used the id. It is not paid.
    LimitExceeded {
        /// The verified proof, with that payment in `applied_transfer`.
        finality: Box<Finality>,
    },
    /// The validators lack the history to tell whether it took effect. Or the id took effect before protocol
    /// version 4, and nothing proves yet that this body never does. See also [`PaymentStatus::Indeterminate`].
    Indeterminate {
        /// The cause.
        reason: String,
    },
    /// A validator holds the transfer but has not finalized it.
    Pending,
    /// No validator that answered has a record. It may still be pending elsewhere and take effect later.
    Unknown,
}

/// The state of one [`Payment`](crate::Payment). Submitting it again is safe in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PaymentStatus {
    /// It took effect.
    Finalized,
    /// Other content used its id.
    Conflict,
    /// A cancel marker used its id, or the id of its renewal.
    Cancelled,
    /// It was over its debtor's net debit cap, and `f + 1` current validators, or all that are listed, know
    /// no retry. Only an explicit retry can pay it.
    LimitExceeded,
    /// Equal content took effect with its id before its first date, or under an earlier date. It is unpaid.
    PaidBeforeDate,
    /// The attempt's deadline passed before it took effect.
    Expired {
        /// As in [`Resolution::Expired`].
        is_final: bool,
    },
    /// A validator states that it holds the id.
    Pending,
    /// No validator that answered has a record, or a submission got no answer in time.
    Unknown,
    /// The validators neither accept it nor prove its outcome. Or the body in [`PaymentResult::applied`]
    /// does not decide it: a refusal whose retries are not known, or equal content that may be another date's.
    Indeterminate,
    /// See [`Error::OverQuota`].
    OverQuota,
    /// See [`Error::Unmigrated`].
    Unmigrated,
    /// This attempt was not sent, or the latest configuration does not admit it.
    Rejected,
}

impl PaymentStatus {
    /// Returns whether the status is proved and never changes. Only an explicit renewal follows a final `Expired`,
    /// and only an explicit retry follows `LimitExceeded`.
    pub fn is_final(self) -> bool {
        use PaymentStatus::*;
        matches!(
            self,
            Finalized
                | Conflict
                | Cancelled
                | LimitExceeded
                | PaidBeforeDate
                | Expired { is_final: true }
        )
    }

    /// Returns the name that the commands print.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Finalized => "finalized",
            Self::Conflict => "conflict",
            Self::Cancelled => "cancelled",
            Self::LimitExceeded => "limit_exceeded",
            Self::PaidBeforeDate => "paid_before_date",
            Self::Expired { .. } => "expired",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
            Self::Indeterminate => "indeterminate",
            Self::OverQuota => "over_quota",
            Self::Unmigrated => "unmigrated",
            Self::Rejected => "rejected",
        }
    }
}

/// The status of a [`Payment`](crate::Payment), with its evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentResult {
    /// The status.
    pub status: PaymentStatus,
    /// The body that used the id, and its verified proof. It may be a marker, a refused payment, or a
    /// renewal or retry with a derived id.
    pub applied: Option<(Transfer, Box<Finality>)>,
    /// The cause of an open status, or empty.
    pub reason: String,
    /// The error that left the status open.
    pub error: Option<Error>,
    /// Whether this call sent a body for the payment.
    pub was_submitted: bool,
}

impl From<PaymentStatus> for PaymentResult {
    fn from(status: PaymentStatus) -> Self {
        let reason = match status {
            PaymentStatus::Expired { is_final: false } => {
                "this attempt expired, and another can still take effect; renew the payment, or cancel it before paying in another way"
            }
            _ => "",
        };
        Self {
            status,
            applied: None,
            reason: reason.into(),
            error: None,
            was_submitted: false,
        }
    }
}

impl From<Error> for PaymentResult {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::OverQuota { .. } => PaymentStatus::OverQuota,
            Error::Unmigrated { .. } => PaymentStatus::Unmigrated,
            Error::Indeterminate { .. } => PaymentStatus::Indeterminate,
            Error::Rejected { .. } | Error::InvalidTransfer(_) | Error::Unsupported(_) => {
                PaymentStatus::Rejected
            }
            _ => PaymentStatus::Unknown,
        };
        Self {
            reason: match &error {
                Error::Indeterminate { reason } => reason.clone(),
                error => error.to_string(),
            },
            error: Some(error),
            ..status.into()
        }
    }
}

impl PaymentResult {
    /// `verdict` must be `LimitExceeded` or a result of `IdUse::classify_payment`.
    pub(crate) fn from_use(verdict: Option<Verdict>, applied: (Transfer, Box<Finality>)) -> Self {
        let Some(verdict) = verdict else {
            let reason = format!(
                "its id paid equal content in slot {}, under the other deadline {}. If that was an attempt of this payment, it is paid: look it up with that deadline, or set has_unique_ids. If it was a payment of another date, this one is unpaid, and needs another id",
                applied.1.slot,
                applied.0.as_ref().get_expires_at_ms()
            );
            return Self {
                reason,
                applied: Some(applied),
                ..PaymentStatus::Indeterminate.into()
            };
        };
        let status = match verdict {
            Verdict::Finalized => PaymentStatus::Finalized,
            Verdict::Duplicate => PaymentStatus::PaidBeforeDate,
            Verdict::Conflict => PaymentStatus::Conflict,
            Verdict::Cancelled => PaymentStatus::Cancelled,
            Verdict::LimitExceeded => PaymentStatus::LimitExceeded,
            Verdict::Skipped | Verdict::Expired { .. } => {
                unreachable!("{verdict:?} is no use of an id")
            }
        };
        Self {
            applied: Some(applied),
            ..status.into()
        }
    }

    /// Returns the outcome of the submission of `submitted`.
    pub(crate) fn into_resolution(self, submitted: &Transfer) -> Result<Resolution, Error> {
        let finality = self.applied.map(|(applied, finality)| Finality {
            applied_transfer: Some(applied)
                .filter(|applied| applied.as_ref().get_body() != submitted.as_ref().get_body()),
            ..*finality
        });
        match (self.status, finality) {
            (PaymentStatus::Finalized, Some(finality)) => Ok(Resolution::Finalized(finality)),
            (PaymentStatus::PaidBeforeDate, Some(finality)) => Ok(Resolution::Duplicate(finality)),
            (PaymentStatus::Conflict, Some(finality)) => Ok(Resolution::Conflict(finality)),
            (PaymentStatus::Cancelled, Some(finality)) => Ok(Resolution::Cancelled(finality)),
            (PaymentStatus::LimitExceeded, Some(finality)) => {
                Ok(Resolution::LimitExceeded(finality))
            }
            (PaymentStatus::Expired { is_final }, _) => Ok(Resolution::Expired { is_final }),
            _ => Err(self.error.unwrap_or(Error::Indeterminate {
                reason: self.reason,
            })),
        }
    }
}

impl From<PaymentResult> for Lookup {
    fn from(result: PaymentResult) -> Self {
        use PaymentStatus::*;
        match (result.status, result.applied) {
            (Finalized, Some((transfer, finality))) => Self::Finalized { transfer, finality },
            (Conflict | PaidBeforeDate, Some((transfer, finality))) => {
                Self::OtherUse { transfer, finality }
            }
            (Cancelled, Some((marker, mut finality))) => {
                finality.applied_transfer = Some(marker);
                Self::Cancelled { finality }
            }
            (LimitExceeded, Some((transfer, mut finality))) => {
                finality.applied_transfer = Some(transfer);
                Self::LimitExceeded { finality }
            }
            (Expired { is_final }, _) => Self::Expired { is_final },
            (Pending, _) => Self::Pending,
            (Unknown, _) => Self::Unknown,
            _ => Self::Indeterminate {
                reason: result.reason,
            },
        }
    }
}
