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
use tokio::time::{Instant, sleep_until};
use uuid::{Uuid, Version};

use crate::LookupKey;
use crate::id_check::{OLD_SEARCH_TIMEOUT, visit_windows};
use crate::pool::Pool;
use crate::submission_check::build_id_windows;
use crate::submitter::Entry;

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
    let deadline = entry.submitted_at + OLD_SEARCH_TIMEOUT.min(submit_timeout / 2);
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
    let forward_entry = |(_, entry): (Instant, Entry)| {
        let key = LookupKey::from(&entry.transfer).key;
        let has_use = used_keys.lock().contains(&key);
        entry.send_to(if has_use { &checks } else { &submissions });
    };
    let mut queued = Vec::new();
    loop {
        if queued.is_empty() {
            let Some(entry) = receiver.recv().await else {
                return;
            };
            queued.push(add_deadline(entry));
        }
        queued.extend(std::iter::from_fn(|| receiver.try_recv().ok()).map(add_deadline));
        let mut searched = std::mem::take(&mut queued);
        let keys =
            Vec::from_iter((searched.iter()).map(|(_, entry)| LookupKey::from(&entry.transfer)));
        let parameters = pool.verifier.get_parameters();
        let build_id = |key: &LookupKey| build_id_windows(*key, &parameters);
        let ids = keys.iter().map(build_id).enumerate().collect();
        let search = visit_windows(&pool, ids, Duration::ZERO, |index, _, probe| {
            if !probe.uses.is_empty() {
                used_keys.lock().insert(keys[index].key);
            }
        });
        let mut search = pin!(search);
        while let Some(&(first_deadline, _)) = searched.first() {
            let deadlines = searched.iter().chain(&queued).map(|item| item.0);
            let next_deadline = deadlines.fold(first_deadline, Instant::min);
            tokio::select! {
                _ = &mut search => searched.drain(..).for_each(forward_entry),
                Some(entry) = receiver.recv() => queued.push(add_deadline(entry)),
                () = sleep_until(next_deadline) => for entries in [&mut searched, &mut queued] {
                    entries.extract_if(.., |item| item.0 <= next_deadline).for_each(forward_entry);
                },
            }
        }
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
