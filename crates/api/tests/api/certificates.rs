//! Authentication, expiry, revocation and renewal of certificates.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use delmora_api::{Limits, TlsConfig};
use reqwest::{Client, Identity, Version};

use crate::authority::{Authority, YEAR, replace_file};
use crate::fixture::*;

async fn get_connection_error(fixture: &Fixture, client: &Client) -> String {
    format!("{:?}", fixture.get_as(client, "/livez").await.unwrap_err())
}

fn convert_to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap().as_secs()
}

#[tokio::test]
async fn tls_requires_a_client_certificate_from_the_configured_authority() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let build_http1_client = |pem: String| {
        let identity = Identity::from_pem(pem.as_bytes()).unwrap();
        let builder = authority.configure_client().identity(identity);
        builder.http1_only().build().unwrap()
    };
    for (client, version) in [
        (authority.issue_client(&[]), Version::HTTP_2),
        (
            build_http1_client(authority.issue_credential(&[]).pem),
            Version::HTTP_11,
        ),
    ] {
        assert_eq!(
            fixture.get_as(&client, "/livez").await.unwrap().version(),
            version
        );
    }
    let anonymous = authority.configure_client().http1_only().build().unwrap();
    let response = fixture.get_as(&anonymous, "/v1/status").await.unwrap();
    assert_eq!(response.status(), 403);
    let foreign = Authority::new().issue_credential(&["auditor"]);
    let expired = authority.issue_expiring(&["auditor"], SystemTime::now() - YEAR);
    for (client, alert) in [
        (build_http1_client(foreign.pem), "UnknownCA"),
        (build_http1_client(expired.pem), "CertificateExpired"),
    ] {
        let error = get_connection_error(&fixture, &client).await;
        assert!(error.contains(alert), "{error}");
    }
    fixture.wait_for_closures("certificate_invalid", 2).await;
    fixture.wait_for_closures("certificate_expired", 1).await;
}

#[tokio::test]
async fn a_client_without_a_certificate_gets_only_the_status_of_the_health_checks() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let builders = [
        authority.configure_client(),
        authority.configure_client().http1_only(),
    ];
    for builder in builders {
        fixture.backend.ledger.lock().unready_reason = None;
        let client = builder.pool_max_idle_per_host(0).build().unwrap();
        for (path, status) in [
            ("/livez", 200),
            ("/readyz", 200),
            ("/metrics", 403),
            ("/v1/blocks", 403),
        ] {
            assert_eq!(
                fixture.get_as(&client, path).await.unwrap().status(),
                status,
                "{path}"
            );
            let url = fixture.get_as(&client, path).await.unwrap().url().clone();
            let response = client.head(url).send().await.unwrap();
            assert_eq!(response.status(), status, "HEAD {path}");
            assert_eq!(response.text().await.unwrap(), "", "HEAD {path}");
        }
        fixture.backend.ledger.lock().unready_reason = Some("validator 7 is silent".into());
        let response = fixture.get_as(&client, "/readyz").await.unwrap();
        assert_eq!(response.status(), 503);
        assert!(!response.text().await.unwrap().contains("validator 7"));
    }
}

#[tokio::test]
async fn expiry_ends_open_streams_and_no_session_is_resumed_after_it() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    // The lifetime doubles until a connection is established within it, on a slow machine too.
    let mut lifetime = Duration::from_secs(1);
    let (client, stream) = loop {
        let credential = authority.issue_expiring(&["auditor"], SystemTime::now() + lifetime);
        let client = authority.build_client(&credential);
        match fixture.get_as(&client, "/v1/blocks").await {
            Ok(stream) => break (client, stream),
            Err(_) => lifetime *= 2,
        }
    };
    assert_eq!(stream.status(), 200);
    assert!(stream.bytes().await.is_err());
    get_connection_error(&fixture, &client).await;
    get_connection_error(&fixture, &client).await;
    fixture.wait_for_closures("certificate_expired", 2).await;
}

#[tokio::test]
async fn revocation_ends_the_streams_of_that_certificate_only() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let credential = authority.issue_credential(&["auditor"]);
    let (revoked, valid) = (
        authority.build_client(&credential),
        authority.issue_client(&["auditor"]),
    );
    let revoked_stream = fixture.get_as(&revoked, "/v1/blocks?to=1").await.unwrap();
    let valid_stream = fixture.get_as(&valid, "/v1/blocks?to=1").await.unwrap();

    replace_file(&authority.config.key_file, "an incomplete renewal");
    authority.revoke_credentials(&[&credential]);
    assert!(revoked_stream.bytes().await.is_err());
    fixture.finalize_block(&[]);
    assert_eq!(valid_stream.text().await.unwrap().lines().count(), 1);
    fixture.wait_for_metric("tls_reload_failing", 1).await;
    replace_file(
        &authority.config.key_file,
        &authority.issue_credential(&[]).pem,
    );
    fixture.wait_for_metric("tls_reload_failing", 0).await;

    std::fs::remove_file(authority.config.client_crl_file.as_ref().unwrap()).unwrap();
    fixture.wait_for_metric("tls_reload_failing", 1).await;
    get_connection_error(&fixture, &revoked).await;
    fixture.wait_for_closures("certificate_revoked", 2).await;
}

