use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

use delmora_client::sign_transfers;
use delmora_types::{ExternalSigner, PublicKey, Signature, SigningKey};
use futures_util::future::join_all;

use super::*;

/// A device that blocks its caller for `delay`.
#[derive(Debug)]
struct Device {
    secret_key: SecretKey,
    public_key: PublicKey,
    delay: Duration,
    call_count: AtomicUsize,
    is_down: AtomicBool,
    is_hung: AtomicBool,
}

impl Device {
    fn new(network: &MockNetwork, delay_ms: u64) -> Self {
        let secret_key = network.keys.member_keys[0].secret_key.clone();
        Self {
            public_key: secret_key.get_public_key(),
            secret_key,
            delay: Duration::from_millis(delay_ms),
            call_count: AtomicUsize::new(0),
            is_down: AtomicBool::new(false),
            is_hung: AtomicBool::new(false),
        }
    }

    fn into_key(self) -> (Arc<Self>, SigningKey) {
        let device = Arc::new(self);
        (device.clone(), SigningKey::External(device))
    }
}

impl ExternalSigner for Device {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> delmora_types::Result<Signature> {
        self.call_count.fetch_add(1, SeqCst);
        std::thread::sleep(self.delay);
        let started_at = Instant::now();
        while self.is_hung.load(SeqCst) && started_at.elapsed() < Duration::from_secs(30) {
            std::thread::sleep(Duration::from_millis(10));
        }
        match self.is_down.load(SeqCst) {
            true => Err(delmora_types::Error::reject_field("device", "it is down")),
            false => Ok(self.secret_key.sign(message)),
        }
    }
}

#[track_caller]
fn assert_signing_error<T: std::fmt::Debug>(result: Result<T, Error>, expected: &str) {
    assert!(
        matches!(&result, Err(Error::Signing(cause)) if cause.contains(expected)),
        "{result:?}"
    );
}

#[tokio::test]
async fn bundles_grow_while_a_slow_device_signs() {
    let network = MockNetwork::start(4).await;
    let (client, (device, key)) = (
        start_client(&network),
        Device::new(&network, 100).into_key(),
    );
    let (started_at, mut submissions) = (Instant::now(), Vec::new());
    for _ in 0..100 {
        submissions.push(client.submit_body(&build_body(), &key));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let max_call_count = started_at.elapsed().as_millis() as usize / 100 + 2;
    (join_all(submissions).await.into_iter()).for_each(|result| drop(expect_finality(result)));
    assert!(
        device.call_count.load(SeqCst) <= max_call_count,
        "{device:?}"
    );

    device.call_count.store(0, SeqCst);
    let results = join_all((0..1280).map(|_| client.submit_body(&build_body(), &key))).await;
    (results.into_iter()).for_each(|result| drop(expect_finality(result)));
    assert_eq!(device.call_count.load(SeqCst), 10);
    assert_eq!(network.list_id_uses().len(), 1380);
}

/// The runtime has one thread, which a call of the device would block.
#[tokio::test]
async fn a_hung_device_ends_in_a_timeout_and_delays_no_other_key() {
    let network = MockNetwork::start(4).await;
    let client = start_client_with(&network, |config| {
        config.submit_timeout = Duration::from_secs(3)
    });
    let (device, key) = Device::new(&network, 0).into_key();
    device.is_hung.store(true, SeqCst);
    let bodies = Vec::from_iter((0..3000).map(|_| build_body()));
    let hung = join_all(Vec::from_iter(
        bodies.iter().map(|body| client.submit_body(body, &key)),
    ));
    expect_finality(client.submit_body(&build_body(), &device.secret_key).await);
    for result in hung.await {
        assert_signing_error(result, "the device gave no signature within");
    }
    assert_eq!(device.call_count.load(SeqCst), 8);
    assert_eq!(network.list_id_uses().len(), 1);
    device.is_hung.store(false, SeqCst);
    expect_finality(client.submit_body(&bodies[0], &key).await);
    assert_eq!(network.list_id_uses().len(), 2);
}

#[tokio::test]
async fn a_failed_or_wrong_device_sends_nothing() {
    let network = MockNetwork::start(4).await;
    let (client, body) = (start_client(&network), build_body());
    let wrong_device = Device {
        secret_key: SecretKey::generate(),
        ..Device::new(&network, 0)
    };
    let result = client.submit_body(&body, &wrong_device.into_key().1).await;
    assert_signing_error(result, "did not sign with the key of public_key");

    let (device, key) = Device::new(&network, 0).into_key();
    device.is_down.store(true, SeqCst);
    let (transfer, result) = client.sign_and_submit_body(&body, &key).await;
    assert_signing_error(result, "it is down");
    assert!(transfer.is_none());
    device.call_count.store(0, SeqCst);
    for result in sign_transfers(
        (0..300).map(|_| build_body()),
        &network.keys.genesis,
        |_| &key,
    ) {
        assert_signing_error(result, "it is down");
    }
    assert_eq!(device.call_count.load(SeqCst), 1);
    assert_eq!(network.count_submissions(0), (0, 0));

    device.is_down.store(false, SeqCst);
    expect_finality(client.submit_body(&body, &key).await);
}
