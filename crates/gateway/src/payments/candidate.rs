//! Decides a transaction from the outcomes of its [claims](super::claims), without I/O.
//!
//! **Safety.** A transaction is paid only under its own id, and only after it has won a number in each of its
//! sequences and has passed the winners of all lower numbers. It passes a winner that is provably rejected,
//! withdrawn or another payment.
//!
//! An id outlasts the claims, so it is used only after a lookup of its aliases. In doubt, the status is `PDNG`.
//!
//! **Liveness.** The sequences are locks in one global order, and a transaction waits in one only while it holds no
//! later one. So no wait is circular. To take only one slot, it first submits number 0 of all its sequences at once,
//! each on the condition that it wins the earlier ones. If it loses one, it withdraws the later ones, and
//! continues with one sequence after another.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use delmora_iso20022::{Amount, Message, MessageKind, Reason, ReasonCode, Status, ValuesHashes};
use delmora_types::{Slot, TransferBody};
use uuid::Uuid;

use super::claims::{
    Claim, ClaimContext, ClaimMarker, Claimant, ClaimedAmount, Form, Id, Sequence, Subject,
    get_time_ms, list_claims,
};
use super::comparison::Comparison;
use super::ledger_view::{ClaimOutcome, LedgerView, PaymentOutcome};
use super::return_summary::ReturnSummaries;
use crate::statuses::{describe_limit_exceeded, report_pending};

/// After more distinct payments than this, a transaction leaves its sequence without a claim if a paid one differs only
/// in its UETR. That bounds the rounds of many such payments. A form without a UETR matches the paid one.
const MAX_DISTINCT_COUNT: usize = 3;

/// It is small, so that the model covers a check of only the first returns.
const MIN_CHECKED_RETURN_COUNT: usize = 2;

/// The aliases of one id, which is a recurring reference if it has several.
const MAX_ALIAS_COUNT: usize = 4;

/// The form in the alias of a transaction that has not had the status of the paid id.
const UNCONFIRMED_FORM: Form = [[1; 6]; 2];

/// The index of each transaction of a message, by its id and each of its sequences.
pub(super) type Siblings = HashMap<(Id, Sequence), usize>;

/// How a transaction compares with a paid predecessor.
pub(super) struct ComparedPayment {
    pub id: Id,
    pub slot: Slot,
    pub comparison: Comparison,
    /// The status of the transaction if its own id had paid that.
    pub status: Status,
}

/// A transaction that has yet to win its claims.
pub(super) struct Candidate {
    pub index: usize,
    pub id: Id,
    /// Its body, or why it is cancelled.
    pub action: Result<TransferBody, Reason>,
    pub claims: Vec<Claim>,
    /// For a return, what all returns of its payment may add up to.
    pub return_limit: Option<Amount>,
    /// Whether its message violates the schema, so that its values may be misread.
    pub has_uncertain_values: bool,
    /// Whether its id derives from no UETR, so that another payment may have used it.
    pub can_id_recur: bool,
    pub compared_payments: Vec<ComparedPayment>,
}

/// What becomes of a candidate.
#[derive(Debug)]
pub(super) enum Decision {
    /// Its id is used: by its action, or with a reason by a cancellation. Either reports an earlier use too.
    UseId(Option<Reason>),
    /// It is a resend of the payment `paid_id`, and its alias is proved.
    Resend { paid_id: Id, status: Status },
    /// It may be a resend, and cannot be compared.
    Uncompared(Status),
}

/// A marker that the candidate at `position` needs.
pub(super) struct MarkerRequest {
    pub position: usize,
    pub marker: ClaimMarker,
    /// Whether a higher number serves too. The returns of one payment take their numbers at once.
    pub is_movable: bool,
}

/// What the undecided candidates of a message need next. A position is an index among them.
#[derive(Default)]
pub(super) struct Requests {
    pub markers: Vec<MarkerRequest>,
    /// The markers to look up, by sequence and number.
    pub marker_lookups: BTreeSet<(Sequence, usize)>,
    /// The aliases to look up, by id and number, that nearly always are absent.
    pub alias_lookups: Vec<(Id, usize)>,
    /// The ids to look up, and whether each is a predecessor.
    pub payment_lookups: BTreeMap<Id, bool>,
    /// The position of each candidate that waits, and its first open predecessor.
    pub waits: Vec<(usize, Id)>,
    /// The position of each candidate that is to be compared with the payment of an id.
    pub comparisons: Vec<(usize, Id)>,
    /// The indexes of the transactions whose values are to be hashed.
    pub values_hashes: BTreeSet<usize>,
    return_summaries: ReturnSummaries,
}

