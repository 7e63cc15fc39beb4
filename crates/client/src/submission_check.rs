//! Withholds a submitted transfer until its id is known to have no use that the ledger has forgotten.

use std::collections::{HashSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, MAX_KEYS_PER_LOOKUP};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Parameters, TransferKey};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use crate::bulk_lookup::{OPEN_REQUEST_COUNT, visit_lookups};
use crate::id_check::{list_earlier_expiries, visit_windows};
use crate::lookup::LookupContext;
use crate::payment::Findings;
use crate::pool::Pool;
use crate::submitter::Entry;
use crate::unused_ids::IdWindows;
use crate::uuid_search::{SearchBudget, is_generated_id, may_be_new_uuid, run_uuid_searches};
use crate::{Error, LookupKey, PaymentResult};

/// The transfers that share one search.
const MAX_ENTRY_COUNT: usize = OPEN_REQUEST_COUNT * MAX_KEYS_PER_LOOKUP;

/// The queues of a client's searches. Both lead to its submissions.
pub(crate) struct CheckQueues {
    checks: UnboundedSender<Entry>,
    uuid_searches: UnboundedSender<Entry>,
    budget: Mutex<SearchBudget>,
    /// The UUIDs of which a search found a use. Their retries are checked without the budget.
    used_keys: Arc<Mutex<HashSet<TransferKey>>>,
}

impl CheckQueues {
    pub fn start_tasks(
        pool: &Arc<Pool>,
        submit_timeout: Duration,
        submissions: &UnboundedSender<Entry>,
    ) -> Arc<Self> {
        let (checks, receiver) = unbounded_channel();
        tokio::spawn(run_checks(
            pool.clone(),
            submit_timeout,
            receiver,
            submissions.clone(),
        ));
        let (uuid_searches, receiver) = unbounded_channel();
        let used_keys = Arc::default();
        tokio::spawn(run_uuid_searches(
            pool.clone(),
            submit_timeout,
            Arc::clone(&used_keys),
            receiver,
            checks.clone(),
            submissions.clone(),
        ));
        let refilled_at = Instant::now();
        Arc::new(Self {
            checks,
            uuid_searches,
            budget: Mutex::new(SearchBudget { refilled_at }),
            used_keys,
        })
    }

    /// Returns the queue that `key` must pass before it is sent, if any.
    pub fn select_queue(
        &self,
        key: LookupKey,
        parameters: &Parameters,
    ) -> Option<&UnboundedSender<Entry>> {
        let queue = if !may_be_new_uuid(key, parameters) || self.used_keys.lock().contains(&key.key)
        {
            &self.checks
        } else if !is_generated_id(&key.key.id) && self.budget.lock().admit_id(Instant::now()) {
            &self.uuid_searches
        } else {
            return None;
        };
        (!build_id_windows(key, parameters).ends_ms.is_empty()).then_some(queue)
    }
}

/// Returns the windows to search for `key`.
pub(crate) fn build_id_windows(key: LookupKey, parameters: &Parameters) -> IdWindows {
    let LookupKey { key, expires_at_ms } = key;
    let window_ms = parameters.get_deduplication_window_ms();
    let mut ends_ms = (key.get_deadline_ms(expires_at_ms.unwrap_or(0), window_ms))
        .map(|time_ms| list_earlier_expiries(key, time_ms, &[], parameters))
        .unwrap_or_default();
    // Protocol version 1 admits a deadline that is any time ahead.
    ends_ms.retain(|end_ms| *end_ms <= get_unix_time_ms());
    IdWindows { key, ends_ms }
}

/// Returns for each of `keys` the result that forbids sending it, if any.
async fn check_keys(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
) -> Result<Vec<Option<PaymentResult>>, Error> {
    let parameters = pool.verifier.get_parameters();
    let build_id = |key: &LookupKey| build_id_windows(*key, &parameters);
    let ids = keys.iter().map(build_id).enumerate().collect();
    let mut all_findings =
        Vec::from_iter((keys.iter()).map(|key| Findings::new(&(*key).into(), &parameters)));
    let context = LookupContext::for_probes(None);
    let add_probe = |index: usize, end_ms, probe| {
        all_findings[index].add_probe(end_ms, probe, &pool.verifier.get_parameters(), |_| true);
    };
    visit_windows(pool, ids, Duration::ZERO, &context, add_probe).await?;
    let indices = Vec::from_iter((0..keys.len()).filter(|i| all_findings[*i].may_pay_again()));
    let open_keys = Vec::from_iter(indices.iter().map(|index| keys[*index]));
    visit_lookups(pool, &open_keys, |position, merged| {
        let parameters = pool.verifier.get_parameters();
        all_findings[indices[position]].add_body_lookup(0, merged, &parameters, |_| true);
        Ok::<_, Error>(())
    })
    .await?;
    let find_refusal =
        |findings: Findings| findings.may_pay_again().then(|| findings.into_result());
    Ok(all_findings.into_iter().map(find_refusal).collect())
}

/// Passes each entry of `receiver` to `submissions`, or ends it with an error.
async fn run_checks(
    pool: Arc<Pool>,
    submit_timeout: Duration,
    mut receiver: UnboundedReceiver<Entry>,
    submissions: UnboundedSender<Entry>,
) {
    let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
    let (mut entries, mut last_failure) = (VecDeque::<Entry>::new(), None::<String>);
    'search: loop {
        if entries.is_empty() {
            let Some(entry) = receiver.recv().await else {
                return;
            };
            entries.push_back(entry);
            last_failure = None;
        }
        entries.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        let keys = Vec::from_iter(
            (entries.iter().take(MAX_ENTRY_COUNT)).map(|entry| LookupKey::from(&entry.transfer)),
        );
        let is_retry = last_failure.is_some();
        let mut search = pin!(async {
            if is_retry {
                sleep(slot_interval).await;
            }
            check_keys(&pool, &keys).await
        });
        let mut first_index = 0;
        let check = loop {
            let remaining_time = submit_timeout.saturating_sub(entries[0].submitted_at.elapsed());
            if !remaining_time.is_zero() {
                tokio::select! {
                    check = &mut search => break check,
                    () = sleep(remaining_time) => {}
                }
            }
            let entry = entries.pop_front().expect("an entry is searched");
            entry.report_result(Err(Error::Timeout {
                timeout: submit_timeout,
                last_failure: (last_failure.clone())
                    .unwrap_or_else(|| "the search for earlier uses of its id did not end".into()),
            }));
            first_index += 1;
            if first_index == keys.len() {
                continue 'search;
            }
        };
        last_failure = None;
        let mut open_entries = Vec::new();
        for (entry, index) in entries.drain(..keys.len() - first_index).zip(first_index..) {
            match check.as_ref().map(|refusals| &refusals[index]) {
                Ok(None) => entry.send_to(&submissions),
                Ok(Some(PaymentResult {
                    applied: Some((_, finality)),
                    ..
                })) => {
                    let reason = format!(
                        "this call did not send it, because its id took effect under another deadline in slot {}; set `reuses_ids` only if it is a separate payment",
                        finality.slot
                    );
                    entry.report_result(Err(Error::Indeterminate { reason }));
                }
                Ok(Some(PaymentResult { reason, .. }))
                | Err(Error::Unavailable {
                    last_failure: reason,
                }) => {
                    last_failure = Some(reason.clone());
                    open_entries.push(entry);
                }
                Err(error) => entry.report_result(Err(error.clone())),
            }
        }
        (open_entries.into_iter().rev()).for_each(|entry| entries.push_front(entry));
    }
}
