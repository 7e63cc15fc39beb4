//! `GET /v1/identity-usage`.

use axum::response::Response;
use delmora_types::MemberId;
use delmora_types::api::IdentityUsage;
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Context, Query};
use super::response_body::build_response;
use crate::access::Audience;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;

/// The memory of one member's row, with its JSON.
const ROW_BYTES: usize = 320;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct UsageParameters {
    /// Selects one member. The default is all that the client may read.
    member: Option<u32>,
}

/// Get the members' use of permanent ids
///
/// A member reads only its own.
#[utoipa::path(
    get,
    path = "/v1/identity-usage",
    params(UsageParameters),
    responses((status = OK, description = "The usage", content((IdentityUsage = "application/json")))),
)]
pub(super) async fn get_identity_usage(
    context: Context,
    Query(parameters): Query<UsageParameters>,
) -> Result<Response, ApiError> {
    let (roles, tracker) = (context.caller.connection.roles, context.state.usage.clone());
    let reads_all = roles.check_audience(Audience::AuditorOrOperator).is_ok();
    let selected = parameters.member.map(MemberId);
    if let Some(member) = selected.filter(|_| !reads_all) {
        roles.check_submit_access(member)?;
    }
    let is_listed = move |member| match selected {
        Some(selected) => member == selected,
        None => reads_all || roles.can_act_for(member),
    };
    let job = move || tracker.build_report(is_listed);
    let usage = context.caller.run_job(WorkClass::Query, job).await?;
    if let Some(member) = selected.filter(|_| usage.members.is_empty()) {
        let detail = format!("{member} is not a member of this network");
        return Err(ApiError::not_found("member", detail));
    }
    (context.caller.reservation)
        .add_bytes(usage.members.len() * ROW_BYTES, Priority::Completion)?;
    let body = encode_json_line(&usage);
    Ok(build_response(Format::Json.get_content_type(), body))
}
