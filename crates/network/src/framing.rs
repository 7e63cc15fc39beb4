//! Message framing: a big-endian `u32` length, then the payload. With the length's highest bit set,
//! the payload is padding, which the decoder skips. A prefix with all bits set is a keepalive.

use std::{io, mem};

use bytes::{Buf, Bytes};

/// The most that one link reads or writes before the other links have their turn. It also bounds
/// the output that a blocked stream retains.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;
const PREFIX_BYTES: usize = size_of::<u32>();
const PADDING_FLAG: u32 = 1 << 31;
/// The padding of one connection in one direction, prefixes included. No peer budget covers it.
const MAX_PADDING_BYTES: usize = 2 << 20;
const KEEPALIVE_PREFIX: u32 = u32::MAX;
/// The keepalives that a connection may carry beyond one per [`Decoder::allow_keepalive`].
const SPARE_KEEPALIVE_COUNT: u64 = 1024;

pub(crate) fn encode_prefix(payload: &[u8]) -> [u8; PREFIX_BYTES] {
    (payload.len() as u32).to_be_bytes()
}

/// Serializes messages into chunks of bounded size.
#[derive(Default)]
pub(crate) struct Encoder {
    /// The part of the current payload that did not fit into the previous chunk.
    remainder: Bytes,
    padding_bytes: usize,
}

impl Encoder {
    /// Replaces `chunk` with about `limit_bytes` at most, taking payloads from `pop_message`.
    /// Returns the number of messages taken.
    pub fn fill_chunk(
        &mut self,
        chunk: &mut Vec<u8>,
        limit_bytes: usize,
        mut pop_message: impl FnMut() -> Option<Bytes>,
    ) -> u64 {
        chunk.clear();
        let mut message_count = 0;
        while chunk.len() < limit_bytes {
            let mut payload = mem::take(&mut self.remainder);
            if payload.is_empty() {
                let Some(next_payload) = pop_message() else {
                    break;
                };
                payload = next_payload;
                chunk.extend_from_slice(&encode_prefix(&payload));
                message_count += 1;
            }
            let byte_count = payload.len().min(limit_bytes.saturating_sub(chunk.len()));
            chunk.extend_from_slice(&payload[..byte_count]);
            if byte_count < payload.len() {
                payload.advance(byte_count);
                self.remainder = payload;
            }
        }
        message_count
    }

    /// Replaces `chunk` with a padding frame of `payload_bytes`, or with nothing in the middle of a
    /// message. Returns `None` if the frame would exceed the connection's limit.
    pub fn fill_padding(&mut self, chunk: &mut Vec<u8>, payload_bytes: usize) -> Option<()> {
        chunk.clear();
        let frame_bytes = PREFIX_BYTES + payload_bytes;
        if self.padding_bytes + frame_bytes > MAX_PADDING_BYTES {
            return None;
        }
        if payload_bytes > 0 && self.remainder.is_empty() {
            self.padding_bytes += frame_bytes;
            chunk.extend((PADDING_FLAG | payload_bytes as u32).to_be_bytes());
            chunk.resize(frame_bytes, 0);
        }
        Some(())
    }

    /// Returns a keepalive frame, or `None` in the middle of a message.
    pub fn encode_keepalive(&self) -> Option<[u8; PREFIX_BYTES]> {
        (self.remainder.is_empty()).then_some(KEEPALIVE_PREFIX.to_be_bytes())
    }
}

/// The next bytes of a message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fragment<'a> {
    pub bytes: &'a [u8],
    /// Of the whole message.
    pub payload_bytes: usize,
    pub is_last: bool,
}

/// Splits a byte stream into the fragments of its messages.
#[derive(Default)]
pub(crate) struct Decoder {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    /// Of all complete padding frames.
    padding_bytes: usize,
    /// Of the current frame's payload.
    consumed_bytes: usize,
    keepalive_count: u64,
    allowed_keepalive_count: u64,
}

impl Decoder {
    /// Raises the limit on keepalives by one. No peer budget covers them.
    pub fn allow_keepalive(&mut self) {
        self.allowed_keepalive_count += 1;
    }

