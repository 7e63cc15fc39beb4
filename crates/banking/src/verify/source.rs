//! Stored blocks: a validator's archive or an export.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_storage::{ArchiveReader, ColdStoreConfig};
use delmora_types::governance::Governance;
use delmora_types::size_limits::MAX_JSON_LINE_BYTES;
use delmora_types::{FinalizedBlock, Genesis, Slot};
use url::Url;

use crate::anchors::AnchorLine;
use crate::carried_proofs::{MAX_CARRIED_BYTES, accept_line};
use crate::export::{BlockLine, OmittedBlock, Trailer};
use crate::receipt_file::iter_lines;

pub(super) fn build_cold_store_config(url: &Url) -> ColdStoreConfig {
    ColdStoreConfig {
        url: url.clone(),
        local_budget_bytes: u64::MAX,
        options: Default::default(),
    }
}

#[expect(clippy::large_enum_variant, reason = "most items are blocks")]
pub(super) enum Item {
    /// A block, and the omitted ones directly before it.
    Block(FinalizedBlock, Vec<OmittedBlock>),
    Trailer(Trailer),
    Anchors(AnchorLine),
}

pub(super) enum Source {
    Archive {
        reader: Box<ArchiveReader>,
        governance: Governance,
        next_slot: Slot,
        last_slot: Slot,
    },
    Export {
        lines: Box<dyn Iterator<Item = Result<(u64, Vec<u8>)>>>,
    },
}

/// Yields the numbered lines of an export or a statement.
pub(super) fn iter_export_lines(file: File) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_lines(file, MAX_JSON_LINE_BYTES + MAX_CARRIED_BYTES)
}

impl Source {
    pub fn open(
        path: &Path,
        genesis: &Genesis,
        cold_store: Option<&ColdStoreConfig>,
    ) -> Result<Self> {
        if path.metadata()?.is_dir() {
            let reader = Box::new(ArchiveReader::open(path, cold_store)?);
            let first_slot = reader.read_first_local_slot()?;
            ensure!(
                cold_store.is_some() || first_slot == Slot(1),
                "the blocks before slot {first_slot} are not in this directory; pass the validator's cold store with --cold-store URL"
            );
            return Ok(Self::Archive {
                last_slot: reader.read_last_slot()?,
                reader,
                next_slot: Slot(1),
                governance: Governance::from_genesis(genesis),
            });
        }
        Ok(Self::Export {
            lines: Box::new(iter_export_lines(File::open(path)?)),
        })
    }

    /// Returns the number of slots, or 0 for an export, whose length is unknown until its end.
    pub fn estimate_slot_count(&self) -> u64 {
        match self {
            Self::Archive { last_slot, .. } => last_slot.0,
            Self::Export { .. } => 0,
        }
    }

    /// Also adds the configuration proofs that the item carries or completes to `verifier`.
    pub fn read_item(&mut self, verifier: &ProofVerifier) -> Result<Option<Item>> {
        match self {
            Self::Archive {
                reader,
                governance,
                next_slot,
                last_slot,
            } => {
                if next_slot > last_slot {
                    return Ok(None);
                }
                let block = reader
                    .read_block(*next_slot)
                    .with_context(|| format!("slot {next_slot}"))?;
                verifier
                    .add_proofs(governance.replay_block(&block).as_slice())
                    .with_context(|| format!("slot {next_slot}"))?;
                *next_slot = next_slot.next();
                Ok(Some(Item::Block(block, Vec::new())))
            }
            Self::Export { lines } => {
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
