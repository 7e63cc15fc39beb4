//! `delmora load`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use delmora_testbed::deployment::Deployment;
use delmora_testbed::load::{LoadOptions, run_load};
use delmora_testbed::report::print_figures;
use delmora_testbed::scenario::Scenario;
use delmora_testbed::{Shard, run_until_signal};

use super::scenario_arguments::LoadOverrides;

#[derive(Args)]
pub struct Arguments {
    /// The directory of `delmora devnet` or `delmora testbed deploy`.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// The scenario whose load to run: a built-in name or a file. Its faults are not injected.
    #[arg(long, default_value = "healthy")]
    scenario: String,
    /// Run only the banks whose home validator's index is I modulo K, or with --region, part I of K of that region's banks.
    #[arg(long, value_name = "I/K", default_value = "0/1")]
    shard: Shard,
    /// Run only the banks of this region.
    #[arg(long)]
    region: Option<String>,
    /// The Unix time at which all shards start [default: now].
    #[arg(long)]
    start_time_ms: Option<u64>,
    /// Create this record file, for `delmora testbed report`.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print the figures as one line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    load: LoadOverrides,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let deployment = Deployment::load_directory(&arguments.dir)?;
    let mut scenario = Scenario::load_by_name(&arguments.scenario)?;
    scenario
        .load
        .limit_bank_count(deployment.genesis.get_members().len());
    arguments.load.apply_overrides(&mut scenario);
    let options = LoadOptions {
        scenario,
        seed: arguments.load.choose_seed(),
        start_time_ms: arguments.start_time_ms,
        shard: arguments.shard,
        region: arguments.region,
        record_file: arguments.output,
    };
    let figures = run_until_signal(async |stop| run_load(&deployment, options, stop).await)?;
    print_figures(&figures, arguments.json)
}
