//! API certificates for test networks. Ed25519 signatures are deterministic, so every machine
//! derives identical files from the seed.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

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
const AUTHORITY_KEY_FILE: &str = "tls/ca-key.pem";

fn get_tls_files(directory: &Path, name: &str) -> TlsConfig {
    let directory = directory.join("tls");
    TlsConfig {
        ca_file: directory.join("ca.pem"),
        certificate_file: directory.join(format!("{name}.pem")),
        key_file: directory.join(format!("{name}-key.pem")),
    }
}

/// Returns the files of the client that has every role.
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

/// The certificate authority of a test network.
pub(crate) struct Authority {
    directory: PathBuf,
    issuer: CertifiedIssuer<'static, KeyPair>,
    client_key: KeyPair,
}

impl Authority {
    fn new(directory: &Path, key: KeyPair, client_key: KeyPair) -> Result<Self> {
        let mut parameters = build_parameters("Delmora testbed authority", &[])?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self {
            directory: directory.to_owned(),
            issuer: CertifiedIssuer::self_signed(parameters, key)?,
            client_key,
        })
    }

    /// Returns `None` if `directory` lacks the authority's key.
    pub(super) fn load_keys(directory: &Path) -> Result<Option<Self>> {
        let key_file = directory.join(AUTHORITY_KEY_FILE);
        if !key_file.exists() {
            return Ok(None);
        }
        let client_key = load_key(&get_client_files(directory).key_file)?;
        Self::new(directory, load_key(&key_file)?, client_key).map(Some)
    }

    fn issue_client_certificate(&self, name: &str, roles: &[&str]) -> Result<String> {
        let mut parameters = build_parameters(name, &[])?;
        for role in roles {
            let uri = format!("urn:delmora:{role}").try_into()?;
            parameters.subject_alt_names.push(SanType::URI(uri));
        }
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        Ok(parameters.signed_by(&self.client_key, &self.issuer)?.pem())
    }

    /// Returns the files of `member`, whose certificate is created on first use. The API then
    /// applies its limits to that member alone, as for a real bank.
    pub fn provide_member_files(&self, member: u32) -> Result<TlsConfig> {
        let name = format!("member-{member}");
        let certificate_file = get_tls_files(&self.directory, &name).certificate_file;
        if !certificate_file.exists() {
            let certificate =
                self.issue_client_certificate(&name, &[&format!("member:{member}")])?;
            create_pem_file(&certificate_file, &certificate, FileMode::Public)?;
        }
        Ok(TlsConfig {
            certificate_file,
            ..get_client_files(&self.directory)
        })
    }
}

fn load_key(path: &Path) -> Result<KeyPair> {
    let describe_failure = || format!("cannot load {}", path.display());
    let pem = std::fs::read_to_string(path).with_context(describe_failure)?;
    KeyPair::from_pem(&pem).with_context(describe_failure)
}

/// Creates an authority, one client certificate, and a server certificate for each of `hosts`.
pub(super) fn create_certificates(directory: &Path, seed: u64, hosts: &[&str]) -> Result<()> {
    std::fs::create_dir_all(directory.join("tls"))?;
    let key = derive_key(seed, "authority")?;
    let key_file = directory.join(AUTHORITY_KEY_FILE);
    create_pem_file(&key_file, &key.serialize_pem(), FileMode::Secret)?;
    let authority = Authority::new(directory, key, derive_key(seed, CLIENT_NAME)?)?;
    let client_files = get_client_files(directory);
    create_pem_file(
        &client_files.ca_file,
        &authority.issuer.pem(),
        FileMode::Public,
    )?;

    let create_files = |files: TlsConfig, certificate: &str, key: &KeyPair| {
        create_pem_file(&files.certificate_file, certificate, FileMode::Public)?;
        create_pem_file(&files.key_file, &key.serialize_pem(), FileMode::Secret)
    };
    let certificate = authority.issue_client_certificate(CLIENT_NAME, &CLIENT_ROLES)?;
    create_files(client_files, &certificate, &authority.client_key)?;
    hosts.iter().enumerate().try_for_each(|(index, host)| {
        let name = format!("validator-{index}");
        let key = derive_key(seed, &name)?;
        let mut parameters = build_parameters(&name, &[host, "localhost", "127.0.0.1"])?;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = parameters.signed_by(&key, &authority.issuer)?;
        create_files(get_server_files(directory, index), &certificate.pem(), &key)
    })
}
