//! Hands the sources' blocks to the ledger thread, or a recent state if the observer is far behind (R11).

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use delmora_client::{Error, SourceIndex};
use delmora_core::message::{SyncContent, SyncPayload, SyncRequest};
use delmora_core::{
    StopReason, VerifiedState, get_anchored_state_slot, get_max_replayed_lag, restore_state,
    start_partial_snapshot,
};
use delmora_persistence::LedgerTask;
use delmora_types::{
    CertifiedBlock, ChainLink, ChainSnapshot, CommitCertificate, Configuration, FinalizedBlock,
    PartialSnapshot, Slot,
};

use super::range_sync::{RangeSync, is_behind};
use super::retry::pause_after_error;
use super::state::{ObserverState, Progress};
use super::sync_request::fetch_reply;
use crate::log_throttle::LogThrottle;

/// Blocks that the ledger may have been handed and not yet executed.
const MAX_UNEXECUTED_SLOTS: u64 = 4;

/// The ledger has `proof_count` valid configuration proofs.
pub(super) async fn follow_chain(
    state: Arc<ObserverState>,
    ledger: Sender<LedgerTask>,
    proof_count: u64,
) {
    let mut delivery = Delivery {
        state: &state,
        ledger,
        proof_count,
    };
    // G7: one honest source proves that an earlier set has ended.
    let mut throttle = LogThrottle::default();
    while let Err(error) = state.sources.update_configuration().await {
        pause_after_error("fetch the configuration", error, &mut throttle).await;
    }
    loop {
        // Blocks are executed meanwhile, so liveness does not depend on state sync.
        let verified = tokio::select! {
            never = delivery.deliver_blocks() => match never {},
            verified = wait_for_state(&state) => verified,
        };
        let slot = verified.tip.link.slot;
        if slot > state.get_progress().delivered_slot {
            tracing::info!(%slot, "skipping to a state from a source");
            delivery.deliver_tasks(slot, [LedgerTask::InstallState(verified.into())]);
            (state.wait_for_progress(|progress| progress.published_slot >= slot)).await;
        }
    }
}

struct Delivery<'a> {
    state: &'a Arc<ObserverState>,
    ledger: Sender<LedgerTask>,
    /// The configuration proofs that the ledger has, or was handed.
    proof_count: u64,
}

