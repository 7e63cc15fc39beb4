//! The HTTP endpoints.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use delmora_iso20022::{MessageKind, StatusReport};
use delmora_types::TransferBody;
use futures_util::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, timeout, timeout_at};

use crate::gateway::{Gateway, MAX_READER_COUNT};
use crate::http_error::HttpError;
use crate::instruction::get_today;
use crate::json::StatusJson;
use crate::open_bytes::{OpenBytes, build_reserved_body};
use crate::payments::Operation;
use crate::source::{MAX_BODY_BYTES, MessageSource};
use crate::statement_reader::{Page, PageRequest};
use crate::work::run_work;

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// By default, a response waits this long after the payment timeout for the cancellation.
const CANCELLATION_WAIT: Duration = Duration::from_secs(5);
/// A message waits at least this long for the memory to parse it, whatever its `timeout_ms`.
const MIN_PARSING_WAIT: Duration = Duration::from_secs(2);
/// A camt.053 holds the memory of this many pages.
const STATEMENT_READER_COUNT: u32 = 4;
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const DEFAULT_POLL_TIMEOUT_MS: u64 = 20_000;
const DEFAULT_PAGE_LIMIT: usize = 1_000;
const MAX_PAGE_LIMIT: usize = 10_000;
const READINESS_TIMEOUT: Duration = Duration::from_secs(3);
const XML_TYPE: [(header::HeaderName, &str); 1] =
    [(header::CONTENT_TYPE, "application/xml; charset=utf-8")];

type GatewayState = State<Arc<Gateway>>;

pub(crate) fn build_router(gateway: Arc<Gateway>) -> Router {
    let report_unknown_path = async || {
        let detail = "the paths are POST /payments, POST /cancellations, GET /incoming, GET /notifications, GET /statements/CYCLE and GET /readyz";
        HttpError::new(StatusCode::NOT_FOUND, detail)
    };
    Router::new()
        .route(
            "/payments",
            post(async |State(gateway), request| {
                handle_message(gateway, request, Operation::Pay).await
            }),
        )
        .route(
            "/cancellations",
            post(async |State(gateway), request| {
                handle_message(gateway, request, Operation::Cancel).await
            }),
        )
        .route("/incoming", get(get_incoming))
        .route("/notifications", get(get_notifications))
        .route("/statements/{cycle}", get(get_statement))
        .route("/readyz", get(get_readiness))
        .fallback(report_unknown_path)
        .with_state(gateway)
}

fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, HttpError> {
    serde_urlencoded::from_str(uri.query().unwrap_or_default())
        .map_err(|error| HttpError::reject_request(format!("invalid query: {error}")))
}

fn compute_deadline(timeout_ms: u64) -> Result<Instant, HttpError> {
    match timeout_ms {
        ..=MAX_TIMEOUT_MS => Ok(Instant::now() + Duration::from_millis(timeout_ms)),
        _ => Err(HttpError::reject_request(format!(
            "timeout_ms is {timeout_ms}, expected at most {MAX_TIMEOUT_MS}"
        ))),
    }
}

