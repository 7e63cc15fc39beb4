//! Looks up transfers without sending or signing anything, and words the status of a payment.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use delmora_client::{Client, LookupKey, Payment, PaymentResult, PaymentStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, Parameters, Transfer, TransferRef};

use crate::batch_search::find_unnamed_payments;
use crate::comparison::iter_differences;
use crate::date_record::DateRecord;
use crate::error::InvalidInput;
use crate::input::{Column, InputOptions, Row, TransferFile, check_totals, compute_expiry_ms};
use crate::network::Network;
use crate::receipt_file::{LINE_PREFIX, read_receipt_rows};
use crate::renewal_record::RenewalRecord;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary, describe_content};
use crate::time::TimeMs;

/// Returns the rows of `path`, which is a transfer file or a receipts file, and may be a pipe.
pub fn read_lookup_rows(
    path: &Path,
    configuration: &Configuration,
    options: &InputOptions,
) -> Result<Vec<Row>> {
    let read_rows = || {
        let (mut file, mut prefix) = (File::open(path)?, Vec::new());
        (file.by_ref().take(LINE_PREFIX.len() as u64)).read_to_end(&mut prefix)?;
        let reader = prefix.as_slice().chain(file);
        if prefix != LINE_PREFIX {
            return Ok(TransferFile::read_from(reader, configuration, options)?.rows);
        }
        let rows = read_receipt_rows(reader)?;
        check_totals(&rows, options).map_err(InvalidInput::mark_error)?;
        anyhow::Ok(rows)
    };
    read_rows().with_context(|| path.display().to_string())
}

/// Looks up one key, which has the date `date_ms` if that is given, and describes the finalized content.
pub async fn look_up_key(
    network: &Network,
    reference: &str,
    key: LookupKey,
    date_ms: Option<u64>,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let (configuration, stated_ms) = (network.get_configuration(), key.expires_at_ms.unwrap_or(0));
    let apply_date =
        |date_ms| compute_expiry_ms(date_ms, stated_ms, configuration.get_parameters());
    let key = LookupKey {
        expires_at_ms: date_ms.map(apply_date).or(key.expires_at_ms),
        ..key
    };
    let payment = RenewalRecord::open(network)?.build_key_payment(key, date_ms, stated_ms)?;
    let write_result = |_, result| writer.write_result(1, reference, key.key, result);
    let client = connect_client(network).await?;
    visit_results(network, &client, vec![payment], |_| None, write_result).await?;
    writer.finish()
}

/// Looks up `rows`, and searches the other uses of each id that is not paid.
pub async fn look_up_rows(
    network: &Network,
    rows: &[Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let mut record = RenewalRecord::open(network)?;
    let payments =
        (rows.iter().map(|row| record.build_payment(row))).collect::<Result<Vec<_>>>()?;
    // A row without an id may have been paid under the id that it had without a batch id.
    let mut unpaid_results = Vec::new();
    let write_result = |index: usize, result: RowResult| match result.status {
        RowStatus::Expired | RowStatus::Unknown if rows[index].reference.is_empty() => {
            unpaid_results.push((index, result));
            Ok(())
        }
        _ => writer.write_row(&rows[index], result),
    };
    let client = connect_client(network).await?;
    let get_row = |index| rows.get(index);
    visit_results(network, &client, payments, get_row, write_result).await?;
    if !unpaid_results.is_empty() {
        let found = find_unnamed_payments(&client, rows, None).await?;
        for (index, mut result) in unpaid_results {
            if let Some(slot) = found.slots.get(&index) {
                let reason = format!(
                    "it equals a row that slot {slot} paid without a --batch-id; if the row is that payment, it is paid: look the file up with --batch-id ''. Only if it is a separate payment, submit it with --reuse-ids"
                );
                result = RowResult::new(RowStatus::Indeterminate, reason);
            } else if let Some(reason) = found.open_reasons.get(&index) {
                result = RowResult::new(RowStatus::Indeterminate, reason);
            }
            writer.write_row(&rows[index], result)?;
        }
    }
    writer.finish()
}

/// Calls `visit` once for each of `payments`. `get_row` returns its content, if that is known.
pub(crate) async fn visit_results<'a>(
    network: &Network,
    client: &Client,
    mut payments: Vec<Payment>,
    get_row: impl Fn(usize) -> Option<&'a Row>,
    mut visit: impl FnMut(usize, RowResult) -> Result<()>,
) -> Result<()> {
    let dates = DateRecord::open(network, payments.iter().map(|payment| payment.key.key))?;
    for payment in &mut payments {
        payment.searched_expiries_ms = dates.list_deadlines(payment.key.key);
    }
    let configuration = client.get_configuration();
    let parameters = configuration.get_parameters();
    let compare = |index: usize, applied: TransferRef<'_>| {
        get_row(index).is_none_or(|row| has_same_content(row, applied))
    };
    // Without a date, a UUIDv7 that has no known use is looked up again under the date of its own time.
    let (mut dated_indices, mut dated_payments) = (Vec::new(), Vec::new());
    let mut record = RenewalRecord::open(network)?;
    let visit_result = |index: usize, result: PaymentResult| {
        let LookupKey { key, expires_at_ms } = payments[index].key;
        let deadline_ms = key.get_deadline_ms(0, parameters.get_deduplication_window_ms());
        if expires_at_ms.is_none()
            && deadline_ms.is_some_and(|deadline_ms| deadline_ms < get_unix_time_ms())
            && result.applied.is_none()
            && result.status != PaymentStatus::Pending
        {
            let expires_at_ms = Some(0);
            dated_payments.push(record.build_key_payment(
                LookupKey { key, expires_at_ms },
                None,
                0,
            )?);
            dated_indices.push(index);
            return Ok(());
        }
        visit(
            index,
            convert_result(get_row(index), &payments[index], result, parameters),
        )
    };
    client
        .visit_payments(&payments, compare, visit_result)
        .await?;
    let compare =
        |position: usize, applied: TransferRef<'_>| compare(dated_indices[position], applied);
    let visit_result = |position: usize, result| {
        let (index, payment) = (dated_indices[position], &dated_payments[position]);
        visit(
            index,
            convert_result(get_row(index), payment, result, parameters),
        )
    };
    client
        .visit_payments(&dated_payments, compare, visit_result)
        .await
}

