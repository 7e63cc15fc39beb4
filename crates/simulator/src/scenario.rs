//! The fixed properties of one simulated network.

use delmora_core::{BatchRouting, Config, VoteRouting};
use delmora_storage::{IndexOptions, LedgerOptions};
use delmora_types::{Parameters, ValidatorIndex};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::random::sample_choice;
use crate::{Misbehavior, RetiredBehavior, ValidatorSet};

/// The true wall clock when a simulation starts.
pub(crate) const START_WALL_MS: u64 = 1_800_000_000_000;
/// Validators start this long before slot 1.
const GENESIS_DELAY_MS: u64 = 500;
/// The network sizes that seeds sample, and their percentages. Cost grows faster than the square of
/// the size, and at `3f + 1` quorums intersect in exactly one honest validator.
const VALIDATOR_COUNT_WEIGHTS: [(usize, u32); 10] = [
    (4, 47),
    (5, 8),
    (6, 4),
    (7, 16),
    (8, 4),
    (9, 3),
    (10, 9),
    (11, 2),
    (12, 2),
    (MAX_SAMPLED_VALIDATOR_COUNT, 5),
];
const MAX_SAMPLED_VALIDATOR_COUNT: usize = 13;
const DEFAULT_MEMBER_COUNT: usize = 4;

/// Round trips between us-east, us-west, eu-west and ap-northeast.
pub(crate) const REFERENCE_ROUND_TRIPS_MS: [[u64; 4]; 4] = [
    [1, 64, 70, 146],
    [64, 1, 120, 98],
    [70, 120, 1, 200],
    [146, 98, 200, 1],
];

/// The distribution of a transfer's size.
#[derive(Clone, Copy, Debug)]
pub struct TransferSizes {
    pub min_bytes: usize,
    pub mean_bytes: usize,
    pub max_bytes: usize,
}

impl TransferSizes {
    pub const REFERENCE: Self = Self {
        min_bytes: 200,
        mean_bytes: 200,
        max_bytes: 200,
    };
    /// Each stands for twenty transfers of the peak.
    pub const PEAK: Self = Self {
        min_bytes: 4_200,
        mean_bytes: 4_200,
        max_bytes: 4_200,
    };
    pub const LARGE: Self = Self {
        min_bytes: 200,
        mean_bytes: 420,
        max_bytes: 2_000,
    };

    /// Samples a power of a uniform variable, as the testbed's load does.
    pub(crate) fn sample_size(self, random: &mut impl Rng) -> usize {
        if self.mean_bytes == self.min_bytes {
            return self.min_bytes;
        }
        let range = (self.max_bytes - self.min_bytes) as f64;
        let exponent = range / (self.mean_bytes - self.min_bytes) as f64 - 1.0;
        self.min_bytes + (range * random.random::<f64>().powf(exponent)).round() as usize
    }
}

/// An open-loop Poisson load from banks that run the client's failover logic.
#[derive(Clone, Copy, Debug)]
pub struct BankLoad {
    pub transfers_per_second: f64,
    pub bank_count: usize,
    /// Bank `i` has a share proportional to `(i + 1)` to the power of minus this.
    pub zipf_exponent: f64,
    pub transfer_sizes: TransferSizes,
    /// From a transfer's arrival to its deadline. By default half the deduplication window.
    pub lifetime_ms: Option<u64>,
    /// The last bank sends this many transfers a second on top of its share.
    pub bulk_transfers_per_second: u64,
    /// A bank also sends an unresolved transfer to its second validator after this time, and to
    /// its third after twice this time.
    pub resend_after_ms: Option<u64>,
    /// Banks sign the transfers of a request together.
    pub has_bundles: bool,
    /// Validators that will fail, and so are no bank's validator in another region.
    pub failing_validators: ValidatorSet,
}

impl Default for BankLoad {
    fn default() -> Self {
        Self {
            transfers_per_second: 15_000.0,
            bank_count: 200,
            zipf_exponent: 1.2,
            transfer_sizes: TransferSizes::REFERENCE,
            lifetime_ms: None,
            bulk_transfers_per_second: 0,
            resend_after_ms: None,
            has_bundles: false,
            failing_validators: ValidatorSet::default(),
        }
    }
}

