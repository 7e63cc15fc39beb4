//! State sync (R11): a validator that is far behind fetches a recent state and skips the slots before it.

use std::sync::Arc;

use delmora_types::{ChainSnapshot, ChainState, FinalizedBlock, Genesis, Parameters, Slot};

use super::download::{Download, WindowLimits};
use super::reply::MAX_SAVED_STATE_INTERVAL;
use super::state_confirmation::StateConfirmation;
use crate::context::Context;
use crate::message::{SyncContent, SyncPayload};
use crate::outbox::Outbox;
use crate::{Config, Mutation, VerifiedState};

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

/// Returns the state if the chain hash of `tip` commits to it. The caller confirms that hash.
pub fn restore_state(
    genesis: &Genesis,
    config: &Config,
    snapshot: &ChainSnapshot,
    tip: &FinalizedBlock,
) -> Option<VerifiedState> {
    let state = ChainState::from_snapshot(genesis, snapshot.clone()).ok()?;
    let result = state.check_commitment(tip.block.get_header(), &tip.get_commitment()?);
    (result.is_ok() || config.is_mutated(Mutation::SkipStateCheck)).then(|| VerifiedState {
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
        let verified = is_confirmed
            .then(|| restore_state(&context.genesis, &context.config, snapshot, tip))
            .flatten();
        self.confirmation = None;
        match verified {
            Some(_) => self.download.accept_first_payload(),
            None => self.download.reject_first_payload(context, outbox),
        }
        verified
    }
}
