//! Checks of each process's output against the disks, the reference chain and the signing history.

use delmora_core::message::{MAX_BATCH_BYTES, VoteKind};
use delmora_core::{Footprint, Message, Record};
use delmora_persistence::WalGroup;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{CertifiedBlock, CommitCertificate, Slot, ValidatorIndex};

use crate::queue::NodeIndex;
use crate::scenario::START_WALL_MS;
use crate::violation::require;
use crate::{Simulation, Verdict};

/// S3 allows 2 s. The rest covers the error of the calibrated clock under asymmetric delays.
const MAX_TIMESTAMP_LEAD_MS: u64 = 10_000;
/// D7: a pool accepts three times the credit of five blocks.
const POOLED_CREDIT_BLOCKS: f64 = 15.0;
/// R4: what a pool fetches for one proposer.
const FETCH_QUOTA_BLOCKS: usize = 5;
/// D1: the blocks that may be certified above the tip.
const ACTIVE_SLOT_COUNT: u64 = 8;
/// R4: the finalized blocks that are kept for peers.
const CACHED_SLOT_COUNT: usize = 6;

impl Simulation {
    /// S4, and R8: nothing is pruned that the archive could still lose.
    pub(crate) fn check_wal_write(&self, node: NodeIndex, write: &WalGroup) -> Verdict {
        let archived = self.nodes[node].disk.archive_synced;
        let is_prune_safe = write.prune_through.is_none_or(|slot| slot <= archived);
        require!(
            is_prune_safe,
            Durability,
            "node {node} prunes {:?} with slot {archived} archived",
            write.prune_through
        );
        let finalized = self.nodes[node]
            .process
            .as_ref()
            .map_or(archived, |process| process.executed);
        for entry in &write.records {
            let slot = match &entry.record {
                Record::Proposal(proposal) => proposal.get_slot(),
                Record::Vote(vote) => vote.statement.slot,
                Record::Timeout(timeout) => timeout.slot,
                _ => continue,
            };
            let is_in_window = slot <= finalized + self.scenario.parameters.window;
            require!(
                is_in_window,
                SigningRule,
                "node {node} signs for slot {slot} with slot {finalized} finalized"
            );
            require!(
                entry.retain_through >= slot,
                Durability,
                "node {node} retains a record of slot {slot} too briefly"
            );
        }
        Ok(())
    }

    /// V1: the sender's signatures are on its disk, and so is the block of a prepare or commit vote.
    pub(crate) fn check_sent_message(
        &mut self,
        node: NodeIndex,
        recipients: &[ValidatorIndex],
        message: &Message,
    ) -> Verdict {
        let sender = self.nodes[node].validator;
        let are_recipients_valid = !recipients.is_empty() && !recipients.contains(&sender);
        require!(
            are_recipients_valid,
            WellFormedMessage,
            "validator {sender} sends to {recipients:?}"
        );
        if !self.nodes[node].is_honest {
            return Ok(());
        }
        self.check_message_size(node, message)?;
        (self.history).check_message(&self.chain, sender, message, self.queue.now_ms)?;
        if let Message::Vote(vote) = message
            && !matches!(vote.statement.kind, VoteKind::Lock(_))
            && self.history.is_intact(sender, vote.statement.slot)
        {
            let has_block = self.nodes[node]
                .disk
                .has_block(vote.statement.slot, &vote.statement.block_hash);
            require!(
                has_block,
                Durability,
                "validator {sender} votes for {:?} without the block on disk",
                vote.statement
            );
        }
        Ok(())
    }

    /// The network refuses to send a message that exceeds the limit.
    pub(crate) fn check_message_size(&mut self, node: NodeIndex, message: &Message) -> Verdict {
        let byte_count = borsh::object_length(message).expect("messages are encodable");
        let membership = self.get_running_process(node).replica.get_membership();
        let max_bytes = message.get_max_bytes(membership.get_message_limits());
        require!(
            byte_count <= max_bytes,
            WellFormedMessage,
            "node {node} sends a {} of {byte_count} bytes, and its limit is {max_bytes}",
            <&str>::from(message)
        );
        Ok(())
    }

