//! The verification of a client's certificate chain.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_parser::certificate::X509Certificate;
use x509_parser::parse_x509_certificate;

use super::ancestors::{check_ancestors, is_issued_by};
use super::certificate::{AnyError, PROVIDER, ValidityPeriod};
use super::name::CanonicalName;
use super::revocations::Revocations;

/// One certificate of `client_ca_file`.
struct Authority {
    certificate: CertificateDer<'static>,
    validity: ValidityPeriod,
    /// Verifies the paths to this authority. It checks neither the authority itself nor revocations.
    paths: Arc<dyn ClientCertVerifier>,
    /// The listed authorities that issued this one, which for a root is itself.
    issuer_indexes: Vec<usize>,
}

/// Returns the indexes of the certificates that have the name of `subject`'s issuer and whose key
/// has signed it. If none has, the name alone counts.
fn find_issuers(subject: &X509Certificate<'_>, listed: &[X509Certificate<'_>]) -> Vec<usize> {
    let name = CanonicalName::new(subject.issuer());
    let (signers, others): (Vec<_>, _) = (0..listed.len())
        .filter(|index| CanonicalName::new(listed[*index].subject()) == name)
        .partition(|index| is_issued_by(subject, &listed[*index]));
    if signers.is_empty() { others } else { signers }
}

/// The content of `client_ca_file`.
pub(super) struct Authorities {
    authorities: Vec<Authority>,
    subjects: Vec<DistinguishedName>,
}

impl Authorities {
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, AnyError> {
        let (mut authorities, mut subjects) = (Vec::new(), Vec::new());
        let parsed = (certificates.iter())
            .map(|certificate| Ok(parse_x509_certificate(certificate)?.1))
            .collect::<Result<Vec<_>, AnyError>>()?;
        for (certificate, subject) in certificates.iter().cloned().zip(&parsed) {
            let mut roots = RootCertStore::empty();
            roots.add(certificate.clone())?;
            subjects.extend(roots.subjects());
            authorities.push(Authority {
                validity: ValidityPeriod::from_chain(std::slice::from_ref(&certificate))?,
                paths: WebPkiClientVerifier::builder_with_provider(roots.into(), PROVIDER.clone())
                    .build()?,
                certificate,
                issuer_indexes: find_issuers(subject, &parsed),
            });
        }
        Ok(Self {
            authorities,
            subjects,
        })
    }

    pub fn list_certificates(&self) -> Vec<CertificateDer<'static>> {
        Vec::from_iter((self.authorities.iter()).map(|authority| authority.certificate.clone()))
    }

    /// Yields the Unix time in seconds after which each authority is expired.
    pub fn iter_expiries(&self) -> impl Iterator<Item = i64> {
        (self.authorities.iter()).map(|authority| authority.validity.not_after_seconds)
    }
}

/// Accepts a chain that leads to a currently valid authority, and in which nothing is revoked.
pub(super) struct ClientVerifier {
    pub authorities: Arc<Authorities>,
    pub revocations: Revocations,
    /// The authorities without a listed issuer of which an ancestor is revoked, or may be.
    revoked_indexes: Vec<usize>,
}

impl ClientVerifier {
    /// Also returns an error if a list may revoke an authority whose certificate is missing.
    pub fn new(
        authorities: Arc<Authorities>,
        revocations: Revocations,
    ) -> (Self, Result<(), AnyError>) {
        let listed = authorities.list_certificates();
        let parsed = [
            &listed,
            &revocations.certificates,
            &revocations.kept_certificates,
        ]
        .map(|encoded| {
            Vec::from_iter(
                encoded
                    .iter()
                    .filter_map(|certificate| Some(parse_x509_certificate(certificate).ok()?.1)),
            )
        });
        let (current, known) = (parsed[..2].concat(), parsed.concat());
        let (mut revoked_indexes, mut error) = (Vec::new(), None);
        // Every listed certificate parses, so it keeps its index.
        for (index, authority) in parsed[0].iter().enumerate() {
            if !parsed[0]
                .iter()
                .any(|parent| is_issued_by(authority, parent))
            {
                let status = check_ancestors(authority, &known, &revocations);
                revoked_indexes.extend(status.is_revoked.then_some(index));
                // A restart has only the current files.
                error = error.or(check_ancestors(authority, &current, &revocations).error);
            }
        }
        let verifier = Self {
            authorities,
            revocations,
            revoked_indexes,
        };
        (verifier, error.map_or(Ok(()), |error| Err(error.into())))
    }

    /// Requires that the authority `index`, and its listed issuers up to a root, are valid and not
    /// revoked. A client can omit those from its chain. `descendants` ends a cycle of issuers.
    fn check_authority(
        &self,
        index: usize,
        descendants: &[usize],
        now: UnixTime,
    ) -> Result<(), Error> {
        if descendants.contains(&index) {
            return Ok(());
        }
        let authority = &self.authorities.authorities[index];
        authority.validity.check_time(now)?;
        self.check_revocation(&authority.certificate)?;
        if self.revoked_indexes.contains(&index) {
            return Err(CertificateError::Revoked.into());
        }
        let descendants = [descendants, &[index]].concat();
        (authority.issuer_indexes.iter())
            .map(|issuer_index| self.check_authority(*issuer_index, &descendants, now))
            .reduce(Result::or)
            .unwrap_or(Ok(()))
    }

    fn check_revocation(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        match parse_x509_certificate(certificate) {
            Ok((_, parsed)) if self.revocations.contains_certificate(&parsed) => {
                Err(CertificateError::Revoked.into())
            }
            Ok(_) => Ok(()),
            Err(_) => Err(CertificateError::BadEncoding.into()),
        }
    }
}

impl std::fmt::Debug for ClientVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ClientVerifier")
    }
}

/// Ranks the failures with different authorities, of which the most specific one is reported.
fn get_specificity(error: &Error) -> u8 {
    match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => 0,
        Error::InvalidCertificate(CertificateError::Expired | CertificateError::Revoked) => 2,
        _ => 1,
    }
}

impl ClientCertVerifier for ClientVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.authorities.subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verify_with = |index, authority: &Authority| {
            let verified = (authority.paths).verify_client_cert(leaf, intermediates, now)?;
            self.check_authority(index, &[], now)?;
            (std::iter::once(leaf).chain(intermediates))
                .try_for_each(|certificate| self.check_revocation(certificate))?;
            Ok(verified)
        };
        let mut failure = CertificateError::UnknownIssuer.into();
        for (index, authority) in self.authorities.authorities.iter().enumerate() {
            match verify_with(index, authority) {
                Ok(verified) => return Ok(verified),
                Err(error) => failure = std::cmp::max_by_key(failure, error, get_specificity),
            }
        }
        Err(failure)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        (PROVIDER.signature_verification_algorithms).supported_schemes()
    }
}
