use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use delmora_client::TlsConfig;
use rustls::pki_types::CertificateDer;
use rustls::server::WebPkiClientVerifier;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;

use super::*;

type Identity = rcgen::CertifiedKey<rcgen::KeyPair>;

const SOURCE_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 1, 0, 9));

/// The certificate of each connection that a proxy serves, with the handle that closes it.
type Connections = Arc<parking_lot::Mutex<Vec<(CertificateDer<'static>, AbortHandle)>>>;

/// Terminates mutual TLS in front of `target_url`, for connections from [`SOURCE_IP`] only.
async fn start_tls_proxy(
    identity: &Identity,
    clients: &[&Identity],
    target_url: &str,
    connections: Connections,
) -> String {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(clients.iter().map(|client| client.cert.der().clone()));
    let config = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider)
                .build()
                .unwrap(),
        )
        .with_single_cert(
            vec![identity.cert.der().clone()],
            identity.signing_key.serialize_der().try_into().unwrap(),
        )
        .unwrap();
    let (acceptor, target) = (
        TlsAcceptor::from(Arc::new(config)),
        target_url.replace("http://", ""),
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, peer)) = listener.accept().await {
            assert_eq!(peer.ip(), SOURCE_IP);
            let (handshake, target) = (acceptor.accept(stream), target.clone());
            let connections = connections.clone();
            tokio::spawn(async move {
                let mut stream = handshake.await?;
                let certificate = stream.get_ref().1.peer_certificates().unwrap()[0].clone();
                let mut connections = connections.lock();
                let task = tokio::spawn(async move {
                    let mut target = TcpStream::connect(target).await?;
                    tokio::io::copy_bidirectional(&mut stream, &mut target).await
                });
                connections.push((certificate, task.abort_handle()));
                std::io::Result::Ok(())
            });
        }
    });
    url
}

fn create_identity(expiry_year: i32) -> Identity {
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let name = format!("expires in {expiry_year}");
    (parameters.distinguished_name).push(rcgen::DnType::CommonName, name);
    parameters.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
    let signing_key = rcgen::KeyPair::generate().unwrap();
    Identity {
        cert: parameters.self_signed(&signing_key).unwrap(),
        signing_key,
    }
}

fn write_tls_files(directory: &Path, server: &Identity, client: &Identity) -> TlsConfig {
    let write_file = |name: &str, pem: String| {
        let path = directory.join(name);
        std::fs::write(&path, pem).unwrap();
        path
    };
    TlsConfig {
        ca_file: write_file("ca.pem", server.cert.pem()),
        certificate_file: write_file("client.pem", client.cert.pem()),
        key_file: write_file("key.pem", client.signing_key.serialize_pem()),
    }
}

/// Returns a client with one endpoint for each of `servers`. It trusts the last server, and they trust `accepted`.
async fn start_tls_client(
    network: &MockNetwork,
    identity: &Identity,
    accepted: &Identity,
    servers: [&Identity; 2],
) -> Client {
    let directory = tempfile::tempdir().unwrap();
    let tls = Some(write_tls_files(directory.path(), servers[1], identity));
    let mut endpoints = network.endpoints[..2].to_vec();
    for (endpoint, server) in endpoints.iter_mut().zip(servers) {
        endpoint.url = start_tls_proxy(server, &[accepted], &endpoint.url, Arc::default()).await;
    }
    start_client_with(network, |config| {
        (config.endpoints, config.tls, config.source_ip) = (endpoints, tls, Some(SOURCE_IP))
    })
}

#[tokio::test]
async fn connects_with_mutual_tls_from_the_source_ip_and_refuses_an_untrusted_server() {
    let network = MockNetwork::start(4).await;
    let [trusted, untrusted] = [4000; 2].map(create_identity);
    let client = start_tls_client(&network, &trusted, &trusted, [&untrusted, &trusted]).await;
    let finality = expect_finality(client.submit_transfer(create_transfer(&network)).await);
    assert_eq!(
        (finality.validator.0, network.count_submissions(0)),
        (1, (0, 0))
    );
}

#[tokio::test]
async fn a_refused_certificate_on_either_side_is_named_before_any_timeout() {
    let network = MockNetwork::start(4).await;
    let [valid, unknown, expired] = [4000, 4000, 2001].map(create_identity);
    for (identity, accepted, server, expected) in [
        (
            &valid,
            &valid,
            &expired,
            "validator's certificate is invalid: certificate expired",
        ),
        (&expired, &expired, &valid, "client.pem is expired"),
        (&unknown, &valid, &valid, "refused the client certificate"),
    ] {
        let client = start_tls_client(&network, identity, accepted, [server; 2]).await;
        let transfer = create_transfer(&network);
        for error in [
            client.wait_until_connected().await.err(),
            client.get_finalized_slot().await.err(),
            client
                .follow_blocks(delmora_types::Slot(1), None)
                .next_block()
                .await
                .err(),
            client.look_up_transfer(&transfer).await.err(),
            client.submit_transfer(transfer).await.err(),
        ] {
            assert!(
                matches!(&error, Some(Error::Unauthorized { last_failure }) if last_failure.contains(expected)),
                "{error:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_follower_reconnects_with_renewed_files_but_not_with_invalid_ones() {
    let network = MockNetwork::start(4).await;
    let [server, old, renewed, expired] = [4000, 4001, 4002, 2001].map(create_identity);
    let (directory, connections) = (tempfile::tempdir().unwrap(), Connections::default());
    let tls = write_tls_files(directory.path(), &server, &old);
    let mut endpoints = network.endpoints[..1].to_vec();
    let (accepted, url) = ([&old, &renewed], &mut endpoints[0].url);
    *url = start_tls_proxy(&server, &accepted, url, connections.clone()).await;
    let client = start_client_with(&network, |config| {
        (config.endpoints, config.tls, config.source_ip) =
            (endpoints, Some(tls.clone()), Some(SOURCE_IP))
    });
    let mut follower = client.follow_statement(MemberId(1), delmora_types::Slot(1), None);
    let mut expect_certificate = async |expected: &Identity| {
        let transfer = create_transfer(&network);
        let slot = network.finalize_transfers(&[transfer]).await.link.slot;
        loop {
            let part = follower.next_part().await.unwrap().unwrap();
            if part.iter_slots().any(|entries| entries.slot == slot) {
                break;
            }
        }
        // A validator closes a connection when its certificate expires.
        let closed = std::mem::take(&mut *connections.lock());
        assert_eq!(&closed.last().unwrap().0, expected.cert.der());
        for (_, task) in closed {
            task.abort();
            while !task.is_finished() {
                tokio::task::yield_now().await;
            }
        }
    };
    expect_certificate(&old).await;
    std::fs::write(&tls.certificate_file, renewed.cert.pem()).unwrap();
    expect_certificate(&old).await;
    write_tls_files(directory.path(), &server, &expired);
    expect_certificate(&old).await;
    write_tls_files(directory.path(), &server, &renewed);
    expect_certificate(&renewed).await;
}
