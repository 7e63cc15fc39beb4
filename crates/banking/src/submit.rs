//! Signs and submits the rows of a transfer file, their cancellations, and a member's migration.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{
    Client, Error, MigrationProgress, PaymentResult, PaymentStatus, check_signing_key,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, SigningKey};

use crate::aliases::{check_submitted_rows, find_uncancellable_ids};
use crate::amount::Totals;
use crate::batch::{Batch, Permission};
use crate::error::{InvalidInput, OutcomeOpen};
use crate::input::{Column, Row, Rows};
use crate::network::Network;
use crate::output::create_progress_bar;
use crate::results::{ResultWriter, Summary};
use crate::row_result::{IdQuery, RowResult, RowStatus, Subject, Subjects, is_conflict};
use crate::time::TimeMs;

type SecretKeys = BTreeMap<MemberId, SigningKey>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Submit,
    Retry,
    Cancel,
}

/// Writes `rows` as JSON Lines with their ids, which is itself a valid transfer file.
pub fn write_rows(rows: &dyn Rows, mut writer: impl Write) -> Result<()> {
    for row in rows.iter_rows() {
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
pub fn compute_totals(rows: &dyn Rows) -> Totals {
    let mut totals = Totals::default();
    for row in rows.iter_rows() {
        totals.add_transfer(row.unsigned.as_ref());
    }
    totals
}

/// Returns the key of every debtor in `rows`, or names the first row whose key is not available or not valid.
pub fn collect_secret_keys(network: &Network, rows: &dyn Rows) -> Result<SecretKeys> {
    let mut keys = SecretKeys::new();
    for row in rows.iter_rows() {
        let member = row.unsigned.as_ref().get_debtor_member();
        if let Entry::Vacant(entry) = keys.entry(member) {
            let key = find_valid_key(network, member)
                .with_context(|| format!("line {}: debtor_member", row.line))?;
            entry.insert(key.clone());
        }
    }
    Ok(keys)
}

/// A transfer that is signed with another key would be neither paid nor refused until its deadline.
fn find_valid_key(network: &Network, member: MemberId) -> Result<&SigningKey> {
    let (secret_key, configuration) = (
        &network.find_member_key(member)?.secret_key,
        network.get_configuration(),
    );
    let cause = match configuration.find_member(member) {
        Some(info) if info.is_suspended => format!("member {member} is suspended"),
        Some(info) if info.has_key(secret_key.get_public_key()) => return Ok(secret_key),
        _ => format!("key_file is not the key of member {member}"),
    };
    bail!(OutcomeOpen(format!(
        "{cause} in configuration {}. Nothing was sent, and `delmora transfer status` shows what earlier runs paid",
        configuration.get_number()
    )))
}

/// Submits `rows` and waits for their outcomes. `batch_id` is the name from which their ids derive, if any.
/// If the id of any row has paid other content, no row is sent.
///
/// An error is [`OutcomeOpen`] unless the input is invalid, since an earlier run may have sent a row.
pub async fn submit_rows(
    network: &Network,
    rows: &dyn Rows,
    batch_id: Option<&str>,
    writer: ResultWriter,
) -> Result<Summary> {
    send_rows(network, Operation::Submit, rows, batch_id, writer).await
}

/// Like [`submit_rows`], and submits one retry of each row that is refused as `limit_exceeded`.
pub async fn retry_rows(
    network: &Network,
    rows: &dyn Rows,
    batch_id: Option<&str>,
    writer: ResultWriter,
) -> Result<Summary> {
    send_rows(network, Operation::Retry, rows, batch_id, writer).await
}

async fn send_rows(
    network: &Network,
    operation: Operation,
    rows: &dyn Rows,
    batch_id: Option<&str>,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let (keys, now_ms) = (collect_secret_keys(network, rows)?, get_unix_time_ms());
    check_submitted_rows(network, rows).await?;
    let (mut indexes, mut later_indexes) = (Vec::new(), Vec::new());
    for (row, index) in rows.iter_rows().zip(0..) {
        match row.date_ms > Some(now_ms) {
            true => later_indexes.push(index),
            false => indexes.push(index),
        }
    }
    let mut conflict_line = None;
    let mut write_later_result = |row: &Row, result: Option<PaymentResult>| {
        let result = match result.filter(|result| is_conflict(row, result)) {
            Some(conflict) => RowResult::from_payment(Subject::Row(row), conflict, network),
            None => {
                let date = TimeMs(row.date_ms.expect("its date has not come"));
                let reason = format!(
                    "its date, {date}, has not come; a date without a time and offset means 00:00 UTC"
                );
                RowResult::new(RowStatus::NotSent, reason)
            }
        };
        writer.write_result(Subject::Row(row), result)
    };
    // A reused id stops the other rows, whatever its own date is.
    if batch_id.is_none() && !indexes.is_empty() && !later_indexes.is_empty() {
        let (client, later_rows) = (network.start_client()?, (rows, &mut later_indexes));
        let write_used = |row: &Row, result| write_later_result(row, Some(result));
        conflict_line = (remove_used_rows(&client, later_rows, Operation::Submit, write_used)
            .await)
            .with_context(OutcomeOpen::before_sending)?;
    }
    for index in later_indexes {
        write_later_result(&rows.get_row(index as usize), None)?;
    }
    let batch = batch_id.map(|name| (name, rows));
    let subjects = (Subjects::Rows(rows, indexes), conflict_line);
    send_subjects(network, operation, subjects, batch, &keys, writer).await
}

/// Cancels each of `rows` whose id is unused, and reports the others. See [`submit_rows`].
pub async fn cancel_rows(
    network: &Network,
    rows: &dyn Rows,
    batch_id: Option<&str>,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let keys = collect_secret_keys(network, rows)?;
    check_submitted_rows(network, rows).await?;
    let queries = Vec::from_iter(rows.iter_rows().map(|row| IdQuery {
        reference: (*row.reference).into(),
        key: (&row.unsigned).into(),
        date_ms: row.date_ms,
    }));
    let (mut results, mut indexes) = (find_uncancellable_ids(network, &queries).await?, Vec::new());
    for (row, index) in rows.iter_rows().zip(0..) {
        match results.remove(&(index as usize)) {
            Some(result) => writer.write_result(Subject::Row(&row), result)?,
            None => indexes.push(index),
        }
    }
    let subjects = (Subjects::Rows(rows, indexes), None);
    let batch = batch_id.map(|name| (name, rows));
    send_subjects(network, Operation::Cancel, subjects, batch, &keys, writer).await
}

/// Cancels one id if it is unused, and otherwise describes the content that took effect.
pub async fn cancel_id(
    network: &Network,
    query: &IdQuery,
    mut writer: ResultWriter,
) -> Result<Summary> {
    let member = query.key.key.debtor_member;
    let keys = SecretKeys::from([(member, find_valid_key(network, member)?.clone())]);
    let mut results = find_uncancellable_ids(network, std::slice::from_ref(query)).await?;
    if let Some(result) = results.remove(&0) {
        writer.write_result(Subject::Id(query), result)?;
        return writer.finish(|status| status == RowStatus::Cancelled);
    }
    send_subjects(
        network,
        Operation::Cancel,
        (Subjects::Id(query), None),
        None,
        &keys,
        writer,
    )
    .await
}

/// Imports the ids that `member` used before protocol version 4. It continues where any machine has stopped.
pub async fn migrate_member(network: &Network, member: MemberId) -> Result<()> {
    let (secret_key, client) = (find_valid_key(network, member)?, network.start_client()?);
    let bar = create_progress_bar(0, "slots");
    let show_progress = |progress: MigrationProgress| {
        bar.set_length(progress.last_slot.0);
        bar.set_position(progress.slot.0);
    };
    Ok(client
        .migrate_member_with_progress(member, secret_key, show_progress)
        .await?)
}

/// `conflict_line` is that of a row outside `subjects` whose id has paid other content.
/// `batch` is the name and all rows of a file without ids. After a timeout or a failure of the key, the client gets no further payment.
async fn send_subjects(
    network: &Network,
    operation: Operation,
    (mut subjects, mut conflict_line): (Subjects<'_>, Option<u64>),
    batch: Option<(&str, &dyn Rows)>,
    keys: &SecretKeys,
    mut writer: ResultWriter,
) -> Result<Summary> {
    ensure!(
        batch.is_none_or(|(name, _)| !name.trim().is_empty()),
        InvalidInput("an empty --batch-id only looks up a file that was paid without one; to pay or cancel the rest of that file, pass its --dry-run output".into())
    );
    for key in keys.values() {
        (check_signing_key(key).await).with_context(OutcomeOpen::before_sending)?;
    }
    let client = network.start_client()?;
    let start_slot =
        (client.get_finalized_slot().await).with_context(OutcomeOpen::before_sending)?;
    let permission = match batch.filter(|_| subjects.get_count() > 0) {
        None => Permission::Sign,
        Some((name, rows)) => {
            let batch = Batch::new(
                (network, &client),
                name,
                rows,
                operation == Operation::Cancel,
            );
            (batch.acquire_markers(keys).await)
                .map_err(|error| OutcomeOpen::before_sending().mark_error(error))?
        }
    };
    let mut write_result =
        |subject: Subject<'_>, result: PaymentResult, unsent_reason: Option<&str>| {
            let was_submitted = result.was_submitted;
            let mut result = RowResult::from_payment(subject, result, network);
            if operation == Operation::Cancel {
                result.add_id_scope(subject, network);
            } else if result.status == RowStatus::Finalized
                && (!was_submitted || result.slot <= Some(start_slot))
            {
                result.status = RowStatus::AlreadyFinalized;
            } else if let (RowStatus::Unknown, Some(reason)) = (result.status, unsent_reason) {
                result = RowResult::new(RowStatus::NotSent, reason);
            }
            writer.write_result(subject, result)
        };
    // The marker of a batch has checked its rows, and a single row has no others to stop.
    let is_checked = operation != Operation::Cancel && batch.is_none() && subjects.get_count() > 1;
    if is_checked && let Subjects::Rows(rows, indexes) = &mut subjects {
        let write_used = |row: &Row, result| write_result(Subject::Row(row), result, None);
        let line = remove_used_rows(&client, (*rows, indexes), operation, write_used)
            .await
            .with_context(OutcomeOpen::before_sending)?;
        conflict_line = conflict_line.into_iter().chain(line).min();
    }
    let unsent_reason = conflict_line.map(|line| format!(
        "this run sent no row, because the id of line {line} has paid other content. Correct or remove each row that is `conflict`, and keep the ids of the others"
    ));
    let (has_failed, taken_count) = (Cell::new(false), Cell::new(0));
    let payments = (subjects.iter_payments().take_while(|_| !has_failed.get()))
        .inspect(|_| taken_count.update(|count| count + 1));
    let visit_result = |index: usize, result: PaymentResult| {
        if matches!(
            result.error,
            Some(Error::Timeout { .. } | Error::Signing(_))
        ) {
            has_failed.set(true);
        }
        subjects.visit_subject(index, |subject| {
            write_result(subject, result, unsent_reason.as_deref())
        })
    };
    let get_key = |member| &keys[&member];
    match operation {
        _ if unsent_reason.is_some() => client.look_up_payments(payments, visit_result).await,
        Operation::Submit if permission == Permission::LookUp => {
            client.look_up_payments(payments, visit_result).await
        }
        Operation::Submit if is_checked => {
            (client.submit_unused_payments(payments, get_key, visit_result)).await
        }
        Operation::Submit => (client.submit_payments(payments, get_key, visit_result)).await,
        Operation::Retry => (client.retry_payments(payments, get_key, visit_result)).await,
        Operation::Cancel => (client.cancel_payments(payments, get_key, visit_result)).await,
    }
    .with_context(|| OutcomeOpen("the submission is incomplete".into()))?;
    for index in taken_count.get()..subjects.get_count() {
        let result = RowResult::new(
            RowStatus::NotSent,
            "an earlier row timed out or could not be signed",
        );
        subjects.visit_subject(index, |subject| writer.write_result(subject, result))?;
    }
    writer.append_quorum_votes(&client).await?;
    writer.finish(match operation {
        Operation::Submit | Operation::Retry => RowStatus::is_finalized,
        Operation::Cancel => |status| status == RowStatus::Cancelled,
    })
}

/// Looks up the rows at `indexes`. It calls `visit` for each whose id is used, unless `operation` may retry it,
/// and removes that from `indexes`. Returns the first line whose id has paid other content.
async fn remove_used_rows(
    client: &Client,
    (rows, indexes): (&dyn Rows, &mut Vec<u32>),
    operation: Operation,
    mut visit: impl FnMut(&Row, PaymentResult) -> Result<()>,
) -> Result<Option<u64>> {
    let get_row = |position: usize| rows.get_row(indexes[position] as usize);
    let (mut is_used, mut conflict_line) = (vec![false; indexes.len()], None::<u64>);
    let visit_result = |position: usize, result: PaymentResult| {
        let may_be_retried = operation == Operation::Retry
            && matches!(
                result.status,
                PaymentStatus::LimitExceeded | PaymentStatus::Indeterminate
            );
        if result.applied.is_none() || may_be_retried {
            return Ok(());
        }
        let row = get_row(position);
        if is_conflict(&row, &result) {
            conflict_line = Some(conflict_line.map_or(row.line, |line| line.min(row.line)));
        }
        is_used[position] = true;
        visit(&row, result)
    };
    let payments = (0..indexes.len()).map(|position| get_row(position).to_payment());
    client.look_up_payments(payments, visit_result).await?;
    let mut is_used = is_used.into_iter();
    indexes.retain(|_| is_used.next() == Some(false));
    Ok(conflict_line)
}
