//! Decides which rows of a submission are safe to send (`journal/repeated-payments.md`).

use anyhow::{Context, Result};
use delmora_client::{Client, Lookup, LookupKey, check_transfer};
use delmora_types::Slot;
use delmora_types::clock::get_unix_time_ms;

use crate::batch_record::BatchRecord;
use crate::batch_search::{check_paid_batch, check_unnamed_batch};
use crate::input::Row;
use crate::network::Network;
use crate::range::TimeMs;
use crate::results::{OutcomeOpen, ResultWriter, RowResult, RowStatus};
use crate::status::convert_lookup;
use crate::submit::SubmitOptions;

/// Reports the rows that are not to be sent, and returns the others in file order.
pub(crate) async fn select_payable_rows<'a>(
    network: &Network,
    client: &Client,
    rows: &'a [Row],
    options: &SubmitOptions,
    finalized_slot: Slot,
    writer: &mut ResultWriter,
) -> Result<Vec<&'a Row>> {
    let open_record = |batch_id| BatchRecord::open(network, batch_id, rows);
    let record = options.batch_id.as_deref().map(open_record).transpose()?;
    if let Some(record) = &record {
        record.check_rows(rows, options)?;
        if !options.reuses_ids && !rows.iter().all(|row| record.contains_id(row)) {
            check_unnamed_batch(client, rows).await?;
        }
    }
    let mut selection = Selection {
        client,
        rows,
        options,
        writer,
        states: rows.iter().map(|_| RowState::Payable).collect(),
        blocking_line: None,
    };
    (selection.check_rows().await).with_context(OutcomeOpen::before_sending)?;
    let payable_rows = selection
        .finish()
        .with_context(OutcomeOpen::before_sending)?;
    if let Some((record, batch_id)) = record.zip(options.batch_id.as_deref()) {
        if !payable_rows.iter().all(|row| record.contains_id(row)) {
            check_paid_batch(client, batch_id, rows, options, finalized_slot).await?;
        }
        (record.append_rows(&payable_rows)).with_context(OutcomeOpen::before_sending)?;
    }
    Ok(payable_rows)
}

enum RowState {
    Payable,
    /// The result under the previous date, which stands unless the row is paid under the new one.
    NotRenewable(Box<RowResult>),
    Reported,
}

struct Selection<'a, 'b> {
    client: &'b Client,
    rows: &'a [Row],
    options: &'b SubmitOptions,
    writer: &'b mut ResultWriter,
    states: Vec<RowState>,
    /// The first row whose id is reused, or whose check has no result. Nothing is sent then.
    blocking_line: Option<u64>,
}

impl<'a> Selection<'a, '_> {
    async fn check_rows(&mut self) -> Result<()> {
        let (rows, now_ms) = (self.rows, get_unix_time_ms());
        let configuration = self.client.get_configuration();
        for (index, row) in rows.iter().enumerate() {
            if let Some(date) = row.date_ms.filter(|date_ms| *date_ms > now_ms).map(TimeMs) {
                let reason = format!(
                    "its date, {date}, has not come; a date without a time and offset means 00:00 UTC"
                );
                self.report_row(index, RowResult::new(RowStatus::NotSent, reason))?;
            } else if let Err(error) = check_transfer(&row.unsigned, &configuration) {
                self.report_row(
                    index,
                    RowResult::new(RowStatus::Rejected, error.to_string()),
                )?;
            }
        }
        if let Some(date_ms) = self.options.previous_date_ms {
            let restore_row = |row: &Row| row.with_date(date_ms, configuration.get_parameters());
            let previous_rows = rows.iter().map(restore_row).collect::<Result<Vec<_>>>()?;
            self.visit_results(&previous_rows, Self::accept_previous_result)
                .await?;
        }
        self.visit_results(rows, Self::accept_result).await
    }

    /// Looks up the unreported ones of `rows`, which correspond to `self.rows`.
    async fn visit_results(
        &mut self,
        rows: &[Row],
        accept_result: fn(&mut Self, usize, RowResult) -> Result<()>,
    ) -> Result<()> {
        let is_open = |index: &usize| !matches!(self.states[*index], RowState::Reported);
        let indices: Vec<_> = (0..rows.len()).filter(is_open).collect();
        let keys = Vec::from_iter(
            indices
                .iter()
                .map(|index| LookupKey::from(&rows[*index].unsigned)),
        );
        let (client, is_checked) = (self.client, !self.options.reuses_ids);
        let configuration = client.get_configuration();
        let visit_lookup = |position: usize, lookup| {
            let (index, parameters) = (indices[position], configuration.get_parameters());
            let lookup = match lookup {
                Lookup::OtherUse { .. } | Lookup::Indeterminate { .. } if !is_checked => {
                    Lookup::Unknown
                }
                lookup => lookup,
            };
            let result = convert_lookup(&rows[index], keys[position], lookup, parameters);
            accept_result(self, index, result)
        };
        match is_checked {
            true => client.visit_checks(&keys, visit_lookup).await,
            false => client.visit_lookups(&keys, visit_lookup).await,
        }
    }

    fn accept_previous_result(&mut self, index: usize, result: RowResult) -> Result<()> {
        let result = match result.status {
            RowStatus::Expired => return Ok(()),
            RowStatus::Finalized => return self.report_row(index, result),
            RowStatus::Unknown | RowStatus::Pending => RowResult::new(
                RowStatus::NotSent,
                "nothing proves that it expired under --previous-date; until its deadline, submit it with that date",
            ),
            _ => result,
        };
        self.states[index] = RowState::NotRenewable(Box::new(result));
        Ok(())
    }

    fn accept_result(&mut self, index: usize, result: RowResult) -> Result<()> {
        match (
            std::mem::replace(&mut self.states[index], RowState::Payable),
            result.status,
        ) {
            (_, RowStatus::Finalized) => self.report_row(index, result),
            (RowState::NotRenewable(previous_result), _) => {
                self.report_row(index, *previous_result)
            }
            (_, RowStatus::Unknown | RowStatus::Pending) => Ok(()),
            _ => self.report_row(index, result),
        }
    }

    fn report_row(&mut self, index: usize, mut result: RowResult) -> Result<()> {
        let row = &self.rows[index];
        if result.status == RowStatus::Finalized {
            result.status = RowStatus::AlreadyFinalized;
        }
        if result.status == RowStatus::Indeterminate
            || (result.status.is_id_reuse() && !self.options.reuses_ids)
        {
            self.blocking_line = Some(self.blocking_line.unwrap_or(row.line).min(row.line));
        }
        self.states[index] = RowState::Reported;
        self.writer.write_row(row, result)
    }

    fn finish(self) -> Result<Vec<&'a Row>> {
        let payable_rows = (self.rows.iter().zip(self.states))
            .filter_map(|(row, state)| matches!(state, RowState::Payable).then_some(row));
        let Some(line) = self.blocking_line else {
            return Ok(payable_rows.collect());
        };
        for row in payable_rows {
            let reason = format!("this run sent nothing, because of line {line}");
            self.writer
                .write_row(row, RowResult::new(RowStatus::NotSent, reason))?;
        }
        Ok(Vec::new())
    }
}
