//! `delmora bench`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use delmora_testbed::bench::{BenchOptions, run_bench};
use delmora_testbed::report::print_figures;
use delmora_testbed::run_until_signal;
use delmora_testbed::scenario::{Scenario, list_built_in_names};

use super::scenario_arguments::{LoadOverrides, NetworkOverrides};

#[derive(Args)]
pub struct Arguments {
    #[arg(help = format!("A scenario file, or one of: {}", list_built_in_names()))]
    scenario: String,
    /// Number of validators.
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// Pin each validator to this many cores of its own, and the load to the rest; 0 shares all cores.
    #[arg(long, value_name = "COUNT")]
    cores_per_validator: Option<usize>,
    /// The region that fails, in scenarios with a fault_region.
    #[arg(long, value_name = "REGION")]
    fault_region: Option<String>,
    /// Where to keep the validators' data during the run [default: the temporary directory].
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
    /// Keep the record file and the validators' logs in this directory.
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    load: LoadOverrides,
    #[command(flatten)]
    network: NetworkOverrides,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let mut scenario = Scenario::load_by_name(&arguments.scenario)?;
    scenario.validators = arguments.validators.unwrap_or(scenario.validators);
    scenario.cores_per_validator = arguments
        .cores_per_validator
        .unwrap_or(scenario.cores_per_validator);
    arguments.load.apply_overrides(&mut scenario);
    arguments.network.apply_overrides(&mut scenario)?;
    if let Some(region) = &arguments.fault_region {
        scenario.set_fault_region(region)?;
    }
    let options = BenchOptions {
        executable: std::env::current_exe()?,
        scenario,
        seed: arguments.load.choose_seed(),
        work_directory: arguments.work_dir,
        output_directory: arguments.output_dir,
    };
    let report = run_until_signal(async |stop| run_bench(options, stop).await)?;
    print_figures(&report, arguments.json)?;
    report.ensure_no_violations()
}
