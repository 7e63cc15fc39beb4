//! The framing of binary streams, and the frames of the block stream.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BytesMut};

use crate::error::ensure;
use crate::{ChainProof, FinalizedBlock, Result, codec};

const LENGTH_BYTES: usize = size_of::<u32>();

/// One frame of a binary `GET /v1/blocks` response.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "most frames are blocks")]
pub enum BlockStreamItem {
    /// The next block.
    Block(FinalizedBlock),
    /// A proof of the chain hash of a block that was already sent. Only with `proofs=true`.
    Proof(ChainProof),
}

impl BlockStreamItem {
    /// The size of the length and the tag, which precede the payload.
    pub const PREFIX_BYTES: usize = LENGTH_BYTES + 1;

    /// Returns the frame: a u32 length, then that many bytes of tag and payload.
    pub fn encode(&self) -> Vec<u8> {
        encode_frame(self)
    }

    /// Removes one frame from the front of `buffer`, or returns `None` if it is incomplete.
    pub fn decode_next(buffer: &mut BytesMut, max_frame_bytes: usize) -> Result<Option<Self>> {
        decode_frame(buffer, max_frame_bytes)
    }
}

/// Returns a u32 length, then the encoding of `item`.
pub fn encode_frame(item: &impl BorshSerialize) -> Vec<u8> {
    const REASON: &str = "a frame is smaller than 4 GiB";
    let length = borsh::object_length(item).expect(REASON);
    let mut frame = Vec::with_capacity(LENGTH_BYTES + length);
    codec::write_length(length, &mut frame).expect(REASON);
    item.serialize(&mut frame).expect(REASON);
    frame
}

/// Removes one frame from the front of `buffer`, or returns `None` if it is incomplete.
pub fn decode_frame<T: BorshDeserialize>(
    buffer: &mut BytesMut,
    max_frame_bytes: usize,
) -> Result<Option<T>> {
    let Some((prefix, rest)) = buffer.split_first_chunk() else {
        return Ok(None);
    };
    let length = u32::from_be_bytes(*prefix) as usize;
    ensure!(
        length <= max_frame_bytes,
        "frame",
        "{length} bytes exceed the limit of {max_frame_bytes}"
    );
    let Some(payload) = rest.get(..length) else {
        return Ok(None);
    };
    let item = codec::decode_value("frame", payload)?;
    buffer.advance(LENGTH_BYTES + length);
    Ok(Some(item))
}
