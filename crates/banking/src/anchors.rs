//! Anchors for saved proofs. `f + 1` signatures are void once their validator set has ended, but a
//! quorum's are not: its execution votes, or the certified header one window later.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_client::{Client, ProofVerifier};
use delmora_types::api::EvidenceVerifier;
use delmora_types::{ChainProof, ExecutionProof, Hash, Slot, SlotProof, print_diagnostic};
use serde::{Deserialize, Serialize};
use tokio::signal::ctrl_c;
use tokio::time::{Instant, sleep, timeout};

use crate::carried_proofs::LineEncoder;

/// How long the chain may stand still before a file is left without its anchors.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The waits between requests for a quorum's execution votes, which follow a receipt within a round trip.
const VOTE_RETRY_DELAYS_MS: [u64; 6] = [0, 25, 75, 200, 500, 1_200];

/// A quorum's proof of one slot's chain hash.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Anchor {
    /// The certified header one window later.
    Header(ChainProof),
    /// The proof of the slot with the execution votes of a quorum.
    Slot(Arc<SlotProof>),
}

impl Anchor {
    /// Returns the slot whose chain hash this states.
    pub fn get_anchored_slot(&self, window: u64) -> Slot {
        match self {
            Self::Header(proof) => proof.get_signed_slot().saturating_sub(window),
            Self::Slot(proof) => proof.header.slot,
        }
    }

    /// Returns `proof`, whose slot this anchors, without its `f + 1` signatures. A slot of protocol
    /// version 1 has no anchor.
    pub fn build_permanent_proof(self, proof: &SlotProof) -> Option<SlotProof> {
        match self {
            Self::Slot(permanent) => Some(Arc::unwrap_or_clone(permanent)),
            Self::Header(anchor) => Some(SlotProof {
                execution: ExecutionProof::Chain {
                    commitment: *proof.get_commitment()?,
                    steps: Vec::new(),
                    proof: anchor.into(),
                },
                ..proof.clone()
            }),
        }
    }

    fn verify_chain_hash(&self, verifier: &ProofVerifier) -> Result<(Slot, Hash)> {
        match self {
            Self::Header(proof) => {
                ensure!(
                    proof.get_minority_signatures().is_none(),
                    "a checkpoint is no anchor"
                );
                Ok(verifier.verify_chain_proof(proof)?)
            }
            Self::Slot(proof) => {
                let slot = proof.header.slot;
                let commitment = (proof
                    .get_commitment()
                    .filter(|_| verifier.is_permanent(proof)))
                .with_context(|| format!("no quorum has signed the outcomes of slot {slot}"))?;
                verifier.verify_slot_proof(proof)?;
                Ok((
                    slot,
                    commitment.compute_chain_hash(proof.certificate.block_hash),
                ))
            }
        }
    }
}

/// The line after the end of a followed export or statement, which is valid before its anchors exist.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnchorLine {
    pub anchors: Vec<Anchor>,
}

/// Returns the chain hashes that `anchors` prove.
pub(crate) fn verify_anchors(
    anchors: &[Anchor],
    verifier: &ProofVerifier,
) -> Result<BTreeSet<(Slot, Hash)>> {
    let verify_anchor = |anchor: &Anchor| anchor.verify_chain_hash(verifier).context("anchors");
    anchors.iter().map(verify_anchor).collect()
}

fn report_missing_anchor(slot: Slot, cause: &str) {
    print_diagnostic!(
        "slot {slot} has no anchor: {cause}. Once the validator set changes, the file needs `verify --config`, unless this command is repeated"
    );
}

/// Fetches anchors, and waits for those that do not exist yet.
pub struct AnchorSource<'a> {
    client: &'a Client,
    verifier: &'a ProofVerifier,
    finalized_slot: Slot,
    /// Whether a slot had no quorum of votes in time. Later ones then wait for their headers too.
    has_missed_votes: bool,
    has_failed: bool,
    /// Whether a wait for a header is announced on standard error.
    pub is_verbose: bool,
}

impl<'a> AnchorSource<'a> {
    /// `verifier` must be that of `client`.
    pub fn new(client: &'a Client, verifier: &'a ProofVerifier) -> Self {
        Self {
            client,
            verifier,
            has_missed_votes: false,
            finalized_slot: Slot(0),
            has_failed: false,
            is_verbose: true,
        }
    }

