//! The verification of a client's certificate chain.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError, SignatureScheme,
};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use super::authorities::Authorities;
use super::certificate::PROVIDER;
use super::revocations::Revocations;

/// Accepts a chain that leads to a currently valid authority, and in which nothing is revoked.
pub(super) struct ClientVerifier {
    pub authorities: Arc<Authorities>,
    /// `None` without a `client_crl_file`. With one, every issuer on a path must be listed.
    pub revocations: Option<Arc<Revocations>>,
}

impl ClientVerifier {
    /// Adds the checks that a path of `webpki` lacks: its anchor's validity, and revocations.
    fn check_path(&self, path: &VerifiedPath<'_>, now: UnixTime) -> Result<(), webpki::Error> {
        let Authorities {
            listed, anchors, ..
        } = &*self.authorities;
        let index = (anchors.iter()).position(|anchor| std::ptr::eq(anchor, path.anchor()));
        let anchor = &listed[index.ok_or(webpki::Error::UnknownIssuer)?];
        anchor.validity.check_time(now)?;
        let Some(revocations) = &self.revocations else {
            return Ok(());
        };
        let mut serial = path.end_entity().serial();
        for certificate in path.intermediate_certificates() {
            let authority = (listed.iter())
                .find(|authority| authority.certificate == certificate.der())
                .ok_or(webpki::Error::UnknownIssuer)?;
            revocations.check_serial(&authority.issuer, serial)?;
            serial = certificate.serial();
        }
        (std::iter::once(serial).chain(anchor.root_serial.as_deref()))
            .try_for_each(|serial| revocations.check_serial(&anchor.issuer, serial))
    }
}

impl std::fmt::Debug for ClientVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ClientVerifier")
    }
}

/// The variant selects the TLS alert, and the `reason` of the closed connection.
fn convert_error(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::CertExpired { .. } => CertificateError::Expired,
        webpki::Error::CertNotValidYet { .. } => CertificateError::NotValidYet,
        webpki::Error::CertRevoked => CertificateError::Revoked,
        webpki::Error::UnknownIssuer => CertificateError::UnknownIssuer,
        webpki::Error::UnknownRevocationStatus => CertificateError::UnknownRevocationStatus,
        error => CertificateError::Other(OtherError(Arc::new(error))),
    }
}

impl ClientCertVerifier for ClientVerifier {
    /// A connection without a certificate gets no session, and only the health checks.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.authorities.subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        presented: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let Authorities {
            listed, anchors, ..
        } = &*self.authorities;
        let intermediates = Vec::from_iter(
            (listed[anchors.len()..].iter())
                .map(|authority| &authority.certificate)
                .chain(presented.iter().filter(|_| self.revocations.is_none()))
                .map(|certificate| CertificateDer::from(&certificate[..])),
        );
        let leaf = EndEntityCert::try_from(leaf).map_err(convert_error)?;
        leaf.verify_for_usage(
            PROVIDER.signature_verification_algorithms.all,
            anchors,
            &intermediates,
            now,
            KeyUsage::client_auth(),
            None,
            Some(&|path| self.check_path(path, now)),
        )
        .map_err(convert_error)?;
        Ok(ClientCertVerified::assertion())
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
