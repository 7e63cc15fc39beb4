//! Reading and validating the files of `[api.tls]`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use delmora_types::pem::separate_sections;
use rustls::CertificateError;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::sign::CertifiedKey;

use super::certificate::{AnyError, PROVIDER, ValidityPeriod};
use super::revocations::Revocations;
use super::verifier::{Authorities, ClientVerifier};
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
                Some(CertificateError::Expired) => Err("a certificate is expired".into()),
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
        let (verifier, result) =
            build_verifier(files.1.as_ref(), authorities, &Revocations::default());
        result?;
        Ok(Arc::new(Self {
            files,
            verifier,
            error: None,
        }))
    }

    /// Returns `self` if its files are unchanged. Invalid content delays neither the removal of an
    /// authority nor the entries of a valid list, and withdraws no earlier revocation.
    pub fn reload(self: &Arc<Self>, config: &TlsConfig) -> Arc<Self> {
        let files = read_client_files(config);
        if files == self.files {
            return self.clone();
        }
        let (authorities, error) = match files.0.parse_sections(Authorities::new) {
            Ok(authorities) => (Arc::new(authorities), None),
            Err(error) => (self.verifier.authorities.clone(), Some(error)),
        };
        let (verifier, result) =
            build_verifier(files.1.as_ref(), authorities, &self.verifier.revocations);
        Arc::new(Self {
            files,
            verifier,
            error: error.or(result.err()).map(Arc::new),
        })
    }
}

fn read_client_files(config: &TlsConfig) -> (PemFile, Option<PemFile>) {
    (
        PemFile::read("client_ca_file", &config.client_ca_file),
        (config.client_crl_file.as_ref()).map(|path| PemFile::read("client_crl_file", path)),
    )
}

/// Returns a verifier with the entries of the valid lists in `file` and the `previous` ones that
/// these do not withdraw, and the first error of `file`.
fn build_verifier(
    file: Option<&PemFile>,
    authorities: Arc<Authorities>,
    previous: &Revocations,
) -> (Arc<ClientVerifier>, Result<(), BindError>) {
    let (mut revocations, certificates) = (Revocations::default(), authorities.list_certificates());
    let result = file.map_or(Ok(()), |file| {
        file.parse_content(|content| revocations.add_file(content, &certificates))
    });
    revocations.keep_previous(previous, result.is_ok());
    let (verifier, ancestry) = ClientVerifier::new(authorities, revocations);
    let ancestry = file.map_or(Ok(()), |file| file.parse_content(|_| ancestry));
    (Arc::new(verifier), result.and(ancestry))
}
