//! What a caller asks about: keys and payments.

use delmora_types::api::{IdUse, Verdict, compute_dated_deadline_ms};
use delmora_types::{
    AbsenceClaim, IdKind, Parameters, Transfer, TransferBody, TransferKey, TransferRef,
};

/// What to look up. It converts from a [`TransferKey`], a [`&TransferBody`](TransferBody) or a [`&Transfer`](Transfer).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupKey {
    /// The debtor and the id.
    pub key: TransferKey,
    /// The `expires_at_ms` field of one attempt, if it is known. It implies the payment's date, and lets a
    /// validator prove that the attempt expired.
    pub expires_at_ms: Option<u64>,
}

impl From<TransferKey> for LookupKey {
    fn from(key: TransferKey) -> Self {
        Self {
            key,
            expires_at_ms: None,
        }
    }
}

impl From<&Transfer> for LookupKey {
    fn from(transfer: &Transfer) -> Self {
        Self {
            key: transfer.as_ref().get_key(),
            expires_at_ms: Some(transfer.as_ref().get_expires_at_ms()),
        }
    }
}

impl From<&TransferBody> for LookupKey {
    fn from(body: &TransferBody) -> Self {
        Self {
            key: TransferKey {
                debtor_member: body.debtor_member,
                id: body.id,
            },
            expires_at_ms: Some(body.expires_at_ms),
        }
    }
}

impl From<LookupKey> for AbsenceClaim {
    fn from(LookupKey { key, expires_at_ms }: LookupKey) -> Self {
        Self {
            key,
            expires_at_ms: expires_at_ms.unwrap_or(Self::UNKNOWN_EXPIRY),
        }
    }
}

/// The content of a [`Payment`], or only its id. A nonzero `expires_at_ms` is the attempt's deadline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentSubject {
    /// A use of the id with other content is a conflict.
    Body(TransferBody),
    /// For lookups and cancellations. Any content matches.
    Key(LookupKey),
}

/// A payment: one id, which any number of attempts with different deadlines can try to use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The id, and the content if it is known.
    pub subject: PaymentSubject,
    /// The date of this attempt. Without it, the deadline bounds the date. Without either, a use of the id
    /// at any time is this payment.
    pub date_ms: Option<u64>,
    /// The first date of a payment that this attempt renews. The renewal's deadline shows that date, and
    /// a dated id whose range has ended is replaced by the id that is derived from it.
    pub previous_date_ms: Option<u64>,
}

impl From<PaymentSubject> for Payment {
    fn from(subject: PaymentSubject) -> Self {
        Self {
            subject,
            date_ms: None,
            previous_date_ms: None,
        }
    }
}

impl From<TransferBody> for Payment {
    fn from(body: TransferBody) -> Self {
        PaymentSubject::Body(body).into()
    }
}

impl From<LookupKey> for Payment {
    fn from(key: LookupKey) -> Self {
        PaymentSubject::Key(key).into()
    }
}

impl Payment {
    fn get_stated_key(&self) -> LookupKey {
        match &self.subject {
            PaymentSubject::Body(body) => body.into(),
            PaymentSubject::Key(key) => *key,
        }
    }

    /// Returns the debtor and the id.
    pub fn get_key(&self) -> TransferKey {
        self.get_stated_key().key
    }

    /// Returns the `expires_at_ms` that is signed: the stated one, or else that of `date_ms`. For a dated
    /// id it is 0, which stands for its whole range, unless the stated one is within that range.
    pub fn compute_expiry_ms(&self, parameters: &Parameters) -> Option<u64> {
        let LookupKey { key, expires_at_ms } = self.get_stated_key();
        let stated_ms = expires_at_ms.filter(|time_ms| *time_ms > 0);
        match key.get_deadline_ms(0, parameters.get_deduplication_window_ms()) {
            Some(end_ms) => Some(stated_ms.filter(|time_ms| *time_ms <= end_ms).unwrap_or(0)),
            None => self.compute_deadline_ms(parameters),
        }
    }

    /// Returns the stated deadline, or else that of `date_ms`, whatever the id. That of a permanent id
    /// moves by up to a few seconds where it would otherwise stand for another date.
    pub(crate) fn compute_deadline_ms(&self, parameters: &Parameters) -> Option<u64> {
        let LookupKey { key, expires_at_ms } = self.get_stated_key();
        let compute_dated_ms = |date_ms| compute_dated_deadline_ms(date_ms, parameters);
        let dated_ms = self.date_ms.map(compute_dated_ms);
        let deadline_ms = expires_at_ms.filter(|time_ms| *time_ms > 0).or(dated_ms)?;
        let is_earlier_day = |date_ms| parameters.is_deadline_of_earlier_day(deadline_ms, date_ms);
        Some(match self.previous_date_ms {
            _ if key.get_kind() != IdKind::Permanent => deadline_ms,
            Some(first_ms) if Some(deadline_ms) == dated_ms => {
                parameters.compute_renewal_deadline_ms(deadline_ms, compute_dated_ms(first_ms))
            }
            _ => deadline_ms + u64::from(self.get_first_date_ms().is_some_and(is_earlier_day)),
        })
    }

