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
use x509_parser::parse_x509_certificate;

use super::certificate::{AnyError, PROVIDER, ValidityPeriod};
use super::hierarchy::{Hierarchy, IssuerGraph};
use super::revocations::Revocations;

/// One certificate of `client_ca_file`.
struct Authority {
    certificate: CertificateDer<'static>,
    validity: ValidityPeriod,
    /// Verifies the paths to this authority. It checks neither the authority itself nor revocations.
    paths: Arc<dyn ClientCertVerifier>,
}

/// The content of `client_ca_file`.
pub(super) struct Authorities {
    authorities: Vec<Authority>,
    subjects: Vec<DistinguishedName>,
}

impl Authorities {
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, AnyError> {
        let (mut authorities, mut subjects) = (Vec::new(), Vec::new());
        for certificate in certificates {
            let mut roots = RootCertStore::empty();
            roots.add(certificate.clone())?;
            subjects.extend(roots.subjects());
            authorities.push(Authority {
                validity: ValidityPeriod::from_chain(std::slice::from_ref(&certificate))?,
                paths: WebPkiClientVerifier::builder_with_provider(roots.into(), PROVIDER.clone())
                    .build()?,
                certificate,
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
    /// Of the authorities, followed by the untrusted certificates.
    graph: IssuerGraph,
    /// By index in `graph`.
    is_revoked: Vec<bool>,
    /// By index in `graph`.
    validities: Vec<ValidityPeriod>,
}

impl ClientVerifier {
    /// Also returns an error if a list may revoke an authority whose certificate is missing.
    pub fn new(
        authorities: Arc<Authorities>,
        revocations: Revocations,
    ) -> (Self, Result<(), AnyError>) {
        let listed = authorities.list_certificates();
        // A restart has only the current files.
        let result =
            Hierarchy::new(&listed, &revocations.certificates).check_completeness(&revocations);
        let untrusted = [
            &revocations.certificates[..],
            &revocations.kept_certificates,
        ]
        .concat();
        let hierarchy = Hierarchy::new(&listed, &untrusted);
        let verifier = Self {
            is_revoked: hierarchy.mark_revoked(&revocations),
            validities: hierarchy.list_validities(),
            graph: hierarchy.graph,
            authorities,
            revocations,
        };
        (verifier, result.map_err(Into::into))
    }

    /// Yields the Unix time in seconds after which each untrusted certificate is expired.
    pub fn iter_untrusted_expiries(&self) -> impl Iterator<Item = i64> {
        let untrusted = &self.validities[self.authorities.authorities.len()..];
        untrusted.iter().map(|validity| validity.not_after_seconds)
    }

    /// Requires a path from the authority `index` to a root, on which nothing is revoked or outside
    /// its validity period. A client can omit that path from its chain.
    fn check_authority(&self, index: usize, now: UnixTime) -> Result<(), CertificateError> {
        let listed_count = self.authorities.authorities.len();
        self.validities[index].check_time(now)?;
        let is_current = |index: usize| self.validities[index].check_time(now).is_ok();
        let is_unrevoked = |index: usize| !self.is_revoked[index];
        // An expired untrusted certificate does not invalidate its successor.
        let is_valid = |index| is_unrevoked(index) && (index >= listed_count || is_current(index));
        if (self.graph).has_valid_path(index, listed_count, is_valid, is_current) {
            Ok(())
        } else if (self.graph).has_valid_path(index, listed_count, is_unrevoked, |_| true) {
            Err(CertificateError::Expired)
        } else {
            Err(CertificateError::Revoked)
        }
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
            self.check_authority(index, now)?;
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
