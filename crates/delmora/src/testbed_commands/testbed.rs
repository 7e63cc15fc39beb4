//! `delmora testbed`: the steps of a benchmark on real machines.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use delmora_testbed::bench::{HostOptions, prefill_index, run_host};
use delmora_testbed::deployment::{Deployment, DeploymentOptions, Placement, create_deployment};
use delmora_testbed::devnet::DEFAULT_MEMBER_COUNT;
use delmora_testbed::history::History;
use delmora_testbed::observer::{run_audit, run_observer};
use delmora_testbed::report::{Report, print_figures};
use delmora_testbed::scenario::Scenario;
use delmora_testbed::{Shard, run_until_signal};
use delmora_types::print_line;

use super::scenario_arguments::{NetworkOverrides, TimingOverrides};

#[derive(Subcommand)]
pub enum Command {
    /// Writes genesis, keys, API certificates and configs. Equal arguments yield identical files.
    Deploy(DeployArguments),
    /// Writes a scenario's prefilled ids to a new data directory. Run it before choosing the genesis time.
    Prefill {
        /// The validator's data directory: DATA_ROOT/validator-I.
        data_dir: PathBuf,
        /// A built-in name or a file.
        #[arg(long, default_value = "aged-chain")]
        scenario: String,
        #[command(flatten)]
        network: NetworkOverrides,
    },
    /// Prints a scenario's resolved times and faults of links, one a line, for scripts.
    Plan {
        /// A built-in name or a file.
        #[arg(long, default_value = "healthy")]
        scenario: String,
        /// Number of validators [default: the scenario's].
        #[arg(long, value_name = "COUNT")]
        validators: Option<usize>,
        #[command(flatten)]
        timing: TimingOverrides,
        #[command(flatten)]
        network: NetworkOverrides,
    },
    /// Runs this machine's validators through a scenario and records them, then serves until SIGINT or SIGTERM.
    Run(RunArguments),
    /// Records one validator's finalization times, chain hashes and metrics until SIGINT or SIGTERM.
    Observe {
        #[command(flatten)]
        source: RecordSource,
        /// Stop after this many seconds.
        #[arg(long, value_name = "SECONDS")]
        duration: Option<u64>,
    },
    /// After a run, reads and verifies one validator's blocks and records their generated transfers.
    Audit {
        #[command(flatten)]
        source: RecordSource,
        /// The first slot to read.
        #[arg(long, value_name = "SLOT", default_value_t = 1)]
        from: u64,
        /// Read only every K-th segment of 16 slots, starting with segment I.
        #[arg(long, value_name = "I/K", default_value = "0/1")]
        shard: Shard,
    },
    /// Merges record files, checks the promises and prints the report of `delmora bench`.
    Report(ReportArguments),
}

#[derive(Args)]
pub struct DeployArguments {
    /// The machine and region of each validator, in index order.
    #[arg(value_name = "HOST:REGION", required = true, value_delimiter = ',')]
    placements: Vec<Placement>,
    /// The directory to create.
    #[arg(long)]
    dir: PathBuf,
    /// The source of all keys. Whoever knows it controls the network, so use it for tests only.
    #[arg(long)]
    seed: u64,
    /// The Unix time at which slot 1 starts.
    #[arg(long)]
    genesis_time_ms: u64,
    /// Number of member banks [default: 201, or the scenario's if that is more].
    #[arg(long)]
    members: Option<u32>,
    /// The scenario whose parameters and validator config to use: a built-in name or a file.
    #[arg(long, default_value = "healthy")]
    scenario: String,
    /// Validator i keeps its data in DIR/validator-i [default: beside its config].
    #[arg(long, value_name = "DIR")]
    data_root: Option<PathBuf>,
    /// The address on which validators listen.
    #[arg(long, default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// The first peer port of each host.
    #[arg(long, default_value_t = 7000)]
    peer_port: u16,
    /// The first API port of each host.
    #[arg(long, default_value_t = 8000)]
    api_port: u16,
    #[command(flatten)]
    network: NetworkOverrides,
}

#[derive(Args)]
pub struct RunArguments {
    /// The directory of `delmora testbed deploy`.
    #[arg(long)]
    dir: PathBuf,
    /// The indexes of this machine's validators, separated by commas.
    #[arg(
        long = "validator",
        value_name = "INDEX",
        required = true,
        value_delimiter = ','
    )]
    validators: Vec<usize>,
    /// A built-in name or a file. Its faults of processes are injected, and those of links are not.
    #[arg(long, default_value = "healthy")]
    scenario: String,
    /// The Unix time at which the load starts.
    #[arg(long)]
    start_time_ms: u64,
    /// The record file to create. Name it *.records.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The binary that runs the validators [default: this one].
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    #[command(flatten)]
    timing: TimingOverrides,
}

