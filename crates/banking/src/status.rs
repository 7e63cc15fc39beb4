//! Looks up transfers without sending or signing anything.

use anyhow::Result;
use delmora_client::{Client, Finality, Lookup, LookupKey};
use delmora_types::{Parameters, Transfer};

use crate::comparison::iter_differences;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::range::TimeMs;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary, describe_content};

/// Looks up one key and describes the finalized content.
pub async fn look_up_key(
    network: &Network,
    reference: &str,
    key: LookupKey,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let lookup = connect_client(network).await?.look_up_transfer(key).await?;
    let result = convert_lookup(lookup, key, |transfer, finality| RowResult {
        reason: describe_content(transfer.as_ref()),
        ..RowResult::from_finality(RowStatus::Finalized, transfer, finality)
    });
    writer.write_result(1, reference, key.key, result)?;
    writer.finish()
}

/// Looks up `rows`. A row whose id is finalized with other content is a conflict.
pub async fn look_up_rows(
    network: &Network,
    rows: &[Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let keys: Vec<_> = rows.iter().map(Row::get_lookup_key).collect();
    let write_lookup = |index: usize, lookup| {
        let row = &rows[index];
        let result = convert_lookup(lookup, keys[index], |transfer, finality| {
            compare_payment(
                row,
                transfer,
                finality,
                network.get_configuration().get_parameters(),
            )
        });
        writer.write_result(row.line, &row.reference, keys[index].key, result)
    };
    connect_client(network)
        .await?
        .visit_lookups(&keys, write_lookup)
        .await?;
    writer.finish()
}

/// Verifies a proof first, because the validators of another network would answer `unknown`.
async fn connect_client(network: &Network) -> Result<Client> {
    let client = network.start_client()?;
    client.get_finalized_slot().await?;
    Ok(client)
}

fn convert_lookup(
    lookup: Lookup,
    key: LookupKey,
    convert_payment: impl FnOnce(Transfer, Finality) -> RowResult,
) -> RowResult {
    match (lookup, key.expires_at_ms) {
        (Lookup::Finalized { transfer, finality }, _) => convert_payment(transfer, *finality),
        (Lookup::Expired, Some(expires_at_ms)) => build_expired_result(expires_at_ms),
        (Lookup::Indeterminate { reason }, Some(_)) => {
            RowResult::new(RowStatus::Indeterminate, reason)
        }
        (Lookup::Expired | Lookup::Indeterminate { .. }, None) => RowResult::new(
            RowStatus::Indeterminate,
            "it was not paid recently; pass its --date to search older blocks",
        ),
        (Lookup::Pending, _) => RowResult::new(RowStatus::Pending, ""),
        (Lookup::Unknown, _) => RowResult::new(RowStatus::Unknown, ""),
    }
}

pub(crate) fn build_expired_result(deadline_ms: u64) -> RowResult {
    RowResult::new(
        RowStatus::Expired,
        format!("it was not paid by its deadline, {}", TimeMs(deadline_ms)),
    )
}

/// Returns the result of `row`, given the verified `transfer` that took effect with its id.
pub(crate) fn compare_payment(
    row: &Row,
    transfer: Transfer,
    finality: Finality,
    parameters: &Parameters,
) -> RowResult {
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
    if !row.is_paid_before_date(paid, timestamp_ms, parameters) {
        return RowResult::from_finality(RowStatus::Finalized, transfer, finality);
    }
    RowResult {
        reason: format!(
            "it was paid at {} under an earlier date; a new payment needs a new id or --batch-id",
            TimeMs(timestamp_ms)
        ),
        ..RowResult::from_finality(RowStatus::PaidBeforeDate, transfer, finality)
    }
}
