//! Finds what the ledger paid for a batch under other ids than the file's, with no local record.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use delmora_client::{
    Client, Lookup, LookupKey, PROBE_RETRY_SLOTS, Payment, PaymentResult, PaymentStatus,
    compute_horizon_ms,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Slot, TransferBody};

use crate::batch_record::{BatchRecord, EDIT_REMEDY};
use crate::error::{InvalidInput, OutcomeOpen};
use crate::input::{Row, compute_expiry_ms, iter_content_ids};
use crate::range::Range;
use crate::results::describe_content;
use crate::statement::{StatementReader, list_unsigned_transfers};
use crate::submit::SubmitOptions;
use crate::time::TimeMs;

/// Returns a slot through which blocks have decided the rows that another machine sent before the call.
async fn wait_for_pending_rows(client: &Client) -> Result<Slot> {
    let mut slot = client.wait_for_current_slot().await?;
    let last_slot = slot + u64::from(PROBE_RETRY_SLOTS);
    let slot_interval_ms = client.get_genesis().get_parameters().slot_interval_ms;
    while slot < last_slot {
        tokio::time::sleep(Duration::from_millis(slot_interval_ms)).await;
        slot = client.wait_for_current_slot().await?;
    }
    Ok(slot)
}

/// Fails if a transfer of `batch_id` that `rows` lack took effect since their horizon, or since their
/// date if ids are reused. A row in `record` is exempt: a file had it beside the rows to be sent.
pub(crate) async fn check_paid_batch(
    client: &Client,
    batch_id: &str,
    record: &BatchRecord<'_>,
    rows: &[Row],
    options: &SubmitOptions,
) -> Result<()> {
    let finalized_slot =
        (wait_for_pending_rows(client).await).with_context(OutcomeOpen::before_sending)?;
    // Protocol version 1 has no statements.
    let configuration = client.get_configuration();
    let last_version_1_slot = configuration.get_last_version_1_slot();
    if last_version_1_slot >= finalized_slot {
        return Ok(());
    }
    let parameters = configuration.get_parameters();
    let dates_ms = rows.iter().filter_map(|row| row.date_ms);
    let first_date_ms = dates_ms.chain(options.previous_date_ms).min();
    let from_time_ms = first_date_ms.map(|date_ms| match options.reuses_ids {
        true => date_ms,
        false => {
            compute_horizon_ms(compute_expiry_ms(date_ms, 0, parameters), parameters).min(date_ms)
        }
    });
    let range = Range {
        from_slot: Some(last_version_1_slot.next()),
        to_slot: Some(finalized_slot),
        from_time: from_time_ms.map(TimeMs),
        ..Range::default()
    };
    let ids: HashSet<_> = (rows.iter().map(|row| row.get_key().id))
        .chain(record.iter_ids())
        .collect();
    let is_missing = |body: &TransferBody| {
        iter_content_ids(body, batch_id).find(|id| !ids.contains(id)) == Some(body.id)
    };
    for debtor in BTreeSet::from_iter(rows.iter().map(|row| row.get_key().debtor_member)) {
        let found = find_sent_transfer(client, debtor, range, is_missing).await;
        if let Some(description) = found.with_context(OutcomeOpen::before_sending)? {
            bail!(InvalidInput(format!(
                "{description} under --batch-id {batch_id:?}, but the file has unpaid rows and lacks that one: {EDIT_REMEDY}"
            )));
        }
    }
    Ok(())
}

/// Fails if only some of `payable_rows` were paid during the wait of [`check_paid_batch`], whose
/// statement lacks the slots of protocol version 1.
pub(crate) async fn recheck_version_1_batch(
    client: &Client,
    record: &BatchRecord<'_>,
    payable_rows: &[&Row],
) -> Result<()> {
    let keys = Vec::from_iter(payable_rows.iter().map(|row| &row.unsigned));
    let (mut paid_rows, mut unpaid_rows) = (Vec::new(), Vec::new());
    let visit_lookup = |index: usize, lookup| {
        match lookup {
            Lookup::Finalized { .. } | Lookup::OtherUse { .. } => {
                paid_rows.push(payable_rows[index])
            }
            _ => unpaid_rows.push(payable_rows[index]),
        }
        anyhow::Ok(())
    };
    (client.visit_lookups(&keys, visit_lookup).await).with_context(OutcomeOpen::before_sending)?;
    record.check_version_1_rows(&paid_rows, &unpaid_rows)
}

