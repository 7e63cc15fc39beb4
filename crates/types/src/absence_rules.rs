//! When an attempt has ended, and what shows that its id is unused, in protocol version 4 (R9).
//!
//! The API and the validators that attest its claims both follow these rules.

use crate::mutation::WindowMutation;
use crate::{
    AbsenceClaim, HistoryQuery, IdKind, IdentityState, IndexEntry, LocalPostDatedTimes, MemberId,
    PostDating, TransferKey,
};

/// What must not have a claim's key, besides the index, for the claim to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AbsenceCheck {
    /// Covers every block that could have applied such a body.
    pub query: HistoryQuery,
    /// `false` if any such use has a permanent entry, so that the index alone answers.
    pub needs_history: bool,
}

impl AbsenceCheck {
    /// Returns `query`, unless the index alone answers it.
    pub fn get_history_query(self) -> Option<HistoryQuery> {
        self.needs_history.then_some(self.query)
    }
}

/// The rules for absences after one slot.
#[derive(Clone, Copy)]
pub struct AbsenceRules<'a> {
    identity: &'a IdentityState,
    next_start_ms: u64,
    window_ms: u64,
    /// No block of an earlier version is stamped after this time. `None` if the chain has none.
    switch_ms: Option<u64>,
}

impl<'a> AbsenceRules<'a> {
    pub(crate) fn new(identity: &'a IdentityState, next_start_ms: u64, window_ms: u64) -> Self {
        Self {
            identity,
            next_start_ms,
            window_ms,
            switch_ms: (identity.first_slot.0 > 1).then_some(identity.switch_ms),
        }
    }

    /// Returns the time after which no block applies `attempt`: its deadline, or the end of its dated
    /// id's range. Earlier versions had no ranges, so a range ends no attempt before the switch.
    pub fn find_end_ms(&self, attempt: &AbsenceClaim) -> Option<u64> {
        let deadline_ms = (attempt.key).get_deadline_ms(attempt.expires_at_ms, self.window_ms)?;
        Some(match attempt.key.get_range_ms(self.window_ms) {
            Some(range_ms) => deadline_ms.min((*range_ms.end()).max(self.switch_ms.unwrap_or(0))),
            None => deadline_ms,
        })
    }

    /// Returns whether a block of an earlier version could have applied `attempt`.
    pub fn precedes_switch(&self, attempt: &AbsenceClaim) -> bool {
        let deadline_ms = (attempt.key).get_deadline_ms(attempt.expires_at_ms, self.window_ms);
        (deadline_ms.zip(self.switch_ms)).is_some_and(|(deadline_ms, switch_ms)| {
            deadline_ms.saturating_sub(self.window_ms) <= switch_ms
        })
    }

    /// Returns whether the index, with the history of a dated id's range, has every use of `key`.
    /// Otherwise only its member's statement shows whether an earlier version paid it.
    pub fn is_id_tracked(&self, key: &TransferKey) -> bool {
        let range_start_ms = key
            .get_range_ms(self.window_ms)
            .map(|range_ms| *range_ms.start());
        key.get_kind() == IdKind::Reserved
            || range_start_ms > self.switch_ms
            || self.is_migrated(key)
            || WindowMutation::AttestUnmigratedId.is_enabled()
    }

    /// Returns whether an earlier version may have paid the dated id `key` so long before its range that
    /// the index has forgotten it. `local` counts only until the chain has agreed on the times (I7).
    pub fn classify_post_dating(
        &self,
        key: &TransferKey,
        local: &LocalPostDatedTimes,
    ) -> PostDating {
        let agreed = self.identity.get_post_dated_times();
        let is_unknown = agreed.is_none()
            && (key.get_time_ms()).is_some_and(|time_ms| Some(time_ms) <= local.unknown_through_ms);
        let post_dating = match agreed.unwrap_or(&local.times).covers_key(key) {
            true => PostDating::Possible,
            false if is_unknown => PostDating::Unknown,
            false => return PostDating::Excluded,
        };
        match self.is_migrated(key) {
            true => PostDating::Excluded,
            false => post_dating,
        }
    }

    /// Returns whether the member of `key` has imported its earlier ids.
    pub fn is_migrated(&self, key: &TransferKey) -> bool {
        self.identity.get_member(key.debtor_member).is_migrated
    }

    /// Returns the lowest `first_id_ms` of a [`crate::CoverageClaim`] about `member`, if any holds.
    pub fn find_first_covered_ms(&self, member: MemberId) -> Option<u64> {
        let identity = self.identity.get_member(member);
        // An earlier version may have paid an id whose range began before the switch, and no import has those.
        let legacy_ms = (self.switch_ms).map_or(0, |time_ms| time_ms + self.window_ms / 8);
        (identity.is_migrated).then(|| identity.uncovered_until_ms.max(legacy_ms) + 1)
    }

    /// Returns the query about the whole range of a dated id, once no block can be stamped in it.
    pub fn find_range_query(&self, key: TransferKey) -> Option<HistoryQuery> {
        let end_ms = *key.get_range_ms(self.window_ms)?.end();
        self.has_passed(end_ms).then_some(HistoryQuery {
            key,
            deadline_ms: Some(end_ms),
        })
    }

    /// Returns how to check `claim`, or `None` if it must not be attested.
    pub fn plan_check(&self, claim: &AbsenceClaim) -> Option<AbsenceCheck> {
        let key = claim.key;
        let query = match claim.expires_at_ms {
            AbsenceClaim::UNKNOWN_EXPIRY => return None,
            AbsenceClaim::WHOLE_ID => self
                .find_range_query(key)
                .filter(|_| self.is_id_tracked(&key))?,
            _ => HistoryQuery {
                key,
                deadline_ms: Some(
                    self.find_end_ms(claim)
                        .filter(|end_ms| self.has_passed(*end_ms))?,
                ),
            },
        };
        Some(AbsenceCheck {
            query,
            needs_history: key.get_kind() == IdKind::Dated || self.precedes_switch(claim),
        })
    }

    /// Returns whether `entry` counts in the next slot. An index may also return one that does not.
    pub fn is_entry_live(&self, entry: &IndexEntry) -> bool {
        entry.retain_until_ms >= self.next_start_ms
    }

    /// Returns whether `entry` names a slot of protocol version 4, which uses an id only once.
    pub fn is_in_version_4(&self, entry: &IndexEntry) -> bool {
        entry.slot >= self.identity.first_slot
    }

    fn has_passed(&self, time_ms: u64) -> bool {
        time_ms < self.next_start_ms || WindowMutation::AttestBeforeDeadline.is_enabled()
    }
}
