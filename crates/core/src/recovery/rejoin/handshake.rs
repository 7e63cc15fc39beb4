//! The requests of a starting validator, and what its peers' responses show (R6.1, R6.3).

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_types::{Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::{Position, RejoinAnswer, Status};
use crate::outbox::Outbox;
use crate::{Committee, Message};

/// A peer's latest answer, with the highest position of all its answers.
#[derive(Clone, Copy)]
pub(super) struct RejoinResponse {
    pub position: Position,
    pub highest_certified: Slot,
    finalized: Slot,
    is_active: bool,
}

pub(super) struct Handshake {
    nonce: [u8; 32],
    responses: BTreeMap<ValidatorIndex, RejoinResponse>,
}

/// Iterates over the validator sets of the window, and the latest one.
fn iter_live_committees(context: &Context) -> impl Iterator<Item = &Arc<Committee>> {
    (context.membership.get_window().iter()).chain([&context.committee])
}

impl Handshake {
    pub fn new(nonce: [u8; 32]) -> Self {
        Self {
            nonce,
            responses: BTreeMap::new(),
        }
    }

    /// Asks `peer` if it has not answered, or if its `status` shows that its answer would improve.
    pub fn send_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        status: Option<&Status>,
    ) {
        if context.signs_above.is_some() && self.responses.contains_key(&peer) {
            return;
        }
        if let (Some(response), Some(status)) = (self.responses.get_mut(&peer), status) {
            // A peer that lost its disk can no longer serve the slot that it reported.
            if !status.has_certificate(response.finalized) {
                response.finalized = status.finalized;
            }
            // An intact peer may have answered before its first slot.
            let may_have_state = response.finalized == Slot(0) && status.finalized > Slot(0);
            if response.is_active || !(status.is_active() || may_have_state) {
                return;
            }
        }
        outbox.send_message(vec![peer], Message::RejoinRequest { nonce: self.nonce });
    }

    /// Asks every peer again: a floor needs answers from after the last signature.
    pub fn restart_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        (self.responses.values_mut()).for_each(|response| response.is_active = false);
        let request = Message::RejoinRequest { nonce: self.nonce };
        outbox.send_message(context.get_all_peers(), request);
    }

    /// Returns `None` for the answer to another process.
    pub fn record_answer(
        &mut self,
        peer: ValidatorIndex,
        answer: &RejoinAnswer,
    ) -> Option<RejoinResponse> {
        if answer.nonce != self.nonce {
            return None;
        }
        let previous = self.responses.get(&peer).map(|response| response.position);
        let returned = answer.watermark.map(|watermark| watermark.position);
        let response = RejoinResponse {
            position: previous.max(returned).unwrap_or_default(),
            highest_certified: (answer.highest_certificate.as_ref())
                .map_or(Slot(0), |certificate| certificate.slot),
            finalized: answer.finalized,
            is_active: answer.is_active,
        };
        self.responses.insert(peer, response);
        Some(response)
    }

    pub fn get_highest_position(&self) -> Position {
        let positions = self.responses.values().map(|response| response.position);
        positions.max().unwrap_or_default()
    }

    pub fn get_highest_certified(&self) -> Slot {
        let slots = (self.responses.values()).map(|response| response.highest_certified);
        slots.max().unwrap_or_default()
    }

    fn count_responses(
        &self,
        committee: &Committee,
        is_counted: impl Fn(&RejoinResponse) -> bool,
    ) -> usize {
        let responses = (committee.iter_validators()).filter_map(|peer| self.responses.get(&peer));
        responses.filter(|response| is_counted(response)).count()
    }

    /// Counts the signing peers whose finalized slot this validator has reached.
    fn count_reached_signers(&self, context: &Context, committee: &Committee) -> usize {
        self.count_responses(committee, |response| {
            response.is_active && response.finalized <= context.chain.get_finalized()
        })
    }

    /// R6.1: returns whether a quorum of each set has answered, and at most `f` of it are ahead.
    pub fn has_reached_quorum(&self, context: &Context) -> bool {
        let finalized = context.chain.get_finalized();
        iter_live_committees(context).all(|committee| {
            let own_count = usize::from(committee.has_validator(context.own_index));
            self.count_responses(committee, |_| true) + own_count >= committee.get_quorum()
                && self.count_responses(committee, |response| response.finalized > finalized)
                    <= committee.get_max_faults()
        })
    }

    /// R6.1: validators that all lost state would confirm each other's stale chain.
    pub fn has_reached_honest_signer(&self, context: &Context) -> bool {
        self.count_reached_signers(context, &context.committee) > context.committee.get_max_faults()
    }

    /// R6.3: this validator signed only within `W` of its finalized slot, and one of any `q` signing
    /// peers was within `W` of that. One of them has also executed any change of the set before that
    /// slot, so this validator knows of the change once it has caught up with them.
    pub fn has_reached_signing_quorum(&self, context: &Context) -> bool {
        iter_live_committees(context).all(|committee| {
            self.count_reached_signers(context, committee) >= committee.get_quorum()
        })
    }

    /// R6.1: lists the silent validators of each set in which at most `f` peers sign. A rolled-back
    /// quorum confirms its own stale chain, and only they could prove the rollback. One without
    /// state counts as silent.
    pub fn list_required_validators(&self, context: &Context) -> Vec<ValidatorIndex> {
        let min_slot = context.chain.get_finalized().min(Slot(1));
        let has_state = |peer| {
            (self.responses.get(&peer)).is_some_and(|response| response.finalized >= min_slot)
        };
        let mut required: Vec<_> = iter_live_committees(context)
            .filter(|committee| {
                self.count_responses(committee, |response| response.is_active)
                    <= committee.get_max_faults()
            })
            .flat_map(|committee| committee.iter_validators())
            .filter(|peer| *peer != context.own_index && !has_state(*peer))
            .collect();
        required.sort_unstable();
        required.dedup();
        required
    }
}
