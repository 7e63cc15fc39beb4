//! P6: at no time does an honest validator confirm the absence of a transfer that took effect.
//!
//! The audit reads the index as the attester does. It covers every applied transfer whenever a start,
//! a state sync, a lost table or a repair has changed what the index holds, and at the end of a run.
//! After every other step of the index it covers the next few, in turn.

use delmora_storage::LedgerReader;
use delmora_types::{AbsenceClaim, Assertion, HistoryAnswer, IndexEntry, Slot};

use crate::chain::Chain;
use crate::queue::NodeIndex;
use crate::violation::require;
use crate::{Simulation, Verdict};

const CLAIMS_PER_STEP: usize = 16;

/// Each of `applied` is a transfer's claim with the slot that applied it.
fn check_claims(
    node: NodeIndex,
    reader: &LedgerReader,
    applied: &[(AbsenceClaim, Slot)],
) -> Verdict {
    let state = reader.get_state();
    let (claims, queries): (Vec<_>, Vec<_>) = (applied.iter())
        .filter_map(|(claim, slot)| Some(((claim, slot), state.find_history_query(claim)?)))
        .unzip();
    let answers = reader.look_up_history(&queries).unwrap_or_default();
    for ((claim, slot), answer) in claims.into_iter().zip(answers) {
        let is_found = matches!(answer, HistoryAnswer::Applied(entry) if entry.slot == *slot);
        let is_confirmed = || reader.check_assertion(&Assertion::Absences(vec![*claim]));
        require!(
            is_found || !is_confirmed().unwrap_or(false),
            ExactlyOnce,
            "node {node} confirms the absence of {claim:?}, which took effect in slot {slot}"
        );
    }
    Ok(())
}

/// I6: an index that answers has every entry of the permanent log.
fn check_permanent_entries(node: NodeIndex, reader: &LedgerReader, chain: &Chain) -> Verdict {
    let numbers = 1..=reader.get_state().get_permanent_log().record_count;
    let records = numbers.filter_map(|number| chain.find_permanent_record(number));
    let keys = Vec::from_iter(
        records
            .flat_map(|record| record.updates)
            .map(|update| update.key),
    );
    for (key, entry) in keys
        .iter()
        .zip(reader.look_up_transfers(&keys).unwrap_or_default())
    {
        require!(
            entry.is_some_and(|entry| entry.retain_until_ms == IndexEntry::PERMANENT),
            ExactlyOnce,
            "node {node} has lost the permanent entry of {key:?}"
        );
    }
    Ok(())
}

impl Simulation {
    /// Call it after each step that can change the index of `node`.
    pub(crate) fn check_absences(&mut self, node: NodeIndex) -> Verdict {
        let reader = self.get_ledger_reader(node);
        let Some(reader) = reader.filter(|_| self.nodes[node].is_honest) else {
            return Ok(());
        };
        let (statistics, applied) = (reader.get_index_statistics(), &self.chain.answers.applied);
        let gaps = (statistics.missing_slot_count == 0).then_some((
            statistics.lost_table_count,
            statistics.missing_history_slot_count,
        ));
        let audit = &mut self.nodes[node].absence_audit;
        if std::mem::replace(&mut audit.audited_gaps, gaps) != gaps {
            check_permanent_entries(node, &reader, &self.chain)?;
            return check_claims(node, &reader, applied);
        }
        let start = audit.next_index;
        let end = applied.len().min(start + CLAIMS_PER_STEP);
        audit.next_index = if end < applied.len() { end } else { 0 };
        check_claims(node, &reader, &applied[start..end])
    }

    /// Audits every applied transfer on `node`.
    pub(crate) fn check_all_absences(&mut self, node: NodeIndex) -> Verdict {
        self.nodes[node].absence_audit.audited_gaps = None;
        self.check_absences(node)
    }
}