impl Delivery<'_> {
    /// It is cancel safe: the next call continues after the delivered slot.
    async fn deliver_blocks(&mut self) -> Infallible {
        let (state, mut throttle) = (self.state, LogThrottle::default());
        loop {
            // The stream continues until a source has answered, which release 0.4.0 never does.
            let (range_sync, first) = tokio::select! {
                never = self.deliver_streamed_blocks() => match never {},
                started = start_range_sync(state) => started,
            };
            if let Err(error) = self.deliver_range(range_sync, first).await {
                pause_after_error("fetch the next block", error, &mut throttle).await;
            }
        }
    }

    /// The anchor of a later block checks the execution of these (S1).
    async fn deliver_range(
        &mut self,
        mut range_sync: RangeSync,
        first: CertifiedBlock,
    ) -> Result<(), Error> {
        let mut next = Some(first);
        while let Some(certified) = next {
            if certified.certificate.slot > self.state.get_progress().delivered_slot {
                self.wait_for_capacity().await;
                self.check_certificate(&certified.certificate).await?;
                self.deliver_block(certified, None);
            }
            next = range_sync.fetch_next_block().await?;
        }
        Ok(())
    }

    async fn deliver_streamed_blocks(&mut self) -> Infallible {
        let (state, mut throttle) = (self.state, LogThrottle::default());
        let first_slot = state.get_progress().delivered_slot.next();
        let mut follower = state.sources.follow_blocks(first_slot);
        loop {
            self.wait_for_capacity().await;
            match follower.next_block().await {
                Ok(finalized) => {
                    let finalized = finalized.expect("the range has no end");
                    if let Err(error) = self.check_certificate(&finalized.certificate).await {
                        pause_after_error("fetch the next block", error, &mut throttle).await;
                        follower = state.sources.follow_blocks(finalized.link.slot);
                        continue;
                    }
                    if let Some(evidence) = follower.build_evidence() {
                        state.insert_proof(evidence.proof);
                    }
                    // The source's outcomes are dropped: the ledger stores its own.
                    let FinalizedBlock {
                        block,
                        certificate,
                        link,
                        ..
                    } = finalized;
                    self.deliver_block(CertifiedBlock { block, certificate }, Some(link));
                }
                Err(error) => pause_after_error("fetch the next block", error, &mut throttle).await,
            }
        }
    }

    /// Waits until the ledger can take the next slot. It stops the observer, and never completes, if
    /// this release lacks the protocol version of that slot.
    async fn wait_for_capacity(&self) {
        let slot = self.state.get_progress().delivered_slot.next();
        // G3: the executed state then has the configuration of `slot`.
        let max_distance =
            MAX_UNEXECUTED_SLOTS.min(self.state.node.genesis.get_parameters().window);
        (self
            .state
            .wait_for_progress(|progress| progress.published_slot + max_distance >= slot))
        .await;
        let chain_state = self.state.node.reader.get_state();
        let configuration = chain_state.get_governance().get_configuration(slot);
        let version = configuration.get_protocol_version();
        if version > Configuration::MAX_PROTOCOL_VERSION {
            _ = (self.state.node.stop_reason).set(StopReason::UnsupportedVersion { version, slot });
            std::future::pending().await
        }
    }

    /// Requires that the verified `certificate` of the next slot is from a quorum of that slot. A source
    /// that withholds a configuration can pass off a quorum of an earlier set, so a failure asks all for it.
    async fn check_certificate(&self, certificate: &CommitCertificate) -> Result<(), Error> {
        let (chain_state, slot) = (self.state.node.reader.get_state(), certificate.slot);
        if certificate.has_quorum(chain_state.get_governance().get_configuration(slot)) {
            return Ok(());
        }
        self.state.sources.update_configuration().await?;
        Err(Error::Unavailable {
            last_failure: format!(
                "the certificate of slot {slot} is not from a quorum of that slot"
            ),
        })
    }

    /// With `proved_link`, the ledger stores the block only if its execution yields that.
    fn deliver_block(&mut self, certified: CertifiedBlock, proved_link: Option<ChainLink>) {
        let slot = certified.certificate.slot;
        let check = proved_link.map(|link| LedgerTask::CheckLink(certified.block.clone(), link));
        let finalization = LedgerTask::Finalize {
            block: certified,
            // The validators hold the block durably, so its publication awaits no fsync.
            is_logged: true,
        };
        self.deliver_tasks(slot, check.into_iter().chain([finalization]));
    }

    /// Sends the configuration proofs that are new, and then `tasks`, which advance the ledger to `slot`.
    fn deliver_tasks(&mut self, slot: Slot, tasks: impl IntoIterator<Item = LedgerTask>) {
        let proofs = self.state.verifier.list_proofs(self.proof_count);
        let proof_tasks = proofs.into_iter().map(|proof| {
            self.proof_count += 1;
            LedgerTask::StoreProof(self.proof_count, proof.into())
        });
        for task in proof_tasks.chain(tasks) {
            // The ledger thread exits first only if its disk fails during shutdown.
            drop(self.ledger.send(task));
        }
        (self.state.progress).send_modify(|progress| progress.delivered_slot = slot);
    }
}

