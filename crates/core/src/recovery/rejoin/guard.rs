//! The signing guard (R6): the state, its WAL records and the own watermark.

use std::mem;

use delmora_types::Slot;

use crate::context::Context;
use crate::message::{Position, Watermark};
use crate::outbox::Outbox;
use crate::signing_state::Trigger;
use crate::{
    Event, FloorOverride, Mutation, OverrideStatus, Record, RejoinState, RuntimeRecord,
    SigningState,
};

pub(super) struct SigningGuard {
    state: SigningState,
    logged: RejoinState,
    /// The override that is not confirmed yet.
    floor_override: Option<FloorOverride>,
    /// Random, and part of each position that this process signs.
    process_tag: u32,
    /// The position before this process signed. Earlier ones signed none above it, unless state was lost.
    start_position: Position,
    /// This process has applied an override, so the watermarks of earlier ones prove nothing new.
    has_overridden: bool,
    /// The position from which this process began to sign, if the WAL already held it.
    verified_position: Option<Position>,
}

/// Release 0.4.0 logged only the override's position, and no time that a block could confirm.
fn infer_legacy_override(position: Position, window: u64) -> FloorOverride {
    FloorOverride {
        slot: position.signing_floor.saturating_sub(3 * window + 1),
        time_ms: u64::MAX,
        status: OverrideStatus::Unconfirmed,
    }
}

impl SigningGuard {
    /// `floor_override` is the last such record, unless a later loss or floor has ended it.
    pub fn new(
        context: &Context,
        process_tag: u32,
        logged: RejoinState,
        floor_override: Option<FloorOverride>,
    ) -> Self {
        let window = context.get_parameters().window;
        let legacy_override = infer_legacy_override(logged.position, window);
        // A position further ahead continues from the floor of an abandoned chain, and dates no override.
        // Release 0.5.0 infers one from it, and can have logged that.
        let floor_override = Some(floor_override.unwrap_or(legacy_override)).filter(|record| {
            logged.is_override_in_effect()
                && record.status != OverrideStatus::Confirmed
                && (record.time_ms != u64::MAX || record.slot <= context.chain.get_window_end())
        });
        let state = match floor_override.map(|record| record.status) {
            _ if logged.is_state_lost => SigningState::StateLost,
            Some(OverrideStatus::Disputed) => SigningState::OverrideDisputed,
            _ => SigningState::AwaitingPeers,
        };
        Self {
            state,
            logged,
            floor_override,
            process_tag,
            start_position: logged.position,
            has_overridden: false,
            verified_position: None,
        }
    }

    pub fn get_state(&self) -> SigningState {
        self.state
    }

    pub fn get_position(&self) -> Position {
        self.logged.position
    }

    pub fn get_override(&self) -> Option<FloorOverride> {
        self.floor_override
    }

    /// Returns the floor that applies, which an operator's override lifts.
    pub fn get_signing_floor(&self) -> Slot {
        match self.logged.is_floor_overridden {
            true => Slot(0),
            false => self.logged.position.signing_floor,
        }
    }

    /// R6.2: returns whether a watermark at `position` was signed by a process that the WAL omits.
    pub fn is_rollback_proof(&self, position: Position) -> bool {
        let is_own = position.get_process_tag() == self.process_tag;
        !self.has_overridden
            && (position > self.logged.position || (position > self.start_position && !is_own))
    }

    /// The only change of the state: logs it, and publishes the permission to sign in `context`.
    /// `returned` is the highest own position that a peer or the runtime record holds.
    pub fn apply_trigger(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        trigger: Trigger,
        returned: Position,
    ) {
        let next = self.state.apply_trigger(trigger);
        let previous = mem::replace(&mut self.state, next);
        // An override's record ends in any state; other triggers act only through a transition.
        if next == previous && trigger != Trigger::OverrideEnded {
            return;
        }
        match trigger {
            Trigger::LossDetected | Trigger::DuplicateKeyReported | Trigger::DuplicateKeyEnded => {
                self.log_state_loss(context, outbox);
            }
            Trigger::LegacyProtocolInForce | Trigger::CurrentProtocolInForce => {}
            Trigger::StartVerified { .. } => self.verified_position = Some(self.logged.position),
            Trigger::FloorComputed(signing_floor) => {
                self.logged.position = Position {
                    signing_floor,
                    wal_sequence: 0,
                };
                self.logged.is_floor_overridden =
                    context.config.is_mutated(Mutation::SkipSigningFloor);
                outbox.count_event(Event::SigningFloorSet);
            }
            Trigger::FloorPassed(floor) => {
                self.logged.position = Position {
                    signing_floor: returned.max(self.logged.position).signing_floor.next(),
                    wal_sequence: 0,
                };
                self.logged.is_floor_overridden = true;
                self.logged.pruned_through = self.logged.pruned_through.max(floor);
                self.log_absent_override(context, outbox);
                outbox.count_event(Event::SigningFloorSet);
            }
            Trigger::OverrideApplied(slot) => self.apply_override(context, outbox, slot, returned),
            Trigger::OverrideContradicted => {
                self.log_override(context, outbox, OverrideStatus::Disputed);
            }
            Trigger::OverrideEnded => {
                self.log_override(context, outbox, OverrideStatus::Confirmed);
                self.floor_override = None;
                return;
            }
        }
        context.signs_above =
            (next.is_signing()).then(|| self.get_signing_floor().max(self.logged.pruned_through));
        if next.is_signing() {
            self.logged.is_state_lost = false;
            self.start_position = self.logged.position;
            // The WAL may hold votes whose watermark record was torn off, and they are about to be sent.
            outbox.is_watermark_stale = true;
            outbox.require_sync();
        }
    }

