//! Checks of the assertions that peers ask this validator to attest (R9).

use delmora_types::mutation::WindowMutation;
use delmora_types::{
    AbsenceClaim, AbsenceRules, Assertion, ChainLink, IndexEntry, PostDating, Slot,
};

use super::LedgerReader;
use crate::{HistoryAnswer, Result};

/// The coverage claims of a backlog name the same slots, each of which would cost a disk read.
const MAX_CACHED_SLOT_COUNT: usize = 1024;

impl LedgerReader {
    /// Returns the link and the timestamp of `slot`.
    fn read_slot_time(&self, slot: Slot) -> Result<(ChainLink, u64)> {
        if let Some(cached) = self.0.slot_times.lock().get(&slot) {
            return Ok(*cached);
        }
        let summary = self.read_summary(slot)?;
        let (item, mut cache) = (
            (summary.link, summary.header.timestamp_ms),
            self.0.slot_times.lock(),
        );
        cache.insert(slot, item);
        if cache.len() > MAX_CACHED_SLOT_COUNT {
            cache.pop_first();
        }
        Ok(item)
    }

    /// Returns whether the finalized chain shows that `assertion` holds.
    pub fn check_assertion(&self, assertion: &Assertion) -> Result<bool> {
        match assertion {
            Assertion::Absences(claims) => self.check_absences(claims),
            Assertion::Coverage(claim) => {
                claim.check_chain(&self.0.genesis, &self.get_state(), |slot| {
                    self.read_slot_time(slot)
                })
            }
            Assertion::Outcomes { slot, .. } if *slot > self.get_last_slot() => Ok(false),
            // A client takes attested outcomes for those of version 1, whose entries are permanent.
            Assertion::Outcomes {
                slot,
                outcomes_root,
            } => Ok(self.read_summary(*slot)?.execution.is_none()
                && self.read_block(*slot)?.compute_outcomes_root() == *outcomes_root),
        }
    }

    /// Returns whether the check of `assertion` reads more than local blocks and the live tables of the index.
    pub fn needs_history(&self, assertion: &Assertion) -> bool {
        let claims = match assertion {
            Assertion::Absences(claims) => claims,
            Assertion::Outcomes { slot, .. } => return !self.is_slot_local(*slot),
            Assertion::Coverage(claim) => {
                let window = self.get_state().get_configuration().get_parameters().window;
                return !self.is_slot_local(claim.after_slot.saturating_sub(window).max(Slot(1)));
            }
        };
        let state = self.get_state();
        let queries = claims
            .iter()
            .filter_map(|claim| state.find_required_query(claim));
        !self.can_answer_from_live_tables(&Vec::from_iter(queries))
    }

    /// In version 4 a use of the id refutes every claim, unless it follows the claimed attempt: a
    /// renewal can take effect while the absence is being attested.
    fn check_unused_ids(&self, rules: AbsenceRules<'_>, claims: &[AbsenceClaim]) -> Result<bool> {
        let post_dated_times = self.get_post_dated_times();
        if claims.iter().any(|claim| {
            claim.expires_at_ms == AbsenceClaim::WHOLE_ID
                && rules.classify_post_dating(&claim.key, &post_dated_times) != PostDating::Excluded
        }) {
            return Ok(false);
        }
        let checks = claims.iter().map(|claim| rules.plan_check(claim));
        let Some(checks) = checks.collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        let is_later_use = |index: usize, entry: IndexEntry| -> Result<bool> {
            Ok(claims[index].expires_at_ms != AbsenceClaim::WHOLE_ID
                && rules.is_in_version_4(&entry)
                && self.is_slot_local(entry.slot)
                && Some(self.read_summary(entry.slot)?.header.timestamp_ms)
                    > checks[index].query.deadline_ms)
        };
        let keys = Vec::from_iter(claims.iter().map(|claim| claim.key));
        for (index, entry) in self.look_up_transfers(&keys)?.into_iter().enumerate() {
            if let Some(entry) = entry.filter(|entry| rules.is_entry_live(entry))
                && !is_later_use(index, entry)?
            {
                return Ok(false);
            }
        }
        let (indexes, queries): (Vec<_>, Vec<_>) = (checks.iter().enumerate())
            .filter_map(|(index, check)| Some((index, check.get_history_query()?)))
            .unzip();
        for (index, answer) in indexes.into_iter().zip(self.look_up_history(&queries)?) {
            let is_absent = match answer {
                HistoryAnswer::Absent => true,
                HistoryAnswer::Indeterminate => WindowMutation::AttestWithoutHistory.is_enabled(),
                HistoryAnswer::Applied(entry) => is_later_use(index, entry)?,
            };
            if !is_absent {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn check_absences(&self, claims: &[AbsenceClaim]) -> Result<bool> {
        // The state is read first, so that the lookup reflects every block before the deadlines.
        let state = self.get_state();
        if let Some(rules) = state.get_absence_rules() {
            return self.check_unused_ids(rules, claims);
        }
        let build_query = |claim| state.find_history_query(claim);
        let Some(queries) = claims.iter().map(build_query).collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        for (query, answer) in queries.iter().zip(self.look_up_history(&queries)?) {
            let is_absent = match answer {
                HistoryAnswer::Absent => true,
                HistoryAnswer::Indeterminate => WindowMutation::AttestWithoutHistory.is_enabled(),
                HistoryAnswer::Applied(entry) if entry.retain_until_ms != IndexEntry::PERMANENT => {
                    Some(self.read_summary(entry.slot)?.header.timestamp_ms) > query.deadline_ms
                }
                _ => false,
            };
            if !is_absent {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
