//! Other ids under which a row may be paid already. The ledger sees unrelated ids, so they are looked up
//! before anything is sent.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use delmora_client::{LookupKey, PaymentResult, PaymentStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{IdKind, MemberId, Transfer, TransferKey, make_dated_id};
use uuid::Uuid;

use crate::comparison::iter_differences;
use crate::error::{InvalidInput, OutcomeOpen};
use crate::input::{Column, Row, Rows, strip_comment_marker};
use crate::network::Network;
use crate::range::Range;
use crate::reference::{derive_reference_id, is_integer};
use crate::row_result::{IdQuery, RowResult, RowStatus};
use crate::statement::{StatementReader, list_unsigned_transfers};
use crate::time::TimeMs;

const DAY_MS: u64 = 86_400_000;
/// A UUIDv7 whose time is this far after a row's date and the present is taken for random digits.
const MAX_ID_LEAD_MS: u64 = 366 * DAY_MS;
/// It makes such digits a reference, with the id that a gateway gives them.
const HASH_PREFIX: &str = "uuid:";
/// The currency symbols in letters that a spreadsheet removes from a reference such as `R100`.
const CURRENCY_PREFIXES: [&str; 7] = ["R", "r", "RM", "Rs", "Rp", "kr", "Kr"];
/// A tool converts all cells of a form, so this many rows, evenly spaced, reveal it.
const SAMPLE_ROW_COUNT: usize = 32;
const MAX_LISTED_ERROR_COUNT: usize = 20;
/// A cancellation can be urgent, so it reads this many transfers of a statement, for at most a part of `read_timeout`.
const MAX_SEARCHED_TRANSFER_COUNT: u64 = 100_000;
const SEARCH_TIMEOUT_DIVISOR: u32 = 6;

/// Returns the payments that the validators find under `keys`, or under their renewals and retries.
async fn find_payments(
    network: &Network,
    keys: impl Iterator<Item = TransferKey>,
) -> Result<HashMap<TransferKey, Transfer>> {
    let (keys, mut payments) = (Vec::from_iter(keys), HashMap::new());
    if keys.is_empty() {
        return Ok(payments);
    }
    let record_payment = |index: usize, result: PaymentResult| {
        if let (PaymentStatus::Finalized, Some((transfer, _))) = (result.status, result.applied)
            && !transfer.as_ref().is_marker()
        {
            payments.insert(keys[index], transfer);
        }
        anyhow::Ok(())
    };
    let subjects = keys.iter().map(|key| LookupKey::from(*key).into());
    (network
        .start_client()?
        .look_up_payments(subjects, record_payment)
        .await)
        .map_err(|error| OutcomeOpen::before_sending().mark_error(error))?;
    Ok(payments)
}

fn report_errors(errors: Vec<String>) -> Result<()> {
    if errors.is_empty() {
        return Ok(());
    }
    let listed = &errors[..errors.len().min(MAX_LISTED_ERROR_COUNT)];
    bail!(InvalidInput(format!(
        "refused ids: {}; nothing was sent\n{}",
        errors.len(),
        listed.join("\n")
    )))
}

/// Returns whether `key` can be neither paid nor cancelled in any period that matters.
fn is_unusable(key: TransferKey, date_ms: Option<u64>, now_ms: u64) -> bool {
    key.get_time_ms() > Some(date_ms.unwrap_or(0).max(now_ms) + MAX_ID_LEAD_MS)
}

fn describe_unusable_id(reference: &str) -> String {
    format!(
        "{reference:?} reads as a UUIDv7 whose time is over a year ahead, so it can be neither paid nor cancelled, and no payment under it was found. Replace it with {HASH_PREFIX}{reference}, which is a reference, and leave the other rows unchanged"
    )
}

/// Returns the references that a spreadsheet or a comment marker turns into that of `row`.
fn list_original_references(row: &Row) -> Vec<String> {
    let reference = &*row.reference;
    if !is_integer(reference) {
        return Vec::from_iter(strip_comment_marker(reference).map(Into::into));
    }
    let prefixes = CURRENCY_PREFIXES.into_iter();
    (prefixes.chain([row.unsigned.as_ref().get_currency()]))
        .map(|prefix| format!("{prefix}{reference}"))
        .collect()
}

