//! `client_crl_file` has one complete list for each listed authority, or it can only add revocations.

use std::time::SystemTime;

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;

use crate::authority::{Authority, Credential, YEAR, replace_file, sign_serial_numbers};
use crate::fixture::get_bind_error;
use crate::openssl::run_openssl;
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
async fn concatenated_lists_revoke_in_any_encoding() {
    let cases = [
        (false, "", false),
        (false, "\r\n\u{feff}", false),
        (false, "\nCertificate Revocation List (CRL):\n", false),
        (false, "", true),
        (true, "", false),
        (true, "", true),
    ];
    let checks = cases.map(async |(is_first_der, separator, is_second_der)| {
        let (first, second) = (Authority::new(), Authority::new());
        let server = Server::start(&first).await;
        let revoked = [&first, &second].map(|authority| authority.issue_credential(&[]));
        let encode_list = |pem: String, is_der| match is_der {
            true => convert_to_der(&pem),
            false => pem.trim_end().into(),
        };
        let first_list = encode_list(first.sign_list(&[&revoked[0]], None), is_first_der);
        let second_list = encode_list(second.sign_list(&[&revoked[1]], None), is_second_der);
        server.install_authorities(&[&first, &second]);
        install_file(&first, &[&first_list, separator.as_bytes(), &second_list]);
        (server.wait_until_served(&second.issue_credential(&[]), true)).await;
        assert!(!server.is_served(&revoked[0]).await && !server.is_served(&revoked[1]).await);
        assert!(server.is_served(&first.issue_credential(&[])).await);
    });
    futures_util::future::join_all(checks).await;
}

/// Returns an empty list from OpenSSL, with these lines in its configuration.
fn sign_with_openssl(authority: &Authority, settings: &str) -> String {
    let config = format!("[ca]\ndefault_ca=ca\ndatabase=entries\ndefault_md=sha256\n{settings}\n");
    let signer = authority.issuer.pem() + &authority.issuer.key().serialize_pem();
    let files = [
        ("config", &*config),
        ("entries", ""),
        ("number", "02"),
        ("ca.pem", &signer),
    ];
    let arguments = "ca -config config -cert ca.pem -keyfile ca.pem -gencrl -crldays 1";
    run_openssl(arguments, &files).unwrap()
}

/// Each file would withdraw the revocation in force, or lock out the other client.
#[tokio::test]
async fn an_invalid_file_stops_the_start_and_leaves_the_previous_lists_in_force() {
    const DELTA_SETTINGS: &str = "crlnumber=number\ncrl_extensions=extensions\n[extensions]\n2.5.29.27=critical,ASN1:INTEGER:1";
    type BuildFile = fn(&Authority, &Credential) -> String;
    let cases: [(&str, BuildFile); 10] = [
        ("it has no list of", |_, _| String::new()),
        ("list 1: no key of", |authority, valid| {
            authority.create_with_same_name().sign_list(&[valid], None)
        }),
        ("list 2: no key of", |authority, valid| {
            let (unlisted, _) = authority.create_intermediate();
            authority.sign_list(&[], None) + &unlisted.sign_list(&[valid], None)
        }),
        ("has a partitioned list", |authority, _| {
            authority.sign_list(&[], Some("1"))
        }),
        ("has a delta list", |authority, _| {
            sign_with_openssl(authority, DELTA_SETTINGS)
        }),
        ("of version 2, with a CRL number", |authority, _| {
            sign_with_openssl(authority, "")
        }),
        ("has two lists", |authority, _| {
            let other = authority.issue_credential(&[]);
            authority.sign_list(&[], None) + &authority.sign_list(&[&other], None)
        }),
        ("list 2: it is a certificate", |authority, _| {
            authority.sign_list(&[], None) + &authority.create_intermediate().1.pem
        }),
        ("list 1: ", |authority, _| {
            authority.sign_list(&[], None)[..100].into()
        }),
        ("list 2: expected DER", |authority, _| {
            let list = authority.sign_list(&[], None);
            list.clone() + &list[100..]
        }),
    ];
    let checks = cases.map(async |(expected, build_file)| {
        let authority = Authority::new();
        let [revoked, valid] = [(); 2].map(|()| authority.issue_credential(&[]));
        authority.revoke_credentials(&[&revoked]);
        let server = Server::start(&authority).await;
        server.install_lists(&[build_file(&authority, &valid)]);
        server.wait_for_reload_failures(1).await;
        assert!(!server.is_served(&revoked).await, "{expected}");
        assert!(server.is_served(&valid).await, "{expected}");
        let error = get_bind_error("127.0.0.1:0", Some(authority.config.clone())).await;
        assert!(error.contains(expected), "{error}");

        server.install_lists(&[sign_with_openssl(&authority, "crlnumber=number")]);
        server.wait_until_served(&revoked, true).await;
        server.wait_for_reload_failures(0).await;
    });
    futures_util::future::join_all(checks).await;
}

