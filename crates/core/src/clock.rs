//! The cluster's time (S7, S8): the monotonic clock plus an offset.
//!
//! A block's timestamp cannot be taken back, so the wall clock moves that offset forward only by
//! drift, or by a step that `f + 1` signing peers or an operator confirm.

use delmora_types::ValidatorIndex;

use crate::validator_table::ValidatorTable;
use crate::{Committee, Now, RuntimeRecord, Setup, Unsynchronized, timing};

/// A peer's local clock minus the own monotonic clock.
#[derive(Clone, Copy)]
struct Sample {
    offset_ms: i64,
    monotonic_ms: u64,
    /// The peer signs, so its clock is synchronized.
    is_signing: bool,
}

/// Every offset is a Unix time minus the monotonic clock.
pub(crate) struct ClusterClock {
    now: Now,
    /// The monotonic time of the start, and the host's uptime then.
    start_ms: u64,
    start_uptime_ms: Option<u64>,
    /// Until then `accepted_offset_ms` is that of the wall clock. It never reverts.
    is_synchronized: bool,
    /// The wall clock without its unconfirmed forward steps.
    accepted_offset_ms: i64,
    /// The highest offset that counts as drift.
    drift_limit_ms: i64,
    /// The highest `accepted_offset_ms`. A step back to it only undoes a backward step.
    highest_offset_ms: i64,
    /// A time that the chain had reached, and the monotonic time at which it had.
    floor: Now,
    samples: ValidatorTable<Option<Sample>>,
    /// The offset of the cluster's time.
    offset_ms: i64,
    /// `offset_ms` has come from a median.
    has_median: bool,
    /// The latest median of signing validators.
    signing_median_ms: Option<i64>,
}

fn get_offset_ms(unix_ms: u64, monotonic_ms: u64) -> i64 {
    unix_ms.min(i64::MAX as u64 / 2) as i64 - monotonic_ms as i64
}

fn is_step(offset_ms: i64, previous_offset_ms: i64) -> bool {
    offset_ms.abs_diff(previous_offset_ms) > timing::MAX_DRIFT_STEP_MS
}

impl ClusterClock {
    /// The runtime record carries the synchronization over a restart of the process.
    pub fn new(setup: &Setup, now: Now) -> Self {
        Self {
            start_uptime_ms: setup.config.start_uptime_ms,
            ..Self::from_record(now, setup.runtime_record)
        }
    }

    fn from_record(now: Now, record: Option<RuntimeRecord>) -> Self {
        let offset_ms = (record.and_then(|record| record.clock_offset_ms))
            .unwrap_or(get_offset_ms(now.wall_ms, now.monotonic_ms));
        let step_ms = record.map_or(0, |record| record.backward_step_ms);
        Self {
            highest_offset_ms: offset_ms.saturating_add_unsigned(step_ms),
            ..Self::from_offset(now, offset_ms, record.is_some())
        }
    }

    fn from_offset(now: Now, offset_ms: i64, is_synchronized: bool) -> Self {
        let mut clock = Self {
            now,
            start_ms: now.monotonic_ms,
            start_uptime_ms: None,
            is_synchronized,
            accepted_offset_ms: 0,
            drift_limit_ms: 0,
            highest_offset_ms: 0,
            floor: Now { wall_ms: 0, ..now },
            samples: ValidatorTable::default(),
            offset_ms,
            has_median: false,
            signing_median_ms: None,
        };
        clock.reset_accepted_offset(offset_ms);
        clock
    }

    fn reset_accepted_offset(&mut self, offset_ms: i64) {
        (self.accepted_offset_ms, self.highest_offset_ms) = (offset_ms, offset_ms);
        self.drift_limit_ms = offset_ms.saturating_add_unsigned(timing::MAX_DRIFT_STEP_MS);
    }

    fn get_wall_offset_ms(&self) -> i64 {
        get_offset_ms(self.now.wall_ms, self.now.monotonic_ms)
    }

    fn to_unix_ms(&self, offset_ms: i64) -> u64 {
        self.now.monotonic_ms.saturating_add_signed(offset_ms)
    }

