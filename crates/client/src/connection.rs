//! One lazily established HTTP/2 connection to a validator.

mod body;
mod connector;
mod dialer;
mod health;
mod socket;

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::{
    BINARY_CONTENT_TYPE, FlowState, MAX_DETAIL_BYTES, MEMBER_HEADER, Problem,
    RESPOND_ON_IMPAIRMENT_HEADER, RESULTS_CONTENT_TYPE, SHORT_ACK_DELAY_HEADER,
    SLOT_PROOFS_ONCE_HEADER, Status, ValidatorState, truncate_message,
};
use delmora_types::{MemberId, Slot, ValidatorIndex};
use http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use http::request::Builder as RequestBuilder;
use http::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use http_body_util::Full;
use hyper::body::Incoming;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use self::body::{BodyBudget, MAX_RESPONSE_BYTES, read_body};
use self::connector::{Connector, Sender, Target, find_cause};
use self::health::Urgency;
use crate::config::describe_validator;
use crate::error::RequestError;
use crate::tls::TlsClient;
use crate::{Endpoint, Error};

/// The limit on a response with a chain or slot proof, whose JSON decoder can buffer 65 bytes for each byte.
const MAX_PROOF_BYTES: usize = 1 << 20;
const MAX_STATUS_BYTES: usize = 4 << 20;
/// A timeout runs in steps, so that a pause of this process uses up one step and does not count as the validator's failure.
const TIMEOUT_STEP_COUNT: u32 = 4;
/// How long a connection with an open request may receive nothing before it is probed.
const SILENCE_PROBE_DELAY: Duration = Duration::from_millis(500);
const SILENCE_STEP_COUNT: u32 = 4;
const JSON_CONTENT_TYPE: &str = "application/json";

/// Fails `request` with [`RequestError::Timeout`] after `timeout`.
pub(crate) async fn apply_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, RequestError>>,
) -> Result<T, RequestError> {
    let mut request = std::pin::pin!(request);
    for _ in 0..TIMEOUT_STEP_COUNT {
        if let Ok(result) = tokio::time::timeout(timeout / TIMEOUT_STEP_COUNT, &mut request).await {
            return result;
        }
    }
    Err(RequestError::Timeout(timeout))
}

/// No method has a timeout of its own; callers use [`apply_timeout`].
pub(crate) struct Connection {
    pub validator: ValidatorIndex,
    pub base_url: String,
    connector: Connector,
    budget: BodyBudget,
    silent_read_count: Mutex<Option<u64>>,
    /// By slot modulo the length.
    proof_request_locks: [tokio::sync::Mutex<()>; 8],
}

impl Connection {
    pub fn new(
        endpoint: &Endpoint,
        source_ip: Option<IpAddr>,
        tls: Option<&TlsClient>,
    ) -> Result<Self, Error> {
        let build_error = |reason: &str| {
            Error::Config(format!(
                "url {:?} of {} {reason}",
                endpoint.url,
                describe_validator(endpoint.validator)
            ))
        };
        let uri: Uri = endpoint
            .url
            .parse()
            .map_err(|_| build_error("is malformed"))?;
        let (tls, default_port) = match (uri.scheme_str(), tls) {
            (Some("http"), None) => (None, 80),
            (Some("https"), Some(tls)) => (Some(tls.clone()), 443),
            (Some("http"), Some(_)) => {
                return Err(build_error("must use https because tls is configured"));
            }
            (Some("https"), None) => {
                return Err(build_error("uses https, but tls is not configured"));
            }
            _ => return Err(build_error("must start with http:// or https://")),
        };
        let host = uri.host().ok_or_else(|| build_error("has no host"))?;
        Ok(Self {
            validator: endpoint.validator,
            base_url: endpoint.url.trim_end_matches('/').to_owned(),
            connector: Connector::new(Target {
                host: host.trim_matches(['[', ']']).to_owned(),
                port: uri.port_u16().unwrap_or(default_port),
                source_ip,
                tls,
            }),
            budget: BodyBudget::default(),
            silent_read_count: Mutex::default(),
            proof_request_locks: Default::default(),
        })
    }

    /// Makes the next request reconnect if the connection [is broken](Self::is_broken). That of a slow
    /// validator is kept, since a handshake would add to its load.
    pub fn close(&self) {
        if self.connector.is_broken(Urgency::Read) {
            self.release_socket();
        }
    }

    /// Makes the next request reconnect. The socket closes when its open requests end.
    pub fn release_socket(&self) {
        self.connector.release_sender();
    }

    /// Returns how many sockets were released. A change means that earlier requests are on such a socket.
    pub fn get_release_count(&self) -> u64 {
        self.connector.get_release_count()
    }

    /// Records that a request is overdue, and returns whether the connection no longer delivers. It gets
    /// more time if the client `has_alternative`: another validator that answers.
    pub fn is_broken(&self, has_alternative: bool) -> bool {
        self.connector.is_broken(match has_alternative {
            true => Urgency::Standby,
            false => Urgency::Submission,
        })
    }

