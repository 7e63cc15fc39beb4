//! `delmora genesis`.

use std::path::PathBuf;

use anyhow::Context;
use delmora_banking::settlement::parse_cap;
use delmora_ceremony::{
    CeremonyKey, Exchange, Roster, confirm_genesis, create_dealing, create_roster, finish_ceremony,
};
use delmora_types::settlement::{InitialCap, InitialSettlement};
use delmora_types::{Parameters, PublicKey, print_diagnostic, print_line};

pub const DEFAULT_KEY_FILE: &str = "ceremony-key.json";
/// A shorter window would expire transfers during an ordinary failover.
pub const MIN_DEDUPLICATION_WINDOW_MS: u64 = 20_000;
const DEFAULTS: Parameters = Parameters::new(0);

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of public ceremony files.
    #[arg(long, global = true, default_value = "exchange")]
    exchange_dir: PathBuf,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Step 1, once: fixes the parameters and the list of entries.
    Roster {
        /// The start of slot 1, with an offset, such as 2027-03-01T09:00:00Z.
        #[arg(long)]
        genesis_time: jiff::Timestamp,
        /// The time between slots.
        #[arg(long, default_value_t = DEFAULTS.slot_interval_ms)]
        slot_interval_ms: u64,
        /// The limit on a block's size.
        #[arg(long, default_value_t = DEFAULTS.max_block_bytes)]
        max_block_bytes: usize,
        /// The number of slots that may be undecided at once.
        #[arg(long, default_value_t = DEFAULTS.window)]
        window: u64,
        /// The number of backup leaders before the first coin view.
        #[arg(long, default_value_t = DEFAULTS.backup_views)]
        backup_views: u32,
        /// The length of the range in which a dated id can take effect. It bounds every deadline and never changes.
        #[arg(long, default_value_t = Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS, value_parser = clap::value_parser!(u64).range(MIN_DEDUPLICATION_WINDOW_MS..))]
        deduplication_window_ms: u64,
        /// How many ids that are not dated each member may use, until a change sets another quota [default: 32000000].
        #[arg(long, value_name = "COUNT")]
        permanent_id_quota: Option<u64>,
        /// The public key of `delmora keygen agent`, whose holder sets caps and closes and settles cycles.
        #[arg(long, value_name = "PUBLIC_KEY")]
        settlement_agent: Option<PublicKey>,
        /// Enforces net debit caps from the first slot, and gives every member this public first cap. May be repeated.
        #[arg(long, value_name = "CURRENCY=AMOUNT", value_parser = parse_cap, requires = "settlement_agent")]
        net_debit_cap: Vec<InitialCap>,
    },
    /// Step 2, every operator: publishes its contribution to the coin key.
    Deal(KeyArgument),
    /// Step 3, every operator: verifies all dealings and signs the network_id.
    Confirm(KeyArgument),
    /// Step 4, everyone: verifies all confirmations and writes genesis.json and validator-key.json.
    Finish {
        #[command(flatten)]
        key: KeyArgument,
        /// Writes only genesis.json and needs no key: for members and auditors.
        #[arg(long, conflicts_with = "key_file")]
        observer: bool,
        /// The directory of the written files.
        #[arg(long, default_value = ".")]
        output_dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct KeyArgument {
    /// The file created by `delmora keygen validator`.
    #[arg(long, default_value = DEFAULT_KEY_FILE)]
    key_file: PathBuf,
}

/// The coordinator or the channel can change `parameters`, so everyone checks them.
fn print_parameters(parameters: &Parameters) -> anyhow::Result<()> {
    let settlement = parameters.settlement.as_ref();
    let agent = settlement.and_then(|settlement| settlement.terms.agent_public_key);
    let agent = agent.map_or("none".into(), |key| key.to_string());
    print_diagnostic!("settlement_agent {agent}");
    print_diagnostic!("parameters {}", serde_json::to_string(parameters)?);
    Ok(())
}

fn print_roster(roster: &Roster) -> anyhow::Result<()> {
    print_line!("roster_id {}", roster.get_id());
    print_line!("validators {}", roster.validator_count());
    print_line!("members {}", roster.member_count());
    print_line!("protocol_version {}", roster.get_protocol_version());
    print_parameters(roster.get_genesis_parameters())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let exchange = Exchange::new(arguments.exchange_dir);
    match arguments.step {
        Step::Roster {
            genesis_time,
            slot_interval_ms,
            max_block_bytes,
            window,
            backup_views,
            deduplication_window_ms,
            permanent_id_quota,
            settlement_agent,
            net_debit_cap,
        } => {
            let genesis_time_ms = u64::try_from(genesis_time.as_millisecond())
                .ok()
                .context("--genesis-time is before 1970")?;
            let parameters = Parameters {
                permanent_id_quota,
                settlement: settlement_agent
                    .map(|key| InitialSettlement::new(key, net_debit_cap).into()),
                // A change can appoint an agent later, but cannot add this rule.
                salts_agent_records: true,
                genesis_time_ms,
                slot_interval_ms,
                max_block_bytes,
                window,
                backup_views,
                deduplication_window_ms: Some(deduplication_window_ms),
            };
            print_roster(&create_roster(&exchange, parameters)?)?;
        }
        Step::Deal(argument) => {
            let (key, roster) = (
                CeremonyKey::load(&argument.key_file)?,
                exchange.load_roster()?,
            );
            let index = create_dealing(&exchange, &roster, &key)?;
            print_roster(&roster)?;
            print_line!("validator_index {index}");
        }
        Step::Confirm(argument) => {
            let network_id = confirm_genesis(&exchange, &CeremonyKey::load(&argument.key_file)?)?;
            print_line!("network_id {network_id}");
        }
        Step::Finish {
            key,
            observer,
            output_dir,
        } => {
            let key = (!observer)
                .then(|| CeremonyKey::load(&key.key_file))
                .transpose()?;
            let genesis = finish_ceremony(&exchange, key.as_ref(), &output_dir)?;
            print_parameters(genesis.get_parameters())?;
            print_line!("network_id {}", genesis.get_network_id());
        }
    }
    Ok(())
}
