//! Submits the [claims](super::claims) of a message, and looks up their predecessors, round by round.

use std::collections::{BTreeSet, HashMap, HashSet};

use delmora_client::Lookup;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::candidate::{Candidate, ComparedPayment, Decision, Requests};
use super::claim_rounds::{ClaimRounds, Round};
use super::claims::{Claimant, Id, Sequence, Subject, get_time_ms, hash_original};
use super::ledger_view::{ClaimOutcome, LedgerView, PaymentOutcome};
use super::open_claims::is_refusal;
use super::plan::{CANCELLATION_TIMEOUT, OpenMessage, Plan, RETRY_DELAY};
use crate::details::get_amount;
use crate::statuses::report_pending;
use crate::work::{MAX_INLINE_ITEM_COUNT, run_work};

/// What a message keeps for one outcome, with its share of the next round's requests.
const OUTCOME_BYTES: usize = 250;
/// The outcomes that the reservation of a transaction covers.
const RESERVED_OUTCOME_COUNT: usize = 8;

/// The ids and markers that all messages look up at once. Each result has a receipt of a few kB.
pub(crate) const MAX_OPEN_LOOKUP_COUNT: usize = 32_768;

/// The candidates of a message, between its rounds.
pub(super) struct OpenCandidates {
    rounds: ClaimRounds,
    /// When each predecessor was first found open.
    open_times: HashMap<Id, Instant>,
    reserved_outcome_count: usize,
}

impl OpenCandidates {
    pub fn new(candidates: Vec<Candidate>) -> Self {
        Self {
            reserved_outcome_count: candidates.len() * RESERVED_OUTCOME_COUNT,
            rounds: ClaimRounds::new(candidates),
            open_times: HashMap::new(),
        }
    }
}

fn convert_lookup(lookup: &Lookup) -> PaymentOutcome {
    match lookup {
        Lookup::Finalized { transfer, .. } => {
            PaymentOutcome::Paid((&get_amount(&transfer.as_ref().to_body())).into())
        }
        Lookup::Cancelled { finality } | Lookup::LimitExceeded { finality } => {
            PaymentOutcome::Rejected {
                slot: finality.slot,
                is_over_limit: matches!(lookup, Lookup::LimitExceeded { .. }),
            }
        }
        Lookup::OtherUse { .. } => PaymentOutcome::Unusable,
        Lookup::Expired { is_final: true } => PaymentOutcome::Expired,
        _ => PaymentOutcome::Open,
    }
}

impl OpenMessage {
    /// Supplies the hashes that claims need. Most messages need none, and are not parsed again.
    async fn hash_values(&self, view: &mut LedgerView, indexes: BTreeSet<usize>) {
        let message = (self.source.parse_message().await).expect("it was parsed before");
        run_work(self.source.is_large(), || {
            (view.values_hashes).extend(
                indexes
                    .into_iter()
                    .map(|index| (index, message.hash_values(index))),
            )
        })
    }

    /// Replaces each rejection by the outcome of its id alone. The cancellation of an id that was over the cap, or had
    /// expired, is later and uses a derived id. Returns `None` if a lookup fails.
    async fn look_up_first_rejections(&self, outcomes: &mut [(Id, PaymentOutcome)]) -> Option<()> {
        let is_rejected = |(_, outcome): &&mut (Id, PaymentOutcome)| {
            matches!(outcome, PaymentOutcome::Rejected { .. })
        };
        let rejections = Vec::from_iter(outcomes.iter_mut().filter(is_rejected));
        let keys = Vec::from_iter(rejections.iter().map(|(id, _)| self.gateway.build_key(*id)));
        let uses = self.gateway.client.look_up_markers(&keys).await.ok()?;
        for ((id, outcome), id_use) in rejections.into_iter().zip(uses) {
            *outcome = match id_use {
                Some((transfer, finality)) => PaymentOutcome::Rejected {
                    slot: finality.slot,
                    is_over_limit: !transfer.as_ref().is_marker(),
                },
                None if get_time_ms(*id).is_some() => PaymentOutcome::Expired,
                None => return None,
            };
        }
        Some(())
    }

