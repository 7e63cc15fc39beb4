//! R6: a validator that starts learns from its peers whether it lost state, before it signs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use delmora_types::{CommitCertificate, Slot, ValidatorIndex};

use crate::context::Context;
use crate::message::{Position, RejoinAnswer, Status, Watermark};
use crate::outbox::Outbox;
use crate::{Committee, Event, Message, Mutation, Record, RejoinState, timing};

/// The low bits of `wal_sequence` identify the process that signed it, and the rest count fsyncs.
const PROCESS_TAG_BITS: u32 = 24;

struct Answer {
    position: Position,
    finalized: Slot,
    highest_certified: Slot,
    is_active: bool,
}

pub(crate) struct Rejoin {
    pub state: RejoinState,
    nonce: [u8; 32],
    /// The monotonic time of the start.
    start_ms: u64,
    /// The monotonic time of the first of `answers`. No peer can answer during the WAL's recovery.
    first_answer_ms: Option<u64>,
    answers: BTreeMap<ValidatorIndex, Answer>,
    /// The position when the rejoin ended. Earlier processes signed none above it, unless state was lost.
    start_position: Position,
    /// The WAL certified every slot through this one at the start, so clients may have seen them.
    pub restored_through: Slot,
    /// R6.1 is done.
    pub is_ready: bool,
    /// This process has applied an override, so the watermarks of earlier ones prove nothing new.
    has_overridden: bool,
    /// Another process signs with the same key, so no floor would cover its messages.
    pub is_key_duplicated: bool,
    /// The highest watermark of each peer, and the peers whose one is not logged yet.
    watermarks: BTreeMap<ValidatorIndex, Watermark>,
    unlogged: BTreeSet<ValidatorIndex>,
    highest_certificate: Option<CommitCertificate>,
}

fn iter_live_committees(context: &Context) -> impl Iterator<Item = &Arc<Committee>> {
    context
        .membership
        .get_window()
        .iter()
        .chain([&context.committee])
}

impl Rejoin {
    pub fn new(nonce: [u8; 32], start_ms: u64) -> Self {
        Self {
            state: RejoinState::default(),
            nonce,
            start_ms,
            first_answer_ms: None,
            answers: BTreeMap::new(),
            start_position: Position::default(),
            restored_through: Slot(0),
            is_ready: false,
            has_overridden: false,
            is_key_duplicated: false,
            watermarks: BTreeMap::new(),
            unlogged: BTreeSet::new(),
            highest_certificate: None,
        }
    }

    /// Returns the floor that applies, which an operator's override lifts.
    pub fn get_signing_floor(&self) -> Slot {
        if self.state.is_floor_overridden {
            Slot(0)
        } else {
            self.state.position.signing_floor
        }
    }

    pub fn record_certificate(&mut self, certificate: &CommitCertificate) {
        if self
            .highest_certificate
            .as_ref()
            .is_none_or(|highest| highest.slot < certificate.slot)
        {
            self.highest_certificate = Some(certificate.clone());
        }
    }

    /// The signature is not checked: a peer that sends a false watermark misleads only itself.
    pub fn record_watermark(&mut self, peer: ValidatorIndex, watermark: Watermark) {
        if self
            .watermarks
            .get(&peer)
            .is_none_or(|highest| highest.position < watermark.position)
        {
            self.watermarks.insert(peer, watermark);
            self.unlogged.insert(peer);
        }
    }

    pub fn has_unlogged_watermarks(&self) -> bool {
        !self.unlogged.is_empty()
    }

    pub fn log_peer_watermarks(&mut self, context: &Context, outbox: &mut Outbox) {
        let watermarks: Vec<_> = mem::take(&mut self.unlogged)
            .into_iter()
            .map(|peer| (peer, self.watermarks[&peer]))
            .collect();
        if !watermarks.is_empty() {
            outbox.log_record(
                context.get_retention_slot(),
                Record::PeerWatermarks(watermarks),
            );
        }
    }

    fn log_state(&self, context: &Context, outbox: &mut Outbox) {
        outbox.log_record(context.get_retention_slot(), Record::Rejoin(self.state));
    }

