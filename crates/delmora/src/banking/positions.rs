//! `delmora positions`.

use std::io::{BufWriter, stdout};
use std::path::PathBuf;

use anyhow::Result;
use delmora_banking::output::{OutputFile, has_csv_extension};
use delmora_banking::positions::CyclePositions;
use delmora_banking::reconcile::POSITIONS_OUTPUT;
use delmora_banking::verify::POSITIONS_PROOF_OUTPUT;
use delmora_types::print_diagnostic;

use super::run_until_interrupt;
use super::settlement::ReaderArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cycle [default: the open one].
    #[arg(long, value_name = "N")]
    cycle: Option<u64>,
    /// Also saves the proof as JSON Lines, which `delmora verify` checks offline, or the rows if FILE ends in .csv.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    reader: ReaderArguments,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (network, member) = arguments.reader.load_network()?;
    let is_csv = arguments.output.as_deref().is_some_and(has_csv_extension);
    let kind = match is_csv {
        true => POSITIONS_OUTPUT,
        false => POSITIONS_PROOF_OUTPUT,
    };
    let create_file = |path| OutputFile::create(path, kind);
    let output = arguments.output.as_deref().map(create_file).transpose()?;
    let work = async {
        let client = network.start_client()?;
        let mut positions = CyclePositions::fetch_proof(&client, member, arguments.cycle).await?;
        if let Some(mut file) = output {
            match is_csv {
                true => positions.build_positions()?.write_csv(None, &mut file),
                false => (positions.write_proof((&client, &network.verifier), &mut file)).await,
            }?;
            file.commit()?;
        }
        Ok(positions)
    };
    let positions = run_until_interrupt(work, "interrupted")?;
    print_diagnostic!("{}", positions.describe_coverage()?);
    (positions.build_positions()?).write_csv(None, BufWriter::new(stdout()))
}