/// Refuses `rows` if an unpaid one has an unusable id, or is paid with equal content under a reference that it
/// may have had before.
pub(crate) async fn check_submitted_rows(network: &Network, rows: &dyn Rows) -> Result<()> {
    let (now_ms, mut candidates, mut convertible) = (get_unix_time_ms(), Vec::new(), Vec::new());
    for (index, row) in rows.iter_rows().enumerate() {
        if is_unusable(row.get_key(), row.date_ms, now_ms) {
            candidates.push((row.into_owned(), Vec::new()));
        } else if let Some(original) = row.reference.strip_prefix(HASH_PREFIX) {
            candidates.push((Row::clone(&row), vec![original.to_owned()]));
        } else if is_integer(&row.reference) || strip_comment_marker(&row.reference).is_some() {
            convertible.push(index);
        }
    }
    let step = convertible.len().div_ceil(SAMPLE_ROW_COUNT).max(1);
    for index in convertible.into_iter().step_by(step) {
        let row = rows.get_row(index).into_owned();
        let originals = list_original_references(&row);
        candidates.push((row, originals));
    }
    let derive_key = |row: &Row, reference: &str| TransferKey {
        id: derive_reference_id(reference),
        ..row.get_key()
    };
    let keys = candidates.iter().flat_map(|(row, originals)| {
        (originals.iter().map(|original| derive_key(row, original))).chain([row.get_key()])
    });
    let payments = find_payments(network, keys).await?;
    let find_error = |(row, originals): &(Row, Vec<String>)| {
        let (line, reference) = (row.line, &row.reference);
        if payments.contains_key(&row.get_key()) {
            return None;
        }
        if is_unusable(row.get_key(), row.date_ms, now_ms) {
            return Some(format!("line {line}: {}", describe_unusable_id(reference)));
        }
        let has_row_content = |paid: &Transfer| {
            let columns = Column::iter_body_fields();
            iter_differences(columns, row.unsigned.as_ref(), paid.as_ref()).count() == 0
        };
        let original = originals.iter().find(|original| {
            (payments.get(&derive_key(row, original))).is_some_and(has_row_content)
        })?;
        Some(format!(
            "line {line}: {reference:?} may be a changed form of {original:?}, which is paid with the same content. Restore the original references of the file. Only if this is another payment, replace it with {}, which is the same id",
            Uuid::from_bytes(row.get_key().id)
        ))
    };
    report_errors(candidates.iter().filter_map(find_error).collect())
}

/// Returns the dated `key` with the time 0. What remains depends only on the debtor and the reference.
fn clear_time(mut key: TransferKey) -> TransferKey {
    key.id[..6].fill(0);
    key
}

fn build_dated_key(query: &IdQuery, time_ms: u64) -> TransferKey {
    TransferKey {
        id: make_dated_id(time_ms, &query.reference),
        ..query.key.key
    }
}

/// Searches the debtors' statements, from `window_ms` before the first date of `queries` or the present, for the
/// dated ids of their references. Returns the paid keys by their [`clear_time`] form.
async fn search_dated_ids(
    network: &Network,
    queries: impl Iterator<Item = &IdQuery>,
    (now_ms, window_ms): (u64, u64),
) -> HashMap<TransferKey, Option<TransferKey>> {
    let (mut paid_keys, mut first_dates_ms) = (HashMap::new(), BTreeMap::<MemberId, u64>::new());
    for query in queries {
        paid_keys.insert(build_dated_key(query, 0), None);
        let first_ms = (first_dates_ms.entry(query.key.key.debtor_member)).or_insert(now_ms);
        *first_ms = query.date_ms.unwrap_or(now_ms).min(*first_ms);
    }
    let search_statements = async {
        for (member, date_ms) in first_dates_ms {
            let client = network.start_client()?;
            let range = Range {
                from_slot: Some(network.get_configuration().get_last_version_1_slot().next()),
                from_time: Some(TimeMs(date_ms.saturating_sub(window_ms))),
                ..Range::default()
            };
            let mut reader = StatementReader::open(&client, member, range).await?;
            while reader.coverage.applied_count < MAX_SEARCHED_TRANSFER_COUNT
                && let Some(part) = reader.read_part().await?
            {
                let transfers = part.iter_slots().flat_map(list_unsigned_transfers);
                let keys = transfers.map(|transfer| transfer.as_ref().get_key());
                for key in keys.filter(|key| key.get_kind() == IdKind::Dated) {
                    (paid_keys.entry(clear_time(key))).and_modify(|paid| *paid = Some(key));
                }
            }
        }
        anyhow::Ok(())
    };
    // No failure prevents the cancellation, which is true of the id that it names.
    let timeout = network.client_config.read_timeout / SEARCH_TIMEOUT_DIVISOR;
    _ = tokio::time::timeout(timeout, search_statements).await;
    paid_keys
}

