//! The path of a submission. Most go to the validators and back. The others get a *review*: before they
//! are sent under protocol version 3 or as a signed renewal, after `unmigrated`, or if the debtor's history decides the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::EvidenceVerifier;
use delmora_types::{Configuration, IdKind, Marker, MemberId, Transfer};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{sleep, timeout};

use super::context::Identity;
use super::decision::{MAX_DECISION_COUNT, convert_state, is_dated_attempt};
use crate::configuration::MIN_PROTOCOL_VERSION;
use crate::id_state::IdState;
use crate::payment::Query;
use crate::payments::Walk;
use crate::signing::check_transfer;
use crate::submitter::Attempt;
use crate::{Error, PaymentResult, PaymentStatus};

/// Reviews that arrive within this time share their requests.
const REVIEW_DELAY: Duration = Duration::from_millis(2);
/// The second check covers a switch whose proof the client did not have at the first.
const MAX_MIGRATION_CHECK_COUNT: u8 = 2;

pub(crate) trait Callback: FnOnce(Attempt, PaymentResult) + Send + 'static {}

impl<F: FnOnce(Attempt, PaymentResult) + Send + 'static> Callback for F {}

/// Who waits for an attempt. Only a review boxes the callback by itself.
pub(crate) struct Caller<F = Box<dyn Callback>> {
    /// What the uses of the id are compared with. `None` stands for the attempt's own transfer.
    pub query: Option<Box<Query>>,
    pub callback: F,
    /// The attempt's share of `max_pending_bytes`.
    pub permit: OwnedSemaphorePermit,
}

impl<F: Callback> Caller<F> {
    fn get_query(&self, attempt: &Attempt, identity: &Identity) -> Query {
        (self.query.as_deref().cloned()).unwrap_or_else(|| Query {
            has_unique_id: identity.has_unique_ids,
            ..(&attempt.transfer).into()
        })
    }

    /// Returns whether `attempt` pays under a derived id, and nothing names the payment's first id.
    fn lacks_first_id(&self, attempt: &Attempt) -> bool {
        let transfer = attempt.transfer.as_ref();
        self.query.is_none()
            && transfer.get_key().get_kind() == IdKind::Reserved
            && !transfer.is_marker()
    }

    /// Returns the caller that gets an open result in place of `LimitExceeded`.
    fn distrust_refusal(self) -> Caller {
        let callback = move |attempt, result: PaymentResult| {
            let result = match result.status {
                PaymentStatus::LimitExceeded => PaymentResult {
                    status: PaymentStatus::Indeterminate,
                    reason: "this renewal or retry may have been refused before this call, and a retry may have paid it since; look it up, retry it or cancel it under the payment's first id".into(),
                    ..result
                },
                _ => result,
            };
            (self.callback)(attempt, result)
        };
        Caller {
            query: self.query,
            callback: Box::new(callback),
            permit: self.permit,
        }
    }

    fn into_boxed(self) -> Caller {
        Caller {
            query: self.query,
            callback: Box::new(self.callback),
            permit: self.permit,
        }
    }

    fn report_result(self, attempt: Attempt, mut result: PaymentResult) {
        drop(self.permit);
        result.was_submitted = attempt.is_sent;
        (self.callback)(attempt, result);
    }
}

type Submission = (Attempt, Caller);

/// `None` is the state of a submission that has not been sent.
type Review = (Arc<Submissions>, Submission, Option<IdState>);

/// Its task ends when it is dropped, which every open submission prevents.
pub(crate) struct Submissions {
    pub identity: Arc<Identity>,
    /// Bounded in bytes by the callers' permits.
    reviews: mpsc::UnboundedSender<Review>,
    submit_timeout: Duration,
}

fn fail_all(submissions: Vec<Submission>, error: &Error) {
    for (attempt, caller) in submissions {
        caller.report_result(attempt, error.clone().into());
    }
}

