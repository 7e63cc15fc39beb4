//! Pays and cancels the transactions of a message.
//!
//! A status is final only with a proof of what used the transaction's id. So an invalid or late transaction is
//! first cancelled: another gateway may have signed its id.

use std::sync::Arc;
use std::time::Duration;

use delmora_client::{Error, Finality, PaymentStatus, Resolution};
use delmora_iso20022::{Message, MessageKind, Reason, ReasonCode, Status};
use delmora_types::api::compute_dated_deadline_ms;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{IdKind, TransferBody, TransferKey};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use jiff::civil::Date;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};
use uuid::Uuid;

use self::candidate::Candidate;
use self::claims::{ClaimClock, ClaimContext};
use self::comparison::{Comparison, IdUse};
use self::detached::ResendKey;
pub(crate) use self::plan::Plan;
use self::plan::{CANCELLATION_TIMEOUT, Cancellation, OpenMessage, RETRY_DELAY};
use self::predecessors::OpenCandidates;
use crate::details::DetailsError;
use crate::directory::Directory;
use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::instruction::{check_ids, convert_date, list_instructions, resolve_creditor};
use crate::source::MessageSource;
use crate::statuses::{
    report_cancelled, report_expired, report_limit_exceeded, report_pending, report_settled,
};
use crate::work::{MAX_INLINE_ITEM_COUNT, run_work};

pub(crate) mod alias_lookups;
mod aliases;
mod candidate;
#[cfg(test)]
mod claim_model;
mod claim_rounds;
mod claims;
pub(crate) mod comparison;
pub(crate) mod detached;
mod ledger_view;
pub(crate) mod open_claims;
mod plan;
mod predecessors;
mod recent;
mod return_summary;

/// A payment waits at least this long for its date's marker and for a current directory, whatever its `timeout_ms`.
const MIN_AGREEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a request asks for the transactions of a pacs.008 or pacs.004.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Pay,
    Cancel,
}

/// The work on a message, which continues as a task if its caller is dropped or stops waiting.
struct DetachOnDrop {
    future: Option<BoxFuture<'static, ()>>,
    message: Arc<OpenMessage>,
    resend_keys: Vec<(usize, ResendKey)>,
}

impl Drop for DetachOnDrop {
    fn drop(&mut self) {
        if let (Some(future), Ok(runtime)) = (self.future.take(), Handle::try_current()) {
            let OpenMessage {
                gateway, statuses, ..
            } = &*self.message;
            let registration = (gateway.detached_payments)
                .register_message(statuses.clone(), std::mem::take(&mut self.resend_keys));
            runtime.spawn(async move {
                future.await;
                drop(registration);
            });
        }
    }
}

impl OpenMessage {
    fn set_status(&self, index: usize, status: Status) {
        self.statuses.lock()[index] = Some(status);
    }

    fn describe_timeout(&self, cause: &str) -> Reason {
        let timeout_ms = self.gateway.config.payment_timeout_ms;
        let text = format!("it was open after payment_timeout_ms = {timeout_ms}: {cause}");
        Reason::new(ReasonCode::SettlementTimeout, text)
    }

    /// Decides the transactions whose ids other bodies have used. Such a body is the same payment if it has the
    /// transaction's values, although its group header or its keys differ.
    async fn compare_uses(&self, mut uses: Vec<IdUse>) {
        self.resolve_aliases(&mut uses).await;
        if uses.is_empty() {
            return;
        }
        let comparisons = self.compare_payments(&uses).await;
        for (id_use, comparison) in uses.iter().zip(comparisons) {
            self.set_status(id_use.0, comparison.report_status(id_use));
        }
    }

    async fn compare_payments(&self, uses: &[IdUse]) -> Vec<Comparison> {
        let message = self
            .source
            .parse_message()
            .await
            .expect("it was parsed before");
        self.gateway.compare_payments(&message, uses).await
    }

