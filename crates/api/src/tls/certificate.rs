//! The fields of X.509 certificates that the server uses.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::certificate::X509Certificate;
use x509_parser::error::X509Error;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::access::{ClientId, Identity, MemberScope, Roles};

pub(super) type AnyError = Box<dyn std::error::Error + Send + Sync>;

pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(rustls::crypto::aws_lc_rs::default_provider()));

/// The inclusive range of Unix times in which every certificate of a chain is valid.
#[derive(Clone, Copy)]
pub(super) struct ValidityPeriod {
    not_before_seconds: i64,
    pub not_after_seconds: i64,
}

impl ValidityPeriod {
    pub fn from_certificate(certificate: &X509Certificate<'_>) -> Self {
        Self {
            not_before_seconds: certificate.validity().not_before.timestamp(),
            not_after_seconds: certificate.validity().not_after.timestamp(),
        }
    }

    pub fn from_chain(chain: &[CertificateDer<'_>]) -> Result<Self, X509Error> {
        let (mut not_before_seconds, mut not_after_seconds) = (i64::MIN, i64::MAX);
        for encoded in chain {
            let (_, certificate) = parse_x509_certificate(encoded)?;
            let validity = Self::from_certificate(&certificate);
            not_before_seconds = not_before_seconds.max(validity.not_before_seconds);
            not_after_seconds = not_after_seconds.min(validity.not_after_seconds);
        }
        Ok(Self {
            not_before_seconds,
            not_after_seconds,
        })
    }

    pub fn check_time(self, time: UnixTime) -> Result<(), webpki::Error> {
        let [not_before, not_after] = [self.not_before_seconds, self.not_after_seconds]
            .map(|seconds| UnixTime::since_unix_epoch(Duration::from_secs(seconds.max(0) as u64)));
        if time < not_before {
            Err(webpki::Error::CertNotValidYet { time, not_before })
        } else if time > not_after {
            Err(webpki::Error::CertExpired { time, not_after })
        } else {
            Ok(())
        }
    }
}

/// Returns the identity of a verified `chain`, which starts with the client's own certificate.
pub(super) fn read_identity(chain: &[CertificateDer<'_>]) -> Result<Identity, AnyError> {
    let (_, certificate) = parse_x509_certificate(chain.first().ok_or("no certificate")?)?;
    let extension = certificate.subject_alternative_name()?;
    let names = (extension.iter()).flat_map(|extension| &extension.value.general_names);
    let uris = names.filter_map(|name| match name {
        GeneralName::URI(uri) => Some(*uri),
        _ => None,
    });
    let roles = Roles::from_uris(uris);
    Ok(Identity {
        client: match roles.member {
            Some(MemberScope::One(member)) => ClientId::Member(member),
            _ => ClientId::Subject(certificate.subject().to_string()),
        },
        roles,
        expires_at_seconds: Some(ValidityPeriod::from_chain(chain)?.not_after_seconds),
    })
}