async fn run_reviews(mut receiver: mpsc::UnboundedReceiver<Review>) {
    while let Some(first) = receiver.recv().await {
        sleep(REVIEW_DELAY).await;
        let submissions = first.0.clone();
        let others = std::iter::from_fn(|| receiver.try_recv().ok()).take(MAX_DECISION_COUNT - 1);
        let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>, Vec<_>)>::new();
        for (_, submission, state) in [first].into_iter().chain(others) {
            let member = submission.0.transfer.as_ref().get_debtor_member();
            let (unsent, unmigrated, answered) = groups.entry(member).or_default();
            match state {
                None => unsent.push(submission),
                Some(IdState::Unmigrated) => unmigrated.push(submission),
                Some(state) => answered.push((submission, state)),
            }
        }
        for (member, (unsent, unmigrated, answered)) in groups {
            let submissions = submissions.clone();
            tokio::spawn(async move {
                tokio::join!(
                    submissions.review_unsent(member, unsent),
                    submissions.review_unmigrated(member, unmigrated),
                    submissions.review_answered(answered),
                );
            });
        }
    }
}

impl Submissions {
    pub fn start_task(identity: Arc<Identity>, submit_timeout: Duration) -> Arc<Self> {
        let (reviews, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_reviews(receiver));
        Arc::new(Self {
            identity,
            reviews,
            submit_timeout,
        })
    }

    /// Sends `attempt` once that cannot pay its id twice.
    pub fn submit_attempt(self: &Arc<Self>, attempt: Attempt, caller: Caller<impl Callback>) {
        let is_safe = |configuration: &_| self.is_safe_to_send(&attempt.transfer, configuration);
        if self.identity.pool.verifier.with_configuration(is_safe)
            && !caller.lacks_first_id(&attempt)
        {
            self.send_attempt((attempt, caller));
        } else {
            self.queue_review((attempt, caller.into_boxed()), None);
        }
    }

    /// Returns whether the ledger alone keeps `transfer` from paying its id twice.
    fn is_safe_to_send(&self, transfer: &Transfer, configuration: &Configuration) -> bool {
        let key = transfer.as_ref().get_key();
        let identity = &self.identity;
        let is_remembered =
            || identity.has_post_dated_time(key.debtor_member) && !identity.may_be_post_dated(key);
        if identity.has_switched() {
            return !identity.may_precede_agreement(key) || is_remembered();
        }
        configuration.get_protocol_version() >= MIN_PROTOCOL_VERSION
            && is_dated_attempt(transfer.into(), configuration.get_parameters())
            && is_remembered()
    }

    fn queue_review(self: &Arc<Self>, submission: Submission, state: Option<IdState>) {
        if let Err(mpsc::error::SendError((_, submission, _))) =
            self.reviews.send((self.clone(), submission, state))
        {
            fail_all(vec![submission], &Error::Closed);
        }
    }

    fn send_attempt(self: &Arc<Self>, (attempt, caller): (Attempt, Caller<impl Callback>)) {
        let submissions = self.clone();
        let callback = move |attempt, result| match result {
            Ok(state) => submissions.handle_state((attempt, caller), state),
            Err(error) => caller.report_result(attempt, PaymentResult::from(error)),
        };
        self.identity
            .attempts
            .submit_attempt(attempt, Box::new(callback));
    }

    fn handle_state(
        self: &Arc<Self>,
        (attempt, caller): (Attempt, Caller<impl Callback>),
        state: IdState,
    ) {
        let (query, parameters) = (
            caller.get_query(&attempt, &self.identity),
            &self.identity.pool.verifier.get_parameters(),
        );
        let needs_review = match &state {
            IdState::Unmigrated => attempt.migration_check_count < MAX_MIGRATION_CHECK_COUNT,
            IdState::Expired { .. }
                if caller.query.is_none() && query.key.key.get_kind() == IdKind::Dated =>
            {
                true
            }
            IdState::Used(id_use) if caller.query.is_none() && id_use.is_refused => true,
            _ => self.identity.needs_history(&query, &state, parameters),
        };
        match needs_review {
            true => self.queue_review((attempt, caller.into_boxed()), Some(state)),
            false => caller.report_result(attempt, convert_state(&query, state, parameters)),
        }
    }

