//! The one rule that turns the evidence about an id into the status of a payment.
//!
//! A payment is its id and its *named* deadlines. The ledger ignores deadlines when it compares a
//! repeat, so the receipt of a body with any other deadline belongs to another payment.
//! `tests/verdict_cases.json` specifies the rule for this client and the Python client, with a
//! deduplication window of 80 ms.

use serde::Deserialize;

/// What the validators show about the body with one deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BodyState {
    /// An absence certificate or the debtor's statement proves that it expired.
    Absent,
    /// A block skipped it as a repeat of another body.
    Skipped,
    /// No validator that answered has a record of it. Those may lag, and any other may hold it.
    Unknown,
    /// A validator states that it holds the id.
    Pending,
    /// A validator states that it lacks the history.
    Indeterminate,
}

/// One signed or signable body of a payment.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct BodyEvidence {
    /// `None` in a lookup without a date.
    pub deadline_ms: Option<u64>,
    pub state: BodyState,
}

/// A body that provably took effect with the payment's id.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct IdUse {
    /// `None` if its `expires_at_ms` is 0, as in release 0.1 or with a UUIDv7.
    pub deadline_ms: Option<u64>,
    /// No other body with a deadline in this inclusive range takes effect.
    pub excluded_deadlines_ms: (u64, u64),
    pub has_same_content: bool,
}

impl IdUse {
    fn excludes_body(&self, body: &BodyEvidence) -> bool {
        let (first_ms, last_ms) = self.excluded_deadlines_ms;
        match body.deadline_ms {
            Some(deadline_ms) => (first_ms..=last_ms).contains(&deadline_ms),
            None => last_ms == u64::MAX,
        }
    }
}

/// Everything that is known about one payment.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Evidence {
    /// The body under the given date.
    pub own: BodyEvidence,
    /// The body under the first date, if the given date renews it.
    pub previous: Option<BodyEvidence>,
    /// The bodies of the recorded renewals.
    #[serde(default)]
    pub renewals: Vec<BodyEvidence>,
    /// The deadlines that the dates imply, where a stated expiry replaces them.
    #[serde(default)]
    pub implied_deadlines_ms: Vec<u64>,
    #[serde(default)]
    pub uses: Vec<IdUse>,
    /// Whether a searched window may have a use that is not in `uses`.
    #[serde(default)]
    pub has_uncleared_window: bool,
    /// Whether the id may be pending under a later deadline, as in a halt.
    #[serde(default)]
    pub has_undecided_body: bool,
    /// Whether uses before the validity of the first date are ignored.
    #[serde(default)]
    pub reuses_ids: bool,
}

/// The state of one payment. See [`crate::Client::visit_payments`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// It took effect under one of its deadlines.
    Finalized,
    /// Other content took effect under one of its deadlines.
    Conflict,
    /// It did not take effect, and equal content did under an earlier deadline.
    PaidBeforeDate,
    /// It did not take effect, and equal content did under a later deadline.
    PaidAfterDate,
    /// It did not take effect, and other content did under another deadline.
    IdInUse,
    /// It, or another payment with its id, may have taken effect.
    Indeterminate,
    /// It expired under the given date, and a renewal may still take effect.
    RenewalPending,
    /// It expired under all of its deadlines.
    Expired,
    /// Nothing proves that it expired under the previous date.
    NotRenewable,
    /// A validator states that it holds the id. The payment is safe to send.
    Pending,
    /// No validator that answered has a record. The payment is safe to send.
    Unknown,
}

/// The result of [`decide_status`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Decision {
    pub status: PaymentStatus,
    /// The element of [`Evidence::uses`] on which `status` rests.
    pub use_index: Option<usize>,
    /// Whether the other payments of the same file may have been paid under another date.
    #[serde(default)]
    pub blocks_file: bool,
}

impl Evidence {
    fn iter_bodies(&self) -> impl Iterator<Item = &BodyEvidence> {
        ([&self.own].into_iter())
            .chain(&self.previous)
            .chain(&self.renewals)
    }

    /// Iterates over the bodies in the order of `Payment::get_body_key`.
    pub fn iter_bodies_mut(&mut self) -> impl Iterator<Item = &mut BodyEvidence> {
        (self.previous.iter_mut())
            .chain([&mut self.own])
            .chain(&mut self.renewals)
    }

