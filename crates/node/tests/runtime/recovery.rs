//! The runbook's cases: restart, halt, lost disks, a corrupt archive and the cold store.

use std::fs;
use std::path::PathBuf;

use delmora_core::StopReason;
use delmora_node::{
    Error, OperatorRequest, Validator, initialize_data_directory, send_operator_request,
};
use delmora_storage::{ArchiveReader, SLOTS_PER_SEGMENT};
use delmora_types::{Slot, Transfer};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::cluster::{Cluster, VALIDATOR_COUNT, WAIT_TIMEOUT, wait_until};

async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    cluster
}

/// Waits until every validator has had a turn as the leader, so its peers hold its watermark.
async fn wait_for_signatures(cluster: &Cluster) {
    let slot = cluster.fetch_status(0).await.finalized_slot + 32;
    for index in 0..VALIDATOR_COUNT {
        cluster.wait_for_slot(index, slot).await;
    }
}

/// Returns the segment of validator `index` that holds `transfer`, its content and the offset.
fn find_transfer(
    cluster: &Cluster,
    index: usize,
    transfer: &Transfer,
) -> Option<(PathBuf, Vec<u8>, usize)> {
    let expected = transfer.as_ref().as_bytes();
    cluster.list_segments(index).into_iter().find_map(|path| {
        let segment = fs::read(&path).ok()?;
        let offset = segment
            .windows(expected.len())
            .position(|window| window == expected)?;
        Some((path, segment, offset))
    })
}

fn corrupt_transfer(cluster: &Cluster, index: usize, transfer: &Transfer) {
    let (path, mut segment, offset) = find_transfer(cluster, index, transfer).unwrap();
    segment[offset] ^= 1;
    fs::write(path, segment).unwrap();
}

