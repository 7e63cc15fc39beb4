//! Proofs of absence from the debtor's statement.
//!
//! Validators attest no absence for a deadline within two windows after a use of the id, and that
//! use's receipt excludes only the first window. The statement lists every later use.

use std::collections::{BTreeMap, HashMap};

use delmora_types::api::EvidenceVerifier;
use delmora_types::{MemberId, Slot, TransferKey};

use crate::{Client, Error};

/// Asks whether an id has no use in the window that ends at `deadline_ms`.
#[derive(Clone, Copy)]
pub(crate) struct StatementQuery {
    pub key: TransferKey,
    /// The slot of an earlier use of the id, and its timestamp.
    pub use_slot: Slot,
    pub use_time_ms: u64,
    pub deadline_ms: u64,
    /// Whether it asks only about the blocks through a tip that the client has verified.
    pub is_current: bool,
}

impl StatementQuery {
    /// `times_ms` are the id's uses from `use_slot` on, and no unread block is stamped before `end_ms`.
    /// A use in the window cannot precede `use_slot`, because that slot would have skipped the id.
    fn is_absent(&self, times_ms: &[u64], end_ms: u64, window_ms: u64) -> bool {
        let validity_ms = self.deadline_ms.saturating_sub(window_ms)..=self.deadline_ms;
        self.use_time_ms < *validity_ms.start()
            && (self.deadline_ms < end_ms || self.is_current)
            && !times_ms.iter().any(|time_ms| validity_ms.contains(time_ms))
    }
}

/// Returns for each of `queries` whether the debtor's statement proves the absence. It reads no slot twice.
pub(crate) async fn prove_absences(
    client: &Client,
    queries: &[StatementQuery],
) -> Result<Vec<bool>, Error> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    let mut times_ms: HashMap<_, _> = (queries.iter())
        .map(|query| (query.key, Vec::new()))
        .collect();
    let mut ranges = BTreeMap::<(MemberId, Slot), u64>::new();
    for query in queries {
        let deadline_ms = (ranges.entry((query.key.debtor_member, query.use_slot))).or_default();
        *deadline_ms = query.deadline_ms.max(*deadline_ms);
    }
    let (last_slot, mut positions) = (client.get_finalized_slot().await?, HashMap::new());
    for ((debtor, use_slot), deadline_ms) in ranges {
        let (next_slot, end_ms) = positions.entry(debtor).or_insert((use_slot, 0));
        *next_slot = use_slot.max(*next_slot);
        let mut follower = client.follow_statement(debtor, *next_slot, Some(last_slot));
        while *end_ms <= deadline_ms
            && *next_slot <= last_slot
            && let Some(part) = follower.next_part().await?
        {
            for slot in part.iter_slots() {
                for body in &slot.transfers {
                    let key = body.to_unsigned_transfer().as_ref().get_key();
                    if let Some(times_ms) = times_ms.get_mut(&key) {
                        times_ms.push(slot.timestamp_ms);
                    }
                }
            }
            (*next_slot, *end_ms) = (part.get_last_slot().next(), part.get_next_start_ms());
        }
    }
    let window_ms = (client.pool.verifier.get_parameters()).get_deduplication_window_ms();
    let is_absent = |query: &StatementQuery| {
        let (_, end_ms) = positions[&query.key.debtor_member];
        query.is_absent(&times_ms[&query.key], end_ms, window_ms)
    };
    Ok(queries.iter().map(is_absent).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_proves_absence_only_in_a_covered_window_without_a_use() {
        let build_query = |deadline_ms| StatementQuery {
            key: TransferKey {
                debtor_member: MemberId(0),
                id: [0; 16],
            },
            use_slot: Slot(1),
            use_time_ms: 100,
            deadline_ms,
            is_current: false,
        };
        let proved = [180, 181, 299, 300, 380, 381, 499, 500]
            .into_iter()
            .filter(|deadline_ms| build_query(*deadline_ms).is_absent(&[100, 300], 500, 80));
        assert_eq!(Vec::from_iter(proved), [181, 299, 381, 499]);
    }
}