    /// Consumes `input` up to the end of the current frame, and returns what it had of a message.
    pub fn decode_fragment<'a>(
        &mut self,
        input: &mut &'a [u8],
        limit_bytes: usize,
    ) -> io::Result<Option<Fragment<'a>>> {
        self.prefix_length += io::Read::read(input, &mut self.prefix[self.prefix_length..])?;
        if self.prefix_length < PREFIX_BYTES {
            return Ok(None);
        }
        let prefix = u32::from_be_bytes(self.prefix);
        if prefix == KEEPALIVE_PREFIX {
            return self.skip_keepalive().map(|()| None);
        }
        let payload_bytes = (prefix & !PADDING_FLAG) as usize;
        if prefix & PADDING_FLAG != 0 {
            return self.skip_padding(input, payload_bytes).map(|()| None);
        }
        if payload_bytes > limit_bytes {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("message length {payload_bytes} exceeds the limit of {limit_bytes} bytes"),
            ));
        }
        Ok(Some(self.take_fragment(input, payload_bytes)))
    }

    fn take_fragment<'a>(&mut self, input: &mut &'a [u8], payload_bytes: usize) -> Fragment<'a> {
        let (bytes, rest) = input.split_at((payload_bytes - self.consumed_bytes).min(input.len()));
        *input = rest;
        self.consumed_bytes += bytes.len();
        let is_last = self.consumed_bytes == payload_bytes;
        if is_last {
            (self.prefix_length, self.consumed_bytes) = (0, 0);
        }
        Fragment {
            bytes,
            payload_bytes,
            is_last,
        }
    }

    fn skip_keepalive(&mut self) -> io::Result<()> {
        self.prefix_length = 0;
        self.keepalive_count += 1;
        let max_count = self.allowed_keepalive_count + SPARE_KEEPALIVE_COUNT;
        if self.keepalive_count > max_count {
            let message = format!("the keepalives exceed the limit of {max_count}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    fn skip_padding(&mut self, input: &mut &[u8], payload_bytes: usize) -> io::Result<()> {
        let padding_bytes = self.padding_bytes + PREFIX_BYTES + payload_bytes;
        if padding_bytes > MAX_PADDING_BYTES {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "padding of {padding_bytes} bytes exceeds the limit of {MAX_PADDING_BYTES}"
                ),
            ));
        }
        if self.take_fragment(input, payload_bytes).is_last {
            self.padding_bytes = padding_bytes;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn both_ends_enforce_the_same_padding_limit() {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        let mut chunk = Vec::new();
        for _ in 0..2 {
            let payload_bytes = MAX_PADDING_BYTES / 2 - PREFIX_BYTES;
            encoder.fill_padding(&mut chunk, payload_bytes).unwrap();
            assert_eq!(decoder.decode_fragment(&mut &chunk[..], 0).unwrap(), None);
        }
        assert_eq!(encoder.fill_padding(&mut chunk, 1), None);
        let empty_frame = PADDING_FLAG.to_be_bytes();
        assert!(decoder.decode_fragment(&mut &empty_frame[..], 0).is_err());
    }

    #[test]
    fn keepalives_are_limited_to_their_allowance() {
        let (frame, mut decoder) = (
            Encoder::default().encode_keepalive().unwrap(),
            Decoder::default(),
        );
        decoder.allow_keepalive();
        for _ in 0..=SPARE_KEEPALIVE_COUNT {
            assert_eq!(decoder.decode_fragment(&mut &frame[..], 0).unwrap(), None);
        }
        assert!(decoder.decode_fragment(&mut &frame[..], 0).is_err());
    }

    proptest! {
        #[test]
        fn messages_survive_any_chunk_and_read_size(
            payloads in vec(vec(any::<u8>(), 0..40), 0..20),
            chunk_bytes in 1..100usize,
            read_bytes in 1..50usize,
            padding_bytes in 0..20usize,
        ) {
            let mut queue = payloads.iter().cloned().map(Bytes::from);
            let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
            let (mut chunk, mut partial, mut decoded) = (Vec::new(), Vec::<u8>::new(), Vec::new());
            while encoder.fill_chunk(&mut chunk, chunk_bytes, || queue.next()) > 0 || !chunk.is_empty() {
                prop_assert!(chunk.len() < chunk_bytes + PREFIX_BYTES);
                let mut padding = Vec::new();
                encoder.fill_padding(&mut padding, padding_bytes).unwrap();
                chunk.extend(padding);
                chunk.extend(encoder.encode_keepalive().into_iter().flatten().filter(|_| padding_bytes % 2 == 1));
                for mut input in chunk.chunks(read_bytes) {
                    while !input.is_empty() {
                        if let Some(fragment) = decoder.decode_fragment(&mut input, 39)? {
                            partial.extend(fragment.bytes);
                            decoded.extend(fragment.is_last.then(|| mem::take(&mut partial)));
                        }
                    }
                }
            }
            prop_assert_eq!(decoded, payloads);
        }
    }
}
