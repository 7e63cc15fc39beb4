//! What `delmora blocks` and `delmora statement` share.

use std::fs::File;
use std::io::{self, ErrorKind, Write, stdout};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use delmora_banking::export::{Coverage, ExportFormat};
use delmora_banking::output::{OutputFile, OutputKind, has_csv_extension};
use delmora_banking::range::Range;
use delmora_types::print_diagnostic;
use tokio::signal::unix::{SignalKind, signal};

use super::{RangeArguments, run_until_interrupt};

#[derive(Args)]
pub struct ExportArguments {
    /// Waits for new blocks until SIGINT. Without --from, it starts at the next block.
    #[arg(long)]
    follow: bool,
    /// The output format [default: csv if --output ends in .csv, otherwise jsonl].
    #[arg(long)]
    format: Option<Format>,
    /// Writes to this file instead of standard output. It appears when it is complete, or grows with --follow.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    range: RangeArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// With proofs, for `delmora verify`.
    Jsonl,
    /// The transfers that take effect, for spreadsheets.
    Csv,
}

/// Completes on the signal that ends a followed `range`, also if that arrives before the first poll.
pub fn wait_for_stop(range: Range) -> impl Future<Output = io::Result<()>> {
    let listener = range.follow.then(|| signal(SignalKind::interrupt()));
    async {
        match listener {
            Some(listener) => listener?.recv().await,
            None => std::future::pending().await,
        };
        Ok(())
    }
}

/// Returns whether `output` is a file or a pipe, as opposed to a terminal or `/dev/null`.
fn can_save_output(output: BorrowedFd<'_>) -> bool {
    (output
        .try_clone_to_owned()
        .and_then(|descriptor| File::from(descriptor).metadata()))
    .is_ok_and(|metadata| !metadata.file_type().is_char_device())
}

impl ExportArguments {
    /// Runs `export` on the chosen output. A file has `json_kind` or `csv_kind`.
    pub fn run_export(
        self,
        [json_kind, csv_kind]: [OutputKind; 2],
        export: impl AsyncFnOnce(Range, ExportFormat, &mut dyn Write) -> Result<Coverage>,
    ) -> Result<()> {
        let range = Range {
            waits_for_anchors: self.output.is_some() || can_save_output(stdout().as_fd()),
            ..self.range.into_range(self.follow)
        };
        let is_csv_name = self.output.as_deref().is_some_and(has_csv_extension);
        let (format, kind) = match (self.format, is_csv_name) {
            (Some(Format::Csv), _) | (None, true) => (ExportFormat::Csv, csv_kind),
            _ => (ExportFormat::JsonLines, json_kind),
        };
        let write_output =
            |writer: &mut dyn Write, interrupt_message: &'static str| match range.follow {
                true => tokio::runtime::Runtime::new()?.block_on(export(range, format, writer)),
                false => run_until_interrupt(export(range, format, writer), interrupt_message),
            };
        let result = match self.output {
            Some(path) if range.follow => {
                // The earlier file is kept, because the new one replaces it before it has content.
                let mut file = OutputFile::create(
                    &path,
                    OutputKind {
                        is_evidence: true,
                        ..kind
                    },
                )?
                .commit()?;
                let coverage = write_output(&mut file, "interrupted")?;
                file.sync_all()?;
                Ok(coverage)
            }
            Some(path) => {
                let mut file = OutputFile::create(&path, kind)?;
                let coverage = write_output(&mut file, "interrupted; no file was written")?;
                file.commit().map(|_| coverage)
            }
            None => write_output(&mut stdout(), "interrupted"),
        };
        match result {
            // The reader, such as `head`, has all that it needs.
            Err(error)
                if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {}
            result => print_diagnostic!("verified {}", result?),
        }
        Ok(())
    }
}