/// Stops validators 2 and 3, and returns transfers that validator 0 has staged. They fit into the one batch
/// that it seals in a halt.
pub async fn stage_in_halt(cluster: &mut Cluster) -> [Transfer; 6] {
    cluster.stop_validators([2, 3]);
    cluster.wait_for_text(0, "/readyz", "halted").await;
    let transfers = [(); 6].map(|()| cluster.sign_padded_transfer(4_000));
    cluster.post_transfers(0, &transfers).await;
    // No block holds the transfers, so only staging puts them into the archive.
    wait_until(async || {
        let found = find_transfer(cluster, 0, &transfers[0]);
        found
            .map(drop)
            .ok_or("the first batch is not staged".into())
    })
    .await;
    transfers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn whole_network_restarts_without_floor_or_repeated_transfer() {
    let mut cluster = start_cluster().await;
    let transfer = cluster.sign_transfer();
    let slot = cluster.finalize_transfer(0, &transfer).await;

    cluster.stop_validators(0..VALIDATOR_COUNT);
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    assert_eq!(cluster.finalize_transfer(2, &transfer).await, slot);
    assert!(cluster.finalize_transfer(2, &cluster.sign_transfer()).await > slot);
    assert_eq!(cluster.fetch_status(2).await.signing_floor, Slot(0));
    cluster
        .wait_for_text(2, "/metrics", "\ndelmora_ready 1")
        .await;
    let metrics = cluster.fetch_text(2, "/metrics").await;
    for series in [
        r#"delmora_network_frames_sent_total{lane="consensus",scope="region"}"#,
        r#"delmora_core_events_total{event="state_lost"} 0"#,
        r#"delmora_stage_seconds_count{stage="fsync"}"#,
        r#"delmora_peer_lag_slots{peer="0",region="region"}"#,
        "\ndelmora_wal_bytes ",
        "\nprocess_cpu_seconds_total ",
        "\nprocess_resident_memory_bytes ",
    ] {
        assert!(
            metrics.contains(series),
            "{series} is missing from {metrics}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn halt_is_reported_and_pending_transfer_survives_restart() {
    let mut cluster = start_cluster().await;
    cluster.stop_validators([2, 3]);
    cluster
        .wait_for_text(0, "/readyz", "2 of 4 validators respond")
        .await;
    let transfer = cluster.sign_transfer();
    assert!(
        cluster
            .post_transfers(0, std::slice::from_ref(&transfer))
            .await
            .contains(r#""status":"pending""#)
    );

    cluster.stop_validators([0]);
    cluster.start_validators([0, 2]).await;
    cluster.wait_for_finality(1, &transfer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_disk_syncs_from_cold_stores_and_signs_above_floor() {
    let mut cluster = Cluster::new();
    let cold_path = cluster.directory.path().join("cold");
    fs::create_dir(&cold_path).unwrap();
    for config in &mut cluster.configs {
        let table = format!(
            "url = 'file://{}'\nlocal_budget_bytes = 0",
            cold_path.display()
        );
        config.cold_store = Some(toml::from_str(&table).unwrap());
    }
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    let transfer = cluster.sign_transfer();
    let slot = cluster.finalize_transfer(0, &transfer).await;
    wait_for_signatures(&cluster).await;
    for index in 0..3 {
        let first_segment = cluster.list_segments(index).remove(0);
        wait_until(async || match first_segment.exists() {
            true => Err(format!("{first_segment:?} is not in the cold store")),
            false => Ok(()),
        })
        .await;
    }

    cluster.stop_validators([3]);
    fs::remove_dir_all(cluster.get_data_path(3)).unwrap();
    cluster.start_validators([3]).await;
    assert_eq!(cluster.finalize_transfer(3, &transfer).await, slot);
    cluster
        .wait_for_text(3, "/metrics", "\ndelmora_ready 1")
        .await;
    assert!(cluster.fetch_status(3).await.signing_floor > Slot(2 * SLOTS_PER_SEGMENT));

    // The quorum now needs the restored validator's signatures.
    cluster.stop_validators([0]);
    assert!(cluster.finalize_transfer(3, &cluster.sign_transfer()).await > slot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn more_than_f_lost_disks_halt_until_floor_is_overridden() {
    let mut cluster = start_cluster().await;
    wait_for_signatures(&cluster).await;
    cluster.stop_validators([2, 3]);
    for index in [2, 3] {
        fs::remove_dir_all(cluster.get_data_path(index)).unwrap();
    }
    cluster.start_validators([2, 3]).await;
    for index in [2, 3] {
        cluster
            .wait_for_text(index, "/readyz", "awaiting signing floor")
            .await;
    }
    cluster.wait_for_text(0, "/readyz", "halted").await;
    for (index, path, expected) in [
        (0, "/metrics", "\ndelmora_fault_margin -1"),
        (0, "/metrics", r#"responsive{peer="2",region="region"} 0"#),
        (2, "/readyz", "2 of 4 validators respond and can sign"),
    ] {
        cluster.wait_for_text(index, path, expected).await;
    }
    let halted_slot = cluster.fetch_status(0).await.finalized_slot;

    let data_path = cluster.get_data_path(2).to_owned();
    let request = OperatorRequest::OverrideSigningFloor(halted_slot);
    let send_request = move || send_operator_request(&data_path, request, WAIT_TIMEOUT);
    (tokio::task::spawn_blocking(send_request).await.unwrap()).unwrap();
    assert!(cluster.finalize_transfer(0, &cluster.sign_transfer()).await > halted_slot);
    cluster
        .wait_for_text(3, "/metrics", "\ndelmora_ready 1")
        .await;
    assert!(cluster.fetch_status(3).await.signing_floor > halted_slot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn corrupt_block_is_repaired_from_peers() {
    let mut cluster = start_cluster().await;
    let transfer = cluster.sign_transfer();
    let slot = cluster.finalize_transfer(1, &transfer).await;
    wait_for_signatures(&cluster).await;
    cluster.stop_validators([1]);

    corrupt_transfer(&cluster, 1, &transfer);

    cluster.start_validators([1]).await;
    let id = uuid::Uuid::from_bytes(transfer.as_ref().get_key().id).to_string();
    cluster
        .wait_for_text(1, &format!("/v1/blocks/{slot}"), &id)
        .await;
    cluster
        .wait_for_text(1, "/metrics", r#"{event="block_repaired"} 1"#)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn staged_batch_survives_restart_and_its_damage_is_lost_state() {
    let mut cluster = Cluster::new().with_staging_in_halts();
    cluster.start_validators(0..VALIDATOR_COUNT).await;
    cluster.finalize_transfer(0, &cluster.sign_transfer()).await;
    let transfers = stage_in_halt(&mut cluster).await;

    for lost_count in [0, 1] {
        cluster.stop_validators([0]);
        if lost_count == 1 {
            corrupt_transfer(&cluster, 0, &transfers[0]);
        }
        cluster.spawn_validator(0).await;
        let expected = format!(r#"{{event="state_lost"}} {lost_count}"#);
        cluster.wait_for_text(0, "/metrics", &expected).await;
    }
    cluster.start_validators([2, 3]).await;
    cluster.finalize_transfer(1, &transfers[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn unarchived_block_is_restored_from_staged_batches_without_peers() {
    let mut cluster = Cluster::new().with_staging_of_all_batches();
    // The quorum needs validator 0, so it syncs no block, which would wait for the failing archive.
    cluster.start_validators(0..3).await;
    // Staging needs a segment that exists and has free slots.
    wait_until(async || {
        let slot = cluster.fetch_status(0).await.finalized_slot.0;
        let segment_count = cluster.list_segments(0).len() as u64;
        (slot % SLOTS_PER_SEGMENT < 64 && segment_count == slot / SLOTS_PER_SEGMENT + 1)
            .then_some(())
            .ok_or(format!("slot {slot} is not early in a segment"))
    })
    .await;
    let archive = ArchiveReader::open(&cluster.get_data_path(0), None).unwrap();
    wait_until(
        async || match archive.read_last_slot().unwrap().0 % SLOTS_PER_SEGMENT {
            0 => Err("the newest segment has no record".into()),
            _ => Ok(()),
        },
    )
    .await;
    // With a directory at the segment's path, commits fail. Staging has the file open.
    let segment_path = cluster.list_segments(0).pop().unwrap();
    let other_path = cluster.directory.path().join("exchanged");
    fs::create_dir(&other_path).unwrap();
    let exchange_paths =
        || renameat_with(CWD, &segment_path, CWD, &other_path, RenameFlags::EXCHANGE).unwrap();
    exchange_paths();
    let transfers = [(); 100].map(|()| cluster.sign_padded_transfer(4_000));
    cluster.post_transfers(0, &transfers).await;
    let slot = cluster.finalize_transfer(0, &transfers[0]).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);
    exchange_paths();
    assert!(archive.read_last_slot().unwrap() < slot);
    assert!(find_transfer(&cluster, 0, &transfers[0]).is_some());

    cluster.spawn_validator(0).await;
    wait_until(async || {
        let finalized = archive
            .read_block(slot)
            .map_err(|error| error.to_string())?;
        let mut restored = finalized.block.iter_transfers();
        assert!(restored.any(|transfer| transfer.get_key() == transfers[0].as_ref().get_key()));
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn validator_stops_when_its_peers_have_certified_another_chain() {
    let mut cluster = start_cluster().await;
    let slot = cluster.finalize_transfer(0, &cluster.sign_transfer()).await;
    cluster.stop_validators(0..VALIDATOR_COUNT);

    cluster.reboot_hosts();
    // A false first start makes a quorum sign every slot again, without the transfer.
    for config in &cluster.configs[1..] {
        fs::remove_dir_all(&config.data_dir).unwrap();
        fs::remove_file(config.key_file.with_added_extension("signed")).unwrap();
        initialize_data_directory(config).unwrap();
    }
    cluster.start_validators(1..VALIDATOR_COUNT).await;
    let archive = ArchiveReader::open(&cluster.get_data_path(0), None).unwrap();
    let last_slot = archive.read_last_slot().unwrap();
    for index in 1..VALIDATOR_COUNT {
        cluster.wait_for_slot(index, last_slot + 64).await;
    }

    let validator = Validator::start(&cluster.configs[0]).await.unwrap();
    match validator
        .serve_until(tokio::time::sleep(WAIT_TIMEOUT))
        .await
    {
        Err(Error::Stopped(StopReason::ConflictingChain(_))) => {}
        result => panic!("expected a conflicting chain, found {result:?}"),
    }
    let block = archive.read_block(slot).unwrap();
    assert_eq!(block.iter_outcomes().count(), 1);
}
