//! The configuration, its proofs and its changes.

use axum::body::{Body, Bytes};
use axum::response::Response;
use delmora_types::Configuration;
use delmora_types::api::{ChangeStatus, ConfigurationProofPage, RecordRequest};
use delmora_types::governance::Change;
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Context, ContextAfterRetirement, Query};
use super::openapi::BinaryBody;
use super::request_body::{decode_json, read_body};
use super::response_body::build_response;
use crate::access::Audience;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::records;
use crate::state::State;

const PROOFS_PER_PAGE: usize = 16;
/// JSON takes up to eight times the bytes of a record's batch.
const MAX_BODY_BYTES: usize = 16 * RecordRequest::MAX_BATCH_BYTES;
/// The memory of a buffered JSON array or object, and of each further value in one.
const BUFFERED_CONTAINER_BYTES: usize = 288;
const BUFFERED_VALUE_BYTES: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofParameters {
    /// The number of the last configuration that the client knows. The default is 0, the genesis.
    after: Option<u64>,
}

/// Runs `encode` off the I/O thread, and charges the response to the client.
async fn respond_with_bytes(
    context: &Context,
    format: Format,
    encode: impl FnOnce(&State) -> Result<Bytes, ApiError> + Send + 'static,
) -> Result<Response, ApiError> {
    let state = context.state.clone();
    let job = move || encode(&state);
    let body = context.caller.run_job(WorkClass::Query, job).await??;
    (context.caller.reservation).add_bytes(body.len(), Priority::Completion)?;
    Ok(build_response(format.get_content_type(), body))
}

/// Reads a change or a record, and charges the memory in which its decoder buffers each value of a tagged type.
async fn read_change_body(context: &Context, body: Body) -> Result<Bytes, ApiError> {
    let body = read_body(context, body, MAX_BODY_BYTES).await?;
    let get_cost = |byte: &u8| match byte {
        b'[' | b'{' => BUFFERED_CONTAINER_BYTES,
        b',' => BUFFERED_VALUE_BYTES,
        _ => 0,
    };
    (context.caller.reservation).add_bytes(body.iter().map(get_cost).sum(), Priority::Admission)?;
    Ok(body)
}

/// Like [`respond_with_bytes`], for the JSON encoding of the result of `job`.
async fn respond_with_job<T: serde::Serialize>(
    context: &Context,
    job: impl FnOnce(&State) -> Result<T, ApiError> + Send + 'static,
) -> Result<Response, ApiError> {
    let encode = move |state: &State| job(state).map(|value| encode_json_line(&value));
    respond_with_bytes(context, Format::Json, encode).await
}

/// Get the configuration in force
///
/// It is that of the slot after this validator's finalized slot.
#[utoipa::path(
    get,
    path = "/v1/configuration",
    responses((status = OK, description = "The configuration", content((Configuration = "application/json")))),
)]
pub(super) async fn get_configuration(context: Context) -> Result<Response, ApiError> {
    let job = |state: &State| Ok(state.get_tip().get_configuration().clone());
    respond_with_job(&context, job).await
}

/// List the proofs of configurations
///
/// Each is signed by the validators of the configuration before it. A page has up to 16. A retired
/// validator still answers.
#[utoipa::path(
    get,
    path = "/v1/configuration/proofs",
    params(ProofParameters),
    responses((status = OK, description = "The proofs, in order", content((ConfigurationProofPage = "application/json")))),
)]
pub(super) async fn list_proofs(
    ContextAfterRetirement(context): ContextAfterRetirement,
    Query(parameters): Query<ProofParameters>,
) -> Result<Response, ApiError> {
    let job = move |state: &State| {
        let after = parameters.after.unwrap_or(0);
        let mut proofs = state
            .reader
            .list_configuration_proofs(after, PROOFS_PER_PAGE + 1);
        let has_more = proofs.len() > PROOFS_PER_PAGE;
        proofs.truncate(PROOFS_PER_PAGE);
        Ok(ConfigurationProofPage { proofs, has_more })
    };
    respond_with_job(&context, job).await
}

/// Get the state of changes
#[utoipa::path(
    get,
    path = "/v1/configuration/changes",
    responses((status = OK, description = "The state", content((ChangeStatus = "application/json")))),
)]
pub(super) async fn get_change_status(context: Context) -> Result<Response, ApiError> {
    let job = |state: &State| Ok(ChangeStatus::from(&*state.get_tip()));
    respond_with_job(&context, job).await
}

