//! The outcome of one transfer (I1 to I4, N2).

use std::ops::RangeInclusive;

use delmora_types::mutation::WindowMutation;
use delmora_types::settlement::CapCheck;
use delmora_types::{
    ChainState, Fingerprints, IdKind, IdRules, IdentityState, IndexEntry, LocalPostDatedTimes,
    Marker, Outcome, PostDating, TransferRef,
};

use crate::legacy;

/// Returns the block timestamps at which `transfer` can take effect, or `None` without a deadline.
/// The range is empty if the window before the deadline and the range of a dated id do not overlap.
#[inline]
pub fn get_validity_ms(rules: IdRules, transfer: TransferRef<'_>) -> Option<RangeInclusive<u64>> {
    let Some(window_ms) = rules.get_window_ms() else {
        return Some(legacy::get_version_1_validity_ms(transfer));
    };
    let deadline_ms = transfer.get_deadline_ms(window_ms)?;
    let first_ms = deadline_ms.saturating_sub(window_ms);
    let id_range_ms = (transfer.get_key().get_range_ms(window_ms))
        .filter(|_| rules.has_permanent_ids() && !WindowMutation::IgnoreIdRange.is_enabled());
    Some(id_range_ms.map_or(first_ms..=deadline_ms, |range_ms| {
        first_ms.max(*range_ms.start())..=deadline_ms.min(*range_ms.end())
    }))
}

/// Returns the last timestamp at which `transfer` is valid, or its outcome if `timestamp_ms` excludes it.
#[inline]
pub(crate) fn check_timestamp(
    rules: IdRules,
    transfer: TransferRef<'_>,
    timestamp_ms: u64,
) -> Result<u64, Outcome> {
    let validity_ms = get_validity_ms(rules, transfer).ok_or(Outcome::Expired)?;
    if *validity_ms.end() < timestamp_ms && !WindowMutation::AcceptExpired.is_enabled() {
        Err(Outcome::Expired)
    } else if timestamp_ms < *validity_ms.start() && !WindowMutation::AcceptEarly.is_enabled() {
        Err(Outcome::Early)
    } else {
        Ok(*validity_ms.end())
    }
}

/// Returns the outcome of a `transfer` with a valid timestamp. `entry` is the one of its key that
/// counts, and `identity` is `None` before protocol version 4.
#[inline]
pub(crate) fn decide_id(
    identity: Option<&IdentityState>,
    transfer: TransferRef<'_>,
    entry: Option<&IndexEntry>,
    get_fingerprints: impl FnOnce() -> Fingerprints,
) -> Outcome {
    if let Some(entry) = entry {
        return entry.classify_repeat(&get_fingerprints());
    }
    let key = transfer.get_key();
    let Some(identity) = identity else {
        return Outcome::get_success(transfer);
    };
    if key.get_kind() == IdKind::Dated {
        return match identity.may_be_post_dated(&key) && !is_import(transfer) {
            true => Outcome::Unmigrated,
            false => Outcome::get_success(transfer),
        };
    }
    let (member, limits) = (
        identity.get_member(key.debtor_member),
        identity.get_limits(key.debtor_member),
    );
    let limit = match transfer.is_marker() || WindowMutation::ReserveNothingForMarkers.is_enabled()
    {
        true => limits.quota,
        false => limits.get_payment_limit(),
    };
    if key.get_kind() == IdKind::Permanent
        && !member.is_migrated
        && !WindowMutation::AcceptUnmigrated.is_enabled()
    {
        Outcome::Unmigrated
    } else if member.count >= limit && !WindowMutation::IgnoreQuota.is_enabled() {
        Outcome::OverQuota
    } else {
        Outcome::get_success(transfer)
    }
}

/// Returns the outcome of `transfer`, to which [`decide_id`] gave `outcome`, under the enforced `caps`.
#[inline]
pub(crate) fn apply_cap(
    caps: Option<&mut CapCheck<'_>>,
    transfer: TransferRef<'_>,
    outcome: Outcome,
) -> Outcome {
    let is_refused =
        outcome == Outcome::Applied && caps.is_some_and(|caps| !caps.try_debit(transfer));
    match is_refused && !WindowMutation::IgnoreCap.is_enabled() {
        true => Outcome::LimitExceeded,
        false => outcome,
    }
}

/// Returns the outcome of `transfer` alone in the block after `state`, stamped `timestamp_ms`.
/// `entry` is the index entry of its key. An import can still exceed its member's allowance, which
/// depends on the entries of the ids that it names. Caps are not checked, because only a block
/// can prove a refusal.
pub fn decide_transfer(
    state: &ChainState,
    transfer: TransferRef<'_>,
    timestamp_ms: u64,
    entry: Option<IndexEntry>,
) -> Outcome {
    if let Err(outcome) = check_timestamp(state.get_id_rules(), transfer, timestamp_ms) {
        return outcome;
    }
    let entry = entry.filter(|entry| entry.retain_until_ms >= state.get_next_start_ms());
    decide_id(state.get_identity(), transfer, entry.as_ref(), || {
        Fingerprints::compute(transfer)
    })
}

/// The imports of a migration have dated ids themselves.
fn is_import(transfer: TransferRef<'_>) -> bool {
    matches!(transfer.get_marker(), Some(Marker::Import(_)))
}

/// Returns whether an earlier protocol version may have paid and forgotten the id of `transfer`. Until
/// the chain has agreed on the post-dated times, only admission applies I7, by the `local` ones.
pub fn classify_post_dating(
    state: &ChainState,
    transfer: TransferRef<'_>,
    local: &LocalPostDatedTimes,
) -> PostDating {
    (state.get_absence_rules())
        .map(|rules| rules.classify_post_dating(&transfer.get_key(), local))
        .filter(|post_dating| *post_dating != PostDating::Excluded && !is_import(transfer))
        .unwrap_or(PostDating::Excluded)
}