/// Everything about a simulation except its faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Determines every random choice.
    pub seed: u64,
    pub validator_count: usize,
    /// This many of them, the last ones, are not in the genesis.
    pub joining_count: usize,
    /// Operators change the configuration, so an origin must check each submission against it.
    pub changes_configuration: bool,
    pub retired_behavior: RetiredBehavior,
    /// Validator `i` is in region `i % region_count`.
    pub region_count: usize,
    pub parameters: Parameters,
    /// That of the genesis, unless `parameters` have no deduplication window, which means version 1.
    pub protocol_version: u32,
    /// The seed of the genesis keys, and thus of the order of leaders. With real cryptography `seed` replaces it.
    pub genesis_seed: u64,
    /// One per validator.
    pub configs: Vec<Config>,
    /// At most `f` distinct validators. A validator may have several misbehaviors.
    pub misbehaviors: Vec<(ValidatorIndex, Misbehavior)>,
    /// A ban closes the link. Otherwise a mock keeps attacking, as it can between two bans.
    pub enforces_bans: bool,
    /// The members of the genesis, unless there is a `bank_load`.
    pub member_count: usize,
    /// A link that has dropped messages resets, as real links do. Otherwise nobody learns of a drop.
    pub reports_dropped_messages: bool,
    /// Ed25519 and BLS instead of a keyed hash, and every message passes through its encoding.
    pub uses_real_crypto: bool,
    /// Only the first recipient that accepts an open slot's message verifies it. Otherwise each coin view of a
    /// large network checks a cubic number of signatures.
    pub shares_verification: bool,
    /// The production storage code runs on in-memory files. Otherwise a disk holds references to shared
    /// records and blocks, since copies of the reference load would take 600 MB a second.
    pub uses_real_storage: bool,
    /// Each honest validator has two cores and each validator `link_mbit_s`, instead of no limit.
    pub charges_costs: bool,
    /// The CPU time of batches has its own queue, so proposals and votes overtake them as on a real node.
    pub separates_batch_lane: bool,
    /// Multiplies every CPU cost but admission, which would saturate only the largest banks' validators.
    pub cpu_cost_factor: u64,
    /// A changing third of the validators measure a full load (L8), although no CPU time is charged.
    pub feigns_overloads: bool,
    /// These validators take three times as long for all work.
    pub slow_validators: ValidatorSet,
    /// The rate of each validator's link in each direction.
    pub link_mbit_s: u64,
    /// The regions have the delays of the reference setting instead of sampled ones.
    pub uses_reference_delays: bool,
    /// The check of an assertion that needs history never returns, as with a hung cold store.
    pub has_hung_history_checks: bool,
    /// Replaces the random submissions.
    pub bank_load: Option<BankLoad>,
    /// Upper bound on the one-way delay between two regions.
    pub max_region_delay_ms: u64,
    pub max_jitter_ms: u64,
    /// Upper bound on one fsync, job or block execution.
    pub max_local_delay_ms: u64,
    /// Upper bound on a correct clock's error.
    pub max_clock_skew_ms: u64,
    /// Mean time between client submissions.
    pub submission_interval_ms: u64,
    pub max_submission_transfers: usize,
    pub wal_segment_bytes: u64,
    pub slots_per_segment: u64,
    pub index_options: IndexOptions,
    /// Groups of batches from this size on are staged in the archive.
    pub min_staged_bytes: usize,
    /// The local budget of each validator's cold store, if it has one.
    pub local_budget_bytes: Option<u64>,
    /// See [`LedgerOptions::max_unevicted_bytes`].
    pub max_unevicted_bytes: u64,
    /// Prints every message, record and fault to standard output.
    pub is_traced: bool,
    /// Banks also sign ids again around the edges of the deduplication window.
    pub attacks_window: bool,
    /// In protocol version 4, banks also renew and cancel payments, and migrate their ids.
    pub attacks_identity: bool,
    /// The mocks of Byzantine validators act from this time on.
    pub attack_start_ms: u64,
}

