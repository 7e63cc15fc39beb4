//! The S3 cold store uses a proxy only if its options name one.

use std::io::ErrorKind;
use std::net::TcpListener;

use delmora_storage::{BackgroundTask, ColdStoreConfig};

use crate::cold_store::build_s3_config;
use crate::fixture::Fixture;
use crate::full_disk::run_with_environment;
use crate::samples::open_sample;

/// Returns a socket that answers no request, and its port.
fn bind_listener() -> (TcpListener, u16) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, port)
}

fn has_connection(listener: &TcpListener) -> bool {
    !matches!(listener.accept(), Err(error) if error.kind() == ErrorKind::WouldBlock)
}

/// Returns the error of one request to the store.
fn send_request(mut config: ColdStoreConfig) -> String {
    config.options.insert("timeout".into(), "300ms".into());
    let fixture = Fixture::new();
    let ledger = open_sample(&fixture, &config).unwrap();
    (ledger.run_step(BackgroundTask::IndexHistory).unwrap_err()).to_string()
}

#[test]
fn proxy_variables_are_ignored() {
    let (proxy, proxy_port) = bind_listener();
    let url = format!("http://127.0.0.1:{proxy_port}");
    let mut variables = ["http_proxy", "HTTP_PROXY", "ALL_PROXY", "AWS_PROXY_URL"]
        .map(|name| (name, &*url))
        .to_vec();
    variables.extend([("no_proxy", ""), ("NO_PROXY", "")]);
    run_with_environment(&variables, || {
        for host in ["127.0.0.1", "localhost"] {
            let (endpoint, port) = bind_listener();
            let mut config = build_s3_config(port);
            (config.options).insert("endpoint".into(), format!("http://{host}:{port}"));
            let error = send_request(config);
            assert!(
                has_connection(&endpoint) && !error.contains("proxy"),
                "{host}: {error}"
            );
        }
    });
    assert!(!has_connection(&proxy));
}

#[test]
fn configured_proxy_is_used_and_named_in_errors_without_its_password() {
    let [(endpoint, port), (proxy, proxy_port)] = [(); 2].map(|()| bind_listener());
    let mut config = build_s3_config(port);
    let url = format!("http://user:password@127.0.0.1:{proxy_port}");
    config.options.insert("proxy_url".into(), url);
    let error = send_request(config);
    assert!(has_connection(&proxy) && !has_connection(&endpoint));
    assert!(
        error.contains(&format!("with proxy 127.0.0.1:{proxy_port}: ")),
        "{error}"
    );
    assert!(!error.contains("password"), "{error}");
}
