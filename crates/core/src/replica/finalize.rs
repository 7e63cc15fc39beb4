//! From a commit certificate to a finalized, archived slot (R1, R2, R8).

use std::sync::Arc;

use delmora_types::governance::ProvedConfiguration;
use delmora_types::{CertifiedBlock, ChainState, CommitCertificate, FinalizedBlock, Slot, View};

use super::Replica;
use crate::agreement::Instance;
use crate::chain::iter_slots;
use crate::pipeline::MAX_ACTIVE_SLOTS;
use crate::recovery::fetch_certificates;
use crate::routing::Router;
use crate::{Action, Event, Message, Record, Stage, StopReason, VerifiedState};

impl Replica {
    /// R2: acts on a commit certificate in every state. One above the window is pulled again later.
    pub(super) fn handle_commit_certificate(&mut self, certificate: CommitCertificate) {
        self.peer_watermarks.record_certificate(&certificate);
        let (context, slot) = (&mut self.context, certificate.slot);
        if let Some(known) = self.store.blocks.get_certificate(slot) {
            if known.block_hash != certificate.block_hash {
                self.stop_replica(StopReason::ConflictingChain(slot));
            }
            return;
        }
        if slot <= context.chain.delivered || slot > context.chain.get_window_end() {
            return;
        }
        self.outbox.count_event(match certificate.view {
            View(0) => Event::CertifiedInFastPath,
            view if context.committee.is_leader_view(view) => Event::CertifiedInBackupView,
            _ => Event::CertifiedInCoinView,
        });
        if self
            .store
            .blocks
            .get_manifest(slot, &certificate.block_hash)
            .is_none()
        {
            self.outbox.count_event(Event::CertifiedWithoutBlock);
        }
        context.observe_slot_stage(&mut self.outbox, Stage::SlotStartToCertificate, slot);
        if let Some(instance) = self.instances.get(&slot) {
            if let Some(sample) = instance.get_overrun(context, certificate.view) {
                (context.view_durations).add_sample(sample, context.committee.get_max_faults());
            }
            let failed_leaders = instance.list_failed_leaders(context, certificate.view);
            context.suspects.set_failed_leaders(slot, failed_leaders);
            let escalation_ms = context.get_timing().get_escalation_delay_ms();
            if instance.get_active_ms(context) > Some(escalation_ms) && !context.is_behind() {
                context.last_late_slot = context.last_late_slot.max(Some(slot));
            }
        }
        // Both collectors forward, however each got it: one lost packet then delays no client.
        if Router::is_collector(context, slot) && slot > context.peers.get_honest_finalized() {
            let recipients = Router::get_certificate_recipients(context, slot);
            self.outbox.send_message(
                recipients.clone(),
                Message::Certificate(certificate.clone().into()),
            );
            if let Some(checkpoint) = self.checkpoints.get_highest() {
                self.outbox.send_message(recipients, checkpoint);
            }
        }
        self.outbox
            .log_record(slot, Record::Commit(certificate.clone()));
        self.end_instance(certificate);
    }

    fn remove_instance(&mut self, slot: Slot) {
        self.instances.remove(&slot);
        self.router.remove_slot(slot);
        self.outbox.timers.cancel_slot(slot);
    }

    /// Ends the slot's instance and timers, and keeps only the certified block.
    pub(super) fn end_instance(&mut self, certificate: CommitCertificate) {
        let slot = certificate.slot;
        self.execution_votes.handle_decision(
            &self.context,
            &mut self.outbox,
            slot,
            certificate.block_hash,
        );
        self.remove_instance(slot);
        self.store
            .retain_blocks(slot, |block_hash| *block_hash == certificate.block_hash);
        self.store.blocks.set_certificate(certificate);
        self.outbox.dirty_slots.insert(slot);
    }

    /// Takes a block that range sync requested, so its slot is not above the window (R10).
    pub(super) fn handle_synced_block(&mut self, certified: CertifiedBlock) {
        let slot = certified.certificate.slot;
        if slot > self.context.chain.delivered && !self.store.blocks.is_complete(slot) {
            self.outbox.count_event(Event::BlockSynced);
            self.store.blocks.set_synced(certified.block);
        }
        self.handle_commit_certificate(certified.certificate);
    }

    /// R1: hands complete slots to the ledger in order, after the fsync of their certificates.
    pub(super) fn deliver_blocks(&mut self) {
        let context = &mut self.context;
        while context.chain.has_ledger_capacity() {
            let slot = context.chain.delivered.next();
            if !context.get_committee(slot).is_supported() {
                return;
            }
            let Some((certified, is_logged)) =
                self.store.blocks.take_complete(&self.store.pool, slot)
            else {
                return;
            };
            context.record_delivery(&certified);
            for digest in certified.block.get_manifest().get_digests() {
                self.store.pool.mark_finalized(*digest, slot);
            }
            self.outbox.emit_after_sync(Action::Finalize {
                block: certified,
                is_logged,
            });
            // Quotas no longer apply to what the next slot's proposals need.
            self.outbox.dirty_slots.insert(slot.next());
            // That slot's block now renews the credit, if it is certified.
            self.outbox.dirty_slots.insert(slot + MAX_ACTIVE_SLOTS);
            // The block may have made their leaders suspects (L6).
            let imminent = self
                .instances
                .range(..=context.pipeline.get_last_imminent());
            (self.outbox.dirty_slots).extend(imminent.map(|(slot, _)| slot));
        }
    }

