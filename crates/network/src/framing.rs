//! Message framing: a big-endian `u32` length, then the payload.

use std::{io, mem};

use bytes::{Buf, Bytes};

pub(crate) const PREFIX_BYTES: usize = size_of::<u32>();

/// Serializes messages into chunks of bounded size.
#[derive(Default)]
pub(crate) struct Encoder {
    /// The part of the current payload that did not fit into the previous chunk.
    remainder: Bytes,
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
                chunk.extend_from_slice(&(payload.len() as u32).to_be_bytes());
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
}

/// Reassembles messages from a byte stream. Each payload has an allocation of its own size, so
/// retaining one does not retain others.
#[derive(Default)]
pub(crate) struct Decoder {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    payload: Vec<u8>,
}

impl Decoder {
    /// Consumes `input` up to the end of the next message, and returns that message if complete.
    pub fn decode_message(
        &mut self,
        input: &mut &[u8],
        limit_bytes: usize,
    ) -> io::Result<Option<Bytes>> {
        self.prefix_length += io::Read::read(input, &mut self.prefix[self.prefix_length..])?;
        if self.prefix_length < PREFIX_BYTES {
            return Ok(None);
        }
        let payload_bytes = u32::from_be_bytes(self.prefix) as usize;
        if payload_bytes > limit_bytes {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("message length {payload_bytes} exceeds the limit of {limit_bytes} bytes"),
            ));
        }
        let missing_bytes = payload_bytes - self.payload.len();
        let byte_count = missing_bytes.min(input.len());
        self.payload.reserve_exact(missing_bytes);
        self.payload.extend_from_slice(&input[..byte_count]);
        input.advance(byte_count);
        if byte_count < missing_bytes {
            return Ok(None);
        }
        self.prefix_length = 0;
        Ok(Some(mem::take(&mut self.payload).into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn messages_survive_any_chunk_and_read_size(
            payloads in vec(vec(any::<u8>(), 0..40), 0..20),
            chunk_bytes in 1..100usize,
            read_bytes in 1..50usize,
        ) {
            let mut queue = payloads.iter().cloned().map(Bytes::from);
            let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
            let (mut chunk, mut decoded) = (Vec::new(), Vec::new());
            while encoder.fill_chunk(&mut chunk, chunk_bytes, || queue.next()) > 0 || !chunk.is_empty() {
                prop_assert!(chunk.len() < chunk_bytes + PREFIX_BYTES);
                for mut input in chunk.chunks(read_bytes) {
                    while !input.is_empty() {
                        decoded.extend(decoder.decode_message(&mut input, 39)?);
                    }
                }
            }
            prop_assert_eq!(decoded, payloads);
        }
    }
}
