//! Withholds a submitted transfer until its id is known to have no use that the ledger has forgotten.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::Parameters;
use delmora_types::api::{EvidenceVerifier, MAX_KEYS_PER_LOOKUP};
use delmora_types::clock::get_unix_time_ms;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::{sleep, timeout};

use crate::bulk_lookup::{OPEN_REQUEST_COUNT, visit_lookups};
use crate::id_check::{list_earlier_expiries, visit_windows};
use crate::payment::Findings;
use crate::pool::Pool;
use crate::submitter::Entry;
use crate::unused_ids::IdWindows;
use crate::{Error, LookupKey, PaymentResult};

/// The transfers that share one search.
const MAX_ENTRY_COUNT: usize = OPEN_REQUEST_COUNT * MAX_KEYS_PER_LOOKUP;

/// Returns the ends of the windows to search for `key`. A UUIDv7 from within its validity has none.
pub(crate) fn list_window_ends(key: LookupKey, parameters: &Parameters) -> Vec<u64> {
    let window_ms = parameters.get_deduplication_window_ms();
    let is_new = |deadline_ms: u64| {
        let validity_ms = deadline_ms.saturating_sub(window_ms)..=deadline_ms;
        (key.key.get_time_ms()).is_some_and(|time_ms| validity_ms.contains(&time_ms))
    };
    let mut ends_ms = match (key.key).get_deadline_ms(key.expires_at_ms.unwrap_or(0), window_ms) {
        Some(time_ms) if !is_new(time_ms) => {
            list_earlier_expiries(key.key, time_ms, &[], parameters)
        }
        _ => Vec::new(),
    };
    // Protocol version 1 admits a deadline that is any time ahead.
    ends_ms.retain(|end_ms| *end_ms <= get_unix_time_ms());
    ends_ms
}

/// Returns for each of `keys` the result that forbids sending it, if any.
async fn check_keys(
    pool: &Arc<Pool>,
    keys: &[LookupKey],
) -> Result<Vec<Option<PaymentResult>>, Error> {
    let parameters = pool.verifier.get_parameters();
    let build_id = |key: &LookupKey| IdWindows {
        key: key.key,
        ends_ms: list_window_ends(*key, &parameters),
    };
    let ids = keys.iter().map(build_id).enumerate().collect();
    let mut all_findings =
        Vec::from_iter((keys.iter()).map(|key| Findings::new(&(*key).into(), &parameters)));
    visit_windows(pool, ids, Duration::ZERO, |index, end_ms, probe| {
        all_findings[index].add_probe(end_ms, probe, &pool.verifier.get_parameters(), |_| true);
    })
    .await?;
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
pub(crate) async fn run_checks(
    pool: Arc<Pool>,
    submit_timeout: Duration,
    mut receiver: UnboundedReceiver<Entry>,
    submissions: UnboundedSender<Entry>,
) {
    let mut entries = Vec::new();
    while !entries.is_empty() || receiver.recv_many(&mut entries, MAX_ENTRY_COUNT).await > 0 {
        while entries.len() < MAX_ENTRY_COUNT
            && let Ok(entry) = receiver.try_recv()
        {
            entries.push(entry);
        }
        let keys = Vec::from_iter(entries.iter().map(|entry| LookupKey::from(&entry.transfer)));
        let lowest_age = entries[entries.len() - 1].submitted_at.elapsed();
        let check = timeout(
            submit_timeout.saturating_sub(lowest_age),
            check_keys(&pool, &keys),
        )
        .await;
        for (index, entry) in std::mem::take(&mut entries).into_iter().enumerate() {
            let cause = match &check {
                Ok(Ok(refusals)) => match &refusals[index] {
                    None => {
                        entry.send_to(&submissions);
                        continue;
                    }
                    Some(PaymentResult {
                        applied: Some((_, finality)),
                        ..
                    }) => {
                        let reason = format!(
                            "this call did not send it, because its id took effect under another deadline in slot {}; set `reuses_ids` only if it is a separate payment",
                            finality.slot
                        );
                        entry.report_result(Err(Error::Indeterminate { reason }));
                        continue;
                    }
                    Some(result) => result.reason.clone(),
                },
                Ok(Err(error @ Error::Unavailable { .. })) => error.to_string(),
                Ok(Err(error)) => {
                    entry.report_result(Err(error.clone()));
                    continue;
                }
                Err(_) => "the search for earlier uses of its id did not end".into(),
            };
            match entry.submitted_at.elapsed() < submit_timeout {
                true => entries.push(entry),
                false => entry.report_result(Err(Error::Timeout {
                    timeout: submit_timeout,
                    last_failure: cause,
                })),
            }
        }
        if !entries.is_empty() {
            let slot_interval_ms = pool.verifier.get_parameters().slot_interval_ms;
            sleep(Duration::from_millis(slot_interval_ms)).await;
        }
    }
}
