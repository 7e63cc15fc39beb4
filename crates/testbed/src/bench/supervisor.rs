//! Takes this machine's validators through a scenario: observation, faults, then the audit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use delmora_types::print_diagnostic;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::injector::FaultInjector;
use super::operator::Operator;
use super::resource_monitor::ResourceMonitor;
use crate::clock::get_unix_time_ms;
use crate::deployment::Deployment;
use crate::history::{Record, Recorder};
use crate::observer::{
    Auditor, Tip, ValidatorApi, iter_segments, record_finalizations, record_metrics,
};
use crate::scenario::Scenario;

/// A validator that delivers no slot for this long, with no fault in force, has stopped (P4).
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The load starts once the chain is at most this far behind the slot clock.
const MAX_STARTUP_LAG_MS: u64 = 2000;
/// A block that is stamped this long after the end of the load follows every block with a receipt.
const CLOCK_MARGIN_MS: u64 = 500;
/// Each block is read from this many validators.
const AUDIT_COPY_COUNT: u64 = 2;
const MAX_CONCURRENT_AUDITS: usize = 8;
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(1);
const DISK_SAMPLE_COUNT: u32 = 50;

pub(super) struct Supervisor<'a> {
    deployment: &'a Deployment,
    recorder: Recorder,
    validators: Vec<(ValidatorApi, watch::Receiver<Tip>)>,
    followers: JoinSet<()>,
}

impl<'a> Supervisor<'a> {
    /// Starts to record the slots that each of `apis` delivers.
    pub fn start_observers(
        deployment: &'a Deployment,
        apis: &[ValidatorApi],
        recorder: &Recorder,
    ) -> Self {
        let (mut followers, mut validators) = (JoinSet::new(), Vec::new());
        for api in apis {
            let (sender, receiver) = watch::channel(Tip::default());
            followers.spawn(record_finalizations(api.clone(), sender, recorder.clone()));
            validators.push((api.clone(), receiver));
        }
        Self {
            deployment,
            recorder: recorder.clone(),
            validators,
            followers,
        }
    }

    /// Waits for the slots that became due during start-up, so that they do not distort the measurement.
    pub async fn wait_for_slot_clock(&mut self) {
        let parameters = self.deployment.genesis.get_parameters();
        let is_current = |&Tip { slot, .. }: &Tip| {
            slot > 0
                && parameters.genesis_time_ms
                    + slot * parameters.slot_interval_ms
                    + MAX_STARTUP_LAG_MS
                    >= get_unix_time_ms()
        };
        if timeout(PROGRESS_TIMEOUT, self.validators[0].1.wait_for(is_current))
            .await
            .is_err()
        {
            print_diagnostic!(
                "the chain is still behind the slot clock after {PROGRESS_TIMEOUT:?}"
            );
        }
    }

