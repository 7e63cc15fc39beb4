//! A member's statement.

use axum::response::Response;
use delmora_types::MemberId;
use delmora_types::api::{BINARY_CONTENT_TYPE, StatementFrame, StatementRange};

use super::blocks::{JSON_LINES_CONTENT_TYPE, RangeParameters};
use super::extract::{Context, Path, Query, StreamCheck, parse_field};
use super::openapi::BinaryBody;
use super::response_body::build_response;
use crate::block_stream::SlotRange;
use crate::body_writer::BodyWriter;
use crate::error::ApiError;
use crate::format::Format;
use crate::statement_stream::{CHUNK_BYTES, StatementStream};

/// Stream a member's statement
///
/// The applied transfers that the member sent or received, numbered without gaps, with proofs that
/// none is omitted. The response waits for slots that are not final yet.
#[utoipa::path(
    get,
    path = "/v1/members/{member}/statement",
    params(("member" = u32, Path), RangeParameters),
    responses((status = OK, description = "One frame per line", content((StatementFrame = "application/x-ndjson"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn stream_statement(
    _: StreamCheck,
    Context {
        state,
        caller,
        response_format,
    }: Context,
    Path(member): Path<String>,
    Query(range): Query<RangeParameters>,
) -> Result<Response, ApiError> {
    let member = MemberId(parse_field("member", &member)?);
    caller.connection.roles.check_read_access(member)?;
    let SlotRange { from, to } = range.validate_range()?;
    let (cancellation, range) = (
        state.stream_cancellation.clone(),
        StatementRange { member, from, to },
    );
    let opening = Box::pin(StatementStream::open(
        state.clone(),
        caller.clone(),
        range,
        response_format,
    ));
    let stream = cancellation
        .run_until_cancelled(opening)
        .await
        .ok_or_else(|| {
            state
                .check_ready()
                .err()
                .unwrap_or_else(ApiError::shutting_down)
        })??;
    let body = BodyWriter::spawn_producer(&caller, cancellation, CHUNK_BYTES, |body| {
        stream.write_frames(body)
    })?;
    let content_type = match response_format {
        Format::Binary => BINARY_CONTENT_TYPE,
        Format::Json => JSON_LINES_CONTENT_TYPE,
    };
    Ok(build_response(content_type, body))
}
