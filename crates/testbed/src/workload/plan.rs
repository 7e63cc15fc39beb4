//! The offered load: rates, bank shares, transfer sizes and the deterministic arrival schedule.

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::surge::{MAX_RATE, Surge};

/// Smallest generated transfer: the fixed fields, two accounts and the signature.
pub const MIN_TRANSFER_BYTES: usize = 161;
/// Largest generated transfer: [`MIN_TRANSFER_BYTES`] and the longest remittance.
pub const MAX_TRANSFER_BYTES: usize = MIN_TRANSFER_BYTES + 4096;
/// UUIDv7 timestamps have 48 bits.
const MAX_START_TIME_MS: u64 = 1 << 47;
const MAX_BANK_COUNT: u32 = 10_000;
/// The report stores arrival times as `u32` milliseconds.
const MAX_RUN_MS: u64 = 24 * 3_600_000;

/// How transfer ids are generated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum IdFormat {
    /// UUIDv7: dated ids, as the clients generate them.
    UuidV7,
    /// UUIDv4: permanent ids, uniformly distributed, the worst case for the transfer index.
    #[default]
    Random,
}

/// How banks sign their transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Signing {
    /// One signature for each transfer, computed ahead of its arrival.
    Single,
    /// One signature for the transfers of a request, computed by the client when it sends them.
    #[default]
    Bundle,
}

/// The `[load]` table of a scenario. The default is the reference load, with bundles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Transfers per second from all regular banks together.
    pub rate: f64,
    /// Number of regular banks. Bank `i` is member `i`.
    pub banks: u32,
    /// Bank `i` has a share proportional to `(i + 1) ^ -zipf_exponent`.
    pub zipf_exponent: f64,
    /// Wire sizes with a single signature.
    pub transfer_bytes: TransferSizes,
    /// Transfers per second from one additional bank, member `banks`. Zero disables it.
    pub bulk_rate: f64,
    /// How transfer ids are generated.
    pub id_format: IdFormat,
    /// How banks sign their transfers.
    pub signing: Signing,
    /// Makes this validator every bank's first choice. By default banks are spread over all.
    pub home_validator: Option<usize>,
    /// Moves some banks to one validator and its region.
    pub shared_home: Option<SharedHome>,
    /// Number of validators that each bank knows.
    pub known_validators: usize,
    /// Record files before format version 6 have it. It has no effect.
    #[serde(skip_serializing)]
    pub failover_strategy: Option<String>,
    /// After each such period without a result, the bank itself sends a transfer to one more of its validators.
    pub resend_after_ms: Option<u64>,
    /// At this interval, each bank looks up transfers that have been without a result for as long.
    pub poll_interval_ms: Option<u64>,
    /// Percentage of transfers whose id is sent at the same time, with another amount, to the bank's second validator.
    pub conflict_percent: f64,
    /// Each bank follows its statement, which measures the creditors' latency.
    pub follow_statements: bool,
    /// The time from a transfer's arrival to its deadline. By default it is the client's.
    pub validity_ms: Option<u64>,
}

/// Banks, spread evenly over all sizes, that share one home validator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedHome {
    /// The validator's index.
    pub validator: usize,
    /// Number of banks.
    pub banks: u32,
    /// If set, each of these banks has this percentage of `rate`, and the other banks divide the rest.
    #[serde(default)]
    pub bank_share_percent: Option<f64>,
    /// Whether these banks also list the same further validators.
    #[serde(default)]
    pub same_standbys: bool,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            rate: 15_000.0,
            banks: 200,
            zipf_exponent: 1.2,
            transfer_bytes: TransferSizes::from_constant(200),
            bulk_rate: 0.0,
            id_format: IdFormat::default(),
            signing: Signing::default(),
            home_validator: None,
            shared_home: None,
            follow_statements: false,
            known_validators: 3,
            failover_strategy: None,
            resend_after_ms: None,
            poll_interval_ms: None,
            conflict_percent: 0.0,
            validity_ms: None,
        }
    }
}

/// A distribution of wire sizes in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferSizes {
    /// Smallest size.
    pub min: usize,
    /// Expected size.
    pub mean: usize,
    /// Largest size.
    pub max: usize,
}

impl TransferSizes {
    /// Returns the distribution in which every transfer has `byte_size` bytes.
    pub fn from_constant(byte_size: usize) -> Self {
        Self {
            min: byte_size,
            mean: byte_size,
            max: byte_size,
        }
    }

    /// Draws `min + (max - min) * u ^ k` for a uniform `u`, with the `k` that yields `mean`.
    pub fn sample_size(&self, rng: &mut impl Rng) -> usize {
        if self.mean == self.min {
            return self.min;
        }
        let range = (self.max - self.min) as f64;
        let exponent = range / (self.mean - self.min) as f64 - 1.0;
        self.min + (range * rng.random::<f64>().powf(exponent)).round() as usize
    }
}

