//! Eviction to a cold store, reads through to it, and its failures (R8).

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use delmora_storage::{
    ArchiveReader, BackgroundTask, ColdStoreConfig, Ledger, LedgerOptions, StorageError,
};
use delmora_types::Slot;
use url::Url;

use crate::fixture::{FIRST_RECORD_OFFSET, Fixture, flip_byte, wait_until};

/// Several eviction rounds of [`Fixture::open_ledger`].
const EVICTION_WAIT: Duration = Duration::from_millis(600);

pub fn build_directory_config(fixture: &Fixture, local_budget_bytes: u64) -> ColdStoreConfig {
    fs::create_dir(fixture.get_cold_path()).unwrap();
    ColdStoreConfig {
        url: Url::from_file_path(fixture.get_cold_path()).unwrap(),
        local_budget_bytes,
        options: BTreeMap::new(),
    }
}

/// Static credentials keep the client from asking an instance metadata service for them.
pub fn build_s3_config(port: u16) -> ColdStoreConfig {
    let options = [
        ("endpoint", format!("http://127.0.0.1:{port}")),
        ("allow_http", "true".to_owned()),
        ("access_key_id", "test-key".to_owned()),
        ("secret_access_key", "test-secret".to_owned()),
    ];
    ColdStoreConfig {
        url: "s3://archive/prefix".parse().unwrap(),
        local_budget_bytes: 0,
        options: options.map(|(key, value)| (key.to_owned(), value)).into(),
    }
}

pub fn get_object_path(fixture: &Fixture, name: &str) -> PathBuf {
    let (network_id, public_key) = (
        fixture.genesis.get_network_id(),
        fixture.genesis.get_validators()[0].public_key,
    );
    fixture
        .get_cold_path()
        .join(format!("{network_id}/{public_key}/{name}"))
}

/// Returns a ledger of three segments, of which the first is only in the cold store.
pub fn open_evicted_ledger(
    fixture: &mut Fixture,
    config: &ColdStoreConfig,
    transfer_count: usize,
) -> Ledger {
    let mut ledger = fixture.open_ledger(Some(config.clone()));
    fixture.extend_ledger(&mut ledger, 256, transfer_count);
    fixture.extend_ledger(&mut ledger, 260, 1);
    wait_until(|| !fixture.get_segment_path(1).exists());
    ledger
}

#[test]
fn evicted_segments_serve_reads_and_an_index_rebuild() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    let reader = open_evicted_ledger(&mut fixture, &config, 20).get_reader();
    assert!(!reader.is_slot_local(Slot(256)) && reader.is_slot_local(Slot(257)));
    drop(reader);
    fs::remove_dir_all(fixture.get_data_path().join("index")).unwrap();
    let ledger = fixture.open_ledger(Some(config.clone()));
    wait_until(|| ledger.get_reader().list_gaps().is_empty());
    fixture.check_reader(&ledger.get_reader());
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
    assert!(archive.read_block(Slot(1)).unwrap() == fixture.blocks[0]);
}

#[test]
fn segment_that_is_copied_back_counts_as_local() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 1));
    let archive = ArchiveReader::open(&fixture.get_data_path(), None).unwrap();
    assert_eq!(archive.read_first_local_slot().unwrap(), Slot(257));
    let object_path = get_object_path(&fixture, "v2-000000000001.segment");
    fs::copy(object_path, fixture.get_segment_path(1)).unwrap();
    assert_eq!(archive.read_first_local_slot().unwrap(), Slot(1));
    assert!(archive.read_block(Slot(1)).unwrap() == fixture.blocks[0]);
}

#[test]
fn segments_within_the_budget_stay_local() {
    let mut fixture = Fixture::new();
    fixture.extend_ledger(&mut fixture.open_manual_ledger(), 4 * 256, 0);
    let segment_bytes = fixture.get_segment_path(1).metadata().unwrap().len();
    let ledger = fixture.open_ledger(Some(build_directory_config(&fixture, 3 * segment_bytes)));
    wait_until(|| !fixture.get_segment_path(1).exists());
    fixture.check_reader(&ledger.get_reader());
    assert!(fixture.get_segment_path(257).exists());
}

