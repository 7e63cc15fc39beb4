//! Verified reads: transfers by key, single blocks and the finalized slot.

use delmora_types::api::{EvidenceVerifier, LookupRequest, TransferResult, TransferStatus};
use delmora_types::{AbsenceClaim, Transfer, TransferBody, TransferKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::get_lookup_timeout;
use crate::pool::Pool;
use crate::signing::get_key;
use crate::submit_request::decode_results;
use crate::{Error, Finality};

/// What to look up. It converts from a [`TransferKey`], a [`&TransferBody`](TransferBody) or a [`&Transfer`](Transfer).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupKey {
    /// The debtor and the id.
    pub key: TransferKey,
    /// The transfer's `expires_at_ms` field, if it is known. With it, a validator
    /// finds a transfer of any age, or proves that it expired.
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
            key: get_key(body),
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

/// The state of one transfer key. Only `Finalized` and `Expired` are proved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// `transfer` took effect. Compare it with the expected content.
    Finalized {
        /// The finalized content.
        transfer: Transfer,
        /// The verified proof.
        finality: Box<Finality>,
    },
    /// A transfer with this key and `expires_at_ms` never took effect and never will.
    Expired,
    /// A validator lacks the history, or the transfer's deadline, to tell whether it took effect.
    Indeterminate {
        /// That validator's explanation.
        reason: String,
    },
    /// A validator holds the transfer but has not finalized it.
    Pending,
    /// No validator that answered has a record. It may still be pending elsewhere and take effect later.
    Unknown,
}

impl Lookup {
    fn is_proved(&self) -> bool {
        matches!(self, Self::Finalized { .. } | Self::Expired)
    }

    /// Orders answers so that a lie cannot make a transfer look unpaid.
    fn get_precedence(&self) -> u8 {
        match self {
            Self::Unknown => 0,
            Self::Indeterminate { .. } => 1,
            Self::Pending => 2,
            Self::Finalized { .. } | Self::Expired => 3,
        }
    }
}

/// Asks one validator, then up to f more about the keys that it did not prove, so that no liar can hide a transfer.
pub(crate) async fn look_up_keys(pool: &Pool, keys: &[LookupKey]) -> Result<Vec<Lookup>, Error> {
    let timeout = get_lookup_timeout(keys.len());
    let (first, mut lookups) = pool
        .read_with_failover(timeout, |endpoint| request_lookups(pool, endpoint, keys))
        .await?;
    let open_indices: Vec<_> = (0..keys.len())
        .filter(|&index| !lookups[index].is_proved())
        .collect();
    let open_keys: Vec<_> = open_indices.iter().map(|&index| keys[index]).collect();
    let mut missing_count = pool.verifier.get_configuration().get_max_faults();
    let ask_endpoint = async |endpoint| {
        (
            endpoint,
            apply_timeout(timeout, request_lookups(pool, endpoint, &open_keys)).await,
        )
    };
    let mut alternatives = pool.list_alternatives(first).into_iter();
    let mut requests: FuturesUnordered<_> = alternatives
        .by_ref()
        .take(missing_count + missing_count.div_ceil(2))
        .map(ask_endpoint)
        .collect();
    while missing_count > 0
        && !lookups.iter().all(Lookup::is_proved)
        && let Some((endpoint, result)) = requests.next().await
    {
        match result {
            Ok(answers) => {
                missing_count -= 1;
                for (&index, answer) in open_indices.iter().zip(answers) {
                    if answer.get_precedence() > lookups[index].get_precedence() {
                        lookups[index] = answer;
                    }
                }
            }
            Err(error) => {
                pool.record_failure(endpoint, &error);
                requests.extend(alternatives.next().map(ask_endpoint));
            }
        }
    }
    Ok(lookups)
}

pub(crate) async fn request_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
    has_receipts: bool,
) -> Result<Vec<TransferResult>, RequestError> {
    let claims = Vec::from_iter(keys.iter().map(|key| AbsenceClaim::from(*key)));
    let body = LookupRequest::encode_claims(&claims);
    let path = format!("/v1/lookups?deadlines=true&receipts={has_receipts}");
    let response = pool.connections[endpoint]
        .post_binary(&path, body.into())
        .await?;
    decode_results(response.body(), keys.len())
}

async fn request_lookups(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
) -> Result<Vec<Lookup>, RequestError> {
    let mut results = request_results(pool, endpoint, keys, true).await?;
    let verify_signatures = || {
        for (key, result) in keys.iter().zip(&mut results) {
            if let Some(receipt) = &mut result.receipt {
                pool.verifier.accept_slot_proof(&mut receipt.slot_proof)?;
            }
            // Without the expiry, the certificate may be about another body than the caller's.
            result.absence.take_if(|_| key.expires_at_ms.is_none());
            if let Some(absence) = &result.absence {
                pool.verifier.verify_absence(&(*key).into(), absence)?;
            }
        }
        Ok(())
    };
    pool.verify_response(endpoint, verify_signatures).await?;
    keys.iter()
        .zip(results)
        .map(|(key, result)| verify_lookup(pool, endpoint, *key, result))
        .collect()
}

/// The signatures in `result` are already verified.
fn verify_lookup(
    pool: &Pool,
    endpoint: EndpointIndex,
    key: LookupKey,
    result: TransferResult,
) -> Result<Lookup, RequestError> {
    if let (Some(transfer), Some(receipt)) = (result.transfer, result.receipt) {
        if transfer.as_ref().get_key() != key.key
            || transfer.as_ref().get_signature() != receipt.proof.signature
        {
            return Err(RequestError::from_invalid(
                "the transfer's key or signature is not the expected one",
            ));
        }
        receipt
            .verify_inclusion(transfer.as_ref())
            .map_err(RequestError::from_invalid)?;
        let finality = Box::new(Finality::new(pool.connections[endpoint].validator, receipt));
        return Ok(Lookup::Finalized { transfer, finality });
    }
    if result.absence.is_some() {
        return Ok(Lookup::Expired);
    }
    match result.status {
        TransferStatus::Pending => Ok(Lookup::Pending),
        TransferStatus::Unknown | TransferStatus::Expired => Ok(Lookup::Unknown),
        TransferStatus::Indeterminate => {
            let reason = format!("{:?}", result.reason.unwrap_or_default());
            Ok(Lookup::Indeterminate {
                reason: pool.describe_failure(endpoint, reason),
            })
        }
        status => Err(RequestError::Invalid(format!("unproved status {status:?}"))),
    }
}