/// Returns the body, with its share of the limit on open bytes.
async fn read_body(gateway: &Gateway, body: Body) -> Result<(Vec<u8>, Arc<OpenBytes>), HttpError> {
    let check_size = |byte_size: usize| match byte_size {
        ..=MAX_BODY_BYTES => Ok(()),
        _ => Err(HttpError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the body exceeds {MAX_BODY_BYTES} bytes"),
        )),
    };
    let stated_size = body.size_hint().lower() as usize;
    check_size(stated_size)?;
    let open_bytes = OpenBytes::reserve_request(&gateway.open_bytes)?;
    open_bytes.add_bytes(stated_size)?;
    let mut bytes = Vec::with_capacity(stated_size);
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(HttpError::reject_request)?;
        check_size(bytes.len() + chunk.len())?;
        let size = bytes.len() + chunk.len();
        if size > bytes.capacity() {
            // The allocator keeps the earlier buffer for some seconds, so its charge stays.
            let capacity = (2 * size).min(MAX_BODY_BYTES);
            open_bytes.add_bytes(capacity)?;
            bytes.reserve_exact(capacity - bytes.len());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok((bytes, open_bytes))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MessageQuery {
    timeout_ms: Option<u64>,
}

async fn handle_message(
    gateway: Arc<Gateway>,
    request: Request,
    operation: Operation,
) -> Result<Response, HttpError> {
    let deadline = match parse_query::<MessageQuery>(request.uri())?.timeout_ms {
        Some(timeout_ms) => compute_deadline(timeout_ms)?,
        None => Instant::now() + gateway.config.get_payment_timeout() + CANCELLATION_WAIT,
    };
    let content_type = request.headers().get(header::CONTENT_TYPE);
    let is_json = content_type.is_some_and(|value| {
        value
            .as_bytes()
            .to_ascii_lowercase()
            .starts_with(b"application/json")
    });
    let (bytes, open_bytes) = (timeout(BODY_TIMEOUT, read_body(&gateway, request.into_body()))
        .await)
        .map_err(|_| {
            HttpError::new(
                StatusCode::REQUEST_TIMEOUT,
                format!("the body took over {BODY_TIMEOUT:?}"),
            )
        })??;
    let source = MessageSource {
        bytes,
        json_debtor: is_json.then_some(gateway.member),
        open_bytes,
    };
    let parsing = timeout_at(
        deadline.max(Instant::now() + MIN_PARSING_WAIT),
        source.parse_message(),
    );
    let message = parsing.await.map_err(|_| {
        HttpError::defer_request("other messages took all memory for parsing until timeout_ms; this request was not processed")
    })??;
    let (open_bytes, is_large) = (source.open_bytes.clone(), source.is_large());
    run_work(is_large, || open_bytes.add_transactions(&message))?;
    let report = (!is_json).then(|| run_work(is_large, || StatusReport::new(&message)));
    let mut json_id = None;
    let mut statuses = match (message.get_kind(), operation, &message.rejection) {
        (kind, ..) if kind.is_payment() => {
            let plan = gateway.plan_message(&message, operation, deadline).await?;
            json_id = plan.first_id;
            run_work(is_large, || drop(message));
            gateway.decide_transactions(plan, source, deadline).await
        }
        (MessageKind::StatusRequest, Operation::Pay, None) => {
            Box::pin(gateway.look_up_statuses(&message, deadline)).await
        }
        // RJCT would be the status of the payment that it asks about.
        (MessageKind::StatusRequest, Operation::Pay, Some(reason)) => {
            return Err(HttpError::reject_request(reason));
        }
        _ => {
            let definition = message.get_document().get_definition();
            return Err(HttpError::reject_request(format!(
                "the message is {definition}; /payments takes pacs.008, pacs.004 and pacs.028, and /cancellations the first two"
            )));
        }
    };
    Ok(match report {
        Some(report) => {
            let xml = run_work(is_large, move || report.write_xml(&statuses));
            (XML_TYPE, build_reserved_body(xml, open_bytes)).into_response()
        }
        None => Json(StatusJson::new(json_id, statuses.remove(0))).into_response(),
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    after: u64,
    limit: Option<usize>,
    timeout_ms: Option<u64>,
}

fn acquire_readers(gateway: &Gateway, count: u32) -> Result<OwnedSemaphorePermit, HttpError> {
    (gateway.readers.clone().try_acquire_many_owned(count)).map_err(|_| {
        HttpError::defer_request(format!(
            "too many reads of the statement are open: the limit is {MAX_READER_COUNT}, and a camt.053 counts as {STATEMENT_READER_COUNT}"
        ))
    })
}

async fn read_page(
    gateway: &Gateway,
    uri: &Uri,
    is_selected: impl Fn(&TransferBody) -> bool,
) -> Result<Page, HttpError> {
    let PageQuery {
        after,
        limit,
        timeout_ms,
    } = parse_query(uri)?;
    let limit = limit.unwrap_or(DEFAULT_PAGE_LIMIT);
    if !(1..=MAX_PAGE_LIMIT).contains(&limit) || after > i64::MAX as u64 {
        let detail = format!(
            "limit is {limit} and after is {after}, expected 1 to {MAX_PAGE_LIMIT} and a statement number"
        );
        return Err(HttpError::reject_request(detail));
    }
    let request = PageRequest {
        after,
        limit,
        is_selected,
        deadline: compute_deadline(timeout_ms.unwrap_or(DEFAULT_POLL_TIMEOUT_MS))?,
    };
    gateway.statement.read_page(request).await
}

async fn get_incoming(State(gateway): GatewayState, uri: Uri) -> Result<Response, HttpError> {
    let reader = acquire_readers(&gateway, 1)?;
    let page = read_page(&gateway, &uri, |body| {
        body.creditor_member == gateway.member
    })
    .await?;
    let json = gateway.write_incoming_page(page).await?;
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        build_reserved_body(json, reader),
    )
        .into_response())
}

async fn get_notifications(State(gateway): GatewayState, uri: Uri) -> Result<Response, HttpError> {
    let reader = acquire_readers(&gateway, 1)?;
    let page = read_page(&gateway, &uri, |_| true).await?;
    let xml = gateway.write_notification(page).await?;
    Ok((XML_TYPE, build_reserved_body(xml, reader)).into_response())
}

async fn get_statement(
    State(gateway): GatewayState,
    Path(cycle): Path<String>,
) -> Result<Response, HttpError> {
    let cycle = (cycle.parse()).map_err(|_| {
        HttpError::reject_request(format!("the cycle is {cycle:.40?}, expected a number"))
    })?;
    let reader = Arc::new(acquire_readers(&gateway, STATEMENT_READER_COUNT)?);
    let task_reader = reader.clone();
    let summary = gateway.summarize_cycle(cycle).await?;
    let (sender, mut receiver) = mpsc::channel(2);
    tokio::spawn(async move {
        let result = gateway.send_statement(summary, &sender).await;
        drop(task_reader);
        if let Err(HttpError { detail, .. }) = result {
            tracing::warn!("the camt.053 of cycle {cycle} is aborted: {detail}");
            _ = sender.send(Err(detail)).await;
        }
    });
    let parts = futures_util::stream::poll_fn(move |context| {
        let _reader = &reader;
        receiver.poll_recv(context)
    });
    Ok((XML_TYPE, Body::from_stream(parts)).into_response())
}

async fn get_readiness(State(gateway): GatewayState) -> Result<&'static str, HttpError> {
    let slot = timeout(READINESS_TIMEOUT, gateway.client.wait_for_current_slot()).await;
    slot.map_err(|_| {
        HttpError::defer_request(format!(
            "no validator proved a new block within {READINESS_TIMEOUT:?}"
        ))
    })??;
    gateway.check_keys().map_err(HttpError::defer_request)?;
    let today = get_today();
    if gateway.look_up_agreement(today).await? == Some(false) {
        return Err(HttpError::defer_request(
            gateway.describe_disagreement(today),
        ));
    }
    Ok("ready\n")
}
