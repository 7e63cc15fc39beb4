//! All members' caps and totals in one currency.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::MAX_CLOSED_CYCLE_COUNT;
use super::account::CurrencyAccount;
use super::totals::CurrencyCode;
use super::totals_column::TotalsColumn;
use crate::{MemberId, Slot, codec};

/// One element for each member, in ascending order of id. States share it until it changes.
pub(super) type Column<T> = Arc<Vec<T>>;

/// The stored state of one currency.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Book {
    pub currency: CurrencyCode,
    pub first_slot: Slot,
    pub default_cap_minor: u64,
    pub own_caps_minor: Arc<BTreeMap<MemberId, u64>>,
    pub earlier_totals: TotalsColumn,
    /// One for each cycle of the state.
    #[borsh(deserialize_with = "codec::read_short_vec::<{ MAX_CLOSED_CYCLE_COUNT + 1 }, _, _>")]
    pub cycle_totals: Vec<TotalsColumn>,
}

impl Book {
    pub fn new(
        currency: CurrencyCode,
        first_slot: Slot,
        member_count: usize,
        cycle_count: usize,
    ) -> Self {
        let zeros = TotalsColumn::from_zeros(member_count);
        Self {
            currency,
            first_slot,
            default_cap_minor: 0,
            own_caps_minor: Arc::default(),
            cycle_totals: vec![zeros.clone(); cycle_count],
            earlier_totals: zeros,
        }
    }

    pub fn get_cap_minor(&self, member: MemberId) -> u64 {
        *(self.own_caps_minor.get(&member)).unwrap_or(&self.default_cap_minor)
    }

    pub fn get_open_totals(&self) -> &TotalsColumn {
        self.cycle_totals.last().expect("one cycle is open")
    }

    pub fn get_open_totals_mut(&mut self) -> &mut TotalsColumn {
        self.cycle_totals.last_mut().expect("one cycle is open")
    }

    pub fn iter_columns(&self) -> impl Iterator<Item = &TotalsColumn> {
        self.cycle_totals.iter().chain([&self.earlier_totals])
    }

    pub fn build_account(&self, member: MemberId, member_index: usize) -> CurrencyAccount {
        CurrencyAccount {
            currency: self.currency,
            first_slot: self.first_slot,
            cap_minor: self.get_cap_minor(member),
            earlier_totals: self.earlier_totals.get_row(member_index),
            cycle_totals: Vec::from_iter(
                self.cycle_totals
                    .iter()
                    .map(|all| all.get_row(member_index)),
            ),
        }
    }

    /// Adds the oldest `removed_count` cycles to `earlier_totals`, and opens a cycle.
    pub fn open_cycle(&mut self, removed_count: usize) {
        for removed in self.cycle_totals.drain(..removed_count) {
            let rows = self.earlier_totals.iter_rows().zip(removed.iter_rows());
            self.earlier_totals = rows.map(|(sum, totals)| sum + totals).collect();
        }
        let zeros = TotalsColumn::from_zeros(self.earlier_totals.get_row_count());
        self.cycle_totals.push(zeros);
    }

    /// Adds members without totals, which get the ascending `indexes`.
    pub fn insert_members(&mut self, indexes: &[u32]) {
        for column in (self.cycle_totals.iter_mut()).chain([&mut self.earlier_totals]) {
            column.insert_zeros(indexes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB1013. An empty column takes 4 bytes in the encoding, and 40 times that in memory.
    #[test]
    fn a_book_with_more_columns_than_a_state_has_cycles_is_not_decoded() {
        for (cycle_count, is_valid) in [
            (MAX_CLOSED_CYCLE_COUNT + 1, true),
            (MAX_CLOSED_CYCLE_COUNT + 2, false),
        ] {
            let book = Book::new("EUR".parse().unwrap(), Slot(1), 0, cycle_count);
            let decoded = borsh::from_slice::<Book>(&borsh::to_vec(&book).unwrap());
            assert_eq!(decoded.is_ok(), is_valid, "{cycle_count}");
        }
    }
}
