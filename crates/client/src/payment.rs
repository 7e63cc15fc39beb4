//! A payment's id and dates, and the conversion of the validators' answers about it to [`Evidence`].

use std::collections::BTreeMap;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{AbsenceClaim, Parameters, Transfer, TransferKey, TransferRef};

use crate::lookup::MergedLookup;
use crate::statement_absences::StatementQuery;
use crate::verdict::{BodyEvidence, BodyState, Evidence, IdUse, PaymentStatus, decide_status};
use crate::{Finality, Lookup, LookupKey};

/// A payment: an id, and the expiries under which a transfer with that id is this payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The id, and the expiry under the given date. Without one, any use of the id is this payment.
    pub key: LookupKey,
    /// The expiry under the first date, if `key` renews it.
    pub previous_expiry_ms: Option<u64>,
    /// The expiries of the other renewals that were sent.
    pub renewal_expiries_ms: Vec<u64>,
    /// The expiries that the dates imply, where a stated expiry replaces them.
    pub implied_expiries_ms: Vec<u64>,
    /// A stated expiry that is too distant for the date. Only protocol version 1 applied it, so a
    /// later use with it is another payment.
    pub version_1_expiry_ms: Option<u64>,
    /// Deadlines under which this id may have been sent before. They are searched at any age.
    pub searched_expiries_ms: Vec<u64>,
    /// Ignores the uses of the id before the validity of the first date.
    pub reuses_ids: bool,
}

/// The status of a [`Payment`], with its evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentResult {
    /// The status.
    pub status: PaymentStatus,
    /// The use of the id on which `status` rests, and its verified proof.
    pub applied: Option<(Transfer, Box<Finality>)>,
    /// The id's further proved uses, oldest first. The payment may be any of them under another date.
    pub other_uses: Vec<Transfer>,
    /// Whether `other_uses` may lack a use, because a window has no proof or a later body may be pending.
    pub has_unanswered_window: bool,
    /// The cause of [`PaymentStatus::Indeterminate`].
    pub reason: String,
    /// Whether the other payments of the same file may have been paid under another date.
    pub blocks_file: bool,
}

impl From<LookupKey> for Payment {
    fn from(key: LookupKey) -> Self {
        Self {
            key,
            previous_expiry_ms: None,
            renewal_expiries_ms: Vec::new(),
            implied_expiries_ms: Vec::new(),
            version_1_expiry_ms: None,
            searched_expiries_ms: Vec::new(),
            reuses_ids: false,
        }
    }
}

impl From<PaymentResult> for Lookup {
    fn from(result: PaymentResult) -> Self {
        use PaymentStatus::*;
        match (result.status, result.applied) {
            (Indeterminate, _) => Self::Indeterminate {
                reason: result.reason,
            },
            (Finalized | Conflict, Some((transfer, finality))) => {
                Self::Finalized { transfer, finality }
            }
            (_, Some((transfer, finality))) => Self::OtherUse { transfer, finality },
            (Expired, _) => Self::Expired,
            (Pending | RenewalPending, _) => Self::Pending,
            (_, None) => Self::Unknown,
        }
    }
}

impl Payment {
    /// Returns whether `applied`, a transfer with this id, has a deadline of this payment.
    pub fn names_transfer(&self, applied: TransferRef<'_>, parameters: &Parameters) -> bool {
        let id_use = IdUse {
            deadline_ms: get_stated_deadline_ms(applied),
            excluded_deadlines_ms: (1, 0),
            has_same_content: true,
        };
        (Findings::new(self, parameters).evidence).names_use(&id_use)
    }

    /// Like [`Self::names_transfer`], for a transfer in a slot of protocol version 1.
    pub fn names_version_1_transfer(
        &self,
        applied: TransferRef<'_>,
        parameters: &Parameters,
    ) -> bool {
        self.version_1_expiry_ms == Some(applied.get_expires_at_ms())
            || self.names_transfer(applied, parameters)
    }

