//! Statuses, watermarks, rejoin answers and checkpoint votes.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{CommitCertificate, Hash, Signature, Slot, build_signed_message};

/// The sender's progress (R4) and a clock sample (S7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub finalized: Slot,
    /// Bit `i` is set if the sender holds the commit certificate of `finalized + 1 + i`.
    pub certified: u64,
    /// The sender signs only above this slot. `None` until its rejoin ends, and while its disk fails.
    pub signs_above: Option<Slot>,
    /// The number of configuration proofs that the sender serves (G6).
    pub proof_count: u64,
    /// The sender stores every block through `finalized` (G5).
    pub has_all_history: bool,
    pub monotonic_ms: u64,
    pub wall_ms: u64,
    pub echo: Option<Echo>,
    /// The sender requests a status now, to measure the round trip.
    pub is_probe: bool,
}

/// The `monotonic_ms` of the recipient's latest status, and how long ago the sender received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub monotonic_ms: u64,
    pub held_ms: u64,
}

/// How far a validator's signing history has advanced (R6), compared floor first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub signing_floor: Slot,
    /// The count of fsyncs, followed by the 24-bit tag of the process that signed the position.
    pub wal_sequence: u64,
}

/// A position signed by its owner. Only the owner verifies it, when a peer returns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    pub position: Position,
    pub signature: Signature,
}

/// The reply to a rejoin request (R6.1).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinAnswer {
    pub nonce: [u8; 32],
    /// The requester's highest watermark that the sender has seen.
    pub watermark: Option<Watermark>,
    /// It includes the slots that the sender is still executing again after a restart. It is 0 after a loss of state.
    pub finalized: Slot,
    pub highest_certificate: Option<CommitCertificate>,
    /// The sender finished its own rejoin and finalized through its own floor.
    pub is_active: bool,
}

/// The sender's signature on the chain hash of a slot that it finalized (R7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointVote {
    pub slot: Slot,
    pub chain_hash: Hash,
    pub signature: Signature,
}

/// The sender's signature on the chain hash that `slot` has if `block_hash` is decided (R7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionVote {
    pub slot: Slot,
    pub block_hash: Hash,
    pub chain_hash: Hash,
    pub signature: Signature,
}

impl Status {
    /// Returns whether the sender claims the commit certificate of `slot`.
    pub fn has_certificate(&self, slot: Slot) -> bool {
        slot <= self.finalized || {
            let bit = slot.0 - self.finalized.0 - 1;
            bit < 64 && self.certified >> bit & 1 == 1
        }
    }

    /// Returns whether the sender's floor and disk let it sign for `slot`.
    pub fn may_sign(&self, slot: Slot) -> bool {
        self.signs_above.is_some_and(|floor| floor < slot)
    }

    /// Returns whether the sender would set [`RejoinAnswer::is_active`], and has a working disk.
    pub fn is_active(&self) -> bool {
        self.signs_above
            .is_some_and(|floor| floor <= self.finalized)
    }
}

impl Position {
    const PROCESS_TAG_BITS: u32 = 24;

    /// Returns the tag of the process whose rejoin has `nonce`.
    pub(crate) fn derive_process_tag(nonce: &[u8; 32]) -> u32 {
        u32::from_be_bytes([0, nonce[0], nonce[1], nonce[2]])
    }

    pub(crate) fn get_process_tag(&self) -> u32 {
        (self.wal_sequence % (1 << Self::PROCESS_TAG_BITS)) as u32
    }

    /// Returns the position after one more fsync by the process with `process_tag`.
    pub(crate) fn get_successor(&self, process_tag: u32) -> Self {
        let sync_count = (self.wal_sequence >> Self::PROCESS_TAG_BITS) + 1;
        Self {
            wal_sequence: sync_count << Self::PROCESS_TAG_BITS | u64::from(process_tag),
            ..*self
        }
    }

    /// Returns the bytes that a watermark signs.
    pub fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        let (floor, sequence) = (
            self.signing_floor.0.to_be_bytes(),
            self.wal_sequence.to_be_bytes(),
        );
        build_signed_message("delmora/v1/watermark", &[&network_id.0, &floor, &sequence])
    }
}
