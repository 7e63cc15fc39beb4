//! State sync (R11): a validator that is far behind fetches a recent state and skips the slots before it.

use std::sync::Arc;

use delmora_types::{
    ChainSnapshot, ChainState, Configuration, FinalizedBlock, Genesis, Parameters, PartialSnapshot,
    Slot,
};

use super::download::{Download, WindowLimits};
use super::reply::MAX_SAVED_STATE_INTERVAL;
use super::state_confirmation::StateConfirmation;
use super::state_refusal::StateRefusal;
use super::totals_download::TotalsDownload;
use crate::context::Context;
use crate::message::{SyncContent, SyncPayload};
use crate::outbox::Outbox;
use crate::{Config, Mutation, Rejection, VerifiedState};

/// Returns the lag beyond which a state and its key lists are cheaper than executing the missing
/// blocks, or `None` under protocol version 1, which has no state sync.
pub fn get_max_replayed_lag(parameters: &Parameters, max_replayed_slots: u64) -> Option<u64> {
    let indexed_slots = parameters.deduplication_window_ms? / parameters.slot_interval_ms;
    Some((indexed_slots.min(max_replayed_slots)).max(2 * parameters.window))
}

/// Returns the slot to request for a state that a header through `finalized` already anchors.
pub fn get_anchored_state_slot(parameters: &Parameters, finalized: Slot) -> Slot {
    finalized.saturating_sub(parameters.window + MAX_SAVED_STATE_INTERVAL)
}

fn is_far_behind(context: &Context) -> bool {
    get_max_replayed_lag(context.get_parameters(), context.config.max_replayed_slots)
        .is_some_and(|lag| context.peers.get_honest_finalized() > context.chain.delivered + lag)
}

/// Returns the state if `tip` commits to it. The caller has confirmed the chain hash of `tip`, and has
/// verified its signatures, perhaps under an earlier set. `signers` has the set of its slot, if known.
pub fn restore_state(
    genesis: &Genesis,
    config: &Config,
    snapshot: &ChainSnapshot,
    tip: &FinalizedBlock,
    signers: Option<&Configuration>,
) -> Result<VerifiedState, StateRefusal> {
    let (header, commitment) = (tip.block.get_header(), tip.get_commitment());
    let commitment = commitment.ok_or(StateRefusal::Unverifiable)?;
    let state = match config.is_mutated(Mutation::SkipStateCheck) {
        true => ChainState::from_snapshot(genesis, snapshot.clone()),
        false => ChainState::from_received_snapshot(genesis, snapshot, header, &commitment),
    };
    let state = state.map_err(|_| StateRefusal::FalseState)?;
    // The state after the last slot of a configuration no longer has that configuration.
    let own_signers = Some(state.get_governance().get_configuration(header.slot))
        .filter(|configuration| configuration.get_first_slot() <= header.slot);
    let signers = own_signers.or(signers).ok_or(StateRefusal::Unverifiable)?;
    if !tip.certificate.has_quorum(signers) {
        return Err(StateRefusal::FalseCertificate);
    }
    Ok(VerifiedState {
        state: Arc::new(state),
        tip: tip.clone(),
    })
}

/// Like [`restore_state`], for a `snapshot` that lacks its totals. That function follows once they are added.
pub fn start_partial_snapshot(
    genesis: &Genesis,
    snapshot: &ChainSnapshot,
    tip: &FinalizedBlock,
) -> Result<PartialSnapshot, StateRefusal> {
    let commitment = tip.get_commitment().ok_or(StateRefusal::Unverifiable)?;
    PartialSnapshot::new(genesis, snapshot.clone(), tip.link.slot, &commitment)
        .map_err(|_| StateRefusal::FalseState)
}

pub(super) struct StateSync {
    pub download: Download,
    /// That of the received state.
    pub confirmation: Option<StateConfirmation>,
    /// Those of the received state, once it is confirmed.
    pub totals: Option<TotalsDownload>,
    failed_totals_count: u32,
}

