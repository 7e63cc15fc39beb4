//! A certificate authority with the TLS files of a server.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use delmora_api::{Limits, TlsConfig};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CrlDistributionPoint, CrlIssuingDistributionPoint, DistinguishedName, DnType, IsCa, Issuer,
    KeyIdMethod, KeyPair, RevokedCertParams, SanType, SigningKey,
};
use reqwest::{Certificate, Client, ClientBuilder, Identity};
use tempfile::TempDir;

use crate::fixture::Fixture;

pub const YEAR: Duration = Duration::from_secs(365 * 86_400);

static NEXT_SERIAL_NUMBER: AtomicU64 = AtomicU64::new(1);

/// A certificate followed by its key, in PEM.
pub struct Credential {
    pub pem: String,
    pub serial_number: u64,
}

pub struct Authority {
    pub issuer: CertifiedIssuer<'static, KeyPair>,
    pub config: TlsConfig,
    name: DistinguishedName,
    _directory: TempDir,
}

fn build_parameters() -> (CertificateParams, u64) {
    let serial_number = NEXT_SERIAL_NUMBER.fetch_add(1, Ordering::Relaxed);
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let name = format!("subject-{serial_number}");
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.serial_number = Some(serial_number.into());
    (parameters, serial_number)
}

/// Replaces a file atomically, so that the server reads no partial content.
pub fn replace_file(path: &Path, content: &(impl AsRef<[u8]> + ?Sized)) {
    std::fs::write(path.with_extension("new"), content).unwrap();
    std::fs::rename(path.with_extension("new"), path).unwrap();
}

fn build_distribution_point(name: &str) -> CrlDistributionPoint {
    CrlDistributionPoint {
        uris: vec![format!("http://crl.example/{name}.crl")],
    }
}

/// Returns a revocation list in PEM.
pub fn sign_serial_numbers(
    issuer: &Issuer<'_, impl SigningKey>,
    (now, crl_number): (SystemTime, u64),
    serial_numbers: impl Iterator<Item = u64>,
    partition: Option<&str>,
) -> String {
    let build_entry = |serial_number: u64| RevokedCertParams {
        serial_number: serial_number.into(),
        revocation_time: now.into(),
        reason_code: None,
        invalidity_date: None,
    };
    let parameters = CertificateRevocationListParams {
        this_update: (now - Duration::from_secs(60)).into(),
        next_update: (now + YEAR).into(),
        crl_number: crl_number.into(),
        issuing_distribution_point: partition.map(|name| CrlIssuingDistributionPoint {
            distribution_point: build_distribution_point(name),
            scope: None,
        }),
        revoked_certs: serial_numbers.map(build_entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    parameters.signed_by(issuer).unwrap().pem().unwrap()
}

impl Authority {
    pub fn new() -> Self {
        Self::create_with(|_| {})
    }

    pub fn create_with(configure: impl FnOnce(&mut CertificateParams)) -> Self {
        let (mut parameters, _) = build_parameters();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        configure(&mut parameters);
        let name = parameters.distinguished_name.clone();
        let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap());
        Self::from_issuer(issuer.unwrap(), name)
    }

    /// Returns an authority with this one's name and another key.
    pub fn create_with_same_name(&self) -> Self {
        Self::create_with(|parameters| parameters.distinguished_name = self.name.clone())
    }

    /// Returns an authority that this one certifies, and its certificate without the key.
    pub fn create_intermediate(&self) -> (Self, Credential) {
        let (mut parameters, serial_number) = build_parameters();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let (name, key) = (parameters.distinguished_name.clone(), KeyPair::generate());
        let issuer = CertifiedIssuer::signed_by(parameters, key.unwrap(), &self.issuer).unwrap();
        let pem = issuer.pem();
        (
            Self::from_issuer(issuer, name),
            Credential { pem, serial_number },
        )
    }

    fn from_issuer(issuer: CertifiedIssuer<'static, KeyPair>, name: DistinguishedName) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Self {
            issuer,
            name,
            config: TlsConfig {
                certificate_file: directory.path().join("server.pem"),
                key_file: directory.path().join("server.pem"),
                client_ca_file: directory.path().join("ca.pem"),
                client_crl_file: Some(directory.path().join("crl.pem")),
            },
            _directory: directory,
        };
        let config = &authority.config;
        replace_file(&config.key_file, &authority.issue_credential(&[]).pem);
        let windows_text = format!("\u{feff}{}", authority.issuer.pem().replace('\n', "\r\n"));
        replace_file(&config.client_ca_file, &windows_text);
        authority.revoke_credentials(&[]);
        authority
    }

    pub fn issue_credential(&self, roles: &[&str]) -> Credential {
        self.issue_expiring(roles, SystemTime::now() + YEAR)
    }

    pub fn issue_expiring(&self, roles: &[&str], expiry: SystemTime) -> Credential {
        self.issue_with(|parameters| {
            parameters.not_after = expiry.into();
            for role in roles {
                let uri = format!("urn:delmora:{role}").try_into().unwrap();
                parameters.subject_alt_names.push(SanType::URI(uri));
            }
        })
    }

    pub fn issue_with(&self, configure: impl FnOnce(&mut CertificateParams)) -> Credential {
        let ((mut parameters, serial_number), key) = (build_parameters(), KeyPair::generate());
        configure(&mut parameters);
        let key = key.unwrap();
        let pem = parameters.signed_by(&key, &self.issuer).unwrap().pem() + &key.serialize_pem();
        Credential { pem, serial_number }
    }

    /// Replaces `client_crl_file` by one list.
    pub fn revoke_credentials(&self, credentials: &[&Credential]) {
        let path = self.config.client_crl_file.as_ref().unwrap();
        replace_file(path, &self.sign_list(credentials, None));
    }

    /// Returns a revocation list in PEM, for the distribution point `partition` if any.
    pub fn sign_list(&self, credentials: &[&Credential], partition: Option<&str>) -> String {
        self.sign_list_at(SystemTime::now(), credentials, partition)
    }

    pub fn sign_list_at(
        &self,
        now: SystemTime,
        credentials: &[&Credential],
        partition: Option<&str>,
    ) -> String {
        let serial_numbers = credentials
            .iter()
            .map(|credential| credential.serial_number);
        sign_serial_numbers(&self.issuer, (now, 1), serial_numbers, partition)
    }

    /// Returns a builder that trusts this authority and has no certificate.
    pub fn configure_client(&self) -> ClientBuilder {
        let root = Certificate::from_pem(self.issuer.pem().as_bytes()).unwrap();
        Client::builder().no_proxy().tls_certs_only([root])
    }

    pub fn build_client(&self, credential: &Credential) -> Client {
        let identity = Identity::from_pem(credential.pem.as_bytes()).unwrap();
        self.configure_client().identity(identity).build().unwrap()
    }

    pub fn issue_client(&self, roles: &[&str]) -> Client {
        self.build_client(&self.issue_credential(roles))
    }

    pub async fn start_server(&self, limits: Limits) -> Arc<Fixture> {
        let tls = Some(self.config.clone());
        let fixture = Fixture::start_unready(Arc::default(), limits, tls).await;
        fixture.api.set_ready();
        fixture
    }
}
