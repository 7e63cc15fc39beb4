//! Caps, totals and cycles. The agent's records go to `POST /v1/configuration/records`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::response::Response;
use delmora_types::api::{AccountProof, ProvedState, SettlementStatus};
use delmora_types::settlement::SettlementState;
use delmora_types::{ChainState, MemberId, Slot};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::extract::{Context, Path, Query, parse_field};
use super::openapi::BinaryBody;
use super::response_body::build_response;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;

/// How long a request waits for `min_slot`.
const SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// The memory of one member in a stored state while it is read, with a few cycles and currencies.
const MEMBER_STATE_BYTES: usize = 1024;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StateParameters {
    /// Selects the latest state if it still has this cycle, and otherwise one in which the cycle is closed.
    cycle: Option<u64>,
    /// The answer is 503 unless this validator finalizes this slot within a second.
    min_slot: Option<u64>,
}

fn get_settlement(state: &ChainState) -> Result<&SettlementState, ApiError> {
    let detail = "this network has no settlement agent";
    (state.get_settlement()).ok_or_else(|| ApiError::not_found("settlement", detail.to_owned()))
}

/// Returns the state after a published slot that `parameters` select.
async fn load_state(
    Context { state, caller, .. }: &Context,
    parameters: StateParameters,
) -> Result<Arc<ChainState>, ApiError> {
    let min_slot = Slot(parameters.min_slot.unwrap_or(0).max(1));
    _ = timeout(SLOT_TIMEOUT, state.chain.wait_for_slot(min_slot)).await;
    let slot = state.chain.get_finalized_slot();
    let tip = (state.reader.get_recent_state(slot)).filter(|_| slot >= min_slot);
    let tip = tip.ok_or_else(|| {
        ApiError::service_unavailable(format!("no state of slot {min_slot} or later is in memory"))
    })?;
    let (Some(cycle), Some(settlement)) = (parameters.cycle, tip.get_settlement()) else {
        return Ok(tip);
    };
    let oldest = settlement.get_cycles()[0];
    if !(1..oldest.number).contains(&cycle) {
        return Ok(tip);
    }
    let reservation = caller.connection.memory.start_reservation();
    let member_count = tip.get_statements().get_heads().len();
    reservation.add_bytes(member_count * MEMBER_STATE_BYTES, Priority::Admission)?;
    // N4: the state at the end of the period of a cycle's last slot still has that cycle.
    let period = state.reader.get_statement_period();
    let mut periods = 1..oldest.first_slot.0.div_ceil(period).min(slot.0 / period) + 1;
    // Old history may be unavailable, so the search goes back from the newest period in growing steps.
    let mut step = 1;
    while !periods.is_empty() {
        let number = (periods.end.saturating_sub(step)).max(periods.start.midpoint(periods.end));
        let last_slot = Slot(number * period);
        let reading = (state.chain).read_slot(caller, last_slot, |reader, slot| {
            reader.read_period_state(slot)
        });
        let stored = reading.await?;
        match stored.get_settlement().map(SettlementState::get_cycles) {
            Some([first, ..]) if cycle < first.number => periods.end = number,
            Some([.., last]) if cycle < last.number => return Ok(stored),
            _ => periods.start = number + 1,
        }
        step *= 2;
    }
    let detail = format!("no stored state has the closed cycle {cycle}");
    Err(ApiError::service_unavailable(detail))
}

/// Get the terms of settlement and the latest cycles
///
/// The answer is 404 in a network without a settlement agent.
#[utoipa::path(
    get,
    path = "/v1/settlement",
    responses((status = OK, description = "The unproved status", content((SettlementStatus = "application/json")))),
)]
pub(super) async fn get_status(context: Context) -> Result<Json<SettlementStatus>, ApiError> {
    let tip = context.state.reader.get_chain_state();
    let status = SettlementStatus::new(tip.get_link().slot, get_settlement(&tip)?);
    Ok(Json(status))
}

/// Get the whole state with its proof
///
/// The body is a slot proof, then the snapshot of the state after that slot. It has every member's caps and totals.
#[utoipa::path(
    get,
    path = "/v1/settlement/state",
    params(StateParameters),
    responses((status = OK, description = "The proof and the snapshot", content((BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn get_state(
    context: Context,
    Query(parameters): Query<StateParameters>,
) -> Result<Response, ApiError> {
    let chain_state = load_state(&context, parameters).await?;
    let (caller, slot) = (&context.caller, chain_state.get_link().slot);
    let proof = load_slot_proof(&context.state, caller, slot).await?.value;
    let job = move || ProvedState::encode_body(&chain_state, &proof);
    let body = caller.run_job(WorkClass::Query, job).await?;
    (caller.reservation).add_bytes(body.len(), Priority::Completion)?;
    Ok(build_response(Format::Binary.get_content_type(), body))
}

/// Get a member's caps and totals with their proof
///
/// The answer is 404 in a network without a settlement agent.
#[utoipa::path(
    get,
    path = "/v1/members/{member}/account",
    params(("member" = u32, Path), StateParameters),
    responses((status = OK, description = "The account", content((AccountProof = "application/json")))),
)]
pub(super) async fn get_account(
    context: Context,
    Path(member): Path<String>,
    Query(parameters): Query<StateParameters>,
) -> Result<Response, ApiError> {
    let (caller, member) = (&context.caller, MemberId(parse_field("member", &member)?));
    caller.connection.roles.check_read_access(member)?;
    let chain_state = load_state(&context, parameters).await?;
    get_settlement(&chain_state)?;
    let slot = chain_state.get_link().slot;
    let slot_proof = load_slot_proof(&context.state, caller, slot).await?.value;
    let proof = AccountProof::new(&chain_state, member, slot_proof).ok_or_else(|| {
        ApiError::not_found("member", format!("{member} is not a member in slot {slot}"))
    })?;
    let body = encode_json_line(&proof);
    (caller.reservation).add_bytes(body.len(), Priority::Completion)?;
    Ok(build_response(Format::Json.get_content_type(), body))
}
