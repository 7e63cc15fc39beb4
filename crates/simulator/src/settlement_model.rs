//! N1 to N4: each outcome follows from the caps and from all earlier payments, and each account
//! equals this model's sums. It follows `docs/protocol.md`, forgets no cycle, and shares no logic
//! with the ledger. The terms are those of the genesis.

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::governance::GovernanceRecord;
use delmora_types::settlement::{Account, AgentAction, InitialSettlement, SettlementTerms, Totals};
use delmora_types::{
    ChainState, FinalizedBlock, MemberId, Outcome, Slot, TransferKey, TransferRef,
};

use crate::Verdict;
use crate::violation::require;

/// A currency and a member.
type Position = (String, MemberId);

#[derive(Default)]
struct CycleRecord {
    last_slot: Option<Slot>,
    totals: BTreeMap<Position, Totals>,
}

pub(crate) struct SettlementModel {
    terms: SettlementTerms,
    default_caps: BTreeMap<String, u64>,
    own_caps: BTreeMap<Position, u64>,
    /// From cycle 1. The last one is open.
    cycles: Vec<CycleRecord>,
    settled_count: usize,
    record_count: u64,
    refused_keys: BTreeSet<TransferKey>,
}

impl SettlementModel {
    pub fn new(initial: &InitialSettlement) -> Self {
        let caps = initial.caps.iter();
        Self {
            terms: initial.terms,
            default_caps: (caps.map(|cap| (cap.currency.to_string(), cap.cap_minor))).collect(),
            own_caps: BTreeMap::new(),
            cycles: vec![CycleRecord::default()],
            settled_count: 0,
            record_count: 0,
            refused_keys: BTreeSet::new(),
        }
    }

    fn find_cap_minor(&self, position: &Position) -> Option<u64> {
        (self
            .own_caps
            .get(position)
            .or(self.default_caps.get(&position.0)))
        .copied()
    }

    fn is_over_cap(&self, transfer: TransferRef<'_>) -> bool {
        let position = (
            transfer.get_currency().to_owned(),
            transfer.get_debtor_member(),
        );
        let Some(cap_minor) = self.find_cap_minor(&position) else {
            return true;
        };
        let (mut sent_minor, mut received_minor) = (u128::from(transfer.get_amount_minor()), 0);
        if sent_minor == 0 || transfer.get_creditor_member() == position.1 {
            return false;
        }
        for cycle in &self.cycles[self.settled_count..] {
            let totals = cycle.totals.get(&position).copied().unwrap_or_default();
            sent_minor += totals.sent_minor;
            received_minor += totals.received_minor;
        }
        sent_minor > received_minor + u128::from(cap_minor)
    }

    fn record_transfer(&mut self, transfer: TransferRef<'_>, outcome: Outcome) -> Verdict {
        let (key, is_refused) = (transfer.get_key(), outcome == Outcome::LimitExceeded);
        require!(
            outcome != Outcome::Duplicate || !self.refused_keys.contains(&key),
            Settlement,
            "{key:?} was refused, and is a duplicate as if it were paid"
        );
        if outcome != Outcome::Applied && !is_refused {
            return Ok(());
        }
        require!(
            is_refused == (self.terms.are_caps_enforced && self.is_over_cap(transfer)),
            Settlement,
            "the caps contradict {outcome:?} for {:?}",
            transfer.to_body()
        );
        let (currency, amount_minor) = (transfer.get_currency(), transfer.get_amount_minor());
        if is_refused {
            self.refused_keys.insert(key);
        } else if self.default_caps.contains_key(currency) {
            let open = &mut self.cycles.last_mut().expect("one cycle is open").totals;
            let sent = open
                .entry((currency.into(), key.debtor_member))
                .or_default();
            sent.sent_count += 1;
            sent.sent_minor += u128::from(amount_minor);
            let received =
                (open.entry((currency.into(), transfer.get_creditor_member()))).or_default();
            received.received_count += 1;
            received.received_minor += u128::from(amount_minor);
        }
        Ok(())
    }

    /// Returns whether the open cycle could close at the end of `slot`.
    fn close_cycle(&mut self, slot: Slot) -> bool {
        let last_slots = Vec::from_iter(self.cycles.iter().flat_map(|cycle| cycle.last_slot));
        let is_retained =
            |(index, last): (usize, &Slot)| index >= self.settled_count || last.0 + 64 > slot.0;
        if last_slots.contains(&slot)
            || last_slots
                .iter()
                .enumerate()
                .filter(|item| is_retained(*item))
                .count()
                >= 16
        {
            return false;
        }
        self.cycles.last_mut().expect("one cycle is open").last_slot = Some(slot);
        self.cycles.push(CycleRecord::default());
        true
    }

