//! What all known claims of one payment's returns add up to. With it, a return that fits reads no single claim, so
//! a round of `n` returns takes `n` steps instead of `n²`.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::claims::{Claimant, ClaimedAmount, Id, Sequence};
use super::ledger_view::{ClaimOutcome, LedgerView};

/// The hash of a `RtrId` in a claim.
type ReturnKey = [u8; 6];

/// The known claims of one sequence.
#[derive(Default)]
struct SequenceSummary {
    claimants: HashMap<ReturnKey, (Id, ClaimedAmount)>,
    /// The first number of each id, of those without a condition.
    numbers: HashMap<Id, usize>,
    /// The first number whose outcome is unknown.
    unknown_number: usize,
    /// Whether a claim has expired, or a `RtrId` has several ids or amounts.
    is_irregular: bool,
}

/// The sum of the distinct returns in some sequences.
#[derive(Clone, Copy, Default)]
struct Total {
    amount_minor: u128,
    currency: Option<[u8; 3]>,
    /// Like that of a sequence, and if the claims differ in currency.
    is_irregular: bool,
}

/// The summaries of one round. It holds each claim once, however many returns combine its sequence with others.
#[derive(Default)]
pub(super) struct ReturnSummaries {
    sequences: HashMap<Sequence, SequenceSummary>,
    /// By their sequences, the longest first.
    totals: HashMap<Vec<Sequence>, Total>,
}

impl SequenceSummary {
    fn new(outcomes: &[Option<ClaimOutcome>]) -> Self {
        let mut summary = Self {
            unknown_number: outcomes
                .iter()
                .take_while(|outcome| outcome.is_some())
                .count(),
            ..Self::default()
        };
        for (number, outcome) in outcomes.iter().enumerate() {
            match outcome {
                Some(ClaimOutcome::Won(winner, _)) => summary.add_claim(number, winner),
                Some(ClaimOutcome::Expired) => summary.is_irregular = true,
                Some(ClaimOutcome::OtherUse) | None => {}
            }
        }
        summary
    }

    fn add_claim(&mut self, number: usize, winner: &Claimant) {
        let content = (winner.id, winner.amount);
        let earlier = self.claimants.insert(winner.form[0], content);
        self.is_irregular |= earlier.is_some_and(|earlier| earlier != content);
        if winner.condition.is_none() {
            self.numbers.entry(winner.id).or_insert(number);
        }
    }
}

impl ReturnSummaries {
    fn find_claim(&self, sequences: &[Sequence], key: &ReturnKey) -> Option<(Id, ClaimedAmount)> {
        (sequences.iter()).find_map(|sequence| self.sequences[sequence].claimants.get(key).copied())
    }

    /// It reads only the last of `sequences`, unless the total of the others is new too.
    fn compute_total(&mut self, sequences: &[Sequence]) -> Total {
        let Some((last, others)) = sequences.split_last() else {
            return Total::default();
        };
        if let Some(total) = self.totals.get(sequences) {
            return *total;
        }
        let mut total = self.compute_total(others);
        let summary = &self.sequences[last];
        total.is_irregular |= summary.is_irregular;
        for (key, content @ (_, amount)) in &summary.claimants {
            match self.find_claim(others, key) {
                Some(earlier) => total.is_irregular |= earlier != *content,
                None => total.amount_minor += u128::from(amount.amount_minor),
            }
            total.is_irregular |= *total.currency.get_or_insert(amount.currency) != amount.currency;
        }
        self.totals.insert(sequences.into(), total);
        total
    }

    /// Returns whether `own` is the only form of its return in `sequences`, and `limit` covers it with all others.
    pub fn has_room_for(
        &mut self,
        view: &LedgerView,
        mut sequences: Vec<Sequence>,
        own: &Claimant,
        limit: ClaimedAmount,
    ) -> bool {
        for sequence in &sequences {
            (self.sequences.entry(*sequence))
                .or_insert_with(|| SequenceSummary::new(view.get_claims(sequence)));
        }
        sequences.sort_by_key(|sequence| Reverse(view.get_claims(sequence).len()));
        let total = self.compute_total(&sequences);
        let added_minor = match self.find_claim(&sequences, &own.form[0]) {
            None => own.amount.amount_minor,
            Some(content) if content == (own.id, own.amount) => 0,
            Some(_) => return false,
        };
        !total.is_irregular
            && [
                total.currency.unwrap_or(limit.currency),
                own.amount.currency,
            ] == [limit.currency; 2]
            && total.amount_minor + u128::from(added_minor) <= limit.amount_minor.into()
    }

    /// Returns the number of `sequence` that `id` has yet to learn, and whether it lacks a claim of its own there.
    /// It follows [`Self::has_room_for`] with that sequence.
    pub fn find_unknown_number(&self, sequence: Sequence, id: Id) -> Option<(usize, bool)> {
        let SequenceSummary {
            numbers,
            unknown_number,
            ..
        } = &self.sequences[&sequence];
        match numbers.get(&id) {
            Some(number) if number < unknown_number => None,
            number => Some((*unknown_number, number.is_none())),
        }
    }
}
