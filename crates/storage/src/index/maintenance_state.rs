//! What the maintenance keeps between its steps.

use super::manifest::ManifestFiles;
use super::merge::Merge;

/// Small and large merges run side by side, so that the root never waits for a shard.
#[derive(Default)]
pub(super) struct MergeQueue {
    pub merge: Option<Merge>,
    /// The entries by which the merge is behind its pace.
    pub due_entry_count: u64,
}

pub(super) struct MaintenanceState {
    pub files: ManifestFiles,
    /// For small merges, and for large ones.
    pub queues: [MergeQueue; 2],
    /// The count of insertions that the queues have been charged for.
    pub paced_insertion_count: u64,
    pub idle_step_count: u64,
}

impl MaintenanceState {
    pub fn new(files: ManifestFiles) -> Self {
        Self {
            files,
            queues: Default::default(),
            paced_insertion_count: 0,
            idle_step_count: 0,
        }
    }
}
