//! Signs and submits the rows of a transfer file.

mod options;

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail};
use delmora_client::{Client, ClientConfig, Error, Resolution, sign_transfers};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, SecretKey, Slot, Transfer};
use futures_util::{StreamExt, stream};

pub use self::options::SubmitOptions;
use crate::amount::Totals;
use crate::error::OutcomeOpen;
use crate::input::{Column, Row};
use crate::network::Network;
use crate::renewal_record::RenewalRecord;
use crate::results::{ResultWriter, RowResult, RowStatus, Summary};
use crate::selection::{build_payment, select_payable_rows};
use crate::status::{convert_result, visit_results};
use crate::time::TimeMs;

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
            .chain(
                row.date_ms
                    .map(|date_ms| (Column::Date.get_name(), TimeMs(date_ms).to_string().into())),
            )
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

/// Returns the key of every debtor in `rows`, or names the first row whose key is not available or not valid.
pub fn collect_secret_keys(
    network: &Network,
    rows: &[Row],
) -> Result<HashMap<MemberId, SecretKey>> {
    let mut keys = HashMap::new();
    for row in rows {
        let member = row.unsigned.as_ref().get_debtor_member();
        if let std::collections::hash_map::Entry::Vacant(entry) = keys.entry(member) {
            let key = find_valid_key(network, member)
                .with_context(|| format!("line {}: debtor_member", row.line))?;
            entry.insert(key.clone());
        }
    }
    Ok(keys)
}

/// A transfer that is signed with another key would be neither paid nor refused until its deadline.
fn find_valid_key(network: &Network, member: MemberId) -> Result<&SecretKey> {
    let (secret_key, configuration) = (
        &network.find_member_key(member)?.secret_key,
        network.get_configuration(),
    );
    let cause = match configuration.find_member(member) {
        Some(info) if info.is_suspended => format!("member {member} is suspended"),
        Some(info) if info.public_key == secret_key.get_public_key() => return Ok(secret_key),
        _ => format!("key_file is not the key of member {member}"),
    };
    bail!(OutcomeOpen(format!(
        "{cause} in configuration {}. Nothing was sent, and `delmora transfer status` shows what earlier runs paid",
        configuration.get_number()
    )))
}

/// Submits `rows` and waits for their outcomes. After a timeout, the remaining rows are not sent.
///
/// An error is [`OutcomeOpen`] unless the input is invalid, since an earlier run may have sent a row.
pub async fn submit_rows(
    network: &Network,
    rows: &[Row],
    options: &SubmitOptions,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let keys = Arc::new(collect_secret_keys(network, rows)?);
    let max_pending_bytes = OPEN_CHUNK_COUNT * CHUNK_ROW_COUNT * Transfer::MAX_BYTE_SIZE;
    let client = network.start_client_with(ClientConfig {
        max_pending_bytes,
        // `select_payable_rows` makes the search.
        reuses_ids: true,
        ..network.client_config.clone()
    })?;
    let start_slot =
        (client.get_finalized_slot().await).with_context(OutcomeOpen::before_sending)?;
    let rows = select_payable_rows(network, &client, rows, options, &mut writer).await?;
    let submission = Submission {
        network,
        client,
        keys,
        options,
        start_slot,
    };
    (send_rows(&submission, &rows, writer).await)
        .with_context(|| OutcomeOpen("the submission is incomplete".into()))
}

/// What the chunks of one run share.
struct Submission<'a> {
    network: &'a Network,
    client: Client,
    keys: Arc<HashMap<MemberId, SecretKey>>,
    options: &'a SubmitOptions,
    /// The finalized slot when the run began.
    start_slot: Slot,
}

