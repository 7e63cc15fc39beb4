//! State sync (R11): a validator that is far behind fetches a recent state and skips the slots before it.

use std::sync::Arc;

use delmora_types::{
    ChainSnapshot, ChainState, Configuration, FinalizedBlock, Genesis, Parameters, Slot,
};

use super::download::{Download, WindowLimits};
use super::reply::MAX_SAVED_STATE_INTERVAL;
use super::state_confirmation::StateConfirmation;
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

/// Why [`restore_state`] refused a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateRefusal {
    #[error("the state is not the one that its block commits to")]
    FalseState,
    #[error("the certificate of the state's block is not from a quorum of its slot")]
    FalseCertificate,
    /// An honest peer can cause it.
    #[error("the state's slot has no commitment, or its validators are not known yet")]
    Unverifiable,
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

pub(super) struct StateSync {
    pub download: Download,
    /// That of the received state.
    pub confirmation: Option<StateConfirmation>,
}

impl StateSync {
    pub fn new(seed: u64) -> Self {
        Self {
            download: Download::new(seed, WindowLimits::from_piece_count(1)),
            confirmation: None,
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
            self.confirmation = None;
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
        let id = self.download.create_request_id();
        let SyncPayload::State(snapshot, tip) = self.download.get_first_payload()? else {
            unreachable!("a payload matches its request");
        };
        let confirmation = (self.confirmation)
            .get_or_insert_with(|| StateConfirmation::new(context, id, tip.link));
        let is_confirmed = confirmation.poll_result(context, outbox)?;
        let signers = context.membership.find_signers(tip.link.slot);
        let result = match is_confirmed {
            true => restore_state(&context.genesis, &context.config, snapshot, tip, signers),
            false => Err(StateRefusal::Unverifiable),
        };
        self.confirmation = None;
        let Err(refusal) = result else {
            self.download.accept_first_payload();
            return result.ok();
        };
        let sender = self.download.reject_first_payload(context, outbox);
        // Release 0.5.0 can store and serve a false certificate, so only a false state is misbehavior.
        if refusal == StateRefusal::FalseState {
            let cause = Rejection::Malformed("state does not match its block's commitment");
            outbox.ban_peer(sender, cause, context.now.monotonic_ms);
        }
        None
    }
}
