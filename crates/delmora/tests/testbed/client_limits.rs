//! One client exceeds each limit of a real validator, whose memory is measured from outside.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use delmora_types::TransferBody;
use delmora_types::api::BINARY_CONTENT_TYPE;
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use rlimit::Resource;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Builder;

use crate::support::*;

/// The budget of clients and the fixed allowance, of `docs/operations.md`.
const MAX_MEMORY_MIB: u64 = 256 + 80;

struct Devnet {
    process: BackgroundProcess,
    directory: TempDir,
    pids: Vec<u64>,
    /// The API of validator 0.
    address: SocketAddr,
}

impl Devnet {
    fn start() -> Self {
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let directory = create_test_directory();
        let mut command = build_command(directory.path(), "devnet --members 9");
        let process = BackgroundProcess::spawn_command(command.stdout(std::process::Stdio::null()));
        let path = directory.path().join("devnet/devnet.json");
        let devnet: Value = wait_until("devnet.json is written", || {
            serde_json::from_slice(&fs::read(&path).ok()?).ok()
        });
        let validators = devnet["validators"].as_array().unwrap();
        let url = validators[0]["api_url"].as_str().unwrap();
        let get_pid = |validator: &Value| validator["pid"].as_u64().unwrap();
        Self {
            process,
            directory,
            pids: validators.iter().map(get_pid).collect(),
            address: url.trim_start_matches("http://").parse().unwrap(),
        }
    }

    fn run_load(&self, options: &str) {
        let command = format!("load --home-validator 0 --warmup 0 --duration 2 {options}");
        let report = run_for_json(self.directory.path(), &command);
        assert_eq!(report["unfinished_transfers"], 0);
    }

    /// Requires that the probes answer and that the peak resident memory, plus the bytes in the
    /// API sockets' queues, is within the limit. `--nocapture` shows both.
    fn assert_healthy(&self, case: &str) {
        for path in ["/livez", "/metrics"] {
            let response = fetch_response(&self.address.to_string(), path).unwrap();
            assert!(response.starts_with("HTTP/1.0 200"), "{response}");
        }
        let status = fs::read_to_string(format!("/proc/{}/status", self.pids[0])).unwrap();
        let mut words = status
            .split_whitespace()
            .skip_while(|word| *word != "VmHWM:");
        let resident_mib = words.nth(1).unwrap().parse::<u64>().unwrap() >> 10;
        let sockets = fs::read_to_string("/proc/net/tcp").unwrap();
        let local_address = format!("0100007F:{:04X}", self.address.port());
        let queue_bytes: u64 = (sockets.lines())
            .map(|line| Vec::from_iter(line.split_whitespace()))
            .filter(|fields| fields[1] == local_address)
            .flat_map(|fields| fields[4].split(':'))
            .map(|length| u64::from_str_radix(length, 16).unwrap())
            .sum();
        let queue_mib = queue_bytes >> 20;
        println!("{case}: {resident_mib} MiB resident, {queue_mib} MiB in socket queues");
        assert!(resident_mib + queue_mib < MAX_MEMORY_MIB);
    }

    /// Returns how many connections validator 0 has closed because of `max_memory_bytes`.
    fn get_memory_closure_count(&self) -> u64 {
        let response = fetch_response(&self.address.to_string(), "/metrics").unwrap();
        assert!(response.starts_with("HTTP/1.0 200"), "{response}");
        let series = "delmora_api_closed_connections_total{reason=\"max_memory_bytes\"} ";
        let value = response.lines().find_map(|line| line.strip_prefix(series));
        value.map_or(0, |value| value.parse().unwrap())
    }

    fn stop(self) {
        assert!(self.process.stop_with(Signal::SIGTERM));
    }
}

/// On one thread, the client writes each body together with its head.
#[test]
fn small_requests_in_a_halt_are_refused_within_the_memory_limit() {
    let closure_count = send_small_requests_in_a_halt(Builder::new_current_thread());
    assert_eq!(closure_count, 0, "connections were closed");
}

/// With several threads, many requests are refused before their body arrives. HTTP/2 remembers
/// those streams, so the client can exceed its share and lose connections.
#[test]
fn small_requests_with_late_bodies_stay_within_the_memory_limit() {
    send_small_requests_in_a_halt(Builder::new_multi_thread());
}

