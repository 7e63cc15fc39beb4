//! The cold store against a real S3 server on loopback.

use std::fs::{self, File};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use delmora_storage::{ArchiveReader, StorageError};
use delmora_types::Slot;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3Builder;

use crate::cold_store::{build_s3_config, open_evicted_ledger};
use crate::fixture::{Fixture, wait_until};

const PORT_FLAGS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];
/// Below the ephemeral range, from which another socket can take a port before the server binds it.
const SERVER_PORTS: Range<u16> = 28_000..29_000;
const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;

/// A SeaweedFS process, killed on drop.
struct S3Server(Child);

impl S3Server {
    fn start(directory: &Path, ports: [u16; 8]) -> Self {
        fs::write(directory.join("s3.json"), IDENTITIES).unwrap();
        let child = Command::new("weed")
            .current_dir(directory)
            .args([
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
            ])
            .args([
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-volume.max=32",
                "-master.volumeSizeLimitMB=64",
            ])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(
                PORT_FLAGS
                    .iter()
                    .zip(ports)
                    .map(|(flag, port)| format!("-{flag}={port}")),
            )
            .stdout(Stdio::null())
            .stderr(File::create(directory.join("weed.log")).unwrap())
            .spawn();
        let mut server = Self(child.expect("SeaweedFS's `weed` is on PATH"));
        wait_until(|| {
            let read_log = || fs::read_to_string(directory.join("weed.log")).unwrap();
            assert!(server.0.try_wait().unwrap().is_none(), "{}", read_log());
            TcpStream::connect(("127.0.0.1", ports[0])).is_ok()
        });
        server
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// An administrator's first upload creates the bucket.
fn create_bucket(port: u16) {
    let mut builder = AmazonS3Builder::new().with_bucket_name("archive");
    for (key, value) in build_s3_config(port).options {
        builder = builder.with_config(key.parse().unwrap(), value);
    }
    let (client, runtime) = (
        builder.build().unwrap(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    wait_until(|| {
        runtime
            .block_on(client.put(&"first".into(), "content".into()))
            .is_ok()
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH; .ci/run installs it"]
fn segments_move_to_s3_and_survive_its_outage() {
    let server_directory = tempfile::tempdir().unwrap();
    let mut free_ports =
        SERVER_PORTS.filter(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    let ports = PORT_FLAGS.map(|_| free_ports.next().expect("a port is free"));
    let server = S3Server::start(server_directory.path(), ports);
    create_bucket(ports[0]);
    let mut fixture = Fixture::new();
    // 256 blocks of 350 transfers make an upload of four parts.
    let mut ledger = open_evicted_ledger(&mut fixture, &build_s3_config(ports[0]), 350);
    let reader = ledger.get_reader();
    fixture.check_reader(&reader);

    let mut other_bucket = build_s3_config(ports[0]);
    other_bucket.url = "s3://missing/prefix".parse().unwrap();
    let archive = ArchiveReader::open(&fixture.get_data_path(), Some(&other_bucket)).unwrap();
    assert!(matches!(
        archive.read_block(Slot(1)),
        Err(StorageError::ColdStore { .. })
    ));

    drop(server);
    assert!(matches!(
        reader.read_block(Slot(1)),
        Err(StorageError::ColdStore { .. })
    ));
    fixture.extend_ledger(&mut ledger, 256, 5);
    assert!(fixture.get_segment_path(257).exists());
    assert_eq!(reader.list_gaps(), []);

    let _server = S3Server::start(server_directory.path(), ports);
    wait_until(|| !fixture.get_segment_path(257).exists() && reader.read_block(Slot(1)).is_ok());
    fixture.check_reader(&reader);
}
