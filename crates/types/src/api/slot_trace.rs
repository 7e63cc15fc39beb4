//! The body of `GET /v1/slots/{slot}/trace`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Slot, ValidatorIndex, View};

/// What one validator observed of a slot. It has no proof.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct SlotTrace {
    /// The slot.
    pub slot: Slot,
    /// The view of this validator's commit certificate.
    pub view: View,
    /// Whether that is a coin view.
    pub is_coin_view: bool,
    /// The validator that built the block.
    pub proposer: ValidatorIndex,
    /// The leaders of the earlier views, in order, up to eight.
    pub failed_leaders: Vec<ValidatorIndex>,
    /// How many validators were silent or could not sign while this validator waited for the slot.
    pub missing_voter_count: u16,
    /// The first 34 of them.
    pub missing_voters: Vec<ValidatorIndex>,
    /// From the slot's start to the first proposal, in ms. A step that did not happen here has no time.
    pub proposal_ms: Option<u32>,
    /// To this validator's last prepare vote.
    pub prepare_vote_ms: Option<u32>,
    /// To its last commit vote in a leader view.
    pub commit_vote_ms: Option<u32>,
    /// To the commit certificate.
    pub certificate_ms: Option<u32>,
    /// To the end of the block's execution.
    pub finalized_ms: u32,
}

fn join_indexes(validators: &[ValidatorIndex]) -> String {
    Vec::from_iter(validators.iter().map(ValidatorIndex::to_string)).join(", ")
}

impl SlotTrace {
    /// The bound of `failed_leaders`.
    pub const MAX_FAILED_LEADERS: usize = 8;
    /// The bound of `missing_voters`.
    pub const MAX_MISSING_VOTERS: usize = 34;

    /// Names the deciding view, the failed leaders, the missing voters and the longest step.
    pub fn describe_cause(&self) -> String {
        let mut parts = vec![match (self.view, self.is_coin_view) {
            (View(0), _) => format!("fast path, proposer {}", self.proposer),
            (view, false) => format!("backup view {view}, proposer {}", self.proposer),
            (_, true) => format!("coin view, proposer {}", self.proposer),
        }];
        if !self.failed_leaders.is_empty() {
            parts.push(format!(
                "failed leaders: {}",
                join_indexes(&self.failed_leaders)
            ));
        }
        if self.missing_voter_count > 0 {
            let voters = join_indexes(&self.missing_voters);
            parts.push(
                match usize::from(self.missing_voter_count)
                    .saturating_sub(self.missing_voters.len())
                {
                    0 => format!("missing voters: {voters}"),
                    count => format!("missing voters: {voters} and {count} more"),
                },
            );
        }
        let steps = [
            (self.proposal_ms, "a proposal"),
            (self.prepare_vote_ms, "a valid block to vote for"),
            (self.commit_vote_ms, "the prepare certificate"),
            (self.certificate_ms, "the commit certificate"),
            (
                Some(self.finalized_ms),
                "earlier slots, the block and its execution",
            ),
        ];
        let mut previous_ms = 0;
        let waits = steps.into_iter().filter_map(|(time_ms, awaited)| {
            let wait_ms = time_ms?.saturating_sub(previous_ms);
            previous_ms += wait_ms;
            Some((wait_ms, awaited))
        });
        parts.extend(
            (waits.max())
                .map(|(wait_ms, awaited)| format!("longest wait: {wait_ms} ms for {awaited}")),
        );
        parts.join("; ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cause_names_the_failed_leader_and_the_longest_wait() {
        let trace = SlotTrace {
            view: View(1),
            proposer: ValidatorIndex(2),
            failed_leaders: vec![ValidatorIndex(5)],
            missing_voter_count: 3,
            missing_voters: vec![ValidatorIndex(5)],
            proposal_ms: Some(400),
            certificate_ms: Some(1500),
            finalized_ms: 1510,
            ..SlotTrace::default()
        };
        assert_eq!(
            trace.describe_cause(),
            "backup view 1, proposer 2; failed leaders: 5; missing voters: 5 and 2 more; \
             longest wait: 1100 ms for the commit certificate"
        );
    }
}
