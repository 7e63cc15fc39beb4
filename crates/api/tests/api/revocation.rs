//! Revocation lists and authorities as certificate authorities issue them.

use std::time::{Duration, SystemTime};

use delmora_api::Limits;

use crate::authority::{Authority, Credential, YEAR, build_distribution_point, replace_file};
use crate::fixture::*;

/// A server whose certificate is from `authority`.
pub struct Server<'a> {
    authority: &'a Authority,
    pub fixture: std::sync::Arc<Fixture>,
}

impl<'a> Server<'a> {
    pub async fn start(authority: &'a Authority) -> Self {
        let fixture = authority.start_server(Limits::default()).await;
        Self { authority, fixture }
    }

    pub async fn is_served(&self, credential: &Credential) -> bool {
        let client = self.authority.build_client(credential);
        self.fixture.get_as(&client, "/livez").await.is_ok()
    }

    pub async fn wait_until_served(&self, credential: &Credential, expected: bool) {
        let waiting = async { while self.is_served(credential).await != expected {} };
        let timeout = Duration::from_millis(LONG_TIMEOUT_MS);
        tokio::time::timeout(timeout, waiting).await.unwrap();
    }

    pub fn install_lists(&self, lists: &[String]) {
        let path = self.authority.config.client_crl_file.as_ref().unwrap();
        replace_file(path, &lists.concat());
    }

    pub fn install_authorities(&self, authorities: &[&Authority]) {
        let pem = String::from_iter(authorities.iter().map(|authority| authority.issuer.pem()));
        replace_file(&self.authority.config.client_ca_file, &pem);
    }
}

#[tokio::test]
async fn every_partition_revokes_whatever_its_distribution_point() {
    let authority = Authority::new();
    let server = Server::start(&authority).await;
    let issue_in = |name| {
        authority.issue_with(|parameters| {
            parameters.crl_distribution_points = vec![build_distribution_point(name)];
        })
    };
    let [first, second, moved, valid] = ["1", "2", "old", "2"].map(issue_in);
    let without_point = authority.issue_credential(&[]);
    server.install_lists(&[
        authority.sign_list(&[&first], Some("1")),
        authority.sign_list(&[&second, &without_point], Some("2")),
        authority.sign_list(&[&moved], Some("new")),
    ]);
    for revoked in [&first, &second, &moved, &without_point] {
        server.wait_until_served(revoked, false).await;
    }
    assert!(server.is_served(&valid).await);
    server
        .fixture
        .wait_for_metric("tls_reload_failing", 0)
        .await;
}

#[tokio::test]
async fn a_key_rollover_under_one_name_locks_out_only_revoked_clients() {
    let old = Authority::new();
    let new = old.create_with_same_name();
    let server = Server::start(&old).await;
    let [old_valid, old_revoked, revoked_by_new] = [(); 3].map(|()| old.issue_credential(&[]));
    let [new_valid, new_revoked] = [(); 2].map(|()| new.issue_credential(&[]));

    // Only the old key has a list.
    server.install_authorities(&[&old, &new]);
    server.wait_until_served(&new_valid, true).await;
    assert!(server.is_served(&old_valid).await);

    let new_list = new.sign_list(&[&new_revoked, &revoked_by_new], None);
    server.install_lists(&[old.sign_list(&[&old_revoked], None), new_list.clone()]);
    for revoked in [&old_revoked, &new_revoked, &revoked_by_new] {
        server.wait_until_served(revoked, false).await;
    }
    assert!(server.is_served(&old_valid).await && server.is_served(&new_valid).await);

    // The old key's list has no valid signature now, which must not keep that key trusted.
    server.install_authorities(&[&new]);
    server.wait_until_served(&old_valid, false).await;
    server
        .fixture
        .wait_for_metric("tls_reload_failing", 1)
        .await;
    assert!(server.is_served(&new_valid).await && !server.is_served(&new_revoked).await);
    server.install_lists(&[new_list]);
    server
        .fixture
        .wait_for_metric("tls_reload_failing", 0)
        .await;
}

#[tokio::test]
async fn a_list_with_a_wrong_signature_is_reported_and_affects_no_other_revocation() {
    let authority = Authority::new();
    let [earlier, later, valid] = [(); 3].map(|()| authority.issue_credential(&[]));
    authority.revoke_credentials(&[&earlier]);
    let server = Server::start(&authority).await;
    let forged = (authority.create_with_same_name()).sign_list(&[&valid], None);
    server.install_lists(&[forged, authority.sign_list(&[&later], Some("2"))]);
    server
        .fixture
        .wait_for_metric("tls_reload_failing", 1)
        .await;
    assert!(!server.is_served(&earlier).await && !server.is_served(&later).await);
    assert!(server.is_served(&valid).await);

    let error = get_bind_error("127.0.0.1:0", Some(authority.config.clone())).await;
    assert!(error.contains("list 1: no key of"), "{error}");
}

#[tokio::test]
async fn an_intermediate_authority_revokes_and_can_be_revoked() {
    for is_in_client_ca_file in [false, true] {
        let root = Authority::new();
        let (intermediate, certificate) = root.create_intermediate();
        let server = Server::start(&root).await;
        if is_in_client_ca_file {
            server.install_authorities(&[&intermediate, &root]);
        }
        let [revoked, valid] = [(); 2].map(|()| {
            let mut credential = intermediate.issue_credential(&[]);
            credential.pem += &certificate.pem;
            credential
        });
        server.install_lists(&[intermediate.sign_list(&[&revoked], None)]);
        server.wait_until_served(&revoked, false).await;
        assert!(server.is_served(&valid).await);
        root.revoke_credentials(&[&certificate]);
        server.wait_until_served(&valid, false).await;
    }
}

#[tokio::test]
async fn an_authority_serves_nobody_outside_its_validity_period() {
    let authority = Authority::new();
    let server = Server::start(&authority).await;
    let create_authority = |not_before: SystemTime, not_after: SystemTime| {
        Authority::create_with(|parameters| {
            (parameters.not_before, parameters.not_after) = (not_before.into(), not_after.into());
        })
    };
    let now = SystemTime::now();
    let future = create_authority(now + YEAR, now + 2 * YEAR);
    // The lifetime doubles until a connection is established within it, on a slow machine too.
    let mut lifetime = Duration::from_secs(3);
    let (credential, stream) = 'connecting: loop {
        let expiry = SystemTime::now() + lifetime;
        let expiring = create_authority(now - YEAR, expiry);
        server.install_authorities(&[&expiring, &future, &authority]);
        let credential = expiring.issue_credential(&["auditor"]);
        let client = authority.build_client(&credential);
        while SystemTime::now() < expiry {
            if let Ok(stream) = server.fixture.get_as(&client, "/v1/blocks").await {
                break 'connecting (credential, stream);
            }
        }
        lifetime *= 2;
    };
    assert_eq!(stream.status(), 200);
    assert!(stream.bytes().await.is_err());
    assert!(!server.is_served(&credential).await);
    server
        .fixture
        .wait_for_closures("certificate_expired", 2)
        .await;
    assert!(!server.is_served(&future.issue_credential(&[])).await);
    assert!(server.is_served(&authority.issue_credential(&[])).await);
}
