//! Stored blocks: a validator's archive or an export.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::governance::{ConfigurationProof, Governance};
use delmora_types::{FinalizedBlock, Genesis, Slot};

use super::saved_file::SavedFile;
use crate::anchors::AnchorLine;
use crate::carried_proofs::accept_line;
use crate::export::{BlockLine, OmittedBlock, Trailer};
use crate::output::create_progress_bar;

#[expect(clippy::large_enum_variant, reason = "most items are blocks")]
pub(super) enum Item {
    /// A block, and the omitted ones directly before it.
    Block(FinalizedBlock, Vec<OmittedBlock>),
    Trailer(Trailer),
    Anchors(AnchorLine),
}

enum Reader {
    Archive {
        read_block: Box<dyn Fn(Slot) -> Result<FinalizedBlock>>,
        governance: Governance,
        next_slot: Slot,
        last_slot: Slot,
    },
    Export {
        lines: Box<dyn Iterator<Item = Result<(u64, Vec<u8>)>>>,
    },
}

/// Consecutive blocks that are not verified yet.
pub struct ChainSource {
    /// For messages.
    pub path: PathBuf,
    reader: Reader,
}

impl ChainSource {
    /// Returns the blocks of the slots from 1 through `last_slot`.
    pub fn from_archive(
        path: &Path,
        genesis: &Genesis,
        last_slot: Slot,
        read_block: impl Fn(Slot) -> Result<FinalizedBlock> + 'static,
    ) -> Self {
        Self {
            path: path.to_owned(),
            reader: Reader::Archive {
                read_block: Box::new(read_block),
                governance: Governance::from_genesis(genesis),
                next_slot: Slot(1),
                last_slot,
            },
        }
    }

    /// Returns the blocks of a JSON Lines export.
    pub fn from_export(file: SavedFile) -> Self {
        Self {
            path: file.path.clone(),
            reader: Reader::Export {
                lines: Box::new(file.into_lines()),
            },
        }
    }

    /// Returns whether this is an export, which ends with a trailer.
    pub fn is_export(&self) -> bool {
        matches!(self.reader, Reader::Export { .. })
    }

    /// Returns the number of slots, or 0 for an export, whose length is unknown until its end.
    pub(super) fn estimate_slot_count(&self) -> u64 {
        match self.reader {
            Reader::Archive { last_slot, .. } => last_slot.0,
            Reader::Export { .. } => 0,
        }
    }

    /// Passes each configuration proof that the blocks yield (G6) to `visit` with its number, once
    /// it is verified from `genesis`.
    pub fn visit_configuration_proofs(
        mut self,
        genesis: &Genesis,
        mut visit: impl FnMut(u64, &ConfigurationProof) -> Result<()>,
    ) -> Result<()> {
        let (verifier, mut number) = (ProofVerifier::new(genesis.clone()), 0);
        let progress_bar = create_progress_bar(self.estimate_slot_count(), "slots");
        while self.read_item(&verifier)?.is_some() {
            for proof in verifier.list_proofs(number) {
                number += 1;
                visit(number, &proof)?;
            }
            progress_bar.inc(1);
        }
        Ok(())
    }

    /// Also adds the configuration proofs that the item carries or completes to `verifier`.
    pub(super) fn read_item(&mut self, verifier: &ProofVerifier) -> Result<Option<Item>> {
        match &mut self.reader {
            Reader::Archive {
                read_block,
                governance,
                next_slot,
                last_slot,
            } => {
                if next_slot > last_slot {
                    return Ok(None);
                }
                let block = read_block(*next_slot).with_context(|| format!("slot {next_slot}"))?;
                verifier
                    .add_proofs(governance.replay_block(&block).as_slice())
                    .with_context(|| format!("slot {next_slot}"))?;
                *next_slot = next_slot.next();
                Ok(Some(Item::Block(block, Vec::new())))
            }
            Reader::Export { lines } => {
                let parse_line = |(number, line): (u64, Vec<u8>)| {
                    parse_item(&line, verifier).with_context(|| format!("line {number}"))
                };
                lines.next().transpose()?.map(parse_line).transpose()
            }
        }
    }
}

fn parse_item(line: &[u8], verifier: &ProofVerifier) -> Result<Item> {
    ensure!(
        line.starts_with(b"{"),
        "expected a JSON Lines export; CSV exports hold no proofs"
    );
    let block_error = match serde_json::from_slice(line) {
        Ok(block) => {
            let omitted_blocks = parse_omitted_blocks(line)?;
            let parsed = BlockLine {
                block: &block,
                omitted_blocks: &omitted_blocks,
            };
            accept_line(line, &parsed, verifier)?;
            return Ok(Item::Block(block, omitted_blocks));
        }
        Err(error) => error,
    };
    if let Ok(anchors) = serde_json::from_slice(line) {
        return accept_line(line, &anchors, verifier).map(|()| Item::Anchors(anchors));
    }
    match serde_json::from_slice::<Trailer>(line) {
        Ok(trailer) => accept_line(line, &trailer, verifier).map(|()| Item::Trailer(trailer)),
        Err(error) if line.starts_with(b"{\"export_version\"") => Err(error.into()),
        Err(_) => Err(block_error.into()),
    }
}

fn parse_omitted_blocks(line: &[u8]) -> Result<Vec<OmittedBlock>> {
    #[derive(serde::Deserialize)]
    struct Field {
        #[serde(default)]
        omitted_blocks: Vec<OmittedBlock>,
    }
    // The search is far cheaper than a second parse of every line.
    if !str::from_utf8(line)?.contains("\"omitted_blocks\"") {
        return Ok(Vec::new());
    }
    Ok(serde_json::from_slice::<Field>(line)?.omitted_blocks)
}
