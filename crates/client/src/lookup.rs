//! Verified reads: transfers by key, single blocks and the finalized slot.

pub(crate) mod parts;

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{
    EvidenceVerifier, LookupRequest, TransferResult, TransferStatus, Verdict,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{AbsenceClaim, Transfer, TransferBody, TransferKey};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use self::parts::Parts;
use crate::connection::apply_timeout;
use crate::current_set::remove_unconfirmed_absences;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REQUEST_TIMEOUT, get_lookup_timeout};
use crate::pool::Pool;
use crate::results::decode_results;
use crate::signing::get_key;
use crate::tip::wait_for_endpoint_tip;
use crate::verdict::BodyState;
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

/// The state of one transfer key. Only `Finalized`, `Expired` and `OtherUse` are proved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// `transfer` took effect with this key and deadline, or with an `expires_at_ms` of 0.
    /// Compare it with the expected content. Without an expiry, it is any use of the id.
    Finalized {
        /// The finalized content.
        transfer: Transfer,
        /// The verified proof.
        finality: Box<Finality>,
    },
    /// A transfer with this key and `expires_at_ms` never took effect and never will.
    Expired,
    /// The id took effect under an earlier or later deadline. It is proved that a body with this
    /// `expires_at_ms` never does.
    OtherUse {
        /// The content that took effect.
        transfer: Transfer,
        /// Its verified proof.
        finality: Box<Finality>,
    },
    /// A validator lacks the history, or the transfer's deadline, to tell whether it took effect. Or the
    /// id took effect under another deadline, and nothing proves yet that this body never does.
    Indeterminate {
        /// The cause.
        reason: String,
    },
    /// A validator holds the transfer but has not finalized it.
    Pending,
    /// No validator that answered has a record. It may still be pending elsewhere and take effect later.
    Unknown,
}

/// What one or several validators prove and state about one key.
pub(crate) struct MergedLookup {
    /// The uses of the id, in distinct slots.
    pub uses: Vec<(Transfer, Box<Finality>)>,
    pub state: BodyState,
    /// A validator's explanation of [`BodyState::Indeterminate`].
    pub reason: String,
    /// Whether a receipt or an absence certificate decides the key.
    pub is_proved: bool,
}

impl MergedLookup {
    /// Keeps every proof, and the state that least suggests that the body is unpaid.
    fn add_answer(&mut self, answer: Self) {
        let get_precedence = |state| match state {
            BodyState::Unknown => 0,
            BodyState::Indeterminate => 1,
            BodyState::Pending => 2,
            BodyState::Absent | BodyState::Skipped => 3,
        };
        if get_precedence(answer.state) > get_precedence(self.state) {
            (self.state, self.reason) = (answer.state, answer.reason);
        }
        self.is_proved |= answer.is_proved;
        for id_use in answer.uses {
            if self.uses.iter().all(|known| known.1.slot != id_use.1.slot) {
                self.uses.push(id_use);
            }
        }
    }
}

type UseSender = UnboundedSender<(TransferKey, (Transfer, Box<Finality>))>;

/// What the requests of one lookup or search share.
#[derive(Default)]
pub(crate) struct LookupContext {
    /// An absence needs no current block, so that a halt or a wrong clock stops no payment.
    is_probe: bool,
    /// The endpoints that timed out. They are not awaited again, unless they then answer.
    hung_endpoints: Mutex<Vec<EndpointIndex>>,
    /// Receives each use as soon as its receipt is verified.
    use_sender: Option<UseSender>,
}

impl LookupContext {
    pub fn for_probes(use_sender: Option<UseSender>) -> Arc<Self> {
        Arc::new(Self {
            is_probe: true,
            use_sender,
            ..Self::default()
        })
    }
}

