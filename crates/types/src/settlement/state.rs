//! The replicated settlement state, and what each slot does to it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::account::{Account, Cycle, write_account_message};
use super::book::{Book, Column};
use super::cap_check::{CapCheck, Headroom, find_parties};
use super::record::{AgentAction, AgentRecord, CapSetting};
use super::stored::{StoredSettlement, salt_shared_hash};
use super::terms::{InitialSettlement, SettlementTerms};
use super::totals_column::TotalsColumn;
use crate::governance::{GovernanceRecord, Operation};
use crate::{
    Batch, Block, Configuration, Hash, MemberId, MemberInfo, Outcome, Result, Signature, Slot,
};

/// The caps, totals and cycles of all members. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettlementState {
    stored: StoredSettlement,
    /// Those of the statement heads.
    members: Column<MemberId>,
    /// For each book, the cap minus the net debit of the unsettled closed cycles. No payment changes it.
    base_headrooms_minor: Vec<Column<i128>>,
    base_hashes: Column<Hash>,
    account_hashes: Column<Hash>,
    /// See [`StoredSettlement::hash_without_totals`].
    shared_hash: Hash,
}

impl SettlementState {
    /// Returns the state without terms, whose first cycle begins with `first_slot`.
    pub(crate) fn new(first_slot: Slot, members: &[MemberInfo]) -> Self {
        let members = members.iter().map(|member| member.id).collect();
        Self::derive_state(StoredSettlement::new(first_slot), Arc::new(members))
    }

    pub(crate) fn from_genesis(initial: &InitialSettlement, members: &[MemberInfo]) -> Self {
        let members = Vec::from_iter(members.iter().map(|member| member.id));
        let mut stored = StoredSettlement::new(Slot(1));
        stored.terms = initial.terms;
        stored.books.extend(initial.caps.iter().map(|cap| Book {
            default_cap_minor: cap.cap_minor,
            ..Book::new(cap.currency, Slot(1), members.len(), 1)
        }));
        Self::derive_state(stored, Arc::new(members))
    }

    pub(crate) fn from_stored(stored: StoredSettlement, members: Vec<MemberId>) -> Result<Self> {
        stored.validate_shape(members.len())?;
        Ok(Self::derive_state(stored, Arc::new(members)))
    }

    pub(crate) fn get_stored(&self) -> &StoredSettlement {
        &self.stored
    }

    fn derive_state(stored: StoredSettlement, members: Column<MemberId>) -> Self {
        let zero_hashes = Arc::new(vec![Hash([0; 32]); members.len()]);
        let mut state = Self {
            base_headrooms_minor: (stored.books.iter())
                .map(|_| Arc::new(vec![0; members.len()]))
                .collect(),
            base_hashes: zero_hashes.clone(),
            account_hashes: zero_hashes,
            shared_hash: stored.hash_without_totals(),
            stored,
            members,
        };
        let member_indexes = Vec::from_iter(0..state.members.len());
        state.derive_bases(&member_indexes);
        state.hash_accounts(&member_indexes);
        state
    }

    /// Derives again what an action changes for the members with `member_indexes`.
    fn derive_bases(&mut self, member_indexes: &[usize]) {
        for &index in member_indexes {
            let account = self.build_indexed_account(index);
            Arc::make_mut(&mut self.base_hashes)[index] = account.compute_base_hash();
            let closed_cycles = &account.cycles[..account.cycles.len() - 1];
            for (currency, column) in
                (account.currencies.iter()).zip(&mut self.base_headrooms_minor)
            {
                let net_debit_minor = currency.compute_net_debit_minor(closed_cycles);
                let cap_minor = i128::from(currency.cap_minor);
                Arc::make_mut(column)[index] = cap_minor.wrapping_sub(net_debit_minor);
            }
        }
    }

    fn hash_accounts(&mut self, member_indexes: &[usize]) {
        /// The messages of this many accounts are hashed together, within the CPU's cache.
        const GROUP_SIZE: usize = 256;
        if member_indexes.is_empty() {
            return;
        }
        let columns = Vec::from_iter(self.stored.books.iter().map(Book::get_open_totals));
        let account_hashes = Arc::make_mut(&mut self.account_hashes);
        let (mut buffer, mut ranges) = (Vec::new(), Vec::with_capacity(GROUP_SIZE));
        for group in member_indexes.chunks(GROUP_SIZE) {
            buffer.clear();
            for &index in group {
                let (start, totals) = (
                    buffer.len(),
                    columns.iter().map(|column| column.get_row(index)),
                );
                write_account_message(&self.base_hashes[index], totals, &mut buffer);
                ranges.push(start..buffer.len());
            }
            let messages = Vec::from_iter(ranges.drain(..).map(|range| &buffer[range]));
            for (index, hash) in group.iter().zip(Hash::compute_many(&messages)) {
                account_hashes[*index] = hash;
            }
        }
    }