    /// Runs the lookups and comparisons of `requests`. Returns whether it compared anything.
    async fn follow_predecessors(&self, rounds: &mut ClaimRounds, requests: &Requests) -> bool {
        let gateway = &*self.gateway;
        let ids = Vec::from_iter(requests.payment_lookups.keys().copied());
        let keys = Vec::from_iter(ids.iter().map(|id| gateway.build_key(*id)));
        let marker_keys = Vec::from_iter(
            (requests.marker_lookups.iter())
                .map(|(sequence, number)| gateway.build_key(sequence.derive_marker_id(*number))),
        );
        let compared_ids: HashSet<Id> = requests.comparisons.iter().map(|(_, id)| *id).collect();
        let (mut payments, mut outcomes) = (HashMap::new(), Vec::new());
        let mut paid_returns = Vec::new();
        let has_returns = (rounds
            .candidates
            .iter()
            .flat_map(|candidate| &candidate.claims))
        .any(|claim| claim.subject == Subject::Return);
        let visit_lookup = |index: usize, lookup| {
            let id = ids[index];
            outcomes.push((id, convert_lookup(&lookup)));
            if let (Lookup::Finalized { transfer, finality }, true) = (&lookup, has_returns) {
                paid_returns.push((0, transfer.clone(), (**finality).clone()));
            }
            match lookup {
                Lookup::Finalized { transfer, finality } if compared_ids.contains(&id) => {
                    payments.insert(id, (transfer, *finality));
                }
                Lookup::OtherUse { transfer, finality }
                    if let Some(paid) = Claimant::from_marker(&transfer) =>
                {
                    (rounds.view).record_claim(
                        Sequence::for_alias(id),
                        0,
                        ClaimOutcome::Won(paid, finality.slot),
                    )
                }
                _ => {}
            }
            Ok::<_, delmora_client::Error>(())
        };
        // The next round repeats a lookup that fails.
        let (_, markers) = tokio::join!(
            gateway.client.visit_lookups(&keys, visit_lookup),
            gateway.client.look_up_markers(&marker_keys)
        );
        // The outcome of an id does not count without the answer about its alias.
        let Ok(markers) = markers else {
            return false;
        };
        for ((sequence, number), id_use) in requests.marker_lookups.iter().zip(markers) {
            if let Some((transfer, finality)) = id_use {
                let outcome = ClaimOutcome::from_use(&transfer, finality.slot);
                (gateway.open_claims).record_outcome(transfer.as_ref().get_id(), outcome);
                rounds.view.record_claim(*sequence, *number, outcome);
            }
        }
        let originals = gateway.map_details(&paid_returns, |_, body, paid| {
            Some((
                body.id,
                hash_original(&paid.ok()?, 0, Some(body.creditor_member))?,
            ))
        });
        let Ok(originals) = originals.await else {
            return false;
        };
        drop(paid_returns);
        (rounds.view.originals).extend(originals.into_iter().flatten());
        if self.look_up_first_rejections(&mut outcomes).await.is_none() {
            return false;
        }
        for (id, outcome) in outcomes {
            rounds.view.record_payment(id, outcome);
        }

        let (compared, uses): (Vec<_>, Vec<_>) = (requests.comparisons.iter())
            .filter_map(|(position, id)| {
                let (transfer, finality) = payments.get(id)?.clone();
                Some((
                    (*position, *id),
                    (rounds.candidates[*position].index, transfer, finality),
                ))
            })
            .unzip();
        drop(payments);
        if uses.is_empty() {
            return false;
        }
        let comparisons = self.compare_payments(&uses).await;
        for (((position, id), id_use), comparison) in
            compared.into_iter().zip(&uses).zip(comparisons)
        {
            rounds.candidates[position]
                .compared_payments
                .push(ComparedPayment {
                    id,
                    slot: id_use.2.slot,
                    status: comparison.report_status(id_use),
                    comparison,
                });
        }
        true
    }

    /// Reports the candidates that wait. It cancels a predecessor that it has seen open for a whole payment timeout,
    /// since the request that claimed it has then timed out too, or its gateway has crashed.
    async fn cancel_late_predecessors(&self, open: &mut OpenCandidates, requests: &Requests) {
        let (gateway, now, rounds) = (&*self.gateway, Instant::now(), &open.rounds);
        let is_open = |id: &Id| rounds.view.get_payment(id) == Some(PaymentOutcome::Open);
        for (position, id) in requests.waits.iter().filter(|(_, id)| is_open(id)) {
            let id = Uuid::from_bytes(*id).simple();
            let text =
                format!("it waits for the outcome of the id {id}, which may be the same payment");
            self.set_status(rounds.candidates[*position].index, report_pending(text));
        }
        let mut late_ids = Vec::new();
        for (id, is_predecessor) in &requests.payment_lookups {
            if *is_predecessor && is_open(id) {
                let open_time = *open.open_times.entry(*id).or_insert(now);
                late_ids.extend(
                    (now >= open_time + gateway.config.get_payment_timeout()).then_some(*id),
                );
            }
        }
        let late_keys = gateway.mark_abandoned_ids(late_ids).await;
        if !late_keys.is_empty() {
            // The next lookup has the result.
            _ = (gateway
                .client
                .cancel_transfers(&late_keys, |_| &gateway.secret_key))
            .await;
        }
    }

    /// Extends the message's reservation to `added_count` further outcomes. If that fails, it drops all candidates.
    fn reserve_outcomes(&self, open: &mut OpenCandidates, added_count: usize) -> bool {
        let count = open.rounds.view.outcome_count + added_count;
        let added_bytes = count.saturating_sub(open.reserved_outcome_count) * OUTCOME_BYTES;
        if added_bytes > 0 && self.source.open_bytes.add_bytes(added_bytes).is_err() {
            let cause = "too many payments are open to read its predecessors; send it again";
            for candidate in open.rounds.candidates.drain(..) {
                self.set_status(candidate.index, report_pending(cause));
            }
            return false;
        }
        open.reserved_outcome_count = open.reserved_outcome_count.max(count);
        true
    }