    /// Submits each body until it is decided. Returns those that are open at `deadline`.
    async fn submit_bodies(
        &self,
        mut submissions: Vec<(usize, TransferBody)>,
        deadline: Instant,
    ) -> Vec<Cancellation> {
        let Gateway {
            client, secret_key, ..
        } = &*self.gateway;
        let (mut uses, mut late) = (Vec::new(), Vec::new());
        while !submissions.is_empty() {
            let futures = Vec::from_iter(
                submissions
                    .iter()
                    .map(|(_, body)| client.submit_body(body, secret_key)),
            );
            let mut open = Vec::new();
            for ((index, body), future) in submissions.into_iter().zip(futures) {
                let cause = match timeout_at(deadline, future).await {
                    Ok(Ok(Resolution::Conflict(Finality {
                        applied_transfer: None,
                        ..
                    }))) => "a conflict has no body".into(),
                    Ok(Ok(Resolution::Expired { is_final: false })) => "the attempt expired".into(),
                    Ok(Ok(resolution)) => {
                        match resolution {
                            // Equal details have an equal creation time, so they are no later payment.
                            Resolution::Finalized(finality) | Resolution::Duplicate(finality) => {
                                self.set_status(index, report_settled(&body, &finality))
                            }
                            Resolution::Conflict(mut finality) => uses.extend(
                                finality
                                    .applied_transfer
                                    .take()
                                    .map(|transfer| (index, transfer, finality)),
                            ),
                            Resolution::Cancelled(_) => self.set_status(index, report_cancelled()),
                            Resolution::LimitExceeded(_) => {
                                self.set_status(index, report_limit_exceeded())
                            }
                            Resolution::Expired { .. } => self.set_status(index, report_expired()),
                        }
                        continue;
                    }
                    Ok(Err(error)) => error.to_string(),
                    Err(_) => "no validator proved its outcome".into(),
                };
                self.set_status(index, report_pending(&cause));
                if Instant::now() + 2 * RETRY_DELAY < deadline {
                    open.push((index, body));
                } else {
                    late.push((
                        index,
                        self.gateway.build_key(body.id),
                        self.describe_timeout(&cause),
                    ));
                }
            }
            submissions = open;
            if !uses.is_empty() {
                Box::pin(self.compare_uses(std::mem::take(&mut uses))).await;
            }
            if !submissions.is_empty() {
                sleep(RETRY_DELAY).await;
            }
        }
        if let Some((_, key, reason)) = late.first() {
            let id = Uuid::from_bytes(key.id);
            tracing::warn!(count = late.len(), first_id = %id, "payments have timed out: {}", reason.text);
        }
        late
    }

