//! Turns the validators' answers into the status of a payment. Where protocol versions 2 and 3 may have
//! paid an id and forgotten it, or paid it twice, the debtor's statement decides.

use std::collections::{BTreeMap, HashSet};

use delmora_types::api::{
    EvidenceVerifier, IdUse, MAX_KEYS_PER_LOOKUP, Verdict, compute_dated_deadline_ms,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Fingerprints, IdKind, IndexEntry, MemberId, Parameters, Slot};

use super::context::Identity;
use super::debits::{Debit, DebitReader};
use super::history::History;
use crate::bulk_lookup::{visit_lookups, visit_used_keys};
use crate::id_state::{IdState, ProvedUse};
use crate::lookup::confirmation::Confirmer;
use crate::payment::Query;
use crate::{Error, LookupKey, PaymentResult, PaymentStatus};

/// The queries that one read of a statement decides. It bounds the receipts in memory.
pub(super) const MAX_DECISION_COUNT: usize = 10_000;

/// Which queries of a lookup get a result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Selection {
    All,
    /// Most of those whose ids are used, and few others.
    Used,
}

/// Returns whether protocol version 3 pays the id of `key` at most once without a check. It remembers a dated
/// id for a window after its time if the deadline is not before that time, and the range ends within that window.
pub(super) fn is_dated_attempt(
    LookupKey { key, expires_at_ms }: LookupKey,
    parameters: &Parameters,
) -> bool {
    let range_end_ms = key.get_deadline_ms(0, parameters.get_deduplication_window_ms());
    let stated_ms = expires_at_ms.filter(|time_ms| *time_ms > 0);
    (key.get_time_ms().zip(range_end_ms)).is_some_and(|(time_ms, end_ms)| {
        stated_ms.is_none_or(|stated_ms| (time_ms..=end_ms).contains(&stated_ms))
    })
}

fn classify_use(query: &Query, id_use: &ProvedUse, parameters: &Parameters) -> Option<Verdict> {
    if id_use.is_refused {
        return Some(Verdict::LimitExceeded);
    }
    let timestamp_ms = id_use.finality.receipt.header.timestamp_ms;
    query.classify_use(id_use.transfer.as_ref(), timestamp_ms, parameters)
}

/// Returns the result that `state` gives if the ledger has forgotten no use of the id.
pub(super) fn convert_state(
    query: &Query,
    state: IdState,
    parameters: &Parameters,
) -> PaymentResult {
    match state {
        IdState::Used(id_use) => {
            let verdict = classify_use(query, &id_use, parameters);
            PaymentResult::from_use(verdict, (id_use.transfer, id_use.finality))
        }
        IdState::Expired { is_final } => PaymentStatus::Expired { is_final }.into(),
        IdState::Pending => PaymentStatus::Pending.into(),
        IdState::Unknown => PaymentStatus::Unknown.into(),
        IdState::Indeterminate(reason) => Error::Indeterminate { reason }.into(),
        IdState::Unmigrated => Error::Unmigrated {
            member: query.key.key.debtor_member,
            reason: "the validators refuse this id until it has migrated; retry".into(),
        }
        .into(),
    }
}

/// Returns the debit that decides `query`, with its verdict. A use that is this payment outranks all others.
fn select_debit(
    query: &Query,
    history: &History,
    parameters: &Parameters,
) -> Option<(Option<Verdict>, Debit)> {
    let classify_debit = |debit: &Debit| {
        let id_use = IdUse {
            is_cancellation: false,
            has_same_content: (query.content.iter()).all(|content| {
                Fingerprints::compute(content.as_ref()).undated == debit.fingerprint
            }),
            expires_at_ms: debit.expires_at_ms,
            timestamp_ms: debit.timestamp_ms,
        };
        (query.classify_id_use(id_use, parameters), *debit)
    };
    (history.iter_debits(query.key.key.id).map(classify_debit)).max_by_key(|(verdict, debit)| {
        let has_same_deadline = Some(debit.expires_at_ms) == query.key.expires_at_ms;
        (
            *verdict == Some(Verdict::Finalized),
            has_same_deadline,
            verdict.is_none(),
            *verdict == Some(Verdict::Duplicate),
        )
    })
}

