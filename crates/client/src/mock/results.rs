//! The answers of one mock validator to submissions and lookups. Only blocks decide an id.

use std::time::Duration;

use bytes::Bytes;
use delmora_execution::{MemoryLedger, classify_post_dating};
use delmora_types::api::{LookupRequest, TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    AbsenceClaim, Batch, GenesisVerifier, IdKind, Marker, Outcome, PostDating, Slot, Transfer,
    Verifier,
};
use tokio::time::{Instant, sleep};

use super::chain::{State, build_results};
use super::validator::{Behavior, POLL_INTERVAL, Validator};

fn get_timestamp_ms(result: &TransferResult) -> u64 {
    result
        .receipt
        .as_ref()
        .map_or(0, |receipt| receipt.header.timestamp_ms)
}

/// Returns the use that a validator's index or history has for `claim`.
fn find_use(state: &State, claim: AbsenceClaim, behavior: Behavior) -> Option<&TransferResult> {
    let chain_state = &state.ledger.state;
    let (parameters, next_start_ms) = (
        chain_state.get_configuration().get_parameters(),
        chain_state.get_next_start_ms(),
    );
    let (uses, window_ms) = (
        state.results.get(&(claim.key, true))?,
        parameters.get_deduplication_window_ms(),
    );
    let find_in_window = |deadline_ms: Option<u64>| {
        let deadline_ms = deadline_ms.filter(|time_ms| *time_ms < next_start_ms)?;
        let range_ms = deadline_ms.saturating_sub(window_ms)..=deadline_ms;
        uses.iter()
            .find(|result| range_ms.contains(&get_timestamp_ms(result)))
    };
    let indexed = (state.ledger.index.get(&claim.key))
        .filter(|entry| {
            entry.retain_until_ms >= next_start_ms && behavior != Behavior::HiddenLaterUses
        })
        .and_then(|entry| uses.iter().find(|result| result.slot == Some(entry.slot)));
    (find_in_window(claim.get_deadline_ms(parameters)))
        .or(indexed)
        .or_else(|| find_in_window(claim.key.get_deadline_ms(0, window_ms)))
}

