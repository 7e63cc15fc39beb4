//! Verifies a saved statement offline, and what it proves about the rows of a transfer file.

use std::collections::HashMap;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{Client, Error, PaymentResult, ProofVerifier};
use delmora_types::api::{EvidenceVerifier, StatementFrame, StatementPart, StatementVerifier};
use delmora_types::{Configuration, MemberId, Slot, TransferKey};
use serde::Serialize;
use uuid::Uuid;

use super::live::SavedSlot;
use super::saved_file::SavedFile;
use crate::anchors::{AnchorLine, verify_anchors};
use crate::carried_proofs::{add_carried_proofs, parse_line};
use crate::comparison::{Amount, get_amount};
use crate::export::Coverage;
use crate::input::{Row, compute_horizon_ms, iter_row_keys, may_be_nested_retry};
use crate::network::Network;
use crate::range::{Range, TimeRange};
use crate::statement::{BoundaryProofs, StatementLine, StatementReader};
use crate::text::escape_cell;
use crate::time::TimeMs;

/// What a statement proves about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The statement lists a transfer with the row's debtor and id, or with the id of its renewal.
    Paid,
    /// It lists none and covers the whole chain through a current slot, and the id is cancelled, so the row is
    /// never paid. See [`StatementReport::extend_to_current_slot`].
    NotPaid,
    /// The same after the row's deadline without a cancellation, so a renewal can still pay it.
    NotPaidYet,
    /// It lists none, and covers the time from the row's horizon through its deadline. The row may have been paid earlier or later.
    NotPaidInPeriod,
    /// The same for the part of that time since an upgrade, before which there are no statements.
    NotPaidSinceUpgrade,
    /// It lists none, but lacks a part of that time or belongs to neither party, or a gateway or a nested retry may have used another id.
    NotCovered,
}

impl PaymentStatus {
    /// Returns whether the row is proved unpaid in any period.
    pub fn is_unpaid(self) -> bool {
        !matches!(self, Self::Paid | Self::NotCovered)
    }
}

/// What the parts of a statement list for some rows.
struct RowPayments {
    slots: HashMap<TransferKey, Option<Slot>>,
    /// Whether a transfer of no row has that amount, and may be a nested retry.
    has_nested_retry: HashMap<Amount, bool>,
}

impl RowPayments {
    fn new<'a>(rows: impl Iterator<Item = &'a Row> + Clone) -> Self {
        let keys = rows.clone().flat_map(Row::iter_keys);
        let amounts = rows.map(|row| get_amount(row.unsigned.as_ref()));
        Self {
            slots: keys.map(|key| (key, None)).collect(),
            has_nested_retry: amounts.map(|amount| (amount, false)).collect(),
        }
    }

    fn find_paid_slot(&self, row: &Row) -> Option<Slot> {
        row.iter_keys().find_map(|key| self.slots[&key])
    }

    fn may_be_paid(&self, row: &Row) -> bool {
        self.has_nested_retry[&get_amount(row.unsigned.as_ref())]
    }

    fn record_part(&mut self, part: &StatementPart) {
        for slot in part.iter_slots() {
            for body in &slot.transfers {
                let (transfer, mut has_row) = (body.to_unsigned_transfer(), false);
                let transfer = transfer.as_ref();
                for key in iter_row_keys(transfer.get_key()) {
                    if let Some(paid_slot) = self.slots.get_mut(&key) {
                        (*paid_slot, has_row) = (Some(slot.slot), true);
                    }
                }
                if !has_row && may_be_nested_retry(transfer.get_key()) {
                    (self.has_nested_retry.entry(get_amount(transfer)))
                        .and_modify(|has_retry| *has_retry = true);
                }
            }
        }
    }
}

