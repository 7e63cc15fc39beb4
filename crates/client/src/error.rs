//! Errors of the public API.

use std::time::Duration;

use delmora_types::MemberId;
use delmora_types::api::{MAX_DETAIL_BYTES, truncate_message};
use http::StatusCode;

use crate::failover::Failure;

/// Why a client operation has no verified result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A setting, or a file that it names, is invalid.
    #[error("{0}")]
    Config(String),
    /// The transfer may still take effect. Submitting the same transfer again is safe.
    #[error(
        "outcome unknown after {timeout:?}; submitting the same transfer again is safe (last failure: {last_failure})"
    )]
    Timeout {
        /// The configured `submit_timeout`.
        timeout: Duration,
        /// The client's most recent failure, for diagnosis.
        last_failure: String,
    },
    /// No validator accepted the transfer or proved its outcome. It may have taken effect, or take effect later.
    #[error("outcome unknown; do not pay it under a new id ({reason})")]
    Indeterminate {
        /// The first validator's explanation, unverified.
        reason: String,
    },
    /// The latest configuration does not admit the transfer. That is not definite, because another
    /// configuration may. After its deadline, a lookup proves whether it took effect.
    #[error(
        "refused for now: {reason}; until a lookup proves its expiry, retry only under the same id"
    )]
    Rejected {
        /// The client's own failed check.
        reason: String,
    },
    /// The validators state that the member has used its quota of permanent ids. The id is unused, and
    /// the payment is open.
    #[error(
        "refused for now: member {member} has used its quota of permanent ids; raise the quota and retry under the same id, and use dated ids (UUIDv7) for new payments"
    )]
    OverQuota {
        /// The debtor.
        member: MemberId,
    },
    /// The member's permanent ids are refused until its migration is complete. The payment is open.
    #[error("refused for now: member {member} has not migrated to protocol version 4: {reason}")]
    Unmigrated {
        /// The debtor.
        member: MemberId,
        /// Why the client did not complete the migration, and the remedy.
        reason: String,
    },
    /// The network's protocol version does not support the operation. Nothing was sent.
    #[error("not sent: {0}")]
    Unsupported(String),
    /// A change, suspension, new address or record of the settlement agent was not accepted, or is not in force.
    #[error("{0}")]
    RecordRefused(String),
    /// The transfer was neither signed nor sent.
    #[error("not sent: {0}")]
    InvalidTransfer(String),
    /// An external key did not sign, so this attempt was not sent. An earlier one with its id may have been.
    #[error("not sent: cannot sign: {0}")]
    Signing(String),
    /// The transfer was not sent.
    #[error("not sent: unresolved transfers exceed max_pending_bytes = {max_pending_bytes}")]
    QueueFull {
        /// The configured limit.
        max_pending_bytes: usize,
    },
    /// No validator gave a verifiable answer to a read.
    #[error("no verifiable answer from the validators (last failure: {last_failure})")]
    Unavailable {
        /// The most recent failure.
        last_failure: String,
    },
    /// The validators state that the member does not exist, or that the range precedes protocol version 2.
    #[error("no such statement: {reason}")]
    NoStatement {
        /// The last validator's explanation, unverified.
        reason: String,
    },
    /// The network has no settlement agent, or the validators state that the member does not exist.
    #[error("no caps or totals: {reason}")]
    NoAccount {
        /// The cause.
        reason: String,
    },
    /// A certificate is invalid, or lacks a permission, at every endpoint. A transfer that was sent
    /// before that may still take effect.
    #[error("no validator is usable with these certificates (last failure: {last_failure})")]
    Unauthorized {
        /// The most recent refusal.
        last_failure: String,
    },
    /// The runtime shut down; the transfer may still take effect.
    #[error("outcome unknown: the client's runtime shut down")]
    Closed,
}

/// Why a request to one validator produced no usable response.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum RequestError {
    #[error("{0}")]
    Transport(String),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// A stream at the tip is open and has no new slot, as in a halt.
    #[error("no new slot within {0:?}")]
    Idle(Duration),
    #[error("HTTP {status}: {detail:?}")]
    Http { status: StatusCode, detail: String },
    /// Status 429, with its `Retry-After`.
    #[error("HTTP 429 Too Many Requests")]
    Overloaded(Option<Duration>),
    /// The response is malformed or fails verification, which no correct validator causes.
    #[error("invalid response: {0}")]
    Invalid(String),
    /// One side refuses the other's certificate.
    #[error("{0}")]
    Certificate(String),
}

impl RequestError {
    pub fn classify_failure(&self) -> Failure {
        match self {
            Self::Invalid(_) => Failure::Invalid,
            Self::Certificate(_)
            | Self::Http {
                status: StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN,
                ..
            } => Failure::Unauthorized,
            _ => Failure::Unavailable,
        }
    }

    pub fn from_transport(error: impl std::fmt::Display) -> Self {
        Self::Transport(error.to_string())
    }

    /// `error` can quote the response, and each transfer of a failed submission gets a copy.
    pub fn from_invalid(error: impl std::fmt::Display) -> Self {
        Self::Invalid(truncate_message(error.to_string(), MAX_DETAIL_BYTES))
    }
}