fn sample_config(random: &mut impl Rng) -> Config {
    Config {
        vote_routing: sample_choice(
            random,
            &[
                VoteRouting::Collectors,
                VoteRouting::Collectors,
                VoteRouting::AllToAll,
            ],
        ),
        batch_routing: sample_choice(
            random,
            &[
                BatchRouting::Relays,
                BatchRouting::Relays,
                BatchRouting::Direct,
            ],
        ),
        max_leader_timeout_ms: sample_choice(
            random,
            &[0, 60, 150, 300, 1_000, 1_000, 8_000, 8_000],
        ),
        seal_margin_ms: sample_choice(random, &[0, 20, 200]),
        verification_batch_size: sample_choice(random, &[1, 8, 1_024]),
        ..Config::default()
    }
}

impl Scenario {
    /// The Byzantine validators of each odd seed from this one on also make one or all of the attacks on
    /// what their peers decode, store and queue.
    pub const FIRST_RESOURCE_ATTACK_SEED: u64 = 1_000;

    /// Returns an honest network with the production defaults, under a light load.
    pub fn new(seed: u64, validator_count: usize) -> Self {
        assert!(
            (1..=ValidatorSet::CAPACITY).contains(&validator_count),
            "validator_count is out of range"
        );
        Self {
            seed,
            validator_count,
            joining_count: 0,
            changes_configuration: false,
            retired_behavior: RetiredBehavior::KeepRunning,
            region_count: validator_count.min(4),
            parameters: Parameters::new(START_WALL_MS + GENESIS_DELAY_MS),
            configs: vec![Config::default(); validator_count],
            misbehaviors: Vec::new(),
            enforces_bans: false,
            reports_dropped_messages: true,
            uses_real_crypto: false,
            shares_verification: validator_count > MAX_SAMPLED_VALIDATOR_COUNT,
            uses_real_storage: true,
            charges_costs: false,
            separates_batch_lane: false,
            cpu_cost_factor: 1,
            feigns_overloads: false,
            slow_validators: ValidatorSet::default(),
            link_mbit_s: 1_000,
            uses_reference_delays: false,
            has_hung_history_checks: false,
            bank_load: None,
            max_region_delay_ms: 60,
            max_jitter_ms: 2,
            max_local_delay_ms: 4,
            max_clock_skew_ms: 20,
            submission_interval_ms: 100,
            max_submission_transfers: 3,
            wal_segment_bytes: 16_384,
            slots_per_segment: 64,
            index_options: IndexOptions::default(),
            min_staged_bytes: 0,
            local_budget_bytes: Some(0),
            max_unevicted_bytes: LedgerOptions::default().max_unevicted_bytes,
            is_traced: false,
            attacks_window: false,
            attacks_identity: false,
            attack_start_ms: 0,
            protocol_version: 4,
            genesis_seed: 0,
            member_count: DEFAULT_MEMBER_COUNT,
        }
    }

    /// Returns the reference setting: four regions, two cores a validator, and the banks' load.
    pub fn new_reference(seed: u64, validator_count: usize) -> Self {
        Self {
            shares_verification: false,
            uses_real_storage: false,
            enforces_bans: true,
            charges_costs: true,
            uses_reference_delays: true,
            bank_load: Some(BankLoad::default()),
            max_jitter_ms: 1,
            ..Self::new(seed, validator_count)
        }
    }

