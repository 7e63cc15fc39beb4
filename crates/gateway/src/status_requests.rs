//! Answers pacs.028.

use std::collections::{BTreeSet, HashMap};

use delmora_client::{Error, Finality, Lookup};
use delmora_iso20022::{Agent, Message, ReasonCode, Status};
use delmora_types::TransferBody;
use futures_util::future::try_join_all;
use tokio::time::{Instant, timeout_at};

use crate::details::{DetailsError, get_amount};
use crate::directory::Directory;
use crate::gateway::Gateway;
use crate::instruction::{convert_time, derive_id, get_last_date};
use crate::payments::comparison::{is_date_at, is_same_identifier};
use crate::statuses::{report_cancelled, report_limit_exceeded, report_pending, report_settled};

/// Returns the status of transaction `index` of `request`, whose id has paid `body` with the message `paid`.
/// The request may be about another payment with that id, which was rejected.
fn report_paid(
    directory: &Directory,
    (request, index): (&Message, usize),
    (body, finality): (&TransferBody, &Finality),
    paid: Result<Message, DetailsError>,
) -> Status {
    let find_contradiction = |paid: Message| {
        let (stated, others) = (&request.transactions[index], &paid.transactions[0]);
        // An agent outside the directory can be the clearing system, to which the request is addressed.
        let is_other_member = |agent: &Agent, paid_agent: &Agent, member| {
            agent.ids != paid_agent.ids
                && (directory.resolve_agent(agent, ReasonCode::Narrative))
                    .is_ok_and(|found| found != member)
        };
        if is_other_member(
            &stated.debtor_agent,
            &others.debtor_agent,
            body.debtor_member,
        ) {
            return Some("InstgAgt".into());
        }
        if is_other_member(
            &stated.creditor_agent,
            &others.creditor_agent,
            body.creditor_member,
        ) {
            return Some("InstdAgt".into());
        }
        let is_paid_date = |date| match others.settlement_date {
            Some(paid_date) => date == paid_date,
            None => is_date_at(date, finality.receipt.header.timestamp_ms),
        };
        request.find_contradiction(index, &paid, is_same_identifier, is_paid_date)
    };
    let cause = match paid.map(find_contradiction) {
        Ok(None) => return report_settled(body, finality),
        Ok(Some(name)) => format!("that payment has another {name}"),
        Err(error) => error.to_string(),
    };
    let (amount, slot) = (get_amount(body).format_decimal(), finality.slot);
    report_pending(format!(
        "the id paid {} {amount} in slot {slot}, but {cause}; send the payment again to compare it",
        body.currency
    ))
}

/// Returns whether transaction `index` of `request` names a reference, which can recur, and a date after its `rejection`.
fn may_be_earlier_payment(request: &Message, index: usize, rejection: &Finality) -> bool {
    let last_date = get_last_date(convert_time(rejection.receipt.header.timestamp_ms));
    request.get_identifiers(index).uetr.is_none()
        && request.transactions[index].settlement_date > Some(last_date)
}

impl Gateway {
    /// Returns the status of the payment that each transaction of a pacs.028 names. It submits nothing.
    pub(crate) async fn look_up_statuses(
        &self,
        message: &Message,
        deadline: Instant,
    ) -> Vec<Status> {
        let dated_ids_from = self.config.dated_ids_from;
        let dates = BTreeSet::from_iter(
            message
                .transactions
                .iter()
                .filter_map(|transaction| transaction.settlement_date),
        );
        let lookups = dates
            .into_iter()
            .map(async |date| Ok::<_, Error>((date, self.look_up_agreement(date).await?)));
        let Ok(Ok(agreements)) = timeout_at(deadline, try_join_all(lookups)).await else {
            return vec![
                report_pending("no validator answered in time");
                message.transactions.len()
            ];
        };
        let agreements: HashMap<_, _> = agreements.into_iter().collect();
        let get_agreement =
            |index: usize| agreements[&message.transactions[index].settlement_date?];
        let mut statuses = Vec::new();
        let (mut indexes, mut keys) = (Vec::new(), Vec::new());
        for (index, transaction) in message.transactions.iter().enumerate() {
            if let Some(date) = transaction
                .settlement_date
                .filter(|_| get_agreement(index) == Some(false))
            {
                statuses.push(report_pending(self.describe_disagreement(date)));
                continue;
            }
            statuses.push(report_pending(
                match derive_id(transaction, |date| self.uses_dated_ids(date)) {
                    None => "the request has no OrgnlUETR, OrgnlTxId or OrgnlEndToEndId, or needs its own OrgnlGrpInf",
                    Some(_)
                        if dated_ids_from.is_some() && transaction.settlement_date.is_none() =>
                    {
                        "this gateway uses dated ids, so the request needs OrgnlTxRef/IntrBkSttlmDt"
                    }
                    Some(id) => {
                        indexes.push(index);
                        keys.push(self.build_key(id));
                        "no validator answered in time"
                    }
                },
            ));
        }
        let (mut payments, mut rejections, mut rejected_ids) = (Vec::new(), Vec::new(), Vec::new());
        let visit_lookup = |position: usize, lookup| {
            statuses[indexes[position]] = match lookup {
                Lookup::Finalized { transfer, finality } => {
                    payments.push((indexes[position], transfer, *finality));
                    return Ok(());
                }
                Lookup::OtherUse { .. } => report_pending(
                    "a marker has used the id; send the payment again for its status",
                ),
                Lookup::Cancelled { finality } | Lookup::LimitExceeded { finality }
                    if may_be_earlier_payment(message, indexes[position], &finality) =>
                {
                    report_pending(
                        "the id was rejected before this date, perhaps for another payment; send the payment again for its status",
                    )
                }
                Lookup::Cancelled { .. } | Lookup::LimitExceeded { .. } => {
                    let status = match lookup {
                        Lookup::Cancelled { .. } => report_cancelled(),
                        _ => report_limit_exceeded(),
                    };
                    rejections.push((indexes[position], status));
                    rejected_ids.push(keys[position].id);
                    return Ok(());
                }
                // The payment may be paid under another identifier or date than the request states.
                Lookup::Expired { is_final: true } => report_pending(
                    "the id that this request names has expired unused; send the payment again for its status",
                ),
                Lookup::Indeterminate { reason } => report_pending(reason),
                Lookup::Pending => report_pending("a validator holds the payment"),
                Lookup::Unknown | Lookup::Expired { .. } => report_pending(
                    "no validator knows the id, and it can still be paid; send the payment again, or cancel it",
                ),
            };
            Ok::<_, Error>(())
        };
        // A failure leaves the remaining statuses pending.
        _ = timeout_at(deadline, self.client.visit_lookups(&keys, visit_lookup)).await;
        if let Ok(Ok(causes)) = timeout_at(deadline, self.explain_rejected_ids(&rejected_ids)).await
        {
            for ((index, status), cause) in rejections.into_iter().zip(causes) {
                statuses[index] = cause.map_or(status, |cause| {
                    report_pending(format!("{cause}; send the payment again for its status"))
                });
            }
        }
        let directory = self.get_directory();
        let results = self.map_details(&payments, |(index, _, finality), body, paid| {
            (
                *index,
                report_paid(&directory, (message, *index), (body, finality), paid),
            )
        });
        for (index, status) in results.await.unwrap_or_default() {
            statuses[index] = status;
        }
        statuses
    }
}
