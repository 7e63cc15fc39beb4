//! Audits: data directories, exports, statements and receipts offline, and running validators against the proved chain.

mod live;
mod receipts;
mod saved_file;
mod source;
mod statement;
mod validators;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{ChainVerifier, ProofVerifier};
use delmora_execution::MemoryLedger;
use delmora_types::{
    CertifiedBlock, ChainLink, FinalizedBlock, Genesis, GenesisVerifier, Hash, Header, Slot,
    Verifier,
};

pub use self::live::{
    SavedSlot, confirm_chain_hashes, confirm_outcomes_roots, confirm_saved_slots,
};
pub use self::receipts::{ReceiptReport, confirm_receipts, verify_receipts};
pub use self::saved_file::{SavedFile, SavedFileKind};
pub use self::source::ChainSource;
use self::source::Item;
pub use self::statement::{PaymentStatus, StatementReport, verify_statement};
pub use self::validators::{ValidatorCheck, compare_validators};
use crate::anchors::verify_anchors;
use crate::export::{Coverage, EXPORT_VERSIONS, OmittedBlock};
use crate::output::create_progress_bar;

/// What the audit of one data directory or export established.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditReport {
    /// The blocks, each with a valid certificate and linked to the one before.
    pub coverage: Coverage,
    /// The chain hash of the last block.
    pub chain_hash: Option<Hash>,
    /// The last block, for [`confirm_saved_slots`].
    pub last_saved_slot: Option<SavedSlot>,
    /// The last slot whose outcomes are proved. In a data directory, no anchor covers the last window yet.
    pub proved_slot: Slot,
}

/// Recomputes the outcomes from slot 1 (R7) and checks every transfer's signature (S2).
struct Replay {
    ledger: MemoryLedger,
}

impl Replay {
    fn new(genesis: &Genesis) -> Self {
        Self {
            ledger: MemoryLedger::new(genesis),
        }
    }

    fn check_block(&mut self, block: &FinalizedBlock) -> Result<()> {
        ensure!(
            block.link.slot == self.ledger.state.get_link().slot.next(),
            "--replay needs the chain from slot 1"
        );
        let transfers: Vec<_> = block.block.iter_transfers().collect();
        ensure!(
            GenesisVerifier::new(self.ledger.state.get_configuration())
                .verify_batch(&[], &transfers),
            "a transfer has an invalid signature or an unknown member"
        );
        let certified = CertifiedBlock {
            block: block.block.clone(),
            certificate: block.certificate.clone(),
        };
        let executed = self.ledger.append_block(certified);
        ensure!(
            executed.link == block.link,
            "the replay yields chain hash {}, not {}",
            executed.link.chain_hash,
            block.link.chain_hash
        );

        Ok(())
    }
}

struct Audit<'a> {
    source: ChainSource,
    verifier: &'a ProofVerifier,
    chain: ChainVerifier,
    /// The verified block that has not been compared with the other sources yet.
    current: Option<FinalizedBlock>,
    /// The lowest and highest timestamp of the blocks.
    listed_times_ms: (u64, u64),
    omitted_headers: Vec<Header>,
    report: AuditReport,
}

impl<'a> Audit<'a> {
    fn open(mut source: ChainSource, verifier: &'a Arc<ProofVerifier>) -> Result<Self> {
        let item = source.read_item(verifier)?;
        let first_slot = match &item {
            Some(Item::Block(block, _)) if source.is_export() => block.link.slot,
            _ => Slot(1),
        };
        let report = AuditReport {
            coverage: Coverage::default(),
            chain_hash: None,
            last_saved_slot: None,
            proved_slot: Slot(0),
        };
        let mut audit = Self {
            source,
            verifier,
            chain: ChainVerifier::new(verifier.clone(), first_slot),
            current: None,
            listed_times_ms: (u64::MAX, 0),
            omitted_headers: Vec::new(),
            report,
        };
        audit.accept_item(item)?;
        Ok(audit)
    }

    fn read_next_item(&mut self) -> Result<()> {
        let item = self.source.read_item(self.verifier)?;
        self.accept_item(item)
    }

