//! Decides whether a paid body is the payment of a transaction.

use delmora_client::Finality;
use delmora_iso20022::{Message, ReasonCode, Status};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Transfer, TransferBody};
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::details::{DetailsError, get_amount};
use crate::directory::Directory;
use crate::gateway::Gateway;
use crate::instruction::{convert_time, get_last_date, normalize_identifier};
use crate::statuses::{describe_other_use, report_settled, report_uncompared};

/// The details that are decoded at once. Each can take 300 kB.
const CHUNK_BODY_COUNT: usize = 64;

/// The body that used an id, with the index of the transaction that it is compared with.
pub(crate) type IdUse = (usize, Transfer, Finality);

/// How a transaction compares with a paid body.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equal,
    Different {
        /// Whether only their UETRs differ.
        is_twin: bool,
    },
    /// With the cause.
    Unknown(String),
}

impl Comparison {
    /// Returns the status of the transaction that compares so with the use of its id.
    pub fn report_status(&self, (_, transfer, finality): &IdUse) -> Status {
        let body = transfer.as_ref().to_body();
        match self {
            Self::Equal => report_settled(&body, finality),
            Self::Different { .. } => Status::Rejected(describe_other_use(&body, finality)),
            Self::Unknown(cause) => report_uncompared(finality, cause),
        }
    }
}

pub(crate) fn is_same_identifier(left: &str, right: &str) -> bool {
    left == right || normalize_identifier(left) == normalize_identifier(right)
}

/// Returns whether it is `date` in some time zone at `time_ms`. A transaction without a date settles then.
pub(crate) fn is_date_at(date: Date, time_ms: u64) -> bool {
    let time = convert_time(time_ms);
    (Offset::constant(-12).to_datetime(time).date()..=get_last_date(time)).contains(&date)
}

/// Compares transaction `index` of `message` with `body`, which was paid at `paid_ms` and has the details `paid`.
pub(super) fn compare_payment(
    directory: &Directory,
    (message, index): (&Message, usize),
    (body, paid_ms): (&TransferBody, u64),
    paid: Result<Message, String>,
) -> Comparison {
    let own = &message.transactions[index];
    // After a schema violation, a value that differs may be an equal one that was not read.
    let is_valid =
        (message.rejection.as_ref()).is_none_or(|reason| reason.code != ReasonCode::InvalidFormat);
    let creditor = directory.resolve_agent(&own.creditor_agent, ReasonCode::InvalidCreditorAgent);
    if own.amount != Some(get_amount(body)) && (is_valid || own.amount.is_some()) {
        return Comparison::Different { is_twin: false };
    }
    let paid = match paid {
        Ok(paid) => paid,
        Err(cause) => return Comparison::Unknown(cause),
    };
    let (others, ids) = (&paid.transactions[0], message.get_identifiers(index));
    let paid_ids = paid.get_identifiers(0);
    // The paid agent may have another of its ids, or have moved to another member.
    let has_same_creditor =
        own.creditor_agent.ids == others.creditor_agent.ids || creditor == Ok(body.creditor_member);
    let has_same_identifier =
        |left: Option<&str>, right: Option<&str>, is_optional: bool| match left.zip(right) {
            Some((left, right)) => is_same_identifier(left, right),
            None => is_optional || left == right,
        };
    let has_same_uetr = has_same_identifier(ids.uetr, paid_ids.uetr, true);
    let has_same_identifiers =
        has_same_identifier(ids.transaction_id, paid_ids.transaction_id, true)
            && has_same_identifier(ids.end_to_end_id, paid_ids.end_to_end_id, false)
            && has_same_identifier(ids.return_id, paid_ids.return_id, false);
    // The same UETR may come with another date, whereas another reference may recur in each period.
    let has_same_date = match (own.settlement_date, others.settlement_date) {
        _ if ids.uetr.and(paid_ids.uetr).is_some() => Some(true),
        (Some(date), None) => is_date_at(date, paid_ms).then_some(true),
        (None, Some(date)) => is_date_at(date, get_unix_time_ms()).then_some(true),
        (left, right) => Some(left == right),
    };
    let has_same_terms = has_same_creditor && has_same_identifiers && has_same_date != Some(false);
    let definition = paid.get_document().get_definition();
    let is_twin = has_same_terms && message.has_same_values(index, &paid);
    let has_other_version = message.get_document().get_definition() != definition;
    Comparison::Unknown(match is_twin && has_same_uetr {
        true if has_same_date.is_some() => return Comparison::Equal,
        true => "only one of the two has a settlement date".into(),
        false if !is_valid => "this message is invalid under its schema; correct it".into(),
        false if has_same_terms && has_same_uetr && has_other_version => {
            format!("it was paid as {definition}; send it in that version")
        }
        false => return Comparison::Different { is_twin },
    })
}

impl Gateway {
    /// Returns the result of `visit` for each of `uses` with its decrypted details, in order.
    pub(crate) async fn map_details<T>(
        &self,
        uses: &[IdUse],
        visit: impl Fn(&IdUse, &TransferBody, Result<Message, DetailsError>) -> T,
    ) -> Result<Vec<T>, delmora_client::Error> {
        let mut results = Vec::with_capacity(uses.len());
        for chunk in uses.chunks(CHUNK_BODY_COUNT) {
            let bodies =
                Vec::from_iter((chunk.iter()).map(|(_, transfer, _)| transfer.as_ref().to_body()));
            let details = self.decrypt_bodies(&Vec::from_iter(&bodies)).await?;
            for ((id_use, body), paid) in chunk.iter().zip(&bodies).zip(details) {
                results.push(visit(id_use, body, paid));
            }
            tokio::task::yield_now().await;
        }
        Ok(results)
    }

    /// Compares each of `uses` with its transaction of `message`, in order.
    pub(crate) async fn compare_payments(
        &self,
        message: &Message,
        uses: &[IdUse],
    ) -> Vec<Comparison> {
        let directory = self.get_directory();
        let results = self.map_details(uses, |(index, _, finality), body, paid| {
            let agent = &message.transactions[*index].creditor_agent;
            let creditor = directory.resolve_agent(agent, ReasonCode::InvalidCreditorAgent);
            if paid == Err(DetailsError::Absent)
                && creditor.is_ok_and(|member| member != body.creditor_member)
            {
                return Comparison::Different { is_twin: false };
            }
            let paid_ms = finality.receipt.header.timestamp_ms;
            let paid = paid.map_err(|error| error.to_string());
            compare_payment(&directory, (message, *index), (body, paid_ms), paid)
        });
        results.await.unwrap_or_else(|error| {
            Vec::from_iter(uses.iter().map(|_| Comparison::Unknown(error.to_string())))
        })
    }
}
