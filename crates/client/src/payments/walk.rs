//! Performs the lookups of many [`Chain`]s together, and reports each payment's result.

use std::mem::take;

use delmora_types::api::EvidenceVerifier;
use delmora_types::{MemberId, Parameters};

use super::chain::{Action, Chain, Operation};
use crate::identity::{Identity, Selection};
use crate::lookup::confirmation::Confirmer;
use crate::{Error, Payment, PaymentResult};

pub(super) struct Item {
    pub index: usize,
    pub chain: Chain,
}

impl Item {
    pub fn get_debtor(&self) -> MemberId {
        self.chain.payment.get_key().debtor_member
    }
}

#[derive(Clone, Copy)]
pub(super) enum Method {
    LookUp(Selection),
    /// See [`Action::Confirm`].
    Confirm,
}

pub(crate) struct Walk<'a, V> {
    identity: &'a Identity,
    visit: V,
    confirmer: Confirmer,
    /// The items that have a further action.
    pub(super) next_items: Vec<Item>,
}

impl<'a, V, E> Walk<'a, V>
where
    V: FnMut(usize, PaymentResult) -> Result<(), E>,
    E: From<Error>,
{
    pub fn new(identity: &'a Identity, visit: V) -> Self {
        Self {
            identity,
            visit,
            confirmer: Confirmer::default(),
            next_items: Vec::new(),
        }
    }

    /// Reports the result of each payment, given its index and the result of its own id.
    pub async fn resolve_payments(
        mut self,
        payments: Vec<(usize, Payment, PaymentResult)>,
    ) -> Result<(), E> {
        for (index, payment, result) in payments {
            let chain = Chain::new(payment, Operation::Resolve, self.identity.has_unique_ids);
            self.handle_result(Item { index, chain }, result)?;
        }
        while !self.next_items.is_empty() {
            let items = take(&mut self.next_items);
            let sent = self.look_up_items(items).await?;
            assert!(sent.is_empty(), "Operation::Resolve only looks up");
        }
        Ok(())
    }

    pub(super) fn get_parameters(&self) -> Parameters {
        self.identity.pool.verifier.get_parameters()
    }

    pub(super) fn handle_result(&mut self, mut item: Item, result: PaymentResult) -> Result<(), E> {
        let result = item.chain.handle_result(result, &self.get_parameters());
        self.report_result(item, result)
    }

    pub(super) fn handle_migration(
        &mut self,
        mut item: Item,
        result: Result<(), Error>,
    ) -> Result<(), E> {
        let result = item.chain.handle_migration(result);
        self.report_result(item, result)
    }

    fn report_result(&mut self, item: Item, result: Option<PaymentResult>) -> Result<(), E> {
        let Some(result) = result else {
            self.next_items.push(item);
            return Ok(());
        };
        (self.visit)(item.index, result)
    }

    /// Performs the action of each item for which that is a lookup, and returns the other items.
    pub(super) async fn look_up_items(&mut self, mut items: Vec<Item>) -> Result<Vec<Item>, E> {
        for (action, method) in [
            (Action::LookUp, Method::LookUp(Selection::All)),
            (Action::Confirm, Method::Confirm),
        ] {
            let selected = items.extract_if(.., |item| item.chain.get_action() == action);
            let selected = Vec::from_iter(selected);
            (self.select_items(selected, method, |_, result| Some(result))).await?;
        }
        Ok(items)
    }

    /// Looks up `items`, handles the results that `select_result` returns for their positions, and returns the other items.
    pub(super) async fn select_items(
        &mut self,
        items: Vec<Item>,
        method: Method,
        select_result: impl Fn(usize, PaymentResult) -> Option<PaymentResult>,
    ) -> Result<Vec<Item>, E> {
        let (identity, parameters) = (self.identity, self.get_parameters());
        let (mut queries, mut open_items) = (Vec::new(), Vec::new());
        for (position, item) in items.into_iter().enumerate() {
            match item.chain.build_query(&parameters) {
                Ok(query) => {
                    queries.push(query);
                    open_items.push(Some((position, item)));
                }
                Err(error) => (self.visit)(item.index, error.into())?,
            }
        }
        if queries.is_empty() {
            return Ok(Vec::new());
        }
        let confirmer = take(&mut self.confirmer);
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
        match method {
            Method::LookUp(selection) => {
                (identity.look_up_queries(&queries, selection, visit_result)).await?
            }
            Method::Confirm => {
                (identity.confirm_queries(&queries, &confirmer, visit_result)).await?
            }
        }
        self.confirmer = confirmer;
        Ok(open_items
            .into_iter()
            .flatten()
            .map(|(_, item)| item)
            .collect())
    }
}
