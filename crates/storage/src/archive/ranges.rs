//! Reads many small ranges of a segment. The caller has their checksums.

use bytes::Bytes;
use delmora_types::Slot;

use super::layout::Version;
use super::record::merge_ranges;
use super::{Archive, Source};
use crate::parallel::run_in_threads;
use crate::{OpenMode, ReadRequest, Result};

/// Ranges that are at most this far apart share one read of a file, or of an object.
const MAX_LOCAL_GAP_BYTES: u64 = 4 << 10;
const MAX_COLD_GAP_BYTES: u64 = 32 << 10;
/// The reads that run together. This bounds their memory, apart from one longer read.
const MAX_GROUP_BYTES: u64 = 4 << 20;

impl Archive {
    /// Returns the concatenated `ranges`, as start and end offsets, of the copy of the segment that
    /// holds `slot`. Bytes after its end are zeros.
    pub fn read_ranges(&self, slot: Slot, ranges: &[(u64, u64)]) -> Result<Bytes> {
        let source = self.read_slot(slot, |segment, _| Ok(Some(segment.source.clone())))?;
        self.read_source(source, ranges)
    }

    /// Like [`Self::read_ranges`]. The caller has digests, which are bound to the chain, so a local
    /// file's table is not read.
    pub(super) fn read_batches(&self, slot: Slot, ranges: &[(u64, u64)]) -> Result<Bytes> {
        let layout = &self.reader.layout;
        let name = layout.format_name(Version::Two, layout.get_segment_number(slot));
        match self.reader.directory.find_file(&name, OpenMode::Read)? {
            Some(file) => self.read_source(Source::Local(file.into()), ranges),
            None => self.read_ranges(slot, ranges),
        }
    }

    fn read_source(&self, source: Source, ranges: &[(u64, u64)]) -> Result<Bytes> {
        let mut output_bytes = 0;
        let add_destination = |&(offset, end_offset): &(u64, u64)| {
            let start = output_bytes;
            output_bytes += (end_offset - offset) as usize;
            (offset, start..output_bytes)
        };
        let mut copies: Vec<_> = ranges.iter().map(add_destination).collect();
        copies.sort_unstable_by_key(|(offset, _)| *offset);
        let (mut copies, mut output) = (copies.into_iter().peekable(), vec![0; output_bytes]);
        let max_gap_bytes = match source {
            Source::Local(_) => MAX_LOCAL_GAP_BYTES,
            Source::Cold(..) => MAX_COLD_GAP_BYTES,
        };
        let mut group_bytes = 0;
        let is_same_group = |span: &(u64, u64), _: &(u64, u64)| {
            group_bytes += (span.1 - span.0).max(MAX_LOCAL_GAP_BYTES);
            group_bytes *= u64::from(group_bytes < MAX_GROUP_BYTES);
            group_bytes > 0
        };
        for spans in merge_ranges(ranges.to_vec(), max_gap_bytes, u64::MAX).chunk_by(is_same_group)
        {
            for (span, bytes) in spans.iter().zip(self.read_spans(&source, spans)?) {
                while let Some((offset, destination)) = copies.next_if(|copy| copy.0 < span.1) {
                    let start = (offset - span.0) as usize;
                    if let Some(content) = bytes.get(start..start + destination.len()) {
                        output[destination].copy_from_slice(content);
                    }
                }
            }
        }
        Ok(output.into())
    }

    fn read_spans(&self, source: &Source, spans: &[(u64, u64)]) -> Result<Vec<Bytes>> {
        let Source::Local(file) = source else {
            let results = run_in_threads(spans, |span| source.read_range(span.0, span.1));
            return results.into_iter().collect();
        };
        // Only aligned reads run in parallel.
        let block_bytes = self.reader.directory.get_block_bytes() as u64;
        let build_request = |span: &(u64, u64)| {
            let offset = span.0 - span.0 % block_bytes;
            let length = (span.1.next_multiple_of(block_bytes) - offset) as usize;
            ReadRequest {
                file: &**file,
                offset,
                length,
            }
        };
        let requests: Vec<_> = spans.iter().map(build_request).collect();
        let results = self.reader.directory.read_ranges(&requests)?;
        let remove_padding = |(span, bytes): (&(u64, u64), Bytes)| {
            bytes.slice(bytes.len().min((span.0 % block_bytes) as usize)..)
        };
        Ok(spans.iter().zip(results).map(remove_padding).collect())
    }
}
