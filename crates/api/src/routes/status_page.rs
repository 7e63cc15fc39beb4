//! The read-only status page: static files that poll the public endpoints.

use axum::http::header;
use axum::routing::{MethodRouter, get};

/// `(path, content type, content)`.
const FILES: [(&str, &str, &str); 3] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../status-page/index.html"),
    ),
    (
        "/status.css",
        "text/css; charset=utf-8",
        include_str!("../../status-page/status.css"),
    ),
    (
        "/status.js",
        "text/javascript; charset=utf-8",
        include_str!("../../status-page/status.js"),
    ),
];
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub(super) fn list_routes<S: Clone + Send + Sync + 'static>()
-> impl IntoIterator<Item = (&'static str, MethodRouter<S>)> {
    FILES.map(|(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        (path, get((headers, content)))
    })
}