#[tokio::test]
async fn an_expired_server_certificate_is_reported_and_renewed_without_a_restart() {
    const EXPIRY_METRIC: &str =
        "certificate_expiry_timestamp_seconds{setting=\"certificate_file\"}";
    let authority = Authority::new();
    let install_certificate = |expiry| {
        replace_file(
            &authority.config.key_file,
            &authority.issue_expiring(&[], expiry).pem,
        );
        convert_to_unix_seconds(expiry)
    };
    let (past, future) = (SystemTime::now() - YEAR, SystemTime::now() + 2 * YEAR);
    let expiry_seconds = install_certificate(past);
    let fixture = authority.start_server(Limits::default()).await;
    fixture.wait_for_metric(EXPIRY_METRIC, expiry_seconds).await;
    let client = authority.build_client(&authority.issue_expiring(&["member:2"], future + YEAR));
    assert!(
        get_connection_error(&fixture, &client)
            .await
            .contains("Expired")
    );
    fixture.wait_for_closures("rejected_by_client", 1).await;

    fixture
        .wait_for_metric(EXPIRY_METRIC, install_certificate(future))
        .await;
    assert_eq!(
        fixture.get_as(&client, "/livez").await.unwrap().status(),
        200
    );
    let client_metric = "client_certificate_expiry_timestamp_seconds{client=\"member 2\"}";
    fixture
        .wait_for_metric(client_metric, convert_to_unix_seconds(future + YEAR))
        .await;
}

#[tokio::test]
async fn a_server_certificate_outside_its_validity_period_replaces_no_valid_one() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let now = SystemTime::now();
    for invalid in [
        authority.issue_expiring(&[], now - YEAR),
        authority.issue_with(|parameters| parameters.not_before = (now + YEAR).into()),
    ] {
        replace_file(&authority.config.key_file, &invalid.pem);
        fixture.wait_for_metric("tls_reload_failing", 1).await;
        let client = authority.issue_client(&[]);
        let response = fixture.get_as(&client, "/livez").await;
        assert_eq!(response.unwrap().status(), 200);
        let valid = authority.issue_credential(&[]);
        replace_file(&authority.config.key_file, &valid.pem);
        fixture.wait_for_metric("tls_reload_failing", 0).await;
    }
}

#[tokio::test]
async fn replacing_the_authority_ends_its_connections_and_admits_the_new_one() {
    let (old, new) = (Authority::new(), Authority::new());
    let fixture = old.start_server(Limits::default()).await;
    let stream = fixture
        .get_as(&old.issue_client(&["auditor"]), "/v1/blocks")
        .await;
    let crl_file = old.config.client_crl_file.as_ref().unwrap();
    replace_file(crl_file, &new.sign_list(&[], None));
    replace_file(&old.config.client_ca_file, &new.issuer.pem());
    assert!(stream.unwrap().bytes().await.is_err());
    let client = old.build_client(&new.issue_credential(&["operator"]));
    assert_eq!(
        fixture.get_as(&client, "/metrics").await.unwrap().status(),
        200
    );
}

#[tokio::test]
async fn a_bad_tls_file_is_named() {
    let (authority, other) = (Authority::new(), Authority::new());
    let expect_error = async |tls: TlsConfig, setting: &str| {
        let error = get_bind_error("127.0.0.1:0", Some(tls)).await;
        assert!(
            error.starts_with(&format!("api.tls.{setting} = ")),
            "{error}"
        );
    };
    let [mut missing_authority, mut wrong_key, forged_list] =
        [(); 3].map(|()| authority.config.clone());
    missing_authority
        .client_ca_file
        .set_file_name("missing.pem");
    expect_error(missing_authority, "client_ca_file").await;
    wrong_key.key_file = other.config.key_file.clone();
    expect_error(wrong_key, "key_file").await;
    let list = authority.create_with_same_name().sign_list(&[], None);
    replace_file(forged_list.client_crl_file.as_ref().unwrap(), &list);
    expect_error(forged_list, "client_crl_file").await;
}

#[tokio::test]
async fn the_documented_openssl_commands_issue_and_revoke_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(format!("{name}.pem"));
    let mut sections = include_str!("../../../../docs/access.md")
        .split("```sh\n")
        .skip(1);
    let mut run_next_script = || {
        let (script, _) = sections.next().unwrap().split_once("```").unwrap();
        let mut command = std::process::Command::new("sh");
        let output = command
            .args(["-ec", script])
            .current_dir(&directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run_next_script();
    let tls = TlsConfig {
        certificate_file: get_path("api-certificate"),
        key_file: get_path("api-key"),
        client_ca_file: get_path("ca"),
        client_crl_file: Some(get_path("crl")),
    };
    let fixture = Fixture::start_unready(Default::default(), Limits::default(), Some(tls)).await;
    fixture.api.set_ready();
    let get_status = async |name: &str, path: &str| {
        let read_file = |name: &str| std::fs::read(get_path(name)).unwrap();
        let identity = [read_file(name), read_file(&format!("{name}-key"))].concat();
        let builder = Client::builder()
            .no_proxy()
            .resolve("validator-0.example", ([127, 0, 0, 1], 0).into())
            .tls_certs_only([reqwest::Certificate::from_pem(&read_file("ca")).unwrap()])
            .identity(Identity::from_pem(&identity).unwrap());
        let url = fixture.url.replace("127.0.0.1", "validator-0.example") + path;
        let response = builder.build().unwrap().get(url).send().await;
        response.ok().map(|response| response.status().as_u16())
    };
    let lookup_path = format!("/v1/transfers/7/{}", uuid::Uuid::nil());
    assert_eq!(get_status("client", &lookup_path).await, Some(200));
    assert_eq!(get_status("client", "/v1/blocks").await, Some(403));
    run_next_script();
    let revocation = async { while get_status("client", "/livez").await.is_some() {} };
    let timeout = Duration::from_millis(LONG_TIMEOUT_MS);
    tokio::time::timeout(timeout, revocation).await.unwrap();
    assert_eq!(get_status("auditor", "/v1/blocks").await, Some(200));
    assert_eq!(get_status("prometheus", "/metrics").await, Some(200));
}