    /// Returns the first anchor of `slot` to exist.
    pub async fn wait_for_anchor(&mut self, slot: Slot) -> Result<Anchor> {
        if !self.has_missed_votes
            && let Some(proof) = self.wait_for_quorum_votes(slot).await
        {
            return Ok(Anchor::Slot(proof));
        }
        self.has_missed_votes = true;
        self.wait_for_header(slot).await.map(Anchor::Header)
    }

    /// Like [`Self::wait_for_anchor`], but returns `None` from the first failure on, which it reports.
    pub(crate) async fn fetch_anchor(&mut self, slot: Slot) -> Option<Anchor> {
        if self.has_failed {
            return None;
        }
        let result = self.wait_for_anchor(slot).await;
        self.report_failure(slot, result)
    }

    pub(crate) async fn wait_for_quorum_votes(&self, slot: Slot) -> Option<Arc<SlotProof>> {
        if !self
            .verifier
            .get_configuration()
            .get_rules()
            .has_permanent_ids()
        {
            return None;
        }
        for delay_ms in VOTE_RETRY_DELAYS_MS {
            sleep(Duration::from_millis(delay_ms)).await;
            let request = timeout(STALL_TIMEOUT, self.client.fetch_slot_proof(slot));
            let proof = request.await.ok()?.ok()?;
            if self.verifier.is_permanent(&proof) {
                return Some(proof);
            }
        }
        None
    }

    /// Returns `None` from the first failure on, which it reports: the file is valid without anchors.
    pub(crate) async fn fetch_header(&mut self, slot: Slot) -> Option<ChainProof> {
        if self.has_failed {
            return None;
        }
        let result = self.wait_for_header(slot).await;
        self.report_failure(slot, result)
    }

    fn report_failure<T>(&mut self, slot: Slot, result: Result<T>) -> Option<T> {
        if let Err(error) = &result {
            self.has_failed = true;
            report_missing_anchor(slot, &error.to_string());
        }
        result.ok()
    }

    /// Flushes a complete file, then appends the [`AnchorLine`] of `slots`. SIGINT ends the wait.
    pub(crate) async fn append_anchor_line(
        &mut self,
        slots: BTreeSet<Slot>,
        mut encoder: LineEncoder,
        writer: &mut impl Write,
    ) -> Result<()> {
        writer.flush()?;
        let (mut anchors, mut buffer) = (Vec::new(), Vec::new());
        for slot in slots {
            tokio::select! {
                anchor = self.fetch_anchor(slot) => anchors.extend(anchor),
                Ok(()) = ctrl_c() => {
                    report_missing_anchor(slot, "interrupted");
                    break;
                }
            }
        }
        if !anchors.is_empty() {
            encoder.append_line(&AnchorLine { anchors }, self.verifier, &mut buffer)?;
        }
        Ok(writer.write_all(&buffer)?)
    }

    async fn wait_for_header(&mut self, slot: Slot) -> Result<ChainProof> {
        let anchoring_slot = slot + self.client.get_genesis().get_parameters().window;
        let (mut advanced_at, mut is_announced) = (Instant::now(), false);
        while self.finalized_slot < anchoring_slot {
            let finalized_slot = self.client.get_finalized_slot().await?;
            if finalized_slot > self.finalized_slot {
                (self.finalized_slot, advanced_at) = (finalized_slot, Instant::now());
            }
            if self.finalized_slot < anchoring_slot {
                ensure!(
                    advanced_at.elapsed() < STALL_TIMEOUT,
                    "the chain stands at slot {finalized_slot}"
                );
                if self.is_verbose && !std::mem::replace(&mut is_announced, true) {
                    print_diagnostic!(
                        "waiting for slot {anchoring_slot}, which makes the saved proofs permanent"
                    );
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(self.client.fetch_anchor(slot).await?)
    }

    /// Returns `proof` with an anchor in place of its `f + 1` signatures, if it has those.
    pub(crate) async fn anchor_slot_proof(&mut self, proof: &SlotProof) -> Option<SlotProof> {
        if proof.get_commitment().is_none() || self.verifier.is_permanent(proof) {
            return None;
        }
        (self.fetch_anchor(proof.header.slot).await?).build_permanent_proof(proof)
    }
}
