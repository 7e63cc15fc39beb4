//! Revocation fails closed, whatever the encoding of the lists and the chain that a client presents.

use std::time::SystemTime;

use rcgen::DnValue;
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;

use crate::authority::{Authority, Credential, YEAR, replace_file};
use crate::fixture::get_bind_error;
use crate::openssl::{is_accepted_by_openssl, run_openssl, verify_with_openssl};
use crate::revocation::Server;

fn convert_to_der(list: &str) -> Vec<u8> {
    let list = CertificateRevocationListDer::from_pem_slice(list.as_bytes());
    list.unwrap().to_vec()
}

fn install_file(authority: &Authority, parts: &[&[u8]]) {
    let path = authority.config.client_crl_file.as_ref().unwrap();
    replace_file(path, &parts.concat());
}

#[tokio::test]
async fn a_list_revokes_whatever_precedes_or_follows_it() {
    let authority = Authority::new();
    let other = authority.sign_list(&[], Some("other"));
    let (other_der, valid) = (convert_to_der(&other), authority.issue_credential(&[]));
    let (other, truncated) = (other.trim_end().as_bytes(), &other.as_bytes()[..100]);
    let cases: [(&[u8], bool, &[u8], u64); 9] = [
        (other, false, b"", 0),
        (&[other, "\r\n\u{feff}".as_bytes()].concat(), false, b"", 0),
        (b"Certificate Revocation List (CRL):\n", false, b"", 0),
        (b"", true, b"", 0),
        (&other_der, true, other, 0),
        (other, true, b"", 0),
        (truncated, false, b"", 1),
        (b"", false, truncated, 1),
        (b"", false, &other_der[..100], 1),
    ];
    let checks = cases.map(async |(prefix, is_der, suffix, expected_failure_count)| {
        let server_authority = Authority::new();
        let server = Server::start(&server_authority).await;
        let revoked = authority.issue_credential(&[]);
        server.install_authorities(&[&authority, &server_authority]);
        server.wait_until_served(&revoked, true).await;
        let pem = authority.sign_list(&[&revoked], None);
        let list = if is_der {
            convert_to_der(&pem)
        } else {
            pem.into()
        };
        install_file(&server_authority, &[prefix, &list, suffix]);
        server.wait_until_served(&revoked, false).await;
        let fixture = &server.fixture;
        (fixture.wait_for_metric("tls_reload_failing", expected_failure_count)).await;
        assert!(server.is_served(&valid).await);
    });
    futures_util::future::join_all(checks).await;
}

#[tokio::test]
async fn only_a_verified_list_of_the_same_partition_withdraws_a_revocation() {
    let authority = Authority::new();
    let (unlisted, certificate) = authority.create_intermediate();
    let [revoked, first_probe] = [(); 2].map(|()| authority.issue_credential(&[]));
    let mut second_probe = unlisted.issue_credential(&[]);
    second_probe.pem += &certificate.pem;
    authority.revoke_credentials(&[&revoked]);
    let server = Server::start(&authority).await;
    // A probe's revocation shows that its file is in force.
    for (probe, list) in [
        (
            &first_probe,
            authority.sign_list(&[&first_probe], Some("2")),
        ),
        (&second_probe, unlisted.sign_list(&[&second_probe], None)),
    ] {
        server.install_lists(&[list]);
        server.wait_until_served(probe, false).await;
        assert!(!server.is_served(&revoked).await);
    }
    authority.revoke_credentials(&[]);
    server.wait_until_served(&revoked, true).await;
}

/// The hierarchy is root, policy, issuing. Each has a client, which presents only its own certificate.
#[tokio::test]
async fn decisions_agree_with_openssl() {
    let root = Authority::new();
    let (policy, policy_certificate) = root.create_intermediate();
    let (issuing, issuing_certificate) = policy.create_intermediate();
    let authorities = [&root, &policy, &issuing];
    let clients = authorities.map(|authority| authority.issue_credential(&[]));
    let encodings: [fn(&str) -> DnValue; 4] = [
        |name| name.into(),
        |name| DnValue::PrintableString(name.try_into().unwrap()),
        |name| DnValue::BmpString(name.try_into().unwrap()),
        |name| format!(" {}", name.to_uppercase()).into(),
    ];
    let revocations = [
        (0, &policy_certificate, [true, false, false]),
        (1, &issuing_certificate, [true, true, false]),
        (1, &clients[1], [true, false, true]),
        (2, &clients[2], [true, true, false]),
    ];
    for encode in encodings {
        let signers = authorities.map(|authority| authority.reencode_name(encode));
        for (signer_index, revoked, expected) in revocations {
            let mut lists = signers.each_ref().map(|signer| signer.sign_list(&[], None));
            lists[signer_index] = signers[signer_index].sign_list(&[revoked], None);
            let pem = String::from_iter(authorities.map(|authority| authority.issuer.pem()));
            replace_file(&root.config.client_ca_file, &pem);
            install_file(&root, &[lists.concat().as_bytes()]);
            let server = Server::start(&root).await;
            for (client, is_expected) in clients.iter().zip(expected) {
                assert_eq!(
                    is_accepted_by_openssl(&pem, &lists.concat(), &client.pem),
                    is_expected
                );
                assert_eq!(server.is_served(client).await, is_expected);
            }
        }
    }
}