/// Asks one validator, then up to f more about the keys that it did not prove, so that no faulty one can hide a transfer.
/// About a deadline that has passed it asks all others, since a validator that lags has no proof yet.
pub(crate) async fn look_up_keys(
    pool: &Pool,
    keys: &[LookupKey],
    context: &LookupContext,
) -> Result<Vec<MergedLookup>, Error> {
    pool.synchronize_configuration().await;
    let (mut parts, mut merged) = (Parts::new(keys), Vec::new());
    let timeout = get_lookup_timeout(keys.len());
    let read = |endpoint, part| request_lookups(pool, endpoint, part, context);
    while let Some((first, part, lookups)) = parts.read_next(pool, read).await? {
        let timeout = pool.scale_timeout(timeout);
        merged.extend(ask_others(pool, part, first, lookups, timeout, context).await);
    }
    Ok(merged)
}

/// Adds the answers of further validators to the `lookups` of endpoint `first`.
async fn ask_others(
    pool: &Pool,
    keys: &[LookupKey],
    first: EndpointIndex,
    mut lookups: Vec<MergedLookup>,
    timeout: Duration,
    context: &LookupContext,
) -> Vec<MergedLookup> {
    let open_indices: Vec<_> = (0..keys.len())
        .filter(|&index| !lookups[index].is_proved)
        .collect();
    let open_keys: Vec<_> = open_indices.iter().map(|&index| keys[index]).collect();
    let max_faults = pool.verifier.get_configuration().get_max_faults();
    let mut missing_count = max_faults;
    let ask_within = async |endpoint, timeout| {
        (
            endpoint,
            apply_timeout(
                timeout,
                request_lookups(pool, endpoint, &open_keys, context),
            )
            .await,
        )
    };
    let ask_endpoint = |endpoint| ask_within(endpoint, timeout);
    let (mut answering_endpoints, mut late_endpoints) = (vec![first], Vec::new());
    let mut alternatives = (pool.list_alternatives(first).into_iter())
        .filter(|endpoint| !context.hung_endpoints.lock().contains(endpoint));
    let mut requests: FuturesUnordered<_> = alternatives
        .by_ref()
        .take(missing_count + missing_count.div_ceil(2))
        .map(ask_endpoint)
        .collect();
    let (parameters, now_ms) = (pool.verifier.get_parameters(), get_unix_time_ms());
    let is_provable = |key: &LookupKey| {
        let deadline_ms = AbsenceClaim::from(*key).get_deadline_ms(&parameters);
        deadline_ms.is_some_and(|deadline_ms| deadline_ms < now_ms)
    };
    while (keys.iter().zip(&lookups))
        .any(|(key, lookup)| !lookup.is_proved && (missing_count > 0 || is_provable(key)))
    {
        if missing_count == 0 {
            requests.extend(alternatives.by_ref().map(ask_endpoint));
        }
        let Some((endpoint, result)) = requests.next().await else {
            break;
        };
        match result {
            Ok(answers) => {
                missing_count = missing_count.saturating_sub(1);
                answering_endpoints.push(endpoint);
                for (&index, answer) in open_indices.iter().zip(answers) {
                    lookups[index].add_answer(answer);
                }
            }
            Err(error) => {
                pool.record_failure(endpoint, &error);
                if matches!(error, RequestError::Timeout(_)) {
                    context.hung_endpoints.lock().push(endpoint);
                    late_endpoints.push(endpoint);
                }
                requests.extend(alternatives.next().map(ask_endpoint));
            }
        }
    }
    // No current validator is without an answer for a deadline that has passed. So if those that
    // answered are, the only current one may be among those that timed out.
    // The same holds before a deadline, if at most f answered and none of them proves a current slot.
    let settled_ms = get_unix_time_ms().saturating_sub(REQUEST_TIMEOUT.as_millis() as u64);
    let has_only_lagging_answers = |lookups: &[MergedLookup], missing_count: usize| {
        keys.iter().zip(lookups).any(|(key, lookup)| {
            let deadline_ms = AbsenceClaim::from(*key).get_deadline_ms(&parameters);
            (missing_count > 0 || deadline_ms.is_some_and(|deadline_ms| deadline_ms < settled_ms))
                && lookup.state == BodyState::Unknown
                && lookup.uses.is_empty()
        })
    };
    let mut late_requests: FuturesUnordered<_> = (late_endpoints.into_iter())
        .map(|endpoint| ask_within(endpoint, pool.read_timeout))
        .collect();
    // It may have caught up since its first answer.
    let ask_when_current = async |endpoint| {
        wait_for_endpoint_tip(pool, endpoint, now_ms).await;
        ask_endpoint(endpoint).await
    };
    let mut repeated_requests: FuturesUnordered<_> = answering_endpoints
        .into_iter()
        .map(ask_when_current)
        .collect();
    while !late_requests.is_empty() && has_only_lagging_answers(&lookups, missing_count) {
        let (endpoint, result) = tokio::select! {
            Some(response) = late_requests.next() => response,
            Some(response) = repeated_requests.next() => {
                missing_count = 0;
                response
            }
        };
        if let Ok(answers) = result {
            missing_count = missing_count.saturating_sub(1);
            context
                .hung_endpoints
                .lock()
                .retain(|other| *other != endpoint);
            for (&index, answer) in open_indices.iter().zip(answers) {
                lookups[index].add_answer(answer);
            }
        }
    }
    lookups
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

pub(crate) async fn request_lookups(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
    context: &LookupContext,
) -> Result<Vec<MergedLookup>, RequestError> {
    let mut results = request_results(pool, endpoint, keys, true).await?;
    if !context.is_probe {
        remove_unconfirmed_absences(pool, endpoint, &mut results, TransferStatus::Unknown).await;
    }
    let verify_results = || -> delmora_types::Result<Vec<_>> {
        (keys.iter().zip(&mut results))
            .map(|(key, result)| pool.verifier.accept_result((*key).into(), None, result))
            .collect()
    };
    let verdicts = pool.verify_response(endpoint, verify_results).await?;
    let lookups: Vec<_> = (results.into_iter().zip(verdicts))
        .map(|(result, verdict)| convert_result(pool, endpoint, result, verdict))
        .collect::<Result<_, _>>()?;
    if let Some(sender) = &context.use_sender {
        for (key, lookup) in keys.iter().zip(&lookups) {
            (lookup.uses.iter()).for_each(|id_use| drop(sender.send((key.key, id_use.clone()))));
        }
    }
    Ok(lookups)
}

/// Derives the answer from the proved `verdict`. The status counts only without a proof.
fn convert_result(
    pool: &Pool,
    endpoint: EndpointIndex,
    result: TransferResult,
    verdict: Option<Verdict>,
) -> Result<MergedLookup, RequestError> {
    let mut uses = Vec::new();
    if let (Some(transfer), Some(receipt)) = (result.transfer, result.receipt) {
        if transfer.as_ref().get_signature() != receipt.get_signature() {
            return Err(RequestError::from_invalid(
                "the transfer's signature is not the receipt's",
            ));
        }
        let finality = Finality::new(pool.connections[endpoint].validator, receipt);
        uses = vec![(transfer, Box::new(finality))];
    }
    let mut reason = String::new();
    let state = match result.status {
        _ if verdict == Some(Verdict::Expired) => BodyState::Absent,
        _ if !uses.is_empty() => BodyState::Unknown,
        TransferStatus::Pending => BodyState::Pending,
        TransferStatus::Unknown | TransferStatus::Expired => BodyState::Unknown,
        TransferStatus::Indeterminate => {
            let detail = format!("{:?}", result.reason.unwrap_or_default());
            reason = pool.describe_failure(endpoint, detail);
            BodyState::Indeterminate
        }
        status => return Err(RequestError::Invalid(format!("unproved status {status:?}"))),
    };
    Ok(MergedLookup {
        uses,
        state,
        reason,
        is_proved: verdict.is_some(),
    })
}
