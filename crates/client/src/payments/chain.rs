//! The ids of one payment, and which of them a call asks about or uses next. It performs no I/O.
//!
//! A payment first gets a result for its own id. If that id is dated and its range has ended, the result
//! of its renewal follows. After a refusal the results of its retries follow, whose ids derive from the own id.
//!
//! Release 0.5.0 also retried a refused renewal or retry under ids that derive from that derived id. So each
//! such refusal starts a *branch*. Every call reads the branches, and one that uses a retry's id first
//! closes them with a marker. A derived id does not reveal the own id, so a call that names one sends no retry.

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    Hash, IdKind, Marker, Parameters, TransferRef, derive_renewal_id, derive_retry_id,
};
use uuid::Uuid;

use crate::payment::Query;
use crate::{Error, Payment, PaymentResult, PaymentStatus};

/// The number after that of the last retry. Only a cancellation uses its id.
const CANCELLATION_NUMBER: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Submit,
    /// Like `Submit`, with one retry of each refused payment.
    Retry,
    Cancel,
    LookUp,
    /// Like `LookUp`, before a renewal is signed. The ledger decides that, so no absence of it is confirmed.
    PrepareRenewal,
    /// Completes the result of a signed transfer, and sends nothing.
    Resolve,
}

/// What the caller does for the query of [`Chain::build_query`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    LookUp,
    /// Like `LookUp`. `Unknown` makes a status final, so `f + 1` current validators must give it.
    Confirm,
    /// Migrates the debtor, and calls [`Chain::handle_migration`].
    Migrate,
    Pay,
    Mark(Marker),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OwnId,
    /// The migration that lets the validators attest the absence of the whole own id.
    Migration,
    /// The lookup of that absence. One validator's answer to a submission can omit it.
    WholeId,
    /// The derived id, after a final `expired`.
    RenewalId,
    /// Protocol version 3 renews a dated id under the same id, with a deadline after its range.
    LegacyRenewal,
    /// The lookup of the last of [`Retries::positions`].
    RetryLookup,
    /// The use of that id, which the lookup did not find used.
    RetryId,
}

/// The id of retry `number` of `base_id`.
#[derive(Clone, Copy)]
struct Position {
    base_id: [u8; 16],
    number: u8,
}

/// The state of a payment that has been refused.
struct Retries {
    /// The ids without a result. The first derives from the own id, and is handled last.
    positions: Vec<Position>,
    refusal: PaymentResult,
    has_retried: bool,
    /// Whether a cancel marker has used an id of a branch. Its sender was told `cancelled`.
    is_cancelled: bool,
    /// The own id that the marker of a closed branch states.
    first_id: Option<[u8; 16]>,
    /// The result of an id whose use is not known. Only the payment under another id outranks it.
    open_result: Option<PaymentResult>,
}

pub(crate) struct Chain {
    pub payment: Payment,
    operation: Operation,
    /// See [`crate::ClientConfig::has_unique_ids`].
    has_unique_id: bool,
    stage: Stage,
    was_submitted: bool,
    retries: Option<Box<Retries>>,
}

/// Returns the marker that closes a branch of the payment with `own_id`. Release 0.5.0 reports it as a
/// conflict, whereas it would report a cancel marker as the cancellation of the payment.
fn build_branch_marker(own_id: [u8; 16]) -> Marker {
    let mut digest = Hash([0; 32]);
    digest.0[..own_id.len()].copy_from_slice(&own_id);
    Marker::Batch {
        row_count: 0,
        digest,
    }
}

/// The inverse of [`build_branch_marker`].
fn parse_branch_marker(applied: TransferRef<'_>) -> Option<[u8; 16]> {
    match applied.get_marker()? {
        Marker::Batch {
            row_count: 0,
            digest,
        } => digest.0.first_chunk().copied(),
        _ => None,
    }
}

impl Retries {
    fn get_position(&self) -> Position {
        *self.positions.last().expect("a stage has a position")
    }

    /// Returns the open result of a payment whose retries are not known.
    fn build_open_result(&self, cause: &str) -> PaymentResult {
        PaymentResult {
            status: PaymentStatus::Indeterminate,
            reason: format!(
                "it was refused as over its debtor's net debit cap, but a retry may have paid it: {cause}"
            ),
            ..self.refusal.clone()
        }
    }
}

impl Chain {
    pub fn new(payment: Payment, operation: Operation, has_unique_id: bool) -> Self {
        Self {
            payment,
            operation,
            has_unique_id,
            stage: Stage::OwnId,
            was_submitted: false,
            retries: None,
        }
    }

    fn get_retries(&self) -> &Retries {
        self.retries.as_ref().expect("a retry follows a refusal")
    }

