//! The length of the texts in refusals.

/// The longest `detail` of a [`super::Problem`]. A client truncates a longer one.
pub const MAX_DETAIL_BYTES: usize = 1000;

/// Replaces the middle of a `message` that exceeds `max_bytes`. A decoder's message quotes the
/// other side's input with escapes, at up to six times its size.
pub fn truncate_message(message: String, max_bytes: usize) -> String {
    const ELLIPSIS: &str = "...";
    if message.len() <= max_bytes {
        return message;
    }
    let part_bytes = (max_bytes - ELLIPSIS.len()) / 2;
    let head = &message[..message.floor_char_boundary(part_bytes)];
    let tail = &message[message.ceil_char_boundary(message.len() - part_bytes)..];
    [head, ELLIPSIS, tail].concat()
}
