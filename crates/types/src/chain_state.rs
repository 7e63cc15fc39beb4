//! The replicated state apart from the index, and the execution of a block on it (R7, S5).

mod parts;
mod schedule;
mod schedule_encoding;

use std::borrow::Cow;
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::parts::{PartialSnapshot, TotalsPart};
use crate::error::ensure;
use crate::finalized_block::build_step;
use crate::governance::{
    Change, ConfigurationProof, Governance, GovernanceRecord, GovernanceSnapshot, Operation,
    check_agent_key,
};
use crate::mutation::WindowMutation;
use crate::outcomes::OutcomeTree;
use crate::parallel::Workers;
use crate::salt::{read_salt_prefix, write_salt_prefix};
use crate::settlement::{SettlementState, StoredSettlement};
use crate::{
    AbsenceClaim, AbsenceRules, Block, BlockHashes, ChainLink, CommitCertificate, Configuration,
    Error, ExecutionRecord, ExecutionSummary, FinalizedBlock, Fingerprints, Genesis, Hash, Header,
    HistoryQuery, IdRules, IdentityState, IndexEntry, IndexUpdate, LeaderSchedule, MemberId,
    Outcome, PermanentLog, PermanentRecord, PostDatedTimes, Result, Slot, SlotCommitment,
    StatementHead, StatementTree, SwitchRules, codec,
};

/// They precede the parts of a snapshot that protocol version 4 adds. No list is this long.
const IDENTITY_MARKER: [u8; 4] = [0xff, 0xff, 0xff, 0xfe];
const SETTLEMENT_MARKER: [u8; 4] = [0xff, 0xff, 0xff, 0xfd];

/// The stored and transferred form of a [`ChainState`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainSnapshot {
    /// `None` unless the last slot ran protocol version 4.
    identity: Option<Box<IdentityState>>,
    settlement: Option<Box<StoredSettlement>>,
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
        codec::write_marked(IDENTITY_MARKER, self.identity.as_deref(), writer)?;
        codec::write_marked(SETTLEMENT_MARKER, self.settlement.as_deref(), writer)?;
        write_salt_prefix(self.salt_seed, writer)?;
        codec::write_list(&self.links, writer)?;
        codec::write_list(&self.heads, writer)?;
        (&self.leaders, &self.governance).serialize(writer)
    }
}

