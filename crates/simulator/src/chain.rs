//! The reference chain. The first finalization of a slot extends it, and every later one must
//! match it, so each validator's archive and transfer index are a prefix of it.

use std::sync::Arc;

use delmora_core::Committee;
use delmora_core::message::build_coin_message;
use delmora_execution::MemoryLedger;
use delmora_types::{
    Block, CertifiedBlock, ChainLink, ChainState, Checkpoint, ExecutionCertificate, FinalizedBlock,
    Hash, IdentityState, IndexEntry, LeaderSchedule, PermanentRecord, PostDatedTimes, Slot,
    TransferKey, ValidatorIndex, View,
};

use crate::Verdict;
use crate::answers::Answers;
use crate::crypto::Keyring;
use crate::id_model::IdModel;
use crate::settlement_model::SettlementModel;
use crate::violation::require;

pub(crate) struct Chain {
    genesis_link: ChainLink,
    blocks: Vec<Arc<FinalizedBlock>>,
    /// The state after each slot from 0.
    states: Vec<ChainState>,
    ledger: MemoryLedger,
    /// By configuration number.
    pub committees: Vec<Committee>,
    /// The last undecided block that was executed, and its link.
    speculation: Option<(Hash, ChainLink)>,
    /// Kept apart from `ledger`, so that P6 is not checked by the code that implements it.
    pub answers: Answers,
    pub ids: IdModel,
    settlement: Option<SettlementModel>,
}

impl Chain {
    pub fn new(keyring: &Keyring) -> Self {
        Self {
            genesis_link: ChainLink::from_genesis(&keyring.genesis),
            blocks: Vec::new(),
            states: vec![ChainState::from_genesis(&keyring.genesis)],
            speculation: None,
            committees: vec![Committee::new(&keyring.genesis, &*keyring.verifier)],
            ledger: MemoryLedger::new(&keyring.genesis),
            ids: IdModel::new(
                keyring
                    .genesis
                    .get_parameters()
                    .get_deduplication_window_ms(),
            ),
            answers: Answers::default(),
            settlement: (keyring.genesis.get_parameters().settlement.as_deref())
                .map(SettlementModel::new),
        }
    }

    pub fn get_tip(&self) -> Slot {
        Slot(self.blocks.len() as u64)
    }

    pub fn get_block(&self, slot: Slot) -> Option<&FinalizedBlock> {
        self.get_shared_block(slot).map(Arc::as_ref)
    }

    pub fn get_shared_block(&self, slot: Slot) -> Option<&Arc<FinalizedBlock>> {
        self.blocks.get(slot.0.checked_sub(1)? as usize)
    }

    pub fn get_state(&self, slot: Slot) -> &ChainState {
        &self.states[slot.0 as usize]
    }

    pub fn get_committee(&self, slot: Slot) -> &Committee {
        let count = self
            .committees
            .partition_point(|committee| committee.get_first_slot() <= slot);
        &self.committees[count.saturating_sub(1)]
    }

    /// Returns the winner of a coin view, whether or not any share was released.
    pub fn elect_winner(&self, keyring: &Keyring, slot: Slot, view: View) -> ValidatorIndex {
        let (committee, state) = (
            self.get_committee(slot),
            self.get_state(self.get_tip().min(slot.saturating_sub(1))),
        );
        let message = build_coin_message(&committee.get_network_id(), slot, view);
        let coin = keyring.compute_coin(committee, state.get_governance(), &message);
        committee.elect_winner(slot, view, &coin)
    }

    pub fn get_link(&self, slot: Slot) -> ChainLink {
        self.get_block(slot)
            .map_or(self.genesis_link, |block| block.link)
    }

    pub fn get_leaders(&self) -> &LeaderSchedule {
        self.ledger.state.get_leaders()
    }

    pub fn get_post_dated_times(&self) -> PostDatedTimes {
        self.ledger.get_post_dated_times().times
    }

    pub fn get_applied_count(&self) -> usize {
        self.answers.applied.len()
    }

    /// Returns the index entry of `key`, if its slot is at or before `last`.
    pub fn find_entry(&self, key: TransferKey, last: Slot) -> Option<IndexEntry> {
        (self.ledger.index.get(&key).copied()).filter(|entry| entry.slot <= last)
    }

    /// Returns the slot in which `key` took effect, if that is at or before `last`.
    pub fn find_applied_slot(&self, key: TransferKey, last: Slot) -> Option<Slot> {
        Some(self.find_entry(key, last)?.slot)
    }

    /// The identity state at the tip, from protocol version 4 on.
    pub fn get_identity(&self) -> Option<&IdentityState> {
        self.ledger.state.get_identity()
    }

    /// Returns record `number` of the permanent log.
    pub fn find_permanent_record(&self, number: u64) -> Option<PermanentRecord> {
        let slot =
            (self.states).partition_point(|state| state.get_permanent_log().record_count < number);
        let (previous, slot) = (self.states.get(slot.checked_sub(1)?)?, Slot(slot as u64));
        let updates = (self.get_block(slot)?)
            .list_index_updates(previous.get_configuration().get_parameters());
        PermanentRecord::new(previous.get_permanent_log(), slot, &updates)
    }

    pub fn is_applied_through(&self, key: TransferKey, last: Slot) -> bool {
        self.find_applied_slot(key, last).is_some()
    }