    /// Returns whether `id_use` has a deadline of this payment.
    pub fn names_use(&self, id_use: &IdUse) -> bool {
        let Some(deadline_ms) = id_use.deadline_ms else {
            return true;
        };
        self.own.deadline_ms.is_none()
            || self.implied_deadlines_ms.contains(&deadline_ms)
            || (self.iter_bodies()).any(|body| body.deadline_ms == Some(deadline_ms))
    }

    /// Returns whether `body` may still take effect, or may have done so without being in `uses`.
    pub fn is_body_open(&self, body: &BodyEvidence) -> bool {
        !matches!(body.state, BodyState::Absent | BodyState::Skipped)
            && !self.uses.iter().any(|id_use| id_use.excludes_body(body))
    }

    pub fn iter_open_bodies(&self) -> impl Iterator<Item = &BodyEvidence> {
        self.iter_bodies().filter(|body| self.is_body_open(body))
    }

    /// Returns whether no body of this payment can take effect, and `uses` lacks none that it may be.
    fn is_unpaid(&self) -> bool {
        !self.has_undecided_body
            && !self.has_uncleared_window
            && self.iter_open_bodies().next().is_none()
    }
}

/// Returns the status of the payment that `evidence` describes. No unproved state outranks a receipt.
pub(crate) fn decide_status(evidence: &Evidence) -> Decision {
    use PaymentStatus::*;
    let Evidence { own, previous, .. } = evidence;
    let first_deadline_ms = previous.as_ref().unwrap_or(own).deadline_ms;
    let is_ignored = |id_use: &IdUse| {
        evidence.reuses_ids && Some(id_use.excluded_deadlines_ms.1) < first_deadline_ms
    };
    let iter_uses = || (evidence.uses.iter().enumerate()).filter(|(_, id_use)| !is_ignored(id_use));
    let build_decision = |status, use_index| Decision {
        status,
        use_index,
        blocks_file: status == Indeterminate,
    };

    let named_use =
        (iter_uses().filter(|(_, id_use)| evidence.names_use(id_use))).min_by_key(|(_, id_use)| {
            (
                id_use.deadline_ms != own.deadline_ms,
                !id_use.has_same_content,
            )
        });
    if let Some((index, id_use)) = named_use {
        let status = match id_use.has_same_content {
            true => Finalized,
            false if own.deadline_ms.is_some() || id_use.excludes_body(own) => Conflict,
            false => Indeterminate,
        };
        return build_decision(status, Some(index));
    }

    // The use that is most likely this payment under another date.
    let closest_use =
        iter_uses().max_by_key(|(_, id_use)| (id_use.has_same_content, id_use.deadline_ms));
    if let Some((index, id_use)) = closest_use {
        let has_earlier_use = iter_uses().any(|(_, id_use)| id_use.deadline_ms < first_deadline_ms);
        let is_earlier = id_use.deadline_ms < first_deadline_ms;
        let status = match (evidence.is_unpaid(), id_use.has_same_content, is_earlier) {
            (false, ..) => Indeterminate,
            (true, false, _) => IdInUse,
            (true, true, true) => PaidBeforeDate,
            (true, true, false) => PaidAfterDate,
        };
        return Decision {
            // A renewal expects later uses, and searches all time since its first date.
            blocks_file: !evidence.reuses_ids && (has_earlier_use || previous.is_none()),
            ..build_decision(status, Some(index))
        };
    }

    let is_indeterminate = |body: &BodyEvidence| body.state == BodyState::Indeterminate;
    let is_absent = |body: &BodyEvidence| body.state == BodyState::Absent;
    let status = if evidence.has_uncleared_window || evidence.iter_bodies().any(is_indeterminate) {
        Indeterminate
    } else if !previous.iter().all(is_absent) {
        NotRenewable
    } else {
        match own.state {
            BodyState::Absent if evidence.has_undecided_body => RenewalPending,
            BodyState::Absent if evidence.renewals.iter().all(is_absent) => Expired,
            BodyState::Absent => RenewalPending,
            BodyState::Pending => Pending,
            _ => Unknown,
        }
    };
    build_decision(status, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Case {
        name: String,
        evidence: Evidence,
        expected: Decision,
    }

    #[test]
    fn each_case_of_the_shared_table_gets_its_status() {
        let cases: Vec<Case> =
            serde_json::from_str(include_str!("../tests/verdict_cases.json")).unwrap();
        assert!(!cases.is_empty());
        for case in cases {
            assert_eq!(
                decide_status(&case.evidence),
                case.expected,
                "{}",
                case.name
            );
        }
    }
}
