//! The choice between JSON and binary bodies.

use axum::http::{HeaderMap, HeaderName, header};
use delmora_types::api::{BINARY_CONTENT_TYPE, RESULTS_CONTENT_TYPE, SLOT_PROOFS_ONCE_HEADER};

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
    pub fn from_headers(headers: &HeaderMap) -> Self {
        if !has_media_type(headers, header::ACCEPT, RESULTS_CONTENT_TYPE) {
            return Self::Json;
        }
        let (name, once) = SLOT_PROOFS_ONCE_HEADER;
        Self::Binary {
            has_each_proof_once: headers.get(name).is_some_and(|value| value == once),
        }
    }
}