    /// Reads the driver's clocks. A backward step of the wall clock applies at once.
    pub fn set_time(&mut self, now: Now) {
        let count_drift_ms = |now: Now| now.monotonic_ms / timing::CLOCK_DRIFT_DIVISOR;
        let drift_ms = count_drift_ms(now) - count_drift_ms(self.now);
        self.now = now;
        let wall_offset_ms = self.get_wall_offset_ms();
        if !self.is_synchronized {
            return self.reset_accepted_offset(wall_offset_ms);
        }
        let max_limit_ms = self.accepted_offset_ms + timing::MAX_DRIFT_STEP_MS as i64;
        self.drift_limit_ms = (self.drift_limit_ms + drift_ms as i64).min(max_limit_ms);
        if wall_offset_ms <= self.drift_limit_ms {
            self.accepted_offset_ms = wall_offset_ms;
            self.highest_offset_ms = self.highest_offset_ms.max(wall_offset_ms);
        } else if is_step(self.accepted_offset_ms, self.highest_offset_ms)
            && !is_step(wall_offset_ms, self.highest_offset_ms)
        {
            self.reset_accepted_offset(wall_offset_ms);
        }
    }

    /// Accepts the wall clock, which an operator has confirmed.
    pub fn confirm_wall_clock(&mut self) {
        self.reset_accepted_offset(self.get_wall_offset_ms());
        self.is_synchronized = true;
    }

    /// Records that a finalized block is stamped `timestamp_ms` or later.
    pub fn raise_floor(&mut self, timestamp_ms: u64) {
        let wall_ms = timestamp_ms.saturating_sub(timing::CLOCK_FLOOR_MARGIN_MS);
        if wall_ms > self.get_floor_ms() {
            self.floor = Now {
                wall_ms,
                ..self.now
            };
        }
    }

    fn get_floor_ms(&self) -> u64 {
        let elapsed_ms = self.now.monotonic_ms - self.floor.monotonic_ms;
        (self.floor.wall_ms).saturating_add(elapsed_ms - elapsed_ms / timing::CLOCK_SLEW_DIVISOR)
    }

    /// Returns the local clock (S8), which is this validator's part in the median.
    pub fn get_local_ms(&self) -> u64 {
        (self.to_unix_ms(self.accepted_offset_ms)).max(self.get_floor_ms())
    }

    /// Returns how far an unconfirmed step has moved the wall clock ahead of the local clock.
    pub fn get_held_step_ms(&self) -> Option<u64> {
        Some(self.now.wall_ms.saturating_sub(self.get_local_ms()))
            .filter(|step_ms| *step_ms > timing::MAX_DRIFT_STEP_MS)
    }

    /// See [`RuntimeRecord::clock_offset_ms`].
    pub fn get_accepted_offset_ms(&self) -> i64 {
        self.accepted_offset_ms
    }

    /// See [`RuntimeRecord::backward_step_ms`].
    pub fn get_backward_step_ms(&self) -> u64 {
        self.highest_offset_ms.abs_diff(self.accepted_offset_ms)
    }

    /// Returns the offset of the cluster's time, for timers. It may be wrong until the synchronization.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    /// Returns whether the offset has come from a median of signing validators.
    pub fn is_calibrated(&self) -> bool {
        self.signing_median_ms.is_some()
    }

    /// S3: returns the timestamp of a new block, or `None` while the clock is unsynchronized. A late
    /// timestamp stalls a coin view that needs the proposal, and an early one is harmless.
    pub fn get_timestamp_ms(&self) -> Option<u64> {
        let median_ms = (self.signing_median_ms).map_or(u64::MAX, |median| self.to_unix_ms(median));
        let max_timestamp_ms =
            (self.get_local_ms().min(median_ms)).saturating_add(timing::MAX_OWN_TIMESTAMP_LEAD_MS);
        (self.is_synchronized).then(|| self.to_unix_ms(self.offset_ms).min(max_timestamp_ms))
    }

    /// Returns the cluster's time if a validator may sign with it. `next_start_ms` is the start of
    /// the slot after the finalized one.
    pub fn get_time_ms(
        &self,
        committee: &Committee,
        next_start_ms: u64,
    ) -> Result<u64, Unsynchronized> {
        let time_ms = self.to_unix_ms(self.offset_ms);
        if self.is_synchronized || self.is_supported_by_signers(committee) {
            return Ok(time_ms);
        }
        // Booted hosts cannot tell wrong clocks from an outage. Both the own clock and the median
        // count, so that neither a stale sample nor one correction ends the wait.
        let lead_ms = (time_ms.max(self.get_local_ms())).saturating_sub(next_start_ms);
        let elapsed_ms = self.now.monotonic_ms - self.start_ms;
        if lead_ms.saturating_sub(elapsed_ms) > timing::MAX_BOOT_LEAD_MS {
            return Err(Unsynchronized::FarAheadOfChain { lead_ms });
        }
        let remaining_ms = self.start_uptime_ms.map_or(0, |uptime_ms| {
            timing::get_min_uptime_ms(lead_ms).saturating_sub(uptime_ms + elapsed_ms)
        });
        match remaining_ms {
            0 => Ok(time_ms),
            _ => Err(Unsynchronized::BootWait { remaining_ms }),
        }
    }

