//! The settlement state as a snapshot holds it, and the actions that change it (N3, N4).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::account::Cycle;
use super::book::Book;
use super::record::{AgentAction, AgentRecord, CapSetting};
use super::terms::{CycleSchedule, SettlementTerms};
use super::totals_column::TotalsColumn;
use super::{MAX_CLOSED_CYCLE_COUNT, MAX_CURRENCY_COUNT};
use crate::error::ensure;
use crate::{Hash, MemberId, Result, Signature, Slot, codec};

/// A closed cycle stays for at least one statement period, so that a stored state has its totals.
const MIN_RETAINED_SLOT_COUNT: u64 = 64;

/// Everything that is not derived.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSettlement {
    pub(super) terms: SettlementTerms,
    pub(super) record_count: u64,
    /// Oldest first. The last one is open.
    pub(super) cycles: Vec<Cycle>,
    /// In ascending order of currency.
    #[borsh(deserialize_with = "codec::read_short_vec::<MAX_CURRENCY_COUNT, _, _>")]
    pub(super) books: Vec<Book>,
}

fn build_open_cycle(number: u64, first_slot: Slot) -> Cycle {
    Cycle {
        number,
        first_slot,
        last_slot: None,
        is_settled: false,
    }
}

/// Returns what `schedule_hash` covers of a state whose [`StoredSettlement::hash_without_totals`] is `shared_hash`.
pub(super) fn salt_shared_hash(shared_hash: Hash, salt_seed: Option<Hash>) -> Hash {
    let bytes = codec::encode_value(&(salt_seed, shared_hash));
    Hash::compute_in_domain("delmora/v4/settlement", &[&bytes])
}

impl StoredSettlement {
    /// See [`super::SettlementState::compute_hash`].
    pub(crate) fn compute_hash(&self, salt_seed: Option<Hash>) -> Hash {
        salt_shared_hash(self.hash_without_totals(), salt_seed)
    }

    pub(super) fn new(first_slot: Slot) -> Self {
        Self {
            terms: SettlementTerms::default(),
            record_count: 0,
            cycles: vec![build_open_cycle(1, first_slot)],
            books: Vec::new(),
        }
    }

    /// Iterates over the columns of all members' totals, by currency and then by cycle.
    pub(crate) fn iter_columns_mut(&mut self) -> impl Iterator<Item = &mut TotalsColumn> {
        (self.books.iter_mut()).flat_map(|book| {
            [&mut book.earlier_totals]
                .into_iter()
                .chain(&mut book.cycle_totals)
        })
    }

    /// Checks what indexing relies on. The chain hash proves the rest.
    pub(crate) fn validate_shape(&self, member_count: usize) -> Result<()> {
        let is_complete = |book: &Book| {
            book.cycle_totals.len() == self.cycles.len()
                && (book.iter_columns()).all(|column| column.get_row_count() == member_count)
        };
        ensure!(
            (1..=MAX_CLOSED_CYCLE_COUNT + 1).contains(&self.cycles.len())
                && self.books.len() <= MAX_CURRENCY_COUNT
                && self.books.iter().all(is_complete),
            "snapshot",
            "its settlement state does not have the totals of {member_count} members in each cycle"
        );
        (self.terms.schedule.iter()).try_for_each(CycleSchedule::validate_ranges)
    }

    /// Returns the hash of all but the totals, which the members' accounts cover.
    pub(super) fn hash_without_totals(&self) -> Hash {
        let list_fields = |book: &Book| {
            let caps = (book.default_cap_minor, book.own_caps_minor.clone());
            (book.currency, book.first_slot, caps)
        };
        let books = Vec::from_iter(self.books.iter().map(list_fields));
        let content = (self.terms, self.record_count, &self.cycles, books);
        Hash::compute(&[&codec::encode_value(&content)])
    }

    pub(super) fn get_open_cycle(&self) -> Cycle {
        *self.cycles.last().expect("one cycle is open")
    }

