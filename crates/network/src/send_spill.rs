//! The memory budget of all send queues, and the files that hold a queue's end beyond it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::Receiver;

use bytes::Bytes;

use crate::framing::{CHUNK_BYTES, encode_prefix};
use crate::lane::MESSAGE_OVERHEAD_BYTES;
use crate::link::{LinkId, ReadyLinks};
use crate::spill::SpillFile;

/// The memory of unsent messages. Each counts once, whatever the number of its recipients.
#[derive(Debug, Default)]
pub(crate) struct SendMemory(Arc<AtomicUsize>);

impl SendMemory {
    pub fn get_used_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Returns `payload`, which is charged until its last clone is dropped.
    pub fn charge_payload(&self, payload: Bytes) -> Bytes {
        self.0
            .fetch_add(payload.len() + MESSAGE_OVERHEAD_BYTES, Relaxed);
        Bytes::from_owner(ChargedPayload(payload, Arc::clone(&self.0)))
    }
}

struct ChargedPayload(Bytes, Arc<AtomicUsize>);

impl AsRef<[u8]> for ChargedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for ChargedPayload {
    fn drop(&mut self) {
        self.1
            .fetch_sub(self.0.len() + MESSAGE_OVERHEAD_BYTES, Relaxed);
    }
}

/// Frames in a file. A queue appends them, and then a connection reads them.
#[derive(Debug)]
pub(crate) struct SpilledFrames {
    file: SpillFile,
    byte_count: usize,
    read_bytes: usize,
    pending_read: Option<Receiver<io::Result<Vec<u8>>>>,
    pub message_count: usize,
}

impl SpilledFrames {
    pub fn new(file: SpillFile) -> Self {
        Self {
            file,
            byte_count: 0,
            read_bytes: 0,
            pending_read: None,
            message_count: 0,
        }
    }

    /// The prefix is charged to `memory`, since each recipient of a payload has its own writes.
    pub fn append_message(&mut self, payload: &Bytes, memory: &SendMemory) {
        self.message_count += 1;
        for bytes in [
            memory.charge_payload(Bytes::copy_from_slice(&encode_prefix(payload))),
            payload.clone(),
        ] {
            self.byte_count += bytes.len();
            self.file.append_bytes(bytes, None);
        }
    }

    /// Returns the next chunk, which is empty until its read has ended. Then `link` becomes ready.
    /// Even an empty file is read, so that an overflow lasts until the earlier writes have ended.
    pub fn poll_chunk(
        &mut self,
        link: LinkId,
        ready_links: &Arc<ReadyLinks>,
    ) -> io::Result<Vec<u8>> {
        let chunk = match self.pending_read.as_ref().map(Receiver::try_recv) {
            Some(Ok(result)) => result?,
            Some(Err(_)) => return Ok(Vec::new()),
            None => Vec::new(),
        };
        self.read_bytes += chunk.len();
        if self.pending_read.take().is_none() || self.read_bytes < self.byte_count {
            let range = self.read_bytes..self.byte_count.min(self.read_bytes + CHUNK_BYTES);
            let ready_links = Arc::clone(ready_links);
            self.pending_read = Some(
                self.file
                    .start_read(range, move || ready_links.add_links(&[link])),
            );
        }
        Ok(chunk)
    }

    /// Returns whether the preceding [`Self::poll_chunk`] returned the last chunk.
    pub fn is_finished(&self) -> bool {
        self.pending_read.is_none()
    }
}
