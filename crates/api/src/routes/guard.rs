//! Checks that precede a handler: the host name, the client's roles and the parameter names.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};

use crate::access::Audience;
use crate::error::ApiError;
use crate::isolation::connection::Caller;

/// What one endpoint accepts.
#[derive(Clone)]
pub(super) struct Policy {
    pub audience: Audience,
    /// `None` ignores the query, as a page does that links lead to.
    pub query_parameters: Option<Arc<[String]>>,
}

/// An extractor that enforces a [`Policy`].
pub(super) struct PolicyCheck;

impl FromRequestParts<Policy> for PolicyCheck {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, policy: &Policy) -> Result<Self, ApiError> {
        let caller = parts.extensions.get::<Caller>();
        let caller = caller.expect("the server adds the caller to every request");
        caller.connection.roles.check_audience(policy.audience)?;
        let Some(known_names) = &policy.query_parameters else {
            return Ok(Self);
        };
        let mut pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        match pairs.find(|(name, _)| !known_names.iter().any(|known| known == name)) {
            Some((name, _)) => {
                let cause = format!("unknown query parameter; this endpoint has {known_names:?}");
                Err(ApiError::invalid_field(&name, cause))
            }
            None => Ok(Self),
        }
    }
}

/// Refuses DNS names other than `localhost`. Without this, a web page whose name is rebound to
/// 127.0.0.1 could read blocks through the operator's browser.
pub(super) async fn check_host(request: Request) -> Result<Request, ApiError> {
    let host_header = request.headers().get(header::HOST);
    let authority = request
        .uri()
        .authority()
        .cloned()
        .or_else(|| host_header.and_then(|value| Authority::try_from(value.as_bytes()).ok()));
    let host = authority.as_ref().map_or("", Authority::host);
    if host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || host.eq_ignore_ascii_case("localhost")
    {
        return Ok(request);
    }
    let detail = format!("Host is {host:?}; without TLS it must be localhost or an IP address");
    Err(ApiError::new(StatusCode::MISDIRECTED_REQUEST, detail).with_field("Host"))
}