/// Returns a range sync and its first block, once the observer is behind and a source supplies that.
async fn start_range_sync(state: &Arc<ObserverState>) -> (RangeSync, CertifiedBlock) {
    let mut throttle = LogThrottle::default();
    loop {
        state.wait_for_progress(is_behind).await;
        let mut range_sync = RangeSync::new(state);
        match range_sync.fetch_next_block().await {
            Ok(Some(certified)) => return (range_sync, certified),
            Ok(None) => {}
            Err(error) => pause_after_error("fetch missed blocks", error, &mut throttle).await,
        }
    }
}

/// Returns a state once that is cheaper than executing the missing blocks.
async fn wait_for_state(state: &ObserverState) -> VerifiedState {
    let is_needed = |progress: &Progress| {
        let configuration = state.verifier.get_configuration();
        let max_replayed_slots = state.sync_config.max_replayed_slots;
        get_max_replayed_lag(configuration.get_parameters(), max_replayed_slots)
            .is_some_and(|lag| progress.network_slot > progress.delivered_slot + lag)
            && state.is_index_complete()
    };
    let mut throttle = LogThrottle::default();
    loop {
        state.wait_for_progress(is_needed).await;
        match fetch_state(state).await {
            Ok(verified) => return verified,
            Err(error) => pause_after_error("fetch a state", error, &mut throttle).await,
        }
    }
}

/// Sources are not authenticated as validators, so only a certified header can confirm a state.
async fn fetch_state(state: &ObserverState) -> Result<VerifiedState, Error> {
    let (genesis, sources) = (&state.node.genesis, &state.history_sources);
    sources.update_configuration().await?;
    let progress = state.get_progress();
    let anchored_slot = get_anchored_state_slot(genesis.get_parameters(), progress.network_slot);
    let request = SyncRequest {
        id: 0,
        content: SyncContent::State,
        // The latest state gets its anchor one window later, unless the chain halts.
        last: match anchored_slot > progress.delivered_slot {
            true => anchored_slot,
            false => progress.network_slot,
        },
        slot_count: 1,
    };
    let reply = fetch_reply(state, request).await?;
    let SyncPayload::State(snapshot, tip) = &reply.payload else {
        unreachable!("a payload matches its request");
    };
    let reject_state = |reason: &str| sources.reject_source(reply.source, reason);
    let slot = tip.link.slot;
    if sources.fetch_chain_hash(slot).await? != tip.link.chain_hash {
        return Err(reject_state("the state is not on the chain"));
    }
    let mut suppliers = vec![reply.source];
    let snapshot = match snapshot.lacks_totals() {
        false => snapshot.clone(),
        true => {
            let partial = start_partial_snapshot(genesis, snapshot, tip)
                .map_err(|refusal| reject_state(&refusal.to_string()))?;
            fetch_totals(state, partial, slot, &mut suppliers).await?
        }
    };
    let history = state.verifier.get_history();
    let signers = history.find_proved_signers(slot);
    restore_state(genesis, &state.sync_config, &snapshot, tip, signers).map_err(|refusal| {
        let errors =
            (suppliers.iter()).map(|source| sources.reject_source(*source, &refusal.to_string()));
        errors
            .reduce(|_, last| last)
            .expect("a source has supplied the state")
    })
}

/// Completes `partial`, the state after `slot`, and adds the source of each part to `suppliers`.
async fn fetch_totals(
    state: &ObserverState,
    mut partial: PartialSnapshot,
    slot: Slot,
    suppliers: &mut Vec<SourceIndex>,
) -> Result<ChainSnapshot, Error> {
    while let Some(part_index) = partial.get_missing_index() {
        let request = SyncRequest {
            id: 0,
            content: SyncContent::Totals { part_index },
            last: slot,
            slot_count: 1,
        };
        let reply = fetch_reply(state, request).await?;
        let SyncPayload::Totals(part) = reply.payload else {
            unreachable!("a payload matches its request");
        };
        suppliers.push(reply.source);
        (partial.add_part(part)).map_err(|error| {
            state
                .history_sources
                .reject_source(reply.source, &error.to_string())
        })?;
    }
    Ok(partial.get_snapshot().clone())
}
