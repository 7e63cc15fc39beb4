//! Writes a [`super::paged_file::PagedFile`].

use std::sync::Arc;

use super::Context;
use super::paged_file::{
    Layout, MAX_ROW_PAGE_COUNT, PAGE_BYTES, PAYLOAD_BYTES, TABLE_SUFFIX, format_file_name,
    xor_bytes,
};
use crate::Result;
use crate::file_system::File;

/// A file that no manifest lists. Dropping it removes the file.
pub(super) struct UnlistedFile {
    context: Arc<Context>,
    name: Option<String>,
}

impl UnlistedFile {
    pub fn keep_file(mut self) {
        self.name = None;
    }
}

impl Drop for UnlistedFile {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            // After a failure, the next start removes the file.
            let _ = self.context.directory.remove_file(name);
        }
    }
}

/// After an error it must be dropped.
pub(super) struct PageWriter {
    pub layout: Layout,
    file: File,
    unlisted: UnlistedFile,
    written_bytes: u64,
    buffer: Vec<u8>,
    parity: Vec<u8>,
}

impl PageWriter {
    /// Creates the table file `file_id`. Its checksums and parity are those of `layout`.
    pub fn create(context: &Arc<Context>, file_id: u64, layout: Layout) -> Result<Self> {
        let name = format_file_name(file_id, TABLE_SUFFIX);
        Ok(Self {
            layout: Layout {
                page_count: 0,
                ..layout
            },
            file: context.directory.create_file_with_directory(&name)?,
            unlisted: UnlistedFile {
                context: context.clone(),
                name: Some(name),
            },
            written_bytes: 0,
            buffer: Vec::new(),
            parity: vec![0; layout.row_page_count as usize * PAGE_BYTES],
        })
    }

    /// Appends a page. A short `payload` is padded with zeros.
    pub fn append_page(&mut self, payload: &[u8]) -> Result<()> {
        let (number, start) = (self.layout.page_count, self.buffer.len());
        self.buffer.extend_from_slice(payload);
        self.buffer.resize(start + PAYLOAD_BYTES, 0);
        let checksum = self.layout.compute_checksum(number, &self.buffer[start..]);
        self.buffer.extend(checksum);
        let column = (number % self.layout.row_page_count) as usize;
        xor_bytes(
            &mut self.parity[column * PAGE_BYTES..],
            &self.buffer[start..],
        );
        self.layout.page_count += 1;
        if self.is_stripe_complete() {
            self.write_parity()?;
        } else if self.buffer.len() == MAX_ROW_PAGE_COUNT as usize * PAGE_BYTES {
            self.write_buffer()?;
        }
        Ok(())
    }

    /// Makes the content durable.
    pub fn finish_file(mut self) -> Result<(Layout, UnlistedFile)> {
        if !self.is_stripe_complete() {
            self.write_parity()?;
        }
        self.file.sync_data()?;
        Ok((self.layout, self.unlisted))
    }

    fn is_stripe_complete(&self) -> bool {
        (self.layout.page_count).is_multiple_of(self.layout.get_stripe_page_count())
    }

    fn write_parity(&mut self) -> Result<()> {
        self.write_buffer()?;
        self.buffer.extend_from_slice(&self.parity);
        self.parity.fill(0);
        self.write_buffer()
    }

    fn write_buffer(&mut self) -> Result<()> {
        let byte_count = self.buffer.len() as u64;
        if byte_count > 0 {
            self.file.write_at(self.written_bytes, &self.buffer)?;
        }
        self.unlisted.context.counters.written_bytes.add(byte_count);
        self.written_bytes += byte_count;
        self.buffer.clear();
        Ok(())
    }
}
