//! Revocation lists and authorities as certificate authorities issue them.

use std::time::{Duration, SystemTime};

use delmora_api::Limits;

use crate::authority::{Authority, Credential, YEAR, replace_file};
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

    pub async fn wait_for_reload_failures(&self, expected_count: u64) {
        (self
            .fixture
            .wait_for_metric("tls_reload_failing", expected_count))
        .await;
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
async fn a_key_rollover_under_one_name_locks_out_only_revoked_clients() {
    let old = Authority::new();
    let new = old.create_with_same_name();
    let server = Server::start(&old).await;
    let [old_valid, old_revoked] = [(); 2].map(|()| old.issue_credential(&[]));
    let [new_valid, new_revoked] = [(); 2].map(|()| new.issue_credential(&[]));

    // Only the old key has a list.
    server.install_authorities(&[&old, &new]);
    server.wait_for_reload_failures(1).await;
    assert!(server.is_served(&old_valid).await && !server.is_served(&new_valid).await);

    let new_list = new.sign_list(&[&new_revoked], None);
    server.install_lists(&[old.sign_list(&[&old_revoked], None), new_list.clone()]);
    server.wait_until_served(&new_valid, true).await;
    assert!(!server.is_served(&old_revoked).await && !server.is_served(&new_revoked).await);
    assert!(server.is_served(&old_valid).await);

    // The old key's list has no valid signature now, which must not keep that key trusted.
    server.install_authorities(&[&new]);
    server.wait_until_served(&old_valid, false).await;
    server.wait_for_reload_failures(1).await;
    assert!(server.is_served(&new_valid).await && !server.is_served(&new_revoked).await);
    server.install_lists(&[new_list]);
    server.wait_for_reload_failures(0).await;
}

#[tokio::test]
async fn an_intermediate_authority_revokes_and_can_be_revoked() {
    let root = Authority::new();
    let (intermediate, certificate) = root.create_intermediate();
    let server = Server::start(&root).await;
    let [revoked, valid] = [(); 2].map(|()| {
        let mut credential = intermediate.issue_credential(&[]);
        credential.pem += &certificate.pem;
        credential
    });
    assert!(!server.is_served(&valid).await, "its issuer has no list");
    server.install_authorities(&[&intermediate, &root]);
    let list = intermediate.sign_list(&[&revoked], None);
    server.install_lists(&[list.clone(), root.sign_list(&[], None)]);
    server.wait_until_served(&valid, true).await;
    assert!(!server.is_served(&revoked).await);
    server.install_lists(&[list, root.sign_list(&[&certificate], None)]);
    server.wait_until_served(&valid, false).await;
}

#[tokio::test]
async fn without_lists_a_client_may_present_an_unlisted_intermediate_authority() {
    let mut root = Authority::new();
    root.config.client_crl_file = None;
    let (intermediate, certificate) = root.create_intermediate();
    let server = Server::start(&root).await;
    let mut credential = intermediate.issue_credential(&[]);
    assert!(!server.is_served(&credential).await);
    credential.pem += &certificate.pem;
    assert!(server.is_served(&credential).await);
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
        let authorities = [&expiring, &future, &authority];
        server.install_authorities(&authorities);
        server.install_lists(&authorities.map(|authority| authority.sign_list(&[], None)));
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