    /// The terms of the next slot.
    pub fn get_terms(&self) -> SettlementTerms {
        self.stored.terms
    }

    /// The number of the agent's last executed record.
    pub fn get_record_count(&self) -> u64 {
        self.stored.record_count
    }

    /// The latest cycles, oldest first. The last one is open.
    pub fn get_cycles(&self) -> &[Cycle] {
        &self.stored.cycles
    }

    /// The cycle of the next slot.
    pub fn get_open_cycle(&self) -> Cycle {
        self.stored.get_open_cycle()
    }

    /// Returns the account of `member`, if that exists.
    pub fn build_account(&self, member: MemberId) -> Option<Account> {
        Some(self.build_indexed_account(self.members.binary_search(&member).ok()?))
    }

    /// Iterates over all accounts, in ascending order of member.
    pub fn iter_accounts(&self) -> impl Iterator<Item = Account> {
        (0..self.members.len()).map(|index| self.build_indexed_account(index))
    }

    fn build_indexed_account(&self, index: usize) -> Account {
        let (member, books) = (self.members[index], self.stored.books.iter());
        Account {
            member,
            are_caps_enforced: self.stored.terms.are_caps_enforced,
            cycles: self.stored.cycles.clone(),
            currencies: books
                .map(|book| book.build_account(member, index))
                .collect(),
        }
    }

    /// Returns whether `action` would change nothing, because this state already has its effect.
    pub fn has_effect_of(&self, action: &AgentAction) -> bool {
        let is_set = |cap: &CapSetting| {
            let mut books = self.stored.books.iter();
            books.any(|book| {
                let cap_minor = (cap.member).map_or(Some(&book.default_cap_minor), |member| {
                    book.own_caps_minor.get(&member)
                });
                book.currency == cap.currency && cap_minor == Some(&cap.cap_minor)
            })
        };
        let unsettled = self.stored.cycles.iter().find(|cycle| !cycle.is_settled);
        match action {
            AgentAction::SetCaps { caps } => !caps.is_empty() && caps.iter().all(is_set),
            AgentAction::CloseCycle { cycle } => (1..self.get_open_cycle().number).contains(cycle),
            AgentAction::Settle { cycle } => {
                unsettled.is_some_and(|oldest| (1..oldest.number).contains(cycle))
            }
        }
    }

