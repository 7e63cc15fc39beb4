//! Admission of governance records: only one that the next slot would execute takes block space.

use axum::http::StatusCode;
use delmora_types::api::RecordRequest;
use delmora_types::governance::{Change, Governance, GovernanceRecord, Operation};
use delmora_types::{ChainState, Configuration, Error, Signature, ValidatorIndex};

use crate::HealthReporter;
use crate::error::ApiError;
use crate::state::State;

/// Checks `record`, and passes it to the core.
pub(crate) fn admit_record(
    state: &State,
    tip: &ChainState,
    record: GovernanceRecord,
) -> Result<(), ApiError> {
    let admitter = state.get_admitter()?;
    check_limits(state, tip, &record)?;
    tip.check_record(&record).map_err(convert_error)?;
    if matches!(&record, GovernanceRecord::Change { change, .. } if !tip.has_room_for(change)) {
        return Err(ApiError::service_unavailable(
            "with this change the state could exceed a peer message; repeat it once the earlier changes are in force",
        ));
    }
    if (state.record_throttle).try_admit_record(tip.get_link().slot.next(), &record) {
        admitter.submitter.submit_record(record);
    }
    Ok(())
}

/// Checks `change` as if a quorum had approved it.
pub(crate) fn check_change(
    state: &State,
    tip: &ChainState,
    change: Change,
) -> Result<(), ApiError> {
    state.get_admitter()?;
    let latest = tip.get_governance().get_latest();
    let signers = latest.get_validators()[latest.get_max_faults()..].iter();
    let approvals = signers
        .map(|signer| (signer.index, Signature([0; 64])))
        .collect();
    check_limits(
        state,
        tip,
        &GovernanceRecord::Change {
            change: change.clone(),
            approvals,
        },
    )?;
    tip.check_change(&change).map_err(convert_error)
}

/// G8: requires that every validator implements `version`. One that does not stops before the
/// version's first slot, and over `f` of them would halt the chain.
fn check_version_support(
    health: &dyn HealthReporter,
    governance: &Governance,
    change: &Change,
    version: u32,
) -> Result<(), String> {
    if version > Configuration::MAX_PROTOCOL_VERSION {
        return Err(format!(
            "this release does not implement version {version}; upgrade the validators first"
        ));
    }
    let latest = governance.get_latest();
    if change
        .operations
        .iter()
        .any(Operation::changes_validator_set)
        || governance.get_validator_change().is_some()
        || governance.get_configurations()[0].get_coin_public_key() != latest.get_coin_public_key()
    {
        return Err(
            "the validator set is changing; switch the version after the new set is in force"
                .into(),
        );
    }
    let status = health.get_status();
    let is_supporting = |index: ValidatorIndex| {
        let mut peers = status.peers.iter();
        index == status.validator
            || peers.any(|peer| {
                peer.validator == index && peer.supported_protocol_version >= Some(version)
            })
    };
    let indexes = latest
        .get_validators()
        .iter()
        .map(|validator| validator.index);
    let missing = Vec::from_iter(
        indexes
            .filter(|index| !is_supporting(*index))
            .map(|index| index.0),
    );
    if !missing.is_empty() {
        return Err(format!(
            "{} validators must report that they implement version {version}, but {missing:?} do not; upgrade and start them, or remove them from the set",
            latest.get_validator_count()
        ));
    }
    Ok(())
}

/// See [`Change::check_keys`]. Without every proof, a revoked key would look new.
fn check_keys(state: &State, governance: &Governance, change: &Change) -> Result<(), ApiError> {
    let (configurations, mut proofs) = (governance.get_configurations(), Vec::new());
    if change.assigns_key() {
        let expected_count = configurations[0].get_number() as usize;
        proofs = state.reader.list_configuration_proofs(0, expected_count);
        if proofs.len() < expected_count {
            return Err(ApiError::service_unavailable(format!(
                "this validator lacks the proof of configuration {}, so it cannot tell whether a key was revoked",
                proofs.len() + 1
            )));
        }
    }
    (change.check_keys(&state.genesis, &proofs, configurations)).map_err(convert_error)
}

/// Checks what execution does not, because it depends on the release.
fn check_limits(
    state: &State,
    tip: &ChainState,
    record: &GovernanceRecord,
) -> Result<(), ApiError> {
    if let GovernanceRecord::Change { change, .. } = record {
        check_keys(state, tip.get_governance(), change)?;
        for operation in &change.operations {
            if let Operation::SetProtocolVersion {
                protocol_version, ..
            } = *operation
            {
                check_version_support(
                    &*state.health,
                    tip.get_governance(),
                    change,
                    protocol_version,
                )
                .map_err(|reason| convert_error(Error::reject_field("protocol_version", reason)))?;
            }
        }
    }
    let max_block_bytes = tip.get_configuration().get_parameters().max_block_bytes;
    let max_bytes = RecordRequest::MAX_BATCH_BYTES.min(max_block_bytes);
    if record.to_batch().get_byte_size() > max_bytes {
        return Err(ApiError::too_large("record", max_bytes, "bytes"));
    }
    Ok(())
}

pub(crate) fn convert_error(error: Error) -> ApiError {
    ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()).with_field("record")
}
