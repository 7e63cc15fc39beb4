//! Submits the [claims](super::claims) of a message, and decides each transaction by its predecessors.
//!
//! A transaction is paid only under its own id, and only after each predecessor is provably rejected or provably
//! another payment. So two forms can at worst wait for each other until both are cancelled.

use delmora_client::{Error, Lookup};
use delmora_iso20022::{Reason, ReasonCode, Status};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{IdKind, MemberId, TransferKey};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::claims::{Claim, Claimant, Subject};
use super::comparison::{Comparison, IdUse};
use super::open_claims::ClaimOutcome;
use super::plan::{CANCELLATION_TIMEOUT, Candidate, OpenMessage, Plan, RETRY_DELAY};
use crate::details::get_amount;
use crate::statuses::{describe_other_use, report_pending, report_settled, report_uncompared};
use crate::work::run_work;

impl Candidate {
    /// Rejects a return unless the stated original amount covers it and the earlier ones.
    pub fn check_return_limit(&mut self) {
        let Ok(own) = self.action.as_ref().map(get_amount) else {
            return;
        };
        let amounts = || self.paid_returns.values().chain([&own]);
        let limit = (self.return_limit.as_ref())
            .filter(|limit| amounts().all(|amount| amount.currency == limit.currency));
        let sum_minor: u128 = amounts()
            .map(|amount| u128::from(amount.amount_minor))
            .sum();
        let reason = match (limit, self.paid_returns.first_key_value()) {
            (Some(limit), _) if sum_minor <= limit.amount_minor.into() => return,
            (None, None) => return,
            (Some(limit), None) => Reason::new(
                ReasonCode::InvalidAmount,
                format!(
                    "the return exceeds the original amount and CompstnAmt, {} {}",
                    limit.currency,
                    limit.format_decimal()
                ),
            ),
            (_, Some((id, paid))) => Reason::new(
                ReasonCode::Duplication,
                format!(
                    "the return {} of this payment has paid {} {}; a further one must state an OrgnlIntrBkSttlmAmt that covers all",
                    Uuid::from_bytes(*id).simple(),
                    paid.currency,
                    paid.format_decimal()
                ),
            ),
        };
        self.reject_transaction(reason);
    }

    /// Leaves only the cancellation of its own id, which reports a payment under that id too.
    fn reject_transaction(&mut self, reason: Reason) {
        self.action = Err(reason);
        self.claims.clear();
    }

    /// Passes claim `position`, whose predecessor is provably not paid.
    fn pass_rejected(&mut self, position: usize, predecessor: Claimant) {
        let claim = &mut self.claims[position];
        let [own_ms, other_ms] = [self.id, predecessor.id].map(|id| {
            let debtor_member = MemberId(0);
            TransferKey { debtor_member, id }.get_time_ms()
        });
        if predecessor.form != claim.own.form || own_ms != other_ms {
            return claim.advance_number();
        }
        let text = format!(
            "the id was rejected in another spelling, as {}",
            Uuid::from_bytes(predecessor.id).simple()
        );
        self.reject_transaction(Reason::new(ReasonCode::Cancelled, text));
    }
}

/// Returns whether repeating a claim after `error` is pointless.
fn is_refusal(error: &Error) -> bool {
    matches!(
        error,
        Error::Rejected { .. }
            | Error::OverQuota { .. }
            | Error::Unauthorized { .. }
            | Error::InvalidTransfer(_)
    )
}

impl OpenMessage {
    /// Returns whether `winner` is another payment than that of `claim`. No message resends its own transaction.
    fn is_distinct(&self, claim: &Claim, winner: &Claimant) -> bool {
        let is_sibling = claim.subject == Subject::Reference
            && !claim.has_same_id(winner)
            && self.claiming_ids.contains(&winner.id);
        winner.id != claim.own.id && (is_sibling || claim.is_distinct_from(winner))
    }