    /// R6.1: a ready validator is not below a slot that it showed before its restart.
    pub(crate) fn check_readiness(&mut self, node: NodeIndex) -> Verdict {
        let process = self.get_running_process(node);
        let (executed, published) = (process.executed, process.published_before_start);
        require!(
            executed >= published || !process.replica.is_ready(),
            Order,
            "node {node} is ready at slot {executed} after it published slot {published}"
        );
        Ok(())
    }

    /// P1, P2, P3, R1 and G7.
    pub(crate) fn check_finalization(
        &mut self,
        node: NodeIndex,
        certified: CertifiedBlock,
        is_logged: bool,
    ) -> Verdict {
        let certificate = certified.certificate.clone();
        let (slot, block_hash) = (certificate.slot, certificate.block_hash);
        let delivered = self.nodes[node]
            .process
            .as_ref()
            .map_or(Slot(0), |process| process.delivered);
        require!(
            slot == delivered.next(),
            Order,
            "node {node} finalizes slot {slot} after slot {delivered}"
        );
        let trusted =
            (self.nodes[node].process.as_ref()).and_then(|process| process.trusted_configuration);
        let mut committees = self.chain.committees.iter();
        // A start executes again what the WAL certifies, and the validator has shown before.
        require!(
            slot <= self.nodes[node].published
                || trusted.is_none_or(
                    |trusted| committees.any(|committee| trusted == (&**committee).into())
                ),
            Validity,
            "node {node} finalizes slot {slot} of a chain without {trusted:?}"
        );
        let is_new = slot > self.chain.get_tip();
        self.chain.check_block(
            &self.keyring,
            certified,
            START_WALL_MS
                + self.queue.now_ms
                + self.max_common_clock_lead_ms
                + MAX_TIMESTAMP_LEAD_MS,
        )?;
        let is_durable = !is_logged || self.nodes[node].disk.has_certified_block(slot, &block_hash);
        require!(
            is_durable,
            Durability,
            "node {node} finalizes slot {slot}, which its WAL does not hold"
        );
        self.history
            .check_decision(&self.chain, slot, certificate.view, block_hash)?;

        // Every intact honest signer holds the block. With at most f faults, that is f + 1 copies.
        let signers = certificate.signatures.iter().map(|(signer, _)| signer);
        let intact_signers = signers.filter(|signer| {
            self.nodes[signer.to_usize()].is_honest && self.history.is_intact(*signer, slot)
        });
        for signer in intact_signers {
            let has_block = self.nodes[signer.to_usize()]
                .disk
                .has_block(slot, &block_hash);
            require!(
                has_block,
                Durability,
                "slot {slot} is finalized, and its signer {signer} lacks the block"
            );
        }
        if is_new {
            self.summary.count_coin_views(
                self.history.get_coin_view_count(slot),
                self.chain.get_committee(slot).get_sampled_view_count(),
            );
        }
        Ok(())
    }

    /// R1: after a restart, the disk still holds every block that clients saw.
    pub(crate) fn check_published_blocks(&self, node: NodeIndex) -> Verdict {
        let (disk, published) = (&self.nodes[node].disk, self.nodes[node].published);
        for finalized in (disk.archive_tip.0 + 1..=published.0)
            .filter_map(|slot| self.chain.get_block(Slot(slot)))
        {
            let slot = finalized.link.slot;
            let has_block = disk.has_certified_block(slot, &finalized.block.get_block_hash());
            require!(
                has_block,
                Durability,
                "node {node} lost published slot {slot} in a crash"
            );
        }
        Ok(())
    }

    /// P2: a certificate that an honest validator stores is from a quorum of the validators of its slot.
    pub(crate) fn check_stored_certificate(
        &self,
        node: NodeIndex,
        certificate: &CommitCertificate,
    ) -> Verdict {
        let committee = self.chain.get_committee(certificate.slot);
        let signers =
            (certificate.signatures.iter()).filter(|(signer, _)| committee.has_validator(*signer));
        let (count, quorum) = (signers.count(), committee.get_quorum());
        require!(
            !self.nodes[node].is_honest
                || (count >= quorum && count == certificate.signatures.len()),
            Agreement,
            "node {node} stores a certificate of slot {} with {count} of its validators, and the quorum is {quorum}",
            certificate.slot
        );
        Ok(())
    }

