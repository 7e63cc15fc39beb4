//! Remembers the deadline of each sent row, so that its id with a new date is recognized at any age.
//!
//! `dates/NETWORK_ID/XX.v1` lists `digest (16) ‖ deadline_ms be64`. The digest is that of a row's key, and
//! `XX` its first byte. Older entries have the digest of all sorted keys of a file, and one of its deadlines.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use delmora_types::{Hash, TransferKey};

use crate::network::Network;
use crate::state_file::{ID_BYTES, append_entries, decode_entries, describe_failure, encode_entry};

type Digest = [u8; ID_BYTES];

/// The earlier submissions of one file's ids from this machine.
pub(crate) struct DateRecord {
    directory: PathBuf,
    file_digest: Digest,
    deadlines_ms: HashMap<Digest, Vec<u64>>,
}

fn compute_digest(sorted_keys: &[TransferKey]) -> Digest {
    let encode_key =
        |key: &TransferKey| key.debtor_member.0.to_be_bytes().into_iter().chain(key.id);
    let hash = Hash::compute(&[&Vec::from_iter(sorted_keys.iter().flat_map(encode_key))]);
    std::array::from_fn(|index| hash.0[index])
}

impl DateRecord {
    pub fn open(network: &Network, keys: impl Iterator<Item = TransferKey>) -> Result<Self> {
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable_by_key(|key| (key.debtor_member.0, key.id));
        let file_digest = compute_digest(&keys);
        let digests = keys.chunks(1).map(compute_digest).chain([file_digest]);
        let mut record = Self {
            directory: (network.state_directory.join("dates"))
                .join(network.get_configuration().get_network_id().to_string()),
            file_digest,
            deadlines_ms: digests.map(|digest| (digest, Vec::new())).collect(),
        };
        for prefix in BTreeSet::from_iter(record.deadlines_ms.keys().map(|digest| digest[0])) {
            let path = record.build_path(prefix);
            let bytes = match std::fs::read(&path) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
                {
                    continue;
                }
                result => result.with_context(|| describe_failure("read", &path))?,
            };
            for (digest, deadline_ms) in decode_entries(&bytes) {
                (record.deadlines_ms.entry(digest))
                    .and_modify(|times_ms| times_ms.push(deadline_ms));
            }
        }
        Ok(record)
    }

    fn build_path(&self, prefix: u8) -> PathBuf {
        self.directory.join(format!("{prefix:02x}.v1"))
    }

    /// Returns the deadlines under which `key`, one of those given to [`Self::open`], may have been sent.
    pub fn list_deadlines(&self, key: TransferKey) -> Vec<u64> {
        let digests = BTreeSet::from([compute_digest(&[key]), self.file_digest]);
        Vec::from_iter(
            digests
                .iter()
                .flat_map(|digest| &self.deadlines_ms[digest])
                .copied(),
        )
    }

    /// Durably adds the key and the deadline of each row that is about to be sent.
    pub fn append_deadlines(self, rows: impl Iterator<Item = (TransferKey, u64)>) -> Result<()> {
        let mut contents = BTreeMap::<u8, Vec<u8>>::new();
        for (key, deadline_ms) in rows {
            let digest = compute_digest(&[key]);
            if !self.deadlines_ms[&digest].contains(&deadline_ms) {
                (contents.entry(digest[0]).or_default()).extend(encode_entry(digest, deadline_ms));
            }
        }
        (contents.iter())
            .try_for_each(|(prefix, bytes)| append_entries(&self.build_path(*prefix), bytes))
    }
}