/// Verifies a proof first, because the validators of another network would answer `unknown`.
async fn connect_client(network: &Network) -> Result<Client> {
    let client = network.start_client()?;
    client.get_finalized_slot().await?;
    Ok(client)
}

/// Returns whether `applied` is the transfer of `row`, apart from its expiry.
pub(crate) fn has_same_content(row: &Row, applied: TransferRef<'_>) -> bool {
    let expected = row.unsigned.as_ref();
    expected.is_same_payment(applied)
        || (iter_differences(Column::iter_body_fields(), expected, applied).next()).is_none()
}

fn describe_differences(row: &Row, applied: TransferRef<'_>) -> String {
    let differences: Vec<_> =
        iter_differences(Column::iter_body_fields(), row.unsigned.as_ref(), applied)
            .map(|(column, file_value, ledger_value)| {
                format!(
                    "{} is {file_value:?} in the file and {ledger_value:?} in the ledger",
                    column.get_name()
                )
            })
            .collect();
    differences.join(", ")
}

/// Returns the date that implies `expiry_ms`.
pub(crate) fn compute_date(expiry_ms: u64, parameters: &Parameters) -> TimeMs {
    TimeMs(expiry_ms.saturating_sub(compute_expiry_ms(0, 0, parameters)))
}

/// Words the `result` of `payment`. Without its `row`, the reason describes the content that took effect.
pub(crate) fn convert_result(
    row: Option<&Row>,
    payment: &Payment,
    result: PaymentResult,
    parameters: &Parameters,
) -> RowResult {
    let is_dated = payment.key.expires_at_ms.is_some();
    let Some((transfer, finality)) = result.applied else {
        return convert_unapplied(payment, result, parameters);
    };
    let (applied, time) = (
        transfer.as_ref(),
        TimeMs(finality.receipt.header.timestamp_ms),
    );
    let expiry_ms = applied.get_expires_at_ms();
    let describe_date = || compute_date(expiry_ms, parameters);
    let describe_differences = || {
        row.map(|row| describe_differences(row, applied))
            .unwrap_or_default()
    };
    // Only after its deadline, and after the retention of the use, can a row have been renewed.
    let first_deadline_ms =
        (payment.previous_expiry_ms.or(payment.key.expires_at_ms)).and_then(|time_ms| {
            applied
                .get_key()
                .get_deadline_ms(time_ms, parameters.get_deduplication_window_ms())
        });
    let excluded_ms = (finality.receipt).get_excluded_deadlines_ms(applied.get_key(), parameters);
    let separate_advice = match first_deadline_ms {
        Some(time_ms) if (*excluded_ms.end()..get_unix_time_ms()).contains(&time_ms) => {
            "if it is a separate payment, keep its id and renew it with --reuse-ids, --date NEW and its first date as --previous-date"
        }
        _ => "if it is a separate payment, give it a new id or --batch-id",
    };
    let (status, mut reason) = match result.status {
        PaymentStatus::Finalized if payment.renewal_expiries_ms.contains(&expiry_ms) => (
            RowStatus::Finalized,
            format!(
                "it was paid at {time} under a later date, {}",
                describe_date()
            ),
        ),
        PaymentStatus::Finalized => (RowStatus::Finalized, String::new()),
        PaymentStatus::Conflict => (RowStatus::Conflict, describe_differences()),
        PaymentStatus::PaidBeforeDate => (
            RowStatus::PaidBeforeDate,
            format!(
                "its id was paid at {time} under an earlier date, {}; if the row is that payment, it is paid, and that date as --previous-date pays only the rows that expired; {separate_advice}",
                describe_date()
            ),
        ),
        PaymentStatus::PaidAfterDate => (
            RowStatus::PaidAfterDate,
            format!(
                "its id was paid at {time} under a later date, {}; if that renewed this row, it is paid, and `delmora transfer status` confirms it with that date; give only a separate payment a new id",
                describe_date()
            ),
        ),
        PaymentStatus::IdInUse => (
            RowStatus::IdInUse,
            format!(
                "the id paid {} at {time} under another date, {}; do not pay the row if it is an edit of that payment; {separate_advice}",
                describe_content(applied),
                describe_date()
            ),
        ),
        _ if result.has_unanswered_window => (
            RowStatus::Indeterminate,
            format!(
                "its id paid {} at {time} under another date, {}; if the row is that payment, it is paid: pass that date as --date or --previous-date. Otherwise repeat this command later, because a further use of the id may be pending or lack a proof",
                describe_content(applied),
                describe_date()
            ),
        ),
        _ if payment
            .previous_expiry_ms
            .is_some_and(|time_ms| time_ms < expiry_ms) =>
        {
            (
                RowStatus::Indeterminate,
                format!(
                    "its id paid {} at {time} under a later date, {}; if that renewed this row, it is paid, and `delmora transfer status` confirms it with that date. Otherwise repeat this command after the row's new deadline, before which nothing proves that it does not take effect too",
                    describe_content(applied),
                    describe_date()
                ),
            )
        }
        _ if is_dated => (
            RowStatus::Indeterminate,
            format!(
                "its id paid {} at {time} under another date, {}; if the row is that payment, it is paid: pass that date as --date or --previous-date. If it is a separate one, keep its id and date and submit it with --reuse-ids, because nothing proves before its deadline that no such run has sent it",
                describe_content(applied),
                describe_date()
            ),
        ),
        _ => (
            RowStatus::Indeterminate,
            describe_differences()
                + "; that may be another use of the id, so pass the row's --date",
        ),
    };
    if !matches!(status, RowStatus::Finalized | RowStatus::Conflict) {
        for other in result.other_uses.iter().map(Transfer::as_ref) {
            let (content, date) = (
                describe_content(other),
                compute_date(other.get_expires_at_ms(), parameters),
            );
            reason += &format!(
                ". The id also paid {content} under the date {date}; the row is separate only if it is not that payment either"
            );
        }
    }
    let reason = match (row, reason.is_empty()) {
        (Some(_), _) => reason,
        (None, true) => describe_content(applied),
        (None, false) => format!("{}; {reason}", describe_content(applied)),
    };
    let result = RowResult {
        reason,
        ..RowResult::from_finality(status, transfer, *finality)
    };
    let is_confirmed = status == RowStatus::Finalized;
    RowResult {
        // A receipts file confirms its rows, so it gets no receipt of another payment.
        proof: result.proof.filter(|_| is_confirmed),
        ..result
    }
}

