//! Performs and checks the actions of sync (R10-R12).

use std::ops::RangeInclusive;

use delmora_core::message::{SyncPayload, SyncRequest};
use delmora_core::{
    GapReport, Input, Message, Restoration, VerifiedState, build_sync_reply,
    get_default_serving_rate,
};
use delmora_persistence::{LedgerHistory, LedgerTask, build_gap_report, store_restoration};
use delmora_types::{IndexEntry, IndexUpdate, Slot, ValidatorIndex};
use rustc_hash::FxHashSet;

use crate::model_ledger::ModelHistory;
use crate::queue::{NodeIndex, Work};
use crate::violation::require;
use crate::{Simulation, Verdict, cost};

/// A server drops a request that would wait longer than this for its budget.
const MAX_HISTORY_QUEUE_MS: u64 = 2_000;
/// An index update in a key list.
const KEY_BYTES: u64 = 36;

impl Simulation {
    fn build_gap_report(&self, node: NodeIndex) -> GapReport {
        let disk = &self.nodes[node].disk;
        if let Some(reader) = self.get_ledger_reader(node) {
            return build_gap_report(&reader);
        }
        let configuration = self.chain.get_state(disk.archive_tip).get_configuration();
        let is_verified =
            disk.model_verification == Some((configuration.get_coin_public_key(), Slot(0)));
        GapReport {
            last_slot: disk.archive_tip,
            gaps: disk.model_gaps.clone(),
            has_all_history: disk.model_gaps.is_empty(),
            verified_configuration: match is_verified {
                true => configuration.get_number(),
                false => 0,
            },
            post_dated_times: (self.chain.get_state(disk.archive_tip).get_identity())
                .filter(|identity| {
                    identity.get_post_dated_times().is_none() && disk.model_gaps.is_empty()
                })
                .map(|_| self.chain.get_post_dated_times()),
        }
    }

    /// Runs after each background step. The model's pass advances with it.
    pub(crate) fn track_verification(&mut self, node: NodeIndex) {
        if !self.scenario.uses_real_storage {
            let disk = &mut self.nodes[node].disk;
            let configuration = self.chain.get_state(disk.archive_tip).get_configuration();
            disk.verify_model_blocks(configuration.get_coin_public_key());
        }
        let number = match self.get_ledger_reader(node) {
            Some(reader) => reader.get_verified_configuration(),
            None => self.build_gap_report(node).verified_configuration,
        };
        let highest = &mut self.nodes[node].verified_configuration;
        *highest = number.max(*highest);
    }

    /// It is false while a validator on real storage is down.
    pub(crate) fn has_missing_blocks(&self, node: NodeIndex) -> bool {
        let reader = self.get_ledger_reader(node);
        reader.is_some_and(|reader| reader.get_status().missing_slot_count > 0)
            || !self.nodes[node].disk.model_gaps.is_empty()
    }

    pub(crate) fn report_gaps(&mut self, node: NodeIndex) {
        self.push_input(node, Input::GapsListed(self.build_gap_report(node)));
    }

    pub(crate) fn serve_history(
        &mut self,
        node: NodeIndex,
        peer: ValidatorIndex,
        request: SyncRequest,
    ) {
        let (parameters, now_ms) = (
            self.get_governance().get_latest().get_parameters(),
            self.queue.now_ms,
        );
        if self.nodes[node].processor.get_history_delay_ms(now_ms) > MAX_HISTORY_QUEUE_MS {
            return;
        }
        let reply = match &self.get_ledger_reader(node) {
            Some(reader) => {
                let may_read = &|_| true;
                let reply =
                    LedgerHistory { reader, may_read }.encode_sync_reply(&request, parameters);
                match borsh::from_slice(&reply.bytes) {
                    Ok(Message::SyncReply(reply)) => reply,
                    other => panic!("node {node} encodes {other:?} for {request:?}"),
                }
            }
            None => build_sync_reply(
                &request,
                &ModelHistory {
                    chain: &self.chain,
                    disk: &self.nodes[node].disk,
                },
                parameters,
            ),
        };
        let byte_count = borsh::object_length(&reply).expect("a reply is encodable") as u64;
        let bytes_per_second = get_default_serving_rate(parameters).get();
        self.sync_traffic.served_bytes += byte_count;
        let key_count = match &reply.payload {
            SyncPayload::KeyLists(lists) => {
                lists.iter().map(|list| list.updates.len() as u64).sum()
            }
            SyncPayload::PermanentRecords(records) => records
                .iter()
                .map(|record| record.updates.len() as u64)
                .sum(),
            _ => 0,
        };
        let delay_ms = self.nodes[node].processor.serve_history(
            now_ms,
            byte_count,
            key_count,
            bytes_per_second,
        );
        self.schedule_work(
            node,
            delay_ms,
            Work::SendMessage(peer, Message::SyncReply(reply).into()),
        );
    }