#[test]
fn damaged_object_is_found_repaired_and_rewritten() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    let ledger = open_evicted_ledger(&mut fixture, &config, 20);
    let (reader, object_path) = (
        ledger.get_reader(),
        get_object_path(&fixture, "v2-000000000001.segment"),
    );
    flip_byte(&object_path, FIRST_RECORD_OFFSET + 100);
    let object = fs::File::options().write(true).open(&object_path).unwrap();
    object
        .set_len(object.metadata().unwrap().len() - 4_096)
        .unwrap();
    wait_until(|| {
        reader
            .list_gaps()
            .iter()
            .map(|gap| gap.first.0..=gap.last.0)
            .eq([256..=256, 1..=1])
    });
    reader.restore_blocks(&fixture.blocks).unwrap();
    wait_until(|| !fixture.get_segment_path(1).exists());
    fixture.check_reader(&reader);
}

#[test]
fn unmounted_directory_receives_nothing_and_blocks_no_restart() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 5));
    let unmounted_path = fixture.directory.path().join("unmounted");
    fs::rename(fixture.get_cold_path(), &unmounted_path).unwrap();

    let mut ledger = fixture.open_ledger(Some(config));
    fixture.extend_ledger(&mut ledger, 256, 5);
    let reader = ledger.get_reader();
    let error = reader.read_block(Slot(1)).unwrap_err();
    assert!(matches!(error, StorageError::ColdStore { .. }), "{error}");
    assert_eq!(reader.list_gaps(), []);
    std::thread::sleep(EVICTION_WAIT);
    assert!(fixture.get_segment_path(257).exists() && !fixture.get_cold_path().exists());

    fs::rename(unmounted_path, fixture.get_cold_path()).unwrap();
    wait_until(|| !fixture.get_segment_path(257).exists());
    fixture.check_reader(&reader);
}

/// Puts an empty directory at the path of the store, as an unmount does. Returns the store's new path.
fn unmount_store(fixture: &Fixture) -> PathBuf {
    let unmounted_path = fixture.directory.path().join("unmounted");
    fs::rename(fixture.get_cold_path(), &unmounted_path).unwrap();
    fs::create_dir(fixture.get_cold_path()).unwrap();
    unmounted_path
}

/// Requires that an eviction step fails for the directory, and leaves the segment of `first_slot` local.
#[track_caller]
fn assert_store_is_refused(fixture: &Fixture, ledger: &Ledger, first_slot: u64) {
    ledger.run_step(BackgroundTask::IndexMaintain).unwrap();
    let message = (ledger.run_step(BackgroundTask::ArchiveEvict).unwrap_err()).to_string();
    assert!(message.contains("mount its volume"), "{message}");
    assert!(fixture.get_segment_path(first_slot).exists());
    assert_eq!(ledger.get_reader().list_gaps(), []);
}

/// KB608. Release 0.5.0 wrote neither the record nor the marker.
#[test]
fn an_empty_mount_point_receives_nothing() {
    for is_store_of_release_0_5_0 in [false, true] {
        let mut fixture = Fixture::new();
        let config = build_directory_config(&fixture, 0);
        drop(open_evicted_ledger(&mut fixture, &config, 5));
        if is_store_of_release_0_5_0 {
            let _ = fs::remove_file(fixture.get_data_path().join("cold-store.json"));
            let _ = fs::remove_file(get_object_path(&fixture, "store-id"));
        }
        let unmounted_path = unmount_store(&fixture);
        let mut ledger = fixture.open_ledger(Some(config));
        fixture.extend_ledger(&mut ledger, 256, 5);
        assert_store_is_refused(&fixture, &ledger, 257);

        // This fails unless the mount point is empty.
        fs::rename(unmounted_path, fixture.get_cold_path()).unwrap();
        wait_until(|| !fixture.get_segment_path(257).exists());
        fixture.check_reader(&ledger.get_reader());
    }
}

