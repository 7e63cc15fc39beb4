//! A devnet is the operator of its validators, and trusts this machine's clock after any outage.

use std::time::Duration;

use anyhow::Result;
use tokio::process::Command;

use crate::network::LocalNetwork;
use crate::observer::ValidatorApi;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns `SLOT CHAIN_HASH TIME` from a `/readyz` that asks for `delmora resume`. A devnet starts
/// every validator, so it waits for the silent ones instead.
fn find_resume_arguments(readiness: &str) -> Option<Vec<&str>> {
    let (causes, command) = readiness.split_once("`delmora resume ")?;
    let words: Vec<_> = command.split('`').next()?.split(' ').collect();
    let arguments = words.last_chunk::<3>()?;
    (!causes.contains("silent validators")).then(|| arguments.to_vec())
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
                    resume.kill_on_drop(true).output().await?;
                }
            }
        }
    }
}
