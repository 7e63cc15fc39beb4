//! Decides which rows of a submission are safe to send (`journal/repeated-payments.md`).

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{
    Client, Lookup, LookupKey, Payment, PaymentResult, PaymentStatus, check_transfer,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Parameters, TransferKey, TransferRef, print_diagnostic};

use crate::batch_record::BatchRecord;
use crate::batch_search::{check_paid_batch, check_unnamed_batch, recheck_version_1_batch};
use crate::date_record::DateRecord;
use crate::error::OutcomeOpen;
use crate::input::Row;
use crate::network::Network;
use crate::renewal_record::RenewalRecord;
use crate::results::{ResultWriter, RowResult, RowStatus};
use crate::status::{compute_date, convert_result, has_same_content};
use crate::submit::SubmitOptions;
use crate::time::TimeMs;

/// Reports the rows that are not to be sent, and returns the others in file order.
pub(crate) async fn select_payable_rows<'a>(
    network: &Network,
    client: &Client,
    rows: &'a [Row],
    options: &SubmitOptions,
    writer: &mut ResultWriter,
) -> Result<Vec<&'a Row>> {
    // It may add the proof of a switch, which the checks need. Paid rows are reported without it.
    let confirmation = confirm_version_unless_finalized(client, rows).await;
    let is_version_1 = client.get_configuration().get_protocol_version() == 1;
    let record = match options.batch_id.as_deref() {
        Some(batch_id) => Some(BatchRecord::open(network, batch_id, rows).await?),
        None => None,
    };
    if let Some(record) = &record {
        record.check_dates(rows, options)?;
    }
    let dates = DateRecord::open(network, rows.iter().map(Row::get_key))
        .with_context(OutcomeOpen::before_sending)?;
    let mut renewals = RenewalRecord::open(network).with_context(OutcomeOpen::before_sending)?;
    let checking = check_rows(client, rows, options, &mut renewals, &dates, writer);
    let checked = checking.await.with_context(OutcomeOpen::before_sending)?;
    let (payable_rows, payments): (Vec<_>, Vec<_>) = checked.payable.into_iter().unzip();
    if let Some(record) = &record {
        if !options.reuses_ids && checked.paid_keys.len() < rows.len() {
            check_unnamed_batch(client, rows, options.previous_date_ms).await?;
        }
        record.check_new_rows(rows, &checked.paid_keys)?;
    }
    if !payable_rows.is_empty() {
        confirmation.with_context(OutcomeOpen::before_sending)?;
    }
    if let Some((record, batch_id)) = record.zip(options.batch_id.as_deref()) {
        record.check_version_1_rows(&checked.version_1_rows, &payable_rows)?;
        // Since a row was recorded, another machine may have paid an edit of it.
        if !payable_rows.is_empty() {
            check_paid_batch(client, batch_id, &record, rows, options).await?;
            if is_version_1 {
                recheck_version_1_batch(client, &record, &payable_rows).await?;
            }
        }
        match checked.version_1_rows.len() == rows.len() {
            true => record.append_version_1_rows(checked.version_1_rows),
            false => record.append_rows(&payable_rows),
        }
        .with_context(OutcomeOpen::before_sending)?;
    }
    (renewals.append_payments(payments.iter())).with_context(OutcomeOpen::before_sending)?;
    let window_ms = client
        .get_configuration()
        .get_parameters()
        .get_deduplication_window_ms();
    let deadlines_ms = (payable_rows.iter()).filter_map(|row| {
        Some((
            row.get_key(),
            row.unsigned.as_ref().get_deadline_ms(window_ms)?,
        ))
    });
    // This record only extends the search, so a bank without a writable directory can still pay.
    if let Err(error) = dates.append_deadlines(deadlines_ms) {
        print_diagnostic!("warning: {error:#}");
    }
    Ok(payable_rows)
}

/// Confirms the protocol version, which can wait for a current slot. Fails early if all `rows` are finalized.
async fn confirm_version_unless_finalized(client: &Client, rows: &[Row]) -> Result<()> {
    let require_receipts = async {
        let keys = Vec::from_iter(rows.iter().map(|row| LookupKey::from(&row.unsigned)));
        let visit_lookup = |_, lookup| {
            ensure!(matches!(lookup, Lookup::Finalized { .. }));
            Ok(())
        };
        client.visit_lookups(&keys, visit_lookup).await
    };
    let configuration = client.get_configuration();
    tokio::select! {
        // After version 1 the confirmation is immediate, so no lookup starts.
        biased;
        result = client.confirm_protocol_version(&configuration) => Ok(result?),
        Ok(()) = require_receipts => bail!("a validator proved that all rows are finalized, but a second lookup did not"),
    }
}

/// Returns the payment that `row` stands for in a submission with `options`.
pub(crate) fn build_payment(
    row: &Row,
    options: &SubmitOptions,
    renewals: &mut RenewalRecord,
    parameters: &Parameters,
) -> Result<Payment> {
    let mut payment = renewals.build_key_payment(
        LookupKey::from(&row.unsigned),
        row.date_ms,
        row.stated_expiry_ms,
    )?;
    payment.reuses_ids = options.reuses_ids;
    if let Some(date_ms) = options.previous_date_ms {
        let previous_row = row.with_date(date_ms, parameters)?;
        let expiry_ms = Some(previous_row.unsigned.as_ref().get_expires_at_ms());
        payment.previous_expiry_ms = expiry_ms;
        renewals.add_date(&mut payment, expiry_ms, Some(date_ms))?;
    }
    Ok(payment)
}

