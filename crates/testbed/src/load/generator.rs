//! Connects the banks of a shard, runs its plan and records the results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{Hash, MemberId, SecretKey, Slot};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;

use super::bank::{Bank, BankClients};
use super::completions::{CompletionQueue, Progress};
use super::dispatcher::dispatch_plan;
use super::signer::Signer;
use crate::clock::{convert_to_instant, get_unix_time_ms};
use crate::deployment::Deployment;
use crate::history::{GeneratorStatistics, Record, Recorder};
use crate::scenario::{Scenario, ScheduledFault};
use crate::workload::{BankPlacement, LoadPlan};

/// The time that the signer needs before the first arrival.
pub(crate) const SIGNING_LEAD_MS: u64 = 500;
const RECORD_INTERVAL: Duration = Duration::from_millis(250);
/// The generator's own deadline ends the run, so clients retry for longer than any run.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(72 * 3600);
/// A regular bank queues its transfers through a halt of any length that a scenario has.
const MAX_PENDING_BYTES: usize = 1 << 30;
/// Statements are followed this far past the shard's last receipt, for the transfers of other shards.
const STATEMENT_DRAIN_SLOT_COUNT: u64 = 12;
const MAX_CONNECTING_BANK_COUNT: usize = 200;

/// The connected banks of a shard.
pub(crate) struct LoadGenerator {
    network_id: Hash,
    keys: BTreeMap<u32, SecretKey>,
    /// A slot before the load, if the banks follow their statements.
    first_statement_slot: Option<Slot>,
    clients: BTreeMap<u32, BankClients>,
}

impl LoadGenerator {
    /// Creates a client for each of `banks` and waits until each has reached a ready validator.
    pub async fn connect_banks(
        deployment: &Deployment,
        scenario: &Scenario,
        schedule: &[ScheduledFault],
        banks: &[u32],
    ) -> Result<Self> {
        let workload = &scenario.load;
        let (member_count, bank_count) = (
            deployment.genesis.get_members().len(),
            workload.get_member_count(),
        );
        ensure!(
            bank_count as usize <= member_count,
            "the load has {bank_count} banks, but the network has {member_count} members"
        );
        let regions = deployment.summarize_network().validator_regions;
        let (placement, fault_sets) = (
            BankPlacement::new(workload, &regions),
            scenario.list_fault_sets(schedule),
        );
        let verifier = Arc::new(ProofVerifier::new(deployment.genesis.clone()));
        let authority = deployment.load_authority()?;
        let connect_bank = async |&bank: &u32| {
            let validators = placement.list_known_validators(bank, &fault_sets);
            let mut config = deployment.build_client_config(validators, placement.get_region(bank));
            config.submit_timeout = SUBMIT_TIMEOUT;
            if let Some(authority) = &authority {
                config.tls = Some(authority.provide_member_files(bank)?);
            }
            if !workload.is_bulk_bank(bank) {
                config.max_pending_bytes = MAX_PENDING_BYTES;
            }
            let connected = BankClients::start_clients(config, workload, &verifier)?;
            // A task, so that the TLS handshakes of thousands of banks use every worker thread.
            let client = connected.client.clone();
            let connecting = tokio::spawn(async move { client.wait_until_connected().await });
            connecting.await?.context("no validator is ready")?;
            anyhow::Ok((bank, connected))
        };
        let connected_banks: BTreeMap<_, _> = stream::iter(banks)
            .map(connect_bank)
            .buffer_unordered(MAX_CONNECTING_BANK_COUNT)
            .try_collect()
            .await?;
        let first_statement_slot = match connected_banks.values().next() {
            Some(bank) if workload.follow_statements => {
                Some(bank.client.get_finalized_slot().await?.next())
            }
            _ => None,
        };
        let keys = banks
            .iter()
            .map(|&bank| Ok((bank, deployment.get_bank_key(bank)?.clone())));
        Ok(Self {
            network_id: deployment.genesis.get_network_id(),
            keys: keys.collect::<Result<_>>()?,
            first_statement_slot,
            clients: connected_banks,
        })
    }

