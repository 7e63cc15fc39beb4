//! Commands for banks and settlement officers, and the arguments that they share.

pub mod blocks;
mod export;
mod file_verifier;
pub mod positions;
pub mod reconcile;
pub mod settlement;
pub mod statement;
pub mod transfer;
pub mod verify;
mod verify_validators;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use delmora_banking::amount::DecimalSeparator;
use delmora_banking::error::Inconclusive;
use delmora_banking::input::InputOptions;
use delmora_banking::network::{LOCAL_STATE_DIRECTORY, Network, get_default_state_directory};
use delmora_banking::range::Range;
use delmora_banking::time::TimeMs;
use delmora_client::ProofVerifier;
use delmora_types::{Genesis, MemberId, Slot};

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// The directory of a running `delmora devnet`.
    #[arg(
        long,
        value_name = "DIR",
        default_value = "devnet",
        conflicts_with = "config"
    )]
    devnet: PathBuf,
    /// A bank's TOML file that names genesis, its key and the validators (docs/banks.md).
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// How long to retry a transfer or a read.
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

impl NetworkArguments {
    /// Like [`Self::load_network`], with the configuration that the validators prove now.
    pub fn load_current_network(&self) -> Result<Network> {
        let network = self.load_network()?;
        update_configuration(&network)?;
        Ok(network)
    }

    pub fn load_network(&self) -> Result<Network> {
        let mut network = match &self.config {
            Some(path) => Network::from_config_file(path)?,
            None if self.devnet.exists() => Network::from_devnet(&self.devnet)?,
            None => bail!(
                "directory {} does not exist; start `delmora devnet`, or pass --devnet DIR or --config FILE",
                self.devnet.display()
            ),
        };
        network.set_timeout(Duration::from_secs(self.timeout.into()));
        Ok(network)
    }
}

/// It installs no handler of SIGINT, which would stay installed while nothing listens.
fn update_configuration(network: &Network) -> Result<()> {
    let fetch = async { Ok(network.start_client()?.fetch_configuration().await?) };
    tokio::runtime::Runtime::new()?.block_on(fetch).map(drop)
}

/// For commands with an argument group `offline`.
#[derive(Args)]
pub struct OfflineArguments {
    /// The trusted genesis [default: that of --config or --devnet].
    #[arg(long, value_name = "FILE", requires = "offline", conflicts_with_all = ["config", "devnet"])]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    pub network: NetworkArguments,
}

impl OfflineArguments {
    /// Returns whether --genesis replaces the network.
    pub fn is_offline(&self) -> bool {
        self.genesis.is_some()
    }

    /// Returns the genesis with the stored configurations. It also works on a stopped devnet.
    pub fn load_verifier(&self) -> Result<Arc<ProofVerifier>> {
        let genesis = match (&self.genesis, &self.network.config) {
            (Some(path), _) => Genesis::load(path)?,
            (None, Some(path)) => return Ok(Network::from_config_file(path)?.verifier),
            (None, None) => Genesis::load(self.network.devnet.join("genesis.json"))
                .context("pass --genesis FILE, --devnet DIR or --config FILE")?,
        };
        Ok(ProofVerifier::open(genesis, &self.get_state_directory())?.into())
    }

    /// Returns the state directory of a run without --config.
    fn get_state_directory(&self) -> PathBuf {
        match self.genesis {
            Some(_) => get_default_state_directory(),
            None => self.network.devnet.join(LOCAL_STATE_DIRECTORY),
        }
    }
}

#[derive(Args)]
#[command(next_help_heading = "Transfer files")]
struct InputArguments {
    /// The paying member [default: the configured key's member, or a devnet's first].
    #[arg(long, value_name = "ID")]
    member: Option<u32>,
    /// The date of the transfer, or of a file without a date column: 2027-01-06 (UTC) or 2027-01-06T09:00:00+01:00.
    ///
    /// Nothing is sent before it, and it fixes the deadline. Keep it in every repeat.
    #[arg(long)]
    date: Option<TimeMs>,
    /// The unique name of a file whose rows have no id, such as payroll-2027-01.
    #[arg(long, value_name = "NAME")]
    batch_id: Option<String>,
    /// Resolves amounts such as 1,234.
    #[arg(long, value_name = "point|comma")]
    decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: utf-8].
    #[arg(long, value_name = "LABEL")]
    encoding: Option<String>,
    /// Skips a column. May be repeated.
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// States that references such as 000777 and 777 name the same payment.
    #[arg(long)]
    ignore_leading_zeros: bool,
    /// States that no id names two payments, so that an equal payment under another deadline is the row's own.
    #[arg(long)]
    unique_ids: bool,
    /// Refuses the file unless it has this many transfer rows.
    #[arg(long, value_name = "N")]
    expected_rows: Option<usize>,
    /// Refuses the file unless its amounts have this sum, in major units of any currency.
    #[arg(long, value_name = "AMOUNT")]
    control_sum: Option<String>,
}

impl InputArguments {
    /// Returns whether `argument` is one of these options.
    fn has_argument(argument: &clap::Arg) -> bool {
        let command = Self::augment_args(clap::Command::new("input"));
        (command.get_arguments()).any(|other| other.get_id() == argument.get_id())
    }

    /// Returns the options for rows that are looked up and not paid.
    fn into_options(self, network: &Network) -> InputOptions {
        self.into_member_options(network.get_default_member())
    }

    fn into_member_options(self, default_member: Option<MemberId>) -> InputOptions {
        InputOptions {
            member: self.member.map(MemberId).or(default_member),
            date_ms: self.date.map(|date| date.0),
            batch_id: self.batch_id,
            decimal_separator: self.decimal_separator,
            encoding: self.encoding,
            ignored_columns: self.ignore_column,
            ignores_leading_zeros: self.ignore_leading_zeros,
            is_lookup: true,
            is_submission: false,
            has_unique_ids: self.unique_ids,
            is_comparison: false,
            includes_incoming: false,
            accepts_unknown_members: false,
            previous_date_ms: None,
            expected_row_count: self.expected_rows,
            control_sum: self.control_sum,
        }
    }
}

#[derive(Args)]
#[command(next_help_heading = "Range")]
struct RangeArguments {
    /// The first slot [default: 1].
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// The last slot, included [default: the finalized slot].
    #[arg(long, value_name = "SLOT")]
    to: Option<u64>,
    /// The lowest block timestamp: 2027-01-06T09:00:00+01:00, or a date in UTC.
    #[arg(long, value_name = "TIME")]
    from_time: Option<TimeMs>,
    /// The end of the block timestamps, excluded.
    #[arg(long, value_name = "TIME")]
    to_time: Option<TimeMs>,
}

impl RangeArguments {
    fn into_range(self, follow: bool) -> Range {
        Range {
            from_slot: self.from.map(Slot),
            to_slot: self.to.map(Slot),
            from_time: self.from_time,
            to_time: self.to_time,
            follow,
            waits_for_anchors: false,
        }
    }
}

/// Runs `work` on a new runtime. SIGINT drops it, which removes incomplete output files, and fails with `interrupt_message`
/// as [`Inconclusive`].
pub fn run_until_interrupt<T>(
    work: impl Future<Output = Result<T>>,
    interrupt_message: impl Display,
) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => bail!(Inconclusive(interrupt_message.to_string())),
            result = work => result,
        }
    });
    // A blocking task of `work` may still wait for its input or a lock.
    runtime.shutdown_background();
    result
}