    /// Checks `record` in a block stamped `timestamp_ms`, apart from its signature and its action.
    pub(super) fn check_sequence(&self, record: &AgentRecord, timestamp_ms: u64) -> Result<()> {
        let (expected, found) = (self.record_count.saturating_add(1), record.number);
        ensure!(
            found == expected,
            "number",
            "expected record {expected}, found {found}"
        );
        let expires_at_ms = record.expires_at_ms;
        ensure!(
            timestamp_ms <= expires_at_ms,
            "expires_at_ms",
            "the record expired at {expires_at_ms}, and the chain's time is {timestamp_ms}"
        );
        Ok(())
    }

    pub(super) fn verify_signature(
        &self,
        network_id: &Hash,
        record: &AgentRecord,
        signature: &Signature,
    ) -> Result<()> {
        let message = record.build_message(network_id);
        ensure!(
            (self.terms.agent_public_key)
                .is_some_and(|key| key.verify_signature(&message, signature)),
            "signature",
            "it is not from the settlement agent's key"
        );
        Ok(())
    }

    /// Executes `action` at the end of `slot`. A failure changes nothing.
    pub(super) fn execute_action(
        &mut self,
        action: &AgentAction,
        slot: Slot,
        members: &[MemberId],
    ) -> Result<()> {
        match action {
            AgentAction::SetCaps { caps } => self.set_caps(caps, slot, members),
            AgentAction::CloseCycle { cycle } => self.close_cycle(*cycle, slot),
            AgentAction::Settle { cycle } => self.settle_cycle(*cycle),
        }
    }

    fn set_caps(&mut self, caps: &[CapSetting], slot: Slot, members: &[MemberId]) -> Result<()> {
        ensure!(!caps.is_empty(), "caps", "expected at least one");
        let mut books = self.books.clone();
        for cap in caps {
            let currency = cap.currency;
            let position = books.partition_point(|book| book.currency < currency);
            if (books.get(position)).is_none_or(|book| book.currency != currency) {
                ensure!(
                    books.len() < MAX_CURRENCY_COUNT,
                    "currency",
                    "{currency} would exceed the limit of {MAX_CURRENCY_COUNT} currencies with caps"
                );
                let book = Book::new(currency, slot.next(), members.len(), self.cycles.len());
                books.insert(position, book);
            }
            let book = &mut books[position];
            let Some(member) = cap.member else {
                book.default_cap_minor = cap.cap_minor;
                continue;
            };
            ensure!(
                members.binary_search(&member).is_ok(),
                "member",
                "member {member} does not exist"
            );
            Arc::make_mut(&mut book.own_caps_minor).insert(member, cap.cap_minor);
        }
        self.books = books;
        Ok(())
    }

    pub(super) fn close_cycle(&mut self, number: u64, slot: Slot) -> Result<()> {
        let open = self.get_open_cycle();
        ensure!(
            number == open.number,
            "cycle",
            "the open cycle is {}, found {number}",
            open.number
        );
        ensure!(
            open.first_slot <= slot,
            "cycle",
            "cycle {number} has no slot yet"
        );
        let removed_count = self.cycles.partition_point(|cycle| {
            cycle.is_settled
                && (cycle.last_slot).is_some_and(|last| last + MIN_RETAINED_SLOT_COUNT <= slot)
        });
        ensure!(
            self.cycles.len() - removed_count <= MAX_CLOSED_CYCLE_COUNT,
            "cycle",
            "{MAX_CLOSED_CYCLE_COUNT} closed cycles are the limit; cycle {} must first be settled, and closed for {MIN_RETAINED_SLOT_COUNT} slots",
            self.cycles[0].number
        );
        self.cycles.last_mut().expect("one cycle is open").last_slot = Some(slot);
        self.cycles.drain(..removed_count);
        (self.cycles).push(build_open_cycle(number.saturating_add(1), slot.next()));
        (self.books.iter_mut()).for_each(|book| book.open_cycle(removed_count));
        Ok(())
    }

    fn settle_cycle(&mut self, number: u64) -> Result<()> {
        let open = self.get_open_cycle().number;
        ensure!(
            number < open,
            "cycle",
            "cycle {number} is not closed; the open cycle is {open}"
        );
        let oldest = self.cycles.iter_mut().find(|cycle| !cycle.is_settled);
        let oldest = oldest.expect("the open cycle is not settled");
        ensure!(
            number == oldest.number,
            "cycle",
            "the oldest unsettled cycle is {}, found {number}",
            oldest.number
        );
        oldest.is_settled = true;
        Ok(())
    }
}
