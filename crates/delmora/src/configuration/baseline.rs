//! The configuration that a proposal is compared with.

use std::time::Duration;

use anyhow::{Context, Result};
use delmora_banking::network::Network;
use delmora_ceremony::Baseline;
use delmora_client::Client;
use delmora_types::{Configuration, print_diagnostic};

/// The longest wait for a current slot, since a proposal is also described in a halt.
const BASELINE_TIMEOUT: Duration = Duration::from_secs(10);

/// It installs no handler of SIGINT, which would stay installed while nothing listens.
fn fetch_scheduled_configuration(network: &Network) -> Result<Configuration> {
    let mut config = network.client_config.clone();
    config.read_timeout = config.read_timeout.min(BASELINE_TIMEOUT);
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::new(config, network.verifier.clone())?;
        let configuration = client.fetch_scheduled_configuration().await;
        configuration.context("no listed validator proves the current configuration")
    })
}

/// Returns the current configuration of `network`, or warns and returns the latest known one.
pub(super) fn fetch_baseline(network: &Network) -> Baseline {
    fetch_scheduled_configuration(network).map_or_else(
        |error| {
            print_diagnostic!("warning: {error:#}");
            Baseline::Unconfirmed(network.get_configuration())
        },
        Baseline::Current,
    )
}