impl StateSync {
    pub fn new(seed: u64) -> Self {
        Self {
            download: Download::new(seed, WindowLimits::from_piece_count(1)),
            confirmation: None,
            totals: None,
            failed_totals_count: 0,
        }
    }

    /// Returns a state to install, whose slot is above the delivered one.
    pub fn poll_state(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_index_complete: bool,
    ) -> Option<VerifiedState> {
        let is_installing = context.chain.delivered > context.chain.get_window_end();
        let is_needed = !context.membership.has_retired(context.own_index)
            && is_index_complete
            && !is_installing
            && !context.has_unconfirmed_override
            && is_far_behind(context);
        self.download
            .retain_pieces(|slot| is_needed && slot > context.chain.delivered);
        let (parameters, finalized) = (
            context.get_parameters(),
            context.peers.get_honest_finalized(),
        );
        let mut slot = finalized.saturating_sub(parameters.window);
        let anchored_slot = get_anchored_state_slot(parameters, finalized);
        if anchored_slot > context.chain.delivered
            && (self.confirmation.as_ref()).is_some_and(|state| state.is_stalled(context))
        {
            self.download.retain_pieces(|_| false);
            slot = anchored_slot;
        }
        if self.download.get_piece_count() == 0 {
            (self.confirmation, self.totals) = (None, None);
            if is_needed {
                self.download.add_range(slot, slot);
            }
        }
        let verified = self.verify_state(context, outbox);
        self.download
            .send_requests(context, outbox, SyncContent::State);
        verified
    }

    fn verify_state(&mut self, context: &Context, outbox: &mut Outbox) -> Option<VerifiedState> {
        let result = self.poll_verification(context, outbox)?;
        self.failed_totals_count += u32::from(self.totals.take().is_some() && result.is_err());
        let Err(refusal) = result else {
            self.download.accept_first_payload();
            return result.ok();
        };
        // Release 0.5.0 can store and serve a false certificate, so only a false state is misbehavior.
        if refusal == StateRefusal::FalseState {
            let cause = Rejection::Malformed("state does not match its block's commitment");
            outbox.ban_peer(
                self.download.get_first_sender(),
                cause,
                context.now.monotonic_ms,
            );
        }
        self.download.reject_first_payload(context, outbox);
        None
    }

    /// Confirms the received state's chain hash, fetches any totals that it lacks, and restores it.
    fn poll_verification(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Result<VerifiedState, StateRefusal>> {
        let id = self.download.create_request_id();
        let SyncPayload::State(snapshot, tip) = self.download.get_first_payload()? else {
            unreachable!("a payload matches its request");
        };
        let (genesis, slot) = (&context.genesis, tip.link.slot);
        let signers = context.membership.find_signers(slot);
        let restore = |snapshot| restore_state(genesis, &context.config, snapshot, tip, signers);
        if self.totals.is_none() {
            let confirmation = (self.confirmation)
                .get_or_insert_with(|| StateConfirmation::new(context, id, tip.link));
            let is_confirmed = confirmation.poll_result(context, outbox)?;
            self.confirmation = None;
            let partial = match is_confirmed {
                false => return Some(Err(StateRefusal::Unverifiable)),
                true if !snapshot.lacks_totals() => return Some(restore(snapshot)),
                true => start_partial_snapshot(genesis, snapshot, tip),
            };
            let sender = self.download.get_first_sender();
            self.totals = match partial {
                Ok(partial) => Some(TotalsDownload::new(
                    partial,
                    sender,
                    slot,
                    self.failed_totals_count,
                )),
                Err(refusal) => return Some(Err(refusal)),
            };
        }
        let totals = self.totals.as_mut()?;
        let result = totals.poll_result(context, outbox, id)?;
        Some(result.and_then(|()| restore(totals.partial.get_snapshot())))
    }
}
