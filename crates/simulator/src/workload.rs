//! Clients: they submit fresh, repeated, conflicting and expiring transfers to random validators.

use delmora_core::Input;
use delmora_execution::get_validity_ms;
use delmora_mempool::{Run, Selection};
use delmora_types::{
    Header, MemberId, Transfer, TransferBody, TransferRef, UnsignedBundle, ValidatorIndex,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::queue::Task;
use crate::scenario::START_WALL_MS;
use crate::submissions::build_uuid_v7;
use crate::{Simulation, ValidatorSet};

const RECENT_TRANSFER_COUNT: usize = 16;
/// Stands for the API's quota: an origin with this many pending bytes accepts no more.
const MAX_PENDING_BLOCKS: usize = 8;

impl Simulation {
    /// Starts or stops the random client load.
    pub fn set_load_running(&mut self, is_running: bool) {
        self.workload.is_running = is_running;
    }

    pub(crate) fn create_body(&mut self) -> TransferBody {
        self.workload.next_id += 1;
        let now_ms = START_WALL_MS + self.queue.now_ms;
        let window_ms = self.scenario.parameters.get_deduplication_window_ms();
        let counter = self.workload.next_id;
        let id = match counter % 5 {
            // A UUIDv7 of the future stays in the index for almost two windows, but has no range before version 4.
            0 if self.chain.get_identity().is_none() => {
                build_uuid_v7(now_ms + window_ms * 3 / 4, counter)
            }
            0 => build_uuid_v7(now_ms + window_ms / 16, counter),
            1 | 2 => u128::from(counter),
            _ => build_uuid_v7(now_ms, counter),
        };
        let body = TransferBody {
            debtor_member: MemberId(
                self.random
                    .random_range(0..self.scenario.get_member_count() as u32),
            ),
            id: id.to_be_bytes(),
            expires_at_ms: now_ms + window_ms / 2,
            amount_minor: 1,
            currency: "EUR".to_owned(),
            remittance: "x".repeat(self.random.random_range(0..100)),
            ..TransferBody::default()
        };
        self.vary_payment(body)
    }

    /// Returns a body with a new key, whose UUIDv7 implies `deadline_ms` (R7).
    pub fn create_undated_body(&mut self, deadline_ms: u64) -> TransferBody {
        let window_ms = self.scenario.parameters.get_deduplication_window_ms();
        let (body, time_ms) = (self.create_body(), deadline_ms + window_ms / 8 - window_ms);
        TransferBody {
            id: build_uuid_v7(time_ms, self.workload.next_id).to_be_bytes(),
            expires_at_ms: 0,
            ..body
        }
    }

    /// Returns the pending size of the runs that `origin` got and still holds, or 0 if it is down.
    pub fn get_charged_bytes(&self, origin: ValidatorIndex) -> usize {
        let table = &self.banks.apis[origin.to_usize()].table;
        (self.get_process(origin)).map_or(0, |_| table.get_total_bytes())
    }

    /// Returns a signed transfer with a new key.
    pub fn create_transfer(&mut self) -> Transfer {
        let body = self.create_body();
        self.keyring.sign_transfer(&body)
    }

    /// Signs `body` with its debtor's key.
    pub fn sign_transfer(&self, body: &TransferBody) -> Transfer {
        self.keyring.sign_transfer(body)
    }

    fn sample_transfer(&mut self) -> Transfer {
        let recent_body = self
            .workload
            .recent_transfers
            .choose(&mut self.random)
            .map(|transfer| transfer.as_ref().to_body());
        let expires_at_ms = START_WALL_MS + self.queue.now_ms + self.random.random_range(0..2_000);
        let body = match (self.random.random_range(0..20), recent_body) {
            (0 | 1, Some(body)) => body,
            (2, Some(body)) => TransferBody {
                amount_minor: body.amount_minor + 1,
                ..body
            },
            (3, _) if expires_at_ms.is_multiple_of(2) => self.create_undated_body(expires_at_ms),
            (3, _) => TransferBody {
                expires_at_ms,
                ..self.create_body()
            },
            _ => self.create_body(),
        };
        let transfer = self.keyring.sign_transfer(&body);
        self.workload.recent_transfers.insert(0, transfer.clone());
        self.workload
            .recent_transfers
            .truncate(RECENT_TRANSFER_COUNT);
        transfer
    }

    /// Submits `transfers` to `origin`, without the API's index lookup. Does nothing if it is down.
    pub fn submit_transfers(&mut self, origin: ValidatorIndex, transfers: Vec<Transfer>) {
        let (runs, api) = (
            Run::from_transfers(&transfers),
            &self.banks.apis[origin.to_usize()],
        );
        for run in &runs {
            api.charge_run(&self.chain, run, Selection::default(), self.queue.now_ms);
        }
        self.submit_runs(origin, runs);
    }

    pub(crate) fn submit_runs(&mut self, origin: ValidatorIndex, mut runs: Vec<Run>) {
        if let Some(process) = self.get_process(origin) {
            let configuration = self
                .chain
                .get_state(process.executed)
                .get_configuration()
                .clone();
            if self.scenario.changes_configuration {
                let committee = process.replica.get_membership().get_current().clone();
                let verifier = self.keyring.verifier.bind_configuration(&configuration);
                if !committee.has_validator(origin) {
                    return;
                }
                let extract_valid = |run: &Run| {
                    let is_valid = |index| verifier.verify_batch(&[], &[run.get_transfer(index)]);
                    let valid = run.select_all().filter(is_valid);
                    (!valid.is_empty()).then(|| run.extract_selection(valid))
                };
                runs = runs.iter().filter_map(extract_valid).collect();
            }
            let transfers = Vec::from_iter(
                runs.iter()
                    .flat_map(Run::iter)
                    .map(TransferRef::to_transfer),
            );
            self.workload.next_id += 1;
            let id = self.workload.next_id;
            self.trace(format_args!(
                "v{origin} submission id={id} transfer_count={}",
                transfers.len()
            ));
            self.workload.unconfirmed.insert(id, (origin, transfers));
            self.push_input(
                origin.to_usize(),
                Input::Submit {
                    id,
                    runs,
                    configuration,
                },
            );
        }
    }

    pub(crate) fn generate_submission(&mut self) {
        let delay_ms = self
            .random
            .random_range(1..=2 * self.scenario.submission_interval_ms);
        self.queue.schedule_after(delay_ms, Task::SubmitTransfers);
        let origin = ValidatorIndex(
            self.random
                .random_range(0..self.scenario.validator_count as u16),
        );
        let mut accepted = std::mem::take(&mut self.workload.accepted[origin.to_usize()]);
        accepted.retain(|transfer| !self.is_resolved(transfer));
        self.workload.accepted[origin.to_usize()] = accepted;
        let max_pending_bytes = MAX_PENDING_BLOCKS * self.scenario.parameters.max_block_bytes;
        let has_quota = self
            .get_footprint(origin)
            .is_some_and(|footprint| footprint.pending_bytes < max_pending_bytes);
        if self.workload.is_running && has_quota {
            if self.scenario.attacks_window && self.random.random_ratio(1, 3) {
                self.attack_window(origin);
            }
            if self.scenario.attacks_identity {
                self.attack_identity(origin);
            }
            self.run_settlement_agent(origin);
            let transfer_count = self
                .random
                .random_range(1..=self.scenario.max_submission_transfers);
            let transfers = (0..transfer_count)
                .map(|_| self.sample_transfer())
                .collect();
            let transfers = self.bundle_transfers(transfers);
            self.submit_transfers(origin, transfers);
        }
    }

    /// Signs every other submission again, as one bundle for each debtor. Each bundle also has a
    /// body that is never submitted, so that its run needs a proof.
    fn bundle_transfers(&self, transfers: Vec<Transfer>) -> Vec<Transfer> {
        if self.queue.now_ms.is_multiple_of(2) {
            return transfers;
        }
        let mut bodies = Vec::from_iter(transfers.iter().map(|item| item.as_ref().to_body()));
        bodies.sort_by_key(|body| body.debtor_member);
        let bundled: Vec<_> = (bodies.chunk_by(|a, b| a.debtor_member == b.debtor_member))
            .flat_map(|bodies| bodies.chunks(UnsignedBundle::MAX_TRANSFERS - 1))
            .flat_map(|bodies| {
                self.keyring
                    .sign_bundle(&[&bodies[..1], bodies].concat())
                    .split_off(1)
            })
            .collect();
        // The API refuses a transfer that no block can hold.
        let max_bytes = self.scenario.parameters.max_block_bytes - Header::BYTE_SIZE;
        match bundled
            .iter()
            .all(|item| item.as_bytes().len() <= max_bytes)
        {
            true => bundled,
            false => transfers,
        }
    }

    /// Returns whether the transfer's key took effect, a block refused it, or it no longer can take effect (R7).
    fn is_resolved(&self, transfer: &Transfer) -> bool {
        let tip = self.chain.get_tip();
        self.chain
            .is_applied_through(transfer.as_ref().get_key(), tip)
            || self.chain.ids.was_refused(transfer.as_ref())
            || self.was_revoked(transfer)
            || get_validity_ms(self.chain.get_state(tip).get_id_rules(), transfer.as_ref())
                .is_some_and(|validity_ms| {
                    // A post-dated UUIDv7 from before the switch may have no valid timestamp in version 4.
                    validity_ms.is_empty()
                        || *validity_ms.end() < self.chain.get_start_ms(&self.keyring, tip.next())
                })
    }

    /// Returns whether a change has made `transfer` invalid, on which its origin drops it (S2).
    fn was_revoked(&self, transfer: &Transfer) -> bool {
        self.chain.committees.windows(2).any(|pair| {
            !pair[1].accepts_transfer(transfer.as_ref(), &pair[0])
                && pair[0].verifier.verify_batch(&[], &[transfer.as_ref()])
        })
    }

    /// Counts the transfers that `origins` confirmed and that are neither finalized nor expired.
    pub fn count_unresolved_transfers(&self, origins: ValidatorSet) -> usize {
        let accepted = origins
            .iter()
            .flat_map(|origin| &self.workload.accepted[origin.to_usize()]);
        accepted
            .filter(|transfer| !self.is_resolved(transfer))
            .count()
    }
}
