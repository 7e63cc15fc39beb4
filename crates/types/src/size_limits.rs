//! Upper bounds on the encodings that validators and clients receive.

use crate::governance::revoked_keys::RevokedKeys;
use crate::settlement::{MAX_CLOSED_CYCLE_COUNT, MAX_CURRENCY_COUNT};
use crate::{Configuration, IndexUpdate, Parameters, PublicKey, Signature, TotalsPart, Transfer};

/// A transfer in a bundle takes no more of a block than its body.
const MIN_BODY_BYTES: usize = Transfer::MIN_BYTE_SIZE - size_of::<Signature>();
/// A repeat has an outcome, and can extend its index entry.
const MAX_RESULT_BYTES: usize = 1 + IndexUpdate::BYTE_SIZE;
/// The smallest body in JSON, with its bundle's signature and path, and its extension. A longer
/// body adds fewer bytes for each of its own.
const MAX_JSON_BYTES_PER_BODY: usize = 1_300;
/// The tags, lengths, hashes, header and links around the parts that vary in size.
const FIXED_BYTES: usize = 4 << 10;
/// The bitmap of all validator indexes, and a signature of each validator.
const MAX_SIGNATURE_SET_BYTES: usize =
    (1 << u16::BITS) / 8 + Configuration::MAX_VALIDATORS * size_of::<Signature>();
/// An index, a public key, a tagged governance key, a region, an address and a coin public share.
const MAX_VALIDATOR_BYTES: usize = 2 + 32 + 33 + 2 * 256 + 96;
/// An id, a public key, the flags and a previous key.
const MEMBER_BYTES: usize = 4 + 32 + 1 + 32;
/// A member's id and statement head.
const HEAD_BYTES: usize = 4 + 8 + 8 + 32;
/// A member's id, counts, flag and own limits.
const IDENTITY_BYTES: usize = 4 + 8 + 8 + 1 + 17;
/// A member's caps and totals: about 30 cycles in all currencies together, at usual amounts. More
/// travel as [`TotalsPart`]s.
const ACCOUNT_BYTES: usize = 512;
/// Two counts and two sums, each with its length.
const MAX_TOTALS_BYTES: usize = 2 * (1 + 8) + 2 * (1 + 16);
const _: () = assert!(TotalsPart::COLUMN_COUNT * MAX_TOTALS_BYTES <= ACCOUNT_BYTES);
/// The links and leaders of 64 slots with 65 views each, the failed leaders and the preferred regions.
const MAX_SCHEDULE_BYTES: usize = 32 << 10;
/// A validator as a participant, with its review count, its last move, its round trip, the fixed fields of its
/// dealing, and its encrypted shares in two coin keys.
const MAX_PARTICIPANT_BYTES: usize = MAX_VALIDATOR_BYTES + 512;
/// In one dealing: a share, a third of a commitment, and a revealed share with its index.
const MAX_PAIR_BYTES: usize = 32 + 96 / 3 + 2 + 32;

/// Limit on a frame of a block stream or of a statement, under any configuration.
pub const MAX_FRAME_BYTES: usize = get_max_finalized_block_bytes(Parameters::MAX_BLOCK_BYTES);

/// Limit on a block as one line of JSON, under any configuration.
pub const MAX_JSON_LINE_BYTES: usize =
    Parameters::MAX_BLOCK_BYTES / MIN_BODY_BYTES * MAX_JSON_BYTES_PER_BODY;

/// Returns a bound on a [`crate::FinalizedBlock`] with the message or frame around it. A batch's
/// length prefix is covered, because a batch also has a signature or a record's prefix. A key list is
/// smaller than its block's bound.
pub const fn get_max_finalized_block_bytes(max_block_bytes: usize) -> usize {
    let max_result_bytes = max_block_bytes.div_ceil(MIN_BODY_BYTES) * MAX_RESULT_BYTES;
    max_block_bytes + max_result_bytes + MAX_SIGNATURE_SET_BYTES + FIXED_BYTES
}

/// Returns whether [`MessageLimits::max_sync_bytes`] holds scheduled amendments of `byte_count` bytes that
/// add `added_member_count` members. Half of the room of one amendment is left for small changes.
pub(crate) fn has_room_for_amendments(byte_count: usize, added_member_count: usize) -> bool {
    byte_count + added_member_count * (HEAD_BYTES + IDENTITY_BYTES)
        <= Configuration::MAX_VALIDATORS * MAX_VALIDATOR_BYTES / 2
}

/// Returns a limit on a state with all its totals in one response, if `limits` are those of `member_count` members.
pub fn get_max_state_bytes(limits: MessageLimits, member_count: usize) -> usize {
    let column_count = MAX_CURRENCY_COUNT * (MAX_CLOSED_CYCLE_COUNT + 2);
    (2 * limits.max_sync_bytes + member_count * column_count * MAX_TOTALS_BYTES)
        .min(MAX_FRAME_BYTES)
}

/// The limits on the encoding of one peer message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MessageLimits {
    /// Holds the proof of the next configuration, whose new members fit in a block. Every other
    /// message but a sync reply is smaller.
    pub max_live_bytes: usize,
    /// Holds a finalized block with the chain state, during a key generation and with one
    /// scheduled amendment.
    pub max_sync_bytes: usize,
}

impl MessageLimits {
    /// Returns the limits under `configuration`.
    pub fn from_configuration(configuration: &Configuration) -> Self {
        let max_block_bytes = configuration.get_parameters().max_block_bytes;
        let validator_count = configuration.get_validator_count();
        let member_count = configuration.get_members().len();
        let amendment_bytes =
            Configuration::MAX_VALIDATORS * MAX_VALIDATOR_BYTES + member_count * MEMBER_BYTES;
        let account_bytes = ACCOUNT_BYTES * usize::from(configuration.get_rules().has_settlement());
        let state_bytes = MAX_SCHEDULE_BYTES
            + RevokedKeys::MAX_COUNT * size_of::<PublicKey>()
            + member_count * (MEMBER_BYTES + HEAD_BYTES + IDENTITY_BYTES + account_bytes)
            + validator_count * (MAX_VALIDATOR_BYTES + MAX_PARTICIPANT_BYTES)
            + validator_count.pow(2) * MAX_PAIR_BYTES;
        Self {
            max_live_bytes: max_block_bytes
                + amendment_bytes
                + MAX_SIGNATURE_SET_BYTES
                + FIXED_BYTES,
            max_sync_bytes: get_max_finalized_block_bytes(max_block_bytes)
                + amendment_bytes
                + state_bytes,
        }
    }

    /// Returns the higher of each limit.
    pub fn raise_to(self, other: Self) -> Self {
        Self {
            max_live_bytes: self.max_live_bytes.max(other.max_live_bytes),
            max_sync_bytes: self.max_sync_bytes.max(other.max_sync_bytes),
        }
    }

    /// Returns the limit of the sync lane if `is_sync`, and otherwise that of the live lanes.
    pub fn get_max_bytes(self, is_sync: bool) -> usize {
        if is_sync {
            self.max_sync_bytes
        } else {
            self.max_live_bytes
        }
    }
}
