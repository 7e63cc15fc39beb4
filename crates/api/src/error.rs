//! Errors as `application/problem+json` responses (RFC 9457).

use std::fmt::Display;
use std::sync::LazyLock;
use std::time::Instant;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use delmora_types::api::{MAX_DETAIL_BYTES, PROBLEM_CONTENT_TYPE, Problem, truncate_message};
use parking_lot::Mutex;

use crate::log_throttle::LogThrottle;

pub(crate) const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");

/// The longest `reason` of a malformed transfer, and the longest `field` of a problem.
pub(crate) const MAX_REASON_BYTES: usize = 200;

/// A refusal of a whole request.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{detail}")]
pub(crate) struct ApiError {
    status: StatusCode,
    detail: String,
    field: Option<String>,
    limit: Option<u64>,
}

impl ApiError {
    pub fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self {
            status,
            detail: truncate_message(detail.into(), MAX_DETAIL_BYTES),
            field: None,
            limit: None,
        }
    }

    pub fn invalid_field(field: &str, cause: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, format!("{field}: {cause}")).with_field(field)
    }

    pub fn not_found(field: &str, detail: String) -> Self {
        Self::new(StatusCode::NOT_FOUND, detail).with_field(field)
    }

    pub fn too_large(field: &str, limit: usize, unit: &str) -> Self {
        let detail = format!("{field} exceeds the limit of {limit} {unit}");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
            .with_field(field)
            .with_limit(limit as u64)
    }

    pub fn too_many_requests(limit_name: &str, limit: usize) -> Self {
        let detail = format!("the limit {limit_name} = {limit} is reached; retry later");
        Self::new(StatusCode::TOO_MANY_REQUESTS, detail)
            .with_field(limit_name)
            .with_limit(limit as u64)
    }

    pub fn share_exhausted(limit_name: &str, limit: usize) -> Self {
        Self {
            detail: format!("this client holds its share of {limit_name} = {limit}; retry later"),
            ..Self::too_many_requests(limit_name, limit)
        }
    }

    pub fn window_full() -> Self {
        let detail = "the member's window of undecided bytes is full; retry later";
        Self::new(StatusCode::TOO_MANY_REQUESTS, detail).with_field("window")
    }

    pub fn service_unavailable(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    pub fn shutting_down() -> Self {
        Self::service_unavailable("this validator is shutting down")
    }

    /// Logs `cause`, which may contain file paths, and tells the client only what failed.
    pub fn storage_failure(operation: &str, cause: impl Display) -> Self {
        log_storage_failure(operation, cause);
        Self::service_unavailable(format!(
            "failed to {operation}; retry, or use another validator"
        ))
    }

    pub fn with_field(mut self, field: &str) -> Self {
        self.field = Some(truncate_message(field.to_owned(), MAX_REASON_BYTES));
        self
    }

    pub fn with_limit(mut self, limit: u64) -> Self {
        self.limit = Some(limit);
        self
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let problem = Problem {
            title: self.status.canonical_reason().unwrap_or("Error").to_owned(),
            status: self.status.as_u16(),
            detail: self.detail,
            field: self.field,
            limit: self.limit,
        };
        let content_type = [(header::CONTENT_TYPE, PROBLEM_CONTENT_TYPE)];
        let mut response = (self.status, content_type, Json(problem)).into_response();
        if matches!(
            self.status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
        ) {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        response
    }
}

/// Every request fails while a store does, so the log gets only a sample.
pub(crate) fn log_storage_failure(operation: &str, cause: impl Display) {
    static THROTTLE: LazyLock<Mutex<LogThrottle>> = LazyLock::new(Mutex::default);
    if let Some(suppressed_count) = THROTTLE.lock().admit_message(Instant::now()) {
        tracing::warn!(%cause, suppressed_count, "failed to {operation}");
    }
}
