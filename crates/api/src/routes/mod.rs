//! The endpoints.

mod blocks;
mod configuration;
mod coverage;
mod cycle_search;
mod extract;
mod flow_headers;
mod guard;
mod health;
mod lookup;
mod observers;
mod openapi;
mod padding;
mod request_body;
mod response_body;
mod settlement;
mod statement;
mod status_page;
mod submit;
mod usage;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{from_extractor_with_state, map_request};
use axum::routing::{MethodRouter, get};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};
use utoipa_axum::routes;

use self::guard::{Policy, PolicyCheck, check_host};
use crate::access::Audience;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::state::State;

/// Returns the JSON and binary endpoints with the OpenAPI document generated from them.
fn collect_endpoints() -> (Router<Arc<State>>, OpenApi) {
    use Audience::*;
    let endpoints = [
        (Member, routes!(submit::submit_transfers)),
        (Member, routes!(padding::exchange_padding)),
        (MemberOrAuditor, routes!(lookup::get_transfer)),
        (MemberOrAuditor, routes!(lookup::look_up_transfers)),
        (AnyRole, routes!(lookup::get_slot_proof)),
        (MemberOrAuditor, routes!(statement::stream_statement)),
        (MemberOrAuditor, routes!(coverage::get_coverage)),
        (MemberOrAuditor, routes!(settlement::get_account)),
        (AuditorOrOperator, routes!(settlement::get_status)),
        (Auditor, routes!(settlement::get_state)),
        (Auditor, routes!(blocks::get_block)),
        (Auditor, routes!(blocks::stream_blocks)),
        (AuditorOrOperator, routes!(blocks::stream_summaries)),
        (AnyRole, routes!(blocks::get_chain_proof)),
        (AnyRole, routes!(blocks::find_slot)),
        (Auditor, routes!(observers::serve_sync_request)),
        (Auditor, routes!(observers::gather_attestations)),
        (AnyRole, routes!(usage::get_identity_usage)),
        (AnyRole, routes!(health::get_status)),
        (AuditorOrOperator, routes!(health::get_slot_trace)),
        (AnyRole, routes!(health::get_genesis)),
        (AnyRole, routes!(configuration::get_configuration)),
        (AnyRole, routes!(configuration::list_proofs)),
        (AnyRole, routes!(configuration::get_change_status)),
        (Operator, routes!(configuration::get_schedule)),
        (Operator, routes!(configuration::check_change)),
        (Operator, routes!(configuration::check_effect)),
        (AnyRole, routes!(configuration::submit_record)),
        (Operator, routes!(health::get_metrics)),
        (AnyCertificate, routes!(health::get_liveness)),
        (AnyCertificate, routes!(health::get_readiness)),
    ];
    let (router, document) = endpoints
        .into_iter()
        .map(|(audience, endpoint)| guard_endpoint(audience, endpoint))
        .fold(OpenApiRouter::new(), OpenApiRouter::routes)
        .split_for_parts();
    (router, openapi::complete_document(document))
}

/// Restricts an endpoint to `audience` and to its documented query parameters.
fn guard_endpoint(
    audience: Audience,
    (schemas, mut paths, route): UtoipaMethodRouter<Arc<State>>,
) -> UtoipaMethodRouter<Arc<State>> {
    let mut names = Vec::new();
    for operation in openapi::iter_operations(&mut paths) {
        let requirement = format!("Requires {}.", audience.get_description());
        let paragraphs = operation
            .description
            .take()
            .into_iter()
            .chain([requirement]);
        operation.description = Some(Vec::from_iter(paragraphs).join("\n\n"));
        for parameter in operation.parameters.iter().flatten() {
            if let RefOr::T(parameter) = parameter
                && parameter.parameter_in == ParameterIn::Query
            {
                names.push(parameter.name.clone());
            }
        }
    }
    (schemas, paths, guard_route(audience, Some(names), route))
}

fn guard_route(
    audience: Audience,
    query_parameters: Option<Vec<String>>,
    route: MethodRouter<Arc<State>>,
) -> MethodRouter<Arc<State>> {
    route.route_layer(from_extractor_with_state::<PolicyCheck, _>(Policy {
        audience,
        query_parameters: query_parameters.map(Arc::from),
    }))
}

pub(crate) fn build_router(state: Arc<State>, has_tls: bool) -> Router {
    let (mut router, document) = collect_endpoints();
    let headers = [(header::CONTENT_TYPE, Format::Json.get_content_type())];
    let document = get((headers, encode_json_line(&document)));
    for (path, route) in status_page::list_routes() {
        router = router.route(path, guard_route(Audience::Operator, None, route));
    }
    let router = router
        .route(
            "/openapi.json",
            guard_route(Audience::AnyRole, Some(vec![]), document),
        )
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method);
    match has_tls {
        true => router.with_state(state),
        false => router.layer(map_request(check_host)).with_state(state),
    }
}

async fn refuse_path(uri: Uri) -> ApiError {
    ApiError::not_found("path", format!("no endpoint has the path {}", uri.path()))
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let detail = format!("{} does not support the method {method}", uri.path());
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, detail).with_field("method")
}
