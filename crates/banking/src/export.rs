//! Writes verified blocks as JSON Lines, or their applied transfers as CSV.

use std::io::Write;
use std::mem;
use std::ops::RangeInclusive;
use std::pin::pin;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::ChainEvidence;
use delmora_types::{
    ChainProof, ChainStep, FinalizedBlock, Header, MemberId, Outcome, Slot, TransferRef,
};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::anchors::AnchorSource;
use crate::carried_proofs::LineEncoder;
use crate::input::Column;
use crate::network::Network;
use crate::output::OutputKind;
use crate::range::{Range, RangeReader, TimeRange};
use crate::text::escape_cell;

/// Version 2 can hold blocks of either protocol version, and version 3 also `omitted_blocks`.
/// An export states the lowest version that it needs.
pub(crate) const EXPORT_VERSIONS: RangeInclusive<u32> = 1..=3;

/// The whole JSON Lines export of a range without blocks.
pub(crate) const EMPTY_EXPORT: &str = "{\"slot\":null}\n";
const CSV_HEADER: &str = "slot,timestamp,debtor_member,id,creditor_member,amount_minor,currency,expires_at_ms,debtor_account,creditor_account,remittance\n";

/// The format of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportFormat {
    /// One block per line, then a trailer with the evidence. It can be verified offline.
    JsonLines,
    /// One applied transfer per line, safe to open in a spreadsheet.
    Csv,
}

impl ExportFormat {
    /// Writes the whole output of a run that is stopped before a validator has answered.
    pub(crate) fn write_empty_output(
        self,
        [json, csv]: [&str; 2],
        mut writer: impl Write,
    ) -> Result<()> {
        writer.write_all(if self == Self::Csv { csv } else { json }.as_bytes())?;
        Ok(writer.flush()?)
    }

    /// Returns the type of a file in this format.
    pub fn get_output_kind(self) -> OutputKind {
        match self {
            Self::JsonLines => OutputKind {
                prefix: "{\"slot\":",
                is_evidence: true,
            },
            Self::Csv => OutputKind {
                prefix: CSV_HEADER,
                is_evidence: false,
            },
        }
    }
}

/// The last line of a JSON Lines export. Its absence reveals a truncated file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    pub export_version: u32,
    pub evidence: ChainEvidence,
}

/// Stands for a block that is stamped outside an export's time range, between two that are inside.
#[derive(Serialize, Deserialize)]
pub(crate) struct OmittedBlock {
    pub header: Header,
    pub step: ChainStep,
}

#[derive(Serialize)]
pub(crate) struct BlockLine<'a> {
    #[serde(flatten)]
    pub block: &'a FinalizedBlock,
    /// The slots between the previous line and this one.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    pub omitted_blocks: &'a [OmittedBlock],
}

/// What was read from the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    /// The lowest and highest slot, if there is a block.
    pub slots: Option<(Slot, Slot)>,
    /// The number of blocks.
    pub block_count: u64,
    /// The number of transfers that take effect.
    pub applied_count: u64,
    /// The number of other transfers. Markers are in neither count.
    pub skipped_count: u64,
    /// Set if only this member's statement was read, which has no blocks or skipped transfers.
    pub member: Option<MemberId>,
    /// Set if a statement lists only the transfers of these times among those of `slots`.
    pub time_range: Option<TimeRange>,
}

impl Coverage {
    pub(crate) fn add_block(&mut self, block: &FinalizedBlock) {
        let slot = block.link.slot;
        let applied_count = (block.outcomes.iter())
            .filter(|outcome| **outcome == Outcome::Applied)
            .count();
        let skipped_count = match applied_count == block.outcomes.len() {
            true => 0,
            false => (block.iter_outcomes())
                .filter(|(transfer, outcome)| *outcome != Outcome::Applied && !transfer.is_marker())
                .count(),
        };
        self.slots = Some((self.slots.map_or(slot, |(first_slot, _)| first_slot), slot));
        self.block_count += 1;
        self.applied_count += applied_count as u64;
        self.skipped_count += skipped_count as u64;
    }
}

impl std::fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            slots: Some((first_slot, last_slot)),
            block_count,
            applied_count,
            skipped_count,
            member,
            time_range,
        } = self
        else {
            return formatter.write_str("no blocks");
        };
        if let Some(member) = member {
            // No proof covers the bounds of `time_range`, so they are not printed.
            let selection = time_range.map_or("", |_| " in its time range");
            return write!(
                formatter,
                "the statement of member {member}, slots {first_slot} to {last_slot}: {applied_count} transfers{selection}"
            );
        }
        write!(
            formatter,
            "slots {first_slot} to {last_slot}: {block_count} blocks, {applied_count} applied transfers, {skipped_count} skipped"
        )
    }
}

