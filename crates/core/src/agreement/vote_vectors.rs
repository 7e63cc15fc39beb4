//! A prototype of coin views without certificate broadcasts. A voter signs its new prepare and lock
//! votes as one vector and sends it to all, and every validator counts every proposer's quorums.
//! See `journal/coin-views.md`.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use delmora_types::{Hash, Signature};

use super::{Emission, Instance};
use crate::context::Context;
use crate::message::{Certificate, Statement, VoteKind, VoteVector};
use crate::outbox::Outbox;
use crate::timers::{SlotTimer, Timer};
use crate::{Message, Record};

/// The least time between two vectors of one view.
const VECTOR_INTERVAL_MS: u64 = 40;

#[derive(Default)]
pub(super) struct VectorState {
    pub unsent: Vec<(VoteKind, Hash)>,
    next_send_ms: u64,
    /// For each kind, the signers that have voted and the vectors for each block.
    tallies: BTreeMap<VoteKind, (Vec<bool>, BTreeMap<Hash, Vec<Arc<VoteVector>>>)>,
}

impl Instance {
    pub(super) fn sign_vector(&self, context: &Context, votes: Vec<(VoteKind, Hash)>) -> Message {
        let mut vector = VoteVector {
            slot: self.slot,
            view: self.view,
            signer: context.own_index,
            votes,
            signature: Signature([0; 64]),
        };
        vector.signature = context
            .signer
            .sign(&vector.build_message(&context.network_id));
        Message::VoteVector(vector.into())
    }

    pub(super) fn send_due_vector(&mut self, context: &Context, outbox: &mut Outbox) {
        let (state, timer) = (
            &mut self.current.vectors,
            Timer::Slot(self.slot, SlotTimer::Suspicion),
        );
        if state.unsent.is_empty()
            || outbox
                .timers
                .poll_deadline(timer, state.next_send_ms, context.now)
                .is_pending()
        {
            return;
        }
        state.next_send_ms = context.now.monotonic_ms + VECTOR_INTERVAL_MS;
        let votes = mem::take(&mut state.unsent);
        let message = self.sign_vector(context, votes);
        self.emissions
            .push(Emission::ToProposer(context.own_index, message.clone()));
        self.emissions.push(Emission::ToAll(message));
    }

    /// Counts the votes of `vector`, and returns whether any was new.
    pub(super) fn count_vector(&mut self, context: &Context, vector: &Arc<VoteVector>) -> bool {
        let (quorum, signer) = (context.get_quorum(self.slot), vector.signer.to_usize());
        let mut has_new_vote = false;
        for &(kind, block_hash) in &vector.votes {
            if self.certificates.contains_key(&(self.view, kind)) {
                continue;
            }
            let (has_voted, blocks) = self.current.vectors.tallies.entry(kind).or_default();
            has_voted.resize(has_voted.len().max(signer + 1), false);
            if mem::replace(&mut has_voted[signer], true) {
                continue;
            }
            has_new_vote = true;
            let vectors = blocks.entry(block_hash).or_default();
            vectors.push(vector.clone());
            if vectors.len() == quorum {
                let certificate = Certificate {
                    statement: Statement {
                        slot: self.slot,
                        view: self.view,
                        kind,
                        block_hash,
                    },
                    signatures: std::iter::empty().collect(),
                    vectors: mem::take(vectors),
                };
                self.certificates.insert((self.view, kind), certificate);
            }
        }
        has_new_vote
    }

    /// The logged vectors stand in for the prepare certificates of C2.
    pub(super) fn handle_vector(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        vector: Arc<VoteVector>,
    ) {
        if self.count_vector(context, &vector) {
            outbox.log_record(self.slot, Record::VoteVector(vector));
        }
    }
}
