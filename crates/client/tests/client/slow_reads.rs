//! Reads beside a slow validator, and over a slow link.

use delmora_client::Lookup;
use delmora_types::Slot;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::*;

/// The first attempt of a lookup of this many keys may take 12 s.
const KEY_COUNT: usize = 1000;

/// Returns a network that has paid [`KEY_COUNT`] transfers, a client with `read_timeout`, and those transfers.
async fn start_paid_network(read_timeout: Duration) -> (MockNetwork, Client, Vec<Transfer>) {
    let network = MockNetwork::start(4).await;
    let transfers = Vec::from_iter((0..KEY_COUNT).map(|_| create_transfer(&network)));
    network.finalize_transfers(&transfers).await;
    let client = start_client_with(&network, |config| config.read_timeout = read_timeout);
    (network, client, transfers)
}

/// KB616.
#[tokio::test]
async fn a_large_lookup_leaves_a_frozen_validator_before_the_read_timeout() {
    let (network, client, transfers) = start_paid_network(Duration::from_secs(10)).await;
    client.fetch_configuration().await.unwrap();
    network.set_behavior(0, Behavior::Silent);
    let lookups = client.look_up_transfers(&Vec::from_iter(&transfers)).await;
    let is_finalized = |lookup: &Lookup| matches!(lookup, Lookup::Finalized { .. });
    assert!(lookups.unwrap().iter().all(is_finalized));
}

/// KB683.
#[tokio::test]
async fn a_lookup_asks_a_second_validator_if_the_first_is_slow() {
    let (network, client, transfers) = start_paid_network(Duration::from_secs(60)).await;
    client.fetch_configuration().await.unwrap();
    network.set_behavior(0, Behavior::Delayed(Duration::from_secs(1)));
    (client.look_up_transfers(&Vec::from_iter(&transfers)).await).unwrap();
    assert!(
        (1..4).any(|index| network.count_looked_up_keys(index) > 0),
        "only the slow validator was asked"
    );
}

/// KB1015. A search for the slot of a time reads dozens of headers in turn.
#[tokio::test]
async fn reads_of_headers_leave_a_slow_validator() {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    network.wait_for_block(Slot(10)).await;
    network.set_behavior(0, Behavior::DelayedProofs(Duration::from_millis(1700)));
    let (client, started_at) = (start_client(&network), tokio::time::Instant::now());
    for _ in 0..10 {
        client.get_certified_header(Slot(10)).await.unwrap();
    }
    let time = started_at.elapsed();
    assert!(
        time < Duration::from_secs(15),
        "every read waited: {time:?}"
    );
}

/// Looks up unused ids at two validators within 3 s. The second answers no lookup of over `max_key_count` keys.
async fn look_up_beside_slow_validator(max_key_count: usize) {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    network.set_behavior(1, Behavior::SlowLookups(max_key_count));
    let client = start_client_with(&network, |config| config.endpoints.truncate(2));
    let keys = Vec::from_iter((0..KEY_COUNT).map(|_| build_key(generate_transfer_id())));
    let lookup =
        tokio::time::timeout(Duration::from_secs(3), client.look_up_transfers(&keys)).await;
    lookup
        .expect("the lookup waits for the second validator")
        .unwrap();
}

/// KB931.
#[tokio::test]
async fn a_large_lookup_leaves_a_further_validator_that_answers_only_its_status() {
    look_up_beside_slow_validator(0).await;
}

/// KB931. A correct validator that searches its history gives the same responses, so the lookup waits 12 s.
#[tokio::test]
#[should_panic = "the lookup waits for the second validator"]
async fn a_lookup_of_unused_ids_is_not_held_by_one_of_f_plus_one_validators() {
    look_up_beside_slow_validator(1).await;
}

/// KB621.
#[tokio::test]
async fn fetching_the_configuration_takes_one_read_timeout() {
    let network = MockNetwork::start(4).await;
    (0..4).for_each(|index| network.set_behavior(index, Behavior::Silent));
    let read_timeout = Duration::from_secs(5);
    let client = start_client_with(&network, |config| config.read_timeout = read_timeout);
    tokio::time::pause();
    let started_at = tokio::time::Instant::now();
    let result = client.fetch_configuration().await;
    assert!(
        matches!(result, Err(Error::Unavailable { .. })),
        "{result:?}"
    );
    assert_eq!(started_at.elapsed().as_secs(), read_timeout.as_secs());
}

/// Returns the URL of a proxy to `url` that delivers 20 kB a second on each connection.
async fn start_slow_proxy(url: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(&address).await.unwrap();
            let (mut client_reader, mut client_writer) = client.into_split();
            let (mut server_reader, mut server_writer) = server.into_split();
            tokio::spawn(async move { copy(&mut client_reader, &mut server_writer).await });
            tokio::spawn(async move {
                let mut buffer = [0; 1000];
                while let Ok(count @ 1..) = server_reader.read(&mut buffer).await
                    && client_writer.write_all(&buffer[..count]).await.is_ok()
                {
                    sleep(Duration::from_micros(50 * count as u64)).await;
                }
            });
        }
    });
    proxy_url
}

/// KB615. The part with the payments takes over 15 s.
#[tokio::test]
async fn a_large_statement_part_is_read_over_a_slow_link() {
    let network = MockNetwork::start(4).await;
    let transfers = Vec::from_iter((0..8000).map(|_| create_transfer(&network)));
    network.finalize_transfers(&transfers).await;
    let mut endpoints = network.endpoints.clone();
    for endpoint in &mut endpoints {
        endpoint.url = start_slow_proxy(&endpoint.url).await;
    }
    let client = start_client_with(&network, |config| {
        (config.endpoints, config.read_timeout) = (endpoints, Duration::from_secs(10));
    });
    let last_slot = network.get_finalized_slot();
    let mut follower = client.follow_statement(MemberId(0), Slot(1), Some(last_slot));
    loop {
        match follower.next_part().await {
            Err(error) if error.to_string().contains("no response within") => {
                panic!("the link delivers without a pause: {error}")
            }
            Ok(None) => return,
            result => drop(result.unwrap()),
        }
    }
}
