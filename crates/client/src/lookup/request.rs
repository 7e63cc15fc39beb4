//! One lookup at one validator.

use bytes::Bytes;
use delmora_types::api::{LookupRequest, TransferResult, TransferStatus, Verdict};
use delmora_types::{AbsenceClaim, MemberId, TransferKey};

use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::id_state::IdState;
use crate::old_receipts::remove_unconfirmed_receipts;
use crate::pool::Pool;
use crate::result_verifier::ResultVerifier;
use crate::results::decode_results;
use crate::{LookupKey, generate_transfer_id};

pub(crate) async fn request_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
    has_receipts: bool,
) -> Result<Vec<TransferResult>, RequestError> {
    let response = send_lookup(pool, endpoint, keys, has_receipts).await?;
    decode_results(pool, endpoint, &response, keys.len()).await
}

async fn send_lookup(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
    has_receipts: bool,
) -> Result<Bytes, RequestError> {
    let claims = Vec::from_iter(keys.iter().map(|key| AbsenceClaim::from(*key)));
    let body = LookupRequest::encode_claims(&claims);
    let path = format!("/v1/lookups?deadlines=true&receipts={has_receipts}");
    pool.connections[endpoint]
        .post_binary(&path, body.into())
        .await
}

/// Looks up a new id of `debtor_member`, which needs neither a block nor the history.
pub(super) async fn probe_lookups(
    pool: &Pool,
    endpoint: EndpointIndex,
    debtor_member: MemberId,
) -> Result<(), RequestError> {
    let id = generate_transfer_id();
    let keys = [TransferKey { debtor_member, id }.into()];
    (request_results(pool, endpoint, &keys, false).await).map(drop)
}

pub(super) async fn request_lookups(
    pool: &Pool,
    endpoint: EndpointIndex,
    keys: &[LookupKey],
) -> Result<Vec<IdState>, RequestError> {
    // It stays charged to the validator, which can delay the verification.
    let response = send_lookup(pool, endpoint, keys, true).await?;
    let mut results = decode_results(pool, endpoint, &response, keys.len()).await?;
    let verify_results = |results: &mut [TransferResult]| -> delmora_types::Result<Vec<_>> {
        let mut verifier = ResultVerifier::new(&pool.verifier);
        (keys.iter().zip(results))
            .map(|(key, result)| verifier.accept_result((*key).into(), None, result))
            .collect()
    };
    let mut verdicts = (pool.verify_response(endpoint, || verify_results(&mut results))).await?;
    if remove_unconfirmed_receipts(pool, endpoint, &mut results, TransferStatus::Indeterminate)
        .await?
    {
        verdicts = verify_results(&mut results).map_err(RequestError::from_invalid)?;
    }
    (results.into_iter().zip(verdicts))
        .map(|(result, verdict)| convert_result(pool, endpoint, result, verdict))
        .collect()
}

/// Derives the state from the proofs of `result`. Its status counts only without one.
fn convert_result(
    pool: &Pool,
    endpoint: EndpointIndex,
    mut result: TransferResult,
    verdict: Option<Verdict>,
) -> Result<IdState, RequestError> {
    if let (Some(transfer), Some(receipt)) = (&result.transfer, &result.receipt)
        && transfer.as_ref().get_signature() != receipt.get_signature()
    {
        return Err(RequestError::from_invalid(
            "the transfer's signature is not the receipt's",
        ));
    }
    let validator = pool.connections[endpoint].validator;
    if let Some(state) = IdState::take_proof(&mut result, verdict, None, validator, &pool.verifier)
    {
        return Ok(state);
    }
    match result.status {
        TransferStatus::Pending => Ok(IdState::Pending),
        TransferStatus::Unknown | TransferStatus::Expired => Ok(IdState::Unknown),
        TransferStatus::Indeterminate | TransferStatus::Unmigrated => {
            let detail = format!("{:?}", result.reason.unwrap_or_default());
            Ok(IdState::Indeterminate(
                pool.describe_failure(endpoint, detail),
            ))
        }
        status => Err(RequestError::Invalid(format!("unproved status {status:?}"))),
    }
}