    /// Stops following the wall clock. Call it once [`Self::get_time_ms`] returns a time.
    pub fn finish_synchronization(&mut self) {
        if !self.is_synchronized {
            self.is_synchronized = true;
            self.hold_startup_step(self.offset_ms);
        }
    }

    /// A local clock far ahead of `median_ms` has stepped before the start.
    fn hold_startup_step(&mut self, median_ms: i64) {
        if self.accepted_offset_ms > median_ms + timing::MAX_SAMPLE_ERROR_MS as i64 {
            self.reset_accepted_offset(median_ms);
        }
    }

    /// Returns whether the cluster's time is not ahead of an honest, synchronized clock.
    fn is_supported_by_signers(&self, committee: &Committee) -> bool {
        let min_offset_ms = self.offset_ms - timing::MAX_SAMPLE_ERROR_MS as i64;
        self.has_honest_signer(committee, |offset_ms| offset_ms >= min_offset_ms)
    }

    fn has_honest_signer(&self, committee: &Committee, is_match: impl Fn(i64) -> bool) -> bool {
        let signers = (self.iter_fresh_samples(committee))
            .filter(|sample| sample.is_signing && is_match(sample.offset_ms));
        signers.count() > committee.get_max_faults()
    }

    /// Records that the local clock of `peer` is `local_ms` now.
    pub fn record_sample(&mut self, peer: ValidatorIndex, local_ms: u64, is_signing: bool) {
        let monotonic_ms = self.now.monotonic_ms;
        self.samples[peer] = Some(Sample {
            offset_ms: get_offset_ms(local_ms, monotonic_ms),
            monotonic_ms,
            is_signing,
        });
    }

    fn iter_fresh_samples(&self, committee: &Committee) -> impl Iterator<Item = Sample> {
        let max_age_ms = timing::CLOCK_SAMPLE_PERIODS
            * timing::get_status_period_ms(committee.get_validator_count());
        (committee.iter_validators())
            .filter_map(|peer| self.samples[peer])
            .filter(move |sample| self.now.monotonic_ms - sample.monotonic_ms <= max_age_ms)
    }

    /// Applies the samples, and returns whether the cluster's time was corrected.
    pub fn calibrate_offset(&mut self, committee: &Committee, own_index: ValidatorIndex) -> bool {
        // Honest peers hold a step of all clocks too, so here only the own clock was behind.
        let wall_offset_ms = self.get_wall_offset_ms();
        if is_step(wall_offset_ms, self.accepted_offset_ms)
            && self.has_honest_signer(committee, |offset_ms| !is_step(offset_ms, wall_offset_ms))
        {
            self.reset_accepted_offset(wall_offset_ms);
        }
        let offset_ms = self.estimate_offset_ms(committee, own_index);
        let is_corrected = offset_ms.abs_diff(self.offset_ms) >= timing::CLOCK_HYSTERESIS_MS;
        if is_corrected {
            self.offset_ms = offset_ms;
        }
        is_corrected
    }

    /// The median of `2f + 1` or more clocks lies between two honest clocks. Unsynchronized clocks
    /// never move a synchronized one.
    fn estimate_offset_ms(&mut self, committee: &Committee, own_index: ValidatorIndex) -> i64 {
        let own_offset_ms = get_offset_ms(self.get_local_ms(), self.now.monotonic_ms);
        let min_sample_count = 2 * committee.get_max_faults() + 1;
        let mut offsets_ms: Vec<_> = (self.iter_fresh_samples(committee))
            .filter(|sample| sample.is_signing || !self.is_synchronized)
            .map(|sample| sample.offset_ms)
            .chain(committee.has_validator(own_index).then_some(own_offset_ms))
            .collect();
        if offsets_ms.len() < min_sample_count {
            return match self.has_median {
                true => self.offset_ms,
                false => own_offset_ms,
            };
        }
        let middle = offsets_ms.len() / 2;
        let median_ms = *offsets_ms.select_nth_unstable(middle).1;
        self.has_median = true;
        if !self.is_synchronized {
            return median_ms;
        }
        if self.signing_median_ms.replace(median_ms).is_none() {
            self.hold_startup_step(median_ms);
            return median_ms;
        }
        // A sample outlives the step that made it wrong, so `f + 1` can be wrong while `f` clocks are.
        let is_distant = |offset_ms: &i64| is_step(*offset_ms, self.offset_ms);
        let support_count = offsets_ms.into_iter().filter(is_distant).count();
        match is_distant(&median_ms) && support_count < min_sample_count {
            true => self.offset_ms,
            false => median_ms,
        }
    }
}

#[cfg(test)]
mod tests;
