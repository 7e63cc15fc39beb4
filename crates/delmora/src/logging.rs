//! The log options that every command shares.

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use delmora_node::QueuedStderr;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArguments {
    /// The format of the log on standard error.
    #[arg(long, global = true, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// A level, or levels by module, such as "warn,delmora_network=debug".
    #[arg(long, global = true, env = "RUST_LOG", default_value = "info")]
    log_filter: Targets,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// With `is_non_blocking`, lines are dropped while the reader of standard error stalls.
pub fn start_logging(arguments: LogArguments, is_non_blocking: bool) -> anyhow::Result<()> {
    let writer = if is_non_blocking {
        let writer = QueuedStderr::start()?;
        BoxMakeWriter::new(move || writer)
    } else {
        BoxMakeWriter::new(io::stderr)
    };
    // A full disk under the log file must not end the process.
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .log_internal_errors(false);
    let layer = match arguments.log_format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer)
        .with(arguments.log_filter)
        .init();
    Ok(())
}
