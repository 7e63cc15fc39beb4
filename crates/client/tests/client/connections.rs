//! When the client opens a new connection (KB680).

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A TCP proxy in front of the first validator.
#[derive(Default)]
struct Proxy {
    connection_count: AtomicUsize,
    /// This many of the first connections stay open, and forward nothing more.
    stalled_count: tokio::sync::watch::Sender<usize>,
}

async fn start_proxied_client(network: &MockNetwork) -> (Arc<Proxy>, Client) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = network.endpoints[0].url.replace("http://", "");
    let client = start_client_with(network, |config| {
        config.endpoints.truncate(1);
        config.endpoints[0].url = format!("http://{}", listener.local_addr().unwrap());
    });
    let proxy = Arc::new(Proxy::default());
    let state = proxy.clone();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let index = state.connection_count.fetch_add(1, SeqCst);
            let mut stalled_count = state.stalled_count.subscribe();
            let mut outbound = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = stalled_count.wait_for(|count| index < *count) => {}
                    _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => return,
                }
                std::future::pending().await
            });
        }
    });
    (proxy, client)
}

#[tokio::test]
async fn a_slow_validator_gets_no_new_connection_and_no_resend() {
    let network = MockNetwork::start(4).await;
    network.set_behavior(0, Behavior::Delayed(Duration::from_millis(2500)));
    let (proxy, client) = start_proxied_client(&network).await;
    for _ in 0..2 {
        expect_finality(client.submit_transfer(create_transfer(&network)).await);
    }
    assert_eq!(proxy.connection_count.load(SeqCst), 1);
    assert_eq!(network.count_submissions(0), (2, 2));
}

#[tokio::test]
async fn a_connection_that_a_proxy_no_longer_forwards_is_replaced() {
    let network = MockNetwork::start(4).await;
    let (proxy, client) = start_proxied_client(&network).await;
    expect_finality(client.submit_transfer(create_transfer(&network)).await);
    proxy.stalled_count.send_replace(1);
    expect_finality(client.submit_transfer(create_transfer(&network)).await);
    assert_eq!(proxy.connection_count.load(SeqCst), 2);
}
