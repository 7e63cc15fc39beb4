//! Coverage: a part of a member's statement has every use of its recent dated ids (R9). One
//! attestation of it proves the absence of any number of that member's transfers.

mod chain_check;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, MemberId, SignatureSet, Slot, codec};

/// States that the block of `last_slot` has `chain_hash`, and that through it, each use of a dated id
/// of `member` with a time from `first_id_ms` on is an entry of its statement after `after_slot`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct CoverageClaim {
    /// The debtor.
    pub member: MemberId,
    /// The lowest time in the ids that it covers.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub first_id_ms: u64,
    /// The slot before the part of the statement.
    pub after_slot: Slot,
    /// The last slot of that part.
    pub last_slot: Slot,
    /// The chain hash of `last_slot`, which commits to the member's statement head.
    pub chain_hash: Hash,
}

impl CoverageClaim {
    /// How long before its own time a dated id can take effect without raising its member's
    /// [`crate::MemberIdentity::uncovered_until_ms`].
    pub const MAX_LEAD_MS: u64 = 2_000;

    /// Returns the time below which every block through `after_slot` must be stamped.
    pub fn get_start_ms(first_id_ms: u64) -> u64 {
        first_id_ms.saturating_sub(Self::MAX_LEAD_MS)
    }

    pub(crate) fn compute_digest(&self) -> Hash {
        Hash::compute_in_domain("delmora/v4/coverage", &[&codec::encode_value(self)])
    }
}

/// The body of `GET /v1/members/{member}/coverage`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CoverageCertificate {
    /// What it proves.
    pub claim: CoverageClaim,
    /// A quorum's attestations.
    pub signatures: SignatureSet,
}
