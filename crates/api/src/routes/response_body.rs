//! Encoding of transfer results.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::{iter, vec};

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use delmora_types::api::{
    MAX_OMITTED_SLOT_PROOFS, RESULTS_CONTENT_TYPE, SubmitResponse, TransferResult,
};
use delmora_types::{Receipt, Slot, SlotProof};
use futures_util::stream;

use super::extract::Context;
use crate::error::ApiError;
use crate::format::{Format, ResultFormat};
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::limits::HTTP_BUFFER_BYTES;

/// A JSON receipt is 12 kB at 100 validators, so a long response is encoded as the client reads it.
const JSON_CHUNK_BYTES: usize = 16 << 10;
/// Binary responses up to this length are encoded on the I/O thread.
const MAX_INLINE_BINARY_RESULTS: usize = 512;

pub(super) fn build_response(content_type: &'static str, body: impl Into<Body>) -> Response {
    let content_type = header::HeaderValue::from_static(content_type);
    ([(header::CONTENT_TYPE, content_type)], body.into()).into_response()
}

/// Returns `results` as a [`SubmitResponse`].
pub(super) async fn encode_results(
    context: &Context,
    format: ResultFormat,
    class: WorkClass,
    results: Vec<TransferResult>,
) -> Result<Response, ApiError> {
    let ResultFormat::Binary {
        has_each_proof_once,
    } = format
    else {
        let body = encode_json_results(context, results)?;
        return Ok(build_response(Format::Json.get_content_type(), body));
    };
    let is_small = results.len() <= MAX_INLINE_BINARY_RESULTS;
    let connection = context.caller.connection.clone();
    let encode = move || {
        SubmitResponse { results }.encode_partially(|proofs| {
            if has_each_proof_once {
                remove_sent_proofs(proofs, &mut connection.proved_slots.lock());
            }
        })
    };
    let body = match is_small {
        true => encode(),
        false => context.caller.run_job(class, encode).await?,
    };
    Ok(build_response(RESULTS_CONTENT_TYPE, body))
}

/// Removes the proofs of `proved_slots`, and adds the slots of the others to it.
fn remove_sent_proofs(proofs: &mut Vec<&SlotProof>, proved_slots: &mut VecDeque<Slot>) {
    proofs.retain(|proof| !proved_slots.contains(&proof.header.slot));
    for proof in proofs {
        proved_slots.truncate(MAX_OMITTED_SLOT_PROOFS - 1);
        proved_slots.push_front(proof.header.slot);
    }
}

fn encode_json_results(context: &Context, results: Vec<TransferResult>) -> Result<Body, ApiError> {
    let mut results = results.into_iter();
    let first_chunk = encode_json_chunk(br#"{"results":["#.to_vec(), &mut results);
    if results.len() == 0 {
        return Ok(first_chunk.into());
    }
    let buffer_bytes = HTTP_BUFFER_BYTES + 2 * first_chunk.capacity();
    // A slow reader keeps the proofs of whole batches alive, beyond its own paths.
    let receipts = (results.as_slice().iter()).flat_map(|result| {
        result
            .receipt
            .iter()
            .chain(result.repeat_receipt.as_deref())
    });
    let byte_count = buffer_bytes + Receipt::sum_shared_bytes(receipts);
    (context.caller.reservation).add_bytes(byte_count, Priority::Completion)?;
    let encode_next = move || (results.len() > 0).then(|| encode_json_chunk(vec![], &mut results));
    let chunks = iter::once(first_chunk).chain(iter::from_fn(encode_next));
    Ok(Body::from_stream(stream::iter(
        chunks.map(Ok::<_, Infallible>),
    )))
}

/// Appends the next results of a [`SubmitResponse`] to `chunk`, and its end after the last one.
fn encode_json_chunk(mut chunk: Vec<u8>, results: &mut vec::IntoIter<TransferResult>) -> Vec<u8> {
    while chunk.len() < JSON_CHUNK_BYTES
        && let Some(result) = results.next()
    {
        serde_json::to_writer(&mut chunk, &result).expect("results serialize to JSON");
        chunk.push(b',');
    }
    if results.len() == 0 {
        chunk.pop_if(|byte| *byte == b',');
        chunk.extend(b"]}");
    }
    chunk
}
