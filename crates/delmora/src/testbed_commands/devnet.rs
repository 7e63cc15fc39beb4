//! `delmora devnet`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use delmora_banking::settlement::parse_cap;
use delmora_testbed::devnet::{DevnetOptions, run_devnet};
use delmora_testbed::run_until_signal;
use delmora_testbed::scenario::Scenario;
use delmora_types::settlement::InitialCap;

use super::scenario_arguments::NetworkOverrides;

#[derive(Args)]
pub struct Arguments {
    /// The network's directory. If it holds a network, that network is resumed.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Number of validators [default: 4].
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// Number of observers, from which the commands then read history [default: as many as DIR has].
    #[arg(long, value_name = "K")]
    observers: Option<usize>,
    /// Number of member banks [default: 201].
    #[arg(long, value_name = "M")]
    members: Option<u32>,
    /// Validator i serves its API on port P+i and its peers on P+N+i, and observer i on P+2N+i [default: free ports].
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// The period in which a dated id is valid, and the longest deadline [default: 72 hours].
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u64).range(crate::genesis::MIN_DEDUPLICATION_WINDOW_MS..))]
    deduplication_window_ms: Option<u64>,
    /// How many ids other than UUIDv7s each member may use; payments stop at 7/8 of it [default: 32 million].
    #[arg(long, value_name = "COUNT")]
    permanent_id_quota: Option<u64>,
    /// Gives every member this net debit cap, and writes the settlement agent's key to DIR/agent-key.json. May be repeated.
    #[arg(long, value_name = "CURRENCY=AMOUNT", value_parser = parse_cap)]
    net_debit_cap: Vec<InitialCap>,
    /// Runs an ISO 20022 gateway for each of the first G members [default: as many as DIR was created with].
    #[arg(long, value_name = "G")]
    gateways: Option<usize>,
    /// The gateway of member i listens on port P+i [default: free ports].
    #[arg(long, value_name = "P")]
    gateway_port: Option<u16>,
    /// Add the delays between the four reference regions.
    #[arg(long)]
    wan: bool,
    /// Submit 25 transfers a second and print each finalized block.
    #[arg(long)]
    demo: bool,
    #[command(flatten)]
    network: NetworkOverrides,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    delmora_node::ignore_auxiliary_signals()?;
    let mut scenario = Scenario::default();
    arguments.network.apply_overrides(&mut scenario)?;
    let options = DevnetOptions {
        executable: std::env::current_exe()?,
        directory: arguments.dir,
        validator_count: arguments.validators,
        observer_count: arguments.observers,
        member_count: arguments.members,
        backup_views: scenario.parameters.backup_views,
        max_block_bytes: scenario.parameters.max_block_bytes,
        deduplication_window_ms: arguments.deduplication_window_ms,
        permanent_id_quota: arguments.permanent_id_quota,
        net_debit_caps: arguments.net_debit_cap,
        base_port: arguments.base_port,
        gateway_count: arguments.gateways,
        gateway_port: arguments.gateway_port,
        has_delays: arguments.wan,
        has_demo: arguments.demo,
        validator_config: scenario.validator_config,
    };
    run_until_signal(async |stop| run_devnet(options, stop).await)
}