#[tokio::test]
async fn an_authority_is_trusted_without_its_root() {
    let (own, root) = (Authority::new(), Authority::new());
    let (issuing, _) = root.create_intermediate();
    let [client, revoked, root_client] =
        [&issuing, &issuing, &root].map(|issuer| issuer.issue_credential(&[]));
    replace_file(&own.config.client_ca_file, &issuing.issuer.pem());
    install_file(&own, &[issuing.sign_list(&[&revoked], None).as_bytes()]);
    let server = Server::start(&own).await;
    assert!(server.is_served(&client).await);
    assert!(!server.is_served(&revoked).await && !server.is_served(&root_client).await);
}

#[tokio::test]
async fn an_older_list_withdraws_no_revocation() {
    let authority = Authority::new();
    let revoked = authority.issue_credential(&[]);
    authority.revoke_credentials(&[&revoked]);
    let server = Server::start(&authority).await;
    server.install_lists(&[authority.sign_list_at(SystemTime::now() - YEAR / 2, &[], None)]);
    server.wait_for_reload_failures(1).await;
    assert!(!server.is_served(&revoked).await);
}

/// KB1101: an authority's clock can have been ahead, and its counter can have been reset.
#[tokio::test]
async fn a_list_revokes_if_its_number_or_its_time_is_higher() {
    let (now, earlier) = (SystemTime::now(), SystemTime::now() - YEAR / 2);
    for (first, second) in [((now, 2), (earlier, 3)), ((earlier, 3), (now, 2))] {
        let authority = Authority::new();
        let revoked = [(); 2].map(|()| authority.issue_credential(&[]));
        let sign_list = |version, credential: &Credential| {
            let serial_numbers = [credential.serial_number].into_iter();
            sign_serial_numbers(&authority.issuer, version, serial_numbers, None)
        };
        install_file(&authority, &[sign_list(first, &revoked[0]).as_bytes()]);
        let server = Server::start(&authority).await;
        server.install_lists(&[sign_list(second, &revoked[1])]);
        server.wait_until_served(&revoked[1], false).await;
        // Only a higher number withdraws a revocation.
        assert_eq!(server.is_served(&revoked[0]).await, second.1 > first.1);
    }
}

/// KB22.
#[tokio::test]
async fn a_signed_list_revokes_whatever_else_its_file_holds() {
    /// The second argument is a list in PEM that revokes the third.
    type BuildFile = fn(&Authority, String, &Credential) -> Vec<u8>;
    let cases: [BuildFile; 8] = [
        |_, list, _| [&list[..], &list[..100]].concat().into(),
        |_, list, _| [&list[..100], &list[..]].concat().into(),
        |_, list, _| [&convert_to_der(&list)[..100], &convert_to_der(&list)].concat(),
        |_, list, _| [&convert_to_der(&list)[..100], list.as_bytes()].concat(),
        |_, list, _| (Authority::new().sign_list(&[], None) + &list).into(),
        |authority, list, _| (authority.sign_list(&[], None) + &list).into(),
        |authority, list, _| (authority.issuer.pem() + &list).into(),
        |authority, _, revoked| authority.sign_list(&[revoked], Some("1")).into(),
    ];
    let checks = cases
        .into_iter()
        .enumerate()
        .map(async |(index, build_file)| {
            let authority = Authority::new();
            let [earlier, revoked, valid] = [(); 3].map(|()| authority.issue_credential(&[]));
            authority.revoke_credentials(&[&earlier]);
            let server = Server::start(&authority).await;
            let list = authority.sign_list(&[&revoked], None);
            install_file(&authority, &[&build_file(&authority, list, &revoked)]);
            server.wait_for_reload_failures(1).await;
            assert!(!server.is_served(&revoked).await, "case {index}");
            assert!(!server.is_served(&earlier).await, "case {index}");
            assert!(server.is_served(&valid).await, "case {index}");
        });
    futures_util::future::join_all(checks).await;
}

/// KB22.
#[tokio::test]
async fn a_missing_list_of_one_authority_delays_no_revocation_by_another() {
    let (authority, other) = (Authority::new(), Authority::new());
    let [revoked, valid] = [(); 2].map(|()| authority.issue_credential(&[]));
    let server = Server::start(&authority).await;
    server.install_authorities(&[&authority, &other]);
    authority.revoke_credentials(&[&revoked]);
    server.wait_until_served(&revoked, false).await;
    assert!(server.is_served(&valid).await);
}

/// KB22.
#[tokio::test]
async fn a_complete_list_applies_after_a_newer_one_that_is_not_complete() {
    let authority = Authority::new();
    let revoked = authority.issue_credential(&[]);
    let server = Server::start(&authority).await;
    server.install_lists(&[authority.sign_list_at(SystemTime::now() + YEAR, &[], Some("1"))]);
    server.wait_for_reload_failures(1).await;
    authority.revoke_credentials(&[&revoked]);
    server.wait_for_reload_failures(0).await;
    assert!(!server.is_served(&revoked).await);
}