/// Why an evaluation ends before its last claim.
enum Interruption {
    /// It needs the results of its requests.
    Blocked,
    Decided(Decision),
}

/// What is known about the id of a winner.
#[derive(Clone, Copy)]
enum Predecessor {
    /// It is paid under this id.
    Paid(Id, ClaimedAmount),
    Rejected {
        is_over_limit: bool,
    },
    Withdrawn,
    /// The id that decides it, and whether that has been looked up.
    Open(Id, bool),
}

/// One pass of a candidate over its claims. It keeps no state for the next.
pub(super) struct Evaluation<'a> {
    candidate: &'a Candidate,
    position: usize,
    view: &'a LedgerView,
    siblings: &'a Siblings,
    requests: &'a mut Requests,
    /// The first reason not to pay it. It still passes its other claims, one of which may show a paid form.
    rejection: Option<Reason>,
    /// The paid id that is its own in another spelling or date, if it is rejected for that.
    paid_id: Option<Id>,
    /// Whether it has passed a transaction of its message that it would otherwise take for its first form.
    has_passed_sibling: bool,
    /// The payments that it has met in its sequences.
    compared_ids: Vec<Id>,
    /// The equal payments whose bindings it has lost.
    bound_ids: Vec<Id>,
    /// The other returns of its payment that precede it in a sequence.
    earlier_returns: Vec<(Sequence, Claimant)>,
    narrow_sequences: Vec<Sequence>,
}

fn format_id(id: Id) -> impl std::fmt::Display {
    Uuid::from_bytes(id).simple()
}

fn report_possible_resend(paid_id: Id) -> Status {
    report_pending(format!(
        "the id {} has paid equal values, and this may be its resend, or an attempt that it has replaced; book that payment once, and give a distinct one new identifiers",
        format_id(paid_id)
    ))
}

impl Candidate {
    pub fn new(
        message: &Message,
        index: usize,
        context: ClaimContext,
        action: Result<TransferBody, Reason>,
    ) -> Self {
        let return_limit = (message.get_kind() == MessageKind::Return)
            .then(|| message.find_return_limit(index))
            .flatten();
        let action = action.and_then(|body| match &return_limit {
            Some(limit)
                if limit.currency == body.currency && limit.amount_minor < body.amount_minor =>
            {
                let text = format!(
                    "the return exceeds the original amount and CompstnAmt, {} {}",
                    limit.currency,
                    limit.format_decimal()
                );
                Err(Reason::new(ReasonCode::InvalidAmount, text))
            }
            _ => Ok(body),
        });
        Self {
            index,
            id: context.id,
            action,
            claims: list_claims(message, index, context),
            return_limit,
            has_uncertain_values: (message.rejection.as_ref())
                .is_some_and(|reason| reason.code == ReasonCode::InvalidFormat),
            can_id_recur: message.get_identifiers(index).uetr.is_none(),
            compared_payments: Vec::new(),
        }
    }

    /// Returns the decision, or adds what it needs to `requests`.
    pub fn evaluate_claims(
        &self,
        position: usize,
        (view, siblings): (&LedgerView, &Siblings),
        requests: &mut Requests,
    ) -> Option<Decision> {
        if let Some(PaymentOutcome::Paid(_)) = view.get_payment(&self.id) {
            let paid = (self.compared_payments.iter()).find(|paid| paid.id == self.id);
            match paid.map(|paid| &paid.comparison) {
                None if self.can_id_recur => {
                    requests.comparisons.push((position, self.id));
                    requests.payment_lookups.entry(self.id).or_insert(false);
                    return None;
                }
                // It can still be the resend of a payment that has a UETR.
                Some(Comparison::Different { .. }) if self.can_id_recur => {}
                _ => return Some(Decision::UseId(None)),
            }
        }
        let marker_count = requests.markers.len();
        let mut evaluation = Evaluation {
            candidate: self,
            position,
            view,
            siblings,
            compared_ids: Vec::new(),
            bound_ids: Vec::new(),
            requests,
            rejection: None,
            paid_id: None,
            has_passed_sibling: false,
            earlier_returns: Vec::new(),
            narrow_sequences: Vec::new(),
        };
        // The lookup runs beside the first claims, so it takes no time of its own.
        let aliases = evaluation.list_aliases();
        let won_count = evaluation.request_conditional_markers();
        let result = (evaluation.pass_covered_returns(won_count)).and_then(|passed_count| {
            (self.claims[passed_count..].iter())
                .try_for_each(|claim| evaluation.pass_sequence(claim))
        });
        let decision = match result.and_then(|()| evaluation.settle_alias(aliases?)) {
            Ok(()) => Decision::UseId(evaluation.rejection),
            Err(Interruption::Decided(decision)) => decision,
            Err(Interruption::Blocked) => return None,
        };
        // Others wait for its withdrawals.
        (requests.markers.len() == marker_count).then_some(decision)
    }
}