    /// Serves `requests`. After `deadline`, it drops a candidate whose marker is refused. Returns whether the
    /// candidates have learned anything.
    async fn run_round(
        &self,
        open: &mut OpenCandidates,
        mut requests: Requests,
        deadline: Instant,
    ) -> bool {
        let (gateway, outcome_count) = (&*self.gateway, open.rounds.view.outcome_count);
        let mut submissions = Vec::new();
        open.rounds
            .submit_markers(&mut requests, |position, marker| {
                let (payment_id, result) = gateway.submit_claim(marker);
                submissions.push((position, marker.sequence, marker.number, result));
                payment_id
            });
        let lookup_count = requests.payment_lookups.len() + requests.marker_lookups.len();
        if !self.reserve_outcomes(
            open,
            submissions.len() + lookup_count + requests.alias_lookups.len(),
        ) {
            return true;
        }
        let alias_keys = Vec::from_iter((requests.alias_lookups.iter()).map(|(id, number)| {
            gateway.build_key(Sequence::for_alias(*id).derive_marker_id(*number))
        }));
        let alias_lookup = (!alias_keys.is_empty()).then(|| {
            gateway
                .alias_lookups
                .queue_keys(&gateway.client, &alias_keys)
        });
        let mut has_progress = false;
        if lookup_count > 0 {
            Box::pin(self.cancel_late_predecessors(open, &requests)).await;
            let permit_count = lookup_count.min(MAX_OPEN_LOOKUP_COUNT) as u32;
            let _permits = gateway.predecessor_lookups.acquire_many(permit_count).await;
            has_progress = Box::pin(self.follow_predecessors(&mut open.rounds, &requests)).await;
        }
        let mut refused_indexes = HashSet::new();
        for (position, sequence, number, result) in submissions {
            match result.await {
                Ok(outcome) => open.rounds.view.record_claim(sequence, number, outcome),
                Err(error) => {
                    let index = open.rounds.candidates[position].index;
                    refused_indexes.extend(
                        (is_refusal(&error) && Instant::now() >= deadline).then_some(index),
                    );
                    let text = format!("the marker that claims its id is not proved: {error}");
                    self.set_status(index, report_pending(text));
                }
            }
        }
        // The next round repeats a lookup that fails.
        if let Some(alias_lookup) = alias_lookup
            && let Ok(outcomes) = alias_lookup.await
        {
            for (alias, key) in requests.alias_lookups.iter().zip(&alias_keys) {
                open.rounds
                    .view
                    .record_alias(*alias, outcomes.get(key).copied());
            }
        }
        (open.rounds.candidates).retain(|candidate| !refused_indexes.contains(&candidate.index));
        has_progress || open.rounds.view.outcome_count > outcome_count
    }

    /// From `deadline` on, a transaction is cancelled instead of paid.
    fn build_decided_plan(&self, decided: Vec<(Candidate, Decision)>, deadline: Instant) -> Plan {
        let mut plan = Plan::default();
        for (candidate, decision) in decided {
            let Candidate {
                index, id, action, ..
            } = candidate;
            match decision {
                Decision::UseId(rejection) => {
                    let action =
                        action.and_then(|body| match rejection {
                            Some(reason) => Err(reason),
                            None if Instant::now() < deadline => Ok(body),
                            None => Err(self
                                .describe_timeout("its claims and aliases were not read in time")),
                        });
                    plan.add_action(index, self.gateway.build_key(id), action);
                }
                Decision::Resend { paid_id, status } => {
                    self.gateway.use_dated_id(id, paid_id);
                    self.set_status(index, status);
                }
                Decision::Uncompared(status) => self.set_status(index, status),
            }
        }
        plan
    }

    /// Waits until some of the candidates are decided, and returns their plan. Returns `None` once none is open.
    pub(super) async fn win_claims(
        &self,
        open: &mut OpenCandidates,
        deadline: Instant,
    ) -> Option<Plan> {
        while !open.rounds.candidates.is_empty() && Instant::now() < deadline + CANCELLATION_TIMEOUT
        {
            let is_large = open.rounds.candidates.len() > MAX_INLINE_ITEM_COUNT;
            match run_work(is_large, || open.rounds.plan_round()) {
                Round::Decided(decided) => return Some(self.build_decided_plan(decided, deadline)),
                Round::Blocked(requests) if !requests.values_hashes.is_empty() => {
                    Box::pin(self.hash_values(&mut open.rounds.view, requests.values_hashes)).await
                }
                Round::Blocked(requests) => {
                    if !self.run_round(open, *requests, deadline).await {
                        sleep(RETRY_DELAY).await;
                    }
                }
            }
        }
        None
    }
}