    /// Supplies the hashes that claims need. Most messages need none, and are not parsed again.
    async fn hash_values(&self, candidates: &mut [Candidate]) {
        let needs_hash =
            |candidate: &Candidate| candidate.claims.iter().any(Claim::needs_values_hash);
        if !candidates.iter().any(needs_hash) {
            return;
        }
        let message = (self.source.parse_message().await).expect("it was parsed before");
        run_work(self.source.is_large(), || {
            for candidate in candidates {
                for claim in (candidate.claims.iter_mut()).filter(|claim| claim.needs_values_hash())
                {
                    claim.values_hash = Some(message.hash_values(candidate.index));
                }
            }
        })
    }

    /// Submits each claim whose winner is unknown, and removes those that need nothing more. After `deadline`, it
    /// drops a candidate whose claim is refused. Returns whether any outcome was proved.
    async fn submit_claims(&self, candidates: &mut Vec<Candidate>, deadline: Instant) -> bool {
        let gateway = &*self.gateway;
        let (directory, now_ms) = (gateway.get_directory(), get_unix_time_ms());
        let claims = candidates.iter().flat_map(|candidate| &candidate.claims);
        let futures = Vec::from_iter(claims.filter(|claim| claim.needs_submission()).map(
            |claim| {
                let parameters = directory.configuration.get_parameters();
                let marker = claim.build_marker(gateway.member, parameters, now_ms);
                (gateway.open_claims).submit_claim(
                    &gateway.client,
                    &gateway.secret_key,
                    &marker,
                    claim.own,
                )
            },
        ));
        let (mut futures, mut has_progress) = (futures.into_iter(), false);
        for mut candidate in std::mem::take(candidates) {
            let mut is_refused = false;
            for mut claim in std::mem::take(&mut candidate.claims) {
                if !claim.needs_submission() {
                    candidate.claims.push(claim);
                    continue;
                }
                let result = futures.next().expect("each claim is submitted").await;
                has_progress |= result.is_ok();
                match result {
                    Ok(ClaimOutcome::Won(winner)) if self.is_distinct(&claim, &winner) => {
                        if !claim.pass_distinct() {
                            continue;
                        }
                    }
                    Ok(outcome) if let Some(paid) = &mut claim.predecessor => {
                        claim.needs_binding = false;
                        paid.form = match outcome {
                            ClaimOutcome::Won(winner) => winner.form,
                            _ => claim.own.form,
                        };
                    }
                    Ok(ClaimOutcome::Expired) => continue,
                    Ok(ClaimOutcome::Won(winner)) if winner.id == candidate.id => continue,
                    Ok(ClaimOutcome::Won(winner)) => claim.predecessor = Some(winner),
                    Ok(ClaimOutcome::OtherUse) => claim.advance_number(),
                    Err(error) => {
                        is_refused |= is_refusal(&error);
                        let text = format!("the marker that claims its id is not proved: {error}");
                        self.set_status(candidate.index, report_pending(text));
                    }
                }
                candidate.claims.push(claim);
            }
            if (candidate.claims.first()).is_some_and(|claim| claim.is_deferred) {
                (candidate.claims.iter_mut()).for_each(|claim| claim.is_deferred = false);
            }
            if !is_refused || Instant::now() < deadline {
                candidates.push(candidate);
            }
        }
        has_progress
    }

