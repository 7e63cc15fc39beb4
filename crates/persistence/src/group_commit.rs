//! Group commit (V1): the WAL requests of consecutive outputs share one fsync.

use std::collections::VecDeque;

use delmora_core::{LogEntry, Record, SyncId};
use delmora_storage::{BatchStager, Wal, WalError};
use delmora_types::Slot;

use crate::wal_payload::{Payload, build_payloads};

/// A driver adds nothing to a group of this size, and waits for the disk instead.
pub const MAX_GROUP_BYTES: usize = 32 << 20;
/// Records are written without an fsync request once they have this size.
const MAX_UNSYNCED_BYTES: usize = 4 << 20;

/// The WAL requests of one or more outputs.
#[derive(Default)]
pub struct WalGroup {
    pub records: Vec<LogEntry>,
    pub sync: Option<SyncId>,
    pub prune_through: Option<Slot>,
    record_bytes: usize,
}

impl WalGroup {
    /// Returns the group of one output.
    pub fn new(records: Vec<LogEntry>, sync: Option<SyncId>, prune_through: Option<Slot>) -> Self {
        let measure_entry = |entry: &LogEntry| {
            size_of::<LogEntry>()
                + borsh::object_length(&entry.record).expect("records are encodable")
        };
        Self {
            record_bytes: records.iter().map(measure_entry).sum(),
            records,
            sync,
            prune_through,
        }
    }

    /// Adds the requests of a later output.
    pub fn append_group(&mut self, later: Self) {
        self.records.extend(later.records);
        self.record_bytes += later.record_bytes;
        self.sync = later.sync.or(self.sync);
        self.prune_through = later.prune_through.or(self.prune_through);
    }

    /// Returns whether to write the group. Records alone are not urgent, and neither is pruning.
    pub fn is_due(&self) -> bool {
        self.sync.is_some() || self.record_bytes >= MAX_UNSYNCED_BYTES
    }

    /// See [`MAX_GROUP_BYTES`]. A full group is due.
    pub fn is_full(&self) -> bool {
        self.record_bytes >= MAX_GROUP_BYTES
    }
}

/// Writes groups to the WAL, and their batches to the archive where that is possible.
pub struct GroupWriter {
    wal: Wal,
    stager: Option<BatchStager>,
    unappended_payloads: VecDeque<(Slot, Payload)>,
    sync: Option<SyncId>,
    prune_through: Option<Slot>,
    /// The last [`Record::Rejoin`] that this writer appended has an override in effect (R6.4).
    is_loss_overridden: bool,
}

impl GroupWriter {
    /// Without `stager`, the WAL holds every batch.
    pub fn new(wal: Wal, stager: Option<BatchStager>) -> Self {
        Self {
            wal,
            stager,
            unappended_payloads: VecDeque::new(),
            sync: None,
            prune_through: None,
            is_loss_overridden: false,
        }
    }

    /// Stages the batches of `group`. [`Self::sync_records`] and then [`Self::prune_records`] finish it.
    pub fn start_group(&mut self, group: WalGroup) {
        self.unappended_payloads
            .extend(build_payloads(group.records, self.stager.as_mut()));
        self.sync = group.sync.or(self.sync);
        self.prune_through = group.prune_through.or(self.prune_through);
    }

    /// Makes the records of all started groups durable, and returns the request to confirm.
    pub fn sync_records(&mut self) -> Result<Option<SyncId>, WalError> {
        let mut bytes = Vec::new();
        while let Some((retain_through, payload)) = self.unappended_payloads.front() {
            if self.wal.get_unsynced_bytes() >= MAX_GROUP_BYTES {
                self.wal.sync()?;
            }
            bytes.clear();
            payload.encode(&mut bytes);
            self.wal.append(retain_through.0, &bytes)?;
            if let Payload::Record(Record::Rejoin(state)) = payload {
                self.is_loss_overridden = state.is_override_in_effect();
            }
            self.unappended_payloads.pop_front();
        }
        self.wal.sync()?;
        if self.is_loss_overridden {
            // The next start would count the same loss again, without a quorum to set a floor.
            self.wal.remove_damage_marker()?;
        }
        Ok(self.sync.take())
    }

    /// Releases the records that the started groups have declared obsolete.
    pub fn prune_records(&mut self) -> Result<(), WalError> {
        assert!(
            self.unappended_payloads.is_empty(),
            "records may supersede the pruned ones"
        );
        if let Some(slot) = self.prune_through {
            self.wal.prune(slot.0)?;
            self.prune_through = None;
        }
        Ok(())
    }

    /// Returns the size of the WAL's files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.wal.get_disk_bytes()
    }
}
