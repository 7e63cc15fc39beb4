//! Charges each request to its client, from its arrival until its response is written.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::Version;
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tower_service::Service;

use super::pool::ConnectionPool;
use crate::isolation::connection::{Caller, Connection};
use crate::isolation::memory::{ConnectionMemory, Priority, Reservation};

/// The HTTP stream, the task and the handler's future of one open request.
const REQUEST_BYTES: usize = 7 << 10;
/// What a decoded header field takes beside its name and value.
const FIELD_BYTES: usize = 200;
/// The part of [`REQUEST_BYTES`] that covers the head.
const ORDINARY_HEAD_BYTES: usize = 3 << 10;
/// The memory of a refusal, which it takes until the client reads it.
const REFUSAL_BYTES: usize = 3 << 10;
/// Their clients take a refusal for a failure of the validator, so they are admitted while new work is not.
const PROBE_PATHS: [&str; 4] = ["/v1/status", "/livez", "/readyz", "/metrics"];

pub(super) fn handle_request(
    pool: Arc<ConnectionPool>,
    mut router: Router,
    connection: Arc<Connection>,
    mut request: Box<Request>,
) -> impl Future<Output = Result<Response<ChargedBody>, Infallible>> {
    let caller = Caller::new(connection);
    let set_charge = move |caller: &Caller, byte_count| {
        caller.reservation.set_bytes(byte_count);
        let Connection { client, socket, .. } = &*caller.connection;
        let is_exceeded = client.memory.get_headroom(Priority::Completion).is_none();
        if is_exceeded && !socket.closed.is_cancelled() {
            pool.enforce_memory_limit();
        }
    };
    let request_bytes = REQUEST_BYTES + measure_head(&request).saturating_sub(ORDINARY_HEAD_BYTES);
    let priority = match PROBE_PATHS.contains(&request.uri().path()) {
        true => Priority::Completion,
        false => Priority::Admission,
    };
    let admission = (caller.reservation).add_bytes(request_bytes, priority);
    let base_bytes = admission.as_ref().map_or(REFUSAL_BYTES, |()| request_bytes);
    set_charge(&caller, base_bytes);
    async move {
        if request.version() == Version::HTTP_2 && !request.is_end_stream() {
            let body = std::mem::take(request.body_mut());
            let memory = caller.connection.memory.clone();
            *request.body_mut() = Body::new(Http2RequestBody { body, memory });
        }
        let response = match admission {
            Ok(()) => {
                request.extensions_mut().insert(caller.clone());
                router.call(*request).await?
            }
            Err(error) => error.into_response(),
        };
        if let Some(body_bytes) = response.size_hint().exact() {
            set_charge(&caller, base_bytes + body_bytes as usize);
        }
        let (connection, reservation) = (caller.connection, caller.reservation);
        if response.is_end_stream() && connection.socket.is_write_blocked() {
            let mut blocked_responses = connection.blocked_responses.lock();
            blocked_responses.push(reservation.clone());
        }
        Ok(response.map(|body| ChargedBody { body, reservation }))
    }
}

/// Returns the memory of the decoded URI and header fields.
fn measure_head(request: &Request) -> usize {
    let uri = request.uri();
    let authority_bytes = uri
        .authority()
        .map_or(0, |authority| authority.as_str().len());
    let path_bytes = uri.path_and_query().map_or(0, |path| path.as_str().len());
    let fields = request.headers().iter();
    let field_bytes = fields.map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len());
    authority_bytes + path_bytes + field_bytes.sum::<usize>()
}

/// A request body whose stream the library resets, and remembers, if it is dropped before its end
/// has arrived.
struct Http2RequestBody {
    body: Body,
    memory: Arc<ConnectionMemory>,
}

impl HttpBody for Http2RequestBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Http2RequestBody {
    fn drop(&mut self) {
        if !self.body.is_end_stream() && (&mut self.body).collect().now_or_never().is_none() {
            self.memory.add_reset_stream(Instant::now());
        }
    }
}

/// A body whose chunks keep the reservation, because the HTTP library buffers them after it has
/// dropped the body.
pub(super) struct ChargedBody {
    body: Body,
    reservation: Arc<Reservation>,
}

impl HttpBody for ChargedBody {
    type Data = ChargedChunk;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<ChargedChunk>, axum::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        poll.map_ok(|frame| {
            frame.map_data(|bytes| ChargedChunk {
                bytes,
                _reservation: self.reservation.clone(),
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

pub(super) struct ChargedChunk {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl Buf for ChargedChunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
    }
}
