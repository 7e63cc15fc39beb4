//! The `delmora` binary: argument parsing and dispatch.

// These macros panic if the stream fails; see `delmora_types::console`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod banking;
mod configuration;
mod diagnostics;
mod gateway;
mod genesis;
mod init;
mod keygen;
mod logging;
mod observer;
mod operator_request;
mod stored_archive;
#[cfg(feature = "testbed")]
mod testbed_commands;
mod validator;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use delmora_banking::error::{Inconclusive, OutcomeOpen};
use delmora_types::console::get_output_error;
use delmora_types::print_diagnostic;

/// Byzantine fault tolerant agreement for the Delmora Settlement Network.
#[derive(Parser)]
#[command(version, arg_required_else_help = true)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: logging::LogArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Creates a validator's data directory, once, before its first start.
    ///
    /// It states that the key has never signed. Using it after a lost disk can fork the chain.
    Init(init::Arguments),
    /// Runs one validator until SIGINT or SIGTERM.
    Validator(validator::Arguments),
    /// Runs an observer, which follows the chain without a key and serves the read API, until SIGINT or SIGTERM.
    Observer(observer::Arguments),
    /// Confirms to a running validator that its disk is current and its clock is right.
    ///
    /// Use it only when /readyz prints this command, and make the comparisons that it names first:
    /// after a restore of snapshots it can fork the chain, and a wrong time cannot be taken back.
    Resume(operator_request::ResumeArguments),
    /// Makes a running validator sign although it lost state, if the chain is halted.
    ///
    /// Use it only when more than f validators lost their disks, and read the runbook in
    /// docs/operations.md first: it can fork the chain.
    OverrideSigningFloor(operator_request::OverrideArguments),
    /// Shows every validator's finalized slot, release and readiness. It exits with 1 unless all are ready.
    Status(diagnostics::StatusArguments),
    /// Shows a slot's deciding view, failed leaders, missing voters and stage times.
    Slot(diagnostics::SlotArguments),
    /// Submits transfers and looks them up.
    #[command(subcommand)]
    Transfer(banking::transfer::Command),
    /// Runs a bank's ISO 20022 gateway, and checks messages.
    #[command(subcommand)]
    Gateway(gateway::Command),
    /// Exports or follows the verified transfers that one member sent and received.
    Statement(banking::statement::Arguments),
    /// Exports or follows verified blocks.
    Blocks(banking::blocks::Arguments),
    /// Totals a slot or time range per member and currency, or compares it with a bank's file. Repeat it to resume after an interruption.
    Reconcile(banking::reconcile::Arguments),
    /// Prints the certified net positions of a settlement cycle, without reading blocks.
    Positions(banking::positions::Arguments),
    /// Shows and sets net debit caps, and closes and settles cycles.
    #[command(subcommand)]
    Settlement(banking::settlement::Command),
    /// Verifies data directories, exports, statements, positions or receipts offline, or compares running validators.
    Verify(banking::verify::Arguments),
    /// Shows and changes the members, validators, parameters and protocol version.
    #[command(subcommand)]
    Configuration(configuration::Command),
    /// Creates a secret key file and its signed entry, for the genesis ceremony or a change.
    Keygen(keygen::Arguments),
    /// The steps of the genesis ceremony.
    Genesis(genesis::Arguments),
    #[cfg(feature = "testbed")]
    #[command(flatten)]
    Testbed(testbed_commands::Command),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let is_server = matches!(
        arguments.command,
        Command::Validator(_)
            | Command::Observer(_)
            | Command::Gateway(gateway::Command::Run { .. })
    );
    let result = logging::start_logging(arguments.log, is_server);
    // The exit status of `transfer` describes its rows, so that no job pays them in another way.
    let requires_output = !matches!(arguments.command, Command::Transfer(_));
    let result = result.and_then(|()| run_command(arguments.command));
    let output_error = get_output_error();
    if let Some(error) = output_error {
        print_diagnostic!("cannot write to standard output: {error}; the lines are above");
    }
    match result {
        Ok(()) if requires_output && output_error.is_some() => ExitCode::FAILURE,
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_diagnostic!("error: {error:#}");
            match !is_server && is_inconclusive(&error) {
                true => OutcomeOpen::EXIT_STATUS.into(),
                false => ExitCode::FAILURE,
            }
        }
    }
}

/// Exit status 1 reports an invalid file, a difference or a refused record. It never reports an
/// outage, a refused certificate, an interruption or a missing proof.
fn is_inconclusive(error: &anyhow::Error) -> bool {
    use delmora_client::Error::{Unauthorized, Unavailable};
    matches!(
        error.downcast_ref(),
        Some(Unavailable { .. } | Unauthorized { .. })
    ) || error.is::<Inconclusive>()
        || error.is::<OutcomeOpen>()
        || error.is::<configuration::FaultMarginUnconfirmed>()
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => init::run_command(arguments),
        Command::Validator(arguments) => validator::run_command(arguments),
        Command::Observer(arguments) => observer::run_command(arguments),
        Command::OverrideSigningFloor(arguments) => operator_request::run_override(arguments),
        Command::Resume(arguments) => operator_request::run_resume(arguments),
        Command::Status(arguments) => diagnostics::run_status(arguments),
        Command::Slot(arguments) => diagnostics::run_slot(arguments),
        Command::Transfer(command) => banking::transfer::run_command(command),
        Command::Gateway(command) => gateway::run_command(command),
        Command::Statement(arguments) => banking::statement::run_command(arguments),
        Command::Blocks(arguments) => banking::blocks::run_command(arguments),
        Command::Reconcile(arguments) => banking::reconcile::run_command(arguments),
        Command::Positions(arguments) => banking::positions::run_command(arguments),
        Command::Settlement(command) => banking::settlement::run_command(command),
        Command::Verify(arguments) => banking::verify::run_command(arguments),
        Command::Configuration(command) => configuration::run_command(command),
        Command::Keygen(arguments) => keygen::run_command(arguments),
        Command::Genesis(arguments) => genesis::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Testbed(command) => testbed_commands::run_command(command),
    }
}
