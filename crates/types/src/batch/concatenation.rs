//! Joins batches without decoding or hashing their bodies again.

use std::sync::{Arc, OnceLock};

use super::{Batch, Contents, Layout, RunLocation, TransferLocation};
use crate::TransferRef;

impl Batch {
    /// Returns the batch of the transfers of `parts`, in order.
    ///
    /// # Panics
    /// If `parts` is empty or one of them holds a record.
    pub fn concatenate(parts: &[&Self]) -> Self {
        if let [part] = parts {
            return (*part).clone();
        }
        if parts.windows(2).any(|pair| pair[1].continues_run(pair[0])) {
            let transfers = parts.iter().flat_map(|part| part.iter());
            let transfers = Vec::from_iter(transfers.map(TransferRef::to_transfer));
            return Self::from_transfers(&transfers).expect("the parts have transfers");
        }
        let transfer_count = parts.iter().map(|part| part.get_transfer_count()).sum();
        let mut bytes = Vec::with_capacity(parts.iter().map(|part| part.get_byte_size()).sum());
        let mut body_hashes = Vec::with_capacity(transfer_count);
        let mut layout = Layout {
            transfers: Vec::with_capacity(transfer_count),
            runs: Vec::with_capacity(parts.iter().map(|part| part.0.layout.runs.len()).sum()),
            ..Layout::default()
        };
        for part in parts {
            layout.append_layout(&part.0.layout, bytes.len());
            bytes.extend_from_slice(part.as_bytes());
            body_hashes.extend_from_slice(part.get_body_hashes());
        }
        Self(Arc::new(Contents {
            digest: OnceLock::new(),
            tree: OnceLock::new(),
            bytes: bytes.into(),
            layout,
            body_hashes: body_hashes.into(),
        }))
    }

    /// Returns whether the canonical encoding merges the first run into the last one of `previous`.
    fn continues_run(&self, previous: &Self) -> bool {
        let last_index = previous.get_transfer_count().saturating_sub(1);
        let (first, last) = (self.get_transfer(0), previous.get_transfer(last_index));
        let (first, last) = first.zip(last).expect("a part holds no record");
        first.is_continuation_of(last)
    }
}

impl Layout {
    /// Appends the layout of bytes that start at `offset`.
    fn append_layout(&mut self, other: &Self, offset: usize) {
        let (run_count, transfer_count) = (self.runs.len() as u32, self.transfers.len() as u32);
        self.single_count += other.single_count;
        for &(debtor, end, ids) in &other.debtor_ends {
            self.extend_debtor(debtor, transfer_count + end, ids);
        }
        (self.transfers).extend(other.transfers.iter().map(|location| TransferLocation {
            offset: location.offset + offset as u32,
            run_index: location.run_index + run_count,
            ..*location
        }));
        self.runs.extend(other.runs.iter().map(|run| RunLocation {
            range: run.range.start + offset..run.range.end + offset,
            tree: OnceLock::new(),
        }));
    }
}