    async fn review_answered(self: &Arc<Self>, items: Vec<(Submission, IdState)>) {
        let split_item = |((attempt, caller), state): (Submission, IdState)| {
            let query = caller.get_query(&attempt, &self.identity);
            ((attempt, caller), (query, state))
        };
        let (mut submissions, items): (Vec<_>, Vec<_>) = items.into_iter().map(split_item).unzip();
        let mut results = self.identity.decide_from_history(items).await;
        self.look_up_derived_ids(&mut submissions, &mut results)
            .await;
        for ((attempt, caller), result) in submissions.into_iter().zip(results) {
            match result.status {
                // The member has migrated meanwhile, so the ledger has the answer.
                PaymentStatus::Unknown if self.identity.has_switched() => {
                    self.send_attempt((attempt, caller))
                }
                _ => caller.report_result(attempt, result),
            }
        }
    }

    /// A renewal or a retry has another id, so an expiry or a refusal is final only if none is known. A
    /// caller with a query looks for them by itself.
    async fn look_up_derived_ids(
        &self,
        submissions: &mut [Submission],
        results: &mut [PaymentResult],
    ) {
        let mut items = Vec::new();
        for (index, (attempt, caller)) in submissions.iter().enumerate() {
            // Only a payment and its cancellation are valid under derived ids.
            if caller.query.is_none()
                && matches!(
                    attempt.transfer.as_ref().get_marker(),
                    None | Some(Marker::Cancel)
                )
                && matches!(
                    results[index].status,
                    PaymentStatus::Expired { .. } | PaymentStatus::LimitExceeded
                )
            {
                let open_result = Error::Indeterminate {
                    reason: "it expired or was refused, and the lookup of its renewal and retries failed".into(),
                };
                let result = std::mem::replace(&mut results[index], open_result.into());
                items.push((index, attempt.transfer.as_ref().to_body().into(), result));
            }
        }
        let store_result = |index: usize, result| {
            results[index] = result;
            Ok::<_, Error>(())
        };
        // The results of a failed lookup stay open.
        _ = Walk::new(&self.identity, store_result)
            .resolve_payments(items)
            .await;
    }

    /// Migrates `member` if one of `submissions` has its key, and sends them again.
    async fn review_unmigrated(self: &Arc<Self>, member: MemberId, submissions: Vec<Submission>) {
        if submissions.is_empty() {
            return;
        }
        let secret_key = (submissions.iter()).find_map(|(attempt, _)| attempt.secret_key.clone());
        match self
            .identity
            .complete_migration(member, secret_key.as_ref())
            .await
        {
            // Nothing proves the switch, so the answer may be false.
            Ok(()) | Err(Error::Unsupported(_)) => {}
            Err(error) => return fail_all(submissions, &error),
        }
        for (mut attempt, caller) in submissions {
            attempt.migration_check_count += 1;
            attempt.submitted_at = tokio::time::Instant::now();
            self.send_attempt((attempt, caller));
        }
    }

    /// Release 0.5.0 retried a refused renewal under the first id, which a derived id does not reveal. So the
    /// refusal of a derived id is final only if it follows the call.
    async fn check_earlier_refusals(&self, submissions: Vec<Submission>) -> Vec<Submission> {
        let (derived, mut others): (Vec<_>, Vec<_>) =
            (submissions.into_iter()).partition(|(attempt, caller)| caller.lacks_first_id(attempt));
        if derived.is_empty() {
            return others;
        }
        let keys = Vec::from_iter(
            (derived.iter()).map(|(attempt, _)| attempt.transfer.as_ref().get_key()),
        );
        let uses = timeout(
            self.submit_timeout / 2,
            self.identity.look_up_markers(&keys),
        )
        .await;
        for (index, (attempt, caller)) in derived.into_iter().enumerate() {
            others.push(match &uses {
                Ok(Ok(uses)) if uses[index].is_none() => (attempt, caller),
                _ => (attempt, caller.distrust_refusal()),
            });
        }
        others
    }

    /// Sends each of `submissions` whose id is unused, and decides the others.
    async fn review_unsent(self: &Arc<Self>, member: MemberId, submissions: Vec<Submission>) {
        let mut submissions = self.check_earlier_refusals(submissions).await;
        let Some(submitted_at) = submissions
            .iter()
            .map(|(attempt, _)| attempt.submitted_at)
            .min()
        else {
            return;
        };
        let (pool, mut used) = (&self.identity.pool, Vec::new());
        let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
        let send_all = async {
            loop {
                match self.send_unused(member, &mut submissions, &mut used).await {
                    Ok(()) if submissions.is_empty() => return Ok(()),
                    Ok(()) | Err(Error::Unavailable { .. }) => sleep(slot_interval).await,
                    Err(error) => return Err(error),
                }
            }
        };
        let remaining_time = self.submit_timeout.saturating_sub(submitted_at.elapsed());
        let result = timeout(remaining_time, send_all).await.unwrap_or_else(|_| {
            Err(Error::Timeout {
                timeout: self.submit_timeout,
                last_failure: format!(
                    "not sent, because protocol version 3 needs the current statement of member {member} for this id; {}",
                    pool.describe_last_failure(submitted_at)
                ),
            })
        });
        if let Err(error) = result {
            fail_all(submissions, &error);
        }
        self.review_answered(used).await;
    }

