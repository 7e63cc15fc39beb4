//! Encoding of transfer results.

use std::convert::Infallible;
use std::{iter, vec};

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use delmora_types::api::{SubmitResponse, TransferResult};
use futures_util::stream;

use super::extract::Context;
use crate::error::ApiError;
use crate::format::Format;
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

/// Returns `results` as a [`SubmitResponse`] in the format that the client accepts.
pub(super) async fn encode_results(
    context: &Context,
    class: WorkClass,
    results: Vec<TransferResult>,
) -> Result<Response, ApiError> {
    let body = match context.response_format {
        Format::Json => encode_json_results(context, results)?,
        Format::Binary => {
            let is_small = results.len() <= MAX_INLINE_BINARY_RESULTS;
            let encode = move || SubmitResponse { results }.encode();
            match is_small {
                true => encode().into(),
                false => context.caller.run_job(class, encode).await?.into(),
            }
        }
    };
    Ok(build_response(
        context.response_format.get_content_type(),
        body,
    ))
}

fn encode_json_results(context: &Context, results: Vec<TransferResult>) -> Result<Body, ApiError> {
    let mut results = results.into_iter();
    let first_chunk = encode_json_chunk(br#"{"results":["#.to_vec(), &mut results);
    if results.len() == 0 {
        return Ok(first_chunk.into());
    }
    let buffer_bytes = HTTP_BUFFER_BYTES + 2 * first_chunk.capacity();
    (context.caller.reservation).add_bytes(buffer_bytes, Priority::Completion)?;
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
