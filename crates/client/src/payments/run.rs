//! One call of `submit_payments`, `cancel_payments` or `look_up_payments`.
//!
//! A payment first gets a result for its own id. If that id is dated and its range has ended, the
//! result of its renewal follows. After a refusal, the results of its retries follow.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, MemberId, Parameters, SigningKey, Transfer, derive_renewal_id};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::identity::{Caller, Selection, build_cancel_marker};
use crate::payment::Query;
use crate::signing::{check_date, check_transfer, require_deadline};
use crate::submitter::Attempt;
use crate::{Client, Error, Payment, PaymentResult, PaymentStatus};

/// The payments that are looked up together, in the order of their slots.
const CHUNK_PAYMENT_COUNT: usize = 100_000;
/// The payments that wait for a result at once. `submit_timeout` counts from when a payment joins them.
const MAX_OPEN_COUNT: usize = 60_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Operation {
    Submit,
    /// Like `Submit`, with one retry of each refused payment.
    Retry,
    Cancel,
    LookUp,
}

/// Which id and deadline of a payment an [`Item`] is about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OwnId,
    /// The own id again, after the migration that lets the validators attest its absence.
    MigratedId,
    /// The derived id, after a final `expired`.
    RenewalId,
    /// Protocol version 3 renews a dated id under the same id, with a deadline after its range.
    LegacyRenewal,
    /// The lookup of the id of the retry with this number, after the refusal of the id before it.
    RetryLookup(u8),
    /// The submission or cancellation of that id, which the lookup found unused.
    RetryId(u8),
}

struct Item {
    index: usize,
    payment: Payment,
    stage: Stage,
    was_submitted: bool,
    /// The result of the last refused id.
    refusal: Option<Box<PaymentResult>>,
    has_retried: bool,
}

type ItemResult = (Item, PaymentResult);

impl Item {
    /// Returns the item after `result`, which is a refusal, or the lookup of an unused retry's id.
    fn advance_retry(mut self, result: PaymentResult) -> Self {
        let number = match self.stage {
            Stage::RetryLookup(number) | Stage::RetryId(number) => number,
            _ => 0,
        };
        if result.status == PaymentStatus::LimitExceeded {
            (self.stage, self.refusal) = (Stage::RetryLookup(number + 1), Some(Box::new(result)));
        } else {
            (self.stage, self.has_retried) = (Stage::RetryId(number), true);
        }
        self
    }

    fn build_query(&self, parameters: &Parameters) -> Result<Query, Error> {
        let (payment, id) = (&self.payment, self.payment.get_key().id);
        match self.stage {
            Stage::OwnId | Stage::MigratedId => {
                payment.build_query(id, payment.compute_expiry_ms(parameters))
            }
            Stage::LegacyRenewal => {
                payment.build_query(id, payment.compute_deadline_ms(parameters))
            }
            Stage::RenewalId => {
                let deadline_ms = payment
                    .previous_date_ms
                    .and(payment.compute_deadline_ms(parameters));
                payment.build_query(derive_renewal_id(&id), deadline_ms)
            }
            Stage::RetryLookup(number) => payment.build_retry_query(number, None, parameters),
            Stage::RetryId(number) => {
                let window_ms = parameters.get_deduplication_window_ms();
                let deadline_ms = (payment.compute_deadline_ms(parameters))
                    .or(payment.get_key().get_deadline_ms(0, window_ms));
                payment.build_retry_query(number, deadline_ms, parameters)
            }
        }
        .map_err(|error| Error::InvalidTransfer(error.to_string()))
    }
}

pub(super) struct Run<'a, K, V> {
    client: &'a Client,
    operation: Operation,
    get_secret_key: K,
    visit: V,
    /// The items that have a next stage, with the result of this one.
    ended: Vec<ItemResult>,
    open_count: usize,
    /// Bounded by `MAX_OPEN_COUNT`.
    results: (UnboundedSender<ItemResult>, UnboundedReceiver<ItemResult>),
}

