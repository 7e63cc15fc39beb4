//! `delmora configuration approve`.

use std::io::{IsTerminal, Write, stderr, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use delmora_ceremony::{Baseline, Proposal, describe_change};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, print_diagnostic, print_line};

use super::baseline::fetch_baseline;
use crate::banking::OfflineArguments;

pub(super) const HOUR_MS: u64 = 3_600_000;
/// 31 days.
pub(super) const MAX_VALIDITY_HOURS: u64 = 744;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file of `delmora configuration propose`.
    #[arg(group = "offline")]
    proposal: PathBuf,
    /// The file of the validator's governance key, or of its voting key if it has none.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Signs only a change with this change_hash. Required unless a terminal confirms the change.
    #[arg(long, value_name = "HASH")]
    change_hash: Option<String>,
    /// The public approval file to create [default: PROPOSAL with the extension approval-INDEX.json].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    offline: OfflineArguments,
}

/// Verifies and prints the proposal at `path`, and returns it with the latest proved configuration
/// and the result of checking its keys against every known proof.
pub(super) fn print_proposal(
    path: &Path,
    offline: &OfflineArguments,
) -> Result<(Proposal, Configuration, Result<()>)> {
    let verifier = offline.load_verifier()?;
    let proposal = Proposal::load(path, verifier.get_genesis().get_network_id())?;
    (verifier.add_proofs(&proposal.configuration_proofs))
        .with_context(|| format!("{}: configuration_proofs", path.display()))?;
    let network = (!offline.is_offline()).then(|| offline.network.load_network());
    let baseline = match network.transpose() {
        Ok(Some(mut network)) => {
            network.verifier = verifier.clone();
            fetch_baseline(&network)
        }
        result => {
            if let Err(error) = result {
                print_diagnostic!("warning: {error:#}");
            }
            Baseline::Unconfirmed(verifier.get_configuration())
        }
    };
    print_line!("{}", describe_change(&proposal, &baseline));
    let configuration = baseline.get_configuration();
    let (genesis, proofs) = (verifier.get_genesis(), verifier.list_proofs(0));
    let key_check = (proposal.change)
        .check_keys(genesis, &proofs, std::slice::from_ref(configuration))
        .context("this change is unsafe, or has been executed already");
    Ok((proposal, configuration.clone(), key_check))
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let secret_key = delmora_client::load_signing_key(&arguments.key_file)?;
    let (proposal, configuration, key_check) =
        print_proposal(&arguments.proposal, &arguments.offline)?;
    key_check.context("nothing was signed")?;
    let index = configuration
        .get_approver(secret_key.get_public_key())
        .context("--key-file (a scheduled or later set or governance key needs --config)")?
        .index;
    // The extra hour allows for the proposer's clock.
    let max_expiry_ms = get_unix_time_ms() + (MAX_VALIDITY_HOURS + 1) * HOUR_MS;
    ensure!(
        proposal.change.expires_at_ms <= Some(max_expiry_ms),
        "nothing was signed: expires_at_ms is more than {MAX_VALIDITY_HOURS} hours after this machine's time"
    );
    if let Some(expected) = arguments.change_hash {
        let hash = proposal.compute_hash().to_string();
        ensure!(
            hash.eq_ignore_ascii_case(expected.trim()),
            "nothing was signed: --change-hash is {expected:?}, but this proposal has {hash}; its change or its configuration_proofs differ from the agreed ones"
        );
    } else {
        ensure!(
            stdin().is_terminal(),
            "nothing was signed: without a terminal to confirm it, pass the --change-hash that the operators agreed on"
        );
        write!(
            stderr(),
            "An approval cannot be withdrawn. Sign this change as validator {index}? [y/N] "
        )?;
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(
            ["y", "yes"].contains(&&*answer.trim().to_lowercase()),
            "nothing was signed"
        );
    }
    let path = (arguments.output).unwrap_or_else(|| {
        arguments
            .proposal
            .with_extension(format!("approval-{index}.json"))
    });
    proposal.create_approval(&secret_key, &path)?;
    print_line!("validator {index} approved it in {}", path.display());
    Ok(())
}
