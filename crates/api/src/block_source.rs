//! What a response reads one block from, chunk by chunk. No response holds a block's whole JSON.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use delmora_types::api::BlockStreamItem;
use delmora_types::{BlockJsonCursor, FinalizedBlock, Hash, Slot};

use crate::chain::{RecentBlock, SharedJson, count_block_bytes};
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::charged::Charged;
use crate::isolation::connection::Caller;
use crate::isolation::memory::{ConnectionMemory, Priority};
use crate::isolation::scheduler::WorkClass;
use crate::state::State;

pub(crate) const BLOCK_CHUNK_BYTES: usize = 32 << 10;
/// A part of the JSON ends with the transfer that reaches this size, so most parts fit in a chunk.
const MIN_JSON_PART_BYTES: usize = BLOCK_CHUNK_BYTES - (2 << 10);

/// How much of a block's JSON line or binary frame was read.
pub(crate) enum BlockPosition {
    Json(BlockJsonCursor),
    Binary { offset: usize, is_at_end: bool },
}

impl BlockPosition {
    /// A binary response starts at `frame_offset`.
    pub fn new(format: Format, frame_offset: usize) -> Self {
        match format {
            Format::Json => Self::Json(BlockJsonCursor::default()),
            Format::Binary => Self::Binary {
                offset: frame_offset,
                is_at_end: false,
            },
        }
    }

    pub fn is_at_end(&self) -> bool {
        match self {
            Self::Json(cursor) => cursor.is_at_end(),
            Self::Binary { is_at_end, .. } => *is_at_end,
        }
    }
}

enum Content {
    /// It does not keep the block from leaving the cache.
    Recent(Weak<RecentBlock>),
    StoredBlock(Charged<Arc<FinalizedBlock>>),
    StoredFrame(Charged<Vec<u8>>),
}

pub(crate) struct BlockSource {
    pub slot: Slot,
    pub format: Format,
    /// A block that is repaired from a peer can get another certificate.
    pub certificate_hash: Hash,
    content: Content,
}

fn encode_frame(block: &FinalizedBlock) -> Vec<u8> {
    BlockStreamItem::Block(block.clone()).encode()
}

fn hash_certificate(block: &FinalizedBlock) -> Hash {
    let bytes = borsh::to_vec(&block.certificate).expect("sequence lengths fit their prefixes");
    Hash::compute(&[&bytes])
}

fn encode_json_part(block: &FinalizedBlock, cursor: &mut BlockJsonCursor) -> Vec<u8> {
    let mut part = Vec::with_capacity(BLOCK_CHUNK_BYTES);
    cursor.append_part(block, MIN_JSON_PART_BYTES, &mut part);
    part.shrink_to_fit();
    part
}

/// Encodes as many parts as the memory for shared buffers holds.
fn encode_shared_json(block: &FinalizedBlock, memory: &ConnectionMemory) -> SharedJson {
    let (mut parts, mut cursor) = (SharedJson::new(), BlockJsonCursor::default());
    while !cursor.is_at_end() {
        let start = cursor;
        let Some(part) = memory.share_buffer(encode_json_part(block, &mut cursor).into()) else {
            break;
        };
        parts.insert(start, (part, cursor));
    }
    parts
}

/// Copies the chunk at `offset`, because a slice in the connection's buffer would pin all of `frame`.
fn read_frame_chunk(frame: &[u8], offset: &mut usize, is_at_end: &mut bool) -> Bytes {
    let start = *offset;
    *offset = frame.len().min(start + BLOCK_CHUNK_BYTES);
    *is_at_end = *offset == frame.len();
    Bytes::copy_from_slice(&frame[start..*offset])
}

fn read_json_chunk(
    block: &FinalizedBlock,
    cursor: &mut BlockJsonCursor,
    caller: &Caller,
) -> Result<Bytes, ApiError> {
    let part = encode_json_part(block, cursor);
    if part.len() <= BLOCK_CHUNK_BYTES {
        return Ok(part.into());
    }
    let memory = &caller.connection.memory;
    Charged::build(memory, part.len(), Priority::Completion, || part).map(Bytes::from)
}

impl BlockSource {
    /// Opens the block of a published `slot`. Readers near the tip share one encoding.
    pub async fn open(
        state: &State,
        caller: &Caller,
        slot: Slot,
        format: Format,
    ) -> Result<Self, ApiError> {
        let memory = caller.connection.memory.clone();
        let recent = state.chain.get_recent_block(slot).map(|recent| {
            let needs_json = format == Format::Json && recent.json.get().is_none();
            (
                hash_certificate(&recent.block),
                Arc::downgrade(&recent),
                needs_json,
            )
        });
        let (certificate_hash, content) = if let Some((hash, recent, needs_json)) = recent {
            if needs_json {
                let recent = recent.clone();
                let job = move || {
                    if let Some(recent) = recent.upgrade() {
                        (recent.json).get_or_init(|| encode_shared_json(&recent.block, &memory));
                    }
                };
                caller.run_job(WorkClass::Tip, job).await?;
            }
            (hash, Content::Recent(recent))
        } else {
            let (block, permit) = state.chain.load_stored_block(caller, slot).await?;
            let hash = hash_certificate(&block);
            let content = match format {
                Format::Json => Content::StoredBlock(Charged::with_spare_memory_or_permit(
                    &memory,
                    count_block_bytes(&block),
                    permit,
                    block,
                )),
                Format::Binary => {
                    let job = move || {
                        let frame = encode_frame(&block);
                        Charged::with_spare_memory_or_permit(&memory, frame.len(), permit, frame)
                    };
                    Content::StoredFrame(caller.run_job(WorkClass::Query, job).await?)
                }
            };
            (hash, content)
        };
        Ok(Self {
            slot,
            format,
            certificate_hash,
            content,
        })
    }

    /// Returns the chunk at `position` and advances that, or `None` if the block has left the cache.
    pub fn read_chunk(
        &self,
        position: &mut BlockPosition,
        caller: &Caller,
    ) -> Result<Option<Bytes>, ApiError> {
        use BlockPosition::{Binary, Json};
        let recent = match &self.content {
            Content::Recent(recent) => recent.upgrade(),
            Content::StoredBlock(_) | Content::StoredFrame(_) => None,
        };
        Ok(Some(match (&self.content, recent, position) {
            (_, Some(recent), Json(cursor)) => {
                match recent.json.get().and_then(|parts| parts.get(cursor)) {
                    Some((part, end)) => {
                        *cursor = *end;
                        part.clone()
                    }
                    None => read_json_chunk(&recent.block, cursor, caller)?,
                }
            }
            (_, Some(recent), Binary { offset, is_at_end }) => {
                // This is one copy of the block. A job would return behind the block's responses.
                let frame = recent.frame.get_or_init(|| encode_frame(&recent.block));
                read_frame_chunk(frame, offset, is_at_end)
            }
            (Content::StoredBlock(block), _, Json(cursor)) => {
                read_json_chunk(block, cursor, caller)?
            }
            (Content::StoredFrame(frame), _, Binary { offset, is_at_end }) => {
                read_frame_chunk(frame, offset, is_at_end)
            }
            _ => return Ok(None),
        }))
    }
}