    fn apply_override(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: Slot,
        returned: Position,
    ) {
        // A peer that has not answered may hold a higher watermark, which the next start would take
        // for a rollback. No floor of this chain exceeds a certified slot by over two windows.
        let unapplied = Position {
            signing_floor: context.chain.get_window_end().next()
                + 2 * context.get_parameters().window,
            wal_sequence: 0,
        };
        self.logged.position = self.logged.position.max(returned).max(unapplied);
        (self.logged.is_floor_overridden, self.has_overridden) = (true, true);
        self.floor_override = Some(FloorOverride {
            slot,
            time_ms: context.get_clock_ms(),
            status: OverrideStatus::Unconfirmed,
        });
        self.log_override(context, outbox, OverrideStatus::Unconfirmed);
    }

    fn log_override(&mut self, context: &Context, outbox: &mut Outbox, status: OverrideStatus) {
        // An override of release 0.4.0 that was never disputed leaves the WAL readable by that release.
        let Some(record) = self
            .floor_override
            .as_mut()
            .filter(|record| record.time_ms != u64::MAX || status == OverrideStatus::Disputed)
        else {
            return;
        };
        record.status = status;
        let retain_through = record.get_last_slot(context.get_parameters().window).next();
        outbox.log_record(retain_through, Record::Override(*record));
        outbox.require_sync();
    }

    /// Logs a loss, even if an earlier one is unresolved: later starts ignore the WAL damage that
    /// precedes this record.
    pub fn log_state_loss(&mut self, context: &Context, outbox: &mut Outbox) {
        if !mem::replace(&mut self.logged.is_state_lost, true) {
            outbox.count_event(Event::StateLost);
        }
        (self.floor_override, self.has_overridden) = (None, false);
        self.log_state(context, outbox);
        outbox.require_sync();
    }

    fn log_state(&self, context: &Context, outbox: &mut Outbox) {
        outbox.log_record(context.get_retention_slot(), Record::Rejoin(self.logged));
    }

    /// Logs the state again, so that it outlives a prune through `slot`.
    pub fn renew_records(&mut self, context: &Context, outbox: &mut Outbox, slot: Slot) {
        self.logged.pruned_through = self.logged.pruned_through.max(slot);
        self.log_state(context, outbox);
        self.log_absent_override(context, outbox);
    }

    /// Logs a confirmed override for as long as a start would otherwise infer an unconfirmed one from
    /// the floor of an abandoned chain. Release 0.5.0 obeys that record too.
    fn log_absent_override(&self, context: &Context, outbox: &mut Outbox) {
        let (slot, window) = (
            context.chain.get_finalized(),
            context.get_parameters().window,
        );
        let inferred = infer_legacy_override(self.logged.position, window);
        if self.logged.is_override_in_effect()
            && self.floor_override.is_none()
            && slot < inferred.get_last_slot(window)
        {
            let record = FloorOverride {
                status: OverrideStatus::Confirmed,
                ..inferred
            };
            outbox.log_record(context.get_retention_slot(), Record::Override(record));
        }
    }

    /// Logs and signs the next position. The caller publishes it only after the fsync.
    pub fn advance_watermark(&mut self, context: &Context, outbox: &mut Outbox) -> Watermark {
        let position = self.logged.position.get_successor(self.process_tag);
        self.logged.position = position;
        self.log_state(context, outbox);
        Watermark {
            position,
            signature: (context.signer).sign(&position.build_message(&context.network_id)),
        }
    }

    /// Returns `None` until this process signs: an earlier record would vouch for a stale WAL.
    pub fn build_runtime_record(
        &self,
        context: &Context,
        outbox: &Outbox,
    ) -> Option<RuntimeRecord> {
        let durable = outbox.durable_watermark.map(|watermark| watermark.position);
        Some(RuntimeRecord {
            position: durable.or(self.verified_position)?,
            process_tag: self.process_tag,
            clock_offset_ms: Some(context.clock.get_accepted_offset_ms()),
            backward_step_ms: context.clock.get_backward_step_ms(),
        })
    }
}