    /// Returns whether `action` is valid. The simulated agent names few currencies.
    fn execute_action(&mut self, action: &AgentAction, state: &ChainState) -> bool {
        let (latest, open_number) = (
            state.get_governance().get_latest(),
            self.cycles.len() as u64,
        );
        match action {
            AgentAction::SetCaps { caps } => {
                let mut members = caps.iter().flat_map(|cap| cap.member);
                let is_valid = members.all(|member| latest.find_member(member).is_some());
                for cap in caps.iter().filter(|_| is_valid) {
                    let default = self
                        .default_caps
                        .entry(cap.currency.to_string())
                        .or_default();
                    match cap.member {
                        Some(member) => {
                            (self.own_caps)
                                .insert((cap.currency.to_string(), member), cap.cap_minor);
                        }
                        None => *default = cap.cap_minor,
                    }
                }
                is_valid
            }
            AgentAction::CloseCycle { cycle } => {
                *cycle == open_number && self.close_cycle(state.get_link().slot)
            }
            AgentAction::Settle { cycle } => {
                let is_valid = *cycle == self.settled_count as u64 + 1 && *cycle < open_number;
                self.settled_count += usize::from(is_valid);
                is_valid
            }
        }
    }

    /// `parent` and `state` are the ledger's states before and after `finalized`.
    pub fn record_block(
        &mut self,
        finalized: &FinalizedBlock,
        (parent, state): (&ChainState, &ChainState),
    ) -> Verdict {
        (finalized.iter_outcomes())
            .try_for_each(|(transfer, outcome)| self.record_transfer(transfer, outcome))?;
        let (header, latest) = (
            finalized.block.get_header(),
            state.get_governance().get_latest(),
        );
        let mut failure_count = 0;
        for bytes in (finalized.block.get_batches().iter()).flat_map(|batch| batch.get_record()) {
            if let Ok(GovernanceRecord::Settlement { record, signature }) =
                GovernanceRecord::decode(bytes)
                && record.number == self.record_count + 1
                && record.expires_at_ms >= header.timestamp_ms
                && failure_count <= latest.get_max_faults()
            {
                let message = record.build_message(&latest.get_network_id());
                let is_signed = (self.terms.agent_public_key)
                    .is_some_and(|key| key.verify_signature(&message, &signature));
                match is_signed && self.execute_action(&record.action, state) {
                    true => self.record_count += 1,
                    false => failure_count += 1,
                }
            }
        }
        if let Some(schedule) = self.terms.schedule {
            let count_intervals = |state: &ChainState| {
                (state.get_next_start_ms() - schedule.offset_ms) / schedule.interval_ms
            };
            if count_intervals(parent) < count_intervals(state) {
                self.close_cycle(header.slot);
            }
        }
        let settlement = state.get_settlement().expect("the genesis has terms");
        (settlement.iter_accounts())
            .try_for_each(|account| self.check_account(&account, header.slot))
    }

    fn check_account(&self, account: &Account, slot: Slot) -> Verdict {
        let dropped_count = self.cycles.len().saturating_sub(account.cycles.len());
        let expected_cycles =
            (self.cycles.iter().zip(1..).skip(dropped_count)).map(|(cycle, number)| {
                let previous = self.cycles[..number - 1]
                    .last()
                    .and_then(|cycle| cycle.last_slot);
                let first_slot = previous.unwrap_or(Slot(0)).next();
                (
                    number as u64,
                    first_slot,
                    cycle.last_slot,
                    number <= self.settled_count,
                )
            });
        let cycles = (account.cycles.iter()).map(|cycle| {
            (
                cycle.number,
                cycle.first_slot,
                cycle.last_slot,
                cycle.is_settled,
            )
        });
        let currencies = account.currencies.iter().map(|book| book.currency.as_str());
        require!(
            dropped_count <= self.settled_count
                && cycles.eq(expected_cycles)
                && currencies.eq(self.default_caps.keys()),
            Settlement,
            "after slot {slot}, the model has other cycles or currencies than {account:?}"
        );
        for book in &account.currencies {
            let position = (book.currency.to_string(), account.member);
            let get_totals =
                |cycle: &CycleRecord| cycle.totals.get(&position).copied().unwrap_or_default();
            let expected = Vec::from_iter(self.cycles.iter().map(get_totals));
            let (dropped, retained) = expected.split_at(dropped_count);
            require!(
                Some(book.cap_minor) == self.find_cap_minor(&position)
                    && book.cycle_totals == retained
                    && book.earlier_totals
                        == dropped
                            .iter()
                            .fold(Totals::default(), |sum, totals| sum + *totals),
                Settlement,
                "after slot {slot}, member {} has {book:?}, and the model the totals {expected:?}",
                account.member
            );
        }
        Ok(())
    }
}
