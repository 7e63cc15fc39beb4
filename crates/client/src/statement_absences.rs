//! Proofs of absence from the debtor's statement.
//!
//! Validators attest no absence for a deadline within two windows after a use of the id, and that
//! use's receipt excludes only the first window. The statement lists every later use.

use std::collections::{BTreeMap, HashMap};

use delmora_types::api::EvidenceVerifier;
use delmora_types::{MemberId, Slot, TransferKey};

use crate::{Client, Error};

/// The part of a statement that can decide the bodies of one id.
#[derive(Clone, Copy)]
pub(crate) struct StatementQuery {
    pub key: TransferKey,
    /// The slot of a use of the id, and its timestamp.
    pub use_slot: Slot,
    pub use_time_ms: u64,
    /// The latest deadline to decide.
    pub deadline_ms: u64,
}

/// The uses of one id from a [`StatementQuery`]'s slot on.
pub(crate) struct ListedUses {
    first_time_ms: u64,
    /// No block that was not read is stamped before this time.
    end_ms: u64,
    times_ms: Vec<u64>,
}

impl ListedUses {
    /// Returns whether the id takes effect in no block of the window that ends at `deadline_ms`. A
    /// use in that window cannot precede the query's slot, because that slot would have skipped the id.
    pub fn proves_absence(&self, deadline_ms: u64, window_ms: u64) -> bool {
        let validity_ms = deadline_ms.saturating_sub(window_ms)..=deadline_ms;
        self.first_time_ms < *validity_ms.start()
            && deadline_ms < self.end_ms
            && !(self.times_ms.iter()).any(|time_ms| validity_ms.contains(time_ms))
    }
}

/// Answers each of `queries` as far as the listed validators prove. It reads each debtor's statement once.
pub(crate) async fn list_uses(
    client: &Client,
    queries: &[StatementQuery],
) -> Result<Vec<ListedUses>, Error> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    let mut times_ms: HashMap<_, _> = (queries.iter())
        .map(|query| (query.key, Vec::new()))
        .collect();
    let mut ranges = BTreeMap::<MemberId, (Slot, u64)>::new();
    for query in queries {
        let (first_slot, deadline_ms) =
            (ranges.entry(query.key.debtor_member)).or_insert((query.use_slot, query.deadline_ms));
        *first_slot = query.use_slot.min(*first_slot);
        *deadline_ms = query.deadline_ms.max(*deadline_ms);
    }
    let window_ms = (client.pool.verifier.get_parameters()).get_deduplication_window_ms();
    let (last_slot, mut ends_ms) = (client.get_finalized_slot().await?, HashMap::new());
    for (debtor, (first_slot, deadline_ms)) in ranges {
        let mut follower = client.follow_statement(debtor, first_slot, Some(last_slot));
        let end_ms = ends_ms.entry(debtor).or_insert(0);
        // The probes for renewals that end in the next window get no certificate either.
        while *end_ms <= deadline_ms.saturating_add(window_ms)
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
            *end_ms = part.get_next_start_ms();
        }
    }
    let build_answer = |query: &StatementQuery| ListedUses {
        first_time_ms: query.use_time_ms,
        end_ms: ends_ms[&query.key.debtor_member],
        times_ms: times_ms[&query.key].clone(),
    };
    Ok(queries.iter().map(build_answer).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_proves_absence_only_in_a_covered_window_without_a_use() {
        let uses = ListedUses {
            first_time_ms: 100,
            end_ms: 500,
            times_ms: vec![100, 300],
        };
        let proved = [180, 181, 299, 300, 380, 381, 499, 500]
            .into_iter()
            .filter(|deadline_ms| uses.proves_absence(*deadline_ms, 80));
        assert_eq!(Vec::from_iter(proved), [181, 299, 381, 499]);
    }
}
