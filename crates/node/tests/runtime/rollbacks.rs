//! What a validator concludes from the evidence outside its data directory (R6.1, R6.2).

use std::fs;
use std::process::Command;

use delmora_node::{initialize_data_directory, list_runtime_record_paths};
use delmora_storage::ColdStoreConfig;
use delmora_types::clock::get_unix_time_ms;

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
    remove_key_marker(&cluster, 0);
    let error = initialize_data_directory(&cluster.configs[0]).unwrap_err();
    assert!(error.to_string().contains("has signed"), "{error}");
}

/// The directory of the key is read-only, or was lost too.
fn remove_key_marker(cluster: &Cluster, index: usize) {
    let _ = fs::remove_file(
        cluster.configs[index]
            .key_file
            .with_added_extension("signed"),
    );
}

fn add_cold_stores(cluster: &mut Cluster) {
    let path = cluster.directory.path().join("cold");
    fs::create_dir(&path).unwrap();
    for config in &mut cluster.configs {
        config.cold_store = Some(ColdStoreConfig {
            url: format!("file://{}", path.display()).parse().unwrap(),
            local_budget_bytes: u64::MAX,
            options: Default::default(),
        });
    }
}

/// Waits until every validator has stored a watermark other than those of `previous`, and returns them.
async fn wait_for_watermarks(cluster: &Cluster, previous: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let (network_id, mut watermarks) = (cluster.network.genesis.get_network_id(), Vec::new());
    for keys in &cluster.network.validator_keys {
        let name = format!("cold/{network_id}/{}/v1.watermark", keys.get_public_key());
        wait_until(async || {
            let content = fs::read(cluster.directory.path().join(&name)).ok();
            let content = content.filter(|content| !previous.contains(content));
            watermarks.push(content.ok_or("no new watermark")?);
            Ok(())
        })
        .await;
    }
    watermarks
}

/// KB31.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cold_stores_expose_snapshots_of_a_whole_set_and_delay_no_common_reboot() {
    let mut cluster = Cluster::new();
    add_cold_stores(&mut cluster);
    start_and_pay(&mut cluster).await;
    wait_for_watermarks(&cluster, &[]).await;
    take_snapshots(&mut cluster);
    let previous = wait_for_watermarks(&cluster, &[]).await;
    cluster.reboot_hosts();
    start_and_pay(&mut cluster).await;
    wait_for_watermarks(&cluster, &previous).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    cluster.reboot_hosts();
    assert_eq!(
        count_detected_snapshots(&mut cluster).await,
        VALIDATOR_COUNT
    );
}

/// KB31. Validator 0 starts alone, so no peer exposes its snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cold_store_that_is_mounted_after_the_start_exposes_a_snapshot() {
    let mut cluster = Cluster::new();
    add_cold_stores(&mut cluster);
    start_and_pay(&mut cluster).await;
    wait_for_watermarks(&cluster, &[]).await;
    take_snapshots(&mut cluster);
    let previous = wait_for_watermarks(&cluster, &[]).await;
    start_and_pay(&mut cluster).await;
    wait_for_watermarks(&cluster, &previous).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    cluster.reboot_hosts();

    let [mounted, unmounted] = ["cold", "volume"].map(|name| cluster.directory.path().join(name));
    fs::rename(&mounted, &unmounted).unwrap();
    cluster.configs[0].data_dir.set_extension("snapshot");
    cluster.spawn_validator(0).await;
    assert!(
        !cluster
            .fetch_text(0, "/readyz")
            .await
            .contains("signing floor")
    );
    cluster
        .wait_for_text(0, "/v1/status", "watermark not stored")
        .await;
    fs::rename(&unmounted, &mounted).unwrap();
    cluster
        .wait_for_text(0, "/readyz", "awaiting signing floor")
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_watermark_of_another_key_in_the_cold_store_is_ignored() {
    let mut cluster = Cluster::new();
    add_cold_stores(&mut cluster);
    start_and_pay(&mut cluster).await;
    let mut forged = wait_for_watermarks(&cluster, &[]).await.remove(0);
    take_snapshots(&mut cluster);
    cluster.reboot_hosts();
    forged[0] = 0x7f;
    let network_id = cluster.network.genesis.get_network_id();
    for entry in fs::read_dir(cluster.directory.path().join(format!("cold/{network_id}"))).unwrap()
    {
        fs::write(entry.unwrap().path().join("v1.watermark"), &forged).unwrap();
    }
    assert_eq!(count_detected_snapshots(&mut cluster).await, 0);
}

