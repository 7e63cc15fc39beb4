//! Parses one line of an export.

use anyhow::{Result, bail, ensure};
use delmora_client::{CheckedBlock, ProofVerifier};
use delmora_types::governance::ConfigurationProof;
use memchr::memmem;

use crate::anchors::AnchorLine;
use crate::carried_proofs::check_line;
use crate::export::{BlockLine, OmittedBlock, Trailer};

#[expect(clippy::large_enum_variant, reason = "most items are blocks")]
pub(super) enum Item {
    /// A block, and the omitted ones directly before it.
    Block(CheckedBlock, Vec<OmittedBlock>),
    Trailer(Trailer),
    Anchors(AnchorLine),
}

/// Returns the item of `line`, and the unverified configuration proofs that it carries.
pub(super) fn parse_item(
    line: &[u8],
    verifier: &ProofVerifier,
) -> Result<(Item, Vec<ConfigurationProof>)> {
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
            let proofs = check_line(line, &parsed)?;
            let checked = CheckedBlock::new(block, verifier);
            return Ok((Item::Block(checked, omitted_blocks), proofs));
        }
        Err(error) if error.is_eof() => {
            bail!("the line is incomplete, so the export is truncated: {error}")
        }
        Err(error) => error,
    };
    if let Ok(anchors) = serde_json::from_slice(line) {
        return check_line(line, &anchors).map(|proofs| (Item::Anchors(anchors), proofs));
    }
    match serde_json::from_slice::<Trailer>(line) {
        Ok(trailer) => check_line(line, &trailer).map(|proofs| (Item::Trailer(trailer), proofs)),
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
    match memmem::find(line, b"\"omitted_blocks\"") {
        Some(_) => Ok(serde_json::from_slice::<Field>(line)?.omitted_blocks),
        None => Ok(Vec::new()),
    }
}