    /// S5, for a slot at most one window after the tip.
    pub fn get_start_ms(&self, keyring: &Keyring, slot: Slot) -> u64 {
        let parameters = keyring.genesis.get_parameters();
        match self.get_block(slot.saturating_sub(parameters.window)) {
            Some(block) => block.link.window_start_ms,
            None => parameters.genesis_time_ms + (slot.0 - 1) * parameters.slot_interval_ms,
        }
    }

    /// P1 and P2 for a block at most one slot after the tip. A new block is executed.
    pub fn check_block(
        &mut self,
        keyring: &Keyring,
        certified: CertifiedBlock,
        max_timestamp_ms: u64,
    ) -> Verdict {
        let (slot, block_hash) = (
            certified.block.get_header().slot,
            certified.block.get_block_hash(),
        );
        let committee = self.get_committee(slot);
        let result = certified.verify(committee, &*committee.verifier);
        require!(
            result.is_ok(),
            Validity,
            "the commit certificate of slot {slot} is invalid: {result:?}"
        );
        if let Some(expected) = self.get_block(slot) {
            let expected_hash = expected.block.get_block_hash();
            require!(
                block_hash == expected_hash,
                Agreement,
                "slot {slot} finalized {expected_hash} and {block_hash}"
            );
            return Ok(());
        }
        self.check_validity(keyring, &certified, max_timestamp_ms)?;
        let finalized = self.ledger.append_block(certified);
        let window_ms = self
            .ledger
            .state
            .get_configuration()
            .get_parameters()
            .get_deduplication_window_ms();
        self.answers.record_block(&finalized, window_ms)?;
        let parent = self.states.last().expect("slot 0 has a state");
        self.ids.record_block(&finalized, parent.get_identity())?;
        if let Some(model) = &mut self.settlement {
            model.record_block(&finalized, (parent, &self.ledger.state))?;
        }
        let latest = self.ledger.state.get_governance().get_latest();
        if latest.get_number() == self.committees.len() as u64 {
            self.committees
                .push(Committee::new(latest, &*keyring.verifier));
        }
        self.states.push(self.ledger.state.clone());
        self.blocks.push(finalized.into());
        Ok(())
    }

    /// S2 and S3.
    fn check_validity(
        &self,
        keyring: &Keyring,
        certified: &CertifiedBlock,
        max_timestamp_ms: u64,
    ) -> Verdict {
        let committee = self.get_committee(certified.certificate.slot);
        let (block, parameters) = (&certified.block, committee.get_parameters());
        let (header, slot) = (block.get_header(), block.get_header().slot);
        let anchor = self
            .get_link(slot.saturating_sub(parameters.window))
            .chain_hash;
        require!(
            header.anchor == anchor,
            Validity,
            "{header:?} does not have anchor {anchor}"
        );
        let timestamps_ms = self.get_start_ms(keyring, slot)..=max_timestamp_ms;
        require!(
            timestamps_ms.contains(&header.timestamp_ms),
            Validity,
            "timestamp of {header:?} is outside {timestamps_ms:?}"
        );
        require!(
            block.get_byte_size() <= parameters.max_block_bytes,
            Validity,
            "slot {slot} exceeds max_block_bytes"
        );
        let transfers: Vec<_> = block.iter_transfers().collect();
        require!(
            committee.verifier.verify_batch(&[], &transfers),
            Validity,
            "slot {slot} has a forged transfer"
        );
        Ok(())
    }

    /// Returns the link that `block` yields, unless another block is decided.
    pub fn speculate_block(&mut self, block: &Block) -> Option<ChainLink> {
        let block_hash = block.get_block_hash();
        if let Some(decided) = self.get_block(block.get_header().slot) {
            return (decided.block.get_block_hash() == block_hash).then_some(decided.link);
        }
        self.speculation.take_if(|(hash, _)| *hash != block_hash);
        let (_, link) = self.speculation.get_or_insert_with(|| {
            let Ok(executed) =
                delmora_execution::execute_block(&self.ledger.state, block, &self.ledger.index);
            (block_hash, executed.state.get_link())
        });
        Some(*link)
    }

    /// P6. The slot is decided, but it may not be in the chain yet.
    pub fn check_execution_certificate(&self, certificate: &ExecutionCertificate) -> Verdict {
        let stated = (certificate.block_hash, certificate.chain_hash);
        let is_consistent = (self.get_block(certificate.slot)).is_none_or(|decided| {
            (decided.block.get_block_hash(), decided.link.chain_hash) == stated
        });
        require!(
            is_consistent,
            ExactlyOnce,
            "the execution certificate of slot {} contradicts the chain",
            certificate.slot
        );
        Ok(())
    }

    /// P6. A checkpoint has an honest signer, so its slot is in the chain.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Verdict {
        let link = self.get_link(checkpoint.slot);
        let committee = self.get_committee(checkpoint.slot);
        let is_valid = checkpoint.verify(committee, &*committee.verifier).is_ok()
            && (link.slot, link.chain_hash) == (checkpoint.slot, checkpoint.chain_hash);
        require!(
            is_valid,
            ExactlyOnce,
            "the checkpoint of slot {} contradicts {link:?}",
            checkpoint.slot
        );
        Ok(())
    }
}
