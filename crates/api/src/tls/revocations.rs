//! The certificates that the lists of `client_crl_file` revoke.

use std::collections::{HashMap, HashSet};

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::certificate::X509Certificate;
use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::revocation_list::CertificateRevocationList;
use x509_parser::x509::ReasonCode;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use super::certificate::{AnyError, PROVIDER};

/// Revoked serial numbers by the issuer's encoded name.
///
/// That pair identifies a certificate (RFC 5280, 4.1.2.2). A list's distribution point and signing
/// key are therefore ignored: they could only hide one of its entries (`journal/api-access.md`).
#[derive(Clone, Default)]
pub(super) struct Revocations(HashMap<Vec<u8>, HashSet<Vec<u8>>>);

impl Revocations {
    pub fn contains_certificate(&self, certificate: &X509Certificate<'_>) -> bool {
        (self.0.get(certificate.issuer().as_raw()))
            .is_some_and(|serials| serials.contains(&certificate.serial.to_bytes_be()))
    }

    pub fn add_all(&mut self, other: &Self) {
        for (issuer, serials) in &other.0 {
            let known = self.0.entry(issuer.clone()).or_default();
            known.extend(serials.iter().cloned());
        }
    }

    /// Adds the entries of `list`, unless it is invalid.
    pub fn add_list(
        &mut self,
        list: &CertificateRevocationListDer<'_>,
        authorities: &[CertificateDer<'_>],
    ) -> Result<(), AnyError> {
        let (_, list) = parse_x509_crl(list)?;
        check_signature(&list, authorities)?;
        let (issuer, mut serials) = (list.issuer(), Vec::new());
        for entry in list.iter_revoked_certificates() {
            if (entry.extensions().iter()).any(|extension| extension.oid == OID_X509_EXT_ISSUER) {
                return Err(format!("\"{issuer}\" lists certificates of another issuer").into());
            }
            // A delta list releases a hold with this reason.
            if !matches!(entry.reason_code(), Some((_, ReasonCode::RemoveFromCRL))) {
                serials.push(entry.serial().to_bytes_be());
            }
        }
        let known = self.0.entry(issuer.as_raw().to_vec()).or_default();
        known.extend(serials);
        Ok(())
    }
}

/// Requires the signature of one of the `authorities` that have the name of the list's issuer.
/// Without such an authority the issuer can be an intermediate one, whose entries must count.
fn check_signature(
    list: &CertificateRevocationList<'_>,
    authorities: &[CertificateDer<'_>],
) -> Result<(), AnyError> {
    let (issuer, mut is_issuer_known) = (list.issuer(), false);
    let (message, signature) = (list.tbs_cert_list.as_ref(), &list.signature_value.data);
    for authority in authorities {
        let (_, authority) = parse_x509_certificate(authority)?;
        if authority.subject().as_raw() != issuer.as_raw() {
            continue;
        }
        is_issuer_known = true;
        let key = &authority.public_key().subject_public_key.data;
        if (PROVIDER.signature_verification_algorithms.all.iter())
            .any(|algorithm| algorithm.verify_signature(key, message, signature).is_ok())
        {
            return Ok(());
        }
    }
    if is_issuer_known {
        return Err(format!("no key of \"{issuer}\" in client_ca_file has signed it").into());
    }
    tracing::warn!(
        %issuer,
        "a list of client_crl_file applies unverified, because its issuer is not in client_ca_file"
    );
    Ok(())
}
