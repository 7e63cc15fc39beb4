//! Cryptographic work that runs off the consensus thread.

use delmora_types::{
    Batch, Claim, Coin, CoinShare, Hash, Slot, ValidatorIndex, Verifier, View, find_invalid,
};

use crate::message::{Envelope, build_coin_message};

/// A self-contained computation. The driver calls [`Job::compute_result`].
#[derive(Debug)]
pub struct Job {
    pub(crate) network_id: Hash,
    pub(crate) task: Task,
}

#[derive(Debug)]
pub(crate) enum Task {
    VerifyBatches {
        batches: Vec<(Batch, Option<Envelope>)>,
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
    pub are_transfers_valid: bool,
    /// The envelope's signature is valid, or there was no envelope.
    pub is_origin_proven: bool,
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
        let batches = match &self.task {
            Task::VerifyBatches { batches, .. } => &batches[..],
            _ => &[],
        };
        batches.iter().map(|(batch, _)| batch)
    }

    /// Performs the computation.
    pub fn compute_result(self, verifier: &dyn Verifier) -> JobResult {
        JobResult(match self.task {
            Task::VerifyBatches {
                batches,
                started_ms,
                ..
            } => Completion::BatchesVerified {
                verdicts: verify_batches(&self.network_id, &batches, verifier),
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

/// Checks all signatures in one batch, and separates the causes only if that fails.
fn verify_batches(
    network_id: &Hash,
    batches: &[(Batch, Option<Envelope>)],
    verifier: &dyn Verifier,
) -> Vec<BatchVerdict> {
    let verify =
        |batches: &[(Batch, Option<Envelope>)], with_envelopes: bool, with_transfers: bool| {
            let envelopes: Vec<_> = batches
                .iter()
                .filter_map(|(batch, envelope)| {
                    let envelope = envelope.as_ref().filter(|_| with_envelopes)?;
                    Some((envelope, envelope.build_message(network_id, batch)))
                })
                .collect();
            let claims: Vec<_> = envelopes
                .iter()
                .map(|(envelope, message)| Claim {
                    signer: envelope.origin,
                    message,
                    signature: &envelope.signature,
                })
                .collect();
            let selected = batches.iter().filter(|_| with_transfers);
            let transfers: Vec<_> = selected.flat_map(|(batch, _)| batch.iter()).collect();
            verifier.verify_batch(&claims, &transfers)
        };
    let failed = find_invalid(batches, |batches| verify(batches, true, true));
    let build_verdict = |index: usize| {
        let (batch, is_valid) = (&batches[index..=index], !failed.contains(&index));
        BatchVerdict {
            digest: batch[0].0.get_digest(),
            are_transfers_valid: is_valid || verify(batch, false, true),
            is_origin_proven: is_valid || verify(batch, true, false),
        }
    };
    (0..batches.len()).map(build_verdict).collect()
}
