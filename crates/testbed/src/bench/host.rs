//! `delmora testbed run`: one machine's part of a scenario on separate machines.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use delmora_types::{print_diagnostic, print_line};
use nix::sys::signal::Signal;

use super::confinement::confine_validators;
use super::injector::FaultInjector;
use super::supervisor::Supervisor;
use crate::StopSignal;
use crate::clock::{get_unix_time_ms, sleep_until_unix_time};
use crate::deployment::Deployment;
use crate::history::Recorder;
use crate::network::ProcessSet;
use crate::observer::ValidatorApi;
use crate::regions::{REGIONS, get_local_region};
use crate::scenario::Scenario;

/// The inputs of [`run_host`].
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// The `delmora` binary.
    pub executable: PathBuf,
    /// The directory of `delmora testbed deploy`.
    pub directory: PathBuf,
    /// The validators to run on this machine. Their successors in the scenario run here too.
    pub validators: BTreeSet<usize>,
    /// What to run. Its number of validators is replaced by the deployment's.
    pub scenario: Scenario,
    /// The Unix time at which the load starts.
    pub start_time_ms: u64,
    /// The record file to create.
    pub record_file: PathBuf,
}

/// Runs, observes and audits the validators, and injects the scenario's faults of their processes.
/// When the record file is complete it prints its path, and serves the other machines until `stop`.
pub async fn run_host(options: HostOptions, stop: StopSignal) -> Result<()> {
    let HostOptions {
        directory,
        validators,
        start_time_ms,
        record_file,
        ..
    } = &options;
    let deployment = Deployment::load_directory(directory)?;
    let network = deployment.summarize_network();
    let scenario = Scenario {
        validators: network.validator_regions.len(),
        // The caller pins this process, whose affinity its validators inherit.
        cores_per_validator: 0,
        ..options.scenario.clone()
    };
    let schedule = scenario.build_fault_schedule()?;
    let mut regions = network.validator_regions.iter().enumerate();
    ensure!(
        schedule.is_empty() || regions.all(|(index, region)| region == get_local_region(index)),
        "the scenario's faults require that validator i is in region i % 4 of {}",
        REGIONS.join(", ")
    );
    let now_ms = get_unix_time_ms();
    ensure!(
        now_ms < *start_time_ms,
        "start_time_ms is {start_time_ms}, but the time is already {now_ms}"
    );
    scenario
        .build_load_plan(&deployment.genesis, 0, *start_time_ms, Vec::new())
        .validate_limits()?;
    for fault in schedule
        .iter()
        .filter(|fault| !fault.effect.is_process_fault())
    {
        let end = fault.end_ms.map_or("the end".into(), |end_ms| {
            (start_time_ms + end_ms).to_string()
        });
        print_diagnostic!(
            "this command does not inject the {} of validators {:?} from {} to {end}",
            fault.effect,
            fault.validators,
            start_time_ms + fault.start_ms
        );
    }

    let replacements = scenario.list_replacements()?.into_iter();
    let successors = replacements
        .filter_map(|(successor, retiring)| validators.contains(&retiring).then_some(successor));
    let validators = validators | &successors.collect();
    let apis = ValidatorApi::create_clients(&deployment, validators.iter().copied())?;
    let recorder = Recorder::create_file(record_file, &network)?;
    let confinements =
        confine_validators(&scenario, &schedule, &Vec::from_iter(validators.clone()))?;
    let mut processes = ProcessSet::start_validators(
        &options.executable,
        directory,
        validators.iter().copied(),
        &confinements,
    )?;
    let load_end = async {
        sleep_until_unix_time(start_time_ms + scenario.get_drain_end_ms(&schedule)).await;
        Ok(())
    };
    let injector = FaultInjector::new(&mut processes, None, &schedule, &recorder);
    let supervisor = Supervisor::start_observers(&deployment, &apis, &recorder);
    let result = stop
        .run_cancellable(supervisor.run_scenario(&scenario, *start_time_ms, injector, load_end))
        .await;
    recorder.finish_file()?;
    result?.context("interrupted by a signal")?;
    print_line!("completed {}", record_file.display());
    stop.wait_for_signal().await;
    processes.stop_all(Signal::SIGTERM).await
}
