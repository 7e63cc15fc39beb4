//! What a validator concludes from the evidence outside its data directory (R6.1, R6.2).

use std::fs;
use std::process::Command;

use delmora_node::{initialize_data_directory, list_runtime_record_paths};

use crate::cluster::{Cluster, VALIDATOR_COUNT, wait_until};

async fn start_and_pay(cluster: &mut Cluster) {
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    let transfer = cluster.sign_transfer();
    let slot = cluster.finalize_transfer(0, &transfer).await;
    for index in 0..VALIDATOR_COUNT {
        cluster.wait_for_slot(index, slot + 8).await;
    }
}

/// Stops the validators, and copies their data directories as a block-level snapshot does: no
/// start can tell the copy from the original.
fn take_snapshots(cluster: &mut Cluster) {
    cluster.stop_validators(0..VALIDATOR_COUNT);
    for index in 0..VALIDATOR_COUNT {
        let data = cluster.get_data_path(index);
        let snapshot = data.with_extension("snapshot");
        let mut command = Command::new("cp");
        command.arg("-a").arg(&data).arg(&snapshot);
        assert!(command.status().unwrap().success());
        fs::remove_file(snapshot.join("wal/origin")).unwrap();
    }
}

/// Starts every validator from its snapshot, and returns how many have detected a loss once each
/// has either done so or is ready.
async fn count_detected_snapshots(cluster: &mut Cluster) -> usize {
    for index in 0..VALIDATOR_COUNT {
        cluster.configs[index].data_dir.set_extension("snapshot");
        cluster.spawn_validator(index).await;
    }
    let mut detection_count = 0;
    for index in 0..VALIDATOR_COUNT {
        wait_until(async || {
            let readiness = cluster.fetch_text(index, "/readyz").await;
            let is_detected = readiness.contains("awaiting signing floor");
            detection_count += usize::from(is_detected);
            (is_detected || readiness.starts_with("ok"))
                .then_some(())
                .ok_or(readiness)
        })
        .await;
    }
    detection_count
}

/// Runs a chain beyond its snapshots, and stops it.
async fn outdate_snapshots(cluster: &mut Cluster) {
    start_and_pay(cluster).await;
    take_snapshots(cluster);
    start_and_pay(cluster).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
}

/// KB602.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_runtime_record_exposes_snapshots_at_another_path() {
    let mut cluster = Cluster::new();
    outdate_snapshots(&mut cluster).await;
    assert_eq!(
        count_detected_snapshots(&mut cluster).await,
        VALIDATOR_COUNT
    );
}

/// KB602, and the deleted records of KB608.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_quorum_restarts_alone_after_a_cleanup_of_its_records_and_a_rename() {
    let mut cluster = Cluster::new();
    start_and_pay(&mut cluster).await;
    cluster.stop_validators([3]);
    cluster.reboot_hosts();
    let network_id = cluster.network.genesis.get_network_id();
    for keys in &cluster.network.validator_keys[..3] {
        let paths = list_runtime_record_paths(&network_id, &keys.get_public_key());
        let is_written = || fs::metadata(paths.last().unwrap()).is_ok_and(|file| file.len() > 0);
        wait_until(async || is_written().then_some(()).ok_or("no record".into())).await;
    }
    cluster.stop_validators(0..3);
    for config in &mut cluster.configs {
        let previous = config.data_dir.clone();
        config.data_dir.set_extension("renamed");
        fs::rename(previous, &config.data_dir).unwrap();
    }
    cluster.start_validators(0..3).await;
    cluster.finalize_transfer(0, &cluster.sign_transfer()).await;
}

/// KB601.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn init_refuses_a_key_with_a_runtime_record_whatever_its_volume_holds() {
    let mut cluster = Cluster::new();
    start_and_pay(&mut cluster).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    fs::remove_dir_all(cluster.get_data_path(0)).unwrap();
    fs::create_dir_all(cluster.get_data_path(0).join("lost+found")).unwrap();
    let error = initialize_data_directory(&cluster.configs[0]).unwrap_err();
    assert!(error.to_string().contains("has signed"), "{error}");
}
