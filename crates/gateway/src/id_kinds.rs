//! Makes a member's gateways agree on each settlement date's kind of ids. Otherwise two with different
//! `dated_ids_from` would pay one message under two ids.
//!
//! Before its first status of a date, a gateway submits a marker that states the kind. The first marker wins.

use std::collections::BTreeSet;
use std::sync::Arc;

use delmora_client::{Error, Finality};
use delmora_iso20022::Message;
use delmora_types::{Hash, Marker, Transfer, TransferKey, derive_date_marker_id};
use futures_util::future::try_join_all;
use jiff::civil::Date;
use tokio::sync::OnceCell;

use crate::date_markers::Agreement;
use crate::gateway::Gateway;
use crate::http_error::HttpError;
use crate::instruction::{convert_time, get_last_date, get_today, has_dated_ids};

fn build_kind_marker(is_dated: bool) -> Marker {
    Marker::Batch {
        row_count: is_dated.into(),
        digest: Hash([0; 32]),
    }
}

fn describe_missing_quota(date: Date) -> String {
    format!(
        "the marker of the settlement date {date} needs one permanent id, and this member's quota is used up; see `delmora configuration propose --permanent-id-quota`"
    )
}

impl Gateway {
    fn build_date_key(&self, date: Date) -> TransferKey {
        self.build_key(derive_date_marker_id(&date.to_string()))
    }

    fn compare_marker(&self, date: Date, (transfer, finality): (Transfer, Finality)) -> Agreement {
        let (marker, is_dated) = (
            transfer.as_ref().get_marker(),
            has_dated_ids(date, self.config.dated_ids_from),
        );
        let is_early = date > get_last_date(convert_time(finality.receipt.header.timestamp_ms));
        if marker == Some(build_kind_marker(is_dated)) {
            Agreement::Equal
        } else if is_early && marker == Some(build_kind_marker(false)) {
            Agreement::KeptPermanent
        } else {
            Agreement::Different
        }
    }

    /// Returns whether the payments of `date` have dated ids, as far as its marker is known.
    pub(crate) fn uses_dated_ids(&self, date: Date) -> bool {
        has_dated_ids(date, self.config.dated_ids_from)
            && self.id_kinds.get_agreement(date) != Some(Agreement::KeptPermanent)
    }

    /// Returns whether this gateway can follow the marker of `date`, or `None` if none is known. It submits nothing.
    pub(crate) async fn look_up_agreement(&self, date: Date) -> Result<Option<bool>, Error> {
        let mut agreement = self.id_kinds.get_agreement(date);
        if agreement.is_none()
            && let Some(found) = (self.client.look_up_marker(self.build_date_key(date))).await?
        {
            let found = self.compare_marker(date, found);
            // A submission of the marker may hold the cell, which `uses_dated_ids` needs now.
            let cell = Arc::new(OnceCell::from(found));
            self.id_kinds.agreements.write().insert(date, cell);
            agreement = Some(found);
        }
        Ok(agreement.map(|agreement| agreement != Agreement::Different))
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

    async fn submit_kind_marker(&self, date: Date) -> Result<Agreement, Error> {
        let marker = build_kind_marker(has_dated_ids(date, self.config.dated_ids_from));
        let body = marker.to_body(self.build_date_key(date), 0);
        let id_use = self.client.submit_marker(&body, &self.secret_key).await?;
        Ok(self.compare_marker(date, id_use))
    }

    async fn agree_on_id_kind(&self, date: Date) -> Result<(), HttpError> {
        let cell = self.id_kinds.get_cell(date);
        let cause = match cell.get_or_try_init(|| self.submit_kind_marker(date)).await {
            Ok(Agreement::Equal | Agreement::KeptPermanent) => return Ok(()),
            Ok(Agreement::Different) => self.describe_disagreement(date),
            // The quota can be raised, and another gateway can then write the other kind.
            Err(Error::OverQuota { .. }) => {
                if date == get_today() {
                    *self.id_kinds.refused_date.write() = Some(date);
                }
                describe_missing_quota(date)
            }
            Err(error) => return Err(error.into()),
        };
        Err(HttpError::defer_request(format!(
            "{cause}; this request was not processed"
        )))
    }

    /// Fails if today's marker was over the quota, and still does not exist.
    pub(crate) fn check_marker_quota(&self) -> Result<(), String> {
        let today = get_today();
        match *self.id_kinds.refused_date.read() == Some(today)
            && self.id_kinds.get_agreement(today).is_none()
        {
            true => Err(describe_missing_quota(today)),
            false => Ok(()),
        }
    }

    /// Repeats today's marker after a refusal, because a gateway that is not ready gets no payments.
    pub(crate) async fn retry_refused_marker(&self) {
        if self.check_marker_quota().is_err() {
            _ = self.agree_on_id_kind(get_today()).await;
        }
    }

    /// Returns the settlement dates of `message` that are not agreed yet. A future one needs a marker too,
    /// since its rejection cancels only one kind of id. A transaction without a date settles today.
    pub(crate) fn list_unagreed_dates(&self, message: &Message) -> BTreeSet<Date> {
        let dates = message
            .transactions
            .iter()
            .map(|transaction| transaction.settlement_date.unwrap_or_else(get_today));
        let is_unagreed = |date: &Date| {
            (self.id_kinds.get_agreement(*date)).is_none_or(|found| found == Agreement::Different)
        };
        dates.filter(is_unagreed).collect()
    }

    /// Fails unless this gateway can follow the ledger's kind of ids on each of `dates`.
    pub(crate) async fn agree_on_id_kinds(&self, dates: BTreeSet<Date>) -> Result<(), HttpError> {
        try_join_all(dates.into_iter().map(|date| self.agree_on_id_kind(date)))
            .await
            .map(drop)
    }
}