/// Returns whether the attempt of `query`, whose id has a debit in `history`, cannot take effect any more.
fn is_attempt_excluded(
    query: &Query,
    history: &History,
    has_switched: bool,
    parameters: &Parameters,
) -> bool {
    let (key, window_ms) = (query.key.key, parameters.get_deduplication_window_ms());
    let mut deadline_ms = query.get_deadline_ms(parameters);
    if has_switched {
        // Version 4 refuses an id that is not dated until the member has imported it.
        deadline_ms = deadline_ms.min(key.get_deadline_ms(0, window_ms));
    }
    let retention_ms = (history.iter_debits(key.id))
        .map(|debit| IndexEntry::compute_retention_ms(&key, debit.timestamp_ms, window_ms))
        .max();
    deadline_ms < Some(history.next_start_ms) || deadline_ms <= retention_ms
}

/// Returns whether no attempt of the payment of `query` was valid before protocol version 4, which began at `switch_ms`.
fn is_after_switch(query: &Query, switch_ms: u64, parameters: &Parameters) -> bool {
    let window_ms = parameters.get_deduplication_window_ms();
    let first_deadline_ms =
        (query.first_date_ms).map(|date_ms| compute_dated_deadline_ms(date_ms, parameters));
    // An eighth of the window covers the timestamps that are ahead of their slot's start.
    let min_deadline_ms = switch_ms.saturating_add(window_ms + window_ms / 8);
    query.get_deadline_ms(parameters) > Some(min_deadline_ms)
        && first_deadline_ms.is_none_or(|deadline_ms| deadline_ms > min_deadline_ms)
}

/// Returns the result for an id that has no debit in the member's history.
fn convert_unused_state(query: &Query, state: IdState, parameters: &Parameters) -> PaymentResult {
    match state {
        // The statement is the history that the validator lacks, but it proves no expiry (T1).
        IdState::Indeterminate(_)
            if query.key.key.get_kind() == IdKind::Permanent
                && (query.get_deadline_ms(parameters))
                    .is_none_or(|time_ms| time_ms >= get_unix_time_ms()) =>
        {
            PaymentStatus::Unknown.into()
        }
        state => convert_state(query, state, parameters),
    }
}

/// Returns the result without the member's history, whose read failed with `error`.
fn convert_unchecked_state(
    query: &Query,
    state: IdState,
    error: &Error,
    parameters: &Parameters,
) -> PaymentResult {
    // After any other failure a retry reads the history, and might contradict a final answer.
    let is_lasting = matches!(error, Error::Unsupported(_) | Error::Unauthorized { .. });
    let is_valid = match &state {
        IdState::Used(id_use) => id_use.decides_attempt && is_lasting,
        IdState::Unknown => false,
        // Version 3 may have paid the id before its range. A renewal or a cancellation then migrates the debtor.
        IdState::Expired { is_final: true } => {
            return PaymentResult {
                reason: format!(
                    "the range of its dated id has ended, but only the debtor's statement or its migration shows that protocol version 3 did not pay it: {error}"
                ),
                ..PaymentStatus::Expired { is_final: false }.into()
            };
        }
        _ => true,
    };
    if is_valid {
        return convert_state(query, state, parameters);
    }
    let reason = match error {
        Error::Unsupported(reason) => reason.clone(),
        error => format!("cannot read the debtor's statement before protocol version 4: {error}"),
    };
    Error::Indeterminate { reason }.into()
}

impl Identity {
    /// Returns whether the debtor's history can change the result that `state` gives for `query`.
    pub(super) fn needs_history(
        &self,
        query: &Query,
        state: &IdState,
        parameters: &Parameters,
    ) -> bool {
        let key = query.key.key;
        let may_be_forgotten = match state {
            IdState::Used(id_use) if id_use.is_only_use => return false,
            IdState::Used(id_use) => {
                let (receipt, applied) = (&id_use.finality.receipt, id_use.transfer.as_ref());
                // Without content, any later use would match, although the attempt may have its own.
                let is_own_use = query.content.is_some()
                    || query.key.expires_at_ms.is_none()
                    || receipt.decides_claim(applied, query.key.into(), parameters);
                return !is_own_use
                    || classify_use(query, id_use, parameters) != Some(Verdict::Finalized);
            }
            // Version 3 may have paid it before its range, which the validators do not check.
            IdState::Expired { is_final: true } => true,
            _ => match key.get_deadline_ms(0, parameters.get_deduplication_window_ms()) {
                Some(range_end_ms) => {
                    // Version 3 may have paid it before its range, as well as after.
                    let range_start_ms =
                        range_end_ms.saturating_sub(parameters.get_deduplication_window_ms());
                    !(range_start_ms..=range_end_ms).contains(&get_unix_time_ms())
                        || !self.has_switched() && !is_dated_attempt(query.key, parameters)
                        || self.may_be_post_dated(key)
                }
                None => key.get_kind() == IdKind::Permanent,
            },
        };
        may_be_forgotten && !self.is_known_migrated(key.debtor_member)
    }

