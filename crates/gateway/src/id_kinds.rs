//! Makes a member's gateways agree on each settlement date's kind of ids. Otherwise two with different
//! `dated_ids_from` would pay one message under two ids.
//!
//! Before its first payment of a date, a gateway submits a marker that states the kind. The first marker wins.

use std::collections::BTreeSet;

use delmora_client::Error;
use delmora_iso20022::Message;
use delmora_types::{Hash, Marker, derive_batch_marker_id};
use futures_util::future::try_join_all;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::instruction::{get_last_date, has_dated_ids};

impl Gateway {
    /// Returns whether the marker of `date` on the chain states the kind that this gateway uses.
    async fn submit_kind_marker(&self, date: Date) -> Result<bool, Error> {
        let is_dated = has_dated_ids(date, self.config.dated_ids_from);
        let marker = Marker::Batch {
            row_count: is_dated.into(),
            digest: Hash([0; 32]),
        };
        // The markers of named files have numbers from 1.
        let body = marker.to_body(
            self.build_key(derive_batch_marker_id(&date.to_string(), 0)),
            0,
        );
        match self.client.submit_marker(&body, &self.secret_key).await {
            Ok((transfer, _)) => Ok(transfer.as_ref().get_marker() == Some(marker)),
            // Without quota for a marker, no gateway can pay a permanent id either.
            Err(Error::OverQuota { .. }) if is_dated => Ok(true),
            Err(error) => Err(error),
        }
    }

    async fn agree_on_id_kind(&self, date: Date) -> Result<(), HttpError> {
        let agreement = self.id_kinds.write().entry(date).or_default().clone();
        if *agreement
            .get_or_try_init(|| self.submit_kind_marker(date))
            .await?
        {
            return Ok(());
        }
        let kind = if has_dated_ids(date, self.config.dated_ids_from) {
            "permanent"
        } else {
            "dated"
        };
        Err(HttpError::defer_request(format!(
            "this member's payments of {date} have {kind} ids, which this gateway's dated_ids_from contradicts; this request was not processed"
        )))
    }

    /// Returns the settlement dates of `message` that are not agreed yet. No gateway pays a future one.
    /// A transaction without a date settles today, and a resend may state that.
    pub(crate) fn list_unagreed_dates(&self, message: &Message) -> BTreeSet<Date> {
        let agreements = self.id_kinds.read();
        let get_today = || Offset::UTC.to_datetime(Timestamp::now()).date();
        let dates = message
            .transactions
            .iter()
            .map(|transaction| transaction.settlement_date.unwrap_or_else(get_today));
        let is_agreed =
            |date: &Date| agreements.get(date).and_then(|agreement| agreement.get()) == Some(&true);
        dates
            .filter(|date| !is_agreed(date) && *date <= get_last_date())
            .collect()
    }

    /// Fails unless this gateway's kind of ids is that of the ledger on each of `dates`.
    pub(crate) async fn agree_on_id_kinds(&self, dates: BTreeSet<Date>) -> Result<(), HttpError> {
        try_join_all(dates.into_iter().map(|date| self.agree_on_id_kind(date)))
            .await
            .map(drop)
    }
}
