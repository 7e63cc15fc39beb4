//! Admission of governance records: only one that the next slot would execute takes block space.

use std::collections::HashSet;

use axum::http::StatusCode;
use delmora_types::api::RecordRequest;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{ChainState, Configuration, Error, MemberId, Signature, Slot, ValidatorIndex};
use parking_lot::Mutex;

use crate::Backend;
use crate::error::ApiError;

#[derive(PartialEq, Eq, Hash)]
enum Author {
    Quorum,
    Member(MemberId),
    Validator(ValidatorIndex),
}

/// Forwards one record of each author per finalized slot, so repeats cannot fill blocks or memory.
#[derive(Default)]
pub(crate) struct RecordAdmitter {
    forwarded: Mutex<(Slot, HashSet<Author>)>,
}

impl RecordAdmitter {
    pub fn admit_record(
        &self,
        backend: &dyn Backend,
        tip: &ChainState,
        record: GovernanceRecord,
    ) -> Result<(), ApiError> {
        let slot = tip.get_link().slot.next();
        check_limits(tip, &record)?;
        tip.check_record(&record).map_err(convert_error)?;
        let author = match record {
            GovernanceRecord::Change { .. } => Author::Quorum,
            GovernanceRecord::Suspension { member, .. } => Author::Member(member),
            GovernanceRecord::Validator { validator, .. } => Author::Validator(validator),
        };
        let (forwarded_slot, authors) = &mut *self.forwarded.lock();
        if *forwarded_slot < slot {
            (*forwarded_slot, *authors) = (slot, HashSet::new());
        }
        if authors.insert(author) {
            backend.submit_record(record);
        }
        Ok(())
    }
}

/// Checks `change` as if a quorum had approved it.
pub(crate) fn check_change(tip: &ChainState, change: Change) -> Result<(), ApiError> {
    let latest = tip.get_governance().get_latest();
    let signers = latest.get_validators()[latest.get_max_faults()..].iter();
    let approvals = signers
        .map(|signer| (signer.index, Signature([0; 64])))
        .collect();
    check_limits(
        tip,
        &GovernanceRecord::Change {
            change: change.clone(),
            approvals,
        },
    )?;
    tip.check_change(&change).map_err(convert_error)
}

/// Checks what execution does not, because it depends on the release.
fn check_limits(tip: &ChainState, record: &GovernanceRecord) -> Result<(), ApiError> {
    if let GovernanceRecord::Change { change, .. } = record {
        for operation in &change.operations {
            if let Operation::SetProtocolVersion {
                protocol_version, ..
            } = operation
                && *protocol_version > Configuration::MAX_PROTOCOL_VERSION
            {
                let reason = format!(
                    "this release does not implement version {protocol_version}; upgrade the validators first"
                );
                return Err(convert_error(Error::reject_field(
                    "protocol_version",
                    reason,
                )));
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

fn convert_error(error: Error) -> ApiError {
    ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()).with_field("record")
}
