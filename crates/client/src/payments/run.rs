//! One call of `submit_payments`, `cancel_payments` or `look_up_payments`. It performs the actions of
//! each payment's [`Chain`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use delmora_types::{Configuration, MemberId, SigningKey, Transfer};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::chain::{Action, Chain, Operation};
use super::walk::{Item, Method, Walk};
use crate::identity::{Caller, Selection, encode_marker};
use crate::payment::Query;
use crate::signing::{check_date, check_transfer, require_deadline};
use crate::submitter::Attempt;
use crate::{Client, Error, Payment, PaymentResult};

/// The payments that are looked up together, in the order of their slots.
const CHUNK_PAYMENT_COUNT: usize = 100_000;
/// The payments that wait for a result at once. `submit_timeout` counts from when a payment joins them.
const MAX_OPEN_COUNT: usize = 60_000;

type ItemResult = (Item, PaymentResult);

pub(super) struct Run<'a, K, V> {
    client: &'a Client,
    operation: Operation,
    get_secret_key: K,
    walk: Walk<'a, V>,
    /// Whether the caller has just looked up the payments.
    pub skips_lookup: bool,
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
            walk: Walk::new(client.get_identity(), visit),
            skips_lookup: false,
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
                let has_unique_id = self.client.get_identity().has_unique_ids;
                let chain = Chain::new(payment, self.operation, has_unique_id);
                items.push(Item { index, chain });
                index += 1;
            }
            let is_last = items.len() < CHUNK_PAYMENT_COUNT;
            if !items.is_empty() {
                // A genesis of protocol version 1 lacks the window that gives the deadlines.
                if self.walk.get_parameters().deduplication_window_ms.is_none() {
                    self.client.fetch_configuration().await?;
                }
                self.process_items(items).await?;
            }
            while !self.walk.next_items.is_empty() || is_last && self.open_count > 0 {
                while is_last && self.open_count > 0 {
                    self.receive_result().await?;
                }
                let items = take(&mut self.walk.next_items);
                self.process_items(items).await?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    async fn process_items(&mut self, items: Vec<Item>) -> Result<(), E> {
        let (migrated, mut sent): (Vec<_>, Vec<_>) = (self.walk.look_up_items(items).await?)
            .into_iter()
            .partition(|item| item.chain.get_action() == Action::Migrate);
        let migrations = self.migrate_debtors(&migrated).await;
        for item in migrated {
            let result = migrations[&item.get_debtor()].clone();
            self.walk.handle_migration(item, result)?;
        }
        // Until the migration, the ledger would cancel a dated id that version 3 paid before its range.
        let migrations = match self.operation {
            Operation::Cancel => self.migrate_debtors(&sent).await,
            _ => BTreeMap::new(),
        };
        if !self.skips_lookup {
            // A repeated file is mostly paid, and a lookup is far cheaper than a signed submission.
            let select_used = |_, result: PaymentResult| result.applied.is_some().then_some(result);
            let method = Method::LookUp(Selection::Used);
            sent = self.walk.select_items(sent, method, select_used).await?;
        }
        if sent.is_empty() {
            return Ok(());
        }
        let readiness = match self.operation {
            Operation::Cancel => self.prepare_cancellation().await,
            _ => self.client.fetch_supported_configuration().await.map(drop),
        };
        let configuration = self.client.get_configuration();
        let (mut refused, mut errors) = (Vec::new(), Vec::new());
        for item in sent {
            let migration = migrations.get(&item.get_debtor()).cloned();
            let readiness = readiness.clone().and(migration.unwrap_or(Ok(())));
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
        let method = Method::LookUp(Selection::All);
        (self.walk.select_items(refused, method, select_result).await).map(drop)
    }

    async fn prepare_cancellation(&self) -> Result<(), Error> {
        (self.client.get_identity().require_switch("a cancellation")).await?;
        // The known configuration may precede the debtor's directory entry.
        if !self.client.has_ledger_ids {
            self.client.fetch_configuration().await?;
        }
        Ok(())
    }

    /// Returns the result of the migration of each debtor of `items`.
    async fn migrate_debtors(&self, items: &[Item]) -> BTreeMap<MemberId, Result<(), Error>> {
        let mut results = BTreeMap::new();
        for member in BTreeSet::from_iter(items.iter().map(Item::get_debtor)) {
            let secret_key = (self.get_secret_key)(member);
            let migration =
                (self.client.get_identity()).complete_migration(member, secret_key.as_ref());
            results.insert(member, migration.await);
        }
        results
    }

    /// Returns the unsigned body that this operation sends for `item`, and what its result is about.
    fn build_transfer(
        &self,
        item: &Item,
        configuration: &Configuration,
    ) -> Result<(Transfer, Query), Error> {
        let query = item.chain.build_query(configuration.get_parameters())?;
        let transfer = if let Action::Mark(marker) = item.chain.get_action() {
            let member = query.key.key.debtor_member;
            if self.operation == Operation::Cancel
                && configuration.has_gateway(member)
                && !self.client.has_ledger_ids
            {
                let reason = format!(
                    "nothing was cancelled: member {member} has a gateway, which pays a return or a dated payment under another id than its UETR. Send the payment's message to the gateway's /cancellations. If this id is the one that was signed, pass --ledger-ids (in a client, has_ledger_ids)"
                );
                return Err(Error::Rejected { reason });
            }
            encode_marker(
                &marker.to_body(query.key.key, 0),
                configuration.get_parameters(),
            )?
        } else {
            item.chain
                .payment
                .date_ms
                .into_iter()
                .try_for_each(check_date)?;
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
        self.walk.handle_result(item, result)
    }
}
