//! The banks of [`crate::BankLoad`]: their arrivals, their validators and their client state.

use std::time::Duration;

use delmora_client::failover::{Failover, FailoverConfig, Failure, Response, TransferId};
use delmora_types::api::FlowState;
use delmora_types::{
    ChainState, MemberId, Slot, Transfer, TransferBody, UnsignedBundle, ValidatorIndex,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Poisson, Zipf};
use rustc_hash::FxHashMap;

use crate::api::{Api, ApiRequest, Caller};
use crate::crypto::Keyring;
use crate::scenario::START_WALL_MS;
use crate::submissions::build_uuid_v7;
use crate::{BankLoad, LatencyLog, Scenario, ValidatorSet};

/// Longer than any halt, so that a bank never abandons a transfer.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(3_600);

pub(crate) enum BankTask {
    /// Samples the arrivals of one millisecond.
    GenerateTransfers,
    FireTimer(usize),
    /// Sends those of a bank's transfers that are unresolved to its validator with this index.
    Resend {
        bank: usize,
        ids: Vec<TransferId>,
        endpoint: usize,
    },
    DeliverRequest(ValidatorIndex, Caller, ApiRequest),
    /// The CPU time for the admission of a request has passed.
    AdmitRequest(ValidatorIndex, Caller, ApiRequest),
    DeliverResponse(Caller, Result<Response, Failure>, Option<FlowState>),
}

pub(crate) struct Bank {
    /// The home validator first. The bank is in its region.
    pub endpoints: Vec<ValidatorIndex>,
    pub failover: Failover,
    /// Each unresolved transfer, with its index in the latency log.
    pub transfers: FxHashMap<TransferId, (Transfer, usize)>,
    /// The virtual time of the earliest scheduled timer task.
    pub timer_ms: u64,
    /// The first transfer that is in no bundle yet, if the bank signs bundles.
    first_unbundled: Option<TransferId>,
}

impl Bank {
    /// Replaces the signatures of those of `ids` that are sent for the first time.
    pub fn bundle_unsent(&mut self, keyring: &Keyring, ids: &[TransferId]) {
        let is_unsent = |id: &&TransferId| self.first_unbundled.is_some_and(|first| **id >= first);
        let unsent: Vec<_> = ids.iter().filter(is_unsent).collect();
        for ids in unsent.chunks(UnsignedBundle::MAX_TRANSFERS) {
            self.first_unbundled = Some(TransferId(ids[ids.len() - 1].0 + 1));
            if ids.len() > 1 {
                let bodies =
                    Vec::from_iter(ids.iter().map(|id| self.transfers[id].0.as_ref().to_body()));
                for (id, transfer) in ids.iter().zip(keyring.sign_bundle(&bodies)) {
                    self.transfers
                        .entry(**id)
                        .and_modify(|entry| entry.0 = transfer);
                }
            }
        }
    }
}

pub(crate) struct Banks {
    /// Apart from the simulation's generator, so that a change to the protocol meets the same load.
    random: SmallRng,
    pub banks: Vec<Bank>,
    /// One per validator.
    pub apis: Vec<Api>,
    /// For each validator, when it published a higher slot.
    pub publications: Vec<Vec<(u64, Slot)>>,
    pub log: LatencyLog,
}

/// Samples two validators in the bank's region and one in the nearest other region with a correct
/// validator. That one stays honest and live.
fn sample_endpoints(
    scenario: &Scenario,
    delays_ms: &[Vec<u64>],
    bank: usize,
    random: &mut SmallRng,
) -> Vec<ValidatorIndex> {
    let home = ValidatorIndex((bank % scenario.get_genesis_count()) as u16);
    let region = scenario.get_region(home);
    let failing = scenario.bank_load.unwrap_or_default().failing_validators;
    let get_correct = |region| {
        scenario.get_region_validators(region) - scenario.get_byzantine_validators() - failing
    };
    let nearest = (0..scenario.region_count)
        .filter(|other| *other != region && !get_correct(*other).is_empty())
        .min_by_key(|other| delays_ms[region][*other]);
    let candidates = [
        scenario.get_region_validators(region) - home.into(),
        nearest.map(get_correct).unwrap_or_default(),
    ];
    let standbys = candidates.into_iter().filter_map(|set: ValidatorSet| {
        (set - scenario.get_joining_validators())
            .iter()
            .choose(random)
    });
    [home].into_iter().chain(standbys).collect()
}

