//! Anchors for saved proofs. `f + 1` signatures are void once their validator set has ended, but
//! the certified header one window later is not.

use std::time::Duration;

use anyhow::{Result, ensure};
use delmora_client::Client;
use delmora_types::{ChainProof, ExecutionProof, Slot, SlotProof, print_diagnostic};
use tokio::time::{Instant, sleep};

/// How long the chain may stand still before a file is left without its anchors.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
            print_diagnostic!(
                "slot {slot} has no anchor: {error}. Once the validator set changes, the file needs `verify --config`, unless this command is repeated"
            );
        }
        result.ok()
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
