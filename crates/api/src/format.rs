//! The choice between JSON and binary bodies.

use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use delmora_types::api::{BINARY_CONTENT_TYPE, RESULTS_CONTENT_TYPE, SLOT_PROOFS_ONCE_HEADER};

use crate::error::ApiError;

fn has_media_type(headers: &HeaderMap, name: HeaderName, media_type: &str) -> bool {
    (headers.get_all(name).iter())
        .any(|value| value.to_str().is_ok_and(|value| value.contains(media_type)))
}

/// The encoding of a request or response body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    Json,
    Binary,
}

impl Format {
    /// Returns `Binary` if the header `name` lists the binary content type.
    pub fn from_header(headers: &HeaderMap, name: HeaderName) -> Self {
        if has_media_type(headers, name, BINARY_CONTENT_TYPE) {
            Self::Binary
        } else {
            Self::Json
        }
    }

    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Binary => BINARY_CONTENT_TYPE,
        }
    }
}

/// The encoding of the results of a submission or lookup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResultFormat {
    Json,
    Binary { has_each_proof_once: bool },
}

impl ResultFormat {
    /// Refuses a client that accepts only [`BINARY_CONTENT_TYPE`]: it could not read that it has paid.
    pub fn from_headers(headers: &HeaderMap) -> Result<Self, ApiError> {
        if has_media_type(headers, header::ACCEPT, RESULTS_CONTENT_TYPE) {
            let (name, once) = SLOT_PROOFS_ONCE_HEADER;
            return Ok(Self::Binary {
                has_each_proof_once: headers.get(name).is_some_and(|value| value == once),
            });
        }
        if Format::from_header(headers, header::ACCEPT) == Format::Json {
            return Ok(Self::Json);
        }
        let detail = format!(
            "binary results have the media type {RESULTS_CONTENT_TYPE}, not {BINARY_CONTENT_TYPE}; \
             upgrade the client. This request has submitted nothing"
        );
        Err(ApiError::new(StatusCode::NOT_ACCEPTABLE, detail).with_field("Accept"))
    }
}
