//! Reading and validating the files of `[api.tls]`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use delmora_types::pem::separate_sections;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::sign::CertifiedKey;

use super::authorities::Authorities;
use super::certificate::{AnyError, PROVIDER, ValidityPeriod};
use super::revocations::Revocations;
use super::verifier::ClientVerifier;
use crate::config::{BindError, TlsConfig};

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

    /// Passes the content to `parse`. An error names the file.
    fn parse_content<T>(
        &self,
        parse: impl FnOnce(&[u8]) -> Result<T, AnyError>,
    ) -> Result<T, BindError> {
        let content = self
            .content
            .as_deref()
            .map_err(|cause| cause.as_str().into());
        content.and_then(parse).map_err(|error| BindError::TlsFile {
            setting: self.setting,
            path: self.path.clone(),
            cause: error.to_string(),
        })
    }

    /// Passes the sections of type `S`, at least one, to `convert`.
    fn parse_sections<S: PemObject, T>(
        &self,
        convert: impl FnOnce(Vec<S>) -> Result<T, AnyError>,
    ) -> Result<T, BindError> {
        self.parse_content(|content| {
            let content = separate_sections(content);
            let sections: Vec<_> = S::pem_slice_iter(&content).collect::<Result<_, _>>()?;
            if sections.is_empty() {
                return Err(pem::Error::NoItemsFound.into());
            }
            convert(sections)
        })
    }
}

/// The server's chain and key.
pub(super) struct ServerKey {
    files: [PemFile; 2],
    pub key: Arc<CertifiedKey>,
    pub validity: ValidityPeriod,
}

impl ServerKey {
    /// Returns `previous` if its files are unchanged. A chain outside its validity period replaces
    /// no valid one. Without a `previous` it is accepted, so that the validator still votes.
    pub fn load(config: &TlsConfig, previous: Option<&Arc<Self>>) -> Result<Arc<Self>, BindError> {
        let files = [
            PemFile::read("certificate_file", &config.certificate_file),
            PemFile::read("key_file", &config.key_file),
        ];
        if let Some(previous) = previous.filter(|previous| previous.files == files) {
            return Ok(previous.clone());
        }
        let now = UnixTime::now();
        let is_previous_valid = previous.is_some_and(|key| key.validity.check_time(now).is_ok());
        let (validity, chain) = files[0].parse_sections(|chain| {
            let validity = ValidityPeriod::from_chain(&chain)?;
            match validity.check_time(now).err().filter(|_| is_previous_valid) {
                None => Ok((validity, chain)),
                Some(webpki::Error::CertExpired { .. }) => Err("a certificate is expired".into()),
                Some(_) => Err("a certificate is not valid yet".into()),
            }
        })?;
        let key = files[1].parse_sections(|mut keys: Vec<PrivateKeyDer>| {
            Ok(CertifiedKey::from_der(chain, keys.remove(0), &PROVIDER)?)
        })?;
        Ok(Arc::new(Self {
            files,
            key: Arc::new(key),
            validity,
        }))
    }
}

/// The client authorities and their revocation lists.
pub(super) struct ClientTrust {
    files: (PemFile, Option<PemFile>),
    pub verifier: Arc<ClientVerifier>,
    /// Why some content of `files` is not in force.
    pub error: Option<Arc<BindError>>,
}

impl ClientTrust {
    /// Fails unless both files are valid.
    pub fn load(config: &TlsConfig) -> Result<Arc<Self>, BindError> {
        let files = read_client_files(config);
        let authorities = Arc::new(files.0.parse_sections(Authorities::new)?);
        let revocations = parse_revocations(files.1.as_ref(), &authorities, None)?;
        Ok(Arc::new(Self {
            files,
            verifier: Arc::new(ClientVerifier {
                authorities,
                revocations,
            }),
            error: None,
        }))
    }

    /// Returns `self` if its files are unchanged. An invalid file keeps its previous content, and
    /// the other one applies: an authority can always be removed, and serves nobody without a list.
    /// The signed lists of an invalid file still revoke.
    pub fn reload(self: &Arc<Self>, config: &TlsConfig) -> Arc<Self> {
        let files = read_client_files(config);
        if files == self.files {
            return self.clone();
        }
        let (previous, mut error) = (&self.verifier, None);
        let authorities = (files.0.parse_sections(Authorities::new).map(Arc::new))
            .map_err(|cause| error = Some(cause))
            .unwrap_or_else(|()| previous.authorities.clone());
        let revocations = parse_revocations(
            files.1.as_ref(),
            &authorities,
            previous.revocations.as_deref(),
        )
        .map_err(|cause| error.get_or_insert(cause))
        .unwrap_or_else(|_| {
            let content = (files.1.as_ref()).and_then(|file| file.content.as_deref().ok());
            let lists = previous.revocations.as_ref()?;
            let merged = lists.merge_signed_lists(content.unwrap_or_default(), &authorities);
            Some(Arc::new(merged))
        });
        Arc::new(Self {
            files,
            verifier: Arc::new(ClientVerifier {
                authorities,
                revocations,
            }),
            error: error.map(Arc::new),
        })
    }
}

fn read_client_files(config: &TlsConfig) -> (PemFile, Option<PemFile>) {
    (
        PemFile::read("client_ca_file", &config.client_ca_file),
        (config.client_crl_file.as_ref()).map(|path| PemFile::read("client_crl_file", path)),
    )
}

fn parse_revocations(
    file: Option<&PemFile>,
    authorities: &Authorities,
    previous: Option<&Revocations>,
) -> Result<Option<Arc<Revocations>>, BindError> {
    let parse =
        |content: &[u8]| Revocations::parse_file(content, authorities, previous).map(Arc::new);
    file.map(|file| file.parse_content(parse)).transpose()
}
