//! Looks up a batch's keys while its signatures are checked, so that execution waits for no read.

use std::sync::mpsc::{self, SyncSender};

use delmora_storage::LedgerReader;
use delmora_types::{Batch, TransferKey};

use crate::Error;
use crate::threads::Threads;

/// Later groups are dropped, and execution reads their keys itself.
const MAX_QUEUED_GROUP_COUNT: usize = 64;

/// Dropping the last clone stops the thread.
#[derive(Clone)]
pub(crate) struct Prefetcher(SyncSender<Vec<TransferKey>>);

impl Prefetcher {
    pub fn start(threads: &mut Threads, reader: LedgerReader) -> Result<Self, Error> {
        let (sender, receiver) = mpsc::sync_channel::<Vec<_>>(MAX_QUEUED_GROUP_COUNT);
        threads.spawn_thread("index-prefetch", move || {
            for keys in receiver {
                // Execution repeats a failed lookup, and reports the error.
                let _ = reader.prefetch_keys(&keys);
            }
        })?;
        Ok(Self(sender))
    }

    /// It never blocks.
    pub fn prefetch_keys<'a>(&self, batches: impl Iterator<Item = &'a Batch>) {
        let mut keys = Vec::new();
        for batch in batches {
            batch.prefetch_bytes();
            batch.append_index_keys(&mut keys);
        }
        if !keys.is_empty() {
            let _ = self.0.try_send(keys);
        }
    }
}
