//! Per-transfer results of submissions and lookups.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{AbsenceCertificate, MemberId, Receipt, Slot, Transfer, TransferKey};

/// What a validator knows about a transfer. Only `finalized`, `conflict`, `cancelled`, `limit_exceeded` and `expired` have proofs.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
pub enum TransferStatus {
    /// It took effect in `slot`.
    Finalized = 0,
    /// Its id was finalized in `slot` with other content.
    Conflict = 1,
    /// This attempt never took effect and never will (R7). See `is_whole_id`.
    Expired = 2,
    /// It is malformed or badly signed, or its deadline is missing or too far ahead.
    Rejected = 3,
    /// It is on this validator's disk and not final yet.
    Pending = 4,
    /// It was not accepted; retry.
    Overloaded = 5,
    /// This validator has no record of it. Lookups only.
    Unknown = 6,
    /// It may have taken effect, and this validator lacks the history or the deadline to tell.
    Indeterminate = 7,
    /// A cancel marker used its id in `slot`, so no attempt ever takes effect.
    Cancelled = 8,
    /// The member has no quota for another id that is not dated. The id is unused.
    OverQuota = 9,
    /// The id is permanent, and the member has not migrated. The submission has not used the id.
    Unmigrated = 10,
    /// A payment over its debtor's cap used its id in `slot`. Nothing with this id is ever paid.
    LimitExceeded = 11,
}

/// The result of submitting or looking up one transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransferResult {
    /// The paying member; null only if a rejected JSON transfer has no readable one.
    pub debtor_member: Option<MemberId>,
    /// The transfer's id; null only if a rejected JSON transfer has no readable one.
    pub id: Option<Uuid>,
    /// The state of the transfer.
    pub status: TransferStatus,
    /// The slot in which the id was used, for `finalized`, `conflict`, `cancelled` and `limit_exceeded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slot: Option<Slot>,
    /// The cause of `rejected`, `overloaded`, `indeterminate`, `over_quota` and `unmigrated`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The proof that the finalized transfer took effect in `slot`, or for `limit_exceeded` was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// The finalized transfer, in lookups and wherever its body is not the submitted one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Transfer>,
    /// The proof that a block skipped the submitted body as a repeat, so that it can never take
    /// effect. Needed only in protocol version 3, if its deadline is after the retention that `receipt` shows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeat_receipt: Option<Box<Receipt>>,
    /// The proof of `expired`. A lookup also has it beside the `receipt` of a body that took effect
    /// after the deadline that was looked up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub absence: Option<AbsenceCertificate>,
    /// Whether `expired` is final: the dated id's range has ended, and `absence` proves the claim
    /// whose `expires_at_ms` is `WHOLE_ID`. Otherwise `expired` is about one attempt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_whole_id: bool,
}

impl TransferResult {
    /// Returns a result without the optional fields.
    pub fn new(key: TransferKey, status: TransferStatus) -> Self {
        Self {
            debtor_member: Some(key.debtor_member),
            id: Some(Uuid::from_bytes(key.id)),
            status,
            slot: None,
            reason: None,
            receipt: None,
            transfer: None,
            repeat_receipt: None,
            absence: None,
            is_whole_id: false,
        }
    }
}

/// The response to a submission or a binary lookup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SubmitResponse {
    /// One result per transfer or key, in request order.
    pub results: Vec<TransferResult>,
}
