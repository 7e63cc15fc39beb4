//! Reads a member's verified statement, and writes it as JSON Lines or CSV.

use std::io::Write;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use delmora_client::{Client, StatementFollower};
use delmora_types::api::{
    EvidenceVerifier, HeadProof, StatementFrame, StatementPart, StatementSlot, StatementStart,
};
use delmora_types::{Configuration, EncodedBody, MemberId, Slot, SlotProof, Transfer};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};

use crate::anchors::AnchorSource;
use crate::carried_proofs::LineEncoder;
use crate::export::{Coverage, ExportFormat, write_csv_rows};
use crate::network::Network;
use crate::output::OutputKind;
use crate::range::{Range, TimeRange, resolve_range, retry_while_following};
use crate::time::TimeMs;

/// A statement in JSON Lines.
pub const STATEMENT_OUTPUT: OutputKind = OutputKind {
    prefix: "{\"start\":",
    is_evidence: true,
};

/// A statement in CSV.
pub const CSV_STATEMENT_OUTPUT: OutputKind = OutputKind {
    prefix: "slot,timestamp,debtor_member,id,creditor_member,amount_minor,currency,expires_at_ms,debtor_account,creditor_account,remittance,statement_number\n",
    is_evidence: false,
};

/// The whole JSON Lines statement of a range without slots.
pub(crate) const EMPTY_STATEMENT: &str = "{\"start\":null}\n";

/// A line of a saved statement. Only the first has `time_range`.
#[derive(Serialize, Deserialize)]
pub(crate) struct StatementLine<F> {
    #[serde(flatten)]
    pub frame: F,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_range: Option<TimeRange>,
}

/// The proofs on which a whole statement rests. The head of the last proof frame commits to every
/// earlier transfer, so the earlier proof frames need no anchors.
#[derive(Default)]
pub(crate) struct BoundaryProofs {
    start: Option<Arc<SlotProof>>,
    head: Option<Arc<SlotProof>>,
    end: Option<Arc<SlotProof>>,
}

impl BoundaryProofs {
    pub fn record_frame(&mut self, frame: &StatementFrame) {
        match frame {
            StatementFrame::Start(start) => self.start = Some(start.slot_proof.clone()),
            StatementFrame::Proof(head) => self.head = Some(head.slot_proof.clone()),
            StatementFrame::End(proof) => self.end = Some(proof.clone()),
            StatementFrame::Entries(_) | StatementFrame::Step(_) => {}
        }
    }

    pub fn into_proofs(self) -> impl Iterator<Item = Arc<SlotProof>> {
        [self.start, self.head, self.end].into_iter().flatten()
    }
}

/// Yields consecutive parts that cover a [`Range`]. Near the ends of a time range, they also hold
/// slots outside it.
pub(crate) struct StatementReader {
    follower: StatementFollower,
    range: Range,
    first_slot: Slot,
    /// No unread slot is stamped below this time.
    next_start: TimeMs,
    /// The slots that were read, and their transfers within the time bounds.
    pub coverage: Coverage,
    progress: ProgressBar,
}

impl StatementReader {
    pub async fn open(client: &Client, member: MemberId, range: Range) -> Result<Self> {
        let (first_slot, last_slot, progress) = resolve_range(client, range).await?;
        Ok(Self {
            follower: client.follow_statement(member, first_slot, last_slot),
            range,
            first_slot,
            next_start: TimeMs(0),
            coverage: Coverage {
                member: Some(member),
                time_range: range.get_time_range(),
                ..Coverage::default()
            },
            progress,
        })
    }

    /// It is cancel safe.
    pub async fn read_part(&mut self) -> Result<Option<StatementPart>> {
        if self
            .range
            .to_time
            .is_some_and(|to_time| self.next_start >= to_time)
        {
            return Ok(None);
        }
        let next_slot = self
            .coverage
            .slots
            .map_or(self.first_slot, |slots| slots.1.next());
        let part = retry_while_following(self.range, next_slot, async || {
            self.follower.next_part().await
        })
        .await?;
        if let Some(part) = &part {
            self.next_start = TimeMs(part.get_next_start_ms());
            self.coverage.slots = Some((self.first_slot, part.get_last_slot()));
            self.coverage.applied_count += self
                .select_slots(part)
                .map(|slot| slot.transfers.len() as u64)
                .sum::<u64>();
            self.progress
                .set_position(part.get_last_slot().0 + 1 - self.first_slot.0);
        }
        Ok(part)
    }

    /// Iterates over the slots of `part` that are within the time bounds.
    pub fn select_slots<'a>(
        &self,
        part: &'a StatementPart,
    ) -> impl Iterator<Item = &'a StatementSlot> {
        part.iter_slots()
            .filter(|slot| self.range.contains_time(TimeMs(slot.timestamp_ms)))
    }
}

