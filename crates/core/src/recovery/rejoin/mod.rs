//! R6: a validator that starts establishes that its WAL is current, or sets a floor, before it signs.
//!
//! This module turns evidence into triggers. [`SigningState`] defines their transitions, and
//! [`SigningGuard`] performs them.

mod guard;
mod handshake;
mod peer_watermarks;

use delmora_types::{Slot, ValidatorIndex};

use self::guard::SigningGuard;
use self::handshake::Handshake;
pub(crate) use self::peer_watermarks::PeerWatermarks;
use crate::context::Context;
use crate::message::{Position, RejoinAnswer, Status, Watermark};
use crate::outbox::Outbox;
use crate::signing_state::Trigger;
use crate::timers::Timer;
use crate::{
    FloorOverride, Mutation, RejoinState, Resume, ResumePrompt, ResumeReason, ResumeRefusal,
    RuntimeRecord, SigningState, Unsynchronized,
};

/// What the WAL and the host hold of earlier processes.
#[derive(Default)]
pub(crate) struct RestoredRejoin {
    /// Every intact WAL holds one (R6.2).
    pub logged: Option<RejoinState>,
    pub floor_override: Option<FloorOverride>,
    pub runtime_record: Option<RuntimeRecord>,
    pub is_wal_damaged: bool,
    pub restored_through: Slot,
}

pub(crate) struct Rejoin {
    guard: SigningGuard,
    handshake: Handshake,
    /// The WAL certified every slot through this one at the start, so clients may have seen them.
    pub restored_through: Slot,
    /// The highest position in the runtime record or in the cold store from before the start.
    recorded_position: Position,
    /// R6.3: the floor that the chain must pass before the loss ends, if the watermark cannot carry it.
    deferred_floor: Option<Slot>,
    /// The runtime record or an operator states that the WAL is current, so no silent peer is needed.
    is_wal_confirmed: bool,
    /// R6.1 has held. It never reverts.
    is_verified: bool,
    /// Clients may be answered. It never reverts.
    pub is_ready: bool,
    /// The last [`RuntimeRecord`] that the driver was given.
    stored_record: Option<RuntimeRecord>,
}

impl Rejoin {
    pub fn new(context: &Context, nonce: [u8; 32], restored: &RestoredRejoin) -> Self {
        let logged = restored.logged.unwrap_or_default();
        let process_tag = Position::derive_process_tag(&nonce);
        let record = restored.runtime_record;
        let recorded_position = record.map(|record| record.position).unwrap_or_default();
        Self {
            guard: SigningGuard::new(context, process_tag, logged, restored.floor_override),
            handshake: Handshake::new(nonce),
            restored_through: restored.restored_through,
            recorded_position: recorded_position.max(context.config.witnessed_position),
            deferred_floor: None,
            is_wal_confirmed: record.is_some_and(|record| record.confirms_wal(logged.position))
                && !context.config.is_record_outdated,
            is_verified: false,
            is_ready: false,
            stored_record: None,
        }
    }

    /// R6.2: detects the losses that need no peer.
    pub fn detect_local_loss(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        restored: &RestoredRejoin,
    ) {
        let config = &context.config;
        let is_empty =
            restored.logged.is_none() && !config.is_mutated(Mutation::TrustEmptyDirectory);
        let is_stale = self.recorded_position > self.guard.get_position()
            && !config.is_mutated(Mutation::TrustWalBehindRecord);
        self.is_wal_confirmed |= (restored.logged.is_none() && !is_empty)
            || (restored.runtime_record.is_some()
                && config.is_mutated(Mutation::TrustWalBehindRecord));
        if restored.is_wal_damaged || is_empty || is_stale {
            match self.get_state() {
                SigningState::StateLost => self.guard.log_state_loss(context, outbox),
                _ => self.apply_trigger(context, outbox, Trigger::LossDetected),
            }
        }
        self.expire_override(context, outbox);
        context.has_unconfirmed_override = self.guard.get_override().is_some();
    }

    pub fn get_state(&self) -> SigningState {
        self.guard.get_state()
    }

    /// Such a validator signs checkpoints: no later block will prove the chain's last window.
    pub fn is_serving_read_only(&self) -> bool {
        self.is_ready && self.get_state() == SigningState::ReadOnly
    }

    pub fn get_signing_floor(&self) -> Slot {
        self.guard.get_signing_floor()
    }

    fn get_returned_position(&self) -> Position {
        (self.handshake.get_highest_position()).max(self.recorded_position)
    }

    fn apply_trigger(&mut self, context: &mut Context, outbox: &mut Outbox, trigger: Trigger) {
        let (previous, returned) = (self.get_state(), self.get_returned_position());
        self.guard.apply_trigger(context, outbox, trigger, returned);
        context.has_unconfirmed_override = self.guard.get_override().is_some();
        let state = self.get_state();
        self.deferred_floor.take_if(|_| state != previous);
        // Messages were signed since the answers and since the operator's request, so neither covers them.
        if state != previous
            && !state.is_signing()
            && (previous.is_signing() || [previous, state].contains(&SigningState::DuplicateKey))
        {
            context.overridden_slot = None;
            self.handshake.restart_requests(context, outbox);
        }
    }