#[derive(Args)]
pub struct RecordSource {
    /// The directory of `delmora devnet` or `delmora testbed deploy`.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// The validator's index.
    #[arg(long, value_name = "INDEX")]
    validator: usize,
    /// The record file to create. Name it *.records.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Args)]
pub struct ReportArguments {
    /// Record files, or directories to search for *.records.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// Validators that were frozen, killed or cut off, such as 1800000000000:1800000002000:us-east,90-99.
    /// Times are Unix milliseconds; leave END empty if the fault outlasted the records.
    #[arg(long = "outage", value_name = "START:END:VALIDATORS")]
    outages: Vec<String>,
    /// Like --outage, for a fault that leaves the validators in agreement, such as loss or delay.
    #[arg(long = "impairment", value_name = "START:END:VALIDATORS")]
    impairments: Vec<String>,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
}

fn run_deploy(arguments: DeployArguments) -> Result<()> {
    let mut scenario = Scenario::load_by_name(&arguments.scenario)?;
    arguments.network.apply_overrides(&mut scenario)?;
    let mut placements = arguments.placements;
    scenario.validators = placements.len();
    let replacements = scenario.list_replacements()?;
    for retiring in replacements.values() {
        placements.push(placements[*retiring].clone());
    }
    create_deployment(&DeploymentOptions {
        directory: arguments.dir,
        placements,
        joining_count: replacements.len(),
        seed: arguments.seed,
        genesis_time_ms: arguments.genesis_time_ms,
        member_count: arguments
            .members
            .unwrap_or(DEFAULT_MEMBER_COUNT.max(scenario.get_member_count())),
        parameters: scenario.get_chain_parameters(),
        validator_config: scenario.validator_config,
        data_root: arguments.data_root,
        listen_ip: arguments.listen_ip,
        peer_port: arguments.peer_port,
        api_port: arguments.api_port,
    })
}

fn run_report(arguments: &ReportArguments) -> Result<()> {
    let mut history = History::read_files(&arguments.paths)?;
    for (descriptions, is_outage) in [(&arguments.outages, true), (&arguments.impairments, false)] {
        descriptions
            .iter()
            .try_for_each(|text| history.add_described_fault(text, is_outage))?;
    }
    let report = Report::from_history(&history)?;
    print_figures(&report, arguments.json)?;
    report.ensure_no_violations()
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Deploy(arguments) => run_deploy(arguments),
        Command::Prefill {
            data_dir,
            scenario,
            network,
        } => {
            let mut scenario = Scenario::load_by_name(&scenario)?;
            network.apply_overrides(&mut scenario)?;
            prefill_index(&scenario, &data_dir)
        }
        Command::Plan {
            scenario,
            validators,
            timing,
            network,
        } => {
            let mut scenario = Scenario::load_by_name(&scenario)?;
            scenario.validators = validators.unwrap_or(scenario.validators);
            timing.apply_overrides(&mut scenario);
            network.apply_overrides(&mut scenario)?;
            print_line!("{}", scenario.format_plan()?);
            Ok(())
        }
        Command::Run(arguments) => {
            let mut scenario = Scenario::load_by_name(&arguments.scenario)?;
            arguments.timing.apply_overrides(&mut scenario);
            let options = HostOptions {
                executable: arguments
                    .executable
                    .map_or_else(std::env::current_exe, Ok)?,
                directory: arguments.dir,
                validators: arguments.validators.into_iter().collect(),
                scenario,
                start_time_ms: arguments.start_time_ms,
                record_file: arguments.output,
            };
            run_until_signal(async |stop| run_host(options, stop).await)
        }
        Command::Observe { source, duration } => run_until_signal(async |stop| {
            let deployment = Deployment::load_directory(&source.dir)?;
            run_observer(
                &deployment,
                source.validator,
                duration.map(Duration::from_secs),
                &source.output,
                stop,
            )
            .await
        }),
        Command::Audit {
            source,
            from,
            shard,
        } => run_until_signal(async |stop| {
            let deployment = Deployment::load_directory(&source.dir)?;
            run_audit(
                &deployment,
                source.validator,
                from,
                shard,
                &source.output,
                stop,
            )
            .await
        }),
        Command::Report(arguments) => run_report(&arguments),
    }
}
