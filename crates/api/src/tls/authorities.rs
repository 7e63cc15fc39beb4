//! The authorities of `client_ca_file`.

use rustls::DistinguishedName;
use rustls::pki_types::{CertificateDer, TrustAnchor};
use x509_parser::certificate::X509Certificate;
use x509_parser::parse_x509_certificate;

use super::certificate::{AnyError, PROVIDER, ValidityPeriod};

/// The subject and the public key of an authority. Several certificates can have the same.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Issuer {
    subject: Vec<u8>,
    key: Vec<u8>,
}

impl Issuer {
    fn from_certificate(certificate: &X509Certificate<'_>) -> Self {
        Self {
            subject: certificate.subject().as_raw().to_vec(),
            key: certificate.public_key().subject_public_key.data.to_vec(),
        }
    }

    pub fn has_name(&self, encoded_name: &[u8]) -> bool {
        self.subject == encoded_name
    }

    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        (PROVIDER.signature_verification_algorithms.all.iter())
            .any(|algorithm| (algorithm.verify_signature(&self.key, message, signature)).is_ok())
    }

    fn has_issued(&self, certificate: &X509Certificate<'_>) -> bool {
        let signature = &certificate.signature_value.data;
        self.has_signed(certificate.tbs_certificate.as_ref(), signature)
    }
}

/// One certificate of `client_ca_file`.
pub(super) struct Authority {
    pub certificate: CertificateDer<'static>,
    pub issuer: Issuer,
    /// The subject, for messages.
    pub name: String,
    pub validity: ValidityPeriod,
    /// The serial number of a self-signed certificate, which its own list can revoke.
    pub root_serial: Option<Vec<u8>>,
}

/// The content of `client_ca_file`.
pub(super) struct Authorities {
    /// Those of `anchors` come first, in the same order.
    pub listed: Vec<Authority>,
    pub anchors: Vec<TrustAnchor<'static>>,
    pub subjects: Vec<DistinguishedName>,
}

/// Returns whether the issuer of `certificate` may be another of `issuers`, by name or by signature.
/// A path must then continue to it, so that its expiry and its revocations apply.
fn may_have_listed_parent(certificate: &X509Certificate<'_>, issuers: &[Issuer]) -> bool {
    let own = Issuer::from_certificate(certificate);
    (issuers.iter().filter(|other| **other != own))
        .any(|other| other.has_name(certificate.issuer().as_raw()) || other.has_issued(certificate))
}

impl Authorities {
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, AnyError> {
        let parsed: Vec<_> = (certificates.iter())
            .map(|certificate| parse_x509_certificate(certificate).map(|(_, parsed)| parsed))
            .collect::<Result<_, _>>()?;
        let issuers = Vec::from_iter(parsed.iter().map(Issuer::from_certificate));
        let (mut listed, mut subordinates) = (Vec::new(), Vec::new());
        let (mut anchors, mut subjects) = (Vec::new(), Vec::new());
        for ((certificate, parsed), issuer) in certificates.iter().zip(&parsed).zip(&issuers) {
            let authority = Authority {
                certificate: certificate.clone(),
                issuer: issuer.clone(),
                name: parsed.subject().to_string(),
                validity: ValidityPeriod::from_certificate(parsed),
                root_serial: (issuer.has_issued(parsed)).then(|| parsed.raw_serial().to_vec()),
            };
            subjects.push(issuer.subject.clone().into());
            if authority.root_serial.is_some() || !may_have_listed_parent(parsed, &issuers) {
                anchors.push(webpki::anchor_from_trusted_cert(certificate)?.to_owned());
                listed.push(authority);
            } else {
                subordinates.push(authority);
            }
        }
        if anchors.is_empty() {
            return Err("its authorities only certify each other; add their root".into());
        }
        listed.extend(subordinates);
        Ok(Self {
            listed,
            anchors,
            subjects,
        })
    }

    /// Yields the Unix time in seconds after which each authority is expired.
    pub fn iter_expiries(&self) -> impl Iterator<Item = i64> {
        (self.listed.iter()).map(|authority| authority.validity.not_after_seconds)
    }
}
