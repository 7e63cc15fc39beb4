//! Writes a table from sorted entries.

use std::sync::Arc;

use super::Context;
use super::entry::{ENTRY_BYTES, Entry};
use super::filter::Filter;
use super::histogram::HistogramBuilder;
use super::interval::Buckets;
use super::page_writer::{PageWriter, UnlistedFile};
use super::table::{Descriptor, ENTRY_COUNT_OFFSET, Table};
use crate::Result;

/// A durable table that no manifest lists yet.
pub(super) struct NewTable {
    table: Table,
    unlisted: UnlistedFile,
}

impl NewTable {
    pub fn keep_table(self) -> Table {
        self.unlisted.keep_file();
        self.table
    }
}

/// After an error it must be dropped.
pub(super) struct TableWriter {
    context: Arc<Context>,
    descriptor: Descriptor,
    home_pages: Buckets,
    pages: PageWriter,
    /// The entries of the next page.
    payload: Vec<u8>,
    filter: Option<Filter>,
    retention: HistogramBuilder,
}

impl TableWriter {
    pub fn create(context: &Arc<Context>, plan: Descriptor) -> Result<Self> {
        Ok(Self {
            context: context.clone(),
            home_pages: plan.get_home_pages(),
            pages: PageWriter::create(context, plan.layout.id, plan.layout)?,
            payload: Vec::new(),
            filter: (plan.filter_page_count > 0)
                .then(|| Filter::new(plan.bounds.positions, plan.filter_page_count)),
            retention: HistogramBuilder::new(context.get_window_ms()),
            descriptor: Descriptor {
                entry_count: 0,
                ..plan
            },
        })
    }

    pub fn append_entries<'a>(
        &mut self,
        mut entries: impl Iterator<Item = &'a Entry>,
    ) -> Result<()> {
        entries.try_for_each(|entry| {
            let home_page = self.home_pages.get_index(entry.get_position()) as u64;
            while self.pages.layout.page_count < home_page
                || self.payload.len() == ENTRY_COUNT_OFFSET
            {
                self.write_page()?;
            }
            self.payload.extend_from_slice(&entry.0);
            self.descriptor.entry_count += 1;
            self.retention.count_entry(entry.get_retention_ms());
            if let Some(filter) = &mut self.filter {
                filter.insert_hash(entry.get_hash());
            }
            Ok(())
        })
    }

    /// Returns `None` if there is no entry.
    pub fn finish_table(mut self) -> Result<Option<NewTable>> {
        if self.descriptor.entry_count == 0 {
            return Ok(None);
        }
        self.write_page()?;
        while self.pages.layout.page_count < self.descriptor.home_page_count {
            self.write_page()?;
        }
        for payload in self.filter.iter().flat_map(Filter::encode_pages) {
            self.pages.append_page(&payload)?;
        }
        let (layout, unlisted) = self.pages.finish_file()?;
        let descriptor = Descriptor {
            layout,
            retention: self.retention.build_histogram(),
            ..self.descriptor
        };
        let table = Table::open(&self.context, descriptor, None)?;
        Ok(Some(NewTable { table, unlisted }))
    }

    fn write_page(&mut self) -> Result<()> {
        let entry_count = (self.payload.len() / ENTRY_BYTES) as u8;
        self.payload.resize(ENTRY_COUNT_OFFSET, 0);
        self.payload.push(entry_count);
        self.pages.append_page(&self.payload)?;
        self.payload.clear();
        Ok(())
    }
}
