//! The totals so far of a reconciliation, from which the same command resumes.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Genesis, Hash, Slot, print_diagnostic};
use tempfile::NamedTempFile;

use crate::export::Coverage;
use crate::range::Range;
use crate::totals::Positions;

/// It is part of each file's name, so another version starts over.
const FORMAT_DOMAIN: &str = "delmora/reconcile-checkpoint/v1";
/// An interruption loses at most this much work.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// What a reconciliation has counted.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    pub coverage: Coverage,
    pub positions: Positions,
}

/// The file of one combination of network, source and range. It is a cache: a run neither waits for
/// the disk nor fails with it.
pub(super) struct CheckpointFile {
    /// `None` if this run saves nothing.
    path: Option<PathBuf>,
    saved_at: Instant,
}

impl CheckpointFile {
    /// `source` identifies what is read. Without it, the run cannot resume.
    pub fn new(
        state_directory: &Path,
        genesis: &Genesis,
        source: Option<String>,
        range: Range,
    ) -> Self {
        let path = source.map(|source| {
            let key = format!(
                "{FORMAT_DOMAIN} {} {range:?} {source}",
                genesis.get_network_id()
            );
            let name = format!("{}.checkpoint", Hash::compute(&[key.as_bytes()]));
            state_directory.join("reconcile").join(name)
        });
        Self::from_path(path)
    }

    pub fn from_path(path: Option<PathBuf>) -> Self {
        Self {
            path,
            saved_at: Instant::now(),
        }
    }

    /// Returns the saved progress and its cursor, unless the file is missing or damaged.
    pub fn load_progress<C: BorshDeserialize>(&self) -> Option<(Progress, C)> {
        let path = self.path.as_ref()?;
        let bytes = fs::read(path).ok()?;
        let (hash, content) = bytes.split_first_chunk()?;
        let (slot, progress, cursor): (Slot, _, _) =
            (Hash::compute(&[content]).0 == *hash).then(|| borsh::from_slice(content).ok())??;
        print_diagnostic!("resuming at slot {slot} from {}", path.display());
        Some((progress, cursor))
    }

    /// Saves `progress`, which covers the slots before `next_slot`, if the last save is old enough.
    pub fn save_if_due<C: BorshSerialize>(
        &mut self,
        next_slot: Slot,
        progress: &Progress,
        build_cursor: impl FnOnce() -> C,
    ) {
        let Some(path) = (self.path.as_ref()).filter(|_| self.saved_at.elapsed() >= SAVE_INTERVAL)
        else {
            return;
        };
        let write_file = || -> Result<()> {
            let content = borsh::to_vec(&(next_slot, progress, build_cursor()))?;
            let directory = path.parent().expect("the path has a directory");
            fs::create_dir_all(directory)?;
            let mut file = NamedTempFile::new_in(directory)?;
            file.write_all(&[&Hash::compute(&[&content]).0[..], &content].concat())?;
            Ok(file.persist(path).map(drop)?)
        };
        if let Err(error) = write_file() {
            print_diagnostic!(
                "cannot write {}: {error}; after an interruption, this run would start over",
                path.display()
            );
            self.path = None;
        }
        self.saved_at = Instant::now();
    }

    pub fn remove_file(&self) {
        self.path.iter().for_each(|path| _ = fs::remove_file(path));
    }

    /// Removes the file, and returns the error of a source that does not continue it.
    pub fn reject_progress(&self) -> anyhow::Error {
        self.remove_file();
        anyhow!(
            "the interrupted run had read another chain; its progress is now deleted, so repeat the command"
        )
    }
}