/// Get the preimage of the latest schedule hash
///
/// The body is this validator's finalized slot as a big-endian u64, then the bytes that the
/// `schedule_hash` of that slot covers. The answer is 404 under protocol version 1.
#[utoipa::path(
    get,
    path = "/v1/configuration/schedule",
    responses((status = OK, description = "The slot and the preimage", content((BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn get_schedule(context: Context) -> Result<Response, ApiError> {
    let encode = |state: &State| {
        let slot = state.chain.get_finalized_slot();
        let chain_state = state.get_recent_state(slot).filter(|_| slot.0 > 0);
        let chain_state = chain_state.ok_or_else(|| {
            ApiError::service_unavailable(format!("no schedule of slot {slot} is in memory"))
        })?;
        if !chain_state
            .get_configuration()
            .get_rules()
            .has_execution_summary()
        {
            let detail = format!("slot {slot} ran protocol version 1, which has no schedule_hash");
            return Err(ApiError::not_found("slot", detail));
        }
        let schedule = chain_state.encode_schedule(slot);
        Ok([&slot.0.to_be_bytes()[..], &schedule].concat().into())
    };
    respond_with_bytes(&context, Format::Binary, encode).await
}

/// Check a change without approvals
///
/// Nothing is submitted. The answer is 422, with the cause, if the next slot would skip the change.
#[utoipa::path(
    post,
    path = "/v1/configuration/dry-run",
    request_body(content((Change = "application/json"))),
    responses((status = OK, description = "The state in which the change is valid", content((ChangeStatus = "application/json")))),
)]
pub(super) async fn check_change(context: Context, body: Body) -> Result<Response, ApiError> {
    let body = read_change_body(&context, body).await?;
    let job = move |state: &State| {
        let tip = state.get_tip();
        records::check_change(state, &tip, decode_json(&body)?)?;
        Ok(ChangeStatus::from(&*tip))
    };
    respond_with_job(&context, job).await
}

/// Check the effect of a change
///
/// No configuration shows the terms of settlement, the limits on ids or the leader regions. The answer
/// is 422 if this validator's finalized state has other values of these than the change sets.
#[utoipa::path(
    post,
    path = "/v1/configuration/effect",
    request_body(content((Change = "application/json"))),
    responses((status = OK, description = "The state that has those values", content((ChangeStatus = "application/json")))),
)]
pub(super) async fn check_effect(context: Context, body: Body) -> Result<Response, ApiError> {
    let body = read_change_body(&context, body).await?;
    let job = move |state: &State| {
        let tip = state.get_tip();
        (tip.check_effect(&decode_json(&body)?)).map_err(records::convert_error)?;
        Ok(ChangeStatus::from(&*tip))
    };
    respond_with_job(&context, job).await
}

/// Submit a record
///
/// The answer is 422, with the cause, if the next slot would skip the record. An accepted record is not
/// stored: send it again until it is executed. A member may submit only its own suspension or key
/// retirement, and an auditor only a record of the settlement agent.
#[utoipa::path(
    post,
    path = "/v1/configuration/records",
    request_body(content((RecordRequest = "application/json"))),
    responses((status = OK, description = "The state in which the record was accepted", content((ChangeStatus = "application/json")))),
)]
pub(super) async fn submit_record(context: Context, body: Body) -> Result<Response, ApiError> {
    let body = read_change_body(&context, body).await?;
    let roles = context.caller.connection.roles;
    let job = move |state: &State| {
        let request = decode_json(&body)?;
        match (roles.check_audience(Audience::Operator), &request) {
            (
                Err(_),
                RecordRequest::Suspension { member, .. }
                | RecordRequest::KeyRetirement { member, .. },
            ) => roles.check_submit_access(*member),
            (_, RecordRequest::Settlement { .. }) => {
                roles.check_audience(Audience::AuditorOrOperator)
            }
            (result, _) => result,
        }?;
        let tip = state.get_tip();
        records::admit_record(state, &tip, request.into())?;
        Ok(ChangeStatus::from(&*tip))
    };
    respond_with_job(&context, job).await
}
