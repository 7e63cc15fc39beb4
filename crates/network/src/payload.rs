//! The storage of a received message, from its first byte until it is processed.

use std::sync::Arc;

use bytes::Bytes;

use crate::Permit;
use crate::permit::ReceiveWindow;
use crate::spill::{SpillFile, SpillStore};

#[derive(Debug)]
enum Content {
    /// An allocation of the message's size, so retaining one message retains no other.
    Memory(Vec<u8>),
    File(SpillFile),
}

/// The content of a received message.
#[derive(Debug)]
pub struct Payload {
    byte_count: usize,
    content: Content,
}

impl Payload {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether it is in a file, so that [`Self::load_bytes`] can block.
    pub fn is_spilled(&self) -> bool {
        matches!(self.content, Content::File(_))
    }

    /// Returns the content, given the message's `permit`. A spilled one first waits until the permit
    /// of the lane's previous spilled message is dropped. After a disk error it returns `None` and
    /// the connection closes, so that the sender gets a `Reset`.
    pub fn load_bytes(self, permit: &mut Permit) -> Option<Bytes> {
        match self.content {
            Content::Memory(bytes) => Some(bytes.into()),
            Content::File(file) => {
                permit.acquire_load_lock();
                let result = file.start_read(0..self.byte_count, || {}).recv().ok()?;
                result
                    .map(Bytes::from)
                    .map_err(|error| permit.report_loss(error))
                    .ok()
            }
        }
    }
}

/// A message whose last byte has not arrived.
pub(crate) struct PartialMessage {
    payload: Payload,
    permit: Permit,
}

impl PartialMessage {
    pub fn new(byte_count: usize, window: &Arc<ReceiveWindow>, store: &SpillStore) -> Self {
        let (content, memory_bytes) = match window.has_memory_for(byte_count) {
            true => (Content::Memory(Vec::with_capacity(byte_count)), byte_count),
            false => (Content::File(store.create_file()), 0),
        };
        Self {
            payload: Payload {
                byte_count,
                content,
            },
            permit: window.reserve_memory(memory_bytes),
        }
    }

    pub fn append_bytes(&mut self, bytes: &[u8], window: &Arc<ReceiveWindow>) {
        match &mut self.payload.content {
            Content::Memory(content) => content.extend_from_slice(bytes),
            Content::File(file) => {
                let permit = window.reserve_memory(bytes.len()).charge_window();
                file.append_bytes(Bytes::copy_from_slice(bytes), Some(permit));
            }
        }
    }

    /// A spilled message fills the window, so a link has one file at a time.
    pub fn complete_message(self) -> (Payload, Permit) {
        match self.payload.is_spilled() {
            true => (self.payload, self.permit.fill_window()),
            false => (self.payload, self.permit.charge_window()),
        }
    }
}
