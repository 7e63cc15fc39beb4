//! Lookups of transfers by key, and of the slot proofs that complete their receipts.

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use delmora_types::api::{LookupRequest, MAX_KEYS_PER_LOOKUP, SubmitResponse, TransferResult};
use delmora_types::{AbsenceClaim, MemberId, SlotProof, TransferKey};
use serde::Deserialize;
use utoipa::IntoParams;
use uuid::Uuid;

use super::extract::{Context, Path, Query, parse_field, parse_slot};
use super::openapi::BinaryBody;
use super::request_body::read_body;
use super::response_body::{build_response, encode_results};
use crate::error::ApiError;
use crate::format::{Format, ResultFormat};
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;
use crate::transfers::current_lookup::look_up_current_claims;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LookupParameters {
    /// `false` omits the receipts and transfers, and so reads no block. The default is `true`.
    receipts: Option<bool>,
    /// `true` means that each key is followed by its transfer's `expires_at_ms` u64, or by 2^64 - 1
    /// if that is not known.
    deadlines: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ExpiryParameters {
    /// That field of the transfer. With it, a transfer of any age is found or proved `expired`.
    expires_at_ms: Option<u64>,
}

/// Look up a transfer
///
/// A finalized result has the transfer and its receipt.
#[utoipa::path(
    get,
    path = "/v1/transfers/{member}/{id}",
    params(("member" = u32, Path), ("id" = Uuid, Path), ExpiryParameters),
    responses((status = OK, description = "The result", content((TransferResult = "application/json"), (BinaryBody = "application/vnd.delmora.results.v2")))),
)]
pub(super) async fn get_transfer(
    context: Context,
    Path((member, id)): Path<(String, String)>,
    Query(parameters): Query<ExpiryParameters>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let format = ResultFormat::from_headers(&headers)?;
    let key = TransferKey {
        debtor_member: MemberId(parse_field("member", &member)?),
        id: parse_field::<Uuid>("id", &id)?.into_bytes(),
    };
    let expires_at_ms = parameters
        .expires_at_ms
        .unwrap_or(AbsenceClaim::UNKNOWN_EXPIRY);
    let claims = [AbsenceClaim { key, expires_at_ms }];
    let results = look_up_current_claims(&context.state, &context.caller, &claims, true).await?;
    if format == ResultFormat::Json {
        return Ok(Json(&results[0]).into_response());
    }
    encode_results(&context, format, WorkClass::Query, results).await
}

/// Look up many transfers
///
/// The body is up to 1,000 concatenated keys: `debtor_member` u32, then the 16 bytes of `id`.
#[utoipa::path(
    post,
    path = "/v1/lookups",
    params(LookupParameters),
    request_body(content((BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "One result per key", content((SubmitResponse = "application/json"), (BinaryBody = "application/vnd.delmora.results.v2")))),
)]
pub(super) async fn look_up_transfers(
    context: Context,
    Query(parameters): Query<LookupParameters>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let has_deadlines = parameters.deadlines.unwrap_or(false);
    let max_bytes = MAX_KEYS_PER_LOOKUP * LookupRequest::get_element_bytes(has_deadlines);
    let body = read_body(&context, body, max_bytes).await?;
    let format = ResultFormat::from_headers(&headers)?;
    let claims = LookupRequest::decode_claims(&body, has_deadlines).map_err(|error| {
        ApiError::new(StatusCode::BAD_REQUEST, error.to_string()).with_field("keys")
    })?;
    let results = look_up_current_claims(
        &context.state,
        &context.caller,
        &claims,
        parameters.receipts.unwrap_or(true),
    )
    .await?;
    encode_results(&context, format, WorkClass::Query, results).await
}

/// Get a slot proof
///
/// It is the part that all receipts of the slot share.
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/proof",
    params(("slot" = u64, Path)),
    responses((status = OK, description = "The proof", content((SlotProof = "application/json"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn get_slot_proof(
    context: Context,
    Path(slot): Path<String>,
) -> Result<Response, ApiError> {
    let (slot, state) = (parse_slot(&slot)?, &context.state);
    if !(1..=state.chain.get_finalized_slot().0).contains(&slot.0) {
        return Err(ApiError::not_found(
            "slot",
            format!("slot {slot} is not finalized here"),
        ));
    }
    let proof = load_slot_proof(state, &context.caller, slot).await?.value;
    Ok(match context.response_format {
        Format::Json => Json(proof).into_response(),
        Format::Binary => {
            let bytes = borsh::to_vec(&proof).expect("sequence lengths fit their prefixes");
            build_response(Format::Binary.get_content_type(), bytes)
        }
    })
}
