//! Caps, totals and cycles. The agent's records go to `POST /v1/configuration/records`.

use std::convert::Infallible;
use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use delmora_types::api::{AccountProof, SettlementStatus};
use delmora_types::settlement::{Account, Cycle, SettlementState};
use delmora_types::{ChainState, MemberId, Slot};
use futures_util::stream;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::cycle_search::CycleSearch;
use super::extract::{Context, Path, Query, parse_field};
use super::openapi::BinaryBody;
use super::response_body::build_response;
use crate::ChainReader;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::charged::Charged;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::load_slot_proof;

/// How long a request waits for `min_slot`.
const SLOT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StateParameters {
    /// Selects the latest state if it still has this cycle, and otherwise one in which the cycle is closed.
    cycle: Option<u64>,
    /// The answer is 503 unless this validator finalizes this slot within a second.
    min_slot: Option<u64>,
    /// Selects the latest kept state through this slot instead, whatever its cycles.
    max_slot: Option<u64>,
}

/// The snapshot of the state after `slot`.
struct EncodedState {
    slot: Slot,
    bytes: Vec<u8>,
}

impl AsRef<[u8]> for EncodedState {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn count_account_bytes(account: &Account) -> usize {
    let currencies = account.currencies.iter();
    let totals_bytes: usize =
        (currencies.map(|currency| size_of_val(&currency.cycle_totals[..]))).sum();
    totals_bytes + size_of_val(&account.currencies[..]) + size_of_val(&account.cycles[..])
}

fn get_settlement(state: &ChainState) -> Result<&SettlementState, ApiError> {
    let detail = "this network has no settlement agent";
    (state.get_settlement()).ok_or_else(|| ApiError::not_found("settlement", detail.to_owned()))
}

fn get_cycles(state: &ChainState) -> &[Cycle] {
    (state.get_settlement()).map_or(&[], SettlementState::get_cycles)
}

/// Returns what `extract` takes from the state after a published slot that `parameters` select.
/// No state outlives that call, so no waiting request holds one. `tip_class` runs it for the latest state.
async fn read_state<T: Send + 'static>(
    Context { state, caller, .. }: &Context,
    parameters: StateParameters,
    tip_class: Option<WorkClass>,
    extract: impl Fn(&ChainState) -> Result<Charged<T>, ApiError> + Clone + Send + Sync + 'static,
) -> Result<Charged<T>, ApiError> {
    let min_slot = Slot(parameters.min_slot.unwrap_or(0).max(1));
    _ = timeout(SLOT_TIMEOUT, state.chain.wait_for_slot(min_slot)).await;
    let (cycle, period) = (
        parameters.cycle.unwrap_or(0),
        state.reader.get_statement_period(),
    );
    let classes = [WorkClass::LocalState, WorkClass::ColdState];
    let finalized_slot = state.chain.get_finalized_slot();
    let last_slot = (parameters.max_slot.map(Slot)).filter(|slot| *slot < finalized_slot);
    if let Some(Slot(slot)) = last_slot.filter(|slot| state.get_recent_state(*slot).is_none()) {
        if slot < period {
            let detail = format!("no state through slot {slot} is kept");
            return Err(ApiError::service_unavailable(detail));
        }
        let read =
            move |reader: &dyn ChainReader, slot| Ok(extract(&*reader.read_period_state(slot)?));
        return (state.chain)
            .read_slot_as(caller, Slot(slot - slot % period), classes, read)
            .await?;
    }
    let (tip_state, extract_tip) = (state.clone(), extract.clone());
    let read_tip = move || {
        let slot = last_slot.unwrap_or_else(|| tip_state.chain.get_finalized_slot());
        let tip = (tip_state.get_recent_state(slot)).filter(|_| slot >= min_slot);
        let tip = tip.ok_or_else(|| {
            ApiError::service_unavailable(format!(
                "no state of slot {min_slot} or later is in memory"
            ))
        })?;
        match CycleSearch::start(cycle, period, slot, get_cycles(&tip))
            .filter(|_| last_slot.is_none())
        {
            Some(search) => Ok(Continue(search)),
            None => extract_tip(&tip).map(Break),
        }
    };
    let selection = match tip_class {
        Some(class) => caller.run_job(class, read_tip).await??,
        None => read_tip()?,
    };
    let mut search = match selection {
        Break(output) => return Ok(output),
        Continue(search) => search,
    };
    while let Some(number) = search.select_period() {
        let (extract, current_search) = (extract.clone(), search.clone());
        let read_period = move |reader: &dyn ChainReader, slot| {
            let (stored, mut next_search) =
                (reader.read_period_state(slot)?, current_search.clone());
            Ok(
                match next_search.record_state(number, get_cycles(&stored)) {
                    true => Break(extract(&stored)),
                    false => Continue(next_search),
                },
            )
        };
        let reading =
            (state.chain).read_slot_as(caller, Slot(number * period), classes, read_period);
        match reading.await {
            Ok(Break(result)) => return result,
            Ok(Continue(next_search)) => search = next_search,
            Err(_) if search.record_failure() => {}
            Err(error) => return Err(error),
        }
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
    let tip = context.state.get_tip();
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
    const REASON: &str = "sequence lengths fit their prefixes";
    let memory = context.caller.connection.memory.clone();
    let encode_snapshot = move |state: &ChainState| {
        let snapshot = state.to_snapshot();
        let byte_count = borsh::object_length(&snapshot).expect(REASON);
        Charged::build(&memory, byte_count, Priority::Completion, || {
            let mut bytes = Vec::with_capacity(byte_count);
            borsh::to_writer(&mut bytes, &snapshot).expect(REASON);
            EncodedState {
                slot: state.get_link().slot,
                bytes,
            }
        })
    };
    let tip_class = Some(WorkClass::LocalState);
    let encoded = read_state(&context, parameters, tip_class, encode_snapshot).await?;
    let proof = load_slot_proof(&context.state, &context.caller, encoded.slot).await?;
    (context.caller.reservation).add_bytes(proof.byte_size, Priority::Completion)?;
    let chunks = [
        borsh::to_vec(&proof.value).expect(REASON).into(),
        Bytes::from(encoded),
    ];
    let byte_count: usize = chunks.iter().map(Bytes::len).sum();
    let body = Body::from_stream(stream::iter(chunks.map(Ok::<_, Infallible>)));
    let mut response = build_response(Format::Binary.get_content_type(), body);
    (response.headers_mut()).insert(CONTENT_LENGTH, byte_count.into());
    Ok(response)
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
    let memory = caller.connection.memory.clone();
    let extract_account = move |state: &ChainState| {
        let (account, slot) = (
            get_settlement(state)?.build_account(member),
            state.get_link().slot,
        );
        let (account, (head, path)) = account
            .zip(state.get_statements().build_proof(member))
            .ok_or_else(|| {
                ApiError::not_found("member", format!("{member} is not a member in slot {slot}"))
            })?;
        let byte_count = count_account_bytes(&account) + size_of_val(&path[..]);
        Charged::build(&memory, byte_count, Priority::Admission, || {
            (slot, account, head, path)
        })
    };
    let extracted = read_state(&context, parameters, None, extract_account).await?;
    let slot_proof = load_slot_proof(&context.state, caller, extracted.0)
        .await?
        .value;
    let (_, account, head, path) = (*extracted).clone();
    let proof = AccountProof {
        account,
        head,
        path,
        slot_proof,
    };
    let body = encode_json_line(&proof);
    (caller.reservation).add_bytes(body.len(), Priority::Completion)?;
    Ok(build_response(Format::Json.get_content_type(), body))
}
