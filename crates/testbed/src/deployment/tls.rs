//! API certificates for test networks. Ed25519 signatures are deterministic, so every machine
//! derives identical files from the seed.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use delmora_client::TlsConfig;
use delmora_types::Hash;
use delmora_types::file::FileMode;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, SanType,
};

/// The DER encoding of a PKCS #8 Ed25519 private key, up to its 32-byte seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20,
];
const CLIENT_NAME: &str = "client";
/// The client acts for every member, reads every block and scrapes the metrics.
const CLIENT_ROLES: [&str; 3] = ["member:all", "auditor", "operator"];

fn get_tls_files(directory: &Path, name: &str) -> TlsConfig {
    let directory = directory.join("tls");
    TlsConfig {
        ca_file: directory.join("ca.pem"),
        certificate_file: directory.join(format!("{name}.pem")),
        key_file: directory.join(format!("{name}-key.pem")),
    }
}

/// Returns the files with which banks and observers authenticate.
pub(super) fn get_client_files(directory: &Path) -> TlsConfig {
    get_tls_files(directory, CLIENT_NAME)
}

/// Returns the files with which a validator serves its API.
pub(super) fn get_server_files(directory: &Path, validator: usize) -> TlsConfig {
    get_tls_files(directory, &format!("validator-{validator}"))
}

fn derive_key(seed: u64, name: &str) -> Result<KeyPair> {
    let key_seed = Hash::compute(&[
        b"delmora/v1/testbed-tls",
        &seed.to_be_bytes(),
        name.as_bytes(),
    ]);
    Ok(KeyPair::try_from(
        [&PKCS8_PREFIX[..], &key_seed.0].concat(),
    )?)
}

fn build_parameters(common_name: &str, hosts: &[&str]) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(
        hosts
            .iter()
            .map(|host| host.to_string())
            .collect::<Vec<_>>(),
    )?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

fn create_pem_file(path: &Path, pem: &str, mode: FileMode) -> Result<()> {
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(mode as u32)
        .open(path);
    file.and_then(|mut file| file.write_all(pem.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Creates an authority, one client certificate, and a server certificate for each of `hosts`.
pub(super) fn create_certificates(directory: &Path, seed: u64, hosts: &[&str]) -> Result<()> {
    std::fs::create_dir_all(directory.join("tls"))?;
    let mut parameters = build_parameters("Delmora testbed authority", &[])?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, derive_key(seed, "authority")?)?;
    let client_files = get_client_files(directory);
    create_pem_file(&client_files.ca_file, &authority.pem(), FileMode::Public)?;

    let issue_certificate = |name: &str, hosts: &[&str], purpose, files: TlsConfig| {
        let key = derive_key(seed, name)?;
        let mut parameters = build_parameters(name, hosts)?;
        if purpose == ExtendedKeyUsagePurpose::ClientAuth {
            for role in CLIENT_ROLES {
                let uri = format!("urn:delmora:{role}").try_into()?;
                parameters.subject_alt_names.push(SanType::URI(uri));
            }
        }
        parameters.extended_key_usages = vec![purpose];
        let certificate = parameters.signed_by(&key, &authority)?;
        create_pem_file(
            &files.certificate_file,
            &certificate.pem(),
            FileMode::Public,
        )?;
        create_pem_file(&files.key_file, &key.serialize_pem(), FileMode::Secret)
    };
    issue_certificate(
        CLIENT_NAME,
        &[],
        ExtendedKeyUsagePurpose::ClientAuth,
        client_files,
    )?;
    hosts.iter().enumerate().try_for_each(|(index, host)| {
        issue_certificate(
            &format!("validator-{index}"),
            &[host, "localhost", "127.0.0.1"],
            ExtendedKeyUsagePurpose::ServerAuth,
            get_server_files(directory, index),
        )
    })
}
