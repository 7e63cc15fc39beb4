//! Which index entries, outcomes and configurations end a pending transfer (R7).

use delmora_types::{
    ChainState, Configuration, Fingerprints, IndexEntry, Marker, Outcome, TransferRef,
};

use crate::Run;

/// Returns whether `entry` can hide an earlier use of its id by a body with `deadline_ms`.
pub fn can_be_second_use(entry: &IndexEntry, deadline_ms: u64, window_ms: u64) -> bool {
    entry.retain_until_ms > deadline_ms.saturating_add(window_ms)
        && entry.retain_until_ms != IndexEntry::PERMANENT
}

/// Returns whether `entry` answers `transfer`, which then needs no block.
pub(super) fn is_answered_by_entry(
    tip: &ChainState,
    transfer: TransferRef<'_>,
    deadline_ms: u64,
    entry: &IndexEntry,
) -> bool {
    // Past the deadline, another body's entry can have replaced this one's.
    let is_past_deadline = deadline_ms < tip.get_next_start_ms();
    if let Some(rules) = tip.get_absence_rules() {
        // A block ends the migration even if another body has used the marker's id.
        let needs_block = transfer.get_marker() == Some(Marker::Migrated)
            && !rules.is_migrated(&transfer.get_key());
        return !is_past_deadline && !needs_block && rules.is_entry_live(entry);
    }
    let window_ms = (tip.get_configuration().get_parameters()).get_deduplication_window_ms();
    entry.retain_until_ms >= deadline_ms
        && (!is_past_deadline
            || entry.classify_repeat(&Fingerprints::compute(transfer)) == Outcome::Duplicate
                && !can_be_second_use(entry, deadline_ms, window_ms))
}

/// Returns whether a block's transfer with `outcome` decides a pending one with its key. `is_covered` tells
/// whether the key's new index entry lasts through the pending one's deadline.
pub(super) fn is_decided_by_outcome(
    outcome: Outcome,
    is_same_body: bool,
    is_covered: impl FnOnce() -> bool,
) -> bool {
    match outcome {
        // A later slot can have another timestamp.
        Outcome::Early | Outcome::Expired => false,
        _ => is_same_body || outcome.uses_id() && is_covered(),
    }
}

/// Returns whether a transfer that was admitted under `old` must be admitted anew under `new`, which
/// came into force at `change_ms`.
pub(super) fn is_outdated(
    old: &Configuration,
    new: &Configuration,
    (run, index): (&Run, usize),
    deadline_ms: u64,
    change_ms: u64,
) -> bool {
    let key = run.get_transfer(index).get_key();
    let is_signed = run.find_signer(index).map_or_else(
        || new.keeps_signer(key.debtor_member, old),
        |signer| new.accepts_key(key.debtor_member, signer),
    );
    // Version 4 confines a dated id to its range.
    let range_ms = (key.get_range_ms(new.get_parameters().get_deduplication_window_ms()))
        .filter(|_| old.get_protocol_version() != new.get_protocol_version());
    !is_signed
        || range_ms
            .is_some_and(|range_ms| change_ms < *range_ms.start() || *range_ms.end() < deadline_ms)
}
