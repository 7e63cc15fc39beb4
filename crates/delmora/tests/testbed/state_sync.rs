//! A validator loses its disk or its index on a chain that is older than the deduplication window.

use std::process::Command;

use delmora_types::api::SubmitRequest;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Parameters, Transfer, TransferBody};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::local_network::{Host, LocalNetwork};
use crate::support::*;

const WINDOW_MS: u64 = 20_000;
/// Over two deduplication windows, and enough segments for one to be evicted.
const AGE_SLOTS: u64 = 850;
const FIRST_SEGMENT: &str = "v2-000000000001.segment";

fn run_script(host: &Host, script: &str) {
    let status = Command::new("sh")
        .args(["-ec", script])
        .current_dir(&host.directory)
        .status();
    assert!(status.unwrap().success(), "{script}");
}

/// Submits `transfer` until it is finalized, and returns its slot. No other answer may be definite.
fn finalize_transfer(host: &Host, transfer: &Transfer) -> u64 {
    let body = serde_json::to_string(&SubmitRequest {
        transfers: vec![transfer.clone()],
    })
    .unwrap();
    wait_until("the transfer is finalized", || {
        let response = send_request(&host.api_address, "POST /v1/transfers", &body)?;
        let (_, json) = response.split_once("\r\n\r\n")?;
        let result = &serde_json::from_str::<Value>(json).unwrap()["results"][0];
        let status = result["status"].as_str()?;
        assert!(
            ["finalized", "pending", "overloaded", "indeterminate"].contains(&status),
            "{result}"
        );
        result["receipt"]
            .is_object()
            .then(|| result["slot"].as_u64().unwrap())
    })
}

fn pay_new_transfer(network: &LocalNetwork, host: &Host) -> (Transfer, u64) {
    let body = TransferBody {
        id: (rand::random::<u128>() & !(1 << 76)).to_be_bytes(),
        creditor_member: MemberId(1),
        amount_minor: 100,
        currency: "EUR".into(),
        expires_at_ms: get_unix_time_ms() + WINDOW_MS * 3 / 4,
        ..TransferBody::default()
    };
    let keys = &network.keys;
    let transfer = (body.sign(
        &keys.genesis.get_network_id(),
        &keys.member_keys[0].secret_key,
    ))
    .unwrap();
    let slot = finalize_transfer(host, &transfer);
    (transfer, slot)
}

fn fetch_chain_hash(host: &Host, slot: u64) -> String {
    wait_until(&format!("slot {slot} is restored"), || {
        let response = fetch_response(&host.api_address, &format!("/v1/blocks/{slot}"))?;
        let offset = response.find("\"chain_hash\"");
        let is_retryable = response.starts_with("HTTP/1.0 503")
            && (response.contains("not restored yet") || response.contains("catching up"));
        assert!(offset.is_some() || is_retryable, "{response}");
        Some(response[offset?..][..78].to_owned())
    })
}

fn count_events(host: &Host, event: &str) -> u64 {
    host.fetch_metric(&format!("delmora_core_events_total{{event=\"{event}\"}}"))
}

fn recover_from_each_loss(has_cold_store: bool) {
    let parameters = Parameters {
        slot_interval_ms: 50,
        window: 16,
        deduplication_window_ms: Some(WINDOW_MS),
        ..Parameters::new(get_unix_time_ms())
    };
    let network = LocalNetwork::create(4, parameters, has_cold_store);
    let (peer, host) = (&network.hosts[1], &network.hosts[3]);
    let mut processes: Vec<_> = network.hosts.iter().map(Host::spawn_validator).collect();
    network.hosts.iter().for_each(Host::wait_until_ready);
    let mut payments = vec![pay_new_transfer(&network, peer)];
    assert!(processes.pop().unwrap().stop_with(Signal::SIGTERM));
    run_script(host, "cp -a data backup");
    processes.push(host.spawn_validator());
    peer.wait_for_slot(AGE_SLOTS);
    wait_until("the first segment is evicted", || {
        let is_local = |host: &Host| {
            host.directory
                .join("data/archive")
                .join(FIRST_SEGMENT)
                .exists()
        };
        (network.hosts.iter().any(is_local) != has_cold_store).then_some(())
    });
    run_script(host, "touch evicted");
    let first_chain_hash = fetch_chain_hash(peer, 1);

    for (loss, installed_count) in [
        ("rm -r data", 1),
        ("rm -r data; mv backup data", 1),
        (
            "for file in data/index/*; do printf damage | dd of=$file conv=notrunc status=none; done",
            0,
        ),
        ("rm -r data/index", 0),
    ] {
        payments.push(pay_new_transfer(&network, peer));
        drop(processes.pop());
        run_script(host, loss);
        // With cold stores, only the validator's own then has the first blocks.
        for peer in &network.hosts[..3] {
            run_script(peer, &format!("find cold -name {FIRST_SEGMENT} -delete"));
        }
        processes.push(host.spawn_validator());
        assert_eq!(fetch_chain_hash(host, 1), first_chain_hash);
        for (transfer, slot) in payments.iter().rev() {
            assert_eq!(finalize_transfer(host, transfer), *slot, "after {loss}");
        }
        host.wait_until_ready();
        assert_eq!(
            count_events(host, "state_installed"),
            installed_count,
            "after {loss}"
        );
        assert_eq!(
            count_events(host, "signing_floor_set"),
            installed_count,
            "after {loss}"
        );
    }
    // An adopted segment is not uploaded again.
    run_script(
        host,
        &format!("test -z \"$(find cold -name {FIRST_SEGMENT} -newer evicted)\""),
    );

    // The quorum now needs the restored validator.
    drop(processes.remove(0));
    pay_new_transfer(&network, host);
    // The backup has slot 1, so nothing above has waited for the blocks between it and the synced state.
    host.wait_for_text("/metrics", "delmora_archive_missing_slots 0");
    assert!(processes.pop().unwrap().stop_with(Signal::SIGTERM));
    let cold_store = format!(
        "--cold-store file://{}",
        host.directory.join("cold").display()
    );
    run_successfully(
        &host.directory,
        &format!("verify data --genesis genesis.json --replay {cold_store}"),
    );
}

#[test]
fn validator_recovers_from_peers() {
    recover_from_each_loss(false);
}

#[test]
fn validator_recovers_from_peers_and_adopts_its_cold_store() {
    recover_from_each_loss(true);
}