/// Words a `result` that rests on no receipt.
fn convert_unapplied(
    payment: &Payment,
    result: PaymentResult,
    parameters: &Parameters,
) -> RowResult {
    let is_dated = payment.key.expires_at_ms.is_some();
    let (status, reason) = match result.status {
        PaymentStatus::Expired => (RowStatus::Expired, describe_expiry(payment.key, parameters)),
        PaymentStatus::Pending => (RowStatus::Pending, String::new()),
        PaymentStatus::RenewalPending => {
            let sent_ms = (payment.renewal_expiries_ms.iter()).chain(&payment.searched_expiries_ms);
            let reason = match (sent_ms.copied().max())
                .filter(|time_ms| Some(*time_ms) > payment.key.expires_at_ms)
                .map(TimeMs)
            {
                Some(deadline) => format!("it expired under this date, but this machine submitted its id under a later date, which can take effect until {deadline}; repeat that command, with the same options"),
                None => "it expired under this date, but the chain is halted or the listed validators lag, so a renewal from another machine may be pending".into(),
            };
            (RowStatus::Pending, reason)
        }
        PaymentStatus::NotRenewable => (
            RowStatus::NotSent,
            "nothing proves that it expired under --previous-date; until its deadline, submit it with that date".into(),
        ),
        PaymentStatus::Unknown if is_dated => (RowStatus::Unknown, String::new()),
        PaymentStatus::Unknown => (
            RowStatus::Unknown,
            "a proof that it expired needs its --date or its expiry".into(),
        ),
        _ if is_dated => (RowStatus::Indeterminate, result.reason),
        _ => (
            RowStatus::Indeterminate,
            "no validator found a recent payment; pass its --date to search older blocks".into(),
        ),
    };
    RowResult::new(status, reason)
}

/// Names the period that the proof of an expired `key` covers.
fn describe_expiry(key: LookupKey, parameters: &Parameters) -> String {
    let window_ms = parameters.get_deduplication_window_ms();
    let deadline_ms = key
        .key
        .get_deadline_ms(key.expires_at_ms.unwrap_or(0), window_ms)
        .unwrap_or(0);
    let (start, deadline) = (
        TimeMs(deadline_ms.saturating_sub(window_ms)),
        TimeMs(deadline_ms),
    );
    format!(
        "it was not paid from {start} through its deadline, {deadline}; the proof covers no other time"
    )
}