/// KB608.
#[test]
fn another_directory_is_refused_before_the_first_eviction_until_an_operator_accepts_it() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    let marker_path = get_object_path(&fixture, "store-id");
    let mut ledger = fixture.open_ledger(Some(config));
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
    // An earlier outage has left a store in the mount point.
    unmount_store(&fixture);
    fs::create_dir_all(marker_path.parent().unwrap()).unwrap();
    fs::write(&marker_path, "other").unwrap();
    fixture.extend_ledger(&mut ledger, 520, 1);
    assert_store_is_refused(&fixture, &ledger, 1);

    fs::write(&marker_path, "").unwrap();
    wait_until(|| !fixture.get_segment_path(1).exists());
    fixture.check_reader(&ledger.get_reader());
}

/// KB608.
#[test]
fn a_new_url_is_refused_until_it_has_the_evicted_objects() {
    let mut fixture = Fixture::new();
    let mut config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 1));
    let new_path = fixture.directory.path().join("new");
    fs::create_dir(&new_path).unwrap();
    config.url = Url::from_file_path(&new_path).unwrap();
    let mut ledger = fixture.open_ledger(Some(config));
    fixture.extend_ledger(&mut ledger, 256, 1);
    assert_store_is_refused(&fixture, &ledger, 257);

    fs::rename(fixture.get_cold_path(), new_path).unwrap();
    wait_until(|| !fixture.get_segment_path(257).exists());
    fixture.check_reader(&ledger.get_reader());
}

/// KB608. Nothing tells an empty data directory that its first directory is the mount point.
#[test]
fn a_volume_with_objects_is_accepted_after_a_first_start_without_it() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 1));
    fs::remove_dir_all(fixture.get_data_path()).unwrap();
    let volume_path = unmount_store(&fixture);
    let mut ledger = fixture.open_ledger(Some(config.clone()));
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
    drop(ledger);
    let hidden_path = fixture.directory.path().join("hidden");
    fs::rename(fixture.get_cold_path(), &hidden_path).unwrap();
    fs::rename(&volume_path, fixture.get_cold_path()).unwrap();
    ledger = fixture.open_ledger(Some(config.clone()));
    ledger.run_step(BackgroundTask::ArchiveEvict).unwrap();
    drop(ledger);

    fs::rename(fixture.get_cold_path(), volume_path).unwrap();
    fs::rename(hidden_path, fixture.get_cold_path()).unwrap();
    ledger = fixture.open_ledger(Some(config));
    fixture.extend_ledger(&mut ledger, 1, 1);
    assert_store_is_refused(&fixture, &ledger, 1);
}

#[test]
fn an_emptied_directory_is_restored_without_an_operator() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 1));
    let network_id = fixture.genesis.get_network_id().to_string();
    fs::remove_dir_all(fixture.get_cold_path().join(network_id)).unwrap();
    let ledger = fixture.open_ledger(Some(config));
    let reader = ledger.get_reader();
    wait_until(|| reader.get_status().missing_slot_count == 256);
    reader.restore_blocks(&fixture.blocks).unwrap();
    wait_until(|| !fixture.get_segment_path(1).exists());
    fixture.check_reader(&reader);
}

#[test]
fn silent_store_blocks_neither_appends_nor_shutdown_and_loses_nothing() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = build_s3_config(listener.local_addr().unwrap().port());
    config
        .options
        .insert("timeout".to_owned(), "1day".to_owned());
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_ledger(Some(config));
    fixture.extend_ledger(&mut ledger, 520, 2);
    let _unanswered_upload = listener.accept().unwrap();
    fixture.extend_ledger(&mut ledger, 300, 2);
    drop(ledger);
    fixture.check_reader(&fixture.open_manual_ledger().get_reader());
}

