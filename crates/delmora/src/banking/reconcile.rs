//! `delmora reconcile`.

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Arg, Args};
use delmora_banking::error::UnknownMemberError;
use delmora_banking::input::{InputOptions, TransferFile};
use delmora_banking::output::OutputFile;
use delmora_banking::reconcile::{
    Comparison, ComparisonCounts, POSITIONS_OUTPUT, reconcile_member, reconcile_range,
};
use delmora_types::{MemberId, print_diagnostic};

use super::{
    InputArguments, NetworkArguments, RangeArguments, run_until_interrupt, update_configuration,
};

#[derive(Args)]
#[command(mut_args(require_compared_file))]
pub struct Arguments {
    /// Writes the positions to this CSV file instead of standard output. --member limits them to one member.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Compares the range with a member's own transfer file and prints the differences instead of the positions.
    #[arg(long, value_name = "FILE")]
    compare: Option<PathBuf>,
    /// The compared file also lists the transfers that the member received.
    #[arg(long, requires = "compare")]
    incoming: bool,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// The options of a transfer file have no effect without one. `--member` also selects the positions.
fn require_compared_file(argument: Arg) -> Arg {
    match InputArguments::has_argument(&argument) && argument.get_id() != "member" {
        true => argument.requires("compare"),
        false => argument,
    }
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let network = arguments.network.load_network()?;
    let configuration_update = update_configuration(&network);
    let only_member = arguments.input.member.map(MemberId);
    let options = InputOptions {
        is_comparison: true,
        includes_incoming: arguments.incoming,
        ..arguments.input.into_options(&network)
    };
    let file = arguments
        .compare
        .as_ref()
        .map(|path| TransferFile::read(path, &network.get_configuration(), &options))
        .transpose();
    // An invalid file is reported in an outage too, unless a later configuration may make it valid.
    let file = match file {
        Err(error) if !error.is::<UnknownMemberError>() => return Err(error),
        file => file,
    };
    configuration_update?;
    if let Some(member) = only_member {
        ensure!(
            network
                .get_configuration()
                .find_member_index(member)
                .is_some(),
            "--member {member} does not exist"
        );
    }
    let file = file?;
    let output = arguments
        .output
        .map(|path| OutputFile::create(&path, POSITIONS_OUTPUT))
        .transpose()?;
    let mut differences = stdout();
    let comparison = match &file {
        Some(file) => {
            let member = options
                .member
                .context("--compare needs --member, because the config file has no key_file")?;
            Some(Comparison::new(
                &network,
                file,
                member,
                arguments.incoming,
                &mut differences as &mut dyn Write,
            )?)
        }
        None => None,
    };
    // The positions of all members need whole blocks.
    let member = only_member.or(options
        .member
        .filter(|_| file.is_some() && output.is_none()));
    let range = arguments.range.into_range(false);
    let reconciling = async {
        match member {
            Some(member) => reconcile_member(&network, member, range, comparison).await,
            None => reconcile_range(&network, range, comparison).await,
        }
    };
    let result = run_until_interrupt(reconciling, "interrupted")?;
    if let Some(mut output) = output {
        result.positions.write_csv(only_member, &mut output)?;
        output.commit()?;
    } else if file.is_none() {
        result.positions.write_csv(only_member, stdout())?;
    }
    print_diagnostic!("verified {}", result.coverage);
    result
        .positions
        .describe_gross_totals()
        .iter()
        .for_each(|line| print_diagnostic!("{line}"));
    if let Some(ComparisonCounts {
        matched,
        missing,
        extra,
        different,
    }) = result.comparison
    {
        print_diagnostic!(
            "matched: {matched}, missing: {missing}, extra: {extra}, different: {different}"
        );
        ensure!(
            missing + extra + different == 0,
            "the file differs from the ledger"
        );
    }
    Ok(())
}