async fn send_rows(
    submission: &Submission<'_>,
    rows: &[&Row],
    mut writer: ResultWriter,
) -> Result<Summary> {
    let has_timed_out = AtomicBool::new(false);
    let process_chunk = async |chunk: &[&Row]| {
        if has_timed_out.load(Ordering::Relaxed) {
            return Ok(chunk
                .iter()
                .map(|_| RowResult::new(RowStatus::NotSent, "an earlier row timed out"))
                .collect());
        }
        let results = submit_chunk(submission, chunk).await?;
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
    let (mut remaining_rows, mut unpaid_rows) = (rows.iter(), Vec::new());
    while let Some(results) = chunks.next().await {
        for (result, row) in results?.into_iter().zip(&mut remaining_rows) {
            match needs_new_search(submission, row, result.status) {
                true => unpaid_rows.push(*row),
                false => writer.write_row(row, result)?,
            }
        }
    }
    let results = search_unpaid_rows(submission, &unpaid_rows).await;
    for (row, result) in unpaid_rows.into_iter().zip(results) {
        writer.write_row(row, result)?;
    }
    writer.finish()
}

/// Returns whether another machine may have paid the id of the unpaid `row` under a later date since the
/// selection. The use for which the ledger skipped a row excludes others until the row's deadline.
fn needs_new_search(submission: &Submission<'_>, row: &Row, status: RowStatus) -> bool {
    match status {
        RowStatus::Expired => true,
        RowStatus::PaidBeforeDate | RowStatus::PaidAfterDate | RowStatus::IdInUse => {
            let configuration = submission.client.get_configuration();
            let window_ms = configuration.get_parameters().get_deduplication_window_ms();
            row.unsigned.as_ref().get_deadline_ms(window_ms) < Some(get_unix_time_ms())
        }
        _ => false,
    }
}

/// Returns the results that a repeated run would report for `rows`. They are open if the search fails.
async fn search_unpaid_rows(submission: &Submission<'_>, rows: &[&Row]) -> Vec<RowResult> {
    if rows.is_empty() {
        return Vec::new();
    }
    let (network, client) = (submission.network, &submission.client);
    let mut results = BTreeMap::new();
    let search = async {
        let (configuration, mut renewals) =
            (client.get_configuration(), RenewalRecord::open(network)?);
        let parameters = configuration.get_parameters();
        let payments = (rows.iter())
            .map(|row| build_payment(row, submission.options, &mut renewals, parameters))
            .collect::<Result<_>>()?;
        let add_result = |index, result| {
            results.insert(index, result);
            Ok(())
        };
        let get_row = |index: usize| Some(rows[index]);
        visit_results(network, client, payments, get_row, add_result).await
    };
    match search.await {
        Ok(()) => results.into_values().collect(),
        Err(error) => {
            let reason =
                format!("cannot tell whether its id was paid under a later date: {error:#}");
            (rows
                .iter()
                .map(|_| RowResult::new(RowStatus::Indeterminate, &reason)))
            .collect()
        }
    }
}

async fn submit_chunk(submission: &Submission<'_>, rows: &[&Row]) -> Result<Vec<RowResult>> {
    let client = &submission.client;
    let (configuration, keys) = (client.get_configuration(), submission.keys.clone());
    let unsigned: Vec<_> = rows.iter().map(|row| row.unsigned.clone()).collect();
    let sign_rows = move || {
        let bodies = unsigned.iter().map(|transfer| transfer.as_ref().to_body());
        sign_transfers(bodies, &configuration, |debtor| &keys[&debtor])
    };
    let transfers = tokio::task::spawn_blocking(sign_rows).await?;
    let start_submission =
        |transfer: Transfer| (client.submit_transfer(transfer.clone()), transfer);
    let submissions: Vec<_> = transfers
        .into_iter()
        .map(|signed| signed.map(start_submission))
        .collect();
    let (mut results, mut renewals) = (Vec::with_capacity(rows.len()), None);
    for (row, signed) in rows.iter().zip(submissions) {
        let mut result = match signed {
            Ok((resolution, transfer)) => {
                convert_resolution(submission, &mut renewals, row, transfer, resolution.await)?
            }
            Err(error) => RowResult::new(RowStatus::Rejected, error.to_string()),
        };
        if result.status == RowStatus::Finalized && result.slot <= Some(submission.start_slot) {
            result.status = RowStatus::AlreadyFinalized;
        }
        results.push(result);
    }
    Ok(results)
}

/// `renewals` is opened at its first use, since a concurrent run may have added to it after the selection.
fn convert_resolution(
    submission: &Submission<'_>,
    renewals: &mut Option<RenewalRecord>,
    row: &Row,
    transfer: Transfer,
    resolution: Result<Resolution, Error>,
) -> Result<RowResult> {
    let mut decide_unapplied = |applied| {
        let renewals = match renewals {
            Some(renewals) => renewals,
            None => renewals.insert(RenewalRecord::open(submission.network)?),
        };
        let configuration = submission.client.get_configuration();
        let parameters = configuration.get_parameters();
        let payment = build_payment(row, submission.options, renewals, parameters)?;
        let result = payment.decide_unapplied(row.unsigned.as_ref(), applied, parameters);
        anyhow::Ok(convert_result(Some(row), &payment, result, parameters))
    };
    Ok(match resolution {
        Ok(Resolution::Finalized(mut finality)) => {
            let applied = finality.applied_transfer.take().unwrap_or(transfer);
            RowResult::from_finality(RowStatus::Finalized, applied, finality)
        }
        Ok(Resolution::Duplicate(mut finality) | Resolution::Conflict(mut finality)) => {
            let applied = finality.applied_transfer.take();
            let applied = applied.context("a skipped transfer has no applied transfer")?;
            decide_unapplied(Some((applied, Box::new(finality))))?
        }
        Ok(Resolution::Expired) => decide_unapplied(None)?,
        Err(error @ Error::Rejected { .. }) => {
            RowResult::new(RowStatus::Indeterminate, error.to_string())
        }
        Err(Error::Indeterminate { reason }) => RowResult::new(RowStatus::Indeterminate, reason),
        Err(error) => RowResult::new(RowStatus::Pending, error.to_string()),
    })
}
