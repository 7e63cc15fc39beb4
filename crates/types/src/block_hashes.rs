//! The hashes of an execution that need no exact state, so that a replay computes them ahead on other cores.

use crate::statement::BlockSteps;
use crate::{FinalizedBlock, Fingerprints, Hash, IdRules, IndexUpdate, Outcome, StatementTree};

/// Results for one block, each with its inputs. Execution uses one only if it has the same inputs, so
/// false outcomes or outdated arguments cost time and change no result.
pub struct BlockHashes {
    pub(crate) block_hash: Hash,
    rules: IdRules,
    fingerprints: Vec<Vec<Fingerprints>>,
    index_updates: Vec<IndexUpdate>,
    /// That of `index_updates`, with the block's salt.
    index_hash: Hash,
    outcomes: Vec<Outcome>,
    steps: BlockSteps,
}

impl BlockHashes {
    /// Assumes the outcomes of `finalized`. `rules` and `statements` are those of an earlier slot of its chain.
    pub fn compute(finalized: &FinalizedBlock, rules: IdRules, statements: &StatementTree) -> Self {
        let (block, outcomes) = (&finalized.block, &finalized.outcomes);
        let fingerprints = rules.list_fingerprints(block);
        let mut index_updates = rules.list_insertions(block, &fingerprints, outcomes);
        index_updates.extend((finalized.execution.iter()).flat_map(|record| &record.extensions));
        Self {
            block_hash: block.get_block_hash(),
            rules,
            fingerprints,
            index_hash: IndexUpdate::compute_list_hash(&index_updates, Some(block.compute_salt())),
            index_updates,
            outcomes: outcomes.clone(),
            steps: statements.compute_steps(block, outcomes),
        }
    }

    pub(crate) fn find_fingerprints(&self, rules: IdRules) -> Option<&[Vec<Fingerprints>]> {
        (rules == self.rules).then_some(&self.fingerprints)
    }

    pub(crate) fn find_index_hash(&self, updates: &[IndexUpdate], has_salt: bool) -> Option<Hash> {
        (has_salt && updates == self.index_updates).then_some(self.index_hash)
    }

    pub(crate) fn find_steps(&self, outcomes: &[Outcome]) -> Option<&BlockSteps> {
        (outcomes == self.outcomes).then_some(&self.steps)
    }
}