impl Workload {
    /// Checks every field against its limits.
    pub fn validate_limits(&self) -> Result<()> {
        ensure!(
            self.rate > 0.0 && self.rate <= MAX_RATE,
            "rate is {}, expected more than 0 and at most {MAX_RATE}",
            self.rate
        );
        ensure!(
            (0.0..=MAX_RATE).contains(&self.bulk_rate),
            "bulk_rate is {}, expected 0 to {MAX_RATE}",
            self.bulk_rate
        );
        ensure!(
            (2..=MAX_BANK_COUNT).contains(&self.banks),
            "banks is {}, expected 2 to {MAX_BANK_COUNT}",
            self.banks
        );
        ensure!(
            (0.0..=10.0).contains(&self.zipf_exponent),
            "zipf_exponent is {}, expected 0 to 10",
            self.zipf_exponent
        );
        ensure!(
            self.known_validators > 0,
            "known_validators is 0, expected at least 1"
        );
        ensure!(
            (0.0..=100.0).contains(&self.conflict_percent),
            "conflict_percent is {}, expected 0 to 100",
            self.conflict_percent
        );
        for (name, value, max) in [
            ("validity_ms", self.validity_ms, MAX_RUN_MS),
            ("resend_after_ms", self.resend_after_ms, MAX_RUN_MS),
            ("poll_interval_ms", self.poll_interval_ms, MAX_RUN_MS),
            (
                "shared_home.banks",
                self.shared_home.map(|shared| shared.banks.into()),
                self.banks.into(),
            ),
        ] {
            let value = value.unwrap_or(max);
            ensure!(
                (1..=max).contains(&value),
                "{name} is {value}, expected 1 to {max}"
            );
        }
        if let Some(shared) = self.shared_home
            && let Some(percent) = shared.bank_share_percent
        {
            ensure!(
                percent > 0.0
                    && percent * f64::from(shared.banks) < 100.0
                    && shared.banks < self.banks,
                "shared_home has bank_share_percent {percent} and {} of {} banks, \
                 expected a positive share for every bank",
                shared.banks,
                self.banks
            );
        }
        let TransferSizes { min, mean, max } = self.transfer_bytes;
        ensure!(
            [MIN_TRANSFER_BYTES, min, mean, max, MAX_TRANSFER_BYTES].is_sorted(),
            "transfer_bytes has min {min}, mean {mean} and max {max}, \
             expected {MIN_TRANSFER_BYTES} <= min <= mean <= max <= {MAX_TRANSFER_BYTES}"
        );
        Ok(())
    }

    /// Checks the validator indexes against the size of a network.
    pub fn validate_indexes(&self, validator_count: usize) -> Result<()> {
        let shared_home = self.shared_home.map(|shared| shared.validator);
        for (name, index) in [
            ("home_validator", self.home_validator),
            ("shared_home.validator", shared_home),
        ] {
            let index = index.unwrap_or(0);
            ensure!(
                index < validator_count,
                "{name} is {index}, but the network has {validator_count} validators"
            );
        }
        Ok(())
    }

    /// Returns the validator of `shared_home` if `bank` is one of its banks.
    pub fn find_shared_home(&self, bank: u32) -> Option<usize> {
        let shared = self.shared_home.filter(|_| bank < self.banks)?;
        ((bank + 1) * shared.banks / self.banks > bank * shared.banks / self.banks)
            .then_some(shared.validator)
    }

    /// Sets `banks`, and keeps the fraction of them that have the shared home.
    pub fn set_bank_count(&mut self, bank_count: u32) {
        if let Some(shared) = &mut self.shared_home {
            shared.banks = shared
                .banks
                .saturating_mul(bank_count)
                .div_ceil(self.banks.max(1));
        }
        self.banks = bank_count;
    }

    /// Returns the number of members that submit: the regular banks and the bulk bank, if any.
    pub fn get_member_count(&self) -> u32 {
        self.banks + u32::from(self.bulk_rate > 0.0)
    }

    /// Reduces `banks` so that `member_count` members suffice.
    pub fn limit_bank_count(&mut self, member_count: usize) {
        let available_count = member_count.saturating_sub(usize::from(self.bulk_rate > 0.0));
        self.set_bank_count((self.banks as usize).min(available_count) as u32);
    }

    /// Returns whether `bank` is the bulk bank.
    pub fn is_bulk_bank(&self, bank: u32) -> bool {
        bank == self.banks
    }