/// Fails if [`find_unnamed_payments`] returns one of `rows`.
pub(crate) async fn check_unnamed_batch(
    client: &Client,
    rows: &[Row],
    previous_date_ms: Option<u64>,
) -> Result<()> {
    let found = (find_unnamed_payments(client, rows, previous_date_ms).await)
        .with_context(OutcomeOpen::before_sending)?;
    if let Some((index, slot)) = found.slots.first_key_value() {
        bail!(InvalidInput(format!(
            "line {} equals a row that slot {slot} paid without a --batch-id. Nothing was sent; look that file up with --batch-id '', or pass --reuse-ids if this is a new payment",
            rows[*index].line
        )));
    }
    match found.open_reasons.first_key_value() {
        Some((index, reason)) => Err(anyhow!("line {}: {reason}", rows[*index].line))
            .with_context(OutcomeOpen::before_sending),
        None => Ok(()),
    }
}

/// The result of [`find_unnamed_payments`], by row index.
#[derive(Default)]
pub(crate) struct UnnamedPayments {
    pub slots: BTreeMap<usize, Slot>,
    /// Why the search for a row is incomplete.
    pub open_reasons: BTreeMap<usize, String>,
}

/// Searches for the `rows` that release 0.1 paid without a batch id since the horizon of their first date.
pub(crate) async fn find_unnamed_payments(
    client: &Client,
    rows: &[Row],
    previous_date_ms: Option<u64>,
) -> Result<UnnamedPayments> {
    let mut found = UnnamedPayments::default();
    if client.get_genesis().get_protocol_version() > 1 {
        return Ok(found);
    }
    let configuration = client.get_configuration();
    let parameters = configuration.get_parameters();
    let (mut unnamed_ids, mut payments) = (HashSet::new(), Vec::new());
    for row in rows {
        let mut body = row.unsigned.as_ref().to_body();
        let id = iter_content_ids(&body, "").find(|id| unnamed_ids.insert(*id));
        body.id = id.expect("the ids have no end");
        payments.push(Payment {
            previous_expiry_ms: previous_date_ms
                .map(|date_ms| compute_expiry_ms(date_ms, row.stated_expiry_ms, parameters)),
            ..LookupKey::from(&body).into()
        });
    }
    // A row with a later deadline is not sent, and the window before its validity has not ended.
    let max_deadline_ms = get_unix_time_ms() + parameters.get_deduplication_window_ms();
    let mut visit_result = |index: usize, result: PaymentResult| {
        let deadline_ms = rows[index].unsigned.as_ref().get_expires_at_ms();
        let first_deadline_ms = payments[index].previous_expiry_ms.unwrap_or(deadline_ms);
        let horizon_ms = compute_horizon_ms(first_deadline_ms.min(deadline_ms), parameters);
        // An id that protocol version 1 paid has no further use.
        let is_incomplete = result.status == PaymentStatus::Indeterminate
            && result.applied.as_ref().is_none_or(|(_, finality)| {
                result.has_unanswered_window && finality.receipt.get_commitment().is_some()
            });
        if let Some((_, finality)) = result.applied
            && finality.receipt.header.timestamp_ms >= horizon_ms
        {
            found.slots.insert(index, finality.slot);
        } else if is_incomplete && deadline_ms <= max_deadline_ms {
            let reason = format!(
                "the search for an equal row that was paid without a --batch-id is incomplete: {}",
                result.reason
            );
            found.open_reasons.insert(index, reason);
        }
        anyhow::Ok(())
    };
    // Beside an expired row, the search would repeat the probes of those windows until its timeout.
    let (due_indices, later_indices): (Vec<_>, Vec<_>) = (0..rows.len())
        .partition(|index| rows[*index].unsigned.as_ref().get_expires_at_ms() <= max_deadline_ms);
    for indices in [due_indices, later_indices] {
        if !indices.is_empty() {
            let group = Vec::from_iter(indices.iter().map(|index| payments[*index].clone()));
            let visit = |position: usize, result| visit_result(indices[position], result);
            client.visit_payments(&group, |_, _| true, visit).await?;
        }
    }
    Ok(found)
}

/// Describes the first transfer of `debtor` in `range` that `is_match` accepts.
async fn find_sent_transfer(
    client: &Client,
    debtor: MemberId,
    range: Range,
    is_match: impl Fn(&TransferBody) -> bool,
) -> Result<Option<String>> {
    let mut reader = StatementReader::open(client, debtor, range).await?;
    while let Some(part) = reader.read_part().await? {
        for slot in part.iter_slots() {
            let found = list_unsigned_transfers(slot).into_iter().find(|transfer| {
                transfer.as_ref().get_debtor_member() == debtor
                    && is_match(&transfer.as_ref().to_body())
            });
            if let Some(transfer) = found {
                return Ok(Some(format!(
                    "slot {} paid {}",
                    slot.slot,
                    describe_content(transfer.as_ref())
                )));
            }
        }
    }
    Ok(None)
}
