//! The health checks of a TLS client without a certificate.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

use crate::access::ClientId;
use crate::error::ApiError;
use crate::isolation::task_group::Spawner;
use crate::state::State;

/// The least that hyper accepts.
const BUFFER_BYTES: usize = 8192;

/// The reasons of a failed check name peers and paths, so only a client with a certificate gets them.
fn answer_probe(state: &State, client: &ClientId, path: &str) -> Response {
    let is_healthy = match path {
        "/livez" => state.health.get_liveness_failure().is_none(),
        "/readyz" => state.health.get_unready_reason().is_none() && state.check_ready().is_ok(),
        _ => {
            let detail = "no client certificate; only /livez and /readyz answer without one";
            (state.metrics).report_closure("certificate_invalid", client, detail);
            return ApiError::new(StatusCode::FORBIDDEN, detail).into_response();
        }
    };
    match is_healthy {
        true => "ok\n".into_response(),
        false => ApiError::service_unavailable("a client with a certificate gets the reason")
            .into_response(),
    }
}

/// Answers one request, so that each costs its client a handshake.
pub(super) async fn serve_probe(
    state: Arc<State>,
    client: ClientId,
    spawner: Spawner,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) {
    let mut builder = Builder::new(spawner);
    (builder.http1().keep_alive(false)).max_buf_size(BUFFER_BYTES);
    (builder.http2().max_concurrent_streams(1))
        .initial_connection_window_size(BUFFER_BYTES as u32)
        .max_header_list_size(BUFFER_BYTES as u32);
    let answered = CancellationToken::new();
    let service = hyper::service::service_fn(|request: Request<Incoming>| {
        let mut response = match answered.is_cancelled() {
            true => StatusCode::TOO_MANY_REQUESTS.into_response(),
            false => answer_probe(&state, &client, request.uri().path()),
        };
        answered.cancel();
        if request.method() == Method::HEAD {
            *response.body_mut() = Body::empty();
        }
        std::future::ready(Ok::<_, Infallible>(response))
    });
    let http = builder.serve_connection(TokioIo::new(stream), service);
    tokio::pin!(http);
    if answered.run_until_cancelled(&mut http).await.is_none() {
        http.as_mut().graceful_shutdown();
        // The client may close first.
        let _ = http.await;
    }
}
