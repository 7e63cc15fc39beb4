//! Request and response bodies of the HTTP API, shared by the server and the client.
//! `docs/api.md` specifies the JSON and binary encodings.

mod flow_control;
mod governance;
mod message;
mod request;
mod result;
mod result_encoding;
mod seal_schedule;
mod settlement;
mod slot_trace;
mod statement;
mod statement_verifier;
mod status;
mod stream;
mod usage;
mod verdict;

pub use flow_control::{
    FlowState, Impairment, MAX_PADDING_BYTES, MEMBER_HEADER, Progress, RESPOND_ON_IMPAIRMENT_HEADER,
};
pub use governance::{ChangeStatus, ConfigurationProofPage, KeyGeneration, RecordRequest};
pub use message::{MAX_DETAIL_BYTES, truncate_message};
pub use request::{LookupRequest, MalformedTransfer, SubmitRequest};
pub use result::{SubmitResponse, TransferResult, TransferStatus};
pub use result_encoding::PartialResponse;
pub use seal_schedule::SealSchedule;
pub use settlement::{
    AccountProof, AllAccountsProof, ProvedState, ReceivedState, SettlementStatus,
};
pub use slot_trace::SlotTrace;
pub use statement::{
    HeadProof, StatementFrame, StatementPage, StatementRange, StatementSlot, StatementStart,
};
pub use statement_verifier::{StatementPart, StatementVerifier};
pub use status::{
    BlockSummary, Health, ObserverStatus, PeerStatus, Problem, SlotAtTime, Status, ValidatorState,
};
pub use stream::{BlockStreamItem, decode_frame, encode_frame};
pub use usage::{IdentityUsage, MemberUsage};
pub use verdict::{
    EvidenceVerifier, IdUse, Verdict, compute_dated_deadline_ms, compute_implied_date_ms,
};

/// The `Content-Type` of binary bodies. In `Accept`, it selects a binary response other than results.
pub const BINARY_CONTENT_TYPE: &str = "application/vnd.delmora.v1";
/// The media type of a binary [`SubmitResponse`].
pub const RESULTS_CONTENT_TYPE: &str = "application/vnd.delmora.results.v2";
/// The request header, with its value, that lets a response omit the slot proofs that its connection
/// has carried before.
pub const SLOT_PROOFS_ONCE_HEADER: (&str, &str) = ("delmora-slot-proofs", "once");
/// The request header, with its value, by which a client states that its kernel acknowledges within 10 ms.
pub const SHORT_ACK_DELAY_HEADER: (&str, &str) = ("delmora-ack-delay", "short");
/// The limit on the slot proofs that one response omits.
pub const MAX_OMITTED_SLOT_PROOFS: usize = 64;
/// The `Content-Type` of a [`Problem`].
pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
/// The default limit on transfers in one submission.
pub const MAX_TRANSFERS_PER_REQUEST: usize = 10_000;
/// The limit on keys in one [`LookupRequest`].
pub const MAX_KEYS_PER_LOOKUP: usize = 1000;
/// The default limit on a request body. It admits 1,000 transfers of the largest size.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The default limit on `timeout_ms`.
pub const MAX_TIMEOUT_MS: u64 = 60_000;