impl<'a> Evaluation<'a> {
    fn request_marker(
        &mut self,
        sequence: Sequence,
        number: usize,
        claimant: Claimant,
        is_movable: bool,
    ) {
        self.requests.markers.push(MarkerRequest {
            position: self.position,
            marker: ClaimMarker {
                sequence,
                number,
                claimant,
            },
            is_movable,
        });
    }

    /// Returns in how many leading sequences it has won number 0. After the next one, it requests each conditional
    /// claim, or its withdrawal. A condition fails for good, so no other form of this id relies on that claim.
    fn request_conditional_markers(&mut self) -> usize {
        let (claims, view) = (&self.candidate.claims, self.view);
        let is_won = |claim: &&Claim| {
            matches!(view.get_claim(&claim.sequence, 0), Some(ClaimOutcome::Won(winner, _))
                if claim.is_won_by(&winner, claim.own.condition))
        };
        let won_count = claims.iter().take_while(is_won).count();
        let Some((next, later_claims)) = claims[won_count..].split_first() else {
            return won_count;
        };
        let has_lost = view.get_claim(&next.sequence, 0).is_some();
        for claim in later_claims {
            let is_possible = match view.get_claim(&claim.sequence, 0) {
                None if !has_lost => {
                    self.request_marker(claim.sequence, 0, claim.own, false);
                    continue;
                }
                // A submission that has failed can still take effect.
                None => true,
                Some(ClaimOutcome::Won(winner, _)) => {
                    (winner.id, winner.condition) == (claim.own.id, claim.own.condition)
                }
                Some(_) => false,
            };
            if has_lost
                && is_possible
                && let Some(withdrawal) = claim.sequence.derive_withdrawal(&claim.own)
                && view.get_claim(&withdrawal, 0).is_none()
            {
                self.request_marker(withdrawal, 0, Claimant::from_id(claim.own.id), false);
            }
        }
        won_count
    }

