//! `delmora blocks`.

use std::future::pending;
use std::io::{self, ErrorKind, stdout};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use delmora_banking::export::{ExportFormat, export_blocks};
use delmora_banking::output::OutputFile;

use super::{NetworkArguments, RangeArguments, run_until_interrupt};

#[derive(Args)]
pub struct Arguments {
    /// Waits for new blocks until SIGINT. Without --from, it starts at the next block.
    #[arg(long, conflicts_with = "output")]
    follow: bool,
    /// The output format [default: csv if --output ends in .csv, otherwise jsonl].
    #[arg(long)]
    format: Option<Format>,
    /// Writes to this file, which appears only when complete, instead of standard output.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// Whole blocks with proofs, for `delmora verify`.
    Jsonl,
    /// The transfers that take effect, for spreadsheets.
    Csv,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (network, range) = (
        arguments.network.load_network()?,
        arguments.range.into_range(arguments.follow),
    );
    let has_csv_extension = arguments
        .output
        .as_ref()
        .and_then(|path| path.extension())
        .is_some_and(|extension| extension.eq_ignore_ascii_case("csv"));
    let format = match (arguments.format, has_csv_extension) {
        (Some(Format::Csv), _) | (None, true) => ExportFormat::Csv,
        _ => ExportFormat::JsonLines,
    };
    let result = if let Some(path) = arguments.output {
        let mut file = OutputFile::create(&path, format.get_output_kind())?;
        let coverage = run_until_interrupt(
            export_blocks(&network, range, format, &mut file, pending::<()>()),
            "interrupted; no file was written",
        )?;
        file.commit().map(|()| coverage)
    } else if range.follow {
        tokio::runtime::Runtime::new()?.block_on(export_blocks(
            &network,
            range,
            format,
            stdout(),
            tokio::signal::ctrl_c(),
        ))
    } else {
        run_until_interrupt(
            export_blocks(&network, range, format, stdout(), pending::<()>()),
            "interrupted",
        )
    };
    match result {
        // The reader, such as `head`, has all that it needs.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {}
        result => eprintln!("verified {}", result?),
    }
    Ok(())
}
