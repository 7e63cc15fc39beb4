//! The replicated state apart from the index, and the execution of a block on it (R7, S5).

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::deduplication::{Deduplicated, Deduplicator};
use crate::error::ensure;
use crate::finalized_block::build_step;
use crate::governance::{
    Change, ConfigurationProof, Governance, GovernanceRecord, GovernanceSnapshot,
};
use crate::mutation::WindowMutation;
use crate::outcomes::OutcomeTree;
use crate::salt::{read_salt_prefix, write_salt_prefix};
use crate::{
    AbsenceClaim, Block, ChainLink, CommitCertificate, Configuration, Error, ExecutionRecord,
    ExecutionSummary, FinalizedBlock, Genesis, Hash, Header, HistoryQuery, IndexUpdate,
    LeaderSchedule, MemberId, Outcome, Result, Slot, SlotCommitment, StatementHead, StatementTree,
    TransferIndex, codec,
};

/// The stored and transferred form of a [`ChainState`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainSnapshot {
    salt_seed: Option<Hash>,
    links: Vec<ChainLink>,
    /// The statement heads, in ascending order of member.
    pub heads: Vec<(MemberId, StatementHead)>,
    leaders: LeaderSchedule,
    governance: Arc<GovernanceSnapshot>,
}

impl ChainSnapshot {
    /// Returns the link of the slot that this state follows. Only an invalid snapshot has none.
    pub fn find_last_link(&self) -> Option<ChainLink> {
        self.links.last().copied()
    }
}

impl BorshSerialize for ChainSnapshot {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_salt_prefix(self.salt_seed, writer)?;
        codec::write_list(&self.links, writer)?;
        codec::write_list(&self.heads, writer)?;
        (&self.leaders, &self.governance).serialize(writer)
    }
}

impl BorshDeserialize for ChainSnapshot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (salt_seed, mut reader) = read_salt_prefix(reader)?;
        Ok(Self {
            salt_seed,
            links: codec::read_list(&mut reader)?,
            heads: codec::read_list(&mut reader)?,
            leaders: LeaderSchedule::deserialize_reader(&mut reader)?,
            governance: Arc::deserialize_reader(&mut reader)?,
        })
    }
}

/// The state after one slot. Its size does not depend on the chain's age.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainState {
    governance: Governance,
    /// The links of the last `window` slots, oldest first. Slot 0 counts.
    links: Vec<ChainLink>,
    statements: StatementTree,
    leaders: LeaderSchedule,
}

/// The result of [`ChainState::execute_block`]. It takes effect only if the block is decided.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The block.
    pub block: Block,
    /// The state after it.
    pub state: ChainState,
    /// What to write to the index, in order.
    pub index_updates: Vec<IndexUpdate>,
    outcomes: Vec<Outcome>,
    execution: Option<ExecutionRecord>,
    parent_chain_hash: Hash,
}

impl ExecutedBlock {
    /// Attaches `certificate`, which the caller has matched against the block.
    pub fn to_finalized(&self, certificate: CommitCertificate) -> FinalizedBlock {
        FinalizedBlock {
            block: self.block.clone(),
            certificate,
            outcomes: self.outcomes.clone(),
            execution: self.execution.clone(),
            parent_chain_hash: self.parent_chain_hash,
            link: self.state.get_link(),
        }
    }
}