    /// G6: a stored proof has the amendment that the chain scheduled, and nothing else.
    pub(crate) fn check_stored_proof(
        &self,
        node: NodeIndex,
        proof: &ConfigurationProof,
    ) -> Verdict {
        let slot = proof
            .header
            .slot
            .saturating_sub(1)
            .min(self.chain.get_tip());
        let mut scheduled = self.chain.get_state(slot).get_governance().iter_scheduled();
        require!(
            scheduled.any(|amendment| *amendment == proof.amendment),
            Agreement,
            "node {node} stores an amendment that the chain did not schedule: {:?}",
            proof.amendment
        );
        Ok(())
    }

    /// D4 and D7, for a validator that holds `block_count` certified blocks. Honest origins share one
    /// credit. The `k`-th Byzantine origin to fill its share gets a `k`-th of another, and has a fetch
    /// quota. Every origin can exceed its share by one batch.
    fn compute_max_pool_bytes(&self, block_count: usize) -> usize {
        let block_sizes = (self.chain.committees.iter())
            .map(|committee| committee.get_parameters().max_block_bytes);
        let block_bytes = block_sizes.max().expect("the genesis has a committee");
        let byzantine_count = self.history.byzantine.len();
        let share_sum: f64 = (1..=byzantine_count + 1)
            .map(|rank| 1.0 / rank as f64)
            .sum();
        let offer_block_count = (POOLED_CREDIT_BLOCKS * share_sum) as usize;
        (CACHED_SLOT_COUNT + block_count + offer_block_count + byzantine_count * FETCH_QUOTA_BLOCKS)
            * block_bytes
            + self.scenario.validator_count * block_bytes.min(MAX_BATCH_BYTES)
    }

    /// R8. The limits depend on the window and the validator count, never on the run's length.
    pub(crate) fn check_footprint(&mut self, node: NodeIndex) -> Verdict {
        let Some(process) = self.nodes[node]
            .process
            .as_ref()
            .filter(|_| self.nodes[node].is_honest)
        else {
            return Ok(());
        };
        let footprint = process.replica.get_footprint();
        let Footprint {
            instance_count,
            timer_count,
            manifest_count,
            pool_entry_count,
            pool_bytes,
            relay_entry_count,
            ..
        } = footprint;
        // After a restart, the WAL may hold slots above the window of the shortened archive.
        let restored_count = process.restored_through.saturating_sub(process.executed.0);
        let window = self.scenario.parameters.window.max(restored_count.0) as usize;
        let lag_slot_count = self.chain.get_tip().0.saturating_sub(process.executed.0);
        let block_count = window
            .min((lag_slot_count + ACTIVE_SLOT_COUNT) as usize)
            .max(restored_count.0 as usize);
        let max_pool_bytes = self.compute_max_pool_bytes(block_count);
        // Each of the relay's two queues has at most one entry for each offer. Honest origins rarely share a batch.
        let max_offer_count =
            pool_entry_count * (1 + self.history.byzantine.len()) + self.scenario.validator_count;
        let is_bounded = instance_count <= window
            && relay_entry_count <= 2 * max_offer_count
            && pool_bytes <= max_pool_bytes
            && timer_count <= 5 * window + 16
            && manifest_count <= 16 * window * self.scenario.validator_count;
        require!(
            is_bounded,
            BoundedState,
            "validator {node} has {footprint:?} with window {window} and max_pool_bytes {max_pool_bytes}"
        );
        Ok(())
    }

    /// Ends a recovery once the validator has archived its floor (R6.4), and drops unneeded history.
    pub(crate) fn record_archive_progress(&mut self, node: NodeIndex) {
        let node = &mut self.nodes[node];
        if node.is_recovering
            && self.history.has_detected_loss(node.validator)
            && let Some(report) = node
                .process
                .as_ref()
                .map(|process| process.replica.get_report())
        {
            let floor = report
                .signing_floor
                .max(self.history.get_forgotten_through(node.validator));
            node.is_recovering = !report.is_ready
                || report.is_awaiting_floor
                || node.disk.archive_synced < floor
                || node
                    .disk
                    .is_wal_damaged(&self.scenario, &self.keyring.genesis, node.validator);
        }
        let archived = self
            .nodes
            .iter()
            .filter(|node| node.is_honest)
            .map(|node| node.disk.archive_synced)
            .min();
        self.history.prune(archived.unwrap_or_default());
    }
}
