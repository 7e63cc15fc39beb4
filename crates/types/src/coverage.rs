//! Coverage: a part of a member's statement has every use of its recent dated ids (R9). One
//! attestation of it proves the absence of any number of that member's transfers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChainLink, ChainState, Genesis, Hash, MemberId, SignatureSet, Slot, codec};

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

    /// Returns whether the chain through `state` shows that this holds. `read_slot` returns the link and
    /// the timestamp of a finalized slot, and is called at most `window + 2` times.
    pub fn check_chain<E>(
        &self,
        genesis: &Genesis,
        state: &ChainState,
        read_slot: impl Fn(Slot) -> Result<(ChainLink, u64), E>,
    ) -> Result<bool, E> {
        let rules = state.get_absence_rules();
        let first_id_ms = rules.and_then(|rules| rules.find_first_covered_ms(self.member));
        // No statement or import shows the ids of protocol version 1.
        if genesis.get_protocol_version() == 1
            || first_id_ms.is_none_or(|time_ms| self.first_id_ms < time_ms)
            || self.after_slot >= self.last_slot
            || self.last_slot > state.get_link().slot
            || read_slot(self.last_slot)?.0.chain_hash != self.chain_hash
        {
            return Ok(false);
        }
        // Timestamps are not monotonic, but none exceeds the `window_start_ms` of a later slot (S5).
        let start_ms = Self::get_start_ms(self.first_id_ms);
        for slot in (1..=self.after_slot.0).rev() {
            let (link, timestamp_ms) = read_slot(Slot(slot))?;
            if timestamp_ms >= start_ms {
                return Ok(false);
            }
            if link.window_start_ms < start_ms {
                break;
            }
        }
        Ok(true)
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