/// KB31: `journal/bugs/kb31-fork-by-an-ended-set.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic = "no validator has detected its snapshot"]
async fn snapshots_of_a_whole_set_are_detected_after_a_boot_without_cold_stores() {
    let mut cluster = Cluster::new();
    outdate_snapshots(&mut cluster).await;
    cluster.reboot_hosts();
    let detection_count = count_detected_snapshots(&mut cluster).await;
    assert!(
        detection_count > 0,
        "no validator has detected its snapshot"
    );
}

/// Stops a chain, and replaces every host by one with an empty disk.
fn replace_hosts(cluster: &mut Cluster) {
    cluster.stop_validators(0..VALIDATOR_COUNT);
    cluster.reboot_hosts();
    (0..VALIDATOR_COUNT)
        .for_each(|index| fs::remove_dir_all(cluster.get_data_path(index)).unwrap());
}

/// KB501.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn init_refuses_a_key_that_has_signed_before_a_boot() {
    let mut cluster = Cluster::new();
    start_and_pay(&mut cluster).await;
    replace_hosts(&mut cluster);
    let error = initialize_data_directory(&cluster.configs[0]).unwrap_err();
    assert!(error.to_string().contains("has signed"), "{error}");
}

/// KB501. The systemd unit mounts this very file as writable, so no other may replace it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_empty_marker_refuses_nothing_and_is_written_in_place() {
    let mut cluster = Cluster::new();
    let path = cluster.configs[0].key_file.with_added_extension("signed");
    fs::write(&path, "").unwrap();
    let original = fs::File::open(path).unwrap();
    start_and_pay(&mut cluster).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    let content = std::io::read_to_string(original).unwrap();
    assert!(content.contains("has signed"), "{content:?}");
}

/// Runs `init` without any record of a signature on validators 0 to 2, and starts them. Returns
/// whether validator 0 then asks for `resume`, rather than becoming ready.
async fn initialize_quorum_again(cluster: &mut Cluster) -> bool {
    for index in 0..3 {
        remove_key_marker(cluster, index);
        initialize_data_directory(&cluster.configs[index]).unwrap();
        cluster.spawn_validator(index).await;
    }
    let mut is_waiting = false;
    wait_until(async || {
        let readiness = cluster.fetch_text(0, "/readyz").await;
        is_waiting = readiness.contains("awaiting resume");
        (is_waiting || readiness.starts_with("ok"))
            .then_some(())
            .ok_or(readiness)
    })
    .await;
    is_waiting
}

/// KB501. A quorum cannot tell its first start from a mistaken `init`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_quorum_that_is_initialized_over_an_hour_after_the_genesis_time_waits_for_the_others() {
    let mut cluster = Cluster::create(get_unix_time_ms() - 3_660_000, 4);
    assert!(initialize_quorum_again(&mut cluster).await);
    cluster.start_validators([3]).await;
    cluster.finalize_transfer(0, &cluster.sign_transfer()).await;
}

/// KB501: `journal/bugs/kb501-init-after-a-boot.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic = "the quorum signs slot 1 again"]
async fn a_quorum_that_is_initialized_again_in_the_first_hour_signs_nothing() {
    let mut cluster = Cluster::new();
    start_and_pay(&mut cluster).await;
    replace_hosts(&mut cluster);
    let is_waiting = initialize_quorum_again(&mut cluster).await;
    assert!(is_waiting, "the quorum signs slot 1 again");
}

/// KB503. Release 0.4.0 may have run between the two starts, and its disks been rolled back.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn in_protocol_version_3_a_runtime_record_replaces_no_silent_peer() {
    let mut cluster = Cluster::create(get_unix_time_ms(), 3);
    start_and_pay(&mut cluster).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    for index in 0..3 {
        cluster.spawn_validator(index).await;
    }
    cluster
        .wait_for_text(0, "/readyz", "silent validators (3)")
        .await;
    cluster.start_validators([3]).await;
    cluster.finalize_transfer(0, &cluster.sign_transfer()).await;
}
