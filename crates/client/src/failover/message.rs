//! The inputs and outputs of the state machine.

use std::time::Duration;

use delmora_types::Slot;
use delmora_types::api::SealSchedule;

/// Monotonic time since an origin of the caller's choice.
pub type Time = Duration;

/// An index into the client's endpoints.
pub type EndpointIndex = usize;

/// The endpoint that receives submissions whenever it works.
pub const HOME: EndpointIndex = 0;

/// Identifies a transfer. Ids ascend in order of submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u64);

/// Identifies a request. Ids ascend in order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A request to one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Submit these transfers, and wait up to [`POLL_TIMEOUT`](super::timing::POLL_TIMEOUT) for their results.
    Submit(Vec<TransferId>),
    /// Ask for the finalized slot. A validator that is not ready fails this request.
    Status,
    /// Ask for a chain proof of this slot or a later one, and wait up to
    /// [`PROOF_POLL_TIMEOUT`](super::timing::PROOF_POLL_TIMEOUT) for it.
    Proof(Slot),
}

/// One validator's answer about one transfer, after verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferResponse {
    /// It is proved to be applied in this slot.
    Finalized(Slot),
    /// It is proved never to take effect.
    Refused,
    /// The validator holds it.
    Pending,
    /// The validator has no capacity for it.
    Overloaded,
    /// The validator neither accepts it nor proves its outcome, as a correct one may do.
    Declined,
}

/// The verified response to a [`Request`] of the same name.
#[derive(Clone, Debug)]
pub enum Response {
    /// The results of a submission.
    Submit {
        /// One for each transfer, in order.
        answers: Vec<TransferResponse>,
        /// The validator's next seals.
        seal_schedule: Option<SealSchedule>,
        /// How long the validator asks the client to wait after [`TransferResponse::Overloaded`].
        retry_after: Option<Duration>,
    },
    /// The slot that the validator claims.
    Status(Slot),
    /// The proved slot, or `None` if the validator had no proof in time.
    Proof(Option<Slot>),
}

/// Why a request has no [`Response`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The connection failed, or the validator is not ready.
    Unavailable,
    /// The response fails verification, which no correct validator causes.
    Invalid,
    /// One side refuses the other's certificate, which no retry changes.
    Unauthorized,
}

/// Why a transfer ends without a definite answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbandonReason {
    /// `submit_timeout` has passed.
    Timeout,
    /// `f + 1` validators gave [`TransferResponse::Declined`], or fewer did and the others failed.
    Declined,
    /// Every endpoint failed with [`Failure::Unauthorized`].
    Unauthorized,
}

/// What the caller must do, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send `request`. The state machine applies its timeout.
    Send {
        /// Identifies the response.
        id: RequestId,
        /// The destination.
        endpoint: EndpointIndex,
        /// The content.
        request: Request,
    },
    /// Release this request's resources. A later response to it is ignored.
    Cancel(RequestId),
    /// Use a new connection for the next request to this endpoint.
    Disconnect(EndpointIndex),
    /// Send this many bytes that the endpoint discards. The result is not reported.
    SendPadding(EndpointIndex, usize),
    /// Report this transfer's outcome as unknown.
    Abandon(TransferId, AbandonReason),
}

/// Counts since the state machine was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Moves to another validator after a failure. Returns home are not counted.
    pub failover_count: u64,
    /// Transfers sent to a further validator, or again after a reconnection.
    pub resubmitted_transfer_count: u64,
    /// `overloaded` answers.
    pub overloaded_transfer_count: u64,
    /// Status and proof requests.
    pub probe_count: u64,
}
