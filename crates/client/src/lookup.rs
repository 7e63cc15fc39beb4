//! Verified reads: transfers by key, single blocks and the finalized slot.

use delmora_types::api::{LookupRequest, TransferResult, TransferStatus, Verdict};
use delmora_types::{AbsenceClaim, Transfer, TransferBody, TransferKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::get_lookup_timeout;
use crate::pool::Pool;
use crate::results::decode_results;
use crate::signing::get_key;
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
    /// `transfer` took effect, and no other body with this key and `expires_at_ms` ever does.
    /// Compare it with the expected content. Without an expiry, it is any use of the id.
    Finalized {
        /// The finalized content.
        transfer: Transfer,
        /// The verified proof.
        finality: Box<Finality>,
    },
    /// A transfer with this key and `expires_at_ms` never took effect and never will.
    Expired,
    /// The id took effect under an earlier or later deadline. That says nothing about a body with
    /// this `expires_at_ms`, of which f + 1 validators, or all of several listed ones, have no proof.
    OtherUse {
        /// The content that took effect.
        transfer: Transfer,
        /// Its verified proof.
        finality: Box<Finality>,
    },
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
            Self::OtherUse { .. } => 1,
            Self::Indeterminate { .. } => 2,
            Self::Pending => 3,
            Self::Finalized { .. } | Self::Expired => 4,
        }
    }
}

/// The best of the validators' answers about one key.
pub(crate) struct MergedLookup {
    pub lookup: Lookup,
    /// Whether it is proved, or so many validators answered that a better proof is not being withheld.
    pub is_confirmed: bool,
}

impl From<MergedLookup> for Lookup {
    fn from(merged: MergedLookup) -> Self {
        match merged.lookup {
            Self::OtherUse { finality, .. } if !merged.is_confirmed => Self::Indeterminate {
                reason: format!(
                    "the id took effect under another deadline in slot {}, and too few validators state that this transfer did not",
                    finality.slot
                ),
            },
            lookup => lookup,
        }
    }
}

/// Returns how many validators must agree on an unproved answer: f + 1, or all of several listed ones.
pub(crate) fn count_required_answers(pool: &Pool) -> usize {
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    (max_faults + 1).min(pool.connections.len().max(2))
}

/// Asks one validator, then up to f more about the keys that it did not prove, so that no faulty one can hide a transfer.
pub(crate) async fn look_up_keys(
    pool: &Pool,
    keys: &[LookupKey],
) -> Result<Vec<MergedLookup>, Error> {
    let timeout = get_lookup_timeout(keys.len());
    let (first, mut lookups) = pool
        .read_with_failover(timeout, |endpoint| request_lookups(pool, endpoint, keys))
        .await?;
    let open_indices: Vec<_> = (0..keys.len())
        .filter(|&index| !lookups[index].is_proved())
        .collect();
    let open_keys: Vec<_> = open_indices.iter().map(|&index| keys[index]).collect();
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    let mut missing_count = max_faults;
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
    let answer_count = 1 + max_faults - missing_count;
    let has_enough_answers = answer_count >= count_required_answers(pool);
    let merge_lookup = |lookup: Lookup| MergedLookup {
        is_confirmed: has_enough_answers || lookup.is_proved(),
        lookup,
    };
    Ok(lookups.into_iter().map(merge_lookup).collect())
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
    decode_results(pool, endpoint, response.body(), keys.len()).await
}

async fn request_lookups(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
) -> Result<Vec<Lookup>, RequestError> {
    let mut results = request_results(pool, endpoint, keys, true).await?;
    let verify_results = || -> delmora_types::Result<Vec<_>> {
        (keys.iter().zip(&mut results))
            .map(|(key, result)| pool.verifier.accept_result((*key).into(), None, result))
            .collect()
    };
    let verdicts = pool.verify_response(endpoint, verify_results).await?;
    (results.into_iter().zip(verdicts))
        .map(|(result, verdict)| convert_result(pool, endpoint, result, verdict))
        .collect()
}

/// Derives the answer from the proved `verdict`. The status counts only without a proof.
fn convert_result(
    pool: &Pool,
    endpoint: EndpointIndex,
    result: TransferResult,
    verdict: Option<Verdict>,
) -> Result<Lookup, RequestError> {
    if let (Some(transfer), Some(receipt)) = (result.transfer, result.receipt) {
        if transfer.as_ref().get_signature() != receipt.get_signature() {
            return Err(RequestError::from_invalid(
                "the transfer's signature is not the receipt's",
            ));
        }
        let finality = Box::new(Finality::new(pool.connections[endpoint].validator, receipt));
        return Ok(match verdict {
            Some(Verdict::Finalized) => Lookup::Finalized { transfer, finality },
            _ => Lookup::OtherUse { transfer, finality },
        });
    }
    if verdict == Some(Verdict::Expired) {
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
