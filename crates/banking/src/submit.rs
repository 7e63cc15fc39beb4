//! Signs and submits the rows of a transfer file.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use delmora_client::{Client, ClientConfig, Error, Resolution};
use delmora_types::{MemberId, SecretKey, Slot, Transfer};
use futures_util::{StreamExt, stream};

use crate::amount::Totals;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary};

const CHUNK_ROW_COUNT: usize = 1000;
/// About 1.5 s of full blocks, which keeps the chain busy without queueing the whole file.
const OPEN_CHUNK_COUNT: usize = 60;

/// Writes `rows` as JSON Lines with their ids, which is itself a valid transfer file.
pub fn write_rows(rows: &[Row], mut writer: impl Write) -> Result<()> {
    for row in rows {
        let fields: BTreeMap<_, _> = Column::iter_body_fields()
            .map(|column| {
                (
                    column.get_name(),
                    column.format_value(row.unsigned.as_ref()),
                )
            })
            .collect();
        writeln!(writer, "{}", serde_json::to_string(&fields)?)?;
    }
    Ok(writer.flush()?)
}

/// Returns the total of each currency.
pub fn compute_totals(rows: &[Row]) -> Totals {
    let mut totals = Totals::default();
    for row in rows {
        totals.add_transfer(row.unsigned.as_ref());
    }
    totals
}

/// Returns the key of every debtor in `rows`, or names the first row whose key is not available.
pub fn collect_secret_keys(
    network: &Network,
    rows: &[Row],
) -> Result<HashMap<MemberId, SecretKey>> {
    let mut keys = HashMap::new();
    for row in rows {
        let member = row.unsigned.as_ref().get_debtor_member();
        if let std::collections::hash_map::Entry::Vacant(entry) = keys.entry(member) {
            let key = network.find_secret_key(member).with_context(|| {
                format!(
                    "line {}: debtor_member: no key_file for member {member} is configured",
                    row.line
                )
            })?;
            entry.insert(key.clone());
        }
    }
    Ok(keys)
}

/// Submits `rows` and waits for their outcomes. After a timeout, the remaining rows are not sent.
pub async fn submit_rows(
    network: &Network,
    rows: &[Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let keys = Arc::new(collect_secret_keys(network, rows)?);
    let max_pending_bytes = OPEN_CHUNK_COUNT * CHUNK_ROW_COUNT * Transfer::MAX_BYTE_SIZE;
    let client = network.start_client_with(ClientConfig {
        max_pending_bytes,
        ..network.client_config.clone()
    })?;
    let start_slot = client
        .get_finalized_slot()
        .await
        .context("nothing was sent")?;
    let rows = skip_finalized_rows(&client, rows, &mut writer)
        .await
        .context("nothing was sent")?;
    let has_timed_out = AtomicBool::new(false);
    let process_chunk = async |chunk: &[&Row]| {
        if has_timed_out.load(Ordering::Relaxed) {
            return Ok(chunk
                .iter()
                .map(|_| RowResult::new(RowStatus::NotSent, "an earlier row timed out"))
                .collect());
        }
        let results = submit_chunk(&client, &keys, chunk, start_slot).await?;
        has_timed_out.fetch_or(
            results
                .iter()
                .any(|result| result.status == RowStatus::Pending),
            Ordering::Relaxed,
        );
        anyhow::Ok(results)
    };
    let mut chunks = stream::iter(rows.chunks(CHUNK_ROW_COUNT))
        .map(process_chunk)
        .buffered(OPEN_CHUNK_COUNT);
    let mut remaining_rows = rows.iter();
    while let Some(results) = chunks.next().await {
        for (result, row) in results?.into_iter().zip(&mut remaining_rows) {
            writer.write_result(row.line, &row.reference, row.get_key(), result)?;
        }
    }
    writer.finish()
}

/// Reports the rows that are finalized with equal content, and returns the others in file order.
async fn skip_finalized_rows<'a>(
    client: &Client,
    rows: &'a [Row],
    writer: &mut ResultWriter,
) -> Result<Vec<&'a Row>> {
    if let [row] = rows {
        return Ok(vec![row]);
    }
    let keys: Vec<_> = rows.iter().map(Row::get_key).collect();
    let mut changed_indices = Vec::new();
    let report_row = |index: usize, transfer: Transfer, finality| {
        let row = &rows[index];
        // One receipt does not prove a conflict, so a changed row is submitted for f+1 answers.
        if transfer.as_ref().get_body() != row.unsigned.as_ref().get_body() {
            changed_indices.push(index);
            return Ok(());
        }
        let result = RowResult::from_finality(RowStatus::AlreadyFinalized, transfer, finality);
        writer.write_result(row.line, &row.reference, keys[index], result)
    };
    let mut indices = client.find_finalized_transfers(&keys, report_row).await?;
    indices.extend(changed_indices);
    indices.sort_unstable();
    Ok(indices.into_iter().map(|index| &rows[index]).collect())
}

async fn submit_chunk(
    client: &Client,
    keys: &Arc<HashMap<MemberId, SecretKey>>,
    rows: &[&Row],
    start_slot: Slot,
) -> Result<Vec<RowResult>> {
    let (network_id, keys) = (client.get_genesis().get_network_id(), keys.clone());
    let rows: Vec<Row> = rows.iter().copied().cloned().collect();
    let sign_row = move |row: Row| {
        let body = row.unsigned.as_ref().to_body();
        body.sign(&network_id, &keys[&body.debtor_member])
    };
    let transfers = tokio::task::spawn_blocking(|| {
        rows.into_iter()
            .map(sign_row)
            .collect::<Result<Vec<_>, _>>()
    })
    .await??;
    let submissions: Vec<_> = transfers
        .iter()
        .map(|transfer| client.submit_transfer(transfer.clone()))
        .collect();
    let mut results = Vec::with_capacity(transfers.len());
    for (transfer, submission) in transfers.into_iter().zip(submissions) {
        results.push(convert_resolution(transfer, submission.await, start_slot));
    }
    Ok(results)
}

fn convert_resolution(
    transfer: Transfer,
    resolution: Result<Resolution, Error>,
    start_slot: Slot,
) -> RowResult {
    match resolution {
        Ok(Resolution::Finalized(finality)) => {
            let status = if finality.slot <= start_slot {
                RowStatus::AlreadyFinalized
            } else {
                RowStatus::Finalized
            };
            let transfer = finality.applied_transfer.clone().unwrap_or(transfer);
            RowResult::from_finality(status, transfer, finality)
        }
        Ok(Resolution::Conflict) => RowResult::new(
            RowStatus::Conflict,
            "this id is finalized with other content, which `delmora transfer status` shows",
        ),
        Ok(Resolution::Expired) => RowResult::new(
            RowStatus::Expired,
            format!(
                "expires_at_ms {} has passed",
                transfer.as_ref().get_expires_at_ms()
            ),
        ),
        Ok(Resolution::Rejected { reason }) => RowResult::new(RowStatus::Rejected, reason),
        Err(error) => RowResult::new(RowStatus::Pending, error.to_string()),
    }
}
