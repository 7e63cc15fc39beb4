//! `delmora devnet --demo`: one bank pays another, and every verified block is printed.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use delmora_client::{Client, ProofVerifier, Resolution, generate_transfer_id};
use delmora_types::{MemberId, Outcome, Slot, TransferBody};
use parking_lot::Mutex;

use crate::deployment::Deployment;
use crate::history::HashPrefix;

const SUBMIT_INTERVAL: Duration = Duration::from_millis(40);

/// The longest time from submission to a verified receipt, by slot.
type Latencies = Arc<Mutex<BTreeMap<Slot, Duration>>>;

pub(super) async fn run_demo(deployment: &Deployment) -> Result<()> {
    let mut config = deployment.build_client_config(
        0..deployment.genesis.get_validator_count(),
        &deployment.genesis.get_validators()[0].region,
    );
    // The demo continues after a halt that the user causes by stopping validators.
    config.read_timeout = Duration::from_secs(24 * 3600);
    let client = Client::new(
        config,
        Arc::new(ProofVerifier::new(deployment.genesis.clone())),
    )?;
    let validator = client.wait_until_connected().await?;
    let first_slot = client.get_status(validator).await?.finalized_slot.next();
    let latencies = Latencies::default();
    tokio::select! {
        result = submit_transfers(deployment, &client, &latencies) => result,
        result = print_blocks(&client, first_slot, &latencies) => result,
    }
}

async fn submit_transfers(
    deployment: &Deployment,
    client: &Client,
    latencies: &Latencies,
) -> Result<()> {
    let secret_key = deployment.get_bank_key(0)?;
    loop {
        let body = TransferBody {
            debtor_member: MemberId(0),
            id: generate_transfer_id(),
            creditor_member: MemberId(1),
            amount_minor: rand::random_range(100..100_000),
            currency: "EUR".into(),
            remittance: "devnet demo".into(),
            ..TransferBody::default()
        };
        let (latencies, submitted) = (latencies.clone(), Instant::now());
        client.submit_with_callback(
            body.sign(&deployment.genesis.get_network_id(), secret_key)?,
            move |result| {
                if let Ok(Resolution::Finalized(finality)) = result {
                    let mut latencies = latencies.lock();
                    let latency = latencies.entry(finality.slot).or_default();
                    *latency = submitted.elapsed().max(*latency);
                }
            },
        );
        tokio::time::sleep(SUBMIT_INTERVAL.mul_f64(2.0 * rand::random::<f64>())).await;
    }
}

async fn print_blocks(client: &Client, first_slot: Slot, latencies: &Latencies) -> Result<()> {
    let mut follower = client.follow_blocks(first_slot, None);
    while let Some(finalized) = follower.next_block().await? {
        let header = finalized.block.get_header();
        let applied_count = finalized
            .outcomes
            .iter()
            .filter(|&&outcome| outcome == Outcome::Applied)
            .count();
        let latency = {
            let mut latencies = latencies.lock();
            *latencies = latencies.split_off(&header.slot);
            latencies.remove(&header.slot)
        };
        writeln!(
            std::io::stdout(),
            "slot {:<4} block {}  proposer {:<2} {applied_count:>3} transfers finalized{}",
            header.slot.0,
            HashPrefix::from(finalized.block.get_block_hash()),
            header.proposer.0,
            latency.map_or(String::new(), |latency| format!(
                ", receipts verified within {} ms",
                latency.as_millis()
            )),
        )?;
    }
    Ok(())
}
