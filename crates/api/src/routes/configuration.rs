//! The configuration, its proofs and its changes.

use axum::response::Response;
use delmora_types::Configuration;
use delmora_types::api::{ChangeStatus, ConfigurationProofPage};
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Context, Query};
use super::response_body::build_response;
use crate::block_stream::encode_json_line;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

const PROOFS_PER_PAGE: usize = 16;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofParameters {
    /// The number of the last configuration that the client knows. The default is 0, the genesis.
    after: Option<u64>,
}

/// Runs `job` and encodes its result off the I/O thread, and charges the response to the client.
async fn respond_with_job<T: serde::Serialize>(
    context: &Context,
    job: impl FnOnce(&State) -> Result<T, ApiError> + Send + 'static,
) -> Result<Response, ApiError> {
    let state = context.state.clone();
    let encode = move || job(&state).map(|value| encode_json_line(&value));
    let body = context.caller.run_job(WorkClass::Query, encode).await??;
    (context.caller.reservation).add_bytes(body.len(), Priority::Completion)?;
    Ok(build_response(Format::Json.get_content_type(), body))
}

/// Get the configuration in force
///
/// It is that of the slot after this validator's finalized slot.
#[utoipa::path(
    get,
    path = "/v1/configuration",
    responses((status = OK, description = "The configuration", content((Configuration = "application/json")))),
)]
pub(super) async fn get_configuration(context: Context) -> Result<Response, ApiError> {
    let job = |state: &State| Ok(state.backend.get_chain_state().get_configuration().clone());
    respond_with_job(&context, job).await
}

/// List the proofs of configurations
///
/// Each is signed by the validators of the configuration before it. A page has up to 16.
#[utoipa::path(
    get,
    path = "/v1/configuration/proofs",
    params(ProofParameters),
    responses((status = OK, description = "The proofs, in order", content((ConfigurationProofPage = "application/json")))),
)]
pub(super) async fn list_proofs(
    context: Context,
    Query(parameters): Query<ProofParameters>,
) -> Result<Response, ApiError> {
    let job = move |state: &State| {
        let after = parameters.after.unwrap_or(0);
        let mut proofs = state
            .backend
            .list_configuration_proofs(after, PROOFS_PER_PAGE + 1);
        let has_more = proofs.len() > PROOFS_PER_PAGE;
        proofs.truncate(PROOFS_PER_PAGE);
        Ok(ConfigurationProofPage { proofs, has_more })
    };
    respond_with_job(&context, job).await
}

/// Get the state of changes
#[utoipa::path(
    get,
    path = "/v1/configuration/changes",
    responses((status = OK, description = "The state", content((ChangeStatus = "application/json")))),
)]
pub(super) async fn get_change_status(context: Context) -> Result<Response, ApiError> {
    let job = |state: &State| Ok(ChangeStatus::from(&*state.backend.get_chain_state()));
    respond_with_job(&context, job).await
}
