//! `delmora resume` and `delmora override-signing-floor`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use delmora_node::{Config, OperatorRequest, Resume, send_operator_request};
use delmora_types::{Hash, Slot, print_line};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct ResumeArguments {
    /// The running validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The validator's finalized_slot.
    slot: u64,
    /// The chain hash of SLOT, in hexadecimal.
    chain_hash: Hash,
    /// The present time by an independent clock, such as 2027-01-31T09:30:00Z.
    time: jiff::Timestamp,
}

#[derive(Args)]
pub struct OverrideArguments {
    /// The running validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The finalized_slot of the halted chain.
    slot: u64,
}

fn send_request(config_file: &Path, request: OperatorRequest, failure: &str) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    send_operator_request(&config.data_dir, request, REQUEST_TIMEOUT)
        .with_context(|| format!("{failure} on data_dir {}", config.data_dir.display()))
}

pub fn run_resume(arguments: ResumeArguments) -> anyhow::Result<()> {
    let resume = Resume {
        slot: Slot(arguments.slot),
        chain_hash: arguments.chain_hash,
        time_ms: u64::try_from(arguments.time.as_millisecond()).unwrap_or(0),
    };
    let request = OperatorRequest::Resume(resume);
    send_request(&arguments.config, request, "nothing was resumed")?;
    print_line!(
        "the validator accepted slot {} and the time; check its /readyz",
        resume.slot
    );
    Ok(())
}

pub fn run_override(arguments: OverrideArguments) -> anyhow::Result<()> {
    let slot = Slot(arguments.slot);
    let request = OperatorRequest::OverrideSigningFloor(slot);
    send_request(&arguments.config, request, "nothing was overridden")?;
    print_line!("the validator received the override at slot {slot}; check its /readyz");
    Ok(())
}
