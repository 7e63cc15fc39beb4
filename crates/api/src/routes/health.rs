//! Status, genesis, metrics and health.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Request, State as Shared};
use axum::response::{IntoResponse, Response};
use delmora_types::Genesis;
use delmora_types::api::{SlotTrace, Status};
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Context, Query, parse_slot};
use super::flow_headers::{find_flow_member, insert_flow_headers};
use super::response_body::build_response;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusParameters {
    /// `false` leaves `peers` empty and omits `health`, which suits frequent probes. The default is `true`.
    peers: Option<bool>,
}

/// Get the validator's status
#[utoipa::path(
    get,
    path = "/v1/status",
    params(StatusParameters),
    responses((status = OK, description = "The status", content((Status = "application/json")))),
)]
pub(super) async fn get_status(
    Shared(state): Shared<Arc<State>>,
    Query(parameters): Query<StatusParameters>,
    request: Request,
) -> Response {
    let connection = (request.extensions().get::<Caller>()).map(|caller| &*caller.connection);
    let member =
        connection.and_then(|connection| find_flow_member(connection.roles, request.headers()));
    let has_peers = parameters.peers.unwrap_or(true);
    let mut status = state.get_status(has_peers);
    if has_peers {
        let health = status.health.insert(state.health.get_health());
        health.unready_reason = state.health.get_unready_reason();
        health.max_finality_ms = state.finality_maximum.lock().get_latency_ms(health.time_ms);
    }
    let mut response = Json(status).into_response();
    insert_flow_headers(&state, connection, member, response.headers_mut());
    response
}

/// Get this validator's observations of a recent slot
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/trace",
    params(("slot" = u64, Path, description = "A finalized slot of the last 172,800")),
    responses((status = OK, description = "The trace", content((SlotTrace = "application/json")))),
)]
pub(super) async fn get_slot_trace(
    context: Context,
    Path(slot): Path<String>,
) -> Result<Json<SlotTrace>, ApiError> {
    let (health, slot) = (context.state.health.clone(), parse_slot(&slot)?);
    let job = move || health.read_slot_trace(slot);
    let trace = context.caller.run_job(WorkClass::Query, job).await?;
    trace.map(Json).ok_or_else(|| {
        let detail =
            format!("no trace of slot {slot}: it is not finalized, is too old, or was skipped");
        ApiError::not_found("slot", detail)
    })
}

/// Get the genesis
#[utoipa::path(
    get,
    path = "/v1/genesis",
    responses((status = OK, description = "The genesis", content((Genesis = "application/json")))),
)]
pub(super) async fn get_genesis(Shared(state): Shared<Arc<State>>) -> Response {
    let body = (state.genesis_json).get_or_init(|| encode_json_line(&state.genesis));
    build_response(Format::Json.get_content_type(), body.clone())
}

/// Get Prometheus metrics
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = OK, description = "The metrics", content((String = "application/openmetrics-text")))),
)]
pub(super) async fn get_metrics(Shared(state): Shared<Arc<State>>) -> Response {
    build_response(METRICS_CONTENT_TYPE, state.health.render_metrics())
}

/// Check that the process responds
#[utoipa::path(
    get,
    path = "/livez",
    responses((status = OK, description = "The process responds", content((String = "text/plain")))),
)]
pub(super) async fn get_liveness(
    Shared(state): Shared<Arc<State>>,
) -> Result<&'static str, ApiError> {
    match state.health.get_liveness_failure() {
        Some(reason) => Err(ApiError::service_unavailable(reason)),
        None => Ok("ok\n"),
    }
}

/// Check that the validator is caught up, signing and finalizing
#[utoipa::path(
    get,
    path = "/readyz",
    responses((status = OK, description = "The validator is healthy", content((String = "text/plain")))),
)]
pub(super) async fn get_readiness(Shared(state): Shared<Arc<State>>) -> Result<String, ApiError> {
    if let Some(reason) = state.health.get_unready_reason() {
        return Err(ApiError::service_unavailable(reason));
    }
    state.check_ready()?;
    let warnings = state.health.get_health().warnings.into_iter();
    Ok(warnings.fold("ok\n".to_owned(), |body, warning| {
        format!("{body}warning: {warning}\n")
    }))
}
