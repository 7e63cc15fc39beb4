//! Looks up transfers without sending or signing anything.

use anyhow::Result;
use delmora_client::{Client, Finality, Lookup, LookupKey};
use delmora_types::{Parameters, Transfer};

use crate::comparison::iter_differences;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::range::TimeMs;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary, describe_content};

const REUSE_REMEDY: &str = "pass that date as --previous-date to pay only the rows that expired, or give a new payment a new id or --batch-id, or pass --reuse-ids";

/// Looks up one key and describes the finalized content.
pub async fn look_up_key(
    network: &Network,
    reference: &str,
    key: LookupKey,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let client = connect_client(network).await?;
    let configuration = client.get_configuration();
    let parameters = configuration.get_parameters();
    let result = match client.check_transfers(&[key]).await?.remove(0) {
        Lookup::Finalized { transfer, finality } => RowResult {
            reason: describe_content(transfer.as_ref()),
            ..RowResult::from_finality(RowStatus::Finalized, transfer, *finality)
        },
        Lookup::OtherUse { transfer, finality }
            if finality.receipt.precedes_deadline(key, parameters) =>
        {
            build_reuse_result(&transfer, &finality)
        }
        Lookup::OtherUse { transfer, finality } => RowResult {
            reason: format!(
                "{}; {}",
                describe_content(transfer.as_ref()),
                describe_renewal(&finality)
            ),
            ..RowResult::from_finality(RowStatus::Finalized, transfer, *finality)
        },
        lookup => convert_absence(lookup, key, parameters),
    };
    writer.write_result(1, reference, key.key, result)?;
    writer.finish()
}

/// Looks up `rows`, and searches the other uses of each id that is not paid.
pub async fn look_up_rows(
    network: &Network,
    rows: &[Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let client = connect_client(network).await?;
    let configuration = client.get_configuration();
    let keys: Vec<_> = rows.iter().map(Row::get_lookup_key).collect();
    let write_lookup = |index: usize, lookup| {
        let (row, parameters) = (&rows[index], configuration.get_parameters());
        writer.write_row(row, convert_lookup(row, keys[index], lookup, parameters))
    };
    client.visit_checks(&keys, write_lookup).await?;
    writer.finish()
}

/// Verifies a proof first, because the validators of another network would answer `unknown`.
async fn connect_client(network: &Network) -> Result<Client> {
    let client = network.start_client()?;
    client.get_finalized_slot().await?;
    Ok(client)
}

/// Returns the result of `row`, given the `lookup` of `key`.
pub(crate) fn convert_lookup(
    row: &Row,
    key: LookupKey,
    lookup: Lookup,
    parameters: &Parameters,
) -> RowResult {
    match lookup {
        Lookup::Finalized { transfer, finality } => {
            // A receipt of protocol version 1 holds for every date.
            let is_permanent = finality.receipt.get_commitment().is_none();
            let mut result = compare_payment(row, transfer, *finality);
            if result.status == RowStatus::Conflict && key.expires_at_ms.is_none() && !is_permanent
            {
                result.status = RowStatus::Indeterminate;
                result.reason += "; that may be another use of the id, so pass the row's --date";
            }
            result
        }
        Lookup::OtherUse { transfer, finality } => {
            if row.unsigned.as_ref().is_same_payment(transfer.as_ref()) {
                if !finality.receipt.precedes_deadline(key, parameters) {
                    return RowResult {
                        reason: describe_renewal(&finality),
                        ..RowResult::from_finality(RowStatus::Finalized, transfer, *finality)
                    };
                }
                // The use is outside the row's validity, so an expiry separates as well as a date.
                let row = Row {
                    date_ms: row.date_ms.or(key.expires_at_ms),
                    ..row.clone()
                };
                return compare_payment(&row, transfer, *finality);
            }
            build_reuse_result(&transfer, &finality)
        }
        lookup => convert_absence(lookup, key, parameters),
    }
}

/// Converts a `lookup` that has no receipt.
fn convert_absence(lookup: Lookup, key: LookupKey, parameters: &Parameters) -> RowResult {
    match (lookup, key.expires_at_ms) {
        (Lookup::Pending, _) => RowResult::new(RowStatus::Pending, ""),
        (Lookup::Expired, Some(_)) => build_expired_result(key, parameters),
        (Lookup::Indeterminate { reason }, Some(_)) => {
            RowResult::new(RowStatus::Indeterminate, reason)
        }
        (Lookup::Indeterminate { .. }, None) => RowResult::new(
            RowStatus::Indeterminate,
            "no validator found a recent payment; pass its --date to search older blocks",
        ),
        (_, None) => RowResult::new(
            RowStatus::Unknown,
            "a proof that it expired needs its --date or its expiry",
        ),
        (_, Some(_)) => RowResult::new(RowStatus::Unknown, ""),
    }
}

/// Names the period that the proof of an expired `key` covers.
pub(crate) fn build_expired_result(key: LookupKey, parameters: &Parameters) -> RowResult {
    let window_ms = parameters.get_deduplication_window_ms();
    let deadline_ms = key
        .key
        .get_deadline_ms(key.expires_at_ms.unwrap_or(0), window_ms)
        .unwrap_or(0);
    let (start, deadline) = (
        TimeMs(deadline_ms.saturating_sub(window_ms)),
        TimeMs(deadline_ms),
    );
    RowResult::new(
        RowStatus::Expired,
        format!(
            "it was not paid from {start} through its deadline, {deadline}; the proof covers no other time"
        ),
    )
}

fn describe_renewal(finality: &Finality) -> String {
    let time = TimeMs(finality.receipt.header.timestamp_ms);
    format!("it was paid at {time} under a later date")
}

fn build_reuse_result(transfer: &Transfer, finality: &Finality) -> RowResult {
    let reason = format!(
        "the id paid {} at {} under another date; give a new payment a new id, or pass --reuse-ids",
        describe_content(transfer.as_ref()),
        TimeMs(finality.receipt.header.timestamp_ms)
    );
    RowResult {
        slot: Some(finality.slot),
        ..RowResult::new(RowStatus::IdInUse, reason)
    }
}

/// Returns the result of `row`, given the verified `transfer` that took effect with its id.
pub(crate) fn compare_payment(row: &Row, transfer: Transfer, finality: Finality) -> RowResult {
    let (expected, paid) = (row.unsigned.as_ref(), transfer.as_ref());
    if !expected.is_same_payment(paid) {
        let differences: Vec<_> = iter_differences(Column::iter_body_fields(), expected, paid)
            .map(|(column, file_value, ledger_value)| {
                format!(
                    "{} is {file_value:?} in the file and {ledger_value:?} in the ledger",
                    column.get_name()
                )
            })
            .collect();
        if !differences.is_empty() {
            return RowResult {
                slot: Some(finality.slot),
                ..RowResult::new(RowStatus::Conflict, differences.join(", "))
            };
        }
    }
    let timestamp_ms = finality.receipt.header.timestamp_ms;
    if !row.is_paid_before_date(paid, timestamp_ms) {
        return RowResult::from_finality(RowStatus::Finalized, transfer, finality);
    }
    RowResult {
        reason: format!(
            "it was paid at {} under an earlier date; {REUSE_REMEDY}",
            TimeMs(timestamp_ms)
        ),
        ..RowResult::from_finality(RowStatus::PaidBeforeDate, transfer, finality)
    }
}