/// Returns the result of each of `queries`, by its index, whose reference a program or a gateway has paid under a
/// dated id. It looks up that of its date, or without one, of each day whose ids are valid now, and searches the
/// statement for other times. Fails for an unusable id.
pub(crate) async fn find_uncancellable_ids(
    network: &Network,
    queries: &[IdQuery],
) -> Result<HashMap<usize, RowResult>> {
    let (now_ms, configuration) = (get_unix_time_ms(), network.get_configuration());
    let window_ms = configuration.get_parameters().get_deduplication_window_ms();
    let recent_days = now_ms.saturating_sub(window_ms) / DAY_MS..=now_ms / DAY_MS + 1;
    let has_reference = |query: &IdQuery| {
        // The client rejects these by itself.
        let may_be_uetr = !network.client_config.has_ledger_ids
            && configuration.has_gateway(query.key.key.debtor_member);
        !query.reference.is_empty() && !may_be_uetr
    };
    let list_dated_keys = |query: &IdQuery| {
        let mut dates_ms = match query.date_ms {
            _ if !has_reference(query) => Vec::new(),
            Some(date_ms) => vec![date_ms, date_ms - date_ms % DAY_MS],
            None => Vec::from_iter(recent_days.clone().map(|day| day * DAY_MS)),
        };
        dates_ms.dedup();
        Vec::from_iter(
            dates_ms
                .into_iter()
                .map(|date_ms| build_dated_key(query, date_ms)),
        )
    };
    let searched_queries = queries.iter().filter(|query| has_reference(query));
    let (payments, found_keys) = tokio::join!(
        find_payments(network, queries.iter().flat_map(list_dated_keys)),
        search_dated_ids(network, searched_queries, (now_ms, window_ms))
    );
    let payments = payments?;
    let select_query = |(index, query): (usize, &IdQuery)| {
        let paid_key = (list_dated_keys(query).into_iter())
            .find(|key| payments.contains_key(key))
            .or_else(|| *found_keys.get(&build_dated_key(query, 0))?);
        (paid_key.is_some() || is_unusable(query.key.key, query.date_ms, now_ms))
            .then_some((index, paid_key))
    };
    let selected = Vec::from_iter(queries.iter().enumerate().filter_map(select_query));
    let own_keys = selected.iter().map(|(index, _)| queries[*index].key.key);
    let own_payments = find_payments(network, own_keys).await?;
    let (mut results, mut errors) = (HashMap::new(), Vec::new());
    for (index, paid_key) in selected {
        let IdQuery { reference, key, .. } = &queries[index];
        match paid_key {
            _ if own_payments.contains_key(&key.key) => {}
            Some(paid_key) => {
                let [paid_id, id] = [paid_key.id, key.key.id].map(Uuid::from_bytes);
                let reason = format!(
                    "nothing was cancelled: this reference is paid under the dated id {paid_id}, which a gateway or make_dated_id derives from it. If that is another payment, cancel --id {id}"
                );
                results.insert(index, RowResult::new(RowStatus::Rejected, reason));
            }
            None => errors.push(describe_unusable_id(reference)),
        }
    }
    report_errors(errors).map(|()| results)
}