    /// Lets one of the callers that lack the proof of `slot` request it at a time.
    pub async fn lock_proof_request(&self, slot: Slot) -> tokio::sync::MutexGuard<'_, ()> {
        let locks = &self.proof_request_locks;
        locks[slot.0 as usize % locks.len()].lock().await
    }

    /// Returns once the validator has sent no byte for `timeout` after a probe. A validator that is
    /// busy with a request answers the probe, and on a slow link earlier bytes arrive.
    pub async fn wait_for_silence<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        timeout: Duration,
        send_probe: impl Fn() -> F,
    ) -> RequestError {
        loop {
            let read_count = self.connector.get_read_count();
            let is_silent = || self.connector.get_read_count() == read_count;
            // A byte restarts the delay at the next step, and not only at its end.
            for _ in (0..SILENCE_STEP_COUNT).take_while(|_| is_silent()) {
                sleep(SILENCE_PROBE_DELAY / SILENCE_STEP_COUNT).await;
            }
            if is_silent()
                && let Err(error @ RequestError::Timeout(_)) =
                    apply_timeout(timeout, send_probe()).await
                && is_silent()
            {
                return error;
            }
        }
    }

    /// Records a timeout, for [`Self::is_silent`].
    pub fn record_silence(&self) {
        *self.silent_read_count.lock() = Some(self.get_received_bytes());
    }

    /// Returns whether no byte has arrived since [`Self::record_silence`].
    pub fn is_silent(&self) -> bool {
        *self.silent_read_count.lock() == Some(self.get_received_bytes())
    }

    /// Returns the bytes that have arrived, also those of an incomplete HTTP/2 frame.
    pub fn get_received_bytes(&self) -> u64 {
        self.connector.get_read_count()
    }

    pub async fn get_status(&self) -> Result<Status, RequestError> {
        self.get_limited_json("/v1/status", MAX_STATUS_BYTES).await
    }

    /// Like [`Self::get_finalized_slot`], within `timeout`.
    pub async fn probe_slot(&self, timeout: Duration) -> Result<Slot, RequestError> {
        apply_timeout(timeout, self.get_finalized_slot()).await
    }

    /// Returns the finalized slot that the validator claims, if it is ready.
    pub async fn get_finalized_slot(&self) -> Result<Slot, RequestError> {
        Ok(self.probe_status(None, false).await?.0.finalized_slot)
    }

    /// Returns the status of a ready validator, with its peers and health if `needs_health`, and what it
    /// states about itself and `member`.
    pub async fn probe_status(
        &self,
        member: Option<MemberId>,
        needs_health: bool,
    ) -> Result<(Status, FlowState), RequestError> {
        let path = match needs_health {
            true => "/v1/status",
            false => "/v1/status?peers=false",
        };
        let mut request = self.build_request(Method::GET, path, JSON_CONTENT_TYPE);
        if let Some(member) = member {
            request = request.header(MEMBER_HEADER, member.0);
        }
        let response = self.send_request(request, Bytes::new()).await?;
        let flow_state = parse_flow_state(response.headers());
        let status: Status = self.read_json(response, MAX_STATUS_BYTES).await?;
        match status.state {
            ValidatorState::Ready => Ok((status, flow_state)),
            ValidatorState::CatchingUp => Err(RequestError::Transport("catching up".into())),
        }
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, RequestError> {
        self.get_limited_json(path, MAX_RESPONSE_BYTES).await
    }

    /// Like [`Self::get_json`], for a type that holds a chain or slot proof.
    pub async fn get_proof_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, RequestError> {
        self.get_limited_json(path, MAX_PROOF_BYTES).await
    }

    async fn get_limited_json<T: DeserializeOwned>(
        &self,
        path: &str,
        max_bytes: usize,
    ) -> Result<T, RequestError> {
        let request = self.build_request(Method::GET, path, JSON_CONTENT_TYPE);
        self.read_json(self.send_request(request, Bytes::new()).await?, max_bytes)
            .await
    }

    async fn read_json<T: DeserializeOwned>(
        &self,
        response: Response<Incoming>,
        max_bytes: usize,
    ) -> Result<T, RequestError> {
        let body = self.read_response(response, max_bytes).await?;
        serde_json::from_slice(&body).map_err(RequestError::from_invalid)
    }

    /// Returns the body of a successful `response`, within the budget that such responses share.
    async fn read_response(
        &self,
        response: Response<Incoming>,
        max_bytes: usize,
    ) -> Result<Bytes, RequestError> {
        let body = async {
            self.budget
                .read_body(self.check_status(response).await?, max_bytes)
                .await
        };
        self.record_response(body.await)
    }

    /// Returns the body of a successful `response`.
    async fn check_status(&self, response: Response<Incoming>) -> Result<Incoming, RequestError> {
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        if status == StatusCode::TOO_MANY_REQUESTS {
            let delay = parse_retry_after(response.headers());
            return Err(RequestError::Overloaded(delay));
        }
        let body = self
            .budget
            .read_body(response.into_body(), MAX_RESPONSE_BYTES);
        let problem = serde_json::from_slice::<Problem>(&body.await?);
        let detail = problem.map(|problem| problem.detail).unwrap_or_default();
        Err(RequestError::Http {
            status,
            detail: truncate_message(detail, MAX_DETAIL_BYTES),
        })
    }

    pub async fn post_json(
        &self,
        path: &str,
        value: &(impl Serialize + Sync),
    ) -> Result<(), RequestError> {
        let body = serde_json::to_vec(value).map_err(RequestError::from_transport)?;
        let request = self.build_request(Method::POST, path, JSON_CONTENT_TYPE);
        (self
            .check_status(self.send_request(request, body.into()).await?)
            .await)
            .map(drop)
    }

    pub async fn get_binary(&self, path: &str) -> Result<Bytes, RequestError> {
        self.get_with_limit(path, MAX_RESPONSE_BYTES).await
    }

    /// Like [`Self::get_binary`], but a response over `max_bytes` is invalid.
    pub async fn get_with_limit(
        &self,
        path: &str,
        max_bytes: usize,
    ) -> Result<Bytes, RequestError> {
        self.record_response(read_body(self.open_stream(path).await?, max_bytes).await)
    }

    /// Like [`Self::get_binary`], for a slot proof.
    pub async fn get_proof_binary(&self, path: &str) -> Result<Bytes, RequestError> {
        self.get_with_limit(path, MAX_PROOF_BYTES).await
    }

    pub async fn post_binary(&self, path: &str, body: Bytes) -> Result<Bytes, RequestError> {
        let request = self.build_request(Method::POST, path, BINARY_CONTENT_TYPE);
        self.read_response(self.send_request(request, body).await?, MAX_RESPONSE_BYTES)
            .await
    }

    /// Like [`Self::post_binary`], for a caller that limits its open requests. A response over `max_bytes` is invalid.
    pub async fn post_with_limit(
        &self,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Bytes, RequestError> {
        let request = self.build_request(Method::POST, path, BINARY_CONTENT_TYPE);
        let response = self.send_request(request, body).await?;
        let body = async { read_body(self.check_status(response).await?, max_bytes).await };
        self.record_response(body.await)
    }

    /// Like [`Self::post_binary`], and returns the response's headers whatever its status.
    pub async fn post_submission(
        &self,
        path: &str,
        body: Bytes,
        needs_impairment_response: bool,
    ) -> Result<(HeaderMap, Result<Bytes, RequestError>), RequestError> {
        let mut request = self.build_request(Method::POST, path, BINARY_CONTENT_TYPE);
        if needs_impairment_response {
            request = request.header(
                RESPOND_ON_IMPAIRMENT_HEADER.0,
                RESPOND_ON_IMPAIRMENT_HEADER.1,
            );
        }
        let mut response = self.send_request(request, body).await?;
        let headers = std::mem::take(response.headers_mut());
        Ok((
            headers,
            self.read_response(response, MAX_RESPONSE_BYTES).await,
        ))
    }

    pub async fn open_stream(&self, path: &str) -> Result<Incoming, RequestError> {
        let request = self.build_request(Method::GET, path, BINARY_CONTENT_TYPE);
        self.check_status(self.send_request(request, Bytes::new()).await?)
            .await
    }

    /// Records a whole response, which shows that the connection delivers.
    fn record_response<T>(&self, result: Result<T, RequestError>) -> Result<T, RequestError> {
        if !matches!(result, Err(RequestError::Transport(_))) {
            self.connector.record_response();
        }
        result
    }

    fn build_request(
        &self,
        method: Method,
        path: &str,
        content_type: &'static str,
    ) -> RequestBuilder {
        let mut request = Request::builder().uri(format!("{}{path}", self.base_url));
        if method == Method::POST {
            request = request.header(CONTENT_TYPE, content_type);
        }
        if method == Method::POST && content_type == BINARY_CONTENT_TYPE {
            let (name, once) = SLOT_PROOFS_ONCE_HEADER;
            request = request
                .header(ACCEPT, RESULTS_CONTENT_TYPE)
                .header(name, once);
        } else {
            request = request.header(ACCEPT, content_type);
        }
        request.method(method)
    }

    async fn send_request(
        &self,
        mut request: RequestBuilder,
        body: Bytes,
    ) -> Result<Response<Incoming>, RequestError> {
        let Sender {
            mut requests,
            failure,
            has_short_ack_delay,
            ..
        } = self.connector.get_sender().await?;
        if has_short_ack_delay {
            request = request.header(SHORT_ACK_DELAY_HEADER.0, SHORT_ACK_DELAY_HEADER.1);
        }
        let request = request
            .body(Full::new(body))
            .map_err(RequestError::from_transport)?;
        (requests.send_request(request).await).map_err(|error| find_cause(&failure, error))
    }
}

pub(crate) fn parse_flow_state(headers: &HeaderMap) -> FlowState {
    FlowState::from_headers(|name| headers.get(name)?.to_str().ok())
}

/// Returns the delay of a `Retry-After` header that is in seconds.
pub(crate) fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let seconds = headers.get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds))
}
