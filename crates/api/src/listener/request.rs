//! Charges each request to its client, from its arrival until its response is written.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{Method, Version};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tower_service::Service;

use super::pool::ConnectionPool;
use crate::isolation::connection::{Caller, Connection};
use crate::isolation::memory::{Priority, Reservation};

/// The HTTP stream, the task and the handler's future of one open request.
const REQUEST_BYTES: usize = 7 << 10;
/// The same for a refusal, which takes memory until the client reads it.
const REFUSAL_BYTES: usize = 3 << 10;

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
    let admission = (caller.reservation).add_bytes(REQUEST_BYTES, Priority::Admission);
    let base_bytes = admission.as_ref().map_or(REFUSAL_BYTES, |()| REQUEST_BYTES);
    set_charge(&caller, base_bytes);
    async move {
        let is_stream_open = request.version() == Version::HTTP_2 && !request.is_end_stream();
        let is_post = request.method() == Method::POST;
        let (is_body_read, response) = match admission {
            Ok(()) => {
                request.extensions_mut().insert(caller.clone());
                let response = router.call(*request).await?;
                (is_post && response.status().is_success(), response)
            }
            Err(error) => {
                let received_body = request.into_body().collect().now_or_never();
                (received_body.is_some(), error.into_response())
            }
        };
        if is_stream_open && !is_body_read {
            caller.connection.memory.add_reset_stream();
        }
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