/// Returns the status and the slot of each of `rows`, by its index, that is provably cancelled or paid.
async fn find_decided_rows(
    client: &Client,
    rows: impl Iterator<Item = &Row>,
) -> Result<HashMap<usize, (PaymentStatus, Option<Slot>)>, Error> {
    let mut decisions = HashMap::new();
    let record_result = |index, result: PaymentResult| {
        let decision = match (result.status, result.applied) {
            (delmora_client::PaymentStatus::Cancelled, _) => (PaymentStatus::NotPaid, None),
            (delmora_client::PaymentStatus::Finalized, Some((_, finality))) => {
                (PaymentStatus::Paid, Some(finality.slot))
            }
            _ => return Ok(()),
        };
        decisions.insert(index, decision);
        Ok(())
    };
    (client.look_up_payments(rows.map(Row::to_payment), record_result))
        .await
        .map(|()| decisions)
}

/// What a saved statement proves.
#[derive(Clone, Debug)]
pub struct StatementReport {
    /// Its member, slots and transfers.
    pub coverage: Coverage,
    /// It lists every transfer of the member whose block is stamped in this range.
    pub times: std::ops::Range<TimeMs>,
    /// Each row, with its status and the slot that paid it.
    pub rows: Vec<(Row, PaymentStatus, Option<Slot>)>,
    /// The slots whose proofs establish all of that, for [`super::confirm_saved_slots`].
    pub boundary_slots: Vec<SavedSlot>,
}

impl StatementReport {
    /// Reads the rest of the statement, through a block that is stamped after the call, for the rows that
    /// it lacks. The claimant chooses a row's date and the statement's end, so it may have been paid since.
    /// The caller must have confirmed `boundary_slots` on `network`.
    pub async fn extend_to_current_slot(&mut self, network: &Network) -> Result<()> {
        let Some(member) = self.coverage.member else {
            return Ok(());
        };
        let has_first_slot = self.times.start.0
            <= network
                .verifier
                .get_genesis()
                .get_parameters()
                .genesis_time_ms;
        // A cancelled row needs no statement through its deadline.
        let mut rows = Vec::from_iter(self.rows.iter_mut().filter(|(row, status, _)| {
            status.is_unpaid()
                || (*status == PaymentStatus::NotCovered && has_first_slot && row.has_party(member))
        }));
        if rows.is_empty() {
            return Ok(());
        }
        let mut payments = RowPayments::new(rows.iter().map(|(row, ..)| row));
        let client = network.start_client()?;
        let decisions = match has_first_slot {
            true => find_decided_rows(&client, rows.iter().map(|(row, ..)| row)).await,
            false => Ok(HashMap::new()),
        };
        // A certificate that may not look the rows up can still read the statement.
        let (decisions, result) = match decisions {
            Err(error @ Error::Unauthorized { .. }) => (HashMap::new(), Err(error)),
            decisions => (decisions?, Ok(())),
        };
        let range = Range {
            from_slot: Some(client.get_configuration().get_last_version_1_slot().next()),
            from_time: Some(self.times.end),
            to_slot: Some(client.wait_for_current_slot().await?),
            ..Range::default()
        };
        let (mut reader, mut end) = (
            StatementReader::open(&client, member, range).await?,
            self.times.end,
        );
        while let Some(part) = reader.read_part().await? {
            payments.record_part(&part);
            end = end.max(TimeMs(part.get_next_start_ms()));
        }
        self.times.end = end;
        for (index, (row, status, slot)) in rows.iter_mut().enumerate() {
            *slot = payments.find_paid_slot(row);
            if slot.is_some() {
                *status = PaymentStatus::Paid;
            } else if let Some(decision) = decisions.get(&index) {
                (*status, *slot) = *decision;
            } else if payments.may_be_paid(row) {
                *status = PaymentStatus::NotCovered;
            } else if has_first_slot && status.is_unpaid() {
                *status = PaymentStatus::NotPaidYet;
            }
        }
        result.context("cannot look up whether the rows are cancelled")
    }

    /// Makes the unpaid rows `NotCovered` whose debtor has a gateway in `configuration`, and returns their
    /// count. A gateway pays a return or a dated payment under another id than its UETR.
    pub fn exclude_gateway_rows(&mut self, configuration: &Configuration) -> usize {
        let mut row_count = 0;
        for (row, status, _) in &mut self.rows {
            if status.is_unpaid() && configuration.has_gateway(row.get_key().debtor_member) {
                *status = PaymentStatus::NotCovered;
                row_count += 1;
            }
        }
        row_count
    }

