//! Blocks, block streams, chain proofs and the search by time.

use axum::Json;
use axum::body::Body;
use axum::response::Response;
use delmora_types::api::{BINARY_CONTENT_TYPE, BlockStreamItem, BlockSummary, SlotAtTime};
use delmora_types::{ChainProof, FinalizedBlock, Slot};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::extract::{Context, Path, Query, StreamCheck, UncheckedContext, parse_slot};
use super::openapi::BinaryBody;
use super::response_body::build_response;
use crate::block_source::{BLOCK_CHUNK_BYTES, BlockSource};
use crate::block_stream::{BlockWriter, SlotRange};
use crate::body_writer::BodyWriter;
use crate::error::ApiError;
use crate::format::Format;
use crate::proofs::load_proof;

pub(super) const JSON_LINES_CONTENT_TYPE: &str = "application/x-ndjson";
const DEFAULT_PROOF_TIMEOUT_MS: u64 = 2000;
const SUMMARY_CHUNK_BYTES: usize = 1 << 10;

fn spawn_writer<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
    Context { state, caller, .. }: Context,
    chunk_bytes: usize,
    produce: impl FnOnce(BlockWriter) -> F,
) -> Result<Body, ApiError> {
    BodyWriter::spawn_producer(
        &caller.clone(),
        state.stream_cancellation.clone(),
        chunk_bytes,
        |body| {
            produce(BlockWriter {
                state,
                caller,
                body,
            })
        },
    )
}