#[test]
fn shutdown_aborts_an_unfinished_upload() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = build_s3_config(listener.local_addr().unwrap().port());
    config
        .options
        .insert("timeout".to_owned(), "1day".to_owned());
    // Answers reads, listings and the start of an upload, and returns the first request with `method`.
    let serve_until = |method| loop {
        let mut stream = listener.accept().unwrap().0;
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let head: String = lines.take_while(|line| !line.is_empty()).collect();
        if head.starts_with(method) {
            return (head, stream);
        }
        let (status, body) = match head.starts_with("GET") && !head.contains("list-type") {
            true => ("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>"),
            false => ("200 OK", "<Result><UploadId>first</UploadId></Result>"),
        };
        let _ = write!(
            stream,
            "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
    };
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_ledger(Some(config));
    fixture.extend_ledger(&mut ledger, 520, 2);
    let _unanswered_part = serve_until("PUT");
    assert!(
        ledger
            .get_reader()
            .get_status()
            .cold_store
            .unwrap()
            .oldest_request_age
            > Duration::ZERO
    );
    std::thread::scope(|scope| {
        let server = scope.spawn(|| serve_until("DELETE").0);
        drop(ledger);
        // This ends the server if no abort has arrived.
        let mut stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.write_all(b"DELETE\r\n\r\n").unwrap();
        assert!(server.join().unwrap().contains("uploadId=first"));
    });
}

#[test]
fn upload_removes_the_staging_files_of_failed_uploads() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    let paths = [1, 2]
        .map(|number| get_object_path(&fixture, &format!("v2-000000000001.segment#{number}")));
    fs::create_dir_all(paths[0].parent().unwrap()).unwrap();
    paths
        .iter()
        .for_each(|path| fs::write(path, "partial").unwrap());
    open_evicted_ledger(&mut fixture, &config, 1);
    assert!(paths.iter().all(|path| !path.exists()));
}

#[test]
fn status_404_is_damage_only_with_the_code_no_such_key() {
    let mut fixture = Fixture::new();
    let config = build_directory_config(&fixture, 0);
    drop(open_evicted_ledger(&mut fixture, &config, 1));
    for code in ["NoSuchBucket", "", "NoSuchKey"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = build_s3_config(listener.local_addr().unwrap().port());
        // Listings succeed, as if another gateway answered them.
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map_while(Result::ok) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                let (status, body) = match head.contains("list-type") {
                    true => (200, "<ListBucketResult></ListBucketResult>".to_owned()),
                    false => (404, format!("<Error><Code>{code}</Code></Error>")),
                };
                let _ = write!(
                    stream,
                    "HTTP/1.1 {status} \r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                );
            }
        });
        let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&config)).unwrap();
        let error = archive.read_block(Slot(1)).err().unwrap();
        let is_damage = matches!(error, StorageError::Corrupt { .. });
        assert_eq!(is_damage, code == "NoSuchKey", "{error}");
    }
}

#[test]
fn invalid_configuration_is_refused_with_the_cause() {
    let fixture = Fixture::new();
    let mut unknown_option = build_s3_config(1);
    unknown_option
        .options
        .insert("endpont".to_owned(), String::new());
    assert!(!format!("{unknown_option:?}").contains("test-secret"));
    let replace_url = |url: &str| ColdStoreConfig {
        url: url.parse().unwrap(),
        ..build_s3_config(1)
    };
    for (config, expected) in [
        (unknown_option, "endpont"),
        (
            replace_url("file://relative/path"),
            "neither file:///DIRECTORY nor s3://",
        ),
        (replace_url("file:///path"), "options apply only"),
    ] {
        let error = fixture
            .try_open(LedgerOptions {
                cold_store: Some(config),
                ..LedgerOptions::default()
            })
            .err()
            .unwrap();
        assert!(
            matches!(&error, StorageError::ColdStore { reason } if reason.contains(expected)),
            "{error}"
        );
    }
}