    /// P1 and P6: the state is the reference chain's.
    pub(crate) fn install_state(
        &mut self,
        node: NodeIndex,
        verified: Box<VerifiedState>,
    ) -> Verdict {
        let slot = verified.tip.link.slot;
        self.trace(format_args!("v{node} installs the state of slot {slot}"));
        let is_genuine = self.chain.get_block(slot).is_some_and(|expected| {
            let check_state = |commitment| {
                verified
                    .state
                    .check_commitment(expected.block.get_header(), &commitment)
                    .is_ok()
            };
            expected.link == verified.tip.link && expected.get_commitment().is_some_and(check_state)
        });
        require!(
            is_genuine,
            Agreement,
            "node {node} installs a false state of slot {slot}"
        );
        self.check_stored_certificate(node, &verified.tip.certificate)?;
        let delivered = std::mem::replace(&mut self.get_running_process(node).delivered, slot);
        require!(
            delivered < slot,
            Order,
            "node {node} installs slot {slot} after slot {delivered}"
        );
        if !self.has_missing_blocks(node) {
            self.nodes[node].complete_through = delivered;
        }
        self.nodes[node].has_skipped_blocks = self.scenario.uses_real_storage;
        let delay_ms = self.sample_disk_delay_ms(node);
        self.submit_ledger_task(node, delay_ms, LedgerTask::InstallState(verified));
        Ok(())
    }

    pub(crate) fn start_restoration(
        &mut self,
        node: NodeIndex,
        restoration: Restoration,
    ) -> Verdict {
        let mut delay_ms = self.sample_disk_delay_ms(node);
        match &restoration {
            Restoration::Blocks(blocks) => {
                for finalized in blocks {
                    self.check_stored_certificate(node, &finalized.certificate)?;
                    let link = finalized.link;
                    require!(
                        link == self.chain.get_link(link.slot),
                        Agreement,
                        "node {node} restores the false {link:?}"
                    );
                }
            }
            Restoration::KeyLists { slots, updates, .. } => {
                self.check_key_lists(node, slots, updates)?;
                self.sync_traffic.loaded_key_bytes += updates.len() as u64 * KEY_BYTES;
                let cost_us = cost::get_index_load_us(updates.len() as u64);
                delay_ms += self.nodes[node]
                    .processor
                    .run_background(self.queue.now_ms, cost_us);
            }
            Restoration::PermanentRecords {
                last_number,
                records,
            } => {
                for (number, record) in (1..=*last_number).rev().zip(records) {
                    require!(
                        self.chain.find_permanent_record(number).as_ref() == Some(record),
                        ExactlyOnce,
                        "node {node} restores a false record {number} of the permanent log"
                    );
                }
                let update_count = records
                    .iter()
                    .map(|record| record.updates.len())
                    .sum::<usize>();
                self.sync_traffic.loaded_key_bytes +=
                    (update_count * IndexUpdate::BYTE_SIZE) as u64;
                let cost_us = cost::get_index_load_us(update_count as u64);
                delay_ms += (self.nodes[node].processor).run_background(self.queue.now_ms, cost_us);
            }
        }
        self.schedule_work(node, delay_ms, Work::FinishRestoration(restoration.into()));
        Ok(())
    }

    /// P6: `updates` are among those of `slots` in the reference chain, and include every live one
    /// that is not in the permanent log.
    fn check_key_lists(
        &mut self,
        node: NodeIndex,
        slots: &RangeInclusive<Slot>,
        updates: &[IndexUpdate],
    ) -> Verdict {
        let next_slot = self.get_running_process(node).executed.next();
        let live_from_ms = self.chain.get_start_ms(&self.keyring, next_slot);
        let flatten_update = |IndexUpdate { key, entry }| {
            (key, entry.slot, entry.fingerprint, entry.retain_until_ms)
        };
        let mut unmatched: FxHashSet<_> = updates.iter().copied().map(flatten_update).collect();
        let blocks =
            (slots.start().0..=slots.end().0).filter_map(|slot| self.chain.get_block(Slot(slot)));
        let parameters = self.get_governance().get_latest().get_parameters();
        for (slot, update) in blocks.flat_map(|block| {
            let updates = block.list_index_updates(parameters).into_iter();
            updates.map(|update| (block.link.slot, update))
        }) {
            let is_logged = update.entry.retain_until_ms == IndexEntry::PERMANENT
                && (self.chain.get_identity()).is_some_and(|identity| slot >= identity.first_slot);
            require!(
                unmatched.remove(&flatten_update(update))
                    || update.entry.retain_until_ms < live_from_ms
                    || is_logged,
                ExactlyOnce,
                "node {node} restores its index without the live {update:?}"
            );
        }
        require!(
            unmatched.is_empty(),
            ExactlyOnce,
            "node {node} restores the false entries {unmatched:?}"
        );
        Ok(())
    }

    pub(crate) fn finish_restoration(
        &mut self,
        node: NodeIndex,
        restoration: &Restoration,
    ) -> Verdict {
        match self.get_ledger_reader(node).map(|reader| {
            store_restoration(&reader, restoration)?;
            match restoration {
                Restoration::PermanentRecords { .. } => reader.load_logged_entries(),
                _ => Ok(()),
            }
        }) {
            Some(Ok(())) => {}
            Some(Err(error)) => self.trace(format_args!("v{node} fails to restore: {error}")),
            None => self.nodes[node].disk.shrink_model_gaps(restoration),
        }
        self.push_input(node, Input::Restored(self.build_gap_report(node)));
        self.check_absences(node)
    }
}