    /// Sends the `submissions` that cannot pay twice, moves those whose id has a debit to `used`, and leaves
    /// those for which the statement is not recent enough. It is cancel safe.
    async fn send_unused(
        self: &Arc<Self>,
        member: MemberId,
        submissions: &mut Vec<Submission>,
        used: &mut Vec<(Submission, IdState)>,
    ) -> Result<(), Error> {
        let (identity, verifier) = (&self.identity, &self.identity.pool.verifier);
        identity.pool.fetch_supported_configuration().await?;
        let has_switched = identity.find_last_legacy_slot().await?.is_some();
        let configuration = verifier.get_configuration();
        let needs_time = |(attempt, _): &Submission| match has_switched {
            true => identity.may_precede_agreement(attempt.transfer.as_ref().get_key()),
            false => is_dated_attempt((&attempt.transfer).into(), configuration.get_parameters()),
        };
        if submissions.iter().any(needs_time) && !identity.has_post_dated_time(member) {
            identity.fetch_post_dated_time(member).await?;
        }
        for (attempt, caller) in std::mem::take(submissions) {
            // The first check may have had the window of an earlier protocol version.
            if let Err(error) = check_transfer(&attempt.transfer, &configuration) {
                caller.report_result(attempt, error.into());
            } else if self.is_safe_to_send(&attempt.transfer, &configuration) {
                self.send_attempt((attempt, caller));
            } else if attempt.transfer.as_ref().get_key().get_kind() == IdKind::Reserved {
                let error = Error::Unsupported("a reserved id needs protocol version 4".into());
                caller.report_result(attempt, error.into());
            } else {
                submissions.push((attempt, caller));
            }
        }
        if submissions.is_empty() {
            return Ok(());
        }

        let window_ms = configuration.get_parameters().get_deduplication_window_ms();
        let get_deadline_ms = |attempt: &Attempt| {
            attempt
                .transfer
                .as_ref()
                .get_deadline_ms(window_ms)
                .unwrap_or(0)
        };
        let member_state = identity.get_member(member);
        let mut history = member_state.history.lock().await;
        if has_switched {
            // One validator's unproved time has led here, so a failure prevents no submission.
            if identity.find_migration_marker(member).await != Ok(true) {
                _ = identity.update_history(member, &mut history).await;
            }
        } else if !(submissions.iter())
            .all(|(attempt, _)| history.covers_deadline(get_deadline_ms(attempt), window_ms))
        {
            let update = identity.update_history(member, &mut history).await;
            // The known configuration can be a minute old, and after the switch no statement is needed.
            // Nor does one validator's time count once the statement is known to be too long.
            let is_safe =
                |(attempt, _): &Submission| self.is_safe_to_send(&attempt.transfer, &configuration);
            if matches!(update, Err(Error::Unsupported(_)))
                && (submissions.iter().any(is_safe) || identity.require_switch("it").await.is_ok())
            {
                return Ok(());
            }
            update?;
        }
        for (attempt, caller) in std::mem::take(submissions) {
            if history
                .iter_debits(attempt.transfer.as_ref().get_id())
                .next()
                .is_some()
            {
                used.push(((attempt, caller), IdState::Unknown));
            } else if has_switched || history.covers_deadline(get_deadline_ms(&attempt), window_ms)
            {
                self.send_attempt((attempt, caller));
            } else if let Some(reason) = verifier.find_rejection_reason(&attempt.transfer, false) {
                caller.report_result(attempt, Error::Rejected { reason }.into());
            } else {
                submissions.push((attempt, caller));
            }
        }
        Ok(())
    }
}