    /// Returns whether `times` reaches both bounds of the time range that the file states, if any.
    pub fn covers_time_range(&self) -> bool {
        let TimeRange { from_ms, to_ms } = self.coverage.time_range.unwrap_or_default();
        from_ms.is_none_or(|from_ms| self.times.start.0 <= from_ms && from_ms < self.times.end.0)
            && to_ms.is_none_or(|to_ms| self.times.start.0 < to_ms && to_ms <= self.times.end.0)
    }

    /// Writes `rows` as CSV.
    pub fn write_csv(&self, writer: impl Write) -> Result<()> {
        let mut writer = csv::Writer::from_writer(writer);
        writer.write_record([
            "line",
            "debtor_member",
            "id",
            "status",
            "slot",
            "reference",
            "not_paid_from",
            "not_paid_before",
        ])?;
        for (row, status, slot) in &self.rows {
            let TransferKey { debtor_member, id } = row.get_key();
            let [start, end] = [self.times.start, self.times.end]
                .map(|time| status.is_unpaid().then(|| time.to_string()));
            writer.serialize((
                row.line,
                debtor_member,
                Uuid::from_bytes(id),
                status,
                slot,
                escape_cell(&row.reference),
                start,
                end,
            ))?;
        }
        Ok(writer.flush()?)
    }
}

