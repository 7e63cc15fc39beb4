//! Anchors for saved proofs. `f + 1` signatures are void once their validator set has ended, but
//! the certified header one window later is not.

use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_client::{Client, ProofVerifier};
use delmora_types::{ChainProof, ExecutionProof, Hash, Slot, SlotProof, print_diagnostic};
use serde::{Deserialize, Serialize};
use tokio::signal::ctrl_c;
use tokio::time::{Instant, sleep};

use crate::carried_proofs::LineEncoder;

/// How long the chain may stand still before a file is left without its anchors.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The line after the end of a followed export or statement, which is valid before its anchors exist.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnchorLine {
    pub anchors: Vec<ChainProof>,
}

/// Returns the chain hashes that `anchors` prove.
pub(crate) fn verify_anchors(
    anchors: &[ChainProof],
    verifier: &ProofVerifier,
) -> Result<BTreeSet<(Slot, Hash)>> {
    let verify_anchor = |anchor: &ChainProof| {
        ensure!(
            anchor.get_minority_signatures().is_none(),
            "anchors: a checkpoint is no anchor"
        );
        verifier.verify_chain_proof(anchor).context("anchors")
    };
    anchors.iter().map(verify_anchor).collect()
}

fn report_missing_anchor(slot: Slot, cause: &str) {
    print_diagnostic!(
        "slot {slot} has no anchor: {cause}. Once the validator set changes, the file needs `verify --config`, unless this command is repeated"
    );
}

/// Fetches anchors, and waits for those that do not exist yet.
pub(crate) struct AnchorSource<'a> {
    client: &'a Client,
    finalized_slot: Slot,
    has_failed: bool,
}

impl<'a> AnchorSource<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self {
            client,
            finalized_slot: Slot(0),
            has_failed: false,
        }
    }

    /// Returns `None` from the first failure on, which it reports: the file is valid without anchors.
    pub async fn fetch_anchor(&mut self, slot: Slot) -> Option<ChainProof> {
        if self.has_failed {
            return None;
        }
        let result = self.wait_for_anchor(slot).await;
        if let Err(error) = &result {
            self.has_failed = true;
            report_missing_anchor(slot, &error.to_string());
        }
        result.ok()
    }

    /// Flushes a complete file, then appends the [`AnchorLine`] of `slots`. SIGINT ends the wait.
    pub async fn append_anchor_line(
        &mut self,
        slots: BTreeSet<Slot>,
        mut encoder: LineEncoder,
        verifier: &ProofVerifier,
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
            encoder.append_line(&AnchorLine { anchors }, verifier, &mut buffer)?;
        }
        Ok(writer.write_all(&buffer)?)
    }

    async fn wait_for_anchor(&mut self, slot: Slot) -> Result<ChainProof> {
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
                if !std::mem::replace(&mut is_announced, true) {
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
    pub async fn anchor_slot_proof(&mut self, proof: &SlotProof) -> Option<SlotProof> {
        let commitment = proof
            .get_minority_signatures()
            .and(proof.get_commitment())?;
        let anchor = self.fetch_anchor(proof.header.slot).await?;
        Some(SlotProof {
            execution: ExecutionProof::Chain {
                commitment: *commitment,
                steps: Vec::new(),
                proof: anchor.into(),
            },
            ..proof.clone()
        })
    }
}
