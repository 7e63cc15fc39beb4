//! Cryptographic work that runs off the consensus thread.

use std::cmp::Ordering;
use std::sync::Arc;

use delmora_types::governance::{ConfigurationProof, GovernanceRecord, ProvedConfiguration};
use delmora_types::{
    Batch, ChainState, Coin, CoinShare, Configuration, Hash, SecretKey, Slot, ValidatorIndex, View,
};

use crate::Committee;
use crate::message::build_coin_message;

/// Each proof yields a configuration with its own list of all members.
const MAX_VERIFIED_PROOF_COUNT: usize = 8;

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
        /// The configurations of the window.
        committees: Vec<Arc<Committee>>,
        started_ms: u64,
        /// This validator is about to propose some of the batches.
        is_for_proposal: bool,
    },
    VerifyProofs {
        sender: ValidatorIndex,
        previous: Arc<Committee>,
        proofs: Vec<ConfigurationProof>,
    },
    ListActions {
        state: Arc<ChainState>,
        validator: ValidatorIndex,
        secret_key: Arc<SecretKey>,
    },
    CheckRecords {
        state: Arc<ChainState>,
        sender: ValidatorIndex,
        records: Vec<GovernanceRecord>,
    },
    CombineCoin {
        slot: Slot,
        committee: Arc<Committee>,
        view: View,
        shares: Vec<(ValidatorIndex, CoinShare)>,
    },
}

/// The result of [`Job::compute_result`].
#[derive(Clone, Debug)]
pub struct JobResult(pub(crate) Completion);

