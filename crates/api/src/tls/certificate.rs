//! The fields of X.509 certificates that the server uses.

use rustls::pki_types::CertificateDer;
use x509_parser::error::X509Error;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::access::{ClientId, Identity, MemberScope, Roles};

pub(super) type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// Returns the Unix time in seconds after which the first of `certificates` is expired.
pub(super) fn find_first_expiry(certificates: &[CertificateDer<'_>]) -> Result<i64, X509Error> {
    certificates.iter().try_fold(i64::MAX, |first, encoded| {
        let (_, certificate) = parse_x509_certificate(encoded)?;
        Ok(first.min(certificate.validity().not_after.timestamp()))
    })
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
        expires_at_seconds: Some(find_first_expiry(chain)?),
    })
}
