//! What an observer's tasks publish for each other, for the API and for the metrics.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use delmora_client::{ProofVerifier, Sources};
use delmora_core::{GapReport, Input};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{ChainProof, Slot};
use tokio::sync::{mpsc, watch};

use crate::inbox::Command;
use crate::node_state::NodeState;

/// An observer *lags* if its last block is older. A backup view delays a block by less.
pub(super) const MAX_LAG: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The last slot that the API has.
    pub published_slot: Slot,
    /// The timestamp of the last executed block.
    pub timestamp_ms: u64,
    /// The last slot that the ledger thread was handed.
    pub delivered_slot: Slot,
    /// The highest slot that a source has proved to be decided.
    pub network_slot: Slot,
    /// Whether the API is open.
    pub is_ready: bool,
}

impl Progress {
    pub fn get_lag(&self) -> Duration {
        Duration::from_millis(get_unix_time_ms().saturating_sub(self.timestamp_ms))
    }

    pub fn get_network_slot(&self) -> Slot {
        self.network_slot.max(self.delivered_slot)
    }
}

pub(super) struct ObserverState {
    pub name: String,
    pub node: Arc<NodeState>,
    pub verifier: Arc<ProofVerifier>,
    /// For new blocks and small reads.
    pub sources: Sources,
    /// The same sources on other connections, so that history delays no new block.
    pub history_sources: Sources,
    /// The core's settings that apply to sync.
    pub sync_config: delmora_core::Config,
    pub progress: watch::Sender<Progress>,
}

impl ObserverState {
    pub fn get_progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub async fn wait_for_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        // `wait_for` fails only without a sender, and `self` owns the sender.
        drop(self.progress.subscribe().wait_for(is_reached).await);
    }

    pub async fn update_network_slot(&self) -> Result<(), delmora_client::Error> {
        let slot = self.sources.fetch_finalized_slot().await?;
        (self.progress)
            .send_modify(|progress| progress.network_slot = progress.network_slot.max(slot));
        Ok(())
    }

    pub fn is_index_complete(&self) -> bool {
        self.node.reader.list_missing_ranges().is_empty()
    }

    /// Keeps a verified `proof` for the API, unless it is an anchor, which the archive has too.
    pub fn insert_proof(&self, proof: ChainProof) {
        if let ChainProof::Checkpoint(checkpoint) = proof {
            let finalized = self.node.get_finalized_slot();
            (self.node.checkpoint.lock()).insert_checkpoint(checkpoint, finalized);
        }
    }

    /// G6: gives the verifier the proofs that the ledger has built from its blocks, which sources can withhold.
    fn add_own_proofs(&self) {
        let number = self.verifier.get_configuration().get_number();
        let proofs = self.node.reader.list_configuration_proofs(number, 1);
        // The start has reported an invalid one, which a source replaces.
        _ = self.verifier.add_proofs(&proofs);
    }

    /// Takes the reports of the ledger and repair threads until both have exited. `restored` gets the
    /// gaps after each restoration.
    pub fn record_reports(
        &self,
        commands: Receiver<Command>,
        restored: mpsc::UnboundedSender<GapReport>,
    ) {
        let inputs = commands.into_iter().flat_map(|command| match command {
            Command::Handle { inputs, .. } => inputs,
            _ => Vec::new(),
        });
        for input in inputs {
            match input {
                Input::Executed(finalized, _) => {
                    self.add_own_proofs();
                    self.progress.send_modify(|progress| {
                        progress.published_slot = finalized.link.slot;
                        progress.timestamp_ms = finalized.block.get_header().timestamp_ms;
                    })
                }
                Input::StateInstalled(state) => (self.progress)
                    .send_modify(|progress| progress.published_slot = state.get_link().slot),
                // An error means that the observer is stopping.
                Input::Restored(report) => drop(restored.send(report)),
                _ => {}
            }
        }
    }
}