#[derive(Clone, Debug)]
pub(crate) enum Completion {
    /// The proofs are those of this validator.
    ProofsVerified(ValidatorIndex, VerifiedProofs),
    ActionsListed(Vec<GovernanceRecord>),
    RecordsChecked(ValidatorIndex, Vec<GovernanceRecord>),
    BatchesVerified {
        verdicts: Vec<BatchVerdict>,
        /// The highest configuration that the verdicts cover.
        configuration_number: u64,
        started_ms: u64,
    },
    /// The coin, or the senders of the invalid shares.
    CoinCombined {
        slot: Slot,
        view: View,
        result: Result<Coin, Vec<ValidatorIndex>>,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct BatchVerdict {
    pub digest: Hash,
    pub validity: Validity,
}

#[derive(Clone, Debug)]
pub(crate) enum Validity {
    Valid(Arc<Committee>),
    /// Under every configuration of the window.
    Invalid,
    /// An earlier batch of its group has failed.
    Unchecked,
}

impl Job {
    /// Returns whether other validators wait for the job, so that it should not wait behind others.
    pub fn is_urgent(&self) -> bool {
        match self.task {
            Task::VerifyBatches {
                is_for_proposal, ..
            } => is_for_proposal,
            Task::CombineCoin { .. } => true,
            Task::VerifyProofs { .. } | Task::ListActions { .. } | Task::CheckRecords { .. } => {
                false
            }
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
    pub fn compute_result(self) -> JobResult {
        JobResult(match self.task {
            Task::VerifyBatches {
                groups,
                committees,
                started_ms,
                ..
            } => Completion::BatchesVerified {
                configuration_number: committees[committees.len() - 1].get_number(),
                verdicts: verify_groups(&groups, committees),
                started_ms,
            },
            Task::VerifyProofs {
                sender,
                previous,
                proofs,
            } => Completion::ProofsVerified(sender, verify_proofs(&previous, proofs)),
            Task::ListActions {
                state,
                validator,
                secret_key,
            } => {
                let change = state.get_governance().get_validator_change().into_iter();
                let actions = change
                    .flat_map(|change| change.list_due_actions(&self.network_id, &secret_key));
                Completion::ActionsListed(
                    actions
                        .map(|action| action.sign(&self.network_id, validator, &secret_key))
                        .collect(),
                )
            }
            Task::CheckRecords {
                state,
                sender,
                mut records,
            } => {
                records.retain(|record| state.check_record(record).is_ok());
                Completion::RecordsChecked(sender, records)
            }
            Task::CombineCoin {
                slot,
                committee,
                view,
                shares,
            } => {
                let message = build_coin_message(&self.network_id, slot, view);
                let result = committee.verifier.combine_coin(&message, &shares);
                Completion::CoinCombined { slot, view, result }
            }
        })
    }
}

/// Checks all signatures at once. If that fails, it finds only the first invalid batch of each group,
/// which is enough to ban its origin.
fn verify_groups(groups: &[Vec<Batch>], mut committees: Vec<Arc<Committee>>) -> Vec<BatchVerdict> {
    committees.dedup_by(|later, earlier| {
        later.get_members() == earlier.get_members()
            && later.get_protocol_version() == earlier.get_protocol_version()
    });
    let verifier = &committees[0].verifier;
    let try_later_members = |batch: &Batch| {
        let transfers: Vec<_> = batch.iter().collect();
        let committee = committees[1..]
            .iter()
            .find(|committee| committee.verifier.verify_batch(&[], &transfers));
        committee
            .cloned()
            .map_or(Validity::Invalid, Validity::Valid)
    };
    let verify = |batches: &mut dyn Iterator<Item = &Batch>| {
        let mut transfers = Vec::new();
        batches.for_each(|batch| transfers.extend(batch.iter()));
        verifier.verify_batch(&[], &transfers)
    };
    let are_all_valid = verify(&mut groups.iter().flatten());
    let mut verdicts = Vec::new();
    for group in groups {
        let valid_count = if are_all_valid {
            group.len()
        } else {
            count_valid_prefix(group, |batches| verify(&mut batches.iter()))
        };
        verdicts.extend(group.iter().enumerate().map(|(index, batch)| BatchVerdict {
            digest: batch.get_digest(),
            validity: match index.cmp(&valid_count) {
                Ordering::Less => Validity::Valid(committees[0].clone()),
                Ordering::Equal => try_later_members(batch),
                Ordering::Greater => Validity::Unchecked,
            },
        }));
    }
    verdicts
}

/// Returns the number of `items` before the first invalid one, by exponential search. The items after
/// that one add nothing to the cost's bound, so a flood of invalid ones is cheap (`journal/peer-budgets.md`).
fn count_valid_prefix<T>(items: &[T], mut verify: impl FnMut(&[T]) -> bool) -> usize {
    // The items before `valid_count` are valid, and one before `failed_end` is not.
    let (mut valid_count, mut failed_end) = (0, None);
    while valid_count < failed_end.map_or(items.len(), |end| end - 1) {
        let end = match failed_end {
            Some(end) => valid_count.midpoint(end),
            None => (2 * valid_count + 1).min(items.len()),
        };
        if verify(&items[valid_count..end]) {
            valid_count = end;
        } else {
            failed_end = Some(end);
        }
    }
    valid_count
}

/// The result of [`verify_proofs`].
#[derive(Clone, Debug, Default)]
pub(crate) struct VerifiedProofs {
    pub proved: Vec<ProvedConfiguration>,
    /// The later proofs, for the next call. There are none after an invalid one.
    pub unverified: Vec<ConfigurationProof>,
    /// The first proof after `proved` is invalid, and names an implemented protocol version.
    pub has_invalid_proof: bool,
}

/// Verifies the first [`MAX_VERIFIED_PROOF_COUNT`] of `proofs` that are later than `previous`.
pub(crate) fn verify_proofs(
    previous: &Committee,
    proofs: Vec<ConfigurationProof>,
) -> VerifiedProofs {
    let (mut latest, mut result) = (Configuration::clone(previous), VerifiedProofs::default());
    // The first slot of the genesis is also that of an upgrade from version 1 in slot 1.
    let known_slot = (previous.get_number() > 0).then(|| previous.get_first_slot());
    let mut proofs =
        (proofs.into_iter()).skip_while(|proof| Some(proof.amendment.first_slot) <= known_slot);
    for proof in proofs.by_ref().take(MAX_VERIFIED_PROOF_COUNT) {
        let Ok(proved) = proof.verify(&latest, &*previous.verifier.bind_configuration(&latest))
        else {
            result.has_invalid_proof =
                proof.amendment.protocol_version <= Configuration::MAX_PROTOCOL_VERSION;
            return result;
        };
        latest = proved.configuration.clone();
        result.proved.push(proved);
    }
    result.unverified = proofs.collect();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_cost_is_linear_in_the_valid_prefix() {
        for (item_count, valid_count) in (0..40).flat_map(|end| (0..=end).map(move |at| (end, at)))
        {
            let (items, mut verified_count) = (Vec::from_iter(0..item_count), 0);
            let result = count_valid_prefix(&items, |items| {
                verified_count += items.len();
                !items.contains(&valid_count)
            });
            assert_eq!(result, valid_count);
            assert!(verified_count <= 3 * valid_count + 1, "{verified_count}");
        }
    }
}