impl Validator {
    pub async fn submit_transfers(
        &self,
        body: Bytes,
        timeout: Duration,
        behavior: Behavior,
    ) -> Vec<TransferResult> {
        let transfers: Vec<_> = Transfer::decode_all(body).unwrap_or_default();
        self.submitted_transfers
            .lock()
            .extend_from_slice(&transfers);
        {
            let (request_count, transfer_count) = &mut *self.submission_counts.lock();
            (*request_count, *transfer_count) =
                (*request_count + 1, *transfer_count + transfers.len());
        }
        let build_uniform_results = |status| {
            transfers
                .iter()
                .map(|transfer| TransferResult::new(transfer.as_ref().get_key(), status))
                .collect()
        };
        let genesis = &self.chain.keys.genesis;
        match behavior {
            Behavior::FixedStatus(status) => return build_uniform_results(status),
            Behavior::CutOff(_) | Behavior::Withholding => {
                sleep(timeout).await;
                return build_uniform_results(TransferStatus::Pending);
            }
            Behavior::ShortCertificates => {
                let batches = Batch::from_transfers(&transfers).into_iter().collect();
                let forged = (self.chain).certify_block(
                    Slot(1),
                    genesis.get_network_id(),
                    batches,
                    genesis.get_quorum() - 1,
                );
                let forged = MemoryLedger::new(genesis).append_block(forged);
                return build_results(&forged, self.chain.keys.prove_slot(&forged));
            }
            _ => {}
        }
        let (configuration, deadline) = (self.chain.get_configuration(), Instant::now() + timeout);
        let verifier = GenesisVerifier::new(&configuration);
        let is_valid = Vec::from_iter(transfers.iter().map(|transfer| {
            configuration.can_decode(transfer.as_ref())
                && verifier.verify_batch(&[], &[transfer.as_ref()])
        }));
        let first_slot = self.chain.get_finalized_slot().next();
        let build_results = || {
            let build_result = |(transfer, is_valid): (&Transfer, &bool)| match is_valid {
                true => self.build_result(transfer, first_slot, behavior),
                false => TransferResult::new(transfer.as_ref().get_key(), TransferStatus::Rejected),
            };
            Vec::from_iter(transfers.iter().zip(&is_valid).map(build_result))
        };
        let is_pending = |result: &TransferResult| result.status == TransferStatus::Pending;
        let mut results = build_results();
        let admitted = (transfers.iter().zip(&results)).filter(|(_, result)| is_pending(result));
        self.chain
            .admit_transfers(admitted.map(|(transfer, _)| transfer.clone()));
        while results.iter().any(is_pending) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            self.wait_until_responsive().await;
            results = build_results();
        }
        results
    }

    /// Returns the result of `transfer`, which was submitted before `first_slot`.
    fn build_result(
        &self,
        transfer: &Transfer,
        first_slot: Slot,
        behavior: Behavior,
    ) -> TransferResult {
        let transfer = transfer.as_ref();
        if let Some(mut result) = self.find_result(transfer.into(), behavior) {
            let is_other = |other: &Transfer| !other.as_ref().is_same_payment(transfer);
            if result.status == TransferStatus::Finalized && result.transfer.iter().any(is_other) {
                result.status = TransferStatus::Conflict;
            }
            return result;
        }
        let state = self.chain.state.lock();
        let post_dated_times = state.ledger.get_post_dated_times();
        if classify_post_dating(&state.ledger.state, transfer, &post_dated_times)
            == PostDating::Possible
            && behavior != Behavior::HiddenPostDating
        {
            return TransferResult::new(transfer.get_key(), TransferStatus::Unmigrated);
        }
        let outcome = state.outcomes.get(&transfer.compute_body_hash()).copied();
        let status = match outcome.filter(|(slot, _)| *slot >= first_slot) {
            Some((_, Outcome::OverQuota)) => TransferStatus::OverQuota,
            Some((_, Outcome::Unmigrated)) => TransferStatus::Unmigrated,
            Some((_, Outcome::Early)) => TransferStatus::Rejected,
            _ => TransferStatus::Pending,
        };
        TransferResult::new(transfer.get_key(), status)
    }

    fn find_result(&self, claim: AbsenceClaim, behavior: Behavior) -> Option<TransferResult> {
        let (genesis, state) = (&self.chain.keys.genesis, &*self.chain.state.lock());
        let find_first = |is_used| state.results.get(&(claim.key, is_used))?.first().cloned();
        let id_use = find_use(state, claim, behavior).cloned();
        let mut result = match behavior {
            Behavior::CutOff(last_slot) => id_use.filter(|result| result.slot <= Some(last_slot)),
            Behavior::FixedStatus(status) => Some(TransferResult::new(claim.key, status)),
            Behavior::ShortAbsences => {
                Some(self.chain.attest_absence(claim, genesis.get_max_faults()))
            }
            Behavior::SkippedReceipts => find_first(false),
            Behavior::FirstUses => find_first(true),
            Behavior::UnreadableUses if id_use.is_some() => Some(TransferResult::new(
                claim.key,
                TransferStatus::Indeterminate,
            )),
            _ => id_use.or_else(|| self.find_absence(state, claim, behavior)),
        }?;
        if (result.transfer.iter()).any(|used| used.as_ref().get_marker() == Some(Marker::Cancel)) {
            result.status = TransferStatus::Cancelled;
        }
        Some(result)
    }

    /// Returns the absence of the whole id or else of the attempt, if a quorum would attest it.
    fn find_absence(
        &self,
        state: &State,
        claim: AbsenceClaim,
        behavior: Behavior,
    ) -> Option<TransferResult> {
        let genesis = &self.chain.keys.genesis;
        let signer_count = match behavior {
            Behavior::MinorityAbsences => genesis.get_max_faults() + 1,
            _ => genesis.get_quorum(),
        };
        let whole_id = AbsenceClaim {
            expires_at_ms: AbsenceClaim::WHOLE_ID,
            ..claim
        };
        let is_unused = claim.key.get_kind() == IdKind::Dated
            && behavior != Behavior::AttemptAbsences
            && find_use(state, claim, Behavior::Honest).is_none();
        let claim = (is_unused.then_some(whole_id).into_iter().chain([claim]))
            .find(|claim| state.ledger.state.find_history_query(claim).is_some())?;
        Some(TransferResult {
            is_whole_id: claim == whole_id,
            ..self.chain.attest_absence(claim, signer_count)
        })
    }

    pub fn look_up_keys(&self, body: &[u8], behavior: Behavior) -> Vec<TransferResult> {
        let look_up_claim = |claim: AbsenceClaim| {
            if let Behavior::DerivedStatus(status) = behavior
                && claim.key.get_kind() == IdKind::Reserved
            {
                return TransferResult::new(claim.key, status);
            }
            let is_open = |transfer: &Transfer| {
                transfer.as_ref().get_key() == claim.key
                    && transfer.as_ref().get_expires_at_ms() > get_unix_time_ms()
            };
            self.find_result(claim, behavior).unwrap_or_else(|| {
                let is_pending = claim.expires_at_ms == AbsenceClaim::UNKNOWN_EXPIRY
                    && self.submitted_transfers.lock().iter().any(is_open);
                let status = match is_pending {
                    true => TransferStatus::Pending,
                    false => TransferStatus::Unknown,
                };
                TransferResult::new(claim.key, status)
            })
        };
        let claims =
            LookupRequest::decode_claims(body, true).expect("the client sends whole claims");
        *self.looked_up_key_count.lock() += claims.len();
        claims.into_iter().map(look_up_claim).collect()
    }
}