    /// Looks up `queries`, and calls `visit` at most once for each index, in any order.
    pub async fn look_up_queries<E: From<Error>>(
        &self,
        queries: &[Query],
        selection: Selection,
        mut visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let keys = Vec::from_iter(queries.iter().map(|query| query.key));
        let (mut indices, mut undecided) = (Vec::new(), Vec::new());
        let visit_state = |index: usize, state: IdState| {
            let (query, parameters) = (&queries[index], &self.pool.verifier.get_parameters());
            if !self.needs_history(query, &state, parameters) {
                return visit(index, convert_state(query, state, parameters));
            }
            indices.push(index);
            undecided.push((query.clone(), state));
            Ok(())
        };
        match selection {
            Selection::All => visit_lookups(&self.pool, &keys, visit_state).await?,
            Selection::Used => visit_used_keys(&self.pool, &keys, visit_state).await?,
        }
        let mut undecided = undecided.into_iter();
        for indices in indices.chunks(MAX_DECISION_COUNT) {
            let results =
                (self.decide_from_history(undecided.by_ref().take(indices.len()).collect())).await;
            (indices.iter().zip(results)).try_for_each(|(index, result)| visit(*index, result))?;
        }
        Ok(())
    }

    /// Like [`Self::look_up_queries`], for derived ids, which no history concerns. A result is `Unknown` only
    /// if `f + 1` current validators, or all that are listed, give that answer.
    pub async fn confirm_queries<E: From<Error>>(
        &self,
        queries: &[Query],
        confirmer: &Confirmer,
        mut visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let (keys, parameters) = (
            Vec::from_iter(queries.iter().map(|query| query.key)),
            &self.pool.verifier.get_parameters(),
        );
        let mut unused_indices = Vec::new();
        let visit_state = |index: usize, state| match state {
            IdState::Unknown | IdState::Indeterminate(_) => {
                unused_indices.push(index);
                Ok(())
            }
            state => visit(index, convert_state(&queries[index], state, parameters)),
        };
        visit_lookups(&self.pool, &keys, visit_state).await?;
        for indices in unused_indices.chunks(MAX_KEYS_PER_LOOKUP) {
            let keys = Vec::from_iter(indices.iter().map(|&index| keys[index]));
            let required_count = self.pool.count_required_refusals();
            let states = (confirmer.confirm_unused(&self.pool, &keys, required_count)).await;
            for (&index, state) in indices.iter().zip(states) {
                visit(index, convert_state(&queries[index], state, parameters))?;
            }
        }
        Ok(())
    }