    /// Looks up the first predecessor of each candidate, and applies its outcome. After `deadline`, it cancels an
    /// open one, whose own timeout has passed. Returns whether any outcome was known.
    async fn follow_predecessors(
        &self,
        candidates: &mut Vec<Candidate>,
        deadline: Instant,
    ) -> bool {
        let gateway = &*self.gateway;
        let find_predecessor = |(number, candidate): (usize, &Candidate)| {
            (candidate.claims.iter().enumerate()).find_map(|(position, claim)| {
                Some((
                    number,
                    position,
                    claim.predecessor.filter(|_| !claim.needs_binding)?,
                ))
            })
        };
        let waiting = Vec::from_iter(candidates.iter().enumerate().filter_map(find_predecessor));
        let keys = Vec::from_iter(waiting.iter().flat_map(|(number, _, predecessor)| {
            [predecessor.id, candidates[*number].id].map(|id| gateway.build_key(id))
        }));
        if keys.is_empty() {
            return false;
        }
        let mut lookups = (gateway.client.look_up_transfers(&keys).await)
            .unwrap_or_default()
            .into_iter();
        let (mut paid, mut uses, mut open_keys) = (Vec::new(), Vec::new(), Vec::new());
        let waiting_count = waiting.len();
        for (number, position, predecessor) in waiting {
            let candidate = &mut candidates[number];
            match (lookups.next(), lookups.next()) {
                (_, Some(Lookup::Finalized { .. } | Lookup::OtherUse { .. })) => {
                    candidate.claims.clear()
                }
                (Some(Lookup::Finalized { transfer, finality }), _) => {
                    paid.push((number, position, predecessor));
                    uses.push((candidate.index, transfer, *finality));
                }
                (Some(Lookup::OtherUse { transfer, .. }), _)
                    if let Some(Claimant { id, .. }) = Claimant::from_marker(&transfer) =>
                {
                    candidate.claims[position].predecessor = Some(Claimant { id, ..predecessor })
                }
                (
                    Some(
                        Lookup::OtherUse { .. }
                        | Lookup::Cancelled { .. }
                        | Lookup::LimitExceeded { .. }
                        | Lookup::Expired { is_final: true },
                    ),
                    _,
                ) => candidate.pass_rejected(position, predecessor),
                _ => {
                    let id = Uuid::from_bytes(predecessor.id).simple();
                    let text = format!(
                        "it waits for the outcome of the id {id}, which may be the same payment"
                    );
                    self.set_status(candidate.index, report_pending(text));
                    open_keys.push(gateway.build_key(predecessor.id));
                }
            }
        }
        let comparisons = match uses.is_empty() {
            true => Vec::new(),
            false => self.compare_payments(&uses).await,
        };
        let mut is_decided = vec![false; candidates.len()];
        for (((number, position, predecessor), id_use), comparison) in
            paid.into_iter().zip(&uses).zip(comparisons)
        {
            let candidate = &mut candidates[number];
            let status = self.pass_paid(candidate, (position, predecessor), id_use, comparison);
            is_decided[number] = status.is_some();
            status
                .into_iter()
                .for_each(|status| self.set_status(candidate.index, status));
        }
        let mut is_decided = is_decided.into_iter();
        candidates.retain(|_| is_decided.next() == Some(false));
        if !open_keys.is_empty() && Instant::now() >= deadline {
            // The next lookup has the result.
            _ = (gateway
                .client
                .cancel_transfers(&open_keys, |_| &gateway.secret_key))
            .await;
        }
        open_keys.len() < waiting_count
    }

    /// Applies the payment of the predecessor of claim `position`. Returns the status if nothing remains to be done.
    fn pass_paid(
        &self,
        candidate: &mut Candidate,
        (position, predecessor): (usize, Claimant),
        (_, transfer, finality): &IdUse,
        comparison: Comparison,
    ) -> Option<Status> {
        let (claim, body) = (&mut candidate.claims[position], transfer.as_ref().to_body());
        let has_same_id = claim.has_same_id(&predecessor);
        match comparison {
            _ if claim.subject == Subject::Return && !has_same_id => {
                let is_passed = |claim: &&mut Claim| {
                    claim.subject == Subject::Return
                        && claim
                            .predecessor
                            .is_some_and(|other| other.id == predecessor.id)
                };
                (candidate.claims.iter_mut().filter(is_passed)).for_each(Claim::advance_number);
                (candidate.paid_returns).insert(predecessor.id, get_amount(&body));
                candidate.check_return_limit();
            }
            Comparison::Equal if self.claiming_ids.contains(&predecessor.id) => {
                let text = "another transaction of this message has the same id, and is paid";
                candidate.reject_transaction(Reason::new(ReasonCode::Duplication, text))
            }
            Comparison::Equal
                if claim.subject == Subject::Reference && !claim.own.is_part_of(&predecessor) =>
            {
                claim.needs_binding = true
            }
            Comparison::Equal => {
                self.submit_alias(candidate.id, predecessor);
                return Some(report_settled(&body, finality));
            }
            Comparison::Unknown(cause) if has_same_id => {
                return Some(report_uncompared(finality, &cause));
            }
            Comparison::Unknown(cause) => {
                return Some(report_pending(format!(
                    "the id {} was paid in slot {} with this TxId or RtrId, date and amount. If this is a distinct payment, change that identifier. As a resend it cannot be compared: {cause}",
                    Uuid::from_bytes(predecessor.id).simple(),
                    finality.slot
                )));
            }
            Comparison::Different if has_same_id => {
                candidate.reject_transaction(describe_other_use(&body, finality))
            }
            Comparison::Different => claim.advance_number(),
        }
        None
    }