/// Returns how many connections the validator has closed while they were used one at a time.
fn send_small_requests_in_a_halt(mut runtime_builder: Builder) -> u64 {
    let devnet = Devnet::start();
    let directory = devnet.directory.path().join("devnet");
    let network = delmora_client::Devnet::load(directory).unwrap();
    let (genesis, keys) = (&network.genesis, &network.members[0]);
    let signal_peers = |signal| {
        devnet.pids[1..]
            .iter()
            .for_each(|pid| send_signal(*pid, signal))
    };
    signal_peers(Signal::SIGSTOP);
    let runtime = runtime_builder.enable_all().build().unwrap();
    let sign_transfer = |_| {
        let body = TransferBody {
            id: uuid::Uuid::now_v7().into_bytes(),
            amount_minor: 1,
            currency: "EUR".to_owned(),
            ..TransferBody::default()
        };
        let transfer = body.sign(&genesis.get_network_id(), &keys.secret_key);
        Bytes::copy_from_slice(transfer.unwrap().as_bytes())
    };
    let transfers = Vec::from_iter((0..1000).map(sign_transfer));
    let send_requests = async || {
        let socket = tokio::net::TcpStream::connect(devnet.address).await;
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(8 << 20);
        let (mut sender, connection) = builder.handshake(socket.unwrap()).await?;
        tokio::spawn(connection);
        let refused_count = Arc::new(AtomicUsize::new(0));
        for transfer in transfers.iter().cycle().take(4000) {
            let request = http::Request::post("http://localhost/v1/transfers?timeout_ms=60000");
            let request = request.header("content-type", BINARY_CONTENT_TYPE).body(());
            sender = sender.ready().await?;
            let (response, mut stream) = sender.send_request(request.unwrap(), false)?;
            // This fails if the refusal has already arrived.
            let _ = stream.send_data(transfer.clone(), true);
            let refused_count = refused_count.clone();
            tokio::spawn(async move {
                if response
                    .await
                    .is_ok_and(|response| response.status() == 429)
                {
                    refused_count.fetch_add(1, Relaxed);
                }
            });
        }
        // The response shows that the server has read the requests before it.
        let request = http::Request::get("http://localhost/livez").body(());
        let (response, _) = sender.ready().await?.send_request(request.unwrap(), true)?;
        response.await.map(|_| refused_count)
    };
    let mut repeat_count = 0;
    let complete_connection = |_| {
        let closure_count = devnet.get_memory_closure_count();
        runtime.block_on(send_requests()).unwrap_or_else(|error| {
            // The HTTP/2 tables of the open connections exceed the client's share, and this one can
            // be among the largest. The closures free a fifth of the share, so a repeat must succeed.
            assert!(devnet.get_memory_closure_count() > closure_count, "{error}");
            repeat_count += 1;
            runtime.block_on(send_requests()).unwrap()
        })
    };
    let refused_counts = Vec::from_iter((0..100).map(complete_connection));
    let refused_count: usize = refused_counts.iter().map(|count| count.load(Relaxed)).sum();
    assert!(refused_count > 200_000);
    assert!(repeat_count <= 20, "{repeat_count} connections were closed");
    let closure_count = devnet.get_memory_closure_count();
    devnet.assert_healthy("400,000 requests");
    // The same requests at once. Their refusals exceed the client's share, which closes connections.
    runtime.block_on(join_all((0..100).map(|_| send_requests())));
    devnet.assert_healthy("400,000 more at once");
    signal_peers(Signal::SIGCONT);
    devnet.run_load("--rate 10");
    devnet.assert_healthy("their responses");
    devnet.stop();
    closure_count
}

#[test]
fn stalled_block_streams_take_little_memory_and_refuse_no_other_reader() {
    let devnet = Devnet::start();
    let streams = [(); 512].map(|()| {
        let mut stream = TcpStream::connect(devnet.address).unwrap();
        let request = b"GET /v1/blocks HTTP/1.1\r\nHost: localhost\r\n\r\n";
        stream.write_all(request).unwrap();
        stream
    });
    devnet.run_load("--rate 750 --transfer-bytes 4000");
    let (mut stream, mut response) = (TcpStream::connect(devnet.address).unwrap(), String::new());
    let request = b"GET /v1/blocks?to=1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    stream.write_all(request).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.contains("\"chain_hash\""), "{response}");
    devnet.assert_healthy("512 stalled streams");
    drop(streams);
    devnet.stop();
}

#[test]
fn idle_connections_leave_descriptors_to_other_clients_and_the_stores() {
    const DESCRIPTOR_LIMIT: u64 = 256;
    let devnet = Devnet::start();
    let open_connections =
        |count| Vec::from_iter((0..count).map(|_| TcpStream::connect(devnet.address).unwrap()));
    let mut connections = open_connections(4096);
    devnet.assert_healthy("4,096 idle connections");

    let (pid, limit) = (devnet.pids[0], (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT));
    rlimit::prlimit(pid as i32, Resource::NOFILE, Some(limit), None).unwrap();
    connections.extend(open_connections(DESCRIPTOR_LIMIT));
    devnet.assert_healthy("idle connections with 256 descriptors");
    let descriptor_count = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
    assert!(
        descriptor_count < DESCRIPTOR_LIMIT * 3 / 4,
        "{descriptor_count}"
    );
    devnet.run_load("--rate 10");
    wait_for_response_text(&devnet.address.to_string(), "/readyz", "200 OK");
    devnet.stop();
}
