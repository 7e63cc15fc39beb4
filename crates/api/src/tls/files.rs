//! Reading and validating the files of `[api.tls]`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use super::certificate::{AnyError, find_first_expiry};
use crate::config::{BindError, TlsConfig};

pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(rustls::crypto::aws_lc_rs::default_provider()));

#[derive(PartialEq, Eq)]
struct PemFile {
    setting: &'static str,
    path: PathBuf,
    content: Result<Vec<u8>, String>,
}

impl PemFile {
    fn read(setting: &'static str, path: &Path) -> Self {
        Self {
            setting,
            path: path.to_owned(),
            content: std::fs::read(path).map_err(|error| error.to_string()),
        }
    }

    /// Passes the sections of type `S`, at least one, to `convert`. An error names the file.
    fn parse_sections<S: PemObject, T>(
        &self,
        convert: impl FnOnce(Vec<S>) -> Result<T, AnyError>,
    ) -> Result<T, BindError> {
        let parse = || {
            let content = self.content.as_ref().map_err(String::as_str)?;
            // A byte order mark would hide the first section.
            let content = content.strip_prefix(b"\xef\xbb\xbf").unwrap_or(content);
            let sections: Vec<_> = S::pem_slice_iter(content).collect::<Result<_, _>>()?;
            if sections.is_empty() {
                return Err(pem::Error::NoItemsFound.into());
            }
            convert(sections)
        };
        parse().map_err(|error| BindError::TlsFile {
            setting: self.setting,
            path: self.path.clone(),
            cause: error.to_string(),
        })
    }
}

/// A value with the files that it was built from.
pub(super) struct Loaded<T: ?Sized> {
    files: Vec<PemFile>,
    pub value: Arc<T>,
    /// The Unix time at which the first certificate in the files expires.
    pub expires_at_seconds: i64,
}

pub(super) type ServerKey = Arc<Loaded<CertifiedKey>>;
pub(super) type ClientVerifier = Arc<Loaded<dyn ClientCertVerifier>>;

/// Loads the server's chain and key. Returns `previous` if its files are unchanged.
pub(super) fn load_server_key(
    config: &TlsConfig,
    previous: Option<&ServerKey>,
) -> Result<ServerKey, BindError> {
    let files = vec![
        PemFile::read("certificate_file", &config.certificate_file),
        PemFile::read("key_file", &config.key_file),
    ];
    if let Some(previous) = previous.filter(|previous| previous.files == files) {
        return Ok(previous.clone());
    }
    let (expires_at_seconds, chain) =
        files[0].parse_sections(|chain| Ok((find_first_expiry(&chain)?, chain)))?;
    let key = files[1].parse_sections(|mut keys: Vec<PrivateKeyDer>| {
        Ok(CertifiedKey::from_der(chain, keys.remove(0), &PROVIDER)?)
    })?;
    Ok(Arc::new(Loaded {
        files,
        value: Arc::new(key),
        expires_at_seconds,
    }))
}

/// Loads the authorities and their revocation lists. Returns `previous` if its files are unchanged.
pub(super) fn load_client_verifier(
    config: &TlsConfig,
    previous: Option<&ClientVerifier>,
) -> Result<ClientVerifier, BindError> {
    let mut files = vec![PemFile::read("client_ca_file", &config.client_ca_file)];
    let crl_path = config.client_crl_file.as_ref();
    files.extend(crl_path.map(|path| PemFile::read("client_crl_file", path)));
    if let Some(previous) = previous.filter(|previous| previous.files == files) {
        return Ok(previous.clone());
    }
    let mut roots = RootCertStore::empty();
    let (expires_at_seconds, authorities) =
        files[0].parse_sections(|authorities: Vec<CertificateDer>| {
            for authority in &authorities {
                roots.add(authority.clone())?;
            }
            Ok((find_first_expiry(&authorities)?, authorities))
        })?;
    // An authority without a list has revoked nothing.
    let builder = WebPkiClientVerifier::builder_with_provider(roots.into(), PROVIDER.clone())
        .allow_unknown_revocation_status();
    let value = match files.get(1) {
        Some(file) => file.parse_sections(|lists| {
            check_list_issuers(&lists, &authorities)?;
            Ok(builder.with_crls(lists).build()?)
        })?,
        None => builder.build().expect("there is an authority"),
    };
    Ok(Arc::new(Loaded {
        files,
        value,
        expires_at_seconds,
    }))
}

/// Refuses an issuer's second list, which verification would ignore. An unknown issuer is no error:
/// it can be an intermediate authority, or one whose removal must take effect.
fn check_list_issuers(
    lists: &[CertificateRevocationListDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> Result<(), AnyError> {
    let mut subjects = HashSet::new();
    for authority in authorities {
        let (_, authority) = parse_x509_certificate(authority)?;
        subjects.insert(authority.subject().as_raw().to_vec());
    }
    let mut issuers = HashSet::new();
    for list in lists {
        let (_, list) = parse_x509_crl(list)?;
        let issuer = list.issuer();
        if !issuers.insert(issuer.as_raw().to_vec()) {
            return Err(format!("\"{issuer}\" has more than one revocation list").into());
        }
        if !subjects.contains(issuer.as_raw()) {
            tracing::warn!(%issuer, "client_crl_file has an issuer that is not in client_ca_file");
        }
    }
    Ok(())
}