/// Returns the slot of the upgrade to protocol version 2, if `range` has no start and reaches it.
pub fn find_default_first_slot(configuration: &Configuration, range: Range) -> Option<Slot> {
    let slot = Slot(configuration.get_last_version_1_slot().0.checked_add(1)?);
    let has_start = range.follow || range.from_slot.is_some() || range.from_time.is_some();
    (slot > Slot(1) && !has_start && range.to_slot.is_none_or(|to_slot| slot <= to_slot))
        .then_some(slot)
}

pub(crate) fn list_unsigned_transfers(slot: &StatementSlot) -> Vec<Transfer> {
    Vec::from_iter(slot.transfers.iter().map(EncodedBody::to_unsigned_transfer))
}

/// Writes the statement of `member` over `range`. When `stop` completes, it ends validly after the current part.
///
/// A proof needs contiguous slots, so in JSON Lines a slot outside the time bounds is a step without transfers.
pub async fn export_statement(
    network: &Network,
    member: MemberId,
    range: Range,
    format: ExportFormat,
    mut writer: impl Write,
    stop: impl Future,
) -> Result<Coverage> {
    let client = network.start_client()?;
    let (mut stop, mut last_frame) = (pin!(stop), None);
    let mut reader = tokio::select! {
        biased;
        reader = StatementReader::open(&client, member, range) => reader?,
        _ = &mut stop => {
            format.write_empty_output([EMPTY_STATEMENT, CSV_STATEMENT_OUTPUT.prefix], writer)?;
            return Ok(Coverage::default());
        }
    };
    let (mut anchors, mut boundaries) = (
        AnchorSource::new(&client, &network.verifier),
        BoundaryProofs::default(),
    );
    let (mut encoder, mut buffer) = (LineEncoder::default(), Vec::new());
    if format == ExportFormat::Csv {
        buffer.extend(CSV_STATEMENT_OUTPUT.prefix.as_bytes());
    }
    while let Some(mut part) =
        tokio::select! { biased; _ = &mut stop => None, part = reader.read_part() => part? }
    {
        match format {
            ExportFormat::JsonLines => {
                for frame in &mut part.frames {
                    if let StatementFrame::Entries(slot) = frame
                        && !range.contains_time(TimeMs(slot.timestamp_ms))
                    {
                        *frame = StatementFrame::Step(slot.compute_step());
                    }
                    if let StatementFrame::Start(StatementStart { slot_proof, .. })
                    | StatementFrame::Proof(HeadProof { slot_proof, .. })
                    | StatementFrame::End(slot_proof) = frame
                        && range.waits_for_anchors
                        && !range.follow
                        && let Some(anchored) = anchors.anchor_slot_proof(slot_proof).await
                    {
                        network.verifier.verify_slot_proof(&anchored)?;
                        *slot_proof = anchored.into();
                    }
                    boundaries.record_frame(frame);
                    let is_start = matches!(frame, StatementFrame::Start(_));
                    let time_range = range.get_time_range().filter(|_| is_start);
                    encoder.append_line(
                        &StatementLine { frame, time_range },
                        &network.verifier,
                        &mut buffer,
                    )?;
                }
            }
            ExportFormat::Csv => {
                for slot in reader.select_slots(&part) {
                    let transfers = list_unsigned_transfers(slot);
                    let transfers = transfers.iter().map(Transfer::as_ref);
                    write_csv_rows(
                        slot.slot,
                        slot.timestamp_ms,
                        Some(slot.first_number),
                        transfers,
                        &mut buffer,
                    )?;
                }
            }
        }
        writer.write_all(&buffer)?;
        writer.flush()?;
        buffer.clear();
        last_frame = part.frames.pop();
    }
    match (format, last_frame) {
        (ExportFormat::JsonLines, Some(StatementFrame::Proof(proof))) => encoder.append_line(
            &StatementFrame::End(proof.slot_proof),
            &network.verifier,
            &mut buffer,
        )?,
        (ExportFormat::JsonLines, None) => buffer.extend(EMPTY_STATEMENT.as_bytes()),
        _ => {}
    }
    writer.write_all(&buffer)?;
    if range.waits_for_anchors && range.follow {
        let slots = (boundaries.into_proofs())
            .filter(|proof| !network.verifier.is_permanent(proof))
            .map(|proof| proof.header.slot);
        anchors
            .append_anchor_line(slots.collect(), encoder, &mut writer)
            .await?;
    }
    writer.flush()?;
    Ok(reader.coverage)
}