impl<'a, K, V, E> Run<'a, K, V>
where
    K: Fn(MemberId) -> Option<SigningKey>,
    V: FnMut(usize, PaymentResult) -> Result<(), E>,
    E: From<Error>,
{
    pub fn new(client: &'a Client, operation: Operation, get_secret_key: K, visit: V) -> Self {
        Self {
            client,
            operation,
            get_secret_key,
            visit,
            ended: Vec::new(),
            open_count: 0,
            results: unbounded_channel(),
        }
    }

    pub async fn process_payments(
        mut self,
        mut payments: impl Iterator<Item = Payment>,
    ) -> Result<(), E> {
        let mut index = 0;
        loop {
            let mut items = Vec::new();
            for payment in payments.by_ref().take(CHUNK_PAYMENT_COUNT) {
                items.push(Item {
                    index,
                    payment,
                    stage: Stage::OwnId,
                    was_submitted: false,
                    refusal: None,
                    has_retried: false,
                });
                index += 1;
            }
            let is_last = items.len() < CHUNK_PAYMENT_COUNT;
            if !items.is_empty() {
                // A genesis of protocol version 1 lacks the window that gives the deadlines.
                if self.get_parameters().deduplication_window_ms.is_none() {
                    self.client.fetch_configuration().await?;
                }
                self.process_items(items).await?;
            }
            while !self.ended.is_empty() || is_last && self.open_count > 0 {
                while is_last && self.open_count > 0 {
                    self.receive_result().await?;
                }
                self.process_ended().await?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    fn get_parameters(&self) -> Parameters {
        self.client.pool.verifier.get_parameters()
    }

    async fn process_items(&mut self, items: Vec<Item>) -> Result<(), E> {
        let is_only_looked_up = |item: &Item| match self.operation {
            _ if matches!(item.stage, Stage::RetryLookup(_)) => true,
            Operation::LookUp => true,
            Operation::Cancel => false,
            Operation::Submit | Operation::Retry => {
                item.stage == Stage::RenewalId && item.payment.previous_date_ms.is_none()
            }
        };
        let (looked_up, sent): (Vec<_>, Vec<_>) = items.into_iter().partition(is_only_looked_up);
        let migration_errors = self.migrate_before_cancelling(&sent).await;
        self.look_up_items(looked_up, Selection::All, |_, result| Some(result))
            .await?;
        if sent.is_empty() {
            return Ok(());
        }
        // A repeated file is mostly paid, and a lookup is far cheaper than a signed submission.
        let select_used = |_, result: PaymentResult| result.applied.is_some().then_some(result);
        let unused = self
            .look_up_items(sent, Selection::Used, select_used)
            .await?;
        if unused.is_empty() {
            return Ok(());
        }
        let readiness = match self.operation {
            Operation::Cancel => self.prepare_cancellation().await,
            _ => self.client.fetch_supported_configuration().await.map(drop),
        };
        let configuration = self.client.get_configuration();
        let (mut refused, mut errors) = (Vec::new(), Vec::new());
        for item in unused {
            let migration = migration_errors
                .get(&item.payment.get_key().debtor_member)
                .cloned();
            let readiness = readiness.clone().and(migration.map_or(Ok(()), Err));
            match readiness.and_then(|()| self.build_transfer(&item, &configuration)) {
                Ok((transfer, query)) => self.send_item(item, transfer, query).await?,
                Err(error) => {
                    refused.push(item);
                    errors.push(error);
                }
            }
        }
        // An earlier attempt may have been valid, so only its receipt outranks the refusal (T2).
        let select_result = |position: usize, result: PaymentResult| {
            Some(match result.applied {
                Some(_) => result,
                None => errors[position].clone().into(),
            })
        };
        self.look_up_items(refused, Selection::All, select_result)
            .await
            .map(drop)
    }

    async fn prepare_cancellation(&self) -> Result<(), Error> {
        (self.client.get_identity().require_switch("a cancellation")).await?;
        // The known configuration may precede the debtor's directory entry.
        if !self.client.has_ledger_ids {
            self.client.fetch_configuration().await?;
        }
        Ok(())
    }

    /// Until the migration, the ledger would cancel a dated id that version 3 paid before its range.
    /// Returns the debtors whose migration has failed.
    async fn migrate_before_cancelling(&self, items: &[Item]) -> BTreeMap<MemberId, Error> {
        let cancelled = items.iter().filter(|_| self.operation == Operation::Cancel);
        let members =
            BTreeSet::from_iter(cancelled.map(|item| item.payment.get_key().debtor_member));
        let mut errors = BTreeMap::new();
        for member in members {
            let secret_key = (self.get_secret_key)(member);
            let migration =
                (self.client.get_identity()).complete_migration(member, secret_key.as_ref());
            errors.extend(migration.await.err().map(|error| (member, error)));
        }
        errors
    }

    /// Handles the results that `select_result` returns for the positions of `items`, and returns the other items.
    async fn look_up_items(
        &mut self,
        items: Vec<Item>,
        selection: Selection,
        select_result: impl Fn(usize, PaymentResult) -> Option<PaymentResult>,
    ) -> Result<Vec<Item>, E> {
        let (client, parameters) = (self.client, self.get_parameters());
        let (mut queries, mut open_items) = (Vec::new(), Vec::new());
        for (position, item) in items.into_iter().enumerate() {
            match item.build_query(&parameters) {
                Ok(query) => {
                    queries.push(query);
                    open_items.push(Some((position, item)));
                }
                Err(error) => self.handle_result(item, error.into())?,
            }
        }
        let visit_result = |query_index: usize, result| {
            let entry = &mut open_items[query_index];
            let result = entry
                .as_ref()
                .and_then(|(position, _)| select_result(*position, result));
            match result.and_then(|result| Some((entry.take()?.1, result))) {
                Some((item, result)) => self.handle_result(item, result),
                None => Ok(()),
            }
        };
        if !queries.is_empty() {
            client
                .get_identity()
                .look_up_queries(&queries, selection, visit_result)
                .await?;
        }
        Ok(open_items
            .into_iter()
            .flatten()
            .map(|(_, item)| item)
            .collect())
    }

    /// Returns the unsigned body that this operation sends for `item`, and what its result is about.
    fn build_transfer(
        &self,
        item: &Item,
        configuration: &Configuration,
    ) -> Result<(Transfer, Query), Error> {
        let query = item.build_query(configuration.get_parameters())?;
        let transfer = if self.operation == Operation::Cancel {
            let member = query.key.key.debtor_member;
            if configuration.has_gateway(member) && !self.client.has_ledger_ids {
                let reason = format!(
                    "nothing was cancelled: member {member} has a gateway, which pays a return or a dated payment under another id than its UETR. Send the payment's message to the gateway's /cancellations. If this id is the one that was signed, pass --ledger-ids (in a client, has_ledger_ids)"
                );
                return Err(Error::Rejected { reason });
            }
            build_cancel_marker(query.key.key, configuration.get_parameters())?
        } else {
            item.payment.date_ms.into_iter().try_for_each(check_date)?;
            let transfer = (query.content.clone()).ok_or_else(|| {
                Error::InvalidTransfer("the payment has a key but no body".into())
            })?;
            require_deadline(&transfer)?;
            transfer
        };
        check_transfer(&transfer, configuration)?;
        Ok((transfer, query))
    }

    async fn send_item(&mut self, item: Item, transfer: Transfer, query: Query) -> Result<(), E> {
        while self.open_count >= MAX_OPEN_COUNT || !self.results.1.is_empty() {
            self.receive_result().await?;
        }
        let permit = match self.client.try_acquire_bytes(&transfer) {
            Ok(permit) => permit,
            Err(_) => self.client.acquire_bytes(&transfer).await?,
        };
        let (sender, secret_key) = (
            self.results.0.clone(),
            (self.get_secret_key)(query.key.key.debtor_member),
        );
        let caller = Caller {
            query: Some(Box::new(query)),
            callback: move |_, result| drop(sender.send((item, result))),
            permit,
        };
        self.open_count += 1;
        (self.client.submissions).submit_attempt(Attempt::new(transfer, secret_key), caller);
        Ok(())
    }

    async fn receive_result(&mut self) -> Result<(), E> {
        let (item, result) = self.results.1.recv().await.ok_or(Error::Closed)?;
        self.open_count -= 1;
        self.handle_result(item, result)
    }

    fn handle_result(&mut self, mut item: Item, mut result: PaymentResult) -> Result<(), E> {
        item.was_submitted |= result.was_submitted;
        result.was_submitted = item.was_submitted;
        let has_next_stage = match (item.stage, result.status) {
            (
                Stage::RetryLookup(u8::MAX) | Stage::RetryId(u8::MAX),
                PaymentStatus::LimitExceeded,
            ) => {
                result.reason =
                    format!("all {} retries were refused; pay under another id", u8::MAX);
                false
            }
            (_, PaymentStatus::LimitExceeded) => true,
            (Stage::RetryLookup(_), PaymentStatus::Unknown | PaymentStatus::Pending)
                if result.error.is_none() =>
            {
                let is_sent = self.operation == Operation::Cancel
                    || self.operation == Operation::Retry && !item.has_retried;
                // No retry is known, so the last refusal is the payment's result.
                if let Some(refusal) = item.refusal.take()
                    && !is_sent
                    && result.status == PaymentStatus::Unknown
                {
                    result = PaymentResult {
                        was_submitted: item.was_submitted,
                        ..*refusal
                    };
                }
                is_sent
            }
            (stage, PaymentStatus::Expired { is_final: true }) => stage != Stage::RenewalId,
            (Stage::OwnId, PaymentStatus::Expired { is_final: false }) => {
                let window_ms = self.get_parameters().get_deduplication_window_ms();
                let range_end_ms = item.payment.get_key().get_deadline_ms(0, window_ms);
                let needs_final_answer = self.operation == Operation::Cancel
                    || matches!(self.operation, Operation::Submit | Operation::Retry)
                        && item.payment.previous_date_ms.is_some();
                needs_final_answer && range_end_ms.is_some_and(|end_ms| end_ms < get_unix_time_ms())
            }
            // No renewal was asked for, and none is known.
            (Stage::RenewalId, PaymentStatus::Unknown)
                if item.payment.previous_date_ms.is_none() && result.error.is_none() =>
            {
                result.status = PaymentStatus::Expired { is_final: true };
                result.reason =
                    "the range of its dated id has ended; only a renewal can pay it".into();
                false
            }
            _ => false,
        };
        if !has_next_stage {
            return (self.visit)(item.index, result);
        }
        self.ended.push((item, result));
        Ok(())
    }

    /// Moves each ended item to its next stage.
    async fn process_ended(&mut self) -> Result<(), E> {
        let (client, mut items, mut migrations) = (self.client, Vec::new(), BTreeMap::new());
        for (item, result) in take(&mut self.ended) {
            if result.status == PaymentStatus::LimitExceeded
                || matches!(item.stage, Stage::RetryLookup(_))
            {
                items.push(item.advance_retry(result));
                continue;
            }
            let member = item.payment.get_key().debtor_member;
            if !result.status.is_final() && !migrations.contains_key(&member) {
                let secret_key = (self.get_secret_key)(member);
                let migration = client
                    .get_identity()
                    .complete_migration(member, secret_key.as_ref());
                migrations.insert(member, migration.await);
            }
            let stage = match migrations
                .get(&member)
                .filter(|_| !result.status.is_final())
            {
                None => Stage::RenewalId,
                Some(Ok(())) => Stage::MigratedId,
                Some(Err(Error::Unsupported(_))) => Stage::LegacyRenewal,
                Some(Err(error)) => {
                    self.handle_result(item, error.clone().into())?;
                    continue;
                }
            };
            items.push(Item { stage, ..item });
        }
        self.process_items(items).await
    }
}
