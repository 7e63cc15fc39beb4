//! The sizes of the memory budgets that all peers share. Each holds what honest peers cause at the
//! chain's capacity, so that only faulty ones make the network use files or close connections.

use crate::Lane;

const MIN_LANE_BYTES: usize = 6 << 20;
const MIN_UNREAD_BYTES: usize = 64 << 20;
/// The blocks that a validator requests at once when they are large (R10).
const REQUESTED_BLOCK_COUNT: usize = 12;
/// Beyond this size it requests fewer, down to half as many.
const LARGE_REQUESTED_BYTES: usize = 192_000_000;
/// The memory of all send queues, as a multiple of the capacity of a live one: that of one peer.
pub(crate) const SEND_MEMORY_FACTOR: usize = 4;

/// Returns the budget for the incomplete and the unprocessed messages of all links of `lane`.
pub(crate) fn get_lane_bytes(lane: Lane, max_block_bytes: usize) -> usize {
    let requested_bytes = REQUESTED_BLOCK_COUNT * max_block_bytes;
    MIN_LANE_BYTES.max(match lane {
        Lane::Consensus => 0,
        Lane::Batch => 2 * max_block_bytes,
        Lane::Sync => (requested_bytes.min(LARGE_REQUESTED_BYTES)).max(requested_bytes / 2),
    })
}

/// Returns the budget for the kernel's receive queues of all links.
pub(crate) fn get_unread_bytes(max_block_bytes: usize) -> usize {
    MIN_UNREAD_BYTES.max(REQUESTED_BLOCK_COUNT * max_block_bytes)
}

/// Returns the capacity of a send queue of live messages, unless one message is longer.
pub(crate) fn get_send_queue_bytes(max_block_bytes: usize) -> usize {
    3 * max_block_bytes + (512 << 10)
}

/// Returns the budgets of the received and the unsent messages together.
pub fn get_max_message_memory_bytes(max_block_bytes: usize) -> usize {
    let receive_bytes = Lane::ALL.map(|lane| get_lane_bytes(lane, max_block_bytes));
    receive_bytes.iter().sum::<usize>() + SEND_MEMORY_FACTOR * get_send_queue_bytes(max_block_bytes)
}
