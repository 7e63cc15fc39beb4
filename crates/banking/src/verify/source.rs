//! Stored blocks, in a validator's archive or an export, which are decoded and checked on all cores.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{IntoIter, sync_channel};

use anyhow::{Context, Result};
use delmora_client::{CheckedBlock, ProofVerifier};
use delmora_types::api::EvidenceVerifier;
use delmora_types::governance::{ConfigurationProof, Governance};
use delmora_types::{FinalizedBlock, Genesis, Slot};

use super::export_line::{Item, parse_item};
use super::saved_file::SavedFile;
use crate::carried_proofs::add_carried_proofs;
use crate::ordered_tasks::OrderedTasks;
use crate::output::create_progress_bar;
use crate::receipt_file::LinePosition;

/// The blocks of the slots from 1 through `last_slot`.
#[derive(Clone)]
pub(crate) struct Archive {
    pub read_block: Arc<dyn Fn(Slot) -> Result<FinalizedBlock> + Send + Sync>,
    pub last_slot: Slot,
}

pub(crate) enum Storage {
    Archive(Archive),
    Export(SavedFile),
}

/// Consecutive blocks that are not verified yet.
pub struct ChainSource {
    /// For messages.
    pub path: PathBuf,
    pub(crate) storage: Storage,
}

impl ChainSource {
    /// Returns the blocks of the slots from 1 through `last_slot`.
    pub fn from_archive(
        path: &Path,
        last_slot: Slot,
        read_block: impl Fn(Slot) -> Result<FinalizedBlock> + Send + Sync + 'static,
    ) -> Self {
        Self {
            path: path.to_owned(),
            storage: Storage::Archive(Archive {
                read_block: Arc::new(read_block),
                last_slot,
            }),
        }
    }

    /// Returns the blocks of a JSON Lines export.
    pub fn from_export(file: SavedFile) -> Self {
        Self {
            path: file.path.clone(),
            storage: Storage::Export(file),
        }
    }

    /// Returns the number of slots, or 0 for an export, whose length is unknown until its end.
    pub(super) fn estimate_slot_count(&self) -> u64 {
        match &self.storage {
            Storage::Archive(archive) => archive.last_slot.0,
            Storage::Export(_) => 0,
        }
    }

    /// Passes each configuration proof that the blocks yield (G6) to `visit` with its number, once
    /// it is verified from `genesis`.
    pub fn visit_configuration_proofs(
        self,
        genesis: &Genesis,
        mut visit: impl FnMut(u64, &ConfigurationProof) -> Result<()>,
    ) -> Result<()> {
        let (verifier, mut number) = (Arc::new(ProofVerifier::new(genesis.clone())), 0);
        let progress_bar = create_progress_bar(self.estimate_slot_count(), "slots");
        let mut reader = ItemReader::open(self, verifier.clone(), (Slot(1), LinePosition::FIRST))?;
        while reader.read_item()?.is_some() {
            for proof in verifier.list_proofs(number) {
                number += 1;
                visit(number, &proof)?;
            }
            progress_bar.inc(1);
        }
        Ok(())
    }
}

enum Input {
    Archive {
        archive: Archive,
        next_slot: Slot,
        /// `None` after a start beyond slot 1. The verifier must then have the configurations.
        governance: Option<Governance>,
    },
    Export(IntoIter<Result<(LinePosition, Vec<u8>)>>),
}

/// An item, the configuration proofs that its line carries, and that line's position.
type Decoded = (Item, Vec<ConfigurationProof>, LinePosition);

/// Yields the items of a [`ChainSource`] in order, while the following ones are decoded.
pub(super) struct ItemReader {
    input: Input,
    verifier: Arc<ProofVerifier>,
    tasks: OrderedTasks<Result<Decoded>>,
    /// In an export, that of the last item.
    pub line_position: LinePosition,
}

impl ItemReader {
    /// Starts an archive at `next_slot`, and an export at `line_position`.
    pub fn open(
        source: ChainSource,
        verifier: Arc<ProofVerifier>,
        (next_slot, line_position): (Slot, LinePosition),
    ) -> Result<Self> {
        let input = match source.storage {
            Storage::Archive(archive) => Input::Archive {
                archive,
                next_slot,
                governance: (next_slot == Slot(1))
                    .then(|| Governance::from_genesis(verifier.get_genesis())),
            },
            Storage::Export(file) => {
                let (mut lines, (sender, receiver)) =
                    (file.into_lines_from(line_position)?, sync_channel(2));
                let send_lines = move || _ = lines.try_for_each(|line| sender.send(line).ok());
                (std::thread::Builder::new().name("export-reader".into())).spawn(send_lines)?;
                Input::Export(receiver.into_iter())
            }
        };
        Ok(Self {
            input,
            verifier,
            tasks: OrderedTasks::default(),
            line_position,
        })
    }

    /// Returns whether this is an export, which ends with a trailer.
    pub fn is_export(&self) -> bool {
        matches!(self.input, Input::Export(_))
    }

    /// Returns `None` at the end of the input.
    fn start_next_task(&mut self) -> Option<()> {
        let verifier = self.verifier.clone();
        match &mut self.input {
            Input::Archive {
                archive, next_slot, ..
            } => {
                let slot = Some(*next_slot).filter(|slot| *slot <= archive.last_slot)?;
                *next_slot = slot.next();
                let read_block = archive.read_block.clone();
                (self.tasks).start_task(verifier.get_highest_max_block_bytes(), move || {
                    let block = read_block(slot).with_context(|| format!("slot {slot}"))?;
                    let item = Item::Block(CheckedBlock::new(block, &verifier), Vec::new());
                    Ok((item, Vec::new(), LinePosition::FIRST))
                });
            }
            Input::Export(lines) => {
                let line = lines.next()?;
                let byte_count = line.as_ref().map_or(0, |(_, line)| line.len());
                self.tasks.start_task(byte_count, move || {
                    let (position, line) = line?;
                    let (item, proofs) = parse_item(&line, &verifier)
                        .with_context(|| format!("line {}", position.number))?;
                    Ok((item, proofs, position))
                });
            }
        }
        Some(())
    }

    /// Also adds the configuration proofs that the item carries or completes to the verifier.
    pub fn read_item(&mut self) -> Result<Option<Item>> {
        while !self.tasks.is_full() && self.start_next_task().is_some() {}
        let Some((item, proofs, position)) = self.tasks.take_result().transpose()? else {
            return Ok(None);
        };
        self.line_position = position;
        add_carried_proofs(&proofs, &self.verifier)
            .with_context(|| format!("line {}", position.number))?;
        if let (Input::Archive { governance, .. }, Item::Block(checked, _)) =
            (&mut self.input, &item)
            && let Some(governance) = governance
            && let Some(proof) = governance.replay_block(checked.get_unverified())
        {
            let slot = checked.get_unverified().link.slot;
            (self.verifier.add_proofs(&[proof])).with_context(|| format!("slot {slot}"))?;
        }
        Ok(Some(item))
    }
}