    /// Passes all sequences of a return from `won_count` on, if its limit covers all their claims. Returns the
    /// number of claims that are then passed.
    fn pass_covered_returns(&mut self, won_count: usize) -> Result<usize, Interruption> {
        let Candidate {
            claims,
            return_limit,
            ..
        } = self.candidate;
        let count = claims.partition_point(|claim| claim.subject == Subject::Return);
        let Some(limit) = return_limit.as_ref().filter(|_| won_count < count) else {
            return Ok(won_count);
        };
        let sequences = Vec::from_iter(claims[..count].iter().map(|claim| claim.sequence));
        let summary = &mut self.requests.return_summaries;
        if !summary.has_room_for(self.view, sequences, &claims[0].own, limit.into()) {
            return Ok(won_count);
        }
        let find_unknown = |claim: &'a Claim| {
            Some((
                claim,
                summary.find_unknown_number(claim.sequence, claim.own.id)?,
            ))
        };
        let Some((claim, (number, is_movable))) =
            claims[won_count..count].iter().find_map(find_unknown)
        else {
            return Ok(count);
        };
        let claimant = Claimant {
            condition: None,
            ..claim.own
        };
        self.request_marker(claim.sequence, number, claimant, is_movable);
        Err(Interruption::Blocked)
    }

    fn get_values_hashes(&mut self, index: usize) -> Result<ValuesHashes, Interruption> {
        (self.view.values_hashes.get(&index).copied()).ok_or_else(|| {
            (self.requests.values_hashes).extend([index, self.candidate.index]);
            Interruption::Blocked
        })
    }

    /// Returns whether another transaction of its message has `id`, with this claim and these values.
    fn is_sibling(&mut self, claim: &Claim, id: Id) -> Result<bool, Interruption> {
        let Some(index) = self.siblings.get(&(id, claim.sequence)) else {
            return Ok(false);
        };
        Ok(self.get_values_hashes(*index)? == self.get_values_hashes(self.candidate.index)?)
    }

    /// Returns whether `winner` is another payment than that of `claim`. No message resends its own transaction.
    fn is_distinct(&mut self, claim: &Claim, winner: &Claimant) -> Result<bool, Interruption> {
        if claim.is_distinct_from(winner) {
            return Ok(true);
        }
        let is_sibling = claim.subject == Subject::Reference
            && !claim.has_same_id(winner)
            && self.is_sibling(claim, winner.id)?;
        self.has_passed_sibling |= is_sibling;
        Ok(is_sibling)
    }

    /// Submits alias `number` that names `id`, and returns the winning one.
    fn claim_alias(&mut self, number: usize, id: Id, form: Form) -> Result<Claimant, Interruption> {
        let (sequence, own) = (
            Sequence::for_alias(self.candidate.id),
            Claimant {
                form,
                ..Claimant::from_id(id)
            },
        );
        match self.view.get_claim(&sequence, number) {
            Some(ClaimOutcome::Won(winner, _)) => Ok(winner),
            Some(_) => Ok(own),
            None => {
                self.request_marker(sequence, number, own, false);
                Err(Interruption::Blocked)
            }
        }
    }

    /// Precedes a status that rests on the payment `paid_id`. An earlier alias may name another payment, or be unconfirmed.
    fn add_alias(&mut self, paid_id: Id, form: Form) -> Result<(), Interruption> {
        for number in 0..MAX_ALIAS_COUNT {
            let alias = self.claim_alias(number, paid_id, form)?;
            if alias.id == paid_id && [form, Form::default()].contains(&alias.form) {
                break;
            }
        }
        Ok(())
    }

    /// Returns the aliases of its id that name other ids.
    fn list_aliases(&mut self) -> Result<Vec<Claimant>, Interruption> {
        let (own_id, mut aliases) = (self.candidate.id, Vec::new());
        for number in 0..MAX_ALIAS_COUNT {
            match self.view.get_claim(&Sequence::for_alias(own_id), number) {
                Some(ClaimOutcome::Won(alias, _)) if alias.id != own_id => aliases.push(alias),
                Some(_) => {}
                None if self.view.absent_aliases.contains(&(own_id, number)) => break,
                None => {
                    self.requests.alias_lookups.push((own_id, number));
                    return Err(Interruption::Blocked);
                }
            }
        }
        Ok(aliases)
    }

    /// Precedes the use of its own id, which has `aliases`. A cancellation then does not hide that the id is paid in
    /// another form. It is not paid if an earlier message has shown that it is or may be a resend, also if it is a
    /// sibling or its claims have expired. After an `ACSC`, the id pays no other content.
    fn settle_alias(&mut self, mut aliases: Vec<Claimant>) -> Result<(), Interruption> {
        let own_id = self.candidate.id;
        if let Some(paid_id) = self.paid_id {
            self.claim_alias(0, paid_id, UNCONFIRMED_FORM)?;
        } else if self.has_passed_sibling {
            let paid_id = self.claim_alias(0, own_id, Form::default())?.id;
            aliases.extend((paid_id != own_id).then(|| Claimant::from_id(paid_id)));
        }
        let last_alias = self
            .view
            .get_claim(&Sequence::for_alias(own_id), MAX_ALIAS_COUNT - 1);
        let mut open_status = last_alias.map(|_| {
            report_pending("this id has been the resend of too many payments to tell whether this one is paid; send it with its UETR")
        });
        for Claimant { id, form, .. } in aliases {
            let is_confirmed = form != UNCONFIRMED_FORM;
            // Its claims have just compared it with that payment.
            if !is_confirmed && self.compared_ids.contains(&id) {
                continue;
            }
            match self.get_compared_payment(id)?.status.clone() {
                status @ Status::Settled(_) if is_confirmed => {
                    self.add_alias(id, form)?;
                    return Err(Interruption::Decided(Decision::Resend {
                        paid_id: id,
                        status,
                    }));
                }
                Status::Settled(_) => open_status = Some(report_possible_resend(id)),
                Status::Rejected(reason) if is_confirmed => self.rejection = Some(reason),
                Status::Rejected(_) => {}
                status @ Status::Pending(_) => open_status = Some(status),
            }
        }
        open_status.map_or(Ok(()), |status| {
            Err(Interruption::Decided(Decision::Uncompared(status)))
        })
    }

    /// Returns whether one of the first paid `distinct_ids` differs only in its UETR, after one lookup of each.
    fn has_paid_twin(&mut self, distinct_ids: &[Id]) -> Result<bool, Interruption> {
        let view = self.view;
        let is_paid = |id: &&Id| matches!(view.get_payment(id), Some(PaymentOutcome::Paid(_)));
        let paid_ids = Vec::from_iter(distinct_ids.iter().filter(is_paid).take(MAX_DISTINCT_COUNT));
        for id in &paid_ids {
            if self.get_compared_payment(**id)?.comparison
                == (Comparison::Different { is_twin: true })
            {
                return Ok(true);
            }
        }
        if !paid_ids.is_empty() {
            return Ok(false);
        }
        let outcomes = distinct_ids.iter().map(|id| view.get_payment(id));
        let mut result = Ok(false);
        for (id, _) in (distinct_ids.iter().zip(outcomes)).filter(|(_, outcome)| outcome.is_none())
        {
            self.requests.payment_lookups.entry(*id).or_insert(false);
            result = Err(Interruption::Blocked);
        }
        result
    }

    /// Passes the winners of the sequence of `claim` up to its own number.
    fn pass_sequence(&mut self, claim: &Claim) -> Result<(), Interruption> {
        let (mut sequence, mut number, mut distinct_ids) = (claim.sequence, 0, Vec::new());
        let (mut outcomes, first_return_index) =
            (self.view.get_claims(&sequence), self.earlier_returns.len());
        let is_own = |outcome: &ClaimOutcome| matches!(outcome, ClaimOutcome::Won(winner, _) if claim.is_won_by(winner, None));
        loop {
            if claim.subject == Subject::Reference && number == 1 && sequence == claim.sequence {
                if self.candidate.has_uncertain_values {
                    let cause = "this message is invalid under its schema, and an earlier transaction has this reference, so it may be paid; correct it";
                    return Err(Interruption::Decided(Decision::Uncompared(report_pending(
                        cause,
                    ))));
                }
                let values_hash = self.get_values_hashes(self.candidate.index)?.unstructured;
                (sequence, number) = (sequence.derive_narrow(values_hash), 0);
                outcomes = self.view.get_claims(&sequence);
                self.narrow_sequences.push(sequence);
                distinct_ids.clear();
            }
            match outcomes.get(number).copied().flatten() {
                None => {
                    let is_crowded = distinct_ids.len() > MAX_DISTINCT_COUNT;
                    if is_crowded && self.has_paid_twin(&distinct_ids)? {
                        break;
                    }
                    let is_movable = (is_crowded || claim.subject == Subject::Return)
                        && !outcomes.iter().flatten().any(is_own);
                    let claimant = Claimant {
                        condition: None,
                        ..claim.own
                    };
                    self.request_marker(sequence, number, claimant, is_movable);
                    return Err(Interruption::Blocked);
                }
                Some(ClaimOutcome::Expired) => break,
                Some(outcome) if is_own(&outcome) => break,
                Some(ClaimOutcome::Won(winner, _)) if winner.id != claim.own.id => {
                    if self.is_distinct(claim, &winner)? {
                        // A sibling does not count, since a resend of this form may pass it.
                        distinct_ids.extend(claim.is_distinct_from(&winner).then_some(winner.id));
                    } else if claim.subject == Subject::Return && !claim.has_same_id(&winner) {
                        self.earlier_returns.push((sequence, winner));
                    } else {
                        self.pass_predecessor(claim, sequence, winner)?;
                    }
                }
                Some(_) => {}
            }
            number += 1;
        }
        match self.earlier_returns.len() > first_return_index {
            true => self.check_return_limit(claim.own.amount, first_return_index),
            false => Ok(()),
        }
    }

    fn is_withdrawn(&self, sequence: Sequence, winner: &Claimant) -> bool {
        (sequence.derive_withdrawal(winner)).is_some_and(|withdrawal| {
            matches!(
                self.view.get_claim(&withdrawal, 0),
                Some(ClaimOutcome::Won(_, _))
            )
        })
    }

    fn find_predecessor(&self, sequence: Sequence, winner: &Claimant) -> Predecessor {
        let id = match self.view.get_payment(&winner.id) {
            None => return Predecessor::Open(winner.id, false),
            Some(PaymentOutcome::Paid(_)) => winner.id,
            Some(_) => self.view.get_alias(winner.id).unwrap_or(winner.id),
        };
        match self.view.get_payment(&id) {
            Some(PaymentOutcome::Paid(amount)) => Predecessor::Paid(id, amount),
            None | Some(PaymentOutcome::Open) if self.is_withdrawn(sequence, winner) => {
                Predecessor::Withdrawn
            }
            outcome @ (None | Some(PaymentOutcome::Open)) => {
                Predecessor::Open(id, outcome.is_some())
            }
            outcome => Predecessor::Rejected {
                is_over_limit: matches!(
                    outcome,
                    Some(PaymentOutcome::Rejected {
                        is_over_limit: true,
                        ..
                    })
                ),
            },
        }
    }

    /// Requests the outcome of `id`, which decides `winner`.
    fn request_lookup(&mut self, sequence: Sequence, winner: &Claimant, id: Id) {
        let requests = &mut *self.requests;
        if requests.payment_lookups.insert(id, true) != Some(true) {
            requests.marker_lookups.insert((Sequence::for_alias(id), 0));
        }
        (requests.marker_lookups).extend(
            sequence
                .derive_withdrawal(winner)
                .map(|withdrawal| (withdrawal, 0)),
        );
        if requests
            .waits
            .last()
            .is_none_or(|(position, _)| *position != self.position)
        {
            requests.waits.push((self.position, id));
            requests
                .payment_lookups
                .entry(self.candidate.id)
                .or_insert(false);
        }
    }

    /// The cancellation of another spelling does not state its cause, which this form may find too.
    fn has_specific_rejection(&self) -> bool {
        (self.rejection.as_ref()).is_some_and(|reason| reason.code != ReasonCode::Cancelled)
    }

    fn reject_transaction(&mut self, reason: Reason) {
        if !self.has_specific_rejection() {
            self.rejection = Some(reason);
        }
    }

    fn get_compared_payment(&mut self, id: Id) -> Result<&'a ComparedPayment, Interruption> {
        let paid = (self.candidate.compared_payments.iter()).find(|paid| paid.id == id);
        paid.ok_or_else(|| {
            self.requests.comparisons.push((self.position, id));
            for id in [id, self.candidate.id] {
                self.requests.payment_lookups.entry(id).or_insert(false);
            }
            Interruption::Blocked
        })
    }

    /// Iterates over the known claims of its id.
    fn iter_own_claims(&self) -> impl Iterator<Item = (Sequence, Claimant, Slot)> {
        let sequences = self.candidate.claims.iter().map(|claim| claim.sequence);
        (sequences.chain(self.narrow_sequences.iter().copied())).flat_map(move |sequence| {
            (self.view.get_claims(&sequence).iter()).filter_map(move |outcome| match outcome {
                Some(ClaimOutcome::Won(winner, slot)) if winner.id == self.candidate.id => {
                    Some((sequence, *winner, *slot))
                }
                _ => None,
            })
        })
    }

    /// Returns whether its id was rejected, or paid other content, before `paid_slot`.
    fn is_id_used_before(&self, paid_slot: Slot) -> bool {
        let Candidate {
            id,
            compared_payments,
            ..
        } = self.candidate;
        match self.view.get_payment(id) {
            Some(PaymentOutcome::Rejected { slot, .. }) => slot < paid_slot,
            _ => (compared_payments.iter()).any(|paid| paid.id == *id && paid.slot < paid_slot),
        }
    }

    /// Returns whether this form was provably rejected before a payment in `paid_slot`. Without a claim from before,
    /// the use of a recurring id can be another payment's, and an expired id may have had no status yet.
    fn is_rejected_before(&self, paid_slot: Slot) -> bool {
        let is_used = self.is_id_used_before(paid_slot);
        let has_expired =
            self.view.get_payment(&self.candidate.id) == Some(PaymentOutcome::Expired);
        is_used && !self.candidate.can_id_recur
            || (is_used || has_expired)
                && (self.iter_own_claims()).any(|(sequence, own, slot)| {
                    slot < paid_slot && !self.is_withdrawn(sequence, &own)
                })
    }

    /// Passes `winner`, which may be the same payment.
    fn pass_predecessor(
        &mut self,
        claim: &Claim,
        sequence: Sequence,
        winner: Claimant,
    ) -> Result<(), Interruption> {
        let id = match self.find_predecessor(sequence, &winner) {
            Predecessor::Withdrawn => return Ok(()),
            Predecessor::Rejected { is_over_limit } => {
                self.share_rejection(claim, &winner, is_over_limit);
                return Ok(());
            }
            Predecessor::Open(id, _) => {
                self.request_lookup(sequence, &winner, id);
                id
            }
            Predecessor::Paid(id, _) => id,
        };
        if self.bound_ids.contains(&id) {
            return Ok(());
        }
        let paid = self.get_compared_payment(id).inspect_err(|_| {
            // That round also shows which of its own claims count.
            let withdrawals = Vec::from_iter(
                (self.iter_own_claims())
                    .filter_map(|(sequence, own, _)| Some((sequence.derive_withdrawal(&own)?, 0))),
            );
            self.requests.marker_lookups.extend(withdrawals);
        })?;
        self.compared_ids.push(id);
        if self.is_rejected_before(paid.slot) {
            // That is its correction, which precedes it only since its sequences have changed.
            return Err(Interruption::Decided(Decision::UseId(None)));
        }
        let decision = match (&paid.comparison, &paid.status) {
            (Comparison::Equal, _) if self.is_id_used_before(paid.slot) => {
                Decision::Uncompared(report_possible_resend(id))
            }
            (Comparison::Equal, status) => {
                if !self.win_bindings(claim, Claimant { id, ..winner })? {
                    self.bound_ids.push(id);
                    return Ok(());
                }
                let is_sibling = self.is_sibling(claim, id)?;
                let form = if is_sibling {
                    UNCONFIRMED_FORM
                } else {
                    Form::default()
                };
                let alias = self.claim_alias(0, id, form)?;
                if alias.id == claim.own.id && !claim.has_same_id(&winner) {
                    return Ok(());
                }
                if is_sibling && alias.form == UNCONFIRMED_FORM {
                    let text = "another transaction of this message has the same id, and is paid";
                    self.reject_transaction(Reason::new(ReasonCode::Duplication, text));
                    return Ok(());
                }
                self.add_alias(id, Form::default())?;
                let status = status.clone();
                Decision::Resend {
                    paid_id: id,
                    status,
                }
            }
            (Comparison::Unknown(_), status) if claim.has_same_id(&winner) => {
                Decision::Uncompared(status.clone())
            }
            (Comparison::Unknown(cause), _) => Decision::Uncompared(report_pending(format!(
                "the id {} was paid in slot {} with this TxId or RtrId, date and amount. If this is a distinct payment, change that identifier. As a resend it cannot be compared: {cause}",
                format_id(id),
                paid.slot
            ))),
            (Comparison::Different { .. }, Status::Rejected(reason))
                if claim.has_same_id(&winner) =>
            {
                self.reject_transaction(reason.clone());
                self.paid_id = Some(id);
                return Ok(());
            }
            // An unused id with an alias can still pay other content, which may be this.
            (Comparison::Different { .. }, _)
                if self.view.get_payment(&winner.id) == Some(PaymentOutcome::Open)
                    && !self.is_withdrawn(sequence, &winner) =>
            {
                self.request_lookup(sequence, &winner, winner.id);
                return Err(Interruption::Blocked);
            }
            (Comparison::Different { .. }, _) => return Ok(()),
        };
        if let Decision::Uncompared(_) = decision {
            // Nobody then waits for its claims, or takes a cancellation of its id for a rejection.
            self.add_alias(id, UNCONFIRMED_FORM)?;
        }
        Err(Interruption::Decided(decision))
    }

    /// Rejects the transaction if the rejected `winner` is its id in another spelling.
    fn share_rejection(&mut self, claim: &Claim, winner: &Claimant, is_over_limit: bool) {
        if claim.subject == Subject::Uetr
            || winner.form != claim.own.form
            || get_time_ms(claim.own.id) != get_time_ms(winner.id)
        {
            return;
        }
        let text = format!(
            "the id was rejected in another spelling, as {}",
            format_id(winner.id)
        );
        self.reject_transaction(match is_over_limit {
            true => describe_limit_exceeded(),
            false => Reason::new(ReasonCode::Cancelled, text),
        });
    }

    /// Returns whether this form supplies the identifiers that the equal form `paid` lacks, or another one has.
    fn win_bindings(&mut self, claim: &Claim, mut paid: Claimant) -> Result<bool, Interruption> {
        while !claim.own.is_part_of(&paid) {
            let sequence = claim.sequence.derive_binding(&paid);
            match self.view.get_claim(&sequence, 0) {
                Some(ClaimOutcome::Won(winner, _)) if winner.id == claim.own.id => break,
                Some(ClaimOutcome::Won(winner, _)) if self.is_distinct(claim, &winner)? => {
                    return Ok(false);
                }
                Some(ClaimOutcome::Won(winner, _)) if winner.form != paid.form => {
                    paid.form = winner.form
                }
                Some(_) => break,
                None => {
                    let claimant = Claimant {
                        condition: None,
                        ..claim.own
                    };
                    self.request_marker(sequence, 0, claimant, false);
                    return Err(Interruption::Blocked);
                }
            }
        }
        Ok(true)
    }

    /// Rejects a return of the amount `own` unless its limit covers the earlier returns too. An open one counts with
    /// the amount of its claim. It waits only for those from `first_index` on, which are of the present sequence. One
    /// of an earlier sequence has been covered there, and if it follows in this one, it counts this return.
    fn check_return_limit(
        &mut self,
        own: ClaimedAmount,
        first_index: usize,
    ) -> Result<(), Interruption> {
        if self.has_specific_rejection() || self.candidate.action.is_err() {
            return Ok(());
        }
        // Once the first ones leave no room, the others need not be read.
        let mut count = MIN_CHECKED_RETURN_COUNT;
        while count < self.earlier_returns.len() {
            self.check_first_returns(own, first_index, count)?;
            if self.has_specific_rejection() {
                return Ok(());
            }
            count *= 4;
        }
        self.check_first_returns(own, first_index, self.earlier_returns.len())
    }

    /// Like [`Self::check_return_limit`], for the first `count` of the earlier returns.
    fn check_first_returns(
        &mut self,
        own: ClaimedAmount,
        first_index: usize,
        count: usize,
    ) -> Result<(), Interruption> {
        let limit = (self.candidate.return_limit.as_ref()).map(ClaimedAmount::from);
        let is_covered = |amounts: &HashMap<Id, ClaimedAmount>| {
            let sum_minor: u128 = (amounts.values().chain([&own]))
                .map(|amount| u128::from(amount.amount_minor))
                .sum();
            amounts.is_empty()
                || limit.is_some_and(|limit| {
                    sum_minor <= limit.amount_minor.into()
                        && (amounts.values().chain([&own]))
                            .all(|amount| amount.currency == limit.currency)
                })
        };
        let (mut amounts, mut open_returns) = (HashMap::new(), Vec::new());
        for (index, (sequence, winner)) in self.earlier_returns[..count].iter().enumerate() {
            match self.find_predecessor(*sequence, winner) {
                // An unused id with an alias can still pay other content.
                Predecessor::Paid(_, amount)
                    if amount != winner.amount
                        && self.view.get_payment(&winner.id) == Some(PaymentOutcome::Open) =>
                {
                    _ = amounts.insert(winner.id, winner.amount)
                }
                // The id has paid other content than that of this claim.
                Predecessor::Paid(id, amount)
                    if amount != winner.amount
                        || (self.view.originals.get(&id))
                            .is_some_and(|original| sequence.names_other_original(original)) => {}
                Predecessor::Paid(id, amount) => _ = amounts.insert(id, amount),
                Predecessor::Open(id, is_looked_up) => {
                    open_returns.push((index, id, index >= first_index || !is_looked_up))
                }
                Predecessor::Rejected { .. } | Predecessor::Withdrawn => {}
            }
        }
        if is_covered(&amounts) {
            for (index, id, _) in &open_returns {
                let claimed = self.earlier_returns[*index].1.amount;
                let amount = amounts.entry(*id).or_insert(claimed);
                amount.amount_minor = amount.amount_minor.max(claimed.amount_minor);
                if amount.currency != claimed.currency {
                    amount.currency = [0; 3];
                }
            }
            if is_covered(&amounts) || !open_returns.iter().any(|(_, _, can_wait)| *can_wait) {
                return Ok(());
            }
            for (index, id, _) in open_returns {
                let (sequence, winner) = self.earlier_returns[index];
                self.request_lookup(sequence, &winner, id);
            }
            return Err(Interruption::Blocked);
        }
        let (id, amount) = (amounts.iter().min_by_key(|(id, _)| *id))
            .expect("no other return leaves the limit covered");
        let amount = Amount {
            amount_minor: amount.amount_minor,
            currency: String::from_utf8_lossy(&amount.currency).into(),
        };
        let text = format!(
            "the return {} of this payment has paid {} {}; a further one must state an OrgnlIntrBkSttlmAmt that covers all",
            format_id(*id),
            amount.currency,
            amount.format_decimal()
        );
        self.reject_transaction(Reason::new(ReasonCode::Duplication, text));
        Ok(())
    }
}
