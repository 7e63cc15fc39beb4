//! What the transactions of one message have learned about the ledger. All of it is proved, except `Open` and the absence
//! of an alias.

use std::collections::{HashMap, HashSet};

use delmora_iso20022::ValuesHashes;
use delmora_types::{Hash, Slot, Transfer};

use super::claims::{Claimant, ClaimedAmount, Id, Sequence};

/// What provably became of the id of a claim.
#[derive(Clone, Copy, Debug)]
pub(super) enum ClaimOutcome {
    Won(Claimant, Slot),
    /// A body that is no claim has used it.
    OtherUse,
    /// Its range has ended, and nobody has won it.
    Expired,
}

impl ClaimOutcome {
    pub fn from_use(transfer: &Transfer, slot: Slot) -> Self {
        Claimant::from_marker(transfer).map_or(Self::OtherUse, |winner| Self::Won(winner, slot))
    }
}

/// The result of the last lookup of a payment's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PaymentOutcome {
    Paid(ClaimedAmount),
    /// It was cancelled, or was over the cap, in `slot`.
    Rejected {
        slot: Slot,
        is_over_limit: bool,
    },
    /// Its range has ended.
    Expired,
    /// It is used by another marker.
    Unusable,
    Open,
}

#[derive(Default)]
pub(super) struct LedgerView {
    claims: HashMap<Sequence, Vec<Option<ClaimOutcome>>>,
    payments: HashMap<Id, PaymentOutcome>,
    /// The [original](super::claims::hash_original) that each paid return states.
    pub originals: HashMap<Id, Hash>,
    /// By the index of a transaction, once they are requested.
    pub values_hashes: HashMap<usize, ValuesHashes>,
    /// The aliases, by id and number, that a lookup has not found.
    pub absent_aliases: HashSet<(Id, usize)>,
    /// The number of proved outcomes and absent aliases.
    pub outcome_count: usize,
}

impl LedgerView {
    /// Returns the outcomes of `sequence` by number.
    pub fn get_claims(&self, sequence: &Sequence) -> &[Option<ClaimOutcome>] {
        self.claims.get(sequence).map_or(&[], Vec::as_slice)
    }

    pub fn get_claim(&self, sequence: &Sequence, number: usize) -> Option<ClaimOutcome> {
        *self.get_claims(sequence).get(number)?
    }

    pub fn record_claim(&mut self, sequence: Sequence, number: usize, outcome: ClaimOutcome) {
        let outcomes = (self.claims.entry(sequence)).or_insert_with(|| vec![None]);
        outcomes.resize(outcomes.len().max(number + 1), None);
        self.outcome_count += usize::from(outcomes[number].replace(outcome).is_none());
    }

    /// Records the result of a lookup of alias `number` of `id`.
    pub fn record_alias(&mut self, (id, number): (Id, usize), outcome: Option<ClaimOutcome>) {
        match outcome {
            Some(outcome) => self.record_claim(Sequence::for_alias(id), number, outcome),
            None => self.outcome_count += usize::from(self.absent_aliases.insert((id, number))),
        }
    }

    /// Returns the id that was paid instead of `id`, if an alias is known.
    pub fn get_alias(&self, id: Id) -> Option<Id> {
        match self.get_claim(&Sequence::for_alias(id), 0)? {
            ClaimOutcome::Won(paid, _) => Some(paid.id).filter(|paid_id| *paid_id != id),
            _ => None,
        }
    }

    /// Returns `None` if `id` has not been looked up.
    pub fn get_payment(&self, id: &Id) -> Option<PaymentOutcome> {
        self.payments.get(id).copied()
    }

    pub fn record_payment(&mut self, id: Id, outcome: PaymentOutcome) {
        if matches!(self.get_payment(&id), None | Some(PaymentOutcome::Open)) {
            self.payments.insert(id, outcome);
            self.outcome_count += usize::from(outcome != PaymentOutcome::Open);
        }
    }
}