    fn has_derived_id(&self) -> bool {
        self.payment.get_key().get_kind() == IdKind::Reserved
    }

    fn is_renewal(&self) -> bool {
        matches!(self.operation, Operation::Submit | Operation::Retry)
            && self.payment.previous_date_ms.is_some()
    }

    /// Returns what uses the id of the current position if that is unused, or `None` if nothing does.
    fn get_retry_action(&self) -> Option<Action> {
        let (retries, own_id) = (self.get_retries(), self.payment.get_key().id);
        let is_cancellation = match self.operation {
            _ if self.has_derived_id() => return None,
            Operation::Cancel => true,
            Operation::Retry if !retries.has_retried => retries.is_cancelled,
            _ => return None,
        };
        let position = retries.get_position();
        if position.base_id != own_id {
            return Some(Action::Mark(build_branch_marker(own_id)));
        }
        match is_cancellation {
            true => Some(Action::Mark(Marker::Cancel)),
            false => (position.number != CANCELLATION_NUMBER).then_some(Action::Pay),
        }
    }

    pub fn get_action(&self) -> Action {
        match (self.stage, self.operation) {
            (Stage::Migration, _) => Action::Migrate,
            (Stage::WholeId, _) | (Stage::RenewalId, Operation::PrepareRenewal) => Action::LookUp,
            (Stage::RetryLookup, _) => match self.get_retry_action() {
                Some(_) => Action::LookUp,
                None => Action::Confirm,
            },
            (Stage::RetryId, _) => self.get_retry_action().expect("the stage has an action"),
            (_, Operation::Cancel) => Action::Mark(Marker::Cancel),
            (Stage::RenewalId, _) if self.payment.previous_date_ms.is_none() => Action::Confirm,
            (_, Operation::Submit | Operation::Retry) => Action::Pay,
            (_, Operation::LookUp | Operation::PrepareRenewal | Operation::Resolve) => {
                Action::LookUp
            }
        }
    }

    pub fn build_query(&self, parameters: &Parameters) -> Result<Query, Error> {
        let (payment, key) = (&self.payment, self.payment.get_key());
        let deadline_ms = payment.compute_deadline_ms(parameters);
        let query = match self.stage {
            Stage::OwnId | Stage::Migration | Stage::WholeId => {
                payment.build_query(key.id, payment.compute_expiry_ms(parameters))
            }
            Stage::LegacyRenewal => payment.build_query(key.id, deadline_ms),
            Stage::RenewalId => payment.build_query(
                derive_renewal_id(&key.id),
                payment.previous_date_ms.and(deadline_ms),
            ),
            Stage::RetryLookup | Stage::RetryId => {
                let Position { base_id, number } = self.get_retries().get_position();
                let deadline_ms = deadline_ms
                    .or(key.get_deadline_ms(0, parameters.get_deduplication_window_ms()))
                    .filter(|_| self.get_action() == Action::Pay);
                payment.build_retry_query(
                    derive_retry_id(&base_id, number),
                    deadline_ms,
                    parameters,
                )
            }
        };
        Ok(Query {
            has_unique_id: self.has_unique_id,
            ..query.map_err(|error| Error::InvalidTransfer(error.to_string()))?
        })
    }

    /// Takes the result of [`Action::Migrate`]. Returns the payment's result if no action follows.
    pub fn handle_migration(&mut self, result: Result<(), Error>) -> Option<PaymentResult> {
        self.stage = match result {
            Ok(()) => Stage::WholeId,
            Err(Error::Unsupported(_)) => Stage::LegacyRenewal,
            Err(error) => return Some(self.complete_result(error.into())),
        };
        None
    }

    /// Takes the result of any other action. Returns the payment's result if no action follows.
    pub fn handle_result(
        &mut self,
        result: PaymentResult,
        parameters: &Parameters,
    ) -> Option<PaymentResult> {
        self.was_submitted |= result.was_submitted;
        let result = match self.stage {
            Stage::RetryLookup | Stage::RetryId => self.handle_retry_result(result),
            _ => self.handle_first_result(result, parameters),
        };
        result.map(|result| self.complete_result(result))
    }

    fn complete_result(&self, result: PaymentResult) -> PaymentResult {
        PaymentResult {
            was_submitted: self.was_submitted,
            ..result
        }
    }

