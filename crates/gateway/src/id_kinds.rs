//! Makes a member's gateways agree on each settlement date's kind of ids. Otherwise two with different
//! `dated_ids_from` would pay one message under two ids.
//!
//! Before its first payment of a date, a gateway submits a marker that states the kind. The first marker wins.

use std::collections::BTreeSet;

use delmora_client::Error;
use delmora_iso20022::Message;
use delmora_types::{Hash, Marker, TransferKey, derive_date_marker_id};
use futures_util::future::try_join_all;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::instruction::{get_last_date, has_dated_ids};

pub(crate) fn get_today() -> Date {
    Offset::UTC.to_datetime(Timestamp::now()).date()
}

impl Gateway {
    fn build_kind_marker(&self, date: Date) -> (TransferKey, Marker) {
        let marker = Marker::Batch {
            row_count: has_dated_ids(date, self.config.dated_ids_from).into(),
            digest: Hash([0; 32]),
        };
        (
            self.build_key(derive_date_marker_id(&date.to_string())),
            marker,
        )
    }

    /// Returns whether the marker of `date` states this gateway's kind, or `None` if none is known. It submits nothing.
    pub(crate) async fn look_up_agreement(&self, date: Date) -> Result<Option<bool>, Error> {
        let known =
            (self.id_kinds.read().get(&date)).and_then(|agreement| agreement.get().copied());
        if known.is_some() {
            return Ok(known);
        }
        let (key, marker) = self.build_kind_marker(date);
        let found = self.client.look_up_marker(key).await?;
        let result = found.map(|(transfer, _)| transfer.as_ref().get_marker() == Some(marker));
        if let Some(is_agreed) = result {
            _ = self
                .id_kinds
                .write()
                .entry(date)
                .or_default()
                .set(is_agreed);
        }
        Ok(result)
    }

    pub(crate) fn describe_disagreement(&self, date: Date) -> String {
        let kind = if has_dated_ids(date, self.config.dated_ids_from) {
            "permanent"
        } else {
            "dated"
        };
        format!(
            "this member's payments of {date} have {kind} ids, which this gateway's dated_ids_from contradicts"
        )
    }

    /// Returns whether the marker of `date` on the chain states the kind that this gateway uses.
    async fn submit_kind_marker(&self, date: Date) -> Result<bool, Error> {
        let (is_dated, (key, marker)) = (
            has_dated_ids(date, self.config.dated_ids_from),
            self.build_kind_marker(date),
        );
        let body = marker.to_body(key, 0);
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
        Err(HttpError::defer_request(format!(
            "{}; this request was not processed",
            self.describe_disagreement(date)
        )))
    }

    /// Returns the settlement dates of `message` that are not agreed yet. No gateway pays a future one.
    /// A transaction without a date settles today, and a resend may state that.
    pub(crate) fn list_unagreed_dates(&self, message: &Message) -> BTreeSet<Date> {
        let agreements = self.id_kinds.read();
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
