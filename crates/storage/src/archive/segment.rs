//! Checksummed reads of one copy of a segment. `None` means that the data is damaged or missing.

use std::sync::Arc;

use bytes::Bytes;
use delmora_types::api::BlockSummary;
use delmora_types::{FinalizedBlock, Outcome, Slot};

use super::extent::Extent;
use super::layout::{Layout, Version};
use super::locator::Locator;
use super::record::{Body, Record, SlotSummary};
use super::table::{SlotTable, StoredTable, TableEntry, get_table_bytes};
use super::version_1;
use crate::{ColdStore, Directory, File, OpenMode, Result};

#[derive(Clone)]
pub(crate) enum Source {
    Local(Arc<File>),
    Cold(ColdStore, String),
}

impl Source {
    pub fn read_range(&self, offset: u64, end_offset: u64) -> Result<Bytes> {
        let length = (end_offset - offset) as usize;
        match self {
            Self::Local(file) => file.read_at(offset, length),
            Self::Cold(store, name) => store.read_range(name, offset, length),
        }
    }

    pub(super) fn read_table(
        &self,
        layout: &Layout,
        version: Version,
        number: u64,
    ) -> Result<Option<StoredTable>> {
        let bytes = self.read_range(0, 2 * get_table_bytes(layout, version) as u64)?;
        Ok(StoredTable::decode(
            layout,
            version,
            &layout.format_name(version, number),
            &bytes,
        ))
    }
}

/// A file or an object with a valid slot table.
#[derive(Clone)]
pub(super) struct Segment {
    pub source: Source,
    stored: Arc<StoredTable>,
}

fn decode_summary(entry: &TableEntry, bytes: &[u8]) -> Option<SlotSummary> {
    match entry.version_1_link {
        Some(link) => version_1::decode_summary(link, bytes),
        None => borsh::from_slice(bytes).ok(),
    }
}

fn decode_record(entry: &TableEntry, bytes: &Bytes) -> Option<(SlotSummary, Body)> {
    let body = entry.body.select_bytes(entry.body.offset, bytes)?;
    let summary = entry.summary.select_bytes(entry.body.offset, bytes)?;
    let body = match entry.version_1_link {
        Some(_) => version_1::decode_body(&body, &summary),
        None => borsh::from_slice(&body).ok(),
    };
    decode_summary(entry, &summary).zip(body)
}

impl Segment {
    pub fn open(
        source: Source,
        layout: &Layout,
        version: Version,
        number: u64,
    ) -> Result<Option<Self>> {
        let stored = source.read_table(layout, version, number)?.map(Arc::new);
        Ok(stored.map(|stored| Self { source, stored }))
    }

    pub fn open_local(
        directory: &Directory,
        layout: &Layout,
        version: Version,
        number: u64,
    ) -> Result<Option<Self>> {
        match directory.find_file(&layout.format_name(version, number), OpenMode::Read)? {
            Some(file) => Self::open(Source::Local(Arc::new(file)), layout, version, number),
            None => Ok(None),
        }
    }

    pub fn get_table(&self) -> &SlotTable {
        &self.stored.table
    }

    pub fn has_outdated_table(&self) -> bool {
        self.stored.outdated_copy.is_some()
    }

    pub fn read_summary(&self, slot: Slot) -> Result<Option<SlotSummary>> {
        Ok((self.read_summary_bytes(slot)?)
            .and_then(|(entry, bytes)| decode_summary(entry, &bytes)))
    }

    fn read_summary_bytes(&self, slot: Slot) -> Result<Option<(&TableEntry, Bytes)>> {
        let Some(entry @ TableEntry { summary, .. }) = self.get_table().entries.get(&slot) else {
            return Ok(None);
        };
        let bytes = self
            .source
            .read_range(summary.offset, summary.get_end_offset())?;
        Ok(Some(entry).zip(summary.select_bytes(summary.offset, &bytes)))
    }

    /// The inner option is `None` if the record has no intact locator, which is no damage.
    pub fn read_locator(&self, slot: Slot) -> Result<Option<Option<Locator>>> {
        let Some(TableEntry { body, summary, .. }) = self.get_table().entries.get(&slot) else {
            return Ok(None);
        };
        if body.get_end_offset() >= summary.offset {
            return Ok(Some(None));
        }
        let bytes = (self.source).read_range(body.get_end_offset(), summary.offset)?;
        Ok(Some(Locator::decode(&bytes, body.checksum)))
    }

    /// Returns the offset of the body too.
    fn read_body(&self, slot: Slot) -> Result<Option<(SlotSummary, Body, u64)>> {
        let Some(entry) = self.get_table().entries.get(&slot) else {
            return Ok(None);
        };
        let bytes = self
            .source
            .read_range(entry.body.offset, entry.summary.get_end_offset())?;
        Ok(decode_record(entry, &bytes).map(|(summary, body)| (summary, body, entry.body.offset)))
    }

    /// Returns every extent of `slots`. It reads no staged batch.
    pub fn list_extents(&self, slots: impl Iterator<Item = Slot>) -> Result<Option<Vec<Extent>>> {
        let mut extents = Vec::new();
        for slot in slots {
            let Some((_, body, _)) = self.read_body(slot)? else {
                return Ok(None);
            };
            let entry = &self.get_table().entries[&slot];
            extents.extend(
                body.iter_staged_extents()
                    .chain([entry.body, entry.summary]),
            );
        }
        Ok(Some(extents))
    }

    /// Reads no staged batch, and decodes no batch.
    pub fn read_block_summary(&self, slot: Slot) -> Result<Option<BlockSummary>> {
        Ok((self.read_body(slot)?).and_then(|(summary, body, _)| body.summarize_block(&summary)))
    }

    /// Reads no staged batch, and decodes no batch.
    pub fn read_outcomes(&self, slot: Slot) -> Result<Option<Vec<Outcome>>> {
        Ok((self.read_body(slot)?).and_then(|(_, body, _)| body.decode_outcomes()))
    }

    pub fn read_record(&self, slot: Slot) -> Result<Option<Record>> {
        let Some((summary, body, body_offset)) = self.read_body(slot)? else {
            return Ok(None);
        };
        let mut spans = Vec::new();
        for (offset, end_offset) in body.merge_extents() {
            spans.push((offset, self.source.read_range(offset, end_offset)?));
        }
        Ok(Record::assemble(summary, body, body_offset, &spans))
    }

    pub fn read_block(&self, slot: Slot) -> Result<Option<FinalizedBlock>> {
        Ok(self
            .read_record(slot)?
            .and_then(|record| record.decode_block()))
    }
}