/// Returns the result of each of `rows` that cannot be signed and whose id has no receipt.
async fn find_refusals(client: &Client, rows: &[Row]) -> Result<HashMap<TransferKey, RowResult>> {
    let configuration = client.get_configuration();
    let (mut refusals, mut keys) = (HashMap::new(), Vec::new());
    for row in rows {
        if let Err(error) = check_transfer(&row.unsigned, &configuration) {
            let result = RowResult::new(RowStatus::Rejected, error.to_string());
            refusals.insert(row.get_key(), result);
            keys.push(LookupKey::from(&row.unsigned));
        }
    }
    // Only protocol version 1 accepted an expiry that is over a window ahead.
    if keys.is_empty() || client.get_genesis().get_protocol_version() > 1 {
        return Ok(refusals);
    }
    let visit_lookup = |index: usize, lookup| {
        let key = keys[index].key;
        match lookup {
            Lookup::Finalized { .. } | Lookup::OtherUse { .. } => refusals.remove(&key),
            Lookup::Pending => refusals.insert(key, RowResult::new(RowStatus::Pending, "")),
            Lookup::Indeterminate { reason } => {
                refusals.insert(key, RowResult::new(RowStatus::Indeterminate, reason))
            }
            Lookup::Unknown | Lookup::Expired => None,
        };
        anyhow::Ok(())
    };
    client.visit_lookups(&keys, visit_lookup).await?;
    Ok(refusals)
}

struct CheckedRows<'a> {
    /// The rows to send. There are none if a row blocks the file.
    payable: Vec<(&'a Row, Payment)>,
    paid_keys: HashSet<TransferKey>,
    /// The rows that slots of protocol version 1 paid.
    version_1_rows: Vec<&'a Row>,
}

/// Reports each of `rows` that must not be sent.
async fn check_rows<'a>(
    client: &Client,
    rows: &'a [Row],
    options: &SubmitOptions,
    renewals: &mut RenewalRecord,
    dates: &DateRecord,
    writer: &mut ResultWriter,
) -> Result<CheckedRows<'a>> {
    let (configuration, now_ms) = (client.get_configuration(), get_unix_time_ms());
    let parameters = configuration.get_parameters();
    let mut refusals = find_refusals(client, rows).await?;
    let (mut due_rows, mut payments) = (Vec::new(), Vec::new());
    for row in rows {
        if let Some(date) = row.date_ms.filter(|date_ms| *date_ms > now_ms).map(TimeMs) {
            let reason = format!(
                "its date, {date}, has not come; a date without a time and offset means 00:00 UTC"
            );
            writer.write_row(row, RowResult::new(RowStatus::NotSent, reason))?;
        } else if let Some(result) = refusals.remove(&row.get_key()) {
            writer.write_row(row, result)?;
        } else {
            due_rows.push(row);
            payments.push(Payment {
                searched_expiries_ms: dates.list_deadlines(row.get_key()),
                ..build_payment(row, options, renewals, parameters)?
            });
        }
    }

    let previous_deadlines_ms = match options.previous_date_ms {
        Some(_) => HashMap::new(),
        None => renewals.find_previous_deadlines(rows)?,
    };
    let (mut payable_statuses, mut blocking_line) = (vec![None; due_rows.len()], None);
    let mut checked = CheckedRows {
        payable: Vec::new(),
        paid_keys: HashSet::new(),
        version_1_rows: Vec::new(),
    };
    let compare =
        |index: usize, applied: TransferRef<'_>| has_same_content(due_rows[index], applied);
    let visit_result = |index: usize, result: PaymentResult| {
        let row = due_rows[index];
        let is_payable = matches!(
            result.status,
            PaymentStatus::Unknown | PaymentStatus::Pending
        );
        // A separate payment with the id and the date of a renewal would share its transfer.
        if (is_payable || result.status == PaymentStatus::Finalized)
            && let Some(previous_ms) = previous_deadlines_ms.get(&row.get_key())
        {
            let reason = format!(
                "this machine renewed its id to this date; if the row is that payment, repeat this command with --previous-date {}; give only a separate payment a new id or --batch-id",
                compute_date(*previous_ms, parameters)
            );
            return writer.write_row(row, RowResult::new(RowStatus::Indeterminate, reason));
        }
        if is_payable {
            payable_statuses[index] = Some(result.status);
            return Ok(());
        }
        if result.blocks_file {
            blocking_line = Some(blocking_line.unwrap_or(row.line).min(row.line));
        }
        let mut result = convert_result(Some(row), &payments[index], result, parameters);
        if result.status == RowStatus::Finalized {
            result.status = RowStatus::AlreadyFinalized;
            checked.paid_keys.insert(row.get_key());
            if (result.proof.iter()).any(|(_, receipt)| receipt.get_commitment().is_none()) {
                checked.version_1_rows.push(row);
            }
        }
        writer.write_row(row, result)
    };
    client
        .visit_payments(&payments, compare, visit_result)
        .await?;

    let payable = (due_rows.into_iter().zip(payments).zip(payable_statuses))
        .filter_map(|(item, status)| Some((item, status?)));
    let Some(line) = blocking_line else {
        checked.payable = payable.map(|(item, _)| item).collect();
        return Ok(checked);
    };
    for ((row, _), status) in payable {
        let reason = format!("this run sent nothing, because of line {line}");
        let status = match status {
            PaymentStatus::Pending => RowStatus::Pending,
            _ => RowStatus::NotSent,
        };
        writer.write_row(row, RowResult::new(status, reason))?;
    }
    Ok(checked)
}
