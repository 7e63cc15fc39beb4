//! Verifies the order, links and proofs of stored blocks.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::{ChainVerifier, ProofVerifier};
use delmora_types::{FinalizedBlock, Hash, Header, Slot};

use super::export_line::Item;
use super::live::SavedSlot;
use super::source::{ChainSource, ItemReader};
use crate::anchors::verify_anchors;
use crate::export::{Coverage, EXPORT_VERSIONS, OmittedBlock, Trailer};
use crate::receipt_file::LinePosition;

/// What the audit of one data directory or export established.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditReport {
    /// The blocks, each with a valid certificate and linked to the one before.
    pub coverage: Coverage,
    /// The chain hash of the last block.
    pub chain_hash: Option<Hash>,
    /// The last block, for [`super::confirm_saved_slots`].
    pub last_saved_slot: Option<SavedSlot>,
    /// The last slot whose outcomes are proved. In a data directory, no anchor covers the last window yet.
    pub proved_slot: Slot,
}

/// Where a [`ChainReader`] starts, and what it knows of the earlier lines of an export.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReadPosition {
    /// An export starts with the slot of its line instead.
    pub slot: Slot,
    line_position: LinePosition,
    /// The lowest and highest timestamp of the blocks.
    listed_times_ms: (u64, u64),
    pub omitted_headers: Vec<Header>,
}

impl ReadPosition {
    /// Returns `slot` in an archive, and the first line in an export.
    pub fn from_slot(slot: Slot) -> Self {
        Self {
            slot,
            line_position: LinePosition::FIRST,
            listed_times_ms: (u64::MAX, 0),
            omitted_headers: Vec::new(),
        }
    }
}

/// Yields certified and linked blocks. Their outcomes are proved only through `report.proved_slot`.
pub(crate) struct ChainReader {
    items: ItemReader,
    verifier: Arc<ProofVerifier>,
    chain: ChainVerifier,
    /// The last accepted block, or `None` at the end.
    pub current: Option<FinalizedBlock>,
    /// That of `current`.
    pub position: ReadPosition,
    pub report: AuditReport,
}

impl ChainReader {
    /// Reads the first block.
    pub fn open(
        source: ChainSource,
        verifier: &Arc<ProofVerifier>,
        position: ReadPosition,
    ) -> Result<Self> {
        let start = (position.slot, position.line_position);
        let mut items = ItemReader::open(source, verifier.clone(), start)?;
        let item = items.read_item()?;
        let first_slot = match &item {
            Some(Item::Block(block, _)) if items.is_export() => block.get_unverified().link.slot,
            _ => position.slot,
        };
        let mut reader = Self {
            items,
            verifier: verifier.clone(),
            chain: ChainVerifier::new(verifier.clone(), first_slot),
            current: None,
            position,
            report: AuditReport::default(),
        };
        reader.accept_item(item)?;
        Ok(reader)
    }

    /// Replaces [`Self::current`].
    pub fn read_next_block(&mut self) -> Result<()> {
        let item = self.items.read_item()?;
        self.accept_item(item)
    }

    /// Returns `None` if a reader cannot start with the current block, since its line has omitted ones.
    pub fn get_resume_position(&self) -> Option<&ReadPosition> {
        let last_omitted = self.position.omitted_headers.last();
        (last_omitted.is_none_or(|header| header.slot.next() != self.position.slot))
            .then_some(&self.position)
    }

    fn accept_item(&mut self, item: Option<Item>) -> Result<()> {
        self.current = None;
        let last_slot = self.chain.get_last_slot();
        match item {
            Some(Item::Block(block, omitted_blocks)) => {
                for OmittedBlock { header, step } in omitted_blocks {
                    (self.chain.accept_step(&header, &step))
                        .with_context(|| format!("slot {}", header.slot))?;
                    self.position.omitted_headers.push(header);
                }
                let block = (self.chain.accept_checked_block(block))
                    .with_context(|| self.describe_failed_slot(last_slot.next()))?;
                let (timestamp_ms, (first_ms, last_ms)) = (
                    block.block.get_header().timestamp_ms,
                    self.position.listed_times_ms,
                );
                self.position.listed_times_ms =
                    (first_ms.min(timestamp_ms), last_ms.max(timestamp_ms));
                self.position.slot = block.link.slot;
                self.position.line_position = self.items.line_position;
                self.report.coverage.add_block(&block);
                self.report.chain_hash = Some(block.link.chain_hash);
                self.report.last_saved_slot = Some(SavedSlot::from_block(&block));
                self.report.proved_slot = self.chain.get_proved_slot();
                self.current = Some(block);
            }
            Some(Item::Trailer(trailer)) => {
                self.accept_trailer(&trailer)?;
                self.report.proved_slot = last_slot;
            }
            Some(Item::Anchors(_)) => bail!("the anchors line precedes the trailer"),
            None => ensure!(
                !self.items.is_export(),
                "the export ends after slot {last_slot} without its trailer, so it is truncated"
            ),
        }
        Ok(())
    }

    /// An export does not name its network, so a foreign one fails like a forgery of its first block.
    fn describe_failed_slot(&self, slot: Slot) -> String {
        match self.items.is_export() && self.report.chain_hash.is_none() {
            true => format!(
                "the export is altered or does not belong to network_id {}: slot {slot}",
                self.verifier.get_genesis().get_network_id()
            ),
            false => format!("slot {slot}"),
        }
    }

    fn accept_trailer(&mut self, trailer: &Trailer) -> Result<()> {
        let version = trailer.export_version;
        ensure!(
            EXPORT_VERSIONS.contains(&version),
            "export_version {version} is not supported"
        );
        self.chain.verify_evidence(&trailer.evidence)?;
        let (first_ms, last_ms) = self.position.listed_times_ms;
        for Header {
            slot, timestamp_ms, ..
        } in &self.position.omitted_headers
        {
            ensure!(
                !(first_ms..=last_ms).contains(timestamp_ms),
                "slot {slot} is omitted, but is stamped within the export's time range"
            );
        }
        let mut next_item = self.items.read_item()?;
        if let Some(Item::Anchors(line)) = &next_item {
            (self.verifier).confirm_hashes(&verify_anchors(&line.anchors, &self.verifier)?);
            next_item = self.items.read_item()?;
        }
        ensure!(next_item.is_none(), "data follows the trailer");
        Ok(())
    }
}
