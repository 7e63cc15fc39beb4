//! The commands of the `testbed` feature: test networks, load and fault injection.

mod bench;
mod devnet;
mod load;
mod scenario_arguments;
mod testbed;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Creates or resumes a local network and runs it until SIGINT or SIGTERM.
    Devnet(devnet::Arguments),
    /// Submits open-loop load to a running network and reports its latency.
    Load(load::Arguments),
    /// Runs a scenario on a temporary local network, checks the promises and reports the figures.
    Bench(bench::Arguments),
    /// The steps of a benchmark on real machines.
    #[command(subcommand)]
    Testbed(testbed::Command),
    /// Runs one link proxy worker. Started by `devnet` and `bench`.
    #[command(hide = true)]
    LinkProxy,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Devnet(arguments) => devnet::run_command(arguments),
        Command::Load(arguments) => load::run_command(arguments),
        Command::Bench(arguments) => bench::run_command(arguments),
        Command::Testbed(command) => testbed::run_command(command),
        Command::LinkProxy => Ok(delmora_link_proxy::run_worker()?),
    }
}
