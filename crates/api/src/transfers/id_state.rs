//! What the chain says about an id in protocol version 4, where its first use decides every attempt.

use delmora_types::{AbsenceClaim, AbsenceRules, ChainState, HistoryQuery, IndexEntry, PostDating};
use tokio::time::Instant;

use super::search::{Finding, read_history, search_index_at_tip};
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::state::State;

/// The state of one claim's id.
#[derive(Clone, Copy)]
pub(super) enum IdState {
    Used(IndexEntry),
    /// The attempt has ended, or with `is_whole_id` every attempt, and the peers will attest that.
    Absent {
        is_whole_id: bool,
    },
    /// No use is known, and a block can still apply an attempt.
    Open,
    Indeterminate(&'static str),
}

/// The questions to the history about one claim.
#[derive(Default)]
struct Plan {
    entry: Option<IndexEntry>,
    /// About the attempt's validity, the dated id's range, and the last windows.
    queries: [Option<HistoryQuery>; 3],
    is_attempt_attestable: bool,
    is_whole_id_attestable: bool,
}

impl Plan {
    fn new(
        rules: AbsenceRules<'_>,
        claim: &AbsenceClaim,
        entry: Option<IndexEntry>,
        is_post_dated: bool,
    ) -> Self {
        let (key, has_expiry) = (claim.key, claim.has_expiry());
        let attempt_check = rules.plan_check(claim).filter(|_| has_expiry);
        let attempt_query = attempt_check.and_then(|check| check.get_history_query());
        // Earlier versions could apply an id several times, and such an attempt gets its own use.
        let earlier_query = attempt_query.filter(|_| rules.precedes_switch(claim));
        if let Some(entry) = entry.filter(|entry| rules.is_entry_live(entry)) {
            return Self {
                entry: Some(entry),
                queries: [earlier_query, None, None],
                ..Self::default()
            };
        }
        let range_query = rules.find_range_query(key);
        let is_tracked = rules.is_id_tracked(&key) && !is_post_dated;
        let recent_query = (!has_expiry && !is_tracked).then_some(HistoryQuery {
            key,
            deadline_ms: None,
        });
        // The range covers all that version 4 can have done with an attempt.
        let attempt_query = match range_query {
            Some(_) => earlier_query.filter(|query| Some(*query) != range_query),
            None => attempt_query,
        };
        Self {
            entry: None,
            queries: [attempt_query, range_query, recent_query],
            is_attempt_attestable: attempt_check.is_some(),
            is_whole_id_attestable: range_query.is_some() && is_tracked,
        }
    }

    /// Takes the findings of its queries from `findings`.
    fn conclude(&self, findings: &mut impl Iterator<Item = Finding>) -> IdState {
        let findings =
            (self.queries).map(|query| query.and_then(|_| findings.next()).unwrap_or(Ok(None)));
        let found = findings.iter().find_map(|finding| finding.ok().flatten());
        if let Some(entry) = found.or(self.entry) {
            return IdState::Used(entry);
        }
        let [_, range_finding, _] = findings;
        if self.is_whole_id_attestable && range_finding.is_ok() {
            return IdState::Absent { is_whole_id: true };
        }
        match findings.iter().find_map(|finding| finding.err()) {
            Some(reason) => IdState::Indeterminate(reason),
            None if self.is_attempt_attestable => IdState::Absent { is_whole_id: false },
            None => IdState::Open,
        }
    }
}

fn build_plans(
    state: &State,
    tip: &ChainState,
    claims: &[AbsenceClaim],
    entries: Vec<Option<IndexEntry>>,
) -> Vec<Plan> {
    let rules = tip
        .get_absence_rules()
        .expect("the protocol version never decreases");
    let post_dated_times = state.reader.get_post_dated_times();
    let plan_claim = |(claim, entry): (&AbsenceClaim, _)| {
        let is_post_dated =
            rules.classify_post_dating(&claim.key, &post_dated_times) != PostDating::Excluded;
        Plan::new(rules, claim, entry, is_post_dated)
    };
    Vec::from_iter(claims.iter().zip(entries).map(plan_claim))
}

/// Plans `claims` under a state whose blocks their entries reflect, and under which no dated id
/// whose range is open can have left the index: an entry outlasts its range by an eighth of a window.
async fn plan_claims(
    state: &State,
    caller: &Caller,
    claims: &[AbsenceClaim],
) -> Result<Vec<Plan>, ApiError> {
    loop {
        let keys = claims.iter().map(|claim| claim.key).collect();
        let (tip, entries) = search_index_at_tip(state, caller, keys).await?;
        let margin_ms = tip
            .get_configuration()
            .get_parameters()
            .get_deduplication_window_ms()
            / 8;
        if state.get_tip().get_next_start_ms() <= tip.get_next_start_ms() + margin_ms {
            return Ok(build_plans(state, &tip, claims, entries));
        }
    }
}

/// Returns the state of each claim's id. The caller has seen that version 4 is in force. The
/// history's timeout lasts at least until `wait_until`.
pub(super) async fn find_id_states(
    state: &State,
    caller: &Caller,
    claims: &[AbsenceClaim],
    wait_until: Instant,
) -> Result<Vec<IdState>, ApiError> {
    let plans = plan_claims(state, caller, claims).await?;
    let queries = Vec::from_iter(plans.iter().flat_map(|plan| plan.queries).flatten());
    let mut findings = read_history(state, caller, &queries, wait_until)
        .await?
        .into_iter();
    Ok(plans
        .iter()
        .map(|plan| plan.conclude(&mut findings))
        .collect())
}