/// Verifies the statement at `path`. `load_rows` receives its member and returns the rows to look for.
pub fn verify_statement(
    verifier: &ProofVerifier,
    file: SavedFile,
    load_rows: impl FnOnce(MemberId) -> Result<Vec<Row>>,
) -> Result<StatementReport> {
    let mut lines = file.into_lines();
    let (number, line) = lines.next().context("the file is empty")??;
    let StatementLine {
        frame: StatementFrame::Start(start),
        time_range,
    } = parse_line(&line, verifier).with_context(|| format!("line {number}"))?
    else {
        bail!("the first line is not the start of a statement");
    };
    let frames = lines.by_ref().map(|item| {
        let (number, line) = item?;
        let parse_frame = || {
            let StatementLine { frame, time_range } = parse_line(&line, verifier)?;
            ensure!(
                time_range.is_none(),
                "only the first line may have time_range"
            );
            Ok(frame)
        };
        anyhow::Ok((
            number,
            parse_frame().with_context(|| format!("line {number}"))?,
        ))
    });
    let listed_times_ms = std::ops::Range::from(time_range.unwrap_or_default());
    let (member, first_slot) = (start.range.member, start.range.from);
    let rows = load_rows(member)?;
    let mut payments = RowPayments::new(rows.iter());
    let mut statement =
        StatementVerifier::for_saved_statement(start.range, listed_times_ms.clone());
    let mut coverage = Coverage {
        member: Some(member),
        time_range,
        ..Coverage::default()
    };
    let earlier_slots = start
        .slot_proof
        .get_commitment()
        .filter(|_| first_slot > Slot(1));
    let mut times =
        TimeMs(earlier_slots.map_or(0, |commitment| commitment.window_start_ms.saturating_add(1)))
            ..TimeMs(0);
    // It accepts the signatures of an ended set without confirmation, which only `boundaries` need.
    let frame_verifier = verifier.create_file_verifier();
    let mut boundaries = BoundaryProofs::default();
    for item in [Ok((number, StatementFrame::Start(start)))]
        .into_iter()
        .chain(frames)
    {
        let (number, frame) = item?;
        let known_number = frame_verifier.get_history().get_latest().get_number();
        add_carried_proofs(&verifier.list_proofs(known_number), &frame_verifier)?;
        boundaries.record_frame(&frame);
        let Some(part) = statement
            .accept_frame(frame, &frame_verifier)
            .with_context(|| format!("line {number}"))?
        else {
            continue;
        };
        coverage.slots = Some((first_slot, part.get_last_slot()));
        times.end = TimeMs(part.get_next_start_ms());
        for slot in part.iter_slots() {
            coverage.applied_count += slot.transfers.len() as u64;
        }
        if !rows.is_empty() {
            payments.record_part(&part);
        }
        if statement.is_complete() {
            break;
        }
    }
    ensure!(
        statement.is_complete(),
        "the statement has no end line, so it is truncated"
    );
    let mut boundary_slots = Vec::new();
    for proof in boundaries.into_proofs() {
        boundary_slots.extend(SavedSlot::from_proof(&proof));
        (verifier.verify_slot_proof(&proof))
            .with_context(|| format!("slot {}", proof.header.slot))?;
    }
    if let Some((number, line)) = lines.next().transpose()? {
        let AnchorLine { anchors } = parse_line(&line, verifier)
            .with_context(|| format!("line {number} follows the end, and is no anchors line"))?;
        let hashes =
            verify_anchors(&anchors, verifier).with_context(|| format!("line {number}"))?;
        verifier.confirm_hashes(&hashes);
        ensure!(lines.next().is_none(), "data follows the anchors line");
    }
    let configuration = verifier.get_configuration();
    let window_ms = configuration.get_parameters().get_deduplication_window_ms();
    let has_first_version_2_slot = listed_times_ms.start <= times.start.0
        && first_slot.saturating_sub(1) == configuration.get_last_version_1_slot();
    let times =
        times.start.max(TimeMs(listed_times_ms.start))..times.end.min(TimeMs(listed_times_ms.end));
    let classify_row = |row: Row| {
        let deadline_ms = (row.unsigned.as_ref().get_deadline_ms(window_ms))
            .filter(|deadline_ms| row.has_party(member) && *deadline_ms < times.end.0);
        let paid_slot = payments.find_paid_slot(&row);
        let status = match (paid_slot, deadline_ms) {
            (Some(_), _) => PaymentStatus::Paid,
            (None, _) if payments.may_be_paid(&row) => PaymentStatus::NotCovered,
            (None, Some(_)) if times.start.0 <= configuration.get_parameters().genesis_time_ms => {
                PaymentStatus::NotPaidInPeriod
            }
            (None, Some(deadline_ms)) => {
                let horizon_ms = compute_horizon_ms(
                    deadline_ms.saturating_sub(window_ms),
                    configuration.get_parameters(),
                );
                let id_validity_ms = (row.get_key().get_deadline_ms(0, window_ms))
                    .map_or(u64::MAX, |implied_ms| implied_ms.saturating_sub(window_ms));
                classify_unpaid_row(
                    horizon_ms.min(id_validity_ms),
                    times.start,
                    has_first_version_2_slot,
                )
            }
            (None, None) => PaymentStatus::NotCovered,
        };
        (row, status, paid_slot)
    };
    Ok(StatementReport {
        coverage,
        rows: rows.into_iter().map(classify_row).collect(),
        times,
        boundary_slots,
    })
}

/// Returns the status of a row that may have been paid from `valid_from_ms`, and that a statement lacks from
/// `start` until after its deadline.
fn classify_unpaid_row(valid_from_ms: u64, start: TimeMs, is_from_upgrade: bool) -> PaymentStatus {
    match (start.0 <= valid_from_ms, is_from_upgrade) {
        (true, _) => PaymentStatus::NotPaidInPeriod,
        (false, true) => PaymentStatus::NotPaidSinceUpgrade,
        (false, false) => PaymentStatus::NotCovered,
    }
}

#[cfg(test)]
mod tests {
    use super::PaymentStatus::*;
    use super::*;

    #[test]
    fn a_row_that_became_valid_after_the_upgrade_is_proved_unpaid() {
        for (valid_from_ms, is_from_upgrade, expected) in [
            (1000, true, NotPaidInPeriod),
            (1000, false, NotPaidInPeriod),
            (999, true, NotPaidSinceUpgrade),
            (999, false, NotCovered),
        ] {
            let status = classify_unpaid_row(valid_from_ms, TimeMs(1000), is_from_upgrade);
            assert_eq!(status, expected, "{valid_from_ms} {is_from_upgrade}");
        }
    }
}