    /// Returns the status of a payable payment whose submission the ledger skipped because of
    /// `applied`, or which expired if that is `None`.
    pub fn decide_unapplied(
        &self,
        submitted: TransferRef<'_>,
        applied: Option<(Transfer, Box<Finality>)>,
        parameters: &Parameters,
    ) -> PaymentResult {
        let mut findings = Findings::new(self, parameters);
        let evidence = &mut findings.evidence;
        // The ledger has skipped the body, so no earlier use can be ignored.
        evidence.reuses_ids = false;
        evidence.own.state = match applied {
            Some(_) => BodyState::Skipped,
            None => BodyState::Absent,
        };
        if let Some(previous) = &mut evidence.previous {
            previous.state = BodyState::Absent;
        }
        findings.add_uses(applied, parameters, |other| {
            submitted.is_same_payment(other)
        });
        findings.into_result()
    }

    /// Returns the key of the body at `index`: the first date's, a renewing date's, then the other renewals'.
    pub(crate) fn get_body_key(&self, index: usize) -> Option<LookupKey> {
        let expires_at_ms = (self.previous_expiry_ms.map(Some).into_iter())
            .chain([self.key.expires_at_ms])
            .chain(self.renewal_expiries_ms.iter().copied().map(Some))
            .nth(index)?;
        Some(LookupKey {
            expires_at_ms,
            ..self.key
        })
    }
}

fn get_stated_deadline_ms(applied: TransferRef<'_>) -> Option<u64> {
    Some(applied.get_expires_at_ms()).filter(|time_ms| *time_ms > 0)
}

/// The answers about one [`Payment`] so far.
pub(crate) struct Findings {
    pub evidence: Evidence,
    version_1_expiry_ms: Option<u64>,
    /// The proofs of `evidence.uses`.
    uses: Vec<(Transfer, Box<Finality>)>,
    /// The windows whose probes got no proof.
    unproved_windows: Vec<BodyEvidence>,
    /// The last explanation of a missing proof.
    reason: String,
}

impl Findings {
    pub fn new(payment: &Payment, parameters: &Parameters) -> Self {
        let build_body = |expires_at_ms: Option<u64>| BodyEvidence {
            deadline_ms: (expires_at_ms.filter(|time_ms| *time_ms != AbsenceClaim::UNKNOWN_EXPIRY))
                .and_then(|expires_at_ms| {
                    let key = payment.key.key;
                    AbsenceClaim { key, expires_at_ms }.get_deadline_ms(parameters)
                }),
            state: BodyState::Unknown,
        };
        let renewal_expiries_ms = payment.renewal_expiries_ms.iter().copied();
        Self {
            evidence: Evidence {
                own: build_body(payment.key.expires_at_ms),
                previous: payment.previous_expiry_ms.map(Some).map(build_body),
                renewals: renewal_expiries_ms.map(Some).map(build_body).collect(),
                implied_deadlines_ms: payment.implied_expiries_ms.clone(),
                uses: Vec::new(),
                has_uncleared_window: false,
                has_undecided_body: false,
                reuses_ids: payment.reuses_ids,
            },
            version_1_expiry_ms: payment.version_1_expiry_ms,
            uses: Vec::new(),
            unproved_windows: Vec::new(),
            reason: String::new(),
        }
    }