    fn get_first_date_ms(&self) -> Option<u64> {
        self.previous_date_ms.into_iter().chain(self.date_ms).min()
    }

    /// Returns what `applied`, a transfer with this id in a block stamped `timestamp_ms`, means for this
    /// payment: `Finalized`, `Duplicate`, `Conflict` or `Cancelled`. Use it to compare a statement.
    /// `None` means that it is this payment, or an equal one of another date.
    pub fn classify_use(
        &self,
        applied: TransferRef<'_>,
        timestamp_ms: u64,
        parameters: &Parameters,
    ) -> delmora_types::Result<Option<Verdict>> {
        let query = self.build_query(self.get_key().id, self.compute_expiry_ms(parameters))?;
        Ok(query.classify_use(applied, timestamp_ms, parameters))
    }

    /// Returns the query of the attempt with `id` and `expires_at_ms`. Fails for a malformed body.
    pub(crate) fn build_query(
        &self,
        id: [u8; 16],
        expires_at_ms: Option<u64>,
    ) -> delmora_types::Result<Query> {
        let content = match &self.subject {
            PaymentSubject::Body(body) => {
                let body = TransferBody {
                    id,
                    expires_at_ms: expires_at_ms.unwrap_or(0),
                    ..body.clone()
                };
                Some(body.with_signature(delmora_types::Signature([0; 64]))?)
            }
            PaymentSubject::Key(_) => None,
        };
        let key = TransferKey {
            id,
            ..self.get_key()
        };
        Ok(Query {
            key: LookupKey { key, expires_at_ms },
            content,
            first_date_ms: self.get_first_date_ms(),
            retried_key: None,
            has_unique_id: false,
        })
    }

    /// Like [`Self::build_query`], for the id of one of its retries.
    pub(crate) fn build_retry_query(
        &self,
        retry_id: [u8; 16],
        expires_at_ms: Option<u64>,
        parameters: &Parameters,
    ) -> delmora_types::Result<Query> {
        let key = self.get_key();
        Ok(Query {
            retried_key: Some(LookupKey {
                key,
                expires_at_ms: self.compute_expiry_ms(parameters),
            }),
            ..self.build_query(retry_id, expires_at_ms)?
        })
    }
}

/// One attempt of a payment, with which the uses of its id are compared.
#[derive(Clone, Debug)]
pub(crate) struct Query {
    pub key: LookupKey,
    /// Its signature is not read. `None` matches any content.
    pub content: Option<Transfer>,
    /// Without it, the deadline bounds the date.
    pub first_date_ms: Option<u64>,
    /// If `key` is a retry's, the payment's own key. A use is classified as one of that id, because a
    /// reference that recurs under a later date has the same retry ids.
    pub retried_key: Option<LookupKey>,
    /// See [`crate::ClientConfig::has_unique_ids`].
    pub has_unique_id: bool,
}

impl From<LookupKey> for Query {
    fn from(key: LookupKey) -> Self {
        Self {
            key,
            content: None,
            first_date_ms: None,
            retried_key: None,
            has_unique_id: false,
        }
    }
}

impl From<&Transfer> for Query {
    fn from(transfer: &Transfer) -> Self {
        Self {
            content: Some(transfer.clone()),
            ..LookupKey::from(transfer).into()
        }
    }
}

impl Query {
    /// See [`IdUse::classify_payment`].
    pub fn classify_id_use(&self, id_use: IdUse, parameters: &Parameters) -> Option<Verdict> {
        let claim = self.retried_key.unwrap_or(self.key).into();
        (id_use.classify_payment(claim, self.first_date_ms, parameters))
            .or(self.has_unique_id.then_some(Verdict::Finalized))
    }

    pub fn classify_use(
        &self,
        applied: TransferRef<'_>,
        timestamp_ms: u64,
        parameters: &Parameters,
    ) -> Option<Verdict> {
        let content = self.content.as_ref().map(Transfer::as_ref);
        self.classify_id_use(IdUse::new(applied, timestamp_ms, content), parameters)
    }

    /// Returns the attempt's deadline, if it is known.
    pub fn get_deadline_ms(&self, parameters: &Parameters) -> Option<u64> {
        let window_ms = parameters.get_deduplication_window_ms();
        (self.key.key).get_deadline_ms(self.key.expires_at_ms?, window_ms)
    }
}