impl BorshDeserialize for ChainSnapshot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (identity, mut reader) =
            codec::read_marked::<IdentityState, _>(IDENTITY_MARKER, reader)?;
        let (settlement, mut reader) =
            codec::read_marked::<StoredSettlement, _>(SETTLEMENT_MARKER, &mut reader)?;
        let (salt_seed, mut reader) = read_salt_prefix(&mut reader)?;
        Ok(Self {
            identity: identity.map(Box::new),
            settlement: settlement.map(Box::new),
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
    /// `None` unless the next slot runs protocol version 4.
    identity: Option<IdentityState>,
    /// `None` until the genesis or a change has terms of settlement.
    settlement: Option<SettlementState>,
}

/// What execution has decided about the transfers of one block.
pub struct Decisions {
    /// One outcome per transfer, in block order.
    pub outcomes: Vec<Outcome>,
    /// See [`ExecutionRecord::extensions`].
    pub extensions: Vec<IndexUpdate>,
}

/// The result of [`ChainState::apply_block`]. It takes effect only if the block is decided.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The block.
    pub block: Block,
    /// The state after it.
    pub state: ChainState,
    /// What to write to the index, in order.
    pub index_updates: Vec<IndexUpdate>,
    /// What to append to the permanent log (I6).
    pub permanent_record: Option<PermanentRecord>,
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

fn get_account_hashes(settlement: Option<&SettlementState>) -> Arc<Vec<Hash>> {
    settlement.map_or_else(Arc::default, |state| state.get_account_hashes().clone())
}

impl ChainState {
    /// Returns the state after slot 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let members = genesis.get_members().iter();
        let heads = members.map(|member| (member.id, StatementHead::EMPTY));
        let settlement = (genesis.get_parameters().settlement.as_ref())
            .map(|initial| SettlementState::from_genesis(initial, genesis.get_members()));
        let account_hashes = get_account_hashes(settlement.as_ref());
        Self {
            governance: Governance::from_genesis(genesis),
            links: vec![ChainLink::from_genesis(genesis)],
            statements: StatementTree::with_accounts(heads.collect(), None, account_hashes),
            leaders: LeaderSchedule::new(genesis, Slot(0)),
            identity: None,
            settlement,
        }
        .with_initial_identity()
    }

    /// Adds the identity state if the next slot is the first of protocol version 4. The last slot of
    /// version 3 does not commit to it, so that it has the same chain hash in release 0.4.0.
    fn with_initial_identity(mut self) -> Self {
        if self.identity.is_none() && self.get_id_rules().has_permanent_ids() {
            let parameters = self.get_configuration().get_parameters();
            self.identity = Some(IdentityState::new(
                self.get_link(),
                &self.statements,
                parameters,
            ));
        }
        self
    }

    /// Returns the identity state if the chain hash of `slot`, the last one, commits to it.
    fn get_committed_identity(&self, slot: Slot) -> Option<&IdentityState> {
        (self.identity.as_ref()).filter(|identity| identity.first_slot <= slot)
    }

    /// Restores a state from the own disk. One from a peer needs [`Self::from_received_snapshot`].
    pub fn from_snapshot(genesis: &Genesis, snapshot: ChainSnapshot) -> Result<Self> {
        ensure!(
            !snapshot.links.is_empty(),
            "snapshot",
            "expected at least one link"
        );
        // The chain hash would not cover a state that claims a later first slot.
        let last_slot = snapshot.find_last_link().map(|link| link.slot);
        ensure!(
            (snapshot.identity.iter()).all(|identity| Some(identity.first_slot) <= last_slot),
            "snapshot",
            "its identity state starts after its last slot"
        );
        ensure!(
            snapshot.settlement.is_none()
                || snapshot.identity.is_some()
                || last_slot == Some(Slot(0)),
            "snapshot",
            "it has a settlement state before protocol version 4"
        );
        let members = snapshot.heads.iter().map(|(member, _)| *member);
        let settlement = (snapshot.settlement)
            .map(|stored| SettlementState::from_stored(*stored, members.collect()))
            .transpose()?;
        let account_hashes = get_account_hashes(settlement.as_ref());
        let state = Self {
            governance: Governance::from_snapshot(genesis, snapshot.governance)?,
            links: snapshot.links,
            statements: StatementTree::with_accounts(
                snapshot.heads,
                snapshot.salt_seed,
                account_hashes,
            ),
            leaders: snapshot.leaders,
            identity: snapshot.identity.map(|identity| *identity),
            settlement,
        };
        Ok(state.with_initial_identity())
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
            identity: self
                .get_committed_identity(self.get_link().slot)
                .cloned()
                .map(Box::new),
            settlement: (self.get_settlement()).map(|state| Box::new(state.get_stored().clone())),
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
        let salt_seed = self.statements.get_salt_seed();
        let hashes = [
            (self.get_committed_identity(slot)).map(|identity| identity.compute_hash(salt_seed)),
            (self.get_settlement()).map(|settlement| settlement.compute_hash(salt_seed)),
        ];
        let governance = self.governance.to_snapshot();
        schedule_encoding::encode_parts(slot, &self.links, &self.leaders, &governance, hashes)
    }

    /// Returns the governance state in a result of [`Self::encode_schedule`].
    pub(crate) fn decode_governance(genesis: &Genesis, mut schedule: &[u8]) -> Result<Governance> {
        codec::read_list::<ChainLink, _>(&mut schedule)
            .map_err(|error| Error::reject_field("schedule", error))?;
        let (_, snapshot): (LeaderSchedule, _) = BorshDeserialize::deserialize(&mut schedule)
            .map_err(|error| Error::reject_field("schedule", error))?;
        ensure!(
            [0, size_of::<Hash>(), 2 * size_of::<Hash>()].contains(&schedule.len()),
            "schedule",
            "expected up to two hashes at its end, found {} bytes",
            schedule.len()
        );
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
        (self.governance).check_change(slot, self.get_next_start_ms(), change)?;
        self.check_agent(&change.operations)
    }

    /// Returns `false` if `change` must wait until earlier ones are in force, because the state could
    /// otherwise exceed a peer message (R11).
    pub fn has_room_for(&self, change: &Change) -> bool {
        (self.governance).has_room_for(
            self.get_link().slot.next(),
            self.get_next_start_ms(),
            change,
        )
    }

    /// Fails if executing the [state operations](Operation::is_state_operation) of `change` would alter this state.
    pub fn check_effect(&self, change: &Change) -> Result<()> {
        let terms = (self.get_settlement().map(SettlementState::get_terms)).unwrap_or_default();
        let (mut next_terms, mut leaders) = (terms, self.leaders.clone());
        let mut identity = self.identity.clone();
        for operation in &change.operations {
            next_terms.execute_operation(operation);
            leaders.execute_operation(operation);
            (identity.iter_mut()).for_each(|identity| identity.execute_operation(operation));
        }
        for (subject, is_equal) in [
            ("terms of settlement", next_terms == terms),
            ("leader regions", leaders == self.leaders),
            ("limits on ids", identity == self.identity),
        ] {
            ensure!(
                is_equal,
                "operations",
                "slot {} has other {subject}",
                self.get_link().slot
            );
        }
        Ok(())
    }

    /// Refuses terms of settlement without an agent, under which no cap could be set or cycle settled.
    fn check_agent(&self, operations: &[Operation]) -> Result<()> {
        let sets_agent = |operation| matches!(operation, &Operation::SetSettlementAgent { .. });
        let terms = self.get_settlement().map(SettlementState::get_terms);
        ensure!(
            !operations.iter().any(Operation::changes_settlement)
                || operations.iter().any(sets_agent)
                || terms.is_some_and(|terms| terms.agent_public_key.is_some()),
            "operations",
            "this network has no settlement agent; add --settlement-agent to this change"
        );
        let current_key = terms.and_then(|terms| terms.agent_public_key);
        check_agent_key(self.get_configuration(), current_key, operations)
    }

    /// Returns why the next slot must not execute `record`.
    pub fn check_record(&self, record: &GovernanceRecord) -> Result<()> {
        let slot = self.get_link().slot.next();
        (self.governance).check_record(slot, self.get_next_start_ms(), record)?;
        match record {
            GovernanceRecord::Change { change, .. } => self.check_agent(&change.operations),
            GovernanceRecord::Settlement { record, signature } => {
                let settlement = self.get_settlement().ok_or_else(|| {
                    Error::reject_field("record", "this network has no settlement agent")
                })?;
                settlement.check_record(
                    &self.get_configuration().get_network_id(),
                    (slot, self.get_next_start_ms()),
                    (record, signature),
                )
            }
            GovernanceRecord::PostDatedTimes {
                validator,
                times,
                signature,
            } => {
                let identity = self
                    .get_identity()
                    .ok_or_else(|| Error::reject_field("record", "it needs protocol version 4"))?;
                (identity.post_dated)
                    .check_report(self.get_configuration(), (*validator, times, signature))
                    .map(drop)
            }
            _ => Ok(()),
        }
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

    /// The rules of the next slot.
    pub fn get_id_rules(&self) -> IdRules {
        IdRules::from_configuration(self.get_configuration())
    }

    /// The members' counts and limits, or `None` unless the next slot runs protocol version 4.
    pub fn get_identity(&self) -> Option<&IdentityState> {
        self.identity.as_ref()
    }

    /// See [`IdentityState::get_post_dated_times`].
    pub fn get_post_dated_times(&self) -> Option<&PostDatedTimes> {
        self.get_identity()?.get_post_dated_times()
    }

    /// The caps, totals and cycles, or `None` in a network without terms of settlement.
    pub fn get_settlement(&self) -> Option<&SettlementState> {
        self.settlement.as_ref()
    }

    /// The permanent log through the last slot (I6).
    pub fn get_permanent_log(&self) -> PermanentLog {
        (self.get_identity()).map_or(PermanentLog::EMPTY, |identity| identity.log)
    }

    /// The members' statement heads.
    pub fn get_statements(&self) -> &StatementTree {
        &self.statements
    }

    /// The start of the next slot (S5). No later block is stamped below it.
    pub fn get_next_start_ms(&self) -> u64 {
        self.get_start_ms(1)
    }

    /// The rules for absences, or `None` unless the next slot runs protocol version 4.
    pub fn get_absence_rules(&self) -> Option<AbsenceRules<'_>> {
        let window_ms = (self.get_configuration().get_parameters()).get_deduplication_window_ms();
        Some(AbsenceRules::new(
            self.get_identity()?,
            self.get_next_start_ms(),
            window_ms,
        ))
    }

    /// Returns the time after which no block applies a body of `claim`.
    pub fn find_end_ms(&self, claim: &AbsenceClaim) -> Option<u64> {
        match self.get_absence_rules() {
            Some(rules) => rules.find_end_ms(claim),
            None => claim.get_deadline_ms(self.get_configuration().get_parameters()),
        }
    }

    /// Returns the query that decides `claim`, if no later block can apply its transfer.
    pub fn find_history_query(&self, claim: &AbsenceClaim) -> Option<HistoryQuery> {
        if let Some(rules) = self.get_absence_rules() {
            return rules.plan_check(claim).map(|check| check.query);
        }
        let deadline_ms =
            (self.find_end_ms(claim)).filter(|_| claim.expires_at_ms != AbsenceClaim::WHOLE_ID)?;
        (deadline_ms < self.get_next_start_ms()
            || WindowMutation::AttestBeforeDeadline.is_enabled())
        .then_some(HistoryQuery {
            key: claim.key,
            deadline_ms: Some(deadline_ms),
        })
    }

    /// Like [`Self::find_history_query`], but `None` also if the index alone decides `claim`.
    pub fn find_required_query(&self, claim: &AbsenceClaim) -> Option<HistoryQuery> {
        match self.get_absence_rules() {
            Some(rules) => rules.plan_check(claim)?.get_history_query(),
            None => self.find_history_query(claim),
        }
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

    /// Returns the effects of the valid `block` of the next slot, and changes nothing. `prepare` gets
    /// the slot's rules, and runs while the transfers are hashed. `decide` gets its result and the
    /// fingerprints of each batch. `hashes` only save time.
    pub fn apply_block<P, E>(
        &self,
        block: &Block,
        hashes: Option<&BlockHashes>,
        prepare: impl FnOnce(IdRules) -> Result<P, E>,
        decide: impl FnOnce(P, &[Vec<Fingerprints>]) -> Decisions,
    ) -> Result<ExecutedBlock, E> {
        self.apply_block_by_rules((block, hashes), SwitchRules::Scheduled, prepare, decide)
    }

    fn apply_block_by_rules<P, E>(
        &self,
        (block, hashes): (&Block, Option<&BlockHashes>),
        switch_rules: SwitchRules,
        prepare: impl FnOnce(IdRules) -> Result<P, E>,
        decide: impl FnOnce(P, &[Vec<Fingerprints>]) -> Decisions,
    ) -> Result<ExecutedBlock, E> {
        let mut governance = self.governance.clone();
        let operations = governance.execute_block(&self.get_link(), block, switch_rules);
        // The records come first, because the block that holds the upgrade from version 1 runs version 2.
        let rules = match self.get_id_rules() {
            IdRules::Version1 => IdRules::from_configuration(governance.get_latest()),
            rules => rules,
        };
        let workers = Workers::for_bytes(block.get_byte_size());
        let hashes = hashes.filter(|hashes| hashes.block_hash == block.get_block_hash());
        let list_fingerprints = || {
            (hashes.and_then(|hashes| hashes.find_fingerprints(rules)))
                .map_or_else(|| rules.list_fingerprints(block).into(), Cow::Borrowed)
        };
        let (prepared, fingerprints) = workers.join_tasks(|| prepare(rules), list_fingerprints);
        let decisions = decide(prepared?, &fingerprints);
        Ok(self.append_outcomes(
            (block, hashes),
            (governance, operations),
            decisions,
            (rules, switch_rules, &fingerprints),
        ))
    }

    /// Applies the stored outcomes of `finalized` by `switch_rules`, whatever its chain hash.
    pub fn repeat_block(
        &self,
        finalized: &FinalizedBlock,
        switch_rules: SwitchRules,
    ) -> ExecutedBlock {
        let decisions = Decisions {
            outcomes: finalized.outcomes.clone(),
            extensions: (finalized
                .execution
                .iter()
                .flat_map(|execution| &execution.extensions))
            .copied()
            .collect(),
        };
        let Ok(executed) = self.apply_block_by_rules(
            (&finalized.block, None),
            switch_rules,
            |_| Ok::<_, Infallible>(()),
            |(), _| decisions,
        );
        executed
    }

    /// Applies the stored outcomes of `finalized`, and requires its chain hash. A quorum that ran
    /// release 0.4.0 just before the switch has anchored those of [`SwitchRules::InForce`].
    pub fn replay_block(&self, finalized: &FinalizedBlock) -> Result<ExecutedBlock> {
        let link = finalized.link;
        let executed = self.repeat_block(finalized, SwitchRules::Scheduled);
        let computed = executed.state.get_link();
        if computed == link {
            return Ok(executed);
        }
        let executed = self.repeat_block(finalized, SwitchRules::InForce);
        ensure!(
            executed.state.get_link() == link,
            "chain_hash",
            "expected {computed:?}, found {link:?}"
        );
        Ok(executed)
    }

    /// Returns the first slot of protocol version 4, if a switch from version 3 has been executed.
    pub fn find_switch_slot(&self) -> Option<Slot> {
        let first_slot = match &self.identity {
            Some(identity) => identity.first_slot,
            None => (self.governance.get_configurations().iter())
                .find(|configuration| configuration.get_rules().has_permanent_ids())?
                .get_first_slot(),
        };
        (first_slot > Slot(1)).then_some(first_slot)
    }

    /// Applies a block to the settlement state, which the first of its `operations` creates. Returns
    /// the accounts for [`StatementTree::append_block`].
    fn settle_block(
        &mut self,
        (block, outcomes): (&Block, &[Outcome]),
        operations: &[Operation],
        starts_ms: RangeInclusive<u64>,
    ) -> Option<(Arc<Vec<Hash>>, Vec<usize>)> {
        let latest = self.governance.get_latest();
        let is_new =
            self.settlement.is_none() && operations.iter().any(Operation::changes_settlement);
        if is_new {
            let first_slot = block.get_header().slot.next();
            self.settlement = Some(SettlementState::new(first_slot, latest.get_members()));
        }
        let settlement = self.settlement.as_mut()?;
        let mut indexes =
            settlement.append_block((block, outcomes), (latest, operations), starts_ms);
        if is_new {
            indexes = (0..latest.get_members().len()).collect();
        }
        Some((settlement.get_account_hashes().clone(), indexes))
    }

    fn append_outcomes(
        &self,
        (block, hashes): (&Block, Option<&BlockHashes>),
        (governance, operations): (Governance, Vec<Operation>),
        Decisions {
            outcomes,
            extensions,
        }: Decisions,
        (rules, switch_rules, fingerprints): (IdRules, SwitchRules, &[Vec<Fingerprints>]),
    ) -> ExecutedBlock {
        let (parameters, parent) = (self.get_configuration().get_parameters(), self.get_link());
        let latest = governance.get_latest().clone();
        let mut state = Self {
            governance,
            ..self.clone()
        };
        (operations.iter()).for_each(|operation| state.leaders.execute_operation(operation));
        (state.leaders).execute_reports(self.get_configuration(), block);
        let entering = (state.governance).get_configuration(parent.slot.next() + parameters.window);
        state.leaders.append_block(
            entering,
            switch_rules.select_version(self.get_configuration().get_rules(), entering.get_rules()),
            block.get_header(),
            self.get_next_start_ms(),
        );
        if state.links.len() as u64 == parameters.window {
            state.links.remove(0);
        }
        let has_summary = latest.get_rules().has_execution_summary();
        let has_salt = self.get_configuration().get_rules().has_salts();
        let salt = has_salt.then(|| block.compute_salt());
        let (workers, mut identity) = (
            Workers::for_bytes(block.get_byte_size()),
            state.identity.take(),
        );
        let has_permanent_log = identity.is_some();
        let update_index = || {
            let mut updates = rules.list_insertions(block, fingerprints, &outcomes);
            updates.extend(&extensions);
            let update_identity = || {
                let identity = identity.as_mut()?;
                (operations.iter()).for_each(|operation| identity.execute_operation(operation));
                identity.execute_records(self.get_configuration(), block);
                identity.append_block(block, &outcomes, &extensions, &updates)
            };
            let hash_updates = || {
                has_summary.then(|| {
                    (hashes.and_then(|hashes| hashes.find_index_hash(&updates, has_salt)))
                        .unwrap_or_else(|| IndexUpdate::compute_list_hash(&updates, salt))
                })
            };
            let (hash, record) = workers.join_tasks(hash_updates, update_identity);
            (updates, hash, record)
        };
        let update_statements = || {
            let starts_ms = self.get_next_start_ms()..=self.get_start_ms(2);
            let accounts = state.settle_block((block, &outcomes), &operations, starts_ms);
            if has_summary {
                state.statements.add_members(latest.get_members());
                let steps = hashes.and_then(|hashes| hashes.find_steps(&outcomes));
                let salt = salt.map(|salt| match parameters.salts_agent_records {
                    true => block.mix_agent_records(salt),
                    false => salt,
                });
                (state.statements).append_block((block, &outcomes), steps, salt, accounts);
            }
        };
        let ((index_updates, index_hash, permanent_record), ()) =
            workers.join_tasks(update_index, update_statements);
        state.identity = identity;
        let execution = index_hash.map(|index_hash| {
            let summary = ExecutionSummary {
                outcomes_root: OutcomeTree::new(block, &outcomes).compute_root(),
                statements_root: state.statements.compute_root(),
                index_hash,
                index_retain_until_ms: (index_updates
                    .iter()
                    .map(|update| update.entry.retain_until_ms))
                .filter(|time_ms| *time_ms != IndexEntry::PERMANENT || !has_permanent_log)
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
            state: state.with_initial_identity(),
            index_updates,
            permanent_record,
            outcomes,
            execution,
            parent_chain_hash: parent.chain_hash,
        }
    }
}
