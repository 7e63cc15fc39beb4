//! The content of one simulated file: what is durable, and the changes since the last fsync.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

/// Smaller than a record header, so that a torn write can split any field.
pub(super) const BLOCK_BYTES: usize = 16;

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength { length: usize },
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    content.resize(content.len().max(end), 0);
    content[offset..end].copy_from_slice(bytes);
}

impl Change {
    fn apply_fully(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_bytes(content, *offset, bytes),
            Self::SetLength { length } => content.resize(*length, 0),
        }
    }

    /// Applies nothing, everything, a prefix, or a random subset of the blocks.
    fn apply_partly(&self, content: &mut Vec<u8>, random: &mut SmallRng) {
        match (self, random.random_range(0..4)) {
            (_, 0) => {}
            (Self::Write { offset, bytes }, 1) => {
                write_bytes(
                    content,
                    *offset,
                    &bytes[..random.random_range(0..=bytes.len())],
                );
            }
            (Self::Write { offset, bytes }, 2) => {
                let block_count = bytes.len().div_ceil(BLOCK_BYTES) as u32;
                for (index, block) in bytes.chunks(BLOCK_BYTES).enumerate() {
                    if !random.random_ratio(2, block_count + 2) {
                        write_bytes(content, offset + index * BLOCK_BYTES, block);
                    }
                }
            }
            _ => self.apply_fully(content),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub durable_content: Arc<Vec<u8>>,
    unsynced_changes: Vec<Change>,
    /// The length with all changes.
    pub length: usize,
    /// Indexes of the blocks that cannot be read until they are written.
    pub bad_blocks: BTreeSet<usize>,
    pub handle_count: usize,
}

fn get_block_range(offset: usize, length: usize) -> Range<usize> {
    offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES)
}

/// Copies the part of `source` that overlaps `target`. Each starts at the file offset beside it.
fn copy_overlap(target: &mut [u8], target_offset: usize, source: &[u8], source_offset: usize) {
    let start = target_offset.max(source_offset);
    let end = (target_offset + target.len()).min(source_offset + source.len());
    if start < end {
        target[start - target_offset..end - target_offset]
            .copy_from_slice(&source[start - source_offset..end - source_offset]);
    }
}

impl Inode {
    /// Returns `None` if the range includes a bad block.
    pub fn read_at(&self, offset: usize, length: usize) -> Option<Vec<u8>> {
        let length = length.min(self.length.saturating_sub(offset));
        if (self
            .bad_blocks
            .range(get_block_range(offset, length))
            .next())
        .is_some()
        {
            return None;
        }
        let mut content = vec![0; length];
        copy_overlap(&mut content, offset, &self.durable_content, 0);
        for change in &self.unsynced_changes {
            match change {
                Change::Write {
                    offset: start,
                    bytes,
                } => copy_overlap(&mut content, offset, bytes, *start),
                Change::SetLength { length: end } => {
                    content[end.saturating_sub(offset).min(length)..].fill(0);
                }
            }
        }
        Some(content)
    }

    pub fn write_at(&mut self, offset: usize, bytes: Vec<u8>) {
        let written_blocks = get_block_range(offset, bytes.len());
        self.bad_blocks
            .retain(|block| !written_blocks.contains(block));
        self.length = self.length.max(offset + bytes.len());
        self.unsynced_changes.push(Change::Write { offset, bytes });
    }

    pub fn set_length(&mut self, length: usize) {
        self.bad_blocks.retain(|block| block * BLOCK_BYTES < length);
        self.length = length;
        self.unsynced_changes.push(Change::SetLength { length });
    }

    pub fn sync_changes(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            change.apply_fully(Arc::make_mut(&mut self.durable_content));
        }
    }

    pub fn lose_unsynced_changes(&mut self, random: &mut SmallRng) {
        for change in self.unsynced_changes.drain(..) {
            change.apply_partly(Arc::make_mut(&mut self.durable_content), random);
        }
        self.length = self.durable_content.len();
    }
}
