//! Cryptographic work that runs off the consensus thread.

use delmora_types::{
    Batch, Coin, CoinShare, Hash, Slot, ValidatorIndex, Verifier, View, find_invalid,
};

use crate::message::build_coin_message;

/// A self-contained computation. The driver calls [`Job::compute_result`].
#[derive(Debug)]
pub struct Job {
    pub(crate) network_id: Hash,
    pub(crate) task: Task,
}

#[derive(Debug)]
pub(crate) enum Task {
    VerifyBatches {
        /// One group for each origin.
        groups: Vec<Vec<Batch>>,
        started_ms: u64,
        /// This validator is about to propose some of the batches.
        is_for_proposal: bool,
    },
    CombineCoin {
        slot: Slot,
        view: View,
        shares: Vec<(ValidatorIndex, CoinShare)>,
    },
}

/// The result of [`Job::compute_result`].
#[derive(Clone, Debug)]
pub struct JobResult(pub(crate) Completion);

#[derive(Clone, Debug)]
pub(crate) enum Completion {
    BatchesVerified {
        verdicts: Vec<BatchVerdict>,
        started_ms: u64,
    },
    /// The coin, or the senders of the invalid shares.
    CoinCombined {
        slot: Slot,
        view: View,
        result: Result<Coin, Vec<ValidatorIndex>>,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchVerdict {
    pub digest: Hash,
    /// `None` if it was not checked, because an earlier batch of its group is invalid.
    pub is_valid: Option<bool>,
}

impl Job {
    /// Returns whether other validators wait for the job, so that it should not wait behind others.
    pub fn is_urgent(&self) -> bool {
        match self.task {
            Task::VerifyBatches {
                is_for_proposal, ..
            } => is_for_proposal,
            Task::CombineCoin { .. } => true,
        }
    }

    /// Iterates over the batches to verify, which are within their senders' quotas.
    pub fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        let groups = match &self.task {
            Task::VerifyBatches { groups, .. } => &groups[..],
            _ => &[],
        };
        groups.iter().flatten()
    }

    /// Performs the computation.
    pub fn compute_result(self, verifier: &dyn Verifier) -> JobResult {
        JobResult(match self.task {
            Task::VerifyBatches {
                groups, started_ms, ..
            } => Completion::BatchesVerified {
                verdicts: verify_groups(&groups, verifier),
                started_ms,
            },
            Task::CombineCoin { slot, view, shares } => {
                let message = build_coin_message(&self.network_id, slot, view);
                let result = verifier.combine_coin(&message, &shares);
                Completion::CoinCombined { slot, view, result }
            }
        })
    }
}

/// Checks all signatures at once. If that fails, it finds only the first invalid batch of each group,
/// which is enough to ban its origin.
fn verify_groups(groups: &[Vec<Batch>], verifier: &dyn Verifier) -> Vec<BatchVerdict> {
    let verify = |batches: &mut dyn Iterator<Item = &Batch>| {
        verifier.verify_batch(&[], &batches.flat_map(Batch::iter).collect::<Vec<_>>())
    };
    let failed = find_invalid(groups, |groups| verify(&mut groups.iter().flatten()));
    let mut verdicts = Vec::new();
    for (group_index, group) in groups.iter().enumerate() {
        // The batches before `valid_count` are valid, and one before `end` is not.
        let (mut valid_count, mut end) = (
            if failed.contains(&group_index) {
                0
            } else {
                group.len()
            },
            group.len(),
        );
        while valid_count + 1 < end {
            let middle = valid_count.midpoint(end);
            if verify(&mut group[valid_count..middle].iter()) {
                valid_count = middle;
            } else {
                end = middle;
            }
        }
        verdicts.extend(group.iter().enumerate().map(|(index, batch)| BatchVerdict {
            digest: batch.get_digest(),
            is_valid: (index <= valid_count).then_some(index < valid_count),
        }));
    }
    verdicts
}
