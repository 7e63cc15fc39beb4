//! `delmora gateway`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use delmora_banking::network::Network;
use delmora_client::{check_signing_key, has_refused_pin};
use delmora_gateway::{Directory, Gateway, GatewayConfig, Server, check_message};
use delmora_types::{MemberKey, SigningKey, print_diagnostic, print_line};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// How long a read is retried before a request fails with status 503.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Above the gateway's own limit on open requests, so that it never applies first.
const MAX_PENDING_BYTES: usize = 512_000_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serves one member's ISO 20022 messages over HTTP until SIGINT or SIGTERM.
    Run {
        /// The gateway's TOML file (docs/gateway.md).
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Validates a pacs.008, pacs.004, pacs.028 or pacs.002 without a network, and prints its transactions as JSON Lines.
    ///
    /// It exits with 1 if the gateway would reject the message or one of its transactions.
    Check {
        /// The XML file.
        file: PathBuf,
        /// Also applies this gateway's dated ids, and the directory that it last stored.
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
}

fn load_config(path: &Path) -> Result<(GatewayConfig, Network, MemberKey<SigningKey>)> {
    let config = GatewayConfig::load(path)?;
    let network =
        Network::from_config_file(&config.client_config_file).context("client_config_file")?;
    let member_key = (network.member_keys.first().cloned()).with_context(|| {
        format!(
            "{} has no key of a member",
            config.client_config_file.display()
        )
    })?;
    Ok((config, network, member_key))
}

async fn run_gateway(path: &Path, client_runtime: &Runtime) -> Result<()> {
    let (config, mut network, member_key) = load_config(path)?;
    let key_check = check_signing_key(&member_key.secret_key).await;
    // A supervisor would restart it until the token is locked, so it stays, unready, until pin_file changes.
    if !has_refused_pin() {
        key_check.context("key_file")?;
    }
    network.client_config.submit_timeout = config.get_payment_timeout();
    network.client_config.read_timeout = READ_TIMEOUT;
    network.client_config.max_pending_bytes = MAX_PENDING_BYTES;
    network.client_config.has_ledger_ids = true;
    // Equal details have an equal creation time, so they are no payment of another date.
    network.client_config.has_unique_ids = true;
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let (member, scheme) = (
        member_key.id,
        if config.tls.is_some() {
            "https"
        } else {
            "http"
        },
    );
    let client = {
        let _context = client_runtime.enter();
        network.start_client()?
    };
    let server = Server::bind_listener(Gateway::new(config, client, member_key)?)?;
    print_diagnostic!(
        "the gateway of member {member} serves {scheme}://{}",
        server.get_address()?
    );
    tokio::select! {
        never = server.serve_requests() => never,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn check_file(file: &Path, config_file: Option<&Path>) -> Result<()> {
    let loaded = config_file.map(load_config).transpose()?;
    let debtor = (loaded.as_ref())
        .map(|(_, network, key)| (key.id, Directory::new(network.get_configuration())));
    let check_bytes = || {
        check_message(
            &std::fs::read(file)?,
            loaded
                .as_ref()
                .and_then(|(config, ..)| config.dated_ids_from),
            debtor
                .as_ref()
                .map(|(member, directory)| (*member, directory)),
            |line| print_line!("{line}"),
        )
    };
    check_bytes().with_context(|| file.display().to_string())
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Run { config } => {
            // The client's tasks must meet each seal, so they do not queue behind thousands of requests.
            let client_runtime = Builder::new_multi_thread()
                .worker_threads(2)
                .thread_name("client")
                .enable_all()
                .build()?;
            let runtime = Runtime::new()?;
            let result = runtime.block_on(run_gateway(&config, &client_runtime));
            // Their blocking tasks may still wait for a token.
            runtime.shutdown_background();
            client_runtime.shutdown_background();
            result
        }
        Command::Check { file, config } => check_file(&file, config.as_deref()),
    }
}