    pub(super) fn handle_executed(&mut self, finalized: &FinalizedBlock, state: Arc<ChainState>) {
        let link = finalized.link;
        let governance = self.context.chain.state.get_governance();
        if let Some(proof) =
            governance.build_proof(finalized.block.get_header(), &finalized.certificate)
        {
            let configuration = governance.get_configurations()[1].clone();
            self.add_proofs(vec![ProvedConfiguration {
                proof,
                configuration,
            }]);
        }
        self.prevent_rollback(&state);
        let context = &mut self.context;
        context.observe_slot_stage(&mut self.outbox, Stage::SlotStartToFinalized, link.slot);
        context.set_state(state);
        self.discard_contradicted_proofs();
        self.apply_membership();
        let timestamp_ms = finalized.block.get_header().timestamp_ms;
        (self.rejoin).handle_finalized_block(&mut self.context, &mut self.outbox, timestamp_ms);
        let context = &mut self.context;
        self.execution_votes
            .handle_executed(context, &mut self.outbox, link);
        self.store.fetcher.remove_expired(context.now.monotonic_ms);
        self.outbox.loopback.shrink_to_fit();
        self.server.remove_expired(context.now.monotonic_ms);
        let pool = &mut self.store.pool;
        pool.record_outcomes(context, finalized);
        self.origin.handle_outcomes(context, finalized);
        pool.retire_superseded_batches(context, link.slot);
        pool.update_origin_lists(context);
        self.origin
            .requeue_transfers(context, pool, &mut self.outbox, finalized);
        let is_omission = self.origin.detect_omission(context, pool, finalized);
        let report = (self.leader_reporter).poll_report(context, &mut self.outbox, is_omission);
        (self.origin.records).add_records(context, None, report.as_slice());
        self.advance_window(self.context.chain.get_window_end());
    }

    /// G9: release 0.4.0 computes other chain hashes once the switch to version 4 is executed. It
    /// cannot decode a reservation, and later releases ignore one of slot 0.
    fn prevent_rollback(&mut self, state: &ChainState) {
        if let Some(first_slot) = state.find_switch_slot()
            && first_slot > state.get_link().slot
        {
            let (slot, view) = (Slot(0), View(0));
            (self.outbox).log_record(first_slot, Record::Reservation { slot, view });
        }
    }

    /// R11: has the ledger skip to `verified`, after the blocks that it was handed before.
    pub(super) fn install_state(&mut self, verified: VerifiedState) {
        // R6.3 relies on every validator holding the certificate of its finalized slot.
        self.peer_watermarks
            .record_certificate(&verified.tip.certificate);
        self.context.chain.delivered = verified.tip.link.slot;
        self.outbox
            .emit_after_sync(Action::InstallState(verified.into()));
    }

    pub(super) fn handle_installed_state(&mut self, state: Arc<ChainState>) {
        let (chain, finalized) = (&mut self.context.chain, state.get_link().slot);
        self.outbox.count_event(Event::StateInstalled);
        self.sync.gaps.missing_key_list_count += finalized.0 - chain.get_finalized().0;
        self.sync.gaps.installed_slot = finalized;
        self.context.has_all_history = false;
        self.prevent_rollback(&state);
        self.context.set_state(state);
        self.discard_contradicted_proofs();
        self.apply_membership();
        (self.rejoin).expire_override(&mut self.context, &mut self.outbox);
        let configuration = self.context.chain.state.get_configuration();
        (self.origin).apply_configuration(&self.context, configuration);
        while let Some(slot) = self
            .instances
            .keys()
            .next()
            .filter(|slot| **slot <= finalized)
        {
            self.remove_instance(*slot);
        }
        self.advance_window(finalized.next());
    }

    /// Releases what the finalized slot has made obsolete, and opens the slots from `first_new_slot`.
    fn advance_window(&mut self, first_new_slot: Slot) {
        let (context, finalized) = (&self.context, self.context.chain.get_finalized());
        self.store
            .blocks
            .remove_old_slots(&mut self.store.pool, finalized);
        self.store.pool.remove_expired(finalized);
        self.relay.remove_expired(&self.store.pool);
        self.state_exchange
            .request_dropped_state(context, &mut self.outbox);
        for peer in context.get_all_peers() {
            fetch_certificates(context, &mut self.store, peer);
        }
        self.open_slots(first_new_slot);
    }

    /// Opens the slots from `first` to the end of the window (S4).
    pub(super) fn open_slots(&mut self, first: Slot) {
        for slot in iter_slots(first..=self.context.chain.get_window_end()) {
            if self.store.blocks.get_certificate(slot).is_none() {
                self.instances
                    .entry(slot)
                    .or_insert_with(|| Box::new(Instance::new(slot)));
            }
            self.outbox.dirty_slots.insert(slot);
        }
    }

    /// R8: the archive replaces the WAL's records through `slot`.
    pub(super) fn handle_archived(&mut self, slot: Slot) {
        let context = &self.context;
        assert!(
            slot <= context.chain.get_finalized(),
            "slot {slot} was archived before its execution"
        );
        self.origin.renew_records(context, &mut self.outbox, slot);
        self.rejoin.renew_records(context, &mut self.outbox, slot);
        (self.peer_watermarks).log_all_watermarks(context, &mut self.outbox);
        self.outbox.prune_records(slot);
    }
}