    /// Returns the result of each query, in order, from its state and its debtor's history.
    pub(super) async fn decide_from_history(
        &self,
        items: Vec<(Query, IdState)>,
    ) -> Vec<PaymentResult> {
        let mut results = vec![PaymentResult::from(PaymentStatus::Unknown); items.len()];
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, (query, state)) in items.into_iter().enumerate() {
            (groups.entry(query.key.key.debtor_member).or_default()).push((index, query, state));
        }
        for (member, items) in groups {
            self.decide_member(member, items, &mut results).await;
        }
        results
    }

    async fn decide_member(
        &self,
        member: MemberId,
        mut items: Vec<(usize, Query, IdState)>,
        results: &mut [PaymentResult],
    ) {
        // A failure only means that the history is read, which is right in any case.
        if let Ok(Some(_)) = self.find_last_legacy_slot().await {
            _ = self.find_migration_marker(member).await;
        }
        let parameters = &self.pool.verifier.get_parameters();
        let is_decided = |(_, query, state): &mut (usize, Query, IdState)| {
            if let IdState::Used(id_use) = state {
                let receipt = &id_use.finality.receipt;
                id_use.is_only_use =
                    receipt.proves_only_use(id_use.transfer.as_ref(), &*self.pool.verifier);
            }
            !self.needs_history(query, state, parameters)
        };
        for (index, query, state) in items.extract_if(.., is_decided) {
            results[index] = convert_state(&query, state, parameters);
        }
        if items.is_empty() {
            return;
        }

        let (member_state, mut missing_receipts) = (self.get_member(member), Vec::new());
        let mut history = member_state.history.lock().await;
        // It is read first, so that `true` implies a history through the last slot of version 3.
        let has_switched = self.has_switched();
        let mut update = self.update_history(member, &mut history).await;
        let mut scanned = None;
        if matches!(update, Err(Error::Unsupported(_))) && self.is_known_migrated(member) {
            let scan = self.scan_long_history(member, &mut items, results).await;
            update = scan.map(|history| scanned = Some(history));
        }
        let debits = scanned.as_ref().unwrap_or(&history);
        for (index, query, state) in items {
            results[index] = match (&update, select_debit(&query, debits, parameters), state) {
                (Err(error), _, state) => convert_unchecked_state(&query, state, error, parameters),
                (_, None, IdState::Used(id_use)) => explain_open_use(id_use.finality.slot),
                (_, None, state) => convert_unused_state(&query, state, parameters),
                (_, Some((verdict, debit)), state) => {
                    let is_excluded = matches!(&state, IdState::Used(id_use) if id_use.decides_attempt)
                        || is_attempt_excluded(&query, debits, has_switched, parameters);
                    match state {
                        _ if verdict != Some(Verdict::Finalized) && !is_excluded => {
                            explain_open_use(debit.slot)
                        }
                        IdState::Used(id_use) if id_use.finality.slot == debit.slot => {
                            convert_state(&query, IdState::Used(id_use), parameters)
                        }
                        _ => {
                            missing_receipts.push((index, query, verdict, debit));
                            continue;
                        }
                    }
                }
            };
        }
        drop(history);
        self.fetch_receipts(&missing_receipts, results).await;
    }

    /// For a migrated member whose statement is too long to cache. It decides and removes the `items` whose
    /// receipt suffices, and returns the debits of the others' ids.
    async fn scan_long_history(
        &self,
        member: MemberId,
        items: &mut Vec<(usize, Query, IdState)>,
        results: &mut [PaymentResult],
    ) -> Result<History, Error> {
        let (last_slot, parameters) = (
            self.require_switch("it").await?,
            &self.pool.verifier.get_parameters(),
        );
        let mut reader =
            DebitReader::new(&self.pool, member, last_slot.saturating_sub(1), last_slot);
        let switch_ms = (reader.next_part().await?).map_or(u64::MAX, |part| part.next_start_ms);
        let is_decided = |(_, query, state): &mut (usize, Query, IdState)| {
            matches!(state, IdState::Used(id_use) if id_use.decides_attempt)
                || is_after_switch(query, switch_ms, parameters)
        };
        for (index, query, state) in items.extract_if(.., is_decided) {
            results[index] = convert_state(&query, state, parameters);
        }
        let ids = HashSet::from_iter(items.iter().map(|(_, query, _)| query.key.key.id));
        match ids.is_empty() {
            true => Ok(History::default()),
            false => History::scan_ids(&self.pool, member, last_slot, &ids).await,
        }
    }

    /// Sets the results of queries whose debit is known, once its receipt is verified.
    async fn fetch_receipts(
        &self,
        items: &[(usize, Query, Option<Verdict>, Debit)],
        results: &mut [PaymentResult],
    ) {
        let parameters = &self.pool.verifier.get_parameters();
        let mut keys = Vec::with_capacity(items.len());
        for (index, query, _, debit) in items {
            let reason = format!(
                "the debtor's statement shows that the id took effect in slot {}, but no validator served that receipt",
                debit.slot
            );
            results[*index] = Error::Indeterminate { reason }.into();
            keys.push(LookupKey {
                expires_at_ms: Some(debit.expires_at_ms),
                ..query.key
            });
        }
        let visit_state = |position: usize, state: IdState| {
            let (index, query, verdict, _) = &items[position];
            if matches!(&state, IdState::Used(id_use) if classify_use(query, id_use, parameters) == *verdict)
            {
                results[*index] = convert_state(query, state, parameters);
            }
            Ok::<_, Error>(())
        };
        // The results of a failed lookup stay open.
        _ = visit_lookups(&self.pool, &keys, visit_state).await;
    }
}

fn explain_open_use(slot: Slot) -> PaymentResult {
    let reason = format!(
        "the id took effect under another deadline in slot {slot}, and protocol version 3 could still apply this transfer too; a payment needs an id of its own"
    );
    Error::Indeterminate { reason }.into()
}
