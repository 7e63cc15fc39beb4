//! Audits: data directories, exports, statements and receipts offline, and running validators against the proved chain.

mod live;
mod proof_rebuild;
mod receipts;
mod source;
mod statement;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::{ChainVerifier, ProofVerifier};
use delmora_storage::ColdStoreConfig;
use delmora_types::{
    CertifiedBlock, ChainLink, FinalizedBlock, Genesis, GenesisVerifier, Hash, Header,
    MemoryLedger, Slot, Verifier,
};
use url::Url;

pub use self::live::{
    SavedSlot, ValidatorCheck, compare_validators, confirm_chain_hashes, confirm_outcomes_roots,
    confirm_saved_slots,
};
pub use self::proof_rebuild::rebuild_proofs;
pub use self::receipts::{ReceiptReport, confirm_receipts, verify_receipts};
use self::source::{Item, Source};
pub use self::statement::{PaymentStatus, StatementReport, is_statement_file, verify_statement};
use crate::anchors::verify_anchors;
use crate::export::{Coverage, EMPTY_EXPORT, EXPORT_VERSIONS, OmittedBlock};
use crate::output::{create_progress_bar, read_prefix};
use crate::statement::EMPTY_STATEMENT;

/// Returns whether `path` is the export or statement of a range without slots, which proves nothing.
pub fn is_empty_export(path: &Path) -> bool {
    let is_empty = |content: Vec<u8>| {
        [EMPTY_EXPORT, EMPTY_STATEMENT]
            .iter()
            .any(|line| line.as_bytes().trim_ascii() == content.trim_ascii())
    };
    let max_bytes = EMPTY_STATEMENT.len() + "\r".len();
    (path.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() <= max_bytes as u64)
        && read_prefix(path, max_bytes).is_ok_and(is_empty)
}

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

/// Options of [`audit_chains`].
#[derive(Clone, Debug, Default)]
pub struct AuditOptions {
    /// Check every transfer's signature and recompute the outcomes. Memory then grows with the number of transfers.
    pub replay: bool,
    /// The cold stores that hold the older segments: one for all data directories, or one for each in order.
    pub cold_store_urls: Vec<Url>,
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
    path: &'a Path,
    source: Source,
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
    fn open(
        path: &'a Path,
        verifier: &'a Arc<ProofVerifier>,
        cold_store: Option<&ColdStoreConfig>,
    ) -> Result<Self> {
        let mut source = Source::open(path, verifier.get_genesis(), cold_store)?;
        let item = source.read_item(verifier)?;
        let first_slot = match (&source, &item) {
            (Source::Export { .. }, Some(Item::Block(block, _))) => block.link.slot,
            _ => Slot(1),
        };
        let report = AuditReport {
            coverage: Coverage::default(),
            chain_hash: None,
            last_saved_slot: None,
            proved_slot: Slot(0),
        };
        let mut audit = Self {
            path,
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

    fn advance(&mut self) -> Result<()> {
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
                !matches!(self.source, Source::Export { .. }),
                "the export ends after slot {last_slot} without its trailer, so it is truncated"
            ),
        }
        Ok(())
    }
}

/// Verifies data directories and JSON Lines exports, and requires that they agree in
/// every slot that they share.
pub fn audit_chains(
    verifier: &Arc<ProofVerifier>,
    paths: &[PathBuf],
    options: &AuditOptions,
) -> Result<Vec<AuditReport>> {
    let (urls, directory_count) = (
        &options.cold_store_urls,
        paths.iter().filter(|path| path.is_dir()).count(),
    );
    ensure!(
        urls.len() <= 1 || urls.len() == directory_count,
        "--cold-store is given {} times; expected once, or once for each of the {directory_count} directories",
        urls.len()
    );
    let mut cold_stores = urls.iter().cycle().map(source::build_cold_store_config);
    let audits = paths.iter().map(|path| {
        let cold_store = path.is_dir().then(|| cold_stores.next()).flatten();
        Audit::open(path, verifier, cold_store.as_ref()).with_context(|| path.display().to_string())
    });
    let mut audits = audits.collect::<Result<Vec<_>>>()?;
    let mut replay = options.replay.then(|| Replay::new(verifier.get_genesis()));
    let progress = create_progress_bar(
        audits
            .iter()
            .map(|audit| audit.source.estimate_slot_count())
            .max()
            .unwrap_or(0),
        "slots",
    );
    let mut previous: Option<(ChainLink, &Path)> = None;
    // The sources advance in slot order, so one remembered link suffices to compare them.
    while let Some(audit) = audits
        .iter_mut()
        .filter(|audit| audit.current.is_some())
        .min_by_key(|audit| audit.chain.get_last_slot())
    {
        let (block, name) = (
            audit.current.as_ref().expect("the filter requires a block"),
            audit.path.display(),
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
            previous = Some((block.link, audit.path));
            progress.inc(1);
        }
        audit.advance().with_context(|| name.to_string())?;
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