    /// Uses each id with a cancel marker. The chain orders it against every gateway's attempts.
    async fn cancel_transactions(&self, mut cancellations: Vec<Cancellation>) {
        let Gateway {
            client, secret_key, ..
        } = &*self.gateway;
        let deadline = Instant::now() + CANCELLATION_TIMEOUT;
        while !cancellations.is_empty() && Instant::now() < deadline {
            let keys = Vec::from_iter(cancellations.iter().map(|(_, key, _)| *key));
            let results = (client.cancel_transfers(&keys, |_| secret_key).await)
                .unwrap_or_else(|error| vec![error.into(); keys.len()]);
            let mut uses = Vec::new();
            for ((index, key, reason), result) in
                std::mem::take(&mut cancellations).into_iter().zip(results)
            {
                match (result.status, result.applied) {
                    (PaymentStatus::Cancelled | PaymentStatus::Expired { is_final: true }, _) => {
                        self.set_status(index, Status::Rejected(reason))
                    }
                    (PaymentStatus::LimitExceeded, _) => {
                        self.set_status(index, report_limit_exceeded())
                    }
                    (status, Some((transfer, finality))) if status.is_final() => {
                        uses.push((index, transfer, *finality))
                    }
                    (status, _) => {
                        let text = format!(
                            "its cancellation is not proved ({}); the reason to cancel: {reason}",
                            result.reason
                        );
                        self.set_status(index, report_pending(text));
                        let is_refused =
                            matches!(status, PaymentStatus::Rejected | PaymentStatus::OverQuota)
                                || matches!(result.error, Some(Error::Unauthorized { .. }));
                        cancellations.extend((!is_refused).then_some((index, key, reason)));
                    }
                }
            }
            self.compare_uses(uses).await;
            if !cancellations.is_empty() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn execute_plan(self: Arc<Self>, mut plan: Plan) {
        let (this, deadline) = (
            &*self,
            Instant::now() + self.gateway.config.get_payment_timeout(),
        );
        let candidates = OpenCandidates::new(std::mem::take(&mut plan.candidates));
        let later_plans = stream::unfold(candidates, |mut candidates| async move {
            Some((
                this.win_claims(&mut candidates, deadline).await?,
                candidates,
            ))
        });
        (stream::iter([plan]).chain(later_plans))
            .for_each_concurrent(None, |plan| this.execute_actions(plan, deadline))
            .await
    }

    async fn execute_actions(&self, plan: Plan, deadline: Instant) {
        for (index, reason) in plan.rejections {
            self.set_status(index, Status::Rejected(reason));
        }
        for (index, cause) in plan.unclaimed {
            self.set_status(index, report_pending(cause));
        }
        let cancel_all = async |cancellations: Vec<Cancellation>| {
            // The client's cancellation is a large future, which most messages do not need.
            if !cancellations.is_empty() {
                Box::pin(self.cancel_transactions(cancellations)).await;
            }
        };
        let pay_all =
            async { cancel_all(self.submit_bodies(plan.submissions, deadline).await).await };
        tokio::join!(pay_all, cancel_all(plan.cancellations));
    }
}

impl Gateway {
    pub(crate) fn build_key(&self, id: [u8; 16]) -> TransferKey {
        let debtor_member = self.member;
        TransferKey { debtor_member, id }
    }

    /// Returns the deadline of the settlement date, so that a resend has the same bytes. If that leaves too little
    /// time, it is the deadline of the present. The ledger compares bodies without their deadlines.
    fn compute_expiry_ms(
        &self,
        directory: &Directory,
        id: [u8; 16],
        settlement_date: Option<Date>,
    ) -> u64 {
        if self.build_key(id).get_kind() == IdKind::Dated {
            return 0;
        }
        let compute_deadline_ms =
            |date_ms| compute_dated_deadline_ms(date_ms, directory.configuration.get_parameters());
        let now_ms = get_unix_time_ms();
        let is_usable = |date_ms: &u64| {
            *date_ms <= now_ms
                && compute_deadline_ms(*date_ms) > now_ms + 2 * self.config.payment_timeout_ms
        };
        compute_deadline_ms(
            settlement_date
                .map(convert_date)
                .filter(is_usable)
                .unwrap_or(now_ms),
        )
    }

    /// Returns the body of the valid transaction `index`. The outer error is a fault of this gateway.
    fn build_body(
        &self,
        directory: &Directory,
        message: &Message,
        index: usize,
        id: [u8; 16],
    ) -> Result<Result<TransferBody, Reason>, DetailsError> {
        let transaction = &message.transactions[index];
        let creditor_member = match resolve_creditor(transaction, directory, self.member) {
            Ok(member) => member,
            Err(reason) => return Ok(Err(reason)),
        };
        let amount = transaction
            .amount
            .clone()
            .expect("a valid transaction has an amount");
        let body = TransferBody {
            debtor_member: self.member,
            id,
            creditor_member,
            amount_minor: amount.amount_minor,
            currency: amount.currency,
            expires_at_ms: self.compute_expiry_ms(directory, id, transaction.settlement_date),
            ..TransferBody::default()
        };
        let document = message.extract_document(index);
        // A replaced key may be stolen or lost, so no `CreDtTm` selects it.
        let key_time_ms = message.get_creation_time_ms().max(get_unix_time_ms());
        match (self.key_ring).encrypt_details(directory, &body, &document, key_time_ms) {
            Ok(remittance) => Ok(Ok(TransferBody { remittance, ..body })),
            Err(error @ DetailsError::TooLarge) => Ok(Err(Reason::for_element(
                ReasonCode::InvalidFormat,
                &transaction.path,
                error,
            ))),
            Err(error) => Err(error),
        }
    }

    fn build_candidate(
        &self,
        directory: &Directory,
        (message, index): (&Message, usize),
        id: [u8; 16],
        action: Result<TransferBody, Reason>,
    ) -> Candidate {
        let transaction = &message.transactions[index];
        let is_return = message.get_kind() == MessageKind::Return;
        let context = ClaimContext {
            clock: ClaimClock {
                now_ms: get_unix_time_ms(),
                window_ms: (directory.configuration.get_parameters()).get_deduplication_window_ms(),
            },
            id,
            is_dated: (transaction.settlement_date).is_some_and(|date| self.uses_dated_ids(date)),
            has_dated_ids: self.config.dated_ids_from.is_some(),
            creditor_member: (is_return.then_some(&transaction.creditor_agent))
                .and_then(|agent| directory.resolve_agent(agent, ReasonCode::Narrative).ok()),
        };
        Candidate::new(message, index, context, action)
    }

    fn build_plan(
        &self,
        directory: &Directory,
        message: &Message,
        operation: Operation,
    ) -> Result<Plan, DetailsError> {
        directory
            .find_entry(self.member)
            .ok_or(DetailsError::UnknownKey(self.member))?;
        let mut plan = Plan::default();
        let instructions = list_instructions(message, |date| self.uses_dated_ids(date));
        plan.first_id = instructions.first().and_then(|instruction| instruction.id);
        let term_certainties = message.list_term_certainties();
        for (index, instruction) in instructions.into_iter().enumerate() {
            let Some(id) = instruction.id else {
                (plan.rejections).push((
                    index,
                    instruction
                        .rejection
                        .expect("a valid transaction has a reference"),
                ));
                continue;
            };
            // Its claims would miss a paid form.
            if let Some(reason) = message
                .rejection
                .as_ref()
                .filter(|_| !term_certainties[index])
                && let identifiers = message.get_identifiers(index)
                && identifiers
                    .return_id
                    .or(identifiers.transaction_id)
                    .is_some()
            {
                let cause = format!(
                    "correct it under the same ids, since it may be a resend of a paid payment: {reason}"
                );
                plan.unclaimed.push((index, cause));
                continue;
            }
            let result = match (operation, instruction.rejection) {
                (Operation::Cancel, _) => {
                    Err(Reason::new(ReasonCode::Cancelled, "it is cancelled"))
                }
                (Operation::Pay, Some(reason)) => Err(reason),
                (Operation::Pay, None) => {
                    let key = self.detached_payments.compute_key(message, index, id);
                    if let Some(payment) = self.detached_payments.find_payment(&key) {
                        plan.resends.push((index, payment));
                        continue;
                    }
                    plan.resend_keys.push((index, key));
                    self.build_body(directory, message, index, id)?
                }
            };
            let candidate = self.build_candidate(directory, (message, index), id, result);
            let window_ms =
                (directory.configuration.get_parameters()).get_deduplication_window_ms();
            // Its id cannot be used or cancelled yet, so a later form would wait in vain for its claims.
            let is_early = (self.build_key(id).get_time_ms())
                .is_some_and(|time_ms| time_ms > get_unix_time_ms() + window_ms / 8);
            match (is_early, candidate.claims.is_empty()) {
                (true, true) => plan.add_action(index, self.build_key(id), candidate.action),
                (true, false) => {
                    let cause = "its dated id is not valid yet: it is more than an eighth of deduplication_window_ms ahead; send it again then";
                    plan.unclaimed.push((index, cause.into()))
                }
                (false, _) => plan.candidates.push(candidate),
            }
        }
        Ok(plan)
    }

    /// Like [`Self::build_plan`]. A directory that lacks an agent or a key may be outdated, so it is refreshed first.
    pub(crate) async fn plan_message(
        &self,
        message: &Message,
        operation: Operation,
        deadline: Instant,
    ) -> Result<Plan, HttpError> {
        check_ids(message, self.config.dated_ids_from).map_err(|reason| {
            HttpError::reject_request(format!(
                "{reason}; the ids are uncertain, so nothing was paid or cancelled"
            ))
        })?;
        let dates = self.list_unagreed_dates(message);
        let deadline = deadline.max(Instant::now() + MIN_AGREEMENT_TIMEOUT);
        if !dates.is_empty() {
            let cause = "no validator proved the kind of ids of the settlement date in time; this request was not processed";
            (timeout_at(deadline, Box::pin(self.agree_on_id_kinds(dates))).await)
                .map_err(|_| HttpError::defer_request(cause))??;
        }
        let cause = "no validator proved in time that the directory is current; this request was not processed";
        let deadline = deadline.max(Instant::now() + MIN_AGREEMENT_TIMEOUT);
        let directory = (timeout_at(deadline, self.get_current_directory()).await)
            .map_err(|_| HttpError::defer_request(cause))??;
        let build_plan = |directory: Arc<Directory>| {
            run_work(message.transactions.len() > MAX_INLINE_ITEM_COUNT, || {
                self.build_plan(&directory, message, operation)
            })
        };
        match build_plan(directory) {
            Ok(plan) if !plan.has_unknown_agent() => Ok(plan),
            _ => build_plan(Box::pin(self.refresh_directory()).await?)
                .map_err(HttpError::defer_request),
        }
    }

    /// Returns the status of each transaction of a pacs.008 or pacs.004 once all are final, or at `deadline`.
    /// The work continues after that, also if the caller is dropped.
    pub(crate) async fn decide_transactions(
        self: Arc<Self>,
        mut plan: Plan,
        source: MessageSource,
        deadline: Instant,
    ) -> Vec<Status> {
        let count = plan.submissions.len()
            + plan.cancellations.len()
            + plan.rejections.len()
            + plan.candidates.len()
            + plan.unclaimed.len()
            + plan.resends.len();
        let open = Arc::new(OpenMessage {
            gateway: self,
            source,
            statuses: Arc::new(Mutex::new(vec![None; count])),
        });
        let mut resends = std::mem::take(&mut plan.resends);
        let mut work = DetachOnDrop {
            future: None,
            message: open.clone(),
            resend_keys: std::mem::take(&mut plan.resend_keys),
        };
        let future = work
            .future
            .insert(Box::pin(open.clone().execute_plan(plan)));
        if timeout_at(deadline, future).await.is_ok() {
            work.future = None;
        }
        for (_, payment) in &mut resends {
            if timeout_at(deadline, payment.wait_for_status())
                .await
                .is_err()
            {
                break;
            }
        }
        for (index, payment) in resends {
            let status = payment.get_status();
            open.statuses.lock()[index] = status;
        }
        let report_open = || report_pending("no outcome is proved yet; send the message again");
        let statuses = open.statuses.lock();
        Vec::from_iter(
            statuses
                .iter()
                .map(|status| status.clone().unwrap_or_else(report_open)),
        )
    }
}
