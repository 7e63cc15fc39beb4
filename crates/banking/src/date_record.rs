//! Remembers a deadline of each submission, so that a file with a new date is recognized at any age.
//!
//! `dates/NETWORK_ID/XX.v1` lists `digest (16) ‖ deadline_ms be64`. The digest is that of a file's
//! sorted keys, and `XX` its first byte. One deadline suffices, because one used id stops a file.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use delmora_types::{Hash, TransferKey};

use crate::network::Network;
use crate::state_file::{ID_BYTES, append_entries, decode_entries, describe_failure, encode_entry};

/// The earlier submissions of one set of ids from this machine.
pub(crate) struct DateRecord {
    path: PathBuf,
    digest: [u8; ID_BYTES],
    pub deadlines_ms: Vec<u64>,
}

impl DateRecord {
    pub fn open(network: &Network, keys: impl Iterator<Item = TransferKey>) -> Result<Self> {
        let mut keys = Vec::from_iter(keys.map(|key| (key.debtor_member.0.to_be_bytes(), key.id)));
        keys.sort_unstable();
        let bytes = Vec::from_iter(
            keys.iter()
                .flat_map(|(debtor, id)| debtor.iter().chain(id))
                .copied(),
        );
        let hash = Hash::compute(&[&bytes]);
        let digest = std::array::from_fn(|index| hash.0[index]);
        let path = (network.state_directory.join("dates"))
            .join(network.get_configuration().get_network_id().to_string())
            .join(format!("{:02x}.v1", digest[0]));
        let bytes = match std::fs::read(&path) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Vec::new()
            }
            result => result.with_context(|| describe_failure("read", &path))?,
        };
        let entries = decode_entries(&bytes).filter(|entry| entry.0 == digest);
        Ok(Self {
            deadlines_ms: entries.map(|(_, deadline_ms)| deadline_ms).collect(),
            path,
            digest,
        })
    }

    /// Durably adds the deadline of a row that is about to be sent.
    pub fn append_deadline(self, deadline_ms: u64) -> Result<()> {
        if self.deadlines_ms.contains(&deadline_ms) {
            return Ok(());
        }
        append_entries(&self.path, &encode_entry(self.digest, deadline_ms))
    }
}
