//! `POST /v1/padding`.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use delmora_types::api::{BINARY_CONTENT_TYPE, MAX_PADDING_BYTES};

use super::extract::Context;
use super::openapi::BinaryBody;
use super::request_body::read_body;
use super::response_body::build_response;
use crate::error::ApiError;

/// A request has about this many times the bytes of its receipts.
const RESPONSE_DIVISOR: usize = 4;

/// Warm up a connection
///
/// Discards a body of up to 2 MiB, and returns a quarter as many zero bytes. That opens TCP's congestion
/// windows before a failover needs them.
#[utoipa::path(
    post,
    path = "/v1/padding",
    request_body(content((BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "Zero bytes", content((BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn exchange_padding(context: Context, body: Body) -> Result<Response, ApiError> {
    let byte_count = read_body(&context, body, MAX_PADDING_BYTES).await?.len();
    let padding = Bytes::from(vec![0; byte_count / RESPONSE_DIVISOR]);
    Ok(build_response(BINARY_CONTENT_TYPE, padding))
}
