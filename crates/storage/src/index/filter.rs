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
    layout: FilterLayout,
}

fn get_bit_index(hash: KeyHash, word_index: usize) -> u64 {
    hash.get_low_bits() >> (6 * word_index) & 63
}

/// The location of each hash's block in the pages of a stored filter.
pub(super) struct FilterLayout(Buckets);

impl FilterLayout {
    pub fn new(positions: Interval, page_count: u64) -> Self {
        Self(Buckets::new(positions, page_count * BLOCKS_PER_PAGE as u64))
    }

    fn get_block_index(&self, hash: KeyHash) -> usize {
        self.0.get_index(hash.get_position())
    }

    pub fn get_page_index(&self, hash: KeyHash) -> u64 {
        (self.get_block_index(hash) / BLOCKS_PER_PAGE) as u64
    }

    /// `payload` is that of the page at [`Self::get_page_index`].
    pub fn may_contain(&self, payload: &[u8], hash: KeyHash) -> bool {
        let bytes = &payload.as_chunks().0[self.get_block_index(hash) % BLOCKS_PER_PAGE];
        Block::decode(bytes).may_contain(hash)
    }
}

impl Block {
    fn decode(bytes: &[u8; size_of::<Self>()]) -> Self {
        let words = bytes.as_chunks().0;
        Self(std::array::from_fn(|index| {
            u64::from_le_bytes(words[index])
        }))
    }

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
        Self {
            blocks: vec![Block::default(); page_count as usize * BLOCKS_PER_PAGE],
            layout: FilterLayout::new(positions, page_count),
        }
    }

    pub fn insert_hash(&mut self, hash: KeyHash) {
        let block = &mut self.blocks[self.layout.get_block_index(hash)];
        for (index, word) in block.0.iter_mut().enumerate() {
            *word |= 1 << get_bit_index(hash, index);
        }
    }

    /// Returns the block of `hash`, without reading it.
    pub fn get_block(&self, hash: KeyHash) -> &Block {
        &self.blocks[self.layout.get_block_index(hash)]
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
        for (block, bytes) in blocks.iter_mut().zip(payload.as_chunks().0) {
            *block = Block::decode(bytes);
        }
    }
}
