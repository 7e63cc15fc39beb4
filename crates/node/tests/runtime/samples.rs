//! Validators start from the files that earlier releases wrote (`docs/storage.md`).

#[path = "../../../storage/tests/storage/tarball.rs"]
mod tarball;

use std::fs;

use delmora_types::Transfer;

use crate::cluster::{Cluster, VALIDATOR_COUNT};
use crate::recovery::stage_in_halt;
use crate::sample_lock::lock_sample;

const TRANSFERS_FILE: &str = "transfers.json";

/// Requires that the stopped `cluster` starts with intact state and has the first transfer of
/// [`TRANSFERS_FILE`]. Returns the second, which is only in its WAL.
async fn start_sample(cluster: &mut Cluster) -> Transfer {
    let content = fs::read(cluster.directory.path().join(TRANSFERS_FILE)).unwrap();
    let [finalized, pending]: [Transfer; 2] = serde_json::from_slice(&content).unwrap();
    for index in 0..VALIDATOR_COUNT {
        cluster.spawn_validator(index).await;
    }
    for index in 0..VALIDATOR_COUNT {
        cluster.resume_until_ready(index).await;
    }
    for index in 0..VALIDATOR_COUNT {
        cluster.wait_for_finality(index, &finalized).await;
        let metrics = cluster.fetch_text(index, "/metrics").await;
        assert!(metrics.contains(r#"{event="state_lost"} 0"#));
    }
    pending
}

async fn check_sample(cluster: &mut Cluster) {
    let pending = start_sample(cluster).await;
    for index in 0..VALIDATOR_COUNT {
        cluster.wait_for_finality(index, &pending).await;
    }
}

fn load_sample(name: &str) -> Cluster {
    let mut cluster = Cluster::new();
    tarball::extract_sample(name, cluster.directory.path());
    cluster.sample_lock = Some(lock_sample(cluster.directory.path()));
    // The addresses in the sample's genesis are not reserved for this test.
    let configs = cluster.configs.iter().enumerate();
    let addresses: Vec<_> = configs
        .map(|(index, config)| (index.to_string(), config.network.listen.to_string()))
        .collect();
    for config in &mut cluster.configs {
        config.network.peer_addresses.extend(addresses.clone());
        // As in the runbook for a moved directory. Earlier releases wrote no such file.
        let _ = fs::remove_file(config.data_dir.join("wal/origin"));
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn version_1_and_2_samples_are_served_read_only() {
    for name in ["network-v1", "network-v2"] {
        let mut cluster = load_sample(name);
        start_sample(&mut cluster).await;
        let slot = cluster.fetch_status(0).await.finalized_slot;
        for index in 0..VALIDATOR_COUNT {
            let advice = "run release 0.4.0, and switch the network to version 3 first";
            cluster.wait_for_text(index, "/readyz", advice).await;
        }
        cluster.wait_for_text(0, "/readyz", "halted").await;
        assert_eq!(cluster.fetch_status(0).await.finalized_slot, slot);
    }
}

/// These samples' pending transfer has a deadline, after which it cannot be finalized.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn version_3_and_4_samples_start() {
    for name in ["network-v3", "network-v3-release-0.4.0", "network-v4"] {
        let mut cluster = load_sample(name);
        start_sample(&mut cluster).await;
        let slot = cluster.fetch_status(0).await.finalized_slot;
        cluster.wait_for_slot(0, slot.next()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_sample_starts() {
    let mut cluster = Cluster::new().with_staging_in_halts();
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    let finalized = cluster.sign_transfer();
    cluster.finalize_transfer(0, &finalized).await;
    let [pending, ..] = stage_in_halt(&mut cluster).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    let content = serde_json::to_vec(&[finalized, pending]).unwrap();
    fs::write(cluster.directory.path().join(TRANSFERS_FILE), content).unwrap();
    tarball::export_sample("network", cluster.directory.path());
    check_sample(&mut cluster).await;
}
