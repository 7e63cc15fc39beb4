//! Runs an [`ExpiryProver`] while a backlog is about to miss its deadlines. Otherwise each expired
//! transfer goes to a validator, and all validators attest its absence.

use std::time::Duration;

use delmora_types::MemberId;
use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;

use super::Submitter;
use super::expiry_state::{Candidate, Expiries};
use crate::expiry_prover::{COVERAGE_TIMEOUT, Coverage, ExpiryProver};
use crate::failover::{Time, TransferId};
use crate::id_state::IdState;

const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// A transfer is *at risk* once it has waited this long, and its deadline is within `LEAD_TIME`.
const MIN_WAIT: Duration = Duration::from_secs(1);
/// The time to read the statement up to the tip.
const LEAD_TIME: Duration = Duration::from_secs(4);
/// Fewer transfers at risk cost less to attest one by one.
const MIN_TRANSFER_COUNT: usize = 256;
/// The statement is not read for an id whose time is further before its submission.
const MAX_ID_AGE_MS: u64 = 10_000;
/// How long an expired transfer waits for the prover before it is sent, unless a candidate still awaits its
/// coverage. Absences compete with that for the same attesters, and a backlog needs thousands of them.
const PROOF_TIMEOUT: Duration = Duration::from_millis(1500);
/// The prover ends after this long without a transfer at risk, and restarts this long after a failure.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

impl Submitter {
    /// Returns when [`Self::scan_expiries`] is due.
    pub(super) fn get_scan_time(&self) -> Time {
        let oldest = self.entries.get_first().map(|(_, entry)| &entry.attempt);
        match (&self.expiries.prover, oldest) {
            (Some(_), _) => self.expiries.next_scan_at,
            (None, Some(attempt)) => {
                (attempt.submitted_at - self.origin + MIN_WAIT).max(self.expiries.next_scan_at)
            }
            (None, None) => Time::MAX,
        }
    }

    fn list_candidates(&self, now: Time, member: Option<MemberId>) -> Vec<Candidate> {
        let (now_ms, mut member) = (get_unix_time_ms(), member);
        let window_ms = (self.pool.verifier.get_parameters()).get_deduplication_window_ms();
        let submitted_by = now.saturating_sub(MIN_WAIT);
        let build_candidate = |(id, submitted_at): (TransferId, Time)| {
            let entry = &self.entries[id];
            let (key, expires_at_ms) = (entry.key, entry.expires_at_ms);
            let submitted_ms = now_ms.saturating_sub((now - submitted_at).as_millis() as u64);
            let id_ms =
                (key.get_time_ms()).filter(|id_ms| id_ms + MAX_ID_AGE_MS >= submitted_ms)?;
            // After the end of its range, a validator's answer is final.
            let is_in_range = key.get_deadline_ms(0, window_ms) > Some(now_ms.max(expires_at_ms));
            let is_candidate = is_in_range
                && !entry.is_marker
                && *member.get_or_insert(key.debtor_member) == key.debtor_member;
            is_candidate.then_some(Candidate {
                id,
                key,
                id_ms,
                expires_at_ms,
            })
        };
        let transfers = self.failover.iter_expiring(submitted_by, now + LEAD_TIME);
        transfers.filter_map(build_candidate).collect()
    }

    /// Lists the transfers at risk, and starts or ends the prover.
    pub(super) fn scan_expiries(&mut self) {
        let now = self.origin.elapsed();
        if now < self.get_scan_time() {
            return;
        }
        let member = self.expiries.prover.as_ref().map(|prover| prover.member);
        if self.expiries.min_deadline <= now + LEAD_TIME && self.expiries.candidates.is_empty() {
            self.expiries.min_deadline = self.failover.find_min_deadline();
        }
        let mut candidates = match self.expiries.min_deadline <= now + LEAD_TIME {
            true => self.list_candidates(now, member),
            false => Vec::new(),
        };
        let first_id_ms = candidates.iter().map(|candidate| candidate.id_ms).min();
        let expiries = &mut self.expiries;
        if member.is_none()
            && candidates.len() >= MIN_TRANSFER_COUNT
            && self.pool.verifier.get_switch_slot().is_some()
            && (self.pool.verifier.get_genesis().get_rules()).has_execution_summary()
        {
            // Transfers that are not at risk yet can have slightly earlier ids.
            let first_id_ms = first_id_ms
                .unwrap_or(0)
                .saturating_sub(MIN_WAIT.as_millis() as u64);
            let member = candidates[0].key.debtor_member;
            expiries.prover = Some(ExpiryProver::start_task(
                self.pool.clone(),
                member,
                first_id_ms,
            ));
        }
        if !candidates.is_empty() {
            expiries.needed_at = now;
        }
        (expiries.prover).take_if(|_| now >= expiries.needed_at + IDLE_TIMEOUT);
        if let Some(prover) = &mut expiries.prover {
            candidates.retain(|candidate| candidate.id_ms >= prover.get_first_id_ms());
            // No unresolved transfer, and no later one, is a candidate with an earlier id.
            let oldest = self.entries.get_first();
            let wait = oldest.map_or(Duration::ZERO, |(_, entry)| {
                entry.attempt.submitted_at.elapsed()
            });
            let first_id_ms =
                get_unix_time_ms().saturating_sub(wait.as_millis() as u64 + MAX_ID_AGE_MS);
            let deadlines_ms = candidates.iter().map(|candidate| candidate.expires_at_ms);
            prover.set_bounds(first_id_ms, deadlines_ms.min().unwrap_or(u64::MAX));
        } else {
            candidates = Vec::new();
        }
        let deadlines_ms = candidates.iter().map(|candidate| candidate.expires_at_ms);
        let uncovered_ms = (deadlines_ms.filter(|time_ms| *time_ms >= expiries.covered_ms)).min();
        let overdue_ms =
            uncovered_ms.map_or(0, |time_ms| get_unix_time_ms().saturating_sub(time_ms));
        let delay = (PROOF_TIMEOUT + Duration::from_millis(overdue_ms)).min(COVERAGE_TIMEOUT);
        (expiries.candidates, expiries.next_scan_at) = (candidates, now + SCAN_INTERVAL);
        (self.failover).set_expiry_delay(delay * expiries.prover.is_some().into());
    }

    /// Ends the transfers whose expiry `coverage` proves. `None` is the prover's failure.
    pub(super) fn handle_coverage(&mut self, coverage: Option<Coverage>) {
        let expiries = &mut self.expiries;
        let (Some(prover), Some(coverage)) = (&expiries.prover, coverage) else {
            *expiries = Expiries {
                next_scan_at: self.origin.elapsed() + IDLE_TIMEOUT,
                ..Expiries::default()
            };
            return self.failover.set_expiry_delay(Duration::ZERO);
        };
        expiries.covered_ms = coverage.end_ms;
        let is_expired = |candidate: &mut Candidate| {
            prover.proves_expiry(coverage, candidate.key, candidate.expires_at_ms)
        };
        for candidate in Vec::from_iter(expiries.candidates.extract_if(.., is_expired)) {
            if self.failover.remove_transfer(candidate.id) {
                self.finish_entry(candidate.id, Ok(IdState::Expired { is_final: false }));
            }
        }
    }
}