    /// Injects the faults and samples the validators. Once `load_end` shows that no bank records a
    /// further receipt, it removes the faults and audits this machine's part of the chain.
    pub async fn run_scenario(
        mut self,
        scenario: &Scenario,
        start_time_ms: u64,
        mut injector: FaultInjector<'_>,
        load_end: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let _monitor = ResourceMonitor::start_thread(
            injector.list_resource_handles(),
            scenario
                .memory_limit_mib
                .map(|limit_mib| u64::from(limit_mib) << 20),
            Duration::from_secs(scenario.duration_s) / DISK_SAMPLE_COUNT,
            self.recorder.clone(),
        )?;
        let from_ms = start_time_ms + scenario.warmup_s * 1000;
        let window_ms = from_ms..from_ms + scenario.duration_s * 1000;
        let samplers: JoinSet<()> = self
            .validators
            .iter()
            .map(|(api, _)| record_metrics(api.clone(), window_ms.clone(), self.recorder.clone()))
            .collect();
        let replacements = scenario.list_replacements()?;
        let is_local = |index| {
            self.validators
                .iter()
                .any(|(api, _)| api.validator == index)
        };
        let run_changes = async {
            if let Some(operator) =
                Operator::connect_client(self.deployment, scenario, &replacements, is_local)?
            {
                let end_time_ms =
                    start_time_ms + scenario.get_drain_end_ms(&scenario.build_fault_schedule()?);
                return Ok(operator
                    .run_changes(start_time_ms, end_time_ms, &self.recorder)
                    .await);
            }
            Ok(None)
        };
        let (_, _, handover_slot) =
            tokio::try_join!(load_end, injector.run_schedule(start_time_ms), run_changes)?;
        samplers.join_all().await;

        injector.remove_faults()?;
        print_diagnostic!(
            "waiting for every validator to finalize a new slot, then reading the chain"
        );
        let min_timestamp_ms = get_unix_time_ms() + CLOCK_MARGIN_MS;
        let audit = Arc::new(Audit {
            auditor: Auditor::new(&self.deployment.genesis),
            validator_count: self.deployment.genesis.get_validator_count() as u64,
            permits: Semaphore::new(MAX_CONCURRENT_AUDITS),
            recorder: self.recorder.clone(),
        });
        let mut audits = JoinSet::new();
        for (api, tip) in self.validators {
            // A successor takes over the segments of the validator that it replaces.
            if replacements
                .values()
                .any(|retiring| *retiring == api.validator)
            {
                if let Some(handover_slot) = handover_slot {
                    audits.spawn(async move {
                        wait_for_block(tip, |tip| tip.slot + 1 >= handover_slot).await;
                    });
                }
                continue;
            }
            let share = *replacements.get(&api.validator).unwrap_or(&api.validator) as u64;
            let audit = audit.clone();
            audits.spawn(async move {
                let last_slot =
                    wait_for_block(tip, |tip| tip.timestamp_ms >= min_timestamp_ms).await;
                if let Err(error) = audit.read_segments(&api, share, last_slot).await {
                    audit
                        .recorder
                        .append_record(Record::AuditFailed(format!("{error:#}")));
                }
            });
        }
        audits.join_all().await;
        injector.record_unexpected_exits();
        self.followers.shutdown().await;
        Ok(())
    }
}

/// Returns the slot of `tip` once `is_reached` accepts it, or it has stopped advancing.
async fn wait_for_block(mut tip: watch::Receiver<Tip>, is_reached: impl Fn(Tip) -> bool) -> u64 {
    loop {
        let current = *tip.borrow_and_update();
        if is_reached(current)
            || !matches!(timeout(PROGRESS_TIMEOUT, tip.changed()).await, Ok(Ok(())))
        {
            return current.slot;
        }
    }
}

struct Audit {
    auditor: Auditor,
    validator_count: u64,
    permits: Semaphore,
    recorder: Recorder,
}

impl Audit {
    /// Reads the segments through `last_slot` that belong to `share` from `api`, newest first,
    /// which is the order in which it restores lost blocks.
    async fn read_segments(&self, api: &ValidatorApi, share: u64, last_slot: u64) -> Result<()> {
        let stride = self.validator_count / AUDIT_COPY_COUNT;
        let is_own = |number: u64| {
            (0..AUDIT_COPY_COUNT)
                .any(|copy| (number + copy * stride) % self.validator_count == share)
        };
        let segments: Vec<_> = iter_segments(1..=last_slot)
            .filter(|(number, _)| is_own(*number))
            .collect();
        for (_, segment) in segments.into_iter().rev() {
            let _permit = self.permits.acquire().await;
            let deadline = Instant::now() + PROGRESS_TIMEOUT;
            while let Err(error) = self
                .auditor
                .audit_segment(api, segment.clone(), &self.recorder)
                .await
            {
                if Instant::now() >= deadline {
                    return Err(error);
                }
                sleep(AUDIT_RETRY_DELAY).await;
            }
        }
        Ok(())
    }
}