impl ChainState {
    /// Returns the state after slot 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let members = genesis.get_members().iter();
        let heads = members.map(|member| (member.id, StatementHead::EMPTY));
        Self {
            governance: Governance::from_genesis(genesis),
            links: vec![ChainLink::from_genesis(genesis)],
            statements: StatementTree::new(heads.collect(), None),
            leaders: LeaderSchedule::new(genesis, Slot(0)),
        }
    }

    /// Restores a state. One from a peer needs [`Self::check_commitment`].
    pub fn from_snapshot(genesis: &Genesis, snapshot: ChainSnapshot) -> Result<Self> {
        ensure!(
            !snapshot.links.is_empty(),
            "snapshot",
            "expected at least one link"
        );
        Ok(Self {
            governance: Governance::from_snapshot(genesis, snapshot.governance)?,
            links: snapshot.links,
            statements: StatementTree::new(snapshot.heads, snapshot.salt_seed),
            leaders: snapshot.leaders,
        })
    }

    /// Restores the state of a chain that has only run protocol version 1 from the links of its
    /// last `window` slots, oldest first. Slot 0 counts.
    pub fn from_version_1_links(genesis: &Genesis, links: Vec<ChainLink>) -> Self {
        let tip = links
            .last()
            .expect("a chain has at least the link of slot 0");
        Self {
            leaders: LeaderSchedule::new(genesis, tip.slot),
            links,
            ..Self::from_genesis(genesis)
        }
    }

    /// Returns the form that [`Self::from_snapshot`] takes.
    pub fn to_snapshot(&self) -> ChainSnapshot {
        ChainSnapshot {
            salt_seed: self.statements.get_salt_seed(),
            links: self.links.clone(),
            heads: self.statements.get_heads().to_vec(),
            leaders: self.leaders.clone(),
            governance: self.governance.to_snapshot(),
        }
    }

    /// Requires that this is the state after the slot with `header` and `commitment`.
    pub fn check_commitment(&self, header: &Header, commitment: &SlotCommitment) -> Result<()> {
        let expected_link = ChainLink {
            slot: header.slot,
            chain_hash: commitment.compute_chain_hash(header.compute_hash()),
            window_start_ms: commitment.window_start_ms,
        };
        let mut expected_governance = self.governance.clone();
        expected_governance.set_evidence(header.slot, Some((header.compute_hash(), *commitment)));
        let summary = &commitment.summary;
        ensure!(
            self.get_link() == expected_link
                && self.hash_schedule(header.slot) == summary.schedule_hash
                && self.statements.compute_root() == summary.statements_root
                && self.governance == expected_governance,
            "snapshot",
            "it is not the state that slot {} commits to",
            header.slot
        );
        Ok(())
    }

    /// Returns the `schedule_hash` of `slot`, the last one.
    fn hash_schedule(&self, slot: Slot) -> Hash {
        Hash::compute(&[&self.encode_schedule(slot)])
    }

    /// Returns the preimage of the `schedule_hash` of `slot`, the last one.
    pub fn encode_schedule(&self, slot: Slot) -> Vec<u8> {
        let earlier_links =
            &self.links[..self.links.len() - usize::from(self.get_link().slot == slot)];
        let mut bytes = Vec::new();
        codec::write_list(earlier_links, &mut bytes).expect("sequence lengths fit in u32");
        bytes.extend(codec::encode_value(&self.leaders));
        bytes.extend(self.governance.encode_state(slot));
        bytes
    }

    /// Returns the governance state in a result of [`Self::encode_schedule`].
    pub(crate) fn decode_governance(genesis: &Genesis, mut schedule: &[u8]) -> Result<Governance> {
        codec::read_list::<ChainLink, _>(&mut schedule)
            .map_err(|error| Error::reject_field("schedule", error))?;
        let (_, snapshot): (LeaderSchedule, _) = codec::decode_value("schedule", schedule)?;
        Governance::from_snapshot(genesis, snapshot)
    }

    /// The configuration of the next slot.
    pub fn get_configuration(&self) -> &Configuration {
        self.governance
            .get_configuration(self.get_link().slot.next())
    }

    /// The configurations of the coming slots, and the changes in progress.
    pub fn get_governance(&self) -> &Governance {
        &self.governance
    }

    /// Returns why the next slot must not execute `change`, apart from its approvals.
    pub fn check_change(&self, change: &Change) -> Result<()> {
        let slot = self.get_link().slot.next();
        (self.governance).check_change(slot, self.get_next_start_ms(), change)
    }

    /// Returns why the next slot must not execute `record`.
    pub fn check_record(&self, record: &GovernanceRecord) -> Result<()> {
        let slot = self.get_link().slot.next();
        (self.governance).check_record(slot, self.get_next_start_ms(), record)
    }

    /// G6: returns whether no continuation of this chain has the configuration `number` of `proof`.
    /// This state does not decide that for a configuration before the anchored one.
    pub fn contradicts_proof(&self, number: u64, proof: &ConfigurationProof) -> bool {
        let (latest, slot) = (self.governance.get_latest(), self.get_link().slot);
        if number > latest.get_number() {
            return proof.amendment.first_slot < self.governance.compute_first_slot(slot.next());
        }
        let hash = proof.commitment.summary.configuration_hash;
        (self.governance.get_configurations().iter())
            .any(|own| own.get_number() == number && own.get_hash() != hash)
    }

    /// The link of the last slot.
    pub fn get_link(&self) -> ChainLink {
        *self.links.last().expect("a state has at least one link")
    }

    /// The links of the last `window` slots, oldest first. The first is the next block's anchor.
    pub fn get_links(&self) -> &[ChainLink] {
        &self.links
    }

    /// The leaders of the next `window` slots.
    pub fn get_leaders(&self) -> &LeaderSchedule {
        &self.leaders
    }

    /// The members' statement heads.
    pub fn get_statements(&self) -> &StatementTree {
        &self.statements
    }

    /// The start of the next slot (S5). No later block is stamped below it.
    pub fn get_next_start_ms(&self) -> u64 {
        self.get_start_ms(1)
    }

    /// Returns the query that decides `claim`, if no later block can apply its transfer.
    pub fn find_history_query(&self, claim: &AbsenceClaim) -> Option<HistoryQuery> {
        let (key, deadline_ms) = (
            claim.key,
            claim.get_deadline_ms(self.get_configuration().get_parameters()),
        );
        (deadline_ms? < self.get_next_start_ms()
            || WindowMutation::AttestBeforeDeadline.is_enabled())
        .then_some(HistoryQuery { key, deadline_ms })
    }

    /// Returns the start of the slot `distance` after the last. `distance` is 1 to `window`.
    fn get_start_ms(&self, distance: u64) -> u64 {
        let parameters = self.get_configuration().get_parameters();
        let position = self.links.len() as u64 - 1 + distance;
        match position.checked_sub(parameters.window) {
            Some(index) => self.links[index as usize].window_start_ms,
            None => parameters.genesis_time_ms + (position - 1) * parameters.slot_interval_ms,
        }
    }

    /// Executes the valid `block` of the next slot, and changes nothing. `index` must reflect
    /// exactly the slots through this state's.
    pub fn execute_block<I: TransferIndex + ?Sized>(
        &self,
        block: &Block,
        index: &I,
    ) -> Result<ExecutedBlock, I::Error> {
        let (governance, deduplicator) = self.execute_records(block);
        let deduplicated = deduplicator.decide_outcomes(index, self.get_next_start_ms())?;
        Ok(self.append_outcomes(block, governance, deduplicated))
    }

    /// Like [`Self::execute_block`], with the stored outcomes of `finalized` in place of the index.
    pub fn replay_block(&self, finalized: &FinalizedBlock) -> Result<ExecutedBlock> {
        let FinalizedBlock {
            block,
            outcomes,
            execution,
            link,
            ..
        } = finalized;
        let (governance, deduplicator) = self.execute_records(block);
        let deduplicated = Deduplicated {
            outcomes: outcomes.clone(),
            insertions: deduplicator.list_insertions(outcomes),
            extensions: (execution.iter().flat_map(|execution| &execution.extensions))
                .copied()
                .collect(),
        };
        let executed = self.append_outcomes(block, governance, deduplicated);
        let computed = executed.state.get_link();
        ensure!(
            computed == *link,
            "chain_hash",
            "expected {computed:?}, found {link:?}"
        );
        Ok(executed)
    }

    /// The records come first, because the block that holds the upgrade runs protocol version 2.
    fn execute_records<'a>(&self, block: &'a Block) -> (Governance, Deduplicator<'a>) {
        let mut governance = self.governance.clone();
        governance.execute_block(&self.get_link(), block);
        let window_ms = governance
            .get_latest()
            .get_parameters()
            .deduplication_window_ms;
        (governance, Deduplicator { block, window_ms })
    }

    fn append_outcomes(
        &self,
        block: &Block,
        governance: Governance,
        deduplicated: Deduplicated,
    ) -> ExecutedBlock {
        let Deduplicated {
            outcomes,
            insertions: mut index_updates,
            extensions,
        } = deduplicated;
        index_updates.extend(&extensions);
        let (parameters, parent) = (self.get_configuration().get_parameters(), self.get_link());
        let latest = governance.get_latest().clone();
        let mut state = Self {
            governance,
            ..self.clone()
        };
        state.leaders.append_block(
            state
                .governance
                .get_configuration(parent.slot.next() + parameters.window),
            block.get_header(),
            self.get_next_start_ms(),
        );
        if state.links.len() as u64 == parameters.window {
            state.links.remove(0);
        }
        let execution = (latest.get_protocol_version() >= 2).then(|| {
            state.statements.add_members(latest.get_members());
            let has_salt = self.get_configuration().get_protocol_version() >= 3;
            let salt = has_salt.then(|| block.compute_salt());
            state.statements.append_block(block, &outcomes, salt);
            let summary = ExecutionSummary {
                outcomes_root: OutcomeTree::new(block, &outcomes).compute_root(),
                statements_root: state.statements.compute_root(),
                index_hash: IndexUpdate::compute_list_hash(&index_updates, salt),
                index_retain_until_ms: (index_updates
                    .iter()
                    .map(|update| update.entry.retain_until_ms))
                .fold(0, u64::max),
                configuration_hash: latest.get_hash(),
                schedule_hash: state.hash_schedule(parent.slot.next()),
                next_start_ms: self.get_start_ms(2),
            };
            ExecutionRecord {
                summary,
                extensions,
            }
        });
        let earliest_ms = (parent.window_start_ms).saturating_add(parameters.slot_interval_ms);
        let window_start_ms = earliest_ms.max(block.get_header().timestamp_ms);
        let step = build_step(block, window_start_ms, &outcomes, execution.as_ref());
        let commitment = execution.as_ref().map(|execution| SlotCommitment {
            parent_chain_hash: parent.chain_hash,
            window_start_ms,
            summary: execution.summary,
        });
        (state.governance).set_evidence(
            parent.slot.next(),
            Some(block.get_block_hash()).zip(commitment),
        );
        state.links.push(ChainLink {
            slot: parent.slot.next(),
            chain_hash: step.compute_chain_hash(&parent.chain_hash),
            window_start_ms,
        });
        ExecutedBlock {
            block: block.clone(),
            state,
            index_updates,
            outcomes,
            execution,
            parent_chain_hash: parent.chain_hash,
        }
    }
}
