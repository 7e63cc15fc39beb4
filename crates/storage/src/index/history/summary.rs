//! The summary of the history in the cold store.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::ChainLink;

use super::{History, HistoryItem};
use crate::index::KeyListSource;
use crate::index::gap::Gap;
use crate::index::interval::Interval;
use crate::index::manifest::Manifest;
use crate::index::trailer::{
    append_version_5_trailer, decode_version_5_trailer, decode_with_trailer, encode_with_trailer,
};
use crate::{Result, StorageError};

/// The object that lists the history in the cold store.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    /// `history` has every entry with a lower `retain_until_ms`.
    pub(super) complete_below_ms: u64,
    pub(super) history: History,
    /// The tip of its writer, which identifies the chain of `history`. `None` before version 5.
    #[borsh(skip)]
    pub(super) link: Option<ChainLink>,
}

impl Summary {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self {
            link: decode_version_5_trailer(bytes).flatten(),
            ..decode_with_trailer::<Self, ()>(bytes)?.body
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_with_trailer(self, &());
        append_version_5_trailer(&mut bytes, &self.link);
        bytes
    }

    /// Returns whether `source` has a block with `link`. That must not follow the tip of `manifest`,
    /// which identifies the adopted history in the next summary.
    pub fn is_in_chain(&self, manifest: &Manifest, source: &dyn KeyListSource) -> Result<bool> {
        let Some(link) = self.link.filter(|link| link.slot <= manifest.tip.link.slot) else {
            return Ok(false);
        };
        match source.read_key_list(link.slot) {
            Err(StorageError::Corrupt { .. } | StorageError::NotFound { .. }) => Ok(false),
            result => Ok(result?.0 == link),
        }
    }

    /// Returns the gap that `manifest` needs when it takes the lost files of this summary. An index
    /// from a backup still relies on them, and this summary replaces only their older entries.
    pub fn build_gap_of_lost_files(&self, manifest: &Manifest) -> Option<Gap> {
        let mut new_ids = self.history.lost_ids.clone();
        new_ids.retain(|id| !manifest.history.lost_ids.contains(id));
        // A live entry never depends on history.
        let dead = Interval::new(self.complete_below_ms, manifest.tip.next_start_ms - 1)?;
        Some(Gap {
            slots: Interval::FULL,
            positions: Interval::FULL,
            retention: (manifest.history.find_retention_of_files(&new_ids))?.intersect(dead)?,
        })
    }
}

#[derive(Default)]
pub(in crate::index) struct UploadState {
    /// The stored summary, once it has been read.
    pub(super) summary: Option<Summary>,
    pub(super) step_count: u64,
    /// The newest adopted tables that no block has been compared with, or `None` until they are listed.
    pub(super) unchecked_tables: Option<Vec<HistoryItem>>,
    /// The items that have not been read since the scrub found a lost one.
    pub(super) unprobed_items: Vec<HistoryItem>,
}
