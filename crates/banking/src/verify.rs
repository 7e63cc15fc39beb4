//! Audits: data directories, exports, statements and receipts offline, and running validators against the proved chain.

mod chain_reader;
mod export_line;
mod file_comparison;
mod id_index;
mod live;
mod receipts;
mod replay;
mod saved_file;
mod source;
mod statement;
mod validators;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{ChainLink, Slot};

pub use self::chain_reader::AuditReport;
pub(crate) use self::chain_reader::{ChainReader, ReadPosition};
pub use self::file_comparison::FileComparison;
pub(crate) use self::live::is_void_at_read_validator;
pub use self::live::{
    SavedSlot, confirm_chain_hashes, confirm_outcomes_roots, confirm_saved_slots,
};
pub use self::receipts::{ReceiptReport, confirm_receipts, verify_receipts};
use self::replay::Replay;
pub use self::replay::ReplayMode;
pub use self::saved_file::{POSITIONS_PROOF_OUTPUT, SavedFile, SavedFileKind};
pub use self::source::ChainSource;
pub(crate) use self::source::{Archive, Storage};
pub use self::statement::{PaymentStatus, StatementReport, verify_statement};
pub use self::validators::{ValidatorCheck, compare_validators};
use crate::output::create_progress_bar;

/// Verifies data directories and JSON Lines exports on all cores, and requires that they agree in
/// every slot that they share. Memory does not depend on their length. A replay keeps the ids in
/// temporary files.
pub fn audit_chains(
    verifier: &Arc<ProofVerifier>,
    sources: Vec<ChainSource>,
    replay_mode: Option<ReplayMode>,
) -> Result<Vec<AuditReport>> {
    audit_chains_with_files(verifier, sources, replay_mode, &mut Default::default())
}

/// Like [`audit_chains`], and requires that the blocks agree with the slots of `files`.
pub fn audit_chains_with_files(
    verifier: &Arc<ProofVerifier>,
    sources: Vec<ChainSource>,
    replay_mode: Option<ReplayMode>,
    files: &mut FileComparison<'_>,
) -> Result<Vec<AuditReport>> {
    let paths = Vec::from_iter(sources.iter().map(|source| source.path.clone()));
    let slot_count = sources.iter().map(ChainSource::estimate_slot_count).max();
    let readers = sources.into_iter().zip(&paths).map(|(source, path)| {
        ChainReader::open(source, verifier, ReadPosition::from_slot(Slot(1)))
            .with_context(|| path.display().to_string())
    });
    let mut readers = readers.collect::<Result<Vec<_>>>()?;
    let start_replay = |mode| Replay::start(verifier.get_genesis(), mode);
    let mut replay = replay_mode.map(start_replay).transpose()?;
    let progress = create_progress_bar(slot_count.unwrap_or(0), "slots");
    // A replay's error can belong to an earlier block, of any source.
    let list_names = || Vec::from_iter(paths.iter().map(|path| path.to_string_lossy())).join(", ");
    let mut previous: Option<(ChainLink, &PathBuf)> = None;
    // The sources advance in slot order, so one remembered link suffices to compare them.
    while let Some((reader, path)) = (readers.iter_mut().zip(&paths))
        .filter(|(reader, _)| reader.current.is_some())
        .min_by_key(|(reader, _)| reader.position.slot)
    {
        let (block, name) = (
            reader
                .current
                .as_ref()
                .expect("the filter requires a block"),
            path.display(),
        );
        let ChainLink {
            slot, chain_hash, ..
        } = block.link;
        if let Some((link, other_path)) = previous.filter(|(link, _)| link.slot == slot) {
            ensure!(
                link.chain_hash == chain_hash,
                "slot {slot}: {name} has chain hash {chain_hash}, but {} has {}",
                other_path.display(),
                link.chain_hash
            );
        } else {
            files.compare_block(path, block)?;
            if let Some(replay) = &mut replay {
                replay.add_block(block.clone()).with_context(list_names)?;
            }
            previous = Some((block.link, path));
            progress.inc(1);
        }
        reader.read_next_block().with_context(|| name.to_string())?;
    }
    let mut reports = Vec::from_iter(readers.into_iter().map(|reader| reader.report));
    if let Some(replay) = replay {
        replay.finish_checks().with_context(list_names)?;
        for report in &mut reports {
            report.proved_slot = report.coverage.slots.unwrap_or_default().1;
        }
    }
    Ok(reports)
}