/// Writes `range` to `writer`. When `stop` completes, the export ends validly after the current block.
pub async fn export_blocks(
    network: &Network,
    range: Range,
    format: ExportFormat,
    mut writer: impl Write,
    stop: impl Future,
) -> Result<Coverage> {
    let client = network.start_client()?;
    let (mut coverage, mut stop) = (Coverage::default(), pin!(stop));
    let mut reader = tokio::select! {
        biased;
        reader = RangeReader::open(&client, range) => reader?,
        _ = &mut stop => {
            format.write_empty_output([EMPTY_EXPORT, CSV_HEADER], writer)?;
            return Ok(coverage);
        }
    };
    if format == ExportFormat::Csv {
        writer.write_all(format.get_output_kind().prefix.as_bytes())?;
    }
    let (mut encoder, mut buffer) = (LineEncoder::default(), Vec::new());
    let (mut omitted_blocks, mut export_version) = (Vec::new(), 2);
    while let Some(block) =
        tokio::select! { biased; _ = &mut stop => None, block = reader.read_block() => block? }
    {
        if !range.contains_timestamp(&block) {
            omitted_blocks.extend(coverage.slots.map(|_| OmittedBlock {
                header: *block.block.get_header(),
                step: ChainStep::from(&block),
            }));
            continue;
        }
        let omitted_blocks = mem::take(&mut omitted_blocks);
        buffer.clear();
        match format {
            ExportFormat::JsonLines => {
                if !omitted_blocks.is_empty() {
                    export_version = 3;
                }
                let line = BlockLine {
                    block: &block,
                    omitted_blocks: &omitted_blocks,
                };
                encoder.append_line(&line, &network.verifier, &mut buffer)?
            }
            ExportFormat::Csv => {
                let applied = block.iter_outcomes().filter_map(|(transfer, outcome)| {
                    (outcome == Outcome::Applied).then_some(transfer)
                });
                write_csv_rows(
                    block.link.slot,
                    block.block.get_header().timestamp_ms,
                    None,
                    applied,
                    &mut buffer,
                )?
            }
        }
        writer.write_all(&buffer)?;
        if range.follow {
            writer.flush()?;
        }
        coverage.add_block(&block);
    }
    if let (ExportFormat::JsonLines, Some(_), Some(mut evidence)) =
        (format, coverage.slots, reader.build_evidence())
    {
        (evidence.steps).splice(..0, omitted_blocks.into_iter().map(|omitted| omitted.step));
        if let (true, ChainProof::Checkpoint(checkpoint)) =
            (range.waits_for_anchors && !range.follow, &evidence.proof)
            && let Some(anchor) = AnchorSource::new(&client, &network.verifier)
                .fetch_header(checkpoint.slot)
                .await
        {
            let expected = (checkpoint.slot, checkpoint.chain_hash);
            ensure!(
                network.verifier.verify_chain_proof(&anchor)? == expected,
                "the anchor of slot {} contradicts its checkpoint",
                checkpoint.slot
            );
            evidence.proof = anchor;
        }
        let unanchored_slot =
            (evidence.proof.get_minority_signatures()).map(|_| evidence.proof.get_signed_slot());
        buffer.clear();
        encoder.append_line(
            &Trailer {
                export_version,
                evidence,
            },
            &network.verifier,
            &mut buffer,
        )?;
        writer.write_all(&buffer)?;
        if range.waits_for_anchors && range.follow {
            let slots = unanchored_slot.into_iter().collect();
            AnchorSource::new(&client, &network.verifier)
                .append_anchor_line(slots, encoder, &mut writer)
                .await?;
        }
    }
    if format == ExportFormat::JsonLines && coverage.slots.is_none() {
        writer.write_all(EMPTY_EXPORT.as_bytes())?;
    }
    writer.flush()?;
    Ok(coverage)
}

/// Appends one row for each of `transfers`, which were applied in `slot`. A statement numbers them.
pub(crate) fn write_csv_rows<'a>(
    slot: Slot,
    timestamp_ms: u64,
    first_number: Option<u64>,
    transfers: impl IntoIterator<Item = TransferRef<'a>>,
    buffer: &mut Vec<u8>,
) -> Result<()> {
    let (slot, timestamp) = (
        slot.to_string(),
        format!(
            "{:.3}",
            Timestamp::from_millisecond(timestamp_ms.try_into()?)?
        ),
    );
    let mut writer = csv::Writer::from_writer(buffer);
    for (index, transfer) in (0..).zip(transfers) {
        writer.write_field(&slot)?;
        writer.write_field(&timestamp)?;
        for column in Column::iter_body_fields() {
            writer.write_field(escape_cell(&column.format_value(transfer)).as_bytes())?;
        }
        writer.write_record(first_number.map(|number| (number + index).to_string()))?;
    }
    Ok(writer.flush()?)
}