/// The hierarchy is root, policy, issuing. `client_ca_file` and the client omit the policy authority.
#[tokio::test]
async fn the_revocation_of_an_unlisted_parent_authority_ends_access() {
    let root = Authority::new();
    let (policy, policy_certificate) = root.create_intermediate();
    let (issuing, _) = policy.create_intermediate();
    let [client, root_client, probe] =
        [&issuing, &root, &root].map(|issuer| issuer.issue_credential(&[]));
    let server = Server::start(&root).await;
    server.install_authorities(&[&root, &issuing]);
    server.wait_until_served(&client, true).await;

    // The root's list is still empty.
    (server.fixture.wait_for_metric("tls_reload_failing", 1)).await;
    let error = get_bind_error("127.0.0.1:0", Some(root.config.clone())).await;
    assert!(error.contains("whose certificate is missing"), "{error}");
    root.revoke_credentials(&[&policy_certificate]);
    server.wait_until_served(&client, false).await;
    assert!(server.is_served(&root_client).await);

    // With the certificate, only its own entry ends the access.
    let install_list = |revoked: &[&Credential]| {
        server.install_lists(&[
            root.sign_list(revoked, None),
            policy_certificate.pem.clone(),
        ]);
    };
    install_list(&[&probe]);
    server.wait_until_served(&client, true).await;
    (server.fixture.wait_for_metric("tls_reload_failing", 0)).await;
    install_list(&[&policy_certificate]);
    server.wait_until_served(&client, false).await;
}

#[tokio::test]
async fn a_new_key_under_the_name_of_a_missing_parent_does_not_replace_it() {
    for is_listed in [true, false] {
        let root = Authority::new();
        let (policy, policy_certificate) = root.create_intermediate();
        let (successor, successor_certificate) = root.create_successor(Some(&policy));
        let (issuing, _) = policy.create_intermediate();
        let client = issuing.issue_credential(&[]);
        let server = Server::start(&root).await;
        server.install_authorities(&[&root, &issuing, &successor][..2 + usize::from(is_listed)]);
        server.wait_until_served(&client, true).await;
        server.install_lists(&[
            root.sign_list(&[&policy_certificate], None),
            successor_certificate.pem,
        ]);
        server.wait_until_served(&client, false).await;
        let error = get_bind_error("127.0.0.1:0", Some(root.config.clone())).await;
        assert!(error.contains("whose certificate is missing"), "{error}");
    }
}

#[tokio::test]
async fn a_file_that_lost_the_certificate_of_a_parent_locks_out_nobody() {
    let root = Authority::new();
    let (policy, policy_certificate) = root.create_intermediate();
    let (issuing, _) = policy.create_intermediate();
    let [client, unrelated] = [&issuing, &root].map(|issuer| issuer.issue_credential(&[]));
    replace_file(
        &root.config.client_ca_file,
        &(root.issuer.pem() + &issuing.issuer.pem()),
    );
    let list = root.sign_list(&[&unrelated], None);
    let complete = list.clone() + &policy_certificate.pem;
    install_file(&root, &[complete.as_bytes()]);
    let server = Server::start(&root).await;
    for incomplete in ["", &list[..100], &list] {
        for (content, failure_count) in [(incomplete, 1), (&complete, 0)] {
            install_file(&root, &[content.as_bytes()]);
            (server
                .fixture
                .wait_for_metric("tls_reload_failing", failure_count))
            .await;
            assert!(server.is_served(&client).await && !server.is_served(&unrelated).await);
        }
    }
    root.revoke_credentials(&[&policy_certificate]);
    server.wait_until_served(&client, false).await;
}

#[tokio::test]
async fn an_authority_is_trusted_without_its_root() {
    let (own, root) = (Authority::new(), Authority::new());
    let [(issuing, _), (sibling, _)] = [(); 2].map(|()| root.create_intermediate());
    let [client, revoked, root_client, own_revoked] =
        [&issuing, &sibling, &root, &own].map(|issuer| issuer.issue_credential(&[]));
    replace_file(
        &own.config.client_ca_file,
        &(issuing.issuer.pem() + &sibling.issuer.pem()),
    );
    let lists = sibling.sign_list(&[&revoked], None) + &root.sign_list(&[&root_client], None);
    install_file(&own, &[lists.as_bytes()]);
    let server = Server::start(&own).await;
    assert!(server.is_served(&client).await && !server.is_served(&revoked).await);

    // The root's certificate shows that another hierarchy is not above it.
    let own_list = own.sign_list(&[&own_revoked], None);
    server.install_lists(&[lists, own_list, root.issuer.pem()]);
    server.install_authorities(&[&issuing, &sibling, &own]);
    server
        .wait_until_served(&own.issue_credential(&[]), true)
        .await;
    server.wait_until_served(&own_revoked, false).await;
    assert!(server.is_served(&client).await);
    assert!(!server.is_served(&root.issue_credential(&[])).await);
}