    fn handle_first_result(
        &mut self,
        mut result: PaymentResult,
        parameters: &Parameters,
    ) -> Option<PaymentResult> {
        let key = self.payment.get_key();
        let has_range_ended = || {
            (key.get_deadline_ms(0, parameters.get_deduplication_window_ms()))
                .is_some_and(|end_ms| end_ms < get_unix_time_ms())
        };
        self.stage = match (self.stage, result.status) {
            (stage, PaymentStatus::LimitExceeded) => {
                let renewal_id = (stage == Stage::RenewalId).then(|| derive_renewal_id(&key.id));
                let base_ids = [key.id].into_iter().chain(renewal_id);
                self.retries = Some(Box::new(Retries {
                    positions: Vec::from_iter(
                        base_ids.map(|base_id| Position { base_id, number: 1 }),
                    ),
                    refusal: result,
                    has_retried: false,
                    is_cancelled: false,
                    first_id: None,
                    open_result: None,
                }));
                Stage::RetryLookup
            }
            (stage, PaymentStatus::Expired { is_final: true }) if stage != Stage::RenewalId => {
                Stage::RenewalId
            }
            (Stage::OwnId, PaymentStatus::Expired { is_final: false })
                if self.operation != Operation::LookUp && has_range_ended() =>
            {
                match self.operation == Operation::Cancel || self.is_renewal() {
                    true => Stage::Migration,
                    false => Stage::WholeId,
                }
            }
            (Stage::WholeId, PaymentStatus::Unknown) if result.error.is_none() => {
                return Some(PaymentStatus::Expired { is_final: false }.into());
            }
            (Stage::RenewalId, _)
                if self.operation == Operation::PrepareRenewal && result.applied.is_none() =>
            {
                return Some(PaymentStatus::Expired { is_final: true }.into());
            }
            (Stage::RenewalId, status) if self.get_action() == Action::Confirm => {
                if status == PaymentStatus::Unknown && result.error.is_none() {
                    result.status = PaymentStatus::Expired { is_final: true };
                    result.reason =
                        "the range of its dated id has ended; only a renewal can pay it".into();
                } else if status == PaymentStatus::Indeterminate {
                    result = Error::Indeterminate {
                        reason: format!(
                            "the range of its dated id has ended, but a renewal may have paid it: {}",
                            result.reason
                        ),
                    }
                    .into();
                }
                return Some(result);
            }
            _ => return Some(result),
        };
        None
    }

    fn handle_retry_result(&mut self, result: PaymentResult) -> Option<PaymentResult> {
        let (action, retry_action) = (self.get_action(), self.get_retry_action());
        let (own_id, has_derived_id) = (self.payment.get_key().id, self.has_derived_id());
        let retries = self.retries.as_mut().expect("a retry follows a refusal");
        let position = retries.get_position();
        let is_branch = position.base_id != own_id || has_derived_id;
        let first_id = (result.applied.as_ref())
            .and_then(|(applied, _)| parse_branch_marker(applied.as_ref()));
        retries.has_retried |= action == Action::Pay;
        self.stage = Stage::RetryLookup;
        match result.status {
            PaymentStatus::LimitExceeded if position.number != CANCELLATION_NUMBER => {
                retries.positions.pop();
                let number = position.number.wrapping_add(1);
                if !is_branch || number != CANCELLATION_NUMBER {
                    retries.positions.push(Position { number, ..position });
                }
                let base_id = derive_retry_id(&position.base_id, position.number);
                retries.positions.push(Position { base_id, number: 1 });
                retries.refusal = result;
                return None;
            }
            PaymentStatus::Cancelled if is_branch => retries.is_cancelled = true,
            PaymentStatus::Conflict if is_branch && first_id.is_some() => {
                retries.first_id = first_id
            }
            PaymentStatus::Cancelled if retries.open_result.is_some() => {}
            _ if result.applied.is_some() => return Some(result),
            // The ledger decides that use, so no unproved answer prevents it.
            _ if action == Action::LookUp && retry_action.is_some() => {
                self.stage = Stage::RetryId;
                return None;
            }
            _ if action != Action::Confirm => return Some(result),
            PaymentStatus::Unknown if result.error.is_none() => {}
            PaymentStatus::Pending => retries.open_result = Some(result),
            _ => retries.open_result = Some(retries.build_open_result(&result.reason)),
        }
        retries.positions.pop();
        if !retries.positions.is_empty() {
            return None;
        }
        if let Some(result) = retries.open_result.take() {
            return Some(result);
        }
        // Each retry that this release sends has closed the branch of a derived id before.
        if has_derived_id && (self.operation != Operation::Resolve || retries.first_id.is_some()) {
            let first_id = (retries.first_id)
                .map(|id| format!(", {}", Uuid::from_bytes(id)))
                .unwrap_or_default();
            return Some(retries.build_open_result(&format!(
                "this id is that of a renewal or a retry, so look it up, retry it or cancel it under the payment's first id{first_id}"
            )));
        }
        let mut refusal = retries.refusal.clone();
        if position.number == CANCELLATION_NUMBER {
            refusal.reason = format!(
                "all {} retries were refused; cancel it, and pay under another id",
                u8::MAX
            );
        }
        Some(refusal)
    }
}
