//! The attestation that a part of a member's statement has every use of its recent dated ids (R9).

use axum::Json;
use delmora_types::{Assertion, CoverageCertificate, CoverageClaim, MemberId, Slot};
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Context, Path, Query, parse_field};
use crate::attestations::gather_signatures;
use crate::error::ApiError;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CoverageParameters {
    /// The lowest time in the ids to cover. The response has a higher one if that cannot be attested.
    first_id_ms: u64,
    /// The slot before the part. No block through it may be stamped at or after `first_id_ms - 2000`.
    after: u64,
    /// The last slot of the part.
    to: u64,
}

/// Prove that a part of a statement has every use of recent dated ids
///
/// With that part, it proves the expiry of each of the member's transfers that the part does not list.
#[utoipa::path(
    get,
    path = "/v1/members/{member}/coverage",
    params(("member" = u32, Path), CoverageParameters),
    responses((status = OK, description = "The certificate", content((CoverageCertificate = "application/json")))),
)]
pub(super) async fn get_coverage(
    Context { state, caller, .. }: Context,
    Path(member): Path<String>,
    Query(parameters): Query<CoverageParameters>,
) -> Result<Json<CoverageCertificate>, ApiError> {
    let member = MemberId(parse_field("member", &member)?);
    caller.connection.roles.check_read_access(member)?;
    let (after_slot, last_slot) = (Slot(parameters.after), Slot(parameters.to));
    if after_slot >= last_slot {
        let cause = format!("{after_slot} is not below to = {last_slot}");
        return Err(ApiError::invalid_field("after", cause));
    }
    if last_slot > state.chain.get_finalized_slot() {
        let detail = format!("slot {last_slot} is not finalized");
        return Err(ApiError::not_found("to", detail));
    }
    let first_id_ms = (state.get_tip().get_absence_rules())
        .and_then(|rules| rules.find_first_covered_ms(member))
        .ok_or_else(|| {
            let detail = format!("member {member} has not migrated to protocol version 4");
            ApiError::not_found("member", detail)
        })?
        .max(parameters.first_id_ms);
    if after_slot > Slot(0) {
        let header = (state.chain.load_slot_summary(&caller, after_slot).await?).header;
        let (timestamp_ms, start_ms) = (
            header.timestamp_ms,
            CoverageClaim::get_start_ms(first_id_ms),
        );
        if timestamp_ms >= start_ms {
            let cause = format!("its block is stamped {timestamp_ms}, not below {start_ms}");
            return Err(ApiError::invalid_field("after", cause));
        }
    }
    let summary = state.chain.load_slot_summary(&caller, last_slot).await?;
    let claim = CoverageClaim {
        member,
        first_id_ms,
        after_slot,
        last_slot,
        chain_hash: summary.link.chain_hash,
    };
    let needs_history = !state.reader.is_slot_local(after_slot.next());
    let request = gather_signatures(&state, &caller, Assertion::Coverage(claim), needs_history);
    let signatures = request.await?.ok_or_else(|| {
        ApiError::service_unavailable("fewer validators than a quorum attested the coverage")
    })?;
    Ok(Json(CoverageCertificate { claim, signatures }))
}
