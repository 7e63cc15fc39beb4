//! Looks up transfers without sending or signing anything.

use anyhow::Result;
use delmora_client::{Client, Lookup};
use delmora_types::{Transfer, TransferKey};

use crate::comparison::iter_differences;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary, describe_content};

/// Looks up one key and describes the finalized content.
pub async fn look_up_key(
    network: &Network,
    reference: &str,
    key: TransferKey,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let mut result = convert_lookup(
        connect_client(network).await?.look_up_transfer(key).await?,
        None,
    );
    if let Some((transfer, _)) = &result.proof {
        result.reason = describe_content(transfer.as_ref());
    }
    writer.write_result(1, reference, key, result)?;
    writer.finish()
}

/// Looks up `rows`. A row whose id is finalized with other content is a conflict.
pub async fn look_up_rows(
    network: &Network,
    rows: &[Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let keys: Vec<_> = rows.iter().map(Row::get_key).collect();
    let write_lookup = |index: usize, lookup| {
        let row = &rows[index];
        let result = convert_lookup(lookup, Some(&row.unsigned));
        writer.write_result(row.line, &row.reference, keys[index], result)
    };
    connect_client(network)
        .await?
        .visit_lookups(&keys, write_lookup)
        .await?;
    writer.finish()
}

/// Verifies a block first, because the validators of another network would answer `unknown`.
async fn connect_client(network: &Network) -> Result<Client> {
    let client = network.start_client()?;
    client.get_finalized_slot().await?;
    Ok(client)
}

fn convert_lookup(lookup: Lookup, expected: Option<&Transfer>) -> RowResult {
    let (transfer, finality) = match lookup {
        Lookup::Finalized { transfer, finality } => (transfer, finality),
        Lookup::Expired => return RowResult::new(RowStatus::Expired, ""),
        Lookup::Indeterminate { reason } => return RowResult::new(RowStatus::Pending, reason),
        Lookup::Pending => return RowResult::new(RowStatus::Pending, ""),
        Lookup::Unknown => return RowResult::new(RowStatus::Unknown, ""),
    };
    let Some(expected) =
        expected.filter(|expected| expected.as_ref().get_body() != transfer.as_ref().get_body())
    else {
        return RowResult::from_finality(RowStatus::Finalized, transfer, *finality);
    };
    let differences: Vec<_> = iter_differences(
        Column::iter_body_fields(),
        expected.as_ref(),
        transfer.as_ref(),
    )
    .map(|(column, file_value, ledger_value)| {
        format!(
            "{} is {file_value:?} in the file and {ledger_value:?} in the ledger",
            column.get_name()
        )
    })
    .collect();
    RowResult {
        slot: Some(finality.slot),
        ..RowResult::new(RowStatus::Conflict, differences.join(", "))
    }
}
