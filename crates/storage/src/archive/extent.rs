//! A checksummed range of a segment.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

/// The checksum is stored with the reference and not with the bytes, so stale or misdirected bytes
/// fail it even if they are valid in themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u64,
}

impl Extent {
    /// Appends the encoding of `value` to `buffer`. The extent's offset is relative to `buffer`.
    pub fn append_value(buffer: &mut Vec<u8>, value: &impl BorshSerialize) -> Self {
        let start = buffer.len();
        value
            .serialize(buffer)
            .expect("sequence lengths fit in u32");
        Self {
            offset: start as u64,
            length: (buffer.len() - start) as u32,
            checksum: xxh3_64(&buffer[start..]),
        }
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    /// Returns the extent's part of `bytes`, which start at `offset`, if its checksum is valid.
    pub fn select_bytes(&self, offset: u64, bytes: &Bytes) -> Option<Bytes> {
        let start = usize::try_from(self.offset.checked_sub(offset)?).ok()?;
        let content = bytes.get(start..)?.get(..self.length as usize)?;
        (xxh3_64(content) == self.checksum).then(|| bytes.slice_ref(content))
    }
}