    /// Returns the check for the next slot's payments, or `None` unless caps are enforced.
    pub fn start_cap_check(&self) -> Option<CapCheck<'_>> {
        let books = self.stored.books.iter().zip(&self.base_headrooms_minor);
        let currencies = books.map(|(book, base_minor)| Headroom {
            currency: book.currency,
            base_minor,
            open_totals: book.get_open_totals(),
            current_minor: Vec::new(),
        });
        self.stored.terms.are_caps_enforced.then(|| CapCheck {
            members: &self.members,
            currencies: currencies.collect(),
        })
    }

    /// Each member's [`Account::compute_hash`].
    pub(crate) fn get_account_hashes(&self) -> &Arc<Vec<Hash>> {
        &self.account_hashes
    }

    /// Returns what `schedule_hash` covers. `salt_seed` keeps members from testing guesses about caps.
    pub(crate) fn compute_hash(&self, salt_seed: Option<Hash>) -> Hash {
        salt_shared_hash(self.shared_hash, salt_seed)
    }

    /// Returns why `slot`, the next one, must not execute `record` in a block stamped `timestamp_ms`.
    pub(crate) fn check_record(
        &self,
        network_id: &Hash,
        (slot, timestamp_ms): (Slot, u64),
        (record, signature): (&AgentRecord, &Signature),
    ) -> Result<()> {
        (self.stored).verify_signature(network_id, record, signature)?;
        self.stored.check_sequence(record, timestamp_ms)?;
        (self.stored.clone()).execute_action(&record.action, slot, &self.members)
    }

    /// Adds a block's applied payments to the open cycle. Then it executes the agent's records, the
    /// `operations` of the block's changes, and the schedule. `latest` is the latest configuration
    /// after the block, and `starts_ms` are the starts of its slot and of the next.
    ///
    /// Returns the ascending indexes of the members whose accounts have changed.
    pub(crate) fn append_block(
        &mut self,
        (block, outcomes): (&Block, &[Outcome]),
        (latest, operations): (&Configuration, &[Operation]),
        starts_ms: RangeInclusive<u64>,
    ) -> Vec<usize> {
        let mut changed = MemberSet::new(self.members.len());
        self.add_payments(block, outcomes, &mut changed);
        let (slot, previous) = (block.get_header().slot, self.stored.clone());
        let has_new_members = self.add_members(latest.get_members());
        let capped_members = self.execute_records(block, latest);
        (operations.iter()).for_each(|operation| self.stored.terms.execute_operation(operation));
        if let Some(schedule) = previous.terms.schedule
            && schedule.compute_next_time_ms(*starts_ms.start()) <= *starts_ms.end()
        {
            // It fails if the agent has just closed a cycle, and at the limit of closed cycles.
            _ = (self.stored).close_cycle(self.get_open_cycle().number, slot);
        }
        let stored = &self.stored;
        let list_defaults = |stored: &StoredSettlement| {
            Vec::from_iter(stored.books.iter().map(|book| book.default_cap_minor))
        };
        if has_new_members
            || (stored.terms, &stored.cycles) != (previous.terms, &previous.cycles)
            || list_defaults(stored) != list_defaults(&previous)
        {
            *self = Self::derive_state(stored.clone(), self.members.clone());
            return (0..self.members.len()).collect();
        }
        if stored.record_count != previous.record_count {
            self.shared_hash = stored.hash_without_totals();
            self.derive_bases(&capped_members);
            (capped_members.into_iter()).for_each(|index| changed.insert_index(index));
        }
        let changed = changed.list_indexes();
        self.hash_accounts(&changed);
        changed
    }

    fn add_payments(&mut self, block: &Block, outcomes: &[Outcome], changed: &mut MemberSet) {
        // A book's open column is unpacked at its first payment.
        let mut books = Vec::from_iter(self.stored.books.iter_mut().map(|book| (book, Vec::new())));
        for (transfer, outcome) in block.iter_transfers().zip(outcomes) {
            if *outcome != Outcome::Applied {
                continue;
            }
            let book =
                (books.iter_mut()).find(|(book, _)| book.currency.matches_transfer(transfer));
            let (Some((book, totals)), Some([debtor, creditor])) =
                (book, find_parties(&self.members, transfer))
            else {
                continue;
            };
            if totals.is_empty() {
                totals.extend(book.get_open_totals().iter_rows());
            }
            let amount_minor = transfer.get_amount_minor();
            totals[debtor].sent_count += 1;
            totals[debtor].sent_minor += u128::from(amount_minor);
            totals[creditor].received_count += 1;
            totals[creditor].received_minor += u128::from(amount_minor);
            changed.insert_index(debtor);
            changed.insert_index(creditor);
        }
        for (book, totals) in books.into_iter().filter(|(_, totals)| !totals.is_empty()) {
            *book.get_open_totals_mut() = TotalsColumn::from_rows(&totals);
        }
    }

    /// Returns whether any of `members` is new. No member is ever removed.
    fn add_members(&mut self, members: &[MemberInfo]) -> bool {
        if members.len() == self.members.len() {
            return false;
        }
        let is_new =
            |index: &u32| (self.members.binary_search(&members[*index as usize].id)).is_err();
        let new_indexes = Vec::from_iter((0..members.len() as u32).filter(is_new));
        (self.stored.books.iter_mut()).for_each(|book| book.insert_members(&new_indexes));
        self.members = Arc::new(members.iter().map(|member| member.id).collect());
        true
    }

    /// Executes the agent's valid records, and returns the indexes of the members with a new cap of their own.
    fn execute_records(&mut self, block: &Block, latest: &Configuration) -> Vec<usize> {
        let (header, network_id) = (block.get_header(), latest.get_network_id());
        let (mut failure_count, mut member_indexes) = (0, Vec::new());
        let records = block.get_batches().iter().filter_map(Batch::get_record);
        for record in records.flat_map(GovernanceRecord::decode) {
            let (GovernanceRecord::Settlement { record, signature }, stored) =
                (record, &mut self.stored)
            else {
                continue;
            };
            // An honest proposer takes one record of each origin, so `f` origins cannot reach this limit.
            if failure_count > latest.get_max_faults()
                || stored.check_sequence(&record, header.timestamp_ms).is_err()
            {
                continue;
            }
            let result = (stored.verify_signature(&network_id, &record, &signature))
                .and_then(|()| stored.execute_action(&record.action, header.slot, &self.members));
            if result.is_err() {
                failure_count += 1;
                continue;
            }
            stored.record_count = record.number;
            if let AgentAction::SetCaps { caps } = record.action {
                let members = caps.iter().filter_map(|cap| cap.member);
                member_indexes.extend(members.flat_map(|id| self.members.binary_search(&id)));
            }
        }
        member_indexes
    }
}

/// A bitmap of member indexes.
struct MemberSet(Vec<u64>);

impl MemberSet {
    fn new(member_count: usize) -> Self {
        Self(vec![0; member_count.div_ceil(64)])
    }

    #[inline]
    fn insert_index(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }

    fn list_indexes(&self) -> Vec<usize> {
        let mut indexes = Vec::new();
        for (word_index, mut word) in self.0.iter().copied().enumerate() {
            while word != 0 {
                indexes.push(64 * word_index + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
        indexes
    }
}