    /// Returns the transfers per second of each bank, the bulk bank last.
    pub fn list_bank_rates(&self) -> Vec<f64> {
        let find_fixed_rate = |bank| {
            self.find_shared_home(bank)?;
            Some(self.rate * self.shared_home?.bank_share_percent? / 100.0)
        };
        let get_weight = |bank: u32| f64::from(bank + 1).powf(-self.zipf_exponent);
        let remaining_rate = self.rate - (0..self.banks).filter_map(find_fixed_rate).sum::<f64>();
        let total_weight: f64 = (0..self.banks)
            .filter(|&bank| find_fixed_rate(bank).is_none())
            .map(get_weight)
            .sum();
        (0..self.banks)
            .map(|bank| {
                find_fixed_rate(bank).unwrap_or(remaining_rate * get_weight(bank) / total_weight)
            })
            .chain([self.bulk_rate])
            .collect()
    }
}

/// Everything that determines the transfers of one load generator and their arrival times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadPlan {
    /// The load of the whole run, over all shards.
    pub workload: Workload,
    /// Seed of arrival times and transfer contents.
    pub seed: u64,
    /// Unix time at which the warm-up starts. It also identifies the run's transfers on the chain.
    pub start_time_ms: u64,
    /// Initial period that is excluded from latency and throughput.
    pub warmup_ms: u64,
    /// Measured period, after the warm-up.
    pub duration_ms: u64,
    /// The time from a transfer's arrival to its deadline.
    pub validity_ms: u64,
    /// The intervals with a higher rate, in order.
    #[serde(default)]
    pub surges: Vec<Surge>,
    /// The banks of this shard.
    pub banks: Vec<u32>,
}

impl LoadPlan {
    /// Checks the workload and the run's length against their limits.
    pub fn validate_limits(&self) -> Result<()> {
        self.workload.validate_limits()?;
        let member_count = self.workload.get_member_count();
        ensure!(
            self.banks.iter().all(|&bank| bank < member_count),
            "a bank is not among the {member_count} of the load"
        );
        ensure!(
            self.start_time_ms <= MAX_START_TIME_MS,
            "start_time_ms is {}, expected at most {MAX_START_TIME_MS}",
            self.start_time_ms
        );
        ensure!(
            self.duration_ms > 0 && self.warmup_ms.saturating_add(self.duration_ms) <= MAX_RUN_MS,
            "duration is {} ms after a warm-up of {} ms, \
             expected more than 0 and at most {MAX_RUN_MS} ms in total",
            self.duration_ms,
            self.warmup_ms
        );
        Surge::validate_sequence(&self.surges, self.workload.rate, self.get_total_ms())
    }

    /// Returns the length of warm-up and measurement together.
    pub fn get_total_ms(&self) -> u64 {
        self.warmup_ms + self.duration_ms
    }

    /// Returns each bank with its highest rate.
    pub(crate) fn list_peak_rates(&self) -> Vec<(u32, f64)> {
        let rates = self.workload.list_bank_rates();
        let compute_rate = |&bank: &u32| {
            let factor = Surge::find_max_factor(&self.list_bank_surges(bank, &rates));
            (bank, rates[bank as usize] * factor)
        };
        self.banks.iter().map(compute_rate).collect()
    }

    fn list_bank_surges(&self, bank: u32, rates: &[f64]) -> Vec<Surge> {
        let regular_rates = &rates[..self.workload.banks as usize];
        (self.surges.iter())
            .map(|surge| surge.restrict_to_bank(bank, regular_rates))
            .collect()
    }

