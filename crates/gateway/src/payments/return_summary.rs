//! What all known claims of one payment's returns add up to. With it, a return that fits reads no single claim, so
//! a round of `n` returns takes `n` steps instead of `n²`.

use std::collections::HashMap;

use super::claims::{Claimant, ClaimedAmount, Id, Sequence};
use super::ledger_view::{ClaimOutcome, LedgerView};

#[derive(Default)]
pub(super) struct ReturnSummary {
    /// The claim of each `RtrId`.
    claimants: HashMap<[u8; 6], (Id, ClaimedAmount)>,
    /// The first number of each id in each sequence, of those without a condition.
    numbers: HashMap<(Sequence, Id), usize>,
    /// The first number of each sequence whose outcome is unknown.
    unknown_numbers: HashMap<Sequence, usize>,
    total_minor: u128,
    currency: Option<[u8; 3]>,
    /// Whether the claims differ in currency, one has expired, or a `RtrId` has several ids or amounts.
    is_irregular: bool,
}

impl ReturnSummary {
    pub fn new(view: &LedgerView, sequences: &[Sequence]) -> Self {
        let mut summary = Self::default();
        for sequence in sequences {
            let outcomes = view.get_claims(sequence);
            let known_count = outcomes
                .iter()
                .take_while(|outcome| outcome.is_some())
                .count();
            summary.unknown_numbers.insert(*sequence, known_count);
            for (number, outcome) in outcomes.iter().enumerate() {
                match outcome {
                    Some(ClaimOutcome::Won(winner)) => summary.add_claim(*sequence, number, winner),
                    Some(ClaimOutcome::Expired) => summary.is_irregular = true,
                    Some(ClaimOutcome::OtherUse) | None => {}
                }
            }
        }
        summary
    }

    fn add_claim(&mut self, sequence: Sequence, number: usize, winner: &Claimant) {
        let (content, amount) = ((winner.id, winner.amount), winner.amount);
        match self.claimants.insert(winner.form[0], content) {
            Some(earlier) => self.is_irregular |= earlier != content,
            None => self.total_minor += u128::from(amount.amount_minor),
        }
        self.is_irregular |= *self.currency.get_or_insert(amount.currency) != amount.currency;
        if winner.condition.is_none() {
            self.numbers.entry((sequence, winner.id)).or_insert(number);
        }
    }

    /// Returns whether `own` is the only form of its return, and `limit` covers it with all others.
    pub fn has_room_for(&self, own: &Claimant, limit: ClaimedAmount) -> bool {
        let added_minor = match self.claimants.get(&own.form[0]) {
            None => own.amount.amount_minor,
            Some(content) if *content == (own.id, own.amount) => 0,
            Some(_) => return false,
        };
        !self.is_irregular
            && [self.currency.unwrap_or(limit.currency), own.amount.currency] == [limit.currency; 2]
            && self.total_minor + u128::from(added_minor) <= limit.amount_minor.into()
    }

    /// Returns the number of `sequence` that `id` has yet to learn, and whether it lacks a claim of its own there.
    pub fn find_unknown_number(&self, sequence: Sequence, id: Id) -> Option<(usize, bool)> {
        let unknown_number = self.unknown_numbers[&sequence];
        match self.numbers.get(&(sequence, id)) {
            Some(number) if *number < unknown_number => None,
            number => Some((unknown_number, number.is_none())),
        }
    }
}