    /// Samples every property. Without `validator_count` the network has 4 to 13 validators.
    pub(crate) fn sample_properties(
        seed: u64,
        validator_count: Option<usize>,
        random: &mut impl Rng,
    ) -> Self {
        let (sampled_count, _) = VALIDATOR_COUNT_WEIGHTS
            .choose_weighted(random, |(_, weight)| *weight)
            .expect("weights are positive");
        let validator_count = validator_count.unwrap_or(*sampled_count);
        let mut scenario = Self::new(seed, validator_count);
        scenario.region_count = random.random_range(1..=scenario.region_count);
        scenario.parameters.window = sample_choice(random, &[2, 2, 3, 3, 4, 4, 8, 16, 64]);
        scenario.parameters.backup_views = random.random_range(0..=3);
        scenario.parameters.slot_interval_ms = sample_choice(random, &[250, 1_000]);
        scenario.parameters.max_block_bytes = sample_choice(random, &[1_000, 100_000]);
        let (shared_config, are_configs_mixed) = (sample_config(random), random.random_ratio(1, 3));
        for config in &mut scenario.configs {
            *config = if are_configs_mixed {
                sample_config(random)
            } else {
                shared_config.clone()
            };
        }
        let byzantine_count = sample_choice(random, &[0, 0, 1, usize::MAX, usize::MAX])
            .min(scenario.get_max_faults());
        for validator in scenario
            .get_validators()
            .sample_members(byzantine_count, random)
            .iter()
        {
            for _ in 0..random.random_range(1..=3) {
                scenario
                    .misbehaviors
                    .push((validator, Misbehavior::sample_variant(random)));
            }
        }
        scenario.feigns_overloads = seed % 5 == 2;
        if seed % 4 == 1 {
            scenario.parameters.deduplication_window_ms = Some(20_000);
        }
        if seed % 8 == 5 {
            scenario.parameters.deduplication_window_ms = Some(6_000);
            scenario.attacks_window = true;
            if let Some(&(validator, _)) = scenario.misbehaviors.first() {
                scenario
                    .misbehaviors
                    .insert(0, (validator, Misbehavior::WindowReplayer));
            }
        }
        scenario.attacks_identity = seed % 4 == 1;
        match seed % 16 {
            5 | 11 => scenario.protocol_version = 3,
            1 | 13 => scenario.parameters.permanent_id_quota = Some(64),
            _ => {}
        }
        if matches!(seed % 16, 9 | 12 | 13) {
            scenario.enforce_caps();
        }
        if seed % 4 == 2 {
            for validator in scenario.get_byzantine_validators().iter() {
                scenario
                    .misbehaviors
                    .push((validator, Misbehavior::SampleAttacker));
            }
        }
        if seed % 16 == 7
            && let Some(&(validator, _)) = scenario.misbehaviors.first()
        {
            (scenario.misbehaviors).push((validator, Misbehavior::OfferReplayer));
        }
        if seed % 8 == 2
            && let Some(&(validator, _)) = scenario.misbehaviors.first()
        {
            (scenario.misbehaviors).push((validator, Misbehavior::Censor));
        }
        if seed >= Self::FIRST_RESOURCE_ATTACK_SEED && seed % 2 == 1 {
            let attacks = &Misbehavior::RESOURCE_ATTACKS;
            let index = (seed / 2 % (attacks.len() as u64 + 1)) as usize;
            for validator in scenario.get_byzantine_validators().iter() {
                let selected = attacks.get(index..=index).unwrap_or(attacks);
                (scenario.misbehaviors).extend(selected.iter().map(|attack| (validator, *attack)));
            }
        }
        if seed % 3 == 1 {
            // Short outages then end in a state sync (R11).
            (scenario.configs.iter_mut()).for_each(|config| config.max_replayed_slots = 0);
        }
        // A stalled slot's requests recover from any drop, and so would hide one that R5 should report.
        scenario.reports_dropped_messages = !seed.is_multiple_of(5);
        for config in &mut scenario.configs {
            config.requests_stalled_state = seed % 5 < 2;
        }
        scenario.enforces_bans = seed % 4 == 3;
        scenario.max_region_delay_ms = sample_choice(random, &[1, 20, 100, 200]);
        scenario.max_jitter_ms = sample_choice(random, &[0, 5, 50]);
        scenario.max_local_delay_ms = sample_choice(random, &[0, 4, 40]);
        scenario.max_clock_skew_ms = sample_choice(random, &[0, 30, 300]);
        scenario.submission_interval_ms = sample_choice(random, &[150, 400, 1_000]);
        scenario.wal_segment_bytes = sample_choice(random, &[1_024, 16_384]);
        scenario.slots_per_segment = sample_choice(random, &[2, 8, 16, 64]);
        scenario.index_options = IndexOptions::SMALL;
        // Flooders, and with them the transfers of a seed, grow with the network. The number of tables does not.
        let size_factor = validator_count.div_ceil(MAX_SAMPLED_VALIDATOR_COUNT) as u64;
        scenario.index_options.flush_entry_count *= size_factor;
        scenario.index_options.table_entry_count *= size_factor;
        scenario.min_staged_bytes = sample_choice(random, &[0, 400]);
        scenario.local_budget_bytes =
            sample_choice(random, &[None, Some(0), Some(0), Some(100_000)]);
        scenario
    }

