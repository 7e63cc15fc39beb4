//! Gathers what the [candidates](super::candidate) of one message need into rounds, without I/O.

use std::collections::{HashMap, HashSet};

use super::candidate::{Candidate, Decision, MarkerRequest, Requests, Siblings};
use super::claims::{ClaimMarker, Id};
use super::ledger_view::LedgerView;

/// A return looks up this many further numbers for each that it has passed.
const READ_AHEAD_FACTOR: usize = 8;
/// In one round, a sequence has this many lookups, and skips this many claims of other messages.
const MAX_READ_AHEAD_COUNT: usize = 1_024;

/// The transactions of one message that have yet to win their claims.
pub(super) struct ClaimRounds {
    pub candidates: Vec<Candidate>,
    pub view: LedgerView,
    siblings: Siblings,
}

/// Either step makes progress.
pub(super) enum Round {
    /// These candidates have left.
    Decided(Vec<(Candidate, Decision)>),
    Blocked(Box<Requests>),
}

impl ClaimRounds {
    pub fn new(candidates: Vec<Candidate>) -> Self {
        let mut siblings = Siblings::new();
        for candidate in candidates.iter().filter(|_| candidates.len() > 1) {
            siblings.extend(
                (candidate.claims.iter())
                    .map(|claim| ((candidate.id, claim.sequence), candidate.index)),
            );
        }
        Self {
            siblings,
            candidates,
            view: LedgerView::default(),
        }
    }

    /// A decided candidate does not wait for the requests of others, whose predecessor it can be.
    pub fn plan_round(&mut self) -> Round {
        let (mut requests, context) = (Requests::default(), (&self.view, &self.siblings));
        let decisions = Vec::from_iter((self.candidates.iter().enumerate()).map(
            |(position, candidate)| candidate.evaluate_claims(position, context, &mut requests),
        ));
        if decisions.iter().all(Option::is_none) {
            return Round::Blocked(requests.into());
        }
        let mut decided = Vec::new();
        for (candidate, decision) in std::mem::take(&mut self.candidates)
            .into_iter()
            .zip(decisions)
        {
            match decision {
                Some(decision) => decided.push((candidate, decision)),
                None => self.candidates.push(candidate),
            }
        }
        Round::Decided(decided)
    }

    /// Passes each marker of `requests` to `submit_marker`, with the position of its candidate. That returns the
    /// payment whose claim is open or has won under the marker's id. If it is another, a movable claim tries the next number.
    pub fn submit_markers(
        &self,
        requests: &mut Requests,
        mut submit_marker: impl FnMut(usize, ClaimMarker) -> Id,
    ) {
        // For each sequence of movable claims: the first requested number, the next free one, and the skipped count.
        let mut cursors = HashMap::new();
        // A resend needs no further number if another transaction has skipped its claim.
        let mut skipped_claims = HashSet::new();
        for request in std::mem::take(&mut requests.markers) {
            let MarkerRequest {
                position,
                mut marker,
                is_movable,
            } = request;
            if !is_movable {
                submit_marker(position, marker);
                continue;
            }
            if skipped_claims.contains(&(marker.sequence, marker.claimant.id)) {
                continue;
            }
            let (_, next_number, skipped_count) =
                (cursors.entry(marker.sequence)).or_insert((marker.number, marker.number, 0));
            while *skipped_count < MAX_READ_AHEAD_COUNT {
                marker.number = *next_number;
                *next_number += 1;
                if self
                    .view
                    .get_claim(&marker.sequence, marker.number)
                    .is_none()
                {
                    let payment_id = submit_marker(position, marker);
                    if payment_id == marker.claimant.id {
                        break;
                    }
                    skipped_claims.insert((marker.sequence, payment_id));
                    *skipped_count += 1;
                }
            }
        }
        // A message that has skipped a claim leaves the reading to the message of that claim.
        for (sequence, (first_number, next_number, skipped_count)) in cursors {
            if skipped_count == 0 {
                let count = (first_number * READ_AHEAD_FACTOR).min(MAX_READ_AHEAD_COUNT);
                let numbers = next_number..first_number + count;
                (requests.marker_lookups).extend(numbers.map(|number| (sequence, number)));
            }
        }
    }
}
