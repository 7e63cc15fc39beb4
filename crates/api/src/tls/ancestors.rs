//! The revocation of the authorities above one whose issuer is not in `client_ca_file`.
//!
//! A list names a certificate only by issuer and serial number. So while an ancestor's certificate
//! is missing, an entry of any issuer that may be above it may revoke it.

use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;

use super::certificate::is_signed_by;
use super::name::CanonicalName;
use super::revocations::Revocations;

/// What the lists imply for one listed authority.
#[derive(Default)]
pub(super) struct AncestorStatus {
    /// Whether an entry names an ancestor, or may name a missing one.
    pub is_revoked: bool,
    /// Set while any list may name a missing ancestor, so that it precedes that list's first entry.
    pub error: Option<String>,
}

/// Returns whether `parent` has the name and the key that issued `child`. For a signature algorithm
/// that is not supported the key identifiers decide, and a root needs none.
pub(super) fn is_issued_by(child: &X509Certificate<'_>, parent: &X509Certificate<'_>) -> bool {
    let issuer_key_id =
        (child.extensions().iter()).find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(id) => id.key_identifier.as_ref(),
            _ => None,
        });
    let has_key_id = |expected| {
        (parent.extensions().iter()).any(|extension| {
            matches!(extension.parsed_extension(), ParsedExtension::SubjectKeyIdentifier(id) if id == expected)
        })
    };
    let (message, signature) = (child.tbs_certificate.as_ref(), &child.signature_value.data);
    CanonicalName::new(parent.subject()) == CanonicalName::new(child.issuer())
        && (is_signed_by(parent, message, signature)
            || issuer_key_id.map_or(child == parent, has_key_id))
}

/// Returns `name` and the names of which all `certificates` are below it.
fn list_descendants(
    name: CanonicalName,
    certificates: &[X509Certificate<'_>],
) -> Vec<CanonicalName> {
    let (mut names, mut index) = (vec![name], 0);
    while let Some(issuer) = names.get(index).cloned() {
        index += 1;
        for certificate in certificates {
            let subject = CanonicalName::new(certificate.subject());
            let is_below = |other: &X509Certificate<'_>| {
                CanonicalName::new(other.subject()) != subject
                    || names.contains(&CanonicalName::new(other.issuer()))
            };
            if CanonicalName::new(certificate.issuer()) == issuer
                && !names.contains(&subject)
                && certificates.iter().all(is_below)
            {
                names.push(subject);
            }
        }
    }
    names
}

/// Follows the issuers of `authority` through `certificates`.
pub(super) fn check_ancestors<'a>(
    authority: &'a X509Certificate<'a>,
    certificates: &'a [X509Certificate<'a>],
    revocations: &Revocations,
) -> AncestorStatus {
    let (mut status, mut pending, mut visited) =
        (AncestorStatus::default(), vec![authority], Vec::new());
    while let Some(child) = pending.pop() {
        status.is_revoked |= revocations.contains_certificate(child);
        if visited.contains(&child) {
            continue;
        }
        visited.push(child);
        let parents = Vec::from_iter(
            certificates
                .iter()
                .filter(|parent| is_issued_by(child, parent)),
        );
        if parents.is_empty() {
            let descendants = list_descendants(CanonicalName::new(child.issuer()), certificates);
            for (_, has_entries) in revocations
                .iter_issuers()
                .filter(|(issuer, _)| !descendants.contains(issuer))
            {
                status.is_revoked |= has_entries;
                status.error = Some(format!(
                    "a list may revoke \"{}\", which issued \"{}\" and whose certificate is missing; append it and its issuers' certificates to this file, which does not make them trusted",
                    child.issuer(),
                    child.subject()
                ));
            }
        }
        pending.extend(parents);
    }
    status
}