    /// Adds `joining_count` validators that are not in the genesis, and permits planned changes.
    pub fn with_changes(mut self, joining_count: usize) -> Self {
        self.validator_count += joining_count;
        self.configs = self
            .configs
            .into_iter()
            .cycle()
            .take(self.validator_count)
            .collect();
        // A block must hold a change with its approvals.
        self.parameters.max_block_bytes = self.parameters.max_block_bytes.max(100_000);
        Self {
            joining_count,
            changes_configuration: true,
            ..self
        }
    }

    pub(crate) fn sample_changes(self, random: &mut impl Rng) -> Self {
        let count = self.validator_count;
        let mut scenario = self.with_changes(
            sample_choice(random, &[0, 1, 2, 3, count, count])
                .min(count)
                .min(ValidatorSet::CAPACITY - count),
        );
        let offset = sample_choice(random, &[0, scenario.joining_count as u16]);
        scenario
            .misbehaviors
            .iter_mut()
            .for_each(|(validator, _)| validator.0 += offset);
        scenario.retired_behavior = RetiredBehavior::sample_variant(random);
        if random.random_ratio(1, 3) || scenario.protocol_version == 3 {
            (scenario.protocol_version, scenario.attacks_identity) = (3, true);
            scenario.parameters.permanent_id_quota = None;
            scenario.parameters.settlement = None;
        }
        scenario
    }

    /// Returns the one-way delays between regions.
    pub(crate) fn sample_region_delays_ms(&self, random: &mut impl Rng) -> Vec<Vec<u64>> {
        let (count, max_delay_ms) = (self.region_count, self.max_region_delay_ms);
        let sampled_ms: Vec<_> = (0..count.pow(2))
            .map(|_| random.random_range(max_delay_ms / 3..=max_delay_ms))
            .collect();
        let get_delay_ms = |first: usize, second: usize| {
            if first == second {
                1
            } else if self.uses_reference_delays {
                REFERENCE_ROUND_TRIPS_MS[first][second] / 2
            } else {
                sampled_ms[first.min(second) * count + first.max(second)].max(1)
            }
        };
        (0..count)
            .map(|first| {
                (0..count)
                    .map(|second| get_delay_ms(first, second))
                    .collect()
            })
            .collect()
    }

    pub(crate) fn get_cpu_cost_factor(&self, validator: ValidatorIndex) -> u64 {
        let is_slow = self.slow_validators.contains(validator);
        self.cpu_cost_factor * if is_slow { 3 } else { 1 }
    }

    pub fn get_region(&self, validator: ValidatorIndex) -> usize {
        validator.to_usize() % self.region_count
    }

    pub fn get_region_validators(&self, region: usize) -> ValidatorSet {
        let validators = self.get_validators().iter();
        validators
            .filter(|validator| self.get_region(*validator) == region)
            .collect()
    }

    pub(crate) fn get_member_count(&self) -> usize {
        self.bank_load
            .map_or(self.member_count, |load| load.bank_count)
    }

    pub fn get_validators(&self) -> ValidatorSet {
        (0..self.validator_count).into()
    }

    pub fn get_byzantine_validators(&self) -> ValidatorSet {
        self.misbehaviors
            .iter()
            .map(|(validator, _)| *validator)
            .collect()
    }

    pub fn get_honest_validators(&self) -> ValidatorSet {
        self.get_validators() - self.get_byzantine_validators()
    }

    pub fn get_joining_validators(&self) -> ValidatorSet {
        (self.get_genesis_count()..self.validator_count).into()
    }

    pub fn get_genesis_count(&self) -> usize {
        self.validator_count - self.joining_count
    }

    /// Returns whether `message` waits in the queue of [`Self::separates_batch_lane`].
    pub(crate) fn has_own_queue(&self, message: &delmora_core::Message) -> bool {
        self.separates_batch_lane && message.get_lane() == delmora_core::Lane::Batch
    }

    pub fn get_max_faults(&self) -> usize {
        delmora_types::Configuration::compute_max_faults(self.get_genesis_count())
    }

    pub fn get_quorum(&self) -> usize {
        self.get_genesis_count() - self.get_max_faults()
    }
}