    fn accept_item(&mut self, item: Option<Item>) -> Result<()> {
        self.current = None;
        let last_slot = self.chain.get_last_slot();
        match item {
            Some(Item::Block(block, omitted_blocks)) => {
                for OmittedBlock { header, step } in omitted_blocks {
                    (self.chain.accept_step(&header, &step))
                        .with_context(|| format!("slot {}", header.slot))?;
                    self.omitted_headers.push(header);
                }
                let (timestamp_ms, (first_ms, last_ms)) =
                    (block.block.get_header().timestamp_ms, self.listed_times_ms);
                self.listed_times_ms = (first_ms.min(timestamp_ms), last_ms.max(timestamp_ms));
                self.chain
                    .accept_block(&block)
                    .with_context(|| format!("slot {}", last_slot.next()))?;
                self.report.coverage.add_block(&block);
                self.report.chain_hash = Some(block.link.chain_hash);
                self.report.last_saved_slot = Some(SavedSlot::from_block(&block));
                self.report.proved_slot = self.chain.get_proved_slot();
                self.current = Some(block);
            }
            Some(Item::Trailer(trailer)) => {
                let version = trailer.export_version;
                ensure!(
                    EXPORT_VERSIONS.contains(&version),
                    "export_version {version} is not supported"
                );
                self.chain.verify_evidence(&trailer.evidence)?;
                let (first_ms, last_ms) = self.listed_times_ms;
                for Header {
                    slot, timestamp_ms, ..
                } in &self.omitted_headers
                {
                    ensure!(
                        !(first_ms..=last_ms).contains(timestamp_ms),
                        "slot {slot} is omitted, but is stamped within the export's time range"
                    );
                }
                let mut next_item = self.source.read_item(self.verifier)?;
                if let Some(Item::Anchors(line)) = &next_item {
                    (self.verifier).confirm_hashes(&verify_anchors(&line.anchors, self.verifier)?);
                    next_item = self.source.read_item(self.verifier)?;
                }
                ensure!(next_item.is_none(), "data follows the trailer");
                self.report.proved_slot = last_slot;
            }
            Some(Item::Anchors(_)) => bail!("the anchors line precedes the trailer"),
            None => ensure!(
                !self.source.is_export(),
                "the export ends after slot {last_slot} without its trailer, so it is truncated"
            ),
        }
        Ok(())
    }
}

/// Verifies data directories and JSON Lines exports, and requires that they agree in
/// every slot that they share. `is_replay` also checks every transfer's signature and recomputes the
/// outcomes. Memory then grows with the number of transfers.
pub fn audit_chains(
    verifier: &Arc<ProofVerifier>,
    sources: Vec<ChainSource>,
    is_replay: bool,
) -> Result<Vec<AuditReport>> {
    let paths = Vec::from_iter(sources.iter().map(|source| source.path.clone()));
    let audits = sources.into_iter().zip(&paths).map(|(source, path)| {
        Audit::open(source, verifier).with_context(|| path.display().to_string())
    });
    let mut audits = audits.collect::<Result<Vec<_>>>()?;
    let mut replay = is_replay.then(|| Replay::new(verifier.get_genesis()));
    let progress = create_progress_bar(
        audits
            .iter()
            .map(|audit| audit.source.estimate_slot_count())
            .max()
            .unwrap_or(0),
        "slots",
    );
    let mut previous: Option<(ChainLink, &PathBuf)> = None;
    // The sources advance in slot order, so one remembered link suffices to compare them.
    while let Some((audit, path)) = (audits.iter_mut().zip(&paths))
        .filter(|(audit, _)| audit.current.is_some())
        .min_by_key(|(audit, _)| audit.chain.get_last_slot())
    {
        let (block, name) = (
            audit.current.as_ref().expect("the filter requires a block"),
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
            if let Some(replay) = &mut replay {
                replay
                    .check_block(block)
                    .with_context(|| format!("{name}: slot {slot}"))?;
            }
            previous = Some((block.link, path));
            progress.inc(1);
        }
        audit.read_next_item().with_context(|| name.to_string())?;
    }
    let finish_audit = |Audit { report, chain, .. }| AuditReport {
        proved_slot: if replay.is_some() {
            chain.get_last_slot()
        } else {
            report.proved_slot
        },
        ..report
    };
    Ok(audits.into_iter().map(finish_audit).collect())
}
