//! `delmora bench`: runs a scenario on a local network with the reference delays and checks it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use delmora_types::print_diagnostic;
use nix::sys::signal::Signal;
use rayon::prelude::*;

use super::confinement::confine_validators;
use super::injector::FaultInjector;
use super::prefill_index;
use super::supervisor::Supervisor;
use super::work_directory::WorkDirectory;
use crate::StopSignal;
use crate::clock::get_unix_time_ms;
use crate::deployment::{DATA_DIRECTORY, get_validator_directory};
use crate::history::{History, Recorder};
use crate::load::{LoadGenerator, SIGNING_LEAD_MS};
use crate::network::{LocalNetwork, NetworkOptions};
use crate::report::Report;
use crate::scenario::{Scenario, ScheduledFault};
use crate::workload::Surge;

const RECORD_FILE: &str = "bench.records";
/// Disk use of a validator: archive and index for each transfer byte, and the WAL.
const DISK_BYTES_PER_TRANSFER_BYTE: f64 = 1.25;
const DISK_BYTES_PER_PREFILLED_ID: f64 = 48.0;
const FIXED_DISK_BYTES: f64 = 64e6;

/// The inputs of [`run_bench`].
#[derive(Clone, Debug)]
pub struct BenchOptions {
    /// The `delmora` binary.
    pub executable: PathBuf,
    /// What to run.
    pub scenario: Scenario,
    /// Seed of keys, arrivals, transfer contents and packet loss.
    pub seed: u64,
    /// The parent of the temporary directory that holds the validators' data.
    pub work_directory: Option<PathBuf>,
    /// Receives the record file and the validators' logs.
    pub output_directory: Option<PathBuf>,
}

fn estimate_disk_bytes(scenario: &Scenario) -> Result<u64> {
    let (load, parameters) = (&scenario.load, scenario.parameters.build_parameters(0)?);
    let capacity = parameters.max_block_bytes as f64 * 1e3 / parameters.slot_interval_ms as f64;
    let bytes_per_second = (load.rate + load.bulk_rate) * load.transfer_bytes.mean as f64;
    let total_s = (scenario.warmup_s + scenario.duration_s) as f64;
    let surge_ms: f64 = scenario
        .list_surges()
        .iter()
        .map(Surge::get_extra_load_ms)
        .sum();
    let chain_bytes = (bytes_per_second * (total_s + surge_ms / 1e3)).min(capacity * total_s);
    Ok(((chain_bytes * DISK_BYTES_PER_TRANSFER_BYTE
        + scenario.prefilled_ids as f64 * DISK_BYTES_PER_PREFILLED_ID
        + FIXED_DISK_BYTES)
        * scenario.validators as f64) as u64)
}

async fn run_scenario(
    network: &mut LocalNetwork,
    options: &BenchOptions,
    schedule: &[ScheduledFault],
    recorder: &Recorder,
) -> Result<()> {
    let scenario = &options.scenario;
    network.wait_until_ready().await?;
    let genesis = &network.deployment.genesis;
    let mut supervisor = Supervisor::start_observers(&network.deployment, &network.apis, recorder);
    let banks: Vec<u32> = (0..scenario.load.get_member_count()).collect();
    let generator =
        LoadGenerator::connect_banks(&network.deployment, scenario, schedule, &banks).await?;
    supervisor.wait_for_slot_clock().await;

    print_diagnostic!(
        "running {} s of warm-up and {} s of measurement",
        scenario.warmup_s,
        scenario.duration_s
    );
    let plan = scenario.build_load_plan(
        genesis,
        options.seed,
        get_unix_time_ms() + SIGNING_LEAD_MS,
        banks,
    );
    let load = generator.run_plan(
        &plan,
        plan.start_time_ms + scenario.get_drain_end_ms(schedule),
        recorder,
    );
    let injector = FaultInjector::new(
        &mut network.processes,
        network.links.as_mut(),
        schedule,
        recorder,
    );
    supervisor
        .run_scenario(scenario, plan.start_time_ms, injector, load)
        .await
}

fn copy_logs(network: &LocalNetwork, output_directory: &Path) -> Result<()> {
    for (index, process) in &network.processes.0 {
        std::fs::copy(
            &process.log_file,
            output_directory.join(format!("validator-{index}.log")),
        )?;
    }
    Ok(())
}

/// Runs the scenario, removes its processes and data, and returns the report.
pub async fn run_bench(options: BenchOptions, stop: StopSignal) -> Result<Report> {
    let scenario = &options.scenario;
    let schedule = scenario.build_fault_schedule()?;
    let work_directory = WorkDirectory::create_directory(
        options.work_directory.as_deref(),
        estimate_disk_bytes(scenario)?,
    )?;
    let output_directory = options
        .output_directory
        .as_deref()
        .unwrap_or(work_directory.get_path());
    std::fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;

    if scenario.prefilled_ids > 0 {
        print_diagnostic!("prefilling each index with {} ids", scenario.prefilled_ids);
        (0..scenario.validators)
            .into_par_iter()
            .try_for_each(|index| {
                let directory = get_validator_directory(work_directory.get_path(), index);
                prefill_index(scenario, &directory.join(DATA_DIRECTORY))
            })?;
    }
    print_diagnostic!(
        "starting {} validators in {}, seed {}",
        scenario.validators,
        work_directory.get_path().display(),
        options.seed
    );
    let joining_count = scenario.list_replacements()?.len();
    let validators = Vec::from_iter(0..scenario.validators + joining_count);
    let peak_rate = scenario.load.rate * Surge::find_max_factor(&scenario.list_surges());
    let mut network = LocalNetwork::start_network(&NetworkOptions {
        directory_entries: Vec::new(),
        executable: options.executable.clone(),
        directory: work_directory.get_path().to_owned(),
        validator_count: scenario.validators,
        joining_count,
        member_count: scenario.get_member_count(),
        parameters: scenario.get_chain_parameters(),
        settlement: None,
        validator_config: scenario.validator_config.clone(),
        base_port: None,
        has_delays: true,
        has_tls: true,
        peak_bytes_per_second: peak_rate * scenario.load.transfer_bytes.mean as f64,
        confinements: confine_validators(scenario, &schedule, &validators)?,
        seed: options.seed,
    })?;
    let record_file = output_directory.join(RECORD_FILE);
    let recorder = Recorder::create_file(&record_file, &network.deployment.summarize_network())?;
    let result = tokio::select! {
        result = stop.run_cancellable(run_scenario(&mut network, &options, &schedule, &recorder)) => result,
        result = work_directory.monitor_free_space() => result.map(Some),
    };
    network.processes.stop_all(Signal::SIGKILL).await?;
    if let Some(output_directory) = &options.output_directory {
        copy_logs(&network, output_directory)?;
    }
    recorder.finish_file()?;
    result?.context("interrupted by a signal")?;
    Report::from_history(&History::read_files(&[record_file])?)
}