    /// Returns each bank with its Poisson arrival times, in microseconds after the start.
    /// The index of an arrival is its transfer's sequence number.
    pub fn iter_schedules(
        &self,
    ) -> impl Iterator<Item = (u32, impl Iterator<Item = u64> + Send + use<>)> {
        let (rates, end_us) = (
            self.workload.list_bank_rates(),
            self.get_total_ms() as f64 * 1e3,
        );
        self.banks.iter().map(move |&bank| {
            let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
            rng.set_stream(bank.into());
            let (mean_gap_us, mut base_time_us) = (1e6 / rates[bank as usize], 0.0);
            let surges = self.list_bank_surges(bank, &rates);
            let times_us = std::iter::from_fn(move || {
                base_time_us -= mean_gap_us * (1.0 - rng.random::<f64>()).ln();
                let time_us = surges.iter().fold(base_time_us, |time_us, surge| {
                    surge.compress_time_us(time_us)
                });
                (time_us < end_us).then_some(time_us as u64)
            });
            (bank, times_us)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_plan(seed: u64) -> LoadPlan {
        LoadPlan {
            workload: Workload::default(),
            seed,
            start_time_ms: 0,
            warmup_ms: 0,
            duration_ms: 10_000,
            validity_ms: 1000,
            surges: Vec::new(),
            banks: vec![0],
        }
    }

    #[test]
    fn reference_shares_sum_to_the_rate_and_the_largest_is_26_percent() {
        let workload = Workload::default();
        let total: f64 = workload.list_bank_rates().iter().sum();
        assert!((total - 15_000.0).abs() < 1e-6);
        assert_eq!((workload.list_bank_rates()[0] / 150.0).round(), 26.0);
    }

    #[test]
    fn shared_banks_with_a_fixed_share_leave_the_rest_to_the_others() {
        let mut workload = Workload {
            rate: 100_000.0,
            banks: 10_000,
            shared_home: Some(SharedHome {
                validator: 0,
                banks: 1800,
                bank_share_percent: Some(0.004),
                same_standbys: false,
            }),
            ..Workload::default()
        };
        workload.validate_limits().unwrap();
        let rates = workload.list_bank_rates();
        assert!((rates.iter().sum::<f64>() - 100_000.0).abs() < 1e-6);
        assert_eq!(rates.iter().filter(|&&rate| rate == 4.0).count(), 1800);

        workload.shared_home.as_mut().unwrap().bank_share_percent = Some(0.1);
        let error = workload.validate_limits().unwrap_err().to_string();
        assert!(error.contains("bank_share_percent 0.1"), "{error}");
    }

    #[test]
    fn arrivals_are_poisson_and_determined_by_the_seed() {
        let arrivals: Vec<u64> = build_plan(1)
            .iter_schedules()
            .flat_map(|(_, times_us)| times_us)
            .collect();
        assert!(
            build_plan(1)
                .iter_schedules()
                .flat_map(|(_, times_us)| times_us)
                .eq(arrivals.clone())
        );
        assert!(
            build_plan(2)
                .iter_schedules()
                .flat_map(|(_, times_us)| times_us)
                .ne(arrivals.clone())
        );

        let rate = Workload::default().list_bank_rates()[0];
        assert!((arrivals.len() as f64 / (10.0 * rate) - 1.0).abs() < 0.02);
        // A fraction 1/e of exponential gaps exceeds the mean.
        let long_gaps = arrivals
            .windows(2)
            .filter(|pair| (pair[1] - pair[0]) as f64 > 1e6 / rate);
        let fraction = long_gaps.count() as f64 / arrivals.len() as f64;
        assert!((fraction - (-1.0f64).exp()).abs() < 0.01, "{fraction}");
    }

    #[test]
    fn surges_multiply_the_rate_in_their_intervals_only() {
        let mut plan = build_plan(1);
        plan.surges = [(2000, 4000, 3.0), (4000, 5000, 10.0), (7000, 8000, 2.0)]
            .map(|(start_ms, end_ms, factor)| Surge {
                start_ms,
                end_ms,
                factor,
                banks: None,
            })
            .to_vec();
        let arrivals: Vec<u64> = plan
            .iter_schedules()
            .flat_map(|(_, times_us)| times_us)
            .collect();
        assert!(arrivals.is_sorted());
        let rate = plan.workload.list_bank_rates()[0];
        for (second, expected) in (0..).zip([1.0, 1.0, 3.0, 3.0, 10.0, 1.0, 1.0, 2.0, 1.0, 1.0]) {
            let count = arrivals
                .iter()
                .filter(|&time_us| time_us / 1_000_000 == second)
                .count();
            assert!(
                (count as f64 / (rate * expected) - 1.0).abs() < 0.06,
                "{count} in second {second}"
            );
        }
    }

    #[test]
    fn the_largest_banks_send_all_of_a_restricted_surge() {
        let mut plan = build_plan(1);
        plan.banks = (0..200).collect();
        let count_arrivals = |plan: &LoadPlan| {
            Vec::from_iter(plan.iter_schedules().map(|(_, times_us)| times_us.count()))
        };
        let base_counts = count_arrivals(&plan);
        plan.surges = vec![Surge {
            start_ms: 0,
            end_ms: 10_000,
            factor: 3.0,
            banks: Some(4),
        }];
        let counts = count_arrivals(&plan);
        assert_eq!(counts[4..], base_counts[4..]);
        assert!(counts.iter().sum::<usize>().abs_diff(450_000) < 3000);
    }

    #[test]
    fn sizes_cover_the_range_with_the_configured_mean() {
        let sizes = TransferSizes {
            min: 200,
            mean: 420,
            max: 2000,
        };
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let samples: Vec<usize> = (0..400_000).map(|_| sizes.sample_size(&mut rng)).collect();
        assert_eq!(samples.iter().min(), Some(&200));
        assert_eq!(samples.iter().max(), Some(&2000));
        assert!((samples.iter().sum::<usize>() / samples.len()).abs_diff(420) <= 2);
    }
}