impl Banks {
    pub fn new(
        scenario: &Scenario,
        genesis_state: &ChainState,
        region_delays_ms: &[Vec<u64>],
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(scenario.seed.rotate_left(32));
        let create_bank = |bank| {
            let endpoints = sample_endpoints(scenario, region_delays_ms, bank, &mut random);
            let mut failover = Failover::new(FailoverConfig {
                regions: endpoints
                    .iter()
                    .map(|validator| scenario.get_region(*validator).to_string())
                    .collect(),
                slot_interval: Duration::from_millis(scenario.parameters.slot_interval_ms),
                max_block_bytes: scenario.parameters.max_block_bytes,
                submit_timeout: SUBMIT_TIMEOUT,
            });
            failover.set_jitter_seed(bank as u64);
            Bank {
                endpoints,
                failover,
                transfers: FxHashMap::default(),
                timer_ms: u64::MAX,
                first_unbundled: (scenario.bank_load.is_some_and(|load| load.has_bundles))
                    .then_some(TransferId(0)),
            }
        };
        Self {
            banks: (0..scenario.bank_load.map_or(0, |load| load.bank_count))
                .map(create_bank)
                .collect(),
            apis: (0..scenario.validator_count)
                .map(|_| Api::new(genesis_state))
                .collect(),
            publications: vec![Vec::new(); scenario.validator_count],
            log: LatencyLog::default(),
            random,
        }
    }

    /// Queues the arrivals of the millisecond `now_ms`, and returns them with their banks, in order of bank.
    pub fn generate_transfers(
        &mut self,
        load: BankLoad,
        keyring: &Keyring,
        now_ms: u64,
    ) -> Vec<(usize, TransferId)> {
        let arrivals = Poisson::new(load.transfers_per_second / 1_000.0)
            .expect("transfers_per_second is positive");
        let ranks =
            Zipf::new(load.bank_count as f64, load.zipf_exponent).expect("bank_count is positive");
        let window_ms = keyring
            .genesis
            .get_parameters()
            .get_deduplication_window_ms();
        let lifetime_ms = load.lifetime_ms.unwrap_or(window_ms / 2);
        let (mut transfers, sampled_count) = (Vec::new(), self.random.sample(arrivals) as u64);
        for index in 0..sampled_count + load.bulk_transfers_per_second / 1_000 {
            let [debtor, creditor] = [(); 2].map(|()| self.random.sample(ranks) as usize - 1);
            let debtor = if index < sampled_count {
                debtor
            } else {
                load.bank_count - 1
            };
            let byte_count = load.transfer_sizes.sample_size(&mut self.random);
            let counter = u128::from_be_bytes(self.random.random()) as u64 >> 2;
            let transfer = keyring.sign_transfer(&TransferBody {
                debtor_member: MemberId(debtor as u32),
                creditor_member: MemberId(creditor as u32),
                id: build_uuid_v7(START_WALL_MS + now_ms, counter).to_be_bytes(),
                expires_at_ms: START_WALL_MS + now_ms + lifetime_ms,
                amount_minor: 1,
                currency: "EUR".to_owned(),
                remittance: "x".repeat(byte_count - Transfer::MIN_BYTE_SIZE),
                ..TransferBody::default()
            });
            let bank = &mut self.banks[debtor];
            let [now, deadline] = [now_ms, now_ms + lifetime_ms].map(Duration::from_millis);
            let id = bank
                .failover
                .add_expiring_transfer(now, deadline, byte_count);
            bank.transfers
                .insert(id, (transfer, self.log.add_transfer(debtor, now_ms)));
            transfers.push((debtor, id));
        }
        transfers.sort_by_key(|(bank, _)| *bank);
        transfers
    }
}
