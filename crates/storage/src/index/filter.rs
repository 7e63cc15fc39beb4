//! A split-block Bloom filter. A key touches one cache line, and sorted keys touch them in order.

use super::entry::KeyHash;
use super::interval::{Buckets, Interval};
use super::paged_file::PAYLOAD_BYTES;

const BLOCKS_PER_PAGE: usize = PAYLOAD_BYTES / size_of::<Block>();
pub(super) const FILTER_BYTES_PER_PAGE: u64 = (BLOCKS_PER_PAGE * size_of::<Block>()) as u64;

/// A key sets one bit in each word.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Block([u64; 8]);

pub(super) struct Filter {
    blocks: Vec<Block>,
    buckets: Buckets,
}

fn get_bit_index(hash: KeyHash, word_index: usize) -> u64 {
    hash.get_low_bits() >> (6 * word_index) & 63
}

impl Block {
    /// Brings `blocks` into the processor's cache. The loop is so short that the misses overlap.
    pub fn load_blocks<'a>(blocks: impl Iterator<Item = &'a Self>) {
        std::hint::black_box(blocks.fold(0, |word, block| word ^ block.0[0]));
    }

    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let words = self.0.iter().enumerate();
        words.fold(1, |bit, (index, word)| {
            bit & word >> get_bit_index(hash, index)
        }) == 1
    }
}

impl Filter {
    pub fn new(positions: Interval, page_count: u64) -> Self {
        let block_count = page_count as usize * BLOCKS_PER_PAGE;
        Self {
            blocks: vec![Block::default(); block_count],
            buckets: Buckets::new(positions, block_count as u64),
        }
    }

    pub fn insert_hash(&mut self, hash: KeyHash) {
        let block = &mut self.blocks[self.buckets.get_index(hash.get_position())];
        for (index, word) in block.0.iter_mut().enumerate() {
            *word |= 1 << get_bit_index(hash, index);
        }
    }

    /// Returns the block of `hash`, without reading it.
    pub fn get_block(&self, hash: KeyHash) -> &Block {
        &self.blocks[self.buckets.get_index(hash.get_position())]
    }

    pub fn encode_pages(&self) -> impl Iterator<Item = [u8; PAYLOAD_BYTES]> {
        self.blocks.chunks(BLOCKS_PER_PAGE).map(|blocks| {
            let mut payload = [0; PAYLOAD_BYTES];
            let words = blocks.iter().flat_map(|block| &block.0);
            for (bytes, word) in payload.as_chunks_mut().0.iter_mut().zip(words) {
                *bytes = word.to_le_bytes();
            }
            payload
        })
    }

    pub fn decode_page(&mut self, page_index: u64, payload: &[u8]) {
        let blocks = &mut self.blocks[page_index as usize * BLOCKS_PER_PAGE..][..BLOCKS_PER_PAGE];
        let words = blocks.iter_mut().flat_map(|block| &mut block.0);
        for (word, bytes) in words.zip(payload.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
    }
}
