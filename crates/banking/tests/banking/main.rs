//! Transfer files, and the banking commands against a mock network.

mod aliases;
mod audits;
mod batches;
mod chain_model;
mod chains;
mod cut_files;
mod dates;
mod faulty_reads;
mod files;
mod fixture;
mod misreads;
mod model;
mod payments;
mod references;
mod repeats;
mod samples;
mod saved_files;
mod settlement;
mod statements;

use std::sync::{Arc, LazyLock};

use delmora_banking::input::{InputOptions, TransferFile};
use delmora_banking::network::Network;
use delmora_banking::verify::{AuditReport, ChainSource, ReplayMode, SavedFile, audit_chains};
use delmora_client::mock::MockNetwork;
use delmora_client::{ClientConfig, ProofVerifier};
use delmora_types::{Genesis, MemberId};

static DATE_MS: LazyLock<u64> = LazyLock::new(|| delmora_types::clock::get_unix_time_ms() - 60_000);

fn get_default_options() -> InputOptions {
    InputOptions {
        member: Some(MemberId(0)),
        date_ms: Some(*DATE_MS),
        ..InputOptions::default()
    }
}

fn get_batch_options(batch_id: &str) -> InputOptions {
    InputOptions {
        batch_id: Some(batch_id.into()),
        ..get_default_options()
    }
}

/// Parses `text` and a final newline. It has a batch id unless its first column is `id`.
fn parse_text(genesis: &Genesis, text: &str) -> TransferFile {
    let options = if text.trim_start_matches(['{', '"']).starts_with("id") {
        get_default_options()
    } else {
        get_batch_options("january")
    };
    TransferFile::parse(format!("{text}\n").as_bytes(), genesis, &options).unwrap()
}

fn open_saved_file(path: impl AsRef<std::path::Path>) -> SavedFile {
    SavedFile::open(path.as_ref()).unwrap()
}

fn audit_export(
    verifier: &Arc<ProofVerifier>,
    path: impl AsRef<std::path::Path>,
    is_replay: bool,
) -> anyhow::Result<Vec<AuditReport>> {
    let source = ChainSource::from_export(open_saved_file(path));
    audit_chains(
        verifier,
        vec![source],
        is_replay.then_some(ReplayMode::OutcomesAndSignatures),
    )
}

fn create_verifier(genesis: &Genesis) -> Arc<ProofVerifier> {
    Arc::new(ProofVerifier::new(genesis.clone()))
}

async fn start_network() -> (MockNetwork, Network) {
    let mock = MockNetwork::start(4).await;
    let network = connect_network(&mock);
    (mock, network)
}

fn connect_network(mock: &MockNetwork) -> Network {
    Network {
        verifier: create_verifier(&mock.keys.genesis),
        client_config: ClientConfig::new(mock.endpoints.clone()),
        member_keys: Vec::from_iter(mock.keys.member_keys.iter().map(|key| key.clone().into())),
        state_directory: env!("CARGO_TARGET_TMPDIR").into(),
    }
}
