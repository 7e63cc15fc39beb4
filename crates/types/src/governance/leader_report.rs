//! A validator's report to the leader schedule (S9).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Slot, ValidatorIndex, build_signed_message, codec};

/// What a validator reports to the leader schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LeaderObservation {
    /// Its round trip to the nearest quorum, in milliseconds. `None` withdraws the previous report.
    RoundTrip(Option<u16>),
    /// Consecutive blocks have omitted one of its batches.
    Omission,
}

/// The signed part of a [`GovernanceRecord::Leaders`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderReport {
    /// The signer.
    pub validator: ValidatorIndex,
    /// The signer's finalized slot, which prevents replays.
    pub slot: Slot,
    /// What it reports.
    pub observation: LeaderObservation,
}

impl LeaderReport {
    /// Regions whose round trips differ by less than this are not ranked.
    pub const MIN_DIFFERENCE_MS: u16 = 20;

    pub(crate) fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message(
            "delmora/v4/leader-report",
            &[&network_id.0, &codec::encode_value(self)],
        )
    }
}