/// Get a finalized block
#[utoipa::path(
    get,
    path = "/v1/blocks/{slot}",
    params(("slot" = u64, Path)),
    responses((status = OK, description = "The block", content((FinalizedBlock = "application/json"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn get_block(
    context: Context,
    Path(slot): Path<String>,
) -> Result<Response, ApiError> {
    let (slot, format) = (parse_slot(&slot)?, context.response_format);
    let finalized_slot = context.state.chain.get_finalized_slot();
    if !(Slot(1)..=finalized_slot).contains(&slot) {
        let detail =
            format!("slot {slot} has no block; slots count from 1 and {finalized_slot} are final");
        return Err(ApiError::not_found("slot", detail).with_limit(finalized_slot.0));
    }
    let source = BlockSource::open(&context.state, &context.caller, slot, format).await?;
    let body = spawn_writer(context, BLOCK_CHUNK_BYTES, async move |writer| {
        writer
            .write_block(source, BlockStreamItem::PREFIX_BYTES)
            .await
    })?;
    Ok(build_response(format.get_content_type(), body))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RangeParameters {
    /// The first slot. The default is 1.
    from: Option<u64>,
    /// The last slot, inclusive. Without it the response follows the chain.
    to: Option<u64>,
}

impl RangeParameters {
    pub fn validate_range(self) -> Result<SlotRange, ApiError> {
        let from = self.from.unwrap_or(1);
        if from == 0 {
            return Err(ApiError::invalid_field("from", "slots count from 1").with_limit(1));
        }
        if let Some(to) = self.to.filter(|to| *to < from) {
            let cause = format!("{to} is below from = {from}");
            return Err(ApiError::invalid_field("to", cause).with_limit(from));
        }
        Ok(SlotRange {
            from: Slot(from),
            to: self.to.map(Slot),
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamParameters {
    /// Interleave chain proofs with the blocks. Binary responses only.
    proofs: Option<bool>,
}

/// Stream finalized blocks
///
/// Blocks arrive in slot order without gaps. The response waits for slots that are not final yet.
#[utoipa::path(
    get,
    path = "/v1/blocks",
    params(RangeParameters, StreamParameters),
    responses((status = OK, description = "One block per line or frame", content((FinalizedBlock = "application/x-ndjson"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn stream_blocks(
    _: StreamCheck,
    context: Context,
    Query(range): Query<RangeParameters>,
    Query(parameters): Query<StreamParameters>,
) -> Result<Response, ApiError> {
    let (range, format) = (range.validate_range()?, context.response_format);
    let with_proofs = parameters.proofs.unwrap_or(false);
    let content_type = match format {
        Format::Binary => BINARY_CONTENT_TYPE,
        Format::Json if with_proofs => {
            let cause = format!("requires the header Accept: {BINARY_CONTENT_TYPE}");
            return Err(ApiError::invalid_field("proofs", cause));
        }
        Format::Json => JSON_LINES_CONTENT_TYPE,
    };
    let body = spawn_writer(context, BLOCK_CHUNK_BYTES, |writer| {
        writer.write_blocks(range, format, with_proofs)
    })?;
    Ok(build_response(content_type, body))
}

/// Stream block summaries
///
/// Like the block stream, without transfers and signatures. A validator that is catching up serves
/// it only if `to` is at most its finalized slot.
#[utoipa::path(
    get,
    path = "/v1/block-summaries",
    params(RangeParameters),
    responses((status = OK, description = "One summary per line", content((BlockSummary = "application/x-ndjson")))),
)]
pub(super) async fn stream_summaries(
    _: StreamCheck,
    UncheckedContext(context): UncheckedContext,
    Query(range): Query<RangeParameters>,
) -> Result<Response, ApiError> {
    let (range, state) = (range.validate_range()?, &context.state);
    // Such a range is immutable, so no catch-up changes the response.
    let is_finalized = (range.to).is_some_and(|to| to <= state.chain.get_finalized_slot());
    if !is_finalized || state.stream_cancellation.is_cancelled() {
        state.check_ready()?;
    }
    let body = spawn_writer(context, SUMMARY_CHUNK_BYTES, |writer| {
        writer.write_summaries(range)
    })?;
    Ok(build_response(JSON_LINES_CONTENT_TYPE, body))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofParameters {
    /// How long to wait for a proof: 0 to 60,000, by default 2,000.
    timeout_ms: Option<u64>,
}

/// Get a proof of the chain hash
///
/// Proves the requested slot if the slot `window` later is final, and otherwise the slot of the
/// latest checkpoint at or after it.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{slot}",
    params(("slot" = u64, Path), ProofParameters),
    responses((status = OK, description = "The proof", content((ChainProof = "application/json")))),
)]
pub(super) async fn get_chain_proof(
    context: Context,
    Path(slot): Path<String>,
    Query(parameters): Query<ProofParameters>,
) -> Result<Json<ChainProof>, ApiError> {
    let slot = parse_slot(&slot)?;
    let timeout = context.parse_timeout(parameters.timeout_ms, DEFAULT_PROOF_TIMEOUT_MS)?;
    let deadline = Instant::now() + timeout;
    let (state, caller) = (&context.state, &context.caller);
    let slot_finalized = tokio::time::timeout_at(deadline, state.chain.wait_for_slot(slot));
    state
        .stream_cancellation
        .run_until_cancelled(slot_finalized)
        .await;
    let mut changes = None;
    loop {
        if let Some(proof) = load_proof(state, caller, slot).await? {
            return Ok(Json(proof));
        }
        state.check_ready()?;
        if Instant::now() >= deadline {
            let detail = format!("no checkpoint covers slot {slot} yet");
            return Err(ApiError::not_found("slot", detail));
        }
        let change = state.proof_watch.wait_for_change(&mut changes);
        let waiting = tokio::time::timeout_at(deadline, change);
        state.stream_cancellation.run_until_cancelled(waiting).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimeParameters {
    /// Unix time in milliseconds.
    timestamp_ms: u64,
}

/// Find the first slot at or after a time
#[utoipa::path(
    get,
    path = "/v1/slots",
    params(TimeParameters),
    responses((status = OK, description = "The slot", content((SlotAtTime = "application/json")))),
)]
pub(super) async fn find_slot(
    context: Context,
    Query(TimeParameters { timestamp_ms }): Query<TimeParameters>,
) -> Result<Json<SlotAtTime>, ApiError> {
    let (chain, caller) = (&context.state.chain, &context.caller);
    let end = chain.get_finalized_slot().0 + 1;
    // Timestamps are not monotonic, but `window_start_ms` is, and no timestamp exceeds it (S5).
    // The search finds the first slot that can match; by S2 the slot `window` later does.
    let can_match = |slot| async move {
        Ok(chain
            .load_slot_summary(caller, slot)
            .await?
            .link
            .window_start_ms
            >= timestamp_ms)
    };
    // The cold store is read only if the answer can be there.
    let is_local = |slot| std::future::ready(Ok(context.state.reader.is_slot_local(slot)));
    let first_local = find_first_slot(1..end, is_local).await?;
    let mut low = find_first_slot(first_local..end, can_match).await?;
    if low == first_local {
        low = find_first_slot(1..first_local, can_match).await?;
    }
    for slot in (low..end).map(Slot) {
        let header = chain.load_slot_summary(caller, slot).await?.header;
        if header.timestamp_ms >= timestamp_ms {
            let timestamp_ms = header.timestamp_ms;
            return Ok(Json(SlotAtTime { slot, timestamp_ms }));
        }
    }
    let detail = format!("no finalized block is stamped at or after {timestamp_ms}");
    Err(ApiError::not_found("timestamp_ms", detail))
}

/// Returns the first of `slots` for which the monotonic `predicate` holds, or their end.
async fn find_first_slot<F: Future<Output = Result<bool, ApiError>>>(
    mut slots: std::ops::Range<u64>,
    predicate: impl Fn(Slot) -> F,
) -> Result<u64, ApiError> {
    while !slots.is_empty() {
        let middle = slots.start.midpoint(slots.end);
        match predicate(Slot(middle)).await? {
            true => slots.end = middle,
            false => slots.start = middle + 1,
        }
    }
    Ok(slots.start)
}