    /// Adds the answer about the body at `index` of [`Payment::get_body_key`].
    pub fn add_body_lookup(
        &mut self,
        index: usize,
        merged: MergedLookup,
        parameters: &Parameters,
        has_same_content: impl Fn(TransferRef<'_>) -> bool,
    ) {
        let body = (self.evidence.iter_bodies_mut().nth(index)).expect("index is that of a body");
        body.state = merged.state;
        if body.state == BodyState::Indeterminate {
            self.reason = merged.reason;
        }
        self.add_uses(merged.uses, parameters, has_same_content);
    }

    pub fn add_uses(
        &mut self,
        uses: impl IntoIterator<Item = (Transfer, Box<Finality>)>,
        parameters: &Parameters,
        has_same_content: impl Fn(TransferRef<'_>) -> bool,
    ) {
        for (transfer, finality) in uses {
            let applied = transfer.as_ref();
            let excluded =
                (finality.receipt).get_excluded_deadlines_ms(applied.get_key(), parameters);
            if finality.receipt.get_commitment().is_none() {
                (self.evidence.implied_deadlines_ms).extend(self.version_1_expiry_ms.take());
            }
            self.evidence.uses.push(IdUse {
                deadline_ms: get_stated_deadline_ms(applied),
                excluded_deadlines_ms: excluded.into_inner(),
                has_same_content: has_same_content(applied),
            });
            self.uses.push((transfer, finality));
        }
    }

    /// Adds the answer about the window that ends at `end_ms`.
    pub fn add_probe(
        &mut self,
        end_ms: u64,
        probe: MergedLookup,
        parameters: &Parameters,
        has_same_content: impl Fn(TransferRef<'_>) -> bool,
    ) {
        if !probe.is_proved {
            let cause = match probe.state {
                BodyState::Indeterminate => &probe.reason,
                _ if end_ms > get_unix_time_ms() => "its date has not come",
                _ => "the validators gave no proof",
            };
            self.reason =
                format!("cannot tell whether the id was used under another date: {cause}");
            self.unproved_windows.push(BodyEvidence {
                deadline_ms: Some(end_ms),
                state: probe.state,
            });
        }
        self.add_uses(probe.uses, parameters, has_same_content);
    }

    /// Keeps the payment open while a body with its stated expiry can take effect, if protocol version 1
    /// may have admitted that body: its first date precedes `switch_ms`, or its origin may have kept it.
    pub fn add_version_1_body(
        &mut self,
        switch_ms: Option<u64>,
        now_ms: u64,
        parameters: &Parameters,
    ) {
        let switch_deadline_ms =
            switch_ms.map(|time_ms| crate::compute_dated_deadline_ms(time_ms, parameters));
        // An origin keeps an expiry of up to 1.5 windows after the switch. The rest is a margin.
        let max_kept_expiry_ms =
            switch_ms.map(|time_ms| time_ms + 2 * parameters.get_deduplication_window_ms());
        let first_ms = (self.evidence.previous.unwrap_or(self.evidence.own)).deadline_ms;
        if let Some(expiry_ms) = self.version_1_expiry_ms
            && expiry_ms >= now_ms
            && (first_ms <= switch_deadline_ms
                || first_ms < Some(expiry_ms) && Some(expiry_ms) <= max_kept_expiry_ms)
        {
            self.reason = format!(
                "its date precedes the switch from protocol version 1 or is within one window after it, so a transfer with its expires_at_ms = {expiry_ms} may still take effect. Only if release 0.1.0 never submitted the row, remove that value; otherwise renew it with --previous-date and a --date at most one window before that expiry"
            );
            self.unproved_windows.push(BodyEvidence {
                deadline_ms: Some(expiry_ms),
                state: BodyState::Unknown,
            });
        }
    }

    /// Iterates over the searched windows that may have a use that is not known.
    fn iter_open_windows(&self) -> impl Iterator<Item = &BodyEvidence> {
        (self.unproved_windows.iter()).filter(|window| self.evidence.is_body_open(window))
    }

    /// Returns whether the own body can take effect although its id may have another use.
    pub fn may_pay_again(&self) -> bool {
        self.evidence.is_body_open(&self.evidence.own)
            && (!self.uses.is_empty() || self.iter_open_windows().next().is_some())
    }

    /// Returns a query for each open body and window that ends before `now_ms` and after a use of `key`.
    /// The window that ends at `tip_ms` is the current one.
    pub fn list_statement_queries(
        &self,
        key: TransferKey,
        now_ms: u64,
        tip_ms: Option<u64>,
    ) -> Vec<StatementQuery> {
        let build_query = |body: &BodyEvidence| {
            let is_current = body.deadline_ms == tip_ms
                && (self.evidence.iter_open_bodies()).all(|open| open.deadline_ms != tip_ms);
            let deadline_ms =
                (body.deadline_ms).filter(|time_ms| is_current || *time_ms < now_ms)?;
            let (use_slot, use_time_ms) = (self.uses.iter())
                .map(|(_, finality)| (finality.slot, finality.receipt.header.timestamp_ms))
                .filter(|(_, time_ms)| *time_ms < deadline_ms)
                .max()?;
            Some(StatementQuery {
                key,
                use_slot,
                use_time_ms,
                deadline_ms,
                is_current,
            })
        };
        (self.evidence.iter_open_bodies())
            .chain(self.iter_open_windows())
            .filter_map(build_query)
            .collect()
    }

    /// Records that the id has no use in the window that ends at `deadline_ms`.
    pub fn add_absence(&mut self, deadline_ms: u64) {
        for body in (self.evidence.iter_bodies_mut()).chain(&mut self.unproved_windows) {
            if body.deadline_ms == Some(deadline_ms) {
                body.state = BodyState::Absent;
            }
        }
    }

    pub fn into_result(mut self) -> PaymentResult {
        let has_open_window = self.iter_open_windows().next().is_some();
        self.evidence.has_uncleared_window = has_open_window;
        let has_unanswered_window = has_open_window
            || self.evidence.has_undecided_body && !self.evidence.is_body_open(&self.evidence.own);
        let decision = decide_status(&self.evidence);
        let applied = decision.use_index.map(|index| self.uses.swap_remove(index));
        let applied_slot = applied.as_ref().map(|(_, finality)| finality.slot);
        let other_uses: BTreeMap<_, _> = (self.uses.into_iter())
            .map(|(transfer, finality)| (finality.slot, transfer))
            .filter(|(slot, _)| Some(*slot) != applied_slot)
            .collect();
        let reason = match (decision.status, &applied) {
            (PaymentStatus::Indeterminate, Some((_, finality))) => format!(
                "the id took effect under another deadline in slot {}, and nothing proves yet that this transfer does not take effect too",
                finality.slot
            ),
            (PaymentStatus::Indeterminate, None) => self.reason,
            _ => String::new(),
        };
        PaymentResult {
            status: decision.status,
            applied,
            other_uses: other_uses.into_values().collect(),
            has_unanswered_window,
            reason,
            blocks_file: decision.blocks_file,
        }
    }
}

/// Returns the result of a plain lookup of `key`, which searches no other window.
pub(crate) fn convert_lookup(
    key: LookupKey,
    merged: MergedLookup,
    parameters: &Parameters,
) -> Lookup {
    let mut findings = Findings::new(&key.into(), parameters);
    findings.add_body_lookup(0, merged, parameters, |_| true);
    findings.into_result().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_after_the_switch_is_not_payable_while_an_origin_may_keep_the_stated_expiry() {
        let parameters = Parameters::new(0);
        let window_ms = parameters.get_deduplication_window_ms();
        let (switch_ms, date_ms) = (10 * window_ms, 10 * window_ms + 1000);
        let key = LookupKey {
            key: TransferKey {
                debtor_member: delmora_types::MemberId(0),
                id: [1; 16],
            },
            expires_at_ms: Some(crate::compute_dated_deadline_ms(date_ms, &parameters)),
        };
        for (offset_ms, expected) in [
            (window_ms * 3 / 2, PaymentStatus::Indeterminate),
            (window_ms * 3, PaymentStatus::Unknown),
        ] {
            let payment = Payment {
                version_1_expiry_ms: Some(switch_ms + offset_ms),
                ..key.into()
            };
            let mut findings = Findings::new(&payment, &parameters);
            findings.add_version_1_body(Some(switch_ms), date_ms, &parameters);
            assert_eq!(findings.into_result().status, expected);
        }
    }
}
