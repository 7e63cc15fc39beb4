//! Extractors whose rejections are problem documents that name the field.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, Version, header};
use delmora_types::Slot;
use serde::de::DeserializeOwned;

use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::connection::Caller;
use crate::state::State;

/// Refuses a stream in HTTP/1.0, where an abort after any frame looks like the end of the response.
pub(super) struct StreamCheck;

impl<S: Sync> FromRequestParts<S> for StreamCheck {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        if parts.version != Version::HTTP_10 {
            return Ok(Self);
        }
        let detail =
            "a stream needs HTTP/1.1 or HTTP/2, since HTTP/1.0 cannot show that it was aborted";
        Err(ApiError::new(
            StatusCode::HTTP_VERSION_NOT_SUPPORTED,
            detail,
        ))
    }
}

/// What a transfer or block endpoint needs. Extraction fails unless the validator is ready.
pub(super) struct Context {
    pub state: Arc<State>,
    pub caller: Caller,
    pub response_format: Format,
}

impl FromRequestParts<Arc<State>> for Context {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<State>) -> Result<Self, ApiError> {
        state.check_ready()?;
        Ok(Self::from_parts(parts, state))
    }
}

/// Like [`Context`], but a retired validator answers too.
pub(super) struct ContextAfterRetirement(pub Context);

impl FromRequestParts<Arc<State>> for ContextAfterRetirement {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<State>) -> Result<Self, ApiError> {
        if !state.is_retired.load(Ordering::Acquire) {
            state.check_ready()?;
        }
        Ok(Self(Context::from_parts(parts, state)))
    }
}

/// Like [`Context`], for a handler that checks the readiness itself.
pub(super) struct UncheckedContext(pub Context);

impl FromRequestParts<Arc<State>> for UncheckedContext {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<State>) -> Result<Self, ApiError> {
        Ok(Self(Context::from_parts(parts, state)))
    }
}

impl Context {
    fn from_parts(parts: &mut Parts, state: &Arc<State>) -> Self {
        let caller = parts.extensions.remove();
        Self {
            state: state.clone(),
            caller: caller.expect("the server adds the caller to every request"),
            response_format: Format::from_header(&parts.headers, header::ACCEPT),
        }
    }

    /// Validates the `timeout_ms` parameter.
    pub fn parse_timeout(
        &self,
        timeout_ms: Option<u64>,
        default_ms: u64,
    ) -> Result<Duration, ApiError> {
        let limit = self.state.limits.max_timeout_ms;
        let timeout_ms = timeout_ms.unwrap_or(default_ms.min(limit));
        if timeout_ms > limit {
            let cause = format!("{timeout_ms} exceeds the limit of {limit}");
            return Err(ApiError::invalid_field("timeout_ms", cause).with_limit(limit));
        }
        Ok(Duration::from_millis(timeout_ms))
    }
}

/// The query string.
pub(super) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = parts.uri.query().unwrap_or_default();
        // An empty value, as in `?from=1&to=`, is an absent parameter.
        let pairs = query.split('&').filter(|pair| !pair.ends_with('='));
        let query = pairs.collect::<Vec<_>>().join("&");
        let pairs = form_urlencoded::parse(query.as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
            .map(Self)
            .map_err(|error| convert_decode_error("query", &error))
    }
}

/// The path parameters, as text.
pub(super) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match axum::extract::Path::from_request_parts(parts, state).await {
            Ok(path) => Ok(Self(path.0)),
            Err(rejection) => Err(ApiError::invalid_field("path", rejection)),
        }
    }
}

/// Names the field at which decoding failed, or `root` if it failed outside any field.
pub(super) fn convert_decode_error(
    root: &str,
    error: &serde_path_to_error::Error<impl Display>,
) -> ApiError {
    match error.path().to_string().as_str() {
        "." | "?" => ApiError::invalid_field(root, error.inner()),
        field => ApiError::invalid_field(field, error.inner()),
    }
}

pub(super) fn parse_field<T: FromStr<Err: Display>>(
    field: &str,
    text: &str,
) -> Result<T, ApiError> {
    text.parse()
        .map_err(|cause| ApiError::invalid_field(field, cause))
}

pub(super) fn parse_slot(text: &str) -> Result<Slot, ApiError> {
    parse_field("slot", text).map(Slot)
}