    pub fn send_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        status: Option<&Status>,
    ) {
        self.handshake.send_request(context, outbox, peer, status);
    }

    /// An answer counts whenever it arrives.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        peer: ValidatorIndex,
        answer: &RejoinAnswer,
    ) {
        let Some(response) = self.handshake.record_answer(peer, answer) else {
            return;
        };
        let (chain, window) = (&context.chain, context.get_parameters().window);
        // R6.4: this answer would have prevented the override.
        let is_contradicted = (self.guard.get_override())
            .is_some_and(|record| chain.get_finalized() <= record.slot + window)
            && response.highest_certified > chain.get_window_end();
        if self.guard.is_rollback_proof(response.position) {
            self.apply_trigger(context, outbox, Trigger::LossDetected);
        } else if is_contradicted {
            self.apply_trigger(context, outbox, Trigger::OverrideContradicted);
        }
    }

    /// R6.2: it counts like a watermark that a peer returns.
    pub fn handle_witnessed_position(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        position: Position,
    ) {
        self.recorded_position = self.recorded_position.max(position);
        if self.guard.is_rollback_proof(position) {
            self.apply_trigger(context, outbox, Trigger::LossDetected);
        }
    }

    /// R6.5.
    pub fn handle_duplicate_key_report(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        is_duplicated: bool,
    ) {
        let trigger = match is_duplicated {
            true => Trigger::DuplicateKeyReported,
            false => Trigger::DuplicateKeyEnded,
        };
        self.apply_trigger(context, outbox, trigger);
    }

    /// R6.4: a finalized block that is stamped after the override shows that the chain had not
    /// passed its slot before. Call it after the execution of each block.
    pub fn handle_finalized_block(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        timestamp_ms: u64,
    ) {
        if (self.guard.get_override()).is_some_and(|record| timestamp_ms > record.time_ms) {
            self.apply_trigger(context, outbox, Trigger::OverrideEnded);
        }
        self.expire_override(context, outbox);
    }

    /// R6.4: once the chain is past the slots that could confirm it, a disputed override is a loss.
    pub fn expire_override(&mut self, context: &mut Context, outbox: &mut Outbox) {
        let (finalized, window) = (
            context.chain.get_finalized(),
            context.get_parameters().window,
        );
        if (self.guard.get_override())
            .is_some_and(|record| finalized >= record.get_last_slot(window))
        {
            let trigger = match self.get_state() {
                SigningState::OverrideDisputed => Trigger::LossDetected,
                _ => Trigger::OverrideEnded,
            };
            self.apply_trigger(context, outbox, trigger);
        }
    }

    /// Checks an operator's statement, and accepts the WAL and the wall clock. It resolves no loss.
    pub fn handle_resume(
        &mut self,
        context: &mut Context,
        resume: Resume,
    ) -> Result<(), ResumeRefusal> {
        let (tip, slot) = (context.chain.get_tip(), resume.slot);
        // A running chain advances while the operator types. The driver checks older chain hashes.
        if slot > tip.slot || (slot < tip.slot && !self.is_verified) {
            let finalized = tip.slot;
            return Err(ResumeRefusal::WrongSlot { slot, finalized });
        }
        if slot == tip.slot && resume.chain_hash != tip.chain_hash {
            let local = tip.chain_hash;
            return Err(ResumeRefusal::WrongChainHash { slot, local });
        }
        let difference_ms = resume.time_ms.abs_diff(context.now.wall_ms);
        if difference_ms > Resume::MAX_TIME_DIFFERENCE_MS {
            return Err(ResumeRefusal::WrongTime { difference_ms });
        }
        self.is_wal_confirmed = true;
        context.clock.confirm_wall_clock();
        Ok(())
    }

    /// Applies the trigger that the answers, the clock and an operator's override now permit.
    pub fn advance_state(&mut self, context: &mut Context, outbox: &mut Outbox, is_syncing: bool) {
        if self.get_state().is_signing() && !self.is_override_due(context) {
            return;
        }
        let is_legacy = context.is_legacy(&context.committee);
        if !self.is_verified && !is_syncing && self.has_caught_up(context) {
            let time_ms = context.get_cluster_time_ms();
            if let Err(Unsynchronized::BootWait { remaining_ms }) = time_ms {
                (outbox.timers).set_timer(Timer::BootWait, context.now.monotonic_ms + remaining_ms);
            }
            self.is_verified = !is_legacy
                && self.list_required_validators(context).is_empty()
                && (time_ms.is_ok() || context.config.is_mutated(Mutation::TrustBootClock));
            self.is_ready |= self.is_verified || is_legacy;
        }
        if is_legacy {
            return self.apply_trigger(context, outbox, Trigger::LegacyProtocolInForce);
        }
        self.apply_trigger(context, outbox, Trigger::CurrentProtocolInForce);
        if !self.is_verified {
            return;
        }
        context.clock.finish_synchronization();
        let (state, finalized) = (self.get_state(), context.chain.get_finalized());
        let trigger = if self.is_override_due(context) {
            Trigger::OverrideApplied(finalized)
        } else if state == SigningState::AwaitingPeers {
            Trigger::StartVerified {
                floor: self.get_signing_floor(),
                overridden_slot: self.guard.get_override().map(|record| record.slot),
            }
        } else if self.handshake.has_reached_signing_quorum(context) {
            let highest_certified = self.handshake.get_highest_certified().max(finalized);
            let returned = self.get_returned_position().max(self.guard.get_position());
            let window = context.get_parameters().window;
            let floor = highest_certified + 2 * window;
            // Only an abandoned chain can have left a floor beyond that of an override.
            if self.deferred_floor.is_none() && returned.signing_floor <= floor + 2 * window {
                Trigger::FloorComputed(floor.max(returned.signing_floor.next()))
            } else {
                match *self.deferred_floor.get_or_insert(floor) {
                    floor if floor <= finalized => Trigger::FloorPassed(floor),
                    _ => return,
                }
            }
        } else {
            return;
        };
        self.apply_trigger(context, outbox, trigger);
    }

    /// R6.4: returns whether a loss or a floor prevents signing, and the chain is still at the slot
    /// that the operator named.
    fn is_override_due(&self, context: &Context) -> bool {
        let chain = &context.chain;
        let is_blocked = self.get_state().is_awaiting_floor()
            || self.get_signing_floor() > chain.get_finalized();
        is_blocked
            && (context.config.is_mutated(Mutation::IgnoreLostState)
                || (context.overridden_slot == Some(chain.get_finalized())
                    && self.handshake.get_highest_certified() <= chain.get_window_end()))
    }

    /// R6.1, without its conditions on silent peers and on the clock.
    fn has_caught_up(&self, context: &Context) -> bool {
        context.chain.get_finalized() >= self.restored_through
            && self.handshake.has_reached_quorum(context)
            && (!self.get_state().is_awaiting_floor()
                || self.handshake.has_reached_honest_signer(context)
                || self.is_override_due(context))
    }

    /// R6.1: lists the peers without whose answers a rollback of a quorum could go unnoticed.
    fn list_required_validators(&self, context: &Context) -> Vec<ValidatorIndex> {
        let config = &context.config;
        // After a loss the floor or the override covers what silent peers have seen.
        if self.is_wal_confirmed
            || self.get_state().is_awaiting_floor()
            || self.is_override_due(context)
            || config.is_mutated(Mutation::SkipSilentPeers)
            || config.is_mutated(Mutation::IgnoreLostState)
        {
            return Vec::new();
        }
        self.handshake.list_required_validators(context)
    }

    /// Returns `None` unless a [`Resume`] would resolve something now.
    pub fn build_resume_prompt(&self, context: &Context, is_syncing: bool) -> Option<ResumePrompt> {
        let mut reasons = Vec::new();
        if context.is_legacy(&context.committee) {
            return None;
        }
        if !self.is_verified && !is_syncing && self.has_caught_up(context) {
            let silent = self.list_required_validators(context);
            reasons.extend((!silent.is_empty()).then_some(ResumeReason::SilentValidators(silent)));
            if let Err(Unsynchronized::FarAheadOfChain { lead_ms }) = context.get_cluster_time_ms()
            {
                reasons.push(ResumeReason::FarAheadOfChain { lead_ms });
            }
        }
        let step_ms = context
            .clock
            .get_held_step_ms()
            .filter(|_| self.is_verified);
        reasons.extend(step_ms.map(|step_ms| ResumeReason::ClockStep { step_ms }));
        let resume = Resume {
            slot: context.chain.get_finalized(),
            chain_hash: context.chain.get_tip().chain_hash,
            time_ms: context.now.wall_ms,
        };
        (!reasons.is_empty()).then_some(ResumePrompt { resume, reasons })
    }

    /// Logs again all that must outlive a prune through `slot`.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        self.guard.renew_records(context, outbox, slot);
    }

    pub fn advance_watermark(&mut self, context: &Context, outbox: &mut Outbox) -> Watermark {
        self.guard.advance_watermark(context, outbox)
    }

    /// Returns the runtime record if the driver must store it.
    pub fn poll_runtime_record(
        &mut self,
        context: &Context,
        outbox: &Outbox,
    ) -> Option<RuntimeRecord> {
        let record = (self.guard.build_runtime_record(context, outbox)).filter(|record| {
            !self
                .stored_record
                .is_some_and(|stored| stored.covers(record))
        })?;
        Some(*self.stored_record.insert(record))
    }
}