    /// Logs again all that must outlive a prune through `slot`.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        self.state.pruned_through = self.state.pruned_through.max(slot);
        self.log_state(context, outbox);
        self.unlogged.extend(self.watermarks.keys());
        self.log_peer_watermarks(context, outbox);
    }

    /// Logs and signs the next position. The caller publishes it only after the fsync.
    pub fn advance_watermark(&mut self, context: &Context, outbox: &mut Outbox) -> Watermark {
        let sync_count = (self.state.position.wal_sequence >> PROCESS_TAG_BITS) + 1;
        self.state.position.wal_sequence = sync_count << PROCESS_TAG_BITS | self.get_process_tag();
        self.log_state(context, outbox);
        let position = self.state.position;
        Watermark {
            position,
            signature: context
                .signer
                .sign(&position.build_message(&context.network_id)),
        }
    }

    fn get_process_tag(&self) -> u64 {
        u32::from_be_bytes([0, self.nonce[0], self.nonce[1], self.nonce[2]]).into()
    }

    /// R6.2: returns whether a watermark at `position` was signed by a process that the WAL omits.
    fn is_rollback_proof(&self, position: Position) -> bool {
        let is_own = position.wal_sequence % (1 << PROCESS_TAG_BITS) == self.get_process_tag();
        position > self.state.position || (position > self.start_position && !is_own)
    }

    /// R6.2.
    pub fn mark_state_lost(&mut self, context: &Context, outbox: &mut Outbox) {
        if !self.state.is_state_lost {
            self.log_state_loss(context, outbox);
        }
    }

    /// Logs the loss even if an earlier one is unresolved. Later starts ignore the WAL damage that
    /// precedes this record.
    pub fn log_state_loss(&mut self, context: &Context, outbox: &mut Outbox) {
        if !mem::replace(&mut self.state.is_state_lost, true) {
            outbox.count_event(Event::StateLost);
        }
        self.log_state(context, outbox);
        outbox.require_sync();
    }

    /// Asks `peer` if it has not answered, or if its `status` shows that its answer would improve.
    pub fn send_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        status: Option<&Status>,
    ) {
        if context.signs_above.is_some() && self.answers.contains_key(&peer) {
            return;
        }
        if let (Some(answer), Some(status)) = (self.answers.get_mut(&peer), status) {
            // A peer that lost its disk can no longer serve the slot that it reported.
            if !status.has_certificate(answer.finalized) {
                answer.finalized = status.finalized;
            }
            if answer.is_active || !status.is_active() || !self.state.is_state_lost {
                return;
            }
        }
        outbox.send_message(vec![peer], Message::RejoinRequest { nonce: self.nonce });
    }

    pub fn build_answer(
        &self,
        context: &Context,
        peer: ValidatorIndex,
        nonce: [u8; 32],
    ) -> Message {
        let finalized = context.chain.get_finalized();
        Message::RejoinAnswer(Box::new(RejoinAnswer {
            nonce,
            watermark: self.watermarks.get(&peer).copied(),
            finalized: finalized.max(self.restored_through),
            highest_certificate: self.highest_certificate.clone(),
            is_active: context.can_sign(),
        }))
    }

    /// An answer counts whenever it arrives. The caller stops signing if state is then lost.
    pub fn handle_answer(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        answer: &RejoinAnswer,
    ) {
        if answer.nonce != self.nonce {
            return;
        }
        let previous = self
            .answers
            .get(&peer)
            .map(|previous| previous.position)
            .unwrap_or_default();
        let position = answer
            .watermark
            .map_or(previous, |watermark| watermark.position.max(previous));
        let highest_certified = answer
            .highest_certificate
            .as_ref()
            .map_or(Slot(0), |certificate| certificate.slot);
        let is_state_lost = match context.signs_above {
            None => position > self.state.position,
            Some(_) => self.is_rollback_proof(position) && !self.has_overridden,
        };
        if is_state_lost || self.is_override_refuted(context, highest_certified) {
            self.mark_state_lost(context, outbox);
        }
        let (finalized, is_active) = (answer.finalized, answer.is_active);
        self.first_answer_ms.get_or_insert(context.now.monotonic_ms);
        self.answers.insert(
            peer,
            Answer {
                position,
                finalized,
                highest_certified,
                is_active,
            },
        );
    }

    /// Asks every peer again, after the caller has stopped signing.
    pub fn restart_rejoin(&mut self, context: &Context, outbox: &mut Outbox) {
        (self.answers.values_mut()).for_each(|answer| answer.is_active = false);
        let request = Message::RejoinRequest { nonce: self.nonce };
        outbox.send_message(context.get_all_peers(), request);
    }

    /// Ends the rejoin if its conditions hold, and then returns the new [`Context::signs_above`].
    pub fn try_finish(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_catching_up: bool,
    ) -> Option<Slot> {
        let is_blocked =
            self.state.is_state_lost || self.get_signing_floor() > context.chain.get_finalized();
        let is_overriding = is_blocked && self.is_override_due(context);
        if context.signs_above.is_some() && !is_overriding {
            return None;
        }
        self.is_ready = self.is_ready || (!is_catching_up && self.has_caught_up(context));
        if !self.is_ready || self.is_key_duplicated {
            return None;
        }
        let answers = self.answers.values();
        let returned = answers
            .clone()
            .map(|answer| answer.position)
            .fold(self.state.position, Position::max);
        self.has_overridden = context.config.ignores_lost_state || is_overriding;
        if self.has_overridden {
            (self.state.position, self.state.is_floor_overridden) = (returned, true);
            if is_overriding {
                // A peer that has not answered may hold a higher watermark, which the next start
                // would take for a rollback. No floor exceeds a certified slot by over 2 * window.
                let window = context.get_parameters().window;
                self.state.position = returned.max(Position {
                    signing_floor: context.chain.get_window_end().next() + 2 * window,
                    wal_sequence: 0,
                });
            }
        } else if self.state.is_state_lost {
            // R6.3: this validator signed only within WINDOW of its finalized slot, and one of any q
            // active peers was within WINDOW of that. One of them has also executed any change of the set
            // before that slot, so this validator knows of the change once it has caught up with them.
            let has_quorum = |committee: &Arc<Committee>| {
                self.iter_answers(committee)
                    .filter(|answer| {
                        answer.is_active && answer.finalized <= context.chain.get_finalized()
                    })
                    .count()
                    >= committee.get_quorum()
            };
            if !iter_live_committees(context).all(has_quorum) {
                return None;
            }
            let highest_certified = answers
                .map(|answer| answer.highest_certified)
                .fold(context.chain.get_finalized(), Slot::max);
            let signing_floor = (highest_certified + 2 * context.get_parameters().window)
                .max(returned.signing_floor.next());
            self.state.position = Position {
                signing_floor,
                wal_sequence: 0,
            };
            self.state.is_floor_overridden = context.config.is_mutated(Mutation::SkipSigningFloor);
            outbox.count_event(Event::SigningFloorSet);
        }
        self.state.is_state_lost = false;
        self.start_position = self.state.position;
        // The WAL may hold votes whose watermark record was torn off, and they are about to be sent.
        outbox.is_watermark_stale = true;
        outbox.require_sync();
        Some(self.get_signing_floor().max(self.state.pruned_through))
    }

    /// R6.4: returns whether the chain is still at the slot that the operator named.
    fn is_override_due(&self, context: &Context) -> bool {
        let chain = &context.chain;
        context.overridden_slot == Some(chain.get_finalized())
            && (self.answers.values())
                .all(|answer| answer.highest_certified <= chain.get_window_end())
    }

    /// R6.4: returns whether a late answer with `highest_certified` would have prevented an override
    /// of the last window. Its slot follows from the logged floor, so a restart changes nothing.
    fn is_override_refuted(&self, context: &Context, highest_certified: Slot) -> bool {
        let (chain, window) = (&context.chain, context.get_parameters().window);
        self.state.is_floor_overridden
            && chain.get_finalized() + 2 * window < self.state.position.signing_floor
            && highest_certified > chain.get_window_end()
    }

    /// R6.1.
    fn has_caught_up(&self, context: &Context) -> bool {
        if context.chain.get_finalized() < self.restored_through
            || self.is_quorum_restart_delayed(context)
        {
            return false;
        }
        let is_ahead = |answer: &&Answer| answer.finalized > context.chain.get_finalized();
        // Validators that all lost state would confirm each other's stale chain.
        let active_answers = self.iter_answers(&context.committee);
        let active_count =
            (active_answers.filter(|answer| answer.is_active && !is_ahead(answer))).count();
        if self.state.is_state_lost
            && active_count <= context.committee.get_max_faults()
            && !self.is_override_due(context)
            && !context.config.ignores_lost_state
        {
            return false;
        }
        iter_live_committees(context).all(|committee| {
            self.iter_answers(committee).count()
                + usize::from(committee.has_validator(context.own_index))
                >= committee.get_quorum()
                && self.iter_answers(committee).filter(is_ahead).count()
                    <= committee.get_max_faults()
        })
    }

    /// R6.1: a quorum that starts from unmarked snapshots confirms its own stale chain, and only
    /// the remaining peers can prove the rollback. S8: one that has just booted confirms its own
    /// wrong clocks, which may yet be corrected. `f + 1` active peers have already waited for both.
    fn is_quorum_restart_delayed(&self, context: &Context) -> bool {
        let committee = &context.committee;
        let is_unanswered = |peer| peer != context.own_index && !self.answers.contains_key(&peer);
        let active_answers = (self.iter_answers(committee)).filter(|answer| answer.is_active);
        let next_start_ms = context.chain.state.get_next_start_ms();
        let tip_age_ms = context.now.wall_ms.saturating_sub(next_start_ms);
        let timeout_ms = timing::get_all_answers_timeout_ms(tip_age_ms);
        let now_ms = context.now.monotonic_ms;
        let is_awaiting_peers = committee.iter_validators().any(is_unanswered)
            && (self.first_answer_ms).is_none_or(|time_ms| now_ms < time_ms + timeout_ms);
        (is_awaiting_peers || self.get_boot_wait_ms(context) > 0)
            && active_answers.count() <= committee.get_max_faults()
    }

    /// S8: returns the time until the host's uptime permits a rejoin with the present clock.
    pub fn get_boot_wait_ms(&self, context: &Context) -> u64 {
        let next_start_ms = context.chain.state.get_next_start_ms();
        let lead_ms = context.get_clock_ms().saturating_sub(next_start_ms);
        let elapsed_ms = context.now.monotonic_ms - self.start_ms;
        (context.config.start_uptime_ms.filter(|_| !self.is_ready)).map_or(0, |uptime_ms| {
            timing::get_min_uptime_ms(lead_ms).saturating_sub(uptime_ms + elapsed_ms)
        })
    }

    fn iter_answers(&self, committee: &Committee) -> impl Iterator<Item = &Answer> {
        committee
            .iter_validators()
            .filter_map(|peer| self.answers.get(&peer))
    }
}