    /// Uses the dated `id` with a marker that names the paid form. It outlasts the claims, and stops a gateway of
    /// release 0.5.0 too. A permanent id can only be cancelled, which would reject a paid payment.
    fn submit_alias(&self, id: [u8; 16], paid: Claimant) {
        let (gateway, key) = (&*self.gateway, self.gateway.build_key(id));
        if key.get_kind() == IdKind::Dated {
            let marker = paid.build_dated_marker(key);
            (gateway.client).submit_body_with_callback(&marker, &gateway.secret_key, drop);
        }
    }

    /// Replaces each alias among `uses` by the payment that it names.
    pub(super) async fn resolve_aliases(&self, uses: &mut Vec<IdUse>) {
        let (mut indexes, mut keys) = (Vec::new(), Vec::new());
        uses.retain(|(index, transfer, _)| {
            let alias = Claimant::from_marker(transfer);
            indexes.extend(alias.map(|_| *index));
            keys.extend(alias.map(|paid| self.gateway.build_key(paid.id)));
            alias.is_none()
        });
        if keys.is_empty() {
            return;
        }
        let lookups = self.gateway.client.look_up_transfers(&keys).await;
        let mut lookups = lookups.unwrap_or_default().into_iter();
        for index in indexes {
            match lookups.next() {
                Some(Lookup::Finalized { transfer, finality }) => {
                    uses.push((index, transfer, *finality))
                }
                _ => {
                    let cause =
                        "it was paid under another id, whose receipt no validator has served";
                    self.set_status(index, report_pending(cause))
                }
            }
        }
    }

    /// Waits until some of `candidates` have no claims left, and returns their plan. Returns `None` once none is
    /// open. From `deadline` on they are cancelled instead of paid, which needs the claims too.
    pub(super) async fn win_claims(
        &self,
        candidates: &mut Vec<Candidate>,
        deadline: Instant,
    ) -> Option<Plan> {
        while !candidates.is_empty() && Instant::now() < deadline + CANCELLATION_TIMEOUT {
            let is_ready = |candidate: &Candidate| candidate.claims.is_empty();
            Box::pin(self.hash_values(candidates)).await;
            let mut has_progress = self.submit_claims(candidates, deadline).await;
            // A winner does not wait for the lookups of others, whose predecessor it can be.
            if !candidates.iter().any(is_ready) {
                has_progress |= Box::pin(self.follow_predecessors(candidates, deadline)).await;
            }
            if candidates.iter().any(is_ready) {
                let mut plan = Plan::default();
                for candidate in candidates.extract_if(.., |candidate| is_ready(candidate)) {
                    let action =
                        candidate
                            .action
                            .and_then(|body| match Instant::now() < deadline {
                                true => Ok(body),
                                false => {
                                    Err(self.describe_timeout("its claim was not won in time"))
                                }
                            });
                    plan.add_action(
                        candidate.index,
                        self.gateway.build_key(candidate.id),
                        action,
                    );
                }
                return Some(plan);
            }
            if !has_progress {
                sleep(RETRY_DELAY).await;
            }
        }
        None
    }
}
