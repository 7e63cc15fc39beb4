//! A devnet is the operator of its validators, and trusts this machine's clock after an outage or a suspend.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use tokio::process::Command;

use crate::network::LocalNetwork;
use crate::observer::ValidatorApi;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns `SLOT CHAIN_HASH` from a `/readyz` that asks for `delmora resume`. A devnet starts
/// every validator, so it waits for the silent ones instead.
fn find_resume_arguments(readiness: &str) -> Option<[&str; 2]> {
    let (causes, command) = readiness.split_once("`delmora resume ")?;
    let words: Vec<_> = command.split('`').next()?.split(' ').collect();
    let [slot, chain_hash, _] = *words.last_chunk()?;
    (!causes.contains("silent validators")).then_some([slot, chain_hash])
}

/// Runs `delmora resume` for each validator that asks for it. It completes only with an error.
pub(super) fn resume_validators(
    network: &LocalNetwork,
) -> impl Future<Output = Result<()>> + use<> {
    let processes = &network.processes.0;
    let apis = ValidatorApi::create_clients(&network.deployment, processes.keys().copied());
    let commands = Vec::from_iter(processes.values().map(|process| process.command.clone()));
    async move {
        let apis = apis?;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            for (api, command) in apis.iter().zip(&commands) {
                let readiness = api.get_readiness_text().await.unwrap_or_default();
                if let Some(arguments) = find_resume_arguments(&readiness) {
                    let mut resume = Command::new(&command[0]);
                    // `command` is `delmora validator --config FILE`. A refusal is retried.
                    resume.arg("resume").args(&command[2..]).args(arguments);
                    resume.arg(humantime::format_rfc3339_seconds(SystemTime::now()).to_string());
                    resume.kill_on_drop(true).output().await?;
                }
            }
        }
    }
}
