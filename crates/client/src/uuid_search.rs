//! Searches for forgotten uses of UUIDs that may be new. The validators cannot search the full load of
//! those (`journal/bugs/kb4-plain-submission-pays-a-new-date.md`).

use std::collections::HashSet;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Parameters, TransferKey};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};
use uuid::{Uuid, Version};

use crate::LookupKey;
use crate::id_check::OLD_SEARCH_TIMEOUT;
use crate::pool::Pool;
use crate::submission_check::build_id_windows;
use crate::submitter::Entry;
use crate::use_search::{HEDGE_DELAY, find_uses};

/// A client searches this many ids at once, and then each id while they are `ID_INTERVAL` apart.
const MAX_BURST_ID_COUNT: u32 = 100;
const ID_INTERVAL: Duration = Duration::from_secs(1);
/// Unsearched ids count too, up to this many, so that a steady higher rate causes no search.
const MAX_EXCESS_ID_COUNT: u32 = 10;
const MAX_GENERATED_ID_COUNT: usize = 100_000;

/// Recent results of [`generate_transfer_id`]. None of them had a use before its own time.
static GENERATED_IDS: LazyLock<Mutex<HashSet<[u8; 16]>>> = LazyLock::new(Mutex::default);

/// Returns a new UUIDv7. Store it before submitting: a retry under a new id pays twice.
pub fn generate_transfer_id() -> [u8; 16] {
    let (id, mut ids) = (Uuid::now_v7().into_bytes(), GENERATED_IDS.lock());
    if ids.len() >= MAX_GENERATED_ID_COUNT {
        ids.clear();
    }
    ids.insert(id);
    id
}

pub(crate) fn is_generated_id(id: &[u8; 16]) -> bool {
    GENERATED_IDS.lock().contains(id)
}

/// Returns whether `key` has a UUIDv4, or a UUIDv7 from within its validity.
pub(crate) fn may_be_new_uuid(key: LookupKey, parameters: &Parameters) -> bool {
    let window_ms = parameters.get_deduplication_window_ms();
    let deadline_ms = (key.key).get_deadline_ms(key.expires_at_ms.unwrap_or(0), window_ms);
    Uuid::from_bytes(key.key.id).get_version() == Some(Version::Random)
        || (key.key.get_time_ms().zip(deadline_ms)).is_some_and(|(time_ms, deadline_ms)| {
            (time_ms..=time_ms + window_ms).contains(&deadline_ms)
        })
}

pub(crate) struct SearchBudget {
    pub refilled_at: Instant,
}

impl SearchBudget {
    /// Returns whether an id that is submitted at `now` is searched.
    pub fn admit_id(&mut self, now: Instant) -> bool {
        let charged = self.refilled_at.saturating_duration_since(now) + ID_INTERVAL;
        self.refilled_at =
            now + charged.min((MAX_BURST_ID_COUNT + MAX_EXCESS_ID_COUNT) * ID_INTERVAL);
        charged <= MAX_BURST_ID_COUNT * ID_INTERVAL
    }
}

/// Returns when `entry` stops waiting for its search, which takes at most a quarter of its remaining validity.
fn compute_search_deadline(
    entry: &Entry,
    submit_timeout: Duration,
    parameters: &Parameters,
) -> Instant {
    let remaining_time = (submit_timeout / 2).saturating_sub(entry.submitted_at.elapsed());
    let deadline = Instant::now() + OLD_SEARCH_TIMEOUT.min(remaining_time);
    (entry.transfer.as_ref())
        .get_deadline_ms(parameters.get_deduplication_window_ms())
        .and_then(|deadline_ms| deadline_ms.checked_sub(get_unix_time_ms()))
        .and_then(|validity_ms| Instant::now().checked_add(Duration::from_millis(validity_ms / 4)))
        .map_or(deadline, |limit| limit.min(deadline))
}

/// Passes each entry of `receiver` to `checks` and adds it to `used_keys` if a use of its id is soon proved,
/// and otherwise passes it to `submissions`. So missing history stops no payment.
pub(crate) async fn run_uuid_searches(
    pool: Arc<Pool>,
    submit_timeout: Duration,
    used_keys: Arc<Mutex<HashSet<TransferKey>>>,
    mut receiver: UnboundedReceiver<Entry>,
    checks: UnboundedSender<Entry>,
    submissions: UnboundedSender<Entry>,
) {
    let add_deadline = |entry: Entry| {
        let parameters = pool.verifier.get_parameters();
        (
            compute_search_deadline(&entry, submit_timeout, &parameters),
            entry,
        )
    };
    let forward_entry = move |entry: Entry, has_use: bool| {
        let key = LookupKey::from(&entry.transfer).key;
        if has_use {
            used_keys.lock().insert(key);
        }
        let is_used = used_keys.lock().contains(&key);
        entry.send_to(if is_used { &checks } else { &submissions });
    };
    // Entries that arrive during a search share the next one, which waits for at most `HEDGE_DELAY`.
    let (mut queued, mut searches) = (Vec::<(Instant, Entry)>::new(), JoinSet::new());
    let mut next_start = Instant::now();
    loop {
        let start = (queued.iter().map(|item| item.0)).fold(next_start, Instant::min);
        if !queued.is_empty() && (searches.is_empty() || start <= Instant::now()) {
            queued.extend(std::iter::from_fn(|| receiver.try_recv().ok()).map(add_deadline));
            let entries = std::mem::take(&mut queued);
            searches.spawn(search_entries(pool.clone(), entries, forward_entry.clone()));
            next_start = Instant::now() + HEDGE_DELAY;
        }
        tokio::select! {
            Some(entry) = receiver.recv() => queued.push(add_deadline(entry)),
            Some(_) = searches.join_next() => {}
            () = sleep_until(start), if !queued.is_empty() => {}
            else => return,
        }
    }
}

/// Forwards each of `entries` with `true` once a use of its id is proved, or else with `false` at its
/// deadline or the end of the search.
async fn search_entries(
    pool: Arc<Pool>,
    entries: Vec<(Instant, Entry)>,
    forward_entry: impl Fn(Entry, bool),
) {
    let parameters = pool.verifier.get_parameters();
    let ids =
        (entries.iter()).map(|(_, entry)| build_id_windows((&entry.transfer).into(), &parameters));
    let (ids, entries) = (ids.enumerate().collect(), Mutex::new(entries));
    let mut search = pin!(find_uses(&pool, ids, |key, _| {
        (entries.lock())
            .extract_if(.., |(_, entry)| entry.transfer.as_ref().get_key() == key)
            .for_each(|(_, entry)| forward_entry(entry, true));
    }));
    let find_next_deadline = || entries.lock().iter().map(|item| item.0).min();
    while let Some(deadline) = find_next_deadline() {
        let has_ended = timeout_at(deadline, &mut search).await.is_ok();
        (entries.lock())
            .extract_if(.., |item| has_ended || item.0 <= deadline)
            .for_each(|(_, entry)| forward_entry(entry, false));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_and_a_low_rate_are_searched() {
        let mut now = Instant::now();
        let mut budget = SearchBudget { refilled_at: now };
        for (interval_ms, id_count, expected_count) in [
            (0, 150, 100),
            (7, 100_000, 0),
            (11_000, 1, 1),
            (1_000, 500, 500),
        ] {
            let admitted = (0..id_count).filter(|_| {
                now += Duration::from_millis(interval_ms);
                budget.admit_id(now)
            });
            assert_eq!(
                admitted.count(),
                expected_count,
                "interval_ms: {interval_ms}"
            );
        }
    }
}