    /// Runs `plan`, then waits until every transfer has completed or `deadline_ms` (Unix time) has
    /// passed.
    pub async fn run_plan(
        self,
        plan: &LoadPlan,
        deadline_ms: u64,
        recorder: &Recorder,
    ) -> Result<()> {
        let start = convert_to_instant(plan.start_time_ms).with_context(|| {
            format!(
                "start_time_ms is {}, but it was {} when the clients were connected",
                plan.start_time_ms,
                get_unix_time_ms()
            )
        })?;
        let deadline = start + Duration::from_millis(deadline_ms - plan.start_time_ms);
        recorder.append_record(Record::LoadStarted(plan.clone().into()));
        let shared_plan = Arc::new(plan.clone());
        let build_bank = |(bank, clients)| {
            let (key, queue) = (
                self.keys[&bank].clone(),
                CompletionQueue::new(start, deadline),
            );
            (
                bank,
                Arc::new(Bank::new(clients, key, shared_plan.clone(), queue)),
            )
        };
        let banks: BTreeMap<_, _> = self.clients.into_iter().map(build_bank).collect();
        let signer = Signer::new(plan, self.network_id, self.keys)?;
        let _retries = Bank::spawn_retries(banks.values().cloned().collect(), &plan.workload);
        let mut followers = JoinSet::new();
        if let Some(first_slot) = self.first_statement_slot {
            for (&member, bank) in &banks {
                followers.spawn(bank.clone().follow_statement(MemberId(member), first_slot));
            }
        }
        let client_statistics = || banks.values().map(|bank| bank.client.get_statistics());
        let count_failovers = || {
            client_statistics()
                .map(|statistics| statistics.failover_count)
                .sum::<u64>()
        };
        let record_results = |progress: &mut Progress| {
            (banks.values()).for_each(|bank| bank.queue.record_results(recorder, progress));
        };
        let mut progress = Progress::default();
        let mut dispatch = std::pin::pin!(async {
            // Clients that connect while the network starts move to whichever validator is ready first.
            let count_startup_failovers = async {
                tokio::time::sleep_until(start.into()).await;
                Ok(count_failovers())
            };
            tokio::try_join!(
                dispatch_plan(plan, start, &banks, signer),
                count_startup_failovers
            )
        });
        let (summary, startup_failover_count) = loop {
            match tokio::time::timeout(RECORD_INTERVAL, &mut dispatch).await {
                Ok(result) => break result?,
                Err(_) => record_results(&mut progress),
            }
        };
        for (&second, &lag_ms) in &summary.high_lags_ms {
            recorder.append_record(Record::GeneratorLagged { second, lag_ms });
        }
        while progress.completed_count < summary.body_count && Instant::now() < deadline {
            tokio::time::sleep(RECORD_INTERVAL).await;
            record_results(&mut progress);
        }

        let last_slot = progress.get_highest_receipt_slot() + STATEMENT_DRAIN_SLOT_COUNT;
        let is_behind = |bank: &Arc<Bank>| bank.statement_slot.load(Relaxed) < last_slot;
        while !followers.is_empty() && banks.values().any(is_behind) && Instant::now() < deadline {
            tokio::time::sleep(RECORD_INTERVAL).await;
        }
        record_results(&mut progress);

        let mut counters = BTreeMap::new();
        for (name, count) in banks.values().flat_map(|bank| bank.list_counters()) {
            *counters.entry(name.to_owned()).or_default() += count;
        }
        recorder.append_record(Record::BanksStopped {
            time_ms: get_unix_time_ms(),
            counters,
        });
        recorder.append_record(Record::LoadFinished(GeneratorStatistics {
            scheduling_lag_p99_ms: summary.lag_us.value_at_quantile(0.99) as f64 / 1e3,
            scheduling_lag_max_ms: summary.lag_us.max() as f64 / 1e3,
            late_signature_count: summary.late_signature_count,
            failover_count: count_failovers() - startup_failover_count,
            resubmitted_transfer_count: client_statistics()
                .map(|statistics| statistics.resubmitted_transfer_count)
                .sum(),
        }));
        Ok(())
    }
}