#[tokio::test]
async fn an_older_list_withdraws_no_revocation() {
    let authority = Authority::new();
    let [revoked, probe] = [(); 2].map(|()| authority.issue_credential(&[]));
    authority.revoke_credentials(&[&revoked]);
    let server = Server::start(&authority).await;
    server.install_lists(&[authority.sign_list_at(SystemTime::now() - YEAR / 2, &[&probe], None)]);
    server.wait_until_served(&probe, false).await;
    assert!(!server.is_served(&revoked).await);
}

/// Returns the list with `number`, which is a delta list if it has a `base_number`.
fn sign_numbered_list(
    authority: &Authority,
    number: u8,
    base_number: Option<u8>,
    entries: &[(&Credential, &str)],
) -> String {
    let extension = base_number.map_or(String::new(), |base_number| {
        format!("2.5.29.27=critical,ASN1:INTEGER:{base_number}")
    });
    let config = format!(
        "[ca]\ndefault_ca=ca\ndatabase=entries\ncrlnumber=number\ndefault_md=sha256\n\
         crl_extensions=extensions\n[extensions]\n{extension}\n"
    );
    let entries = String::from_iter(entries.iter().map(|(credential, reason)| {
        let serial = credential.serial_number;
        format!("R\t490101000000Z\t250101000000Z,{reason}\t{serial:016X}\tunknown\t/CN={serial}\n")
    }));
    let signer = authority.issuer.pem() + &authority.issuer.key().serialize_pem();
    let number = format!("{number:02X}");
    let files = [
        ("config", &*config),
        ("entries", &entries),
        ("number", &number),
        ("ca.pem", &signer),
    ];
    run_openssl(
        "ca -config config -cert ca.pem -keyfile ca.pem -gencrl -crldays 1",
        &files,
    )
    .unwrap()
}

#[tokio::test]
async fn a_delta_list_adds_to_its_base_and_withdraws_nothing_without_it() {
    const REASON: &str = "keyCompromise";
    let authority = Authority::new();
    let [in_base, in_delta, held, probe] = [(); 4].map(|()| authority.issue_credential(&[]));
    let server = Server::start(&authority).await;
    let base = sign_numbered_list(&authority, 1, None, &[(&in_base, REASON)]);
    let install_delta = |number, base_number, entries: &[_]| {
        let delta = sign_numbered_list(&authority, number, Some(base_number), entries);
        server.install_lists(&[delta, base.clone()]);
    };
    install_delta(2, 1, &[(&in_delta, REASON), (&held, "certificateHold")]);
    server.wait_until_served(&held, false).await;
    assert!(!server.is_served(&in_base).await && !server.is_served(&in_delta).await);

    install_delta(3, 1, &[(&in_delta, REASON), (&held, "removeFromCRL")]);
    server.wait_until_served(&held, true).await;
    assert!(!server.is_served(&in_base).await && !server.is_served(&in_delta).await);

    // The entry of `in_delta` has moved to the full list 4, which the file lacks.
    install_delta(5, 4, &[(&probe, REASON)]);
    server.wait_until_served(&probe, false).await;
    assert!(!server.is_served(&in_base).await);
    assert!(!server.is_served(&in_delta).await);
}

/// The same list is genuine after a key rollover: `journal/bugs/kb22-invalid-lists-keys-and-handshakes.md`.
#[tokio::test]
#[should_panic = "a forged list has revoked the client"]
async fn a_forged_list_of_an_unlisted_issuer_revokes_nothing() {
    let root = Authority::new();
    let (unlisted, certificate) = root.create_intermediate();
    let mut client = unlisted.issue_credential(&[]);
    client.pem += &certificate.pem;
    let forged = unlisted.create_with_same_name().sign_list(&[&client], None);
    let authorities = root.issuer.pem() + &certificate.pem;
    let lists = root.sign_list(&[], None) + &forged;
    let error = verify_with_openssl(&authorities, &lists, &client.pem).unwrap_err();
    assert!(error.contains("CRL"), "{error}");
    install_file(&root, &[forged.as_bytes()]);
    let server = Server::start(&root).await;
    assert!(
        server.is_served(&client).await,
        "a forged list has revoked the client"
    );
}
